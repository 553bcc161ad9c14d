//! Fencing a lease whose end is committed, hearing its reports, and sealing it (S10 to S12).
//!
//! Nothing here waits for a tick: the seal is proposed as soon as the answers allow.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::messages::commands::{Fence, FenceReply};
use protocol::{Chunk, ChunkIndex, Incarnation};
use runtime::Instant;

use super::Leader;
use crate::catalog::{Catalog, Command, DiskState, Grant, Stage};
use crate::lease::seal::{self, ReplicaReport, SealInput};

/// A restarted witness reads its chunks back before it answers.
const FENCE_TIME: Duration = Duration::from_secs(10);
const FENCE_BACKOFF_MAX: Duration = Duration::from_millis(250);
const FENCE_BACKOFF: runtime::Backoff = runtime::Backoff::new(Duration::from_millis(5), FENCE_BACKOFF_MAX);

/// The answers so far, by replica.
struct Hearing {
    fence_reply: [Option<FenceReply>; 3],
    /// Who ran each disk when its testimony came.
    given_by: [Option<Incarnation>; 3],
    /// Worth a brief wait: not accused, not known to be down, and not yet answered or failed to.
    expected: [bool; 3],
    /// Set by the first answer.
    wait_ends: Option<Instant>,
}

impl Hearing {
    fn is_waiting(&self, now: Instant) -> bool {
        self.expected.contains(&true) && self.wait_ends.is_none_or(|end| now < end)
    }

    /// That a disk is destroyed, or that the lease has run out, is seen only by looking.
    fn next_look(&self, now: Instant) -> Instant {
        self.wait_ends.filter(|_| self.is_waiting(now)).unwrap_or(now + FENCE_BACKOFF_MAX)
    }

    /// Withdraws what a restarted witness said if it has restarted again, since its disk may now hold more, or
    /// less. Says whether it did.
    fn withdraw_if_outdated(&mut self, replica: usize, run_by: Option<Incarnation>) -> bool {
        let has_restarted = run_by.is_some() && run_by != self.given_by[replica];
        self.fence_reply[replica]
            .take_if(|it| has_restarted && matches!(it, FenceReply::Restarted { .. }))
            .is_some()
    }

