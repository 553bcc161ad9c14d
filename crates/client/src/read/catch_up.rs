//! Catching up with the records that a reopened seal has put behind a reader (S11, S16).
//!
//! After an ordinary power cut none of them was acknowledged. Each one's writer either sent it again, and the reader may
//! have delivered that copy, or has stopped for good. So the reader searches what it has passed for those writers, and
//! delivers only the records of which it finds no copy. Anything else shows that the seal had lost acknowledged records,
//! and is an error.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::slice;

use protocol::frame::{Header, Kind};
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::{Offset, Sequence, Version, WriterId};

use super::dedup::RecordBatch;
use super::dedup::sequence_set::SequenceSet;
use super::frame::{Frame, pop_records};
use super::lease_stream::{LeaseStream, Stretch};
use super::offset_set::OffsetSet;
use super::plan::Finality;
use super::source_file::SourceFile;
use super::unpack::{Delivery, push_delivery};
use super::visibility::ReadMode;
use super::{Cursor, ReadOptions, RecordKind};
use crate::Error;

/// The offsets that these amendments have filled since the cursor's readers passed them.
pub fn unread_offsets(amendments: &[Amendment], cursor: &Cursor) -> OffsetSet {
    let mut unread = OffsetSet::default();
    for Amendment { offsets, kind, .. } in amendments.iter().filter(|it| it.version > cursor.amended) {
        if matches!(kind, AmendmentKind::Reopened { .. }) {
            // They may have had the first of the records while the lease was open, or in catching up.
            let last_delivered =
                cursor.provisional_deliveries.last_offsets().range(offsets.clone()).next_back();
            unread.insert(last_delivered.map_or(offsets.start, |last| *last + 1)..offsets.end);
        }
    }
    unread.intersection(&cursor.position().passed())
}

impl SourceFile {
    /// Whether a cursor's first reader surely began beyond the lease whose successors start at `successors_from`. A cursor
    /// has only the place of its first delivery, so that takes a record of those leases which was passed before it.
    async fn began_later(&self, cursor: &Cursor, successors_from: Offset) -> Result<bool, Error> {
        let began = cursor.origin.map_or(cursor.offset(), |origin| origin.delivered_from);
        let mut scan = LeaseStream::new(self, ReadMode::Delivered, successors_from, began);
        loop {
            match scan.next().await {
                Ok(Some(Stretch { frames, .. })) if frames.iter().any(|it| it.header.kind != Kind::Pad) => {
                    return Ok(true);
                }
                Ok(Some(_)) => {}
                Ok(None) => return Ok(false),
                Err(Error::Trimmed { start }) => scan.skip_to(start),
                Err(error) => return Err(error),
            }
        }
    }

    /// The lowest offset that a reader from `cursor` will go back to, in a file whose last amendment is `amended`.
    pub async fn catch_up_start(&self, cursor: &Cursor, amended: Version) -> Result<Offset, Error> {
        let mut start = Offset(u64::MAX);
        let amendments = if cursor.amended < amended { self.list_amendments().await? } else { Vec::new() };
        for amendment in amendments.iter().filter(|it| it.version <= amended) {
            if let AmendmentKind::Reopened { successors_from, .. } = amendment.kind
                && !unread_offsets(slice::from_ref(amendment), cursor).is_empty()
                && !self.began_later(cursor, successors_from).await?
            {
                start = start.min(amendment.offsets.start);
            }
        }
        Ok(start)
    }
}

/// One reopened seal, as it concerns one reader.
pub struct Reopened {
    pub offsets: Range<Offset>,
    pub unread: OffsetSet,
    pub was_committed: bool,
    pub successors_from: Offset,
}

/// What a reader has passed of a writer that has unread records.
struct Passed {
    /// The last of those records.
    last_unread: Sequence,
    /// Those of which it has passed a copy.
    copies: SequenceSet,
    /// The newest that it has passed in a later lease.
    newest: Option<Sequence>,
}

#[derive(Default)]
struct Search {
    writers: BTreeMap<WriterId, Passed>,
    /// A part of the file that may have held a copy is gone.
    has_hole: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Delivered,
    /// It can be delivered now, in its writer's order.
    Due,
    /// A later record of its writer has been delivered.
    Overtaken,
    /// A copy may have been delivered from a part of the file that is gone.
    Unknown,
}

