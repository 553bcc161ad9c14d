//! Raft's calls to the other members, and the conditions on which their replies count.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use protocol::Addr;
use rpc::{CallError, Callee, Identity, Pool};
use runtime::Instant;

use crate::Config;
use crate::membership::{MemberIds, quorum};
use crate::messages::{
    AppendEntries, AppendEntriesReply, MemberReply, RaftMessage, RequestVote, ToMember, VoteReply,
};
use crate::raft_types::{Ballot, EntryId, RaftId, Vote};
use crate::renewals::{RenewalAges, Renewals};
use crate::reply_expiry::{QuorumReplies, QuorumReply};
use crate::starvation::Candidacy;
use crate::storage::Log;
use crate::witnesses::HistoryVerdict;

/// An election takes a sync at the candidate and then one at each voter, so it is allowed this many times as long as
/// our own sync took.
const SYNCS_PER_ELECTION: u32 = 3;

/// A follower's log counts as full to its leader at this share of its limit. The rest is room for what can't wait.
const FOLLOWER_FULL_PERCENT: u64 = 75;

/// The kinds of traffic between members. Each has its own connections, so that a heartbeat never waits behind entries
/// or a snapshot.
#[derive(Clone, Copy)]
pub enum Channel {
    Control,
    Entries,
    /// Other calls time out while a member loads a snapshot, and would close the connection that it came by.
    Snapshots,
}

pub struct PeerAddress {
    pub id: RaftId,
    pub addr: Addr,
}

#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("its disk is gone")]
    DiskGone,
    #[error("{0}")]
    Withheld(&'static str),
}

/// This member's log, its connections to the others, and what it knows of their disks.
pub struct Peers {
    pub me: RaftId,
    pub log: Log,
    pub config: Config,
    pub control: Pool,
    entries: Pool,
    snapshots: Pool,
    /// Each snapshot that is being sent holds a clone.
    pub snapshot_transfers: Arc<()>,
    /// How full each other member's log was when it last answered, and when that was.
    log_percents: Mutex<BTreeMap<RaftId, (u64, Instant)>>,
    /// How far each other member's log is known to match this one's.
    pub matched: Mutex<BTreeMap<RaftId, u64>>,
    /// The last index that proxies have acknowledged for a gone member, and the ballot under which they did.
    proxied: Mutex<Option<EntryId>>,
    /// See [`Consensus::is_history_checked`](crate::Consensus::is_history_checked).
    pub history_verdict: Mutex<HistoryVerdict>,
    /// Members whose disks are gone: another Raft id advertises the address, or an operator has said so (S17, S18).
    pub gone: Mutex<MemberIds>,
    /// The gone members for which an operator accepts the loss of entries that only they held.
    pub loss_accepted: Mutex<MemberIds>,
    /// The recovery bound on logs: this member votes for no log that ends before this entry, its own included (S18).
    pub log_bound: Mutex<Option<EntryId>>,
    pub quorum_replies: Mutex<QuorumReplies>,
    pub renewals: Arc<Renewals>,
    /// The last index that Raft has been asked to purge. It puts that off while it is sending a follower any of it.
    pub purge_wanted: Mutex<Option<u64>>,
    pub candidacy: Mutex<Candidacy>,
    /// Pre-votes are refused until then, since the election that this member last voted in may still be waiting for
    /// disks.
    voting_until: Mutex<Instant>,
    /// The first candidate of the latest round of pre-votes, which may be this member, and when it stood.
    first_candidate: Mutex<Option<(RaftId, Instant)>>,
}

impl Peers {
    pub fn new(me: RaftId, log: Log, identity: &Identity, config: Config, renewals: Arc<Renewals>) -> Self {
        renewals.handle_log_opened(&log);
        Self {
            me,
            log,
            config,
            control: Pool::new(identity.clone()),
            entries: Pool::new(identity.clone()),
            snapshots: Pool::new(identity.clone()),
            snapshot_transfers: Arc::default(),
            log_percents: Mutex::default(),
            matched: Mutex::default(),
            proxied: Mutex::default(),
            history_verdict: Mutex::default(),
            gone: Mutex::default(),
            loss_accepted: Mutex::default(),
            log_bound: Mutex::default(),
            quorum_replies: Mutex::default(),
            renewals,
            purge_wanted: Mutex::default(),
            candidacy: Mutex::default(),
            voting_until: Mutex::new(Instant::BOOT),
            first_candidate: Mutex::default(),
        }
    }

