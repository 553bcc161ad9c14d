//! Reading a directory across an upgrade.

use client::{Error, ReadOptions};
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::{Settings, Story};

use crate::hidden_losses::story::{PATH, SECOND, append};

#[test]
fn a_directory_is_followed_or_resumed_only_where_the_cluster_remembers_removals() {
    let mut settings = Settings::plain(1 << 20);
    settings.cluster.level = Level(2).into();
    Story::on(settings).tell(async |cluster, client| {
        append(cluster, &client, "a").await;
        let directory = PATH.rsplit_once('/').unwrap().0;
        let read = async |options, cursor| client.read_files(directory, options, cursor).await;
        let mut reader = read(ReadOptions::default(), None).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().data[0], b'a');
        let (cursor, follow) =
            (Some(reader.cursor()), ReadOptions { follow: true, ..ReadOptions::default() });
        for refused in [read(follow.clone(), None).await, read(ReadOptions::default(), cursor.clone()).await]
        {
            let error = refused.unwrap_err().to_string();
            assert!(error.contains("upgrade finalize"), "{error}");
        }

        cluster.finalize().await.unwrap();
        sleep(5 * SECOND).await;
        append(cluster, &client, "b").await;
        read(follow, None).await.unwrap();
        assert_eq!(read(ReadOptions::default(), cursor.clone()).await.unwrap_err(), Error::ForgottenMoves);
        let mut reader =
            read(ReadOptions { allow_gaps: true, ..ReadOptions::default() }, cursor).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().data[0], b'b');
        read(ReadOptions::default(), Some(reader.cursor())).await.unwrap();
    });
}
