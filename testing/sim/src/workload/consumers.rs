//! The workload's consumers and pools. Every client uses the same two names, so they race for one and share the other.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ConsumeOptions, Error};
use protocol::Offset;
use protocol::messages::numbers::LeapCause;

use super::readers::FileReader;
use crate::promises::{Contents, commit_once};
use crate::{Cluster, QueueFile};

fn name_of(is_shared: bool) -> &'static str {
    if is_shared { commit_once::POOL } else { "single" }
}

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    while !cluster.is_liveness_phase.get() {
        cluster.consume_for_a_while(&client, &cluster.any_file(), cluster.random().one_in(2)).await;
        cluster.sleep_between_ms(50, 1500).await;
    }
}

impl Cluster {
    /// Opens the file's lone consumer or joins its pool, and works on some batches. The liveness phase finishes the rest.
    pub async fn consume_for_a_while(&self, client: &Client, file: &QueueFile, shared: bool) {
        let random = self.random();
        let batch_records = random.spread(1..=200) as u32;
        let (follow, allow_gaps) = (random.one_in(2), random.one_in(4));
        let options =
            ConsumeOptions { shared, batch_records, follow, allow_gaps, ..ConsumeOptions::default() };
        if let Err(error) = self.consume(client, file, options, Some(random.spread(1..=50))).await {
            self.check_consumers_error(client, file, &error);
        }
    }

    /// With a count of batches it is a careless worker, which is slow, and drops some batches. Without, it works to the end.
    async fn consume(
        &self,
        client: &Client,
        file: &QueueFile,
        options: ConsumeOptions,
        batches: Option<usize>,
    ) -> Result<(), Error> {
        let (random, is_shared) = (self.random(), options.shared);
        let key = (file.id, name_of(is_shared));
        let allows_gaps = options.allow_gaps;
        if allows_gaps {
            commit_once::on_gaps_allowed(self, key);
        }
        let mut asked = self.world.now();
        let mut consumer = client.consumer(key.1, &file.path, options).await?;
        let opened = (!is_shared).then(|| self.world.now());
        commit_once::on_opening(self, key, asked, is_shared);
        let is_careless = batches.is_some();
        let mut has_timed_out = false;
        for _ in
            (0..batches.unwrap_or(usize::MAX)).take_while(|_| !(is_careless && self.is_liveness_phase.get()))
        {
            let patience = if is_careless {
                random.time(Duration::from_millis(1)..=Duration::from_secs(5))
            } else {
                Duration::from_secs(120)
            };
            let Ok(batch) = runtime::timeout(patience, consumer.next()).await else {
                assert!(is_careless, "consumer {} of file {} is stuck in a healthy cluster", key.1, file.id);
                has_timed_out = true;
                continue;
            };
            assert!(
                !(allows_gaps && matches!(batch, Err(Error::ConsumerMayRepeat { .. }))),
                "consumer {} of file {} allows gaps, and was stopped at a resend",
                key.1,
                file.id
            );
            assert!(
                !((allows_gaps || is_shared) && matches!(batch, Err(Error::ConsumerOutOfOrder { .. }))),
                "consumer {} of file {} keeps no order, and was stopped for one",
                key.1,
                file.id
            );
            let Some(batch) = batch? else { break };
            commit_once::on_batch(self, key, &batch, asked, allows_gaps);
            if is_careless {
                self.sleep_between_ms(1, 500).await;
            }
            match is_careless && is_shared && random.one_in(6) {
                // To the pool, a batch that is released and then committed is like one whose claim has lapsed.
                true if random.one_in(4) => continue,
                true => {
                    batch.release().await;
                    self.sleep_between_ms(1, 1000).await;
                }
                false => {}
            }
            match commit_once::commit(self, key, &batch, opened).await {
                Err(Error::ClaimLapsed) => runtime::cover("a lapsed claim's commit is refused"),
                committed => committed?,
            }
            if is_shared {
                asked = self.world.now();
            }
        }
        consumer.close().await;
        if allows_gaps && !has_timed_out {
            commit_once::on_gaps_ended(self, key);
        }
        Ok(())
    }

    fn check_consumers_error(&self, client: &Client, file: &QueueFile, error: &Error) {
        tracing::debug!(file = %file.id, %error, "a consumer stops");
        let was_trimmed = self.wire_state.borrow_mut().file(file.id).released_below > Offset(0);
        match error {
            Error::Fenced => runtime::cover("a consumer is fenced"),
            Error::Overtaken { .. } if was_trimmed => runtime::cover("a trim overtakes a consumer"),
            Error::ConsumerGap { cause, .. } if !cause.is_harmless() && *cause != LeapCause::Reopened => {}
            Error::Unknown(_) => {}
            &Error::ConsumerMayRepeat { offset } => {
                let reader = FileReader::new(self, client, file.clone());
                reader.resumed_at.set(offset);
                reader.check_error(&Error::MayRepeat { offset });
            }
            &Error::ConsumerOutOfOrder { offset } => {
                FileReader::new(self, client, file.clone()).check_error(&Error::OutOfOrder { offset });
            }
            Error::MayRepeat { .. } | Error::OutOfOrder { .. } | Error::Missed { .. } => {
                panic!("a consumer of file {} was stopped for a repeat: {error}", file.id)
            }
            _ => FileReader::new(self, client, file.clone()).check_error(error),
        }
    }

    /// Takes each of the file's consumers to its end, and checks that it has had every record.
    pub(crate) async fn finish_consumers(
        &self,
        client: &Client,
        file: &QueueFile,
        contents: &Contents,
    ) -> Result<(), Error> {
        for shared in [false, true] {
            let key = (file.id, name_of(shared));
            if !self.history.borrow().consumers.contains_key(&key) {
                continue;
            }
            let options = ConsumeOptions { shared, ..ConsumeOptions::default() };
            if let Err(error) = self.consume(client, file, options.clone(), None).await {
                assert!(
                    matches!(
                        error,
                        Error::Overtaken { .. }
                            | Error::ConsumerGap { .. }
                            | Error::ConsumerMayRepeat { .. }
                            | Error::ConsumerOutOfOrder { .. }
                    ),
                    "{key:?} can't finish: {error}"
                );
                self.check_consumers_error(client, file, &error);
                self.consume(client, file, ConsumeOptions { allow_gaps: true, ..options }, None).await?;
            }
            commit_once::at_the_end(
                self,
                key,
                shared,
                contents,
                client.consumer_info(key.1, &file.path).await?.lag_records,
            );
        }
        Ok(())
    }
}
