//! A consumer of a file, a directory or a pattern.

use std::fmt;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use protocol::FilePath;
use protocol::level::Feature;
use protocol::messages::consumers::{ConsumerName, DirectoryPlace};
use protocol::messages::set_consumers::{SetChange, SetState};

use super::departed::import;
use super::file_consumer::{FileConsumer, Options};
use super::home::{Home, NamedSet, ledger_of};
use super::manage::parse_name;
use super::{Batch, ConsumeOptions, Consumer, RETRY_DELAY, is_passing};
use crate::file_set::{FileSet, Plan, Selection, Widening};
use crate::{Client, Error};

/// Gives batches from a file, from all the files beneath a directory, or from those that a pattern matches. Each file has its
/// own [`Consumer`] of the one name, and each batch is from one file.
///
/// It takes the files in the order that a [`FilesReader`](crate::FilesReader) does, and so first finishes those
/// that have left while no consumer was running. It fails if one was removed unfinished. [`Client::consume_files`] makes one.
pub struct FilesConsumer(Files);

enum Files {
    One(Box<One>),
    Many(Box<FileSet<FileConsumer>>),
}

struct One {
    consumer: Consumer,
    widening: Option<Widening>,
    /// It still had the file when that became one of a directory's.
    may_take_directory: bool,
}

impl Client {
    /// Like [`consumer`](Self::consumer), for a path that may also be a directory or a [pattern](Self::read_files).
    pub async fn consume_files(
        &self,
        name: &str,
        path: &str,
        options: ConsumeOptions,
    ) -> Result<FilesConsumer, Error> {
        let mark = if options.follow { Widening::mark(self, path).await? } else { None };
        let selection = match self.consumer(name, path, options.clone()).await {
            Ok(consumer) => {
                let (path, file) = (consumer.named.path.clone(), consumer.named.opened.file);
                let widening = mark.map(|mark| Widening::new(self, path, file, mark));
                let one = One { consumer, widening, may_take_directory: false };
                return Ok(FilesConsumer(Files::One(Box::new(one))));
            }
            Err(error) => Selection::instead_of(path, error)?,
        };
        Ok(FilesConsumer(self.consume_many(parse_name(name)?, selection, options).boxed().await?))
    }

    async fn consume_many(
        &self,
        name: ConsumerName,
        selection: Selection,
        options: ConsumeOptions,
    ) -> Result<Files, Error> {
        self.known_level().require(Feature::Renames)?;
        let named = NamedSet { client: self.clone(), name: name.clone(), path: selection.path.clone() };
        let home = Arc::new(Home::open(named, options.shared).await?);
        loop {
            let plan = Plan {
                client: self.clone(),
                selection: selection.clone(),
                follows: options.follow,
                allows_repeats: options.allow_gaps,
                allows_gaps: options.allow_gaps,
                on_gap: options.on_gap.clone(),
                consumer: Some(name.clone()),
                listed_count: Default::default(),
                options: Options { consume: options.clone(), home: home.clone() },
            };
            let set = open_set(plan, &home).await?;
            if home.save_at_start(&set.ledger).await? {
                return Ok(Files::Many(Box::new(set)));
            }
        }
    }
}

async fn open_set(plan: Plan<FileConsumer>, home: &Home) -> Result<FileSet<FileConsumer>, Error> {
    let state = home.load().await?;
    let mut earlier_mark = 0;
    let place = match state.clone() {
        Some(SetState { ledger: Some(saved), .. }) => {
            let look = plan.look(Some(saved.mark), false).await?;
            return FileSet::open(plan, ledger_of(saved), look, true).await;
        }
        Some(it) => it.inherited.unwrap_or(DirectoryPlace { began: it.handle.id.0, checked_below: 0 }),
        None => {
            earlier_mark = plan.next_move().await?.unwrap_or_default();
            home.named.advance_place(0).await?
        }
    };
    let imported = import(&plan, &home.named.name, place, earlier_mark).await?;
    // Below level 4, another worker's unfinished first look passes for an earlier run.
    let has_begun = state.as_ref().map_or(imported.has_run, |it| {
        it.inherited.is_some() || imported.first_partition_id.is_some_and(|id| id < it.handle.id)
    });
    let look = plan.look(imported.ledger.mark, !has_begun && !imported.has_run).await;
    if let (Err(Error::NotFound(_)), Some(state)) = (&look, state) {
        // A mistyped pattern shouldn't use up a name.
        _ = plan.client.call(&home.named.request(Some(state.handle), SetChange::Remove)).await;
    }
    FileSet::open(plan, imported.ledger, look?, has_begun).await
}

impl One {
    async fn take_directory(&mut self, directory: Selection) -> Result<Files, Error> {
        let consumer = &mut self.consumer;
        if !self.may_take_directory {
            consumer.current_state().await?;
            self.may_take_directory = true;
        }
        consumer.release_claim().await;
        let (named, options) = (&consumer.named, consumer.options.clone());
        named.client.consume_many(named.name.clone(), directory, options).boxed().await
    }
}

impl FilesConsumer {
    /// Like [`Consumer::next`]. A follower that isn't shared may hold a batch of each file ready.
    pub async fn next(&mut self) -> Result<Option<Batch>, Error> {
        let set = loop {
            let one = match &mut self.0 {
                Files::One(one) => one,
                Files::Many(set) => break set,
            };
            let Some(widening) = &mut one.widening else { return one.consumer.next().await };
            let directory = tokio::select! {
                biased;
                (directory, _) = widening.wait() => directory,
                batch = one.consumer.next() => return batch,
            };
            match one.take_directory(directory).await {
                Err(error) if is_passing(&error) => runtime::sleep(RETRY_DELAY).await,
                many => self.0 = many?,
            }
        };
        if !set.advance().await? {
            set.plan.options.home.save(&set.ledger).await?;
        }
        let retries_without_limit = set.plan.follows;
        let batch = set.current_mut().and_then(|member| member.source_mut().batch.take());
        Ok(batch.map(|batch| Batch { retries_without_limit, ..batch }))
    }

    /// The path that the last batch's file had when it was found, unless this consumes a single file.
    pub fn path(&self) -> Option<&str> {
        match &self.0 {
            Files::One(_) => None,
            Files::Many(set) => set.current().map(|member| member.path()),
        }
    }

    /// Whether it gives the records of a file at `path`, or would if there were one.
    pub fn takes(&self, path: &FilePath) -> bool {
        match &self.0 {
            Files::One(one) => one.consumer.named.path == *path,
            Files::Many(set) => set.plan.selection.takes(path),
        }
    }

    /// Like [`Consumer::close`]. It also gives back the batches that were being held ready.
    pub async fn close(self) {
        let sources = match self.0 {
            Files::One(one) => return one.consumer.close().await,
            Files::Many(set) => set.close().await,
        };
        let close = async |FileConsumer { consumer, batch, .. }| {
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
