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
mod log_queue;
mod logging;
mod login;
mod node;
mod output;
mod progress;
mod public_certificate;
mod records;
mod secrets;
mod signals;
mod spare_memory;
mod stdout;
mod units;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::process::ExitCode;
use std::thread;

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
    if arguments.command.is_node() {
        return run_node(arguments);
    }
    logging::start_for_command(arguments.global.log_format);
    match config::complete(arguments).and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever was reading has had enough, as `head` does.
        Err(error) if output::is_closed(&error) => ExitCode::SUCCESS,
        Err(error) => {
            say!("tallyfs: {}", exit::explain(&error));
            exit::code_of(&error).into()
        }
    }
}

/// Not even a node's last words wait for the log's reader, since its other threads serve until the process has ended.
fn run_node(arguments: Arguments) -> ExitCode {
    if let Err(error) = log_queue::start().and_then(|()| runtime::disk::reserve_threads()) {
        say!("tallyfs: can't start threads: {error}");
        return exit::Exit::Failed.into();
    }
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = Backtrace::capture();
        let is_captured = backtrace.status() == BacktraceStatus::Captured;
        let backtrace = if is_captured { format!("\n{backtrace}") } else { String::new() };
        log_queue::say_last(&format!(
            "thread '{}' {panic}{backtrace}",
            thread::current().name().unwrap_or("")
        ));
        log_queue::flush();
        std::process::abort();
    }));
    let log_format = arguments.global.log_format;
    logging::start_for_node(log_format);
    let outcome = config::complete(arguments).and_then(run).inspect_err(|error| {
        let reason = secrets::redact(&exit::explain(error));
        match log_format {
            logging::Format::Json => tracing::error!("{reason}"),
            logging::Format::Text => log_queue::say_last(&format!("tallyfs: {reason}")),
        }
    });
    log_queue::flush();
    outcome.map_or_else(|error| exit::code_of(&error).into(), |()| ExitCode::SUCCESS)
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
