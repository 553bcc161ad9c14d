//! Cursors of 0.3.0, whose readers were given records that a second seal could cut.

use super::repeats::{saved, trim_first_chunk};
use super::*;

/// The text that 0.3.0 gave after the first chunk's four records, of which the last two were provisional. It has gone on to the
/// next chunk, and lists writer 1 as a recent one.
fn old_cursor() -> Start {
    let last = offset_of(0, 3).0;
    let numbers = [1, CHUNK_BYTES, 1, 0, 1, 3, 0, 0, 0, 1, 2, 3, last, 1, 1, 0, 3];
    let checksum = protocol::frame::crc(numbers.map(u64::to_le_bytes).as_flattened());
    Start::Cursor(
        format!("1-{CHUNK_BYTES}-w1.3-0-0-0-1-2-3-{last:x}-1.1.0.3-{checksum:08x}").parse().unwrap(),
    )
}

#[test]
fn an_old_cursor_waits_for_the_seal_of_what_it_had_and_goes_on_as_a_bare_position_if_that_stands() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.later(10 * SECOND, |script| script.layout.chunks[0].provisional = false);
        let mut reader = cluster.reader(old_cursor()).await;
        assert!(reader.cursor().to_string().starts_with("1-4096-w1.3-0-0-"));
        assert_eq!(reader.cursor().to_string().split('-').count(), 6);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
    });
}

#[test]
fn an_old_cursor_that_had_records_which_were_cut_fails_once() {
    for is_trimmed in [false, true] {
        on_fake_cluster(async move |cluster| {
            add_failover(&cluster);
            cluster.script().layout.chunks[0].provisional = true;
            cluster.later(10 * SECOND, |script| {
                script.layout.chunks[0].digest.length = 3 * FRAME_BYTES as u32;
                script.layout.chunks[0].provisional = false;
                script.layout.cuts.push(offset_of(0, 3)..offset_of(0, 4));
            });
            if is_trimmed {
                runtime::sleep(20 * SECOND).await;
                trim_first_chunk(&cluster);
            }
            let options = ReadOptions { from: old_cursor(), ..Default::default() };
            let stop = cluster.client.reader("/file", options.clone()).await.err();
            assert_eq!(stop, Some(Error::MayRepeat { offset: offset_of(0, 3) }));

            let options = ReadOptions { allow_repeats: true, ..options };
            let mut reader = cluster.client.reader("/file", options).await.unwrap();
            let repeated: &[u64] = if is_trimmed { &[2, 3, 4, 5] } else { &[3, 4, 5] };
            assert_eq!(drain(&mut reader).await, (repeated.to_vec(), Ok(())));
            cluster.add_chunk(2, [first(6)]);
            assert_eq!(cluster.read(saved(&reader)).await, [6]);
        });
    }
}

#[test]
fn a_receipt_of_0_3_0_is_the_same_without_its_list_of_records() {
    let receipt = |text: &str| format!("{text}-{:08x}", protocol::frame::crc(text.as_bytes()));
    for fields in ["1-2-3-4-5-6", "1-2-3-4-5-6-7"] {
        let old = receipt(&format!("{fields}-_0_a_0_3_1bc"));
        assert_eq!(old.parse::<tallyfs_client::BatchReceipt>().unwrap().to_string(), receipt(fields));
        assert!(old.replace("_a_", "_b_").parse::<tallyfs_client::BatchReceipt>().is_err());
    }
}
