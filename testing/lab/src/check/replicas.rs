//! Compares the acknowledgements with what the replicas hold.

use std::collections::{BTreeMap, BTreeSet};

use checker::Ack;
use load::Label;
use protocol::coding::{PARITY_PIECES, PIECES};
use protocol::{ChunkIndex, ChunkSize, FileId, Handle, Offset};
use serde::{Deserialize, Serialize};

use super::append_table::FileAppends;
use super::{AppendTable, Breach, Violations};

/// The replicas, as found after the run.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaScan {
    pub chunk_size: ChunkSize,
    /// Over how many racks each chunk must be spread.
    pub racks: usize,
    pub replicas: BTreeMap<(FileId, ChunkIndex), Vec<Replica>>,
    /// Chunks that were short of replicas when `settle_s` ran out, even if they no longer are.
    pub lacking_in_time: BTreeSet<(FileId, ChunkIndex)>,
    /// Where retention has left each file starting. The chunks below were read before they went, and have no replicas.
    pub trimmed_before: BTreeMap<FileId, Offset>,
    /// The chunks that were read, and listed on three servers, but whose replicas a follower had no time to fetch.
    pub unfetched: BTreeSet<(FileId, ChunkIndex)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Replica {
    pub server: String,
    pub rack: String,
    pub handle: Handle,
    /// It is at its chunk's version, and readers are sent to it.
    pub current: bool,
    /// It is a sound piece of a coded chunk, and its frames are those that the chunk's sound pieces decode to.
    pub is_piece: bool,
    /// A fault changed its bytes, so they may be missing, but never those of another record.
    pub tampered: bool,
    pub state: ServerState,
    /// The records whose every byte is right, in order.
    pub frames: Vec<StoredFrame>,
}

/// Where a replica's server stands at the final check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    /// It is serving, or is rightly still being waited for. Its files are judged as they are.
    Here,
    /// Its replicas should have been replaced by now, and don't count.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFrame {
    pub position: u32,
    pub label: Label,
}

impl Replica {
    fn why_it_does_not_count(&self) -> String {
        let why = match self {
            Self { current: false, .. } => "has it, but unlisted or at another version",
            Self { state: ServerState::Gone, .. } => "is listed, but is gone",
            _ => "is listed, but lacks records",
        };
        format!("{} {why}", self.server)
    }

    fn label_at(&self, position: u32) -> Option<Label> {
        let index = self.frames.binary_search_by_key(&position, |frame| frame.position).ok()?;
        Some(self.frames[index].label)
    }
}

pub fn check(scan: &ReplicaScan, appends: &AppendTable, violations: &mut Violations) {
    let size = scan.chunk_size;
    for file in appends.files().filter(|file| !appends.retired.contains(&file.id())) {
        let start = scan.trimmed_before.get(&file.id()).copied().unwrap_or_default();
        let acks = file.checker.acks();
        let kept = &acks[acks.partition_point(|ack| ack.offset < start)..];
        for acks in kept.chunk_by(|a, b| size.index_of(a.offset) == size.index_of(b.offset)) {
            let index = size.index_of(acks[0].offset);
            if scan.unfetched.contains(&(file.id(), index)) {
                continue;
            }
            let replicas = scan.replicas.get(&(file.id(), index)).map_or(&[][..], Vec::as_slice);
            let chunk = Chunk {
                name: format!("chunk {index} of file {}", file.id()),
                size,
                appends,
                file,
                acks,
                replicas,
            };
            let whole = chunk.whole_replicas(violations);
            let servers = whole.iter().map(|replica| &replica.server).collect::<BTreeSet<_>>();
            let racks = whole.iter().map(|replica| &replica.rack).collect::<BTreeSet<_>>();
            let needed = if whole.iter().any(|replica| replica.is_piece) { PIECES } else { 3 };
            let pieces_in = |rack: &str| whole.iter().filter(|it| it.is_piece && it.rack == rack).count();
            if servers.len() < needed || racks.len() < scan.racks {
                let others = replicas.iter().filter(|replica| !servers.contains(&replica.server));
                let others = String::from_iter(others.map(|it| format!("; {}", it.why_it_does_not_count())));
                let what = format_args!("{} is whole only on {servers:?}, in {racks:?}{others}", chunk.name);
                violations.add(Breach::TooFewReplicas, what);
            } else if let Some(rack) = racks.iter().find(|rack| pieces_in(rack) > PARITY_PIECES) {
                let what = format_args!("{} has {} pieces in {rack}", chunk.name, pieces_in(rack));
                violations.add(Breach::TooFewReplicas, what);
            } else if scan.lacking_in_time.contains(&(file.id(), index)) {
                violations.add(Breach::TooFewReplicas, format_args!("{} was repaired too late", chunk.name));
            }
            chunk.check_one_primary(violations);
        }
    }
}

struct Chunk<'a> {
    name: String,
    size: ChunkSize,
    appends: &'a AppendTable,
    file: &'a FileAppends,
    acks: &'a [Ack],
    replicas: &'a [Replica],
}

impl Chunk<'_> {
    fn holds(&self, replica: &Replica, ack: &Ack) -> bool {
        replica.label_at(self.size.position_of(ack.offset))
            == Some(self.appends.record_of(self.file, ack.id).label)
    }

    fn whole_replicas(&self, violations: &mut Violations) -> Vec<&Replica> {
        let mut whole = Vec::new();
        for replica in self.replicas.iter().filter(|replica| replica.current) {
            match self.acks.iter().find(|ack| !self.holds(replica, ack)) {
                None => whole.push(replica),
                Some(ack)
                    if replica.tampered && replica.label_at(self.size.position_of(ack.offset)).is_none() => {}
                Some(&ack) => {
                    let ack = self.file.checker.describe(ack);
                    let what = format_args!("the replica of {} on {} lacks {ack}", self.name, replica.server);
                    violations.add(Breach::Disagreement, what);
                }
            }
        }
        whole.retain(|replica| replica.state != ServerState::Gone);
        whole
    }

    /// A handle names its lease, and so its primary. One of them must account for all that any of them holds.
    fn check_one_primary(&self, violations: &mut Violations) {
        let handles: BTreeSet<_> = self.replicas.iter().map(|replica| replica.handle).collect();
        if handles.len() < 2 {
            return;
        }
        let under = |handle: Handle, ack: &Ack| {
            self.replicas.iter().any(|replica| replica.handle == handle && self.holds(replica, ack))
        };
        let stored: Vec<_> = self.acks.iter().filter(|ack| handles.iter().any(|&h| under(h, ack))).collect();
        if !handles.iter().any(|&handle| stored.iter().all(|ack| under(handle, ack))) {
            let leases: Vec<_> = handles.iter().map(|handle| handle.lease.to_string()).collect();
            let what =
                format_args!("{} has records acknowledged under leases {}", self.name, leases.join(" and "));
            violations.add(Breach::TwoPrimaries, what);
        }
    }
}
