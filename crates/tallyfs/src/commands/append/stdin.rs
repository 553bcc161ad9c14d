//! Taking bytes from stdin, so that a stop leaves every byte that won't be stored for whoever reads it next.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use signal_hook::consts::{SIGINT, SIGTERM};

/// How long a stop waits for the rest of a line that has been begun.
const LINE_END_TIMEOUT: Duration = Duration::from_secs(2);

/// The signal that has asked the command to stop.
///
/// The handler itself sets it. Ctrl-C also kills the program that writes the input, and a task could hear of the signal only
/// after the reader had taken that program's unfinished line for its last one.
#[derive(Clone, Default)]
pub struct StopSignal(Arc<AtomicUsize>);

impl StopSignal {
    pub fn get(&self) -> Option<i32> {
        Some(self.0.load(SeqCst) as i32).filter(|signal| *signal != 0)
    }
}

pub enum Piece<'a> {
    Bytes(&'a [u8]),
    End,
    /// The input may go on, but no more of it will be taken.
    Stopped,
}

/// It has no buffer, which would hold bytes that nobody else could read.
pub struct Stdin {
    pub stop: StopSignal,
    /// It is readable once a signal has come.
    woken: UnixStream,
    line_end_deadline: Option<Instant>,
    pub taken_bytes: u64,
}

impl Stdin {
    /// From this call on, Ctrl-C and SIGTERM no longer end the process.
    pub fn open() -> io::Result<Self> {
        let (stop, (woken, wake)) = (StopSignal::default(), UnixStream::pair()?);
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_usize(signal, stop.0.clone(), signal as usize)?;
            signal_hook::low_level::pipe::register(signal, wake.try_clone()?)?;
        }
        Ok(Self { stop, woken, line_end_deadline: None, taken_bytes: 0 })
    }

    /// After a stop it takes only the rest of a line, and a byte at a time, so that the next line stays whole in the input.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8], is_within_line: bool) -> io::Result<Piece<'a>> {
        let stdin = io::stdin();
        loop {
            let is_stopping = self.stop.get().is_some();
            let mut awaited = [PollFd::new(&stdin, PollFlags::IN), PollFd::new(&self.woken, PollFlags::IN)];
            let polled = if is_stopping {
                let deadline =
                    self.line_end_deadline.get_or_insert_with(|| Instant::now() + LINE_END_TIMEOUT);
                let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|_| is_within_line)
                else {
                    return Ok(Piece::Stopped);
                };
                poll(&mut awaited[..1], Some(&Timespec::try_from(left).expect("it is a few seconds")))
            } else {
                poll(&mut awaited, None)
            };
            let wanted = if is_stopping { 1 } else { buffer.len() };
            let read = polled.and_then(|_| match awaited[0].revents().is_empty() {
                true => Err(Errno::AGAIN),
                false => rustix::io::read(&stdin, &mut buffer[..wanted]),
            });
            match read {
                Err(Errno::INTR | Errno::AGAIN) => {}
                Err(error) => return Err(error.into()),
                Ok(0) if self.stop.get().is_some() => return Ok(Piece::Stopped),
                Ok(0) => return Ok(Piece::End),
                Ok(length) => {
                    self.taken_bytes += length as u64;
                    return Ok(Piece::Bytes(&buffer[..length]));
                }
            }
        }
    }
}
