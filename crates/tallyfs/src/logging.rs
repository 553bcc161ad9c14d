//! The log on stderr: text for people, or an object a line for collectors.

use std::fmt;
use std::io::IsTerminal;

use serde_json::{Value, json};
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Text,
    Json,
}

/// A command writes its log in place, in order with what else it says.
pub fn start_for_command(format: Format) {
    start("error", format, BoxMakeWriter::new(std::io::stderr));
}

pub fn start_for_node(format: Format) {
    start("info,openraft=off", format, BoxMakeWriter::new(|| crate::log_queue::LogWriter));
}

fn start(default_filter: &str, format: Format, writer: BoxMakeWriter) {
    let filter = EnvFilter::try_from_env("TALLYFS_LOG").unwrap_or_else(|_| default_filter.into());
    // No setting turns the audit log off.
    let audit = format!("{}=info", rpc::audit::TARGET).parse().expect("it is a directive");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.add_directive(audit))
        .with_writer(writer)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false);
    match format {
        Format::Text => log.init(),
        Format::Json => log.event_format(JsonLines).init(),
    }
}

/// Formats a log line as JSON. The library has such a formatter, but turning it on would link `serde_json` into every crate's simulated tests.
struct JsonLines;

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static> FormatEvent<S, N>
    for JsonLines
{
    fn format_event(&self, _: &FmtContext<S, N>, mut writer: Writer, event: &Event) -> fmt::Result {
        let (about, time) =
            (event.metadata(), humantime::format_rfc3339_micros(std::time::SystemTime::now()));
        let mut line = Line(json!({
            "timestamp": time.to_string(), "level": about.level().as_str(), "target": about.target(),
        }));
        event.record(&mut line);
        writeln!(writer, "{}", line.0)
    }
}

struct Line(Value);

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.0[field.name()] = format!("{value:?}").into();
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.0[field.name()] = value.into();
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0[field.name()] = value.into();
    }
}
