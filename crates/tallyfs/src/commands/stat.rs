use anyhow::Result;
use protocol::FilePath;
use protocol::messages::namespace::{Entry, FileInfo};
use serde_json::{Value, json};

use crate::units::{show_bytes, show_count, show_time};
use crate::{Global, output};

/// Describe a file or directory
///
/// A file's counts include duplicates, and while it is open for appends they can be a moment behind. Its width is how many
/// leases it has now. A wide file has no one end, and its JSON has `"end": null`. While a failed lease waits for its seal, nobody
/// knows the totals, and each has a `+` after it.
#[derive(clap::Args)]
pub struct Stat {
    path: FilePath,
}

impl Stat {
    pub async fn run(self, global: &Global) -> Result<()> {
        let entry = global.cluster.connect().await?.stat(self.path.as_str()).await?;
        if global.json {
            return output::json(&to_json(&self.path, &entry));
        }
        let mut info = vec![
            ("path", self.path.to_string()),
            ("type", kind(&entry).into()),
            ("created", show_time(entry.created)),
        ];
        if let Some(file) = entry.file {
            info.extend([
                ("id", file.id.to_string()),
                ("records", show_total(*file.awaits_seal, show_count(file.records))),
                ("size", show_total(*file.awaits_seal, show_bytes(file.payload_bytes))),
                ("stored", show_total(*file.awaits_seal, show_bytes(file.stored_bytes()))),
                ("chunks", show_total(*file.awaits_seal, show_count(file.chunks))),
                ("offsets", show_offsets(&file)),
                ("numbers", show_numbers(&file)),
                ("open", if file.width > 0 { "yes" } else { "no" }.into()),
                ("width", file.width.to_string()),
            ]);
        } else if let Some(usage) = *entry.usage {
            info.extend([
                ("files", show_count(usage.size.files)),
                ("records", show_total(*usage.awaits_seal, show_count(usage.size.records))),
                ("size", show_total(*usage.awaits_seal, show_bytes(usage.size.payload_bytes))),
                ("stored", show_total(*usage.awaits_seal, show_bytes(usage.size.stored_bytes))),
            ]);
        }
        if *entry.is_compacted {
            let words = "compact; every record is kept, so no space is freed, and restoring from it takes longer as it grows";
            info.push(("cleanup", words.to_owned()));
        }
        output::info(info)
    }
}

pub fn show_total(awaits_seal: bool, known: String) -> String {
    if awaits_seal { format!("{known}+") } else { known }
}

fn show_offsets(file @ FileInfo { start, end, .. }: &FileInfo) -> String {
    match end {
        Some(end) => format!("{start} to {}", show_total(*file.awaits_seal, end.to_string())),
        None => format!("from {start}; the file is wide at its end, so resume from a cursor"),
    }
}

fn show_numbers(file: &FileInfo) -> String {
    match *file.numbers {
        Some(numbers) => format!("first {}, next {}", numbers.first, numbers.next),
        None => "none yet; records are numbered after `tallyfs upgrade finalize`".to_owned(),
    }
}

pub fn kind(entry: &Entry) -> &'static str {
    if entry.file.is_some() { "file" } else { "directory" }
}

pub fn to_json(path: &FilePath, entry: &Entry) -> Value {
    let mut described = match &entry.file {
        None => json!({
            "beneath": entry.usage.map(|usage| usage.size),
            "awaits_seal": entry.usage.is_some_and(|usage| *usage.awaits_seal),
        }),
        Some(file) => json!({
            "id": file.id, "records": file.records, "bytes": file.payload_bytes, "chunks": file.chunks,
            "payload_bytes": file.payload_bytes, "stored_bytes": file.stored_bytes(),
            "start": file.start, "end": file.end, "open": file.width > 0, "width": file.width,
            "first_number": file.numbers.map(|it| it.first), "next_number": file.numbers.map(|it| it.next),
            "awaits_seal": *file.awaits_seal,
        }),
    };
    described["path"] = json!(path);
    described["name"] = json!(entry.name);
    described["type"] = json!(kind(entry));
    described["compacted"] = json!(*entry.is_compacted);
    described["created"] = json!(show_time(entry.created));
    described
}
