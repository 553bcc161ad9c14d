//! Telling a record's first copy from its later ones (S16).
//!
//! A primary takes a writer's records only in order, a seal keeps a prefix of what it took, and a writer resends
//! from its oldest outstanding record (S8). So when a copy of record n is in the file, each earlier record that
//! could still be resent is there before it, and one sequence number a writer says all that a reader needs.

use std::ops::{Range, RangeInclusive};

use protocol::frame::{Header, Kind};
use protocol::{Offset, Sequence, WriterId};

use super::provisional::ProvisionalDeliveries;
use crate::Record;

/// Its hash is seeded, since clients choose the ids and could make them collide.
#[expect(clippy::disallowed_types, reason = "nothing here depends on the order of its entries")]
type Writers = std::collections::HashMap<WriterId, WriterHistory>;

/// How much more a reader whose table of writers is full may read in look-backs than it reads going forward.
const LOOK_BACK_CREDIT_BYTES: i64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Classification {
    First,
    Duplicate,
    /// Scan this range into a [`LookBack`], hand that in, and ask again.
    LookBack(Range<Offset>),
}

pub struct DuplicateFilter {
    writers: Writers,
    /// Where the reader started, or the first of those that it took over from.
    start: Offset,
    /// What it or those delivered that a look-back may not find.
    provisional_deliveries: ProvisionalDeliveries,
    /// Every frame from here up to the reader's place is accounted for in `writers`.
    covered_from: Offset,
    writers_limit: usize,
    /// What a look-back that finds many writers may raise `writers_limit` to.
    writers_limit_max: usize,
    /// A full table can't keep what a look-back finds, so every resent record could ask for the same one again. Such
    /// look-backs spend this, and frames passed earn it. While it is negative, there are none.
    credit_bytes: i64,
}

#[derive(Default)]
struct WriterHistory {
    /// What the reader has passed itself. That says nothing of the records before these: their copies are
    /// behind the reader's start, and might yet drop out (S13).
    scanned: Option<RangeInclusive<Sequence>>,
    /// Where the first of those is.
    scanned_from: Offset,
    /// Up to here, the records before `scanned` have a copy that will stay, or have been delivered.
    earlier: Option<Sequence>,
    /// Its last frame is no later than this.
    last_offset: Offset,
    /// Its own frames are accounted for from here, which may be further back than everyone's are.
    covered_from: Option<Offset>,
}

impl WriterHistory {
    fn extend_coverage(&mut self, from: Offset) -> Offset {
        *self.covered_from.insert(self.covered_from.map_or(from, |known| known.min(from)))
    }

    fn contains(&self, sequence: Sequence) -> bool {
        self.earlier >= Some(sequence)
            || self.scanned.as_ref().is_some_and(|scanned| scanned.contains(&sequence))
    }

    fn add_scanned(&mut self, sequence: Sequence, offset: Offset) {
        self.last_offset = offset;
        match &mut self.scanned {
            None => (self.scanned, self.scanned_from) = (Some(sequence..=sequence), offset),
            Some(scanned) if sequence < *scanned.start() => self.earlier = self.earlier.max(Some(sequence)),
            Some(scanned) => *scanned = *scanned.start()..=sequence.max(*scanned.end()),
        }
    }

    /// Adds what a look-back found out about the same writer.
    fn merge(&mut self, mut later: Self) {
        later.covered_from = self.covered_from;
        if later.scanned.is_some() && (self.scanned.is_none() || later.scanned_from < self.scanned_from) {
            std::mem::swap(self, &mut later);
        }
        self.earlier = self.earlier.max(later.earlier);
        let last_offset = self.last_offset.max(later.last_offset);
        if let Some(scanned) = later.scanned {
            // A run that starts lower was resent from the writer's oldest record, and has no holes.
            let below = self.scanned.as_ref().and_then(|first| first.start().0.checked_sub(1)).map(Sequence);
            if Some(*scanned.start()) <= below {
                self.earlier = self.earlier.max(below.min(Some(*scanned.end())));
            }
            self.add_scanned(*scanned.end(), last_offset);
        }
        self.last_offset = last_offset;
    }
}

/// What a scan of earlier frames found. It is to be shown, in order, the frames that the reader has passed
/// itself, and of those before its start only the ones that can no longer drop out.
pub struct LookBack {
    range: Range<Offset>,
    /// The writer that it is made for, who is kept even if there is no room.
    resender: WriterId,
    start: Offset,
    writers: Writers,
    capacity: usize,
    overflowed: bool,
    scanned_bytes: i64,
}

impl LookBack {
    pub(crate) fn is_empty(&self) -> bool {
        self.scanned_bytes == 0
    }

