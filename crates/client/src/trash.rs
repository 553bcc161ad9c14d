//! Listing what has been removed, and giving it up for good (S20).

use std::cmp::Reverse;

use protocol::messages::housekeeping::{EmptyTrash, ListTrash, TrashEntry};

use crate::{Client, Error};

impl Client {
    /// Lists what was removed from `within` or beneath it and can still be brought back, newest first.
    pub async fn list_trash(&self, within: &str) -> Result<Vec<TrashEntry>, Error> {
        let mut request = ListTrash { within: within.parse()?, after: None };
        let mut entries = Vec::new();
        loop {
            let page = self.call(&request).await?;
            request.after = page.entries.last().map(|entry| (entry.path.clone(), entry.key.node));
            entries.extend(page.entries);
            if !page.more || request.after.is_none() {
                entries.sort_by_key(|entry| Reverse(entry.key));
                return Ok(entries);
            }
        }
    }

    /// Gives up for good these entries of a [listing](Self::list_trash) of `within`, and nothing that was removed since.
    pub async fn empty_trash(&self, within: &str, entries: &[TrashEntry]) -> Result<(), Error> {
        for (index, batch) in entries.chunks(EmptyTrash::ENTRIES_MAX).enumerate() {
            let entries = batch.iter().map(|entry| entry.key).collect();
            match self.change(&EmptyTrash { within: within.parse()?, entries }).await {
                Err(error) if index > 0 => return Err(error.after("some of the entries were given up")),
                emptied => emptied?,
            }
        }
        Ok(())
    }
}
