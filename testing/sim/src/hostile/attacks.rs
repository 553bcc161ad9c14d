//! What the hostile client does. Each attack is made again and again, and ends at its first refusal.

use std::time::Duration;

use bytes::Bytes;
use client::Error;
use futures::future::{join_all, try_join_all};
use protocol::frame::{Header, Kind};
use protocol::messages::data::{Append, Check, MAX_APPEND_BYTES, MAX_READ_BYTES, Read, ReportDamage};
use protocol::messages::layout::CannotReach;
use protocol::messages::namespace::{List, Stat};
use protocol::{FilePath, Handle, Lease, Offset, Sequence, WriterId};
use runtime::sleep;

use super::socket::broken;
use super::{Attacker, HOME};
use crate::history::RecordId;

/// How long connections are left as they are, before new ones take their place.
const HOLD_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Appends under an honest writer's id, far ahead of it. Only a secured cluster can tell who is who.
    ForgedWriter,
    /// Appends resent records whose look-backs point anywhere.
    PoisonedLookBacks,
    /// Nests files ever deeper by moving their directory, and has their leases failed over.
    DeepPaths,
    /// Says that a healthy primary is out of reach, and that sound replicas are damaged.
    FalseReports,
    /// Sends a follower a hundred requests a second, and never goes on to the leader.
    PesteredFollower,
    /// Announces appends, and sends none or some of their bytes.
    UnfinishedPayloads,
    /// Asks for large replies, and reads none.
    UnreadReplies,
    /// Opens connections, and says nothing.
    SilentSockets,
    /// Puts extreme numbers in any field of any request.
    ExtremeNumbers,
    /// Asks for leases in the name of writers that come from anywhere.
    FalsePasts,
    /// Widens a file of its own, sends one writer's records to all of its leases at once, and reads it.
    OverlappingAppends,
}

impl Attack {
    pub const ALL: [Self; 11] = {
        use Attack::*;
        [
            ForgedWriter,
            PoisonedLookBacks,
            DeepPaths,
            FalseReports,
            PesteredFollower,
            UnfinishedPayloads,
            UnreadReplies,
            SilentSockets,
            ExtremeNumbers,
            FalsePasts,
            OverlappingAppends,
        ]
    };
}

impl Attacker {
    pub(super) async fn make(&self, attack: Attack) -> Result<(), Error> {
        match attack {
            Attack::ForgedWriter => self.forge_a_writer().await,
            Attack::PoisonedLookBacks => self.poison_look_backs().await,
            Attack::DeepPaths => self.make_deep_paths().await,
            Attack::FalseReports => self.report_false_failures().await,
            Attack::PesteredFollower => self.pester_a_follower().await,
            Attack::UnfinishedPayloads => self.leave_payloads_unfinished().await,
            Attack::UnreadReplies => self.leave_replies_unread().await,
            Attack::SilentSockets => self.open_silent_sockets().await,
            Attack::ExtremeNumbers => self.send_extreme_numbers().await,
            Attack::FalsePasts => self.claim_false_pasts().await,
            Attack::OverlappingAppends => self.append_to_overlapping_leases().await,
        }
    }

    async fn forge_a_writer(&self) -> Result<(), Error> {
        let (random, lease) = (self.cluster.random(), self.queues.lease(self.victim.id).await?);
        let recent = {
            let mut wire_state = self.cluster.wire_state.borrow_mut();
            wire_state.file(self.victim.id).acknowledged.values().nth_back(random.below(20)).copied()
        };
        let Some(RecordId { writer, .. }) = recent.filter(|_| self.cluster.settings.secured) else {
            return Ok(());
        };
        if !self.keeps_its_order(&lease) {
            return Ok(());
        }
        runtime::cover("a hostile client forges a writer id");
        let sequence = Sequence((1 << 40) + self.cluster.world.steps());
        self.append_to_victim(&lease, writer, sequence, [Kind::Record]).await?;
        // The next primary has never heard of the forgery, and takes the honest writer's records again.
        self.queues.client.call(&CannotReach { lease: lease.id, commit: None }).await
    }

