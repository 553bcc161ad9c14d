//! The consumers of directories and patterns. Each has one owner and one epoch for all of its files, and is never evicted.

use std::collections::BTreeMap;
use std::sync::Arc;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{
    ChangeConsumer, ConsumerChange, ConsumerEpoch, ConsumerId, ConsumerName, DirectoryPlace, KnownTrim,
    Superseded,
};
use protocol::messages::set_consumers::{
    ChangeSetConsumer, GetSetConsumer, ListSetConsumers, SETS_LISTED_MAX, SetChange, SetHandle, SetLedger,
    SetState,
};
use protocol::{Access, FilePath, PathPattern, RecordNumber, Refusal, Rights, TokenId};
use serde::{Deserialize, Serialize};

use super::ConsumerPlace;
use super::table::{Consumer, Key};
use crate::parts::{Diff, PartBytes, PartKey, Parts, Table};
use crate::quotas::Owner;
use crate::snapshot::SET_CONSUMER;
use crate::{Answer, Catalog};

/// This much of a ledger takes about as much memory as a name.
const BYTES_PER_UNIT: usize = 256;
/// How many nodes one search for unopened files may visit for each token's sets.
const VISITS_PER_OWNER_MAX: usize = 1 << 18;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SetConsumer {
    path: FilePath,
    name: ConsumerName,
    owner: Owner,
    epoch: ConsumerEpoch,
    is_shared: bool,
    inherited: Option<DirectoryPlace>,
    ledger: Option<SetLedger>,
}

impl SetConsumer {
    fn quota_units(&self) -> u64 {
        let bytes = self.path.as_str().len() + self.ledger.as_ref().map_or(0, SetLedger::bytes);
        1 + (bytes / BYTES_PER_UNIT) as u64
    }

    fn state(&self, id: ConsumerId, wants_ledger: bool) -> SetState {
        SetState {
            path: self.path.clone(),
            handle: SetHandle { id, epoch: self.epoch },
            owner: self.owner,
            inherited: self.inherited,
            ledger: self.ledger.as_ref().filter(|_| wants_ledger).cloned(),
        }
    }

    /// Every worker's ledger covers all that is owed at its mark, so of two at one mark, either is right to lack a file.
    fn save(&mut self, ledger: &SetLedger) {
        match &mut self.ledger {
            Some(saved) if saved.mark == ledger.mark => {
                saved.departed.retain(|file, _| ledger.departed.contains_key(file))
            }
            Some(saved) if saved.mark > ledger.mark => {}
            _ => self.ledger = Some(ledger.clone()),
        }
    }
}

/// Only `by_id` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SetConsumers {
    by_id: OrdMap<ConsumerId, Arc<SetConsumer>>,
    by_name: OrdMap<(ConsumerName, String), ConsumerId>,
}

impl SetConsumers {
    /// What each counts for against its owner's quota on names.
    pub fn charges(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.by_id.values().map(|set| (set.owner, set.quota_units()))
    }

    fn find(&self, name: &ConsumerName, path: &FilePath) -> Option<(ConsumerId, &SetConsumer)> {
        let id = *self.by_name.get(&(name.clone(), path.to_string()))?;
        Some((id, &self.by_id[&id]))
    }

    fn insert(&mut self, id: ConsumerId, set: SetConsumer) {
        self.by_name.insert((set.name.clone(), set.path.to_string()), id);
        self.by_id.insert(id, Arc::new(set));
    }

    fn remove(&mut self, id: ConsumerId) -> Option<Arc<SetConsumer>> {
        self.by_id
            .remove(&id)
            .inspect(|set| _ = self.by_name.remove(&(set.name.clone(), set.path.to_string())))
    }
}

impl Table for SetConsumers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(SET_CONSUMER, table.of(|it| &it.by_id));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl PartKey for ConsumerId {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0, 0)
    }

    fn from_numbers(major: u64, _: u64) -> Option<Self> {
        Some(Self(major))
    }
}

impl Catalog {
    pub fn set_consumer(&self, request: &GetSetConsumer) -> Result<Option<SetState>, Refusal> {
        self.require(Feature::SetConsumers)?;
        let found = self.set_consumers.find(&request.name, &request.path);
        Ok(found.map(|(id, set)| set.state(id, request.wants_ledger)))
    }

