use std::time::Duration;

use tallyfs_replication::delays::DelayMeter;

#[test]
fn a_wait_is_news_each_time_that_it_triples_unless_it_is_usual() {
    for (usual_ms, expected) in [(5, &[100, 300, 900][..]), (200, &[600])] {
        let mut meter = DelayMeter::default();
        meter.record(0, Duration::from_millis(usual_ms));
        meter.take();
        let is_news = |ms: &u64| meter.poll_surge(Duration::from_millis(*ms) + Duration::from_micros(*ms));
        let news: Vec<_> = (0..1000).step_by(50).filter(is_news).collect();
        assert_eq!(news, expected);
    }
}

#[test]
fn one_stall_in_a_hundred_batches_shows_in_the_delay_of_its_replica_alone() {
    let mut meter = DelayMeter::default();
    for batch in 0..100 {
        meter.record(0, Duration::from_millis(2));
        meter.record(1, Duration::from_millis(if batch == 0 { 200 } else { 2 }));
    }
    let (batches, delays) = meter.take();
    assert_eq!((batches, delays.map(|delay| (delay.as_micros() + 500) / 1000)), (100, [2, 63, 0]));
    assert_eq!(meter.take(), (0, [Duration::ZERO; 3]));
}
