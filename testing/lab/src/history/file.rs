//! One process's events, written so that killing it loses none.
//!
//! Events go straight into a shared mapping of a file, each behind a length byte that is written last. A zero
//! length ends a segment.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering, compiler_fence};

use anyhow::{Context, Result};
use bytes::Bytes;
use memmap2::MmapMut;
use parking_lot::Mutex;
use runtime::Instant;
use serde::{Deserialize, Serialize};

use super::{Event, ReadId, Time};
use crate::rig::sys;

const SEGMENT_BYTES: usize = 1 << 20;
const MAX_EVENT_BYTES: usize = u8::MAX as usize;

pub struct Recorder {
    head: Mutex<Head>,
    read_count: AtomicU32,
}

struct Head {
    file: File,
    segments: usize,
    segment: MmapMut,
    used: usize,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("can't create {}", path.display()))?;
        let segment = sys::map(&file, 0, SEGMENT_BYTES)?;
        Ok(Self {
            head: Mutex::new(Head { file, segments: 1, segment, used: 0 }),
            read_count: AtomicU32::new(0),
        })
    }

    pub fn next_read_id(&self) -> ReadId {
        self.read_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record(&self, event: &Event) {
        let mut buffer = [0; MAX_EVENT_BYTES];
        let bytes = encode(runtime::now(), event, &mut buffer);
        let head = &mut *self.head.lock();
        if head.used + 1 + bytes.len() >= SEGMENT_BYTES {
            head.segment = sys::map(&head.file, head.segments * SEGMENT_BYTES, SEGMENT_BYTES)
                .expect("there is room for the history");
            (head.segments, head.used) = (head.segments + 1, 0);
        }
        head.segment[head.used + 1..][..bytes.len()].copy_from_slice(bytes);
        compiler_fence(Ordering::Release);
        head.segment[head.used] = bytes.len() as u8;
        head.used += 1 + bytes.len();
    }

    pub fn record_failure(&self, why: impl std::fmt::Display) {
        self.record(&Event::failure(why));
    }
}

fn encode<'a>(at: Instant, event: &Event, buffer: &'a mut [u8; MAX_EVENT_BYTES]) -> &'a [u8] {
    postcard::to_slice(&(at.since_boot.as_nanos() as u64, event), buffer).expect("an event is short")
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HistoryFile {
    /// The start of load, on the monotonic clock of the machine that wrote the history file.
    origin_ns: u64,
    segments: Vec<Bytes>,
    /// When its producers were first killed or paused.
    pub disturbed_at: Option<Time>,
    pub killed: bool,
}

impl HistoryFile {
    pub fn read(path: &Path, origin: Instant) -> Result<Self> {
        let bytes =
            Bytes::from(std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?);
        let segments = bytes.chunks(SEGMENT_BYTES).map(|segment| bytes.slice_ref(segment)).collect();
        Ok(Self {
            origin_ns: origin.since_boot.as_nanos() as u64,
            segments,
            disturbed_at: None,
            killed: false,
        })
    }

    /// A history file of events that no process recorded. No time may be before 0.
    pub fn of(events: &[(Time, Event)]) -> Self {
        events.iter().cloned().collect()
    }

    /// Frees the memory of the events that aren't wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(&Event) -> bool) {
        let mut kept = HistoryBuilder::default();
        let origin = self.origin_ns as f64 / 1e9;
        self.events()
            .filter(|(_, event)| is_wanted(event))
            .for_each(|(at, event)| kept.push(origin + at, &event));
        self.segments = kept.finish().segments;
    }

    pub fn events(&self) -> impl Iterator<Item = (Time, Event)> {
        self.segments.iter().flat_map(move |segment| {
            let mut rest = &segment[..];
            std::iter::from_fn(move || {
                let (&length, after) = rest.split_first().filter(|(length, _)| **length != 0)?;
                let bytes;
                (bytes, rest) = after.split_at(length.into());
                let (at_ns, event): (u64, Event) =
                    postcard::from_bytes(bytes).expect("a history file holds events");
                Some((at_ns.wrapping_sub(self.origin_ns) as i64 as f64 / 1e9, event))
            })
        })
    }
}

/// Makes a history file in memory, where an event takes a third of the space of an [`Event`].
#[derive(Default)]
pub struct HistoryBuilder {
    segment: Vec<u8>,
}

impl HistoryBuilder {
    pub fn push(&mut self, at: Time, event: &Event) {
        let mut buffer = [0; MAX_EVENT_BYTES];
        let bytes = encode(Instant::BOOT + std::time::Duration::from_secs_f64(at), event, &mut buffer);
        self.segment.push(bytes.len() as u8);
        self.segment.extend_from_slice(bytes);
    }

    pub fn finish(self) -> HistoryFile {
        let segments = vec![self.segment.into_boxed_slice().into()];
        HistoryFile { origin_ns: 0, segments, disturbed_at: None, killed: false }
    }
}

impl FromIterator<(Time, Event)> for HistoryFile {
    fn from_iter<I: IntoIterator<Item = (Time, Event)>>(events: I) -> Self {
        let mut builder = HistoryBuilder::default();
        events.into_iter().for_each(|(at, event)| builder.push(at, &event));
        builder.finish()
    }
}
