//! Throughput and latency over time, with the faults marked, as SVG.

use std::fmt::Write as _;

use crate::faults::FaultSpan;
use crate::history::{PRELOAD, Time};
use crate::metrics::{Measures, quantile};
use crate::scenario::MB;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 24.0;
const PANEL_HEIGHT: f64 = 190.0;
const PANEL_GAP: f64 = 44.0;
const LANE_HEIGHT: f64 = 17.0;
const LETTER_WIDTH: f64 = 6.4;
const BLUE: &str = "#1f6fb2";
const GREEN: &str = "#2a9d6a";
const ORANGE: &str = "#d9822b";
const RED: &str = "#c0392b";
const GREY: &str = "#8a8f98";

/// A name, a colour, and a value for each slice of time.
type Series = (&'static str, &'static str, Vec<f64>);

struct Plot {
    svg: String,
    span_s: f64,
    slice_s: f64,
}

pub fn draw(measures: &Measures, faults: &[FaultSpan]) -> String {
    let scenario = measures.scenario;
    let span_s = scenario.duration_s + scenario.settle_s.min(scenario.duration_s / 8.0);
    let mut plot = Plot { svg: String::new(), span_s, slice_s: round_step(span_s / 200.0) };
    let top = plot.lanes(faults, 40.0) + 30.0;
    let lower = top + PANEL_HEIGHT + PANEL_GAP;
    for panel_top in [top, lower] {
        plot.shade(faults, panel_top);
    }
    plot.linear_panel(top, "MB/s", &plot.throughput(measures));
    plot.log_panel(lower, "Append latency in ms, by intended send time", &plot.latency(measures));
    let (height, name) = (lower + PANEL_HEIGHT + 34.0, escape(&scenario.name));
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{WIDTH}' height='{height}' viewBox='0 0 {WIDTH} {height}' \
         font-family='sans-serif' font-size='11' fill='#222'>\n<rect width='100%' height='100%' fill='white'/>\n\
         <text x='{LEFT}' y='24' font-size='16' font-weight='bold'>{name}</text>\n{}</svg>\n",
        plot.svg
    )
}

impl Plot {
    fn x(&self, at: Time) -> f64 {
        LEFT + (RIGHT - LEFT) * (at / self.span_s).clamp(0.0, 1.0)
    }

    fn slices(&self) -> usize {
        (self.span_s / self.slice_s) as usize
    }

    fn slice_of(&self, at: Time) -> Option<usize> {
        Some((at / self.slice_s) as usize).filter(|&slice| at >= 0.0 && slice < self.slices())
    }

    fn rate(&self, events: impl Iterator<Item = (Time, u64)>) -> Vec<f64> {
        let mut mb_s = vec![0.0; self.slices()];
        for (slice, bytes) in events.filter_map(|(at, bytes)| Some((self.slice_of(at)?, bytes))) {
            mb_s[slice] += bytes as f64 / MB / self.slice_s;
        }
        mb_s
    }

    fn throughput(&self, measures: &Measures) -> Vec<Series> {
        let (appends, reads) = (&measures.findings.appends, &measures.findings.reads);
        let records = || appends.records.iter().filter(|record| record.group != PRELOAD);
        let acked = records().filter_map(|record| Some((record.acked_at()?, record.bytes.into())));
        let read = reads.bytes.iter().filter(|read| read.0.0 != PRELOAD);
        let mut series = vec![
            ("due", GREY, self.rate(records().map(|record| (record.due, record.bytes.into())))),
            ("read", GREEN, self.rate(read.map(|(&(_, ms), &bytes)| (ms as f64 / 1e3, bytes)))),
            ("copied by repair", ORANGE, self.rate(measures.repairs.copies.iter().copied())),
            ("acknowledged", BLUE, self.rate(acked)),
        ];
        series.retain(|series| series.2.iter().any(|&value| value > 0.0));
        series
    }

    fn latency(&self, measures: &Measures) -> Vec<Series> {
        let mut slices = vec![Vec::new(); self.slices()];
        for (_, due, latency_ms) in measures.appends().filter(|append| append.0 != PRELOAD) {
            self.slice_of(due).into_iter().for_each(|slice| slices[slice].push(latency_ms));
        }
        let series = |(name, colour, fraction)| {
            (name, colour, slices.iter_mut().map(|latencies| quantile(latencies, fraction)).collect())
        };
        [("worst", GREY, 1.0), ("p99", ORANGE, 0.99), ("p50", BLUE, 0.5)].map(series).into()
    }