    pub fn observe(&mut self, offset: Offset, header: &Header) {
        self.scanned_bytes += header.frame_bytes() as i64;
        if header.kind == Kind::Pad {
            return;
        }
        if self.writers.len() >= self.capacity
            && header.writer != self.resender
            && !self.writers.contains_key(&header.writer)
        {
            self.overflowed = true;
            return;
        }
        let history = self.writers.entry(header.writer).or_default();
        if offset >= self.start {
            history.add_scanned(header.sequence, offset);
        } else {
            (history.earlier, history.last_offset) = (history.earlier.max(Some(header.sequence)), offset);
        }
    }
}

impl DuplicateFilter {
    /// For a reader that will show it every record from `start` on. It remembers about `writers_limit` writers.
    pub fn new(start: Offset, writers_limit: usize) -> Self {
        let (writers, provisional_deliveries) = Default::default();
        Self {
            writers,
            start,
            provisional_deliveries,
            covered_from: start,
            writers_limit,
            writers_limit_max: writers_limit,
            credit_bytes: LOOK_BACK_CREDIT_BYTES,
        }
    }

    /// Lets look-backs keep up to `writers_limit_max` writers, since one that runs out of room has to be made again.
    pub(crate) fn growing_to(self, writers_limit_max: usize) -> Self {
        Self { writers_limit_max: writers_limit_max.max(self.writers_limit), ..self }
    }

    /// Takes over from readers that had passed every frame from `origin` to this one's start.
    pub(crate) fn inherit(&mut self, origin: Offset, provisional_deliveries: ProvisionalDeliveries) {
        (self.start, self.provisional_deliveries) = (origin, provisional_deliveries);
    }

    /// Judges the next record. Unless the verdict is to look back, the reader has then passed it.
    pub fn classify(&mut self, offset: Offset, header: &Header) -> Classification {
        let history = self.writers.entry(header.writer).or_default();
        let covered_from = history.extend_coverage(self.covered_from);
        let classification = match header.kind {
            Kind::Resent { .. } if history.contains(header.sequence) => Classification::Duplicate,
            Kind::Resent { .. } if self.provisional_deliveries.contains(header.writer, header.sequence) => {
                Classification::Duplicate
            }
            Kind::Resent { look_back_to } if look_back_to < covered_from && self.credit_bytes >= 0 => {
                return Classification::LookBack(look_back_to..self.covered_from);
            }
            // A record goes out unmarked only once, under the first lease that it is ever sent to.
            _ => Classification::First,
        };
        history.add_scanned(header.sequence, offset);
        self.credit_bytes = LOOK_BACK_CREDIT_BYTES.min(self.credit_bytes + header.frame_bytes() as i64);
        if self.writers.len() > self.writers_limit {
            self.evict_half();
        }
        classification
    }

    /// Forgetting a writer relies on a look-back to find its records again, and one that drops out can't be found.
    pub fn handle_delivery(&mut self, record: &Record, is_provisional: bool) {
        self.provisional_deliveries.handle_delivery(record, is_provisional);
    }

    pub fn begin_look_back(&self, range: Range<Offset>, resender: WriterId) -> LookBack {
        let capacity = self.writers_limit_max.saturating_sub(self.writers.len());
        LookBack {
            range,
            resender,
            start: self.start,
            writers: Writers::default(),
            capacity,
            overflowed: false,
            scanned_bytes: 0,
        }
    }

    /// Even one that ran out of room missed nothing of the writers that it kept.
    pub fn handle_look_back(&mut self, mut found: LookBack) {
        found.writers.entry(found.resender).or_default();
        for (writer, history) in found.writers {
            let known = self.writers.entry(writer).or_default();
            known.merge(history);
            known.extend_coverage(found.range.start);
        }
        if !found.overflowed {
            self.covered_from = found.range.start;
        }
        self.writers_limit = (2 * self.writers.len()).clamp(self.writers_limit, self.writers_limit_max);
        if self.writers_limit == self.writers_limit_max {
            self.credit_bytes -= found.scanned_bytes;
        }
        if self.credit_bytes < 0 {
            tracing::warn!(
                writers = self.writers_limit_max,
                "too many writers to remember; resent records may be delivered twice"
            );
        }
    }

    /// Forgets the writers heard from longest ago, and with them that part of the covered range.
    fn evict_half(&mut self) {
        runtime::cover("a reader forgets writers");
        let mut offsets: Vec<_> = self.writers.values().map(|history| history.last_offset).collect();
        let middle = (offsets.len() - 1) / 2;
        let evicted_to = *offsets.select_nth_unstable(middle).1;
        self.writers.retain(|_, history| history.last_offset > evicted_to);
        self.covered_from = self.covered_from.max(evicted_to + 1);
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
