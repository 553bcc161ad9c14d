use anyhow::Result;
use client::Client;
use protocol::level::Added;
use protocol::messages::quotas::{
    ByteLimit, ByteReport, GetByteReport, GetQuotas, QuotaReport, QuotaUsage, Resource, SetByteQuota,
    SetQuota, Usage,
};
use protocol::{FilePath, TokenId};
use serde_json::{Value, json};

use super::du::Du;
use crate::exit::after_change;
use crate::units::{bytes_with_unit, show_bytes, show_count};
use crate::{Global, output};

/// Show or set the quotas on bytes, names, open leases and chunks
///
/// Bytes are counted as `du` shows them: one copy, as stored, with snapshots and the trash. Their limit is a size such as
/// 500TB, a percentage of what the cluster could hold in three copies, or `none`.
#[derive(clap::Args)]
pub struct Quota {
    /// Show or set only this directory's or file's quota on bytes
    #[arg(conflicts_with_all = ["bytes_per_token", "names", "names_per_token", "leases", "leases_per_token", "chunks", "chunks_per_token"])]
    path: Option<FilePath>,
    /// The most bytes at or beneath PATH
    #[arg(long, value_name = "LIMIT", requires = "path", value_parser = byte_limit)]
    bytes: Option<Limit>,
    /// The most bytes in files that one token has made
    #[arg(long, value_name = "LIMIT", value_parser = byte_limit)]
    bytes_per_token: Option<Limit>,
    /// The most files and directories in the cluster, with those in the trash
    #[arg(long, value_name = "COUNT")]
    names: Option<u64>,
    /// The most of them that one token may have made
    #[arg(long, value_name = "COUNT")]
    names_per_token: Option<u64>,
    /// The most leases that may be open at once: one for each file that takes appends, or more if it is wide
    #[arg(long, value_name = "COUNT")]
    leases: Option<u64>,
    /// The most of them that one token may have opened
    #[arg(long, value_name = "COUNT")]
    leases_per_token: Option<u64>,
    /// The most chunks in the cluster, however short, with those in the trash
    #[arg(long, value_name = "COUNT")]
    chunks: Option<u64>,
    /// The most of them in files that one token has made
    #[arg(long, value_name = "COUNT")]
    chunks_per_token: Option<u64>,
}

/// `None` clears a quota.
type Limit = Option<ByteLimit>;

fn byte_limit(text: &str) -> Result<Limit, String> {
    let limit = match text.strip_suffix('%') {
        _ if text == "none" => return Ok(None),
        Some(percent) => percent.parse().ok().filter(|percent| *percent <= 100).map(ByteLimit::Percent),
        None => bytes_with_unit(text).ok().map(ByteLimit::Bytes),
    };
    limit.map(Some).ok_or_else(|| {
        "expected a size with its unit, such as 500TB, a whole percentage up to 100%, or none".to_owned()
    })
}

impl Quota {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        if let Some(limit) = self.bytes.or(self.bytes_per_token) {
            client.change(&SetByteQuota { added: Added, path: self.path.clone(), limit }).await?;
        }
        let mut is_changed = self.bytes.or(self.bytes_per_token).is_some();
        if let Some(path) = self.path {
            let shown = Du { path, summarize: true }.show(&client, global).await;
            return if is_changed { after_change("the quota was changed", shown) } else { shown };
        }
        for (resource, cluster, per_token) in [
            (Resource::Names, self.names, self.names_per_token),
            (Resource::Leases, self.leases, self.leases_per_token),
            (Resource::Chunks, self.chunks, self.chunks_per_token),
        ] {
            if cluster.or(per_token).is_some() {
                let set = client.change(&SetQuota { resource, cluster, per_token }).await;
                if is_changed {
                    after_change("a quota was changed", set)?
                } else {
                    set?
                }
                is_changed = true;
            }
        }
        let report = reports(&client).await;
        let (QuotaReport { names, leases, chunks }, bytes) =
            if is_changed { after_change("the quotas were changed", report)? } else { report? };
        if global.json {
            let mut described = json!({ "names": describe(&names), "leases": describe(&leases), "chunks": describe(&chunks) });
            if let Some((root, report)) = &bytes {
                described["bytes"] = describe_bytes(root, report);
            }
            return output::json(&described);
        }
        let rows = rows("names", &names).chain(rows("leases", &leases)).chain(rows("chunks", &chunks));
        output::listing(
            ["WHAT", "OF", "USED", "QUOTA"],
            rows.chain(bytes.iter().flat_map(|(_, report)| byte_rows(report))),
        )
    }
}

/// The root's usage and the report of bytes are missing until the cluster's upgrade is finalized.
async fn reports(client: &Client) -> Result<(QuotaReport, Option<(Usage, ByteReport)>), client::Error> {
    let counts = client.call(&GetQuotas).await?;
    match *client.stat("/").await?.usage {
        Some(root) => Ok((counts, Some((root, client.call(&GetByteReport(Added)).await?)))),
        None => Ok((counts, None)),
    }
}

fn describe_bytes(
    root: &Usage,
    ByteReport { per_token, per_token_bytes, top_tokens, paths }: &ByteReport,
) -> Value {
    let percent = if let Some(ByteLimit::Percent(percent)) = per_token { Some(percent) } else { None };
    json!({
        "used": root.charged_bytes(), "quota": root.quota_bytes,
        "per_token": per_token_bytes, "per_token_percent": percent, "top_tokens": describe_tokens(top_tokens),
        "paths": Value::from_iter(paths.iter().map(|(path, usage)| monitor::describe_usage(path, usage))),
    })
}

fn describe_tokens(tokens: &[(TokenId, u64)]) -> Value {
    tokens.iter().map(|(id, used)| json!({ "id": id.to_string(), "used": used })).collect()
}

fn byte_rows(report: &ByteReport) -> impl Iterator<Item = [String; 4]> {
    let show_quota = |bytes: Option<u64>| bytes.map_or("none".to_owned(), show_bytes);
    let row = move |of, used, quota| ["bytes".to_owned(), of, show_bytes(used), show_quota(quota)];
    let each = match report.per_token {
        Some(ByteLimit::Percent(percent)) => format!("{percent}%"),
        _ => show_quota(report.per_token_bytes),
    };
    let tokens = report
        .top_tokens
        .iter()
        .map(move |(id, used)| row(format!("token {id}"), *used, report.per_token_bytes));
    let limited = report.paths.iter().filter(|(_, usage)| usage.quota_bytes.is_some());
    let paths =
        limited.map(move |(path, usage)| row(path.to_string(), usage.charged_bytes(), usage.quota_bytes));
    [["bytes".to_owned(), "each token".to_owned(), "-".to_owned(), each]]
        .into_iter()
        .chain(tokens)
        .chain(paths)
}

fn describe(QuotaUsage { quota, used, top_tokens }: &QuotaUsage) -> Value {
    json!({ "used": used, "quota": quota.cluster, "per_token": quota.per_token, "top_tokens": describe_tokens(top_tokens) })
}

fn rows(
    what: &str,
    QuotaUsage { quota, used, top_tokens }: &QuotaUsage,
) -> impl Iterator<Item = [String; 4]> {
    let row = move |of: String, used: String, limit| [what.to_owned(), of, used, show_count(limit)];
    let tokens = top_tokens
        .iter()
        .map(move |(id, used)| row(format!("token {id}"), show_count(*used), quota.per_token));
    let cluster = row("the cluster".to_owned(), show_count(*used), quota.cluster);
    [cluster, row("each token".to_owned(), "-".to_owned(), quota.per_token)].into_iter().chain(tokens)
}
