//! Quotas on the bytes beneath a path, and on those in the files that one token has made.
//!
//! A file that is over any of its quotas is granted no lease, and the leader hands over those that it has.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use protocol::level::{Added, Feature};
use protocol::messages::quotas::{ByteLimit, ByteReport, SetByteQuota, Usage};
use protocol::{FileId, FilePath, Refusal, TokenId};
use serde::{Deserialize, Serialize};

use super::sizes::PathHash;
use super::{Catalog, ROOT};

/// A report must fit in one message, even if its paths are all of the greatest length.
const PATHS_REPORTED_MAX: usize = 100;
/// Each report and each `status` looks at all of them.
const PATH_QUOTAS_MAX: usize = 10_000;
/// A report picks the largest directories from this many of the root's entries.
const ROOT_ENTRIES_VISITED_MAX: usize = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ByteSettings {
    /// A cluster that was upgraded has none until an operator sets one.
    per_token: Option<ByteLimit>,
    /// How much the disks could hold in three copies. No percentage applies until a leader has recorded it.
    capacity_bytes: Option<u64>,
}

impl Catalog {
    pub(super) fn limit_tokens_of_new_cluster(&mut self) {
        if self.has(Feature::ByteQuotas) {
            self.byte_settings.per_token = Some(ByteLimit::Percent(50));
        }
    }

    pub fn capacity_bytes(&self) -> Option<u64> {
        self.byte_settings.capacity_bytes
    }

    pub(super) fn set_capacity(&mut self, bytes: u64) {
        self.byte_settings.capacity_bytes = Some(bytes);
    }

    /// Whether any quota may depend on the cluster's capacity.
    pub fn needs_capacity(&self) -> bool {
        self.has(Feature::ByteQuotas)
            && (self.byte_rules.count() > 0 || self.ledgers.names.top_tokens().next().is_some())
    }

    pub(super) fn set_byte_quota(
        &mut self,
        SetByteQuota { path, limit, .. }: SetByteQuota,
    ) -> Result<(), Refusal> {
        if let Some(ByteLimit::Percent(101..)) = limit {
            return Err(Refusal::Invalid("a quota can be at most 100% of the cluster's capacity".to_owned()));
        }
        let Some(path) = path else {
            self.byte_settings.per_token = limit;
            return Ok(());
        };
        let node = self.resolve(&path)?;
        if limit.is_some() && self.byte_rules.on(node).is_none() && self.byte_rules.count() >= PATH_QUOTAS_MAX
        {
            return Err(Refusal::Invalid(format!(
                "at most {PATH_QUOTAS_MAX} paths can have quotas; clear one first"
            )));
        }
        self.byte_rules.set(node, limit);
        Ok(())
    }

    /// The limit that is set on a node, or with `None` for each token.
    pub(super) fn byte_limit(&self, node: Option<FileId>) -> Option<ByteLimit> {
        node.map_or(self.byte_settings.per_token, |node| self.byte_rules.on(node))
    }

    pub(super) fn byte_quota_on(&self, node: FileId) -> Option<u64> {
        self.byte_rules.on(node)?.bytes(self.capacity_bytes())
    }

    fn byte_quota_per_token(&self) -> Option<u64> {
        self.byte_settings.per_token?.bytes(self.capacity_bytes())
    }

    /// Whether the file may take more appends.
    pub fn check_byte_quotas(&self, file: FileId) -> Result<(), Refusal> {
        self.ledgers.names.owner(&file).map_or(Ok(()), |token| self.check_bytes_of(token))?;
        if self.byte_rules.count() == 0 {
            return Ok(());
        }
        let limited = self.ancestors(file).filter(|node| self.byte_rules.on(*node).is_some());
        limited.filter_map(|node| self.path_and_usage(node, false)).try_for_each(|(path, usage)| {
            check(usage.charged_bytes(), usage.quota_bytes, || {
                (path.to_string(), format!("{} --bytes", protocol::shell_word(&path)))
            })
        })
    }

    /// Refuses to move or remove a node that has a quota, unless the caller could clear that. It could otherwise make the path
    /// again, with no quota.
    pub(super) fn check_may_shed_quota(&self, node: FileId, path: &FilePath) -> Result<(), Refusal> {
        match self.caller {
            Some(token)
                if self.byte_rules.on(node).is_some()
                    && self.scope_of(token, self.now())? != FilePath::root() =>
            {
                Err(Refusal::Forbidden(format!(
                    "{path} has a quota, so moving or removing it takes the admin right on /"
                )))
            }
            _ => Ok(()),
        }
    }

    fn check_bytes_of(&self, token: TokenId) -> Result<(), Refusal> {
        let describe = || (format!("token {token}, which made the file,"), "--bytes-per-token".to_owned());
        check(self.ledgers.bytes.used_by(Some(token)), self.byte_quota_per_token(), describe)
    }

    pub fn byte_report(&self) -> ByteReport {
        let top =
            self.children(ROOT, None).take(ROOT_ENTRIES_VISITED_MAX).filter(|id| self.file(*id).is_none());
        let limited =
            self.byte_rules.iter().map(|(node, _)| *node).filter(|node| self.is_within(*node, ROOT));
        let nodes = BTreeSet::from_iter(top.chain(limited));
        let awaiting = self.nodes_awaiting_seals();
        let usage = |node| self.path_and_usage(node, awaiting.contains(&node));
        let mut paths = Vec::from_iter(nodes.into_iter().filter_map(usage));
        paths.sort_by_key(|(_, usage)| Reverse((usage.quota_percent(), usage.charged_bytes())));
        paths.truncate(PATHS_REPORTED_MAX);
        ByteReport {
            per_token: self.byte_settings.per_token,
            per_token_bytes: self.byte_quota_per_token(),
            top_tokens: self.ledgers.bytes.top_tokens().collect(),
            paths,
        }
    }

    fn path_and_usage(&self, node: FileId, awaits_seal: bool) -> Option<(FilePath, Usage)> {
        let path = self.path_of(node).parse().ok()?;
        let usage = self.usage(node, PathHash::of(&path), awaits_seal);
        Some((path, usage))
    }
}

/// `describe` says whose quota it is, and gives the arguments of `tallyfs quota` that set it.
fn check(used: u64, quota: Option<u64>, describe: impl FnOnce() -> (String, String)) -> Result<(), Refusal> {
    let Some(quota) = quota.filter(|quota| used >= *quota) else { return Ok(()) };
    let (who, arguments) = describe();
    let reason = format!(
        "{who} has reached its quota of {quota} bytes; trim files, remove snapshots, or remove files and empty the trash, \
         or raise it with `tallyfs quota {arguments}`"
    );
    Err(Refusal::OverQuota(Added, reason))
}
