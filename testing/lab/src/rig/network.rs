//! Loss and delay between nodes, inside the lab's own network namespace.
//!
//! Every node has a loopback address of its own, and sends from it. Packets are dropped as they arrive, so the
//! sender is told nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::{sys, tool};

const TUNNEL: &str = "delay";
const ETHERNET_HEADER_BYTES: usize = 14;

/// What happens to packets that go one way between two sets of nodes.
#[derive(Clone, Debug)]
pub struct Impairment {
    pub from: BTreeSet<Ipv4Addr>,
    pub to: BTreeSet<Ipv4Addr>,
    pub loss_pct: f64,
    pub delay: Duration,
}

type Impairments = BTreeMap<usize, Vec<Impairment>>;

pub struct Network {
    /// The impairments of each active fault. The lock is held while the kernel's rules are being changed to match.
    rules: Mutex<Impairments>,
    delays: Arc<Mutex<Vec<Impairment>>>,
}

pub fn address_of(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 1, (node / 250) as u8, (node % 250 + 1) as u8)
}

/// Moves this process into network and mount namespaces of its own. It must be called before any other thread starts.
pub fn isolate() -> Result<()> {
    sys::unshare_network_and_mounts()
        .context("this scenario's faults need root, for namespaces of their own")?;
    tool::run("mount", &[&"--make-rprivate", &"/"])?;
    tool::run("ip", &[&"link", &"set", &"lo", &"up"])
}

impl Network {
    pub fn new(with_delay: bool) -> Result<Self> {
        let network = Self { rules: Mutex::default(), delays: Arc::default() };
        network.set(0, Vec::new())?;
        if with_delay {
            start_delay_line(network.delays.clone())?;
        }
        Ok(network)
    }

    /// Replaces what one fault does to the network, in one step.
    pub fn set(&self, owner: usize, impairments: Vec<Impairment>) -> Result<()> {
        let mut rules = self.rules.lock();
        rules.insert(owner, impairments);
        let live = || rules.values().flatten().filter(|rule| !rule.from.is_empty() && !rule.to.is_empty());
        *self.delays.lock() = live().filter(|rule| !rule.delay.is_zero()).cloned().collect();
        tool::run_with_input("nft", &[&"-f", &"-"], &script(live()))
    }
}

fn script<'a>(impairments: impl Iterator<Item = &'a Impairment>) -> String {
    let list = |ips: &BTreeSet<Ipv4Addr>| ips.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(",");
    let (mut drops, mut diversions) = (String::new(), String::new());
    for rule in impairments {
        let between = format!("ip saddr {{ {} }} ip daddr {{ {} }}", list(&rule.from), list(&rule.to));
        match (rule.loss_pct * 1e4).round() as u32 {
            0 => {}
            1_000_000 => _ = writeln!(drops, "{between} drop"),
            per_million => _ = writeln!(drops, "{between} numgen random mod 1000000 < {per_million} drop"),
        }
        if !rule.delay.is_zero() {
            _ = writeln!(diversions, "{between} fwd to \"{TUNNEL}\"");
        }
    }
    let mut script = String::new();
    for (family, hook, rules) in [("ip", "input", drops), ("netdev", "ingress device \"lo\"", diversions)] {
        _ = writeln!(script, "table {family} tallyfs_lab\ndelete table {family} tallyfs_lab");
        if !rules.is_empty() {
            let chain = format!("chain faults {{\ntype filter hook {hook} priority 0;\n{rules}}}");
            _ = writeln!(script, "table {family} tallyfs_lab {{\n{chain}\n}}");
        }
    }
    script
}

/// Starts the threads that delay packets, which are diverted into a tunnel, held here, and put back. Not every kernel
/// has netem.
fn start_delay_line(delays: Arc<Mutex<Vec<Impairment>>>) -> Result<()> {
    let tunnel = Arc::new(sys::open_tunnel(TUNNEL).context("can't make the tunnel that `delay_ms` needs")?);
    tool::run("ip", &[&"link", &"set", &TUNNEL, &"up", &"mtu", &"65535", &"txqueuelen", &"20000"])?;
    let settings =
        [(TUNNEL, "route_localnet", "1"), (TUNNEL, "accept_local", "1"), (TUNNEL, "rp_filter", "0")];
    for (device, key, value) in settings.into_iter().chain([("all", "rp_filter", "0")]) {
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{key}"), value)?;
    }
    let (held, due) = mpsc::channel();
    let inlet = tunnel.clone();
    std::thread::spawn(move || {
        let mut frame = vec![0; 1 << 17];
        while let Ok(bytes) = (&*inlet).read(&mut frame) {
            let Some((from, to)) = ends_of(&frame[..bytes]) else { continue };
            let delays = delays.lock();
            let matching = delays.iter().filter(|rule| rule.from.contains(&from) && rule.to.contains(&to));
            let delay: Duration = matching.map(|rule| rule.delay).sum();
            _ = held.send((Instant::now() + delay, frame[ETHERNET_HEADER_BYTES..bytes].to_vec()));
        }
    });
    std::thread::spawn(move || release(&due, &tunnel));
    Ok(())
}

fn ends_of(frame: &[u8]) -> Option<(Ipv4Addr, Ipv4Addr)> {
    let address =
        |at: usize| Some(Ipv4Addr::from(*frame.get(ETHERNET_HEADER_BYTES + at..)?.first_chunk::<4>()?));
    let is_ipv4 = frame.get(12..14)? == [8, 0];
    address(12).zip(address(16)).filter(|_| is_ipv4)
}

fn release(arriving: &mpsc::Receiver<(Instant, Vec<u8>)>, mut tunnel: &File) {
    let mut held = BTreeMap::<(Instant, u64), Vec<u8>>::new();
    for serial in 0.. {
        while let Some(due) = held.first_entry().filter(|first| first.key().0 <= Instant::now()) {
            _ = tunnel.write(&due.remove());
        }
        match arriving
            .recv_timeout(held.keys().next().map_or(Duration::MAX, |first| first.0 - Instant::now()))
        {
            Ok((due, packet)) => _ = held.insert((due, serial), packet),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}
