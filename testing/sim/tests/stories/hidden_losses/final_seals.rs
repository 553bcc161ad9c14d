//! What has been read never changes: late records stay out of their file (S11).

use std::collections::BTreeMap;
use std::path::PathBuf;

use client::{AppendOptions, Client, Error, Gap, OnGap, ReadOptions, Record, Start};
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::amendments::{AmendmentKind, ListAmendments};
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use protocol::messages::namespace::ListFiles;
use protocol::messages::width::{Bucket, WidthLimits};
use protocol::{Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::Cluster;

use super::reopened_seals::{drain, following, lose_acknowledged};
use super::story::*;

/// Does what each alarm for a late replica says, and gives the letters that it copied.
pub async fn copy_late_records(cluster: &Cluster, client: &Client) -> String {
    let mut letters = BTreeMap::new();
    loop {
        let alarms = client.call(&Status).await.unwrap().alarms;
        let Some(alarm) = alarms.iter().find(|alarm| alarm.contains("`tallyfs inspect ")) else {
            return letters.into_values().collect();
        };
        let server = cluster.servers.iter().find(|it| alarm.contains(&format!("of {} ", it.addr))).unwrap();
        let command = Vec::from_iter(alarm.split('`').nth(1).unwrap().split(' '));
        let ["tallyfs", "inspect", path, "--records-from", from, "|", "tallyfs", "append", ..] = command[..]
        else {
            panic!("{alarm}")
        };
        let (path, from) = (PathBuf::from(path), from.parse().unwrap());
        let copying = async move {
            let mut records = Vec::new();
            let visit = |position: u32, header: &_, payload: &[u8]| {
                records.extend(
                    Record::all_in_frame(Offset(position.into()), *header, payload.to_vec().into()).unwrap(),
                )
            };
            let replica = store::inspect_frames_from(&path, from, visit).await.unwrap();
            runtime::disk::remove(&path).await.unwrap();
            (replica.handle, records)
        };
        let (handle, records) = server.machine.run(copying).await;
        letters.extend(records.iter().map(|it| ((handle, it.offset), char::from(it.data[0]))));
        sleep(5 * SECOND).await;
    }
}

/// Whether `fsck` is told that the file's seal lacks records.
async fn has_short_seal(client: &Client) -> bool {
    let node = client.stat(PATH).await.unwrap().id;
    let list = ListFiles { path: PATH.parse().unwrap(), node, from: node };
    client.call(&list).await.unwrap().short_seals.contains_key(&node)
}

/// Expects the file to keep just what it had, and an alarm until the `late` letters have been copied from quarantine. Readers
/// stop for good if a loss `is_proved`.
pub async fn expect_late_records(
    cluster: &Cluster,
    client: &Client,
    kept: &str,
    late: &str,
    is_proved: bool,
) {
    sleep(60 * SECOND).await;
    assert!(!client.call(&Status).await.unwrap().healthy && has_short_seal(client).await);
    assert_eq!(copy_late_records(cluster, client).await, late);
    let status = client.call(&Status).await.unwrap();
    assert!(status.healthy && (status.late_replicas, status.under_replicated) == (0, 0), "{status:?}");
    assert!(!has_short_seal(client).await);

    assert_eq!(read_past_losses(client).await, (kept.to_owned(), None));
    for number_order in [false, true] {
        let (letters, error) =
            read_with(client, ReadOptions { number_order, ..ReadOptions::default() }).await;
        let is_told = matches!(error, Some(Error::Lost { .. } | Error::Leapt { .. }));
        assert!(if is_proved { is_told } else { letters == kept && error.is_none() }, "{letters} {error:?}");
    }
    let file = client.stat(PATH).await.unwrap().id;
    let amendments = client.call(&ListAmendments { file, added: Added }).await.unwrap();
    assert!(!amendments.iter().any(|it| matches!(it.kind, AmendmentKind::Reopened { .. })), "{amendments:?}");
}

/// No tag shows that "c" was committed, and that of "d" does.
#[test]
fn late_records_raise_the_alarm_even_if_a_trim_has_passed_their_seal() {
    for lost in ["c", "cd"] {
        usual().tell_twins(async move |cluster, client| {
            let (late, _) = lose_acknowledged(cluster, &client, lost).await;
            client.trim(PATH, &client::Stop::Offset(Offset(CHUNK_BYTES.into()))).await.unwrap();
            late.mount().await;
            expect_late_records(cluster, &client, "", lost, false).await;
        });
    }
}

#[test]
fn a_snapshot_a_cursor_and_a_bare_offset_see_the_same_file_after_a_late_disk_returns() {
    usual().trusting_restarts().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "c").await;
        append(cluster, &client, "z").await;
        client.create_snapshot(PATH, "before").await.unwrap();
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        late.mount().await;
        assert_eq!(drain(&mut follower).await, (String::new(), None));
        expect_late_records(cluster, &client, "abz", "c", false).await;
        assert_eq!(read(&client.at_snapshot("before")).await, ("abz".to_owned(), None));
        let from = Start::Offset(Offset(2000));
        assert_eq!(
            read_with(&client, ReadOptions { from, ..Default::default() }).await,
            ("z".to_owned(), None)
        );
    });
}

