//! Which files a directory or a pattern stands for.

use std::collections::BTreeMap;
use std::ops::Deref;

use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerName;
use protocol::messages::namespace::{Departure, DeparturePage, ListDepartures};
use protocol::{FileId, FilePath, PathPattern};

use crate::found_file::Listed;
use crate::{Client, Error};

/// All the files beneath a directory, or beneath whatever a pattern matches.
#[derive(Clone, Debug)]
pub struct Selection(PathPattern);

impl Deref for Selection {
    type Target = PathPattern;

    fn deref(&self) -> &PathPattern {
        &self.0
    }
}

impl Selection {
    /// What `path` selects, given the error of opening it as a file. A name may hold any character, so a path is a pattern
    /// only if nothing has it.
    pub fn instead_of(path: &str, error: Error) -> Result<Self, Error> {
        let path: FilePath = path.parse()?;
        match error {
            Error::IsADirectory(_) => Ok(Self::beneath(path)),
            Error::NotFound(_) => PathPattern::with_wildcards(path).map(Self).ok_or(error),
            error => Err(error),
        }
    }

    pub(crate) fn beneath(path: FilePath) -> Self {
        Self(PathPattern::beneath(path))
    }

    /// In order of path. A pattern that matches nothing is taken for a mistake.
    pub(crate) async fn list(&self, client: &Client) -> Result<Vec<Listed>, Error> {
        let mut files = client.list_beneath(self.root.as_str()).await?;
        files.retain(|file| self.takes(&file.path));
        if files.is_empty() && self.is_pattern() {
            Err(Error::NotFound(self.path.clone()))
        } else {
            Ok(files)
        }
    }

    /// Every move or removal from `first_move` on that took a file from a path which is selected, in one page.
    pub(crate) async fn departures(
        &self,
        client: &Client,
        first_move: Option<u64>,
        consumer: Option<ConsumerName>,
    ) -> Result<DeparturePage, Error> {
        if self.is_pattern() {
            client.known_level().require(Feature::Renames)?;
        }
        let from = first_move.map(|move_number| Departure { move_number, file: FileId(0) });
        let mut request =
            ListDepartures { added: Added, path: self.root.clone(), from, consumer: consumer.into() };
        let (mut departures, mut paths, mut removed) = (Vec::new(), Vec::new(), BTreeMap::new());
        loop {
            let page = client.call(&request).await?;
            for (nth, departure) in page.departures.iter().enumerate() {
                let path = page.paths.get(nth);
                if path.is_none_or(|path| self.takes(path)) {
                    departures.push(*departure);
                    removed.extend(page.removed.get_key_value(&departure.file));
                    paths.push(path.unwrap_or(&self.path).clone());
                }
            }
            request.from = page.next;
            if page.next.is_none() {
                return Ok(DeparturePage {
                    departures,
                    paths: paths.into(),
                    removed: removed.into(),
                    ..page
                });
            }
        }
    }
}
