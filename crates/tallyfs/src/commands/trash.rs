use anyhow::Result;
use client::TrashEntry;
use protocol::FilePath;
use serde_json::{Value, json};

use crate::consent::Consent;
use crate::output::say;
use crate::units::show_time;
use crate::{Global, output};

const NAMES_SHOWN: usize = 5;

/// See what has been removed, or give it up to free its space
#[derive(clap::Subcommand)]
pub enum Trash {
    /// Show what `undelete` can bring back, newest first
    List {
        /// Only what was removed from here or beneath
        #[arg(default_value = "/")]
        path: FilePath,
    },
    /// Free the space of removed files now. They can't be brought back after this
    Empty {
        /// Only what was removed from here or beneath
        #[arg(default_value = "/")]
        path: FilePath,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Trash {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        match self {
            Self::List { path } => list(&client.list_trash(path.as_str()).await?, global.json),
            Self::Empty { path, consent } => {
                let trash = client.list_trash(path.as_str()).await?;
                if trash.is_empty() {
                    say!("Nothing that was removed from {path} is in the trash.");
                    return Ok(());
                }
                let mut names = Vec::from_iter(trash.iter().take(NAMES_SHOWN).map(|it| it.path.as_str()));
                if trash.len() > NAMES_SHOWN {
                    names.push("and more, which `trash list` shows");
                }
                consent.ask(&format!("This gives up for good what was removed as {}.", names.join(", ")))?;
                Ok(client.empty_trash(path.as_str(), &trash).await?)
            }
        }
    }
}

fn list(trash: &[TrashEntry], as_json: bool) -> Result<()> {
    let rows = trash.iter().map(|it| {
        let kind = if it.directory { "directory" } else { "file" };
        [it.path.to_string(), kind.to_owned(), show_time(it.removed), show_time(it.expires)]
    });
    if as_json {
        let to_json = |[path, kind, removed, expires]: [String; 4]| json!({ "path": path, "kind": kind, "removed": removed, "expires": expires });
        return output::json(&Value::from_iter(rows.map(to_json)));
    }
    output::listing(["PATH", "KIND", "REMOVED", "KEPT UNTIL"], rows)
}
