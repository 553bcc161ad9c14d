//! Retention keeps the records that a waiting seal hides from readers (W8).

use protocol::messages::housekeeping::{Retention, SetRetention};
use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use super::story::*;

#[test]
fn records_outlast_their_retention_while_a_seal_keeps_readers_from_them() {
    let by_age = Retention::new(Some(30 * SECOND), None);
    let by_size = Retention::new(None, Some(5000));
    for retention in [by_age, by_size] {
        let settings = Settings { disks_by_server: vec![1; 6], ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).damaging_disks().tell(async move |cluster, client| {
            let rule = SetRetention {
                path: PATH.parse().unwrap(),
                node: cluster.files()[0].id,
                retention: Some(retention),
            };
            client.change(&rule).await.unwrap();
            let (_, replicas) = append(cluster, &client, &ALPHABET[..2]).await;
            replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
            append(cluster, &client, &ALPHABET[2..]).await;
            sleep(200 * SECOND).await;
            replicas.iter().for_each(|server| server.restart());
            sleep(60 * SECOND).await;
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));

            sleep(300 * SECOND).await;
            let (letters, error) = read(&client).await;
            assert!(
                letters.len() <= 10 && ALPHABET.ends_with(&letters) && error.is_none(),
                "{letters} {error:?}"
            );
        });
    }
}
