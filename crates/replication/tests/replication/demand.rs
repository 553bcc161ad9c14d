use std::time::Duration;

use protocol::WriterId;
use tallyfs_replication::Instant;
use tallyfs_replication::demand::{DemandMeter, Queue};
use tallyfs_replication::senders::SenderMeter;

const MB: usize = 1_000_000;

fn at(ms: u64) -> Instant {
    Instant(Duration::from_millis(ms))
}

fn queue(bytes: usize, ms: u64) -> Queue {
    Queue { bytes, delay: Duration::from_millis(ms) }
}

/// A meter after a second in which each writer sent this many bytes every 100 ms.
fn after_a_second(writers: &[usize]) -> DemandMeter {
    let mut meter = DemandMeter::new(2 * MB, false, at(0));
    for ms in (0..1000).step_by(100) {
        for (id, bytes) in (0..).zip(writers) {
            meter.handle_append(WriterId(id), *bytes, at(ms));
        }
    }
    meter
}

#[test]
fn a_load_is_as_divisible_as_its_writers_are_many_and_equal() {
    let table: [(&[usize], u32); 5] =
        [(&[], 1), (&[100], 1), (&[80, 10, 10], 1), (&[60, 20, 20], 2), (&[10; 8], 8)];
    for (writers, parts) in table {
        let demand = after_a_second(writers).report(Queue::default(), at(1000)).unwrap();
        assert_eq!(demand.divisible_into, parts, "{writers:?}");
        assert_eq!(demand.bytes_per_second, 10 * writers.iter().sum::<usize>() as u64);
    }
}

#[test]
fn a_lease_that_falls_idle_reports_no_demand() {
    let mut meter = after_a_second(&[MB]);
    meter.report(Queue::default(), at(2000));
    assert_eq!(meter.report(Queue::default(), at(3000)).unwrap().bytes_per_second, 0);
}

#[test]
fn a_new_lease_has_a_rate_only_if_it_surges() {
    for (follows_hand_over, expected) in [(false, Some(40 * MB as u64)), (true, None)] {
        let mut meter = DemandMeter::new(2 * MB, follows_hand_over, at(0));
        meter.handle_append(WriterId(1), 4 * MB, at(0));
        assert_eq!(meter.report(queue(4 * MB, 10), at(10)), None);
        assert_eq!(meter.poll_surge(queue(4 * MB, 100), at(100)), expected.is_some());
        let demand = meter.report(queue(4 * MB, 100), at(100));
        assert_eq!(demand.map(|demand| demand.bytes_per_second), expected);
    }
}

#[test]
fn a_successor_has_no_rate_while_the_appends_that_were_held_back_are_stuck() {
    // Whether it follows a hand-over, how long its oldest append has waited after 2 s, and whether it has a rate.
    for (follows_hand_over, waited_ms, has_rate) in
        [(true, 1900, false), (true, 1000, true), (true, 10, true), (false, 1900, true)]
    {
        let mut meter = DemandMeter::new(2 * MB, follows_hand_over, at(0));
        meter.handle_append(WriterId(1), 4 * MB, at(100));
        assert_eq!(meter.report(queue(4 * MB, waited_ms), at(2000)).is_some(), has_rate, "{waited_ms} ms");
    }
}

#[test]
fn a_surge_is_news_once_and_the_sooner_the_steeper_it_is() {
    // After 10 MB/s: the new rate, the queue, and after how many milliseconds there is news.
    let table: [(usize, Queue, &[u64]); 5] = [
        (100, Queue::default(), &[50]),
        (30, Queue::default(), &[170]),
        (19, Queue::default(), &[]),
        (10, queue(MB, 1000), &[]),
        (100, queue(16 * MB, 400), &[]),
    ];
    for (mb_per_second, queue, expected) in table {
        let mut meter = after_a_second(&[MB]);
        meter.report(queue, at(1000));
        meter.poll_surge(queue, at(1000));
        let is_news = |ms: &u64| {
            meter.handle_append(WriterId(1), mb_per_second * MB / 100, at(1100 + ms));
            meter.poll_surge(queue, at(1100 + ms))
        };
        assert_eq!((0..800).step_by(10).filter(is_news).collect::<Vec<_>>(), expected, "{mb_per_second}");
    }
}

#[test]
fn the_quiet_before_a_surge_is_no_part_of_its_rate() {
    let mut meter = DemandMeter::new(2 * MB, false, at(0));
    meter.handle_append(WriterId(1), MB / 4, at(0));
    let is_news = |ms: &u64| {
        meter.handle_append(WriterId(1), 4 * MB / 10, at(*ms));
        meter.poll_surge(Queue::default(), at(*ms))
    };
    let ms = (900..1000).step_by(10).find(is_news).unwrap();
    let demand = meter.report(Queue::default(), at(ms)).unwrap();
    assert!(demand.bytes_per_second >= 40 * MB as u64, "{demand:?}");
}

#[test]
fn catching_up_after_a_stall_is_no_surge() {
    for (megabytes, is_surge) in [(6, false), (16, true)] {
        let mut meter = after_a_second(&[MB]);
        meter.report(Queue::default(), at(1000));
        meter.handle_append(WriterId(1), megabytes * MB, at(1500));
        assert_eq!(meter.poll_surge(Queue::default(), at(1550)), is_surge, "{megabytes}");
    }
}

#[test]
fn writers_and_clients_are_counted_until_they_have_been_quiet_for_half_a_minute() {
    for count in [1, 40, 1000, 8000] {
        let mut meter = SenderMeter::new(false, at(0));
        (0..2 * count).for_each(|nth| _ = meter.handle_append(WriterId(nth % count), nth % count / 4, at(0)));
        let senders = meter.report(at(1000));
        let is_near = |counted: u32, real: u64| u64::from(counted).abs_diff(real) <= real / 10;
        assert!(
            is_near(senders.writers, count) && is_near(senders.clients, count.div_ceil(4)),
            "{senders:?}"
        );
        assert_eq!(u64::from(senders.appends_per_second), 2 * count);
        assert_eq!(meter.report(at(15_000)).writers, senders.writers);
        assert_eq!(meter.report(at(30_000)), Default::default());
    }
}

#[test]
fn a_surge_of_small_appends_is_news_within_a_fifth_of_a_second() {
    let mut meter = SenderMeter::new(false, at(0));
    let mut news = Vec::new();
    for ms in 0..2000 {
        if (0..10).filter(|writer| meter.handle_append(WriterId(*writer), 0, at(ms))).count() > 0 {
            news.push((ms, meter.report(at(ms)).appends_per_second / 100));
        }
    }
    assert_eq!(news, [(200, 100)]);
}
