//! Reading a replica's bytes, from memory, the log and its file, a turn at a time.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use protocol::Handle;
use protocol::frame::HEADER_BYTES;
use runtime::disk::{File, Mode};

use crate::StoreError;
use crate::disk::{Disk, State};
use crate::scan::reread_log_for;
use crate::span::{self, FailedRead, Place, Span};
use crate::state::{Access, Class, Replica};
use crate::upkeep::shelve;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// Whatever is nearest.
    Cache,
    /// What would be there after a power cut.
    Drive,
}

/// The start of a range, and the error that stopped it short, if one did.
pub struct PartialRead {
    pub pieces: Vec<Bytes>,
    pub error: Option<StoreError>,
    /// How many of the bytes that follow are in the sector that couldn't be read.
    pub unreadable_bytes: usize,
}

impl PartialRead {
    fn failed(error: StoreError) -> Self {
        Self { pieces: Vec::new(), error: Some(error), unreadable_bytes: 0 }
    }

    /// The pieces in a buffer of their own. A slice would keep all of an append's buffer for as long as a reply is unread.
    pub fn joined(&self) -> Bytes {
        match &self.pieces[..] {
            // The cache has no share in it, so it was read from the disk.
            [whole] if whole.is_unique() => whole.clone(),
            pieces => pieces.concat().into(),
        }
    }
}

/// Without an error, it stops short only where the replica does.
pub async fn read(
    disk: &Arc<Disk>,
    handle: Handle,
    positions: Range<u32>,
    class: Class,
    source: Source,
) -> PartialRead {
    read_until(disk, handle, positions, class, source, None).await
}

/// Like [`read`], but it also stops after the first turn that ends past the deadline.
pub async fn read_until(
    disk: &Arc<Disk>,
    handle: Handle,
    positions: Range<u32>,
    class: Class,
    source: Source,
    deadline: Option<runtime::Instant>,
) -> PartialRead {
    let mut spans = loop {
        if let state = disk.state()
            && let Some(replica) = state.replicas.get(handle)
        {
            if !replica.is_paged_out() {
                break replica.spans(positions, source == Source::Cache, &state.log);
            }
        } else {
            return PartialRead::failed(StoreError::NoReplica);
        }
        // Boxed, since it is rare, and every read would carry room for it.
        if let Err(error) = Box::pin(shelve::page_in(disk, handle)).await {
            return PartialRead::failed(error);
        }
    };
    let mut pieces = Vec::new();
    while let Some(next) = spans.front() {
        if let Place::Memory(bytes) = &next.place {
            pieces.push(bytes.clone());
            spans.pop_front();
            continue;
        }
        let (taken, read) = read_one_turn(disk, &mut spans, class, source).await;
        let is_short =
            read.pieces.last().is_none_or(|last| last.len() < taken[read.pieces.len() - 1].length as usize);
        // Pieces from the log are slices of a buffer that has other replicas' bytes between them.
        let is_scattered =
            span::covered_bytes(&taken) > taken.iter().map(|it| it.length as usize).sum::<usize>() / 8 * 9;
        pieces.extend(if is_scattered { vec![read.joined()] } else { read.pieces });
        if read.error.is_some() || is_short || deadline.is_some_and(|it| runtime::now() >= it) {
            return PartialRead { pieces, error: read.error, unreadable_bytes: read.unreadable_bytes };
        }
    }
    PartialRead { pieces, error: None, unreadable_bytes: 0 }
}

