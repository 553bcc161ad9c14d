//! One file of a set, and the turns that it takes.

use std::future::pending;
use std::time::Duration;

use protocol::RecordNumber;
use runtime::Instant;
use tokio::sync::watch;

use super::ledger::{Account, Question};
use super::look::{Answer, Plan};
use crate::consume::is_passing;
use crate::found_file::Listed;
use crate::{Error, FoundFile};

/// A reader or a consumer of one file.
pub trait Source: Sized + Send + 'static {
    type Options: Send + Sync;
    type Place: Clone + Send + Sync;

    /// How many files may be read at once on the way to their ends.
    const READ_AT_ONCE: usize;

    /// Whether a follower follows a file at once, and doesn't first read it to its end.
    fn follows_at_once(plan: &Plan<Self>, begin: &Begin<Self::Place>) -> bool;

    fn open(
        plan: &Plan<Self>,
        file: &FoundFile,
        begin: Begin<Self::Place>,
        follows: bool,
    ) -> impl Future<Output = Result<Self, Error>> + Send;

    /// Goes on for ever, or up to the file's present end. Cancelling this loses nothing.
    fn wait(&mut self, plan: &Plan<Self>, follows: bool) -> impl Future<Output = Result<Step, Error>> + Send;

    /// Writes down how far it has come.
    fn note(&self, account: &mut Account<Self::Place>);

    /// Gives what must be kept for the next turn, which otherwise opens the file at its place.
    fn end_turn(self) -> Option<Self>;

    /// Is called before each of a follower's later looks.
    fn save(
        plan: &Plan<Self>,
        ledger: &super::Ledger<Self::Place>,
    ) -> impl Future<Output = Result<(), Error>> + Send;
}

/// Where a file's source begins.
pub enum Begin<P> {
    /// It is a file of the read's first look, so where the caller asked.
    AsAsked,
    /// It came later, and is owed from number 0.
    Whole,
    At(P),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It has something to give.
    Ready,
    /// It has nothing to give, but more to [note](Source::note).
    Progress,
    /// The rest of the file is with other workers, who may yet give some back.
    Blocked,
    End,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    /// To the file's present end.
    Read,
    /// Until the file leaves.
    Follow,
    /// Until this long has passed, or the file has left or come back.
    Rest(Duration),
    /// How the file ends. The number is how far the ledger has got.
    Ask(Question, RecordNumber),
}

pub(super) enum Outcome {
    Step(Step),
    /// A read was refused because the file has been removed, or for want of a right.
    Refused(Error),
    Answered(Question, Answer),
}

pub struct Member<S: Source> {
    pub(super) file: Listed,
    pub(super) source: Option<S>,
    /// Where to open the file, if it has no source.
    pub(super) place: Option<S::Place>,
    pub(super) turn: Turn,
    pub(super) has_left: watch::Receiver<bool>,
    /// When it was found, or last gave something.
    pub(super) active_at: Instant,
    /// What its last read was refused with, until the ledger has judged that.
    pub(super) refusal: Option<Error>,
    /// For having the file open, or for following it.
    pub(super) memory: Option<Box<dyn Send + Sync>>,
    pub(super) read_ahead: Option<Box<dyn Send + Sync>>,
}

impl<S: Source> Member<S> {
    pub fn path(&self) -> &str {
        self.file.path.as_str()
    }

    pub fn source(&self) -> &S {
        self.source.as_ref().expect("the current file is open")
    }

    pub fn source_mut(&mut self) -> &mut S {
        self.source.as_mut().expect("the current file is open")
    }

    pub(super) fn has_left(&self) -> bool {
        *self.has_left.borrow()
    }

    pub(super) fn begin(&self) -> Begin<S::Place> {
        self.place.clone().map_or(Begin::Whole, Begin::At)
    }

    pub(super) async fn open(&mut self, plan: &Plan<S>, begin: Begin<S::Place>) -> Result<(), Error> {
        let opened = plan.client.open_for_reading(self.file.id, self.file.chunk_size).await?;
        let file = FoundFile { path: self.file.path.to_string(), opened };
        self.source = Some(S::open(plan, &file, begin, self.turn == Turn::Follow).await?);
        Ok(())
    }

    /// Cancelling this loses nothing.
    pub(super) async fn take_turn(&mut self, plan: &Plan<S>) -> Result<Outcome, Error> {
        loop {
            match self.try_turn(plan).await {
                Err(error @ (Error::Removed | Error::Forbidden(_)))
                    if !matches!(self.turn, Turn::Ask(..)) =>
                {
                    return Ok(Outcome::Refused(error));
                }
                // A follower waits without limit, but mustn't hold the other files up meanwhile.
                Err(error) if plan.follows && is_passing(&error) => match self.turn {
                    Turn::Follow => runtime::sleep(plan.client.config().backoff_max).await,
                    _ => return Ok(Outcome::Step(Step::End)),
                },
                outcome => return outcome.map_err(|error| error.in_file(self.path())),
            }
        }
    }

    async fn try_turn(&mut self, plan: &Plan<S>) -> Result<Outcome, Error> {
        let mut has_left = self.has_left.clone();
        let step = match self.turn {
            Turn::Read => self.wait(plan).await?,
            Turn::Follow => tokio::select! {
                biased;
                () = until(&mut has_left, true) => Step::End,
                step = self.wait(plan) => step?,
            },
            Turn::Rest(delay) => {
                _ = runtime::timeout(delay, until(&mut has_left, !self.has_left())).await;
                Step::End
            }
            Turn::Ask(question, done) => {
                let answer = plan.ask(self.file.id, self.file.chunk_size, done).await?;
                return Ok(Outcome::Answered(question, answer));
            }
        };
        Ok(Outcome::Step(step))
    }

    async fn wait(&mut self, plan: &Plan<S>) -> Result<Step, Error> {
        if self.source.is_none() {
            self.open(plan, self.begin()).await?;
        }
        let follows = self.turn == Turn::Follow;
        self.source_mut().wait(plan, follows).await
    }
}

pub(super) async fn until(flag: &mut watch::Receiver<bool>, value: bool) {
    if flag.wait_for(|it| *it == value).await.is_err() {
        pending().await
    }
}
