//! Answering a read of a chunk of which this server has only a piece.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use protocol::coding::{DATA_PIECES, PieceName, Slice};
use protocol::level::Added;
use protocol::messages::coding::{LocatePieces, LocatedPieces, Purpose};
use protocol::messages::data::{MAX_READ_BYTES, Read};
use protocol::{Handle, Refusal, Version};
use store::{Store, StoreError};

use super::gather::{PieceSet, Shortfall};
use crate::config::COORDINATOR_TIMEOUT;
use crate::server::Server;

/// The leader is asked again about a chunk after this long, or as soon as its last answer has failed.
const LOCATION_LIFETIME: Duration = Duration::from_secs(10);
const LOCATIONS_MAX: usize = 1024;

impl Server {
    pub async fn read(self: Arc<Self>, request: Read) -> Result<((), Bytes), Refusal> {
        let Read { disk, handle, version, position, length } = request;
        if length > MAX_READ_BYTES {
            return Err(Refusal::Invalid(format!("a read may ask for {MAX_READ_BYTES} bytes at most")));
        }
        Ok(((), read_chunk(&self, &self.disk(disk)?, (handle, version), position, length).await?))
    }
}

/// Reads a range of a chunk at exactly `version` (S14), whether the disk has a replica of it or a piece.
pub async fn read_chunk(
    server: &Server,
    store: &Store,
    (handle, version): (Handle, Version),
    position: u32,
    length: u32,
) -> Result<Bytes, Refusal> {
    match store.read(handle, version, position, length).await {
        Err(StoreError::NoReplica) => {}
        read => return Ok(read?),
    }
    let own = store.pieces().of(handle).into_iter().find(|piece| piece.version == version);
    let positions = position..position.saturating_add(length);
    // Boxed, so that the reads of replicas don't carry its state.
    Box::pin(read_coded(server, store, own.ok_or(Refusal::NoReplica)?, positions, Purpose::Client)).await
}

/// It gives no bytes that have failed a checksum, since a reader takes a frame that every holder gives damaged for gone (S16).
pub async fn read_coded(
    server: &Server,
    store: &Store,
    own: PieceName,
    positions: Range<u32>,
    purpose: Purpose,
) -> Result<Bytes, Refusal> {
    let read = |slice: Slice| async move {
        if slice.number == own.number
            && let Ok(bytes) = store.pieces().read(own, slice.in_piece.clone(), purpose).await
        {
            return Ok(bytes);
        }
        read_from_holders(server, own, slice, purpose).await
    };
    let parts = try_join_all(Vec::from_iter(own.layout().slices(positions).map(read))).await?;
    Ok(if let [whole] = &parts[..] { whole.clone() } else { parts.concat().into() })
}

async fn read_from_holders(
    server: &Server,
    own: PieceName,
    slice: Slice,
    purpose: Purpose,
) -> Result<Bytes, Refusal> {
    let blocks = own.layout().blocks_around(&slice.in_piece);
    let mut located = locate(server, own.handle, LOCATION_LIFETIME).await?;
    loop {
        if located.chunk.piece(own.number) != own {
            return Err(Refusal::NoReplica);
        }
        let pieces = PieceSet { server, chunk: located.chunk, sources: &located.holders, purpose };
        let shortfall = match pieces.gather(&[slice.number], blocks.clone()).await {
            Ok(gathered) => {
                let start = (slice.in_piece.start - blocks.start) as usize;
                return Ok(gathered[0].slice(start..start + slice.in_piece.len()));
            }
            Err(shortfall) => shortfall,
        };
        let latest = locate(server, own.handle, Duration::ZERO).await?;
        if latest.holders.iter().all(|holder| located.holders.contains(holder)) {
            runtime::cover("a read is refused for want of six pieces");
            server.coding.stats.lock().refused_reads_total += 1;
            return Err(too_few(&shortfall, purpose));
        }
        located = latest;
    }
}

/// While there is no leader, an answer older than `age_max` will do.
pub async fn locate(
    server: &Server,
    handle: Handle,
    age_max: Duration,
) -> Result<Arc<LocatedPieces>, Refusal> {
    let cache = &server.coding.locations.0;
    let known = match cache.lock().get(&handle).cloned() {
        Some((at, located)) if at.elapsed() < age_max => return Ok(located),
        known => known.map(|(_, located)| located),
    };
    let located = match server.coordinators.call(&LocatePieces(Added, handle), COORDINATOR_TIMEOUT).await {
        Ok(located) => Arc::new(located.ok_or(Refusal::NoReplica)?),
        Err(error) => known.ok_or_else(|| {
            Refusal::Unavailable(format!("can't learn where the chunk's other pieces are: {error}"))
        })?,
    };
    let mut cache = cache.lock();
    if cache.len() >= LOCATIONS_MAX {
        cache.clear();
    }
    cache.insert(handle, (runtime::now(), located.clone()));
    Ok(located)
}

/// A copy takes `Unavailable` for a busy disk, and keeps its place in repair while it waits. That is worth it only if the
/// late holders could make up the six.
fn too_few(Shortfall { readable, faults }: &Shortfall, purpose: Purpose) -> Refusal {
    let reason = format!("only {readable} of its 9 pieces can be read, and it takes 6");
    let may_suffice = readable + faults.iter().filter(|fault| fault.is_late).count() >= DATA_PIECES;
    if may_suffice || purpose == Purpose::Client {
        Refusal::Unavailable(reason)
    } else {
        Refusal::DiskFailed(reason)
    }
}