/// Reads for a client. Frames that an unreadable part of the log hides are a hole in their replica's file, or lie beyond its
/// end. For those it reads the log again, and fails if that doesn't help (S14).
pub async fn read_unless_hidden(
    disk: &Arc<Disk>,
    handle: Handle,
    positions: Range<u32>,
    class: Class,
) -> Result<Bytes, StoreError> {
    let read_all = async || {
        let read = read(disk, handle, positions.clone(), class, Source::Cache).await;
        read.error.clone().map_or_else(|| Ok(read.joined()), Err)
    };
    let doubtful = {
        let state = disk.state();
        let replica = state.replicas.get(handle).filter(|it| positions.start < it.hidden_end);
        replica.map(|it| it.spans(positions.start..positions.end.min(it.hidden_end), true, &state.log))
    };
    let bytes = read_all().await?;
    let is_hole = |span: &Span| {
        let start = (span.position - positions.start) as usize;
        matches!(span.place, Place::File { .. })
            && bytes.get(start..start + span.length as usize).is_none_or(may_have_a_hole)
    };
    if doubtful.is_none_or(|spans| !spans.is_empty() && !spans.iter().any(is_hole)) {
        return Ok(bytes);
    }
    reread_log_for(disk, handle, positions.start).await?;
    read_all().await
}

/// A hole is at least a frame's header long, but these bytes may have only one end of it.
fn may_have_a_hole(bytes: &[u8]) -> bool {
    bytes.starts_with(&[0])
        || bytes.ends_with(&[0])
        || bytes.split(|byte| *byte != 0).any(|zeros| zeros.len() >= HEADER_BYTES)
}

/// One replica's share of a segment.
pub struct Share {
    pub generation: u64,
    /// Each with its position, in order.
    pub pieces: VecDeque<(u32, Bytes)>,
}

/// Reads the chosen replicas' extents in a segment, in the order that they lie there. Going replica by replica would cost
/// a spinning disk a seek for every extent. A replica that has an unreadable extent is left out, and the error returned.
pub async fn read_shares(
    disk: &Arc<Disk>,
    segment: u32,
    class: Class,
    chooses: impl Fn(&State, &Replica) -> bool,
    note_progress: impl Fn(usize),
) -> (BTreeMap<Handle, Share>, Result<(), StoreError>) {
    read_runs(disk, segment, None, class, chooses, note_progress).await
}

/// Like [`read_shares`]. A caller that knows where its replicas' `runs` begin saves a walk of all those in the segment.
pub async fn read_runs(
    disk: &Arc<Disk>,
    segment: u32,
    runs: Option<&[(Handle, u32)]>,
    class: Class,
    chooses: impl Fn(&State, &Replica) -> bool,
    note_progress: impl Fn(usize),
) -> (BTreeMap<Handle, Share>, Result<(), StoreError>) {
    let (mut spans, mut shares, mut outcome) = (VecDeque::new(), BTreeMap::new(), Ok(()));
    if let state = disk.state()
        && let Some(segment) = state.log.get(segment)
    {
        for (handle, extent) in state.extents_of_runs(segment, runs.unwrap_or(&segment.runs)) {
            let replica = state.replicas.get(handle).expect("it has an extent");
            if shares.contains_key(&handle) || chooses(&state, replica) {
                let place = Place::Log { segment: segment.path.clone(), offset: extent.offset };
                let (position, length, seek_bytes) = (extent.position, extent.length, state.log.seek_bytes);
                spans.push_back(Span { handle, position, length, place, seek_bytes });
                shares
                    .entry(handle)
                    .or_insert(Share { generation: replica.generation, pieces: VecDeque::new() });
            }
        }
    }
    while !spans.is_empty() {
        if class == Class::Drain {
            // After a restart the drain may begin before the seals do, and readers wait for those. It doesn't stop
            // altogether, since a forced drain can begin only when this one has ended.
            let unlocked = disk.until(|state| state.locked.is_empty().then_some(()));
            let _ = runtime::timeout(disk.config.check_interval, unlocked).await;
        }
        let (mut taken, read) = read_one_turn(disk, &mut spans, class, Source::Drive).await;
        taken.split_off(read.pieces.len()).into_iter().rev().for_each(|unread| spans.push_front(unread));
        if let Some(error) = read.error {
            let unreadable = taken.last().expect("the read of some span failed").handle;
            shares.remove(&unreadable);
            spans.retain(|span| span.handle != unreadable);
            outcome = Err(error);
        }
        note_progress(read.pieces.iter().map(Bytes::len).sum());
        for (span, piece) in taken.into_iter().zip(read.pieces) {
            shares.entry(span.handle).and_modify(|share| share.pieces.push_back((span.position, piece)));
        }
    }
    (shares, outcome)
}

