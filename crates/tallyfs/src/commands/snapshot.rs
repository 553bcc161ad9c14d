use anyhow::Result;
use client::{Client, SnapshotInfo};
use protocol::FilePath;
use serde_json::{Value, json};

use super::stat;
use crate::consent::Consent;
use crate::output::say;
use crate::units::{show_bytes, show_count, show_time};
use crate::{Global, output};

/// Keep files as they are now, to read later with --snapshot
#[derive(clap::Subcommand)]
pub enum Snapshot {
    /// Take a snapshot of a file, or of all the files beneath a directory
    ///
    /// It has every record that was acknowledged before the command began. Nothing is copied, and appends go on. It outlasts
    /// trims, retention and `rm`, and so keeps their space in use until it is removed.
    Create { path: FilePath, name: String },
    /// Show the snapshots, and the space that each holds back from trims and removals
    List {
        /// Only the snapshots of this path, or of anything beneath it
        #[arg(default_value = "/")]
        path: FilePath,
    },
    /// Show the files that a snapshot has at PATH or beneath it
    Show { path: FilePath, name: String },
    /// Remove a snapshot. The records that only it kept are deleted for good
    Rm {
        /// The path that it was taken of
        path: FilePath,
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Snapshot {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        match self {
            Self::Create { path, name } => {
                let snapshot = client.create_snapshot(path.as_str(), &name).await?;
                if global.json {
                    return output::json(&to_json(&snapshot));
                }
                say!("Took snapshot {name} of {path}.");
                Ok(())
            }
            Self::List { path } => list(&client.list_snapshots(path.as_str()).await?, global.json),
            Self::Show { path, name } => show(&client, &path, &name, global.json).await,
            Self::Rm { path, name, consent } => {
                let snapshot = client.find_snapshot(path.as_str(), &name).await?;
                if snapshot.held_bytes > 0 {
                    let held = show_bytes(snapshot.held_bytes);
                    consent.ask(&format!(
                        "This deletes for good up to {held} of records that only snapshots still have."
                    ))?;
                }
                Ok(client.remove_snapshot_exactly(&snapshot).await?)
            }
        }
    }
}

fn list(snapshots: &[SnapshotInfo], as_json: bool) -> Result<()> {
    if as_json {
        return output::json(&Value::from_iter(snapshots.iter().map(to_json)));
    }
    let rows = snapshots.iter().map(|it| {
        let [files, records] = [it.files, it.records].map(show_count);
        let [stored, held] = [it.stored_bytes, it.held_bytes].map(show_bytes);
        [it.path.to_string(), it.name.clone(), show_time(it.created), files, records, stored, held]
    });
    output::listing(["PATH", "NAME", "CREATED", "FILES", "RECORDS", "STORED", "HELD BACK"], rows)
}

async fn show(client: &Client, path: &FilePath, name: &str, as_json: bool) -> Result<()> {
    let files = client.list_snapshot_files(path.as_str(), name).await?;
    if as_json {
        return output::json(&Value::from_iter(files.iter().map(|(path, entry)| stat::to_json(path, entry))));
    }
    let rows = files.iter().filter_map(|(path, entry)| {
        let file = entry.file.as_ref()?;
        Some([path.to_string(), show_count(file.records), show_bytes(file.payload_bytes)])
    });
    output::listing(["PATH", "RECORDS", "SIZE"], rows)
}

fn to_json(it: &SnapshotInfo) -> Value {
    json!({
        "path": it.path, "name": it.name, "created": show_time(it.created), "files": it.files, "records": it.records,
        "stored_bytes": it.stored_bytes, "held_bytes": it.held_bytes,
    })
}
