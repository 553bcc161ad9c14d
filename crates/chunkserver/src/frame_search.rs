//! Finding the frame for an ordinal, a time or a byte of an S3 object in one replica (T8, T10).
//!
//! A search goes from header to header, from the nearest entry of the replica's summary. It checks no payload, since that is
//! for whoever reads the records.

use std::sync::Arc;

use protocol::frame::{BadFrame, HEADER_BYTES, Header, Kind};
use protocol::messages::places::{FindFrame, FoundFrame, SEARCH_READ_BYTES, Target};
use protocol::{Refusal, TimeOfDay};

use crate::coding::read::read_chunk;
use crate::server::Server;
use crate::summaries::{ENTRY_INTERVAL_BYTES, Entry};

pub(crate) async fn find_frame(server: Arc<Server>, request: FindFrame) -> Result<FoundFrame, Refusal> {
    let FindFrame { disk, handle, version, length, target, .. } = request;
    let driver = server.disks.driver(disk)?;
    let mut search = Search::new(request, driver.summaries.start_for((handle, version), length, target));
    let mut read_bytes = ENTRY_INTERVAL_BYTES;
    loop {
        let position = search.next.position;
        let wanted = read_bytes.min(length - position);
        let bytes = read_chunk(&server, &driver.store, (handle, version), position, wanted).await?;
        let outcome = search.handle_bytes(&bytes);
        driver.summaries.add((handle, version), std::mem::take(&mut search.entries));
        if let Some(found) = outcome.map_err(refusal_for)? {
            return Ok(found);
        }
        read_bytes = SEARCH_READ_BYTES;
    }
}

/// A replica that ends too soon may only be shorter than the caller thinks, which is no sign of damage.
pub(crate) fn refusal_for(error: BadFrame) -> Refusal {
    if error == BadFrame::Incomplete { Refusal::NoReplica } else { Refusal::Corrupt }
}

struct Search {
    request: FindFrame,
    /// The frame to look at next.
    next: FoundFrame,
    /// The place after the last stamped frame that has been passed.
    after_stamped: FoundFrame,
    has_passed_void: bool,
    /// What the search has found for the replica's summary.
    entries: Vec<Entry>,
}

impl Search {
    fn new(request: FindFrame, Entry { position, ordinal, rendered_bytes, .. }: Entry) -> Self {
        let next =
            FoundFrame { position, ordinal, rendered_bytes: rendered_bytes.into(), ..FoundFrame::default() };
        Self { request, next, after_stamped: next, has_passed_void: false, entries: Vec::new() }
    }

    /// Takes bytes that start with the next frame. `None` asks for more, from the frame that is then next.
    fn handle_bytes(&mut self, mut bytes: &[u8]) -> Result<Option<FoundFrame>, BadFrame> {
        while self.next.position < self.request.length {
            let header = Header::decode_at(bytes, self.request.handle, self.next.position)?;
            if self.is_target(&header) {
                return Ok(Some(self.found(TimeOfDay::of(&header))));
            }
            // Only the pad tells a reader who starts here that the chunk has ended.
            if header.kind == Kind::Pad && !matches!(self.request.target, Target::Time(_)) {
                break;
            }
            self.pass(&header);
            if header.kind == Kind::Pad {
                break;
            }
            bytes = bytes.get(header.frame_bytes()..).unwrap_or_default();
            if bytes.len() < HEADER_BYTES && self.next.position < self.request.length {
                return Ok(None);
            }
        }
        let found = self.found(None);
        Ok(Some(FoundFrame { is_end: found == self.next, ..found }))
    }

    fn is_target(&self, header: &Header) -> bool {
        match self.request.target {
            Target::Ordinal(ordinal) => {
                header.kind == Kind::Void || ordinal < self.next.ordinal + header.records()
            }
            Target::RenderedByte(_, byte) => {
                header.kind == Kind::Void || byte < *self.next.rendered_bytes + header.rendered_bytes()
            }
            Target::Time(time) => TimeOfDay::of(header) >= Some(time),
        }
    }

    fn pass(&mut self, header: &Header) {
        self.has_passed_void |= header.kind == Kind::Void;
        if !self.has_passed_void {
            self.entries.extend(Entry::of(
                header,
                self.next.position,
                self.next.ordinal,
                *self.next.rendered_bytes,
            ));
        }
        self.next.position += header.frame_bytes() as u32;
        self.next.ordinal += header.records();
        *self.next.rendered_bytes += header.rendered_bytes();
        if header.stamp_us != 0 {
            self.after_stamped = self.next;
        }
    }

