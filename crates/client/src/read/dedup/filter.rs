//! The duplicate filter, which tells a record's first copy from its later ones (S16). It does no IO.
//!
//! A record is a duplicate only if the filter has seen a copy of that very record. A primary takes a writer's records
//! only in order (S8), so those are a few runs of sequence numbers for each writer.
//!
//! On a wide file, offsets don't come in order. But each writer's frames do (W2, W3), and that is all that this needs.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use protocol::frame::{Header, Kind};
use protocol::messages::amendments::SealCut;
use protocol::messages::width::MAX_WIDTH;
use protocol::{ChunkSize, Offset, Sequence, WriterId, WriterRun};

use super::commits::Commits;
use super::holes::{HoleSearch, Holes};
use super::lateness::{Lateness, LaterRecords, Provenance, Repeats};
use super::provisional::ProvisionalDeliveries;
use super::recent_writers::RecentWriters;
use super::sequence_set::SequenceSet;
use crate::read::offset_set::OffsetSet;
use crate::read::plan::Finality;

/// The table of writers. Its hash is seeded, since clients choose the ids and could make them collide.
#[expect(clippy::disallowed_types, reason = "nothing here depends on the order of its entries")]
pub(super) type Writers = std::collections::HashMap<WriterId, WriterHistory>;

/// How much more a reader that allows repeats, and whose table of writers is full, may read in look-backs than it reads
/// going forward.
const LOOK_BACK_CREDIT_BYTES: i64 = 256 << 20;

/// How many [extra runs](SequenceSet::extra_runs) a table's writers may gain between them. An honest writer has some only
/// if it gives up often, or much of its data is lost.
const EXTRA_RUNS_MAX: usize = 1 << 18;

/// What the filter makes of one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Classification {
    /// It is the record's first copy, and is to be delivered.
    First,
    /// It is a later copy.
    Duplicate,
    /// Nobody can tell, since a first copy may have been delivered from a part of the file that is gone.
    Unknown,
    /// It is the first copy that is left, but a later record of its writer has been delivered.
    Late,
    /// The filter can't tell yet. Scan this range into a [`LookBack`], pass that to
    /// [`DuplicateFilter::handle_look_back`], and classify the record again.
    LookBack(Range<Offset>),
    /// The filter can't tell yet. Ask the catalog whether a second seal has cut these offsets, tell
    /// [`DuplicateFilter::handle_cuts`], and classify the record again.
    FindCuts(Vec<Offset>),
    /// The filter can't tell yet. Give it what its consumer has committed, and classify the record again.
    FindCommits,
}

/// Classifies a reader's records, each writer's in file order, in bounded memory.
pub struct DuplicateFilter {
    writers: Writers,
    /// Nothing below this has been delivered, by this reader or by those that it was resumed from.
    delivered_from: Option<Offset>,
    /// Where the first of those readers began.
    start: Offset,
    holes: Holes,
    /// Where the frames that are being classified are from.
    provenance: Provenance,
    /// They are in a provisional chunk.
    is_provisional: bool,
    /// They are in an open lease, which starts here.
    open_lease_start: Option<Offset>,
    /// What earlier readers and this one delivered from provisional chunks, which a look-back may not find.
    provisional_deliveries: ProvisionalDeliveries,
    /// The last offsets of the deliveries that the earlier readers didn't list.
    inherited_last_offsets: BTreeSet<Offset>,
    /// The cuts that may have taken delivered records which nothing lists.
    cuts: Vec<SealCut>,
    /// The latest questions about cuts, each with the floor of the lease that it was asked for.
    answered_cuts: VecDeque<(Offset, Vec<Offset>)>,
    /// What the earlier readers delivered of some writers, which counts where a look-back finds a hole.
    recent_writers: RecentWriters,
    pub(super) is_for_consumer: bool,
    /// It stops at a late record even though it allows repeats.
    pub(super) keeps_order: bool,
    /// The same for a consumer's earlier batches. It is fetched when a hole matters, and again after each look-back.
    pub(super) commits: Option<Commits>,
    /// Every frame that the reader has passed is accounted for in `writers`, unless it is at one of these offsets.
    uncovered: OffsetSet,
    /// Above this many writers, the half that were seen longest ago are evicted.
    writers_limit: usize,
    /// What a look-back that finds many writers may raise `writers_limit` to.
    writers_limit_max: usize,
    /// The extra runs that the table has gained since it was last emptied.
    extra_runs: usize,
    has_evicted: bool,
    /// The frames at which evictions ended. The last offset of an open lease's deliveries may be beyond what a look-back
    /// scans, so it expects these instead, and notices if that lease has been cut.
    eviction_ends: BTreeSet<Offset>,
    repeats: Repeats,
    /// The budget for look-backs once the table is full, if repeats are allowed. A full table can't keep what a look-back finds, so every
    /// resent record could ask for the same one again. Those look-backs spend credit, reading forward earns it, and
    /// while it is negative there are no look-backs.
    credit_bytes: i64,
}

