//! The duplicate filter, which tells a record's first copy from its later ones (S16). It does no IO.
//!
//! A primary takes a writer's records only in order, a seal keeps a prefix of what it took, and a writer resends from
//! its oldest outstanding record (S8). So when a copy of record n is in the file, each earlier record that could
//! still be resent is there before it, and the filter needs only a few sequence numbers for each writer.
//!
//! On a wide file, offsets don't come in order. But each writer's frames do (W2, W3), and that is all that this needs.

use std::ops::{Range, RangeInclusive};

use protocol::frame::{Header, Kind};
use protocol::{Offset, Sequence, WriterId};

use super::provisional::ProvisionalDeliveries;
use crate::Record;
use crate::read::offset_set::OffsetSet;

/// The table of writers. Its hash is seeded, since clients choose the ids and could make them collide.
#[expect(clippy::disallowed_types, reason = "nothing here depends on the order of its entries")]
type Writers = std::collections::HashMap<WriterId, WriterHistory>;

/// How much more a reader whose table of writers is full may read in look-backs than it reads going forward.
const LOOK_BACK_CREDIT_BYTES: i64 = 256 << 20;

/// What the filter makes of one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Classification {
    /// It is the record's first copy, and is to be delivered.
    First,
    /// It is a later copy.
    Duplicate,
    /// The filter can't tell yet. Scan this range into a [`LookBack`], pass that to
    /// [`DuplicateFilter::handle_look_back`], and classify the record again.
    LookBack(Range<Offset>),
}

/// Classifies a reader's records, each writer's in file order, in bounded memory.
pub struct DuplicateFilter {
    writers: Writers,
    /// The offsets before where the reader started, or the first of the readers that it was resumed from.
    before_start: OffsetSet,
    /// What those readers delivered from provisional chunks, which a look-back may not find.
    provisional_deliveries: ProvisionalDeliveries,
    /// Every frame that the reader has passed is accounted for in `writers`, unless it is at one of these offsets.
    uncovered: OffsetSet,
    /// Above this many writers, the half that were seen longest ago are evicted.
    writers_limit: usize,
    /// What a look-back that finds many writers may raise `writers_limit` to.
    writers_limit_max: usize,
    /// The budget for look-backs once the table is full. A full table can't keep what a look-back finds, so every
    /// resent record could ask for the same one again. Those look-backs spend credit, reading forward earns it, and
    /// while it is negative there are no look-backs.
    credit_bytes: i64,
}

/// The sequence numbers of one writer that the filter has seen.
#[derive(Default)]
struct WriterHistory {
    /// The records that the reader has scanned itself. That says nothing of the records before these: their copies
    /// are before the reader's start, and might yet be truncated (S13).
    scanned: Option<RangeInclusive<Sequence>>,
    /// The offset of the first record in `scanned`.
    scanned_from: Offset,
    /// Up to this number, the records before `scanned` have a finalized copy, or have been delivered.
    earlier: Option<Sequence>,
    /// The writer's last frame is no later than this.
    last_offset: Offset,
    /// This writer's frames are accounted for from here, even where those of other writers aren't.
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

/// What a scan of earlier frames found. The caller shows it, in order, the frames that the reader has scanned itself,
/// and of those before the reader's start only the ones that can no longer be truncated.
pub struct LookBack {
    /// The resender has no frame from here on that isn't in `wanted`, or accounted for already.
    from: Offset,
    wanted: OffsetSet,
    /// The writer whose resent record caused the look-back. It is kept even if the table is full.
    resender: WriterId,
    before_start: OffsetSet,
    writers: Writers,
    capacity: usize,
    overflowed: bool,
    scanned_bytes: i64,
}

impl LookBack {
    pub(super) fn scanned_bytes(&self) -> u64 {
        self.scanned_bytes as u64
    }

    /// The offsets that are to be scanned.
    pub(in crate::read) fn wanted(&self) -> &OffsetSet {
        &self.wanted
    }

    /// Leaves out offsets at which the resender can have no frame.
    pub(in crate::read) fn without(self, offsets: &OffsetSet) -> Self {
        Self { wanted: self.wanted.without(offsets), ..self }
    }

    /// Notes the next frame of the scan.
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
        if !self.before_start.contains(offset) {
            history.add_scanned(header.sequence, offset);
        } else {
            (history.earlier, history.last_offset) = (history.earlier.max(Some(header.sequence)), offset);
        }
    }
}

