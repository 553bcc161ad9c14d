//! Verdicts around a seal that was reopened below level 3, where offsets and numbers disagree on which copy is first (T5).

use client::ReadOptions;
use protocol::messages::snapshots::OpenInSnapshot;

use super::*;
use crate::hidden_losses::reopened_seals::cut_with_letters_in_flight;

#[test]
fn a_record_that_was_put_back_is_first_by_offset_and_its_resend_is_first_by_number_and_in_an_earlier_snapshot()
 {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.chunkserver.replication.eager_bytes = 1;
    at_level_2(settings).trusting_restarts().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", true).await;
        client.create_snapshot(PATH, "before").await.unwrap();
        late.mount().await;
        let mut frames =
            client.reader(PATH, ReadOptions { frames: true, ..Default::default() }).await.unwrap();
        let mut copies = Vec::new();
        while let Some(frame) = frames.next().await.unwrap() {
            copies.extend(frame.data.starts_with(b"c").then_some(frame.offset));
        }
        let [put_back, resend] = copies[..] else { panic!("{copies:?}") };
        finalize(&client).await;

        let in_both_orders = async |file, offset| {
            let verdict = verdict_at(&client, file, offset).await;
            [Order::Offsets, Order::Numbers].map(|order| verdict.outcome_at(offset, order).unwrap())
        };
        assert_eq!(
            in_both_orders(file_of(cluster), put_back).await,
            [Outcome::Live, Outcome::Dead { copy: resend }]
        );
        assert_eq!(
            in_both_orders(file_of(cluster), resend).await,
            [Outcome::Dead { copy: put_back }, Outcome::Live]
        );
        let open = OpenInSnapshot { added: Added, path: PATH.parse().unwrap(), name: "before".to_owned() };
        assert_eq!(in_both_orders(client.call(&open).await.unwrap().file, resend).await, [Outcome::Live; 2]);
    });
}