/// What the filter has seen of one writer.
#[derive(Default)]
pub(super) struct WriterHistory {
    seen: SequenceSet,
    /// The highest of those numbers that this reader, or one that it was resumed from, may have delivered.
    newest_delivered: Option<(Sequence, Provenance)>,
    /// The writer's last frame is no later than this.
    last_offset: Offset,
    /// A frame was seen there, and was committed or finalized, so that only a loss of acknowledged records can cut it.
    is_last_committed: bool,
    /// This writer's frames are accounted for from here, even where those of other writers aren't.
    covered_from: Option<Offset>,
}

impl WriterHistory {
    pub fn heap_bytes(&self) -> usize {
        self.seen.heap_bytes()
    }

    fn extend_coverage(&mut self, from: Offset) -> Offset {
        *self.covered_from.insert(self.covered_from.map_or(from, |known| known.min(from)))
    }

    /// Returns how many extra runs that adds.
    fn add(&mut self, records: WriterRun, is_provisional: bool) -> usize {
        let before = self.seen.extra_runs();
        self.seen.insert(records.first, records.last);
        self.last_offset = records.last_offset;
        self.is_last_committed = !is_provisional;
        self.seen.extra_runs().saturating_sub(before)
    }

    /// Adds what a look-back found out about the same writer, and returns how many extra runs that adds.
    fn merge(&mut self, found: Self) -> usize {
        let before = self.seen.extra_runs();
        self.seen.merge(found.seen);
        self.newest_delivered = self.newest_delivered.max(found.newest_delivered);
        (self.last_offset, self.is_last_committed) =
            (self.last_offset, self.is_last_committed).max((found.last_offset, found.is_last_committed));
        self.seen.extra_runs().saturating_sub(before)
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
    delivered_from: Option<Offset>,
    pub(super) holes: HoleSearch,
    /// The lease of the frames that are being observed has none below this.
    pub(super) lease_floor: Offset,
    /// It has given up waiting for a seal, and left out what that covers.
    pub(super) is_shortened: bool,
    /// Those frames are in a provisional chunk.
    pub(super) is_provisional: bool,
    writers: Writers,
    capacity: usize,
    extra_runs: usize,
    overflowed: bool,
    scanned_bytes: i64,
}

impl LookBack {
    pub(super) fn writers(&self) -> &Writers {
        &self.writers
    }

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
        let records = WriterRun::all(offset, header);
        if self.delivered_from.is_some_and(|from| from <= records.last_offset) {
            let provenance = Provenance { lease_floor: self.lease_floor, may_be_cut: false };
            history.newest_delivered = history.newest_delivered.max(Some((records.last, provenance)));
        }
        self.extra_runs += history.add(records, self.is_provisional);
        if self.extra_runs > EXTRA_RUNS_MAX {
            self.writers.retain(|writer, _| *writer == self.resender);
            self.extra_runs = 0;
            self.capacity = 0;
            self.overflowed = true;
        }
    }
}

