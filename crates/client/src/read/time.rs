//! Turning a time into a position in a file (T10).
//!
//! The position lies before each lease's first frame that is stamped at or after the time, and before every lease that such
//! a lease precedes. It is worked out only once no later append or seal can move it. So two reads that meet at a time meet at
//! the same position, whenever each is made.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use protocol::frame::{HEADER_BYTES, Header};
use protocol::level::Added;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::data::CommitMark;
use protocol::messages::layout::{Layout, LayoutTail, UnsealedLease};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::places::{
    FindTime, FoundFrame, SETTLING_DELAY, Target, TimeCandidates, TrimmedLeases,
};
use protocol::{ChunkIndex, ConcurrentLease, Offset, RecordNumber, TimeOfDay, Version};

use super::locate::Locator;
use super::moment::FirstLook;
use super::offset_set::OffsetSet;
use super::plan::{Extent, Finality, ReadPlan};
use super::position::{LeasePosition, Place, Position};
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::{Client, Error, Opened};

/// A time that is further ahead is more likely a mistake than something to wait for.
const FUTURE_MAX: Duration = Duration::from_secs(60);

const CHUNKS_PER_LAYOUT: u32 = 256;

/// Which end of a read a time is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    Start,
    Stop,
    /// Either end of a read by number. It is found as a start is, but only in a chunk whose count of records is certain.
    Number,
}

/// A frame boundary, by its offset and by the record that follows it.
#[derive(Clone, Copy)]
struct Boundary {
    offset: Offset,
    record: ChunkOrdinal,
}

/// Where a time lies in a file.
pub struct Cut {
    head: Boundary,
    /// The concurrent leases below the head that go on past the time.
    leases: Vec<(ConcurrentLease, Boundary)>,
    version: Version,
    /// A file with no amendment has no frame that was given up on.
    pub is_amended: bool,
    /// A frame that was given up on at one of these offsets may belong to the read that this bounds, wherever it lies.
    pub undated: OffsetSet,
    /// The losses whose amendments have this version or a lower one are known to be from before the time.
    pub lost_earlier: Version,
}

/// Where a lease's frames from some time on begin.
enum Later {
    At(Boundary),
    /// In this chunk, which has yet to be searched.
    Within(Extent),
}

/// A part of a lease that can be searched.
struct Candidate {
    extent: Extent,
    /// The extent is known to end with a pad, whose stamp no frame in it is above.
    is_padded: bool,
}

impl Client {
    /// The lowest number of any record that a read from `time` gives, or the file's next number if there is none. It waits and
    /// fails as [`Start::Time`](crate::Start::Time) does. If a lost record may be from that time or later, and its leap has
    /// lower numbers, this is the start of the leap, so that a read from there reports the loss.
    pub async fn number_at_time(&self, path: &str, time: SystemTime) -> Result<RecordNumber, Error> {
        self.number_at_time_of(self.open(path, false).await?, time).await
    }

    #[doc(hidden)]
    pub async fn number_at_time_of(&self, opened: Opened, time: SystemTime) -> Result<RecordNumber, Error> {
        let source = self.source(opened, self.config().timeout);
        let (cut, number) = source.numbered_cut(time).await?;
        let loss = source.loss_behind(&cut, number).await?;
        Ok(loss.and_then(|loss| loss.leap).unwrap_or(number))
    }
}

impl SourceFile {
    /// A give-up changes the counts of its chunk's records, so a time is resolved again if there was one meanwhile.
    pub async fn numbered_cut(&self, time: SystemTime) -> Result<(Cut, RecordNumber), Error> {
        loop {
            let cut = self.cut_at_time(time, Bound::Number).await?;
            let number = self.number_at(&cut).await?;
            if *self.locate(ChunkIndex(0), 1).await?.amended <= cut.version {
                return Ok((cut, number));
            }
        }
    }

    async fn number_at(&self, Cut { head, leases, .. }: &Cut) -> Result<RecordNumber, Error> {
        let rests = leases.iter().map(|(lease, next)| next.record..ChunkOrdinal::start_of(lease.chunks.end));
        let among = Vec::from_iter(rests.chain([head.record..ChunkOrdinal::MAX]));
        let next = self.file_numbers().await?.next;
        let lowest = self.lowest_number_of(&among).await?;
        if lowest < next {
            return Ok(lowest);
        }
        // Records from before the time may have yet to be numbered too.
        self.await_numbered(runtime::now()).await?;
        self.lowest_number_of(&among).await
    }

