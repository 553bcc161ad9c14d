//! Finding out which files a selection has gained, and opening them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use protocol::messages::consumers::ConsumerName;
use protocol::messages::namespace::Removal;
use protocol::{FileId, FilePath};

use super::{Selection, Source};
use crate::found_file::{FILES_AT_ONCE, Listed};
use crate::{Client, Error, FoundFile, Gap, OnGap};

const FILES_MAX: usize = 100_000;
/// Each followed file has a long poll of its own.
const FOLLOWED_FILES_MAX: usize = 4096;
/// What a file that is waiting for its turn is charged, and one that is followed.
const FILE_BYTES: usize = 16 << 10;
const FOLLOWED_FILE_BYTES: usize = 1 << 20;

/// What one read of a selection does with every file.
pub struct Plan<S: Source> {
    pub client: Client,
    pub selection: Selection,
    pub options: S::Options,
    pub follows: bool,
    pub allows_gaps: bool,
    pub on_gap: OnGap,
    pub consumer: Option<ConsumerName>,
    /// The removals that have been warned of, by their moves. Both a file's source and the next look may meet one.
    pub named_removals: Mutex<BTreeSet<(u64, FileId)>>,
}

/// Files that may have left the selection, each with a path that it had there, or else with the selection's own.
pub type OldPaths = BTreeMap<FileId, FilePath>;

/// What a set knows when it looks.
#[derive(Clone, Default)]
pub struct Known {
    pub open: BTreeSet<FileId>,
    /// Those that an earlier run left to this one, which have to be read wherever they are now.
    pub owed: OldPaths,
    /// The first of the cluster's moves that it hasn't seen. It is `None` at the first look, and in a snapshot.
    pub next_move: Option<u64>,
    /// This isn't the read's first look, so any file that it finds is new.
    pub has_looked: bool,
}

pub struct Look<S> {
    /// The files that the selection has now.
    pub present: BTreeSet<FileId>,
    /// In order of path, after any that have left already.
    pub opened: Vec<OpenedFile<S>>,
    pub next_move: Option<u64>,
}

pub struct OpenedFile<S> {
    pub file: FoundFile,
    pub source: S,
    pub _reservation: Option<Box<dyn Send + Sync>>,
}

impl<S: Source> Plan<S> {
    pub async fn look(self: Arc<Self>, known: Known) -> Result<Look<S>, Error> {
        let first_move = match known.next_move {
            None => self.departures(None).await?.0,
            some => some,
        };
        let listed = match self.selection.list(&self.client).await {
            Err(Error::NotFound(_)) if known.has_looked => Vec::new(),
            // A follower may begin before the first file that its pattern matches.
            Err(Error::NotFound(path)) if self.follows && path != self.selection.root => Vec::new(),
            listed => listed?,
        };
        // This comes after the listing, or a file that left in between would be in neither.
        let (next_move, departed, removed) = self.departures(first_move).await?;
        let present = BTreeSet::from_iter(listed.iter().map(|file| file.id));
        let left = known.owed.clone().into_iter().chain(departed);
        let mut left =
            OldPaths::from_iter(left.filter(|(id, _)| !present.contains(id) && !known.open.contains(id)));
        for (file, removal) in removed {
            if let Some(path) = left.remove(&file) {
                self.pass_removal(file, path.as_str(), removal).await?;
            }
        }
        let mut new = self.unlisted(left).await?;
        new.extend(listed);
        new.retain(|file| !known.open.contains(&file.id));
        self.check_count(known.open.len() + new.len())?;
        let (plan, known) = (self.clone(), Arc::new(known));
        let opening = stream::iter(new).map(move |file| plan.clone().open(file, known.clone()));
        let opened: Vec<_> = opening.buffered(FILES_AT_ONCE).try_collect().await?;
        Ok(Look { present, opened: opened.into_iter().flatten().collect(), next_move })
    }

    /// The cluster's next move, the files that moves have taken from the selection since `first_move`, and which of those are removed.
    async fn departures(
        &self,
        first_move: Option<u64>,
    ) -> Result<(Option<u64>, OldPaths, BTreeMap<FileId, Removal>), Error> {
        if self.client.snapshot.is_some() {
            return Ok(Default::default());
        }
        self.named_removals.lock().retain(|(number, _)| first_move <= Some(*number));
        let page = self.selection.departures(&self.client, first_move, self.consumer.clone()).await?;
        if first_move.is_some_and(|first| !(page.remembered.start..=page.remembered.end).contains(&first)) {
            self.pass_forgotten_moves()?;
        }
        let departed = page.departures.iter().map(|it| it.file).zip(page.paths.0).collect();
        Ok((Some(page.remembered.end), departed, page.removed.0))
    }

    pub fn pass_forgotten_moves(&self) -> Result<(), Error> {
        if !self.allows_gaps {
            return Err(Gap::ForgottenMoves.into());
        }
        self.on_gap.report(&Gap::ForgottenMoves);
        Ok(())
    }

    async fn unlisted(&self, files: OldPaths) -> Result<Vec<Listed>, Error> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let chunk_size = self.client.chunk_size().await?;
        Ok(files.into_iter().map(|(id, path)| Listed { id, path, chunk_size }).collect())
    }

    fn check_count(&self, files: usize) -> Result<(), Error> {
        let (limit, done) = if self.follows { (FOLLOWED_FILES_MAX, "followed") } else { (FILES_MAX, "read") };
        if files > limit {
            let path = &self.selection.path;
            return Err(Error::Invalid(format!(
                "{path} has {files} files, and at most {limit} can be {done} together; give a narrower pattern"
            )));
        }
        Ok(())
    }

    async fn open(
        self: Arc<Self>,
        listed: Listed,
        known: Arc<Known>,
    ) -> Result<Option<OpenedFile<S>>, Error> {
        let Listed { id, path, chunk_size } = listed;
        let _reservation = self.reserve(if self.follows { FOLLOWED_FILE_BYTES } else { FILE_BYTES })?;
        let opening = async {
            let opened = self.client.open_for_reading(id, chunk_size).await?;
            let file = FoundFile { path: path.to_string(), opened };
            let source = S::open(&self, &file, known.has_looked).await?;
            Ok(OpenedFile { file, source, _reservation })
        };
        match opening.await {
            Ok(opened) => Ok(Some(opened)),
            Err(error) => self.pass_loss_of(id, path.as_str(), error).await.map(|()| None),
        }
    }

    pub fn reserve(&self, bytes: usize) -> Result<Option<Box<dyn Send + Sync>>, Error> {
        let refuse =
            |reason| Error::Unavailable(format!("there is no memory to read so many files: {reason}"));
        self.client.config().reader_memory.as_ref().map(|it| it.reserve(bytes).map_err(refuse)).transpose()
    }
}
