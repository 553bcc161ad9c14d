//! The workload's writers, which append in bursts and enter every record and outcome in the history.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{AppendError, AppendOptions, Appender, Bucket, Client, Error};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::{FileId, Offset, Sequence, WriterId};

use crate::Cluster;
use crate::history::RecordId;
use crate::promises::never_false;

/// Opens one appender after another, each of them a new writer.
pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    let random = cluster.random();
    while !cluster.is_liveness_phase.get() {
        // Only a few buckets, so that writers share them.
        let bucket = random.one_in(3).then(|| Bucket::of(&[random.below(3) as u8]));
        let options = AppendOptions {
            create: false,
            give_up_after: random.time(Duration::from_millis(100)..=Duration::from_secs(60)),
            max_outstanding_bytes: random.spread(256..=1 << 20),
            bucket,
        };
        match client.appender_with(&cluster.any_file().path, options).await {
            Ok(appender) => {
                cluster.history.borrow_mut().buckets.extend(bucket.map(|it| (appender.writer(), it)));
                write_bursts(&cluster, &appender, random.spread(1..=100)).await;
            }
            Err(_) => cluster.sleep_between_ms(50, 500).await,
        }
    }
}

async fn write_bursts(cluster: &Cluster, appender: &Appender, bursts: usize) {
    let (random, mut outcomes) = (cluster.random(), FuturesUnordered::new());
    for _ in (0..bursts).take_while(|_| !cluster.is_liveness_phase.get() && !appender.is_closed()) {
        let mut rest =
            runtime::sleep(cluster.settings.burst_interval.mul_f64(random.below(200) as f64 / 100.0));
        loop {
            tokio::select! {
                () = &mut rest => break,
                () = cluster.append_now.notified() => break,
                Some(_) = outcomes.next() => {}
            }
        }
        for _ in 0..random.spread(1..=cluster.settings.burst_records) {
            let data = payload(cluster, random.spread(1..=cluster.settings.record_bytes));
            outcomes.extend(cluster.append(appender, data).await);
        }
    }
    outcomes.count().await;
}

fn payload(cluster: &Cluster, bytes: usize) -> Bytes {
    // Zeros look like a write that never reached the disk.
    let word = if cluster.random().one_in(10) { 0 } else { cluster.random().number() };
    word.to_le_bytes().into_iter().cycle().take(bytes).collect()
}

impl Cluster {
    /// Enters a record that is sent without an appender, so that a reader may get it. `writer` is the id as stored.
    pub fn note_append(&self, file: FileId, writer: WriterId, sequence: Sequence, data: Bytes) {
        let (record, mut history) = (RecordId { writer, sequence }, self.history.borrow_mut());
        if history.id_of(file, record).is_none() {
            history.send(file, record, data, self.world.now());
        }
    }

    /// Queues a record, and gives a future for its outcome. Both go into the history.
    pub async fn append<'a>(
        &'a self,
        appender: &Appender,
        data: Bytes,
    ) -> Result<impl Future<Output = Result<Offset, AppendError>> + use<'a>, Error> {
        let ack = appender.append(data.clone()).await?;
        let (file, record) =
            (appender.file(), RecordId { writer: appender.writer(), sequence: ack.sequence() });
        let id = self.history.borrow_mut().send(file, record, data, self.world.now());
        Ok(async move {
            let outcome = ack.await;
            tracing::trace!(%file, ?outcome, "{record}");
            match outcome {
                Ok(offset) => {
                    never_false::on_outcome(self, file, record, offset);
                    self.history.borrow_mut().acknowledged_count += 1;
                }
                Err(AppendError::Refused(_)) => {
                    runtime::cover("an append is refused");
                    self.history.borrow_mut().file(file).appends.refuse(id);
                }
                Err(AppendError::Unknown(_)) => runtime::cover("an append's outcome is unknown"),
            }
            outcome
        })
    }
}
