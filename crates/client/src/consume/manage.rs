//! Finding consumers by name, and opening, listing, moving and removing them.

use std::collections::{BTreeMap, BTreeSet};

use protocol::level::Added;
use protocol::messages::consumers::{
    ChangeConsumer, ConsumerChange, ConsumerName, ConsumerState, GetConsumer, ListConsumers,
};
use protocol::messages::layout::Locate;
use protocol::messages::set_consumers::SetState;
use protocol::{FilePath, Nonce, Offset, RecordNumber, TokenId};

use crate::file_set::Selection;
use crate::{Client, Error, Moment, Opened, ReadOptions, Reader, Start};

/// How often a change is tried, if somebody else opens the consumer each time between the look and the request.
pub(super) const TRIES_MAX: usize = 64;

#[derive(Clone)]
pub(super) struct NamedConsumer {
    pub client: Client,
    pub name: ConsumerName,
    pub path: FilePath,
    pub opened: Opened,
}

pub(super) fn parse_name(name: &str) -> Result<ConsumerName, Error> {
    name.parse().map_err(|error| Error::Invalid(format!("{error}")))
}

fn trimmed_from(number: RecordNumber, whole_from: RecordNumber) -> Error {
    Error::Invalid(format!(
        "number {number} has been trimmed, or later ones have; the file is whole only from number {whole_from}, so seek there \
         or to its beginning"
    ))
}

impl NamedConsumer {
    pub async fn new(client: &Client, name: &str, path: &str) -> Result<Self, Error> {
        let name = parse_name(name)?;
        Ok(Self {
            client: client.clone(),
            name,
            path: path.parse()?,
            opened: client.open(path, false).await?,
        })
    }

    pub async fn state(&self) -> Result<Option<ConsumerState>, Error> {
        self.client.call(&GetConsumer { added: Added, file: self.opened.file, name: self.name.clone() }).await
    }

    pub async fn change(&self, change: ConsumerChange) -> Result<Option<ConsumerState>, Error> {
        self.send(change, false).await
    }

    /// Each request is bound to the epoch that this caller saw, so a copy of it that arrives late changes nothing (S22).
    /// An opening is safe to repeat, so its outcome counts as unknown only as part of a seek.
    async fn send(&self, change: ConsumerChange, is_seek: bool) -> Result<Option<ConsumerState>, Error> {
        for _ in 0..TRIES_MAX {
            let state = self.state().await?;
            let (nonce, seen) = (Nonce(runtime::random()), state.as_ref().map(|it| it.handle.epoch));
            let request = ChangeConsumer {
                added: Added,
                nonce,
                file: self.opened.file,
                name: self.name.clone(),
                seen,
                change,
            };
            let outcome = match (change, &state) {
                // Only the catalog can say whether a token may join the pool.
                (
                    ConsumerChange::Open { is_shared: true }
                    | ConsumerChange::OpenInSet { is_shared: true, .. },
                    Some(ConsumerState { is_shared: true, .. }),
                ) if self.client.token_id().is_none() => Ok(state),
                (ConsumerChange::Open { .. } | ConsumerChange::OpenInSet { .. }, _) if !is_seek => {
                    match crate::relayed::current_request() {
                        Some(_) => self.client.send_change(&request).await,
                        None => self.client.call(&request).await,
                    }
                }
                (ConsumerChange::Open { .. } | ConsumerChange::OpenForGroup { .. }, _) | (_, Some(_)) => {
                    self.client.send_change(&request).await
                }
                (_, None) => Err(Error::NoConsumer { name: self.name.to_string(), path: self.path.clone() }),
            };
            if outcome != Err(Error::Fenced) {
                return outcome;
            }
        }
        Err(Error::Fenced)
    }

    async fn state_after(&self, change: ConsumerChange) -> Result<ConsumerState, Error> {
        self.send(change, true).await?.ok_or(Error::Fenced)
    }

    /// On a wide file, trimmed numbers go on above the first that is left (T6).
    async fn check_untrimmed(&self, from: Option<RecordNumber>) -> Result<(), Error> {
        let Some(from) = from else { return Ok(()) };
        let whole_from = self.client.catalog_numbers_of(self.opened.clone()).await?.trimmed_below;
        if from < whole_from { Err(trimmed_from(from, whole_from)) } else { Ok(()) }
    }

