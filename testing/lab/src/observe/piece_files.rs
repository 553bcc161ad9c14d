//! The pieces of coded chunks, as the servers' directories hold them.

use std::path::{Path, PathBuf};

use protocol::coding::{self, Cells, PieceName};
use protocol::{Addr, Chunk};

use crate::rig::{NodeId, Rig};

pub fn list(dir: &Path) -> Vec<(PieceName, PathBuf)> {
    let paths =
        std::fs::read_dir(dir.join(store::PIECES)).into_iter().flatten().flatten().map(|it| it.path());
    let mut pieces = Vec::from_iter(paths.filter_map(|path| Some((store::piece_at(&path)?, path))));
    pieces.sort();
    pieces
}

/// The piece of a chunk that the table lists on a server.
pub fn listed_on(chunk: &Chunk, addr: &Addr) -> Option<PieceName> {
    let mut listed = chunk.holders.iter().zip(&chunk.coding.as_ref()?.pieces);
    let (_, &number) = listed.find(|(holder, _)| holder.addr == *addr)?;
    Some(PieceName {
        handle: chunk.handle,
        version: chunk.version,
        chunk_length: chunk.digest.length,
        number,
    })
}

/// The servers whose listed pieces are sound, and the bytes that those decode to. There are no bytes if the pieces are too
/// few, or disagree.
pub fn decode(rig: &Rig, chunk: &Chunk) -> (Vec<NodeId>, Vec<u8>) {
    let (mut pieces, layout) = (Cells::default(), coding::Layout::of(chunk.digest.length));
    let mut read = |server: &NodeId| {
        let node = &rig.nodes[*server];
        let name = listed_on(chunk, node.addr.as_ref()?)?;
        let file = std::fs::read(store::piece_path(&node.dir, name)).ok()?;
        pieces[name.number.index()] = Some(name.check_blocks(0..layout.piece_bytes(), &file).ok()?);
        Some(())
    };
    let servers = rig.servers.clone().filter(|server| read(server).is_some()).collect();
    let agreed = coding::decode_from_parity(&pieces).filter(|(_, mismatched)| mismatched.is_empty());
    (servers, agreed.map(|(data, _)| layout.join(&data)).unwrap_or_default())
}
