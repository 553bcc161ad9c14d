//! Who counts as a holder, when a replica may go, and sealing again (S13, S20, S21).

use protocol::messages::chunkserver_control::{Discard, DiscardMode};
use protocol::{Handle, Version};
use tallyfs_coordinator::catalog::{
    AdoptReceipt, DiskNumber, HolderChange, Housekeeping, ReplicaState, Reseal,
};

use super::leases::seal;
use super::*;

impl Log {
    pub fn apply_housekeeping(&mut self, command: Housekeeping) -> Result<Answer, Refusal> {
        self.apply(Command::Housekeeping(command))
    }

    pub fn number(&self, disk: u64) -> DiskNumber {
        self.disk_number(DiskId(disk)).unwrap()
    }

    fn holders(&self, handle: Handle) -> Vec<u64> {
        self.row_of(handle).unwrap().holders.iter().map(|disk| self.disk(disk).id.0).collect()
    }

    /// The receipt that a disk would give, if it were asked to adopt a chunk now.
    pub fn adopt_receipt(&self, disk: u64) -> AdoptReceipt {
        let disk = self.number(disk);
        AdoptReceipt {
            disk,
            incarnation: self.incarnation_of(disk).unwrap(),
            requested_at: self.log_position().index,
        }
    }

    pub fn add_holder(
        &mut self,
        handle: Handle,
        receipt: AdoptReceipt,
        replaces: u64,
    ) -> Result<Answer, Refusal> {
        let (version, replaces) = (self.row_of(handle).unwrap().version, Some(self.number(replaces)));
        self.apply_housekeeping(Housekeeping::ChangeHolders(vec![HolderChange::Add {
            handle,
            version,
            receipt,
            replaces,
        }]))
    }

    pub fn remove_holder(&mut self, handle: Handle, disk: u64) {
        let (version, disk) = (self.row_of(handle).unwrap().version, self.number(disk));
        self.apply_housekeeping(Housekeeping::ChangeHolders(vec![HolderChange::Remove {
            handle,
            version,
            disk,
        }]))
        .unwrap();
    }

    pub fn invalidate_replicas(&mut self, handle: Handle, disk: u64) -> Option<Discard> {
        let answer = self.apply_housekeeping(Housekeeping::InvalidateReplicas {
            disk: self.number(disk),
            handles: vec![handle],
        });
        let Ok(Answer::Discard(mut commands)) = answer else { panic!("{answer:?}") };
        commands.pop().map(|(_, command)| command)
    }

    fn forget(&mut self, disk: u64) {
        self.apply_housekeeping(Housekeeping::Forget(vec![DiskId(disk)])).unwrap();
    }

    /// `ends` are the offsets up to which each of the three disks verifies.
    pub fn reseal(&mut self, handle: Handle, ends: [Option<u64>; 3]) -> Result<Answer, Refusal> {
        let verified =
            ends.map(|end| Some(chunks(handle.index.0, end?).first().copied().unwrap_or_default()));
        self.apply_housekeeping(Housekeeping::Reseal(Reseal {
            handle,
            version: self.row_of(handle).unwrap().version,
            verified,
            merged: ChunkDigest::default(),
        }))
    }
}

/// Chunk 0 is finished, on disks 0, 1 and 2, and its lease is still open.
fn finished_chunk() -> (Log, Handle) {
    let mut log = Log::new(5, 5);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.report(progress(lease, 0, 1200));
    (log, lease.handle(ChunkIndex(0)))
}

/// The lease is sealed at 1500, and was known to be committed up to 300. Chunks 0 and 1 are provisional, and
/// disk 0 has answered late.
fn provisional_chunks() -> (Log, [Handle; 2]) {
    let mut log = Log::new(5, 5);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.end(lease).unwrap();
    log.apply(seal(lease, 0, 300, 1500, None)).unwrap();
    let chunks = [0, 1].map(|index| lease.handle(ChunkIndex(index)));
    chunks.into_iter().for_each(|chunk| _ = log.add_holder(chunk, log.adopt_receipt(0), 1).unwrap());
    (log, chunks)
}

#[test]
fn a_replica_goes_only_after_its_replacement_is_committed() {
    let (mut log, chunk) = finished_chunk();
    assert_eq!(log.invalidate_replicas(chunk, 0), None);
    log.add_holder(chunk, log.adopt_receipt(3), 0).unwrap();
    assert_eq!(log.holders(chunk), [1, 2, 3]);
    let command = log.invalidate_replicas(chunk, 0).unwrap();
    assert_eq!((command.log_position, command.incarnation), (log.log_position(), Incarnation(0)));
    assert_eq!(command.replicas, [(chunk, DiscardMode::Delete)]);
}

