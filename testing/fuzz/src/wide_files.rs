//! Wide files in the catalog: commands that move their leases on, and the rules W1, W2 and W8 as invariants.

use coordinator::catalog::{Catalog, Command, Grant, Housekeeping, LeaseTerms};
use coordinator::lease::seal::{SealDecision, SealedChunk};
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::Progress;
use protocol::messages::housekeeping::Keep;
use protocol::messages::layout::{LayoutTail, Locate};
use protocol::messages::width::MAX_WIDTH;
use protocol::{ChunkIndex, FileId, LeaseId, Version};
use serde::Deserialize;

use crate::targets::catalog::FULL;

/// A command about one of the leases, with numbers that its servers could have given.
#[derive(Deserialize)]
pub struct LeaseStep {
    /// Which lease, counting from the last.
    nth: u8,
    action: Action,
    /// How many chunks it has filled since they were last recorded.
    chunks: u8,
    successors: u8,
    chunk_allowance: u8,
}

#[derive(Deserialize)]
enum Action {
    /// A grant for a writer that names the version this far below the file's.
    Grant(u8),
    Progress,
    /// A hand-over together with up to this many of the file's other leases.
    HandOver(u8),
    Release,
    End,
    Skip,
    Seal,
    TrimToItsLimit,
    Close,
}

impl LeaseStep {
    pub fn command(&self, catalog: &Catalog) -> Option<Command> {
        let leases: Vec<_> = catalog.leases().collect();
        let grant = leases.iter().rev().cycle().nth(self.nth.into())?;
        let (lease, first) = (grant.lease.id, grant.lease.unrecorded);
        let file = lease.file;
        let count = u32::from(self.chunks % 4).min(grant.lease.limit.0 - first.0);
        let end = catalog.chunk_size().start_of(first + count);
        let progress =
            Progress { lease, commit: end, first, chunks: vec![FULL; count as usize], marks: None.into() };
        let chunk_allowance = self.chunk_allowance.into();
        let terms = LeaseTerms { replicas: grant.lease.replicas.clone(), chunk_allowance };
        let next = vec![terms; usize::from(self.successors % 8)];
        Some(match self.action {
            Action::Grant(back) => {
                let past = Version(catalog.file(file)?.version.0.saturating_sub(back.into()));
                Command::Grant { file, past, terms: next }
            }
            Action::Progress => Command::Progress { reports: vec![progress], chunk_allowance },
            Action::HandOver(others) => {
                let versions = catalog.current_leases(file).map(|other| other.lease.id.version);
                let others = versions.filter(|other| *other != lease.version).take(others.into());
                let leases = others.chain([lease.version]).collect();
                Command::HandOver { file, leases, successors: self.successors.into() }
            }
            Action::Close => Command::Close { lease, until: first + count, next },
            Action::Release => Command::Release { progress, next },
            Action::End => Command::End { lease, reason: Reason::Restarted, suspect: None },
            Action::Skip => Command::Skip(lease),
            Action::Seal => {
                let kept = SealedChunk { digest: FULL, finished: false, held: [true, false, false] };
                let decision = SealDecision {
                    end,
                    commit: grant.commit,
                    chunks: vec![kept; count as usize],
                    keeps_range: false,
                    lacks_a_disk: false.into(),
                    is_commit_final: false.into(),
                    has_lone_denial: false.into(),
                };
                Command::Seal { lease, decision, next }
            }
            Action::TrimToItsLimit => {
                let keep = Keep::From(catalog.chunk_size().start_of(grant.lease.limit));
                Command::Housekeeping(Housekeeping::Trim { file, keep, chunks_max: 100 })
            }
        })
    }
}

/// Checks what one command did to the leases.
pub fn check_step(before: &Catalog, after: &Catalog) {
    for grant in after.leases() {
        let Some(old) = before.lease(grant.lease.id) else {
            check_grant(before, after, grant);
            continue;
        };
        let concurrent = after.concurrent_lease(grant);
        assert_eq!(before.concurrent_lease(old), concurrent, "a lease's list or kind has changed");
        assert!(
            !old.is_closed || old.lease.limit == grant.lease.limit,
            "W9: a closed lease's limit has changed"
        );
        assert!(
            concurrent.is_none() || old.lease.limit == grant.lease.limit,
            "W1: a fixed range has changed"
        );
    }
}

