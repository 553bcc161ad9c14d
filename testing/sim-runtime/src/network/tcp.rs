//! The kernels' side of every connection, and the packets between them.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::io::{self, ErrorKind, IoSlice};
use std::mem;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::io::ReadBuf;
use tokio::sync::mpsc;

use runtime::net::{AcceptQueue, Pass};

use super::{Conditions, MachineId, TappedBytes};
use crate::Random;
use crate::timeline::Timeline;

const FIRST_FREE_PORT: u16 = 32768;

/// How long TCP's back-off can outlast a partition.
const RETRANSMISSION_DELAY_MAX: Duration = Duration::from_secs(2);

pub(super) struct TcpState {
    timeline: Arc<Timeline>,
    this: Weak<Mutex<Self>>,
    pub conditions: Conditions,
    pub interfaces: Vec<Interface>,
    pub cuts: Vec<(MachineId, MachineId)>,
    pub firewalls: Vec<(MachineId, MachineId)>,
    pub tap: Option<mpsc::UnboundedSender<TappedBytes>>,
    bindings: BTreeMap<BindingId, Binding>,
    /// The caller's end, then the callee's.
    connections: FxHashMap<u64, [End; 2]>,
    /// Ends whose next packet couldn't get through.
    held: Vec<EndId>,
    issued: u64,
}

pub(super) struct Interface {
    name: Arc<str>,
    powered: bool,
    boots: u32,
    pub delay: Duration,
    pub accept_queue_max: usize,
    /// The machine that this one's name wrongly resolves to.
    pub stale_name: Option<MachineId>,
    /// Longer writes don't reach this machine.
    pub packet_bytes_max: usize,
    pub connect_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BindingId(u64);

struct Binding {
    machine: MachineId,
    port: u16,
    backlog: VecDeque<(EndId, IpAddr)>,
    acceptor: Option<Waker>,
    ignores_probes: bool,
    pass: Option<Pass>,
}

#[derive(Clone, Copy)]
pub(super) struct EndId {
    connection: u64,
    side: usize,
}

struct End {
    machine: MachineId,
    /// The halves that its process still holds. With none, the kernel answers any data with a reset.
    halves: u8,
    /// The packets in flight, each with its time of arrival. The first is always either scheduled or held.
    outgoing: VecDeque<(Duration, Packet)>,
    /// The bytes written here, and not yet read at the other end.
    unread_bytes: usize,
    received: VecDeque<Bytes>,
    sent_finish: bool,
    received_finish: bool,
    was_reset: bool,
    /// It has no linger, so what its kernel would have to send again is lost at its close.
    resets_on_close: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

enum Packet {
    Data(Bytes),
    Finish,
    Reset,
}

impl Packet {
    fn fits(&self, bytes_max: usize) -> bool {
        !matches!(self, Self::Data(bytes) if bytes.len() > bytes_max)
    }
}

impl End {
    fn new(machine: MachineId) -> Self {
        Self {
            machine,
            halves: 2,
            outgoing: VecDeque::new(),
            unread_bytes: 0,
            received: VecDeque::new(),
            sent_finish: false,
            received_finish: false,
            was_reset: false,
            resets_on_close: false,
            reader: None,
            writer: None,
        }
    }

    fn reset(&mut self) {
        self.was_reset = true;
        wake(&mut self.reader);
        wake(&mut self.writer);
    }
}

fn wake(waiting: &mut Option<Waker>) {
    if let Some(waker) = waiting.take() {
        waker.wake();
    }
}

/// Machines and ports.
impl TcpState {
    pub fn new(timeline: Arc<Timeline>, this: Weak<Mutex<Self>>) -> Self {
        Self {
            timeline,
            this,
            conditions: Conditions::default(),
            interfaces: Vec::new(),
            cuts: Vec::new(),
            firewalls: Vec::new(),
            tap: None,
            bindings: BTreeMap::new(),
            connections: FxHashMap::default(),
            held: Vec::new(),
            issued: 0,
        }
    }

