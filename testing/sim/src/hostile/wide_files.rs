//! Attacks on the rule for moving between a wide file's leases (W2), which no server can enforce.

use std::time::Duration;

use client::{Error, ReadOptions, Start};
use futures::future::join_all;
use protocol::frame::{Header, Kind};
use protocol::messages::data::Append;
use protocol::messages::layout::{AwaitLease, LeaseOffer, ListLeases};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{Offset, Sequence, Version, WriterId};

use super::{Attacker, HOME};

impl Attacker {
    /// A writer with no lawful lease is granted one even beyond the maximum width, so this claims to be one.
    pub(super) async fn claim_false_pasts(&self) -> Result<(), Error> {
        let (client, random, file) = (&self.queues.client, self.cluster.random(), self.victim.id);
        for _ in 0..20 {
            let version = client.call(&ListLeases { file }).await?.version;
            runtime::cover("a hostile client claims a false past");
            let claim = async |_| {
                let past = Version((version.0 + 2).saturating_sub(random.spread(0..=12) as u32));
                let _ = runtime::timeout(Duration::from_millis(200), client.call(&AwaitLease { file, past }))
                    .await;
            };
            join_all((0..4).map(claim)).await;
            self.cluster.sleep_between_ms(20, 200).await;
        }
        Ok(())
    }

    /// Nothing is promised of what the reader gives, but it mustn't panic.
    pub(super) async fn append_to_overlapping_leases(&self) -> Result<(), Error> {
        let (client, random, name) = (&self.home.client, self.cluster.random(), format!("{HOME}/wide"));
        let (file, writer) = (self.create(&name).await?, WriterId(runtime::random()));
        let limits = Some(WidthLimits { min: random.between(2..=4) as u32, max: 4 });
        client.change(&SetWidth { path: name.parse()?, limits }).await?;
        let mut options = ReadOptions { follow: true, ..ReadOptions::default() };
        let mut reader = client.reader(&name, options.clone()).await?;
        for LeaseOffer { lease, .. } in client.call(&AwaitLease { file, past: Version(0) }).await? {
            runtime::cover("a hostile client appends to overlapping leases");
            let mut socket =
                self.to_chunkserver(&self.home, &lease.primary().addr, file).await?.discarding_replies();
            let first = Sequence(random.below(4) as u64);
            let end = self.cluster.chunk_size().start_of(lease.limit).0 as usize;
            for sequence in (first.0..).map(Sequence).take(random.between(1..=4)) {
                let look_back_to = Offset(random.below(2 * end) as u64);
                let kind = *random.pick(&[Kind::Record, Kind::Resent { look_back_to }]);
                let header = Header { kind, ..Header::record(writer, sequence, b"w") };
                let append =
                    Append { lease: lease.id, writer, oldest_outstanding: first, fence: None.into() };
                socket.send(&append, &[&header.encode()[..], b"w"].concat()).await?;
            }
            while runtime::timeout(Duration::from_millis(100), reader.next()).await.is_ok_and(|it| it.is_ok())
            {
            }
            options.from = Start::Cursor(reader.cursor());
            reader = client.reader(&name, options.clone()).await?;
        }
        Ok(())
    }
}
