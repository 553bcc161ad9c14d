//! The search for the earlier copies of one lease's marked frames (V2, W6). It does no IO.
//!
//! Its caller shows it every frame and every hole in [`Search::ranges`], in any order, once no seal can cut those. A primary
//! stores no record twice (S8), so the frames' own lease isn't searched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::marking::Mark;
use super::{FrameFilter, FrameSummary, Marking, Order, Outcome, Verdict, VerdictRun};
use crate::{ChunkIndex, ChunkSize, ConcurrentLease, Offset, RecordNumber, Sequence, Version, WriterId};

/// A search reads no more than this, nearest first. Its caller reports the rest as a hole.
pub const SEARCH_BYTES_MAX: u64 = 128 << 30;
/// The most marked frames that the leader judges together, which bounds the log entry.
pub const SEARCH_FRAMES_MAX: usize = 16 << 10;

/// Where in its file a search takes place.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub chunk_size: ChunkSize,
    pub marking: &'a Marking,
    /// The lease that has the marked frames.
    pub lease: Version,
    /// That lease's first chunk. One of its later ones will do, if that isn't beyond any of the frames, and only costs reading.
    pub first: ChunkIndex,
    /// The concurrent leases from [`Search::lowest_bound`] up to that lease, itself included.
    pub concurrent: &'a [ConcurrentLease],
    /// No record that was trimmed goes beyond this.
    pub trimmed_to: Offset,
}

pub struct Search {
    marking: Marking,
    /// In the order in which they were given.
    candidates: Vec<Candidate>,
    /// Each candidate's index, by its writer and its first sequence number.
    by_record: BTreeMap<(WriterId, Sequence), Vec<usize>>,
    writers: BTreeMap<WriterId, Writer>,
    /// For each chunk that has a bound, and whether the bound can only be that chunk's lease's, where copies may be.
    ranges: BTreeMap<Origin, Vec<Range<Offset>>>,
    holes: Vec<Range<Offset>>,
    /// Where the highest hole that the caller has met ends. A loss beyond that says nothing of a frame that was put back.
    successors_end: Offset,
    /// No lease has frames on both sides of any of these.
    lease_boundaries: BTreeSet<Offset>,
}

type Origin = (ChunkIndex, Option<Version>);

struct Candidate {
    frame: FrameSummary,
    number: Option<RecordNumber>,
    mark: Mark,
    origin: Origin,
    /// The nearest earlier copy so far, in each order. The first comes with its ordinal.
    copy_by_offset: Option<(Offset, u32)>,
    copy_by_number: Option<Offset>,
}

/// What has been seen of a writer that has candidates.
struct Writer {
    /// Its first candidate.
    first: usize,
    /// The highest sequence number that comes before that candidate, in each order.
    newest_by_offset: Option<Sequence>,
    newest_by_number: Option<Sequence>,
    /// Where the newest by offsets is.
    newest_at: Offset,
}

