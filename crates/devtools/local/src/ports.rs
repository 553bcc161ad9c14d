//! Finding loopback ports, and keeping them while their nodes are down.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

use crate::Error;

pub const DEFAULT_COORDINATOR: &str = "127.0.0.1:7400";
pub(crate) const DEFAULT_FIRST_PORT: u16 = 7400;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped cluster.
const SPARE_PORTS: Range<usize> = 10_000..32_768;
const TRIES: usize = 200;

/// Consecutive ports, each bound but not listening. A node can still bind one, and connections to it are
/// refused until then, but another cluster's search passes it by.
pub(crate) struct Ports {
    pub first: u16,
    _sockets: Vec<OwnedFd>,
}

impl Ports {
    pub fn anywhere(count: usize) -> Result<Self, Error> {
        let mut cause = io::ErrorKind::AddrNotAvailable.into();
        let firsts = SPARE_PORTS.start..SPARE_PORTS.end.saturating_sub(count);
        for _ in (0..TRIES).filter(|_| !firsts.is_empty()) {
            match Self::if_untouched(rand::random_range(firsts.clone()) as u16, count) {
                Ok(ports) => return Ok(ports),
                Err(error) => cause = error,
            }
        }
        Err(Error::NoPorts { count, cause })
    }

    pub fn if_untouched(first: u16, count: usize) -> io::Result<Self> {
        let sockets = (first..).take(count).map(|port| hold(port, false)).collect::<Result<_, _>>()?;
        Ok(Self { first, _sockets: sockets })
    }

    /// Takes back the ports of a stopped cluster, whose last connections may still linger on them.
    pub fn again(first: u16, count: usize) -> Result<Self, Error> {
        let hold = |port| hold(port, true).map_err(|cause| Error::PortTaken { port, cause });
        Ok(Self { first, _sockets: (first..=u16::MAX).take(count).map(hold).collect::<Result<_, _>>()? })
    }
}

fn hold(port: u16, share: bool) -> io::Result<OwnedFd> {
    let socket =
        rustix::net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, share)?;
    rustix::net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(socket)
}
