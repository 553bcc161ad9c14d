//! Consumers that are the offsets of Kafka's groups. Each begins at the group's first commit, and belongs to one token.

use std::ops::RangeInclusive;

use protocol::level::Feature;
use protocol::messages::consumers::{
    ConsumerChange, ConsumerEpoch, ConsumerId, ConsumerName, KnownTrim, Superseded,
};
use protocol::{Access, FileId, RecordNumber, Refusal, Rights, TokenId};

use super::table::{Consumer, Key, Runners};
use crate::Catalog;

impl Catalog {
    pub(super) fn create_for_group(
        &mut self,
        file: FileId,
        name: &ConsumerName,
        place: RecordNumber,
        has_members: bool,
    ) -> Result<(), Refusal> {
        self.check_reached(file, place)?;
        let key = self.create_consumer(file, name, false)?;
        let runners =
            if self.caller_runs_group(file, has_members) { Runners::Owner } else { Runners::FirstComer };
        self.update_consumer(key, |it| it.runners = runners)?;
        self.move_group(key, place)
    }

    pub(super) fn open_for_group(
        &mut self,
        key @ (file, _): Key,
        place: Option<RecordNumber>,
        has_members: bool,
    ) -> Result<(), Refusal> {
        place.map_or(Ok(()), |place| self.check_reached(file, place))?;
        let consumer = self.consumers.get(key).ok_or(Superseded::Fenced)?;
        if !consumer.place.claims().is_empty() {
            return Err(Refusal::Invalid("that consumer is a pool with unfinished batches".to_owned()));
        }
        match self.is_unowned(key) && self.caller_runs_group(file, has_members) {
            true => self.set_consumer_owner(key, self.caller)?,
            false => self.check_may_manage(key)?,
        }
        self.open_consumer(key, false)?;
        place.map_or(Ok(()), |place| self.move_group(key, place))
    }

    /// K7, for the groups that have offsets in these files already.
    pub(crate) fn begin_groups_of(&mut self, files: RangeInclusive<FileId>) {
        if !self.has(Feature::KafkaRosters) {
            return;
        }
        let consumers = self.consumers.clone();
        let theirs = consumers
            .iter_from((*files.start(), ConsumerId(0)))
            .take_while(|(key, _)| files.contains(&key.0));
        for ((file, _), consumer) in theirs {
            match consumer.runners {
                Runners::Any => self.begin_possible_group(&consumer.name, file, consumer.owner),
                _ => self.begin_group(&consumer.name, file, consumer.owner),
            }
        }
    }

    /// Makes again the notes that a full table has dropped.
    pub(crate) fn begin_forgotten_groups_of(&mut self, file: FileId) {
        for (_, consumer) in self.consumers.clone().of_file(file) {
            self.begin_possible_group(&consumer.name, file, consumer.owner);
        }
    }

    /// It answers for a file that has been removed too.
    pub(crate) fn place_and_epoch(
        &self,
        file: FileId,
        name: &ConsumerName,
    ) -> Option<(RecordNumber, ConsumerEpoch)> {
        self.consumers.find(file, name).map(|(_, it)| (it.place.lowest_unfinished(), it.place.epoch()))
    }

    /// Notes who has set a consumer's place, for its Kafka group. A seek that makes a consumer ends by opening it with no place.
    pub(super) fn note_placing(&mut self, file: FileId, name: &ConsumerName, change: ConsumerChange) {
        let (is_seek, is_reset) = match change {
            ConsumerChange::Seek(_) | ConsumerChange::OpenForGroup { place: None, has_members: false } => {
                (true, true)
            }
            ConsumerChange::OpenForGroup { has_members, .. } => (false, !has_members),
            _ => return,
        };
        if let Some((key, _)) = self.consumers.find(file, name).filter(|_| self.has(Feature::UnreadOffsets)) {
            *self.consumers.get_mut(key).expect("it was just found").was_sought = is_seek;
            self.handle_group_placed(name, file, is_reset);
        }
    }

    pub(crate) fn places_in(&self, file: FileId) -> impl Iterator<Item = (&ConsumerName, RecordNumber)> {
        self.consumers.of_file(file).map(|(_, it)| (&it.name, it.place.lowest_unfinished()))
    }

    /// The Kafka groups that have offsets in a file, and how many records each is behind.
    pub(crate) fn group_lags(&self, file: FileId) -> Vec<(&ConsumerName, u64)> {
        let is_group = |it: &&Consumer| it.members_epoch.is_some() || self.has_group_run(&it.name, file);
        let groups = self.consumers.of_file(file).map(|(_, it)| it).filter(is_group);
        groups.map(|it| (&it.name, self.count_numbers_from(file, it.place.lowest_unfinished()))).collect()
    }

