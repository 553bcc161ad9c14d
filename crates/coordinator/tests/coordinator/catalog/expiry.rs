//! What a standing retention rule leaves alone. The log's clock gains a second with each entry.

use protocol::messages::housekeeping::{PreviewDrop, Retention, RetentionLimit};

use super::leases::seal;
use super::*;

const BY_AGE: Retention = Retention::new(Some(Duration::from_secs(10)), None);
const BY_SIZE: Retention = Retention::new(None, Some(1));

impl Log {
    /// Gives a seal's chunks their third holder, and finalizes it.
    fn complete_seal(&mut self, lease: LeaseId) {
        for row in self.provisional_rows(lease) {
            self.add_holder(row.handle(lease.file), self.adopt_receipt(0), 1).unwrap();
        }
        self.finalize_seal(lease);
    }

    /// Applies retention every second until it drops something, and returns how long that took.
    fn seconds_until_expiry(&mut self, file: FileId, seconds_max: u64) -> Option<u64> {
        let start = self.locate(file, 0).start;
        (1..=seconds_max).find(|_| {
            self.expire();
            self.locate(file, 0).start != start
        })
    }
}

fn at_level_3() -> Log {
    Log::with(Settings { level: protocol::level::Level(3).into(), ..Settings::default() }, 3, 3)
}

#[test]
fn below_level_4_the_log_refuses_retention_after_a_seal_for_as_long_again_but_at_least_five_minutes() {
    for rule in [BY_AGE, BY_SIZE] {
        for (wait_seconds, catch_up_seconds) in [(20, 300), (1000, 1002)] {
            let mut log = at_level_3();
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
            let resumes = log.entries + catch_up_seconds;
            log.complete_seal(skipped);
            let seconds_left = resumes - log.entries;
            assert_eq!(log.seconds_until_expiry(file, 2000), Some(seconds_left), "{rule:?}");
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
    log.complete_seal(failed);
    assert_eq!(log.seconds_until_expiry(file, 5), None);

    let next = log.grant(file);
    log.report(progress(next, 4, 6 * CHUNK));
    log.expire();
    assert_eq!(log.indices(file), [5]);
}

#[test]
fn retention_waits_until_a_seal_is_final_and_then_lets_consumers_catch_up() {
    let mut log = at_level_3();
    let file = log.create("/file");
    let lease = log.grant(file);
    log.retain("/file", BY_AGE);
    log.end(lease).unwrap();
    log.apply(seal(lease, 0, 0, 500, None)).unwrap();
    assert_eq!(log.seconds_until_expiry(file, 60), None);
    log.complete_seal(lease);
    assert_eq!(log.seconds_until_expiry(file, 2000), Some(300));
}

#[test]
fn a_directory_that_undelete_makes_again_has_its_rules() {
    for is_removed_first in [false, true] {
        let mut log = Log::new(3, 3);
        let file = log.create("/logs/audit/old/trail");
        log.retain("/logs", BY_AGE);
        log.retain("/logs/audit", Retention::default());
        log.set_width("/logs/audit/old", 1, 1).unwrap();
        if is_removed_first {
            log.remove("/logs/audit/old/trail", false).unwrap();
        }
        log.remove("/logs/audit", true).unwrap();
        log.undelete("/logs/audit/old/trail").unwrap();
        let audit = log.resolve(&path("/logs/audit")).unwrap();
        assert_eq!(log.retention_of(file), Some((audit, Retention::default())));
        assert_eq!(log.width_limits(file).max, 1);
    }
}

#[test]
fn an_inherited_limit_follows_the_directory_and_its_previews_count_it() {
    let mut log = Log::new(3, 3);
    let file = log.create("/queues/topic");
    log.create("/small/other");
    let lease = log.grant(file);
    log.report(progress(lease, 0, 3 * CHUNK));
    let inherits = Some(RetentionLimit::Bytes).into();
    log.retain("/queues/topic", Retention { inherits, ..Retention::default() });
    log.retain("/small", BY_SIZE);
    assert_eq!(log.seconds_until_expiry(file, 5), None);
    for change in [
        PreviewDrop::SetRetention { path: path("/queues"), retention: Some(BY_SIZE) },
        PreviewDrop::Rename { from: path("/queues"), to: path("/small/queues") },
        PreviewDrop::Rename { from: path("/queues/topic"), to: path("/small/topic") },
    ] {
        let target = log.drop_target(&change).unwrap();
        let preview = log.catalog.clone().count_drops(target, log.uptime(), &[].into());
        assert_eq!((preview.files, preview.retention.unwrap().bytes), (1, Some(1)), "{change:?}");
    }
    log.retain("/queues", BY_SIZE);
    assert_eq!(log.files_past_retention(log.uptime()), [file]);
    assert_eq!(log.seconds_until_expiry(file, 5), Some(1));
}
