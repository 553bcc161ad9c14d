//! A consumer of a file, a directory or a pattern.

use std::fmt;

use futures::future::join_all;
use protocol::FilePath;
use protocol::messages::consumers::ConsumerName;

use super::departed::left_unfinished;
use super::manage::{NamedConsumer, parse_name};
use super::{Batch, ConsumeOptions, Consumer};
use crate::file_set::{FileSet, Plan, Selection, Source};
use crate::{Client, Error, FoundFile};

/// Gives batches from a file, from all the files beneath a directory, or from those that a pattern matches. Each file has its
/// own [`Consumer`] of the one name, and each batch is from one file.
///
/// It takes the files in the order that a [`FilesReader`](crate::FilesReader) does, and so first finishes those
/// that have left while no consumer was running. It fails if one was removed unfinished. [`Client::consume_files`] makes one.
pub struct FilesConsumer(Files);

enum Files {
    One(Box<Consumer>),
    Many(Box<FileSet<FileConsumer, ()>>),
}

struct FileConsumer {
    consumer: Consumer,
    batch: Option<Batch>,
}

impl Client {
    /// Like [`consumer`](Self::consumer), for a path that may also be a directory or a [pattern](Self::read_files).
    pub async fn consume_files(
        &self,
        name: &str,
        path: &str,
        options: ConsumeOptions,
    ) -> Result<FilesConsumer, Error> {
        let selection = match self.consumer(name, path, options.clone()).await {
            Ok(consumer) => return Ok(FilesConsumer(Files::One(Box::new(consumer)))),
            Err(error) => Selection::instead_of(path, error)?,
        };
        let name = parse_name(name)?;
        let plan = Plan::<FileConsumer> {
            client: self.clone(),
            selection,
            follows: options.follow,
            allows_gaps: options.allow_gaps,
            on_gap: options.on_gap.clone(),
            consumer: Some(name.clone()),
            named_removals: Default::default(),
            options: (name, options),
        };
        let known = left_unfinished(&plan, &plan.options.0).await?;
        Ok(FilesConsumer(Files::Many(Box::new(FileSet::open(plan, (), known).await?))))
    }
}

impl Source for FileConsumer {
    type Options = (ConsumerName, ConsumeOptions);

    /// A worker waits for the others at a file's end. If it held batches of later files meanwhile, two could wait for each other.
    const READ_AT_ONCE: usize = 1;

    async fn open(plan: &Plan<Self>, file: &FoundFile, _: bool) -> Result<Self, Error> {
        let ((name, options), client) = (plan.options.clone(), plan.client.clone());
        let named = NamedConsumer { client, name, path: file.path.parse()?, opened: file.opened.clone() };
        let options = ConsumeOptions { follow: false, on_gap: options.on_gap.in_file(&file.path), ..options };
        Ok(Self { consumer: Consumer::open(named, options).await?, batch: None })
    }

    fn follows(&self) -> bool {
        self.consumer.options.follow
    }

    async fn reopen(&mut self, _: &Plan<Self>, _: &FoundFile, follows: bool) -> Result<(), Error> {
        let consumer = &mut self.consumer;
        consumer.release_claim().await;
        consumer.restart_at(consumer.from);
        consumer.options.follow = follows;
        consumer.end = None;
        Ok(())
    }

    async fn wait(&mut self) -> Result<bool, Error> {
        self.batch = self.consumer.next().await?;
        Ok(self.batch.is_some())
    }
}

impl FilesConsumer {
    /// Like [`Consumer::next`]. A follower may hold a batch of each file ready.
    pub async fn next(&mut self) -> Result<Option<Batch>, Error> {
        let set = match &mut self.0 {
            Files::One(consumer) => return consumer.next().await,
            Files::Many(set) => set,
        };
        set.advance().await?;
        let retries_without_limit = set.plan.follows;
        let batch = set.current_mut().and_then(|entry| entry.source_mut().batch.take());
        Ok(batch.map(|batch| Batch { retries_without_limit, ..batch }))
    }

    /// The path that the last batch's file had when it was found, unless this consumes a single file.
    pub fn path(&self) -> Option<&str> {
        match &self.0 {
            Files::One(_) => None,
            Files::Many(set) => set.current().map(|entry| entry.file().path.as_str()),
        }
    }

    /// Whether it gives the records of a file at `path`, or would if there were one.
    pub fn takes(&self, path: &FilePath) -> bool {
        match &self.0 {
            Files::One(consumer) => consumer.named.path == *path,
            Files::Many(set) => set.plan.selection.takes(path),
        }
    }

    /// Like [`Consumer::close`]. It also gives back the batches that were being held ready.
    pub async fn close(self) {
        let sources = match self.0 {
            Files::One(consumer) => return consumer.close().await,
            Files::Many(set) => set.close().await,
        };
        let close = async |FileConsumer { consumer, batch }| {
            if let Some(batch) = batch {
                batch.release().await;
            }
            consumer.close().await;
        };
        join_all(sources.into_iter().map(close)).await;
    }
}

impl fmt::Debug for FilesConsumer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FilesConsumer").field("path", &self.path()).finish_non_exhaustive()
    }
}
