//! What to do about a lease that has a lasting backlog on disks that seem to have room.
//!
//! One of its machines may be slow, or stalled. Or the lease has met a limit that any lease would, such as a processor's
//! or a link's. Moving it tells which, since only such a limit follows it.

use protocol::Version;
use runtime::Instant;

use super::{Config, FileLoad, LeaseLoad};

/// A trial ends once no backlog has lasted for this many times `settle_delay`.
const TRIAL_SETTLE_DELAYS: u32 = 5;

/// One file's backlogs.
#[derive(Default)]
pub(super) struct Backlogs {
    /// The leases that have one, and since when.
    since: Vec<(Version, Instant)>,
    trial: Option<Trial>,
}

/// Leases are being moved away from their backlogs, to see whether those come back.
#[derive(Clone, Copy)]
struct Trial {
    /// The file's newest lease when it began.
    newest: Version,
    last_backlog: Instant,
}

/// The leases whose backlog has lasted.
#[derive(Default)]
pub(super) struct Lasting {
    /// Other machines may do better for these.
    pub to_move: Vec<LeaseLoad>,
    /// These were granted during a trial, so other machines did no better.
    pub at_limit: Vec<LeaseLoad>,
}

impl Backlogs {
    pub fn review(&mut self, load: &FileLoad, config: &Config, now: Instant) -> Lasting {
        self.trial.take_if(|trial| now - trial.last_backlog > TRIAL_SETTLE_DELAYS * config.settle_delay);
        // A disk that is busier explains the backlog, and its leases are split or moved anyway.
        let is_unexplained = |lease: &&LeaseLoad| {
            lease.is_backlogged && lease.utilisation > 0.0 && lease.utilisation <= 2.0 * config.busy_share
        };
        let before = std::mem::take(&mut self.since);
        let mut lasting = Lasting::default();
        for lease in load.leases.iter().filter(is_unexplained) {
            let since = before.iter().find(|(version, _)| *version == lease.version).map_or(now, |it| it.1);
            self.since.push((lease.version, since));
            if now - since < config.settle_delay {
                continue;
            }
            let newest = match self.trial {
                Some(trial) => trial.newest,
                None => load.leases.iter().map(|lease| lease.version).fold(lease.version, Version::max),
            };
            self.trial = Some(Trial { newest, last_backlog: now });
            if lease.version > newest {
                lasting.at_limit.push(*lease);
            } else {
                lasting.to_move.push(*lease);
            }
        }
        lasting
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }
}