#[test]
fn a_proved_loss_stops_every_reader_that_had_passed_it_until_gaps_are_allowed() {
    usual().trusting_restarts().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "cdefghi").await;
        let (next, _) = append(cluster, &client, "z").await;
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        let (cursor, splits) = (Start::Cursor(follower.cursor()), client.splits(PATH, 1).await.unwrap());
        late.mount().await;

        let lost = Offset(2000)..cluster.chunk_size().start_of(next.first);
        let stop = Some(Error::Lost { from: lost.start, to: lost.end });
        assert_eq!(drain(&mut follower).await, (String::new(), stop.clone()));
        for split in &splits {
            let (_, error) = drain(&mut client.read_split(split).await.unwrap()).await;
            assert!(matches!(error, Some(Error::Lost { .. })), "{error:?}");
        }
        let within = Start::Offset(Offset(CHUNK_BYTES.into()));
        for (from, before, all) in [(cursor, "", ""), (Start::Beginning, "ab", "abz"), (within, "", "z")] {
            let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
            assert_eq!(read_with(&client, options.clone()).await, (before.to_owned(), stop.clone()));
            let (named, gaps) = std::sync::mpsc::channel();
            let on_gap = OnGap::new(move |gap| named.send(gap.clone()).unwrap());
            let options = ReadOptions { allow_gaps: true, on_gap, ..options };
            assert_eq!(read_with(&client, options).await, (all.to_owned(), None));
            assert_eq!(Vec::from_iter(gaps.try_iter()), [Gap::Lost(lost.clone())]);
        }
    });
}

#[test]
fn a_read_by_number_that_crosses_a_seal_which_has_proved_short_is_told_though_it_ends_before_the_leap() {
    usual().trusting_restarts().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "cdefghi").await;
        append(cluster, &client, "yz").await;
        sleep(10 * SECOND).await;
        let y = RecordNumber(client.numbers(PATH).await.unwrap().end.0 - 2);
        let between = |from, to| ReadOptions {
            from: Start::Number(from),
            to: Some(client::Stop::Number(to)),
            ..ReadOptions::default()
        };
        let crossing = between(RecordNumber(0), y + 1);
        assert_eq!(read_with(&client, crossing.clone()).await, ("aby".to_owned(), None));
        late.mount().await;
        sleep(60 * SECOND).await;

        let refused = client.reader(PATH, crossing.clone()).await;
        assert!(matches!(refused, Err(Error::Lost { from: Offset(2000), .. })), "{refused:?}");
        let lenient = ReadOptions { allow_gaps: true, ..crossing };
        for (options, letters) in
            [(lenient, "aby"), (between(RecordNumber(0), RecordNumber(1)), "a"), (between(y, y + 1), "y")]
        {
            assert_eq!(read_with(&client, options).await, (letters.to_owned(), None));
        }
    });
}

#[test]
fn a_reader_that_a_trim_has_overtaken_names_the_range_if_it_allows_gaps() {
    usual().tell(async |cluster, client| {
        append(cluster, &client, "abcdef").await;
        sleep(30 * SECOND).await;
        let start = Offset(CHUNK_BYTES.into());
        client.trim(PATH, &client::Stop::Seek(start)).await.unwrap();
        let by_number =
            (Start::Number(RecordNumber(1)), Gap::TrimmedNumbers(RecordNumber(1)..RecordNumber(4)));
        for (from, gap) in [(Start::Seek(Offset(0)), Gap::Trimmed(Offset(0)..start)), by_number] {
            let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
            assert_eq!(read_with(&client, options.clone()).await, (String::new(), Some(gap.clone().into())));
            let (named, gaps) = std::sync::mpsc::channel();
            let on_gap = OnGap::new(move |gap| named.send(gap.clone()).unwrap());
            let options = ReadOptions { allow_gaps: true, on_gap, ..options };
            assert_eq!(read_with(&client, options).await, ("ef".to_owned(), None));
            assert_eq!(Vec::from_iter(gaps.try_iter()), [gap]);
        }
    });
}

/// The lower of two leases loses its only record, which may have been the newest.
#[test]
fn a_read_of_a_wide_files_last_records_is_told_of_a_loss_at_a_lower_offset() {
    usual().tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let mut offsets = Vec::new();
        for bucket in [Bucket::all().next(), Bucket::all().last()] {
            let appender =
                client.appender_with(PATH, AppendOptions { bucket, ..Default::default() }).await.unwrap();
            offsets.push(appender.append(vec![b'a'; 950]).await.unwrap().await.unwrap());
        }
        let catalog = cluster.leaders_catalog();
        let [lower, higher] = Vec::from_iter(catalog.leases().map(|it| it.lease.clone())).try_into().unwrap();
        offsets.sort();
        assert_eq!(offsets, [lower.first, higher.first].map(|it| cluster.chunk_size().start_of(it)));
        let servers = cluster.replicas(&lower);
        while_down(&servers, || servers.iter().for_each(|it| rot(it, lower.id.handle(lower.first), 0)));
        sleep(60 * SECOND).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        sleep(60 * SECOND).await;
        let last = ReadOptions { from: Start::Last(1), number_order: true, ..Default::default() };
        let outcome = client.reader(PATH, last).await.map(drop);
        assert!(matches!(outcome, Err(Error::Lost { from: Offset(0), .. })), "{outcome:?}");
    });
}
