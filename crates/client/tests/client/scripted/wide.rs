//! Readers of wide files. Most tests here are traces of the model (`testing/model/src/wide`), and name the shortcut
//! that the trace breaks. Leases are a, b and c in the order of their grants, and x0 is writer x's first record.

use protocol::messages::housekeeping::Keep;
use tallyfs_client::{Config, Error, Offset, ReadOptions, Reader, RecordKind, Start, Stop};

use crate::scripted::fake_wide_file::{Stage, WideCluster, given, name, on_wide_cluster, saved, was_read};

async fn next(reader: &mut Reader) -> String {
    name(&reader.next().await.unwrap().unwrap())
}

async fn read(cluster: &WideCluster, from: Start) -> String {
    given(&mut cluster.reader(from).await).await
}

fn start_of(cluster: &WideCluster, lease: usize) -> Offset {
    cluster.file().leases[lease].offset_of(0)
}

#[test]
fn a_follower_reads_open_leases_side_by_side_and_finds_new_ones() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        cluster.file().append(b, "x0");
        assert_eq!(given(&mut follower).await, "x0");
        cluster.file().append(a, "y0");
        assert_eq!(given(&mut follower).await, "y0");

        // One of the new leases has been sealed by the time that the follower hears of it.
        let [c, d] = cluster.grant();
        cluster.file().append(c, "z0");
        cluster.file().seal(c);
        assert_eq!(given(&mut follower).await, "z0");
        cluster.file().append(d, "w0");
        assert_eq!(given(&mut follower).await, "w0");

        [a, b, d].into_iter().for_each(|lease| cluster.file().seal(lease));
        let e = cluster.file().grant_exclusive();
        cluster.file().append(e, "x1");
        assert_eq!(given(&mut follower).await, "x1");
    });
}

#[test]
fn a_silent_primary_holds_up_no_other_lease() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        cluster.file().leases[a].is_silent = true;
        cluster.file().append(a, "y0");
        cluster.file().append(b, "x0");
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "x0");

        cluster.file().seal(b);
        let [c] = cluster.grant();
        cluster.file().append(c, "x1");
        assert_eq!(given(&mut follower).await, "x1");
        cluster.file().seal(a);
        assert_eq!(given(&mut follower).await, "y0");
    });
}

#[test]
fn a_lease_with_a_backlog_does_not_starve_the_others() {
    on_wide_cluster(async |cluster| {
        let cluster = cluster.with_config(Config { reads_ahead: 1, ..Config::default() });
        let [a, b] = cluster.grant();
        (0..24).for_each(|n| _ = cluster.file().append(a, &format!("x{n}")));
        cluster.file().append(b, "y0");
        let all = given(&mut cluster.follower(Start::Beginning).await).await;
        assert!(all.contains("y0") && all.ends_with("x23"), "{all}");
    });
}

#[test]
fn the_leases_of_a_follower_share_one_watch_and_only_one_that_ends_is_located_again() {
    on_wide_cluster(async |cluster| {
        let leases: [_; 40] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "");
        assert!(cluster.file().watches_served < 2 * 60, "one long poll a second is enough");

        cluster.file().layouts_served = 0;
        cluster.file().seal(leases[7]);
        let [successor] = cluster.grant();
        cluster.file().append(successor, "x0");
        assert_eq!(given(&mut follower).await, "x0");
        assert_eq!(cluster.file().layouts_served, 2);
    });
}

/// `FollowWithoutWaiting`
#[test]
fn a_follower_begins_a_lease_only_after_those_that_precede_it() {
    on_wide_cluster(async |cluster| {
        let [a, _] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "");
        (0..20).for_each(|n| _ = cluster.file().append(a, &format!("x{n}")));
        cluster.file().seal(a);
        let [c] = cluster.grant();
        cluster.file().append(c, "x20");

        let in_order = Vec::from_iter((0..=20).map(|n| format!("x{n}"))).join(" ");
        assert_eq!(given(&mut follower).await, in_order);
        assert_eq!(given(&mut cluster.follower(Start::Beginning).await).await, in_order);
    });
}

