//! Two of a lease's disks are destroyed and the third comes back as an old image, so its seal drops committed records
//! that have been read. Their writer had no acknowledgement, and sends the last of them again.

use std::time::Duration;

use protocol::frame::{Header, Kind};
use tallyfs_client::{Error, ReadOptions, Reader, Start, Stop};

use crate::scripted::fake_wide_file::{Stage, WideCluster, WideFile, given, name, on_wide_cluster, saved};

/// Grants a lease with five records, which fill one chunk and begin another.
fn add_open_lease(cluster: &WideCluster, grant: fn(&mut WideFile) -> usize) -> usize {
    let mut file = cluster.file();
    let lease = grant(&mut file);
    ["y0", "z0", "w0", "x0", "x1"].into_iter().for_each(|record| _ = file.append(lease, record));
    lease
}

/// Seals the lease with `kept` frames. The next has a new record, and then a resend of x1.
fn seal_and_resend(cluster: &WideCluster, lease: usize, kept: usize) {
    let mut file = cluster.file();
    file.leases[lease].committed = kept;
    file.seal_without_tail(lease);
    let (next, first_sent) = (file.grant_exclusive(), file.leases[lease].offset_of(4));
    file.append(next, "v0");
    file.resend(next, "x1", first_sent);
    file.append(next, "x2");
}

async fn next(reader: &mut Reader) -> Result<String, Error> {
    reader.next().await.map(|record| name(&record.unwrap()))
}

/// The reader stops where the lease has lost what it had, and misses nothing once repeats are allowed.
async fn assert_stops(cluster: &WideCluster, mut reader: Reader, lease: usize) {
    let stop = Err(Error::MayRepeat { offset: cluster.file().leases[lease].offset_of(5) });
    assert_eq!(next(&mut reader).await, stop);
    assert_eq!(next(&mut cluster.reader(saved(&reader)).await).await, stop);
    let options = ReadOptions { from: saved(&reader), allow_repeats: true, ..Default::default() };
    assert_eq!(given(&mut cluster.open(options).await.unwrap()).await, "v0 x1 x2");
}

#[test]
fn a_cursor_repeats_nothing_in_silence_after_all_three_disks_lose_the_end_of_a_lease() {
    for (grant, kept) in [(WideFile::grant_exclusive as fn(&mut _) -> _, 3), (WideFile::grant, 4)] {
        on_wide_cluster(async move |cluster| {
            let lease = add_open_lease(&cluster, grant);
            let mut reader = cluster.reader(Start::Beginning).await;
            for _ in 0..5 {
                next(&mut reader).await.unwrap();
            }
            seal_and_resend(&cluster, lease, kept);
            assert_stops(&cluster, cluster.reader(saved(&reader)).await, lease).await;
        });
    }
}

#[test]
fn a_cursor_that_was_saved_under_a_provisional_seal_notices_that_a_second_seal_dropped_committed_records() {
    on_wide_cluster(async |cluster| {
        let lease = add_open_lease(&cluster, WideFile::grant_exclusive);
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "y0 z0 w0 x0 x1");
        cluster.file().end(lease, Stage::Provisional);
        for _ in 0..3 {
            assert_eq!(given(&mut follower).await, "");
        }
        seal_and_resend(&cluster, lease, 4);
        assert_stops(&cluster, cluster.reader(saved(&follower)).await, lease).await;
    });
}

#[test]
fn a_running_reader_repeats_nothing_in_silence_after_a_lease_loses_its_end() {
    on_wide_cluster(async move |cluster| {
        let lease = add_open_lease(&cluster, WideFile::grant_exclusive);
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "y0 z0 w0 x0 x1");
        seal_and_resend(&cluster, lease, 3);
        assert_stops(&cluster, follower, lease).await;
    });
}

#[test]
fn incremental_scans_repeat_nothing_in_silence_after_a_lease_loses_its_end() {
    for kept in [4, 5] {
        on_wide_cluster(async move |cluster| {
            let lease = add_open_lease(&cluster, WideFile::grant_exclusive);
            let since = cluster.reader(Start::Beginning).await.cursor();
            let end = cluster.client.cursor_at_end("/file", &since).await.unwrap();
            let (from, to) = (Start::Cursor(since), Some(Stop::Cursor(end.clone())));
            let mut scan = cluster.open(ReadOptions { from, to, ..Default::default() }).await.unwrap();
            assert_eq!(given(&mut scan).await, "y0 z0 w0 x0 x1");

            seal_and_resend(&cluster, lease, kept);
            let mut scan = cluster.reader(Start::Cursor(end)).await;
            match kept {
                4 => assert_stops(&cluster, scan, lease).await,
                _ => assert_eq!(given(&mut scan).await, "v0 x2"),
            }
        });
    }
}

