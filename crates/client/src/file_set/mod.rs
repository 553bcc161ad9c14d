//! Reading or consuming all the files of a directory or a pattern, and taking up new ones.
//!
//! [`selection`] says which files those are, [`look`] asks the cluster about them, and the [`ledger`] decides what is owed. A
//! [`FileSet`] gives each [`member`] its turns. It reads them to their ends in order and a few at a time, which bounds the memory
//! of a backlog. A follower then follows each file that is in the selection, as far as memory allows, and polls the others.

mod ledger;
mod look;
mod member;
mod selection;
mod widening;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{ChunkSize, FileId};
use runtime::Task;
use tokio::sync::watch;

pub use self::ledger::{Account, Ledger};
use self::ledger::{Doubt, Question, Verdict};
pub use self::look::Plan;
use self::look::{Answer, Look};
pub use self::member::{Begin, Member, Source, Step};
use self::member::{Outcome, Turn, until};
pub use self::selection::Selection;
pub use self::widening::Widening;
use crate::consume::is_passing;
use crate::found_file::{FILES_AT_ONCE, Listed};
use crate::{Error, Gap};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A file that isn't followed is polled less often the longer it has been quiet, down to these rates.
const LISTED_POLL_INTERVAL_MAX: Duration = Duration::from_secs(10);
const DEPARTED_POLL_INTERVAL_MAX: Duration = Duration::from_secs(60);
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// What an open file that is waiting for its turn is charged, and one that is followed.
const FILE_BYTES: usize = 16 << 10;
const FOLLOWED_FILE_BYTES: usize = 1 << 20;

type Turned<S> = (Box<Member<S>>, Result<Outcome, Error>);

pub struct FileSet<S: Source> {
    pub plan: Arc<Plan<S>>,
    /// It lacks only the current file's latest progress.
    pub ledger: Ledger<S::Place>,
    chunk_size: ChunkSize,
    current: Option<Box<Member<S>>>,
    /// The files whose turns come in order: those that have begun, and then the rest.
    begun: VecDeque<Task<Turned<S>>>,
    queued: VecDeque<Box<Member<S>>>,
    unordered: FuturesUnordered<Task<Turned<S>>>,
    /// Every file that has an open account, with the means to tell it whether it has left.
    members: BTreeMap<FileId, watch::Sender<bool>>,
    /// The files whose loss has been warned of. Both a file's source and the next look may meet one.
    named_losses: BTreeSet<FileId>,
    looking: Option<Task<Result<Look, Error>>>,
    is_closing: watch::Sender<bool>,
}

impl<S: Source> FileSet<S> {
    /// `look` is from the ledger's mark, and is the read's first unless that `has_begun`. This opens every file that is to be read,
    /// and so fixes the start of each.
    pub async fn open(
        plan: Plan<S>,
        ledger: Ledger<S::Place>,
        look: Look,
        has_begun: bool,
    ) -> Result<Self, Error> {
        let chunk_size = match look.listed.first() {
            Some(file) => file.chunk_size,
            None => plan.client.chunk_size().await?,
        };
        let mut set = Self {
            plan: Arc::new(plan),
            ledger,
            chunk_size,
            current: None,
            begun: VecDeque::new(),
            queued: VecDeque::new(),
            unordered: FuturesUnordered::new(),
            members: BTreeMap::new(),
            named_losses: BTreeSet::new(),
            looking: None,
            is_closing: watch::Sender::new(false),
        };
        let members = set.handle_look(look)?;
        let members = set.settle_departed(members).await?;
        set.open_sources(members, !has_begun).await?;
        set.ledger.prune();
        Ok(set)
    }

    /// Adds the files that have come since the last look.
    pub async fn look_again(&mut self) -> Result<(), Error> {
        let look = self.plan.look(self.ledger.mark, false).await?;
        self.admit(look)
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.unordered.is_empty()
    }

    /// The file that [`advance`](Self::advance) last stopped at, if that has a source.
    pub fn current(&self) -> Option<&Member<S>> {
        self.current.as_deref().filter(|member| member.source.is_some())
    }

    pub fn current_mut(&mut self) -> Option<&mut Member<S>> {
        self.current.as_deref_mut().filter(|member| member.source.is_some())
    }