/// `FollowPastASkippedLease`
#[test]
fn a_follower_passes_a_skipped_lease_only_for_those_that_overlap_it() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        cluster.file().end(a, Stage::Skipped);
        let [c] = cluster.grant();
        cluster.file().append(b, "y0");
        cluster.file().append(c, "x1");
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "y0");
        let mut resumed = cluster.follower(saved(&follower)).await;
        assert_eq!(given(&mut resumed).await, "");

        cluster.file().append(a, "x0");
        cluster.file().seal(a);
        assert_eq!(given(&mut follower).await, "x0 x1");
        assert_eq!(given(&mut resumed).await, "x0 x1");
    });
}

/// `OmitUnbegunLeasesFromTheCursor`
#[test]
fn a_cursor_has_a_position_in_a_lease_that_it_has_not_begun() {
    for follow in [true, false] {
        on_wide_cluster(async move |cluster| {
            let [a, b] = cluster.grant();
            cluster.file().append(b, "x0");
            let mut reader = cluster.open(ReadOptions { follow, ..Default::default() }).await.unwrap();
            assert_eq!(given(&mut reader).await, "x0");
            assert_eq!(reader.cursor().offset(), start_of(&cluster, a));

            cluster.file().append(a, "y0");
            cluster.file().append(b, "x1");
            assert_eq!(read(&cluster, saved(&reader)).await, "y0 x1");
        });
    }
}

/// `OmitProvisionalDeliveriesFromTheCursor`
#[test]
fn a_cursor_does_not_repeat_a_record_whose_first_copy_is_truncated() {
    on_wide_cluster(async |cluster| {
        let [_, b] = cluster.grant();
        let first_copy = cluster.file().store(b, "x0", None);
        cluster.file().end(b, Stage::Provisional);
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "");

        cluster.file().seal_without_tail(b);
        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", first_copy);
        cluster.file().append(c, "x1");
        assert_eq!(given(&mut cluster.follower(saved(&follower)).await).await, "x0 x1");
    });
}

#[test]
fn a_cursor_does_not_trust_a_provisional_copy_that_was_before_its_start_in_a_higher_lease() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let first_copy = cluster.file().store(b, "x0", None);
        cluster.file().end(b, Stage::Provisional);
        let mut follower = cluster.follower(Start::End).await;
        cluster.file().append(a, "y0");
        assert_eq!(next(&mut follower).await, "y0");

        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", first_copy);
        let mut resumed = cluster.follower(saved(&follower)).await;
        assert_eq!(given(&mut resumed).await, "");
        cluster.file().seal_without_tail(b);
        assert_eq!(given(&mut resumed).await, "x0");
    });
}

#[test]
fn a_reader_goes_on_past_an_empty_lease_that_is_forgotten_while_it_reads() {
    on_wide_cluster(async |cluster| {
        let exclusive = cluster.file().grant_exclusive();
        (0..22).for_each(|n| _ = cluster.file().append(exclusive, &format!("x{n}")));
        cluster.file().store(exclusive, "x22", None);
        cluster.file().end(exclusive, Stage::Provisional);
        let [a, b] = cluster.grant();
        cluster.file().append(b, "y0");
        let cluster = cluster.with_config(Config { read_bytes: 148, reads_ahead: 1, ..Config::default() });
        let from = Start::Offset(cluster.file().leases[exclusive].offset_of(21));
        let mut reader =
            cluster.open(ReadOptions { from, allow_repeats: true, ..Default::default() }).await.unwrap();
        assert_eq!(next(&mut reader).await, "x21");

        // The second seal has the reader locate the file again.
        cluster.file().seal_without_tail(exclusive);
        cluster.file().seal(a);
        assert_eq!(given(&mut reader).await, "y0");
    });
}

#[test]
fn a_cursor_forgets_each_lease_that_is_finished() {
    on_wide_cluster(async |cluster| {
        let leases: [_; 8] = cluster.grant();
        let mut reader = cluster.reader(Start::Beginning).await;
        given(&mut reader).await;
        leases[..7].iter().for_each(|lease| cluster.file().seal(*lease));
        let mut resumed = cluster.reader(saved(&reader)).await;
        given(&mut resumed).await;
        assert_eq!(resumed.cursor().offset(), start_of(&cluster, leases[7]));
        assert!(resumed.cursor().to_string().len() < reader.cursor().to_string().len() / 2);
    });
}

