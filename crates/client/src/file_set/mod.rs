//! Reading or consuming all the files of a directory or a pattern, and taking up new ones.
//!
//! [`selection`] says which files those are, and a [`look`] opens any that are new. A [`FileSet`] then reads each to its end,
//! in order and a few at a time, which bounds the memory of a backlog. A follower then follows the file until it leaves the
//! selection, and reads it to its end once more. [`removals`] says what happens if it can't.

mod look;
mod removals;
mod selection;

use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::FileId;
use runtime::Task;
use tokio::sync::watch;

pub use self::look::{Known, Plan};
use self::look::{Look, OpenedFile};
pub use self::selection::Selection;
use crate::consume::is_passing;
use crate::{Error, FoundFile};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A reader or a consumer of one file.
pub trait Source: Sized + Send + 'static {
    type Options: Send + Sync;

    /// How many files may be read at once on the way to their ends.
    const READ_AT_ONCE: usize;

    /// A file `is_new` if it has come since the read began.
    fn open(
        plan: &Plan<Self>,
        file: &FoundFile,
        is_new: bool,
    ) -> impl Future<Output = Result<Self, Error>> + Send;

    /// Whether it was opened as a follower.
    fn follows(&self) -> bool;

    /// Goes on from where it is, for ever or up to the file's present end. Cancelling this loses nothing.
    fn reopen(
        &mut self,
        plan: &Plan<Self>,
        file: &FoundFile,
        follows: bool,
    ) -> impl Future<Output = Result<(), Error>> + Send;

    /// Waits until it has something to give. Returns false at its end. Cancelling this loses nothing.
    fn wait(&mut self) -> impl Future<Output = Result<bool, Error>> + Send;
}

/// One file, and how far it has come.
pub struct Entry<S> {
    opened: OpenedFile<S>,
    pass: Pass,
    has_left: watch::Receiver<bool>,
    _read_ahead: Option<Box<dyn Send + Sync>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    First,
    /// Its source has yet to be reopened as a follower.
    ToFollow,
    Following,
    /// It has left, and its source has yet to be reopened.
    ToFinish,
    Last,
    /// It has been removed, or is beyond the token's rights, and the read goes on without it.
    Gone,
}

type Waited<S> = (Box<Entry<S>>, Result<bool, Error>);

/// What keeps a cursor. It is told of every change to the set's files but the current one's progress.
pub trait Observer<S> {
    /// The file has been opened, or is no longer the current one.
    fn note(&mut self, _file: FileId, _source: &S) {}

    /// The file has left the selection, and nothing more will be read of it.
    fn forget(&mut self, _file: FileId) {}
}

impl<S> Observer<S> for () {}

pub struct FileSet<S: Source, O> {
    pub plan: Arc<Plan<S>>,
    pub observer: O,
    pub next_move: Option<u64>,
    current: Option<Box<Entry<S>>>,
    /// The files that are on their first pass, in order: those that are being read, and then the rest.
    begun: VecDeque<Task<Waited<S>>>,
    queued: VecDeque<Box<Entry<S>>>,
    followed: FuturesUnordered<Task<Waited<S>>>,
    /// Every file that is open, with the means to tell it that it has left.
    open: BTreeMap<FileId, watch::Sender<bool>>,
    looking: Option<Task<Result<Look<S>, Error>>>,
    is_closing: watch::Sender<bool>,
}

impl<S: Source> Entry<S> {
    pub fn file(&self) -> &FoundFile {
        &self.opened.file
    }

    pub fn source(&self) -> &S {
        &self.opened.source
    }

    pub fn source_mut(&mut self) -> &mut S {
        &mut self.opened.source
    }