impl DuplicateFilter {
    /// For a reader that will show it every record from `start` on. It remembers about `writers_limit` writers.
    pub fn new(start: Offset, writers_limit: usize) -> Self {
        Self::resume(OffsetSet::from(Offset(0)..start), None, ProvisionalDeliveries::default(), writers_limit)
    }

    /// For a reader that starts having `passed` some offsets, of which earlier readers may have delivered those from
    /// `delivered_from` on.
    pub(in crate::read) fn resume(
        passed: OffsetSet,
        delivered_from: Option<Offset>,
        provisional_deliveries: ProvisionalDeliveries,
        writers_limit: usize,
    ) -> Self {
        Self {
            writers: Writers::default(),
            delivered_from,
            start: Offset(0),
            holes: Holes::default(),
            provenance: Provenance::default(),
            is_provisional: false,
            inherited_last_offsets: provisional_deliveries.last_offsets().clone(),
            cuts: Vec::new(),
            answered_cuts: VecDeque::new(),
            open_lease_start: None,
            provisional_deliveries,
            recent_writers: RecentWriters::default(),
            is_for_consumer: false,
            keeps_order: false,
            commits: None,
            uncovered: passed,
            writers_limit,
            writers_limit_max: writers_limit,
            extra_runs: 0,
            has_evicted: false,
            eviction_ends: BTreeSet::new(),
            repeats: Repeats::Forbidden,
            credit_bytes: LOOK_BACK_CREDIT_BYTES,
        }
    }

    /// Says where the first of the readers began.
    pub(super) fn with_start(self, start: Offset) -> Self {
        Self { start, ..self }
    }

    pub(super) fn with_recent_writers(self, recent_writers: RecentWriters) -> Self {
        Self { recent_writers, ..self }
    }

    /// Says where the next frames are from, and where the holes end that the reader has passed so far.
    pub(super) fn begin_batch(&mut self, lease_floor: Offset, finality: Finality, holes_end: Offset) {
        self.provenance = Provenance { lease_floor, may_be_cut: finality != Finality::Final };
        self.is_provisional = finality == Finality::Provisional;
        self.open_lease_start = match finality {
            Finality::Committed { lease_start } => Some(lease_start),
            _ => None,
        };
        self.holes.handle_passed(holes_end);
    }

    /// Notes offsets that the reader was taken to have passed, and of which it will show every frame after all.
    pub(super) fn handle_ahead(&mut self, offsets: &OffsetSet) {
        offsets.ranges().iter().for_each(|range| self.uncovered.remove(range.clone()));
    }

    /// Has a record count as a first copy where it would be unknown or late, or take too long to tell.
    pub(crate) fn with_repeats_allowed(self, allows_repeats: bool) -> Self {
        Self { repeats: if allows_repeats { Repeats::Allowed } else { Repeats::Forbidden }, ..self }
    }

    pub(super) fn repeats(&self) -> Repeats {
        self.repeats
    }

    pub(super) fn set_repeats(&mut self, repeats: Repeats) {
        self.repeats = repeats;
        self.credit_bytes = LOOK_BACK_CREDIT_BYTES;
    }

    /// Whether it has forgotten any writer, and so may need a look-back to know a record that it has delivered.
    pub(super) fn has_evicted(&self) -> bool {
        self.has_evicted
    }

    /// Lets look-backs keep up to `writers_limit_max` writers, since a look-back that overflows has to be made again.
    pub(crate) fn with_writers_limit_max(self, writers_limit_max: usize) -> Self {
        Self { writers_limit_max: writers_limit_max.max(self.writers_limit), ..self }
    }

