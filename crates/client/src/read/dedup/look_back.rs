//! Look-backs: scanning earlier frames for a resent record's first copy (S16, W6).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::frame::{Header, Kind};
use protocol::messages::recovery::LOST_VERSIONS_MIN;
use protocol::messages::width::MAX_WIDTH;
use protocol::{Offset, Version, WriterId};

use super::filter::{DuplicateFilter, LookBack};
use super::first_lease::FirstLease;
use super::memory::TableCharge;
use crate::Error;
use crate::read::frame;
use crate::read::lease_stream::{LeaseStream, Stretch};
use crate::read::offset_set::OffsetSet;
use crate::read::plan::Finality;
use crate::read::position::{Place, Position};
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

/// After this many look-backs that found no frame, the next takes in the whole gap that it starts in, which costs no
/// reading. Otherwise a writer could lead a reader back through a gap or a trimmed part, one chunk for each record.
const EMPTY_LOOK_BACKS_MAX: usize = 8;

/// A resent record that the filter can't classify yet.
pub struct Resend<'a> {
    pub place: Place,
    pub writer: WriterId,
    /// Its lease, if that is concurrent.
    pub lease: Option<Version>,
    /// The earlier leases that don't precede its own. Its writer has used none of them (W2), and they may hold
    /// records that the reader has yet to deliver, so the look-back leaves them out (W6).
    pub overlaps: &'a [Version],
    /// A version of the file that is no older than its lease.
    pub version: Option<Version>,
}

/// What limits the look-backs from one concurrent lease, or from any exclusive one.
#[derive(Default)]
struct Limits {
    /// A look-back to before this offset would read more than a reader that allows repeats may.
    horizon: Offset,
    /// The ranges of the leases that it overlaps, as far as they have been looked up.
    overlapped: OffsetSet,
}

/// Plans and runs one reader's look-backs.
pub struct LookBacks {
    source: SourceFile,
    pub(super) follows: bool,
    pub(super) is_numbered: bool,
    /// Where this reader started.
    pub(super) start: Position,
    /// What `start` has passed from here on is delivered by the readers that this one was resumed from, or by earlier
    /// splits.
    origin: Offset,
    /// How that part is read.
    pub delivered_mode: ReadMode,
    /// The last offsets of the reader's cursor, which covers all that has been classified when a look-back begins.
    pub last_offsets: Arc<Mutex<BTreeSet<Offset>>>,
    limits: BTreeMap<Option<Version>, Limits>,
    /// The leases that the latest resends were first sent to, newest first. Many writers come from each.
    first_leases: VecDeque<FirstLease>,
    empty_count: usize,
    /// The places within packs at which look-backs have ended, and so at which later ones may begin.
    ends_in_packs: BTreeMap<Offset, Place>,
}

impl LookBacks {
    pub fn new(source: &SourceFile, follows: bool, start: Position, origin: Offset) -> Self {
        Self {
            source: source.clone(),
            follows,
            is_numbered: false,
            start,
            origin,
            delivered_mode: ReadMode::Delivered,
            last_offsets: Arc::default(),
            limits: BTreeMap::new(),
            first_leases: VecDeque::new(),
            empty_count: 0,
            ends_in_packs: BTreeMap::new(),
        }
    }

    /// The offsets that were passed without being delivered, by this reader or any before it.
    fn before_origin(&self) -> OffsetSet {
        self.start.passed().within(Offset(0)..self.origin)
    }

    /// Clears the look-back of a record that was first sent before the horizon, so that the filter classifies it by
    /// what it knows already.
    #[inline]
    pub fn within_horizon(&self, lease: Option<Version>, header: Header) -> Header {
        let horizon = || self.limits.get(&lease).map_or(Offset(0), |limits| limits.horizon);
        match header.kind {
            Kind::Resent { look_back_to } if look_back_to < horizon() => {
                Header { kind: Kind::Resent { look_back_to: Offset(u64::MAX) }, ..header }
            }
            _ => header,
        }
    }

    /// Has every later look-back go as far, and wait as long, as it takes.
    pub fn forbid_repeats(&mut self) {
        self.source.allows_repeats = false;
        self.limits.values_mut().for_each(|limits| limits.horizon = Offset(0));
    }

    /// Forgets the limits of the leases that the reader has finished.
    pub fn forget_finished(&mut self, position: &Position) {
        let is_unfinished = |version| position.leases.iter().any(|lease| lease.version == version);
        self.limits.retain(|lease, _| lease.is_none_or(is_unfinished));
    }

