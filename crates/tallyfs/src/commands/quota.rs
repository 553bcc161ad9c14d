use anyhow::Result;
use protocol::messages::quotas::{GetQuotas, QuotaReport, QuotaUsage, Resource, SetQuota};
use serde_json::{Value, json};

use crate::exit::after_change;
use crate::units::show_count;
use crate::{Global, output};

/// Show or set how many names, open leases and chunks the cluster, and each token, may have
#[derive(clap::Args)]
pub struct Quota {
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

impl Quota {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let mut is_changed = false;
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
        let report = client.call(&GetQuotas).await;
        let QuotaReport { names, leases, chunks } =
            if is_changed { after_change("the quotas were changed", report)? } else { report? };
        if global.json {
            return output::json(
                &json!({ "names": describe(&names), "leases": describe(&leases), "chunks": describe(&chunks) }),
            );
        }
        let rows = rows("names", &names).chain(rows("leases", &leases)).chain(rows("chunks", &chunks));
        output::listing(["WHAT", "OF", "USED", "QUOTA"], rows)
    }
}

fn describe(QuotaUsage { quota, used, top_tokens }: &QuotaUsage) -> Value {
    let tokens = top_tokens.iter().map(|(id, used)| json!({ "id": id.to_string(), "used": used }));
    json!({ "used": used, "quota": quota.cluster, "per_token": quota.per_token, "top_tokens": Value::from_iter(tokens) })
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