    /// The members' addresses, in order.
    pub fn addrs(&self) -> Vec<Addr> {
        let mut addrs: Vec<_> = self
            .log
            .membership()
            .into_iter()
            .flat_map(|logged| logged.membership.members.into_values())
            .collect();
        addrs.sort();
        addrs
    }

    /// The other member that was last known to lead.
    pub fn leader(&self) -> Option<Addr> {
        let vote = self.log.vote().filter(|vote| vote.won && vote.ballot.candidate != self.me)?;
        self.log.membership()?.membership.members.remove(&vote.ballot.candidate)
    }

    /// Saves a vote, and holds off the next election in proportion to how long that took. Otherwise disks slower than
    /// the election timeout would have each election cut short by the next.
    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let (began, longest) = (runtime::now(), self.call_timeout());
        *self.voting_until.lock() = began + longest;
        self.log.save_vote(vote).await?;
        *self.voting_until.lock() = runtime::now() + longest.min(began.elapsed() * SYNCS_PER_ELECTION);
        Ok(())
    }

    /// Whether the log has yet to reach the recovery bound. Once it has, the bound is dropped: Raft's own rule, that a
    /// voter votes for no log older than its own, then implies it.
    pub fn is_below_bound(&self) -> bool {
        let mut bound = self.log_bound.lock();
        bound.take_if(|bound| Some(*bound) <= self.log.last());
        bound.is_some()
    }

    /// Why this member must neither send nor grant this vote request, if it mustn't.
    pub fn reason_to_refuse_vote(&self, vote_request: &RequestVote) -> Option<&'static str> {
        if vote_request.last < *self.log_bound.lock() {
            runtime::cover("a restarted coordinator won't vote for an older log than it heard of");
            Some("a newer log was heard of after the restart")
        } else if vote_request.is_pre_vote && runtime::now() < *self.voting_until.lock() {
            Some("an election is under way")
        } else {
            None
        }
    }

    /// When this member may answer a pre-vote: at once for the first candidate, and for each of its rivals in turn.
    ///
    /// Raft grants a pre-vote to any number of candidates. If two go on to stand in one term, the higher deposes the
    /// lower just after it has won, and the voters then wait out the winner's lease and another timeout. A rival is
    /// only delayed, so that some candidate goes on if the first ones have split the pre-votes or can't win.
    pub fn turn_of_pre_vote(&self, pre_vote: &RequestVote) -> Instant {
        let (candidate, now) = (pre_vote.vote.ballot.candidate, runtime::now());
        if pre_vote.last < self.log.last() {
            return now;
        }
        let voters = self.log.membership().map(|logged| logged.membership.voters()).unwrap_or_default();
        let round = self.config.election_timeout_min / 2;
        let mut first = self.first_candidate.lock();
        first.take_if(|(_, stood)| now >= *stood + round);
        let (first, stood) = *first.get_or_insert((candidate, now));
        // The highest goes first, since no rival that comes after it can depose it.
        let place = 1 + voters.iter().filter(|voter| **voter > candidate).count() as u32;
        if first == candidate { now } else { stood + round * place / (1 + voters.len() as u32) }
    }

    pub async fn request_vote(
        &self,
        target: &PeerAddress,
        vote_request: RequestVote,
    ) -> Result<VoteReply, PeerError> {
        if let Some(reason) = self.reason_to_refuse_vote(&vote_request) {
            return Err(PeerError::Withheld(reason));
        }
        if vote_request.is_pre_vote {
            if self.candidacy.lock().is_held_back(&self.config, runtime::now()) {
                runtime::cover("a member that was a slow leader lets the others stand first");
                return Err(PeerError::Withheld("this member was slow when it last led"));
            }
            // This member has granted its own pre-vote, so rivals wait for their turns here too.
            self.turn_of_pre_vote(&vote_request);
        }
        let Some(proxies) = self.proxies_for(target.id) else {
            return self.send_request_vote(target, &vote_request).await;
        };
        let replies =
            try_join_all(proxies.iter().map(|voter| self.send_request_vote(voter, &vote_request))).await?;
        let unanimous = VoteReply { granted: true, vote: vote_request.vote, last: None };
        Ok(replies.into_iter().find(|reply| !reply.granted).unwrap_or(unanimous))
    }

    async fn send_request_vote(
        &self,
        target: &PeerAddress,
        vote_request: &RequestVote,
    ) -> Result<VoteReply, PeerError> {
        let quorum_reply = QuorumReply { asked: runtime::now(), up_to: Some(u64::MAX) };
        let calling = self.call_for_ages(target, Channel::Control, vote_request.clone(), self.call_timeout());
        let (reply, ages) = calling.await?;
        if !reply.granted || vote_request.is_pre_vote {
            return Ok(reply);
        }
        if !self.admit(vote_request.vote, target.id, quorum_reply) {
            return Err(PeerError::Withheld("the election has taken too long"));
        }
        ages.inspect(|ages| self.renewals.handle_vote(target.id, vote_request.vote.ballot, *ages));
        Ok(reply)
    }

    pub async fn append_entries(
        &self,
        target: &PeerAddress,
        channel: Channel,
        append: AppendEntries,
    ) -> Result<AppendEntriesReply, PeerError> {
        if matches!(channel, Channel::Entries) && self.holds_up_purge(&append) {
            runtime::cover("a leader stops keeping its log for a slow follower");
            return Err(PeerError::Withheld("it is too far behind, and will be sent a snapshot"));
        }
        let Some(proxies) = self.proxies_for(target.id) else {
            return self.send_append_entries(target, channel, append).await;
        };
        runtime::cover("the surviving coordinators act as proxies for one whose disk is gone");
        let replies = try_join_all(
            proxies.iter().map(|voter| self.send_append_entries(voter, channel, append.clone())),
        )
        .await?;
        for reply in replies {
            let vote = reply.vote_after(append.vote)?;
            if vote != append.vote {
                return Ok(AppendEntriesReply::HigherVote(vote));
            }
        }
        let last = append.entries.last().map(|entry| entry.id).or(append.previous);
        let mut proxied = self.proxied.lock();
        *proxied = proxied.max(last.map(|id| EntryId { ballot: append.vote.ballot, ..id }));
        Ok(AppendEntriesReply::Matched(last))
    }

    /// How many disks hold all that proxies have acknowledged under `ballot`, if they have acknowledged anything. A gone
    /// member that returns doesn't hold it at first, though Raft has been told that it does.
    pub fn disks_with_proxied_entries(&self, ballot: Ballot) -> Option<usize> {
        let proxied = self.proxied.lock().filter(|proxied| proxied.ballot == ballot)?;
        Some(1 + self.matched.lock().values().filter(|index| **index >= proxied.index).count())
    }

    /// Whether the log is half full, and these entries are among those that should have been purged. A failed call
    /// lets Raft purge them. A follower that stayed behind, and kept answering, would otherwise keep them all for ever.
    fn holds_up_purge(&self, append: &AppendEntries) -> bool {
        let first = append.entries.first().map(|entry| entry.id.index);
        first.is_some()
            && first <= *self.purge_wanted.lock()
            && self.log.bytes() >= self.config.log_bytes_max / 2
    }

    /// Whether to put off purging, so that a member that is being sent a snapshot finds the log that follows it.
    pub fn keeps_log_for_snapshot(&self) -> bool {
        Arc::strong_count(&self.snapshot_transfers) > 1 && self.log_percent() < 50
    }

    pub fn log_percent(&self) -> u64 {
        self.log.bytes() * 100 / self.config.log_bytes_max
    }

    /// How full the fullest log is, in the most up-to-date quorum of this member and those that are answering it. Room in
    /// a follower that is behind is of no use to the next entry. Of followers that are level, the emptiest count.
    pub fn quorum_log_percent(&self) -> u64 {
        let voters = self.log.membership().map(|logged| logged.membership.voters()).unwrap_or_default();
        let mut reported = self.log_percents.lock();
        reported.retain(|id, (_, at)| voters.contains(id) && at.elapsed() < self.config.check_quorum_timeout);
        let matched = self.matched.lock();
        let mut followers: Vec<_> =
            reported.iter().map(|(id, (percent, _))| (Reverse(matched.get(id)), *percent)).collect();
        followers.sort();
        let percents =
            followers.iter().map(|(_, percent)| percent.saturating_mul(100) / FOLLOWER_FULL_PERCENT);
        percents.take(quorum(&voters) - 1).fold(self.log_percent(), u64::max)
    }

    /// Whether a follower must apply its log and take a snapshot before it takes more. Only committed entries count,
    /// since the rest might never be applied without further entries.
    pub fn is_log_full(&self) -> bool {
        let (committed, bytes_max) = (self.quorum_replies.lock().committed, self.config.log_bytes_max);
        self.log.bytes() >= bytes_max
            && committed.is_some_and(|index| self.log.bytes_through(index) >= bytes_max)
    }

    async fn send_append_entries(
        &self,
        target: &PeerAddress,
        channel: Channel,
        append: AppendEntries,
    ) -> Result<AppendEntriesReply, PeerError> {
        let (vote, asked) = (append.vote, runtime::now());
        let appended = self.call(target, channel, append).await?;
        self.note_matched(target.id, &appended);
        if let AppendEntriesReply::Matched(last) = appended
            && !self.admit(vote, target.id, QuorumReply { asked, up_to: last.map(|id| id.index) })
        {
            runtime::cover("a leader gives up its term rather than count an expired reply");
            return Ok(AppendEntriesReply::HigherVote(vote.ballot.end_of_term()));
        }
        Ok(appended)
    }

    fn note_matched(&self, follower: RaftId, reply: &AppendEntriesReply) {
        let mut matched = self.matched.lock();
        let index = matched.entry(follower).or_default();
        *index = match reply {
            AppendEntriesReply::Matched(last) => last.map_or(0, |id| id.index).max(*index),
            AppendEntriesReply::Conflict { .. } | AppendEntriesReply::HigherVote(_) => 0,
        };
    }

    fn admit(&self, vote: Vote, from: RaftId, quorum_reply: QuorumReply) -> bool {
        self.quorum_replies.lock().admit(vote, from, quorum_reply, runtime::now(), self.config.reply_lifetime)
    }

    /// Treats a member's disk as gone because an operator says so, until the member answers after all.
    pub fn forget(&self, member: RaftId, loss_accepted: bool) {
        if member != self.me {
            self.gone.lock().insert(member);
            self.loss_accepted.lock().extend(loss_accepted.then_some(member));
        }
    }

    /// The other voters that act as proxies for `member`, if it is gone and there is no quorum without it.
    pub fn proxies_for(&self, member: RaftId) -> Option<Vec<PeerAddress>> {
        let gone = Some(self.gone.lock()).filter(|gone| gone.contains(&member))?.clone();
        let membership = self.log.membership()?.membership;
        let proxies =
            membership.proxies(&gone, &self.loss_accepted.lock()).filter(|_| membership.is_voter(member))?;
        let others = membership.members.into_iter().filter(|(id, _)| proxies.contains(id) && *id != self.me);
        Some(others.map(|(id, addr)| PeerAddress { id, addr }).collect())
    }

    pub fn call_timeout(&self) -> Duration {
        self.config.reply_lifetime / 2
    }

    pub async fn call<T: RaftMessage>(
        &self,
        target: &PeerAddress,
        channel: Channel,
        message: T,
    ) -> Result<T::Reply, PeerError> {
        self.call_within(target, channel, message, self.call_timeout()).await
    }

    pub async fn call_within<T: RaftMessage>(
        &self,
        target: &PeerAddress,
        channel: Channel,
        message: T,
        timeout: Duration,
    ) -> Result<T::Reply, PeerError> {
        self.call_for_ages(target, channel, message, timeout).await.map(|(reply, _)| reply)
    }

    async fn call_for_ages<T: RaftMessage>(
        &self,
        target: &PeerAddress,
        channel: Channel,
        message: T,
        timeout: Duration,
    ) -> Result<(T::Reply, Option<RenewalAges>), PeerError> {
        let asked = runtime::now();
        let pool = match channel {
            Channel::Control => &self.control,
            Channel::Entries => &self.entries,
            Channel::Snapshots => &self.snapshots,
        };
        let is_history_checked = self.is_history_checked();
        let connection = pool.get(&target.addr);
        match connection.call(&ToMember { member: target.id, is_history_checked, message }, timeout).await? {
            MemberReply::Reply { reply, log_percent, renewal_ages } => {
                self.log_percents.lock().insert(target.id, (log_percent, runtime::now()));
                renewal_ages.inspect(|ages| self.renewals.handle_reply(target.id, asked, *ages));
                Ok((reply, *renewal_ages))
            }
            // A node that doesn't say its name may be another member. A poll of the statuses will tell.
            MemberReply::DiskGone if connection.callee() != Callee::Verified => {
                pool.forget(&target.addr);
                Err(PeerError::Withheld("another member answers at its address"))
            }
            MemberReply::DiskGone => {
                self.gone.lock().insert(target.id);
                Err(PeerError::DiskGone)
            }
        }
    }
}

impl AppendEntriesReply {
    /// The vote of a follower that replied in this way to entries sent under `ours`. Fails if it lacks the entries
    /// before them.
    pub fn vote_after(self, ours: Vote) -> Result<Vote, PeerError> {
        match self {
            Self::Matched(_) => Ok(ours),
            Self::HigherVote(theirs) => Ok(theirs),
            Self::Conflict { .. } => Err(PeerError::Withheld("a proxy has yet to catch up")),
        }
    }
}
