//! What a trim to a cursor keeps for the look-backs of records that have yet to be read.

use protocol::level::Added;
use protocol::messages::batches::{BatchId, ClaimBatch, FirstRecord};
use protocol::messages::layout::{DeclareRetryTime, FindResendHorizon};
use protocol::messages::width::Bucket;
use tallyfs_coordinator::catalog::Housekeeping;

use super::leases::seal;
use super::width::{RANGE, plenty_of_terms, wide_file};
use super::*;

impl Log {
    /// The log's clock gains a second with each entry.
    fn wait_seconds(&mut self, seconds: u64) {
        self.entries += seconds;
    }

    /// The first chunk that is kept for a consumer whose cursor is at the start of chunk `unread`.
    fn first_kept(&self, file: FileId, unread: u32) -> u64 {
        let (offset, window) = (Offset(u64::from(unread) * CHUNK), Duration::from_secs(120));
        let now = Uptime(Duration::from_secs(self.entries));
        self.resend_horizon(&FindResendHorizon { file, offset, window }, now).unwrap().0 / CHUNK
    }
}

/// Chunk 1 was finished just before the outage, and its records were resent to the last lease just after it began.
#[test]
fn a_seal_that_comes_long_after_its_lease_was_skipped_does_not_make_what_came_before_it_seem_old() {
    for skipped_count in 1..=3 {
        let mut log = Log::new(3, 3);
        let file = log.create("/file");
        let mut lease = log.grant(file);
        log.finish_chunks(lease, 1);
        log.wait_seconds(1000);
        log.finish_chunks(lease, 1);
        let mut skipped = Vec::new();
        for _ in 0..skipped_count {
            log.end(lease).unwrap();
            log.apply(Command::Skip(lease)).unwrap();
            skipped.push(lease);
            lease = log.grant(file);
        }

        log.wait_seconds(300);
        for lease in skipped {
            let from = log.lease(lease).unwrap().lease.unrecorded.0;
            let start = u64::from(from) * CHUNK;
            log.apply(seal(lease, from, start + CHUNK, start + CHUNK + 100, None)).unwrap();
        }
        let unread = log.lease(lease).unwrap().lease.first.0;
        assert_eq!(log.first_kept(file, unread), 1, "after {skipped_count} leases were skipped");
    }
}

/// Records that were first sent to the lower lease in its last moments are resent 55 s later.
#[test]
fn an_old_chunk_is_not_trimmed_with_the_newer_ones_of_a_lower_lease() {
    for low_count in 1..RANGE {
        let (mut log, file, [low, high]) = wide_file();
        log.release(high, 5, Vec::new());
        log.wait_seconds(70);
        log.release(low, low_count, Vec::new());
        let next = log.grant(file);
        log.wait_seconds(55);
        log.finish_chunks(next, 1);
        assert_eq!(log.first_kept(file, 2 * RANGE + 1), 0, "with {low_count} chunks in the lower lease");

        log.wait_seconds(70);
        log.finish_chunks(next, 1);
        assert_eq!(log.first_kept(file, 2 * RANGE + 2), u64::from(RANGE) + 5);
    }
}

/// The highest lease took resends when it was granted, long before the lowest finished its last chunk.
#[test]
fn a_cursor_in_the_range_of_a_lease_that_took_nothing_keeps_what_the_next_lease_needs() {
    let (mut log, file, [alone]) = wide_file();
    log.finish_chunks(alone, 1);
    log.wait_seconds(1000);
    log.split(&[alone], 3).unwrap();
    log.release(alone, 1, plenty_of_terms());
    let [low, empty, _] = log.current(file).try_into().unwrap();
    log.release(empty, 0, Vec::new());
    log.wait_seconds(130);
    log.release(low, 1, Vec::new());
    assert_eq!(log.first_kept(file, 2 + RANGE), 1);
}

/// The resend window in minutes that a trim gets if it asks for `asked_seconds`, measured on a file with a chunk a minute.
fn window_minutes(asked_seconds: u64, prepare: impl Fn(&mut Log, FileId)) -> u64 {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    prepare(&mut log, file);
    let lease = log.grant(file);
    for chunk in 0..100 {
        log.entries += 59;
        log.report(progress(lease, chunk, u64::from(chunk + 1) * CHUNK));
    }
    let request =
        FindResendHorizon { file, offset: Offset(100 * CHUNK), window: Duration::from_secs(asked_seconds) };
    99 - log.resend_horizon(&request, log.uptime()).unwrap().0 / CHUNK
}

#[test]
fn the_window_covers_the_longest_retry_time_that_was_declared_up_to_an_hour() {
    for (declared, asked_seconds, minutes) in [
        ([0, 60], 120, 2),
        ([600, 200], 120, 11),
        ([200, 601], 120, 12),
        ([u64::MAX, 0], 120, 61),
        ([600, 0], 5400, 90),
        ([600, 0], 60, 1),
    ] {
        let declare = |log: &mut Log, file| {
            for time in declared.map(Duration::from_secs) {
                let request = DeclareRetryTime { added: Added, file, time };
                log.apply_housekeeping(Housekeeping::DeclareRetryTime(request)).unwrap();
            }
        };
        assert_eq!(window_minutes(asked_seconds, declare), minutes, "{declared:?}");
    }
}

#[test]
fn the_window_covers_the_retries_of_numbered_batches() {
    let claim = |log: &mut Log, file| {
        let batch = BatchId { file, digest: protocol::Fingerprint::of(b"batch") };
        let proposed = FirstRecord {
            writer: protocol::WriterId(1),
            sequence: protocol::Sequence(0),
            is_packed: false.into(),
        };
        let bucket = Bucket::all().next().unwrap();
        log.apply(Command::ClaimBatch(ClaimBatch {
            alias: None.into(),
            epoch: None.into(),
            batch,
            bucket,
            proposed,
            producer: Default::default(),
        }))
        .unwrap();
    };
    assert_eq!(window_minutes(120, claim), 22);
}
