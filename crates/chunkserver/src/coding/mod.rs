//! Reading coded chunks (S24). The holder of any piece answers for the whole chunk, with the help of the other holders.
//!
//! [`gather`] fetches pieces and decodes around those that fail, [`read`] answers reads with it, and [`verify`] checks all of
//! a chunk's pieces. Making a piece is a kind of copy, and is in [`repair`](crate::repair).

pub mod gather;
pub mod read;
pub mod verify;

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::coding::{FetchFooter, FetchPiece};
use protocol::messages::data::MAX_READ_BYTES;
use protocol::stats::CodingStats;
use rpc::{Identity, Pool, Router};
use tokio::sync::Semaphore;

use crate::server::Server;

/// Each decoding for a reader takes up to 9 MiB of cells, and six other disks' time.
const DECODINGS_AT_ONCE: usize = 8;

pub(crate) struct CodingState {
    /// Readers' fetches have connections of their own, so that none waits behind a copy, and no batch behind them.
    holders: Pool,
    locations: read::Locations,
    latencies: Mutex<gather::Latencies>,
    decoding_permits: Semaphore,
    pub stats: Mutex<CodingStats>,
}

impl CodingState {
    pub fn new(identity: Identity) -> Self {
        Self {
            holders: Pool::new(identity),
            locations: read::Locations::default(),
            latencies: Mutex::default(),
            decoding_permits: Semaphore::new(DECODINGS_AT_ONCE),
            stats: Mutex::default(),
        }
    }
}

pub(crate) fn add_routes(router: &mut Router, server: &Arc<Server>) {
    router
        .transfer(server, async |server: Arc<Server>, request: FetchPiece, _| {
            let FetchPiece { disk, piece, position, length, purpose, .. } = request;
            let range = position..position.saturating_add(length.min(MAX_READ_BYTES));
            Ok(((), server.disk(disk)?.pieces().read(piece, range, purpose).await?))
        })
        .call(server, async |server: Arc<Server>, request: FetchFooter| {
            Ok(server.disk(request.disk)?.pieces().footer(request.piece).await?)
        });
}
