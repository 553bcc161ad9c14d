//! The groups that one gateway holds in memory, the requests that wait on them, and the bound on their size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::protocol::StrBytes;
use protocol::messages::consumers::ConsumerName;
use protocol::{Fingerprint, TokenId};
use runtime::Instant;
use tokio::sync::oneshot;

use super::membership::{Answer, Identity, Membership, Ticket};
use super::slots::Slot;
use super::store::Store;
use super::watch::WATCH_INTERVAL;
use crate::recent::Recent;

const BYTES_MAX: usize = 256 << 20;
const GROUP_OVERHEAD_BYTES: usize = 4096;
pub const SLOT_BYTES: usize = 200;
/// A group without members is kept for this long, so that a client that only commits needn't open its consumers each time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Each token has its own groups, so none can join, block or rebalance another's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupKey {
    pub name: ConsumerName,
    pub token: Option<TokenId>,
}

#[derive(Default)]
pub struct Table {
    groups: BTreeMap<GroupKey, Group>,
    bytes: usize,
    bytes_by_token: BTreeMap<Option<TokenId>, usize>,
    /// The mark of the history in which each offset was last seen. That tells a new group from one whose offset has been lost.
    pub known_offsets: Recent<u64>,
    /// When each place that a seek has set was first shown, and to which connections.
    pub shown_places: Recent<Instant>,
}

pub struct Group {
    pub membership: Membership,
    /// The group's consumer on each partition that it has used here, by a hash of the partition's name.
    pub slots: BTreeMap<Fingerprint, Arc<Slot>>,
    /// When its offsets are next due to be looked at. It is `None` during a look.
    pub next_watch: Option<Instant>,
    /// The gateway's tenure in the registry when the group was made. After a lapse, the group may have lived elsewhere.
    tenure: u64,
    waiters: BTreeMap<Ticket, oneshot::Sender<Answer>>,
    last_ticket: Ticket,
    used: Instant,
    /// Until then, members that a fence has expelled may still be running.
    expelled_until: Instant,
    /// It is `None` until the stored roster has been read.
    pub store: Option<Store>,
    /// The topics of the members that came from the roster, who got their places there from another gateway.
    pub inherited_topics: BTreeSet<StrBytes>,
    /// It was running in a history that has been lost, so it may have had offsets that the catalog lacks.
    pub predates_loss: bool,
}

impl Table {
    /// The group, which is made if need be, with room for `growth` more bytes.
    pub fn admit(
        &mut self,
        now: Instant,
        key: &GroupKey,
        tenure: u64,
        growth: usize,
    ) -> Result<&mut Group, ResponseError> {
        self.charge_for_group(key, tenure)?;
        self.charge(key.token, growth)?;
        let group = self.groups.entry(key.clone()).or_insert_with(|| Group::new(now, tenure));
        group.used = now;
        Ok(group)
    }

    /// Takes the room for a group, unless it is here already. The next count gives back what isn't used.
    pub fn charge_for_group(&mut self, key: &GroupKey, tenure: u64) -> Result<(), ResponseError> {
        let overhead = if self.find(key, tenure).is_none() { GROUP_OVERHEAD_BYTES } else { 0 };
        self.charge(key.token, overhead)
    }

    pub fn find(&mut self, key: &GroupKey, tenure: u64) -> Option<&mut Group> {
        let group = self.groups.get(key)?;
        if group.tenure != tenure || group.store.as_ref().is_some_and(Store::has_failed) {
            self.remove(key);
        }
        self.groups.get_mut(key)
    }

    /// Forgets a group. It is read from the catalog when it is next wanted.
    pub fn remove(&mut self, key: &GroupKey) {
        self.groups.remove(key);
    }

    pub fn remove_named(&mut self, name: &ConsumerName) {
        for key in Vec::from_iter(self.named(name).map(|(key, _)| key.clone())) {
            self.remove(&key);
        }
    }

    pub fn has_members(&self) -> bool {
        self.iter().any(|(_, membership)| !membership.members().is_empty())
    }

    /// Makes a group's members join again, since somebody else has moved its offsets.
    pub fn expel_members(&mut self, now: Instant, key: &GroupKey) {
        let Some(group) = self.groups.get_mut(key) else { return };
        let expiries = group.membership.members().values().map(|it| now + it.profile.session_timeout);
        let expelled_until = expiries.fold(group.expelled_until, Instant::max);
        let store = group.store.take().inspect(|store| store.save(Bytes::new()));
        *group = Group {
            expelled_until,
            store,
            predates_loss: group.predates_loss,
            ..Group::new(now, group.tenure)
        };
    }

    pub fn iter(&self) -> impl Iterator<Item = (&GroupKey, &Membership)> {
        self.groups.iter().map(|(key, group)| (key, &group.membership))
    }

    /// Every token's group of one name.
    pub fn named(&self, name: &ConsumerName) -> impl Iterator<Item = (&GroupKey, &Membership)> {
        let groups = self.groups.range(GroupKey { name: name.clone(), token: None }..);
        groups.take_while(move |(key, _)| key.name == *name).map(|(key, group)| (key, &group.membership))
    }

    /// Runs the groups' timers, drops the groups that are idle or no longer this gateway's, and counts the memory afresh.
    pub fn handle_timeout(&mut self, now: Instant, tenure_for: impl Fn(&ConsumerName) -> Option<u64>) {
        self.groups.retain(|key, group| {
            let is_idle =
                group.membership.is_vacant() && group.expelled_until.max(group.used + IDLE_TIMEOUT) <= now;
            !is_idle && tenure_for(&key.name) == Some(group.tenure)
        });
        self.bytes_by_token.clear();
        for (key, group) in &mut self.groups {
            group.change(|membership| membership.handle_timeout(now));
            *self.bytes_by_token.entry(key.token).or_default() += group.bytes();
        }
        self.bytes = self.bytes_by_token.values().sum();
    }

