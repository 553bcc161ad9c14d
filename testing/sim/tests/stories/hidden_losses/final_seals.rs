//! What has been read never changes: late records stay out of their file, and a small cluster stays readable (S11, S13).

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;

use client::{AppendOptions, Client, Error, ReadOptions, Record, Start};
use protocol::frame::HEADER_BYTES;
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::amendments::{AmendmentKind, ListAmendments};
use protocol::messages::layout::Locate;
use protocol::messages::namespace::ListFiles;
use protocol::{ChunkIndex, Lease, Offset};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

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

fn with_three_servers() -> Story {
    Story::on(Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) }).damaging_disks()
}

/// After "ab", the last secondary stops, and the other two store "c", whose writer gives up.
async fn seal_with_no_third_disk(cluster: &Cluster, client: &Client) -> (Lease, [Rc<Node>; 3]) {
    let (lease, servers) = append(cluster, client, "ab").await;
    let options = AppendOptions { give_up_after: SECOND, ..Default::default() };
    let appender = client.appender_with(PATH, options).await.unwrap();
    servers[2].machine.pause();
    let sent = appender.append(vec![b'c'; FRAME_BYTES - HEADER_BYTES]).await.unwrap();
    sleep(SECOND / 20).await;
    servers[2].stop(Stop::PowerCut);
    sent.await.unwrap_err();
    sleep(30 * SECOND).await;
    (lease, servers)
}

async fn mark_of(client: &Client, lease: &Lease) -> Option<Offset> {
    let locate = Locate { file: lease.id.file, from: ChunkIndex(0), limit: 9 };
    client.call(&locate).await.unwrap().mark_of(lease.id.version)
}

#[test]
fn a_seal_that_can_get_no_third_copy_is_read_to_its_end_once_somebody_asks() {
    with_three_servers().tell(async |cluster, client| {
        let (lease, servers) = seal_with_no_third_disk(cluster, &client).await;
        assert_eq!(mark_of(&client, &lease).await, Some(Offset(2000)));
        sleep(2 * SECOND).await;
        assert_eq!(mark_of(&client, &lease).await, Some(Offset(3000)));
        assert_eq!(read(&client).await, ("abc".to_owned(), None));
        assert!(cluster.leaders_catalog().provisional(lease.id).is_some());
        servers[2].restart();
        expect_a_healthy_file(&client, "abc").await;
    });
}

#[test]
fn a_second_seal_that_cuts_what_a_raised_mark_let_readers_have_records_a_loss() {
    for is_read in [true, false] {
        with_three_servers().trusting_restarts().tell(async move |cluster, client| {
            let (lease, servers) = seal_with_no_third_disk(cluster, &client).await;
            while is_read && mark_of(&client, &lease).await != Some(Offset(3000)) {
                sleep(SECOND).await;
            }
            while_down(&servers[..2], || servers[..2].iter().for_each(|server| server.disks[0].1.wipe()));
            servers[2].restart();
            sleep(60 * SECOND).await;
            let (letters, error) = read(&client).await;
            assert_eq!((letters.as_str(), error.is_some()), ("ab", is_read), "{error:?}");
            expect_a_healthy_file_past_losses(&client, "ab").await;
        });
    }
}

#[test]
fn a_seal_that_a_reader_awaits_is_finalized_with_no_delay() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.finalize_delay = 600 * SECOND;
    Story::on(settings).tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        servers[0].stop(Stop::Crash);
        sleep(30 * SECOND).await;
        assert!(cluster.leaders_catalog().provisional(lease.id).is_some());
        mark_of(&client, &lease).await;
        sleep(SECOND).await;
        assert!(cluster.leaders_catalog().provisional(lease.id).is_none());
    });
}
