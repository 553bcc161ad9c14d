//! Which files a directory or a pattern stands for.

use std::collections::BTreeMap;

use glob::Pattern;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerName;
use protocol::messages::namespace::{Departure, DeparturePage, ListDepartures};
use protocol::{FileId, FilePath};

use crate::found_file::Listed;
use crate::{Client, Error};

const WILDCARDS: [char; 3] = ['*', '?', '['];

/// All the files beneath a directory, or beneath whatever a pattern matches.
#[derive(Clone, Debug)]
pub struct Selection {
    /// As the caller gave it.
    pub path: FilePath,
    /// The directory that every such file is beneath.
    pub root: FilePath,
    /// What the names below the root have to match. `None` is `**`, which matches any number of names.
    names: Vec<Option<Pattern>>,
}

impl Selection {
    /// What `path` selects, given the error of opening it as a file. A name may hold any character, so a path is a pattern
    /// only if nothing has it.
    pub fn instead_of(path: &str, error: Error) -> Result<Self, Error> {
        let path: FilePath = path.parse()?;
        match error {
            Error::IsADirectory(_) => Ok(Self::beneath(path)),
            Error::NotFound(_) if path.as_str().contains(WILDCARDS) => Self::of_pattern(path).ok_or(error),
            error => Err(error),
        }
    }

    pub(crate) fn beneath(path: FilePath) -> Self {
        Self { root: path.clone(), path, names: Vec::new() }
    }

    fn of_pattern(path: FilePath) -> Option<Self> {
        let plain = Vec::from_iter(path.names().take_while(|name| !name.contains(WILDCARDS)));
        let parse = |name| if name == "**" { Some(None) } else { Pattern::new(name).ok().map(Some) };
        let names = path.names().skip(plain.len()).map(parse).collect::<Option<_>>()?;
        Some(Self { root: format!("/{}", plain.join("/")).parse().ok()?, names, path })
    }

    pub fn is_pattern(&self) -> bool {
        !self.names.is_empty()
    }

    pub fn takes(&self, file: &FilePath) -> bool {
        // The numbers of the pattern's names that the file's may have used up so far, in order.
        let mut used = self.past_empty_matches(vec![0]);
        for name in file.names().skip(self.root.names().count()) {
            let step = |count: usize| match self.names.get(count) {
                Some(Some(pattern)) => pattern.matches(name).then_some(count + 1),
                Some(None) | None => Some(count),
            };
            used = self.past_empty_matches(used.into_iter().filter_map(step).collect());
        }
        file.is_within(&self.root) && used.contains(&self.names.len())
    }

    fn past_empty_matches(&self, used: Vec<usize>) -> Vec<usize> {
        let mut all: Vec<usize> = Vec::new();
        for count in used {
            if all.last().is_none_or(|last| *last < count) {
                all.extend(count..=count + self.names[count..].iter().take_while(|it| it.is_none()).count());
            }
        }
        all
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

#[test]
fn a_pattern_takes_what_it_matches_and_all_beneath_that() {
    let files =
        ["/l/a.log", "/l/é.log", "/l/a.log.1", "/l/d1/a.log", "/l/d1/e/b.log", "/l/d2/c", "/l/*", "/m/a.log"];
    for (pattern, taken) in [
        ("/l/*.log", &["/l/a.log", "/l/é.log"][..]),
        ("/l/?.log", &["/l/a.log", "/l/é.log"]),
        ("/l/d[0-1]", &["/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/l/d[!1]/*", &["/l/d2/c"]),
        ("/*/a.log", &["/l/a.log", "/m/a.log"]),
        ("/l/**/[ab].log", &["/l/a.log", "/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/**/**/d*/**/*.log", &["/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/l/[*]", &["/l/*"]),
    ] {
        let selection = Selection::of_pattern(pattern.parse().unwrap()).unwrap();
        let found = files.into_iter().filter(|file| selection.takes(&file.parse().unwrap()));
        assert_eq!(Vec::from_iter(found), taken, "{pattern}");
    }
    assert!(Selection::of_pattern("/l/a[".parse().unwrap()).is_none());
}
