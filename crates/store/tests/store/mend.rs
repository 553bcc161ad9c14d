//! A table of the log that has rotted in both copies is mended rightly or not at all.

use std::path::Path;

use sim_runtime::SECTOR_BYTES;
use tallyfs_store::{SegmentId, Table, extents_in_segment};

use crate::sample::Sample;
use crate::simulated::*;

#[test]
fn a_correction_that_matches_the_checksum_by_chance_shortens_no_extent() {
    let (segment, sample) = (SegmentId { number: 1, salt: 0x0123_4567_89ab_cdef }, Sample::new(0, [16; 2]));
    let others = (1..=100).map(|index| (Sample::new(index, []).handle, 0..1)).collect();
    let previous_extents = Table::default().next(1, others, true).extents;
    let table = Table { extents: previous_extents, ..Table::default() };
    let table = table.next(1, vec![(sample.handle, 0..sample.whole().length)], true);
    let mut bytes = table.encode_group(segment, sample.frames, 0).0.concat();
    let mut rot = |at: usize, bits: u8| {
        table.places().iter().for_each(|place| bytes[place.start + at] ^= bits);
        extents_in_segment(segment, &bytes)
    };
    assert_eq!(rot(2761, 96), table.extents);
    // Together these change the checksum just as halving the extent's length would.
    assert_eq!(rot(2028, 9), []);
}

#[test]
fn a_rotten_table_whose_copy_is_unreadable_does_not_pass_for_torn() {
    for byte in 0..Table::encoded_bytes(2) {
        sim_runtime::run(byte as u64, async move |world| {
            let (machine, sample) = (world.machine("a"), || Sample::new(0, [1000; 2]));
            on(&machine, async move |_| sample().append_each(&open().await).await).await;
            machine.cut_power();
            on(&machine, async move |disk| {
                let segment = segments(&disk)[0].path(Path::new(DIR));
                assert!(disk.rot(&segment, GROUP_BYTES + byte));
                assert!(disk.make_bad_sector(&segment, 2 * GROUP_BYTES - SECTOR_BYTES));
                let rest = open().await.examine_rest(sample().handle, sample().prefixes[1], u32::MAX).await;
                assert_ne!(rest, Ok(sample().prefixes[1]), "rot in byte {byte} passes for a torn write");
            })
            .await;
        });
    }
}