    fn found(&self, stamp: Option<TimeOfDay>) -> FoundFrame {
        match self.request.target {
            Target::Ordinal(_) | Target::RenderedByte(..) => FoundFrame { stamp, ..self.next },
            Target::Time(_) => FoundFrame { stamp, ..self.after_stamped },
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::level::Added;
    use protocol::{
        ChunkDigest, ChunkIndex, ChunkSize, DiskId, FileId, Handle, LeaseId, Offset, Sequence, Version,
        WriterId, frame,
    };

    use super::*;
    use crate::summaries::Summaries;

    const FRAME_BYTES: u32 = 100_000;
    const HANDLE: Handle =
        Handle { lease: LeaseId { file: FileId(1), version: Version(1) }, index: ChunkIndex(0) };
    const RESENT: Kind = Kind::Resent { look_back_to: Offset(0) };

    /// A replica with frames of these kinds and stamps in milliseconds, and the summary that appending them makes.
    fn replica(frames: &[(Kind, u64)]) -> (Vec<u8>, Summaries) {
        let (mut bytes, summaries, mut digest) = (Vec::new(), Summaries::default(), ChunkDigest::default());
        let payload = vec![7; FRAME_BYTES as usize - HEADER_BYTES];
        for &(kind, ms) in frames {
            let position = digest.length;
            let header = Header { kind, ..Header::record(WriterId(1), Sequence(0), &payload) };
            let header = header
                .stamped(ms * 1000, ChunkSize::DEFAULT, protocol::level::Level::NEWEST)
                .placed(HANDLE, position);
            let frame = [&header.encode()[..], &payload].concat();
            digest.add(&header);
            bytes.extend(&frame);
            summaries.handle_append(HANDLE, position, &[frame.into()], &digest);
        }
        (bytes, summaries)
    }

    /// Which frame is found, its ordinal, and how many reads of one frame that takes.
    fn find(
        bytes: &[u8],
        summaries: &Summaries,
        frames: u32,
        target: Target,
    ) -> Result<(u32, u32, u32), BadFrame> {
        let (key, length) = ((HANDLE, Version(1)), frames * FRAME_BYTES);
        let request =
            FindFrame { added: Added, disk: DiskId(1), handle: HANDLE, version: key.1, length, target };
        let mut search = Search::new(request, summaries.start_for(key, length, target));
        let mut reads = 0;
        loop {
            reads += 1;
            let rest = &bytes[search.next.position as usize..];
            if let Some(found) = search.handle_bytes(&rest[..rest.len().min(FRAME_BYTES as usize + 9)])? {
                summaries.add(key, search.entries);
                return Ok((found.position / FRAME_BYTES, found.ordinal, reads));
            }
        }
    }

    #[test]
    fn a_summary_from_appending_or_from_one_scan_shortens_every_search() {
        let (bytes, appended) = replica(&Vec::from_iter((1..=40).map(|ms| (Kind::Record, ms))));
        let scanned = Summaries::default();
        assert_eq!(find(&bytes, &scanned, 40, Target::Ordinal(99)), Ok((40, 40, 40)));
        for (summaries, nth) in
            [&appended, &scanned].into_iter().flat_map(|it| (0..40).map(move |nth| (it, nth)))
        {
            let byte = Target::RenderedByte(Added, u64::from(nth * (FRAME_BYTES + 1 - HEADER_BYTES as u32)));
            for target in [Target::Ordinal(nth), byte, Target::Time(TimeOfDay(u64::from(nth + 1) * 1000))] {
                let (frame, ordinal, reads) = find(&bytes, summaries, 30, target).unwrap();
                assert!(
                    frame == nth.min(30) && ordinal == frame && reads <= 4,
                    "{target:?}: {frame}, {reads}"
                );
            }
        }
    }

    #[test]
    fn a_rounded_stamp_hides_no_later_one_and_an_unstamped_frame_goes_with_the_next() {
        let record = |ms| (Kind::Record, ms);
        let frames = [record(0), record(1500), (RESENT, 1600), record(0), record(1700), record(0)];
        let (bytes, summaries) = replica(&frames);
        let frame_at = |ms: u64| find(&bytes, &summaries, 6, Target::Time(TimeOfDay(ms * 1000))).unwrap().0;
        assert_eq!([0, 1200, 1500, 1501, 1700, 1701].map(frame_at), [0, 0, 0, 3, 3, 5]);
    }

    #[test]
    fn no_search_counts_past_a_void_or_takes_a_short_replica_for_whole() {
        let (mut bytes, _) = replica(&Vec::from_iter((1..=9).map(|ms| (Kind::Record, ms))));
        bytes[100_000..200_000].copy_from_slice(&frame::voids(HANDLE, 100_000..200_000));
        let summaries = Summaries::default();
        assert_eq!(find(&bytes, &summaries, 9, Target::Time(TimeOfDay(9000))), Ok((8, 7, 9)));
        assert_eq!(find(&bytes, &summaries, 9, Target::Ordinal(7)), Ok((1, 1, 2)));
        assert_eq!(find(&bytes, &summaries, 10, Target::Time(TimeOfDay(9001))), Err(BadFrame::Incomplete));
    }
}
