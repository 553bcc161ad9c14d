use std::time::Duration;

use anyhow::{Result, bail};
use client::Client;
use protocol::FilePath;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{
    self, GetRetention, PreviewDrop, RetentionInfo, RetentionLimit, SetRetention,
};
use serde_json::json;

use crate::consent::{Consent, show_drop, show_retention};
use crate::exit::after_change;
use crate::output::{self, show};
use crate::{Global, units};

const COMPACTED: &str = "a compacted Kafka topic, to which no rule applies";

/// Show or set how much of a file is kept. A directory's rule applies to each file beneath it that has none nearer
///
/// A chunk is dropped for good as soon as either limit lets it go, unless it or one before it is being appended to. So a
/// wide file keeps a minute or two of its appends more. Setting a rule replaces the one before.
/// Unless the new rule keeps everything, it says what would go now, and asks first.
#[derive(clap::Args)]
pub struct Retention {
    path: FilePath,
    /// Keep records for this long, such as 7d
    #[arg(long, alias = "max-age", value_name = "TIME", value_parser = units::duration)]
    age: Option<Duration>,
    /// Keep this much of the newest, such as 20GB
    #[arg(long, alias = "max-size", value_name = "SIZE", value_parser = units::bytes_with_unit)]
    size: Option<u64>,
    /// Keep everything, whatever the directories above say
    #[arg(long, conflicts_with_all = ["age", "size", "clear"])]
    forever: bool,
    /// Remove the rule, and go by the directories above
    #[arg(long, conflicts_with_all = ["age", "size"])]
    clear: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Retention {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let is_change = self.age.is_some() || self.size.is_some() || self.forever || self.clear;
        if (self.age.is_some() || self.size.is_some()) && *client.stat(self.path.as_str()).await?.is_compacted
        {
            bail!("{} is in {COMPACTED}; first set its cleanup.policy to compact,delete", self.path);
        }
        if is_change {
            let retention = (!self.clear).then_some(housekeeping::Retention::new(self.age, self.size));
            let seen = client.revision(Some(&self.path)).await?;
            let preview =
                client.call(&PreviewDrop::SetRetention { path: self.path.clone(), retention }).await?;
            if let Some(rule) = preview.retention.map(show_retention) {
                let drop = show_drop(&preview);
                self.consent.ask(&format!("From now on, {} would keep only {rule}. {drop}", self.path))?;
            }
            let change = SetRetention { path: self.path.clone(), node: preview.node, retention };
            client.change_over(seen, change).await?;
        }
        let info = client.call(&GetRetention { path: self.path.clone() }).await;
        let info = if is_change { after_change("the rule was changed", info)? } else { info? };
        let is_compacted = info.as_ref().is_some_and(|it| *it.is_compacted);
        let info = info.filter(|_| !is_compacted);
        let housekeeping::Retention { age, bytes, inherits } =
            info.as_ref().map(|it| it.retention).unwrap_or_default();
        // A new rule ends the holds, though the leader may have yet to notice.
        let holds = match info.as_ref().filter(|_| !is_change).map(|it| it.holds.0.clone()) {
            Some(Some(holds)) => holds,
            Some(None) => holds_in_status(&client, &self.path).await?,
            None => Vec::new(),
        };
        let set_on = info.map(|RetentionInfo { set_on, .. }| set_on);
        if global.json {
            let age_s = age.map(|age| age.as_secs_f64());
            return output::json(
                &json!({ "path": self.path, "age_s": age_s, "bytes": bytes, "set_on": set_on, "holds": holds }),
            );
        }
        let rule = show_retention(housekeeping::Retention::new(age, bytes));
        let inherited =
            set_on.filter(|set_on| *set_on != self.path).map(|set_on| format!(", as set on {set_on}"));
        let follows = match *inherits {
            None if is_compacted => &format!(", since it is in {COMPACTED}"),
            None => "",
            Some(RetentionLimit::Age) => "; its limit on age follows the directories above",
            Some(RetentionLimit::Bytes) => "; its limit on size follows the directories above",
        };
        let holds = String::from_iter(holds.iter().map(|hold| format!("\nnotice: {hold}")));
        show!("{} keeps {rule}{}{follows}{holds}", self.path, inherited.unwrap_or_default())
    }
}

/// Below level 4 only the status has them, and not every token may see that.
async fn holds_in_status(client: &Client, path: &FilePath) -> Result<Vec<String>> {
    let mut notices = match client.call(&Status).await {
        Err(client::Error::Forbidden(_)) => Vec::new(),
        status => status?.notices,
    };
    let start = format!("{}{}", RetentionInfo::HOLD_PREFIX, path.as_str().trim_end_matches('/'));
    notices.retain(|notice| notice.strip_prefix(&start).is_some_and(|rest| rest.starts_with([' ', '/'])));
    Ok(notices)
}
