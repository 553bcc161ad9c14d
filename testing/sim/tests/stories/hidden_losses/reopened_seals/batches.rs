//! Numbered batches that are cut off, retried and put back.

use super::*;

/// Sends these letters as one numbered batch, and gives whether it was taken for a repeat.
async fn post(appender: &Appender, letters: &str) -> bool {
    let (digest, records) =
        (Fingerprint::of(letters.as_bytes()), Vec::from_iter(letters.bytes().map(record)));
    let deadline = runtime::now() + 30 * SECOND;
    appender.append_numbered(b"shipper", None, digest, &records, deadline).await.unwrap().is_repeat
}

/// After "ab", the batch "cdefgh" is acknowledged, in several parts, and cut off. Its writer then goes on to "z".
async fn lose_a_batch(cluster: &Cluster, client: &Client) -> (LateDisks, Appender) {
    let (_, replicas) = append(cluster, client, "ab").await;
    let options = AppendOptions { bucket: Some(Bucket::of(b"")), ..Default::default() };
    let (old, appender) = (replicas[2].images(), client.appender_with(PATH, options).await.unwrap());
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    post(&appender, "cdefgh").await;
    sleep(SECOND / 20).await;
    let late = LateDisks::unmount(cluster, &replicas, 2, || replicas[2].restore(&old));
    sleep(60 * SECOND).await;
    post(&appender, "z").await;
    (late, appender)
}

#[test]
fn a_batch_that_is_cut_off_and_put_back_is_read_once_whenever_it_is_retried() {
    for is_retried_first in [true, false] {
        eager().tell_twins(async move |cluster, client| {
            let (late, appender) = lose_a_batch(cluster, &client).await;
            let mut cursor = None;
            if is_retried_first {
                assert!(!post(&appender, "cdefgh").await);
                cursor = Some(expect(&client, ReadOptions::default(), "abzcdefgh").await);
            }
            late.mount().await;
            assert!(post(&appender, "cdefgh").await);

            expect(&client, ReadOptions::default(), "abcdefghz").await;
            let start = saved(&client.reader(PATH, ReadOptions::default()).await.unwrap());
            assert_eq!(one_at_a_time(&client, start, false).await.0, "abcdefghz");
            if let Some(cursor) = cursor {
                go_back(&client, cursor, "cdefgh").await;
            }
        });
    }
}

#[test]
fn a_batch_that_is_put_back_is_read_once_before_and_after_its_claimed_retry_is_stored() {
    eager().tell_twins(async |cluster, client| {
        let (late, appender) = lose_a_batch(cluster, &client).await;
        let claim = ClaimBatch {
            alias: None.into(),
            epoch: None.into(),
            batch: BatchId { file: appender.file(), digest: Fingerprint::of(b"cdefgh") },
            bucket: Bucket::of(b""),
            proposed: FirstRecord { writer: WriterId(1), sequence: Sequence(0), is_packed: false.into() },
            producer: None.into(),
        };
        client.call(&claim).await.unwrap();
        late.mount().await;
        let cursor = expect(&client, ReadOptions::default(), "abcdefghz").await;

        assert!(!post(&appender, "cdefgh").await);
        expect(&client, resuming(&cursor), "").await;
        expect(&client, ReadOptions::default(), "abcdefghz").await;
    });
}
