//! Reads that meet where a second seal has cut a record that was read (S13, S16).

use client::{AppendOptions, Client, Cursor, Error, ReadOptions, Start};
use protocol::Offset;
use runtime::sleep;
use tallyfs_sim::{Cluster, Stop};

use crate::hidden_losses::story::*;

/// Reads "abc" under a seal from one disk, runs `meanwhile`, and wipes that disk. This gives the offsets of the cut "c" and
/// of its resend, and the cursor of the reader.
async fn cut_a_read_record(
    cluster: &Cluster,
    client: &Client,
    meanwhile: impl Future<Output = ()>,
) -> (Offset, Offset, Cursor) {
    let (_, [primary, secondaries @ ..]) = append(cluster, client, "a").await;
    let others = Vec::from_iter(cluster.servers.iter().filter(|it| it.addr != primary.addr).cloned());
    let patient = AppendOptions { give_up_after: 300 * SECOND, ..Default::default() };
    let appender = client.appender_with(PATH, patient).await.unwrap();
    cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
    secondaries.iter().for_each(|node| node.machine.pause());
    let writing = async { cluster.append(&appender, "c".into()).await.unwrap().await.unwrap() };
    let reading = async {
        sleep(SECOND / 10).await;
        others.iter().for_each(|node| node.stop(Stop::PowerCut));
        sleep(5 * SECOND).await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        let mut last = None;
        for _ in 0..3 {
            last = reader.next().await.unwrap();
        }
        meanwhile.await;
        while_down(std::slice::from_ref(&primary), || primary.disks[0].1.wipe());
        others.iter().for_each(|node| node.restart());
        (last.unwrap().offset, reader.cursor())
    };
    let (resent, (last, cursor)) = tokio::join!(writing, reading);
    assert!(last < resent);
    sleep(60 * SECOND).await;
    (last, resent, cursor)
}

fn up_to(cursor: Cursor) -> ReadOptions {
    ReadOptions { to: Some(client::Stop::Cursor(cursor)), ..ReadOptions::default() }
}

#[test]
fn a_reader_that_resumes_after_a_record_which_a_second_seal_cut_is_told_of_the_repeat() {
    usual().tell(async |cluster, client| {
        let (last, resent, _) = cut_a_read_record(cluster, &client, async {}).await;
        let from = |offset| ReadOptions { from: Start::Offset(offset), ..ReadOptions::default() };
        let told = (String::new(), Some(Error::MayRepeat { offset: resent }));
        assert_eq!(read_with(&client, from(last + 1)).await, told);
        // The read before may also have ended past the cut, at another writer's record.
        assert_eq!(read_with(&client, from(Offset(resent.0 - 1))).await, told);
        assert_eq!(read_with(&client, from(last)).await, ("c".to_owned(), None));
    });
}

#[test]
fn a_read_up_to_a_cursor_is_told_that_a_record_of_its_reader_has_been_cut() {
    usual().tell(async |cluster, client| {
        let (offset, _, cursor) = cut_a_read_record(cluster, &client, async {}).await;
        let from = ReadOptions { from: Start::Cursor(cursor.clone()), ..ReadOptions::default() };
        assert_eq!(read_with(&client, from.clone()).await, (String::new(), None));
        let error = client.reader(PATH, up_to(cursor.clone())).await.err();
        assert_eq!(error, Some(Error::CutBeforeStop { offset }));
        let rest = ReadOptions { allow_gaps: true, ..up_to(cursor.clone()) };
        assert_eq!(read_with(&client, rest).await, ("ab".to_owned(), None));
        // A range that begins after the cut isn't concerned.
        let empty = ReadOptions { from: from.from, ..up_to(cursor) };
        assert_eq!(read_with(&client, empty).await, (String::new(), None));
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
    usual().tell(async |cluster, client| {
        let meanwhile = async {
            let at_end = ReadOptions { from: Start::End, ..ReadOptions::default() };
            let cursor = client.reader(PATH, at_end).await.unwrap().cursor();
            let error = client.reader(PATH, up_to(cursor)).await.err();
            assert!(matches!(error, Some(Error::Unfinalized { .. })), "{error:?}");
        };
        cut_a_read_record(cluster, &client, meanwhile).await;
    });
}
