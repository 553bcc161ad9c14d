//! Reading coded chunks (S24). The holder of any piece answers for the whole chunk, with the help of the other holders.
//!
//! [`gather`] fetches pieces and decodes around those that fail, [`read`] answers reads with it, and [`verify`] checks all of
//! a chunk's pieces. Making a piece is a kind of copy, and is in [`repair`](crate::repair).

pub mod gather;
pub mod read;
pub mod state;
pub mod verify;

use std::sync::Arc;

use protocol::messages::coding::{FetchFooter, FetchPiece};
use protocol::messages::data::MAX_READ_BYTES;
use rpc::Router;

use crate::server::Server;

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
