//! The metrics of one scrape.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use protocol::messages::traffic::{AppendTally, LATENCY_BOUNDS};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

pub static DROPPED_LOG_LINES: AtomicU64 = AtomicU64::new(0);

/// Names are given without `tallyfs_` before them, or a counter's `_total` after.
pub struct Scrape {
    registry: Registry,
}

impl Scrape {
    pub const CONTENT_TYPE: &str = prometheus_text::CONTENT_TYPE;

    /// Begins with what every node has.
    pub fn new(role: &str) -> Self {
        let mut scrape = Self { registry: Registry::default() };
        let labels = vec![("role", role.to_owned()), ("version", env!("CARGO_PKG_VERSION").to_owned())];
        scrape.add(
            "node_info",
            "The kind of node, and its version",
            Rows(MetricType::Gauge, vec![(labels, 1.0)]),
        );
        scrape.describe_process();
        scrape
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Number) {
        self.add(name, help, ConstGauge::new(value.to_f64()));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    /// A gauge for each value of one label.
    pub fn gauges<K: fmt::Display, V: Number>(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        values: impl IntoIterator<Item = (K, V)>,
    ) {
        self.add(name, help, Rows::new(MetricType::Gauge, label, values));
    }

    pub(crate) fn labelled_gauges(
        &mut self,
        name: &str,
        help: &str,
        rows: impl Iterator<Item = (Labels, f64)>,
    ) {
        self.add(name, help, Rows(MetricType::Gauge, rows.collect()));
    }

    pub fn counters<K: fmt::Display>(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        values: impl IntoIterator<Item = (K, u64)>,
    ) {
        self.add(name, help, Rows::new(MetricType::Counter, label, values));
    }

    pub fn latencies(&mut self, name: &str, help: &str, tally: &AppendTally) {
        self.add(name, help, Latencies(tally.clone()));
    }

    pub fn latencies_by<'a, K: fmt::Display>(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        tallies: impl IntoIterator<Item = (K, &'a AppendTally)>,
    ) {
        let row =
            |(key, tally): (K, &AppendTally)| (vec![(label, key.to_string())], Latencies(tally.clone()));
        self.add(name, help, LatencyRows(tallies.into_iter().map(row).collect()));
    }

    pub fn finish(self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry).expect("a string takes anything");
        text
    }

    fn add(
        &mut self,
        name: &str,
        help: &str,
        metric: impl EncodeMetric + fmt::Debug + Send + Sync + 'static,
    ) {
        self.registry.register(format!("tallyfs_{name}"), help, metric);
    }

    fn describe_process(&mut self) {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        self.registry.register("process_cpu_seconds", "CPU time used", ConstCounter::new(cpu.as_secs_f64()));
        let dropped = DROPPED_LOG_LINES.load(Ordering::Relaxed);
        self.counter("dropped_log_lines", "Lines of the log that stderr didn't take", dropped);
        self.counter("refused_threads", "Threads that couldn't be started", runtime::disk::refused_threads());
        for (name, help, value) in [
            ("process_resident_memory_bytes", "Memory in use", resident_bytes()),
            ("process_open_fds", "Open files and sockets", open_descriptors()),
            ("process_max_fds", "The limit on those", getrlimit(Resource::Nofile).current),
        ] {
            value.inspect(|value| self.registry.register(name, help, ConstGauge::new(*value as f64)));
        }
    }
}

/// Listing tens of thousands would hold up a working thread. From Linux 6.2 their directory's size is their number.
fn open_descriptors() -> Option<u64> {
    match std::fs::metadata("/proc/self/fd").ok()?.len() {
        0 => Some(std::fs::read_dir("/proc/self/fd").ok()?.count() as u64),
        count => Some(count),
    }
}

/// The memory that this process has in use.
pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next())?;
    Some(kib.parse::<u64>().ok()? << 10)
}

pub trait Number {
    fn to_f64(self) -> f64;
}

impl Number for u64 {
    fn to_f64(self) -> f64 {
        self as f64
    }
}

impl Number for f64 {
    fn to_f64(self) -> f64 {
        self
    }
}

impl Number for usize {
    fn to_f64(self) -> f64 {
        self as f64
    }
}

impl Number for bool {
    fn to_f64(self) -> f64 {
        self.into()
    }
}

impl Number for Duration {
    fn to_f64(self) -> f64 {
        self.as_secs_f64()
    }
}

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
struct Rows(MetricType, Vec<(Labels, f64)>);

impl Rows {
    fn new<K: fmt::Display, V: Number>(
        kind: MetricType,
        label: &'static str,
        values: impl IntoIterator<Item = (K, V)>,
    ) -> Self {
        let row = |(key, value): (K, V)| (vec![(label, key.to_string())], value.to_f64());
        Self(kind, values.into_iter().map(row).collect())
    }
}

impl EncodeMetric for Rows {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.1.iter().try_for_each(|(labels, value)| match self.0 {
            MetricType::Counter => ConstCounter::new(*value).encode(encoder.encode_family(labels)?),
            _ => ConstGauge::new(*value).encode(encoder.encode_family(labels)?),
        })
    }

    fn metric_type(&self) -> MetricType {
        self.0
    }
}

#[derive(Debug)]
struct Latencies(AppendTally);

impl EncodeMetric for Latencies {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let bounds = LATENCY_BOUNDS.iter().map(Duration::as_secs_f64);
        let buckets: Vec<_> = bounds.zip(self.0.by_latency).collect();
        encoder.encode_histogram::<NoLabelSet>(self.0.waited.as_secs_f64(), self.0.records(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[derive(Debug)]
struct LatencyRows(Vec<(Labels, Latencies)>);

impl EncodeMetric for LatencyRows {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, latencies)| latencies.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[test]
fn a_label_is_escaped_once() {
    let mut scrape = Scrape::new("test");
    scrape.gauges(("disk", "dir"), "A disk", [("a\\b\"c\nd", 1u64)]);
    let text = scrape.finish();
    assert!(text.contains(r#"tallyfs_disk{dir="a\\b\"c\nd"}"#), "{text}");
}
