//! TCP between machines. A partition holds bytes back and never loses them, as retransmission would.

mod socket;
mod tcp;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use runtime::net::{Listener, Stream};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;

use self::socket::{Port, stream};
use self::tcp::TcpState;
use crate::Machine;
use crate::clock::Clock;
use crate::timeline::Timeline;

/// How long the kernel waits before it asks again for a connection, and how often it does.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_TRIES: u32 = 127;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct MachineId(usize);

impl MachineId {
    pub const DRIVER: Self = Self(0);

    pub fn index(self) -> usize {
        self.0
    }
}

#[derive(Clone, Debug)]
pub struct Conditions {
    /// The one-way latency.
    pub latency: RangeInclusive<Duration>,
    /// How much can be written to a connection and not yet read.
    pub window_bytes: usize,
    /// One in this many reads and writes moves fewer bytes than it could.
    pub partial_one_in: usize,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(50)..=Duration::from_micros(500),
            window_bytes: 256 << 10,
            partial_one_in: 20,
        }
    }
}

/// Bytes that a process has just written to a connection. They may never arrive.
pub struct TappedBytes {
    pub connection: u64,
    pub caller: Arc<str>,
    pub callee: Arc<str>,
    pub from_caller: bool,
    pub bytes: Bytes,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<TcpState>>);

impl Network {
    pub(crate) fn new(timeline: Arc<Timeline>) -> Self {
        Self(Arc::new_cyclic(|this| Mutex::new(TcpState::new(timeline, this.clone()))))
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.tcp().conditions = conditions;
    }

    /// Gives a copy of everything that is sent from now on. A driver that reads this sees each write before any other
    /// task runs.
    pub fn tap(&self) -> mpsc::UnboundedReceiver<TappedBytes> {
        let (tap, tapped) = mpsc::unbounded_channel();
        self.tcp().tap = Some(tap);
        tapped
    }

    /// Adds up to `delay` to everything that `machine` sends.
    pub fn set_delay(&self, machine: &Machine, delay: Duration) {
        self.tcp().interfaces[machine.hardware.id.0].delay = delay;
    }

    /// Has each of the machine's ports ignore new callers while this many wait to be accepted, as Linux does.
    pub fn limit_accept_queue(&self, machine: &Machine, connections: usize) {
        self.tcp().interfaces[machine.hardware.id.0].accept_queue_max = connections;
    }

    /// Has `machine`'s name resolve to `other`, as when that has been given its IP address and the name server lags. With
    /// `None` the name is right again. Connections stay where they were opened to.
    pub fn set_stale_name(&self, machine: &Machine, other: Option<&Machine>) {
        self.tcp().interfaces[machine.hardware.id.0].stale_name = other.map(|other| other.hardware.id);
    }

    /// Holds back each write to `machine` that is longer than `bytes`, and all that follows it on its connection, as a
    /// wrong MTU does.
    pub fn limit_packets(&self, machine: &Machine, bytes: Option<usize>) {
        let mut tcp = self.tcp();
        tcp.interfaces[machine.hardware.id.0].packet_bytes_max = bytes.unwrap_or(usize::MAX);
        tcp.retransmit();
    }

    /// Holds back what `from` sends to `to`. No connection can be opened either way, but old ones still carry
    /// bytes the other way. Cuts nest: each needs its own [`heal_link`](Self::heal_link).
    pub fn cut(&self, from: &Machine, to: &Machine) {
        self.tcp().cuts.push((from.hardware.id, to.hardware.id));
    }

    pub fn heal_link(&self, from: &Machine, to: &Machine) {
        let mut tcp = self.tcp();
        remove_one(&mut tcp.cuts, from, to);
        tcp.retransmit();
    }

    /// Like [`heal_link`](Self::heal_link), for a story that has to know how long the held bytes then take to be sent
    /// again.
    pub fn heal_link_with_back_off(&self, from: &Machine, to: &Machine, back_off: Duration) {
        let mut tcp = self.tcp();
        remove_one(&mut tcp.cuts, from, to);
        tcp.retransmit_after(|_| back_off);
    }

    /// Holds back both directions of every connection that `caller` opens to `callee`, and of no other.
    pub fn raise_firewall(&self, caller: &Machine, callee: &Machine) {
        self.tcp().firewalls.push((caller.hardware.id, callee.hardware.id));
    }

    pub fn lower_firewall(&self, caller: &Machine, callee: &Machine) {
        let mut tcp = self.tcp();
        remove_one(&mut tcp.firewalls, caller, callee);
        tcp.retransmit();
    }

