//! What a file keeps. Retention, previews and the trash all work that out here, and nothing else combines rules.

use protocol::FileId;
use protocol::messages::housekeeping::{Retention, RetentionLimit};

use crate::Catalog;

/// What the rules and the Kafka policies of some nested nodes come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kept {
    /// The limits, and the node on which the nearest rule is set.
    rule: Option<(FileId, Retention)>,
    /// The limit that is left to the nodes above these.
    inherits: Option<RetentionLimit>,
    is_compacted: bool,
}

impl Kept {
    /// What one node's own settings say.
    pub(super) fn new(node: FileId, rule: Option<Retention>, is_compacted: bool) -> Self {
        Self {
            rule: rule.map(|rule| (node, rule.beneath(Retention::default()))),
            inherits: rule.and_then(|rule| *rule.inherits),
            is_compacted,
        }
    }

    /// What these nodes come to, beneath others.
    #[must_use]
    pub(super) fn beneath(self, above: Self) -> Self {
        let nearer = match (self.rule, above.rule) {
            (None, _) => above,
            (Some((set_on, own)), Some((_, rule)))
                if self.inherits.is_some() && self.inherits != above.inherits =>
            {
                Self { rule: Some((set_on, own.beneath(rule))), inherits: None, ..self }
            }
            (Some(_), _) => self,
        };
        Self { is_compacted: self.is_compacted || above.is_compacted, ..nearer }
    }

    /// The rule that is set, even if it does nothing since the node is in a compacted topic.
    pub fn rule(self) -> Option<(FileId, Retention)> {
        self.rule
    }

    pub fn is_compacted(self) -> bool {
        self.is_compacted
    }

    /// K9: no rule applies in a compacted topic.
    pub(super) fn rule_in_force(self) -> Option<(FileId, Retention)> {
        self.rule.filter(|_| !self.is_compacted)
    }

    pub(super) fn limits(self) -> Retention {
        self.rule_in_force().map(|(_, rule)| rule).unwrap_or_default()
    }

    #[must_use]
    pub(super) fn ignoring_compaction(self) -> Self {
        Self { is_compacted: false, ..self }
    }
}

impl Catalog {
    /// What a node with these ancestors would keep. They begin with the node itself.
    pub(super) fn kept_along(&self, ancestors: impl IntoIterator<Item = FileId>) -> Kept {
        let own = |id| Kept::new(id, self.retentions.on(id), self.is_compacted_topic(id));
        ancestors.into_iter().map(own).fold(Kept::default(), Kept::beneath)
    }

    pub fn kept_by(&self, id: FileId) -> Kept {
        self.kept_along(self.ancestors(id))
    }

    /// The limits that govern a file, and the node on which its nearest rule was set.
    pub fn retention_of(&self, id: FileId) -> Option<(FileId, Retention)> {
        self.kept_by(id).rule_in_force()
    }
}
