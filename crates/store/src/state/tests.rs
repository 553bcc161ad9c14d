//! Tables of the state's decisions.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Instant;

use super::appends::{Append, Appends};
use super::queue::{Class, Queue};
use super::segments::{Log, Segment, Stage};
use super::watchdog::{Access, Liveness, TICK_INTERVAL, Watchdog};
use crate::log::Extent;
use crate::{Config, SegmentId};

const START: Instant = Instant::BOOT;
const FLOOR_BYTES: usize = 256 << 10;

fn handle(file: u64, index: u32) -> Handle {
    LeaseId { file: FileId(file), version: Version(1) }.handle(ChunkIndex(index))
}

/// Queues appends to a new replica.
fn queue(appends: &mut Appends, handle: Handle, lengths: &[u32]) {
    appends.open(handle);
    appends.note_file(handle);
    lengths.iter().fold(0, |position, length| {
        let digest = ChunkDigest { length: position + length, ..ChunkDigest::default() };
        assert!(appends.push(
            handle,
            Append { position, frames: Vec::new(), digest, queued: START, is_extension: false }
        ));
        digest.length
    });
}

/// The files of the next appends, one digit each.
fn take(appends: &mut Appends, count: usize) -> String {
    let handles = (0..count).flat_map(|_| appends.take_group(1, START).into_keys());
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
fn overdue_appends_leave_a_part_of_each_group_to_a_quiet_file() {
    let (mut appends, now) = (Appends::default(), START + Duration::from_secs(5));
    queue(&mut appends, handle(1, 0), &[10; 99]);
    let (quiet, digest) = (handle(2, 0), ChunkDigest { length: 10, ..ChunkDigest::default() });
    queue(&mut appends, quiet, &[]);
    appends.push(quiet, Append { position: 0, frames: Vec::new(), digest, queued: now, is_extension: false });
    let lengths = appends.take_group(80, now).into_values().map(|run| run.length);
    assert_eq!((Vec::from_iter(lengths), appends.waiting_bytes()), (vec![70, 10], 920));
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
        (0..extent_count)
            .for_each(|_| log.add_live(Extent { position: 0, length, segment: number, offset: 0 }));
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
        let order = log.next_to_drain(&config, free_bytes, age_min.map(Duration::from_secs), false, now);
        assert_eq!(order.map(|order| (order.segments[0], order.is_forced)), expected, "{case}");
    }
}

/// Gives `count` turns, one at a time, and returns the bytes of each class. Each class always has a request waiting.
fn serve(queue: &mut Queue<Class>, count: usize) -> [usize; Class::ALL.len()] {
    let mut served = [0; Class::ALL.len()];
    for _ in 0..count {
        let (class, grant) = queue.poll_turn(START).expect("the window is empty");
        served[class as usize] += grant.bytes;
        queue.push(class, FLOOR_BYTES, class);
        queue.finish_turn(grant, None, START);
    }
    served
}

#[test]
fn each_class_gets_twice_the_bytes_of_the_next_and_nothing_for_having_been_idle() {
    let mut queue = Queue::new(FLOOR_BYTES, true);
    queue.push(Class::Drain, FLOOR_BYTES, Class::Drain);
    assert_eq!(serve(&mut queue, 1000)[Class::Drain as usize], 1000 * FLOOR_BYTES);
    for class in [Class::Tail, Class::Scan, Class::Repair, Class::Scrub] {
        queue.push(class, FLOOR_BYTES, class);
    }
    let turns = serve(&mut queue, 310).map(|bytes| bytes / FLOOR_BYTES);
    assert!(
        turns.iter().zip([0, 160, 0, 0, 80, 40, 20, 10]).all(|(turns, share)| turns.abs_diff(share) <= 2),
        "{turns:?}"
    );
}

#[test]
fn seals_have_a_tails_share_but_give_way_to_a_last_copy() {
    let mut queue = Queue::new(FLOOR_BYTES, true);
    let mut turns_with = |class, count| {
        queue.push(class, FLOOR_BYTES, class);
        let [rescue, tail, seal, ..] = serve(&mut queue, count).map(|bytes| bytes / FLOOR_BYTES);
        [rescue, tail, seal]
    };
    assert_eq!(turns_with(Class::Tail, 1), [0, 1, 0]);
    for (class, count, shares) in [(Class::Seal, 100, [0, 50, 50]), (Class::Rescue, 330, [160, 160, 10])] {
        let turns = turns_with(class, count);
        assert!(turns.iter().zip(shares).all(|(turns, share)| turns.abs_diff(share) <= 2), "{turns:?}");
    }
}