impl Search {
    /// No copy of these frames is below this offset. `None` if none of them is marked.
    pub fn lowest_bound<'a>(
        marking: &Marking,
        frames: impl IntoIterator<Item = &'a FrameSummary>,
    ) -> Option<Offset> {
        frames.into_iter().filter_map(|frame| marking.mark(frame)).map(|mark| mark.bound).min()
    }

    /// Takes frames of one lease in order, and ignores those that aren't marked.
    ///
    /// Here and in [`observe`](Self::observe), a frame's number is needed only for outcomes in [`Order::Numbers`], and only in a
    /// file that has [reopened](Marking::reopened) seals. A frame that has none counts as coming after all that have.
    pub fn new(
        scope: Scope<'_>,
        frames: impl IntoIterator<Item = (FrameSummary, Option<RecordNumber>)>,
    ) -> Self {
        let mut search = Self {
            marking: scope.marking.clone(),
            candidates: Vec::new(),
            by_record: BTreeMap::new(),
            writers: BTreeMap::new(),
            ranges: BTreeMap::new(),
            holes: scope.marking.losses().to_vec(),
            successors_end: Offset(0),
            lease_boundaries: BTreeSet::new(),
        };
        search.handle_hole(Offset(0)..scope.trimmed_to);
        for (frame, number) in frames {
            let Some(mark) = scope.marking.mark(&frame) else { continue };
            let (index, writer) = (search.candidates.len(), scope.marking.writer_of(&frame));
            let origin = scope.origin_of(mark);
            search.ranges.entry(origin).or_insert_with(|| scope.ranges_from(origin));
            search.by_record.entry((writer, frame.sequence)).or_default().push(index);
            let unseen =
                Writer { first: index, newest_by_offset: None, newest_by_number: None, newest_at: Offset(0) };
            search.writers.entry(writer).or_insert(unseen);
            let frame = FrameSummary { writer, ..frame };
            search.candidates.push(Candidate {
                frame,
                number,
                mark,
                origin,
                copy_by_offset: None,
                copy_by_number: None,
            });
        }
        search
    }

    /// The offsets to search, in order. They are whole chunks, since a bound is only its writer's word, and may point into a payload.
    pub fn ranges(&self) -> Vec<Range<Offset>> {
        let mut all = Vec::from_iter(self.ranges.values().flatten().cloned());
        all.sort_by_key(|range| range.start);
        all.dedup_by(|next, kept| {
            let is_joined = next.start <= kept.end;
            kept.end = if is_joined { kept.end.max(next.end) } else { kept.end };
            is_joined
        });
        all
    }

    /// Frames that were put back may also have copies at higher offsets. For outcomes in [`Order::Numbers`], the caller goes on
    /// to show the frames from this offset on that have lower numbers than the marked ones, until this gives `None`.
    pub fn successors_from(&self) -> Option<Offset> {
        let open = self.candidates.iter().filter(|it| it.copy_by_number.is_none());
        let open =
            open.filter(|it| self.writers[&it.frame.writer].newest_by_number <= Some(it.frame.sequence));
        open.filter_map(|it| it.mark.successors_from).min()
    }

    /// A filter that passes every frame which could change an outcome.
    pub fn filter(&self) -> FrameFilter {
        let mut filter = FrameFilter::default();
        for Candidate { frame, .. } in &self.candidates {
            for writer in self.marking.stored_ids(frame.writer) {
                filter.add_writer(writer, frame.sequence..frame.next_sequence());
            }
        }
        filter
    }

    pub fn observe(&mut self, seen: &FrameSummary, number: Option<RecordNumber>) {
        let id = self.marking.writer_of(seen);
        let Some(writer) = self.writers.get(&id) else { return };
        let [by_offset, by_number] = self.precedes(seen, number, &self.candidates[writer.first]);
        let writer = self.writers.get_mut(&id).expect("it was just found");
        if by_offset && writer.newest_by_offset <= Some(seen.sequence) {
            writer.newest_by_offset = Some(seen.sequence);
            writer.newest_at = seen.offset;
        }
        writer.newest_by_number = writer.newest_by_number.max(by_number.then_some(seen.sequence));

        for &index in self.by_record.get(&(id, seen.sequence)).into_iter().flatten() {
            if is_copy(seen, &self.candidates[index].frame) {
                let [by_offset, by_number] = self.precedes(seen, number, &self.candidates[index]);
                let candidate = &mut self.candidates[index];
                candidate.copy_by_offset =
                    candidate.copy_by_offset.max(by_offset.then_some((seen.offset, seen.ordinal)));
                candidate.copy_by_number = candidate.copy_by_number.max(by_number.then_some(seen.offset));
            }
        }
    }

    /// Notes offsets that may have had frames which can't be read, and never will be. The search already knows of trims, and of
    /// the losses in the file's amendments.
    pub fn handle_hole(&mut self, offsets: Range<Offset>) {
        self.successors_end = self.successors_end.max(offsets.end);
        self.holes.push(offsets);
    }

    /// Notes that no lease has frames on both sides of this offset. A caller needn't, but a lie about a resend then stops more readers.
    pub fn handle_lease_boundary(&mut self, offset: Offset) {
        self.lease_boundaries.insert(offset);
    }

    /// The outcome of each marked frame so far, in the order in which they were given.
    pub fn outcomes(&self, order: Order) -> impl Iterator<Item = Outcome> {
        self.candidates.iter().map(move |candidate| self.outcome(candidate, order))
    }

    /// For each marked frame that is dead by offsets, how many records come before its earlier copy in that copy's chunk.
    pub fn copy_ordinals(&self) -> impl Iterator<Item = Option<u32>> {
        self.candidates.iter().map(|candidate| candidate.copy_by_offset.map(|(_, ordinal)| ordinal))
    }

    /// The verdict on `offsets`, all of whose marked frames the search was given.
    pub fn finish(self, offsets: Range<Offset>) -> Verdict {
        let mut runs = Vec::<VerdictRun>::new();
        for candidate in &self.candidates {
            let frame = &candidate.frame;
            let run = VerdictRun {
                offsets: frame.offset..frame.end(),
                ordinal: frame.ordinal,
                records: frame.records,
                appended_bytes: frame.appended_bytes.into(),
                by_offset: self.outcome(candidate, Order::Offsets),
                by_number: self.outcome(candidate, Order::Numbers),
                copy_ordinal: candidate.copy_by_offset.map_or(0, |(_, ordinal)| ordinal),
            };
            let is_live = run.by_offset == Outcome::Live && run.by_number == Outcome::Live;
            if !is_live && !runs.last_mut().is_some_and(|last| last.absorb(&run)) {
                runs.push(run);
            }
        }
        Verdict { offsets, runs }
    }

    /// Whether `seen` comes before the candidate, by offsets and by numbers. Only the candidate's own ranges count, so that its
    /// outcome doesn't depend on which others it is judged with.
    fn precedes(
        &self,
        seen: &FrameSummary,
        number: Option<RecordNumber>,
        candidate: &Candidate,
    ) -> [bool; 2] {
        let by_offset = self.ranges[&candidate.origin].iter().any(|range| range.contains(&seen.offset));
        if candidate.mark.successors_from.is_none() && !self.marking.was_put_back(seen.offset) {
            return [by_offset, by_offset];
        }
        let is_successor = candidate.mark.successors_from.is_some_and(|from| from <= seen.offset);
        let rank = |number: Option<RecordNumber>, offset| (number.unwrap_or(RecordNumber(u64::MAX)), offset);
        let is_lower = rank(number, seen.offset) < rank(candidate.number, candidate.frame.offset);
        [by_offset, (by_offset || is_successor) && is_lower]
    }

    fn outcome(&self, candidate: &Candidate, order: Order) -> Outcome {
        let writer = &self.writers[&candidate.frame.writer];
        let (copy, newest, successors_from) = match order {
            Order::Offsets => {
                (candidate.copy_by_offset.map(|(offset, _)| offset), writer.newest_by_offset, None)
            }
            Order::Numbers => {
                (candidate.copy_by_number, writer.newest_by_number, candidate.mark.successors_from)
            }
        };
        if let Some(copy) = copy {
            return Outcome::Dead { copy };
        }
        let follows_later_record = newest > Some(candidate.frame.sequence);
        let searched = self.ranges[&candidate.origin].iter();
        let doubt_from = candidate.mark.doubt_from.max(self.start_of_later_records_lease(candidate, writer));
        let searched = searched.map(|range| range.start.max(doubt_from)..range.end);
        let searched = searched.chain(successors_from.map(|from| from..self.successors_end));
        let crossed = searched.flat_map(|range| {
            let holes =
                self.holes.iter().filter(move |hole| hole.start.max(range.start) < hole.end.min(range.end));
            holes.map(move |hole| hole.end.min(range.end))
        });
        // A frame that was put back can follow a later one with no hole. Otherwise only a writer that numbers its records
        // backwards does that, and it stops no reader.
        let overtaken = (successors_from.is_some() && follows_later_record).then_some(candidate.frame.offset);
        crossed
            .max()
            .or(overtaken)
            .map_or(Outcome::Live, |gone_to| Outcome::Doubtful { follows_later_record, gone_to })
    }

    /// A lease that took an honest writer's later record took its outstanding ones first (S8). So if that lease has no hole and no
    /// copy, the writer has lied, and no earlier hole matters. That holds neither for Kafka's retries nor around a reopened seal.
    fn start_of_later_records_lease(&self, Candidate { frame, .. }: &Candidate, writer: &Writer) -> Offset {
        let is_in_order =
            frame.bound.is_some() && !frame.is_kafka && self.marking.reopened().next().is_none();
        let start = self.lease_boundaries.range(..=writer.newest_at).next_back().copied();
        start.filter(|_| is_in_order && writer.newest_by_offset > Some(frame.sequence)).unwrap_or_default()
    }
}

