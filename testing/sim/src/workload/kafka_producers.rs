//! Kafka producers, which write to the same files as native writers, through the gateways on the clients' machines.
//!
//! An idempotent one sends each batch until it is acknowledged, and is quick to try another gateway, so rivals are common.
//! Any other never sends a batch twice, so a second copy of one would be the gateway's doing. It may give up on its
//! batches at any moment and go on through another gateway, and those mustn't be stored after its later ones (S25).
//!
//! In a secured cluster, some have a token of their own. They renew it between tries, and try the workload's token too.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use protocol::level::Feature;
use protocol::{Rights, TokenKey};

use crate::promises::kafka_once::{self, Name};
use crate::{Cluster, KafkaClaim, KafkaConnection, QueueFile};

struct Producer<'a> {
    cluster: &'a Cluster,
    file: QueueFile,
    /// The name of its next record.
    next: Name,
    /// Each batch, with the indices of its records.
    unacknowledged: VecDeque<(Range<u32>, Bytes)>,
    connection: Option<KafkaConnection>,
    /// The id that a gateway has given it, or -1.
    id: i64,
    /// Its own token, and the number of that secret.
    token: Option<(TokenKey, u32)>,
}

pub(super) async fn run(cluster: Rc<Cluster>) {
    let random = cluster.random();
    while !cluster.is_liveness_phase.get() {
        let next = Name { producer: random.number() >> 1, is_idempotent: !random.one_in(4), index: 0 };
        let added = cluster.added_partitions.borrow().clone();
        let files = if added.is_empty() || random.one_in(4) { cluster.files() } else { added };
        let producer = Producer {
            cluster: &cluster,
            file: random.pick(&files).clone(),
            next,
            unacknowledged: VecDeque::new(),
            connection: None,
            id: KafkaClaim::NONE.id,
            token: None,
        };
        producer
            .write_bursts(random.spread(1..=if cluster.settings.has_kafka_groups { 20 } else { 100 }))
            .await;
        cluster.sleep_between_ms(50, 500).await;
    }
}