#[test]
fn a_cursor_gets_the_resend_of_a_lost_record_that_it_had_yet_to_give() {
    on_wide_cluster(async |cluster| {
        let lease = add_open_lease(&cluster, WideFile::grant_exclusive);
        let mut reader = cluster.reader(Start::Beginning).await;
        for _ in 0..4 {
            next(&mut reader).await.unwrap();
        }
        seal_and_resend(&cluster, lease, 4);
        assert_eq!(given(&mut cluster.reader(saved(&reader)).await).await, "v0 x1 x2");
    });
}

/// Each of the three reads one record from every lease while that is open.
#[test]
fn cursors_stay_short_over_many_leases() {
    on_wide_cluster(async |cluster| {
        let mut follower = cluster.follower(Start::Beginning).await;
        let (mut polled, mut scanned) = (follower.cursor(), follower.cursor());
        for nth in 0..200 {
            let lease = cluster.file().grant_exclusive();
            cluster.file().append(lease, &format!("x{nth}"));
            next(&mut follower).await.unwrap();
            let mut poller = cluster.reader(Start::Cursor(polled)).await;
            next(&mut poller).await.unwrap();
            polled = poller.cursor();
            scanned = cluster.client.cursor_at_end("/file", &scanned).await.unwrap();
            runtime::sleep(Duration::from_secs(10)).await;
            cluster.file().seal(lease);
        }
        for cursor in [follower.cursor(), polled, scanned] {
            assert!(cursor.to_string().len() < 120, "{cursor}");
        }
    });
}

/// The splits are made while a lease drains. It fails once they have its mark, and its writer's resend is below the mark
/// of its successor. The first copy is then read, and is kept, given up on or cut off.
fn read_splits_across_a_seal(kept: usize, is_given_up: bool) {
    on_wide_cluster(async move |cluster| {
        let lease = add_open_lease(&cluster, WideFile::grant);
        let (successor, first_sent) = {
            let mut file = cluster.file();
            (file.grant_early(), file.leases[lease].offset_of(4))
        };
        cluster.file().append(successor, "v0");
        cluster.file().resend(successor, "x1", first_sent);
        let resend = cluster.file().leases[successor].offset_of(1);
        let [_, second, last] = cluster.client.splits("/file", 1).await.unwrap().try_into().unwrap();
        assert_eq!(given(&mut cluster.client.read_split(&second).await.unwrap()).await, "x0 x1");

        {
            let mut file = cluster.file();
            if is_given_up {
                let Header { payload_bytes, payload_checksum, .. } = file.leases[lease].frames[4];
                file.leases[lease].frames[4] =
                    Header { kind: Kind::Void, payload_bytes, payload_checksum, ..Header::PAD };
            }
            file.leases[lease].committed = kept;
            file.seal_without_tail(lease);
        }
        let mut reader = cluster.client.read_split(&last).await.unwrap();
        assert_eq!(next(&mut reader).await.unwrap(), "v0");
        let is_lost = is_given_up || kept < 5;
        let expected = if is_lost { Err(Error::MayRepeat { offset: resend }) } else { Ok(None) };
        assert_eq!(reader.next().await.map(|record| record.as_ref().map(name)), expected);
    });
}

#[test]
fn a_job_of_splits_repeats_nothing_in_silence_after_a_lease_that_was_open_loses_a_record() {
    read_splits_across_a_seal(5, false);
    read_splits_across_a_seal(5, true);
}

#[test]
fn a_job_of_splits_repeats_nothing_in_silence_after_all_three_disks_lose_a_record() {
    read_splits_across_a_seal(4, false);
}

#[test]
fn a_scan_that_has_left_an_open_lease_repeats_nothing_in_silence_after_all_three_disks_lose_a_record() {
    on_wide_cluster(async |cluster| {
        let lease = add_open_lease(&cluster, WideFile::grant);
        let successor = cluster.file().grant_early();
        let first_sent = cluster.file().leases[lease].offset_of(4);
        cluster.file().append(successor, "v0");
        cluster.file().resend(successor, "x1", first_sent);
        let mut reader = cluster.reader(Start::Beginning).await;
        for expected in ["y0", "z0", "w0", "x0", "x1", "v0"] {
            assert_eq!(next(&mut reader).await.unwrap(), expected);
        }
        cluster.file().leases[lease].committed = 4;
        cluster.file().seal_without_tail(lease);
        let offset = cluster.file().leases[successor].offset_of(1);
        assert_eq!(next(&mut reader).await, Err(Error::MayRepeat { offset }));
    });
}

