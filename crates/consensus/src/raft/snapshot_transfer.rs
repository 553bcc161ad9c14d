//! Sending a snapshot to a member that the log can no longer bring up to date.
//!
//! It goes from the leader's memory to the receiver's disk a piece at a time, so neither holds a second copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::Snapshot;
use protocol::Refusal;
use protocol::wire::decode_message;
use tokio::sync::{Mutex, mpsc};

use super::Raft;
use super::apply::SnapshotSource;
use crate::StateMachine;
use crate::messages::{InstallSnapshotEnd, InstallSnapshotPiece};
use crate::peers::{Channel, PeerAddress, PeerError, Peers};
use crate::raft_types::{SnapshotMeta, Vote};
use crate::storage::{LayerWriter, Part, Snapshots, pieces, slices};

/// A piece may wait for a sync on a busy disk, and starting over is costly.
const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// Loading the snapshot may take this long for each piece, beyond [`PIECE_TIMEOUT`].
const LOAD_TIMEOUT_PER_PIECE: Duration = Duration::from_millis(30);

/// Sends a whole snapshot, and returns the receiver's vote.
pub async fn send<M: StateMachine>(
    peers: &Peers,
    target: &PeerAddress,
    vote: Vote,
    meta: SnapshotMeta,
    machine: M,
) -> Result<Vote, PeerError> {
    let (transfer, piece_bytes) = (runtime::random(), peers.config.piece_bytes);
    let level = machine.level().into();
    let piece = |number, bytes, continues| {
        peers.call_within(
            target,
            Channel::Snapshots,
            InstallSnapshotPiece { transfer, number, bytes, continues, level },
            PIECE_TIMEOUT,
        )
    };
    // An absent member is tried again and again, so nothing is encoded until it has answered.
    piece(0, Bytes::new(), true).await?;
    let _keeps_log = peers.snapshot_transfers.clone();
    let (encoded, mut to_send) = mpsc::channel(2);
    let _encoding = runtime::on_disk_thread(async move {
        for parts in pieces(&machine, None, piece_bytes) {
            let parts = Bytes::from(postcard::to_stdvec(&parts).expect("bytes and ids can be encoded"));
            if encoded.send(Some(parts)).await.is_err() {
                return;
            }
        }
        drop(encoded.send(None).await);
    });
    let mut number = 1;
    while let Some(parts) =
        to_send.recv().await.ok_or(PeerError::Withheld("the snapshot couldn't be encoded"))?
    {
        let mut slices = slices(parts);
        while let Some(slice) = slices.next() {
            piece(number, slice, slices.len() > 0).await?;
            number += 1;
        }
    }
    let timeout = PIECE_TIMEOUT + LOAD_TIMEOUT_PER_PIECE * number as u32;
    peers
        .call_within(
            target,
            Channel::Snapshots,
            InstallSnapshotEnd {
                transfer,
                pieces: number,
                vote,
                meta,
                commit_history: peers.log.commit_history(),
            },
            timeout,
        )
        .await
}

pub struct SnapshotReceiver<M> {
    snapshots: Arc<Snapshots<M>>,
    incoming: Mutex<Option<Incoming>>,
}

struct Incoming {
    transfer: u64,
    pieces: u64,
    writer: LayerWriter,
    /// The slices so far of a list of parts that is too long for one message.
    partial: Vec<u8>,
}

impl<M: StateMachine> SnapshotReceiver<M> {
    pub fn new(snapshots: Arc<Snapshots<M>>) -> Self {
        Self { snapshots, incoming: Mutex::default() }
    }

    pub async fn piece(
        &self,
        InstallSnapshotPiece { transfer, number, bytes, continues, level }: InstallSnapshotPiece,
    ) -> Result<(), Refusal> {
        let mut slot = self.incoming.lock().await;
        let Incoming { mut writer, mut partial, .. } = if number == 0 {
            *slot = None;
            let writer = self.snapshots.begin_layer(*level).await.map_err(disk_failed)?;
            Incoming { transfer, pieces: 0, writer, partial: Vec::new() }
        } else {
            take(&mut slot, transfer, number)?
        };
        partial.extend_from_slice(&bytes);
        if !continues {
            let parts: Vec<Part> = decode_message(&partial).map_err(|_| Refusal::Corrupt)?;
            writer.add(&parts).await.map_err(disk_failed)?;
            partial.clear();
        }
        *slot = Some(Incoming { transfer, pieces: number + 1, writer, partial });
        Ok(())
    }

    pub async fn end(&self, raft: &Raft<M>, end: InstallSnapshotEnd) -> Result<Vote, Refusal> {
        let writer = take(&mut *self.incoming.lock().await, end.transfer, end.pieces)?.writer;
        let layer = writer.finish().await.map_err(disk_failed)?;
        runtime::cover("a coordinator receives a snapshot");
        let snapshot = Snapshot { meta: end.meta.into(), snapshot: SnapshotSource::Received(layer) };
        let installed = raft.install_full_snapshot(end.vote.into(), snapshot).await;
        Ok(installed.map_err(|_| Refusal::InDoubt)?.vote.into())
    }
}

fn take(slot: &mut Option<Incoming>, transfer: u64, pieces: u64) -> Result<Incoming, Refusal> {
    let expected = slot.take_if(|incoming| (incoming.transfer, incoming.pieces) == (transfer, pieces));
    expected.ok_or(Refusal::OutOfOrder)
}

fn disk_failed(error: io::Error) -> Refusal {
    tracing::warn!(%error, "can't store the snapshot that the leader is sending");
    Refusal::DiskFailed(error.to_string())
}
