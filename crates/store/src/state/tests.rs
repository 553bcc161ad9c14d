//! Tables of the state's decisions.

use std::path::Path;
use std::time::Duration;

use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Instant;

use super::appends::{Append, Appends};
use super::segments::{Log, Segment, Stage};
use crate::log::Extent;
use crate::{Config, SegmentId};

const START: Instant = Instant::BOOT;

fn handle(file: u64, index: u32) -> Handle {
    LeaseId { file: FileId(file), version: Version(1) }.handle(ChunkIndex(index))
}

/// Queues appends to a new replica.
fn queue(appends: &mut Appends, handle: Handle, lengths: &[u32]) {
    appends.open(handle);
    appends.note_file(handle);
    lengths.iter().fold(0, |position, length| {
        let digest = ChunkDigest { length: position + length, ..ChunkDigest::default() };
        assert!(appends.push(handle, Append { position, frames: Vec::new(), digest, queued: START }));
        digest.length
    });
}

/// The files of the next appends, one digit each.
fn take(appends: &mut Appends, count: usize) -> String {
    let handles = (0..count).flat_map(|_| appends.take_group(1).into_keys());
    handles.map(|handle| handle.lease.file.0.to_string()).collect()
}

#[test]
fn files_that_wait_together_get_equal_bytes() {
    for (replicas, order) in [
        (&[(handle(1, 0), &[10; 3][..]), (handle(2, 0), &[10; 3])][..], "121212"),
        (&[(handle(1, 0), &[30; 2]), (handle(2, 0), &[10; 6])], "22122212"),
        // A file gains nothing by having two chunks open.
        (&[(handle(1, 0), &[10; 2]), (handle(1, 1), &[10; 2]), (handle(2, 0), &[10; 4])], "12121212"),
    ] {
        let mut appends = Appends::default();
        replicas.iter().for_each(|(handle, lengths)| queue(&mut appends, *handle, lengths));
        assert_eq!(take(&mut appends, 99), order);
        assert_eq!(appends.waiting_bytes(), 0);
    }
}

#[test]
fn a_file_that_comes_late_neither_waits_for_a_flood_nor_makes_up_for_lost_time() {
    let mut appends = Appends::default();
    queue(&mut appends, handle(2, 0), &[10; 9]);
    assert_eq!(take(&mut appends, 4), "2222");
    queue(&mut appends, handle(1, 0), &[10; 3]);
    assert_eq!(take(&mut appends, 99), "12121222");
}

#[test]
fn an_aborted_replicas_appends_leave_the_order_and_its_file_owes_nothing_for_them() {
    let mut appends = Appends::default();
    queue(&mut appends, handle(1, 0), &[10; 9]);
    queue(&mut appends, handle(2, 0), &[10; 3]);
    assert_eq!(appends.abort(handle(1, 0)).len(), 9);
    queue(&mut appends, handle(1, 1), &[10; 2]);
    assert_eq!(appends.waiting_bytes(), 50);
    assert_eq!(take(&mut appends, 99), "12122");
}

#[test]
fn the_drain_takes_the_segment_that_does_most_for_the_limit_that_the_log_is_over() {
    // Three segments of 1,600 bytes, closed a minute apart, with 1,200, 800 and 400 live in 3, 8 and 1 extents.
    let mut log = Log::new(START);
    for (number, extent_count, length) in [(1, 3, 400), (2, 8, 100), (3, 1, 400)] {
        let closed = START + Duration::from_secs(60) * number;
        log.insert(Segment::new(Path::new("/"), SegmentId { number, salt: 0 }, Stage::Indexed, 1600, closed));
        (0..extent_count).for_each(|_| {
            log.add_live(handle(1, 0), Extent { position: 0, length, segment: number, offset: 0 })
        });
    }
    let now = START + Duration::from_secs(200);
    for (case, log_bytes, log_extents, free_bytes, age_min, expected) in [
        ("busy", 4800, 12, 2400, None, None),
        ("none is old", 4800, 12, 2400, Some(150), None),
        ("one is old", 4800, 12, 2400, Some(100), Some((1, false))),
        ("idle", 4800, 12, 2400, Some(0), Some((3, false))),
        ("too large", 4799, 12, 2400, None, Some((3, true))),
        ("too many extents", 4800, 11, 2400, None, Some((2, true))),
        ("more dead than free", 4800, 12, 2399, None, Some((3, true))),
        ("room for just one", 4800, 11, 400, None, Some((3, true))),
        ("no room", 4800, 12, 399, Some(0), None),
    ] {
        let config = Config { log_bytes, log_extents, ..Config::default() };
        let order = log.next_to_drain(&config, free_bytes, age_min.map(Duration::from_secs), now);
        assert_eq!(order.map(|order| (order.segment, order.is_forced)), expected, "{case}");
    }
}