    async fn wait(&mut self, plan: &Plan<S>) -> Result<bool, Error> {
        loop {
            let mut waited = self.try_wait(plan).await;
            if let Err(error) = waited {
                let FoundFile { path, opened } = &self.opened.file;
                let passing = plan.pass_loss_of(opened.file, path, error).await;
                waited = passing.inspect(|()| self.pass = Pass::Gone).map(|()| false);
            }
            match waited {
                Err(error) if plan.follows && is_passing(error.cause()) => {
                    // A follower waits without limit, but mustn't hold the other files up meanwhile.
                    if self.pass == Pass::First {
                        return Ok(false);
                    }
                    runtime::sleep(plan.client.config().backoff_max).await;
                }
                waited => return waited,
            }
        }
    }

    async fn try_wait(&mut self, plan: &Plan<S>) -> Result<bool, Error> {
        let OpenedFile { file, source, .. } = &mut self.opened;
        loop {
            self.pass = match self.pass {
                Pass::First | Pass::Last => return source.wait().await,
                Pass::Gone => return Ok(false),
                Pass::ToFollow => source.reopen(plan, file, true).await.map(|()| Pass::Following)?,
                Pass::ToFinish => source.reopen(plan, file, false).await.map(|()| Pass::Last)?,
                Pass::Following => tokio::select! {
                    biased;
                    () = until_set(&mut self.has_left) => Pass::ToFinish,
                    waited = source.wait() => return waited,
                },
            };
        }
    }
}

impl<S: Source, O: Observer<S>> FileSet<S, O> {
    /// `known` is what an earlier run has left.
    pub async fn open(plan: Plan<S>, observer: O, known: Known) -> Result<Self, Error> {
        let (plan, next_move) = (Arc::new(plan), known.next_move);
        let look = plan.clone().look(known).await?;
        let mut set = Self {
            plan,
            observer,
            next_move,
            current: None,
            begun: VecDeque::new(),
            queued: VecDeque::new(),
            followed: FuturesUnordered::new(),
            open: BTreeMap::new(),
            looking: None,
            is_closing: watch::Sender::new(false),
        };
        set.handle_look(look);
        Ok(set)
    }

    /// Adds the files that have come since the last look.
    pub async fn look_again(&mut self) -> Result<(), Error> {
        let look = self.plan.clone().look(self.known()).await?;
        self.handle_look(look);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The file that [`advance`](Self::advance) last stopped at.
    pub fn current(&self) -> Option<&Entry<S>> {
        self.current.as_deref()
    }

    pub fn current_mut(&mut self) -> Option<&mut Entry<S>> {
        self.current.as_deref_mut()
    }

    /// Waits until some file has something to give, and makes that the current one. Returns false once all have ended.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn advance(&mut self) -> Result<bool, Error> {
        if let Some(entry) = self.current.take() {
            self.observer.note(entry.file().opened.file, entry.source());
            let is_first_pass = entry.pass == Pass::First;
            let waiting = self.spawn(entry, None);
            if is_first_pass { self.begun.push_front(waiting) } else { self.followed.push(waiting) }
        }
        while let Some((entry, waited)) = self.next_waited().await? {
            self.observer.note(entry.file().opened.file, entry.source());
            if waited == Ok(false) {
                self.handle_end(entry);
            } else {
                self.current = Some(entry);
                return waited;
            }
        }
        Ok(false)
    }

    /// Stops every wait, and gives the sources back.
    pub async fn close(self) -> Vec<S> {
        self.is_closing.send_replace(true);
        let waited = self.followed.chain(FuturesUnordered::from_iter(self.begun));
        let entries: Vec<_> = waited.map(|(entry, _)| entry).collect().await;
        entries.into_iter().chain(self.current).map(|entry| entry.opened.source).collect()
    }

