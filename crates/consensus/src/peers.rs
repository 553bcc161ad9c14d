//! Raft's calls to the other members, and the conditions on which their answers count.

use std::io;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use protocol::Addr;
use rpc::{CallError, Identity, Pool};
use runtime::Instant;

use crate::Config;
use crate::answers::{Answer, Answers};
use crate::history::{EntryId, RaftId, Vote};
use crate::membership::Ids;
use crate::messages::{Append, Appended, Canvass, Destroyed, For, Heard, RaftMessage, Verdict};
use crate::storage::Log;

/// An election takes a sync at the candidate and then one at each voter, so it is given this many of ours.
const SYNCS_PER_ELECTION: u32 = 3;

/// Each has its own connections, so that a heartbeat never waits behind entries or a snapshot.
#[derive(Clone, Copy)]
pub enum Lane {
    Control,
    Entries,
}

pub struct Target {
    pub id: RaftId,
    pub addr: Addr,
}

#[derive(Debug, thiserror::Error)]
pub enum NoAnswer {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("its disk is gone")]
    DiskGone,
    #[error("{0}")]
    Withheld(&'static str),
}

pub struct Peers {
    pub me: RaftId,
    pub log: Log,
    pub config: Config,
    pub control: Pool,
    entries: Pool,
    /// Members whose address says that their disk is gone, or whose operator does (S17, S18).
    pub gone: Mutex<Ids>,
    /// Those of them whose operator accepts the loss of what only they knew.
    pub written_off: Mutex<Ids>,
    /// This member backs no log older than this, its own included (S18).
    pub floor: Mutex<Option<EntryId>>,
    pub answers: Mutex<Answers>,
    /// The election that this member last voted in may still be waiting for disks until then.
    voting_until: Mutex<Instant>,
}

impl Peers {
    pub fn new(me: RaftId, log: Log, identity: &Identity, config: Config) -> Self {
        Self {
            me,
            log,
            config,
            control: Pool::new(identity.clone()),
            entries: Pool::new(identity.clone()),
            gone: Mutex::default(),
            written_off: Mutex::default(),
            floor: Mutex::default(),
            answers: Mutex::default(),
            voting_until: Mutex::new(Instant::BOOT),
        }
    }

    /// The members' addresses, in order.
    pub fn addrs(&self) -> Vec<Addr> {
        let mut addrs: Vec<_> = self
            .log
            .membership()
            .into_iter()
            .flat_map(|dated| dated.membership.members.into_values())
            .collect();
        addrs.sort();
        addrs
    }

    /// The other member that was last known to lead.
    pub fn leader(&self) -> Option<Addr> {
        let vote = self.log.vote().filter(|vote| vote.won && vote.ballot.candidate != self.me)?;
        self.log.membership()?.membership.members.remove(&vote.ballot.candidate)
    }