    /// Whether its forgeries stay in order if the next goes to this lease (W2). Nobody else's depend on that, but the
    /// checkers judge every record in an honest file.
    fn keeps_its_order(&self, lease: &Lease) -> bool {
        let (past, next) = (self.forged_in.get(), lease.id.version);
        let is_lawful =
            past == next || self.cluster.wire_state.borrow_mut().file(self.victim.id).precedes(past, next);
        self.forged_in.set(if is_lawful { next } else { past });
        is_lawful
    }

    async fn poison_look_backs(&self) -> Result<(), Error> {
        let (random, writer) = (self.cluster.random(), WriterId(runtime::random()));
        let lease = self.queues.lease(self.victim.id).await?;
        let end = self.cluster.wire_state.borrow_mut().file(self.victim.id).end_before(Duration::MAX).0;
        runtime::cover("a hostile client poisons look-backs");
        // Each points further back than the one before, so that no look-back serves the next.
        let mut offset = *random.pick(&[end, end, end / 2, end + 1000, u64::MAX]);
        let kinds = (0..random.spread(1..=64)).map(|_| {
            offset = offset.saturating_sub(random.spread(1..=200) as u64);
            Kind::Resent { look_back_to: Offset(offset) }
        });
        self.append_to_victim(&lease, writer, Sequence(0), kinds).await
    }