/// The verdict names only the trim, which is below all that the job has given.
#[test]
fn a_job_of_splits_notices_a_cut_though_the_resend_also_points_into_a_trim() {
    on_wide_cluster(async |cluster| {
        let trimmed = cluster.file().grant();
        let first_sent = cluster.file().append(trimmed, "u0");
        cluster.file().seal(trimmed);
        let lease = cluster.file().grant();
        {
            let mut file = cluster.file();
            file.start = file.leases[lease].chunks().start;
            file.resend(lease, "x0", first_sent);
        }
        let successor = cluster.file().grant_early();
        cluster.file().resend(successor, "x0", first_sent);
        let [first, last] = cluster.client.splits("/file", 1).await.unwrap().try_into().unwrap();
        assert_eq!(given(&mut cluster.client.read_split(&first).await.unwrap()).await, "x0");

        cluster.file().leases[lease].committed = 0;
        cluster.file().seal_without_tail(lease);
        let offset = cluster.file().leases[successor].offset_of(0);
        let mut reader = cluster.client.read_split(&last).await.unwrap();
        assert_eq!(next(&mut reader).await, Err(Error::MayRepeat { offset }));
    });
}

/// Grants a lease whose three records fill a chunk, which its primary has yet to report.
fn add_padded_chunk(cluster: &WideCluster, grant: fn(&mut WideFile) -> usize) -> usize {
    let mut file = cluster.file();
    file.report_lag = 2;
    let lease = grant(&mut file);
    ["y0", "x0", "x1"].into_iter().for_each(|record| _ = file.append(lease, record));
    lease
}

#[test]
fn a_reader_that_has_passed_a_pad_notices_a_cut_and_nothing_else() {
    for (grant, kept) in [WideFile::grant_exclusive, WideFile::grant]
        .into_iter()
        .flat_map(|grant| [0, 2, 3].map(|it| (grant, it)))
    {
        on_wide_cluster(async move |cluster| {
            let lease = add_padded_chunk(&cluster, grant);
            let mut follower = cluster.follower(Start::Beginning).await;
            let since = follower.cursor();
            assert_eq!(given(&mut follower).await, "y0 x0 x1");
            let mut idle = cluster.follower(saved(&follower)).await;
            assert_eq!(given(&mut idle).await, "");
            let scanned = Start::Cursor(cluster.client.cursor_at_end("/file", &since).await.unwrap());
            cluster.file().append(lease, "z0");
            let mut peeking = cluster.reader(saved(&follower)).await;
            assert_eq!(name(peeking.peek().await.unwrap().unwrap()), "z0");

            let (first_sent, offset) = {
                let mut file = cluster.file();
                file.end(lease, Stage::Provisional);
                (file.leases[lease].offset_of(0), file.leases[lease].offset_of(3))
            };
            cluster.file().leases[lease].frames.truncate(3);
            let successor = cluster.file().grant_exclusive();
            cluster.file().append(successor, "v0");
            let mut waiting = cluster.follower(saved(&idle)).await;
            assert_eq!(given(&mut waiting).await, "", "a second seal could still cut the pad");

            cluster.file().leases[lease].committed = kept;
            cluster.file().seal_without_tail(lease);
            cluster.file().resend(successor, "x1", first_sent);
            let mut readers = Vec::new();
            for from in [saved(&follower), saved(&idle), saved(&peeking), scanned] {
                readers.push(cluster.reader(from).await);
            }
            for mut reader in readers.into_iter().chain([follower, waiting]) {
                match kept {
                    3 => assert_eq!(given(&mut reader).await, "v0"),
                    _ => assert_eq!(next(&mut reader).await, Err(Error::MayRepeat { offset })),
                }
            }
        });
    }
}

#[test]
fn a_job_or_a_scan_that_has_left_an_open_lease_after_a_pad_notices_a_cut_and_nothing_else() {
    for kept in [2, 3] {
        on_wide_cluster(async move |cluster| {
            let lease = add_padded_chunk(&cluster, WideFile::grant);
            let successor = cluster.file().grant_early();
            let first_sent = cluster.file().leases[lease].offset_of(0);
            cluster.file().append(successor, "v0");
            cluster.file().resend(successor, "x1", first_sent);
            cluster.file().resend(successor, "x2", first_sent);
            let [_, last] = cluster.client.splits("/file", 1).await.unwrap().try_into().unwrap();
            let mut scan = cluster.reader(Start::Beginning).await;
            for expected in ["y0", "x0", "x1", "v0"] {
                assert_eq!(next(&mut scan).await.unwrap(), expected);
            }
            cluster.file().leases[lease].committed = kept;
            cluster.file().seal_without_tail(lease);

            let mut split = cluster.client.read_split(&last).await.unwrap();
            assert_eq!(next(&mut split).await.unwrap(), "v0");
            let offset = cluster.file().leases[successor].offset_of(1);
            let expected = if kept == 3 { Ok("x2".to_owned()) } else { Err(Error::MayRepeat { offset }) };
            assert_eq!(next(&mut scan).await, expected);
            assert_eq!(next(&mut split).await, expected);
        });
    }
}
