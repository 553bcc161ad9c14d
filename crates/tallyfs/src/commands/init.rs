use std::time::Duration;

use anyhow::Result;
use coordinator::{InitError, Settings};
use protocol::ChunkSize;
use rpc::CallError;
use serde_json::json;

use crate::exit::Exit;
use crate::output::{self, say};
use crate::{Global, units};

/// Form a new cluster from running, blank coordinators: all of those named in --cluster
#[derive(clap::Args)]
pub struct Init {
    /// Fixed for the life of the cluster [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::chunk_size)]
    chunk_size: Option<ChunkSize>,
    /// How long a server may be missing before its chunks are copied elsewhere [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    repair_delay: Option<Duration>,
    /// Don't mind if they already form a cluster
    #[arg(long)]
    if_needed: bool,
}

impl Init {
    pub async fn run(self, global: &Global) -> Result<()> {
        let usual = Settings::default();
        let settings = Settings {
            chunk_size: self.chunk_size.unwrap_or(usual.chunk_size),
            repair_delay: self.repair_delay.unwrap_or(usual.repair_delay),
            ..usual
        };
        let members = global.cluster.addrs();
        let cluster = match coordinator::init(&members, settings).await {
            Ok(cluster) => cluster,
            Err(InitError::AlreadyInitialised(_)) if self.if_needed => return Ok(()),
            Err(error) => return Err(exit_for(&error).because(error.to_string())),
        };
        say!("Formed cluster {cluster}. It takes appends once three chunkservers have joined.");
        if global.json {
            output::json(&json!({ "cluster": cluster.to_string(), "members": members }))
        } else {
            Ok(())
        }
    }
}

fn exit_for(error: &InitError) -> Exit {
    match error {
        InitError::Call(CallError::Unreachable { .. } | CallError::Lost { .. }) => Exit::Unreachable,
        InitError::Unfinished(_) => Exit::Unhealthy,
        _ => Exit::Failed,
    }
}
