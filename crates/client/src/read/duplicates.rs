//! Telling a record's first copy from its later ones (S16).
//!
//! A primary takes a writer's records only in order, a seal keeps a prefix of what it took, and a writer resends
//! from its oldest outstanding record (S8). So when a copy of record n is in the file, each earlier record that
//! could still be resent is there before it, and one sequence number a writer says all that a reader needs.

use std::ops::{Range, RangeInclusive};

use protocol::frame::{Header, Kind};
use protocol::{Offset, Sequence, WriterId};

use super::Record;
use super::doubts::Doubts;

/// Its hash is seeded, since clients choose the ids and could make them collide.
#[expect(clippy::disallowed_types, reason = "nothing here depends on the order of its entries")]
type Writers = std::collections::HashMap<WriterId, Seen>;

/// How much more a reader whose table of writers is full may read in look-backs than it reads going forward.
const LOOK_BACK_CREDIT_BYTES: i64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    First,
    Duplicate,
    /// Scan this range into a [`LookBack`], hand that in, and ask again.
    LookBack(Range<Offset>),
}

pub struct Duplicates {
    writers: Writers,
    /// Where the reader started, or the first of those that it took over from.
    start: Offset,
    /// What it or those delivered that a look-back may not find.
    doubts: Doubts,
    /// Every frame from here up to the reader's place is accounted for in `writers`.
    covered_from: Offset,
    limit: usize,
    /// What a look-back that finds many writers may raise `limit` to.
    most: usize,
    /// A full table can't keep what a look-back finds, so every resent record could ask for the same one again. Such
    /// look-backs spend this, and frames passed earn it. While it is negative, there are none.
    credit_bytes: i64,
}

#[derive(Default)]
struct Seen {
    /// What the reader has passed itself. That says nothing of the records before these: their copies are
    /// behind the reader's start, and might yet drop out (S13).
    passed: Option<RangeInclusive<Sequence>>,
    /// Where the first of those is.
    passed_from: Offset,
    /// Up to here, the records before `passed` have a copy that will stay, or have been delivered.
    earlier: Option<Sequence>,
    /// Its last frame is no later than this.
    last_offset: Offset,
    /// Its own frames are accounted for from here, which may be further back than everyone's are.
    covered_from: Option<Offset>,
}

impl Seen {
    fn cover(&mut self, from: Offset) -> Offset {
        *self.covered_from.insert(self.covered_from.map_or(from, |known| known.min(from)))
    }

    fn has(&self, sequence: Sequence) -> bool {
        self.earlier >= Some(sequence)
            || self.passed.as_ref().is_some_and(|passed| passed.contains(&sequence))
    }

    fn pass(&mut self, sequence: Sequence, offset: Offset) {
        self.last_offset = offset;
        match &mut self.passed {
            None => (self.passed, self.passed_from) = (Some(sequence..=sequence), offset),
            Some(passed) if sequence < *passed.start() => self.earlier = self.earlier.max(Some(sequence)),
            Some(passed) => *passed = *passed.start()..=sequence.max(*passed.end()),
        }
    }

    /// Adds what a look-back found out about the same writer.
    fn absorb(&mut self, mut later: Self) {
        later.covered_from = self.covered_from;
        if later.passed.is_some() && (self.passed.is_none() || later.passed_from < self.passed_from) {
            std::mem::swap(self, &mut later);
        }
        self.earlier = self.earlier.max(later.earlier);
        let last_offset = self.last_offset.max(later.last_offset);
        if let Some(passed) = later.passed {
            // A run that starts lower was resent from the writer's oldest record, and has no holes.
            let below = self.passed.as_ref().and_then(|first| first.start().0.checked_sub(1)).map(Sequence);
            if Some(*passed.start()) <= below {
                self.earlier = self.earlier.max(below.min(Some(*passed.end())));
            }
            self.pass(*passed.end(), last_offset);
        }
        self.last_offset = last_offset;
    }
}

/// What a scan of earlier frames found. It is to be shown, in order, the frames that the reader has passed
/// itself, and of those before its start only the ones that can no longer drop out.
pub struct LookBack {
    range: Range<Offset>,
    /// The writer that it is made for, who is kept even if there is no room.
    cause: WriterId,
    start: Offset,
    writers: Writers,
    room: usize,
    overflowed: bool,
    scanned_bytes: i64,
}

impl LookBack {
    pub(super) fn is_empty(&self) -> bool {
        self.scanned_bytes == 0
    }