#[test]
fn a_copy_that_asks_for_one_turn_at_a_time_gets_twice_as_many_as_the_drain() {
    const TURN_TIME: Duration = Duration::from_millis(200);
    let (mut queue, mut now) = (Queue::new(FLOOR_BYTES, true), START);
    let (mut drain_asks_at, mut turns) = (Some(now), [0; Class::ALL.len()]);
    queue.push(Class::Repair, usize::MAX, Class::Repair);
    let mut next = queue.poll_turn(now);
    for _ in 0..90 {
        let (class, grant) = next.expect("the copy always has more to do");
        if drain_asks_at.take_if(|at| *at <= now).is_some() {
            queue.push(Class::Drain, usize::MAX, Class::Drain);
        }
        now = now + TURN_TIME;
        turns[class as usize] += 1;
        queue.finish_turn(grant, None, now);
        next = queue.poll_turn(now);
        match class {
            Class::Drain => drain_asks_at = Some(now + queue.pause_after(class, TURN_TIME, now)),
            _ => queue.push(class, usize::MAX, class),
        }
        next = next.or_else(|| queue.poll_turn(now));
    }
    let [.., repair, drain, _, _] = turns;
    assert!(drain > 0 && repair >= 2 * drain, "{turns:?}");
}

#[test]
fn held_appends_go_only_as_far_as_the_drain_has_and_owe_what_they_overdraw() {
    let mut queue = Queue::<()>::new(FLOOR_BYTES, true);
    let may_append = |queue: &Queue<()>| queue.group_limit(1, START).is_some();
    queue.hold_appends_to_drain(true);
    assert!(!may_append(&queue));
    queue.note_drained(100);
    assert!(may_append(&queue));
    let grant = queue.start_group(300, FLOOR_BYTES, START);
    queue.finish_group(grant, START);
    queue.hold_appends_to_drain(true);
    queue.note_drained(200);
    assert!(!may_append(&queue));
    queue.hold_appends_to_drain(false);
    assert!(may_append(&queue));
}

#[test]
fn a_flood_gets_most_of_a_drive_in_commit_groups_that_keep_a_quiet_files_wait_short() {
    const APPEND_BYTES: usize = 16 << 10;
    for (drive, megabytes_per_second, sync_microseconds, wait_milliseconds_max) in [
        ("fast", 2000, 200, 50),
        ("throttled", 125, 2000, 50),
        ("spinning", 150, 8000, 100),
        ("very slow", 20, 5000, 100),
    ] {
        // The drive serves its requests in order. The first ten seconds are for the queue to learn its speed.
        let (settled, end) = (START + Duration::from_secs(10), START + Duration::from_secs(20));
        let (mut queue, mut in_flight) = (Queue::<()>::new(FLOOR_BYTES, true), VecDeque::new());
        let (mut now, mut written_bytes) = (START, 0);
        while now < end {
            while let Some(limit) = queue.group_limit(usize::MAX, now) {
                let bytes = limit.next_multiple_of(APPEND_BYTES);
                let time = Duration::from_micros(sync_microseconds + bytes as u64 / megabytes_per_second);
                let ends = in_flight.back().map_or(now, |(ends, _)| *ends) + time;
                in_flight.push_back((ends, queue.start_group(bytes, limit, now)));
                if now >= settled {
                    written_bytes += bytes as u64;
                    // An append that has just missed the last group waits for that one too.
                    let wait = ends - now + time;
                    assert!(wait <= Duration::from_millis(wait_milliseconds_max), "{drive}: {wait:?}");
                }
            }
            now = now + Duration::from_micros(100);
            while let Some((_, grant)) = in_flight.pop_front_if(|(ends, _)| *ends <= now) {
                queue.finish_group(grant, now);
            }
        }
        let percent = written_bytes / (megabytes_per_second * 100_000);
        assert!(percent >= 75, "{drive}: {percent}%");
    }
}

