//! What each attack does with one connection.

use std::time::Duration;

use anyhow::{Context, Result};
use protocol::frame::{Header, Kind};
use protocol::messages::data::{
    Append, Check, MAX_APPEND_BYTES, MAX_READ_BYTES, Ping, Read, ReportDamage, Tail,
};
use protocol::messages::layout::{AwaitLease, CannotReach, LeaseOffer, Locate, Watch};
use protocol::messages::members::FindLeader;
use protocol::messages::namespace::{Creation, List, MakeDirectory, Open, Rename, Stat};
use protocol::{Addr, Lease, Nonce, Offset, Request, Sequence, Version, WriterId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::raw_connection::RawConnection;
use super::{Attacker, HOSTILE_PAYLOAD};
use crate::scenario::Attack;

/// How long a connection that reads nothing is kept, since it can't tell whether it has been closed.
const HOLD_DURATION: Duration = Duration::from_secs(10);
const BURST_INTERVAL: Duration = Duration::from_millis(200);
/// The requests that a client may make, and a number that means nothing.
const METHODS: [u16; 13] = [
    Open::METHOD,
    Stat::METHOD,
    List::METHOD,
    AwaitLease::METHOD,
    Locate::METHOD,
    Watch::METHOD,
    Append::METHOD,
    Read::METHOD,
    Tail::METHOD,
    Ping::METHOD,
    ReportDamage::METHOD,
    Check::METHOD,
    u16::MAX,
];

impl Attacker {
    /// Makes the attack once, as the group's connection number `index`: from connecting to hanging up.
    pub(super) async fn attack_once(&self, index: usize, lease: &Lease, rng: &mut load::Rng) -> Result<()> {
        let nodes: Vec<_> = lease
            .replicas
            .iter()
            .map(|replica| &replica.addr)
            .chain(&self.context.options.cluster.coordinators)
            .collect();
        let node = nodes[index % nodes.len()];
        match self.given.attack {
            Attack::SilentSockets => Ok(RawConnection::dial(node, &self.counters).await?.closed().await?),
            Attack::UnfinishedPayloads => self.withhold_payload(lease, rng).await,
            Attack::UnreadReplies if index % 10 == 9 => self.leave_listings_unread(index == 9).await,
            Attack::UnreadReplies => self.leave_reads_unread(index, lease).await,
            Attack::CheckFlood => self.flood_with_checks(index, lease).await,
            Attack::PesterFollowers => self.pester_a_follower().await,
            Attack::FalseReports => self.report_falsely(lease).await,
            Attack::DeepPaths => self.make_deep_paths(rng).await,
            Attack::PoisonedLookBacks => self.poison_look_backs(lease, rng).await,
            Attack::Garbage => self.send_garbage(nodes.choose(rng).expect("there are nodes"), rng).await,
        }
    }

    async fn open(&self, addr: &Addr) -> Result<RawConnection<'_>> {
        Ok(RawConnection::open(addr, &self.counters).await?)
    }

    async fn open_to_leader(&self) -> Result<RawConnection<'_>> {
        self.open(&self.client.call(&FindLeader).await?).await
    }

    fn directory(&self, name: impl std::fmt::Display) -> String {
        format!("{}-attackers/{name}", self.context.options.root.trim_end_matches('/'))
    }

    /// Announces an append, sends one packet of it, and falls silent.
    async fn withhold_payload(&self, lease: &Lease, rng: &mut load::Rng) -> Result<()> {
        let mut connection = self.open(&lease.primary().addr).await?;
        connection.queue_raw(Append::METHOD, &first_append(lease, rng), MAX_APPEND_BYTES);
        connection.send(&[0; 1400]).await?;
        tokio::select! {
            closed = connection.closed() => Ok(closed?),
            () = self.lease_moved(lease) => Ok(()),
        }
    }

    async fn leave_reads_unread(&self, index: usize, lease: &Lease) -> Result<()> {
        let (replica, handle) = (&lease.replicas[index % 3], lease.id.handle(lease.first));
        let mut connection = self.open(&replica.addr).await?;
        let version = lease.id.version;
        connection
            .queue(&Read { disk: replica.disk, handle, version, position: 0, length: MAX_READ_BYTES }, 8);
        hold(connection, HOLD_DURATION).await
    }

    /// Asks for listings of a large directory, and reads none. One connection of the group `fills` the directory for all.
    async fn leave_listings_unread(&self, fills: bool) -> Result<()> {
        let (mut connection, dir) = (self.open_to_leader().await?, self.directory("wide"));
        if fills {
            for name in 0..1000 {
                connection
                    .call_as::<MakeDirectory>(&(
                        Creation::regardless(Nonce(runtime::random())),
                        format!("{dir}/{name:x>250}"),
                    ))
                    .await?;
            }
        }
        self.client.stat(&format!("{dir}/{:x>250}", 999)).await?;
        connection.queue(&List { path: dir.parse()?, after: None }, 200);
        hold(connection, HOLD_DURATION).await
    }

    /// Sends a flood of `Check` requests, and hangs up with most of them still queued.
    async fn flood_with_checks(&self, index: usize, lease: &Lease) -> Result<()> {
        let replica = &lease.replicas[index % 3];
        let mut connection = self.open(&replica.addr).await?;
        connection.queue(&Check { disk: replica.disk, handle: lease.id.handle(lease.first) }, 60_000);
        hold(connection, Duration::from_secs(2)).await
    }

    /// Calls a follower as if it couldn't reach the leader.
    async fn pester_a_follower(&self) -> Result<()> {
        let leader = self.client.call(&FindLeader).await?;
        let follower = self.context.options.cluster.coordinators.iter().find(|member| **member != leader);
        let mut connection = self.open(follower.context("there is no follower")?).await?;
        while !connection.call_as::<FindLeader>(&FindLeader).await? {
            for _ in 0..20 {
                connection.call_as::<Stat>(&"/").await?;
            }
            runtime::sleep(BURST_INTERVAL).await;
        }
        Ok(())
    }

    /// Says that a healthy primary can't be reached, and that sound replicas are damaged.
    async fn report_falsely(&self, lease: &Lease) -> Result<()> {
        self.open_to_leader()
            .await?
            .call_as::<CannotReach>(&CannotReach { lease: lease.id, commit: None })
            .await?;
        for replica in &lease.replicas {
            let report = ReportDamage { disk: replica.disk, handle: lease.id.handle(lease.first) };
            self.open(&replica.addr).await?.call_as::<ReportDamage>(&report).await?;
        }
        Ok(())
    }

    /// Moves files ever deeper, though no request names a long path, and has their leases failed over, which records
    /// their paths. Then it makes long chains of directories, and enough traffic to bring on a snapshot.
    async fn make_deep_paths(&self, rng: &mut load::Rng) -> Result<()> {
        let (mut connection, dir) = (self.open_to_leader().await?, self.directory(rng.random::<u32>()));
        let mut files = Vec::new();
        for name in 0..32 {
            files.push(self.client.open(&format!("{dir}/0/{name}"), true).await?.file);
        }
        let long_path = |level: u32| format!("{dir}/{level}{}", format!("/{:x>255}", "").repeat(15));
        for level in 1..=40 {
            connection
                .call_as::<MakeDirectory>(&(Creation::regardless(Nonce(runtime::random())), long_path(level)))
                .await?;
            let (from, to) = (format!("{dir}/{}", level - 1), long_path(level) + "/moved");
            connection.call_as::<Rename>(&(Nonce(runtime::random()), from, to, false)).await?;
        }
        for file in files {
            if let Some(LeaseOffer { lease, .. }) =
                self.client.call(&AwaitLease { file, past: Version(0) }).await?.pop()
            {
                connection.call_as::<CannotReach>(&CannotReach { lease: lease.id, commit: None }).await?;
            }
        }
        for round in 0_u32.. {
            let path =
                if round % 20 == 0 { format!("{dir}/c{round}{}", "/a".repeat(2000)) } else { long_path(40) };
            connection
                .call_as::<MakeDirectory>(&(Creation::regardless(Nonce(runtime::random())), path))
                .await?;
        }
        Ok(())
    }

    /// Appends records that say they were resent, and whose first copies may begin in the middle of a frame.
    async fn poison_look_backs(&self, lease: &Lease, rng: &mut load::Rng) -> Result<()> {
        let (append, mut frames) = (first_append(lease, rng), Vec::new());
        for sequence in 0..100 {
            let kind = Kind::Resent { look_back_to: Offset(1000 - sequence) };
            frames.extend(
                Header { kind, ..Header::record(append.writer, Sequence(sequence), HOSTILE_PAYLOAD) }
                    .encode(),
            );
            frames.extend(HOSTILE_PAYLOAD);
        }
        let mut connection = self.open(&lease.primary().addr).await?;
        connection.queue_raw(Append::METHOD, &append, frames.len());
        connection.send(&frames).await?;
        connection.reply().await?;
        hold(connection, 5 * BURST_INTERVAL).await
    }

    /// Sends noise in place of the hello, in place of an envelope, or inside envelopes that are sound.
    async fn send_garbage(&self, node: &Addr, rng: &mut load::Rng) -> Result<()> {
        let noise: Vec<u8> = (0..rng.random_range(1..200)).map(|_| rng.random()).collect();
        let depth = rng.random_range(0..4);
        let mut connection = if depth == 0 {
            RawConnection::dial(node, &self.counters).await?
        } else {
            self.open(node).await?
        };
        if depth >= 2 {
            // Numbers of every size, as many as some requests have fields.
            let fields: [u64; 5] = std::array::from_fn(|_| rng.random::<u64>() >> rng.random_range(0..64));
            let method = *METHODS.choose(rng).expect("there are methods");
            match rng.random_range(0..3) {
                0 => connection.queue_raw(method, &noise, noise.len()),
                1 => connection.queue_raw(method, &[fields[0], fields[1], fields[2]], noise.len()),
                _ => connection.queue_raw(method, &fields, noise.len()),
            }
        }
        connection.send(&noise).await?;
        _ = runtime::timeout(BURST_INTERVAL, connection.reply()).await;
        Ok(())
    }
}

fn first_append(lease: &Lease, rng: &mut load::Rng) -> Append {
    Append {
        lease: lease.id,
        writer: WriterId(rng.random()),
        oldest_outstanding: Sequence(0),
        fence: None.into(),
    }
}

/// Sends as much of what is queued as the node will take, reads nothing, and hangs up after `time`.
async fn hold(mut connection: RawConnection<'_>, time: Duration) -> Result<()> {
    let deadline = runtime::now() + time;
    runtime::timeout_at(deadline, connection.send(&[])).await.unwrap_or(Ok(()))?;
    runtime::sleep_until(deadline).await;
    Ok(())
}
