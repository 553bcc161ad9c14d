//! A frame is dead only to the files and snapshots that have its earlier copy (V7). Each letter is a record.

use client::{Error, ReadOptions};

use super::*;
use crate::hidden_losses::story::{read, read_with};
use crate::orderly_trims::force_trim;
use crate::witnesses::set_retention;

#[test]
fn an_older_snapshot_takes_no_record_out_of_a_file_that_was_trimmed_before_level_3() {
    old_cluster().tell(async |cluster, client| {
        store_two_copies(cluster, &client).await;
        client.create_snapshot(PATH, "older").await.unwrap();
        trim(cluster, &client, Offset(CHUNK_BYTES.into())).await;
        client.create_snapshot(PATH, "newer").await.unwrap();
        finalize(&client).await;
        sleep(5 * SECOND).await;
        assert_eq!(read(&client.at_snapshot("older")).await, ("abcd".to_owned(), None));
        for _ in 0..2 {
            for view in [client.clone(), client.at_snapshot("newer")] {
                assert_eq!(read(&view).await, ("bcd".to_owned(), None));
                let by_number = ReadOptions { number_order: true, ..ReadOptions::default() };
                assert_eq!(read_with(&view, by_number).await, ("bcd".to_owned(), None));
            }
            _ = client.remove_snapshot(PATH, "older").await;
            sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn a_forced_trim_between_two_copies_hides_no_record() {
    old_cluster().tell(async |cluster, client| {
        store_two_copies(cluster, &client).await;
        finalize(&client).await;
        assert_eq!(read(&client).await, ("abcd".to_owned(), None));
        force_trim(&client, Offset(CHUNK_BYTES.into())).await;
        assert_eq!(read(&client).await, ("bcd".to_owned(), None));
    });
}

#[test]
fn a_reader_stops_at_a_record_that_a_forced_trim_has_put_after_its_writers_next() {
    old_cluster().tell(async |cluster, client| {
        let (lease, _) = store(cluster, &client, Kind::Record, 0..5).await;
        end_lease(cluster, &client, &lease).await;
        let (lease, resends) = store(cluster, &client, RESENT, 3..6).await;
        end_lease(cluster, &client, &lease).await;
        finalize(&client).await;
        assert_eq!(read(&client).await, ("abcdef".to_owned(), None));
        force_trim(&client, Offset(CHUNK_BYTES.into())).await;
        let stop = Error::OutOfOrder { offset: resends[0] };
        assert_eq!(read_with(&client, ReadOptions::default()).await, ("e".to_owned(), Some(stop)));
    });
}

/// Each lease begins with a second copy of the last one's last record.
#[test]
fn retention_parts_no_copies_however_many_leases_have_failed_in_a_row() {
    old_cluster().tell(async |cluster, client| {
        for first in 0..6 {
            let kind = if first == 0 { Kind::Record } else { RESENT };
            let (lease, _) = store(cluster, &client, kind, first..first + 2).await;
            end_lease(cluster, &client, &lease).await;
            sleep(if first == 4 { 100 * SECOND } else { SECOND }).await;
        }
        finalize(&client).await;
        assert_eq!(read(&client).await, ("abcdefg".to_owned(), None));
        set_retention(&client, PATH, Some(90)).await;
        sleep(70 * SECOND).await;
        assert_eq!(read(&client).await, ("abcdefg".to_owned(), None));
        let notices = client.call(&protocol::messages::admin::Status).await.unwrap().notices;
        assert!(notices.iter().any(|it| it.contains("failed one after another")), "{notices:?}");
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, (String::new(), None));
    });
}
