//! What no trim takes, whoever asks for it (W8). The log's clock gains a second with each entry.

use protocol::level::Added;
use protocol::messages::housekeeping::{Keep, Retention};
use tallyfs_coordinator::catalog::{Fold, Housekeeping};

use super::disk_seals::seal_from_disks;
use super::leases::seal;
use super::*;

impl Log {
    /// Asks for a trim of all that is below `chunk`, and returns the chunks that are left.
    fn left_by_trim_to(&mut self, file: FileId, chunk: u64) -> Vec<u32> {
        let keep = Keep::InOrderFrom(Added, Offset(chunk * CHUNK));
        self.apply_housekeeping(Housekeeping::Trim { file, keep, chunks_max: 100 }).unwrap();
        self.indices(file)
    }
}

#[test]
fn a_trim_cuts_a_failed_lease_only_before_the_resend_window() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let failed = log.grant(file);
    log.report(progress(failed, 0, CHUNK));
    (0..130).for_each(|_| log.expire());
    log.report(progress(failed, 1, 3 * CHUNK));
    log.end(failed).unwrap();
    log.apply(seal(failed, 3, 3000, 3500, None)).unwrap();
    assert_eq!(log.left_by_trim_to(file, 3), [1, 2, 3]);
    assert!(log.left_by_trim_to(file, 4).is_empty());
}

#[test]
fn a_trim_spares_records_that_have_come_back_until_they_are_numbered() {
    let mut log = Log::at_level_2(4, 4);
    let file = log.create("/file");
    let reopen = seal_from_disks(&mut log, file);
    log.apply(Command::Reopen(Added, reopen)).unwrap();
    assert_eq!(log.left_by_trim_to(file, 500), [0, 1]);
}

#[test]
fn no_trim_takes_a_chunk_before_its_kafka_batches_are_folded() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let fold = |chunks| Command::FoldKafkaBatches(Added, Fold { file, chunks, ..Fold::default() });
    log.apply(fold(Vec::new())).unwrap();
    let lease = log.grant(file);
    log.report(progress(lease, 0, 3 * CHUNK));
    log.retain("/file", Retention::new(None, Some(1)));
    assert_eq!(log.files_past_retention(log.uptime()), [file]);
    log.expire();
    assert_eq!(log.left_by_trim_to(file, 3), [0, 1, 2]);
    log.apply(fold(vec![(ChunkIndex(0), lease.version)])).unwrap();
    assert_eq!(log.left_by_trim_to(file, 3), [1, 2]);
}
