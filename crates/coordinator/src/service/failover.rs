//! Fencing a lease whose end is committed, collecting its replicas' reports, and sealing it (S10 to S12).
//!
//! Nothing here waits for a tick: the seal is proposed as soon as the replies allow.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::messages::chunkserver_control::{Fence, FenceReply};
use protocol::{Chunk, ChunkIndex, Incarnation};
use runtime::Instant;

use super::{Leader, placement};
use crate::catalog::{Catalog, Command, DiskState, Grant, Stage};
use crate::lease::seal::{self, ReplicaReport, SealInput};

/// Long, since a restarted replica reads its chunks back before it answers.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
const FENCE_BACKOFF_MAX: Duration = Duration::from_millis(250);
const FENCE_BACKOFF: runtime::Backoff = runtime::Backoff::new(Duration::from_millis(5), FENCE_BACKOFF_MAX);

/// The replies to a lease's fence so far, by slot.
struct FenceReplies {
    replies: [Option<FenceReply>; 3],
    /// The process that ran each disk when its reply came.
    replied_by: [Option<Incarnation>; 3],
    /// The replicas worth a brief wait: not the suspect, not known to be down, and with their first fence still out.
    expected: [bool; 3],
    /// When that wait ends. Set by the first reply.
    wait_deadline: Option<Instant>,
}

impl FenceReplies {
    fn is_waiting(&self, now: Instant) -> bool {
        self.expected.contains(&true) && self.wait_deadline.is_none_or(|end| now < end)
    }

    /// When to try the seal again without a new reply. Nothing signals that a disk is destroyed or the lease has expired.
    fn next_check_at(&self, now: Instant) -> Instant {
        self.wait_deadline.filter(|_| self.is_waiting(now)).unwrap_or(now + FENCE_BACKOFF_MAX)
    }

    /// Withdraws a restarted replica's reply if it has restarted again, since its disk may now hold more, or
    /// less. Says whether it did.
    fn withdraw_if_outdated(&mut self, slot: usize, run_by: Option<Incarnation>) -> bool {
        let has_restarted = run_by.is_some() && run_by != self.replied_by[slot];
        self.replies[slot].take_if(|it| has_restarted && matches!(it, FenceReply::Restarted { .. })).is_some()
    }

    /// `None` if the lease has been sealed meanwhile, by its primary's release.
    fn seal_input(&self, catalog: &Catalog, grant: &Grant) -> Option<(Stage, SealInput)> {
        let latest = catalog.lease(grant.lease.id)?;
        let reports = std::array::from_fn(|slot| {
            let destroyed = catalog.disk(grant.disks[slot]).state == DiskState::Destroyed;
            match &self.replies[slot] {
                None | Some(FenceReply::Restarted { .. }) if destroyed => ReplicaReport::Destroyed,
                Some(reply) => ReplicaReport::Replied(reply.clone()),
                None => ReplicaReport::Silent,
            }
        });
        let (chunk_size, from) = (catalog.chunk_size(), latest.lease.unrecorded);
        Some((
            latest.stage,
            SealInput { chunk_size, from, commit: latest.commit, reports, merged: Vec::new() },
        ))
    }
}

impl Leader {
    /// Returns once the lease is sealed.
    pub(super) async fn fail_over(self: &Arc<Self>, grant: &Grant) {
        let expiry = self.expiry_of(grant);
        let suspect = self.apply_penalties(grant);
        let expected = std::array::from_fn(|slot| {
            suspect != Some(grant.lease.replicas[slot].incarnation)
                && self.registry.read().is_responsive(grant.disks[slot])
        });
        let (replies, replied_by) = Default::default();
        let mut fence_replies = FenceReplies { replies, replied_by, expected, wait_deadline: None };
        let run_by = |slot: usize| self.read(|catalog| catalog.incarnation_of(grant.disks[slot]));
        let mut fences: FuturesUnordered<_> = (0..3).map(|slot| self.fence(grant, slot, 0)).collect();
        loop {
            tokio::select! {
                biased;
                Some((slot, failures, reply)) = fences.next() => {
                    fence_replies.expected[slot] = false;
                    if reply.is_some() {
                        (fence_replies.replies[slot], fence_replies.replied_by[slot]) = (reply, run_by(slot));
                        fence_replies.wait_deadline.get_or_insert(runtime::now() + self.config.seal_delay_max);
                    } else {
                        fences.push(self.fence(grant, slot, failures + 1));
                    }
                }
                () = runtime::sleep_until(fence_replies.next_check_at(runtime::now())) => {}
            }
            for slot in (0..3).filter(|slot| fence_replies.withdraw_if_outdated(*slot, run_by(*slot))) {
                runtime::cover("a replica that restarts again is asked again");
                fences.push(self.fence(grant, slot, 0));
            }
            if self.try_to_seal(grant, &fence_replies, expiry).await {
                return;
            }
        }
    }