#[test]
fn copies_get_one_short_transfer_for_each_commit_group_only_on_a_slow_drive_that_is_busy() {
    for (sync_microseconds, group_milliseconds, is_rationed) in
        [(2000, 15, true), (2000, 5, false), (200, 15, false)]
    {
        let (mut queue, mut now) = (Queue::new(FLOOR_BYTES, true), START);
        let groups = [(1, Duration::from_micros(sync_microseconds)); 2].into_iter();
        for (bytes, time) in groups.chain([(2 * FLOOR_BYTES, Duration::from_millis(group_milliseconds)); 20])
        {
            let group = queue.start_group(bytes, usize::MAX, now);
            now = now + time;
            queue.finish_group(group, now);
        }
        for _ in 0..2 {
            let group = queue.start_group(2 * FLOOR_BYTES, usize::MAX, now);
            let mut transfer_count = 0;
            (0..3).for_each(|_| queue.push(Class::Repair, FLOOR_BYTES, ()));
            while let Some(((), grant)) = queue.poll_turn(now) {
                queue.finish_turn(grant, None, now);
                transfer_count += 1;
            }
            assert_eq!(transfer_count, if is_rationed { 1 } else { 3 });
            now = now + Duration::from_millis(group_milliseconds);
            queue.finish_group(group, now);
        }
        assert_eq!(queue.poll_turn(now).is_some(), is_rationed, "copies go on once appends stop");
    }
}

#[test]
fn a_read_may_wait_as_long_as_a_write_only_while_one_is_pending() {
    use Access::{Read, Write};
    // The last write took 500 ms. Then these calls begin, in this order, and never return.
    for (calls, silent_milliseconds) in
        [(&[Write][..], 1400), (&[Write, Read], 1400), (&[Read], 650), (&[Read, Write], 1400)]
    {
        let config = Config::default();
        let (mut watchdog, mut now) = (Watchdog::new(&config), START);
        let mut is_silent_at_next_tick = |watchdog: &mut Watchdog| {
            now = now + TICK_INTERVAL;
            watchdog.tick(Liveness::Answering, &config, now) == Liveness::Silent
        };
        let write = watchdog.begin(Write);
        (0..10).for_each(|_| assert!(!is_silent_at_next_tick(&mut watchdog)));
        watchdog.end(Write, write, true);
        calls.iter().for_each(|access| _ = watchdog.begin(*access));
        let ticks = (0..).find(|_| is_silent_at_next_tick(&mut watchdog)).unwrap();
        assert_eq!(TICK_INTERVAL * ticks, Duration::from_millis(silent_milliseconds), "{calls:?}");
    }
}

#[test]
fn the_group_that_times_a_sync_takes_one_append_unless_syncs_are_slow() {
    for (sync_milliseconds, takes_many) in [(2, false), (100, false), (500, true)] {
        let (mut queue, mut now) = (Queue::<()>::new(FLOOR_BYTES, true), START);
        for _ in 0..2 {
            let grant = queue.start_group(1, FLOOR_BYTES, now);
            now = now + Duration::from_millis(sync_milliseconds);
            queue.finish_group(grant, now);
        }
        now = now + Duration::from_secs(60);
        // A drive that takes turns times a sync only under a backlog.
        if queue.takes_turns() {
            let grant = queue.start_group(2 * FLOOR_BYTES, FLOOR_BYTES, now);
            now = now + Duration::from_millis(sync_milliseconds);
            queue.finish_group(grant, now);
        }
        let limit_bytes = queue.group_limit(usize::MAX, now).unwrap();
        assert_eq!(limit_bytes > 1, takes_many, "{sync_milliseconds} ms");
    }
}

#[test]
fn coding_pauses_beside_appends_for_the_square_of_each_turn_and_its_pauses_add_up() {
    let (mut queue, ms) = (Queue::<()>::new(FLOOR_BYTES, true), Duration::from_millis);
    assert_eq!(queue.pause_conversion(ms(5), START), Duration::ZERO, "there are no appends");
    queue.start_group(1, FLOOR_BYTES, START);
    assert_eq!([5, 10, 100].map(|turn| queue.pause_conversion(ms(turn), START)), [5, 25, 500].map(ms));
}