    /// Makes the consumer at a number, or else at the file's beginning.
    async fn create_at(&self, number: Option<RecordNumber>) -> Result<ConsumerState, Error> {
        let numbers = self.client.followed_numbers(self.opened.clone()).await?;
        numbers.place_of_seek(number)?;
        let mut state = self.state_after(ConsumerChange::Open { is_shared: false }).await?;
        // It may be a Kafka group's first offset, at which the catalog must note the topic's partitions (K7).
        let for_group = ConsumerChange::OpenForGroup { place: None, has_members: false };
        for change in number.map(|it| ConsumerChange::Seek(Some(it))).into_iter().chain([for_group]) {
            let made = format!("the consumer was made at number {}", state.place);
            state = self.state_after(change).await.map_err(|error| error.after(&made))?;
        }
        Ok(state)
    }

    pub async fn reader(&self, options: ReadOptions) -> Result<Reader, Error> {
        self.client
            .reader_of(self.opened.clone(), self.path.as_str(), options)
            .await
            .map_err(|error| self.explain(error))
    }

    /// An offset below which the consumer has had nothing, so that it needn't stop at a resend whose first copy was there.
    ///
    /// That is the file's start when it began, but among a wide file's leases the catalog moves that on past what it commits.
    pub async fn lowest_delivered(&self, state: &ConsumerState) -> Result<Offset, Error> {
        let start = state.known_trim.start;
        if start == Offset(0) || start < state.file_start {
            return Ok(Offset(0));
        }
        let from = self.opened.chunk_size.index_of(start);
        let layout = self.client.call(&Locate { file: self.opened.file, from, limit: 1 }).await?;
        Ok(if layout.start == start && layout.concurrent.is_empty() { start } else { Offset(0) })
    }

    /// The number that follows every record which has been acknowledged.
    pub async fn end(&self) -> Result<RecordNumber, Error> {
        Ok(self.client.numbers_of(self.opened.clone()).await?.end)
    }

    /// Puts a reader's error in a consumer's terms, since the ways to go on are different.
    pub fn explain(&self, error: Error) -> Error {
        match error {
            Error::NumberTrimmed { .. } | Error::Trimmed { .. } => self.overtaken(),
            Error::Leapt { from, cause, .. } => Error::ConsumerGap { at: from, cause },
            Error::MayRepeat { offset } => Error::ConsumerMayRepeat { offset },
            Error::OutOfOrder { offset } => Error::ConsumerOutOfOrder { offset },
            other => other,
        }
    }

    pub fn overtaken(&self) -> Error {
        Error::Overtaken { name: self.name.to_string() }
    }
}

impl Client {
    /// Moves a consumer to the file's beginning or end, to a number or to a time, and returns its new place. Whoever has it open
    /// can commit nothing more. With `create`, a consumer that doesn't exist is made first.
    pub async fn seek_consumer(
        &self,
        name: &str,
        path: &str,
        to: Start,
        create: bool,
    ) -> Result<RecordNumber, Error> {
        self.seek_consumer_as_of(name, path, to, create, Moment::now()).await
    }

    /// Like [`seek_consumer`](Self::seek_consumer), for a caller that has already waited since it was `asked`.
    #[doc(hidden)]
    pub async fn seek_consumer_as_of(
        &self,
        name: &str,
        path: &str,
        to: Start,
        create: bool,
        asked: Moment,
    ) -> Result<RecordNumber, Error> {
        let named = NamedConsumer::new(self, name, path).await?;
        // A time means the records that are left from then on, as the beginning does.
        let needs_all = matches!(to, Start::Number(_) | Start::End);
        let number = match to {
            Start::Beginning => None,
            Start::Time(time) => Some(self.number_at_time_of(named.opened.clone(), time).await?),
            Start::End => Some(self.start_at_of(named.opened.clone(), &asked).await?),
            Start::Number(number) => match named.end().await? {
                end if end < number => {
                    return Err(Error::Invalid(format!(
                        "number {number} is beyond the end of {path}, which is {end}"
                    )));
                }
                _ => {
                    self.check_no_loss_is_hidden(named.opened.clone(), number).await.map(|()| Some(number))?
                }
            },
            _ => {
                return Err(Error::Invalid(
                    "a consumer moves to the beginning, the end, a number or a time".to_owned(),
                ));
            }
        };
        let owed_from = number.filter(|_| needs_all);
        named.check_untrimmed(owed_from).await?;
        let moved = match create && named.state().await?.is_none() {
            true => named.create_at(number).await?,
            false => named.state_after(ConsumerChange::Seek(number)).await?,
        };
        // The catalog excuses any trim from before the move, and one may have come since the check.
        if owed_from.is_some_and(|number| number < moved.known_trim.below) {
            let refusal = trimmed_from(moved.place, moved.known_trim.below);
            return Err(refusal.after(&format!("the consumer was moved to number {}", moved.place)));
        }
        Ok(moved.place)
    }