    /// Does what the replies so far allow, and says whether the lease is now sealed.
    async fn try_to_seal(
        self: &Arc<Self>,
        grant: &Grant,
        fence_replies: &FenceReplies,
        expiry: Instant,
    ) -> bool {
        let id = grant.lease.id;
        let Some((stage, mut input)) = self.read(|catalog| fence_replies.seal_input(catalog, grant)) else {
            return true;
        };
        let is_complete = self.merge_chunks(grant, &mut input).await.is_some();
        match seal::choose_end(&input).filter(|_| is_complete) {
            Some(_) if fence_replies.is_waiting(runtime::now()) => {}
            Some(decision) => {
                let seal = Command::Seal { lease: id, decision, next: placement::successor_terms(self, id) };
                return placement::propose_placed(self, id.file, seal).await.is_ok();
            }
            None if stage == Stage::Skipped => self.publish_verified(grant, &input),
            None if runtime::now() >= expiry => {
                runtime::cover("a lease that can't be sealed is skipped");
                tracing::warn!(lease = %id, "a lease can't be sealed until more of its servers are back");
                let _ = placement::propose_placed(self, id.file, Command::Skip(id)).await;
            }
            None => {}
        }
        false
    }

    /// Fills in `input.merged` if no replica is live, so that the seal doesn't stop at a bad frame which another disk
    /// has whole. `None` while the result can't be known.
    async fn merge_chunks(&self, grant: &Grant, input: &mut SealInput) -> Option<()> {
        let replied = (0..3).filter(|slot| matches!(input.reports[*slot], ReplicaReport::Replied(_)));
        let disks: Vec<_> = replied.map(|slot| grant.disks[slot]).collect();
        while input.all_restarted_or_destroyed()
            && input.merged.last().is_none_or(|chunk| chunk.padded)
            && let Some(prefix) = input.longest_of(input.merged.len())
        {
            let handle = grant.lease.id.handle(input.index(input.merged.len()));
            input.merged.push(self.combined_prefix(handle, &disks, prefix, u32::MAX).await?);
        }
        Some(())
    }

    /// Fences one replica, after backing off for its `failures` in a row, which are handed back with its report.
    async fn fence(&self, grant: &Grant, slot: usize, failures: u32) -> (usize, u32, Option<FenceReply>) {
        if failures > 0 {
            runtime::sleep(FENCE_BACKOFF.delay(failures - 1)).await;
        }
        let (lease, named) = (&grant.lease, &grant.lease.replicas[slot]);
        let (log_position, holder) =
            self.read(|catalog| (catalog.log_position(), catalog.holder(grant.disks[slot])));
        let request = Fence { log_position, lease: lease.id, replica: named.clone(), from: lease.unrecorded };
        // The disk may have moved to another address since.
        let addr = holder.map_or_else(|| named.addr.clone(), |holder| holder.addr);
        (slot, failures, self.fences.call(&addr, &request, FENCE_TIMEOUT).await.ok())
    }

    /// The time by which an ending lease has certainly expired.
    ///
    /// A renewal counts from when the primary asked, which is before we last heard from it, and no heartbeat reply
    /// renews a lease that is ending. An earlier leader's renewals were all asked for before this leader epoch began (S3).
    fn expiry_of(&self, grant: &Grant) -> Instant {
        self.read(|catalog| {
            let (registry, primary) =
                (self.registry.read(), catalog.server_of_incarnation(grant.lease.primary().incarnation));
            let renewed = match primary.and_then(|primary| registry.state_of(primary)) {
                Some(state) => state.last_heard.unwrap_or(self.began),
                None => runtime::now(),
            };
            renewed + catalog.settings().lease_duration_max()
        })
    }

    /// Lets readers have what the replicas have verified. That is done only once the file has gone on past this lease,
    /// so that no offset that a reader saw is ever used again.
    fn publish_verified(&self, grant: &Grant, input: &SealInput) {
        let lease = &grant.lease;
        let chunks = self.read(|catalog| {
            let describe = |(index, chunk): (u32, seal::SealedChunk)| Chunk {
                handle: lease.id.handle(ChunkIndex(index)),
                version: lease.id.version,
                digest: chunk.digest,
                holders: (0..3)
                    .filter(|slot| chunk.held[*slot])
                    .filter_map(|it| catalog.holder(grant.disks[it]))
                    .collect(),
                provisional: true,
            };
            (lease.unrecorded.0..lease.limit.0).zip(seal::verified(input)).map(describe).collect()
        });
        self.lease_states.lock().get_mut(&lease.id).expect("this is the lease's task").verified = chunks;
    }
}
