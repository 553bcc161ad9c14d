//! Requests about erasure coding: an operator's rules, and a chunkserver's question of where a chunk's pieces are.

use std::sync::Arc;

use protocol::messages::changes::Once;
use protocol::messages::coding::{CodingInfo, GetCoding, LocatePieces, LocatedPieces, SetCoding};
use protocol::{Refusal, TokenId};

use super::Leader;
use crate::catalog::{Command, Housekeeping};

impl Leader {
    pub async fn set_coding(
        self: Arc<Self>,
        request: Once<SetCoding>,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        let command = |change| Command::Housekeeping(Housekeeping::SetCoding(change));
        self.set_once(request, token, command).await.map(drop)
    }

    pub async fn get_coding(self: Arc<Self>, request: GetCoding) -> Result<CodingInfo, Refusal> {
        let now = self.clock.uptime();
        let info = self.query(move |catalog| catalog.coding_info(&request.path, now)).await??;
        Ok(CodingInfo { obstacle: self.repair.coding_obstacle(&self).map(str::to_owned), ..info })
    }

    /// An old answer does no harm, since every block of a piece names its chunk and version.
    pub async fn locate_pieces(
        self: Arc<Self>,
        LocatePieces(_, handle): LocatePieces,
    ) -> Result<Option<LocatedPieces>, Refusal> {
        Ok(self.read(|catalog| {
            let registry = self.registry.read();
            let listed = catalog.locate_pieces(handle, |disk| registry.read_order(disk));
            listed.or_else(|| self.repair.strays.lock().locate_pieces(catalog, handle))
        }))
    }
}
