//! Where a replica's bytes are, and reading them from there as far as the first bad sector.

use std::collections::VecDeque;
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use protocol::Handle;
use runtime::disk::{self, BLOCK_BYTES, File, Mode};
use tokio::sync::watch;

/// Reading across a gap of this size costs about what another read does.
const GAP_BYTES_MAX: usize = 32 << 10;

/// A segment's file, which isn't removed or overwritten while anyone else holds this.
pub type PinnedSegment = Arc<SegmentPath>;

#[derive(Debug)]
pub struct SegmentPath {
    path: PathBuf,
    /// Nothing is sent. It is dropped with the last pin.
    pins: watch::Sender<()>,
}

impl SegmentPath {
    pub fn pin(path: PathBuf) -> PinnedSegment {
        Arc::new(Self { path, pins: watch::Sender::default() })
    }

    /// Gives up this pin, and waits until every other has gone too.
    pub async fn until_unpinned(self: Arc<Self>) {
        let mut pins = self.pins.subscribe();
        drop(self);
        let _ = pins.changed().await;
    }
}

impl Deref for SegmentPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// Consecutive bytes of a replica that are all in one place.
#[derive(Clone, Debug)]
pub struct Span {
    pub handle: Handle,
    pub position: u32,
    pub length: u32,
    pub place: Place,
    /// On a disk that seeks, a gap of up to this size is quicker to read than to skip.
    pub seek_bytes: usize,
}

#[derive(Clone, Debug)]
pub enum Place {
    Memory(Bytes),
    Log {
        segment: PinnedSegment,
        offset: u32,
    },
    /// The replica's own file. If the replica has a gap, what the file lacks reads as zeros.
    File {
        has_gap: bool,
    },
}

pub struct FailedRead {
    pub error: io::Error,
    /// How many of the span's next bytes are in the sector that couldn't be read.
    pub unreadable_bytes: usize,
}

impl Span {
    fn split_to(&mut self, length: u32) -> Self {
        let front = Self { length, ..self.clone() };
        self.position += length;
        self.length -= length;
        match &mut self.place {
            Place::Memory(_) => unreachable!("bytes in memory aren't read from the disk"),
            Place::Log { offset, .. } => *offset += length,
            Place::File { .. } => {}
        }
        front
    }

    /// Where it begins in the file that has it.
    fn offset(&self) -> usize {
        match self.place {
            Place::Log { offset, .. } => offset as usize,
            _ => self.position as usize,
        }
    }

    /// Why its read stopped after `read_bytes`.
    fn failed(&self, read_bytes: usize, sector_bytes: usize, error: io::Error) -> FailedRead {
        let rest_of_sector = sector_bytes - (self.offset() + read_bytes) % sector_bytes;
        FailedRead { error, unreadable_bytes: rest_of_sector.min(self.length as usize - read_bytes) }
    }

    fn segment(&self) -> Option<&PinnedSegment> {
        match &self.place {
            Place::Log { segment, .. } => Some(segment),
            _ => None,
        }
    }

    /// How many bytes lie between this span and the next, if one read can fetch them both.
    fn gap_to(&self, next: &Self) -> Option<usize> {
        let gap = next.offset().checked_sub(self.offset() + self.length as usize)?;
        (Arc::ptr_eq(self.segment()?, next.segment()?) && gap <= GAP_BYTES_MAX.max(self.seek_bytes))
            .then_some(gap)
    }
}

/// Takes from the front of `spans` those on the disk that cost about `budget_bytes` to read.
pub fn take_for_one_turn(spans: &mut VecDeque<Span>, budget_bytes: usize) -> Vec<Span> {
    let mut taken: Vec<Span> = Vec::new();
    let mut cost_bytes = 0;
    while let Some(next) = spans.front_mut().filter(|next| !matches!(next.place, Place::Memory(_))) {
        cost_bytes += taken.last().map_or(0, |last| last.gap_to(next).unwrap_or(GAP_BYTES_MAX));
        match budget_bytes.saturating_sub(cost_bytes) {
            0 => break,
            left if left < next.length as usize => taken.push(next.split_to(left as u32)),
            _ => taken.extend(spans.pop_front()),
        }
        cost_bytes += taken.last().map_or(0, |last| last.length as usize);
    }
    taken
}

/// How much of `spans` to ask a turn for. Scattered spans are read one after another, each behind whatever else is on the
/// drive, so a turn takes only `scattered_bytes` of those.
pub fn wanted_bytes(spans: &VecDeque<Span>, scattered_bytes: usize) -> usize {
    let mut cost_bytes = spans.front().map_or(0, |first| first.length as usize);
    // No turn is long enough for more of them to matter.
    for (span, next) in spans.iter().zip(spans.iter().skip(1)).take(4096) {
        match span.gap_to(next) {
            Some(gap) => cost_bytes += gap + next.length as usize,
            None if cost_bytes + GAP_BYTES_MAX + next.length as usize > scattered_bytes => break,
            None => cost_bytes += GAP_BYTES_MAX + next.length as usize,
        }
    }
    cost_bytes
}

