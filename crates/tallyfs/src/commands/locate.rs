use anyhow::Result;
use client::{ChunkState, Location};
use protocol::FilePath;
use serde_json::{Value, json};

use crate::{Global, output};

/// Show a file's chunks, and the servers that hold them
///
/// A wide file has several open chunks, each with its own primary. A coded chunk has a numbered piece on each of nine servers.
#[derive(clap::Args)]
pub struct Locate {
    path: FilePath,
}

impl Locate {
    pub async fn run(self, global: &Global) -> Result<()> {
        let chunks = global.cluster.connect().await?.locate(self.path.as_str()).await?;
        if global.json {
            return output::json(
                &json!({ "path": self.path, "chunks": Value::from_iter(chunks.iter().map(to_json)) }),
            );
        }
        let rows = chunks.iter().map(|chunk| {
            let name = |addr| {
                if chunk.primary() == Some(addr) { format!("{addr} (primary)") } else { addr.to_string() }
            };
            let pieces =
                chunk.piece_holders().into_iter().map(|(number, it)| format!("{} (piece {number})", it.addr));
            let replicas: Vec<_> =
                chunk.replicas().iter().map(|holder| name(&holder.addr)).chain(pieces).collect();
            let (index, version) = (chunk.index().to_string(), chunk.version.to_string());
            [index, version, chunk.length.to_string(), state(chunk).to_owned(), replicas.join(", ")]
        });
        output::listing(["INDEX", "VERSION", "LENGTH", "STATE", "REPLICAS"], rows)
    }
}

fn state(chunk: &Location) -> &'static str {
    match chunk.state {
        _ if chunk.pieces.is_some() => "coded",
        ChunkState::Recorded { provisional: true, .. } => "provisional",
        ChunkState::Recorded { .. } if chunk.version != chunk.handle.lease.version => "sealed",
        ChunkState::Recorded { .. } | ChunkState::Finished => "finished",
        ChunkState::Open { .. } => "open",
        ChunkState::Unsealed => "unsealed",
    }
}

fn to_json(chunk: &Location) -> Value {
    let pieces =
        chunk.piece_holders().into_iter().map(|(number, it)| json!({ "number": number, "server": it.addr }));
    json!({
        "index": chunk.index(),
        "version": chunk.version,
        "length": chunk.length,
        "open": chunk.primary().is_some(),
        "primary": chunk.primary(),
        "replicas": Vec::from_iter(chunk.replicas().iter().map(|holder| &holder.addr)),
        "pieces": Value::from_iter(pieces),
        "state": state(chunk),
        "handle": chunk.handle.to_string(),
    })
}
