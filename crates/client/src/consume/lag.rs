//! Describing consumers. The catalog lags an open lease by a heartbeat, so a lag of 0 is confirmed with the file's primaries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::Added;
use protocol::messages::consumers::{ConsumerInfo, ListConsumers};
use protocol::{ChunkSize, FileId, RecordNumber};

use super::manage::NamedConsumer;
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Lists the consumers of the file at `path`, or of all the files beneath it, in order of path and name.
    ///
    /// A lag of 0 means that the consumer has committed all that was acknowledged before this call.
    pub async fn list_consumers(&self, path: &str) -> Result<Vec<ConsumerInfo>, Error> {
        let request = ListConsumers { added: Added, path: path.parse()?, name: None, from: None };
        let mut consumers = self.list_confirmed(request).await?;
        consumers.sort_by(|a, b| (&a.path, &a.name).cmp(&(&b.path, &b.name)));
        Ok(consumers)
    }

    /// Describes one consumer as [`list_consumers`](Self::list_consumers) does, or fails with [`Error::NoConsumer`].
    pub async fn consumer_info(&self, name: &str, path: &str) -> Result<ConsumerInfo, Error> {
        let NamedConsumer { name, path, .. } = NamedConsumer::new(self, name, path).await?;
        let request =
            ListConsumers { added: Added, path: path.clone(), name: Some(name.clone()), from: None };
        self.list_confirmed(request).await?.pop().ok_or(Error::NoConsumer { name: name.to_string(), path })
    }

    pub(super) async fn list_as_reported(
        &self,
        mut request: ListConsumers,
    ) -> Result<Vec<ConsumerInfo>, Error> {
        let mut consumers = Vec::new();
        loop {
            let page = self.call(&request).await?;
            consumers.extend(page.consumers);
            request.from = page.next;
            if request.from.is_none() {
                return Ok(consumers);
            }
        }
    }

    async fn list_confirmed(&self, request: ListConsumers) -> Result<Vec<ConsumerInfo>, Error> {
        let mut consumers = self.list_as_reported(request.clone()).await?;
        let mut lowest_places = BTreeMap::new();
        for consumer in consumers.iter().filter(|it| it.lag_records == 0) {
            let lowest = lowest_places.entry(consumer.file).or_insert(consumer.place);
            *lowest = consumer.place.min(*lowest);
        }
        if lowest_places.is_empty() {
            return Ok(consumers);
        }
        let chunk_size = self.chunk_size().await?;
        let confirm = |(file, place)| async move {
            Ok::<_, Error>(self.await_count_beyond(file, chunk_size, place).await?.then_some(file))
        };
        let waits = stream::iter(lowest_places).map(confirm).buffer_unordered(FILES_AT_ONCE);
        let recounted: BTreeSet<_> = waits.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        if !recounted.is_empty() {
            // In the second listing, any other file may show a 0 that nobody has confirmed.
            let later = self.list_as_reported(request).await?;
            consumers.retain(|it| !recounted.contains(&it.file));
            consumers.extend(later.into_iter().filter(|it| recounted.contains(&it.file)));
        }
        Ok(consumers)
    }

    /// Says whether the file goes on beyond `place`, and if so waits until the catalog has counted that.
    async fn await_count_beyond(
        &self,
        file: FileId,
        chunk_size: ChunkSize,
        place: RecordNumber,
    ) -> Result<bool, Error> {
        let waiting = async {
            let opened = self.open_for_reading(file, chunk_size).await?;
            let end = self.numbers_of(opened.clone()).await?.end;
            let deadline = runtime::now() + self.config().timeout;
            while place < end && self.followed_numbers(opened.clone()).await?.next < end {
                if runtime::now() >= deadline {
                    let reason = "a consumer's lag is unknown, since its file's primary isn't reporting; see `tallyfs status`";
                    return Err(Error::Unavailable(reason.to_owned()));
                }
                runtime::sleep(POLL_INTERVAL).await;
            }
            Ok(place < end)
        };
        match waiting.await {
            // The next listing leaves its consumers out.
            Err(Error::Removed) => Ok(true),
            outcome => outcome,
        }
    }
}
