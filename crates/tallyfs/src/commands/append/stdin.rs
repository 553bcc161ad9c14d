//! Taking bytes from stdin, so that a stop leaves every byte that won't be stored for whoever reads it next.

use std::io;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use super::stop::{SIGNALS, StopSignal};

/// How long a stop waits for the rest of a line that has been begun.
const LINE_END_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Piece<'a> {
    Bytes(&'a [u8]),
    End,
    /// The input may go on, but no more of it will be taken.
    Stopped,
}

/// It has no buffer, which would hold bytes that nobody else could read.
pub struct Stdin {
    stop: StopSignal,
    /// It is readable once a signal has come.
    woken: UnixStream,
    line_end_deadline: Option<Instant>,
    pub taken_bytes: u64,
}

impl Stdin {
    /// From this call on, Ctrl-C and SIGTERM no longer end the process.
    pub fn open(stop: StopSignal) -> io::Result<Self> {
        let (woken, wake) = UnixStream::pair()?;
        stop.catch()?;
        for signal in SIGNALS {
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
                Ok(0) if self.stop.settle().is_some() => return Ok(Piece::Stopped),
                Ok(0) => return Ok(Piece::End),
                Ok(length) => {
                    self.taken_bytes += length as u64;
                    return Ok(Piece::Bytes(&buffer[..length]));
                }
            }
        }
    }
}