    async fn next_waited(&mut self) -> Result<Option<Waited<S>>, Error> {
        loop {
            self.begin_more();
            if self.plan.follows && self.looking.is_none() {
                self.looking = Some(Task::spawn(look_later(self.plan.clone(), self.known())));
            }
            let (looking, first) = (self.looking.as_mut(), self.begun.front_mut());
            let (is_looking, has_first) = (looking.is_some(), first.is_some());
            // Neither a backlog nor the followed files may starve the other, so the choice is left to chance.
            tokio::select! {
                look = async { looking.expect("there is one").await }, if is_looking => {
                    self.looking = None;
                    self.handle_look(look?);
                }
                waited = async { first.expect("there is one").await }, if has_first => {
                    self.begun.pop_front();
                    return Ok(Some(waited));
                }
                Some(waited) = self.followed.next() => return Ok(Some(waited)),
                else => return Ok(None),
            }
        }
    }

    /// Any file but the first is begun only if there is memory for its read-ahead.
    fn begin_more(&mut self) {
        let config = self.plan.client.config();
        let read_ahead_bytes = config.reads_ahead * config.read_bytes as usize;
        while self.begun.len() < S::READ_AT_ONCE
            && !self.queued.is_empty()
            && let Ok(reservation) =
                if self.begun.is_empty() { Ok(None) } else { self.plan.reserve(read_ahead_bytes) }
        {
            let entry = self.queued.pop_front().expect("there is one");
            let waiting = self.spawn(entry, reservation);
            self.begun.push_back(waiting);
        }
    }

    /// Each wait has a task, so that none of its timeouts runs out while the caller is busy with another file.
    fn spawn(&self, mut entry: Box<Entry<S>>, reservation: Option<Box<dyn Send + Sync>>) -> Task<Waited<S>> {
        let (plan, mut is_closing) = (self.plan.clone(), self.is_closing.subscribe());
        entry._read_ahead = reservation;
        Task::spawn(async move {
            let waited = tokio::select! {
                biased;
                () = until_set(&mut is_closing) => Ok(false),
                waited = entry.wait(&plan) => waited,
            };
            (entry, waited)
        })
    }

    fn handle_end(&mut self, mut entry: Box<Entry<S>>) {
        let has_left = *entry.has_left.borrow();
        if self.plan.follows && entry.pass == Pass::First {
            entry.pass = if has_left { Pass::ToFinish } else { Pass::ToFollow };
            self.followed.push(self.spawn(entry, None));
        } else if has_left || entry.pass == Pass::Gone {
            self.forget(entry.file().opened.file);
        }
    }

    fn forget(&mut self, file: FileId) {
        self.open.remove(&file);
        self.observer.forget(file);
    }

    fn known(&self) -> Known {
        Known {
            open: self.open.keys().copied().collect(),
            next_move: self.next_move,
            has_looked: true,
            ..Known::default()
        }
    }

    fn handle_look(&mut self, Look { present, opened, next_move }: Look<S>) {
        self.next_move = next_move;
        for opened in opened {
            let (file, (tell, has_left)) = (opened.file.opened.file, watch::channel(false));
            self.observer.note(file, &opened.source);
            self.open.insert(file, tell);
            let pass = if opened.source.follows() { Pass::Following } else { Pass::First };
            let entry = Box::new(Entry { opened, pass, has_left, _read_ahead: None });
            if pass == Pass::First {
                self.queued.push_back(entry)
            } else {
                self.followed.push(self.spawn(entry, None))
            }
        }
        for (_, tell) in self.open.iter().filter(|(file, _)| !present.contains(file)) {
            tell.send_replace(true);
        }
    }
}

async fn look_later<S: Source>(plan: Arc<Plan<S>>, known: Known) -> Result<Look<S>, Error> {
    loop {
        runtime::sleep(LOOK_INTERVAL).await;
        match plan.clone().look(known.clone()).await {
            Err(error) if is_passing(&error) => {
                tracing::debug!(%error, "a follower will look for new files again")
            }
            look => return look,
        }
    }
}

async fn until_set(flag: &mut watch::Receiver<bool>) {
    if flag.wait_for(|is_set| *is_set).await.is_err() {
        pending().await
    }
}
