//! The leader's verdicts on marked frames, and its answers to late writers (V1 to V5).
//!
//! Most of these stories store their frames by hand at level 2, where a primary takes any resend, and then finalize the upgrade.

mod faults;
mod kafka_ends;
mod late_writers;
mod outcomes;
mod reopened;
mod views;

use std::rc::Rc;

use client::{Client, Stop};
use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::level::{Added, Level};
use protocol::messages::admin::FailOver;
use protocol::messages::data::Append;
use protocol::messages::layout::AwaitLease;
use protocol::messages::upgrade::Finalize;
use protocol::messages::verdicts::AwaitVerdict;
use protocol::verdict::{Order, Outcome, Verdict};
use protocol::{FileId, Lease, Offset, Sequence, Version, WriterId};
use rpc::{Connection, Identity};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, FRAME_BYTES, PATH, SECOND};

pub const WRITER: WriterId = WriterId(1);
/// Every frame that is resent from the file's start has this kind.
pub const RESENT: Kind = Kind::Resent { look_back_to: Offset(0) };

pub fn at_level_2(mut settings: Settings) -> Story {
    settings.cluster.level = Level(2).into();
    Story::on(settings).damaging_disks()
}

pub fn old_cluster() -> Story {
    at_level_2(Settings::plain(CHUNK_BYTES))
}

pub fn file_of(cluster: &Cluster) -> FileId {
    cluster.files()[0].id
}

/// A record whose frame is a quarter of a chunk.
pub fn record(sequence: u64) -> Vec<u8> {
    vec![b'a' + sequence as u8; FRAME_BYTES - HEADER_BYTES]
}

pub async fn open_lease(cluster: &Cluster, client: &Client) -> Lease {
    loop {
        let mut offers = client.call(&AwaitLease { file: file_of(cluster), past: Version(0) }).await.unwrap();
        if let Some(offer) = offers.pop() {
            return offer.lease;
        }
    }
}

/// Stores one writer's consecutive frames in one request.
pub async fn store_frames(
    cluster: &Cluster,
    lease: &Lease,
    writer: WriterId,
    frames: impl IntoIterator<Item = (u64, Kind, Vec<u8>)>,
) -> Vec<Offset> {
    let (mut bytes, mut first) = (Vec::new(), None);
    for (sequence, kind, data) in frames {
        first.get_or_insert(Sequence(sequence));
        bytes.extend(Header { kind, ..Header::record(writer, Sequence(sequence), &data) }.encode());
        bytes.extend(&data);
        cluster.note_append(lease.id.file, writer, Sequence(sequence), data.into());
    }
    let request = Append { lease: lease.id, writer, oldest_outstanding: first.unwrap(), fence: None.into() };
    let primary = Connection::open(lease.primary().addr.clone(), Identity::client());
    primary.send(&request, &[bytes.into()]).await.unwrap().0.offsets
}

/// Stores records of [`WRITER`] in the open lease.
pub async fn store(
    cluster: &Cluster,
    client: &Client,
    kind: Kind,
    sequences: std::ops::Range<u64>,
) -> (Lease, Vec<Offset>) {
    let (lease, mut offsets) = (open_lease(cluster, client).await, Vec::new());
    for sequence in sequences {
        offsets.extend(store_frames(cluster, &lease, WRITER, [(sequence, kind, record(sequence))]).await);
    }
    (lease, offsets)
}

/// Fails the lease over, and waits until its seal is final.
pub async fn end_lease(cluster: &Cluster, client: &Client, lease: &Lease) {
    client.call(&FailOver { lease: lease.id }).await.unwrap();
    while cluster.leaders_catalog().lease(lease.id).is_some()
        || cluster.leaders_catalog().provisional(lease.id).is_some()
    {
        sleep(SECOND / 10).await;
    }
}

/// Two copies of records 1 and 2 in two leases, between single copies of 0 and 3.
pub struct TwoCopies {
    pub first_lease: Lease,
    /// The offsets of records 0, 1 and 2.
    pub firsts: Vec<Offset>,
    /// The offsets of records 1, 2 and 3, which are all marked.
    pub resends: Vec<Offset>,
}

pub async fn store_two_copies(cluster: &Cluster, client: &Client) -> TwoCopies {
    let (first_lease, firsts) = store(cluster, client, Kind::Record, 0..3).await;
    end_lease(cluster, client, &first_lease).await;
    let (second_lease, resends) = store(cluster, client, RESENT, 1..4).await;
    end_lease(cluster, client, &second_lease).await;
    TwoCopies { first_lease, firsts, resends }
}

impl TwoCopies {
    pub fn true_outcomes(&self) -> [Outcome; 3] {
        [Outcome::Dead { copy: self.firsts[1] }, Outcome::Dead { copy: self.firsts[2] }, Outcome::Live]
    }

    pub fn first_holders(&self, cluster: &Cluster) -> [Rc<Node>; 3] {
        cluster.replicas(&self.first_lease)
    }
}

pub async fn finalize(client: &Client) {
    client.change(&Finalize { level: Level::NEWEST }).await.unwrap();
}

pub async fn trim(cluster: &Cluster, client: &Client, offset: Offset) {
    cluster.release(&cluster.files()[0], offset);
    assert_eq!(client.trim(PATH, &Stop::Offset(offset)).await.unwrap(), offset);
}

/// One long poll.
pub async fn ask(client: &Client, file: FileId, offset: Offset) -> Option<Verdict> {
    client.call(&AwaitVerdict { added: Added, file, offset }).await.unwrap()
}

pub async fn verdict_at(client: &Client, file: FileId, offset: Offset) -> Verdict {
    let asking = async {
        loop {
            if let Some(verdict) = ask(client, file, offset).await {
                return verdict;
            }
        }
    };
    runtime::timeout(120 * SECOND, asking).await.expect("no verdict came")
}

pub async fn outcomes(client: &Client, file: FileId, offsets: &[Offset]) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for &offset in offsets {
        let verdict = verdict_at(client, file, offset).await;
        assert_eq!(verdict.outcome_at(offset, Order::Numbers), verdict.outcome_at(offset, Order::Offsets));
        outcomes.push(verdict.outcome_at(offset, Order::Offsets).unwrap());
    }
    outcomes
}