    pub fn attach(&mut self, name: &str) -> MachineId {
        self.interfaces.push(Interface {
            name: name.into(),
            powered: true,
            boots: 1,
            delay: Duration::ZERO,
            accept_queue_max: usize::MAX,
            stale_name: None,
            packet_bytes_max: usize::MAX,
            connect_count: 0,
        });
        MachineId(self.interfaces.len() - 1)
    }

    pub fn resolve(&self, asker: MachineId, name: &str) -> io::Result<MachineId> {
        let named = self.interfaces.iter().position(|interface| *interface.name == *name).map(MachineId);
        let named = named.map(|machine| self.interfaces[machine.0].stale_name.unwrap_or(machine));
        let own = matches!(name, "localhost" | "127.0.0.1").then_some(asker);
        named.or(own).ok_or_else(|| io::Error::other("failed to look up the address"))
    }

    pub fn bind(&mut self, machine: MachineId, port: u16) -> io::Result<(BindingId, String)> {
        let mut choices = if port == 0 { FIRST_FREE_PORT..=u16::MAX } else { port..=port };
        let port =
            choices.find(|port| self.binding_at(machine, *port).is_none()).ok_or(ErrorKind::AddrInUse)?;
        self.issued += 1;
        let id = BindingId(self.issued);
        self.bindings.insert(
            id,
            Binding {
                machine,
                port,
                backlog: VecDeque::new(),
                acceptor: None,
                ignores_probes: false,
                pass: None,
            },
        );
        Ok((id, format!("{}:{port}", self.interfaces[machine.0].name)))
    }

    pub fn unbind(&mut self, id: BindingId) {
        for (end, _) in self.bindings.remove(&id).into_iter().flat_map(|binding| binding.backlog) {
            self.abort(end);
        }
    }

    fn binding_at(&mut self, machine: MachineId, port: u16) -> Option<&mut Binding> {
        self.bindings.values_mut().find(|binding| (binding.machine, binding.port) == (machine, port))
    }

    /// The caller's end of a new connection, or `None` if the callee doesn't answer.
    pub fn open(
        &mut self,
        caller: MachineId,
        callee: MachineId,
        port: u16,
        first: &[u8],
    ) -> Option<io::Result<EndId>> {
        if !self.can_connect(caller, callee, port, first) {
            return None;
        }
        self.issued += 1;
        let connection = self.issued;
        let Some(binding) = self.binding_at(callee, port) else {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        };
        binding
            .backlog
            .push_back((EndId { connection, side: 1 }, Ipv4Addr::from_bits(caller.0 as u32).into()));
        wake(&mut binding.acceptor);
        self.connections.insert(connection, [End::new(caller), End::new(callee)]);
        Some(Ok(EndId { connection, side: 0 }))
    }

    /// Like [`open`](Self::open), for a connection that is reset at once.
    pub fn probe(&mut self, caller: MachineId, callee: MachineId, port: u16) -> Option<io::Result<()>> {
        if self.binding_at(callee, port).is_some_and(|binding| binding.ignores_probes) {
            return self.can_connect(caller, callee, port, &[]).then_some(Ok(()));
        }
        Some(self.open(caller, callee, port, &[])?.map(|end| self.abort(end)))
    }

    pub fn ignore_probes(&mut self, id: BindingId) {
        if let Some(binding) = self.bindings.get_mut(&id) {
            binding.ignores_probes = true;
        }
    }

    pub fn admit_only(&mut self, id: BindingId, pass: Option<Pass>) {
        if let Some(binding) = self.bindings.get_mut(&id) {
            binding.pass = pass;
        }
    }

    pub fn accept_queue(&self, id: BindingId) -> io::Result<AcceptQueue> {
        let binding = self.bindings.get(&id).ok_or(ErrorKind::NotConnected)?;
        Ok(AcceptQueue {
            len: binding.backlog.len(),
            capacity: self.interfaces[binding.machine.0].accept_queue_max,
        })
    }