impl DuplicateFilter {
    /// For a reader that will show it every record from `start` on. It remembers about `writers_limit` writers.
    pub fn new(start: Offset, writers_limit: usize) -> Self {
        let passed = OffsetSet::from(Offset(0)..start);
        Self::resume(passed.clone(), passed, ProvisionalDeliveries::default(), writers_limit)
    }

    /// For a reader that starts having `passed` some offsets. Earlier readers have scanned every frame at those that
    /// aren't in `before_start`.
    pub(in crate::read) fn resume(
        passed: OffsetSet,
        before_start: OffsetSet,
        provisional_deliveries: ProvisionalDeliveries,
        writers_limit: usize,
    ) -> Self {
        Self {
            writers: Writers::default(),
            before_start,
            provisional_deliveries,
            uncovered: passed,
            writers_limit,
            writers_limit_max: writers_limit,
            credit_bytes: LOOK_BACK_CREDIT_BYTES,
        }
    }

    /// Lets look-backs keep up to `writers_limit_max` writers, since a look-back that overflows has to be made again.
    pub(crate) fn with_writers_limit_max(self, writers_limit_max: usize) -> Self {
        Self { writers_limit_max: writers_limit_max.max(self.writers_limit), ..self }
    }

    /// Classifies the next record. Unless the result is a look-back, the filter then counts the record as scanned.
    pub fn classify(&mut self, offset: Offset, header: &Header) -> Classification {
        let history = self.writers.entry(header.writer).or_default();
        let uncovered_to = self.uncovered.end_below(offset);
        let covered_from = history.extend_coverage(uncovered_to);
        let classification = match header.kind {
            Kind::Resent { .. } if history.contains(header.sequence) => Classification::Duplicate,
            Kind::Resent { .. } if self.provisional_deliveries.contains(header.writer, header.sequence) => {
                Classification::Duplicate
            }
            Kind::Resent { look_back_to } if look_back_to < covered_from && self.credit_bytes >= 0 => {
                return Classification::LookBack(look_back_to..uncovered_to);
            }
            // Only a record's first send isn't marked as resent, so an unmarked frame is always a first copy.
            _ => Classification::First,
        };
        history.add_scanned(header.sequence, offset);
        self.credit_bytes = LOOK_BACK_CREDIT_BYTES.min(self.credit_bytes + header.frame_bytes() as i64);
        if self.writers.len() > self.writers_limit {
            self.evict_half();
        }
        classification
    }

    /// Notes a record that was delivered. Evicting a writer relies on a look-back to find its records again, so
    /// provisional records, which may be truncated before then, are remembered separately.
    pub fn handle_delivery(&mut self, record: &Record, is_provisional: bool) {
        self.provisional_deliveries.handle_delivery(record, is_provisional);
    }

    /// Starts a look-back over `range`, for a record that `resender` has resent.
    pub fn begin_look_back(&self, range: Range<Offset>, resender: WriterId) -> LookBack {
        let capacity = self.writers_limit_max.saturating_sub(self.writers.len());
        LookBack {
            from: range.start,
            wanted: self.uncovered.within(range),
            resender,
            before_start: self.before_start.clone(),
            writers: Writers::default(),
            capacity,
            overflowed: false,
            scanned_bytes: 0,
        }
    }

    /// Merges what a look-back found. Even one that overflowed missed nothing of the writers that it kept.
    pub fn handle_look_back(&mut self, mut found: LookBack) {
        found.writers.entry(found.resender).or_default();
        // Another writer may have frames in a lease that was left out, or is above the resender's (W6).
        let suits_every_writer = self.uncovered.within(found.from..Offset(u64::MAX)) == found.wanted;
        for (writer, history) in found.writers {
            let known = self.writers.entry(writer).or_default();
            known.merge(history);
            if suits_every_writer || writer == found.resender {
                known.extend_coverage(found.from);
            }
        }
        if !found.overflowed {
            self.uncovered = self.uncovered.without(&found.wanted);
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

    /// Evicts the writers that were seen longest ago, and counts the offsets up to their last frames as uncovered.
    fn evict_half(&mut self) {
        runtime::cover("a reader forgets writers");
        let mut offsets: Vec<_> = self.writers.values().map(|history| history.last_offset).collect();
        let middle = (offsets.len() - 1) / 2;
        let evicted_to = *offsets.select_nth_unstable(middle).1;
        self.writers.retain(|_, history| history.last_offset > evicted_to);
        self.uncovered.insert(Offset(0)..evicted_to + 1);
    }

    /// How many writers are in the table.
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
