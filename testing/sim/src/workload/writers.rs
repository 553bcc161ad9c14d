//! The workload's writers, which append in bursts and enter every record and outcome in the history.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{Ack, AppendError, AppendOptions, Appender, Bucket, Client, Compression, Error, NewRecord};
use futures::StreamExt;
use futures::TryFutureExt;
use futures::stream::FuturesUnordered;
use protocol::frame::LEVEL_0_RECORD_BYTES;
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
            linger: random
                .one_in(4)
                .then(|| random.time(Duration::from_micros(1)..=Duration::from_millis(500))),
            compression: if random.one_in(4) { Compression::None } else { Compression::Zstd },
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
    let wants_numbers = random.one_in(4);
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
            let data = payload(cluster, record_bytes(cluster, appender));
            let (key, headers) = key_and_headers(cluster);
            let record = NewRecord { key: key.as_deref(), headers: &headers, value: &data };
            // A key may not fit beside a record that fills its chunk, and none is taken at level 0.
            let record = if appender.try_reserve(record).is_some() { record } else { NewRecord::of(&data) };
            let Ok(ack) = appender.append_record(record).await else { continue };
            let outcome = cluster.track_receipt(appender, record, ack);
            outcomes.push(async move {
                if let Ok(receipt) = outcome.await
                    && wants_numbers
                    && let Ok(Some(number)) = appender.number_of(receipt).await
                    && !cluster.may_have_lost_history.get()
                {
                    runtime::cover("a writer learns a record's number");
                    crate::promises::one_number::on_number(cluster, appender.file(), number, receipt.offset);
                }
            });
        }
    }
    outcomes.count().await;
}

fn record_bytes(cluster: &Cluster, appender: &Appender) -> usize {
    let (random, largest) = (cluster.random(), appender.max_record_bytes());
    if largest > LEVEL_0_RECORD_BYTES && random.one_in(25) {
        runtime::cover("a record is larger than level 0 takes");
        return *random.pick(&[largest, random.spread(LEVEL_0_RECORD_BYTES..=largest)]);
    }
    random.spread(1..=cluster.settings.record_bytes)
}

/// Most can't be compressed, so that they fill chunks and disks.
fn payload(cluster: &Cluster, bytes: usize) -> Bytes {
    let random = cluster.random();
    // Zeros look like a write that never reached the disk.
    let word = if random.one_in(10) { 0 } else { random.number() };
    let multiplier: u64 = if random.one_in(5) { 0 } else { 0x9E37_79B9_7F4A_7C15 };
    let words =
        std::iter::successors(Some(word), |last| Some(word ^ last.wrapping_mul(multiplier).rotate_left(29)));
    words.flat_map(u64::to_le_bytes).take(bytes).collect()
}

fn key_and_headers(cluster: &Cluster) -> (Option<Bytes>, Vec<(String, Bytes)>) {
    let random = cluster.random();
    if cluster.settings.client.pack_bytes == 0 || !random.one_in(4) {
        return (None, Vec::new());
    }
    let field = || payload(cluster, random.below(12));
    let headers = (0..random.below(3)).map(|_| ((*random.pick(&["a", "trace"])).to_owned(), field()));
    (random.one_in(2).then(field), headers.collect())
}

impl Cluster {
    /// Enters a record that is sent without an appender, so that a reader may get it. `writer` is the id as stored.
    pub fn note_append(&self, file: FileId, writer: WriterId, sequence: Sequence, data: Bytes) {
        let (record, mut history) = (RecordId { writer, sequence }, self.history.borrow_mut());
        if history.id_of(file, record).is_none() {
            history.send(file, record, NewRecord::of(&data), self.world.now());
        }
    }

    /// Queues a record, and gives a future for its outcome. Both go into the history.
    pub async fn append<'a>(
        &'a self,
        appender: &Appender,
        data: Bytes,
    ) -> Result<impl Future<Output = Result<Offset, AppendError>> + use<'a>, Error> {
        let ack = appender.append(data.clone()).await?;
        Ok(self.track(appender, NewRecord::of(&data), ack))
    }

    /// The same for a record that has just been queued.
    pub fn track<'a>(
        &'a self,
        appender: &Appender,
        sent: NewRecord<'_>,
        ack: Ack,
    ) -> impl Future<Output = Result<Offset, AppendError>> + use<'a> {
        self.track_receipt(appender, sent, ack).map_ok(|receipt| receipt.offset)
    }

    fn track_receipt<'a>(
        &'a self,
        appender: &Appender,
        sent: NewRecord<'_>,
        ack: Ack,
    ) -> impl Future<Output = Result<client::Receipt, AppendError>> + use<'a> {
        let (file, record) =
            (appender.file(), RecordId { writer: appender.writer(), sequence: ack.sequence() });
        let id = self.history.borrow_mut().send(file, record, sent, self.world.now());
        async move {
            let outcome = ack.receipt().await;
            tracing::trace!(%file, ?outcome, "{record}");
            match outcome {
                Ok(client::Receipt { offset, .. }) => {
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
        }
    }
}
