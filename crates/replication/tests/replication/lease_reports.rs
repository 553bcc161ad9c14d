use protocol::{ChunkIndex, FileId, Version};

use protocol::messages::heartbeat::{LeaseReport, Progress};
use protocol::{LeaseId, Offset};
use tallyfs_replication::lease_reports::Reported;

const LEASE: LeaseId = LeaseId { file: FileId(1), version: Version(1) };

fn report(bytes_per_second: u64, batches: u32) -> LeaseReport {
    let delays = Default::default();
    LeaseReport {
        lease: LEASE,
        bytes_per_second,
        divisible_into: 1,
        is_backlogged: false,
        batches,
        delays,
        senders: Default::default(),
    }
}

#[test]
fn a_lease_is_reported_while_it_is_in_use_and_once_more() {
    let mut reported = Reported::default();
    // The commit mark and the rate, and whether each is news.
    let heartbeats = [
        (0, 0, true, true),
        (0, 0, false, false),
        (5, 5, true, true),
        (5, 5, false, true),
        (5, 0, false, true),
        (5, 0, false, false),
    ];
    for (commit, bytes_per_second, has_progress, has_report) in heartbeats {
        let mut progress = vec![Progress {
            lease: LEASE,
            commit: Offset(commit),
            first: ChunkIndex(0),
            chunks: Vec::new(),
            marks: None.into(),
        }];
        let mut reports = vec![report(bytes_per_second, 0)];
        reported.keep_news(&mut progress, &mut reports);
        assert_eq!((!progress.is_empty(), !reports.is_empty()), (has_progress, has_report));
    }
}

#[test]
fn a_batch_that_is_stuck_is_reported_even_if_nothing_more_arrives() {
    let mut reported = Reported::default();
    for (batches, is_news) in [(1, true), (1, true), (0, true), (0, false)] {
        let mut reports = vec![report(0, batches)];
        reported.keep_news(&mut Vec::new(), &mut reports);
        assert_eq!(!reports.is_empty(), is_news);
    }
}

#[test]
fn only_the_news_in_an_unanswered_heartbeat_is_reported_again() {
    let other = LeaseReport { lease: LeaseId { file: FileId(2), ..LEASE }, ..report(0, 0) };
    let mut reported = Reported::default();
    reported.keep_news(&mut Vec::new(), &mut vec![report(5, 1), other]);
    for _ in 0..2 {
        let mut reports = vec![report(0, 0), other];
        reported.keep_news(&mut Vec::new(), &mut reports);
        assert_eq!(reports, [report(0, 0)]);
        reported.handle_unanswered(&[], &reports);
    }
}