/// How many bytes a read of these spans takes from the drive, with the gaps that it crosses.
pub fn covered_bytes(spans: &[Span]) -> usize {
    let gaps = spans.windows(2).filter_map(|pair| pair[0].gap_to(&pair[1]));
    spans.iter().map(|span| span.length as usize).chain(gaps).sum()
}

/// The bytes of each span, until a read fails or a replica's file ends early. The last piece is then the start of the span at fault.
pub async fn read_spans(
    spans: &[Span],
    replica: Option<&dyn File>,
    mode: Mode,
) -> (Vec<Bytes>, Option<FailedRead>) {
    let mut pieces = Vec::new();
    let mut segment: Option<(&PinnedSegment, Arc<dyn File>)> = None;
    for neighbours in spans.chunk_by(|span, next| span.gap_to(next).is_some()) {
        let (first, last) = (&neighbours[0], &neighbours[neighbours.len() - 1]);
        let file = match first.segment() {
            None => replica.expect("a replica's file is open for its spans"),
            Some(path) => {
                if !segment.as_ref().is_some_and(|(open, _)| Arc::ptr_eq(open, path)) {
                    match open_for_reading(path, mode).await {
                        Ok(file) => {
                            if mode == Mode::Read {
                                prefetch(&*file, path, spans).await;
                            }
                            segment = Some((path, file));
                        }
                        Err(error) => {
                            pieces.push(Bytes::new());
                            return (pieces, Some(first.failed(0, BLOCK_BYTES, error)));
                        }
                    }
                }
                &*segment.as_ref().expect("it has just been opened").1
            }
        };
        let length = last.offset() + last.length as usize - first.offset();
        let together = match neighbours {
            [_] => None,
            _ => file.read_at(first.offset() as u64, length).await.ok().filter(|it| it.len() == length),
        };
        for span in neighbours {
            let (start, length) = (span.offset() - first.offset(), span.length as usize);
            let (mut bytes, error) = match &together {
                Some(together) => (together.slice(start..start + length), None),
                None => read_until_error(file, span.offset() as u64, length).await,
            };
            if bytes.len() < length
                && error.is_none()
                && !matches!(span.place, Place::File { has_gap: false })
            {
                bytes = [&bytes[..], &vec![0; length - bytes.len()]].concat().into();
            }
            let is_short = bytes.len() < length;
            let failed = error.map(|error| span.failed(bytes.len(), file.sector_bytes(), error));
            pieces.push(bytes);
            if is_short || failed.is_some() {
                return (pieces, failed);
            }
        }
    }
    (pieces, None)
}

/// Flash serves scattered reads many times faster together than one after another.
async fn prefetch(file: &dyn File, segment: &PinnedSegment, spans: &[Span]) {
    let is_in_segment = |span: &Span| span.segment().is_some_and(|it| Arc::ptr_eq(it, segment));
    let reads = spans.chunk_by(|span, next| span.gap_to(next).is_some()).filter(|it| is_in_segment(&it[0]));
    let ranges =
        Vec::from_iter(reads.map(|it| it[0].offset() as u64..(it[0].offset() + covered_bytes(it)) as u64));
    if ranges.len() > 1 {
        // The reads themselves report any error.
        let _ = file.prefetch(ranges).await;
    }
}

/// The kernel's readahead would put reads on the drive that the queue knows nothing of.
pub async fn open_for_reading(path: &Path, mode: Mode) -> io::Result<Arc<dyn File>> {
    let file = disk::open(path, mode).await?;
    file.disable_readahead().await?;
    Ok(file)
}

/// One bad sector fails a whole read. So a read that fails is made again sector by sector, up to the first that fails.
pub async fn read_until_error(file: &dyn File, position: u64, length: usize) -> (Bytes, Option<io::Error>) {
    let error = match file.read_at(position, length).await {
        Ok(bytes) => return (bytes, None),
        Err(error) => error,
    };
    let (mut bytes, sector_bytes) = (BytesMut::new(), file.sector_bytes());
    while bytes.len() < length {
        let from = position + bytes.len() as u64;
        let wanted = (sector_bytes - from as usize % sector_bytes).min(length - bytes.len());
        match file.read_at(from, wanted).await {
            Ok(sector) if !sector.is_empty() => bytes.extend_from_slice(&sector),
            _ => break,
        }
    }
    (bytes.freeze(), Some(error))
}