impl Search {
    fn observe(&mut self, header: &Header) {
        if let Some(passed) = self.writers.get_mut(&header.writer).filter(|_| header.kind != Kind::Pad) {
            let last = last_sequence(header);
            if header.sequence <= passed.last_unread {
                passed.copies.insert(header.sequence, last.min(passed.last_unread));
            }
            passed.newest = passed.newest.max(Some(last));
        }
    }

    /// A primary takes a writer's records in order (S8), so nothing after these could be a first copy.
    fn has_met_every_writer(&self) -> bool {
        self.writers.values().all(|passed| passed.newest >= Some(passed.last_unread))
    }

    fn judge(&self, &Header { writer, sequence, .. }: &Header, cursor: &Cursor) -> Verdict {
        let (passed, listed) =
            (self.writers.get(&writer), cursor.recent_writers.was_delivered(writer, sequence));
        if listed == Some(true)
            || cursor.provisional_deliveries.contains(writer, sequence)
            || passed.is_some_and(|passed| passed.copies.contains(sequence))
        {
            Verdict::Delivered
        } else if listed == Some(false) {
            Verdict::Due
        } else if passed.is_some_and(|passed| passed.newest > Some(sequence)) {
            Verdict::Overtaken
        } else if self.has_hole {
            Verdict::Unknown
        } else {
            Verdict::Due
        }
    }
}

fn last_sequence(header: &Header) -> Sequence {
    Sequence(header.next_sequence().0 - 1)
}

pub struct CatchUp {
    source: SourceFile,
    /// The same file, without the frames that this or a later catch-up is for.
    as_passed: SourceFile,
    cursor: Cursor,
    options: ReadOptions,
    reopened: Reopened,
    search: Option<Search>,
    scan: LeaseStream,
    unjudged: VecDeque<Frame>,
}

impl CatchUp {
    /// `source` hides all that the reader has passed unread.
    pub fn new(source: &SourceFile, cursor: Cursor, options: ReadOptions, reopened: Reopened) -> Self {
        let as_passed = SourceFile { allows_repeats: false, ..source.clone() };
        let source = SourceFile { hidden: OffsetSet::default(), ..as_passed.clone() };
        let scan =
            LeaseStream::new(&source, ReadMode::Snapshot, reopened.offsets.start, reopened.unread.end());
        Self { source, as_passed, cursor, options, reopened, search: None, scan, unjudged: VecDeque::new() }
    }