    fn can_connect(&mut self, caller: MachineId, callee: MachineId, port: u16, first: &[u8]) -> bool {
        let (queued, pass) =
            self.binding_at(callee, port).map_or((0, None), |it| (it.backlog.len(), it.pass));
        queued < self.interfaces[callee.0].accept_queue_max
            && pass.is_none_or(|pass| first.starts_with(&pass))
            && self.can_deliver([caller, callee], 0)
            && self.can_deliver([caller, callee], 1)
    }

    pub fn accept(&mut self, id: BindingId, waker: &Waker) -> Poll<(EndId, IpAddr)> {
        let Some(binding) = self.bindings.get_mut(&id) else { return Poll::Pending };
        binding.acceptor = Some(waker.clone());
        binding.backlog.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn close_all(&mut self, machine: MachineId) {
        self.bindings.retain(|_, binding| binding.machine != machine);
        for id in self.ends_on(machine) {
            if self.timeline.random.one_in(2) {
                self.lose_tail(id);
                self.abort(id);
            } else {
                self.finish(id);
                self.drop_half(id);
                self.drop_half(id);
            }
        }
    }

    pub fn cut_power(&mut self, machine: MachineId) {
        self.interfaces[machine.0].powered = false;
        self.bindings.retain(|_, binding| binding.machine != machine);
        for id in self.ends_on(machine) {
            self.lose_tail(id);
            self.end(id).expect("just listed").halves = 0;
        }
    }

    pub fn boots(&self, machine: MachineId) -> u32 {
        self.interfaces[machine.0].boots
    }

    pub fn boot(&mut self, machine: MachineId) {
        self.interfaces[machine.0].boots += 1;
        self.interfaces[machine.0].powered = true;
        self.retransmit();
    }

    pub fn held_connections(&self, caller: MachineId, callee: MachineId) -> Vec<u64> {
        let is_held = |[from, to]: &[End; 2]| from.machine == caller && to.machine == callee && to.halves > 0;
        self.connections.iter().filter(|(_, ends)| is_held(ends)).map(|(number, _)| *number).collect()
    }

    pub fn reset_some(&mut self, machine: MachineId, one_in: usize) {
        for id in self.ends_on(machine) {
            if self.timeline.random.one_in(one_in) {
                self.lose_tail(id);
                self.end(id).expect("just listed").reset();
                self.send(id, Packet::Reset);
            }
        }
    }

    fn ends_on(&self, machine: MachineId) -> Vec<EndId> {
        let ends = self.connections.iter().flat_map(|(&connection, ends)| {
            let open_here = move |&side: &usize| ends[side].machine == machine && ends[side].halves > 0;
            (0..2).filter(open_here).map(move |side| EndId { connection, side })
        });
        ends.collect()
    }
}

/// Reading, writing and closing.
impl TcpState {
    pub fn write(&mut self, id: EndId, pieces: &[IoSlice<'_>], waker: &Waker) -> Poll<io::Result<usize>> {
        let window_bytes = self.conditions.window_bytes;
        let offered = self.perhaps_fewer(pieces.iter().map(|piece| piece.len()).sum());
        let Some(end) = self.end(id).filter(|end| !end.was_reset && !end.sent_finish) else {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        };
        if end.unread_bytes >= window_bytes {
            end.writer = Some(waker.clone());
            return Poll::Pending;
        }
        let length = offered.min(window_bytes - end.unread_bytes);
        end.unread_bytes += length;
        let mut bytes = Vec::with_capacity(length);
        for piece in pieces {
            bytes.extend_from_slice(&piece[..piece.len().min(length - bytes.len())]);
        }
        if length > 0 {
            let bytes = Bytes::from(bytes);
            self.send_to_tap(id, &bytes);
            self.send(id, Packet::Data(bytes));
        }
        Poll::Ready(Ok(length))
    }

    pub fn read(&mut self, id: EndId, into: &mut ReadBuf<'_>, waker: &Waker) -> Poll<io::Result<()>> {
        // As on Linux, what came before a reset can still be read.
        let Some(end) = self.end(id).filter(|end| !end.was_reset || !end.received.is_empty()) else {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        };
        if end.received.is_empty() && !end.received_finish {
            end.reader = Some(waker.clone());
            return Poll::Pending;
        }
        let available: usize = end.received.iter().map(Bytes::len).sum();
        let length = self.perhaps_fewer(available.min(into.remaining()));
        let ends = self.connections.get_mut(&id.connection).expect("just found");
        let mut left = length;
        while left > 0 {
            let piece = &mut ends[id.side].received[0];
            let taken = left.min(piece.len());
            into.put_slice(&piece[..taken]);
            piece.advance(taken);
            left -= taken;
            ends[id.side].received.pop_front_if(|piece| piece.is_empty());
        }
        ends[1 - id.side].unread_bytes -= length;
        wake(&mut ends[1 - id.side].writer);
        Poll::Ready(Ok(()))
    }

    pub fn finish(&mut self, id: EndId) {
        if self.end(id).is_some_and(|end| !mem::replace(&mut end.sent_finish, true)) {
            self.send(id, Packet::Finish);
        }
    }

    pub fn reset_on_close(&mut self, id: EndId) {
        self.end(id).into_iter().for_each(|end| end.resets_on_close = true);
    }

    pub fn drop_half(&mut self, id: EndId) {
        match self.end(id) {
            Some(end) if end.halves == 1 && end.resets_on_close => {
                self.lose_undeliverable(id);
                self.abort(id)
            }
            Some(end) if end.halves == 1 && !end.received.is_empty() => self.abort(id),
            Some(end) => end.halves -= 1,
            None => {}
        }
        self.forget_if_over(id.connection);
    }

    fn send_to_tap(&self, id: EndId, bytes: &Bytes) {
        self.timeline.add_to_trace(FxBuildHasher.hash_one(bytes));
        if let Some(tap) = &self.tap {
            let EndId { connection, side } = id;
            let [caller, callee] = self.connections[&connection]
                .each_ref()
                .map(|end| self.interfaces[end.machine.0].name.clone());
            let _ = tap.send(TappedBytes {
                connection,
                caller,
                callee,
                from_caller: side == 0,
                bytes: bytes.clone(),
            });
        }
    }

    fn abort(&mut self, id: EndId) {
        if let Some(end) = self.end(id) {
            end.halves = 0;
            self.send(id, Packet::Reset);
        }
    }

    /// Drops what needs its kernel to send it again. What is on its way arrives, however slow the link.
    fn lose_undeliverable(&mut self, id: EndId) {
        let is_held = self.held.iter().any(|it| (it.connection, it.side) == (id.connection, id.side));
        let is_on_its_way = !is_held && self.can_deliver_next(&self.connections[&id.connection], id.side);
        let Some(end) = self.end(id).filter(|_| !is_on_its_way) else { return };
        end.outgoing.truncate(1);
        if let Some((_, Packet::Data(scheduled))) = end.outgoing.front_mut() {
            scheduled.clear();
        }
    }

    /// Drops what hadn't left the machine yet.
    fn lose_tail(&mut self, id: EndId) {
        let random = self.timeline.random.clone();
        let Some(end) = self.end(id) else { return };
        let kept = random.below(end.outgoing.len() + 1);
        end.outgoing.truncate(kept.max(1));
        if let (0, Some((_, Packet::Data(scheduled)))) = (kept, end.outgoing.front_mut()) {
            scheduled.truncate(random.below(scheduled.len()));
        }
    }

    fn end(&mut self, id: EndId) -> Option<&mut End> {
        self.connections.get_mut(&id.connection).map(|ends| &mut ends[id.side]).filter(|end| end.halves > 0)
    }

    fn perhaps_fewer(&self, bytes: usize) -> usize {
        let random = &self.timeline.random;
        if bytes > 1 && random.one_in(self.conditions.partial_one_in) {
            random.between(1..=bytes)
        } else {
            bytes
        }
    }

    fn forget_if_over(&mut self, connection: u64) {
        let over = |ends: &[End; 2]| ends.iter().all(|end| end.halves == 0);
        if self.connections.get(&connection).is_some_and(over) {
            self.connections.remove(&connection);
        }
    }
}

/// Packets.
impl TcpState {
    pub fn latency(&self, from: MachineId) -> Duration {
        let (random, delay) = (&self.timeline.random, self.interfaces[from.0].delay);
        let extra = if delay.is_zero() { delay } else { random.time(delay / 8..=delay) };
        random.time(self.conditions.latency.clone()) + extra
    }

