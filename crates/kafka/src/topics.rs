//! Which files a topic's name stands for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, Opened};
use futures::{StreamExt, TryStreamExt};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use parking_lot::Mutex;
use protocol::FilePath;
use protocol::level::Level;
use protocol::messages::upgrade::GetLevel;
use runtime::Instant;
use tokio::sync::OnceCell;

use crate::errors;

/// The most partitions that a topic may have.
pub const PARTITIONS_MAX: usize = 1024;
/// Kafka's limit.
const NAME_BYTES_MAX: usize = 249;
/// How long a name is taken to stand for the same files, before the leader is asked again.
const CACHE_AGE_MAX: Duration = Duration::from_secs(1);
/// How many look-ups one request has in flight.
pub const LOOK_UPS_MAX: usize = 32;

pub struct Topic {
    /// Its only partition, or the directory of its partitions.
    pub path: FilePath,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug)]
pub struct Partition {
    pub path: FilePath,
    pub opened: Opened,
}

/// The topics, as one token sees them.
pub struct Topics {
    client: Client,
    root: FilePath,
    cache: Mutex<Cache>,
    finalized: OnceCell<()>,
}

/// Requests that want the same topic at once share one look-up.
struct Cache {
    topics: BTreeMap<String, Arc<OnceCell<Arc<Topic>>>>,
    cleared: Instant,
}

impl Topics {
    pub fn new(client: Client, root: FilePath) -> Self {
        let cache = Mutex::new(Cache { topics: BTreeMap::new(), cleared: runtime::now() });
        Self { client, root, cache, finalized: OnceCell::new() }
    }

    pub async fn partition(&self, name: &str, index: i32) -> Result<Partition, ResponseError> {
        let find = |topic: Arc<Topic>| topic.partitions.get(usize::try_from(index).ok()?).cloned();
        if let Some(partition) = find(self.topic(name).await?) {
            return Ok(partition);
        }
        // Another gateway may just have added it.
        find(self.fresh(name).await?).ok_or(ResponseError::UnknownTopicOrPartition)
    }

    /// The topic as it was at most a second ago. That a topic is missing is never cached.
    pub async fn topic(&self, name: &str) -> Result<Arc<Topic>, ResponseError> {
        let path = self.path_of(name)?;
        self.require_finalized().await?;
        let cell = self.cache.lock().cell(name);
        cell.get_or_try_init(|| self.look_up(path)).await.cloned().map_err(|error| errors::for_topic(&error))
    }

    /// The topic as it is now.
    pub async fn fresh(&self, name: &str) -> Result<Arc<Topic>, ResponseError> {
        self.forget(name);
        self.topic(name).await
    }

    pub fn forget(&self, name: &str) {
        self.cache.lock().topics.remove(name);
    }

    /// The names in the root that a topic could have. A directory among them is no topic unless it has a file named 0.
    pub async fn names(&self) -> Result<Vec<TopicName>, ResponseError> {
        let entries = match self.client.list(self.root.as_str()).await {
            Err(Error::NotFound(_) | Error::Forbidden(_)) => Vec::new(),
            entries => entries.map_err(|error| errors::for_topic(&error))?,
        };
        let names = entries.into_iter().map(|entry| entry.name).filter(|name| is_legal(name));
        Ok(names.map(|name| TopicName(name.into())).collect())
    }

    pub fn path_of(&self, name: &str) -> Result<FilePath, ResponseError> {
        self.root.join(name).ok().filter(|_| is_legal(name)).ok_or(ResponseError::InvalidTopicException)
    }

    /// The topic and the partition that a file is, if it is one.
    pub fn name_of(&self, path: &FilePath) -> Option<(TopicName, i32)> {
        let mut names = path.names().skip(self.root.names().count());
        let name = names.next().filter(|name| path.is_within(&self.root) && is_legal(name))?;
        let index = names.next().map_or(Some(0), partition_index)?;
        names.next().is_none().then(|| (TopicName(name.to_owned().into()), index as i32))
    }

    /// Records have numbers, and frames may hold Kafka's batches, only once the cluster's upgrade is finalized.
    pub async fn require_finalized(&self) -> Result<(), ResponseError> {
        let ask = async || match self.client.call(&GetLevel).await {
            Ok(Level(0)) => Err(ResponseError::UnsupportedForMessageFormat),
            level => level.map(drop).map_err(|error| errors::for_topic(&error)),
        };
        self.finalized.get_or_try_init(ask).await.copied()
    }

    async fn look_up(&self, path: FilePath) -> Result<Arc<Topic>, Error> {
        let partitions = match self.open(path.clone()).await {
            Err(Error::IsADirectory(_)) => self.partitions_in(&path).await?,
            file => vec![file?],
        };
        if partitions.is_empty() {
            return Err(Error::NotFound(path));
        }
        Ok(Arc::new(Topic { path, partitions }))
    }

    async fn partitions_in(&self, directory: &FilePath) -> Result<Vec<Partition>, Error> {
        let entries = self.client.list(directory.as_str()).await?;
        let files = entries.iter().filter(|entry| entry.file.is_some());
        let indices: BTreeSet<_> = files.filter_map(|entry| partition_index(&entry.name)).collect();
        let count = (0..).take_while(|index| indices.contains(index)).count();
        let open = |index: usize| async move { self.open(directory.join(&index.to_string())?).await };
        futures::stream::iter(0..count).map(open).buffered(LOOK_UPS_MAX).try_collect().await
    }

    async fn open(&self, path: FilePath) -> Result<Partition, Error> {
        Ok(Partition { opened: self.client.open(path.as_str(), false).await?, path })
    }
}

impl Cache {
    fn cell(&mut self, name: &str) -> Arc<OnceCell<Arc<Topic>>> {
        if self.cleared.elapsed() > CACHE_AGE_MAX {
            self.topics.clear();
            self.cleared = runtime::now();
        }
        self.topics.entry(name.to_owned()).or_default().clone()
    }
}

fn is_legal(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed) && name != "." && name != ".."
}

fn partition_index(name: &str) -> Option<usize> {
    name.parse().ok().filter(|index: &usize| *index < PARTITIONS_MAX && index.to_string() == name)
}
