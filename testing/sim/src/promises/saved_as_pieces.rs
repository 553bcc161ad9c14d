//! "A cold chunk is stored as nine pieces on nine servers, with the same bytes at the same offsets, and survives the loss of
//! any three."

use std::collections::BTreeSet;

use protocol::coding::{self, Cells, Footer, PIECES, PieceName};
use protocol::{Chunk, ChunkDigest, Coding, Handle, Holder, frame};

use crate::Cluster;

/// Some of one chunk's pieces.
#[derive(Default)]
struct Found {
    name: Option<PieceName>,
    pieces: Cells,
}

impl Found {
    /// Takes a piece's file, unless it is damaged.
    fn add(&mut self, name: PieceName, file: &[u8]) -> bool {
        let footer = file.get(name.footer_range().start as usize..).unwrap_or_default();
        let blocks = name.check_blocks(0..name.layout().piece_bytes(), file);
        let Ok(piece) = Footer::decode(name, footer).and(blocks) else { return false };
        let earlier = self.pieces[name.number.index()].replace(piece.clone());
        require!(earlier.is_none_or(|earlier| earlier == piece), "two sound copies of {name} differ");
        self.name = Some(name);
        true
    }

    fn decode(&self) -> Option<Vec<u8>> {
        let (name, (data, mismatched)) = (self.name?, coding::decode_from_parity(&self.pieces)?);
        require!(mismatched.is_empty(), "the pieces of chunk {} disagree", name.handle);
        Some(name.layout().join(&data))
    }
}

/// A chunk's sound pieces that would outlast a power cut, and how many servers have them.
fn find_durable(cluster: &Cluster, handle: Handle) -> (Found, usize) {
    let (mut found, mut servers) = (Found::default(), BTreeSet::new());
    for server in &cluster.servers {
        for piece in server.stored_pieces_of(handle) {
            if piece.disk.with_durable(&piece.path, |file| found.add(piece.name, file)) == Some(true) {
                servers.insert(server.name());
            }
        }
    }
    (found, servers.len())
}

pub(super) fn decode_durable(cluster: &Cluster, handle: Handle) -> Option<Vec<u8>> {
    find_durable(cluster, handle).0.decode()
}

/// How many servers have a different durable piece of a chunk. The pieces must decode to the acknowledged bytes.
pub(super) fn count_durable(cluster: &Cluster, handle: Handle, acknowledged: &[u8]) -> usize {
    let (found, server_count) = find_durable(cluster, handle);
    require!(
        found.decode().is_none_or(|bytes| bytes.starts_with(acknowledged)),
        "the pieces of chunk {handle} don't decode to what was acknowledged"
    );
    server_count.min(found.pieces.iter().flatten().count())
}

/// Decodes a chunk off its holders' disks, or says why it isn't yet nine sound pieces on nine servers.
pub(super) fn read_pieces(cluster: &Cluster, chunk: &Chunk, coding: &Coding) -> Result<Vec<u8>, String> {
    let servers = BTreeSet::from_iter(chunk.holders.iter().map(|holder| &holder.addr));
    if [servers.len(), chunk.holders.len(), coding.pieces.len()] != [PIECES; 3] {
        return Err("a coded chunk isn't just nine pieces on nine servers".to_owned());
    }
    let mut found = Found::default();
    for (Holder { addr, disk }, &number) in chunk.holders.iter().zip(&coding.pieces) {
        let server = cluster.node(addr).expect("a holder is a server");
        let (dir, volume) =
            server.disk_named(*disk).ok_or_else(|| format!("{addr} lacks the disk of a holder"))?;
        let name = PieceName {
            handle: chunk.handle,
            version: chunk.version,
            chunk_length: coding.chunk_length,
            number,
        };
        let path = store::piece_path(dir, name);
        if cluster.is_out_for_good(server, volume) {
            return Err(format!("the piece on {addr} is counted on, though it is out of use for good"));
        }
        if volume.has_bad_sector(&path)
            || volume.with_durable(&path, |file| found.add(name, file)) != Some(true)
        {
            return Err(format!("the piece on {addr} is damaged, missing or not durable"));
        }
    }
    let (bytes, mut digest) = (found.decode().expect("there are nine"), ChunkDigest::default());
    require!(
        frame::verify_all(&bytes, chunk.handle, &mut digest).is_ok() && digest == chunk.digest,
        "the pieces of chunk {} don't match the table",
        chunk.handle
    );
    runtime::cover("a coded chunk is judged from its disks");
    Ok(bytes)
}
