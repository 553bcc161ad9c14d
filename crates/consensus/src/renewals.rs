//! What members remember of the two ways in which they help to renew leases (S3): by confirming a leader, and by giving a
//! *stay* while they have none. A leader asks enough of them to learn by when the leases have run out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Refusal;
use protocol::level::Feature;
use protocol::messages::members::MembersRevision;
use protocol::messages::reach::NodeName;
use protocol::messages::stays::{AskForStay, STAY_TIMEOUT, Stay};
use rpc::{Identity, Router};
use runtime::Instant;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::member::Member;
use crate::membership::{MemberIds, min_quorum_overlap, quorum};
use crate::raft_types::{Ballot, EntryId, RaftId};
use crate::storage::{Directory, Log, MemberIdentity};
use crate::{Leadership, StartOptions, StateMachine};

/// A member's part in renewals, and what the others have told it of theirs.
pub struct Renewals {
    /// A member gives no stay for this long after it has confirmed a leader.
    leader_timeout: Duration,
    started: Instant,
    state: Mutex<State>,
}

struct State {
    last_confirmed: Option<Instant>,
    last_stay: Instant,
    /// No stay by an earlier process of this member counted in a round that began after this.
    forgotten_until: Instant,
    /// The membership that the log was last seen to have.
    membership: Option<EntryId>,
    /// The latest reply from each other member.
    stays: BTreeMap<RaftId, StayReport>,
    /// This member's latest candidacy, and when each of its voters had last confirmed a leader.
    election: (Ballot, BTreeMap<RaftId, Instant>),
}

/// How long ago a member last did each thing, or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalAges {
    confirmation: Duration,
    stay: Duration,
}

/// A member that was asked at one time had given no stay since the other.
#[derive(Clone, Copy)]
struct StayReport {
    asked: Instant,
    last_stay: Instant,
}

/// The time on this member's clock at which an age that it has just been told began, or a little later.
fn time_of(age: Duration) -> Instant {
    Instant { since_boot: runtime::now().since_boot.saturating_sub(age) }
}

/// The earliest time that `count` of each set of voters haven't passed.
fn earliest_for(
    voter_sets: &[MemberIds],
    count: fn(&MemberIds) -> usize,
    times: &BTreeMap<RaftId, Instant>,
) -> Option<Instant> {
    voter_sets.iter().try_fold(Instant::BOOT, |latest, voters| {
        let mut times = Vec::from_iter(voters.iter().filter_map(|voter| times.get(voter)));
        times.sort_unstable();
        Some(latest.max(**times.get(count(voters) - 1)?))
    })
}

/// The latest time at which the reports show that no stay was keeping a lease live. They must include a member of every
/// quorum, and all be from after that time, since a lease that is still live can be given another stay.
fn last_time_without_stays(
    voter_sets: &[MemberIds],
    reports: &BTreeMap<RaftId, StayReport>,
    lease_duration: Duration,
) -> Option<Instant> {
    let is_shown = |time: &Instant| {
        let shows =
            |report: &&StayReport| report.asked >= *time && report.last_stay + lease_duration <= *time;
        voter_sets.iter().all(|voters| {
            voters.iter().filter_map(|voter| reports.get(voter)).filter(shows).count()
                >= min_quorum_overlap(voters)
        })
    };
    reports.values().map(|report| report.asked).filter(is_shown).max()
}

impl Renewals {
    pub fn new(leader_timeout: Duration) -> Arc<Self> {
        let started = runtime::now();
        let state = State {
            last_confirmed: None,
            last_stay: Instant::BOOT,
            forgotten_until: started,
            membership: None,
            stays: BTreeMap::new(),
            election: Default::default(),
        };
        Arc::new(Self { leader_timeout, started, state: state.into() })
    }

    /// Has the member give stays. It needs only its log for that, so it can begin before its snapshot is loaded.
    pub fn add_route(
        self: &Arc<Self>,
        router: &mut Router,
        me: RaftId,
        log: &Log,
        directory: &Arc<Directory>,
    ) {
        let giver = Arc::new((self.clone(), log.clone(), Arc::downgrade(directory)));
        router.call(&giver, move |giver, _: AskForStay| async move {
            let (renewals, log, directory) = &*giver;
            // Until its directory has the level, a member may follow a leader that knows nothing of stays.
            let has_level = directory.upgrade().is_some_and(|it| it.level().has(Feature::Stays));
            let stay = has_level.then(|| renewals.give_stay(me, log)).flatten();
            stay.ok_or_else(|| Refusal::Unavailable("this coordinator has a leader, or no vote".to_owned()))
        });
    }

    /// Gives what to call once the log is open. The routes get an identity of their own, since the member's must stay out of
    /// the cluster if the snapshot proves to be damaged.
    pub fn give_stays_while_loading(
        self: &Arc<Self>,
        options: &StartOptions,
        directory: &Arc<Directory>,
        while_loading: oneshot::Sender<(Identity, Router)>,
    ) -> impl FnOnce(&MemberIdentity, &Log) + Send + use<> {
        let (renewals, directory, addr) = (self.clone(), directory.clone(), options.addr.clone());
        let identity = Identity::node().with(options.identity.credentials());
        move |member, log| {
            if member.addr == addr
                && directory.level().has(Feature::Stays)
                && identity.join(member.cluster).is_ok()
            {
                identity.raise_level(directory.level());
                let mut router = Router::default();
                router.identify_as(NodeName { addr, is_coordinator: true });
                renewals.add_route(&mut router, member.id, log, &directory);
                drop(while_loading.send((identity, router)));
            }
        }
    }

