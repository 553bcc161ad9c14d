//! What retention keeps because a file's readers have been kept waiting (W8).
//!
//! Readers get as long to catch up as they waited, while retention goes on at the rate of appends. No such hold outlasts a
//! shortage of space, or an operator's new rule.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::housekeeping::Retention;
use protocol::{FileId, LogIndex};

use crate::catalog::{Catalog, CatchUp, Leniency, PROMPT_SEAL_TIME_MAX, TrimStep, Uptime};
use crate::servers::ServerRegistry;

/// The most that counts of a wait for servers.
const SERVERS_WAIT_MAX: Duration = Duration::from_secs(5 * 60);
/// A disk is nearly full once it has less than this part of its size left, besides its reserve.
const SPARE_ROOM_DIVISOR: u64 = 10;
/// The cluster is short of space once this part of its disks are nearly full.
const FULL_DISKS_DIVISOR: usize = 4;

/// Whether retention can afford to keep more than its rules say.
pub fn has_spare_room(catalog: &Catalog, registry: &ServerRegistry) -> bool {
    let in_use = catalog.disks().filter(|(disk, state)| registry.is_up(*disk) && !*state.is_draining);
    let reports = Vec::from_iter(in_use.filter_map(|(disk, _)| Some((disk, registry.disk_report(disk)?))));
    let nearly_full = reports.iter().filter(|(disk, report)| {
        !registry.has_space(*disk)
            || report.free_bytes < registry.reserve_bytes(report) + report.total_bytes / SPARE_ROOM_DIVISOR
    });
    nearly_full.count() * FULL_DISKS_DIVISOR < reports.len().max(1)
}

/// A file's limits as they were at some entry of the log. A move to where they are the same doesn't change them.
#[derive(Clone, Copy)]
pub struct SeenRule {
    index: LogIndex,
    rule: Option<Retention>,
}

impl SeenRule {
    pub fn of(file: FileId, catalog: &Catalog) -> Self {
        Self { index: catalog.log_position().index, rule: catalog.retention_of(file).map(|(_, rule)| rule) }
    }

    pub fn stands(self, file: FileId, catalog: &Catalog) -> bool {
        Self::of(file, catalog).rule == self.rule && !catalog.is_retention_set_since(file, self.index)
    }
}

#[derive(Clone, Copy)]
struct Wait {
    since: Uptime,
    seen: SeenRule,
}

#[derive(Clone, Copy)]
struct Granted {
    catch_up: CatchUp,
    until: Uptime,
    seen: SeenRule,
}

#[derive(Default)]
struct FileHold {
    for_seal: Option<Wait>,
    /// For the servers of a chunk that is due to go.
    for_servers: Option<Wait>,
    granted: Option<Granted>,
    /// The last of the file's `retention_resumes` that has been acted on.
    resumes: Uptime,
}

/// What the leader sees as it plans a step of retention.
#[derive(Clone, Copy)]
pub struct Look<'a> {
    pub catalog: &'a Catalog,
    pub now: Uptime,
    pub has_space: bool,
}

pub struct RetentionHolds(BTreeMap<FileId, FileHold>);

impl RetentionHolds {
    /// Below level 4 the log doesn't say which files the last leader held for their servers, but it shows what that leader left
    /// undropped, and for how long. Their readers' time to catch up begins again, unless they have had all that they could be owed.
    pub fn inherit(catalog: &Catalog, chunks_max: u32) -> Self {
        if catalog.has(Feature::CatchUps) {
            return Self(BTreeMap::new());
        }
        let (now, folded) = (catalog.uptime(), catalog.as_if_folded());
        let hold = |file| {
            let step =
                folded.next_step_of_rule(file, chunks_max, Leniency { catch_up: None, has_space: true }, now);
            matches!(step, TrimStep::Cut(_)).then_some(())?;
            let waited = catalog.time_past_retention(file, now)?;
            let waited = waited.min((2 * SERVERS_WAIT_MAX).checked_sub(waited)?);
            let mut hold = FileHold::default();
            hold.grant(file, waited, SeenRule::of(file, catalog), catalog, now);
            Some((file, hold))
        };
        Self(catalog.files_past_retention(now).into_iter().filter_map(hold).collect())
    }

    /// Notes the waits for seals that have begun or ended, and forgets the holds that are over.
    pub fn follow_seals(&mut self, awaiting: &BTreeMap<FileId, Uptime>, look: Look<'_>) {
        for file in awaiting.keys() {
            self.0.entry(*file).or_default();
        }
        self.0.retain(|&file, hold| {
            hold.follow_catalog(file, look);
            let seen = hold.for_seal.map_or_else(|| SeenRule::of(file, look.catalog), |wait| wait.seen);
            hold.for_seal = awaiting.get(&file).map(|&since| Wait { since, seen });
            look.catalog.live_file(file).is_ok() && !hold.is_over(look.now)
        });
    }