    fn can_deliver(&self, machines: [MachineId; 2], from_side: usize) -> bool {
        let (from, to) = (machines[from_side], machines[1 - from_side]);
        self.interfaces[to.0].powered
            && !self.cuts.contains(&(from, to))
            && !self.firewalls.contains(&machines.into())
    }

    fn can_deliver_next(&self, ends: &[End; 2], from_side: usize) -> bool {
        let bytes_max = self.interfaces[ends[1 - from_side].machine.0].packet_bytes_max;
        self.can_deliver([ends[0].machine, ends[1].machine], from_side)
            && ends[from_side].outgoing.front().is_none_or(|(_, packet)| packet.fits(bytes_max))
    }

    fn send(&mut self, id: EndId, packet: Packet) {
        let arrival = self.timeline.now() + self.latency(self.connections[&id.connection][id.side].machine);
        let outgoing = &mut self.connections.get_mut(&id.connection).expect("just found")[id.side].outgoing;
        outgoing.push_back((arrival, packet));
        if outgoing.len() == 1 {
            self.deliver_at(arrival, id);
        }
    }

    fn deliver_at(&self, time: Duration, id: EndId) {
        let tcp = self.this.upgrade().expect("it is being called");
        self.timeline.call_at(time, move || tcp.lock().deliver(id));
    }

