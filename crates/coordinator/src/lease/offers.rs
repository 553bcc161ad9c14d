//! Answering `AwaitLease`: which leases a writer is offered, what it waits for, and when it gets a grant (W2).

use std::time::Duration;

use protocol::messages::width::Bucket;
use protocol::{LeaseId, Version};
use runtime::Instant;

use super::LeaseManager;
use crate::catalog::{Catalog, Grant};

/// How long a writer that could go on waits for a better outcome: for all the successors of its lease to be announced, or
/// for a merge or a seal that would make a grant needless.
pub const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(100);

/// One `AwaitLease` request, to be polled again at each change to its file.
pub struct WaitingWriter {
    past: LeaseId,
    /// It may take only the lease that has this bucket.
    bucket: Option<Bucket>,
    /// A random number, by which it picks one of the successors.
    draw: u64,
    /// The successor that it picked, and is waiting for alone.
    picked: Option<LeaseId>,
    /// When it gives up waiting for a successor, and asks for a grant.
    grant_at: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision<'a> {
    Offer(Vec<&'a Grant>),
    /// Until the file changes, or this time comes.
    Wait(Option<Instant>),
    Grant,
}

impl WaitingWriter {
    pub fn new(past: LeaseId, draw: u64) -> Self {
        Self { past, bucket: None, draw, picked: None, grant_at: None }
    }

    pub fn in_bucket(self, bucket: Option<Bucket>) -> Self {
        Self { bucket, ..self }
    }

    /// The lease that a grant for this writer has to follow. A bucket's last lease isn't known, and may be later than the
    /// writer's own, so the file's version stands for it: every end raises that above all the current leases.
    pub fn grant_follows(&self, catalog: &Catalog) -> LeaseId {
        match catalog.file(self.past.file) {
            Some(file) if self.bucket.is_some() => LeaseId { version: file.version, ..self.past },
            _ => self.past,
        }
    }

    pub fn poll<'a>(&mut self, catalog: &'a Catalog, leases: &LeaseManager, now: Instant) -> Decision<'a> {
        // This is the usual case while writers wait for a hand-over or a failover, and costs one lookup.
        if catalog.is_current(self.past) {
            return Decision::Wait(None);
        }
        if let Some(bucket) = self.bucket {
            let Some(grant) = catalog.lease_of_bucket(self.past.file, bucket) else {
                return self.grant_unless_one_is_coming(catalog, leases, now);
            };
            self.grant_at = None;
            return offer_announced(Vec::from_iter(grant.stage.is_open().then_some(grant)), leases);
        }
        let open: Vec<_> = catalog.leases_after(self.past).filter(|grant| grant.stage.is_open()).collect();
        if open.is_empty() && catalog.needs_grant(self.past) {
            return self.grant_unless_one_is_coming(catalog, leases, now);
        }
        self.grant_at = None;

        // Each lease's writers go to its own successors, or those granted later would get the writers of all.
        let is_own = |grant: &&Grant| {
            self.past.version != Version(0) && grant.predecessors.contains(&self.past.version)
        };
        let own: Vec<_> = open.iter().copied().filter(is_own).collect();
        if !own.is_empty() {
            return self.spread_over(own, leases, now);
        }
        if open.iter().all(|grant| grant.predecessors == open[0].predecessors) {
            return self.spread_over(open, leases, now);
        }
        offer_announced(open, leases)
    }

    /// If the first of the `siblings` to be announced were offered alone, it would get all the writers. So they wait a
    /// moment for all, and after that only those who pick a late one wait for it.
    fn spread_over<'a>(
        &mut self,
        siblings: Vec<&'a Grant>,
        leases: &LeaseManager,
        now: Instant,
    ) -> Decision<'a> {
        if let Some(picked) = siblings.iter().find(|grant| Some(grant.lease.id) == self.picked) {
            return offer_announced(vec![picked], leases);
        }
        let late = siblings.iter().filter(|grant| !leases.is_announced(grant.lease.id));
        let granted = late.map(|grant| leases.lifecycle(grant.lease.id).map_or(now, |it| it.since)).min();
        let Some(granted) = granted else { return offer_announced(siblings, leases) };
        if now < granted + SUCCESSOR_TIMEOUT {
            return Decision::Wait(Some(granted + SUCCESSOR_TIMEOUT));
        }
        let picked = siblings[(self.draw % siblings.len() as u64) as usize].lease.id;
        if leases.is_announced(picked) {
            return offer_announced(siblings, leases);
        }
        runtime::cover("a writer waits for the successor that it picked");
        self.picked = Some(picked);
        Decision::Wait(None)
    }

    /// A grant widens the file, so a merge or a failover that is about to give this writer a lease gets a moment.
    fn grant_unless_one_is_coming(
        &mut self,
        catalog: &Catalog,
        leases: &LeaseManager,
        now: Instant,
    ) -> Decision<'static> {
        // A `past` that isn't known to be a lease waits for any merge, so that making one up can't undo merges.
        let past = self.grant_follows(catalog);
        let is_known = leases.was_fenced(past).is_some();
        let is_merging = catalog.current_leases(past.file).any(|grant| {
            let group = &grant.succession.group;
            group.contains(&past.version) || (group.len() > 1 && !is_known)
        });
        let is_failing_over = catalog.leases_after(past).next().is_some();
        if !is_merging && !is_failing_over {
            return Decision::Grant;
        }
        let grant_at = *self.grant_at.get_or_insert(now + SUCCESSOR_TIMEOUT);
        if now < grant_at {
            return Decision::Wait(Some(grant_at));
        }
        runtime::cover("a writer is granted a lease rather than wait for another's seal");
        Decision::Grant
    }
}

/// One that has been reported as failed is about to end, and would only cost the writer a refusal or a resend.
fn offer_announced<'a>(mut grants: Vec<&'a Grant>, leases: &LeaseManager) -> Decision<'a> {
    grants
        .retain(|grant| leases.is_announced(grant.lease.id) && !leases.failovers.has_failed(grant.lease.id));
    if grants.is_empty() { Decision::Wait(None) } else { Decision::Offer(grants) }
}
