//! Reopening the seals that rested on disks alone (S11).

use protocol::level::Added;
use protocol::messages::chunkserver_control::LateFrames;
use tallyfs_coordinator::catalog::Reopen;
use tallyfs_coordinator::lease::seal::SealDecision;

use super::*;

/// Seals a new lease with nothing in it, and gives what would reopen it with a chunk and a half.
pub fn seal_from_disks(log: &mut Log, file: FileId) -> Reopen {
    let lease = log.grant(file);
    let grant = log.lease(lease).unwrap().clone();
    log.end(lease).unwrap();
    let decision = SealDecision {
        end: grant.commit,
        commit: grant.commit,
        chunks: Vec::new(),
        keeps_range: true,
        lacks_a_disk: false.into(),
        is_commit_final: false.into(),
        has_lone_denial: false.into(),
    };
    log.apply(Command::Seal { lease, decision, next: Vec::new() }).unwrap();
    let late = LateFrames { chunks: chunks(0, CHUNK * 3 / 2), was_committed: false, ..LateFrames::default() };
    Reopen { lease, end: log.reopenable_end(lease).unwrap(), disk: grant.disks[2], late }
}

#[test]
fn a_seal_can_be_reopened_once_however_many_have_followed_it() {
    let mut log = Log::at_level_2(4, 4);
    let file = log.create("/f");
    let reopen = seal_from_disks(&mut log, file);
    (0..1000).for_each(|_| _ = seal_from_disks(&mut log, file));
    assert_eq!(log.locate(file, 0).amended.0.0, 0);

    log.apply(Command::Reopen(Added, reopen.clone())).unwrap();
    let layout = log.locate(file, 0);
    let chunks =
        Vec::from_iter(layout.chunks.iter().map(|it| (it.version, it.holders.len(), it.provisional)));
    assert_eq!((chunks, *layout.amended), (vec![(layout.version, 1, true); 2], layout.version));
    log.apply(Command::Reopen(Added, reopen)).unwrap_err();
    assert_eq!(log.locate(file, 0), layout);
}

#[test]
fn a_reopening_that_has_a_hole_or_leaves_its_range_changes_nothing() {
    let mut log = Log::at_level_2(4, 4);
    let file = log.create("/f");
    let reopen = seal_from_disks(&mut log, file);
    let before = log.locate(file, 0);
    let too_many = chunks(0, CHUNK * u64::from(CHUNK_ALLOWANCE) + 100);
    for chunks in [Vec::new(), chunks(0, 100).repeat(2), too_many] {
        let late = LateFrames { chunks, was_committed: true, ..LateFrames::default() };
        log.apply(Command::Reopen(Added, Reopen { late, ..reopen.clone() })).unwrap_err();
        assert_eq!(log.locate(file, 0), before);
    }
}

#[test]
fn no_seal_is_reopened_at_level_3() {
    let mut log = Log::new(4, 4);
    let file = log.create("/f");
    let reopen = seal_from_disks(&mut log, file);
    let before = log.locate(file, 0);
    log.apply(Command::Reopen(Added, reopen)).unwrap_err();
    assert_eq!(log.locate(file, 0), before);
}