    /// `None` if the lease has been sealed meanwhile, by its primary's release.
    fn input(&self, catalog: &Catalog, grant: &Grant) -> Option<(Stage, SealInput)> {
        let latest = catalog.lease(grant.lease.id)?;
        let reports = std::array::from_fn(|replica| {
            let destroyed = catalog.disk(grant.disks[replica]).state == DiskState::Destroyed;
            match &self.fence_reply[replica] {
                None | Some(FenceReply::Restarted { .. }) if destroyed => ReplicaReport::Destroyed,
                Some(fence_reply) => ReplicaReport::Replied(fence_reply.clone()),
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
        let runs_out = self.when_it_runs_out(grant);
        let suspect = self.apportion_blame(grant);
        let expected = std::array::from_fn(|replica| {
            suspect != Some(grant.lease.replicas[replica].incarnation)
                && self.registry.read().is_responsive(grant.disks[replica])
        });
        let (fence_reply, given_by) = Default::default();
        let mut hearing = Hearing { fence_reply, given_by, expected, wait_ends: None };
        let run_by = |replica: usize| self.read(|catalog| catalog.incarnation_of(grant.disks[replica]));
        let mut fences: FuturesUnordered<_> = (0..3).map(|replica| self.fence(grant, replica, 0)).collect();
        loop {
            tokio::select! {
                biased;
                Some((replica, failures, answer)) = fences.next() => {
                    hearing.expected[replica] = false;
                    if answer.is_some() {
                        (hearing.fence_reply[replica], hearing.given_by[replica]) = (answer, run_by(replica));
                        hearing.wait_ends.get_or_insert(runtime::now() + self.config.seal_delay_max);
                    } else {
                        fences.push(self.fence(grant, replica, failures + 1));
                    }
                }
                () = runtime::sleep_until(hearing.next_look(runtime::now())) => {}
            }
            for replica in (0..3).filter(|replica| hearing.withdraw_if_outdated(*replica, run_by(*replica))) {
                runtime::cover("a witness that restarts again is asked again");
                fences.push(self.fence(grant, replica, 0));
            }
            if self.try_to_seal(grant, &hearing, runs_out).await {
                return;
            }
        }
    }

    /// Does what the answers so far allow, and says whether the lease is now sealed.
    async fn try_to_seal(self: &Arc<Self>, grant: &Grant, hearing: &Hearing, runs_out: Instant) -> bool {
        let id = grant.lease.id;
        let Some((stage, mut input)) = self.read(|catalog| hearing.input(catalog, grant)) else {
            return true;
        };
        let is_complete = self.add_pieces(grant, &mut input).await.is_some();
        match seal::choose_end(&input).filter(|_| is_complete) {
            Some(_) if hearing.is_waiting(runtime::now()) => {}
            Some(decision) => {
                let seal = Command::Seal { lease: id, decision, next: self.place_successor(id) };
                return self.propose_placed(id.file, seal).await.is_ok();
            }
            None if stage == Stage::Skipped => self.offer_verified(grant, &input),
            None if runtime::now() >= runs_out => {
                runtime::cover("a lease that can't be sealed is skipped");
                tracing::warn!(lease = %id, "a lease can't be sealed until more of its servers are back");
                let _ = self.propose_placed(id.file, Command::Skip(id)).await;
            }
            None => {}
        }
        false
    }

    /// A seal that rests on disks alone mustn't stop at a bad frame which another of them has whole.
    async fn add_pieces(&self, grant: &Grant, input: &mut SealInput) -> Option<()> {
        let heard = (0..3).filter(|replica| matches!(input.reports[*replica], ReplicaReport::Replied(_)));
        let disks: Vec<_> = heard.map(|replica| grant.disks[replica]).collect();
        while input.all_restarted_or_destroyed()
            && input.merged.last().is_none_or(|chunk| chunk.padded)
            && let Some(prefix) = input.longest_of(input.merged.len())
        {
            let handle = grant.lease.id.handle(input.index(input.merged.len()));
            input.merged.push(self.merge_replicas(handle, &disks, prefix, u32::MAX).await?);
        }
        Some(())
    }

    /// Fences one replica, after backing off for its `failures` in a row, which are handed back with its report.
    async fn fence(&self, grant: &Grant, replica: usize, failures: u32) -> (usize, u32, Option<FenceReply>) {
        if failures > 0 {
            runtime::sleep(FENCE_BACKOFF.delay(failures - 1)).await;
        }
        let (lease, named) = (&grant.lease, &grant.lease.replicas[replica]);
        let (log_position, holder) =
            self.read(|catalog| (catalog.log_position(), catalog.holder(grant.disks[replica])));
        let order = Fence { log_position, lease: lease.id, replica: named.clone(), from: lease.unrecorded };
        // The disk may have moved to another address since.
        let addr = holder.map_or_else(|| named.addr.clone(), |holder| holder.addr);
        (replica, failures, self.fences.call(&addr, &order, FENCE_TIME).await.ok())
    }

    /// A renewal counts from when the primary asked, which is before we last heard from it, and no heartbeat reply renews
    /// a lease that is ending. An earlier leader's renewals were all asked for before this leader epoch began (S3).
    fn when_it_runs_out(&self, grant: &Grant) -> Instant {
        self.read(|catalog| {
            let (registry, primary) =
                (self.registry.read(), catalog.server_run_by(grant.lease.primary().incarnation));
            let renewed = match primary.and_then(|primary| registry.state_of(primary)) {
                Some(state) => state.last_heard.unwrap_or(self.began),
                None => runtime::now(),
            };
            renewed + catalog.settings().lease_duration_max()
        })
    }

    /// Only once the file has gone on past this lease, so that no offset that a reader saw is ever used again.
    fn offer_verified(&self, grant: &Grant, input: &SealInput) {
        let lease = &grant.lease;
        let chunks = self.read(|catalog| {
            let describe = |(index, kept): (u32, seal::SealedChunk)| Chunk {
                handle: lease.id.handle(ChunkIndex(index)),
                version: lease.id.version,
                digest: kept.digest,
                holders: (0..3)
                    .filter(|replica| kept.held[*replica])
                    .filter_map(|it| catalog.holder(grant.disks[it]))
                    .collect(),
                provisional: true,
            };
            (lease.unrecorded.0..lease.limit.0).zip(seal::verified(input)).map(describe).collect()
        });
        self.wards.lock().get_mut(&lease.id).expect("this is its steward").verified = chunks;
    }
}