    /// Classifies the next record. If it is a first copy or a duplicate, the filter then counts it as seen.
    ///
    /// A pack that wasn't resent is classified whole. A resent one must be shown a record at a time, since a reader may have
    /// started or stopped within its first copy.
    pub fn classify(&mut self, offset: Offset, header: &Header) -> Classification {
        assert!(header.kind == Kind::Record || header.records() <= 1, "resent records are classified singly");
        let is_kafka_retry = self.is_kafka_retry(header);
        let is_late_kafka_batch = self.is_late_kafka_batch(header);
        if !is_kafka_retry
            && !is_late_kafka_batch
            && let Some(doubt) = self.doubt_kafka_batch(offset, header)
        {
            return doubt;
        }
        let history = self.writers.entry(header.writer).or_default();
        let uncovered_to = self.uncovered.end_below(offset);
        let covered_from = history.extend_coverage(uncovered_to);
        let was_delivered = || self.recent_writers.was_delivered(header.writer, header.sequence);
        let classification = match header.kind {
            Kind::Resent { .. } if history.seen.contains(header.sequence) => Classification::Duplicate,
            Kind::Resent { .. } if self.provisional_deliveries.contains(header.writer, header.sequence) => {
                Classification::Duplicate
            }
            Kind::Resent { look_back_to } if look_back_to < covered_from && self.credit_bytes >= 0 => {
                return Classification::LookBack(look_back_to..uncovered_to);
            }
            Kind::Resent { .. } if was_delivered() == Some(true) => Classification::Duplicate,
            // What this reader has delivered itself is in its table, unless it has evicted writers.
            Kind::Resent { look_back_to }
                if self.repeats == Repeats::Forbidden
                    && self.holes.hide_delivery_in(look_back_to..offset)
                    && (was_delivered().is_none() || self.has_evicted) =>
            {
                return Classification::Unknown;
            }
            Kind::Resent { look_back_to } => 'resent: {
                if self.is_for_consumer && self.holes.hide_delivery_in(look_back_to..offset) {
                    let Some(commits) = &self.commits else { return Classification::FindCommits };
                    if commits.lists(header.writer, header.sequence) {
                        break 'resent Classification::Duplicate;
                    }
                    if commits.may_hide_delivery_in(&self.holes, look_back_to..offset) {
                        // Another worker's commit may have settled it by the next try.
                        self.commits = None;
                        return Classification::Unknown;
                    }
                    // A further trim may have taken the later records too, and then no look-back finds them.
                    if self.keeps_order && commits.lists_later(header.writer, header.sequence) {
                        return Classification::Late;
                    }
                }
                let repeats = if self.keeps_order { Repeats::Forbidden } else { self.repeats };
                let provisional = self.provisional_deliveries.newest(header.writer);
                let later = LaterRecords::new(header.sequence, history.newest_delivered, provisional);
                match later.judge(look_back_to, self.start, &self.holes, repeats) {
                    Lateness::InOrder => Classification::First,
                    Lateness::NotOwed => Classification::Duplicate,
                    Lateness::Late => return Classification::Late,
                }
            }
            _ if is_kafka_retry => Classification::Duplicate,
            _ if is_late_kafka_batch && self.repeats != Repeats::Allowed => return Classification::Late,
            // Only a record's first send isn't marked as resent, so any other frame is a first copy.
            _ => Classification::First,
        };
        let records = WriterRun::all(offset, header);
        if classification == Classification::First {
            history.newest_delivered = history.newest_delivered.max(Some((records.last, self.provenance)));
        }
        self.extra_runs += history.add(records, self.is_provisional);
        self.credit_bytes = LOOK_BACK_CREDIT_BYTES.min(self.credit_bytes + header.frame_bytes() as i64);
        if self.extra_runs > EXTRA_RUNS_MAX {
            self.evict_all();
        } else if self.writers.len() > self.writers_limit {
            self.evict_half();
        }
        classification
    }

    /// Whether the frame's first record is a Kafka producer's, and has been passed before. It is stored again, with no mark, only
    /// if a seal has cut its first copy (K3) or its producer has been forgotten (K4). It has no bound for a look-back, so this
    /// goes by what the filter and the cursor remember.
    pub(super) fn is_kafka_retry(&self, &Header { pack, writer, sequence, .. }: &Header) -> bool {
        pack.is_some_and(|pack| pack.is_kafka)
            && (self.provisional_deliveries.contains(writer, sequence)
                || self.recent_writers.was_delivered(writer, sequence) == Some(true)
                || self.writers.get(&writer).is_some_and(|it| it.seen.contains(sequence)))
    }

    /// Whether the frame is a Kafka producer's, of which a later record was delivered from a provisional chunk. A second seal
    /// can cut that record along with earlier ones from before the reader's start, and their retries have no mark (K3).
    fn is_late_kafka_batch(&self, &Header { pack, writer, sequence, .. }: &Header) -> bool {
        // The table of writers is far larger than the list of provisional deliveries.
        let in_table =
            || self.writers.get(&writer).filter(|it| !it.is_last_committed)?.newest_delivered.map(|it| it.0);
        pack.is_some_and(|pack| pack.is_kafka)
            && self.provisional_deliveries.newest(writer).max(in_table()) > Some(sequence)
    }

    /// Stops at a Kafka producer's batch if a second seal may have cut deliveries of that producer which nothing lists any more.
    /// Asking once for each lease is enough, since a producer uses one only when those before it are settled (K2).
    fn doubt_kafka_batch(
        &self,
        offset: Offset,
        &Header { pack, writer, sequence, .. }: &Header,
    ) -> Option<Classification> {
        pack.filter(|pack| pack.is_kafka && self.repeats == Repeats::Forbidden)?;
        // What this reader has delivered itself is in its table, unless it has evicted writers.
        let unlisted = if self.has_evicted {
            self.provisional_deliveries.last_offsets()
        } else {
            &self.inherited_last_offsets
        };
        let earlier = unlisted.range(..self.open_lease_start.unwrap_or(offset));
        let is_unseen_since = |cut: &Offset| self.writers.get(&writer).is_none_or(|it| it.last_offset < *cut);
        earlier.clone().next_back().filter(|last| is_unseen_since(last))?;
        if !self.has_evicted && self.recent_writers.was_delivered(writer, sequence).is_some() {
            return None;
        }
        let question = (self.provenance.lease_floor, Vec::from_iter(earlier.copied()));
        if !self.answered_cuts.contains(&question) {
            return Some(Classification::FindCuts(question.1));
        }
        let may_have_had_it = |cut: &SealCut| match &cut.kafka_writers {
            Some(writers) => writers.get(&writer).is_some_and(|next| sequence < *next),
            None => is_unseen_since(&cut.offsets.start),
        };
        self.cuts.iter().any(may_have_had_it).then_some(Classification::Unknown)
    }

    /// Takes the cuts up to the highest of the offsets in a [`Classification::FindCuts`] that has been cut.
    pub fn handle_cuts(&mut self, asked: Vec<Offset>, cuts: Vec<SealCut>) {
        self.cuts.retain(|known| !cuts.contains(known));
        self.cuts.extend(cuts);
        self.answered_cuts.push_front((self.provenance.lease_floor, asked));
        self.answered_cuts.truncate(MAX_WIDTH as usize);
    }

    /// Whether a record can be delivered unchecked: the reader keeps no order, or has delivered no later record of its
    /// writer. If it has evicted writers, it knows that only after a look-back that met no hole.
    pub(super) fn is_surely_in_order(&self, offset: Offset, header: &Header) -> bool {
        let history = self.writers.get(&header.writer);
        let covered_from = history.and_then(|history| history.covered_from).unwrap_or(Offset(u64::MAX));
        let is_unsearched = |from| {
            from < covered_from.min(self.uncovered.end_below(offset))
                || self.holes.hide_delivery_in(from..offset)
        };
        let is_forgotten = self.has_evicted
            && matches!(header.kind, Kind::Resent { look_back_to } if is_unsearched(look_back_to));
        let provisional = self.provisional_deliveries.newest(header.writer);
        let later =
            LaterRecords::new(header.sequence, history.and_then(|it| it.newest_delivered), provisional);
        self.repeats == Repeats::Allowed || !(later.has_any() || is_forgotten)
    }

    /// Notes that a frame's records were delivered. Evicting a writer relies on a look-back to find its records again, so
    /// provisional records, which may be truncated before then, are remembered separately.
    pub fn handle_delivery(
        &mut self,
        offset: Offset,
        header: &Header,
        is_provisional: bool,
        chunk_size: ChunkSize,
    ) {
        self.delivered_from = Some(self.delivered_from.map_or(offset, |from| from.min(offset)));
        self.provisional_deliveries.handle_delivery(
            WriterRun::all(offset, header),
            is_provisional,
            chunk_size,
        );
    }

    /// Starts a look-back over `range`, for a record that `resender` has resent.
    pub fn begin_look_back(&self, range: Range<Offset>, resender: WriterId) -> LookBack {
        let capacity = self.writers_limit_max.saturating_sub(self.writers.len());
        let mut holes = HoleSearch::default();
        holes.expect_frames_at(self.provisional_deliveries.last_offsets());
        holes.expect_frames_at(&self.eviction_ends);
        LookBack {
            from: range.start,
            wanted: self.uncovered.within(range),
            resender,
            delivered_from: self.delivered_from,
            holes,
            lease_floor: Offset(0),
            is_shortened: false,
            is_provisional: false,
            writers: Writers::default(),
            capacity,
            extra_runs: 0,
            overflowed: false,
            scanned_bytes: 0,
        }
    }

    /// Merges what a look-back found. Even one that overflowed missed nothing of the writers that it kept.
    pub fn handle_look_back(&mut self, mut found: LookBack) {
        self.commits = None;
        found.writers.entry(found.resender).or_default();
        self.holes.may_have_missed_any |= found.is_shortened;
        self.holes.handle_search(found.holes, &found.wanted, self.delivered_from);
        // Another writer may have frames in a lease that was left out, or is above the resender's (W6).
        let suits_every_writer = self.uncovered.within(found.from..Offset(u64::MAX)) == found.wanted;
        for (writer, history) in found.writers {
            let known = self.writers.entry(writer).or_default();
            self.extra_runs += known.merge(history);
            if suits_every_writer || writer == found.resender {
                known.extend_coverage(found.from);
            }
        }
        if !found.overflowed {
            self.uncovered = self.uncovered.without(&found.wanted);
        }
        self.writers_limit = (2 * self.writers.len()).clamp(self.writers_limit, self.writers_limit_max);
        if self.repeats != Repeats::Forbidden && self.writers_limit == self.writers_limit_max {
            self.credit_bytes -= found.scanned_bytes;
        }
        if self.credit_bytes < 0 {
            self.handle_shortened_look_back();
            tracing::warn!(
                writers = self.writers_limit_max,
                "too many writers to remember; resent records may be delivered twice"
            );
        }
    }

    /// Notes that a reader which allows repeats has left out some of a look-back.
    pub(super) fn handle_shortened_look_back(&mut self) {
        self.holes.may_have_missed_any = true;
    }

    /// Evicts the writers that were seen longest ago.
    fn evict_half(&mut self) {
        let mut offsets: Vec<_> = self.writers.values().map(|history| history.last_offset).collect();
        let middle = (offsets.len() - 1) / 2;
        self.evict_to(*offsets.select_nth_unstable(middle).1);
    }

    pub(super) fn evict_all(&mut self) {
        self.extra_runs = 0;
        self.evict_to(self.writers.values().map(|history| history.last_offset).max().unwrap_or_default());
    }

    /// Evicts the writers that have no frame after `evicted_to`, and counts the offsets up to there as uncovered.
    fn evict_to(&mut self, evicted_to: Offset) {
        runtime::cover("a reader forgets writers");
        self.has_evicted = true;
        // An ordinary seal may cut a provisional frame, and what was delivered before that has its own last offset.
        let ends_at_committed_frame = self
            .writers
            .values()
            .any(|history| history.last_offset == evicted_to && history.is_last_committed);
        self.eviction_ends.retain(|end| *end > evicted_to);
        self.eviction_ends.extend(ends_at_committed_frame.then_some(evicted_to));
        self.writers.retain(|_, history| history.last_offset > evicted_to);
        self.uncovered.insert(Offset(0)..evicted_to + 1);
    }

    pub(super) fn writers(&self) -> &Writers {
        &self.writers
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