    /// Cuts both ways between the two sides.
    pub fn partition(&self, one_side: &[Machine], other_side: &[Machine]) {
        for one in one_side {
            for other in other_side {
                self.cut(one, other);
                self.cut(other, one);
            }
        }
    }

    /// Ends every cut, firewall, delay, stale name and limit on packets.
    pub fn heal(&self) {
        let mut tcp = self.tcp();
        tcp.cuts.clear();
        tcp.firewalls.clear();
        for interface in &mut tcp.interfaces {
            interface.delay = Duration::ZERO;
            interface.stale_name = None;
            interface.packet_bytes_max = usize::MAX;
        }
        tcp.retransmit();
    }

    /// The numbers of the connections that `caller` has opened to `callee`, and that `callee` still holds.
    pub fn connections(&self, caller: &Machine, callee: &Machine) -> Vec<u64> {
        self.tcp().held_connections(caller.hardware.id, callee.hardware.id)
    }

    /// How many connections the machine has tried to open, with its probes.
    pub fn connect_count(&self, machine: &Machine) -> usize {
        self.tcp().interfaces[machine.hardware.id.0].connect_count
    }

    /// Resets one in so many of the machine's connections.
    pub fn reset_connections(&self, machine: &Machine, one_in: usize) {
        self.tcp().reset_some(machine.hardware.id, one_in);
    }

    pub(crate) fn attach(&self, name: &str) -> MachineId {
        self.tcp().attach(name)
    }

    pub(crate) fn close_all(&self, machine: MachineId) {
        self.tcp().close_all(machine);
    }

    pub(crate) fn cut_power(&self, machine: MachineId) {
        self.tcp().cut_power(machine);
    }

    pub(crate) fn boot(&self, machine: MachineId) {
        self.tcp().boot(machine);
    }

    pub(crate) fn listen(&self, machine: MachineId, addr: &str) -> io::Result<Box<dyn Listener>> {
        let (binding, addr) = self.tcp().bind(machine, split(addr)?.1)?;
        let id = BuildHasherDefault::<DefaultHasher>::new().hash_one((&addr, self.tcp().boots(machine)));
        Ok(Box::new(Port { network: self.clone(), binding, addr, id }))
    }

    pub(crate) async fn connect(
        self,
        caller: MachineId,
        clock: Arc<Clock>,
        addr: String,
        first: Vec<u8>,
        resets: bool,
    ) -> io::Result<Stream> {
        let open = |callee, port| {
            let answer = self.tcp().open(caller, callee, port, &first)?;
            answer.iter().filter(|_| resets).for_each(|end| self.tcp().reset_on_close(*end));
            Some(answer.map(|end| stream(&self, end)))
        };
        let mut stream = self.ask_until_answered(caller, &clock, &addr, open).await?;
        stream.writer.write_all(&first).await?;
        Ok(stream)
    }

    pub(crate) async fn probe(self, caller: MachineId, clock: Arc<Clock>, addr: String) -> io::Result<()> {
        let probe = |callee, port| self.tcp().probe(caller, callee, port);
        self.ask_until_answered(caller, &clock, &addr, probe).await
    }

    async fn ask_until_answered<T>(
        &self,
        caller: MachineId,
        clock: &Arc<Clock>,
        addr: &str,
        ask: impl Fn(MachineId, u16) -> Option<io::Result<T>>,
    ) -> io::Result<T> {
        let (name, port) = split(addr)?;
        let callee = self.tcp().resolve(caller, name)?;
        self.tcp().interfaces[caller.0].connect_count += 1;
        for _ in 0..CONNECT_TRIES {
            let (there, back) = {
                let tcp = self.tcp();
                (tcp.latency(caller), tcp.latency(callee))
            };
            clock.sleep(there).await;
            if let Some(answer) = ask(callee, port) {
                clock.sleep(back).await;
                return answer;
            }
            clock.sleep(CONNECT_RETRY_INTERVAL).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn tcp(&self) -> MutexGuard<'_, TcpState> {
        self.0.lock()
    }
}

fn split(addr: &str) -> io::Result<(&str, u16)> {
    let parts = addr.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "invalid socket address"))
}

fn remove_one(pairs: &mut Vec<(MachineId, MachineId)>, from: &Machine, to: &Machine) {
    if let Some(index) = pairs.iter().position(|pair| *pair == (from.hardware.id, to.hardware.id)) {
        pairs.swap_remove(index);
    }
}
