//! Applying an operator's change only over the setting that its caller saw (S22).
//!
//! The catalog keeps the index of the entry that last set each setting, and goes on keeping it when the setting is
//! cleared. Comparing values would let a late change through once the old value had been put back.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::frame::crc;
use protocol::level::{Added, Feature};
use protocol::messages::changes::Revision;
use protocol::messages::housekeeping::SetRetention;
use protocol::messages::namespace::Creation;
use protocol::messages::quotas::{Resource, SetByteQuota, SetQuota};
use protocol::messages::width::SetWidth;
use protocol::{FileId, FilePath, LogIndex, Refusal};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::REVISION;
use super::{Answer, Catalog, Command, Housekeeping, NodeLocation, ROOT, ServerNumber};

/// How many vacated names are remembered. A creation that looked before the oldest of them has to look again.
const VACATED_NAMES_MAX: usize = 1 << 16;

/// Something that an operator's change replaces, or is decided on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Setting {
    Retention(FileId),
    Width(FileId),
    Quota(Resource),
    RepairLimits,
    Mode(ServerNumber),
    /// The process and the disks with which a server last registered.
    Registration(ServerNumber),
    /// Which of the nodes beneath a directory have rules of their own. It is set when one of them loses its rule.
    RulesBeneath(FileId),
    ByteQuota(FileId),
    ByteQuotaPerToken,
    /// The names with this checksum in a directory. It is set when a node leaves one of them.
    Vacated(u32, FileId),
    Coding(Added<1>, FileId),
}

impl PartKey for Setting {
    fn to_numbers(&self) -> (u64, u64) {
        match *self {
            Self::Retention(node) => (0, node.0),
            Self::Width(node) => (1, node.0),
            Self::Quota(Resource::Names) => (2, 0),
            Self::Quota(Resource::Leases) => (2, 1),
            Self::Quota(Resource::Chunks) => (2, 2),
            Self::RepairLimits => (3, 0),
            Self::Mode(server) => (4, server.0.into()),
            Self::Registration(server) => (5, server.0.into()),
            Self::RulesBeneath(node) => (6, node.0),
            Self::ByteQuota(node) => (20, node.0),
            Self::ByteQuotaPerToken => (21, 0),
            Self::Vacated(name, directory) => (1 << 32 | u64::from(name), directory.0),
            Self::Coding(_, node) => (1 << 40, node.0),
        }
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some(match (major, minor) {
            (0, node) => Self::Retention(FileId(node)),
            (1, node) => Self::Width(FileId(node)),
            (2, 0) => Self::Quota(Resource::Names),
            (2, 1) => Self::Quota(Resource::Leases),
            (2, 2) => Self::Quota(Resource::Chunks),
            (3, 0) => Self::RepairLimits,
            (4, server) => Self::Mode(ServerNumber(server.try_into().ok()?)),
            (5, server) => Self::Registration(ServerNumber(server.try_into().ok()?)),
            (6, node) => Self::RulesBeneath(FileId(node)),
            (20, node) => Self::ByteQuota(FileId(node)),
            (21, 0) => Self::ByteQuotaPerToken,
            (name, directory) if name >> 32 == 1 => Self::Vacated(name as u32, FileId(directory)),
            (major, node) if major == 1 << 40 => Self::Coding(Added, FileId(node)),
            _ => return None,
        })
    }
}

