//! An administrator who fills a topic and then moves, replaces or removes its file, and a consumer that follows the name (K5).
//!
//! Each record is a count. The consumer must get every acknowledged one once, or else be stopped.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use client::{Client, Error};
use futures::future::select;
use kafka_protocol::ResponseError;
use protocol::level::Feature;
use protocol::{FileId, RecordNumber};

use super::kafka_admin::any_patience;
use crate::kafka_client::{EARLIEST, LATEST};
use crate::promises::kafka_topics::{self, NameHistory, Passage};
use crate::wire_state::FileWireState;
use crate::{Cluster, QueueFile};

struct Topic<'a> {
    cluster: &'a Cluster,
    path: String,
    history: RefCell<NameHistory>,
}

pub(super) async fn run(cluster: Rc<Cluster>) {
    let path = format!("/queues/ended{:x}", cluster.random().number());
    let topic = Topic { cluster: &cluster, path, history: RefCell::default() };
    let finishing = async {
        while !cluster.is_liveness_phase.get() {
            cluster.sleep_between_ms(500, 500).await;
        }
    };
    select(Box::pin(futures::future::join(topic.administer(), topic.consume())), Box::pin(finishing)).await;
    while !matches!(topic.purge().await, Ok(true)) {
        cluster.sleep_between_ms(200, 1000).await;
    }
}

impl Topic<'_> {
    async fn administer(&self) {
        let client = self.cluster.client().ending_topics();
        let mut counts = 0..;
        let mut moved = Vec::new();
        let mut contents = BTreeMap::<FileId, Vec<(FileId, u64)>>::new();
        loop {
            self.cluster.sleep_between_ms(200, 3000).await;
            let Ok(file) = client.open(&self.path, true).await.map(|it| it.file) else { continue };
            self.cluster.release(&QueueFile { id: file, path: self.path.clone() }, FileWireState::ALL);
            let new = Vec::from_iter(counts.by_ref().take(self.cluster.random().below(3)));
            contents.entry(file).or_default().extend(new.iter().map(|count| (file, *count)));
            self.history.borrow_mut().sent.extend(new.iter().map(|count| (file, *count)));
            _ = self.append(&client, new).await;
            self.cluster.sleep_between_ms(10, 4000).await;
            if self.cluster.level().has(Feature::EndedTopics) {
                let returning = moved.pop_if(|_| self.cluster.random().one_in(4));
                self.history.borrow_mut().sent.extend(returning.iter().flat_map(|it| &contents[it]));
                let is_moved = self.end(&client, file, returning).await;
                moved.extend(is_moved.then_some(file));
            }
        }
    }

    async fn append(&self, client: &Client, counts: Vec<u64>) -> Result<(), Error> {
        let appender = client.appender(&self.path).await?;
        for count in counts {
            appender.append(count.to_le_bytes().to_vec()).await?.await?;
            self.history.borrow_mut().acknowledged.insert(count);
        }
        Ok(())
    }

    /// Returns only once the file has certainly left the name, so that no later record can follow it. Says if it was moved.
    async fn end(&self, client: &Client, file: FileId, returning: Option<FileId>) -> bool {
        let path = &self.path;
        let is_moved = returning.is_none() && !self.cluster.random().one_in(3);
        while client.look_up(path).await.map_or(true, |found| found == Some(file)) {
            let outcome = match returning {
                Some(other) => client.rename(&format!("{path}-{other}"), path, true).await,
                None if is_moved => client.rename(path, &format!("{path}-{file}"), false).await,
                None => client.remove(path, false).await,
            };
            tracing::info!(%file, ?returning, is_moved, ?outcome, "a topic is ended");
            self.cluster.sleep_between_ms(10, 200).await;
        }
        is_moved
    }

    /// At the end, the disks must hold only the chunks of the files that are judged. Returns whether nothing was left.
    async fn purge(&self) -> Result<bool, Error> {
        let client = self.cluster.client();
        let mut paths =
            Vec::from_iter(client.list("/queues").await?.iter().map(|it| format!("/queues/{}", it.name)));
        paths.retain(|path| path.starts_with(&self.path));
        for path in &paths {
            client.remove(path, false).await?;
        }
        let mut trash = client.list_trash("/queues").await?;
        trash.retain(|entry| entry.path.as_str().starts_with(&self.path));
        client.empty_trash("/queues", &trash).await?;
        Ok(paths.is_empty() && trash.is_empty())
    }

    async fn consume(&self) {
        let mut consumer = None;
        loop {
            self.cluster.sleep_between_ms(50, 2000).await;
            _ = runtime::timeout(any_patience(self.cluster), self.poll(&mut consumer)).await;
        }
    }

    async fn poll(&self, consumer: &mut Option<(RecordNumber, Passage)>) -> io::Result<()> {
        let file = QueueFile { id: FileId(0), path: self.path.clone() };
        let mut connection = self.cluster.connect_to_any_gateway(&file).await?;
        let Some((position, passage)) = consumer else {
            let found = connection.list_offset(*self.cluster.random().pick(&[EARLIEST, LATEST])).await?;
            *consumer = found.ok().map(|position| (position, self.history.borrow().begin(position)));
            return Ok(());
        };
        let (mut records, from) = (Vec::new(), *position);
        let error = connection.fetch_once(&mut records, position).await?.err();
        for (offset, value) in records {
            let count = u64::from_le_bytes(value[..].try_into().expect("it is a count"));
            self.history.borrow_mut().on_record(passage, offset, count);
            if offset.0 - from.0 > u64::from(u32::MAX) {
                runtime::cover("a Kafka consumer goes on into its name's next topic among faults");
            }
        }
        match error {
            Some(ResponseError::InvalidRecord) => {
                runtime::cover("a Kafka consumer is stopped in an ended topic among faults");
                *consumer = None;
            }
            None | Some(ResponseError::UnknownTopicOrPartition) => {}
            Some(error) => kafka_topics::on_error("a fetch from a topic that may have ended", error),
        }
        Ok(())
    }
}
