//! Copying a damaged replica of an unsealed lease as it is (S12).

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use protocol::messages::chunkserver_control::CopyVerbatim;
use protocol::messages::coding::Purpose;
use protocol::messages::replication::Fetch;
use protocol::{Handle, Holder, Refusal};
use rpc::CallError;
use store::{Store, StoreError};

use super::frame_merge::{Choice, FrameMerge, LOOKAHEAD_BYTES};
use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a fetch is made that fails without naming a bad sector.
const FETCH_ATTEMPTS: usize = 3;
/// A source that fails for longer than this is more likely to be hung than to have bad sectors.
const UNREADABLE_BYTES_MAX: u32 = 64 << 10;

pub async fn copy_verbatim(server: Arc<Server>, request: CopyVerbatim) -> Result<u32, Refusal> {
    let CopyVerbatim { log_position, disk, handle, source } = request;
    let store = &server.disk(disk)?;
    let copying = async {
        let _guard = server.repair.chunk_locks.lock(disk, handle).await;
        server.persist_log_position(log_position, store).await?;
        merge(&server, store, &source, handle).await
    };
    store.unless_hung(copying).await
}

/// Gives the disk each frame that is good in its own replica or in the source's. Returns the length of the source's.
async fn merge(server: &Server, store: &Store, source: &Holder, handle: Handle) -> Result<u32, Refusal> {
    let key = server.heartbeat.frame_key().expect("a trusted leader has answered a heartbeat");
    let (mut frames, mut copy) = (FrameMerge::new(handle, key), store.receive_verbatim(handle).await?);
    let (mut ours, mut theirs, mut unwritten) = (Window::default(), Window::default(), Vec::new());
    let (piece_bytes, mut gains_frame, mut may_lose_frame) = (server.config.copy_piece_bytes, false, false);
    loop {
        while ours.wants_more() {
            ours.push(next_own(store, handle, ours.end, piece_bytes).await);
        }
        while theirs.wants_more() {
            theirs.push(next_readable(server, source, handle, theirs.end).await?);
        }
        let Some(choice) = frames.choose(&ours.bytes, &theirs.bytes) else { break };
        let (length, own_length) = match choice {
            Choice::Own(length) | Choice::Neither(length) => (length, length.min(ours.bytes.len())),
            Choice::Source(length) => (length, 0),
        };
        gains_frame |= matches!(choice, Choice::Source(_));
        may_lose_frame |= matches!(choice, Choice::Neither(_)) && ours.has_unreadable_within(length);
        unwritten.extend_from_slice(&ours.bytes[..own_length]);
        unwritten.extend_from_slice(theirs.bytes.get(own_length..length).unwrap_or_default());
        ours.advance(length);
        theirs.advance(length);
        if unwritten.len() >= piece_bytes as usize {
            copy = copy.write(mem::take(&mut unwritten).into()).await?;
        }
    }
    if gains_frame || theirs.end > ours.end {
        // A read that fails may succeed later.
        if may_lose_frame {
            let reason = format!("the disk can't read a frame of chunk {handle} that its source lacks");
            return Err(Refusal::DiskFailed(reason));
        }
        copy.write(unwritten.into()).await?.finish().await?;
    }
    Ok(theirs.end)
}

/// The next bytes of one replica, with zeros for those that can't be read.
#[derive(Default)]
struct Window {
    bytes: BytesMut,
    /// The position that follows `bytes`.
    end: u32,
    has_ended: bool,
    unreadable: Vec<Range<u32>>,
}

impl Window {
    fn wants_more(&self) -> bool {
        !self.has_ended && self.bytes.len() < LOOKAHEAD_BYTES
    }

    fn push(&mut self, (unreadable, piece): (u32, Bytes)) {
        self.unreadable.extend((unreadable > 0).then(|| self.end..self.end + unreadable));
        self.bytes.put_bytes(0, unreadable as usize);
        self.bytes.extend_from_slice(&piece);
        self.end += unreadable + piece.len() as u32;
        self.has_ended = unreadable == 0 && piece.is_empty();
    }

    fn start(&self) -> u32 {
        self.end - self.bytes.len() as u32
    }

    fn has_unreadable_within(&self, length: usize) -> bool {
        self.unreadable.first().is_some_and(|it| it.start < self.start() + length as u32)
    }

    fn advance(&mut self, length: usize) {
        self.bytes.advance(length.min(self.bytes.len()));
        let start = self.start();
        self.unreadable.retain(|it| it.end > start);
    }
}

/// Like [`next_readable`], for this disk's own replica. A read that fails in any way counts as unreadable bytes.
async fn next_own(store: &Store, handle: Handle, position: u32, piece_bytes: u32) -> (u32, Bytes) {
    let length = store.replica(handle).map_or(0, |it| it.length.saturating_sub(position)).min(piece_bytes);
    if length == 0 {
        return (0, Bytes::new());
    }
    match store.salvage(Purpose::UrgentRepair, handle, position, length).await {
        // Its file has been cut.
        Ok(piece) if piece.is_empty() => (0, vec![0; length as usize].into()),
        Ok(piece) => (0, piece),
        Err(StoreError::BadSector { unreadable_bytes }) => (unreadable_bytes, Bytes::new()),
        Err(_) => (length, Bytes::new()),
    }
}

/// How many bytes from `position` on the source can't read, and what follows them, which is nothing where its replica ends.
async fn next_readable(
    server: &Server,
    source: &Holder,
    handle: Handle,
    position: u32,
) -> Result<(u32, Bytes), Refusal> {
    let fetch = async |skipped: u32| fetch(server, source, handle, position + skipped).await;
    let (mut failed_starts, mut skipped) = (Vec::new(), 0);
    let piece = loop {
        match fetch(skipped).await? {
            (0, piece) => break piece,
            (unreadable, _) if skipped.saturating_add(unreadable) <= UNREADABLE_BYTES_MAX => {
                failed_starts.push(skipped);
                skipped += unreadable;
            }
            _ => return Err(Refusal::Unavailable("the source has too many bad sectors in a row".to_owned())),
        }
    };
    // Zeros for an error that has passed would spoil a good frame.
    for start in failed_starts {
        if let (0, earlier) = fetch(start).await? {
            return Ok((start, earlier));
        }
    }
    Ok((skipped, piece))
}

/// How many bytes from `position` on are in a bad sector, or if none are, what the source has there.
async fn fetch(
    server: &Server,
    source: &Holder,
    handle: Handle,
    position: u32,
) -> Result<(u32, Bytes), Refusal> {
    let (disk, length) = (source.disk, server.config.copy_piece_bytes);
    let request = Fetch {
        disk,
        handle,
        position,
        length,
        timeout: FETCH_TIMEOUT,
        is_urgent: true,
        is_conversion: false.into(),
    };
    let mut attempts = 0;
    loop {
        attempts += 1;
        match server.repair.sources.get(&source.addr).transfer(&request, &[], FETCH_TIMEOUT).await {
            Ok((fetched, piece)) => return Ok((fetched.unreadable_bytes, piece)),
            Err(CallError::Refused(Refusal::NoReplica)) if position == 0 => return Ok((0, Bytes::new())),
            Err(CallError::Refused(Refusal::DiskFailed(_))) if attempts < FETCH_ATTEMPTS => {}
            Err(error) => return Err(Refusal::Unavailable(format!("the source gives no more: {error}"))),
        }
    }
}