/// `ListOnlyOpenLeases`
#[test]
fn a_bounded_read_does_not_end_while_a_lease_is_skipped() {
    on_wide_cluster(async |cluster| {
        let [a, b, c] = cluster.grant();
        cluster.file().append(a, "y0");
        cluster.file().end(b, Stage::Skipped);
        cluster.file().append(c, "z0");
        let mut reader = cluster.reader(Start::Beginning).await;
        assert_eq!(next(&mut reader).await, "y0");
        assert_eq!(reader.next().await, Err(Error::Unsealed { offset: start_of(&cluster, b) }));

        cluster.file().append(b, "x0");
        cluster.file().seal(b);
        assert_eq!(given(&mut reader).await, "x0 z0");
    });
}

/// `ReadLeasesSealedSinceTheList`
#[test]
fn a_bounded_read_reads_no_lease_that_was_granted_after_it_began() {
    for is_exclusive in [true, false] {
        on_wide_cluster(async move |cluster| {
            let [a, b] = cluster.grant();
            cluster.file().append(a, "x0");
            cluster.file().append(b, "y0");
            let mut reader = cluster.reader(Start::Beginning).await;
            assert_eq!([next(&mut reader).await, next(&mut reader).await], ["x0", "y0"]);

            (1..20).for_each(|n| _ = cluster.file().append(a, &format!("x{n}")));
            [a, b].into_iter().for_each(|lease| cluster.file().seal(lease));
            let c = if is_exclusive { cluster.file().grant_exclusive() } else { cluster.file().grant() };
            cluster.file().append(c, "x20");
            cluster.file().seal(c);
            assert_eq!(given(&mut reader).await, "");
            let rest = Vec::from_iter((1..=20).map(|n| format!("x{n}"))).join(" ");
            assert_eq!(given(&mut cluster.follower(saved(&reader)).await).await, rest);
        });
    }
}

#[test]
fn a_read_from_one_cursor_to_another_gives_what_lies_between() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        let (mut cursors, records) = (vec![follower.cursor()], ["x0", "y0", "x1", "y1"]);
        for (lease, record) in [b, a, b, a].into_iter().zip(records) {
            cluster.file().append(lease, record);
            assert_eq!(next(&mut follower).await, record);
            cursors.push(follower.cursor());
        }
        for (first, last, follow) in [(0, 1, false), (1, 2, false), (2, 3, true), (3, 4, true), (3, 1, true)]
        {
            let (from, to) = (Start::Cursor(cursors[first].clone()), Stop::Cursor(cursors[last].clone()));
            let options = ReadOptions { from, to: Some(to), follow, ..Default::default() };
            let mut reader = cluster.open(options).await.unwrap();
            assert_eq!(given(&mut reader).await, records[first..last.max(first)].join(" "));
            assert_eq!(reader.next().await, Ok(None));
        }
    });
}

/// `LookBackThroughEveryLease`
#[test]
fn a_look_back_reads_only_the_leases_that_precede_its_own() {
    on_wide_cluster(async |cluster| {
        let [a, other] = cluster.grant();
        cluster.file().append(a, "z0");
        cluster.file().append(other, "w0");
        let end = saved(&cluster.reader(Start::End).await);
        cluster.file().seal(a);
        let [b, c] = cluster.grant();
        cluster.file().leases[b].is_silent = true;
        let bound = start_of(&cluster, a);
        cluster.file().resend(b, "y0", bound);
        cluster.file().resend(c, "x0", bound);

        let mut follower = cluster.follower(end).await;
        assert_eq!(given(&mut follower).await, "x0");
        assert!(was_read(&cluster, a) && !was_read(&cluster, other));
        cluster.file().seal(b);
        assert_eq!(given(&mut follower).await, "y0");
    });
}