impl Producer<'_> {
    async fn write_bursts(mut self, bursts: usize) {
        let (cluster, random) = (self.cluster, self.cluster.random());
        if self.next.is_idempotent {
            if cluster.settings.secured && cluster.level().has(Feature::TokenRenewals) && random.one_in(2) {
                let token = cluster.try_create_token(Rights::APPEND, "/").await;
                self.token = token.ok().map(|token| (token, 0));
            }
            let asking = async { self.connect().await?.new_producer_id().await };
            let Ok(Ok(Ok(id))) = runtime::timeout(Duration::from_secs(30), asking).await else { return };
            kafka_once::on_producer_id(cluster, id);
            self.id = id;
        }
        for _ in (0..bursts).take_while(|_| !cluster.is_liveness_phase.get()) {
            let rest = cluster.settings.burst_interval.mul_f64(random.below(200) as f64 / 100.0);
            _ = runtime::timeout(rest, cluster.append_now.notified()).await;
            for _ in 0..random.spread(1..=if self.next.is_idempotent { 5 } else { 12 }) {
                self.add_batch();
            }
            if !self.deliver().await {
                return;
            }
        }
    }

    fn add_batch(&mut self) {
        const OVERHEAD_BYTES: usize = 32;
        let (random, room) = (self.cluster.random(), self.cluster.chunk_size().max_payload_bytes());
        let records = random.between(1..=3);
        let bytes =
            random.spread(1..=self.cluster.settings.record_bytes).min(room / records - OVERHEAD_BYTES);
        let indices = self.next.index..self.next.index + records as u32;
        let claim = match self.next {
            Name { is_idempotent: true, index, .. } => {
                KafkaClaim { id: self.id, epoch: 0, sequence: index.cast_signed() }
            }
            _ => KafkaClaim::NONE,
        };
        let batch = claim.batch(indices.clone().map(|index| Name { index, ..self.next }.value(bytes)));
        self.next.index = indices.end;
        self.unacknowledged.push_back((indices, batch));
    }

    /// Returns whether the producer can go on.
    async fn deliver(&mut self) -> bool {
        let random = self.cluster.random();
        if !self.next.is_idempotent {
            return self.deliver_once().await;
        }
        let mut patience = random.time(Duration::from_millis(2)..=Duration::from_secs(30));
        loop {
            if random.one_in(4) {
                self.connection = None;
            }
            match random.below(8) {
                0 => self.renew_token().await,
                1 if self.token.is_some() => _ = runtime::timeout(patience, self.try_another_token()).await,
                _ => {}
            }
            match runtime::timeout(patience, self.attempt()).await {
                Ok(Ok(None)) => return true,
                Ok(Ok(Some(ResponseError::UnknownTopicOrPartition))) => return false,
                Ok(Ok(Some(error))) if !error.is_retriable() => {
                    kafka_once::on_refusal(self.cluster, self.file.id, error);
                    return false;
                }
                Ok(_) => self.cluster.sleep_between_ms(5, 1000).await,
                Err(_) => patience = Duration::from_secs(30).min(4 * patience),
            }
        }
    }

    /// It goes on after giving up only once its gateway has hung up, since nothing can order a batch that is still on its way
    /// to one. Below level 4, nothing fences one that is on its way to a primary either.
    async fn deliver_once(&mut self) -> bool {
        const TIMEOUT: Duration = Duration::from_secs(60);
        let (random, is_fenced) = (self.cluster.random(), self.cluster.level().has(Feature::Fences));
        if !is_fenced {
            return matches!(runtime::timeout(TIMEOUT, self.attempt()).await, Ok(Ok(None)));
        }
        let connecting = async {
            match self.connection.take() {
                Some(connection) => Ok(connection),
                None => self.connect().await,
            }
        };
        let Ok(Ok(mut connection)) = runtime::timeout(TIMEOUT, connecting).await else { return false };
        let patience = Duration::from_millis(random.spread(1..=60_000) as u64);
        if let Ok(Ok(None)) = runtime::timeout(patience, self.send_on(&mut connection)).await {
            self.connection = Some(connection);
            return true;
        }
        runtime::cover("a Kafka producer gives up on a batch and goes on");
        self.unacknowledged.clear();
        matches!(runtime::timeout(TIMEOUT, connection.close()).await, Ok(Ok(())))
    }

    async fn connect(&self) -> io::Result<KafkaConnection> {
        let gateway = &self.cluster.random().pick(&self.cluster.clients).machine;
        let token = self.token.map(|(token, _)| token).or(self.cluster.token.get());
        let mut connection = self.cluster.connect_to_gateway_as(gateway, &self.file, token).await?;
        connection.client_id = Some(self.next.producer.to_string().into());
        Ok(connection)
    }

    /// Its connection keeps the old secret until a gateway closes it.
    async fn renew_token(&mut self) {
        if let Some((old, number)) = self.token
            && let Ok(new) = self.cluster.renew_token(old.id, number + 1, None).await
        {
            self.token = Some((new, number + 1));
            if self.cluster.retire_secrets(old.id, number + 1).await.is_ok() {
                runtime::cover("a Kafka producer's secret is retired");
            }
        }
    }

    async fn try_another_token(&self) -> io::Result<()> {
        let mut connection = self.cluster.connect_to_any_gateway(&self.file).await?;
        connection.send(&connection.produce_request(self.unacknowledged[0].1.clone())).await?;
        kafka_once::on_answer_under_another_token(connection.receive_produced().await?);
        Ok(())
    }

    /// Sends every unacknowledged batch, and gives the first error. The connection is kept only if there is none.
    async fn attempt(&mut self) -> io::Result<Option<ResponseError>> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let error = self.send_on(&mut connection).await?;
        self.connection = error.is_none().then_some(connection);
        Ok(error)
    }

    async fn send_on(&mut self, connection: &mut KafkaConnection) -> io::Result<Option<ResponseError>> {
        let (cluster, random) = (self.cluster, self.cluster.random());
        for (_, batch) in &self.unacknowledged {
            let request =
                connection.produce_request(batch.clone()).with_timeout_ms(*random.pick(&[0, 30_000]));
            connection.send(&request).await?;
        }
        while let Some((indices, _)) = self.unacknowledged.front() {
            let number = match connection.receive_produced().await? {
                Ok(number) => number,
                Err(ResponseError::DuplicateSequenceNumber) => None,
                Err(error) => return Ok(Some(error)),
            };
            for (index, nth) in indices.clone().zip(0..) {
                kafka_once::on_acknowledgement(
                    cluster,
                    self.file.id,
                    Name { index, ..self.next },
                    number.map(|it| it + nth),
                );
            }
            self.unacknowledged.pop_front();
        }
        Ok(None)
    }
}
