//! The members of one group, under Kafka's classic protocol. This is a state machine with no IO, clock or randomness.
//!
//! ```text
//! Empty ──join──▶ Joining ──all have joined──▶ Syncing ──the leader assigns──▶ Stable
//!                    ▲─────────── a member joins, leaves or expires ──┴───────────┘
//! ```
//!
//! The members choose the assignment themselves, so eager and cooperative assignors look the same from here.

mod member;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::protocol::StrBytes;
use runtime::Instant;

use self::member::MEMBER_OVERHEAD_BYTES;
pub use self::member::{Answer, Identity, Joined, Member, MemberId, Profile, Subscription, Ticket};

const MEMBERS_MAX: usize = 4096;
const PROTOCOLS_MAX: usize = 16;
/// These three are Kafka's defaults.
const SESSION_TIMEOUT_MIN: Duration = Duration::from_secs(6);
const SESSION_TIMEOUT_MAX: Duration = Duration::from_secs(30 * 60);
/// How long an empty group waits for more members. When a group has moved to this gateway, they come within a heartbeat.
const FIRST_REBALANCE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Empty,
    Joining {
        since: Instant,
        not_before: Instant,
    },
    Syncing {
        since: Instant,
    },
    Stable,
}

#[derive(Debug, Default)]
pub struct Membership {
    phase: Phase,
    generation: i32,
    protocol: String,
    leader: MemberId,
    members: BTreeMap<MemberId, Member>,
    /// Ids that have been given out, and when each lapses unless somebody joins with it.
    offered: BTreeMap<MemberId, Instant>,
    /// The members that came from a roster, and have yet to be heard here.
    unheard: BTreeSet<MemberId>,
    answers: Vec<(Ticket, Answer)>,
    roster: Option<Bytes>,
}

pub struct Join {
    /// It is empty for a new member, and for a static one that has restarted.
    pub member: MemberId,
    /// The id that such a member gets. It is random, so no member of an earlier life of the group has it.
    pub new_id: MemberId,
    /// The client can take its id first and then join again, so that a lost reply leaves no member behind.
    pub takes_id_first: bool,
    pub profile: Profile,
}

impl Membership {
    pub fn handle_join(&mut self, now: Instant, join: Join, ticket: Ticket) -> Result<(), ResponseError> {
        let Join { member, new_id, takes_id_first, profile } = join;
        let predecessor = profile.instance.as_deref().and_then(|it| self.id_of_instance(it)).cloned();
        self.check_profile(&profile, predecessor.as_ref().unwrap_or(&member))?;
        if !member.is_empty() {
            return self.rejoin(now, member, profile, ticket);
        }
        match predecessor {
            Some(predecessor) => self.replace(now, &predecessor, new_id, profile, ticket),
            None if self.members.len() + self.offered.len() >= MEMBERS_MAX => {
                return Err(ResponseError::GroupMaxSizeReached);
            }
            None if takes_id_first && profile.instance.is_none() => {
                self.offered.insert(new_id.clone(), now + profile.session_timeout);
                self.answers.push((ticket, Answer::IdRequired(new_id)));
            }
            None => self.enter(now, new_id, profile, ticket),
        }
        Ok(())
    }

    /// Only the leader's `assignments` count.
    pub fn handle_sync(
        &mut self,
        now: Instant,
        from: Identity,
        assignments: Vec<(MemberId, Bytes)>,
        ticket: Ticket,
    ) -> Result<(), ResponseError> {
        self.handle_heartbeat(now, from)?;
        self.wait(from.member, ticket);
        if matches!(self.phase, Phase::Syncing { .. }) && from.member == self.leader {
            let mut assignments = BTreeMap::from_iter(assignments);
            for (id, member) in &mut self.members {
                member.assignment = assignments.remove(id).unwrap_or_default();
            }
            self.become_stable();
        }
        if self.phase == Phase::Stable {
            self.answer_waiters(now, |group, id| Answer::Assigned {
                protocol_type: group.protocol_type().to_owned(),
                protocol: group.protocol.clone(),
                assignment: group.members[id].assignment.clone(),
            });
        }
        Ok(())
    }

