//! The rules that a node comes back from the trash under.
//!
//! A node that returns to the directory that it left follows that directory again. If another directory has that path by
//! now, the node takes what it used to inherit as its own rules. A node that is put elsewhere follows its new directory, as
//! after a rename.

use std::collections::BTreeMap;
use std::iter::successors;

use protocol::level::{Added, Feature, Hint};
use protocol::messages::coding::CodingRule;
use protocol::messages::housekeeping::Retention;
use protocol::messages::width::WidthLimits;
use protocol::{FileId, FilePath};
use serde::{Deserialize, Serialize};

use super::kept::Kept;
use crate::{Catalog, NodeLocation, ROOT};

/// The directory that an entry of the trash was removed from, and the rules that governed it at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrashOrigin {
    added: Added<2>,
    directory: FileId,
    retention: Retention,
    width: Option<WidthLimits>,
    coding: Option<CodingRule>,
    is_compacted: Hint<4, bool>,
}

/// The rules that an undelete sets. Its preview counts on the same.
#[derive(Default)]
pub(super) struct UndeletedRules {
    /// For each directory that must be made, the nearest first, the one in the trash whose rules it takes.
    originals: Vec<Option<FileId>>,
    /// The width and the coding that the node had, if its directory has been replaced.
    width: Option<WidthLimits>,
    coding: Option<CodingRule>,
    /// The rule that the node must be given so as to keep as much as it did.
    own_retention: Option<Retention>,
    /// What the node will keep.
    pub kept: Kept,
    /// A rule that governed the node is suspended, and the one that takes its place is in force.
    pub ends_suspension: bool,
}

impl Catalog {
    /// Notes where a node is, as it is about to go to the trash.
    pub(crate) fn record_origin(&mut self, id: FileId) {
        if self.has(Feature::UndeletedRules)
            && let NodeLocation::In { directory, .. } = self.namespace[id].location
        {
            let origin = TrashOrigin {
                added: Added,
                directory,
                retention: self.kept_by(directory).limits(),
                width: self.width_rules.nearest(self.ancestors(directory)).map(|(_, rule)| rule),
                coding: self.coding_rules.nearest(self.ancestors(directory)).map(|(_, rule)| rule),
                is_compacted: (self.has(Feature::UndeletedCompaction) && self.is_compacted(directory)).into(),
            };
            self.trash_origins.set(id, Some(origin));
        }
    }

    fn origin_of(&self, id: FileId) -> Option<TrashOrigin> {
        self.trash_origins.on(self.trash_entry_above(id)?)
    }

    /// What a node keeps, or if it is in the trash, what it kept when it was removed. An entry from before level 2 has no
    /// origin, and so may have inherited no limit.
    pub(super) fn last_kept_by(&self, id: FileId) -> Kept {
        let inherited =
            self.origin_of(id).map(|TrashOrigin { directory, retention, is_compacted, .. }| {
                // An origin from before level 4 doesn't say whether its directory was compacted, but has no limit if it was.
                let is_still_compacted = self.node(directory).is_some() && self.is_compacted(directory);
                let limits = Retention::new(retention.age, retention.bytes);
                Kept::new(
                    directory,
                    Some(limits),
                    *is_compacted || (is_still_compacted && !limits.has_limit()),
                )
            });
        self.kept_by(id).beneath(inherited.unwrap_or_default())
    }

    pub(super) fn undeleted_rules(&self, id: FileId, to: &FilePath) -> UndeletedRules {
        let mut rules = UndeletedRules::default();
        let mut replaced = None;
        let left = self.path_of(id).parse().ok().and_then(|from| parent(&from));
        if let Some(directory) = parent(to).filter(|it| Some(it) == left.as_ref())
            && self.has(Feature::UndeletedRules)
        {
            rules.originals = self.removed_directories(id, &directory);
            replaced = self.origin_of(id).filter(|it| self.resolve(&directory) != Ok(it.directory));
        }
        let remade = rules.originals.iter().copied().flatten();
        let nearer = [id].into_iter().chain(remade);
        rules.kept = self.kept_along(self.ancestors_at(to, nearer.clone()));
        let left = self.origin_of(id).map(|it| it.directory).filter(|it| self.namespace.get(*it).is_some());
        let former = self.ancestors(id).chain(left.into_iter().flat_map(|it| self.ancestors(it)));
        rules.ends_suspension =
            self.suspended_rules_along(self.ancestors_at(to, nearer)) < self.suspended_rules_along(former);
        if let Some(origin) = replaced {
            let mut had = self.last_kept_by(id);
            if !self.has(Feature::UndeletedCompaction) {
                had = had.ignoring_compaction();
            }
            let Retention { age, bytes, .. } = had.limits();
            if !rules.kept.limits().keeps_as_much_as(had.limits()) {
                rules.own_retention = Some(Retention::new(age, bytes));
                rules.kept = Kept::new(id, rules.own_retention, false);
            }
            rules.width = self.width_rules.nearest(self.ancestors(id)).map(|(_, rule)| rule).or(origin.width);
            rules.coding =
                self.coding_rules.nearest(self.ancestors(id)).map(|(_, rule)| rule).or(origin.coding);
        }
        rules
    }

    /// For each missing directory at or above `directory`, the one in the trash that had its path and that `id` was in.
    fn removed_directories(&self, id: FileId, directory: &FilePath) -> Vec<Option<FileId>> {
        let above = |it: &FileId| self.ancestors(*it).nth(1).or_else(|| Some(self.origin_of(*it)?.directory));
        let is_removed = |it: &FileId| self.node(*it).is_some() && !self.is_within(*it, ROOT);
        let removed = successors(above(&id), |it| is_removed(it).then(|| above(it))?).filter(is_removed);
        let own =
            BTreeMap::from_iter(removed.take(directory.names().count()).map(|it| (self.path_of(it), it)));
        let missing = successors(Some(directory.clone()), parent).take_while(|it| self.resolve(it).is_err());
        missing.map(|path| own.get(path.as_str()).copied()).collect()
    }

    /// Sets the rules once the node is back.
    pub(super) fn set_undeleted_rules(&mut self, id: FileId, rules: UndeletedRules) {
        for (remade, original) in Vec::from_iter(self.ancestors(id).skip(1).zip(rules.originals)) {
            if let Some(original) = original {
                self.retentions.set(remade, self.retentions.on(original));
                self.width_rules.set(remade, self.width_rules.on(original));
                self.coding_rules.set(remade, self.coding_rules.on(original));
                self.byte_rules.set(remade, self.byte_rules.on(original));
                if self.is_compacted_topic(original) {
                    self.put_kafka_configs(remade, self.kafka_configs(original));
                }
            }
        }
        if rules.own_retention.is_some() {
            self.retentions.set(id, rules.own_retention);
        }
        // A lower maximum stands, since somebody may count on the order that it gives.
        let found = self.width_limits(id);
        if rules.width.is_some_and(|had| had != found && had.max <= found.max) {
            self.width_rules.set(id, rules.width);
        }
        let found = self.coding_rules.nearest(self.ancestors(id)).map(|(_, rule)| rule).unwrap_or_default();
        if rules.coding.is_some_and(|had| had != found) {
            self.coding_rules.set(id, rules.coding);
        }
        self.trash_origins.set(id, None);
    }
}

fn parent(path: &FilePath) -> Option<FilePath> {
    path.split_last().map(|(above, _)| above)
}