/// `RememberOneCoveredOffset`
#[test]
fn a_look_back_covers_no_lease_that_it_left_out() {
    on_wide_cluster(async |cluster| {
        let [a] = cluster.grant();
        let bound = cluster.file().append(a, "x0");
        cluster.file().append(a, "y0");
        cluster.file().seal(a);
        // y moves to b and then d, and x to c. Its look-back finds y in a, and leaves b out.
        let [b, c] = cluster.grant();
        cluster.file().resend(b, "y0", bound);
        let y1 = cluster.file().append(b, "y1");
        let mut first = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut first).await, "x0 y0 y1");

        let mut resumed = cluster.follower(saved(&first)).await;
        cluster.file().resend(c, "x0", bound);
        assert_eq!(given(&mut resumed).await, "");
        cluster.file().seal(b);
        let [d] = cluster.grant();
        cluster.file().resend(d, "y1", y1);
        cluster.file().append(d, "y2");
        assert_eq!(given(&mut resumed).await, "y2");
    });
}

#[test]
fn a_look_back_finds_a_copy_below_an_overlapping_lease_with_or_without_repeats_allowed() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let bound = cluster.file().append(a, "x0");
        (0..20).for_each(|n| _ = cluster.file().append(b, &format!("y{n}")));
        cluster.file().seal(a);
        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", bound);
        cluster.file().append(c, "x1");

        let from = Start::Seek(start_of(&cluster, c));
        assert_eq!(read(&cluster, from.clone()).await, "x1");
        let options = ReadOptions { from, frames: true, allow_repeats: true, ..Default::default() };
        let mut raw = cluster.open(options).await.unwrap();
        assert_eq!(raw.next().await.unwrap().unwrap().kind, RecordKind::Duplicate);
    });
}

/// `JudgeOverlapByTheLeasesOwnList` and `ForgetOverlapWithTrimmedLeases`
#[test]
fn a_bare_offset_is_refused_in_a_concurrent_lease() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let [y0, x0] = [(a, "y0"), (b, "x0")].map(|(lease, record)| cluster.file().append(lease, record));
        [a, b].into_iter().for_each(|lease| cluster.file().seal(lease));
        let c = cluster.file().grant_exclusive();
        let x1 = cluster.file().append(c, "x1");

        let expect_refusal = async |offset| {
            let refused = Some(Error::AmbiguousOffset { offset });
            let from = ReadOptions { from: Start::Offset(offset), ..Default::default() };
            assert_eq!(cluster.open(from).await.err(), refused);
            let to = ReadOptions { to: Some(Stop::Offset(offset)), ..Default::default() };
            assert_eq!(cluster.open(to).await.err(), refused);
            assert_eq!(cluster.client.trim("/file", &Stop::Offset(offset)).await.err(), refused);
        };
        expect_refusal(y0 + 1).await;
        expect_refusal(x0).await;
        assert_eq!(read(&cluster, Start::Seek(y0 + 1)).await, "x0 x1");
        assert_eq!(read(&cluster, Start::Offset(y0)).await, "y0 x0 x1");
        assert_eq!(read(&cluster, Start::Offset(x1)).await, "x1");

        let after_a = cluster.file().leases[a].chunks().end;
        cluster.file().start = after_a;
        expect_refusal(x0 + 1).await;
        assert_eq!(read(&cluster, Start::Offset(x0)).await, "x0 x1");
    });
}

/// `PassAnOpenLeaseInOffsetOrder` and `ResumeAnyOffsetInOffsetOrder`
#[test]
fn a_follower_in_offset_order_passes_no_unsealed_lease() {
    on_wide_cluster(async |cluster| {
        let in_order = |from| ReadOptions { from, follow: true, offset_order: true, ..Default::default() };
        let [a, b] = cluster.grant();
        let x0 = cluster.file().append(b, "x0");
        let y0 = cluster.file().append(a, "y0");
        let mut follower = cluster.open(in_order(Start::Beginning)).await.unwrap();
        assert_eq!(given(&mut follower).await, "y0");
        assert!(cluster.open(in_order(Start::Offset(x0 + 1))).await.is_err());

        let mut resumed = cluster.open(in_order(Start::Seek(y0 + 1))).await.unwrap();
        cluster.file().append(a, "y1");
        cluster.file().seal(a);
        assert_eq!(given(&mut follower).await, "y1 x0");
        assert_eq!(given(&mut resumed).await, "y1 x0");
    });
}

