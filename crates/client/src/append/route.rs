//! What a client knows of one lease: its commit mark, the back-off after failures, whether it has stalled, and where
//! its writers go once it has ended. All of the client's writers on that lease share it.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::layout::{LeaseOffer, TaggedCommit};
use protocol::{ChunkSize, Lease, Offset, Version};
use runtime::Instant;

use super::writer::KnownCommitMark;
use crate::Config;

/// What new writers have in place of a lease's version, until they are offered one.
pub const NO_LEASE: Version = Version(0);

/// A quiet lease's commit mark is good for this many times as long as another's, since little lies between it and the lease's end.
const QUIET_MARK_AGE_FACTOR: u32 = 8;
/// A connection that can't be opened counts as this many failures. Its process has probably gone, and its lease with it.
const UNREACHABLE_FAILURES: u32 = 4;

/// A handshake costs as much as a dozen appends, so a writer first waits for about this many of its slowest recent replies. The
/// lease's servers allow for slow replies too, and wouldn't have reported the primary much sooner.
const REPLIES_BEFORE_CONNECTING: u32 = 8;

/// How a request to the primary failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The lease is ending, or has run out.
    NoLease,
    Refused,
    ConnectionLost,
    Unreachable,
}

pub struct Route {
    /// `None` on the route where new writers wait for their first lease.
    offer: Option<LeaseOffer>,
    /// The highest commit mark heard from this lease. Another lease's mark says nothing of where this one puts a
    /// record (W6).
    mark: Offset,
    /// The highest that came from the primary itself, to tell the coordinator if the primary fails (S10).
    tagged_commit: Option<TaggedCommit>,
    /// When a commit mark last arrived. It is `None` after a failure, so that an empty request finds out whether the
    /// primary is back.
    mark_received_at: Option<Instant>,
    /// An earlier mark, and when it arrived.
    sample: (Offset, Instant),
    /// The lease hardly grew between the last two samples.
    is_quiet: bool,
    /// When the first request since the last commit mark was sent.
    asked_at: Option<Instant>,
    /// Nothing is sent before this.
    backoff_until: Option<Instant>,
    /// Failures since the last acknowledgement.
    failures: u32,
    /// The primary's last answer was [`Failure::NoLease`].
    is_lease_refused: bool,
    /// A long poll for the successors has a clone of this while it waits at the primary.
    poll_at_primary: Arc<()>,
    /// When the last acknowledgement came, or when the lease went from idle to having records outstanding.
    last_progress: Instant,
    /// How much of the wait since then has been put down to this process's own lateness.
    excused: Duration,
    /// The longest that a reply has lately taken. A wait that is no longer than usual is no stall.
    slowest_reply: Duration,
    successors: Option<Successors>,
}

/// Where the writers of a lease that has ended go.
#[derive(Clone)]
pub struct Successors {
    /// Never empty. The coordinator gave them for this very lease, so it precedes each (W2).
    pub offers: Vec<LeaseOffer>,
    /// Unless the lease was fenced, a writer that has records in flight waits for their replies, or for the connection to
    /// fail. A primary that hands over replies to every request, but the offers can overtake those replies by any length
    /// of time, and a record resent then would be stored twice.
    pub was_fenced: bool,
}

/// The checks that the supervisor should be running for a lease that has records outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StallChecks {
    /// Long-poll for the lease's successors, while still trying this one.
    pub await_lease: bool,
    /// Ping the primary.
    pub check_primary: bool,
    /// When to call [`Route::stall_checks`] again.
    pub next_check: Instant,
}

impl Route {
    pub fn new(offer: Option<LeaseOffer>, chunk_size: ChunkSize, now: Instant) -> Self {
        let mark = offer.as_ref().map_or(Offset(0), |offer| chunk_size.start_of(offer.lease.unrecorded));
        Self {
            mark,
            sample: (mark, now),
            is_quiet: false,
            asked_at: None,
            offer,
            tagged_commit: None,
            mark_received_at: Some(now),
            backoff_until: None,
            failures: 0,
            is_lease_refused: false,
            poll_at_primary: Arc::default(),
            last_progress: now,
            excused: Duration::ZERO,
            slowest_reply: Duration::ZERO,
            successors: None,
        }
    }

