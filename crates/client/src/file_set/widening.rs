//! Noticing that a followed file has moved beneath its own path, as a topic's only partition does when it gets others.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::{FileId, FilePath};
use runtime::{ExecutorId, Task};

use super::Selection;
use crate::{Client, Error};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The mark has only to stay among the moves that the cluster remembers.
const CHECKS_PER_MARK: u64 = 12;

pub struct Widening {
    watched: Arc<Watched>,
    task: Option<(Option<ExecutorId>, Task)>,
    has_happened: bool,
}

struct Watched {
    client: Client,
    directory: Selection,
    file: FileId,
    /// The path was no such directory before this move.
    mark: Mutex<u64>,
}

impl Widening {
    /// To be called before the file is looked up. It gives the mark for [`new`](Self::new), unless the cluster can't follow a directory.
    pub async fn mark(client: &Client, path: &str) -> Result<Option<u64>, Error> {
        let page = Selection::beneath(path.parse()?).departures(client, None, None).await?;
        Ok(client.known_level().has(Feature::Renames).then_some(page.remembered.end))
    }

    pub fn new(client: &Client, path: FilePath, file: FileId, mark: u64) -> Self {
        let watched =
            Watched { client: client.clone(), directory: Selection::beneath(path), file, mark: mark.into() };
        Self { watched: Arc::new(watched), task: None, has_happened: false }
    }

    /// Gives the directory, and the mark of a ledger for it. Cancelling this loses nothing.
    pub async fn wait(&mut self) -> (Selection, u64) {
        if !self.has_happened {
            // A reader of one file may outlive its runtime.
            let executor = runtime::executor_id();
            self.task.take_if(|(earlier, _)| *earlier != executor);
            let watched = &self.watched;
            (&mut self.task.get_or_insert_with(|| (executor, Task::spawn(watched.clone().watch()))).1).await;
            self.has_happened = true;
        }
        (self.watched.directory.clone(), *self.watched.mark.lock())
    }
}

impl Watched {
    async fn watch(self: Arc<Self>) {
        for nth in 1_u64.. {
            runtime::sleep(CHECK_INTERVAL).await;
            match self.has_widened(nth % CHECKS_PER_MARK == 0).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "a follower will look at its path again"),
            }
        }
    }

    async fn has_widened(&self, moves_mark: bool) -> Result<bool, Error> {
        let Self { client, directory, .. } = self;
        let mut mark = *self.mark.lock();
        if moves_mark {
            mark = directory.departures(client, None, None).await?.remembered.end;
        }
        let is_directory = match client.stat(directory.path.as_str()).await {
            Err(Error::NotFound(_) | Error::NotADirectory(_)) => false,
            entry => entry?.file.is_none(),
        };
        if is_directory && directory.list(client).await?.iter().any(|it| it.id == self.file) {
            return Ok(true);
        }
        *self.mark.lock() = mark;
        Ok(false)
    }
}