    /// Shows the filter the frames in `range` that it needs to classify `resend`. If that is too much for a reader that
    /// allows repeats, it moves the horizon instead.
    pub(super) async fn run(
        &mut self,
        filter: &mut DuplicateFilter,
        filter_charge: &mut TableCharge,
        range: Range<Offset>,
        resend: Resend<'_>,
    ) -> Result<(), Error> {
        let mut found = match self.plan(filter, range, &resend).await {
            Ok(Some(found)) => found,
            Ok(None) => {
                filter.handle_shortened_look_back();
                return Ok(());
            }
            Err(error) if self.follows && error.is_transient() => {
                runtime::sleep(self.source.client.config().backoff_max).await;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        let wanted = found.wanted().clone();
        if resend.place.index_in_pack > 0 && wanted.end() == resend.place.offset {
            self.ends_in_packs.insert(resend.place.offset, resend.place);
        }
        if self.is_numbered {
            // Such a reader passes the hidden frames, and judges their copies by itself. So their absence here shows no cut.
            self.source.hidden.ranges().iter().for_each(|range| found.holes.confirm(range.clone()));
        }
        found.holes.expect_to_reach(&wanted);
        found.holes.expect_frames_at(&self.last_offsets.lock());
        // Whoever read up to this reader's start may have come before a seal was reopened, or after it.
        for range in self.source.hidden.intersection(&self.before_origin()).ranges() {
            found.holes.observe(range.clone(), true);
        }
        let parts = self.parts(&wanted);
        let mut charge = TableCharge::new(self.source.client.config().reader_memory.clone());
        for (mode, part) in &parts {
            runtime::cover("a reader looks back");
            Box::pin(self.scan_into(*mode, part.clone(), &mut found, &mut charge)).await?;
        }
        self.empty_count += usize::from(!parts.is_empty() && found.scanned_bytes() == 0);
        filter_charge.cover_merge(filter.writers(), found.writers(), &charge)?;
        filter.handle_look_back(found);
        Ok(())
    }

    /// Decides what to scan. `None` if the record was first sent beyond the horizon.
    async fn plan(
        &mut self,
        filter: &DuplicateFilter,
        range: Range<Offset>,
        resend: &Resend<'_>,
    ) -> Result<Option<LookBack>, Error> {
        let begin = |start, unused: OffsetSet| {
            filter.begin_look_back(start..range.end, resend.writer).without(&unused)
        };
        let nearest = begin(self.boundary_before(range.start), self.unused_offsets(range.start, resend));
        if nearest.wanted().is_empty() {
            return Ok(Some(nearest));
        }
        let mut unused_leases = resend.overlaps.to_vec();
        if let Some(first) = FirstLease::find(&self.source, range.clone()).await? {
            unused_leases.extend(&first.overlaps);
            self.first_leases.push_front(first);
            self.first_leases.truncate(MAX_WIDTH as usize);
        }
        let Some(start) = self.choose_start(range.start, resend, &unused_leases).await? else {
            return Ok(None);
        };
        let overlapped = self.source.ranges_of(resend.overlaps, start..range.end).await?;
        let limits = self.limits.entry(resend.lease).or_default();
        for range in overlapped {
            runtime::cover("a look-back leaves out an overlapping lease");
            limits.overlapped.insert(range);
        }
        let mut found = begin(start, self.unused_offsets(range.start, resend));
        // A job's splits all come from one history, so none has had what an earlier history lost.
        if resend.version >= Some(Version(LOST_VERSIONS_MIN)) && self.delivered_mode != ReadMode::OtherSplits
        {
            let lost = Box::pin(self.source.lost_stretches(start, resend.place.offset)).await?;
            lost.into_iter().for_each(|stretch| found.holes.observe(stretch, true));
        }
        Ok(Some(found))
    }

    /// Where a resend's writer can have no frame, as far as that has been looked up: in the leases that overlap the
    /// resend's own, or the one whose mark is `bound` (W2).
    fn unused_offsets(&self, bound: Offset, resend: &Resend<'_>) -> OffsetSet {
        let mut unused = self.limits.get(&resend.lease).map(|it| it.overlapped.clone()).unwrap_or_default();
        if let Some(first) = self.first_leases.iter().find(|first| first.has_mark(bound)) {
            unused.insert(first.overlapped.clone());
        }
        unused
    }

    /// Where a look-back to `wanted` is to start. `None` if that is beyond the horizon.
    async fn choose_start(
        &mut self,
        wanted: Offset,
        resend: &Resend<'_>,
        left_out: &[Version],
    ) -> Result<Option<Offset>, Error> {
        let (start, at) = (self.boundary_before(wanted), resend.place.offset);
        let limit = self.source.client.config().look_back_bytes_max;
        if self.source.allows_repeats && !self.source.stores_at_most(start..at, left_out, limit).await? {
            tracing::warn!(%at, limit, "a record was first sent too far back to look; it may be a repeat");
            let horizon = self.source.look_back_horizon(at, left_out, limit).await?;
            let limits = self.limits.entry(resend.lease).or_default();
            limits.horizon = limits.horizon.max(horizon).max(wanted + 1);
            return Ok(None);
        }
        if self.empty_count < EMPTY_LOOK_BACKS_MAX {
            return Ok(Some(start));
        }
        self.empty_count = 0;
        let gap_start = self.source.look_back_horizon(start, &[], 0).await?;
        Ok(Some(if gap_start < self.source.chunk_start(start) { gap_start } else { start }))
    }

    /// An offset at or before `offset` that can be scanned from. A writer's `look_back_to` can't be trusted to be a
    /// frame boundary: it may point into a payload that the writer has made to look like another writer's frame.
    fn boundary_before(&self, offset: Offset) -> Offset {
        let known = self.start.places().map(|place| place.offset).chain([self.origin]);
        known.filter(|known| *known <= offset).fold(self.source.chunk_start(offset), Offset::max)
    }

    /// Divides what is to be scanned by who delivers it, which decides whether a provisional copy counts. The parts
    /// are in offset order, and so in each writer's.
    fn parts(&self, wanted: &OffsetSet) -> Vec<(ReadMode, Range<Offset>)> {
        let (passed, before_origin) = (self.start.passed(), self.before_origin());
        let mut parts = Vec::new();
        for (mode, offsets) in [
            (ReadMode::LookBack, wanted.intersection(&before_origin)),
            (self.delivered_mode, wanted.intersection(&passed).without(&before_origin)),
            // What this reader has delivered itself counts, even if it is provisional.
            (ReadMode::Snapshot, wanted.without(&passed)),
        ] {
            parts.extend(offsets.ranges().iter().map(|range| (mode, range.clone())));
        }
        parts.sort_by_key(|(_, range)| range.start);
        parts
    }

    /// Fails unless the chunk of a frame that is damaged on all its holders has three of them. A disk that has ceased to
    /// be a holder may still have the frame, and repair would then take it from there.
    async fn check_is_beyond_repair(&self, offset: Offset) -> Result<(), Error> {
        if self.source.allows_repeats {
            return Ok(());
        }
        let layout = self.source.locate(self.source.chunk_size.index_of(offset), 1).await?;
        if layout.chunks.first().is_none_or(|chunk| chunk.holders.len() >= 3) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "can't tell yet whether the next record is a repeat: the frame at offset {offset} is damaged on the \
             replicas that are left, and repair may find it on another disk; try again, see `tallyfs status`, or read \
             with `--allow-repeats`"
        )))
    }

    /// Scans `range` into a look-back.
    ///
    /// Data that is trimmed or damaged on all three replicas is skipped, and the filter is told, since it matters only if
    /// records were delivered from there. Data that is unreachable or not finalized is waited for, or is an error. In another split's
    /// range nothing is skipped, because that split may have delivered the copy before it went.
    async fn scan_into(
        &self,
        mode: ReadMode,
        range: Range<Offset>,
        found: &mut LookBack,
        charge: &mut TableCharge,
    ) -> Result<(), Error> {
        let source = &self.source;
        let known = self.start.places().find(|place| place.offset == range.start);
        let known = known.or(self.ends_in_packs.get(&range.start).copied());
        let from = source.boundary_at_or_before(known.unwrap_or(Place::boundary(range.start)));
        let mut scan = LeaseStream::new(source, mode, from, range.end);
        loop {
            match scan.next().await {
                Ok(Some(Stretch { mut frames, finality, lease_floor, .. })) => {
                    found.lease_floor = lease_floor;
                    found.is_provisional = finality == Finality::Provisional;
                    if let (Some(first), Some(last)) = (frames.first(), frames.last()) {
                        let end = match last.header.kind {
                            Kind::Pad => source.chunk_end(last.offset),
                            _ => last.end(),
                        };
                        found.holes.confirm(first.offset..end);
                    }
                    frame::drop_below(&mut frames, range.start);
                    frames.iter().for_each(|frame| found.observe(frame.offset, &frame.header));
                    charge.cover(found.writers(), frames.len())?;
                }
                Ok(None) => {
                    found.is_shortened |= scan.locator().skips_provisional();
                    for hole in scan.locator().gone().ranges() {
                        // Only a void lets a split's look-back get here, and a finalized chunk gets no new void.
                        let was_open = !source.open_when_split.within(hole.clone()).is_empty();
                        found.holes.observe(hole.clone(), mode != ReadMode::OtherSplits || was_open);
                    }
                    return Ok(());
                }
                Err(error) if mode == ReadMode::OtherSplits => return Err(error),
                Err(Error::Trimmed { start }) => {
                    runtime::cover("a look-back meets a trim");
                    scan.skip_to(start);
                }
                Err(error @ Error::Damaged { offset }) => {
                    self.check_is_beyond_repair(offset).await?;
                    runtime::cover("a look-back passes over a damaged chunk");
                    tracing::warn!(%error, "can't look for a record's earlier copy");
                    found.holes.observe(scan.at()..source.chunk_end(scan.at()), true);
                    scan.skip_to(source.chunk_end(scan.at()));
                }
                Err(error) if self.follows && error.is_transient() => {
                    runtime::sleep(source.client.config().backoff_max).await
                }
                Err(Error::Unsealed { offset }) => return Err(Error::Unfinalized { offset }),
                Err(error) => return Err(error),
            }
        }
    }
}
