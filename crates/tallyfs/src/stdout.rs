//! What the kernel can tell of the program that reads stdout.

use std::io::{self, IsTerminal};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketType, sockopt};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Stdout(FileType);

impl Stdout {
    pub fn new() -> io::Result<Self> {
        Ok(Self(FileType::from_raw_mode(rustix::fs::fstat(io::stdout())?.st_mode)))
    }

    /// Whether [`Self::unread_bytes_max`] holds. A terminal and a datagram socket drop what is unread, and leave no sign of it.
    pub fn can_count_unread(self) -> bool {
        !io::stdout().is_terminal() && sockopt::socket_type(io::stdout()) != Ok(SocketType::DGRAM)
    }

    /// The most that has been written and may not have been read. Over a network, what the peer's kernel has counts as read.
    pub fn unread_bytes_max(self, has_write_failed: bool) -> io::Result<u64> {
        match self.0 {
            // A pipe keeps its contents, and counts them, for as long as either end is open.
            FileType::Fifo => Ok(rustix::io::ioctl_fionread(io::stdout())?),
            // A socket drops its contents when its reader leaves. It first sets an error, which the next write clears.
            FileType::Socket => {
                let queued_bytes = send_queue_bytes()?;
                let has_dropped_some = has_write_failed || events().contains(PollFlags::ERR);
                Ok(if has_dropped_some { u64::MAX } else { queued_bytes })
            }
            _ => Ok(0),
        }
    }

    /// Whether it is a pipe or a socket that nobody can read any longer.
    pub fn has_lost_consumer(self) -> bool {
        matches!(self.0, FileType::Fifo | FileType::Socket)
            && events().intersects(PollFlags::ERR | PollFlags::HUP)
    }

    pub async fn until_consumer_is_lost(self) {
        while !self.has_lost_consumer() {
            runtime::sleep(POLL_INTERVAL).await;
        }
    }

    /// To be asked once the consumer is lost. It clears the error by which [`Self::unread_bytes_max`] knows of dropped output.
    pub fn check_consumer_chose_to_leave(self) -> io::Result<()> {
        if is_network_socket() {
            sockopt::socket_error(io::stdout())??;
            return Err(Errno::PIPE.into());
        }
        Ok(())
    }

    /// Makes what has been written survive a power cut, if it went to a file.
    pub fn sync(self) -> io::Result<()> {
        if self.0 == FileType::RegularFile {
            rustix::fs::fdatasync(io::stdout())?;
        }
        Ok(())
    }
}

/// A local consumer that leaves has an exit status of its own to tell of a failure. Over a network only ours can.
pub fn is_network_socket() -> bool {
    sockopt::socket_domain(io::stdout()).is_ok_and(|family| family != AddressFamily::UNIX)
}

fn events() -> PollFlags {
    let stdout = io::stdout();
    let mut polled = [PollFd::new(&stdout, PollFlags::empty())];
    _ = rustix::event::poll(&mut polled, Some(&Timespec::default()));
    polled[0].revents()
}

/// A local socket counts each write whole, with its overhead, until all of it has been read.
#[allow(unsafe_code)]
fn send_queue_bytes() -> io::Result<u64> {
    let mut bytes: libc::c_uint = 0;
    // SAFETY: this request writes one integer.
    match unsafe { libc::ioctl(libc::STDOUT_FILENO, libc::TIOCOUTQ, &mut bytes) } {
        0 => Ok(bytes.into()),
        _ => Err(io::Error::last_os_error()),
    }
}