/// `TrimToTheHighestPosition` and `CheckOnlyTheHighestPositionForATrim`
#[test]
fn a_trim_goes_by_a_cursors_lowest_position() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        cluster.file().append(b, "x0");
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(next(&mut follower).await, "x0");
        let y0 = cluster.file().append(a, "y0");
        let trim = cluster.client.prepare_trim("/file", &Stop::Cursor(follower.cursor())).await.unwrap();
        assert_eq!(trim.keep, Keep::From(y0));

        cluster.file().seal(a);
        let after_a = cluster.file().leases[a].chunks().end;
        cluster.file().start = after_a;
        let trimmed = Err(Error::Trimmed { start: start_of(&cluster, b) });
        assert_eq!(cluster.reader(saved(&follower)).await.next().await, trimmed);
        assert_eq!(cluster.follower(saved(&follower)).await.next().await, trimmed);
    });
}

#[test]
fn a_follower_is_told_of_a_trim_that_took_a_lease_before_it_had_heard_of_it() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "");
        // The follower's scans of a and b have their last bytes in flight, so they won't meet the trim.
        for (lease, writer) in [(a, 'x'), (b, 'y')] {
            (0..24).for_each(|n| _ = cluster.file().append(lease, &format!("{writer}{n}")));
        }
        while next(&mut follower).await != "x20" {}
        runtime::sleep(crate::scripted::SECOND).await;

        let [missed, kept] = cluster.grant();
        cluster.file().append(missed, "z0");
        cluster.file().append(kept, "w0");
        [a, b, missed].into_iter().for_each(|lease| cluster.file().seal(lease));
        let start = cluster.file().leases[kept].chunks().start;
        cluster.file().start = start;
        let error = loop {
            runtime::sleep(crate::scripted::SECOND).await;
            match runtime::timeout(60 * crate::scripted::SECOND, follower.next())
                .await
                .expect("z0 was missed")
            {
                Ok(record) => assert_ne!(name(&record.unwrap()), "w0", "z0 was missed"),
                Err(error) => break error,
            }
        };
        assert_eq!(error, Error::Trimmed { start: start_of(&cluster, kept) });
    });
}

#[test]
fn the_end_and_the_last_records_leave_out_nothing_that_a_lower_lease_takes_later() {
    on_wide_cluster(async |cluster| {
        let [a, skipped, b, _] = cluster.grant();
        (0..4).for_each(|n| _ = cluster.file().append(a, &format!("y{n}")));
        cluster.file().append(b, "x0");
        cluster.file().end(skipped, Stage::Skipped);
        let mut from_end = cluster.follower(Start::End).await;
        cluster.file().seal(skipped);
        let mut from_last = cluster.follower(Start::Last(5)).await;
        assert_eq!(read_last(&cluster, 3).await, Err(Error::AmbiguousLast));
        let mut given_first = Vec::from_iter(given(&mut from_last).await.split(' ').map(str::to_owned));
        given_first.sort();
        assert_eq!(given_first, ["x0", "y0", "y1", "y2", "y3"]);

        let mut bounded = cluster.reader(Start::Last(9)).await;
        cluster.file().append(a, "y4");
        assert_eq!(given(&mut bounded).await, "y0 y1 y2 y3 x0");
        assert_eq!(given(&mut from_end).await, "y4");
        assert_eq!(given(&mut from_last).await, "y4");
        assert_eq!(read(&cluster, saved(&bounded)).await, "y4");
    });
}

/// The last two records were in one lease. With one of them cut, the other is from one of two leases that overlap.
#[test]
fn the_last_records_are_refused_if_a_cut_makes_them_unknown() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        cluster.file().append(a, "y0");
        cluster.file().append(b, "x0");
        [a, b].into_iter().for_each(|lease| cluster.file().seal(lease));
        let c = cluster.file().grant();
        cluster.file().append(c, "z0");
        cluster.file().store(c, "z1", None);
        cluster.file().end(c, Stage::Provisional);
        let cutting = async {
            runtime::sleep(100 * super::SECOND).await;
            cluster.file().seal_without_tail(c);
        };
        let opening = cluster.open(ReadOptions { from: Start::Last(2), follow: true, ..Default::default() });
        assert_eq!(tokio::join!(biased; opening, cutting).0.err(), Some(Error::AmbiguousLast));
    });
}

