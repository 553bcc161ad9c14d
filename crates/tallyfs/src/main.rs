//! The one binary: argument parsing and printing, a file a command.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod batch_input;
mod bounds;
mod cluster;
mod commands;
mod config;
mod consent;
mod cursor_file;
mod cursor_output;
mod destination;
mod exit;
mod logging;
mod login;
mod node;
mod output;
mod progress;
mod records;
mod secrets;
mod signals;
mod spare_memory;
mod stdout;
mod units;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

use crate::commands::Command;
use crate::output::say;

/// mimalloc, because buffers are made on one thread and freed on another, which glibc's allocator pays for in locks and page faults.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A distributed file system for durable record append. To see it work, try `tallyfs demo`.
#[derive(Parser)]
#[command(version, after_help = exit::HELP, max_term_width = 110)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: Global,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options for every command")]
struct Global {
    #[command(flatten)]
    cluster: cluster::Cluster,
    /// Print results as JSON
    #[arg(long, global = true)]
    json: bool,
    /// How to write the log on stderr
    #[arg(long, global = true, env = "TALLYFS_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: logging::Format,
}

fn main() -> ExitCode {
    abort_on_panic();
    if let Some(code) = batch_input::run_as_feeder() {
        return code;
    }
    local::process::die_with_launcher();
    local::process::raise_file_limit();
    let arguments = Arguments::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    let (is_node, log_format) = (arguments.command.is_node(), arguments.global.log_format);
    let logs_failure = is_node && log_format == logging::Format::Json;
    logging::start(if is_node { "info,openraft=off" } else { "error" }, log_format);

    match config::complete(arguments).and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever was reading has had enough, as `head` does.
        Err(error) if output::is_closed(&error) => ExitCode::SUCCESS,
        Err(error) => {
            match exit::explain(&error) {
                reason if logs_failure => tracing::error!("{}", secrets::redact(&reason)),
                reason => say!("tallyfs: {reason}"),
            }
            exit::code_of(&error).into()
        }
    }
}

fn run(Arguments { command, mut global }: Arguments) -> anyhow::Result<()> {
    if command.logs_in() {
        global.cluster.login.load(|| Arguments::command().get_matches())?;
    }
    command.run(&global)
}

/// Clap quotes the argument that it can't use, which may be a secret in the wrong place.
fn exit_with_usage(error: &clap::Error) -> ! {
    let text = error.to_string();
    if error.use_stderr() && secrets::redact(&text) != text {
        say!("{}", text.trim_end());
        std::process::exit(error.exit_code());
    }
    error.exit()
}

/// Tokio would let the other tasks carry on, but a broken invariant has to stop the whole process.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
