//! Reads that meet where a second seal cuts a record, which no reader has been given (S13, S16).

use client::{AppendOptions, Client, Cursor, Error, ReadOptions, Start};
use protocol::Offset;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

use crate::hidden_losses::story::*;

fn at_each_level(story: impl AsyncFnOnce(&std::rc::Rc<Cluster>, Client) + Clone + 'static) {
    for level in [Level(2), Level::NEWEST] {
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.cluster.level = level.into();
        Story::on(settings).damaging_disks().tell(story.clone());
    }
}

/// Follows "ab", has "c" sealed from one disk that nobody can copy, runs `meanwhile`, and wipes that disk. This gives the offset
/// of the cut "c", and the cursor that the follower had before the cut.
async fn cut_a_record(
    cluster: &Cluster,
    client: &Client,
    meanwhile: impl Future<Output = ()>,
) -> (Offset, Cursor) {
    let (_, [primary, secondaries @ ..]) = append(cluster, client, "a").await;
    let patient = AppendOptions { give_up_after: 300 * SECOND, ..Default::default() };
    let appender = client.appender_with(PATH, patient).await.unwrap();
    cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
    let mut follower = client.reader(PATH, ReadOptions { follow: true, ..Default::default() }).await.unwrap();
    for letter in *b"ab" {
        assert_eq!(follower.next().await.unwrap().unwrap().data[0], letter);
    }
    secondaries.iter().for_each(|node| node.machine.pause());
    let writing = async { cluster.append(&appender, "c".into()).await.unwrap().await.unwrap() };
    let reading = async {
        sleep(SECOND / 10).await;
        cluster
            .servers
            .iter()
            .for_each(|it| cluster.world.network().raise_firewall(&it.machine, &primary.machine));
        secondaries.iter().for_each(|node| node.stop(Stop::PowerCut));
        assert!(runtime::timeout(5 * SECOND, follower.next()).await.is_err(), "it got what may be cut");
        let cut = follower.cursor().offset();
        assert_eq!(client.read_at(PATH, cut).await.unwrap().data, "c");
        meanwhile.await;
        while_down(std::slice::from_ref(&primary), || primary.disks[0].1.wipe());
        cluster.world.network().heal();
        secondaries.iter().for_each(|node| node.restart());
        (cut, follower.cursor())
    };
    let (resent, (cut, cursor)) = tokio::join!(writing, reading);
    sleep(60 * SECOND).await;
    assert_eq!(follower.next().await.unwrap().unwrap().offset, resent);
    assert!(cut < resent);
    (cut, cursor)
}

fn up_to(cursor: Cursor) -> ReadOptions {
    ReadOptions { to: Some(client::Stop::Cursor(cursor)), ..ReadOptions::default() }
}

#[test]
fn reads_that_meet_at_a_cursor_or_an_offset_give_a_cut_record_once_and_no_error() {
    at_each_level(async |cluster, client| {
        let (cut, cursor) = cut_a_record(cluster, &client, async {}).await;
        assert_eq!(read_with(&client, up_to(cursor.clone())).await, ("ab".to_owned(), None));
        for from in [Start::Cursor(cursor), Start::Offset(cut), Start::Offset(cut + 1)] {
            let options = ReadOptions { from, ..ReadOptions::default() };
            assert_eq!(read_with(&client, options).await, ("c".to_owned(), None));
        }
    });
}

#[test]
fn a_read_up_to_a_cursor_from_before_a_fault_waits_for_no_seal() {
    usual().tell(async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "ab").await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        while reader.next().await.unwrap().is_some() {}
        cluster.servers.iter().filter(|it| it.addr != primary.addr).for_each(|it| it.stop(Stop::PowerCut));
        sleep(10 * SECOND).await;
        assert_eq!(read_with(&client, up_to(reader.cursor())).await, ("ab".to_owned(), None));
        cluster.servers.iter().filter(|it| it.addr != primary.addr).for_each(|it| it.restart());
    });
}

#[test]
fn a_read_up_to_a_cursor_gives_no_record_that_may_yet_be_cut() {
    at_each_level(async |cluster, client| {
        let meanwhile = async {
            let at_end = ReadOptions { from: Start::End, ..ReadOptions::default() };
            let cursor = client.reader(PATH, at_end).await.unwrap().cursor();
            let (letters, error) =
                read_with(&client, ReadOptions { give_up_after: SECOND, ..up_to(cursor) }).await;
            assert!(
                "ab".starts_with(&letters) && matches!(error, Some(Error::Unfinalized { .. })),
                "{letters} {error:?}"
            );
        };
        cut_a_record(cluster, &client, meanwhile).await;
    });
}
