//! Which files a topic's name stands for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, Opened};
use futures::FutureExt;
use futures::future::Shared;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use parking_lot::Mutex;
use protocol::level::{Added, Feature, Level};
use protocol::messages::housekeeping::Retention;
use protocol::messages::kafka_configs::KafkaConfigs;
use protocol::messages::tokens::GetReadScope;
use protocol::messages::topics::{
    CreateTopic, EarlierOffsets, OffsetRange, OpenTopic, OpenedTopic, PARTITIONS_MAX,
};
use protocol::messages::upgrade::GetLevel;
use protocol::{FileId, FilePath};
use runtime::{Instant, Task};

use crate::errors;
use crate::fetch::old_times::OldTimes;
use crate::produce::BatchRules;
use crate::recent::Recent;

/// Kafka's limit.
const NAME_BYTES_MAX: usize = 249;
/// How long a name is taken to stand for the same files, before the leader is asked again.
const CACHE_AGE_MAX: Duration = Duration::from_secs(1);
/// How long the leader's answer is waited for if an earlier one is at hand, so that records flow on through an election.
const REFRESH_WAIT: Duration = Duration::from_millis(50);
/// A topic that hasn't been looked up in this long leaves the cache.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(60);
/// How many look-ups one request has in flight.
pub const LOOK_UPS_MAX: usize = 32;
/// How many of a request's topics are refreshed at once. Each look-up holds about 2 KB.
const PREFETCHES_MAX: usize = 4096;

pub struct Topic {
    /// Its only partition, or the directory of its partitions.
    pub path: FilePath,
    /// The id of what is at that path.
    pub node: FileId,
    pub partitions: Vec<Partition>,
    pub configs: KafkaConfigs,
}

impl Topic {
    pub fn partition(&self, index: i32) -> Option<Partition> {
        self.partitions.get(usize::try_from(index).ok()?).cloned()
    }

    pub fn is_file(&self) -> bool {
        self.partitions.first().is_some_and(|first| first.opened.file == self.node)
    }
}

#[derive(Clone, Debug)]
pub struct Partition {
    pub path: FilePath,
    pub opened: Opened,
    pub offsets: OffsetRange,
    pub earlier: EarlierOffsets,
    pub rules: BatchRules,
}

impl Partition {
    /// Whether what the offset stands for depends on the end of an earlier file, which has yet to settle.
    pub fn awaits_end_for(&self, offset: i64) -> bool {
        u64::try_from(offset).is_ok_and(|it| it < self.offsets.base && self.earlier.lets_pass(it).is_none())
    }

    pub fn binding(&self, topic: &str, index: i32) -> Binding {
        Binding {
            file: self.opened.file,
            topic: TopicName(topic.to_owned().into()),
            index,
            base: self.offsets.base,
            range: *self.offsets.log_index,
        }
    }
}

/// A file, as the partition that a client takes it for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Binding {
    pub file: FileId,
    pub topic: TopicName,
    pub index: i32,
    pub base: u64,
    /// As in [`OffsetRange::log_index`].
    pub range: protocol::LogIndex,
}

/// The topics, as one token sees them.
pub struct Topics {
    client: Client,
    pub(crate) root: FilePath,
    cache: Mutex<Cache>,
    /// The cluster is known to have reached this.
    level: Mutex<Level>,
    pub old_times: Mutex<Recent<OldTimes>>,
}

struct Cache {
    topics: BTreeMap<String, LookUp>,
    swept: Instant,
}

type Found = Result<Arc<Topic>, ResponseError>;

/// The newest look-up of a topic, which may still be under way. Requests share it.
#[derive(Clone)]
struct LookUp {
    began: Instant,
    used: Instant,
    found: Shared<Task<Found>>,
    earlier: Option<Arc<Topic>>,
}

impl Topics {
    pub fn new(client: Client, root: FilePath) -> Self {
        let cache = Mutex::new(Cache { topics: BTreeMap::new(), swept: runtime::now() });
        Self { client, root, cache, level: Mutex::default(), old_times: Mutex::default() }
    }

    pub async fn partition(&self, name: &str, index: i32) -> Result<Partition, ResponseError> {
        if let Some(partition) = self.topic(name).await?.partition(index) {
            return Ok(partition);
        }
        // Another gateway may just have added it.
        self.fresh(name).await?.partition(index).ok_or(ResponseError::UnknownTopicOrPartition)
    }

