//! A batch of records as the stdin of `consume`'s command.
//!
//! It is a pipe, since what is left in one is exactly what the command hasn't read. The last record goes in only once all the
//! others have been taken, so a command that stops early leaves something there even if it reads into a large buffer.
//!
//! A process of its own fills the pipe, so that the command gets the whole batch even if `consume` is killed meanwhile.

use std::fs::File;
use std::io::{self, BufWriter, PipeReader, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use client::Record;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::records::Format;
use crate::stdout::Stdout;

/// The name under which this program fills a pipe.
const FEEDER: &str = "tallyfs-batch-input";
const POLL_INTERVAL_MIN: Duration = Duration::from_micros(100);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(5);

pub struct BatchInput {
    pipe: PipeReader,
    feeder: Child,
}

impl BatchInput {
    pub fn new(records: &[Record], format: Format) -> io::Result<Self> {
        let mut file =
            BufWriter::with_capacity(256 << 10, File::from(memfd_create("batch", MemfdFlags::CLOEXEC)?));
        let mut json_line = Vec::new();
        let (last, others) = records.split_last().expect("no command runs for an empty batch");
        others.iter().try_for_each(|record| format.write(record, false, &mut json_line, &mut file))?;
        let last_starts_at = file.stream_position()?;
        format.write(last, false, &mut json_line, &mut file)?;
        file.flush()?;
        file.rewind()?;
        let (pipe, writer) = io::pipe()?;
        let mut feeder = Command::new("/proc/self/exe");
        feeder.arg0(FEEDER).arg(last_starts_at.to_string()).process_group(0);
        feeder.stdin(file.into_inner()?).stdout(writer).stderr(Stdio::null());
        ignore_termination(&mut feeder);
        Ok(Self { pipe, feeder: feeder.spawn()? })
    }

    pub fn stdin(&self) -> io::Result<PipeReader> {
        self.pipe.try_clone()
    }

    /// To be asked once the command has ended.
    pub fn was_read_whole(mut self) -> io::Result<bool> {
        let unread_bytes = io::copy(&mut (&self.pipe).take(1), &mut io::sink())?;
        Ok(unread_bytes == 0 && self.feeder.wait()?.success())
    }
}

impl Drop for BatchInput {
    fn drop(&mut self) {
        _ = self.feeder.kill();
        _ = self.feeder.wait();
    }
}

/// A service manager sends SIGTERM to every process, and the command may go on to finish its batch.
#[allow(unsafe_code)]
fn ignore_termination(feeder: &mut Command) {
    // SAFETY: `signal` is async-signal-safe.
    unsafe {
        feeder.pre_exec(|| {
            libc::signal(libc::SIGTERM, libc::SIG_IGN);
            Ok(())
        });
    }
}

/// Fills the pipe, if this process was started for that.
pub fn run_as_feeder() -> Option<ExitCode> {
    let mut words = std::env::args_os();
    words.next().filter(|name| name == FEEDER)?;
    let last_starts_at = words.next()?.to_str()?.parse().ok()?;
    Some(if feed(last_starts_at).is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn feed(last_starts_at: u64) -> io::Result<()> {
    let stdout = Stdout::new()?;
    let mut pipe = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    io::copy(&mut io::stdin().take(last_starts_at), &mut pipe)?;
    let mut interval = POLL_INTERVAL_MIN;
    while stdout.unread_bytes_max(false)? > 0 && !stdout.has_lost_consumer() {
        std::thread::sleep(interval);
        interval = POLL_INTERVAL_MAX.min(2 * interval);
    }
    io::copy(&mut io::stdin(), &mut pipe).map(drop)
}
