//! Numbered batches, which are marked as resent from their first send, and their retries across a loss (S23).

use client::{AppendOptions, Bucket};
use protocol::Fingerprint;
use protocol::messages::producers::ProducerEpoch;

use super::*;
use crate::hidden_losses::story::{heal_and_give_up, read_past_losses, rot, stop_reports, while_down};
use crate::restored_leases::{back_up, restore_and_accept_loss};

async fn shipper(client: &Client) -> Appender {
    let options = AppendOptions { bucket: Some(Bucket::of(b"")), ..AppendOptions::default() };
    client.appender_with(PATH, options).await.unwrap()
}

/// Gives the offsets, and whether nothing was sent.
async fn post(
    shipper: &Appender,
    epoch: Option<ProducerEpoch>,
    letters: &str,
) -> Result<(Vec<u64>, bool), Error> {
    let (records, digest) =
        (Vec::from_iter(letters.chars().map(record)), Fingerprint::of(letters.as_bytes()));
    let outcome = shipper.append_numbered(b"", epoch, digest, &records, runtime::now() + 20 * SECOND).await?;
    Ok((outcome.offsets.iter().map(|offset| offset.0).collect(), outcome.is_repeat))
}

#[test]
fn a_batch_that_a_hand_over_overtakes_needs_no_search() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.lease_age_max = SECOND / 10;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (shipper, mut sent) = (shipper(&client).await, String::new());
        for number in 0..100 {
            post(&shipper, None, &number.to_string()).await.unwrap();
            sent += &number.to_string();
        }
        let spared = count(cluster, "a numbered batch that missed its lease needs no search");
        assert!(spared > 0 && spared == count(cluster, ABSENT), "{spared} of {}", count(cluster, ABSENT));
        assert_eq!(frames(&client).await, sent);
    });
}

/// The first sender can reach no primary, and has the lease handed over. The second has stored the batch by then.
#[test]
fn a_first_sender_that_has_stored_nothing_still_finds_what_a_second_has() {
    let settings = Settings { clients: 1, ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (lease, _) = append(cluster, &client, "a").await;
        let (gateway, on_gateway) = (&cluster.clients[0].machine, cluster.clone());
        cluster.servers.iter().for_each(|server| cluster.world.network().cut(gateway, &server.machine));
        let first = gateway.spawn(async move { post(&shipper(&on_gateway.client()).await, None, "b").await });
        while cluster.leaders_catalog().batch_count() == 0 {
            sleep(SECOND / 1000).await;
        }
        assert_eq!(post(&shipper(&client).await, None, "b").await, Ok((vec![1000], false)));
        while cluster.leaders_catalog().lease(lease.id).is_some() {
            sleep(SECOND / 10).await;
        }
        cluster.world.network().heal();
        assert_eq!(first.await.unwrap(), Ok((vec![1000], false)));
        assert_eq!(frames(&client).await, "ab");
    });
}

/// Two batches share a chunk, and the second frame of the first is given up on.
#[test]
fn a_retry_across_a_give_up_appends_only_the_record_that_is_gone() {
    usual().tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "a").await;
        sleep(2 * SECOND).await;
        stop_reports(cluster, &replicas[0]);
        let shipper = shipper(&client).await;
        assert_eq!(post(&shipper, None, "bc").await, Ok((vec![1000, 2000], false)));
        assert_eq!(post(&shipper, None, "d").await, Ok((vec![3000], false)));
        while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first), 2)));
        heal_and_give_up(cluster, &client).await;
        sleep(30 * SECOND).await;

        assert_eq!(post(&shipper, None, "d").await, Ok((vec![3000], true)));
        let (offsets, is_repeat) = post(&shipper, None, "bc").await.unwrap();
        assert!(offsets[0] == 1000 && offsets[1] > 3000 && !is_repeat, "{offsets:?}");
        assert_eq!(post(&shipper, None, "bc").await, Ok((offsets, true)));
        assert_eq!(read_past_losses(&client).await, ("abdc".to_owned(), None));
    });
}

#[test]
fn a_retry_across_a_restore_is_told_that_its_outcome_is_unknown() {
    usual().as_operator().tell(async |cluster, client| {
        let (before, old_epoch) = (shipper(&client).await, client.register_producer(b"").await.unwrap());
        post(&before, None, "a").await.unwrap();
        let backup = back_up(&client).await;
        post(&before, None, "b").await.unwrap();
        post(&before, Some(old_epoch), "c").await.unwrap();
        restore_and_accept_loss(cluster, &client, backup).await;
        sleep(60 * SECOND).await;

        let after = shipper(&client).await;
        assert_eq!(post(&after, None, "a").await, Ok((vec![0], true)));
        for (epoch, letters) in [(None, "b"), (Some(old_epoch), "c")] {
            let outcome = post(&after, epoch, letters).await;
            assert!(matches!(outcome, Err(Error::Untraceable(_))), "{outcome:?}");
        }
        let epoch = client.register_producer(b"").await.unwrap();
        post(&after, Some(epoch), "defgh").await.unwrap();
        sleep(600 * SECOND).await;
        post(&after, None, "i").await.unwrap();
        assert_eq!(read_past_losses(&client).await, ("abcdefghi".to_owned(), None));
    });
}