    /// The partition, for a client that is at `offset` in it. Another gateway may have shown that client a newer file.
    pub async fn partition_at(
        &self,
        name: &str,
        index: i32,
        offset: i64,
    ) -> Result<Partition, ResponseError> {
        let partition = self.partition(name, index).await?;
        if u64::try_from(offset).is_ok_and(|it| it >= partition.offsets.end)
            || partition.awaits_end_for(offset)
        {
            self.forget(name);
            return self.partition(name, index).await;
        }
        Ok(partition)
    }

    /// What the leader says that a binding's partition is now, if it is anything. The cache is only corrected, and never used.
    pub async fn rebind(&self, old: &Binding) -> Result<Option<Binding>, Error> {
        let partition = match look_up(self.client.clone(), self.root.join(&old.topic)?).await {
            Err(Error::NotFound(_)) => None,
            topic => topic?.partitions.get(old.index as usize).cloned(),
        };
        let new = partition.map(|it| it.binding(&old.topic, old.index));
        if new.as_ref() != Some(old) {
            self.forget(&old.topic);
        }
        Ok(new)
    }

    /// Passes on the outcome of a request about a file. But if the token was refused because the file has been moved beyond its
    /// path, the client is told to try again, since it still has its rights to the topic.
    pub async fn unless_moved<T>(
        &self,
        binding: &Binding,
        outcome: Result<T, ResponseError>,
    ) -> Result<T, ResponseError> {
        let Err(ResponseError::TopicAuthorizationFailed | ResponseError::GroupAuthorizationFailed) = outcome
        else {
            return outcome;
        };
        match Box::pin(self.rebind(binding)).await {
            Ok(Some(current)) if current == *binding => outcome,
            Ok(_) => Err(ResponseError::NotLeaderOrFollower),
            Err(error) => Err(errors::for_topic(&error)),
        }
    }

    /// The topic as it is now. Unlike [`fresh`](Self::fresh), this leaves the cache to requests that go on through an election.
    pub async fn uncached(&self, name: &str) -> Found {
        let path = self.path_of(name)?;
        self.require_finalized().await?;
        look_up(self.client.clone(), path).await.map_err(for_look_up)
    }

    /// The topic as it was a second ago at most, unless the leader is slow to answer. That it is missing is never cached.
    pub async fn topic(&self, name: &str) -> Found {
        self.find(name, CACHE_AGE_MAX, REFRESH_WAIT).await
    }

    /// Begins the look-ups that [`topic`](Self::topic) would, so that a request which names many topics waits for them all at once.
    pub fn prefetch<'a>(&self, names: impl IntoIterator<Item = &'a TopicName>) {
        for name in names.into_iter().take(PREFETCHES_MAX).filter(|_| self.level.lock().has(Feature::Numbers))
        {
            _ = self.begin(name, CACHE_AGE_MAX);
        }
    }

    /// The topic as it is now, or as it was last seen if the leader takes over a second.
    pub async fn refreshed(&self, name: &str) -> Found {
        self.find(name, Duration::ZERO, CACHE_AGE_MAX).await
    }

    /// The topic as it is now.
    pub async fn fresh(&self, name: &str) -> Found {
        self.forget(name);
        self.topic(name).await
    }

    async fn find(&self, name: &str, age_max: Duration, wait: Duration) -> Found {
        self.path_of(name)?;
        self.require_finalized().await?;
        let LookUp { began, found, earlier, .. } = self.begin(name, age_max)?;
        let found = match earlier {
            Some(earlier) => match runtime::timeout_at(began + wait, found).await {
                Ok(Err(ResponseError::NotLeaderOrFollower)) | Err(_) => Ok(earlier),
                Ok(found) => found,
            },
            None => found.await,
        };
        found.inspect_err(|_| self.forget(name))
    }

    fn begin(&self, name: &str, age_max: Duration) -> Result<LookUp, ResponseError> {
        let path = self.path_of(name)?;
        let begin = || look_up(self.client.clone(), path).map(|it| it.map_err(for_look_up));
        Ok(self.cache.lock().look_up(name, age_max, || Task::spawn(begin())))
    }

    pub async fn create(
        &self,
        path: &FilePath,
        partitions: u32,
        configs: &KafkaConfigs,
        retention: Option<Retention>,
    ) -> Result<(), Error> {
        let request = |creation| CreateTopic {
            added: Added,
            creation,
            path: path.clone(),
            partitions,
            configs: configs.clone().into(),
            retention: retention.into(),
        };
        self.client
            .create(path, None, |creation| async move { self.client.change(&request(creation)).await })
            .await
    }

    pub fn forget(&self, name: &str) {
        self.cache.lock().topics.remove(name);
    }

    /// The names in the root that a topic could have. A directory among them is no topic unless it has a file named 0.
    pub async fn names(&self) -> Result<Vec<TopicName>, ResponseError> {
        let entries = match self.client.list(self.root.as_str()).await {
            Err(Error::NotFound(_)) => Vec::new(),
            Err(Error::Forbidden(_)) => {
                let scope = self.read_scope().await?;
                return Ok(Vec::from_iter(scope.and_then(|it| self.name_of(&it)).map(|(name, _)| name)));
            }
            entries => entries.map_err(|error| errors::for_topic(&error))?,
        };
        let names = entries.into_iter().map(|entry| entry.name).filter(|name| is_legal(name));
        Ok(names.map(|name| TopicName(name.into())).collect())
    }

    /// The path under which the session's token may read, if it may read at all.
    pub async fn read_scope(&self) -> Result<Option<FilePath>, ResponseError> {
        self.require_finalized().await?;
        match self.client.call(&GetReadScope(Added)).await {
            Err(Error::Forbidden(_)) => Ok(None),
            scope => scope.map(Some).map_err(|error| errors::for_topic(&error)),
        }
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
        self.cluster_has(Feature::Numbers)
            .await?
            .then_some(())
            .ok_or(ResponseError::UnsupportedForMessageFormat)
    }

    pub async fn cluster_has(&self, feature: Feature) -> Result<bool, ResponseError> {
        self.look_up_feature(feature).await.map_err(|error| errors::for_topic(&error))
    }

    pub async fn look_up_feature(&self, feature: Feature) -> Result<bool, Error> {
        if !self.level.lock().has(feature) {
            let found = level_of_cluster(&self.client, feature).await?;
            let mut level = self.level.lock();
            *level = found.max(*level);
        }
        Ok(self.level.lock().has(feature))
    }
}