    pub fn lease(&self) -> Option<&Lease> {
        self.offer.as_ref().map(|offer| &offer.lease)
    }

    pub fn version(&self) -> Version {
        self.lease().map_or(NO_LEASE, |lease| lease.id.version)
    }

    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    pub fn tagged_commit(&self) -> Option<TaggedCommit> {
        self.tagged_commit
    }

    pub fn successors(&self) -> Option<&Successors> {
        self.successors.as_ref()
    }

    /// Whether a new writer may join without asking the coordinator: the file has no other lease until this one ends,
    /// and there is no sign that it has.
    pub fn takes_new_writers(&self) -> bool {
        let is_exclusive = self.offer.as_ref().is_some_and(|offer| offer.is_exclusive);
        is_exclusive && self.successors.is_none()
    }

    /// The lease to send under, and the commit mark to send with. `None` if there is no lease, during back-off, and
    /// once the lease has ended.
    pub fn poll_lease(&self, now: Instant, config: &Config) -> Option<(&Lease, KnownCommitMark)> {
        let lasts = self.is_quiet && self.offer.as_ref().is_some_and(|offer| *offer.outlasts_resends);
        let max_age = config.commit_mark_max_age * if lasts { QUIET_MARK_AGE_FACTOR } else { 1 };
        // A record that is sent to a silent primary can only end up in doubt.
        let is_silent = self.asked_at.is_some_and(|asked| now - asked > 2 * config.ping_interval);
        let is_fresh = !is_silent && self.mark_received_at.is_some_and(|heard| now - heard <= max_age);
        let is_held_back = self.successors.is_some() || self.is_backing_off(now) || self.is_ending();
        let lease = self.lease().filter(|_| !is_held_back)?;
        Some((lease, KnownCommitMark { offset: self.mark, is_fresh }))
    }

    /// A primary whose lease has only run out is out of touch with the leader, and refuses the poll too. So one that keeps the poll
    /// would only refuse the appends again.
    fn is_ending(&self) -> bool {
        self.is_lease_refused && Arc::strong_count(&self.poll_at_primary) > 1
    }

    pub fn is_lease_refused(&self) -> bool {
        self.is_lease_refused
    }

    /// To be kept for as long as a poll for the successors is waiting at the primary.
    pub fn begin_poll_at_primary(&self) -> Arc<()> {
        self.poll_at_primary.clone()
    }

    /// Takes the reply to an `AwaitLease` for this lease, and returns whether it is news: that the lease has ended, or
    /// that it has been fenced since.
    pub fn handle_offers(&mut self, mut offers: Vec<LeaseOffer>) -> bool {
        // Going back would put a writer's records out of order.
        offers.retain(|offer| offer.lease.id.version > self.version());
        let was_fenced = offers.iter().any(|offer| offer.past_was_fenced);
        let is_news = !offers.is_empty()
            && self.successors.as_ref().is_none_or(|known| was_fenced && !known.was_fenced);
        if is_news && self.successors.is_some() {
            runtime::cover("a writer hears that a closed lease was fenced");
        }
        if is_news {
            self.successors = Some(Successors { offers, was_fenced });
        }
        is_news
    }

    /// The successors as they would be offered now, if the lease has been fenced since, and otherwise none.
    pub fn offers_after_fence(&self, was_fenced: bool) -> Vec<LeaseOffer> {
        let offers = self.successors.iter().flat_map(|it| &it.offers).filter(|_| was_fenced);
        offers.map(|offer| LeaseOffer { past_was_fenced: true, ..offer.clone() }).collect()
    }

    pub fn handle_commit_mark(&mut self, commit: TaggedCommit, now: Instant, config: &Config) {
        self.mark = self.mark.max(commit.mark);
        let (earlier, then) = self.sample;
        if now - then >= config.commit_mark_max_age {
            self.is_quiet = self.mark.0 - earlier.0 < config.flood_bytes as u64;
            self.sample = (self.mark, now);
        }
        self.tagged_commit = self.tagged_commit.max(Some(commit));
        self.mark_received_at = Some(now);
        self.asked_at = None;
        self.is_lease_refused = false;
    }

