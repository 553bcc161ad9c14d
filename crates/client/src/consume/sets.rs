//! Giving and removing the consumers of directories and patterns.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerChange;
use protocol::messages::set_consumers::{ListSetConsumers, SetChange, SetState};
use protocol::{FilePath, TokenId};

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

    /// The set's own consumer goes last, so that this can be repeated if it is interrupted.
    pub(super) async fn remove_set_consumer(&self, name: &str, selection: Selection) -> Result<(), Error> {
        self.known_level().require(Feature::SetConsumers)?;
        let set = NamedSet { client: self.clone(), name: parse_name(name)?, path: selection.path.clone() };
        let Some(state) = set.state(true).await? else {
            return Err(Error::NoConsumer { name: name.to_owned(), path: selection.path.clone() });
        };
        // This stops its workers, and is refused to any token that may not remove it.
        set.change(SetChange::Open { is_shared: false }).await?;
        let mut files = match selection.list(self).await {
            Err(Error::NotFound(_)) => BTreeSet::new(),
            listed => listed?.iter().map(|file| file.id).collect(),
        };
        files.extend(selection.departures(self, Some(0), None).await?.departures.iter().map(|it| it.file));
        files.extend(state.ledger.iter().flat_map(|ledger| ledger.departed.keys()));
        let (chunk_size, named_set) = (self.chunk_size().await?, &set);
        let removing = stream::iter(files).map(|file| async move {
            let NamedSet { client, name, path } = named_set.clone();
            let opened = match client.open_for_reading(file, chunk_size).await {
                Err(Error::Removed | Error::Forbidden(_)) => return Ok(()),
                opened => opened?,
            };
            match (NamedConsumer { client, name, path, opened }).change(ConsumerChange::Remove).await {
                Err(Error::Removed | Error::NoConsumer { .. }) => Ok(()),
                removed => removed.map(drop),
            }
        });
        removing.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        set.change(SetChange::Remove).await.map(drop)
    }
}
