use anyhow::Result;
use client::Client;
use protocol::FilePath;
use protocol::messages::namespace::Entry;

use super::stat;
use crate::units::{show_bytes, show_count, show_time};
use crate::{Global, output};

/// List a directory
#[derive(clap::Args)]
pub struct Ls {
    #[arg(default_value = "/")]
    path: FilePath,
    /// Show records, sizes, widths and times too
    #[arg(short, long)]
    long: bool,
    /// List everything below it, by full path
    #[arg(short = 'R', short_alias = 'r', long)]
    recursive: bool,
}

impl Ls {
    pub async fn run(self, global: &Global) -> Result<()> {
        let entries = self.entries(&global.cluster.connect().await?).await?;
        if global.json {
            return output::json(&Vec::from_iter(
                entries.iter().map(|(path, entry)| stat::to_json(path, entry)),
            ));
        }
        let rows = entries.iter().map(|(path, entry)| {
            let name = if self.recursive { path.as_str() } else { &entry.name };
            let created = show_time(entry.created);
            match &entry.file {
                Some(file) => {
                    let width = file.width.to_string();
                    let [records, size] = [show_count(file.records), show_bytes(file.payload_bytes)]
                        .map(|known| super::stat::show_total(*file.awaits_seal, known));
                    [records, size, width, created, name.into()]
                }
                None => {
                    let [records, size] = entry.usage.map_or(["-", "-"].map(String::from), |usage| {
                        [show_count(usage.size.records), show_bytes(usage.size.payload_bytes)]
                            .map(|known| super::stat::show_total(*usage.awaits_seal, known))
                    });
                    [records, size, "-".into(), created, format!("{name}/")]
                }
            }
        });
        if self.long {
            output::listing(["RECORDS", "SIZE", "WIDTH", "CREATED", "NAME"], rows)
        } else {
            output::table(rows.map(|[.., name]| [name]))
        }
    }

    async fn entries(&self, client: &Client) -> Result<Vec<(FilePath, Entry)>> {
        let top = client.stat(self.path.as_str()).await?;
        if top.file.is_some() {
            return Ok(vec![(self.path.clone(), top)]);
        }
        let (mut entries, mut directories) = (Vec::new(), vec![self.path.clone()]);
        while let Some(directory) = directories.pop() {
            for entry in client.list(directory.as_str()).await? {
                let path = directory.join(&entry.name)?;
                if self.recursive && entry.file.is_none() {
                    directories.push(path.clone());
                }
                entries.push((path, entry));
            }
        }
        entries.sort_by(|(one, _), (other, _)| one.names().cmp(other.names()));
        Ok(entries)
    }
}