    /// The offsets of the records from `since` up to `until`. Each of its ranges starts at a frame boundary.
    /// With them comes a loss that may have taken some of those records, and that a read of the offsets may not meet.
    pub async fn offsets_between(
        &self,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> Result<(OffsetSet, Option<Range<Offset>>), Error> {
        let mut stop = None;
        let mut lost_history = None;
        let mut undated = OffsetSet::default();
        let mut offsets = OffsetSet::from(Offset(0)..Offset(u64::MAX));
        if let Some(until) = until {
            let cut = self.cut_at_time(until, Bound::Stop).await?;
            offsets = stop.insert(self.position_at(&cut)).passed();
            undated.insert_all(&cut.undated);
        }
        if let Some(since) = since {
            let mut cut = self.cut_at_time(since, Bound::Start).await?;
            if until.is_some()
                && let Some(earlier) = Box::pin(self.start_after_trims(since, until)).await?
            {
                cut = self.cut_at_time(earlier, Bound::Start).await?;
            }
            offsets = offsets.without(&self.position_at(&cut).passed());
            undated.insert_all(&cut.undated);
            lost_history = Box::pin(self.history_lost_between(&cut, stop.as_ref())).await?;
        }
        Ok((offsets, self.loss_among(&undated).await?.or(lost_history)))
    }

    pub async fn position_at_time(&self, time: SystemTime, bound: Bound) -> Result<Position, Error> {
        Ok(self.position_at(&self.cut_at_time(time, bound).await?))
    }

    pub fn position_at(&self, Cut { head, leases, version, .. }: &Cut) -> Position {
        let leases = leases.iter().map(|(lease, next)| LeasePosition {
            version: lease.version,
            next: Place::boundary(next.offset),
            end: self.chunk_size.start_of(lease.chunks.end),
        });
        let leases = leases.filter(|lease| !lease.is_finished()).collect();
        Position { leases, ..Position::at_version(head.offset, *version) }
    }

    pub async fn cut_at_time(&self, time: SystemTime, bound: Bound) -> Result<Cut, Error> {
        let request = FindTime { added: Added, file: self.file, time: time.into() };
        let mut retries = Locator::new(self.clone(), ReadMode::Snapshot);
        loop {
            let candidates = match self.call(&request).await {
                // The leader is finding out whether the clocks have gone back.
                Err(error @ Error::Unavailable(_)) => {
                    retries.handle_failure(error).await?;
                    continue;
                }
                outcome => outcome?,
            };
            let ahead = request.time.since(candidates.now);
            if ahead > FUTURE_MAX {
                return Err(Error::Invalid(format!(
                    "that time is {} in the future, since the cluster's clock says {}; a read can start or stop at \
                     most a minute from now",
                    humantime::format_duration(Duration::from_secs(ahead.as_secs())),
                    humantime::format_rfc3339_seconds(candidates.now.into()),
                )));
            }
            let wait = (request.time + SETTLING_DELAY).since(candidates.now);
            if !wait.is_zero() {
                runtime::sleep(wait).await;
                continue;
            }
            match Box::pin(self.find_certain_cut(request.time, bound, candidates)).await {
                Ok(cut) => return Ok(cut),
                Err(error) => retries.handle_failure(error).await?,
            }
        }
    }

    /// Where a trimmed stamp isn't known, a read that allows repeats takes the earlier place, and any other must not depend on it.
    async fn find_certain_cut(
        &self,
        time: TimeOfDay,
        bound: Bound,
        candidates: TimeCandidates,
    ) -> Result<Cut, Error> {
        let TrimmedLeases { later, unknown, is_complete } = candidates.trimmed.0.clone().unwrap_or_default();
        let held_back = candidates.if_held_back();
        let earliest = held_back.as_ref().unwrap_or(&candidates);
        let cut = self.find_cut(time, bound, earliest, [&later[..], &unknown].concat(), None).await?;
        let is_in_doubt = (held_back.is_some() && !self.splits_window) || !unknown.is_empty();
        let unkept = candidates
            .gone
            .and_then(|it| it.later_trim)
            .filter(|it| !(is_complete || it.is_undated || self.splits_window));
        if self.allows_repeats || (!is_in_doubt && unkept.is_none()) {
            return Ok(cut);
        }
        let passed = self.position_at(&cut).passed();
        let passed_at = async |time, bound| {
            let cut = Box::pin(self.find_cut(time, bound, &candidates, later.clone(), None)).await?;
            Ok::<_, Error>(self.position_at(&cut).passed())
        };
        let first = first_lease(&self.locate(ChunkIndex(0), 1).await?);
        let first = first.map_or(Offset(u64::MAX), |(_, first)| self.chunk_size.start_of(first));
        if is_in_doubt && first < passed_at(time, bound).await?.without(&passed).end() {
            return Err(Error::WindowTrimmed);
        }
        // A resend's stamp is rounded down to its second, so the trimmed frames before it may be later than the time.
        if let Some(trim) = unkept.filter(|_| first < passed.end() && time.whole_second() < time) {
            let resends = passed_at(time.whole_second() + Duration::from_micros(1), Bound::Start).await?;
            let resends = resends.without(&passed_at(time.whole_second(), Bound::Start).await?);
            let may_follow_trim = |it: &&Range<Offset>| trim.was_wide || it.start <= first;
            if resends.ranges().iter().filter(may_follow_trim).any(|it| !passed.contains(it.end)) {
                return Err(Error::WindowTrimmed);
            }
        }
        Ok(cut)
    }

    /// Where a time lies by what is stored now. No other read has to meet this cut, so it doesn't wait until nothing can move it.
    pub async fn cut_at_moment(
        &self,
        time: TimeOfDay,
        candidates: &TimeCandidates,
        look: &FirstLook,
    ) -> Result<Cut, Error> {
        let later = candidates.trimmed.0.clone().unwrap_or_default().later;
        self.find_cut(time, Bound::Start, candidates, later, Some(look)).await
    }

    async fn find_cut(
        &self,
        time: TimeOfDay,
        bound: Bound,
        candidates: &TimeCandidates,
        trimmed_later: Vec<Version>,
        look: Option<&FirstLook>,
    ) -> Result<Cut, Error> {
        let mut walk = Walk {
            source: self,
            time,
            trimmed_later,
            look,
            leases: Vec::new(),
            version: Version(0),
            provisional: None,
            is_amended: false,
            given_up: Vec::new(),
            passed_ends: OffsetSet::default(),
            unstamped: Vec::new(),
            gaps: Vec::new(),
        };
        let mut head = Later::At(self.chunk_boundary(ChunkIndex(0)));
        for chunks in &candidates.chunks {
            head = walk.go_through(chunks.clone()).await?;
        }
        if let Some(mut start) = candidates.chunks.last().filter(|it| it.is_empty()).map(|it| it.start) {
            walk.arrive(&mut start).await?;
            head = Later::At(self.chunk_boundary(start));
        }
        if bound == Bound::Number {
            walk.check_finalized()?;
        }
        let (leases, places): (Vec<_>, Vec<_>) = walk.leases.into_iter().unzip();
        let searches = places.into_iter().chain([head]).map(|later| self.boundary_of(later, time, look));
        let mut boundaries = join_all(searches).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let lost_earlier = candidates.gone.map(|gone| gone.lost_earlier).unwrap_or_default();
        let mut undated = OffsetSet::default();
        if walk.is_amended {
            for &Boundary { offset, .. } in &boundaries {
                let end = if walk.unstamped.contains(&offset) { self.chunk_end(offset) } else { offset + 1 };
                undated.insert(offset..end);
            }
            if bound != Bound::Stop {
                undated.insert_all(&walk.passed_ends);
                let later = self.losses_after(lost_earlier, AmendmentKind::GivenUp).await?;
                later
                    .into_iter()
                    .filter(|it| walk.gaps.contains(&it.start))
                    .for_each(|it| undated.insert(it));
            }
        }
        let head = boundaries.pop().expect("the head's was searched for");

        // If a second seal cut a record that this read had delivered, the next read would deliver its resent copy.
        let provisional = candidates.first_provisional.map(|index| self.chunk_size.start_of(index));
        match provisional.filter(|offset| bound == Bound::Stop && *offset < head.offset) {
            Some(offset) if !self.allows_repeats => Err(Error::Unfinalized { offset }),
            _ => Ok(Cut {
                head,
                leases: leases.into_iter().zip(boundaries).collect(),
                version: walk.version,
                is_amended: walk.is_amended,
                undated,
                lost_earlier,
            }),
        }
    }

    fn chunk_boundary(&self, index: ChunkIndex) -> Boundary {
        Boundary { offset: self.chunk_size.start_of(index), record: ChunkOrdinal::start_of(index) }
    }

    async fn boundary_of(
        &self,
        later: Later,
        time: TimeOfDay,
        look: Option<&FirstLook>,
    ) -> Result<Boundary, Error> {
        match later {
            Later::At(boundary) => Ok(boundary),
            Later::Within(extent) => Ok(boundary_in(&extent, self.search(&extent, time, look).await?)),
        }
    }

    async fn stamp_at(&self, extent: &Extent, position: u32) -> Result<Option<TimeOfDay>, Error> {
        let (frame, _) = self.client.fetch_frame(&extent.replicas, position).await?;
        Ok(TimeOfDay::of(&Header::decode(&frame).expect("the frame has been verified")))
    }

    /// The first frame doesn't tell, since a resend that was stored below level 4 may have no stamp.
    async fn has_any_stamp(&self, extent: &Extent) -> Result<bool, Error> {
        Ok(self.search(extent, TimeOfDay(1), None).await?.stamp.is_some())
    }

    async fn search(
        &self,
        extent: &Extent,
        time: TimeOfDay,
        look: Option<&FirstLook>,
    ) -> Result<FoundFrame, Error> {
        let found = self.client.find_frame(&extent.replicas, extent.to, Target::Time(time)).await?;
        let Some(look) = look else { return Ok(found) };
        self.settle_doubt(extent, time, look, found).await
    }
}

fn boundary_in(extent: &Extent, found: FoundFrame) -> Boundary {
    let record = ChunkOrdinal { chunk: extent.replicas.handle.index, ordinal: found.ordinal };
    Boundary { offset: extent.replicas.start + u64::from(found.position), record }
}

/// What some chunks of one lease have shown.
enum Finding {
    Later(Later),
    /// All their frames are earlier. If they end at a commit mark, this is that mark.
    Earlier(Boundary),
}

/// Goes through the leases that a time may lie in, in the order of their grants.
struct Walk<'a> {
    source: &'a SourceFile,
    time: TimeOfDay,
    /// The leases whose trimmed frames went on past the time.
    trimmed_later: Vec<Version>,
    /// Set if the time is the moment of a start at the end.
    look: Option<&'a FirstLook>,
    /// The concurrent leases so far that go on past the time.
    leases: Vec<(ConcurrentLease, Later)>,
    version: Version,
    /// A provisional chunk that has made its lease count as going on past the time.
    provisional: Option<Offset>,
    is_amended: bool,
    /// The frames that have been given up on, as of the first layout that showed an amendment.
    given_up: Vec<Range<Offset>>,
    /// The ends of the leases that have only earlier frames, but weren't sealed before the time.
    passed_ends: OffsetSet,
    /// The starts of the chunks that count as later only because their pads have no stamp.
    unstamped: Vec<Offset>,
    /// The starts of the missing chunks at which it has left a lease.
    gaps: Vec<Offset>,
}

