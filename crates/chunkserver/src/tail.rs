//! Reading an open lease: only up to a commit mark, and only from a primary that hasn't been deposed (S15).
//!
//! A request waits in its disk's [`Followers`], with no task or timer, and the step that commits a batch answers it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use protocol::frame::MAX_FRAME_BYTES;
use protocol::messages::LONG_POLL;
use protocol::messages::data::{CommitMark, MAX_READ_BYTES, Tail};
use protocol::{ChunkSize, LeaseId, Refusal};
use replication::Instant;
use replication::primary::Read;
use rpc::Accepted;
use rustc_hash::FxHashMap;
use store::Store;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::driver::{Shard, now};
use crate::server::Server;

/// Under a crowd, a follower's request first waits for this many turns. On a busy lease a batch commits meanwhile, which spares
/// the secondaries a bare confirmation, and one reply carries several batches.
const FOLLOWER_TURNS: u32 = 6;
/// How often the waiting requests are checked for their deadlines, and for callers that have hung up.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A step answers this many requests itself, each with at most this many cached pieces. Any other reply is made by a task, in
/// its caller's share of the threads.
const REPLIES_PER_STEP: usize = 32;
const PIECES_PER_REPLY: usize = 64;
/// How many of a server's unwritten replies may share the cache's buffers. Each can keep the rest of its first and last appends
/// in memory, and is not charged for those.
pub(crate) const SHARING_REPLIES: usize = 24;

pub(crate) struct Follower {
    call: Accepted<Tail>,
    read: Read,
    chunk_size: ChunkSize,
    /// It is waiting for the mark to pass the offset in its request, and not only for its round.
    wants_more: bool,
    arrived: Instant,
}

pub(crate) fn tail(server: &Arc<Server>, call: Accepted<Tail>, _: Bytes) {
    runtime::step_aside();
    let Tail { lease, wait, .. } = call.request;
    let begun = server.leases.get(lease).and_then(|replica| {
        let read = replica.driver.with(|shard| shard.begin_read(lease))?;
        Ok((replica, read))
    });
    match begun {
        Ok((replica, read)) => {
            let chunk_size = replica.chunk_size;
            replica.driver.add_follower(Follower {
                call,
                read,
                chunk_size,
                wants_more: wait,
                arrived: now(),
            });
        }
        Err(refusal) => call.reply(Err(refusal), &[]),
    }
}

/// The requests that one disk's primaries have yet to answer.
#[derive(Default)]
pub(crate) struct Followers {
    /// Those that are waiting for [`FOLLOWER_TURNS`], in order of arrival.
    delayed: VecDeque<Follower>,
    waiting: FxHashMap<LeaseId, Vec<Follower>>,
    next_sweep: Option<Instant>,
    answered: Vec<(Follower, Result<CommitMark, Refusal>)>,
}

impl Followers {
    /// Takes the new requests, and asks the shard about those whose time has come.
    pub fn step(&mut self, new: &mut Vec<Follower>, turn: Option<Duration>, shard: &mut Shard, now: Instant) {
        for follower in new.drain(..) {
            if follower.wants_more {
                self.delayed.push_back(follower);
            } else {
                self.poll(follower, shard, now);
            }
        }
        let delay = runtime::knob!("K_FOLLOW", FOLLOWER_TURNS.into()) as u32 * turn.unwrap_or_default();
        while let Some(follower) = self.delayed.pop_front_if(|it| it.arrived + delay <= now) {
            self.poll(follower, shard, now);
        }
        if self.next_sweep.take_if(|sweep| *sweep <= now).is_some() {
            self.sweep(shard, now);
        }
    }

    /// Whether the next turn has work here.
    pub fn has_delayed(&self) -> bool {
        !self.delayed.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_sweep
    }

    /// Carries out [`Action::WakeReads`](replication::Action::WakeReads).
    pub fn wake(&mut self, lease: LeaseId, shard: &mut Shard, now: Instant) {
        for follower in self.waiting.remove(&lease).into_iter().flatten() {
            self.poll(follower, shard, now);
        }
    }