    pub fn handle_heartbeat(&mut self, now: Instant, from: Identity) -> Result<(), ResponseError> {
        self.hear(now, from)?;
        match self.phase {
            Phase::Joining { .. } => Err(ResponseError::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    /// Says whether `from` may commit offsets now. A member may while the group is joining, since it commits before it gives
    /// up its partitions. Somebody outside the group, who has no generation, may only while it is empty.
    pub fn handle_commit(&mut self, now: Instant, from: Identity) -> Result<(), ResponseError> {
        if from.generation < 0 && self.members.is_empty() {
            return Ok(());
        }
        self.hear(now, from)?;
        match self.phase {
            Phase::Syncing { .. } => Err(ResponseError::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    /// An administrator removes a static member by its instance alone.
    pub fn handle_leave(
        &mut self,
        now: Instant,
        member: &str,
        instance: Option<&str>,
    ) -> Result<(), ResponseError> {
        let by_instance = instance.filter(|_| member.is_empty()).and_then(|it| self.id_of_instance(it));
        let id = by_instance.map_or(member, String::as_str).to_owned();
        if self.offered.remove(&id).is_none() {
            self.check_member(&id, instance)?;
            self.remove(&id, ResponseError::UnknownMemberId);
            self.begin_rebalance(now);
            self.try_to_finish_joining(now);
        }
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.offered.retain(|_, lapses| now < *lapses);
        let is_sync_overdue = matches!(self.phase, Phase::Syncing { since } if self.is_overdue(since, now));
        let count = self.members.len();
        self.members.retain(|_, it| !(it.has_expired(now) || is_sync_overdue && it.waiting.is_none()));
        if self.members.len() < count {
            self.begin_rebalance(now);
        }
        self.try_to_finish_joining(now);
    }

    pub fn poll_answer(&mut self) -> Option<(Ticket, Answer)> {
        self.answers.pop()
    }

    pub fn members(&self) -> &BTreeMap<MemberId, Member> {
        &self.members
    }

    pub fn topics(&self) -> BTreeSet<StrBytes> {
        self.members.values().filter_map(|it| it.profile.topics()).flatten().collect()
    }

    pub fn has_run(&self) -> bool {
        self.generation != 0
    }

    pub fn is_vacant(&self) -> bool {
        self.members.is_empty() && self.offered.is_empty()
    }

    /// Kafka's name for the phase.
    pub fn state(&self) -> &'static str {
        match self.phase {
            Phase::Empty => "Empty",
            Phase::Joining { .. } => "PreparingRebalance",
            Phase::Syncing { .. } => "CompletingRebalance",
            Phase::Stable => "Stable",
        }
    }

    pub fn protocol_type(&self) -> &str {
        self.members.values().next().map_or("consumer", |it| &it.profile.protocol_type)
    }

    /// The assignor that made the members' assignments, while those stand.
    pub fn stable_protocol(&self) -> Option<&str> {
        (self.phase == Phase::Stable).then_some(&self.protocol)
    }

    pub fn bytes(&self) -> usize {
        let members = self.members.values().map(|it| it.profile.bytes() + it.assignment.len());
        members.sum::<usize>() + self.offered.len() * MEMBER_OVERHEAD_BYTES
    }

    /// Keeps it true that some protocol is supported by every member.
    fn check_profile(&self, profile: &Profile, replaced: &str) -> Result<(), ResponseError> {
        if !(SESSION_TIMEOUT_MIN..=SESSION_TIMEOUT_MAX).contains(&profile.session_timeout) {
            return Err(ResponseError::InvalidSessionTimeout);
        }
        let others = || self.members.iter().filter(|(id, _)| *id != replaced).map(|(_, it)| &it.profile);
        let fits = !profile.protocol_type.is_empty()
            && profile.protocols.len() <= PROTOCOLS_MAX
            && others().take(1).all(|other| other.protocol_type == profile.protocol_type)
            && profile.protocols.iter().any(|(name, _)| others().all(|other| other.metadata(name).is_some()));
        fits.then_some(()).ok_or(ResponseError::InconsistentGroupProtocol)
    }

    fn id_of_instance(&self, instance: &str) -> Option<&MemberId> {
        self.members.iter().find(|(_, it)| it.profile.instance.as_deref() == Some(instance)).map(|(id, _)| id)
    }

    fn check_member(&self, id: &str, instance: Option<&str>) -> Result<(), ResponseError> {
        match self.members.get(id) {
            Some(member) if instance.is_none() || instance == member.profile.instance.as_deref() => Ok(()),
            // The last gateway may have given the instance a newer id than the roster has.
            _ if instance
                .and_then(|it| self.id_of_instance(it))
                .is_some_and(|it| !self.unheard.contains(it)) =>
            {
                Err(ResponseError::FencedInstanceId)
            }
            _ => Err(ResponseError::UnknownMemberId),
        }
    }

    fn hear(&mut self, now: Instant, from: Identity) -> Result<(), ResponseError> {
        self.check_member(from.member, from.instance)?;
        if from.generation != self.generation {
            return Err(ResponseError::IllegalGeneration);
        }
        self.members.get_mut(from.member).expect("it was just found").heard = now;
        self.unheard.remove(from.member);
        Ok(())
    }

    /// A member that asks for nothing new has lost a reply, and gets it again. But a stable group's leader joins when it has
    /// seen the topics change.
    fn rejoin(
        &mut self,
        now: Instant,
        id: MemberId,
        profile: Profile,
        ticket: Ticket,
    ) -> Result<(), ResponseError> {
        let was_offered = profile.instance.is_none() && self.offered.remove(&id).is_some();
        if !was_offered {
            self.check_member(&id, profile.instance.as_deref())?;
        }
        self.unheard.remove(&id);
        let may_repeat = match self.phase {
            Phase::Syncing { .. } => true,
            Phase::Stable => id != self.leader,
            Phase::Empty | Phase::Joining { .. } => false,
        };
        match self.members.get_mut(&id) {
            Some(member) if may_repeat && member.profile.protocols == profile.protocols => {
                member.heard = now;
                self.answers.push((ticket, Answer::Joined(self.joined(&id))));
            }
            _ => self.enter(now, id, profile, ticket),
        }
        Ok(())
    }

    /// A static member that has restarted fences its predecessor. In a stable group it inherits the assignment, with no rebalance,
    /// unless it wants other topics.
    fn replace(&mut self, now: Instant, predecessor: &str, id: MemberId, profile: Profile, ticket: Ticket) {
        let Member { assignment, profile: before, .. } =
            self.remove(predecessor, ResponseError::FencedInstanceId);
        if self.leader == predecessor {
            self.leader = id.clone();
        }
        if self.stable_protocol().and_then(|protocol| profile.metadata(protocol)).is_none()
            || before.topics() != profile.topics()
        {
            return self.enter(now, id, profile, ticket);
        }
        self.members.insert(id.clone(), Member { profile, assignment, waiting: None, heard: now });
        self.become_stable();
        self.answers.push((ticket, Answer::Joined(self.joined(&id))));
    }

    /// Makes a member wait for the next generation.
    fn enter(&mut self, now: Instant, id: MemberId, profile: Profile, ticket: Ticket) {
        self.begin_rebalance(now);
        let waiting = self.members.get(&id).and_then(|it| it.waiting);
        self.members.insert(id.clone(), Member { profile, assignment: Bytes::new(), waiting, heard: now });
        self.wait(&id, ticket);
        self.try_to_finish_joining(now);
    }

    /// A member that asks twice has given up on its first request.
    fn wait(&mut self, id: &str, ticket: Ticket) {
        let earlier = self.members.get_mut(id).expect("only a member waits").waiting.replace(ticket);
        self.answers.extend(earlier.map(|it| (it, Answer::Refused(ResponseError::RebalanceInProgress))));
    }

    fn remove(&mut self, id: &str, error: ResponseError) -> Member {
        let member = self.members.remove(id).expect("only a member is removed");
        self.answers.extend(member.waiting.map(|ticket| (ticket, Answer::Refused(error))));
        member
    }

    fn begin_rebalance(&mut self, now: Instant) {
        let delay = match self.phase {
            Phase::Joining { .. } => return,
            Phase::Empty => FIRST_REBALANCE_DELAY,
            Phase::Syncing { .. } | Phase::Stable => Duration::ZERO,
        };
        self.answer_waiters(now, |_, _| Answer::Refused(ResponseError::RebalanceInProgress));
        self.phase = Phase::Joining { since: now, not_before: now + delay };
    }

    fn is_overdue(&self, since: Instant, now: Instant) -> bool {
        self.members.values().all(|it| since + it.profile.rebalance_timeout <= now)
    }

    /// Begins the next generation once every member has joined, or else at the rebalance timeout. That drops those who haven't
    /// joined, except that a static member keeps its share until its session expires.
    fn try_to_finish_joining(&mut self, now: Instant) {
        let Phase::Joining { since, not_before } = self.phase else { return };
        let is_complete = not_before <= now && self.members.values().all(|it| it.waiting.is_some());
        if !is_complete && !self.is_overdue(since, now) {
            return;
        }
        self.members.retain(|_, it| it.waiting.is_some() || it.profile.instance.is_some());
        if self.members.is_empty() {
            self.phase = Phase::Empty;
            self.roster = Some(Bytes::new());
        }
        let joined = self.members.iter().filter(|(_, it)| it.waiting.is_some()).map(|(id, _)| id);
        let Some(leader) = joined.min_by_key(|id| **id != self.leader) else { return };
        self.leader = leader.clone();
        self.generation = self.generation.checked_add(1).unwrap_or(1);
        self.protocol = self.elect_protocol();
        self.phase = Phase::Syncing { since: now };
        self.answer_waiters(now, |group, id| Answer::Joined(group.joined(id)));
    }

    /// Each member votes for its favourite among the protocols that all support.
    fn elect_protocol(&self) -> String {
        let profiles = || self.members.values().map(|it| &it.profile);
        let names = self.members[&self.leader].profile.protocols.iter().map(|(name, _)| name);
        let common = names.filter(|name| profiles().all(|it| it.metadata(name).is_some()));
        let mut votes = BTreeMap::from_iter(common.map(|name| (name, 0)));
        for profile in profiles() {
            let favourite = profile.protocols.iter().find(|(name, _)| votes.contains_key(name));
            *votes.entry(&favourite.expect("members share a protocol").0).or_default() += 1;
        }
        votes.into_iter().max_by_key(|(_, count)| *count).expect("the leader has voted").0.clone()
    }

    fn joined(&self, id: &str) -> Joined {
        let is_leader = id == self.leader;
        let subscriptions = self.members.iter().take_while(|_| is_leader).map(|(id, it)| Subscription {
            member: id.clone(),
            instance: it.profile.instance.clone(),
            metadata: it.profile.metadata(&self.protocol).expect("members share the protocol").clone(),
        });
        Joined {
            generation: self.generation,
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            member: id.to_owned(),
            subscriptions: subscriptions.collect(),
            skips_assignment: is_leader && self.phase == Phase::Stable,
        }
    }

    /// A member's session starts afresh with its answer.
    fn answer_waiters(&mut self, now: Instant, answer: impl Fn(&Self, &str) -> Answer) {
        let mut waiters = Vec::new();
        for (id, member) in &mut self.members {
            if let Some(ticket) = member.waiting.take() {
                member.heard = now;
                waiters.push((ticket, id.clone()));
            }
        }
        for (ticket, id) in waiters {
            self.answers.push((ticket, answer(self, &id)));
        }
    }
}
