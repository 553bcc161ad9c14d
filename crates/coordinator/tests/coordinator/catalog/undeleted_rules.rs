//! The rules that a file comes back from the trash under.

use protocol::messages::housekeeping::{Retention, RetentionLimit};
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;

const FILE: &str = "/logs/audit/monday";
const FOREVER: Retention = Retention::new(None, None);
const SHORT: Retention = Retention::new(Some(Duration::from_secs(15)), None);

/// `FILE` is narrow and kept for ever by its directory, beneath one that keeps little.
fn audit_log() -> (Log, FileId) {
    let mut log = Log::new(3, 3);
    let file = log.create(FILE);
    log.retain("/logs", SHORT);
    log.retain("/logs/audit", FOREVER);
    log.set_width("/logs/audit", 1, 1).unwrap();
    (log, file)
}

fn age_kept(log: &Log, file: FileId) -> Option<Duration> {
    log.retention_of(file).and_then(|(_, rule)| rule.age)
}

#[test]
fn a_file_comes_back_with_its_rules_whatever_became_of_its_directory() {
    for fate in ["removed with it", "removed", "renamed", "purged", "limited and removed"] {
        for (is_made_again, inherits_age) in [(true, false), (false, false), (true, true), (false, true)] {
            let (mut log, file) = audit_log();
            if inherits_age {
                log.retain(FILE, Retention { inherits: Some(RetentionLimit::Age).into(), ..FOREVER });
            }
            if fate != "removed with it" {
                log.remove(FILE, false).unwrap();
            }
            if fate == "limited and removed" {
                log.retain("/logs/audit", SHORT);
            }
            match fate {
                "renamed" => log.rename("/logs/audit", "/audit", false).unwrap(),
                _ => log.remove("/logs/audit", true).unwrap(),
            };
            if fate == "purged" {
                let trash = log.trash().filter(|(_, id)| *id != file).collect();
                log.apply_housekeeping(Housekeeping::Purge { trash, chunks_max: 10 }).unwrap();
            }
            if is_made_again {
                log.create("/logs/audit/tuesday");
            }
            log.undelete(FILE).unwrap();
            assert_eq!((age_kept(&log, file), log.width_limits(file).max), (None, 1), "{fate}");
        }
    }
}

#[test]
fn a_directory_that_only_had_the_same_name_gives_no_rules() {
    let mut log = Log::new(3, 3);
    let file = log.create("/job/result");
    log.remove("/job/result", false).unwrap();
    log.remove("/job", true).unwrap();
    log.create("/job/scratch");
    log.retain("/job", SHORT);
    log.set_width("/job", 2, 2).unwrap();
    log.remove("/job", true).unwrap();
    log.undelete("/job/result").unwrap();
    assert_eq!((log.retention_of(file), log.width_limits(file)), (None, Default::default()));
}

#[test]
fn a_file_that_returns_to_the_directory_that_it_left_follows_that_again() {
    let (mut log, file) = audit_log();
    log.remove(FILE, false).unwrap();
    log.undelete(FILE).unwrap();
    log.retain("/logs/audit", SHORT);
    assert_eq!(age_kept(&log, file), SHORT.age);
}

#[test]
fn a_move_is_refused_if_the_directory_that_it_counted_on_has_gone_since_its_preview() {
    for is_made_again in [false, true] {
        let (mut log, _) = audit_log();
        let [node, removed] = ["/file", "/removed"].map(|name| log.create(name));
        log.remove("/removed", false).unwrap();
        let seen = log.log_position().index;
        log.remove("/logs/audit", true).unwrap();
        if is_made_again {
            log.create("/logs/audit/tuesday");
        }
        let undelete = Housekeeping::Undelete { nonce: Nonce(1000), seen, node: removed, to: path(FILE) };
        assert!(log.apply_housekeeping(undelete).is_err());
        let rename = Rename {
            nonce: Nonce(1001),
            seen,
            from: path("/file"),
            node,
            to: path(FILE),
            replace: None,
            ends_topics: false.into(),
        };
        assert!(log.apply(Command::Rename(rename)).is_err());
    }
}
