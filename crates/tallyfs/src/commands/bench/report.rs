//! A benchmark's figures, as a table or as the line of JSON that the peer harness also prints.

use std::time::Duration;

use anyhow::Result;
use load::{Figures, ReadBack};
use serde::Serialize;
use serde_json::{Value, json};

use super::servers::Cost;
use crate::output::{self, show};
use crate::units::show_count;

/// One rate's warm-up and measured time.
pub struct Step {
    /// `None` in a closed loop.
    pub offered_mb_s: Option<f64>,
    pub figures: Figures,
    pub cost: Cost,
    pub sustained: Option<Sustained>,
}

/// What is known of a step that ran with followers and retention.
#[derive(Clone, Copy)]
pub struct Sustained {
    /// The log didn't grow, so the rate could have been kept up for ever.
    pub is_steady: bool,
    pub follower_lag: Duration,
}

impl Step {
    pub fn meets(&self, slo_ms: f64) -> bool {
        self.is_prompt(slo_ms) && self.is_steady()
    }

    pub fn is_steady(&self) -> bool {
        self.sustained.is_none_or(|it| it.is_steady)
    }

    pub fn is_prompt(&self, slo_ms: f64) -> bool {
        let Figures { pending, unsent, errors, cut_short, .. } = self.figures;
        self.figures.latency_ms(99.0) <= slo_ms && pending + unsent + errors == 0 && !cut_short
    }

    fn records_s(&self) -> u64 {
        (self.figures.acked_records as f64 / self.figures.measured.as_secs_f64()).round() as u64
    }

    fn per_gb(&self, cpu: Duration) -> f64 {
        cpu.as_secs_f64() * 1e9 / self.figures.acked_bytes as f64
    }

    fn per_byte(&self, bytes: f64) -> f64 {
        rounded(bytes / self.figures.acked_bytes as f64)
    }

    fn to_json(&self) -> Value {
        let Self { figures, cost, .. } = self;
        let mut fields = self.offered_mb_s.map_or(json!({}), |rate| json!({ "offered_mb_s": rate }));
        let measured = json!({
            "measured_s": rounded(figures.measured.as_secs_f64()),
            "cut_short": figures.cut_short,
            "acked_mb_s": rounded(figures.acked_mb_s()),
            "records_s": self.records_s(),
            "p50_ms": rounded(figures.latency_ms(50.0)),
            "p99_ms": rounded(figures.latency_ms(99.0)),
            "p999_ms": rounded(figures.latency_ms(99.9)),
            "max_ms": rounded(figures.latency_ms(100.0)),
            "hot_gap_ms": rounded(figures.hot_gap.as_secs_f64() * 1e3),
            "unanswered": figures.pending,
            "unsent": figures.unsent,
            "server_cpu_s_per_gb": cost.servers.map(|servers| rounded(self.per_gb(servers.cpu))),
            "client_cpu_s_per_gb": rounded(self.per_gb(cost.client_cpu)),
            "server_rss_mb": cost.servers.map(|servers| servers.resident_bytes / 1_000_000),
            "server_peak_mib": cost.servers.map(|servers| servers.peak_resident_bytes >> 20),
            "device_bytes_per_byte": cost.servers.map(|it| self.per_byte(it.written_bytes as f64)),
            "device_read_bytes_per_byte": cost.servers.map(|it| self.per_byte(it.read_bytes as f64)),
        });
        extend(&mut fields, measured);
        if let Some(Sustained { is_steady, follower_lag }) = self.sustained {
            fields["steady"] = json!(is_steady);
            fields["log_growth_per_byte"] = json!(self.per_byte(cost.log_bytes as f64));
            fields["follower_lag_ms"] = json!(follower_lag.as_millis());
        }
        fields
    }

    fn to_row(&self) -> [String; 10] {
        let Self { figures, cost, .. } = self;
        let latency = |percentile| format!("{:.2}", figures.latency_ms(percentile));
        [
            self.offered_mb_s.map_or("closed loop".to_owned(), |rate| rate.to_string()),
            format!("{:.1}", figures.acked_mb_s()),
            show_count(self.records_s()),
            latency(50.0),
            latency(99.0),
            latency(99.9),
            latency(100.0),
            format!("{:.1}", figures.hot_gap.as_secs_f64() * 1e3),
            cost.servers.map_or("-".to_owned(), |servers| format!("{:.1}", self.per_gb(servers.cpu))),
            format!(
                "{:.1}{}",
                figures.measured.as_secs_f64(),
                if figures.cut_short {
                    ", cut short"
                } else if self.is_steady() {
                    ""
                } else {
                    ", log still growing"
                }
            ),
        ]
    }
}

pub struct Report {
    pub steps: Vec<Step>,
    pub read_back: ReadBack,
    pub slo_ms: f64,
    pub ladder: bool,
}

impl Report {
    pub fn to_json(&self, options: &impl Serialize) -> Value {
        let mut fields = json!({ "peer": "tallyfs" });
        extend(&mut fields, self.best().unwrap_or(&self.steps[0]).to_json());
        if self.ladder {
            fields["best_rate_within_slo"] = json!(self.best_rate());
            fields["steps"] = self.steps.iter().map(Step::to_json).collect();
        }
        let ReadBack { acked_records, missing, duplicates, corrupt, reordered, misplaced, .. } =
            self.read_back;
        let checked = json!({
            "errors": self.sum(|figures| figures.errors), "read_mb_s": rounded(self.read_mb_s()),
            "acked_records": acked_records, "missing": missing, "duplicates": duplicates, "corrupt": corrupt,
            "reordered": reordered, "misplaced": misplaced, "verified": self.read_back.is_verified(),
            "options": options,
        });
        extend(&mut fields, checked);
        fields
    }

    pub fn print(&self) -> Result<()> {
        let headings = [
            "OFFERED MB/s",
            "ACKED MB/s",
            "RECORDS/s",
            "P50 ms",
            "P99 ms",
            "P99.9 ms",
            "MAX ms",
            "HOT GAP ms",
            "SERVER CPU s/GB",
            "SECONDS",
        ];
        output::listing(headings, self.steps.iter().map(Step::to_row))?;
        if self.ladder {
            show!("The best rate with p99 within {} ms is {} MB/s.", self.slo_ms, self.best_rate())?;
        }
        let (errors, unanswered, unsent) =
            (self.sum(|f| f.errors), self.sum(|f| f.pending), self.sum(|f| f.unsent));
        if errors + unanswered + unsent > 0 {
            show!(
                "{errors} appends failed, {unanswered} went unanswered, and {unsent} couldn't be sent in time."
            )?;
        }
        show!("Read back at {:.0} MB/s. {}", self.read_mb_s(), self.read_back)
    }

    fn best(&self) -> Option<&Step> {
        self.steps.iter().rfind(|step| step.meets(self.slo_ms))
    }

    fn best_rate(&self) -> f64 {
        self.best().and_then(|step| step.offered_mb_s).unwrap_or(0.0)
    }

    fn read_mb_s(&self) -> f64 {
        self.read_back.read_bytes as f64 / 1e6 / self.read_back.elapsed.as_secs_f64()
    }

    fn sum(&self, count: impl Fn(&Figures) -> u64) -> u64 {
        self.steps.iter().map(|step| count(&step.figures)).sum()
    }
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

fn extend(object: &mut Value, more: Value) {
    if let (Value::Object(object), Value::Object(more)) = (object, more) {
        object.extend(more);
    }
}
