//! Whether a relayed request's records may be sent, and the fence that goes with them.
//!
//! A primary refuses records if their sender has reached it by another way since their date. Senders that can't be told apart
//! would do that to each other all the time, so a request that is still young is dated afresh and sent again.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use protocol::messages::fences::{AppendFence, LeaseTime, SenderId, Ticket};
use runtime::Instant;

use super::RelayedRequest;
use super::clock::Reading;
use crate::Error;

/// The most requests that share a pack, or begin in one append before its last pack. Their fence then fits in a message.
pub const REQUESTS_MAX: usize = 256;
/// A request that is younger than this is taken to have no successor, where no primary can say.
pub const YOUTH: Duration = Duration::from_secs(1);
/// A sender's own late batches may overtake its request once or twice.
const REDATINGS_MAX: u32 = 3;
const PARALLEL_SENDERS_MAX: usize = 256;

/// Numbers a gateway's appends.
#[derive(Default)]
pub struct Tickets {
    gateway: OnceLock<u64>,
    next: AtomicU64,
}

impl Tickets {
    pub fn take(&self) -> Ticket {
        Ticket {
            gateway: *self.gateway.get_or_init(runtime::random),
            number: self.next.fetch_add(1, Relaxed),
        }
    }
}

/// The senders that one writer has found to have requests under way at several gateways at once. Those have no order to keep.
#[derive(Default)]
pub struct ParallelSenders(Vec<SenderId>);

impl ParallelSenders {
    /// The fence for an append of these requests' records, which is `None` without a reading of the primary's `clock`. A
    /// request that mustn't be sent is ended.
    pub fn fence<'a>(
        &self,
        requests: impl Iterator<Item = &'a RelayedRequest>,
        ticket: Ticket,
        clock: Option<Reading>,
        now: Instant,
    ) -> Result<Option<AppendFence>, Error> {
        let by_primary = |moment| clock.and_then(|it| it.reached_by(moment)).map(LeaseTime::from);
        let mut fence = AppendFence { ticket, expiry: LeaseTime::NEVER, senders: Vec::new() };
        for request in requests {
            let state = &mut *request.0.state.lock();
            if let Some(sender) = request.0.sender {
                // A primary knows nothing of what was appended before its lease.
                let date = by_primary(state.date);
                let may_be_abandoned = request.may_be_abandoned(state, now);
                if may_be_abandoned && date.is_none() && now - state.date.max(state.born) >= YOUTH {
                    runtime::cover("a gateway drops a batch that no primary can vouch for");
                    state.deadline = state.deadline.min(now);
                }
                let is_parallel = !may_be_abandoned && self.0.contains(&sender);
                fence
                    .senders
                    .push((sender, if is_parallel { LeaseTime::NEVER } else { date.unwrap_or_default() }));
            }
            if state.deadline <= now {
                return Err(RelayedRequest::held_up());
            }
            fence.expiry = fence.expiry.min(by_primary(state.deadline).unwrap_or_default());
        }
        fence.senders.sort_unstable();
        fence.senders.dedup_by_key(|(sender, _)| *sender);
        Ok(clock.map(|_| fence))
    }

    /// A primary has refused an append of these requests, since `sender` had reached it by another way. It has answered at
    /// least once in each [`YOUTH`] since `answering_since`, and a request doesn't age while it only waits its turn.
    pub fn handle_overtaken<'a>(
        &mut self,
        requests: impl Iterator<Item = &'a RelayedRequest>,
        sender: SenderId,
        answering_since: Instant,
        now: Instant,
    ) {
        let mut is_parallel = false;
        let mut seen: Vec<&RelayedRequest> = Vec::new();
        for request in requests.filter(|it| it.0.sender == Some(sender)) {
            if seen.iter().any(|it| it.is_same_as(request)) {
                continue;
            }
            seen.push(request);
            let state = &mut *request.0.state.lock();
            if request.may_be_abandoned(state, now) || answering_since - state.date >= YOUTH {
                runtime::cover("a primary refuses a batch that has been overtaken");
                state.deadline = state.deadline.min(now);
            } else {
                state.redatings += 1;
                is_parallel |= state.redatings >= REDATINGS_MAX;
                state.date = now;
            }
        }
        if is_parallel && !self.0.contains(&sender) {
            self.0.insert(0, sender);
            self.0.truncate(PARALLEL_SENDERS_MAX);
        }
    }
}