/// Any coordinator says its own level, which is too low until it has caught up. So only the leader is believed about a low one.
async fn level_of_cluster(client: &Client, wanted: Feature) -> Result<Level, Error> {
    let level = client.call(&GetLevel).await?;
    if level.has(wanted) {
        return Ok(level);
    }
    match client.stat("/").await {
        Ok(_) | Err(Error::Forbidden(_)) => client.call(&GetLevel).await,
        Err(error) => Err(error),
    }
}

async fn look_up(client: Client, path: FilePath) -> Result<Arc<Topic>, Error> {
    let OpenedTopic { node, partitions, earlier, configs } =
        client.call(&OpenTopic { added: Added, path: path.clone() }).await?;
    let rules = BatchRules::of(&configs);
    let partition = |(index, (opened, offsets)): (usize, (Opened, _))| {
        let path = if opened.file == node { path.clone() } else { path.join(&index.to_string())? };
        Ok(Partition {
            path,
            opened,
            offsets,
            earlier: earlier.get(index).copied().unwrap_or_default(),
            rules,
        })
    };
    let partitions = partitions.into_iter().enumerate().map(partition).collect::<Result<_, Error>>()?;
    Ok(Arc::new(Topic { path, node, partitions, configs: configs.0 }))
}

/// The replies that name topics have no room for a message.
fn for_look_up(error: Error) -> ResponseError {
    let Error::Invalid(cause) = error else { return errors::for_topic(&error) };
    tracing::warn!(%cause, "a Kafka client is refused a topic");
    ResponseError::InvalidTopicException
}

impl Cache {
    fn look_up(&mut self, name: &str, age_max: Duration, begin: impl FnOnce() -> Task<Found>) -> LookUp {
        let now = runtime::now();
        self.topics.get_mut(name).into_iter().for_each(|last| last.used = now);
        let earlier = match self.topics.get(name) {
            Some(last) if now - last.began < age_max => return last.clone(),
            Some(last) => match last.found.clone().now_or_never() {
                None if now - last.began >= CACHE_AGE_MAX => return last.clone(),
                None | Some(Err(ResponseError::NotLeaderOrFollower)) => last.earlier.clone(),
                Some(found) => found.ok(),
            },
            None => None,
        };
        if now - self.swept >= CACHE_AGE_MAX {
            self.topics.retain(|_, last| now - last.used < UNUSED_TIMEOUT);
            self.swept = now;
        }
        let look_up = LookUp { began: now, used: now, found: begin().shared(), earlier };
        self.topics.insert(name.to_owned(), look_up.clone());
        look_up
    }
}

fn is_legal(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed) && name != "." && name != ".."
}

fn partition_index(name: &str) -> Option<usize> {
    name.parse().ok().filter(|index: &usize| *index < PARTITIONS_MAX as usize && index.to_string() == name)
}
