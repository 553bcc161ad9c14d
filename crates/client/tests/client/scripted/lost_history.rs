//! Readers and cursors from a history that a restored backup lacks (S19).

use protocol::messages::housekeeping::Keep;
use protocol::messages::recovery::LOST_VERSIONS_MIN;
use tallyfs_client::{Cursor, Error, ReadOptions, Reader, Start, Stop};

use crate::scripted::SECOND;
use crate::scripted::fake_cluster::CHUNK_BYTES;
use crate::scripted::fake_wide_file::{Stage, WideCluster, WideFile, given, name, on_wide_cluster, saved};

/// Goes back to `backup`, accepts the loss, and appends y0.
fn restore(cluster: &WideCluster, backup: WideFile, skipped_chunks: u32) {
    *cluster.file() = backup;
    cluster.file().version.0 += 2 * LOST_VERSIONS_MIN;
    cluster.file().frontier.0 += skipped_chunks;
    let [lease, _, _] = cluster.grant();
    cluster.file().append(lease, "y0");
}

/// A reader that `is_behind` the new records gets them, though it first stops if it had a record of the lost history.
async fn expect_y0_or_a_refusal(cluster: &WideCluster, reader: &mut Reader, is_behind: bool) {
    let mut next = runtime::timeout(60 * SECOND, reader.next()).await.unwrap();
    if is_behind && matches!(next, Err(Error::MayRepeat { .. })) {
        let options = ReadOptions { from: saved(reader), allow_repeats: true, ..Default::default() };
        next = cluster.open(options).await.unwrap().next().await;
    }
    match next {
        Ok(record) => assert!(is_behind && name(&record.unwrap()) == "y0", "y0 was missed"),
        Err(error) => assert!(!is_behind && error.to_string().contains("restored"), "{error}"),
    }
}

#[test]
fn a_reader_from_a_lost_history_fails_if_new_records_go_below_it() {
    for (skipped_chunks, is_behind) in [(4, false), (100, true)] {
        on_wide_cluster(async move |cluster| {
            let backup = cluster.file().clone();
            let [_, b] = cluster.grant();
            cluster.file().append(b, "x0");
            let mut follower = cluster.follower(Start::Beginning).await;
            assert_eq!(name(&follower.next().await.unwrap().unwrap()), "x0");

            restore(&cluster, backup, skipped_chunks);
            for reader in [&mut cluster.reader(saved(&follower)).await, &mut follower] {
                expect_y0_or_a_refusal(&cluster, reader, is_behind).await;
            }
        });
    }
}

#[test]
fn so_does_one_that_began_after_the_file_had_narrowed_again() {
    for (skipped_chunks, is_behind) in [(4, false), (100, true)] {
        on_wide_cluster(async move |cluster| {
            let backup = cluster.file().clone();
            cluster.grant::<2>().into_iter().for_each(|lease| cluster.file().seal(lease));
            let exclusive = cluster.file().grant_exclusive();
            let x0 = cluster.file().append(exclusive, "x0");
            let after_trim = cluster.file().leases[exclusive].chunks().start;
            cluster.file().start = after_trim;
            let mut from_offset = cluster.reader(Start::Offset(x0)).await;
            assert_eq!(given(&mut from_offset).await, "x0");
            let unused = [cluster.reader(Start::End).await, cluster.reader(Start::Beginning).await];

            restore(&cluster, backup, skipped_chunks);
            for earlier in unused.iter().chain([&from_offset]) {
                expect_y0_or_a_refusal(&cluster, &mut cluster.reader(saved(earlier)).await, is_behind).await;
            }
        });
    }
}

#[test]
fn a_trim_to_a_cursor_from_a_lost_history_takes_no_new_records() {
    for (skipped_chunks, is_behind) in [(4, false), (100, true)] {
        on_wide_cluster(async move |cluster| {
            let backup = cluster.file().clone();
            let [a, b] = cluster.grant();
            cluster.file().append(b, "x0");
            cluster.file().seal(a);
            let mut reader = cluster.reader(Start::Beginning).await;
            assert_eq!(given(&mut reader).await, "x0");

            restore(&cluster, backup, skipped_chunks);
            match cluster.client.prepare_trim("/file", &Stop::Cursor(reader.cursor())).await {
                Ok(trim) => {
                    let y0 = cluster.file().leases[0].offset_of(0);
                    assert!(matches!(trim.keep, Keep::From(offset) if offset <= y0), "y0 would go unread");
                }
                Err(error) => assert!(!is_behind && error.to_string().contains("restored"), "{error}"),
            }
        });
    }
}