/// Takes as many of `spans` as one turn allows, and returns them with a piece for each that it could read.
pub async fn read_one_turn(
    disk: &Arc<Disk>,
    spans: &mut VecDeque<Span>,
    class: Class,
    source: Source,
) -> (Vec<Span>, PartialRead) {
    let mode = if source == Source::Cache { Mode::Read } else { Mode::ReadDirect };
    let first_bytes = spans.front().map_or(0, |first| first.length as usize);
    let bytes_max = disk.state().watchdog.scattered_read_bytes_max.max(first_bytes);
    let is_prefetched = source == Source::Cache && disk.state().is_log_on_flash();
    let scattered_bytes =
        if is_prefetched { disk.config.piece_bytes() as usize } else { disk.config.transfer_bytes };
    let wanted_bytes = span::wanted_bytes(spans, scattered_bytes).min(bytes_max);
    let needs_turn =
        !disk.has_separate_log() || spans.iter().any(|it| matches!(it.place, Place::File { .. }));
    let mut begin = |granted_bytes: usize| {
        let (disk, taken) = (disk.clone(), span::take_for_one_turn(spans, granted_bytes.min(bytes_max)));
        async move {
            let began = runtime::now();
            let read = read_spans(&disk, &taken, mode).await;
            disk.state().watchdog.note_read(span::covered_bytes(&taken), began.elapsed(), &disk.config);
            (taken, read)
        }
    };
    if !needs_turn {
        // The queue is for the disk itself, which this read doesn't touch.
        let reading = begin(wanted_bytes.min(disk.config.piece_bytes() as usize));
        return disk.watch(Access::Read, runtime::on_disk_thread(reading)).await;
    }
    disk.transfer_and_pause(class, Access::Read, wanted_bytes, begin).await
}

async fn read_spans(disk: &Disk, spans: &[Span], mode: Mode) -> PartialRead {
    let mut file = None;
    if let Some(span) = spans.iter().find(|span| matches!(span.place, Place::File { .. })) {
        match open_replica(disk, span.handle, mode).await {
            Ok(opened) => file = Some(opened),
            Err(error) => return PartialRead::failed(error),
        }
    }
    let (pieces, error) = span::read_spans(spans, file.as_deref(), mode).await;
    let Some(FailedRead { error, unreadable_bytes }) = error else {
        return PartialRead { pieces, error: None, unreadable_bytes: 0 };
    };
    let span = &spans[pieces.len() - 1];
    if let Place::Log { segment, .. } = &span.place {
        disk.state().log.note_read_error(segment);
    }
    PartialRead { error: Some(disk.read_failed(span.handle, &error)), pieces, unreadable_bytes }
}

/// A read takes no lock, so the file's name may change under it. It then tries the name that the file is being given.
pub async fn open_replica(disk: &Disk, handle: Handle, mode: Mode) -> Result<Arc<dyn File>, StoreError> {
    let mut tried = Vec::new();
    loop {
        let names = {
            let state = disk.state();
            let replica = state.replicas.get(handle).filter(|it| tried.is_empty() || !it.is_being_removed);
            replica.map(|replica| [Some(replica.name), replica.next_name])
        };
        let untried =
            names.ok_or(StoreError::NoReplica)?.into_iter().flatten().find(|it| !tried.contains(it));
        let Some(name) = untried else {
            return Err(disk.read_failed(handle, &io::ErrorKind::NotFound.into()));
        };
        match span::open_for_reading(&name.path(&disk.dir), mode).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                runtime::cover("a read raced with a rename");
                tried.push(name);
            }
            opened => return opened.map_err(|error| disk.read_failed(handle, &error)),
        }
    }
}