async fn read_last(cluster: &WideCluster, count: u64) -> Result<String, Error> {
    let mut reader = cluster.open(ReadOptions { from: Start::Last(count), ..Default::default() }).await?;
    Ok(given(&mut reader).await)
}

#[test]
fn the_last_records_are_given_if_they_are_known_to_be_the_newest_and_refused_if_not() {
    on_wide_cluster(async |cluster| {
        let expect = async |answers: &[Option<&str>]| {
            for (count, answer) in (1..).zip(answers) {
                let answer = answer.map(str::to_owned).ok_or(Error::AmbiguousLast);
                assert_eq!(read_last(&cluster, count).await, answer, "the last {count}");
            }
        };
        // Leases that have taken nothing don't count.
        let [a, empty, b, c] = cluster.grant();
        cluster.file().seal(empty);
        cluster.file().append(b, "x0");
        cluster.file().append(b, "x1");
        expect(&[Some("x1"), Some("x0 x1")]).await;
        cluster.file().append(a, "y0");
        expect(&[None, None, Some("y0 x0 x1")]).await;

        // Lease d follows b, but a is still open.
        cluster.file().seal(b);
        let [d] = cluster.grant();
        cluster.file().append(d, "x2");
        expect(&[None, None, None, Some("y0 x0 x1 x2")]).await;

        // Leases e and f follow them all.
        [a, c, d].into_iter().for_each(|lease| cluster.file().seal(lease));
        let [e, f] = cluster.grant();
        cluster.file().append(e, "x3");
        cluster.file().append(e, "x4");
        expect(&[Some("x4"), Some("x3 x4"), None]).await;
        cluster.file().append(f, "y1");
        expect(&[None, None, Some("x3 x4 y1"), None]).await;

        [e, f].into_iter().for_each(|lease| cluster.file().seal(lease));
        let exclusive = cluster.file().grant_exclusive();
        cluster.file().append(exclusive, "x5");
        expect(&[Some("x5"), None, None, Some("x3 x4 y1 x5")]).await;
    });
}

async fn read_splits(cluster: &WideCluster, target_bytes: u64, meanwhile: impl FnOnce()) -> Vec<String> {
    let (splits, mut parts) = (cluster.client.splits("/file", target_bytes).await.unwrap(), Vec::new());
    meanwhile();
    for split in splits {
        parts.push(given(&mut cluster.client.read_split(&split).await.unwrap()).await);
    }
    parts
}

#[test]
fn splits_read_each_open_lease_to_its_mark() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let bound = cluster.file().append(a, "x0");
        let y0 = cluster.file().append(b, "y0");
        cluster.file().seal(a);
        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", bound);
        let x1 = cluster.file().append(c, "x1");
        let meanwhile = || _ = cluster.file().append(b, "y1");
        assert_eq!(read_splits(&cluster, u64::MAX, meanwhile).await, ["x0 y0", "x1"]);

        assert_eq!(name(&cluster.client.read_at("/file", y0).await.unwrap()), "y0");
        assert_eq!(name(&cluster.client.read_at("/file", x1).await.unwrap()), "x1");
        let offset = cluster.file().leases[b].offset_of(9);
        assert_eq!(cluster.client.read_at("/file", offset).await, Err(Error::NoRecord { offset }));
    });
}

/// `SplitAfterAnUndecidedSeal`
#[test]
fn no_split_begins_above_a_skipped_lease_and_none_has_what_a_second_seal_cuts() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        let bound = cluster.file().store(a, "x0", None);
        cluster.file().append(b, "y0");
        cluster.file().end(a, Stage::Skipped);
        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", bound);
        assert!(matches!(cluster.client.splits("/file", 1).await, Err(Error::Unsealed { .. })));

        cluster.file().end(a, Stage::Provisional);
        assert_eq!(read_splits(&cluster, 1, || cluster.file().seal_without_tail(a)).await, ["", "y0", "x0"]);
    });
}
