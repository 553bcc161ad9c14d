//! What the catalog says of records that were acknowledged. Tests of real processes cover destroyed disks.

use super::leases::seal;
use super::width::wide_file;
use super::*;

fn is_stored(log: &Log, file: FileId, offset: u64) -> Option<bool> {
    log.are_stored(file, 0, [Offset(offset)]).ok()
}

#[test]
fn a_record_of_a_skipped_lease_is_unknown_until_its_seal_keeps_or_drops_it() {
    let (mut log, file, [lease]) = wide_file();
    let answers = |log: &Log| [0, 100, CHUNK].map(|offset| is_stored(log, file, offset));
    assert_eq!(answers(&log), [Some(true); 3]);
    log.end(lease).unwrap();
    log.apply(Command::Skip(lease)).unwrap();
    assert_eq!(answers(&log), [None; 3]);
    log.apply(seal(lease, 0, 0, 100, None)).unwrap();
    assert_eq!(answers(&log), [Some(true), Some(false), Some(false)]);
}

#[test]
fn a_trimmed_record_counts_as_stored_until_the_file_has_had_a_loss() {
    let (mut log, file, [lease]) = wide_file();
    log.finish_chunks(lease, 2);
    log.trim_all(file);
    assert_eq!(is_stored(&log, file, 0), Some(true));
    log.apply(Command::NoteLoss(file)).unwrap();
    assert_eq!(is_stored(&log, file, 0), Some(false));
}
