//! Giving and removing the consumers of directories and patterns.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerChange;
use protocol::messages::set_consumers::{ListSetConsumers, SetChange, SetState};
use protocol::{FileId, FilePath, TokenId};

use super::home::NamedSet;
use super::manage::{NamedConsumer, parse_name};
use crate::file_set::Selection;
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error};

impl Client {
    /// Those of one name whose sets are at `path` or beneath it.
    pub(super) async fn set_consumers(&self, name: &str, path: &FilePath) -> Result<Vec<SetState>, Error> {
        if !self.known_level().has(Feature::SetConsumers) {
            return Ok(Vec::new());
        }
        self.call(&ListSetConsumers { added: Added, path: path.clone(), name: parse_name(name)? }).await
    }

    pub(super) async fn give_set_consumers(
        &self,
        name: &str,
        sets: &[SetState],
        to: TokenId,
    ) -> Result<(), Error> {
        for set in sets {
            let named = NamedSet { client: self.clone(), name: parse_name(name)?, path: set.path.clone() };
            named.change(SetChange::Give(to)).await?;
        }
        Ok(())
    }

    /// Gives the consumers that `owners` have on the files which have left `root`, since its workers still read those.
    pub(super) async fn give_departed_consumers(
        &self,
        name: &str,
        root: &FilePath,
        sets: &[SetState],
        owners: &BTreeSet<TokenId>,
        to: TokenId,
    ) -> Result<(), Error> {
        if owners.is_empty() || !self.known_level().has(Feature::Renames) {
            return Ok(());
        }
        let name = parse_name(name)?;
        let page = Selection::beneath(root.clone()).departures(self, Some(0), None).await?;
        let mut files = BTreeSet::from_iter(page.departures.iter().map(|it| it.file));
        files.retain(|file| !page.removed.contains_key(file));
        for set in sets {
            let named = NamedSet { client: self.clone(), name: name.clone(), path: set.path.clone() };
            let ledger = named.state(true).await?.and_then(|it| it.ledger);
            files.extend(ledger.iter().flat_map(|ledger| ledger.departed.keys()));
        }
        let place = NamedSet { client: self.clone(), name, path: root.clone() };
        let giving = stream::iter(place.consumers_on(files).await?).map(|(named, owner)| async move {
            if !owner.is_some_and(|it| owners.contains(&it)) {
                return Ok(());
            }
            match named.change(ConsumerChange::Give(Added, to)).await {
                // It is beyond the caller's path or the heir's, so the heir's workers will judge it by its end.
                Err(Error::Removed | Error::Forbidden(_) | Error::Invalid(_)) => Ok(()),
                given => given.map(drop),
            }
        });
        giving.buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    /// The set's own consumer goes last, so that this can be repeated if it is interrupted.
    pub(super) async fn remove_set_consumer(&self, name: &str, selection: Selection) -> Result<(), Error> {
        self.known_level().require(Feature::SetConsumers)?;
        let set = NamedSet { client: self.clone(), name: parse_name(name)?, path: selection.path.clone() };
        let state = set.state(true).await?;
        // One that last ran below level 4 is only on its files.
        if state.is_none() && set.consumers_on(self.files_of(&selection).await?).await?.is_empty() {
            return Err(Error::NoConsumer { name: name.to_owned(), path: selection.path.clone() });
        }
        // This stops its workers, and is refused to any token that may not remove it.
        set.change(SetChange::Open { is_shared: false }).await?;
        let mut files = self.files_of(&selection).await?;
        files.extend(selection.departures(self, Some(0), None).await?.departures.iter().map(|it| it.file));
        files.extend(state.iter().flat_map(|it| &it.ledger).flat_map(|ledger| ledger.departed.keys()));
        let removing = stream::iter(set.consumers_on(files).await?).map(|(named, _)| async move {
            match named.change(ConsumerChange::Remove).await {
                Err(Error::Removed | Error::NoConsumer { .. }) => Ok(()),
                removed => removed.map(drop),
            }
        });
        removing.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        set.change(SetChange::Remove).await.map(drop)
    }

    async fn files_of(&self, selection: &Selection) -> Result<BTreeSet<FileId>, Error> {
        match selection.list(self).await {
            Err(Error::NotFound(_)) => Ok(BTreeSet::new()),
            listed => Ok(listed?.iter().map(|file| file.id).collect()),
        }
    }
}

impl NamedSet {
    /// The consumers of its name on those of the files that are within reach, each with its owner.
    async fn consumers_on(
        &self,
        files: BTreeSet<FileId>,
    ) -> Result<Vec<(NamedConsumer, Option<TokenId>)>, Error> {
        let chunk_size = self.client.chunk_size().await?;
        let asking = stream::iter(files).map(|file| async move {
            let Self { client, name, path } = self.clone();
            let finding = async {
                let opened = client.open_for_reading(file, chunk_size).await?;
                let named = NamedConsumer { client, name, path, opened };
                Ok(named.state().await?.map(|state| (named, *state.owner)))
            };
            match finding.await {
                Err(Error::Removed | Error::Forbidden(_)) => Ok(None),
                found => found,
            }
        });
        let found: Vec<_> = asking.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}