    /// The attacker may append here, so its records go into the history, and readers must get those that are taken.
    async fn append_to_victim(
        &self,
        lease: &Lease,
        writer: WriterId,
        first: Sequence,
        kinds: impl IntoIterator<Item = Kind>,
    ) -> Result<(), Error> {
        let (file, data) = (self.victim.id, Bytes::from_static(b"h"));
        let mut socket =
            self.to_chunkserver(&self.queues, &lease.primary().addr, file).await?.discarding_replies();
        let binding = self.cluster.wire_state.borrow().writer_key.zip(self.queues.token);
        let stored_as = binding.map_or(writer, |(key, token)| writer.bind(&key, token.id, file));
        for (sequence, kind) in (first.0..).map(Sequence).zip(kinds) {
            self.cluster.note_append(file, stored_as, sequence, data.clone());
            let header = Header { kind, ..Header::record(writer, sequence, &data) };
            let append = Append { lease: lease.id, writer, oldest_outstanding: first, fence: None.into() };
            socket.send(&append, &[&header.encode()[..], &data].concat()).await?;
        }
        sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    async fn make_deep_paths(&self) -> Result<(), Error> {
        let (client, top) = (&self.home.client, format!("{HOME}/{:x}", self.cluster.random().number()));
        let create = async |number| self.create(&format!("{top}/0/{number}")).await;
        let files = try_join_all((0..32).map(create)).await?;
        let name = format!("/{}", "x".repeat(*self.cluster.random().pick(&[1, 255, 255])));
        runtime::cover("a hostile client moves files ever deeper");
        for depth in 1..=40 {
            let mut path = format!("{top}/{depth}");
            while format!("{path}{name}/n").parse::<FilePath>().is_ok() {
                path += &name;
            }
            let (from, to) = (format!("{top}/{}", depth - 1), format!("{path}/n"));
            if client.make_directory(&path).await.is_err() || client.rename(&from, &to, false).await.is_err()
            {
                break;
            }
        }
        let fail_over = async |file| {
            client.call(&CannotReach { lease: self.home.lease(file).await?.id, commit: None }).await
        };
        try_join_all(files.into_iter().map(fail_over)).await?;
        sleep(HOLD_DURATION).await;
        Ok(())
    }

    async fn report_false_failures(&self) -> Result<(), Error> {
        runtime::cover("a hostile client reports failures that didn't happen");
        loop {
            let lease = self.queues.lease(self.victim.id).await?;
            let (replica, handle) = (self.cluster.random().pick(&lease.replicas), first_chunk(&lease));
            let mut socket =
                self.to_chunkserver(&self.queues, &replica.addr, self.victim.id).await?.discarding_replies();
            for _ in 0..self.cluster.random().spread(1..=30) {
                socket.send(&ReportDamage { disk: replica.disk, handle }, &[]).await?;
                socket.send(&Check { disk: replica.disk, handle }, &[]).await?;
            }
            self.queues.client.call(&CannotReach { lease: lease.id, commit: None }).await?;
            self.cluster.sleep_between_ms(20, 200).await;
        }
    }

    async fn pester_a_follower(&self) -> Result<(), Error> {
        let leader = self.cluster.leader().addr.clone();
        let followers: Vec<_> =
            self.cluster.coordinator_addrs().into_iter().filter(|it| *it != leader).collect();
        let mut socket =
            self.to_coordinator(self.cluster.random().pick(&followers)).await?.discarding_replies();
        runtime::cover("a hostile client pesters a follower");
        while self.cluster.leader().addr == leader {
            for _ in 0..20 {
                socket.send(&Stat { path: HOME.parse()? }, &[]).await?;
            }
            sleep(Duration::from_millis(200)).await;
        }
        Ok(())
    }

    async fn leave_payloads_unfinished(&self) -> Result<(), Error> {
        let (random, writer) = (self.cluster.random(), WriterId(runtime::random()));
        let lease = self.queues.lease(self.victim.id).await?;
        let append = Append { lease: lease.id, writer, oldest_outstanding: Sequence(0), fence: None.into() };
        let payload_bytes = *random.pick(&[MAX_APPEND_BYTES, self.cluster.chunk_size().bytes() as usize]);
        let stall = async |_| {
            let mut socket = self.to_chunkserver(&self.queues, &lease.primary().addr, self.victim.id).await?;
            socket.send_part(&append, payload_bytes, &vec![0; random.below(100)]).await?;
            Ok::<_, Error>(socket)
        };
        let _sockets = join_all((0..64).map(stall)).await;
        runtime::cover("a hostile client leaves payloads unfinished");
        self.hold_while_current(&lease).await;
        Ok(())
    }

    async fn leave_replies_unread(&self) -> Result<(), Error> {
        let lease = self.queues.lease(self.victim.id).await?;
        let (handle, list) = (first_chunk(&lease), List { path: HOME.parse()?, after: None });
        let ask = async |nth: usize| {
            let (replica, leader) = (&lease.replicas[nth % 3], self.cluster.leader().addr.clone());
            let read = Read {
                disk: replica.disk,
                handle,
                version: lease.id.version,
                position: 0,
                length: MAX_READ_BYTES,
            };
            let mut to_server = self.to_chunkserver(&self.queues, &replica.addr, self.victim.id).await?;
            let mut to_leader = self.to_coordinator(&leader).await?;
            for _ in 0..100 {
                let (_, _) = futures::join!(to_server.send(&read, &[]), to_leader.send(&list, &[]));
                runtime::cover("a hostile client leaves replies unread");
            }
            std::future::pending::<Result<(), Error>>().await
        };
        let _ = runtime::timeout(HOLD_DURATION, join_all((0..12).map(ask))).await;
        Ok(())
    }

    async fn open_silent_sockets(&self) -> Result<(), Error> {
        let lease = self.queues.lease(self.victim.id).await?;
        let addr = *self.cluster.random().pick(&[&lease.primary().addr, &self.cluster.leader().addr]);
        let sockets = try_join_all((0..2000).map(|_| runtime::net::connect(addr))).await;
        let _sockets = sockets.map_err(broken)?;
        runtime::cover("a hostile client opens silent sockets");
        sleep(HOLD_DURATION).await;
        Ok(())
    }

    /// Returns when the file has a newer lease, which is then the one to attack.
    async fn hold_while_current(&self, lease: &Lease) {
        let began = runtime::now();
        while began.elapsed() < HOLD_DURATION
            && self.cluster.lease(lease.id.file).is_some_and(|it| it.id == lease.id)
        {
            sleep(Duration::from_millis(100)).await;
        }
    }
}

pub(super) fn first_chunk(lease: &Lease) -> Handle {
    lease.id.handle(lease.first)
}
