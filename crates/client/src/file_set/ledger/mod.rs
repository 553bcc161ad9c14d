//! What a read of a directory or a pattern owes. It does no IO, and nothing else decides that a file is finished.
//!
//! A file is a *member* from whenever it is in the selection, however briefly. After it has left, it remains one until it has no
//! lease, and either it is out of reach or [`KEPT`] others have left since. The read owes every record that a member has, once.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use imbl::OrdMap;
use protocol::messages::namespace::Departure;
use protocol::{FileId, FilePath, RecordNumber};

/// How many of the files that have left are watched for late records, and keep their places in case they come back.
pub const KEPT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ledger<P> {
    /// The first of the cluster's moves that it hasn't seen. A snapshot has no moves.
    pub mark: Option<u64>,
    /// The map shares its parts with its copies, since a cursor is taken for each record.
    pub accounts: OrdMap<FileId, Account<P>>,
    /// It covers every file whose place has been given up.
    pub dropped: Option<RangeInclusive<FileId>>,
    /// The earliest of the last [`KEPT`] departures, as of the last look.
    oldest_kept: Option<Departure>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account<P> {
    /// Where the file's reader goes on. Without one, the file is owed from number 0, or its place is kept on the file.
    pub place: Option<P>,
    /// Every number below this has been dealt with.
    pub done: RecordNumber,
    /// The move that last took the file away, unless it is known to have come back.
    pub left: Option<u64>,
    /// The path that it last left, which only labels it.
    pub old_path: Option<FilePath>,
    /// Nobody asks about the file. Its place is kept in case it comes back.
    pub is_closed: bool,
}

/// What the cluster has said of a selection. The departures must have been asked for after the listing, or a file that left in
/// between would be in neither.
pub struct Sighting {
    pub listed: BTreeSet<FileId>,
    /// Those from the ledger's mark on, in order, each with the path that was left.
    pub departures: Vec<(Departure, FilePath)>,
    /// The moves that the cluster remembers. It is `None` in a snapshot.
    pub remembered: Option<Range<u64>>,
}

/// What a ledger knew of a file before anyone asked how that ends. An answer proves nothing about later moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub file: FileId,
    left: Option<u64>,
    is_old: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It can be read, and may be growing.
    Leased,
    /// The same, and this number follows every record that has been acknowledged so far.
    LeasedAt(RecordNumber),
    /// It can be read, and has no lease. This number follows its last record.
    Idle(RecordNumber),
    /// It has been removed, or is beyond the token's path. Its end may rise until it `is_final`.
    OutOfReach { end: RecordNumber, is_final: bool },
    /// It is out of reach, and nobody knows where it ended.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Read,
    /// It has nothing to give now, but remains a member.
    Rest,
    /// It has moved since the question.
    AskAgain,
    Closed,
}

/// Why a read stops, unless it has been told to pass such a thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Files may have come and gone unseen.
    ForgottenMoves,
    /// The file may have been read before.
    DroppedPlace(FileId),
    /// The file is out of reach, and may have had records that were owed.
    Unfinished(FileId),
}

impl<P> Default for Account<P> {
    fn default() -> Self {
        Self { place: None, done: RecordNumber(0), left: None, old_path: None, is_closed: false }
    }
}

impl<P: Clone> Ledger<P> {
    pub fn new(mark: Option<u64>, accounts: OrdMap<FileId, Account<P>>) -> Self {
        Self { mark, accounts, dropped: None, oldest_kept: None }
    }

    pub fn open_files(&self) -> impl Iterator<Item = FileId> {
        self.accounts.iter().filter(|(_, account)| !account.is_closed).map(|(file, _)| *file)
    }

    /// Gives every file that was seen an open account, and only then moves the mark. It changes nothing if `pass` refuses a doubt.
    pub fn look<E>(
        &mut self,
        seen: &Sighting,
        mut pass: impl FnMut(Doubt) -> Result<(), E>,
    ) -> Result<(), E> {
        if let (Some(mark), Some(moves)) = (self.mark, &seen.remembered)
            && !(moves.start..=moves.end).contains(&mark)
        {
            pass(Doubt::ForgottenMoves)?;
        }
        let mut accounts = self.accounts.clone();
        // A file that is in both may have left just after the listing, so its departure has the last word.
        let listed = seen.listed.iter().map(|file| (*file, None, None));
        let departed = seen.departures.iter().map(|(it, path)| (it.file, Some(it.move_number), Some(path)));
        for (file, left, old_path) in listed.chain(departed) {
            match accounts.get(&file) {
                Some(account) if account.left == left && !account.is_closed => continue,
                None if self.dropped.as_ref().is_some_and(|ids| ids.contains(&file)) => {
                    pass(Doubt::DroppedPlace(file))?
                }
                _ => {}
            }
            let account = accounts.entry(file).or_default();
            account.left = left;
            account.old_path = old_path.cloned();
            account.is_closed = false;
        }
        let mut outside = Vec::new();
        for file in Vec::from_iter(accounts.keys().copied().filter(|file| !seen.listed.contains(file))) {
            // It has no departure if that has been forgotten, or if release 0.4.0 saved it.
            let left = accounts[&file].left.unwrap_or_else(|| *accounts[&file].left.insert(0));
            outside.push(Departure { move_number: left, file });
        }
        self.oldest_kept = outside.len().checked_sub(KEPT).map(|nth| *outside.select_nth_unstable(nth).1);
        self.accounts = accounts;
        self.mark = seen.remembered.as_ref().map(|moves| moves.end);
        Ok(())
    }

    pub fn question(&self, file: FileId) -> Question {
        Question { file, left: self.accounts[&file].left, is_old: self.is_old(file) }
    }

    /// Judges a file that has left, or that its reader can't reach. Nothing else closes an account.
    pub fn settle<E>(
        &mut self,
        question: Question,
        ending: Ending,
        pass: impl FnOnce(Doubt) -> Result<(), E>,
    ) -> Result<Verdict, E> {
        let account = &mut self.accounts[&question.file];
        if account.left != question.left {
            return Ok(Verdict::AskAgain);
        }
        match ending {
            Ending::LeasedAt(end) if end == account.done => return Ok(Verdict::Rest),
            Ending::Leased | Ending::LeasedAt(_) => return Ok(Verdict::Read),
            Ending::Idle(end) if account.done < end => return Ok(Verdict::Read),
            Ending::Idle(_) if !question.is_old => return Ok(Verdict::Rest),
            Ending::OutOfReach { end, is_final: false } if end <= account.done => return Ok(Verdict::Rest),
            Ending::Idle(_) => {}
            Ending::OutOfReach { end, .. } if end <= account.done => {}
            Ending::OutOfReach { .. } | Ending::Unknown => pass(Doubt::Unfinished(question.file))?,
        }
        account.is_closed = true;
        Ok(Verdict::Closed)
    }

    /// Drops the closed accounts that are no longer kept.
    pub fn prune(&mut self) {
        let closed = self.accounts.iter().filter(|(_, account)| account.is_closed).map(|(file, _)| *file);
        for file in Vec::from_iter(closed.filter(|file| self.is_old(*file))) {
            if self.accounts.remove(&file).is_some_and(|account| account.place.is_some()) {
                let (low, high) = self.dropped.take().unwrap_or(file..=file).into_inner();
                self.dropped = Some(low.min(file)..=high.max(file));
            }
        }
    }

    fn is_old(&self, file: FileId) -> bool {
        let departure = self.accounts[&file].left.map(|move_number| Departure { move_number, file });
        departure.is_some() && departure < self.oldest_kept
    }
}