fn check_grant(before: &Catalog, after: &Catalog, grant: &Grant) {
    let LeaseId { file, version } = grant.lease.id;
    let is_fixed = |other: &&Grant| !other.is_current() || before.concurrent_lease(other).is_some();
    let limits = before.leases_of(file).filter(is_fixed).map(|other| other.lease.limit);
    let frontier = limits.chain(before.file(file).map(|file| file.next)).max();
    assert!(frontier <= Some(grant.lease.first), "W1: a range starts below the frontier");

    let earlier = after.current_leases(file).map(|other| other.lease.id.version).filter(|it| *it < version);
    let listed = after.concurrent_lease(grant).map(|lease| lease.overlaps.clone()).unwrap_or_default();
    assert_eq!(listed, earlier.collect::<Vec<_>>(), "a grant lists exactly the leases that hadn't ended");
}

/// Checks one file's leases against each other, and against what readers and writers are told.
pub fn check_file(catalog: &Catalog, file: FileId) {
    let leases: Vec<_> = catalog.leases_of(file).collect();
    assert!(leases.is_sorted_by(|a, b| a.lease.limit <= b.lease.first), "W1: ranges overlap");
    assert!(catalog.width(file) <= MAX_WIDTH);
    let start = catalog.file(file).expect("it is a file").start;
    for grant in &leases {
        let id = grant.lease.id;
        let range = grant.lease.first..grant.lease.limit;
        let mut rows = catalog.table().rows(file, range.start).take_while(|row| row.index < range.end);
        assert!(rows.all(|row| row.lease == id.version), "W1: a range holds another lease's chunk");
        assert!(start <= catalog.chunk_size().start_of(grant.lease.unrecorded), "W8: a trim passed {id}");
    }
    for grant in catalog.current_leases(file) {
        let is_alone = catalog.width(file) == 1;
        assert!(is_alone || catalog.concurrent_lease(grant).is_some(), "an exclusive lease isn't alone");
        assert!(
            catalog.leases_after(grant.lease.id).next().is_none(),
            "W2: a writer may leave a current lease"
        );
        assert!(!catalog.needs_grant(grant.lease.id), "W2: a current lease's writer gets another");
    }
    if let Some(shown) = leases_in_layouts(catalog, file) {
        // A lease that has filled its range can be trimmed away before it is sealed.
        let is_trimmed = |grant: &Grant| catalog.chunk_size().start_of(grant.lease.limit) <= start;
        let mut hidden = leases.iter().filter(|grant| !shown.contains(&grant.lease.id));
        assert!(hidden.all(|grant| is_trimmed(grant)), "a reader passes an unsealed lease");
    }
}

/// The unsealed leases that a reader meets as it goes through the file. `None` if the file has been removed.
fn leases_in_layouts(catalog: &Catalog, file: FileId) -> Option<Vec<LeaseId>> {
    let (mut shown, mut from) = (Vec::new(), ChunkIndex(0));
    loop {
        let layout =
            catalog.layout(protocol::ClusterId(1), &Locate { file, from, limit: u32::MAX }, |_| true).ok()?;
        let lease = match layout.tail {
            LayoutTail::End { .. } => return Some(shown),
            LayoutTail::More => {
                from = layout.concurrent.last().expect("only the list is limited").chunks.end;
                continue;
            }
            LayoutTail::Open(lease) => lease.id,
            LayoutTail::Unsealed { lease, .. } => lease,
        };
        shown.push(lease);
        let grant = catalog.lease(lease).expect("a layout names an unsealed lease");
        let listed = layout.concurrent.iter().find(|it| it.version == lease.version);
        assert_eq!(listed, catalog.concurrent_lease(grant), "a layout hides that its tail is concurrent");
        if listed.is_none() && grant.is_current() {
            return Some(shown);
        }
        from = grant.lease.limit;
    }
}