    /// Saves a vote, and gives its election time in step with how slow the disk was. Otherwise disks slower than
    /// the election timeout would have each election cut short by the next.
    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let (began, longest) = (runtime::now(), self.call_time());
        *self.voting_until.lock() = began + longest;
        self.log.save_vote(vote).await?;
        *self.voting_until.lock() = runtime::now() + longest.min(began.elapsed() * SYNCS_PER_ELECTION);
        Ok(())
    }

    /// Whether the log has yet to reach the floor. From then on Raft's own rule, that a voter backs no log older
    /// than its own, does the floor's work.
    pub fn is_short(&self) -> bool {
        let mut floor = self.floor.lock();
        floor.take_if(|floor| Some(*floor) <= self.log.last());
        floor.is_some()
    }

    /// Why this member may not make or consider this request, if it may not.
    pub fn objection_to(&self, canvass: &Canvass) -> Option<&'static str> {
        if canvass.last < *self.floor.lock() {
            runtime::cover("a restarted coordinator won't back an older log than it heard of");
            Some("a newer log was heard of after the restart")
        } else if canvass.trial && runtime::now() < *self.voting_until.lock() {
            Some("an election is under way")
        } else {
            None
        }
    }

    pub async fn canvass(&self, target: &Target, canvass: Canvass) -> Result<Verdict, NoAnswer> {
        if let Some(objection) = self.objection_to(&canvass) {
            return Err(NoAnswer::Withheld(objection));
        }
        let Some(stand_ins) = self.stand_ins_for(target.id) else {
            return self.ask_for_vote(target, &canvass).await;
        };
        let verdicts = try_join_all(stand_ins.iter().map(|voter| self.ask_for_vote(voter, &canvass))).await?;
        let unanimous = Verdict { granted: true, vote: canvass.vote, last: None };
        Ok(verdicts.into_iter().find(|verdict| !verdict.granted).unwrap_or(unanimous))
    }

    async fn ask_for_vote(&self, target: &Target, canvass: &Canvass) -> Result<Verdict, NoAnswer> {
        let answer = Answer { asked: runtime::now(), up_to: Some(u64::MAX) };
        let verdict = self.call(target, Lane::Control, canvass.clone()).await?;
        if verdict.granted && !canvass.trial && !self.admit(canvass.vote, target.id, answer) {
            return Err(NoAnswer::Withheld("the election has taken too long"));
        }
        Ok(verdict)
    }

    pub async fn append(&self, target: &Target, lane: Lane, append: Append) -> Result<Appended, NoAnswer> {
        let Some(stand_ins) = self.stand_ins_for(target.id) else {
            return self.send_entries(target, lane, append).await;
        };
        runtime::cover("the surviving coordinators stand in for one whose disk is gone");
        let replies =
            try_join_all(stand_ins.iter().map(|voter| self.send_entries(voter, lane, append.clone())))
                .await?;
        for reply in replies {
            let vote = reply.vote_after(append.vote)?;
            if vote != append.vote {
                return Ok(Appended::Outvoted(vote));
            }
        }
        Ok(Appended::UpTo(append.entries.last().map(|entry| entry.id).or(append.previous)))
    }

    async fn send_entries(&self, target: &Target, lane: Lane, append: Append) -> Result<Appended, NoAnswer> {
        let (vote, asked) = (append.vote, runtime::now());
        let appended = self.call(target, lane, append).await?;
        if let Appended::UpTo(last) = appended
            && !self.admit(vote, target.id, Answer { asked, up_to: last.map(|id| id.index) })
        {
            runtime::cover("a leader gives up its term rather than count an expired answer");
            return Ok(Appended::Outvoted(vote.ballot.end_of_term()));
        }
        Ok(appended)
    }

    fn admit(&self, vote: Vote, from: RaftId, answer: Answer) -> bool {
        self.answers.lock().admit(vote, from, answer, runtime::now(), self.config.reply_lifetime)
    }

    /// Takes an operator's word, until the member shows up after all.
    pub fn forget(&self, Destroyed { member, written_off }: &Destroyed) {
        if *member != self.me {
            self.gone.lock().insert(*member);
            self.written_off.lock().extend(written_off.then_some(*member));
        }
    }

    /// The other voters who together answer for `member`, if it is gone and there is no quorum without it.
    pub fn stand_ins_for(&self, member: RaftId) -> Option<Vec<Target>> {
        let gone = Some(self.gone.lock()).filter(|gone| gone.contains(&member))?.clone();
        let membership = self.log.membership()?.membership;
        let stand_ins =
            membership.stand_ins(&gone, &self.written_off.lock()).filter(|_| membership.is_voter(member))?;
        let others =
            membership.members.into_iter().filter(|(id, _)| stand_ins.contains(id) && *id != self.me);
        Some(others.map(|(id, addr)| Target { id, addr }).collect())
    }

    pub fn call_time(&self) -> Duration {
        self.config.reply_lifetime / 2
    }

    pub async fn call<T: RaftMessage>(
        &self,
        target: &Target,
        lane: Lane,
        message: T,
    ) -> Result<T::Reply, NoAnswer> {
        self.call_within(target, lane, message, self.call_time()).await
    }

    pub async fn call_within<T: RaftMessage>(
        &self,
        target: &Target,
        lane: Lane,
        message: T,
        limit: Duration,
    ) -> Result<T::Reply, NoAnswer> {
        let pool = match lane {
            Lane::Control => &self.control,
            Lane::Entries => &self.entries,
        };
        match pool.call(&target.addr, &For { member: target.id, message }, limit).await? {
            Heard::Reply(reply) => Ok(reply),
            Heard::DiskGone => {
                self.gone.lock().insert(target.id);
                Err(NoAnswer::DiskGone)
            }
        }
    }
}

impl Appended {
    /// The vote of a member that was sent entries under `ours`, unless it lacks the ones before them.
    pub fn vote_after(self, ours: Vote) -> Result<Vote, NoAnswer> {
        match self {
            Self::UpTo(_) => Ok(ours),
            Self::Outvoted(theirs) => Ok(theirs),
            Self::Conflict { .. } => Err(NoAnswer::Withheld("a stand-in has yet to catch up")),
        }
    }
}