    fn give_stay(&self, me: RaftId, log: &Log) -> Option<Stay> {
        let mut state = self.state.lock();
        let logged = log.membership()?;
        let [voters] = &logged.membership.voter_sets[..] else { return None };
        let has_leader = state.last_confirmed.is_some_and(|at| at.elapsed() < self.leader_timeout);
        if has_leader || !voters.contains(&me) {
            return None;
        }
        state.last_stay = runtime::now();
        let membership = MembersRevision { term: logged.since.ballot.term, index: logged.since.index };
        Some(Stay { member: me.0, membership, quorum: quorum(voters) as u32 })
    }

    /// To be called before this member does anything that could count toward a leader's quorum.
    pub fn note_confirmation(&self) {
        self.state.lock().last_confirmed = Some(runtime::now());
    }

    /// Takes the membership with which this process starts.
    pub fn handle_log_opened(&self, log: &Log) {
        self.state.lock().membership = log.membership_since();
    }

    /// A change of members counts as a stay, since a quorum of the old ones may have given one that the new ones never saw.
    /// It is noticed here, which each of Raft's replies and each poll of the members comes to.
    pub fn ages(&self, log: &Log) -> RenewalAges {
        let mut state = self.state.lock();
        let membership = log.membership_since();
        if std::mem::replace(&mut state.membership, membership) != membership {
            state.last_stay = runtime::now();
        }
        RenewalAges {
            confirmation: state.last_confirmed.unwrap_or(self.started).elapsed(),
            stay: state.last_stay.max(state.forgotten_until).elapsed(),
        }
    }

    pub fn handle_reply(&self, from: RaftId, asked: Instant, ages: RenewalAges) {
        let report = StayReport { asked, last_stay: time_of(ages.stay) };
        let stays = &mut self.state.lock().stays;
        if stays.get(&from).is_none_or(|known| known.asked <= asked) {
            stays.insert(from, report);
        }
    }

    /// A member that has voted for a ballot confirms no earlier leader.
    pub fn handle_vote(&self, from: RaftId, ballot: Ballot, ages: RenewalAges) {
        let election = &mut self.state.lock().election;
        if ballot > election.0 {
            *election = (ballot, BTreeMap::new());
        }
        if ballot == election.0 {
            election.1.entry(from).or_insert(time_of(ages.confirmation));
        }
    }

    /// For a member that has just won: a time after which no earlier leader began a round that a quorum confirmed.
    pub fn last_round_before(&self, ballot: Ballot, me: RaftId, log: &Log) -> Option<Instant> {
        self.handle_vote(me, ballot, self.ages(log));
        let voter_sets = log.membership()?.membership.voter_sets;
        let (election, confirmations) = &self.state.lock().election;
        earliest_for(&voter_sets, quorum, confirmations).filter(|_| *election == ballot)
    }
}

impl<M: StateMachine> Member<M> {
    /// Learns from the others when this member's earlier processes can last have given a stay that counted. Otherwise no lease
    /// would run out while members kept restarting.
    pub async fn recall_stays(&self) -> Infallible {
        loop {
            // A round that one of them was in is over by then, so its other members know of it.
            runtime::sleep(STAY_TIMEOUT + STAY_TIMEOUT / 8).await;
            if let Some(last_stay) = self.poll_last_stay().await {
                let state = &mut self.peers.renewals.state.lock();
                state.forgotten_until = state.forgotten_until.min(last_stay);
                break;
            }
        }
        std::future::pending().await
    }

    async fn poll_last_stay(&self) -> Option<Instant> {
        let ours = self.peers.log.membership()?;
        let others = ours.membership.members.iter().filter(|(id, _)| **id != self.peers.me);
        let statuses = self.status_client.ask(others.map(|(_, addr)| addr.clone()).collect()).await;
        let peers =
            statuses.0.values().filter(|it| it.id != self.peers.me && it.membership.as_ref() == Some(&ours));
        let times = peers.filter_map(|it| Some((it.id, time_of((*it.renewal_ages)?.stay)))).collect();
        let [_] = &ours.membership.voter_sets[..] else { return None };
        earliest_for(&ours.membership.voter_sets, min_quorum_overlap, &times)
    }
}

impl<M: StateMachine> Leadership<M> {
    /// A time before which every renewal by an earlier leader was asked for. A second caller may follow renewals by the first,
    /// and is given the present.
    pub fn take_last_renewal(&self) -> Instant {
        self.0.last_round_before.lock().take().unwrap_or_else(runtime::now)
    }

    /// The latest time at which no stay was keeping a lease live, as far as this leader knows. A stay revives no lease, so
    /// one that had otherwise run out by then has done so for good.
    pub fn last_time_without_stays(&self, lease_duration: Duration) -> Option<Instant> {
        let (peers, now) = (&self.0.peers, runtime::now());
        if !self.0.state.level().has(Feature::Stays) {
            return Some(now);
        }
        let voter_sets = peers.log.membership()?.membership.voter_sets;
        let ours = StayReport { asked: now, last_stay: time_of(peers.renewals.ages(&peers.log).stay) };
        let mut reports = peers.renewals.state.lock().stays.clone();
        reports.retain(|member, _| voter_sets.iter().any(|voters| voters.contains(member)));
        reports.insert(peers.me, ours);
        // Only this leader is sure to have seen the last change of members, so its own report must be among them.
        let time = last_time_without_stays(&voter_sets, &reports, lease_duration);
        time.filter(|time| ours.last_stay + lease_duration <= *time)
    }
}
