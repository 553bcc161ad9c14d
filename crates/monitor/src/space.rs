//! The sizes of directories and the quotas on bytes, as metrics and as JSON.

use protocol::FilePath;
use protocol::messages::quotas::{ByteReport, Usage};
use serde_json::{Value, json};

use crate::Scrape;

pub fn describe_usage(path: &FilePath, usage: &Usage) -> Value {
    let mut described = json!(usage.size);
    described["path"] = json!(path);
    described["trash_bytes"] = json!(usage.trash_bytes);
    described["used_bytes"] = json!(usage.charged_bytes());
    described["quota_bytes"] = json!(usage.quota_bytes);
    described["awaits_seal"] = json!(*usage.awaits_seal);
    described
}

pub fn describe_space(scrape: &mut Scrape, report: &ByteReport) {
    let mut by_path = |name, help, value: fn(&Usage) -> Option<u64>| {
        let sample = |(path, usage): &(FilePath, Usage)| {
            Some((vec![("path", path.to_string())], value(usage)? as f64))
        };
        scrape.labelled_gauges(name, help, report.paths.iter().filter_map(sample));
    };
    by_path("directory_used_bytes", "One copy of its files, with their snapshots and trash", |it| {
        Some(it.charged_bytes())
    });
    by_path("directory_quota_bytes", "The most that it may use", |it| it.quota_bytes);
    by_path("directory_files", "The files beneath it", |it| Some(it.size.files));
    let largest = report.top_tokens.first().zip(report.per_token_bytes);
    let ratio = largest.map_or(0.0, |((_, used), quota)| *used as f64 / quota.max(1) as f64);
    scrape.gauge(
        "token_byte_quota_used_ratio",
        "The largest share of its quota on bytes that any token has used",
        ratio,
    );
}