    /// Each fault as a labelled bar, in the first lane with room for it. Gives the height at which they end.
    fn lanes(&mut self, faults: &[FaultSpan], top: f64) -> f64 {
        let mut lanes: Vec<f64> = Vec::new();
        for fault in faults {
            let label = if faults.len() > 24 {
                fault.kind.to_string()
            } else {
                format!("{} {}", fault.kind, fault.nodes)
            };
            let (from, to, label_width) =
                (self.x(fault.from), self.x(fault.to), label.len() as f64 * LETTER_WIDTH);
            let label_x = from.min(WIDTH - label_width);
            let lane = lanes.iter().position(|&taken| taken < label_x).unwrap_or(lanes.len());
            lanes.resize(lanes.len().max(lane + 1), 0.0);
            lanes[lane] = to.max(label_x + label_width) + 6.0;
            let (y, width) = (top + lane as f64 * LANE_HEIGHT, (to - from).max(2.0));
            _ = writeln!(
                self.svg,
                "<rect x='{from:.1}' y='{}' width='{width:.1}' height='3' fill='{RED}'/>",
                y + 12.0
            );
            self.text(label_x, y + 9.0, "start", RED, &label);
        }
        top + lanes.len() as f64 * LANE_HEIGHT
    }

    fn shade(&mut self, faults: &[FaultSpan], top: f64) {
        for fault in faults {
            let (x, width) = (self.x(fault.from), self.x(fault.to) - self.x(fault.from));
            let place = format!("x='{x:.1}' y='{top}' height='{PANEL_HEIGHT}' fill='{RED}'");
            _ = writeln!(
                self.svg,
                "<rect {place} width='{width:.1}' opacity='0.06'/><rect {place} width='1' opacity='0.5'/>"
            );
        }
    }

    fn linear_panel(&mut self, top: f64, title: &str, series: &[Series]) {
        let highest = series.iter().flat_map(|series| &series.2).fold(1.0, |high, &value| value.max(high));
        let step = round_step(highest / 5.0);
        let ticks: Vec<_> = (0..=(highest / step).ceil() as u32).map(|tick| f64::from(tick) * step).collect();
        self.panel(top, title, series, &ticks, |value| value / ticks[ticks.len() - 1]);
    }

    /// An append that was never acknowledged is drawn at the top.
    fn log_panel(&mut self, top: f64, title: &str, series: &[Series]) {
        let values = series.iter().flat_map(|series| &series.2).filter(|value| value.is_finite());
        let (low, high) = values.fold((1.0, 10.0), |(low, high), &value| (value.min(low), value.max(high)));
        let (low, high) = (low.max(0.01).log10().floor(), high.log10().ceil());
        let ticks: Vec<_> = (low as i32..=high as i32).map(|power| 10f64.powi(power)).collect();
        self.panel(top, title, series, &ticks, |value| (value.log10() - low) / (high - low));
    }

    fn panel(
        &mut self,
        top: f64,
        title: &str,
        series: &[Series],
        ticks: &[f64],
        height: impl Fn(f64) -> f64,
    ) {
        let y = |value: f64| top + PANEL_HEIGHT * (1.0 - height(value).clamp(0.0, 1.0));
        self.text(LEFT, top - 8.0, "start", "#222", title);
        for &tick in ticks {
            _ = writeln!(self.svg, "<path d='M{LEFT} {:.1}H{RIGHT}' stroke='#ddd'/>", y(tick));
            self.text(LEFT - 6.0, y(tick) + 4.0, "end", "#555", &(tick as f32).to_string());
        }
        let step_s = round_step(self.span_s / 14.0);
        for at in (0..=(self.span_s / step_s) as u32).map(|tick| f64::from(tick) * step_s) {
            self.text(self.x(at), top + PANEL_HEIGHT + 15.0, "middle", "#555", &format!("{} s", at as f32));
        }
        let mut legend_x = RIGHT;
        for (name, colour, values) in series {
            let known = values.iter().enumerate().filter(|(_, value)| !value.is_nan());
            let point = |(slice, &value)| {
                format!("{:.1},{:.1} ", self.x((slice as f64 + 0.5) * self.slice_s), y(value))
            };
            let points: String = known.map(point).collect();
            _ = writeln!(
                self.svg,
                "<polyline points='{points}' fill='none' stroke='{colour}' stroke-width='1.4' stroke-linejoin='round'/>"
            );
            self.text(legend_x, top - 8.0, "end", colour, name);
            legend_x -= name.len() as f64 * LETTER_WIDTH + 16.0;
        }
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, colour: &str, text: &str) {
        _ = writeln!(
            self.svg,
            "<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{}</text>",
            escape(text)
        );
    }
}

/// The next 1, 2 or 5 times a power of ten.
fn round_step(at_least: f64) -> f64 {
    let power = 10f64.powf(at_least.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|digit| digit * power)
        .into_iter()
        .find(|&step| step >= at_least)
        .unwrap_or(10.0 * power)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
