//! What a standing retention rule leaves alone. The log's clock gains a second with each entry.

use protocol::messages::housekeeping::Retention;

use super::leases::seal;
use super::*;

const BY_AGE: Retention = Retention { age: Some(Duration::from_secs(10)), bytes: None };
const BY_SIZE: Retention = Retention { age: None, bytes: Some(1) };

impl Log {
    /// Applies retention every second until it drops something, and returns how long that took.
    fn seconds_until_expiry(&mut self, file: FileId, seconds_max: u64) -> Option<u64> {
        let start = self.locate(file, 0).start;
        (1..=seconds_max).find(|_| {
            self.expire();
            self.locate(file, 0).start != start
        })
    }
}

#[test]
fn retention_waits_for_a_seal_and_then_as_long_again_but_at_least_five_minutes() {
    for rule in [BY_AGE, BY_SIZE] {
        for (wait_seconds, catch_up_seconds) in [(20, 300), (1000, 1002)] {
            let mut log = Log::new(3, 3);
            let file = log.create("/file");
            let skipped = log.grant(file);
            log.end(skipped).unwrap();
            log.apply(Command::Skip(skipped)).unwrap();
            let later = log.grant(file);
            log.report(progress(later, 500, 503 * CHUNK));
            log.retain("/file", rule);
            assert_eq!(log.seconds_until_expiry(file, wait_seconds), None, "{rule:?}");

            log.apply(seal(skipped, 0, 0, 500, None)).unwrap();
            assert_eq!(log.indices(file), [0, 500, 501, 502]);
            assert_eq!(log.seconds_until_expiry(file, 2000), Some(catch_up_seconds), "{rule:?}");
        }
    }
}

#[test]
fn retention_takes_a_lease_that_was_failed_over_whole_or_not_at_all() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let failed = log.grant(file);
    log.report(progress(failed, 0, 3 * CHUNK));
    log.end(failed).unwrap();
    log.retain("/file", BY_SIZE);
    assert_eq!(log.seconds_until_expiry(file, 5), None);
    log.apply(seal(failed, 3, 3000, 3500, None)).unwrap();
    assert_eq!(log.seconds_until_expiry(file, 5), None);

    let next = log.grant(file);
    log.report(progress(next, 4, 6 * CHUNK));
    log.expire();
    assert_eq!(log.indices(file), [5]);
}
