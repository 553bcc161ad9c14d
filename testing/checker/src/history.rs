//! What is recorded: appends with their outcomes, and reads with what they returned.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::ops::Range;

use protocol::frame::HEADER_BYTES;
use protocol::messages::width::Bucket;
use protocol::{ChunkSize, ConcurrentLease, FileId, Offset, Version, WriterId};

use crate::Ack;

/// Seconds, from any origin that the whole history shares.
pub type Time = f64;

/// An append's place in its file's [`History`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AppendId {
    /// An index into [`History::writers`].
    pub writer: u32,
    /// How many appends that writer made before this one.
    pub sequence: u32,
}

/// What the writers may have done to their records, which says how much of the file each must take up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Framing {
    /// Each record has a frame of its own, uncompressed. This is the strictest.
    #[default]
    Plain,
    /// One writer's records may share a pack, where they have consecutive offsets. Compression can take away at most this
    /// many bytes of each.
    Packed { compressible_bytes: u32 },
}

/// Every append to one file.
#[derive(Clone)]
pub struct History {
    pub file: FileId,
    pub writers: Vec<WriterHistory>,
    pub framing: Framing,
    /// Acknowledgements of a record's other copies. A client hears one at most, but the simulator also records those
    /// that were lost on the way.
    pub(crate) further_acks: BTreeMap<(Offset, AppendId), Time>,
    /// Each with its range, by the start of that. Empty if the file was never wide.
    pub(crate) concurrent_leases: BTreeMap<(Offset, Version), (Range<Offset>, ConcurrentLease)>,
    /// The start and end of each chunk whose lease the recorder couldn't learn.
    pub(crate) unlisted_chunks: BTreeMap<Offset, Offset>,
}

/// One writer's appends, in the order that it sent them. It stands alone so that writers can record without sharing
/// a lock.
#[derive(Clone)]
pub struct WriterHistory {
    id: WriterId,
    /// The bucket that it keeps to (W2).
    pub bucket: Option<Bucket>,
    /// Its records may share packs, though the file's framing is plain. That is so for a Kafka producer that doesn't compress.
    pub packs: bool,
    pub(crate) appends: Vec<Append>,
    /// By sequence. Empty if the appends have no times, which means that all came before every read.
    times: Vec<AppendTimes>,
}

/// An append that is neither acknowledged nor refused has an unknown outcome: it may be in the file, or not.
#[derive(Clone, Copy)]
pub(crate) struct Append {
    offset: Offset,
    pub bytes: u32,
    is_acked: bool,
    pub is_refused: bool,
}

// `bench` holds one for each of tens of millions of records.
const _: () = assert!(size_of::<Append>() == 16);

#[derive(Clone, Copy)]
struct AppendTimes {
    sent: Time,
    acked: Time,
}

/// One reader's pass over part of a file, or that of several who took over from each other's cursors.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// What to call it in a description, such as "scan".
    pub name: &'static str,
    pub from: ReadStart,
    pub to: Option<Offset>,
    /// When the reader was asked for. Infinity says that it came after every append.
    pub began: Time,
    /// It is shown every copy of each record, with the duplicates marked.
    pub shows_duplicates: bool,
    /// It asked for offset order, so it passes no offset even where leases overlap (W7).
    pub in_offset_order: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadStart {
    Offset(Offset),
    /// The end of the file, as it was at some moment before `opened`.
    End {
        opened: Time,
    },
    /// Some records before the end. The first delivery shows where.
    LastRecords,
}

/// A record as a reader got it.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub offset: Offset,
    pub bytes: u32,
    pub payload: Payload,
    /// The reader marked it as a duplicate. Only a read that shows duplicates does.
    pub is_duplicate: bool,
    /// When, for descriptions only.
    pub at: Option<Time>,
}

/// What the recorder found on comparing a delivered record with what was sent, since the history holds no payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload {
    /// Every byte is this append's.
    Of(AppendId),
    /// It looks intact, but matches no append to this file.
    Unknown,
    Corrupt,
}

impl Append {
    #[inline]
    pub fn acked_offset(&self) -> Option<Offset> {
        self.is_acked.then_some(self.offset)
    }
}

impl WriterHistory {
    pub fn new(id: WriterId) -> Self {
        Self { id, bucket: None, packs: false, appends: Vec::new(), times: Vec::new() }
    }

    /// Records an append, and returns its sequence. Either all of a writer's appends have times, or none has.
    #[inline]
    pub fn send(&mut self, bytes: u32, at: Option<Time>) -> u32 {
        self.appends.push(Append { offset: Offset(0), bytes, is_acked: false, is_refused: false });
        self.times.extend(at.map(|sent| AppendTimes { sent, acked: Time::INFINITY }));
        assert!(self.times.is_empty() || self.times.len() == self.appends.len(), "some appends lack times");
        self.appends.len() as u32 - 1
    }

    /// Uses up the sequences before this one that weren't sent. Like refused records, they must never be read.
    #[inline]
    pub fn skip_to(&mut self, sequence: u32) {
        while self.appends.len() < sequence as usize {
            let skipped = self.send(0, None);
            self.refuse(skipped);
        }
    }

    /// Records an append's first acknowledgement.
    #[inline]
    pub fn acknowledge(&mut self, sequence: u32, offset: Offset, at: Option<Time>) {
        let append = &mut self.appends[sequence as usize];
        assert!(!append.is_acked, "a writer hears one acknowledgement for an append");
        append.offset = offset;
        append.is_acked = true;
        if let Some(at) = at {
            self.times[sequence as usize].acked = at;
        }
    }