impl Walk<'_> {
    /// Gives the layout from `at` on, and moves `at` past whatever has been trimmed.
    async fn arrive(&mut self, at: &mut ChunkIndex) -> Result<Layout, Error> {
        let layout = self.source.locate(*at, CHUNKS_PER_LAYOUT).await?;
        self.version = self.version.max(layout.version);
        if !self.is_amended && *layout.amended > Version(0) {
            self.given_up = self.source.losses_after(Version(0), AmendmentKind::GivenUp).await?;
            self.is_amended = true;
        }
        *at = (*at).max(self.source.chunk_size.index_of(layout.start));
        if first_lease(&layout).is_none_or(|(_, first)| *at < first) {
            self.gaps.push(self.source.chunk_size.start_of(*at));
        }
        Ok(layout)
    }

    /// Gives the place at which the walk has stopped, which is the head's if `chunks` has no end.
    async fn go_through(&mut self, chunks: Range<ChunkIndex>) -> Result<Later, Error> {
        let mut at = chunks.start;
        while at < chunks.end {
            let layout = self.arrive(&mut at).await?;
            let Some((lease, _)) = first_lease(&layout).filter(|(_, first)| *first < chunks.end) else {
                match layout.next_page().filter(|next| at < *next) {
                    Some(next) => at = next,
                    None => break,
                }
                continue;
            };
            let concurrent = layout.concurrent.iter().find(|it| it.version == lease).cloned();
            let precedes = |earlier| concurrent.as_ref().is_none_or(|it| it.is_preceded_by(earlier));
            if self.leases.iter().any(|(earlier, _)| precedes(earlier.version)) {
                self.check_finalized()?;
                break;
            }
            let is_new = self.look.is_some_and(|look| look.version < lease);
            if is_new || self.trimmed_later.iter().any(|&earlier| precedes(earlier)) {
                break;
            }
            let finding = match self.trimmed_later.contains(&lease) {
                true => Finding::Later(Later::At(self.source.chunk_boundary(at))),
                false => self.search_lease(layout, lease, concurrent.clone(), at).await?,
            };
            match (finding, concurrent) {
                (Finding::Earlier(next), _) => at = next.record.chunk,
                (Finding::Later(later), Some(lease)) => {
                    at = lease.chunks.end;
                    self.leases.push((lease, later));
                }
                (Finding::Later(later), None) => {
                    if let Some(offset) = self.provisional {
                        let rest =
                            self.source.locate(self.source.chunk_size.index_of(offset), u32::MAX).await?;
                        let has_successor = rest.chunks.iter().any(|it| it.handle.lease.version != lease);
                        if has_successor || !matches!(rest.tail, LayoutTail::End { .. }) {
                            self.check_finalized()?;
                        }
                    }
                    return Ok(later);
                }
            }
        }
        Ok(Later::At(self.source.chunk_boundary(at)))
    }

    /// A frame that a second seal could cut mustn't put other leases after the time, since their stamps may be earlier.
    fn check_finalized(&self) -> Result<(), Error> {
        self.provisional.map_or(Ok(()), |offset| Err(Error::Unfinalized { offset }))
    }

    /// Searches what `layout` has of its first lease, from chunk `at` on.
    async fn search_lease(
        &mut self,
        layout: Layout,
        lease: Version,
        concurrent: Option<ConcurrentLease>,
        at: ChunkIndex,
    ) -> Result<Finding, Error> {
        let size = self.source.chunk_size;
        // All readers prefer the same holder of a chunk, since that one may have its summary by now.
        let mut plan = ReadPlan::new(size, size.start_of(at), 0);
        let mut candidates = Vec::new();
        if !layout.chunks.is_empty() {
            for chunk in layout.chunks.into_iter().take_while(|chunk| chunk.handle.lease.version == lease) {
                let is_padded = chunk.digest.padded;
                plan.add_recorded(chunk);
                candidates.extend(plan.extents.pop_back().map(|extent| Candidate { extent, is_padded }));
            }
            let next = Finding::Earlier(self.source.chunk_boundary(size.index_of(plan.end)));
            return Ok(self
                .bisect(&candidates)
                .await?
                .filter(|it| matches!(it, Finding::Later(_)))
                .unwrap_or(next));
        }
        if let LayoutTail::Unsealed { indices, .. } = &layout.tail
            && self.look.is_some_and(|look| look.skipped.contains(&lease))
        {
            return Ok(Finding::Earlier(self.source.chunk_boundary(indices.end)));
        }
        let LayoutTail::Open(lease) = layout.tail else { return Err(Error::Unsealed { offset: plan.end }) };
        let first = self.source.chunk_boundary(lease.unrecorded);
        let listed = UnsealedLease { lease, is_open: true, is_skipped: false, concurrent };
        let mut locator = Locator::new(self.source.clone(), ReadMode::Snapshot);
        locator.handle_version(layout.version);
        let CommitMark(commit, _, stamped_from) = locator.ask_commit_mark(&listed).await?;
        plan.skip_to(listed.lease.unrecorded);
        plan.add_open(&listed.lease, commit);
        candidates.extend(plan.extents.into_iter().map(|extent| Candidate { extent, is_padded: false }));
        match self.bisect(&candidates).await?.unwrap_or(Finding::Earlier(first)) {
            Finding::Earlier(_) if *stamped_from < self.time && self.look.is_none() => {
                runtime::cover("a time waits for earlier stamps to be committed");
                Err(Error::Unavailable("records from before that time are still being stored".to_owned()))
            }
            Finding::Earlier(mark) => Ok(Finding::Later(Later::At(Boundary { offset: commit, ..mark }))),
            later => Ok(later),
        }
    }

    /// The finding of the first of a lease's chunks that has a later frame, or else that of the last.
    async fn bisect(&mut self, candidates: &[Candidate]) -> Result<Option<Finding>, Error> {
        let (mut low, mut high) = (0, candidates.len());
        let (mut earlier, mut later) = (None, None);
        // A chunk that has lost its end counts as later wherever it is, and a bisection might not come to it.
        for (nth, candidate) in candidates.iter().enumerate() {
            if candidate.is_padded
                && self.has_loss_in(&candidate.extent).await?
                && let finding @ Finding::Later(_) = self.probe(candidate).await?
            {
                (high, later) = (nth, Some(finding));
                break;
            }
        }
        while low < high {
            // Chunks with no stamps count as later, and come before those with, so the first is looked at first.
            let middle = if low == 0 { 0 } else { low.midpoint(high) };
            match self.probe(&candidates[middle]).await? {
                finding @ Finding::Later(_) => {
                    high = middle;
                    later = Some(finding);
                }
                finding @ Finding::Earlier(_) => {
                    low = middle + 1;
                    earlier = Some(finding);
                }
            }
        }
        let provisional = candidates.get(high).filter(|it| it.extent.finality == Finality::Provisional);
        self.provisional =
            self.provisional.or(provisional.filter(|_| self.look.is_none()).map(|it| it.extent.start()));
        Ok(later.or(earlier))
    }

    /// A give-up that took only a pad has left no void.
    async fn has_loss_in(&self, extent: &Extent) -> Result<bool, Error> {
        let chunk = extent.replicas.start..self.source.chunk_end(extent.replicas.start);
        Ok(self.given_up.iter().any(|it| chunk.contains(&it.start))
            && self.source.loss_among(&chunk.into()).await?.is_some())
    }

    /// Frames that no stamp follows in their chunk have the time of its row, and no candidate's row is from before the time.
    async fn probe(&mut self, Candidate { extent, is_padded }: &Candidate) -> Result<Finding, Error> {
        let (source, index) = (self.source, extent.replicas.handle.index);
        if !is_padded {
            let found = source.search(extent, self.time, self.look).await?;
            let boundary = boundary_in(extent, found);
            return Ok(if found.is_end {
                self.passed_ends.insert(boundary.offset..boundary.offset + 1);
                Finding::Earlier(boundary)
            } else {
                Finding::Later(Later::At(boundary))
            });
        }
        Ok(match source.stamp_at(extent, extent.to.saturating_sub(HEADER_BYTES as u32)).await? {
            // A seal has made the pad afresh, and no record was lost, so the chunk's other stamps say as much.
            None if !self.has_loss_in(extent).await? && source.has_any_stamp(extent).await? => {
                let found = source.search(extent, self.time, self.look).await?;
                match found.stamp {
                    Some(_) => Finding::Later(Later::At(boundary_in(extent, found))),
                    None => Finding::Earlier(source.chunk_boundary(index + 1)),
                }
            }
            None => {
                self.unstamped.push(source.chunk_size.start_of(index));
                Finding::Later(Later::At(source.chunk_boundary(index)))
            }
            Some(stamp) if stamp < self.time => Finding::Earlier(source.chunk_boundary(index + 1)),
            Some(_) => Finding::Later(Later::Within(extent.clone())),
        })
    }
}

/// The first lease of which a layout has anything, and that lease's first chunk there.
pub fn first_lease(layout: &Layout) -> Option<(Version, ChunkIndex)> {
    match (layout.chunks.first(), &layout.tail) {
        (Some(chunk), _) => Some((chunk.handle.lease.version, chunk.handle.index)),
        (None, LayoutTail::Open(lease)) => Some((lease.id.version, lease.unrecorded)),
        (None, LayoutTail::Unsealed { lease, indices, .. }) => Some((lease.version, indices.start)),
        (None, LayoutTail::More | LayoutTail::End { .. }) => None,
    }
}
