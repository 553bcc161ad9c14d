//! Consumers' lags, as metrics and as JSON.

use protocol::messages::consumers::{ConsumerInfo, LagReport};
use serde_json::{Value, json};

use crate::Scrape;

/// The status page, the command line and the gateway all describe a consumer like this.
pub fn describe_consumer(consumer: &ConsumerInfo) -> Value {
    json!({
        "name": consumer.name, "path": consumer.path,
        "lag_records": consumer.lag_records, "lag_s": consumer.lag.as_secs_f64(),
        "place": consumer.place, "shared": consumer.is_shared, "unfinished_batches": consumer.unfinished_batches,
        "retention_percent": consumer.retention_percent, "overtaken": consumer.is_overtaken,
    })
}

pub fn describe_lags(scrape: &mut Scrape, report: &LagReport) {
    scrape.gauge("consumers", "Consumers and pools", report.count);
    scrape.gauge("consumers_overtaken", "Those whose next records have been trimmed", report.overtaken_count);
    scrape.gauge("consumers_lag_records", "The sum of their lags", report.lag_records);
    let mut by_consumer = |name, help, value: fn(&ConsumerInfo) -> Option<f64>| {
        let labels = |it: &ConsumerInfo| vec![("consumer", it.name.clone()), ("path", it.path.clone())];
        scrape.labelled_gauges(
            name,
            help,
            report.worst.iter().filter_map(|it| Some((labels(it), value(it)?))),
        );
    };
    by_consumer("consumer_lag_records", "Records that it has yet to commit", |it| {
        Some(it.lag_records as f64)
    });
    by_consumer("consumer_lag_seconds", "The age of the first of them", |it| Some(it.lag.as_secs_f64()));
    by_consumer("consumer_retention_used_ratio", "Its lag as a share of what retention keeps", |it| {
        it.retention_percent.map(|percent| f64::from(percent) / 100.0)
    });
}