    fn poll(&mut self, follower: Follower, shard: &mut Shard, now: Instant) {
        let Tail { lease, from, .. } = follower.call.request;
        match shard.poll_read(follower.read, follower.wants_more.then_some(from), now) {
            Poll::Ready(mark) => self.answered.push((follower, mark)),
            Poll::Pending => {
                self.waiting.entry(lease).or_insert_with(|| Vec::with_capacity(1)).push(follower);
                self.next_sweep.get_or_insert(now + SWEEP_INTERVAL);
            }
        }
    }

    /// A request waits for at most one long poll for more records, and as long again for its round.
    fn sweep(&mut self, shard: &mut Shard, now: Instant) {
        let next_sweep = now + SWEEP_INTERVAL;
        let is_over = |it: &mut Follower| {
            let polls = 1 + u32::from(it.call.request.wait && !it.wants_more);
            it.arrived + polls * LONG_POLL < next_sweep || it.call.is_abandoned()
        };
        let mut over = Vec::new();
        self.waiting.retain(|_, followers| {
            over.extend(followers.extract_if(.., is_over));
            !followers.is_empty()
        });
        self.next_sweep = (!self.waiting.is_empty()).then_some(next_sweep);
        for follower in over.into_iter().filter(|it| !it.call.is_abandoned()) {
            if follower.wants_more {
                self.poll(Follower { wants_more: false, ..follower }, shard, now);
            } else {
                self.answered.push((follower, Err(Refusal::NoLease)));
            }
        }
    }

    /// Sends the replies of the last step. `sharing` has [`SHARING_REPLIES`] permits.
    pub fn reply(&mut self, store: &Store, sharing: &Arc<Semaphore>) {
        for (nth, (follower, mark)) in self.answered.drain(..).enumerate() {
            match mark {
                Ok(mark) => follower.reply(mark, store, (nth < REPLIES_PER_STEP).then_some(sharing)),
                Err(refusal) => follower.call.reply(Err(refusal), &[]),
            }
        }
    }
}

impl Follower {
    /// With no `sharing`, it leaves the work to a task.
    fn reply(self, mark: CommitMark, store: &Store, sharing: Option<&Arc<Semaphore>>) {
        let Self { call, chunk_size, .. } = self;
        let Tail { lease, from, max_bytes, .. } = call.request;
        let length = mark.0.0.saturating_sub(from.0).min(max_bytes.min(MAX_READ_BYTES).into()) as u32;
        let place = move || (lease.handle(chunk_size.index_of(from)), chunk_size.position_of(from));
        if length == 0 && sharing.is_some() {
            return call.reply(Ok(mark), &[]);
        }
        if length as usize <= MAX_FRAME_BYTES
            && let Some(permit) = sharing.and_then(|it| it.clone().try_acquire_owned().ok())
            && let (handle, position) = place()
            && let Some(pieces) = store.read_cached(handle, lease.version, position, length, PIECES_PER_REPLY)
            && let Some(_charge) = call.call().try_charge(length as usize)
        {
            let permit = Arc::new(permit);
            let share = |piece| Bytes::from_owner(SharedPiece { piece, _permit: permit.clone() });
            return call.reply(Ok(mark), &Vec::from_iter(pieces.into_iter().map(share)));
        }
        let store = store.clone();
        call.reply_in_task(|_, call| async move {
            let Some(_charge) = (length > 0).then(|| call.try_charge(length as usize)).flatten() else {
                return Ok((mark, Bytes::new()));
            };
            let (handle, position) = place();
            // The mark is good even if this disk isn't: the reader can fetch the bytes from a secondary.
            Ok((mark, store.read(handle, lease.version, position, length).await.unwrap_or_default()))
        });
    }
}

struct SharedPiece {
    piece: Bytes,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for SharedPiece {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}