    pub fn check_may_run(&self, key: Key, token: Option<TokenId>) -> Result<(), Refusal> {
        let is_anothers =
            self.consumers.get(key).is_some_and(|it| self.runners(it) != Runners::Any && it.owner != token);
        if is_anothers && !self.administers(token, key.0) {
            let reason = match self.has(Feature::OwnedConsumers) {
                true => {
                    "that consumer belongs to another token, so running it needs admin; use another name, or have an administrator run `tallyfs consumer give`"
                }
                false => {
                    "that consumer is the offset of another token's Kafka group, so running it needs admin"
                }
            };
            return Err(Refusal::Forbidden(reason.to_owned()));
        }
        Ok(())
    }

    /// Only an administrator can tell a token's replacement from a stranger with the same rights.
    pub(super) fn give_consumer(&mut self, key @ (file, _): Key, heir: TokenId) -> Result<(), Refusal> {
        if !self.administers(self.caller, file) {
            return Err(Refusal::Forbidden("giving a consumer to a token needs admin".to_owned()));
        }
        self.authorise_id(heir, Access::File(Rights::READ, file), self.now())
            .map_err(|why| Refusal::Invalid(format!("that token couldn't run the consumer: {why}")))?;
        let owner = self.consumers.get(key).map(|it| it.owner);
        if owner == Some(Some(heir)) {
            return Ok(());
        }
        self.set_consumer_owner(key, Some(heir))?;
        let epoch = self.new_consumer_epoch();
        self.update_consumer(key, |it| {
            *it.given_from = owner;
            it.place.fence(epoch)
        })
    }

    fn runners(&self, consumer: &Consumer) -> Runners {
        match consumer.runners {
            _ if self.has(Feature::OwnedConsumers) => Runners::Owner,
            runners => runners,
        }
    }

    /// Whether the first token to run a group becomes its owner, which is level 1's rule.
    fn is_unowned(&self, key: Key) -> bool {
        !self.has(Feature::OwnedConsumers)
            && self.consumers.get(key).is_some_and(|consumer| match consumer.runners {
                Runners::Any => false,
                Runners::Owner => consumer.owner.is_some_and(|owner| self.check_not_ended(owner).is_err()),
                Runners::FirstComer => true,
            })
    }

    /// Whether the caller consumes, and isn't an administrator who is setting the offsets of a group without members.
    fn caller_runs_group(&self, file: FileId, has_members: bool) -> bool {
        has_members || !self.administers(self.caller, file)
    }

    fn administers(&self, token: Option<TokenId>, file: FileId) -> bool {
        token.is_none_or(|token| {
            self.authorise_id(token, Access::File(Rights::ADMIN, file), self.now()).is_ok()
        })
    }

    fn set_consumer_owner(&mut self, key: Key, owner: Option<TokenId>) -> Result<(), Refusal> {
        let units = self.consumers.get(key).ok_or(Superseded::Fenced)?.quota_units();
        self.check_names_of(owner, units)?;
        let consumer = self.consumers.get_mut(key).expect("it was just found");
        self.ledgers.names.resize(consumer.owner, units, 0);
        self.ledgers.names.resize(owner, 0, units);
        consumer.owner = owner;
        consumer.runners = Runners::Owner;
        Ok(())
    }

    /// What the leader proposes for a group's commit of `place`. Below level 4, a place among a wide file's trimmed numbers would
    /// excuse their trim. The number before the file's first, if there is one, is as far out of range, and excuses nothing.
    pub fn place_for_group(&self, file: FileId, place: RecordNumber) -> RecordNumber {
        let numbers = self.file_numbers(file);
        let gaps = numbers.first..self.forced_gaps_from(file).unwrap_or(numbers.trimmed_below);
        if self.has(Feature::CheckedPlaces) || !gaps.contains(&place) || self.has_leap_among(file, &gaps) {
            return place;
        }
        numbers.first.0.checked_sub(1).map_or(place, RecordNumber)
    }

    /// Unlike a seek, this takes a number that has been trimmed, since a member may commit records that it fetched before the trim.
    fn move_group(&mut self, key @ (file, _): Key, place: RecordNumber) -> Result<(), Refusal> {
        let (first, known_trim) = self.beginning_of(file)?;
        // A wide file's trimmed numbers go on above its first, and a group that commits among them has been overtaken (T6).
        let whole_from = if self.has(Feature::CheckedPlaces) { first.max(known_trim.below) } else { first };
        let epoch = self.new_consumer_epoch();
        self.update_consumer(key, |consumer| {
            consumer.place.seek(epoch, place);
            consumer.known_trim = if place < whole_from { KnownTrim::default() } else { known_trim };
            consumer.metadata = String::new();
            *consumer.committed = None;
        })
    }
}