    pub fn refuse(&mut self, sequence: u32) {
        self.appends[sequence as usize].is_refused = true;
    }
}

impl History {
    pub fn new(file: FileId) -> Self {
        Self {
            file,
            writers: Vec::new(),
            framing: Framing::default(),
            further_acks: BTreeMap::new(),
            concurrent_leases: BTreeMap::new(),
            unlisted_chunks: BTreeMap::new(),
        }
    }

    /// Records one of the file's concurrent leases. Repeating one is harmless. Any lease that isn't recorded is taken
    /// to be exclusive, which is the strictest.
    pub fn add_concurrent_lease(&mut self, lease: &ConcurrentLease, chunk_size: ChunkSize) {
        let offsets = chunk_size.start_of(lease.chunks.start)..chunk_size.start_of(lease.chunks.end);
        self.concurrent_leases
            .entry((offsets.start, lease.version))
            .or_insert_with(|| (offsets, lease.clone()));
    }

    /// Records that a chunk was trimmed before it was listed. Unless a recorded lease covers it, nothing says which
    /// concurrent leases its own overlapped, so its order is judged only within itself and against exclusive leases.
    pub fn add_unlisted_chunk(&mut self, offsets: Range<Offset>) {
        self.unlisted_chunks.insert(offsets.start, offsets.end);
    }

    /// Returns the writer's index, for [`AppendId::writer`].
    pub fn add_writer(&mut self, writer: WriterHistory) -> u32 {
        self.writers.push(writer);
        self.writers.len() as u32 - 1
    }

    #[inline]
    pub fn send(&mut self, writer: u32, bytes: u32, at: Time) -> AppendId {
        AppendId { writer, sequence: self.writers[writer as usize].send(bytes, Some(at)) }
    }

    /// An append may be acknowledged many times, at one offset or several. The first time for each offset counts.
    #[inline]
    pub fn acknowledge(&mut self, id: AppendId, offset: Offset, at: Time) {
        match self.append(id).acked_offset() {
            None => self.writers[id.writer as usize].acknowledge(id.sequence, offset, Some(at)),
            Some(first) if first == offset => {}
            Some(_) => _ = self.further_acks.entry((offset, id)).or_insert(at),
        }
    }

    pub fn refuse(&mut self, id: AppendId) {
        self.writers[id.writer as usize].refuse(id.sequence);
    }

    /// When an append was first acknowledged, if it was, and has times.
    #[inline]
    pub fn first_acked_at(&self, id: AppendId) -> Option<Time> {
        self.append(id).acked_offset().and(self.times(id)).map(|times| times.acked)
    }

    #[inline]
    pub fn sent_at(&self, id: AppendId) -> Time {
        self.times(id).map_or(Time::NEG_INFINITY, |times| times.sent)
    }

    /// Whether no record that was sent is shorter than this.
    pub fn all_have_at_least(&self, bytes: u32) -> bool {
        self.writers
            .iter()
            .flat_map(|writer| &writer.appends)
            .all(|append| !(1..bytes).contains(&append.bytes))
    }

    /// The lowest offset at which the frame of a record with this much payload can end.
    #[inline]
    pub(crate) fn frame_end(&self, offset: Offset, payload_bytes: u32) -> Offset {
        let stored_bytes = match self.framing {
            Framing::Plain => payload_bytes,
            Framing::Packed { compressible_bytes } => payload_bytes.saturating_sub(compressible_bytes).max(1),
        };
        offset + (HEADER_BYTES as u64 + u64::from(stored_bytes))
    }

    /// Whether `later` is where a pack that has `earlier` would put it: an offset further for each append between them.
    #[inline]
    pub(crate) fn may_share_a_pack(&self, earlier: Ack, later: Ack) -> bool {
        let is_candidate = (self.framing != Framing::Plain || self.writers[earlier.id.writer as usize].packs)
            && earlier.id.writer == later.id.writer
            && earlier.id.sequence < later.id.sequence
            && later.offset <= earlier.offset + u64::from(later.id.sequence - earlier.id.sequence);
        is_candidate && {
            let appends = &self.writers[earlier.id.writer as usize].appends;
            let between = &appends[earlier.id.sequence as usize..later.id.sequence as usize];
            // A sequence that was skipped has no bytes, and takes no offset.
            earlier.offset + between.iter().filter(|append| append.bytes > 0).count() as u64 == later.offset
        }
    }

    pub(crate) fn has_times(&self) -> bool {
        self.writers.iter().any(|writer| !writer.times.is_empty())
    }

    #[inline]
    fn times(&self, id: AppendId) -> Option<&AppendTimes> {
        self.writers[id.writer as usize].times.get(id.sequence as usize)
    }

    #[inline]
    pub(crate) fn append(&self, id: AppendId) -> &Append {
        &self.writers[id.writer as usize].appends[id.sequence as usize]
    }

    /// `None` if there was no such append. A delivery can name any.
    #[inline]
    pub(crate) fn find(&self, id: AppendId) -> Option<&Append> {
        self.writers.get(id.writer as usize)?.appends.get(id.sequence as usize)
    }

    #[inline]
    pub(crate) fn describe(&self, id: AppendId) -> impl Display {
        fmt::from_fn(move |f| {
            write!(f, "record {} of writer {}", id.sequence, self.writers[id.writer as usize].id)
        })
    }
}

impl Read {
    /// A read of a whole file, after every append to it.
    pub const FINAL: Self = Self {
        name: "final read",
        from: ReadStart::Offset(Offset(0)),
        to: None,
        began: Time::INFINITY,
        shows_duplicates: false,
        in_offset_order: false,
    };
}