    /// Gives a token the consumers of this name on a file, or on the files beneath a directory, and returns those files' paths.
    /// It also gives the consumers of directories and patterns there, and returns their paths if no file has one. The same owner's
    /// consumers on files that have been moved away go with them.
    /// Their places stay, and whoever ran them can commit nothing more. It takes `admin`, and is safe to repeat.
    /// It gives none if they belong to several tokens, not counting the caller's. One that has been given to `to` counts as its last owner's.
    pub async fn give_consumer(&self, name: &str, path: &str, to: TokenId) -> Result<Vec<String>, Error> {
        let parsed: FilePath = path.parse()?;
        let request =
            ListConsumers { added: Added, path: parsed.clone(), name: Some(parse_name(name)?), from: None };
        let paths = Vec::from_iter(self.list_as_reported(request).await?.into_iter().map(|it| it.path));
        let sets = self.set_consumers(name, &parsed).await?;
        if paths.is_empty() && sets.is_empty() {
            return Err(Error::NoConsumer { name: name.to_owned(), path: parsed });
        }
        let mut owners = self.check_one_owner(name, &parsed, &paths, &sets, to).await?;
        owners.remove(&to);
        if paths != [parsed.as_str()] {
            // These go first, since a repeat learns their owner from the rest.
            self.give_departed_consumers(name, &parsed, &sets, &owners, to).await?;
        }
        self.give_set_consumers(name, &sets, to).await?;
        if paths.is_empty() {
            return Ok(sets.iter().map(|set| set.path.to_string()).collect());
        }
        for (given, path) in paths.iter().enumerate() {
            let giving = async {
                NamedConsumer::new(self, name, path).await?.change(ConsumerChange::Give(Added, to)).await
            };
            giving.await.inspect_err(|_| {
                if given > 0 {
                    tracing::warn!("{given} consumers were given before that of {path} failed; repeat this to give the rest");
                }
            })?;
        }
        Ok(paths)
    }

    /// Two tokens' consumers may have nothing in common but their name. This gives the tokens that have them now.
    async fn check_one_owner(
        &self,
        name: &str,
        root: &FilePath,
        paths: &[String],
        sets: &[SetState],
        heir: TokenId,
    ) -> Result<BTreeSet<TokenId>, Error> {
        let mut present_owners = BTreeSet::from_iter(sets.iter().filter_map(|set| set.owner));
        let mut owners = BTreeMap::new();
        let mut takes_from_nobody = true;
        for path in paths {
            let Some(state) = NamedConsumer::new(self, name, path).await?.state().await? else { continue };
            present_owners.extend(*state.owner);
            takes_from_nobody &= *state.owner == Some(heir) || *state.owner == self.token_id();
            let is_partition = path
                .parse::<FilePath>()?
                .split_last()
                .is_some_and(|(topic, name)| topic == *root && name.parse::<u32>().is_ok());
            let owner = match *state.given_from {
                _ if *state.owner != Some(heir) => *state.owner,
                // The partitions of one topic have one group.
                _ if is_partition => None,
                // An interrupted command has left the rest with that owner.
                Some(earlier) => earlier,
                None => Some(heir),
            };
            if let Some(owner) = owner.filter(|it| Some(*it) != self.token_id()) {
                owners.entry(owner).or_insert(path.as_str());
            }
        }
        for set in sets.iter().filter(|set| set.owner != Some(heir) && set.owner != self.token_id()) {
            takes_from_nobody = false;
            if let Some(owner) = set.owner {
                owners.entry(owner).or_insert(set.path.as_str());
            }
        }
        if takes_from_nobody || owners.len() < 2 {
            return Ok(present_owners);
        }
        let owners =
            Vec::from_iter(owners.iter().map(|(owner, path)| format!("{owner} has or had that of {path}")));
        Err(Error::Invalid(format!(
            "the consumers named {name} belong to several tokens ({}), so none was given; name a narrower path",
            owners.join(", ")
        )))
    }

    /// Removes a consumer, and forgets its place. That of a directory or a pattern is removed from its files too.
    pub async fn remove_consumer(&self, name: &str, path: &str) -> Result<(), Error> {
        match NamedConsumer::new(self, name, path).await {
            Ok(named) => named.change(ConsumerChange::Remove).await.map(drop),
            Err(error) => {
                let parsed = path.parse()?;
                let selection = match Selection::instead_of(path, error) {
                    // A directory's consumer outlives the directory.
                    Err(Error::NotFound(_))
                        if self.set_consumers(name, &parsed).await?.iter().any(|set| set.path == parsed) =>
                    {
                        Selection::beneath(parsed)
                    }
                    selection => selection?,
                };
                self.remove_set_consumer(name, selection).await
            }
        }
    }
}