    pub fn list_set_consumers(&self, request: &ListSetConsumers) -> Result<Vec<SetState>, Refusal> {
        self.require(Feature::SetConsumers)?;
        let (sets, top) = (&self.set_consumers, request.path.as_str());
        let near = sets.by_name.range((request.name.clone(), top.to_owned())..);
        let near = near.take_while(|((name, path), _)| *name == request.name && path.starts_with(top));
        let states = near.map(|(_, id)| sets.by_id[id].state(*id, false));
        let found =
            Vec::from_iter(states.filter(|it| it.path.is_within(&request.path)).take(SETS_LISTED_MAX + 1));
        if found.len() > SETS_LISTED_MAX {
            return Err(Refusal::Invalid(format!(
                "over {SETS_LISTED_MAX} directories and patterns beneath {top} have that consumer; name a narrower path"
            )));
        }
        Ok(found)
    }

    /// The consumers that workers would make on the files within `top` that they have yet to open, each under its set's id.
    /// It also says whether that is all of them.
    pub(super) fn unopened_consumers(&self, top: &FilePath) -> (BTreeMap<Key, Consumer>, bool) {
        let (mut by_name, mut visits) = (BTreeMap::new(), BTreeMap::<Owner, usize>::new());
        for (id, set) in self.set_consumers.by_id.iter().filter(|(_, set)| set.ledger.is_some()) {
            let pattern =
                self.resolve(&set.path).err().and_then(|_| PathPattern::with_wildcards(set.path.clone()));
            let pattern = pattern.unwrap_or_else(|| PathPattern::beneath(set.path.clone()));
            let start = [(&pattern.root, top), (top, &pattern.root)]
                .into_iter()
                .find(|(low, high)| low.is_within(high));
            let mut unvisited = Vec::from_iter(start.and_then(|(path, _)| self.resolve(path).ok()));
            let visits = visits.entry(set.owner).or_default();
            while let Some(node) = unvisited.pop().filter(|_| *visits <= VISITS_PER_OWNER_MAX) {
                *visits += 1;
                unvisited.extend(self.children(node, None));
                let is_unopened = self.file(node).is_some() && self.consumers.find(node, &set.name).is_none();
                if is_unopened && self.path_of(node).parse().is_ok_and(|path| pattern.takes(&path)) {
                    by_name.entry((node, &set.name)).or_insert((*id, set));
                }
            }
        }
        let consumers = by_name.into_iter().map(|((file, name), (id, set))| {
            let place = ConsumerPlace::new(set.epoch, set.is_shared, RecordNumber(0));
            ((file, id), self.new_consumer(name, place, KnownTrim::default()))
        });
        (consumers.collect(), visits.values().all(|count| *count <= VISITS_PER_OWNER_MAX))
    }

    pub(crate) fn change_set_consumer(&mut self, request: &ChangeSetConsumer) -> Result<Answer, Refusal> {
        self.require(Feature::SetConsumers)?;
        let ChangeSetConsumer { path, name, seen, change, .. } = request;
        let before = self.set_consumers.find(name, path).map(|(id, set)| (id, set.clone()));
        let is_pool = before.as_ref().is_some_and(|(_, set)| set.is_shared);
        let joins_pool = is_pool && *change == SetChange::Open { is_shared: true };
        if !joins_pool && *seen != before.as_ref().map(|(_, set)| set.epoch) {
            return Err(Superseded::Fenced.into());
        }
        let (id, mut set) = match (before, change) {
            (Some(before), _) => before,
            (None, SetChange::Open { .. }) => {
                (ConsumerId(self.head.applied.0), self.new_set_consumer(request))
            }
            (None, _) => return Err(Superseded::Fenced.into()),
        };
        if set.owner != self.caller && !self.administers_path(path) {
            // A token that was refused the files' consumers mustn't keep the set from their owner.
            if set.ledger.is_some() || !matches!(change, SetChange::Open { .. }) {
                return Err(Refusal::Forbidden(format!(
                    "the consumer {name} of {path} belongs to another token, so running it needs admin; use another \
                     name, or have an administrator run `tallyfs consumer give`"
                )));
            }
            set.owner = self.caller;
        }
        match change {
            SetChange::Open { .. } if joins_pool => {}
            SetChange::Open { is_shared } => {
                set.epoch = self.new_consumer_epoch();
                set.is_shared = *is_shared;
            }
            SetChange::Begin(ledger) | SetChange::Save(ledger) => {
                if set.ledger.is_some() == matches!(change, SetChange::Begin(_)) {
                    return Ok(Answer::SetConsumer(Added, None));
                }
                self.check_set_ledger(ledger)?;
                set.save(ledger);
            }
            SetChange::Give(heir) => self.give_set_consumer(&mut set, *heir)?,
            SetChange::Remove => {
                self.remove_set_consumer(id);
                return Ok(Answer::SetConsumer(Added, None));
            }
        }
        let handle = SetHandle { id, epoch: set.epoch };
        self.put_set_consumer(id, set)?;
        Ok(Answer::SetConsumer(Added, Some(handle)))
    }