    fn deliver(&mut self, id: EndId) {
        let Some(ends) = self.connections.get(&id.connection) else { return };
        if !self.can_deliver_next(ends, id.side) {
            return self.held.push(id);
        }
        let ends = self.connections.get_mut(&id.connection).expect("just found");
        let [from, to] = ends.get_disjoint_mut([id.side, 1 - id.side]).expect("two sides");
        let mut unwanted = false;
        let bytes_max = self.interfaces[to.machine.0].packet_bytes_max;
        while let Some((_, packet)) = from
            .outgoing
            .pop_front_if(|(arrival, packet)| *arrival <= self.timeline.now() && packet.fits(bytes_max))
        {
            match packet {
                Packet::Data(_) if to.halves == 0 => unwanted = true,
                Packet::Data(_) if to.was_reset => {}
                Packet::Data(bytes) if bytes.is_empty() => {}
                Packet::Data(bytes) => to.received.push_back(bytes),
                Packet::Finish => to.received_finish = true,
                Packet::Reset => to.reset(),
            }
        }
        wake(&mut to.reader);
        if let Some(&(arrival, _)) = from.outgoing.front() {
            self.deliver_at(arrival, id);
        }
        if unwanted {
            self.send(EndId { side: 1 - id.side, ..id }, Packet::Reset);
        }
        self.forget_if_over(id.connection);
    }

    /// Tries again with the held packets that can now get through.
    pub fn retransmit(&mut self) {
        self.retransmit_after(|random| random.time(Duration::from_millis(1)..=RETRANSMISSION_DELAY_MAX));
    }

    pub fn retransmit_after(&mut self, back_off: impl Fn(&Random) -> Duration) {
        for id in mem::take(&mut self.held) {
            let Some(ends) = self.connections.get(&id.connection) else { continue };
            if self.can_deliver_next(ends, id.side) {
                self.deliver_at(self.timeline.now() + back_off(&self.timeline.random), id);
            } else {
                self.held.push(id);
            }
        }
    }
}