#[test]
fn an_excess_replica_stays_while_its_chunk_lacks_a_holder() {
    let (mut log, chunk) = finished_chunk();
    log.add_holder(chunk, log.adopt_receipt(3), 0).unwrap();
    let (mut removed, mut destroyed) = (log.clone(), log);
    removed.remove_holder(chunk, 1);
    destroyed.forget(1);
    assert_eq!(
        (removed.invalidate_replicas(chunk, 0), destroyed.invalidate_replicas(chunk, 0)),
        (None, None)
    );
}

#[test]
fn a_copy_that_a_discard_may_have_hit_is_not_counted() {
    let (mut log, chunk) = finished_chunk();
    let before = log.adopt_receipt(3);
    assert!(log.invalidate_replicas(chunk, 3).is_some());
    assert!(log.add_holder(chunk, before, 0).is_err());
    assert_eq!(log.holders(chunk), [0, 1, 2]);
    log.add_holder(chunk, log.adopt_receipt(3), 0).unwrap();
}

#[test]
fn a_copy_is_not_counted_once_its_server_has_restarted() {
    let (mut log, chunk) = finished_chunk();
    let before = log.adopt_receipt(3);
    log.apply(Command::Register(registration(3, 33, &[3]))).unwrap();
    assert!(log.add_holder(chunk, before, 0).is_err());
}

#[test]
fn two_holders_never_share_a_server() {
    let (mut log, chunk) = finished_chunk();
    log.apply(Command::Register(registration(1, 11, &[1, 9]))).unwrap();
    assert!(log.add_holder(chunk, log.adopt_receipt(9), 0).is_err());
    log.add_holder(chunk, log.adopt_receipt(9), 1).unwrap();
    assert_eq!(log.holders(chunk), [0, 2, 9]);
}

#[test]
fn an_open_chunk_is_left_alone_and_an_unknown_one_is_quarantined() {
    let (mut log, chunk) = finished_chunk();
    assert_eq!(log.invalidate_replicas(chunk.lease.handle(ChunkIndex(1)), 0), None);
    for lease in [LeaseId { version: Version(9), ..chunk.lease }, LeaseId { file: FileId(99), ..chunk.lease }]
    {
        let unknown = lease.handle(ChunkIndex(0));
        assert_eq!(
            log.invalidate_replicas(unknown, 0).unwrap().replicas,
            [(unknown, DiscardMode::Quarantine)]
        );
    }
}

#[test]
fn stale_replicas_are_kept_until_three_holders_confirm_the_seal() {
    let (mut log, [chunk, _]) = provisional_chunks();
    let (lease, confirmed_before) = (chunk.lease, log.provisional_rows(chunk.lease));
    log.add_holder(chunk, log.adopt_receipt(3), 0).unwrap();
    assert_eq!(log.classify_replica(log.number(0), chunk), ReplicaState::Undecided);
    assert_eq!(log.invalidate_replicas(chunk, 0), None);

    assert!(log.apply_housekeeping(Housekeeping::FinalizeSeal { lease, rows: confirmed_before }).is_err());
    log.apply_housekeeping(Housekeeping::FinalizeSeal { lease, rows: log.provisional_rows(lease) }).unwrap();
    assert!(log.invalidate_replicas(chunk, 0).is_some());
}

#[test]
fn a_seal_with_two_holders_stays_provisional() {
    let (mut log, [_, chunk]) = provisional_chunks();
    log.remove_holder(chunk, 2);
    assert!(
        log.apply_housekeeping(Housekeeping::FinalizeSeal {
            lease: chunk.lease,
            rows: log.provisional_rows(chunk.lease)
        })
        .is_err()
    );
}

#[test]
fn a_chunk_is_sealed_again_only_when_no_holder_and_no_disk_of_its_lease_is_merely_silent() {
    let (mut log, [chunk, _]) = provisional_chunks();
    log.remove_holder(chunk, 1);
    log.remove_holder(chunk, 2);
    assert!(log.reseal(chunk, [Some(0), Some(600), Some(400)]).is_err());
    log.forget(0);
    assert!(log.reseal(chunk, [None, None, Some(400)]).is_err());
    log.reseal(chunk, [None, Some(600), Some(400)]).unwrap();
}

#[test]
fn sealing_again_takes_the_longest_raises_the_version_and_drops_what_follows() {
    let (mut log, [chunk, later]) = provisional_chunks();
    let before = log.row_of(chunk).unwrap().version;
    (0..3).for_each(|disk| log.remove_holder(chunk, disk));
    log.reseal(chunk, [Some(0), Some(600), Some(400)]).unwrap();
    let row = log.row_of(chunk).unwrap();
    assert!(row.version > before);
    assert_eq!((row.digest().length, log.holders(chunk), log.row_of(later)), (600, vec![1], None));
}

#[test]
fn sealing_again_never_goes_below_a_commit_mark() {
    let (mut log, [chunk, _]) = provisional_chunks();
    (0..3).for_each(|disk| log.remove_holder(chunk, disk));
    assert!(log.reseal(chunk, [Some(0), Some(299), Some(100)]).is_err());
}