    /// A token may hold no more than it leaves free, so there is always room for another token's groups. Clients retry the error.
    fn charge(&mut self, token: Option<TokenId>, growth: usize) -> Result<(), ResponseError> {
        let held = self.bytes_by_token.entry(token).or_default();
        let kept_free = if token.is_some() { *held + growth } else { 0 };
        if growth > 0 && self.bytes + growth + kept_free > BYTES_MAX {
            return Err(ResponseError::CoordinatorNotAvailable);
        }
        *held += growth;
        self.bytes += growth;
        Ok(())
    }
}

impl Group {
    fn new(now: Instant, tenure: u64) -> Self {
        Self {
            membership: Membership::default(),
            slots: BTreeMap::new(),
            next_watch: Some(now + WATCH_INTERVAL),
            tenure,
            waiters: BTreeMap::new(),
            last_ticket: Ticket::default(),
            used: now,
            expelled_until: Instant::BOOT,
            store: None,
            inherited_topics: BTreeSet::new(),
            predates_loss: false,
        }
    }

    /// Takes what the catalog has of the group, unless another request got there first.
    pub fn handle_loaded(&mut self, store: Store, inherited: Option<Membership>) {
        if self.store.is_none() {
            self.store = Some(store);
            self.membership = inherited.unwrap_or_default();
            self.inherited_topics = self.membership.topics();
        }
    }

    /// It ends the id of each new member, which thereby shows the history that it joined in.
    pub fn history_mark(&self) -> Option<u64> {
        Some(self.store.as_ref()?.history_mark)
    }

    /// Notes the id that a client presents, whether or not it is a member.
    pub fn handle_presented(&mut self, member: &str) {
        let mark = member.rsplit_once('-').and_then(|(_, mark)| mark.parse().ok());
        self.predates_loss |= mark.is_some() && mark < self.history_mark();
    }

    /// Gives the membership an event, and delivers the answers that come of it.
    pub fn change<T>(&mut self, event: impl FnOnce(&mut Membership) -> T) -> T {
        let was_empty = self.membership.members().is_empty();
        let outcome = event(&mut self.membership);
        if was_empty && !self.membership.members().is_empty() {
            // A first member begins from whatever the catalog has, so no earlier move fences it.
            self.slots.clear();
            self.inherited_topics.clear();
            self.expelled_until = Instant::BOOT;
        }
        if let Some((roster, store)) = self.membership.poll_roster().zip(self.store.as_ref()) {
            store.save(roster);
        }
        while let Some((ticket, answer)) = self.membership.poll_answer() {
            _ = self.waiters.remove(&ticket).expect("each request is answered once").send(answer);
        }
        outcome
    }

    /// Says whether `from` may commit offsets now. An expelled member of aiokafka's commits once more, as an outsider, which
    /// would undo the move that expelled it.
    pub fn handle_commit(&mut self, now: Instant, from: Identity) -> Result<(), ResponseError> {
        if now < self.expelled_until {
            return Err(ResponseError::UnknownMemberId);
        }
        self.membership.handle_commit(now, from)
    }

    /// Like [`change`](Self::change), for a request whose answer may come later.
    pub fn ask(
        &mut self,
        request: impl FnOnce(&mut Membership, Ticket) -> Result<(), ResponseError>,
    ) -> Result<oneshot::Receiver<Answer>, ResponseError> {
        let (sender, receiver) = oneshot::channel();
        self.last_ticket.0 += 1;
        let ticket = self.last_ticket;
        self.waiters.insert(ticket, sender);
        let outcome = self.change(|membership| request(membership, ticket));
        outcome.map(|()| receiver).inspect_err(|_| _ = self.waiters.remove(&ticket))
    }

    fn bytes(&self) -> usize {
        GROUP_OVERHEAD_BYTES + self.membership.bytes() + self.slots.len() * SLOT_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: usize, token: u64) -> GroupKey {
        GroupKey { name: name.to_string().parse().unwrap(), token: Some(TokenId(token)) }
    }

    #[test]
    fn one_tokens_groups_leave_room_for_anothers_and_idle_ones_are_dropped() {
        let (mut table, now) = (Table::default(), Instant::BOOT);
        let count = (0..).take_while(|name| table.admit(now, &key(*name, 1), 0, 0).is_ok()).count();
        assert_eq!(count, BYTES_MAX / 2 / GROUP_OVERHEAD_BYTES);
        table.handle_timeout(now, |_| Some(0));
        // Java's client doesn't retry COORDINATOR_LOAD_IN_PROGRESS from SyncGroup.
        assert_eq!(
            table.admit(now, &key(count, 1), 0, 0).err(),
            Some(ResponseError::CoordinatorNotAvailable)
        );
        assert!(table.admit(now, &key(0, 1), 0, 0).is_ok(), "a group that doesn't grow is still served");
        assert!(table.admit(now, &key(0, 2), 0, 1 << 20).is_ok());

        table.handle_timeout(now + IDLE_TIMEOUT, |_| Some(0));
        assert_eq!((table.iter().count(), table.bytes), (0, 0));
    }

    #[test]
    fn a_group_is_forgotten_once_it_may_have_lived_on_another_gateway() {
        let (mut table, now) = (Table::default(), Instant::BOOT);
        for name in 0..3 {
            table.admit(now, &key(name, 1), 7, 0).unwrap();
        }
        assert!(table.find(&key(0, 1), 8).is_none());
        table.handle_timeout(now, |name| (name.as_str() != "1").then_some(7));
        assert_eq!(Vec::from_iter(table.iter().map(|(key, _)| key.clone())), [key(2, 1)]);
    }
}