    /// Opens a file's consumer for a worker that still has its set. The catalog decides where a new one begins, so that a worker
    /// whose first look was held up can't pass a trim for the others.
    pub(super) fn open_in_set(
        &mut self,
        request: &ChangeConsumer,
        handle: SetHandle,
        is_shared: bool,
        is_new: bool,
    ) -> Result<Answer, Refusal> {
        let set = self.set_consumers.by_id.get(&handle.id).filter(|set| set.epoch == handle.epoch);
        let is_owed_whole = set.ok_or(Superseded::Fenced)?.ledger.is_some() || is_new;
        let (file, name) = (request.file, &request.name);
        let is_missing = self.consumers.find(file, name).is_none();
        self.change_consumer(&ChangeConsumer {
            change: ConsumerChange::Open { is_shared },
            ..request.clone()
        })?;
        if let Some((key, _)) = self.consumers.find(file, name).filter(|_| is_missing && is_owed_whole) {
            self.update_consumer(key, |consumer| {
                consumer.place.seek(consumer.place.epoch(), RecordNumber(0));
                consumer.known_trim = KnownTrim::default();
            })?;
        }
        Ok(Answer::Consumer(Added, self.consumer(file, name)?))
    }

    fn new_set_consumer(&self, ChangeSetConsumer { path, name, .. }: &ChangeSetConsumer) -> SetConsumer {
        SetConsumer {
            path: path.clone(),
            name: name.clone(),
            owner: self.caller,
            epoch: self.new_consumer_epoch(),
            is_shared: false,
            inherited: self.directory_place(path, name, self.caller),
            ledger: None,
        }
    }

    fn check_set_ledger(&self, ledger: &SetLedger) -> Result<(), Refusal> {
        if ledger.mark > self.next_move().0 {
            return Err(Refusal::Invalid("that ledger is ahead of the cluster's moves".to_owned()));
        }
        Ok(())
    }

    fn give_set_consumer(&self, set: &mut SetConsumer, heir: TokenId) -> Result<(), Refusal> {
        if !self.administers_path(&set.path) {
            return Err(Refusal::Forbidden("giving a consumer to a token needs admin".to_owned()));
        }
        self.authorise_id(heir, Access::Path(Rights::READ, &set.path), self.now())
            .map_err(|why| Refusal::Invalid(format!("that token couldn't run the consumer: {why}")))?;
        if set.owner.replace(heir) != Some(heir) {
            set.epoch = self.new_consumer_epoch();
        }
        Ok(())
    }

    fn administers_path(&self, path: &FilePath) -> bool {
        self.caller.is_none_or(|token| {
            self.authorise_id(token, Access::Path(Rights::ADMIN, path), self.now()).is_ok()
        })
    }

    fn put_set_consumer(&mut self, id: ConsumerId, set: SetConsumer) -> Result<(), Refusal> {
        let before = self.set_consumers.by_id.get(&id);
        let charged = before.filter(|it| it.owner == set.owner).map_or(0, |it| it.quota_units());
        if set.quota_units() > charged {
            self.check_names_of(set.owner, set.quota_units() - charged)?;
        }
        if let Some(before) = self.set_consumers.remove(id) {
            self.ledgers.names.resize(before.owner, before.quota_units(), 0);
        }
        self.ledgers.names.resize(set.owner, 0, set.quota_units());
        self.set_consumers.insert(id, set);
        Ok(())
    }

    fn remove_set_consumer(&mut self, id: ConsumerId) {
        if let Some(set) = self.set_consumers.remove(id) {
            self.ledgers.names.resize(set.owner, set.quota_units(), 0);
            self.forget_directory_places(&set.path, &set.name);
        }
    }
}