/// Whether two frames that begin with the same record of one writer have the same records. A Kafka client may encode a batch
/// afresh when it retries it, so there the sequence numbers decide (K3).
fn is_copy(earlier: &FrameSummary, frame: &FrameSummary) -> bool {
    earlier.records == frame.records
        && (earlier.payload_checksum == frame.payload_checksum || (earlier.is_kafka && frame.is_kafka))
}

impl Scope<'_> {
    /// The chunk of a mark's bound, and the concurrent lease that the frame was first sent to if the bound shows that. The start
    /// of a lease's range doesn't, since it is also the last mark of the lease below.
    fn origin_of(&self, Mark { bound, doubt_from, .. }: Mark) -> Origin {
        let has_mark = |lease: &&ConcurrentLease| {
            let range = self.offsets_of(&lease.chunks);
            bound == doubt_from && range.start < bound && bound < range.end
        };
        let chunk = self.chunk_size.index_of(bound).min(self.first);
        (chunk, self.concurrent.iter().find(has_mark).map(|lease| lease.version))
    }

    /// W6: a writer has used no lease that overlaps its frame's, or the one that the frame was first sent to (W2).
    fn ranges_from(&self, (chunk, first_lease): Origin) -> Vec<Range<Offset>> {
        let own = self.concurrent.iter().find(|lease| lease.version == self.lease);
        let is_unused = |lease: &&ConcurrentLease| {
            own.is_some_and(|own| !own.is_preceded_by(lease.version))
                || first_lease.is_some_and(|first| lease.overlaps.contains(&first))
        };
        let mut ranges = Vec::new();
        let mut from = chunk;
        for unused in self.concurrent.iter().filter(is_unused) {
            ranges.push(from..unused.chunks.start.min(self.first));
            from = from.max(unused.chunks.end);
        }
        ranges.push(from..self.first);
        ranges.iter().filter(|chunks| !chunks.is_empty()).map(|chunks| self.offsets_of(chunks)).collect()
    }

    fn offsets_of(&self, chunks: &Range<ChunkIndex>) -> Range<Offset> {
        self.chunk_size.start_of(chunks.start)..self.chunk_size.start_of(chunks.end)
    }
}
