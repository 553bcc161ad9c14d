//! Asking before something that can't be taken back.

use std::io::{self, IsTerminal};

use anyhow::Result;
use client::Client;
use protocol::messages::housekeeping::{DropPreview, PreviewDrop, Retention};
use protocol::{FileId, FilePath};

use crate::exit::Exit;
use crate::output::say;
use crate::units::{show_bytes, show_count};

#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Consent {
    /// Don't ask before anything is given up for good. Needed when stdin isn't a terminal
    #[arg(short, long)]
    yes: bool,
}

impl Consent {
    /// Gives the warning, and fails unless `--yes` was given or a person at a terminal agrees.
    pub fn ask(self, warning: &str) -> Result<()> {
        if self.yes {
            say!("{warning}");
            return Ok(());
        }
        if !io::stdin().is_terminal() {
            return Err(Exit::Usage.because(format!("{warning} Give --yes to go ahead.")));
        }
        say!("{warning}\nGo ahead? [y/N]");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(Exit::Failed.because("nothing was changed")),
        }
    }

    /// For a rename or an undelete, which asks if retention would drop records now, or sooner than it would have.
    /// It returns the id of what was examined, which the change must name.
    pub async fn ask_to_move(self, client: &Client, change: &PreviewDrop, to: &FilePath) -> Result<FileId> {
        let preview = client.call(change).await?;
        if preview.may_drop() {
            let rule = match preview.retention {
                Some(retention) => format!("{to} would keep {}.", show_retention(retention)),
                None => format!("The retention rules at and beneath {to} would apply again."),
            };
            self.ask(&format!("{rule} {}", show_drop(&preview)))?;
        } else if let Some(retention) = preview.retention.filter(|_| preview.needs_consent()) {
            let less = match change {
                PreviewDrop::Undelete { .. } => "before it was removed. --to can put it under another rule",
                _ => "it keeps now",
            };
            self.ask(&format!(
                "{to} would keep only {}, which may be less than {less}.",
                show_retention(retention)
            ))?;
        }
        Ok(preview.node)
    }
}

pub fn show_drop(preview: &DropPreview) -> String {
    let mut sentences = show_immediate_drop(preview);
    let rule_bytes = preview.retention.and_then(|rule| rule.bytes).filter(|bytes| *bytes > 0);
    if rule_bytes.is_some_and(|bytes| preview.kept_bytes > bytes) {
        sentences +=
            " These sizes are as appended, but the size to keep counts each file's compressed bytes.";
    }
    if preview.later_records > 0 {
        let records = show_count(preview.later_records);
        sentences +=
            &format!(" Another {records} records go within two minutes or so, when the open leases end.");
    }
    if preview.uncounted_files > 0 {
        let files = show_count(preview.uncounted_files);
        sentences +=
            &format!(" More may go, since the latest appends to {files} of the files couldn't be counted.");
    }
    sentences
}

fn show_immediate_drop(preview: &DropPreview) -> String {
    let DropPreview { files, records, payload_bytes, kept_bytes, unsealed_leases, is_partial, .. } = *preview;
    let left = if is_partial { String::new() } else { format!(" {} would be left.", show_bytes(kept_bytes)) };
    if files == 0 && preview.uncounted_files > 0 {
        return "Nothing that has been counted goes now.".to_owned();
    }
    if files == 0 {
        return format!("That drops nothing now.{left}");
    }
    let at_least = if is_partial || preview.uncounted_files > 0 { "at least " } else { "" };
    let files = if files == 1 { "1 file".to_owned() } else { format!("{} files", show_count(files)) };
    let unsealed =
        if unsealed_leases > 0 { ", and whatever was appended under an unsealed lease" } else { "" };
    let (records, size) = (show_count(records), show_bytes(payload_bytes));
    format!(
        "That drops {at_least}{records} records ({size}) of {files} now{unsealed}. They don't go to the trash.{left}"
    )
}

pub fn show_retention(Retention { age, bytes, .. }: Retention) -> String {
    match (age.map(humantime::format_duration), bytes.map(show_bytes)) {
        (None, None) => "everything".to_owned(),
        (Some(age), None) => format!("the last {age}"),
        (None, Some(size)) => format!("the newest {size}"),
        (Some(age), Some(size)) => format!("the last {age} or the newest {size}, whichever is less"),
    }
}
