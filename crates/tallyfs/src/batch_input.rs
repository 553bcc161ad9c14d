//! A batch of records as the stdin of `consume`'s command.
//!
//! It is a pipe, since what is left in one is exactly what the command hasn't read. No read runs on into the last
//! record from the others, so a command that stops early leaves something there even if it reads into a large buffer.
//!
//! A batch that fits is all in the pipe before the command starts, so even a read that may not block succeeds. A larger one is fed
//! by a process of its own, so that the command gets the whole batch even if `consume` is killed meanwhile.

use std::fs::File;
use std::io::{self, BufWriter, PipeReader, PipeWriter, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use client::Record;
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};

use crate::records::Format;
use crate::stdout::Stdout;

/// The name under which this program fills a pipe.
const FEEDER: &str = "tallyfs-batch-input";
const POLL_INTERVAL_MIN: Duration = Duration::from_micros(100);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(5);
/// The most that Linux gives an unprivileged process by default.
const PIPE_BYTES: usize = 1 << 20;

pub struct BatchInput {
    pipe: PipeReader,
    feeder: Option<Child>,
}

impl BatchInput {
    pub fn new(records: &[Record], path: Option<&str>, format: Format) -> io::Result<Self> {
        let mut file =
            BufWriter::with_capacity(256 << 10, File::from(memfd_create("batch", MemfdFlags::CLOEXEC)?));
        let mut json_line = Vec::new();
        let (last, others) = records.split_last().expect("no command runs for an empty batch");
        others.iter().try_for_each(|record| format.write(record, path, false, &mut json_line, &mut file))?;
        let last_starts_at = file.stream_position()?;
        format.write(last, path, false, &mut json_line, &mut file)?;
        let mut file = file.into_inner()?;
        if let Ok(pipe) = filled_pipe(&file, last_starts_at) {
            return Ok(Self { pipe, feeder: None });
        }
        file.rewind()?;
        let (pipe, writer) = io::pipe()?;
        let mut feeder = Command::new("/proc/self/exe");
        feeder.arg0(FEEDER).arg(last_starts_at.to_string()).process_group(0);
        feeder.stdin(file).stdout(writer).stderr(Stdio::null());
        ignore_termination(&mut feeder);
        Ok(Self { pipe, feeder: Some(feeder.spawn()?) })
    }

    pub fn stdin(&self) -> io::Result<PipeReader> {
        self.pipe.try_clone()
    }

    /// To be asked once the command has ended.
    pub fn was_read_whole(mut self) -> io::Result<bool> {
        let unread_bytes = io::copy(&mut (&self.pipe).take(1), &mut io::sink())?;
        Ok(unread_bytes == 0
            && self.feeder.as_mut().map(Child::wait).transpose()?.is_none_or(|it| it.success()))
    }
}

impl Drop for BatchInput {
    fn drop(&mut self) {
        if let Some(feeder) = &mut self.feeder {
            _ = feeder.kill();
            _ = feeder.wait();
        }
    }
}

/// A pipe that holds all of `batch` and has no writer. It fails if the batch doesn't fit.
fn filled_pipe(mut batch: &File, last_starts_at: u64) -> io::Result<PipeReader> {
    let (pipe, mut writer) = io::pipe()?;
    fcntl_setpipe_size(&writer, PIPE_BYTES)?;
    batch.rewind()?;
    if last_starts_at > 0 {
        splice_exactly(batch, &writer, last_starts_at - 1)?;
        // A read ends with a packet (pipe(2)), and can't cut one of a single byte short. Nothing is merged into spliced pages.
        let mut packet = [0];
        batch.read_exact(&mut packet)?;
        fcntl_setfl(&writer, OFlags::DIRECT | OFlags::NONBLOCK)?;
        writer.write_all(&packet)?;
    }
    splice_exactly(batch, &writer, batch.metadata()?.len() - last_starts_at)?;
    Ok(pipe)
}

fn splice_exactly(file: &File, pipe: &PipeWriter, mut bytes: u64) -> io::Result<()> {
    while bytes > 0 {
        match splice(file, None, pipe, None, bytes as usize, SpliceFlags::NONBLOCK)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            moved => bytes -= moved as u64,
        }
    }
    Ok(())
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
