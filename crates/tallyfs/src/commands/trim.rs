use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use client::{Config, Stop};
use protocol::level::{Added, Feature};
use protocol::messages::housekeeping::{self, Keep, PreviewDrop, Retention};
use protocol::messages::upgrade::GetLevel;
use protocol::{FilePath, Nonce, Offset};
use serde_json::json;

use crate::bounds::{Seek, advise};
use crate::consent::{Consent, show_drop, show_retention};
use crate::cursor_file::CursorFile;
use crate::output::{self, show};
use crate::{Global, units};

/// Drop a file's oldest chunks for good. The records that stay keep their offsets
///
/// Only whole chunks go, and never one that is being appended to or any after it. So up to a chunk more is kept than was
/// asked for, and of a wide file or after a failover a few minutes of its appends more. It says what
/// would go and what would be left, and asks first.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keep").required(true).multiple(true))]
pub struct Trim {
    path: FilePath,
    /// Drop what lies before this offset
    #[arg(long, alias = "to", value_name = "OFFSET", value_parser = units::offset, group = "keep")]
    #[arg(group = "offsets", conflicts_with_all = ["age", "size"])]
    before: Option<Offset>,
    #[command(flatten)]
    seek: Seek,
    /// With --before, keep nothing more for the sake of the later records, though that may lose some
    ///
    /// A later record whose first copy goes is then skipped or stops readers, and on a wide file Kafka's log may start
    /// beyond the offset.
    #[arg(long, requires = "before")]
    force: bool,
    /// Drop what the reader that saved this file has finished with
    ///
    /// What was written within --resend-window before its unread records stays, since the reader needs that to tell
    /// whether a resent record is a repeat.
    #[arg(long, value_name = "FILE", group = "keep", conflicts_with_all = ["before", "age", "size"])]
    cursor: Option<PathBuf>,
    /// How long after its first send a record may be stored again [default: a minute more than the file's
    /// writers retry for, from 2m to 61m]
    #[arg(long, value_name = "TIME", value_parser = units::duration, requires = "cursor")]
    resend_window: Option<Duration>,
    /// Drop what is older than this
    #[arg(long, alias = "older-than", value_name = "TIME", value_parser = units::duration, group = "keep")]
    age: Option<Duration>,
    /// Drop all but this much of the newest, such as 20GB
    #[arg(long, value_name = "SIZE", value_parser = units::bytes_with_unit, group = "keep")]
    size: Option<u64>,
    #[command(flatten)]
    consent: Consent,
}

impl Trim {
    pub async fn run(self, global: &Global) -> Result<()> {
        let cursor = self.cursor.as_deref().map(CursorFile::read).transpose()?;
        let usual = global.cluster.client().config().clone();
        let resend_window = self.resend_window.unwrap_or(usual.resend_window);
        let client = global.cluster.client_with(Config { resend_window, ..usual });
        client.reach().await?;
        let asked_offset = cursor.as_ref().map(client::Cursor::offset).or(self.before);
        let mut trim = match cursor.map(Stop::Cursor).or(self.before.map(|offset| self.seek.stop(offset))) {
            Some(before) => {
                let trim = client.prepare_trim(self.path.as_str(), &before).await;
                trim.map_err(|error| advise(error, "trim to a reader's place with --cursor FILE"))?
            }
            None => housekeeping::Trim {
                path: self.path.clone(),
                file: client.open(self.path.as_str(), false).await?.file,
                keep: Keep::Within(Retention::new(self.age, self.size)),
            },
        };
        if let Some(offset) = self.before.filter(|_| self.force) {
            client.call(&GetLevel).await?.require(Feature::OrderlyTrims)?;
            trim.keep = Keep::OnlyFrom(Added, offset);
        }
        let preview = client.call(&PreviewDrop::Trim(trim.clone())).await?;
        let kept = match trim.keep {
            Keep::From(offset) if Some(offset) < asked_offset => format!(
                "what is from offset {offset} on, which a reader may need in order to recognise a resent record \
                 (see --resend-window)"
            ),
            Keep::From(offset) | Keep::InOrderFrom(_, offset) | Keep::OnlyFrom(_, offset) => {
                format!("what is from offset {offset} on")
            }
            Keep::Within(retention) => show_retention(retention),
        };
        self.consent.ask(&format!("{} would keep at least {kept}. {}", self.path, show_drop(&preview)))?;
        let start = client.change(&trim.as_previewed(&preview, Nonce(runtime::random()))).await?;
        if global.json {
            output::json(&json!({ "path": self.path, "start": start }))
        } else {
            show!("{} now starts at offset {start}", self.path)
        }
    }
}