impl Setting {
    fn conflict(self) -> Refusal {
        let what = match self {
            Self::Retention(_) => "the retention rule has been set",
            Self::Width(_) => "the limits on width have been set",
            Self::Quota(_) | Self::ByteQuota(_) | Self::ByteQuotaPerToken => "the quota has been set",
            Self::Coding(..) => "the coding rule has been set",
            Self::RepairLimits => "the limits on repair have been set",
            Self::Mode(_) => "the server's mode has been set",
            Self::Registration(_) => "the server has registered again",
            Self::RulesBeneath(_) => "a retention rule beneath the directory has been cleared",
            Self::Vacated(..) => "the name has been vacated",
        };
        Refusal::Invalid(format!("{what} since this change looked, so it was not made; look, and try again"))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Revisions {
    /// The entry that last set each setting.
    last_set: OrdMap<Setting, LogIndex>,
    /// Those of them that are for vacated names, oldest first.
    vacated: OrdSet<(LogIndex, Setting)>,
}

impl Revisions {
    pub fn is_set_since(&self, setting: Setting, seen: LogIndex) -> bool {
        self.last_set.get(&setting).is_some_and(|set| *set > seen)
    }

    /// Forgets the settings of a node that has been purged.
    pub fn forget_node(&mut self, node: FileId) {
        for setting in [Setting::Retention, Setting::Width, Setting::RulesBeneath, Setting::ByteQuota] {
            self.last_set.remove(&setting(node));
        }
        self.last_set.remove(&Setting::Coding(Added, node));
    }

    fn check_unset(&self, setting: Setting, seen: LogIndex) -> Result<(), Refusal> {
        if self.is_set_since(setting, seen) { Err(setting.conflict()) } else { Ok(()) }
    }

    fn insert(&mut self, setting: Setting, index: LogIndex) {
        if let Some(earlier) = self.last_set.insert(setting, index) {
            self.vacated.remove(&(earlier, setting));
        }
        if matches!(setting, Setting::Vacated(..)) {
            self.vacated.insert((index, setting));
        }
        if self.vacated.len() > VACATED_NAMES_MAX
            && let Some((_, oldest)) = self.vacated.remove_min()
        {
            self.last_set.remove(&oldest);
        }
    }
}

impl Table for Revisions {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(REVISION, table.of(|it| &it.last_set));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl Catalog {
    pub fn revision(&self, path: Option<&FilePath>) -> Revision {
        let node = path.and_then(|path| self.resolve(path).ok());
        Revision { position: self.log_position(), node, uptime: self.uptime().0 }
    }

    /// Has `create` make what is missing of `path`, unless something may have left that path since its caller looked.
    pub(super) fn create_once(
        &mut self,
        Creation { nonce, seen }: Creation,
        path: &FilePath,
        create: impl FnOnce(&mut Self) -> Result<Answer, Refusal>,
    ) -> Result<Answer, Refusal> {
        self.apply_once(nonce, |catalog| {
            if catalog.resolve(path).is_err() && catalog.may_be_vacated_since(path, seen) {
                return Err(Refusal::Replaced(path.clone()));
            }
            create(catalog)
        })
    }

    /// Whether something may have left `path`, or a path above it.
    fn may_be_vacated_since(&self, path: &FilePath, seen: LogIndex) -> bool {
        let vacated = &self.revisions.vacated;
        let oldest = vacated.get_min().filter(|_| vacated.len() >= VACATED_NAMES_MAX);
        let mut may_be_vacated =
            seen < self.head.lost_history.abandoned_through || oldest.is_some_and(|(at, _)| *at > seen);
        let mut directory = ROOT;
        for name in path.names() {
            may_be_vacated |=
                self.revisions.is_set_since(Setting::Vacated(crc(name.as_bytes()), directory), seen);
            match self.child(directory, name) {
                Some(child) => directory = child,
                None => break,
            }
        }
        may_be_vacated
    }

    /// Notes that the entry being applied takes `node` away from its name.
    pub(super) fn revise_name_of(&mut self, node: FileId) {
        let NodeLocation::In { directory, name } = &self.namespace[node].location else { return };
        self.revise(Setting::Vacated(crc(name.as_bytes()), *directory));
    }

    /// Refuses to move or remove the node at `path` if it has been elsewhere since `seen`, as it may have by an earlier
    /// try of the same change that was then taken back.
    pub(super) fn check_unmoved(&self, path: &FilePath, node: FileId, seen: LogIndex) -> Result<(), Refusal> {
        if seen < self.head.lost_history.abandoned_through {
            return Err(history_lost());
        }
        if self.ancestors(node).any(|id| self.namespace[id].moved > seen) {
            return Err(Refusal::Replaced(path.clone()));
        }
        Ok(())
    }

    /// Refuses to bring `node` under the retention rule that `to` inherits, if a preview at `seen` may have missed that
    /// rule, or have counted on one at, above or beneath `node` that has been set since.
    pub(super) fn check_rule_is_known(
        &self,
        node: FileId,
        to: &FilePath,
        seen: LogIndex,
    ) -> Result<(), Refusal> {
        let nearest = self.nearest_directory_above(to);
        let Some((set_on, rule)) = self.retention_of(nearest) else { return Ok(()) };
        let set_on =
            self.deciding_rules(self.ancestors(set_on)).last().map_or(set_on, |(farthest, _)| farthest);
        let below_rule = self.ancestors(nearest).take_while(|id| *id != set_on);
        let mut deciding = below_rule.chain([set_on]).chain(self.ancestors(node));
        let is_new = deciding.any(|id| self.revisions.is_set_since(Setting::Retention(id), seen))
            || self.ancestors(nearest).any(|id| self.namespace[id].moved > seen)
            || self.has(Feature::UndeletedRules)
                && to.split_last().is_some_and(|(above, _)| self.may_be_vacated_since(&above, seen));
        match rule {
            _ if !rule.has_limit() => Ok(()),
            _ if is_new => Err(Setting::Retention(set_on).conflict()),
            _ => self.revisions.check_unset(Setting::RulesBeneath(node), seen),
        }
    }

    /// Refuses to set or clear a rule if that would limit files which a preview at `seen` found under another rule.
    fn check_reach_is_known(&self, change: &SetRetention, seen: LogIndex) -> Result<(), Refusal> {
        let SetRetention { path, node, retention } = change;
        if retention.is_some_and(|rule| rule.has_limit()) {
            self.revisions.check_unset(Setting::RulesBeneath(*node), seen)?;
        }
        let inherits = retention.is_none_or(|rule| rule.inherits.is_some());
        if inherits && *node != ROOT && self.retentions.on(*node).is_some() {
            self.check_rule_is_known(*node, path, seen)?;
        }
        Ok(())
    }

    /// Notes that `node` has lost its rule, so that the rules above it now reach it.
    pub(super) fn revise_directories_above(&mut self, node: FileId) {
        let above: Vec<_> = self.ancestors(node).skip(1).collect();
        above.into_iter().for_each(|id| self.revise(Setting::RulesBeneath(id)));
    }

    /// Notes that the entry being applied has set `setting`.
    pub(super) fn revise(&mut self, setting: Setting) {
        self.revisions.insert(setting, self.head.applied);
    }

    /// Has `execute` apply the command, unless its setting has been set since `seen`. The answer names the node that
    /// the caller saw, if any.
    pub(super) fn apply_over(
        &mut self,
        seen: Revision,
        command: Command,
        execute: impl FnOnce(&mut Self, Command) -> Result<Answer, Refusal>,
    ) -> Result<Answer, Refusal> {
        if seen.position.index < self.head.lost_history.abandoned_through
            || !self.is_in_history(seen.position)
        {
            return Err(history_lost());
        }
        let is_stale = |setting| self.revisions.is_set_since(setting, seen.position.index);
        match self.setting_of(&command, seen)? {
            Some((setting, false)) if is_stale(setting) => return Err(setting.conflict()),
            // Several callers may ask for the same at once, as producers do that each limit their file's width.
            Some((setting, true)) if is_stale(setting) => {}
            setting => {
                if let Command::Housekeeping(Housekeeping::SetRetention(change)) = &command {
                    self.check_reach_is_known(change, seen.position.index)?;
                }
                execute(self, command)?;
                // A disk that is forgotten leaves its server's others as they were.
                if let Some((setting, _)) = setting.filter(|it| !matches!(it.0, Setting::Registration(_))) {
                    self.revise(setting);
                }
            }
        }
        Ok(seen.node.map_or(Answer::Done, Answer::File))
    }

    /// The setting that a command depends on, and whether it already has the value that the command asks for.
    fn setting_of(&self, command: &Command, seen: Revision) -> Result<Option<(Setting, bool)>, Refusal> {
        let seen_at = |path: &FilePath| {
            let node = self.resolve(path)?;
            seen.node.filter(|seen| *seen == node).ok_or_else(|| Refusal::Replaced(path.clone()))
        };
        Ok(Some(match command {
            Command::Housekeeping(Housekeeping::SetRetention(SetRetention { path, node, retention })) => {
                self.check_node_at(path, *node)?;
                (Setting::Retention(seen_at(path)?), self.retentions.on(*node) == *retention)
            }
            Command::Housekeeping(Housekeeping::SetCoding(change)) => {
                let node = seen_at(&change.path)?;
                (Setting::Coding(Added, node), self.coding_rules.on(node) == change.rule)
            }
            Command::SetWidth(SetWidth { path, limits }) => {
                let node = seen_at(path)?;
                (Setting::Width(node), self.width_rules.on(node) == *limits)
            }
            Command::SetQuota(request @ SetQuota { resource, .. }) => {
                (Setting::Quota(*resource), self.ledgers.has_quota(request))
            }
            Command::SetByteQuota(SetByteQuota { path, limit, .. }) => {
                let node = path.as_ref().map(seen_at).transpose()?;
                (node.map_or(Setting::ByteQuotaPerToken, Setting::ByteQuota), self.byte_limit(node) == *limit)
            }
            Command::Housekeeping(Housekeeping::SetLimits(limits)) => {
                (Setting::RepairLimits, self.limits() == *limits)
            }
            Command::Housekeeping(Housekeeping::SetMode { addr, mode }) => {
                let number = self.find_server(addr)?;
                (Setting::Mode(number), self.server(number).is_some_and(|server| server.mode == *mode))
            }
            Command::Housekeeping(Housekeeping::DrainDisk(request)) => {
                let disk = self.disk(self.find_disk(&request.addr, request.disk)?);
                (Setting::Mode(disk.server), *disk.is_draining == request.is_draining)
            }
            Command::Housekeeping(Housekeeping::Forget(disks)) => {
                // A disk that has moved since is on a server that has registered since.
                let servers = disks.iter().filter_map(|id| Some(self.disk(self.disk_number(*id)?).server));
                let latest =
                    servers.map(Setting::Registration).max_by_key(|it| self.revisions.last_set.get(it));
                return Ok(latest.map(|setting| (setting, false)));
            }
            // A loss that was accepted since the caller looked has had these refused already.
            Command::Resume(_) | Command::ForgetUnknown(_) => return Ok(None),
            // These two undo nothing, however late they come.
            Command::Housekeeping(Housekeeping::SetRebalancedThrough(_)) | Command::SetSigningKey(_) => {
                return Ok(None);
            }
            _ => return Err(Refusal::Invalid("that command changes no setting".to_owned())),
        }))
    }
}

/// A history that was given up may have had any change in it (S19).
fn history_lost() -> Refusal {
    let reason = "the coordinators have lost history since this change looked, so it was not made";
    Refusal::Invalid(format!("{reason}; look, and try again"))
}