    /// Waits until some file has something to give, and makes that the current one. Returns false once all have ended.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn advance(&mut self) -> Result<bool, Error> {
        if let Some(member) = self.current.take() {
            self.note(&member);
            self.go_on(member);
        }
        while let Some((mut member, outcome)) = self.next_turned().await? {
            self.note(&member);
            match outcome {
                Ok(Outcome::Step(Step::Progress)) => self.go_on(member),
                Ok(Outcome::Step(Step::End)) => self.handle_end(member),
                Ok(Outcome::Step(Step::Blocked)) if self.plan.follows => self.handle_end(member),
                Ok(Outcome::Step(Step::Blocked)) => {
                    self.begin_turn(member, Turn::Rest(BLOCKED_POLL_INTERVAL))
                }
                Ok(Outcome::Refused(refusal)) => {
                    member.refusal = Some(refusal);
                    self.ask_next(member);
                }
                Ok(Outcome::Answered(question, answer)) => self.handle_answer(member, question, answer)?,
                ready_or_failed => {
                    member.active_at = runtime::now();
                    self.current = Some(member);
                    return ready_or_failed.map(|_| true);
                }
            }
        }
        Ok(false)
    }

    /// Stops every turn, and gives the sources back.
    pub async fn close(self) -> Vec<S> {
        self.is_closing.send_replace(true);
        let turns = self.unordered.chain(FuturesUnordered::from_iter(self.begun));
        let members: Vec<_> = turns.map(|(member, _)| member).collect().await;
        members.into_iter().chain(self.current).filter_map(|member| member.source).collect()
    }

    /// Gives the members that the look has added: those that have left already, and then the rest in order of path.
    fn handle_look(&mut self, look: Look) -> Result<Vec<Box<Member<S>>>, Error> {
        let Look { sighting, listed } = look;
        let label = |file| {
            let path = listed.iter().find(|it| it.id == file).map(|it| &it.path);
            let old_path =
                || sighting.departures.iter().find(|(it, _)| it.file == file).map(|(_, path)| path);
            path.or_else(old_path).unwrap_or(&self.plan.selection.path).as_str()
        };
        self.ledger.look(&sighting, |doubt| match doubt {
            Doubt::DroppedPlace(file) => self.plan.pass_dropped_place(label(file)),
            _ => self.plan.pass_forgotten_moves(),
        })?;
        self.plan.listed_count.store(listed.len(), Ordering::Relaxed);
        for (file, tell) in &self.members {
            let has_left = !sighting.listed.contains(file);
            tell.send_if_modified(|it| std::mem::replace(it, has_left) != has_left);
        }
        let departed = self.ledger.open_files().filter(|file| !sighting.listed.contains(file)).map(|id| {
            let path =
                self.ledger.accounts[&id].old_path.as_ref().unwrap_or(&self.plan.selection.path).clone();
            Listed { id, path, chunk_size: self.chunk_size }
        });
        let new = Vec::from_iter(departed.chain(listed).filter(|file| !self.members.contains_key(&file.id)));
        Ok(new.into_iter().map(|file| self.add_member(!sighting.listed.contains(&file.id), file)).collect())
    }

    fn add_member(&mut self, has_left: bool, file: Listed) -> Box<Member<S>> {
        let (tell, has_left) = watch::channel(has_left);
        self.members.insert(file.id, tell);
        Box::new(Member {
            place: self.ledger.accounts[&file.id].place.clone(),
            file,
            source: None,
            turn: Turn::Read,
            has_left,
            active_at: runtime::now(),
            refusal: None,
            memory: None,
            read_ahead: None,
        })
    }

    /// Gives the members that are to be read.
    async fn settle_departed(&mut self, members: Vec<Box<Member<S>>>) -> Result<Vec<Box<Member<S>>>, Error> {
        let (departed, listed): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.has_left());
        let questions = Vec::from_iter(departed.iter().map(|member| self.question(member.file.id)));
        let (plan, chunk_size) = (self.plan.clone(), self.chunk_size);
        let asking = stream::iter(questions).map(move |(question, done)| {
            let plan = plan.clone();
            async move { (question, plan.ask(question.file, chunk_size, done).await) }
        });
        let answers: Vec<_> = asking.buffered(FILES_AT_ONCE).collect().await;
        let mut to_read = Vec::new();
        for (member, (question, answer)) in departed.into_iter().zip(answers) {
            let answer = answer.map_err(|error| error.in_file(member.path()))?;
            match self.settle(&member, question, answer)? {
                Verdict::Read => to_read.push(member),
                Verdict::Rest | Verdict::AskAgain => self.rest(member),
                Verdict::Closed => {}
            }
        }
        Ok(to_read.into_iter().chain(listed).collect())
    }

    async fn open_sources(&mut self, members: Vec<Box<Member<S>>>, is_first_look: bool) -> Result<(), Error> {
        let plan = self.plan.clone();
        let opening = stream::iter(members.into_iter().enumerate()).map(move |(nth, mut member)| {
            let plan = plan.clone();
            async move {
                let begin = if is_first_look { Begin::AsAsked } else { member.begin() };
                if plan.follows && S::follows_at_once(&plan, &begin) {
                    member.turn = Turn::Follow;
                }
                member.memory = plan.reserve(FILE_BYTES)?;
                match member.open(&plan, begin).await {
                    // Its first turn meets the refusal again, and has it judged.
                    Ok(()) | Err(Error::Removed) => Ok((nth, member)),
                    Err(error @ Error::Forbidden(_)) => match plan.is_within_reach(member.file.id).await {
                        true => Err(error.in_file(member.path())),
                        false => Ok((nth, member)),
                    },
                    Err(error) => Err(error.in_file(member.path())),
                }
            }
        });
        let opened: BTreeMap<_, _> = opening.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        for mut member in opened.into_values() {
            self.note(&member);
            if member.turn == Turn::Read {
                self.queued.push_back(member);
            } else if !member.has_left() && self.reserve_to_follow(&mut member) {
                self.go_on(member);
            } else {
                self.begin_turn(member, Turn::Read);
            }
        }
        Ok(())
    }

    /// A later look opens nothing, so that no file can keep the others from being found.
    fn admit(&mut self, look: Look) -> Result<(), Error> {
        for mut member in self.handle_look(look)? {
            let follows = self.plan.follows && S::follows_at_once(&self.plan, &member.begin());
            if member.has_left() {
                member.turn = self.asking_turn(&member);
                self.queued.push_back(member);
            } else if follows && self.reserve_to_follow(&mut member) {
                self.begin_turn(member, Turn::Follow);
            } else {
                self.queued.push_back(member);
            }
        }
        self.ledger.prune();
        self.named_losses.retain(|file| self.ledger.accounts.contains_key(file));
        Ok(())
    }

    async fn next_turned(&mut self) -> Result<Option<Turned<S>>, Error> {
        loop {
            self.begin_more();
            if self.plan.follows && self.looking.is_none() {
                self.looking = Some(Task::spawn(look_later(self.plan.clone(), self.ledger.clone())));
            }
            let (looking, first) = (self.looking.as_mut(), self.begun.front_mut());
            let (is_looking, has_first) = (looking.is_some(), first.is_some());
            // Neither a backlog nor the followed files may starve the other, so the choice is left to chance.
            tokio::select! {
                look = async { looking.expect("there is one").await }, if is_looking => {
                    self.looking = None;
                    self.admit(look?)?;
                }
                turned = async { first.expect("there is one").await }, if has_first => {
                    self.begun.pop_front();
                    return Ok(Some(turned));
                }
                Some(turned) = self.unordered.next() => return Ok(Some(turned)),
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
            let member = self.queued.pop_front().expect("there is one");
            let turn = self.spawn(member, reservation);
            self.begun.push_back(turn);
        }
    }

    /// Each turn has a task, so that none of its timeouts runs out while the caller is busy with another file.
    fn spawn(&self, mut member: Box<Member<S>>, read_ahead: Option<Box<dyn Send + Sync>>) -> Task<Turned<S>> {
        let (plan, mut is_closing) = (self.plan.clone(), self.is_closing.subscribe());
        member.read_ahead = read_ahead;
        Task::spawn(async move {
            let outcome = tokio::select! {
                biased;
                () = until(&mut is_closing, true) => Ok(Outcome::Step(Step::End)),
                outcome = member.take_turn(&plan) => outcome,
            };
            (member, outcome)
        })
    }

    /// Has a member go on with its turn, ahead of those that come in order.
    fn go_on(&mut self, member: Box<Member<S>>) {
        let is_in_order = matches!(member.turn, Turn::Read | Turn::Ask(..));
        let turn = self.spawn(member, None);
        if is_in_order { self.begun.push_front(turn) } else { self.unordered.push(turn) }
    }

    fn begin_turn(&mut self, mut member: Box<Member<S>>, turn: Turn) {
        self.change_turn(&mut member, turn);
        match turn {
            Turn::Read => self.queued.push_back(member),
            _ => self.unordered.push(self.spawn(member, None)),
        }
    }

    fn change_turn(&self, member: &mut Member<S>, turn: Turn) {
        member.source = member.source.take().and_then(S::end_turn);
        member.place = self.ledger.accounts[&member.file.id].place.clone();
        member.turn = turn;
        if turn != Turn::Follow {
            member.memory = None;
        }
    }

    fn ask_next(&mut self, mut member: Box<Member<S>>) {
        let turn = self.asking_turn(&member);
        self.change_turn(&mut member, turn);
        self.go_on(member);
    }

    fn handle_end(&mut self, mut member: Box<Member<S>>) {
        let turn = member.turn;
        match turn {
            Turn::Rest(_) if self.plan.follows && member.has_left() => {
                let turn = self.asking_turn(&member);
                self.begin_turn(member, turn);
            }
            Turn::Rest(_) | Turn::Follow => self.begin_turn(member, Turn::Read),
            Turn::Read if self.plan.follows && !member.has_left() && self.reserve_to_follow(&mut member) => {
                self.begin_turn(member, Turn::Follow)
            }
            Turn::Read | Turn::Ask(..) => self.rest(member),
        }
    }

    /// A read that doesn't follow has then finished with the file.
    fn rest(&mut self, member: Box<Member<S>>) {
        if self.plan.follows {
            let longest =
                if member.has_left() { DEPARTED_POLL_INTERVAL_MAX } else { LISTED_POLL_INTERVAL_MAX };
            let delay = (member.active_at.elapsed() / 4).clamp(LOOK_INTERVAL, longest);
            self.begin_turn(member, Turn::Rest(delay));
        }
    }

    fn handle_answer(
        &mut self,
        mut member: Box<Member<S>>,
        asked: Question,
        answer: Answer,
    ) -> Result<(), Error> {
        let verdict = match member.refusal.take() {
            // The file is within reach, so the right that was missing is another.
            Some(error @ Error::Forbidden(_)) if answer.refusal.is_none() => {
                Err(error.in_file(member.path()))
            }
            _ => self.settle(&member, asked, answer),
        };
        match verdict {
            Ok(Verdict::Read) => self.begin_turn(member, Turn::Read),
            Ok(Verdict::Rest) => self.rest(member),
            Ok(Verdict::AskAgain) => self.ask_next(member),
            Ok(Verdict::Closed) => {}
            Err(error) => {
                self.current = Some(member);
                return Err(error);
            }
        }
        Ok(())
    }

    fn settle(&mut self, member: &Member<S>, question: Question, answer: Answer) -> Result<Verdict, Error> {
        let file = member.file.id;
        if let Some(committed) = answer.committed {
            self.ledger.accounts[&file].done = committed;
        }
        let verdict = self.ledger.settle(question, answer.ending, |_| {
            match answer.refusal {
                _ if self.plan.allows_gaps => {}
                Some(error @ Error::Forbidden(_)) => return Err(error.in_file(member.path())),
                _ => return Err(Error::from(Gap::Removed).in_file(member.path())),
            }
            if self.named_losses.insert(file) {
                self.plan.on_gap.in_file(member.path()).report(&Gap::Removed);
            }
            Ok(())
        })?;
        match verdict {
            Verdict::Closed => _ = self.members.remove(&file),
            Verdict::Read => _ = self.named_losses.remove(&file),
            Verdict::Rest | Verdict::AskAgain => {}
        }
        Ok(verdict)
    }

    fn question(&self, file: FileId) -> (Question, protocol::RecordNumber) {
        (self.ledger.question(file), self.ledger.accounts[&file].done)
    }

    fn asking_turn(&self, member: &Member<S>) -> Turn {
        let (question, done) = self.question(member.file.id);
        Turn::Ask(question, done)
    }

    fn note(&mut self, member: &Member<S>) {
        if let Some(source) = &member.source {
            source.note(&mut self.ledger.accounts[&member.file.id]);
        }
    }

    fn reserve_to_follow(&self, member: &mut Member<S>) -> bool {
        let Some(memory) = &self.plan.client.config().reader_memory else { return true };
        member.memory = memory.reserve_spare(FOLLOWED_FILE_BYTES).ok();
        member.memory.is_some()
    }
}

async fn look_later<S: Source>(plan: Arc<Plan<S>>, ledger: Ledger<S::Place>) -> Result<Look, Error> {
    loop {
        runtime::sleep(LOOK_INTERVAL).await;
        let looking = async {
            S::save(&plan, &ledger).await?;
            plan.look(ledger.mark, false).await
        };
        match looking.await {
            Err(error) if is_passing(&error) => {
                tracing::debug!(%error, "a follower will look for new files again")
            }
            look => return look,
        }
    }
}
