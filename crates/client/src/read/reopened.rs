//! The records that a leader below level 3 has put back behind a reader, by reopening a seal (S11, S16).
//!
//! The reader stops, since it keeps nothing by which to tell whether it has had their resent copies. One that allows repeats
//! goes back for them all.

use std::ops::Range;

use futures::stream::{self, BoxStream, StreamExt};
use protocol::frame::Kind;
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::{Offset, Version};

use super::frame::Frame;
use super::gaps::Gap;
use super::judged::RecordBatch;
use super::lease_stream::{LeaseStream, Stretch};
use super::source_file::SourceFile;
use super::unpack::Delivery;
use super::visibility::ReadMode;
use super::{Cursor, RecordKind};
use crate::Error;

impl SourceFile {
    /// The offsets that an amendment has filled since the cursor's readers passed them, unless those began later.
    async fn missed_offsets(
        &self,
        amendment: &Amendment,
        cursor: &Cursor,
    ) -> Result<Option<Range<Offset>>, Error> {
        let Amendment { offsets, kind: AmendmentKind::Reopened { successors_from, .. }, .. } = amendment
        else {
            return Ok(None);
        };
        // They may have had the first of the records while the lease was open, or in going back.
        let last_delivered = cursor.provisional_deliveries.offsets().filter(|it| offsets.contains(it)).max();
        let start = last_delivered.map_or(offsets.start, |last| last + 1);
        let missed = start..cursor.position().passed().end_below(offsets.end);
        // A place within a chunk of them was reached by reading them, before the seal had cut them.
        let is_among_them = cursor.position().places().any(|place| {
            let is_in_chunk = place.is_boundary && self.chunk_start(place.offset) < place.offset;
            is_in_chunk && offsets.start < place.offset && place.offset <= offsets.end
        });
        let is_missed = cursor.amended < amendment.version
            && !is_among_them
            && !missed.is_empty()
            && !self.began_later(cursor, *successors_from).await?;
        Ok(is_missed.then_some(missed))
    }

    /// Whether a cursor's first reader surely began beyond the lease whose successors start at `successors_from`. A cursor
    /// has only the place of its first delivery, so that takes a record of those leases which was passed before it.
    async fn began_later(&self, cursor: &Cursor, successors_from: Offset) -> Result<bool, Error> {
        let began = cursor.origin.map_or(cursor.offset(), |origin| origin.delivered_from);
        let mut scan = LeaseStream::new(self, ReadMode::Snapshot, successors_from, began);
        loop {
            match scan.next().await {
                Ok(Some(Stretch { frames, .. })) if frames.iter().any(has_records) => return Ok(true),
                Ok(Some(_)) => {}
                Ok(None) => return Ok(false),
                Err(Error::Trimmed { start }) => scan.skip_to(start),
                Err(error) => return Err(error),
            }
        }
    }

    /// The lowest offset that a reader from `cursor` may go back to, in a file whose last amendment is `amended`.
    pub async fn catch_up_start(&self, cursor: &Cursor, amended: Version) -> Result<Offset, Error> {
        let mut start = Offset(u64::MAX);
        let amendments = if cursor.amended < amended { self.list_amendments().await? } else { Vec::new() };
        for amendment in amendments.iter().filter(|it| it.version <= amended) {
            if self.missed_offsets(amendment, cursor).await?.is_some() {
                start = start.min(amendment.offsets.start);
            }
        }
        Ok(start)
    }
}

/// The stage that gives a reader what one reopening has put behind it.
pub struct CatchUp {
    source: SourceFile,
    amendment: Amendment,
    cursor: Cursor,
    /// The offsets that are wanted, and the scan of them, once they are known.
    scan: Option<(Range<Offset>, LeaseStream)>,
}

impl CatchUp {
    /// The stream gives `None` once the reader may go on. After an error, it can be asked again.
    pub fn stream(
        source: &SourceFile,
        amendment: &Amendment,
        cursor: Cursor,
    ) -> BoxStream<'static, Result<Option<RecordBatch>, Error>> {
        let catch_up = Self { source: source.clone(), amendment: amendment.clone(), cursor, scan: None };
        stream::unfold(catch_up, |mut it| async move { Some((it.next().await, it)) }).boxed()
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        let Range { start: from, end: to } = self.amendment.offsets;
        if self.scan.is_none() {
            let Some(missed) = self.source.missed_offsets(&self.amendment, &self.cursor).await? else {
                return Ok(None);
            };
            let scan = LeaseStream::new(&self.source, ReadMode::Snapshot, from, missed.end);
            self.scan = Some((missed, scan));
        }
        let (missed, scan) = self.scan.as_mut().expect("it has been begun");
        let frames = match scan.next().await {
            Ok(Some(Stretch { frames, .. })) => frames,
            Ok(None) => return Ok(None),
            Err(Error::Trimmed { start }) => {
                self.source
                    .gaps
                    .pass(Gap::Trimmed(scan.at()..start))
                    .map_err(|_| Error::Missed { from, to })?;
                scan.skip_to(start);
                Vec::new()
            }
            Err(error) => return Err(error),
        };
        let wanted = frames.into_iter().filter(has_records).filter_map(|frame| frame.within(missed.clone()));
        let deliveries = Vec::from_iter(wanted.map(|frame| Delivery { frame, kind: RecordKind::Record }));
        if !deliveries.is_empty() && !self.source.allows_repeats {
            runtime::cover("a reader is told that it has missed records");
            self.scan = None;
            return Err(Error::Missed { from, to });
        }
        Ok(Some(RecordBatch { deliveries, ..RecordBatch::empty(self.cursor.position()) }))
    }
}

fn has_records(frame: &Frame) -> bool {
    frame.header.kind != Kind::Pad
}