    pub fn handle_sent(&mut self, now: Instant) {
        self.asked_at.get_or_insert(now);
    }

    pub fn handle_progress(&mut self, now: Instant) {
        self.last_progress = now;
        self.failures = 0;
        self.excused = Duration::ZERO;
    }

    pub fn handle_reply_time(&mut self, took: Duration, config: &Config) {
        self.slowest_reply = took.max(self.slowest_reply * 3 / 4).min(config.silence_timeout / 4);
    }

    /// How long to wait for a reply that a healthy primary gives within `usual`. It is longer if this one has lately been slow.
    pub fn patience(&self, usual: Duration) -> Duration {
        usual.max(2 * self.slowest_reply)
    }

    /// Like [`patience`](Self::patience), for a wait that ends in a new connection.
    pub fn patience_before_connecting(&self, usual: Duration, config: &Config) -> Duration {
        let in_an_overload = (REPLIES_BEFORE_CONNECTING * self.slowest_reply).min(config.silence_timeout / 2);
        self.patience(usual).max(runtime::jitter(in_an_overload.max(Duration::from_micros(1))))
    }

    /// How long a connection may bring no reply. It is up to twice as long after slow replies, since an overload is then likelier than
    /// a broken connection, and a new one would add to it.
    pub fn silence_limit(&self, config: &Config) -> Duration {
        config.silence_timeout + 4 * self.slowest_reply
    }

    pub fn slowest_reply(&self) -> Duration {
        self.slowest_reply
    }

    /// Puts the checks off if the supervisor's timer was late, since the reply is then probably waiting for its turn too.
    pub fn handle_lateness(&mut self, lateness: Duration, now: Instant, config: &Config) {
        if lateness > config.stall_timeout / 4 && now - self.last_progress < config.ping_delay + lateness {
            let excuse = (2 * lateness).min(config.ping_interval.saturating_sub(self.excused));
            self.excused += excuse;
            self.last_progress = now.min(self.last_progress + excuse);
        }
    }

    /// Starts a back-off, unless one is running, and returns whether it did. Many requests fail together, and they
    /// count as one failure. After a lost connection the next attempt costs a handshake, so the back-off grows faster and further.
    pub fn handle_failure(&mut self, failure: Failure, now: Instant, config: &Config) -> bool {
        self.mark_received_at = None;
        self.is_lease_refused = failure == Failure::NoLease;
        let is_new = !self.is_backing_off(now);
        if is_new {
            if failure == Failure::Unreachable {
                self.failures = self.failures.max(UNREACHABLE_FAILURES);
            }
            let is_connection_lost = matches!(failure, Failure::ConnectionLost | Failure::Unreachable);
            let mut delay = config.backoff(self.failures);
            if is_connection_lost && !delay.is_zero() {
                delay = runtime::jitter(delay * (1 << (self.failures / 2).min(2)));
            }
            self.backoff_until = Some(now + delay);
            self.failures = self.failures.saturating_add(1);
        }
        is_new
    }

    pub fn stall_checks(&self, now: Instant, config: &Config) -> StallChecks {
        let waited = now - self.last_progress;
        let stall_timeout = self.patience(config.stall_timeout);
        let check_primary = self.offer.is_some() && waited >= config.ping_delay.max(stall_timeout);
        if self.successors.is_some() {
            // The wait for replies that can't come is ended by a failed ping, which closes the connection, or by news
            // that the lease was fenced while it drained.
            let next_check = now + config.stall_timeout;
            return StallChecks { await_lease: check_primary, check_primary, next_check };
        }
        let stalled = waited >= stall_timeout;
        let next_check = match self.last_progress + if stalled { config.ping_delay } else { stall_timeout } {
            due if due > now => due,
            _ => now + config.ping_delay,
        };
        let backoff_end = self.backoff_until.filter(|_| self.is_backing_off(now));
        StallChecks {
            await_lease: self.offer.is_none() || self.failures > 0 || backoff_end.is_some() || stalled,
            check_primary,
            next_check: backoff_end.map_or(next_check, |backoff_end| backoff_end.min(next_check)),
        }
    }

    fn is_backing_off(&self, now: Instant) -> bool {
        self.backoff_until.is_some_and(|until| now < until)
    }
}