    /// What a file that has expired chunks is to keep of them, or `None` if that is all of them.
    pub fn leniency(&mut self, file: FileId, is_out_of_reach: bool, look: Look<'_>) -> Option<Leniency> {
        let Look { catalog, now, has_space } = look;
        let hold = self.0.entry(file).or_default();
        if is_out_of_reach {
            // A new leader goes on from the wait that the last one logged.
            hold.follow_catalog(file, look);
            let earlier = hold.granted.map(|it| it.catch_up.waited).unwrap_or_default();
            let since = Uptime(now.0.saturating_sub(earlier));
            hold.for_servers.get_or_insert_with(|| Wait { since, seen: SeenRule::of(file, catalog) });
        } else if let Some(Wait { since, seen }) = hold.for_servers.take() {
            hold.grant(file, now.since(since).unwrap_or_default().min(SERVERS_WAIT_MAX), seen, catalog, now);
        }
        hold.follow_catalog(file, look);
        let leniency = Leniency { catch_up: hold.granted.map(|it| it.catch_up), has_space };
        (!hold.awaits_servers(file, look)).then_some(leniency)
    }

    /// The waits for servers that the log should have, so that the next leader lets their readers catch up too. One that goes on is
    /// logged again as it grows.
    pub fn unlogged(&self, look: Look<'_>) -> Vec<(FileId, Duration)> {
        let Look { catalog, now, .. } = look;
        let unlogged = |(&file, hold): (&FileId, &FileHold)| {
            let (owed, slack) = match hold.for_servers.filter(|_| hold.awaits_servers(file, look)) {
                Some(wait) => {
                    now.since(wait.since).map(|it| it.min(SERVERS_WAIT_MAX)).map(|it| (it, it / 2))?
                }
                None => (hold.granted?.until.since(now)?, Duration::ZERO),
            };
            let logged = catalog.file(file)?.retention_resumes.since(now).unwrap_or_default();
            (logged + slack.max(PROMPT_SEAL_TIME_MAX) < owed).then_some((file, owed))
        };
        self.0.iter().filter(|_| catalog.has(Feature::CatchUps)).filter_map(unlogged).collect()
    }

    /// Forgets the waits for chunks that are no longer due to go.
    pub fn keep_only(&mut self, is_past_retention: impl Fn(FileId) -> bool) {
        let settled = self.0.iter_mut().filter(|(file, _)| !is_past_retention(**file));
        settled.for_each(|(_, hold)| hold.for_servers = None);
    }

    /// Why each file has more than its rule says.
    pub fn reasons(&self, look: Look<'_>) -> impl Iterator<Item = (FileId, String)> {
        let waited = move |since| look.now.since(since).unwrap_or_default();
        let end = "to drop what has expired now, set the rule again";
        self.0.iter().filter_map(move |(&file, hold)| {
            look.catalog.time_past_retention(file, look.now)?;
            let reason = match *hold {
                FileHold { for_servers: Some(Wait { since, .. }), .. } if hold.awaits_servers(file, look) => format!(
                    "has waited {} s for a chunk whose servers are all down, since its readers are waiting too; {end}",
                    waited(since).as_secs()
                ),
                FileHold { for_seal: Some(Wait { since, .. }), .. } if waited(since) > PROMPT_SEAL_TIME_MAX => format!(
                    "has waited {} s for a seal, which keeps readers from the later records; see `tallyfs status`",
                    waited(since).as_secs()
                ),
                FileHold { granted: Some(Granted { catch_up, until, .. }), .. } => format!(
                    "is {} s late for another {} s, so that readers that were kept waiting can catch up; {end}",
                    catch_up.waited.as_secs(),
                    until.since(look.now)?.as_secs()
                ),
                _ => return None,
            };
            Some((file, reason))
        })
    }
}

impl FileHold {
    fn grant(&mut self, file: FileId, waited: Duration, seen: SeenRule, catalog: &Catalog, now: Uptime) {
        let bytes = catalog.file(file).map_or(0, |it| it.totals.retained_bytes());
        let mut new = Granted { catch_up: CatchUp { waited, bytes }, until: now + waited, seen };
        if let Some(old) = self.granted.filter(|old| now < old.until && old.seen.stands(file, catalog)) {
            new.catch_up.waited = waited.max(old.catch_up.waited);
            new.until = new.until.max(old.until);
        }
        self.granted = Some(new);
    }

    /// Gives time to catch up if a late seal has been logged, and takes it away once it is over or can't be afforded.
    fn follow_catalog(&mut self, file: FileId, Look { catalog, now, has_space }: Look<'_>) {
        let resumes = catalog.file(file).map(|it| *it.retention_resumes).unwrap_or_default();
        if let Some(left) = resumes.since(now).filter(|_| self.resumes < resumes) {
            self.resumes = resumes;
            // Below level 4 the log gives five minutes for any wait, but none began before the file's oldest chunk.
            let since = self.for_seal.map(|wait| wait.since).or_else(|| catalog.oldest_chunk_time(file));
            let waited = left.min(since.and_then(|since| now.since(since)).unwrap_or_default());
            let seen = self.for_seal.map_or_else(|| SeenRule::of(file, catalog), |wait| wait.seen);
            self.grant(file, waited, seen, catalog, now);
        }
        self.granted = self.granted.filter(|it| now < it.until && has_space && it.seen.stands(file, catalog));
    }

    fn awaits_servers(&self, file: FileId, look: Look<'_>) -> bool {
        self.for_servers.is_some_and(|wait| look.has_space && wait.seen.stands(file, look.catalog))
    }

    fn is_over(&self, now: Uptime) -> bool {
        self.for_seal.is_none() && self.for_servers.is_none() && self.granted.is_none() && self.resumes <= now
    }
}