    pub fn observe(&mut self, offset: Offset, header: &Header) {
        self.scanned_bytes += header.frame_bytes() as i64;
        if header.kind == Kind::Pad {
            return;
        }
        if self.writers.len() >= self.room
            && header.writer != self.cause
            && !self.writers.contains_key(&header.writer)
        {
            self.overflowed = true;
            return;
        }
        let seen = self.writers.entry(header.writer).or_default();
        if offset >= self.start {
            seen.pass(header.sequence, offset);
        } else {
            (seen.earlier, seen.last_offset) = (seen.earlier.max(Some(header.sequence)), offset);
        }
    }
}

impl Duplicates {
    /// For a reader that will show it every record from `start` on. It remembers about `limit` writers.
    pub fn new(start: Offset, limit: usize) -> Self {
        let (writers, doubts) = Default::default();
        Self {
            writers,
            start,
            doubts,
            covered_from: start,
            limit,
            most: limit,
            credit_bytes: LOOK_BACK_CREDIT_BYTES,
        }
    }

    /// Lets look-backs keep up to `most` writers, since one that runs out of room has to be made again.
    pub(super) fn growing_to(self, most: usize) -> Self {
        Self { most: most.max(self.limit), ..self }
    }

    /// Takes over from readers that had passed every frame from `origin` to this one's start.
    pub(super) fn inherit(&mut self, origin: Offset, doubts: Doubts) {
        (self.start, self.doubts) = (origin, doubts);
    }

    /// Judges the next record. Unless the verdict is to look back, the reader has then passed it.
    pub fn judge(&mut self, offset: Offset, header: &Header) -> Verdict {
        let seen = self.writers.entry(header.writer).or_default();
        let covered_from = seen.cover(self.covered_from);
        let verdict = match header.kind {
            Kind::Resent { .. } if seen.has(header.sequence) => Verdict::Duplicate,
            Kind::Resent { .. } if self.doubts.has(header.writer, header.sequence) => Verdict::Duplicate,
            Kind::Resent { look_back_to } if look_back_to < covered_from && self.credit_bytes >= 0 => {
                return Verdict::LookBack(look_back_to..self.covered_from);
            }
            // A record goes out unmarked only once, under the first lease that it is ever sent to.
            _ => Verdict::First,
        };
        seen.pass(header.sequence, offset);
        self.credit_bytes = LOOK_BACK_CREDIT_BYTES.min(self.credit_bytes + header.frame_bytes() as i64);
        if self.writers.len() > self.limit {
            self.forget_half();
        }
        verdict
    }

    /// Forgetting a writer relies on a look-back to find its records again, and one that drops out can't be found.
    pub fn handle_delivery(&mut self, record: &Record, may_drop_out: bool) {
        self.doubts.handle_delivery(record, may_drop_out);
    }

    pub fn begin_look_back(&self, range: Range<Offset>, cause: WriterId) -> LookBack {
        let room = self.most.saturating_sub(self.writers.len());
        LookBack {
            range,
            cause,
            start: self.start,
            writers: Writers::default(),
            room,
            overflowed: false,
            scanned_bytes: 0,
        }
    }

    /// Even one that ran out of room missed nothing of the writers that it kept.
    pub fn handle_look_back(&mut self, mut found: LookBack) {
        found.writers.entry(found.cause).or_default();
        for (writer, seen) in found.writers {
            let known = self.writers.entry(writer).or_default();
            known.absorb(seen);
            known.cover(found.range.start);
        }
        if !found.overflowed {
            self.covered_from = found.range.start;
        }
        self.limit = (2 * self.writers.len()).clamp(self.limit, self.most);
        if self.limit == self.most {
            self.credit_bytes -= found.scanned_bytes;
        }
        if self.credit_bytes < 0 {
            tracing::warn!(
                writers = self.most,
                "too many writers to remember; resent records may be delivered twice"
            );
        }
    }

    /// Forgets the writers heard from longest ago, and with them that part of the covered range.
    fn forget_half(&mut self) {
        runtime::cover("a reader forgets writers");
        let mut offsets: Vec<_> = self.writers.values().map(|seen| seen.last_offset).collect();
        let middle = (offsets.len() - 1) / 2;
        let forgotten_to = *offsets.select_nth_unstable(middle).1;
        self.writers.retain(|_, seen| seen.last_offset > forgotten_to);
        self.covered_from = self.covered_from.max(forgotten_to + 1);
    }

    #[cfg(test)]
    pub fn remembered_writers(&self) -> usize {
        self.writers.len()
    }
}

/// Ids that a client has chosen to collide in one reader's table are scattered in another's.
#[test]
fn each_table_of_writers_has_a_hash_of_its_own() {
    let hash = || std::hash::BuildHasher::hash_one(Writers::default().hasher(), WriterId(1));
    assert_ne!(hash(), hash());
}