    /// The next of the records that the reader lacks. `None` once it has them all. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        loop {
            match self.try_next().await {
                Err(error) if self.options.follow && error.is_transient() => {
                    runtime::sleep(self.source.client.config().backoff_max).await;
                }
                Err(Error::Trimmed { start }) if self.source.gaps.are_allowed() => {
                    self.source.gaps.pass(super::Gap::Trimmed(self.reopened.offsets.start..start))?;
                    self.reopened.offsets.start = start;
                    self.scan.skip_to(start);
                }
                // An acknowledged last batch has no proof of its commit, so these may have been acknowledged.
                Err(Error::Trimmed { .. }) => return Err(self.missed()),
                outcome => return outcome,
            }
        }
    }

    async fn try_next(&mut self) -> Result<Option<RecordBatch>, Error> {
        if self.search.is_none() {
            if self.reopened.unread.end() <= self.reopened.offsets.start
                || self.as_passed.began_later(&self.cursor, self.reopened.successors_from).await?
            {
                return Ok(None);
            }
            self.search = Some(self.search().await?);
        }
        if self.unjudged.is_empty() {
            let Some(Stretch { frames, .. }) = self.scan.next().await? else { return Ok(None) };
            self.unjudged = self.unread_in(frames).collect();
        }
        let mut deliveries = Vec::new();
        while let Some(frame) = self.unjudged.front() {
            let is_wanted = match self.is_wanted(frame) {
                Err(_) if !deliveries.is_empty() => break,
                is_wanted => is_wanted?,
            };
            if let Some(frame) = pop_records(&mut self.unjudged, 1).filter(|_| is_wanted) {
                runtime::cover("a reader catches up with a record that was put back");
                // Like a resend, it may follow later records of its writer, if repeats are allowed.
                push_delivery(&mut deliveries, Delivery { frame, kind: RecordKind::Record, is_resent: true });
            }
        }
        // So the cursor keeps the last offset that was returned, as it does for an open lease.
        let finality = Finality::Committed { lease_start: self.reopened.offsets.start };
        let end = self.cursor.position();
        Ok(Some(RecordBatch {
            deliveries,
            lease: None,
            start: end.head,
            end,
            finality,
            next_number: None,
            newest_lease: None,
        }))
    }

    fn unread_in(&self, frames: Vec<Frame>) -> impl Iterator<Item = Frame> {
        let unread = self.reopened.unread.ranges();
        let records = frames.into_iter().filter(|frame| frame.header.kind != Kind::Pad);
        records.flat_map(|frame| unread.iter().filter_map(move |range| frame.clone().within(range.clone())))
    }

    /// Judges the frame's first record.
    fn is_wanted(&self, frame: &Frame) -> Result<bool, Error> {
        // Such a reader is resumed from the last offset that it gave, so its offsets must rise.
        let keeps_offset_order = self.options.offset_order;
        match self.search.as_ref().expect("the search comes first").judge(&frame.header, &self.cursor) {
            Verdict::Delivered => Ok(false),
            _ if self.options.allow_repeats => Ok(true),
            _ if self.reopened.was_committed || keeps_offset_order => Err(self.missed()),
            Verdict::Due => Ok(true),
            Verdict::Overtaken => Err(self.missed()),
            Verdict::Unknown => Err(Error::MayRepeat { offset: frame.offset }),
        }
    }

    fn missed(&self) -> Error {
        runtime::cover("a reader is told that it has missed records");
        Error::Missed { from: self.reopened.offsets.start, to: self.reopened.offsets.end }
    }

    /// Looks through what the reader has passed for the writers of the unread records, unless the cursor lists them.
    async fn search(&mut self) -> Result<Search, Error> {
        let (mut search, first_sent) = self.list_writers().await?;
        let (passed, start) = (self.cursor.position().passed(), self.reopened.offsets.start);
        let from = if first_sent < start { self.source.chunk_start(first_sent) } else { start };
        let limit = self.source.client.config().look_back_bytes_max;
        // Only a silent delivery needs the whole search.
        if (self.options.allow_repeats || self.reopened.was_committed)
            && !self.source.stores_at_most(from..passed.end(), &[], limit).await?
        {
            return Ok(search);
        }
        let mut wanted = passed.within(from..Offset(u64::MAX));
        wanted.remove(start..self.reopened.successors_from);
        for range in wanted.ranges() {
            let mut scan = LeaseStream::new(&self.as_passed, ReadMode::Delivered, range.start, range.end);
            while !search.has_met_every_writer() {
                match scan.next().await {
                    Ok(Some(Stretch { frames, .. })) => {
                        frames.iter().for_each(|frame| search.observe(&frame.header))
                    }
                    Ok(None) => break,
                    Err(Error::Trimmed { start }) => scan.skip_to(start),
                    Err(error) => return Err(error),
                }
            }
            search.has_hole |= !scan.locator().gone().within(range.clone()).is_empty();
        }
        Ok(search)
    }

    /// A search for the writers that the cursor can't answer for, and the lowest offset at which it may find a copy.
    async fn list_writers(&mut self) -> Result<(Search, Offset), Error> {
        let (mut search, mut first_sent) = (Search::default(), self.reopened.offsets.start);
        let mut scan =
            LeaseStream::new(&self.source, ReadMode::Snapshot, first_sent, self.reopened.unread.end());
        while let Some(Stretch { frames, .. }) = scan.next().await? {
            for frame in self.unread_in(frames) {
                let Header { writer, sequence, kind, .. } = frame.header;
                if let Kind::Resent { look_back_to } = kind {
                    first_sent = first_sent.min(look_back_to);
                } else if self.cursor.recent_writers.was_delivered(writer, sequence).is_some() {
                    continue;
                }
                let passed = Passed {
                    last_unread: last_sequence(&frame.header),
                    copies: SequenceSet::default(),
                    newest: None,
                };
                search.writers.insert(writer, passed);
            }
        }
        Ok((search, first_sent))
    }
}