/// Anyone can give a cursor its checksum, and a gateway takes cursors from its callers.
#[test]
fn a_forged_cursor_far_above_the_file_is_no_panic_though_the_lease_ends_while_it_is_checked() {
    on_wide_cluster(async |cluster| {
        let lease = cluster.file().grant_exclusive();
        cluster.file().append(lease, "x0");
        cluster.file().version.0 += LOST_VERSIONS_MIN;

        // File 1, the offset, no frame boundary, no positions in leases, cluster 1, and version 0, which is written as 1.
        let numbers = [1, u64::MAX - 1, 0, 0, 1, 1];
        let checksum = protocol::frame::crc(numbers.map(u64::to_le_bytes).as_flattened());
        let forged = format!("1-{}-w1.1-{checksum:08x}", u64::MAX - 1).parse().unwrap();
        let ending = async {
            while cluster.file().layouts_served < 2 {
                runtime::sleep(std::time::Duration::from_micros(10)).await;
            }
            cluster.file().seal(lease);
        };
        let reading = async { cluster.reader(Start::Cursor(forged)).await.next().await };
        let (outcome, ()) = tokio::join!(biased; reading, ending);
        assert!(!matches!(outcome, Ok(Some(_))));
    });
}

/// The cursor's text with each of its numbers in turn made extreme, under a good checksum.
fn forgeries(cursor: &Cursor) -> Vec<Cursor> {
    let text = cursor.to_string();
    let (place, dedup): (Vec<_>, Vec<_>) = text.split('-').skip(2).partition(|field| field.starts_with('w'));
    let hex = |field: &str| u64::from_str_radix(field, 16).unwrap();
    let place = Vec::from_iter(place[0][1..].split('.').map(hex));
    let head = text.split('-').take(2).map(|field| field.parse().unwrap());
    // An old cursor goes on with a count of offsets, those offsets, and runs of records that a seal could cut.
    let dedup = dedup[..dedup.len() - 1].iter().copied().map(hex).chain([1, 0, 120, 0, 0, 0]);
    let numbers: Vec<u64> = head.chain(place.iter().copied()).chain(dedup).collect();

    let last_chunk = u64::from(u32::MAX) * CHUNK_BYTES;
    let extremes =
        [0, 1, u32::MAX.into(), 1 << 32, last_chunk - 1, last_chunk, 1 << 63, u64::MAX - 1, u64::MAX];
    let forge = |(nth, extreme): (usize, u64), is_boundary| {
        let mut numbers = numbers.clone();
        numbers[nth] = extreme;
        let mut text = format!("{}-{}", numbers[0], numbers[1]);
        for (nth, number) in numbers[2..].iter().enumerate() {
            let separator = if nth == 0 {
                "-w"
            } else if nth < place.len() {
                "."
            } else {
                "-"
            };
            text += &format!("{separator}{number:x}");
        }
        numbers.splice(2..2, [is_boundary, place.len() as u64 / 4]);
        let checksum = protocol::frame::crc(&Vec::from_iter(numbers.into_iter().flat_map(u64::to_le_bytes)));
        format!("{text}-{checksum:08x}").parse().ok()
    };
    let edits = (0..numbers.len()).flat_map(|nth| extremes.map(|extreme| (nth, extreme)));
    edits.flat_map(|edit| [forge(edit, 0), forge(edit, 1)]).flatten().collect()
}

#[test]
fn no_number_in_a_forged_cursor_makes_a_reader_or_a_trim_panic() {
    for has_leapt in [false, true] {
        on_wide_cluster(async move |cluster| {
            let [a, b, c] = cluster.grant();
            let bound = cluster.file().append(a, "x0");
            cluster.file().append(b, "y0");
            cluster.file().append(c, "z0");
            let mut reader = cluster.reader(Start::Beginning).await;
            assert_eq!(given(&mut reader).await, "x0 y0 z0");
            cluster.file().end(a, Stage::Provisional);
            let [d] = cluster.grant();
            cluster.file().resend(d, "w0", bound);
            cluster.file().version.0 += u32::from(has_leapt) * LOST_VERSIONS_MIN;

            let forgeries = forgeries(&reader.cursor());
            assert!(forgeries.len() > 150, "{} were taken for cursors", forgeries.len());
            for forged in forgeries {
                let (from, stop) = (Start::Cursor(forged.clone()), Stop::Cursor(forged.clone()));
                let ways = [
                    ReadOptions { from: from.clone(), ..Default::default() },
                    ReadOptions { from, follow: true, ..Default::default() },
                    ReadOptions { to: Some(stop.clone()), ..Default::default() },
                    ReadOptions { from: Start::Last(2), to: Some(stop.clone()), ..Default::default() },
                ];
                for options in ways {
                    let reading = async {
                        let mut reader = cluster.open(options).await?;
                        while reader.next().await?.is_some() {
                            _ = reader.cursor().to_string();
                        }
                        Ok::<_, Error>(())
                    };
                    _ = runtime::timeout(SECOND / 10, reading).await;
                }
                _ = cluster.client.prepare_trim("/file", &stop).await;
                _ = runtime::timeout(SECOND / 10, cluster.client.cursor_at_end("/file", &forged)).await;
            }
        });
    }
}
