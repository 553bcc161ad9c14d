//! Checking one chunk, by asking its holders to read it.

use std::collections::BTreeSet;
use std::time::Duration;

use client::{ChunkState, Client, Location};
use futures::future::join_all;
use protocol::coding::PIECES;
use protocol::level::Added;
use protocol::messages::coding::{CheckPieces, CheckedPieces, PieceFault};
use protocol::messages::data::{CHECK_QUEUE_TIMEOUT, Check, Checked};
use protocol::{Addr, Holder, Request};

const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// A check of pieces may first have to wait out a silent holder.
const PIECES_TIMEOUT: Duration = Duration::from_secs(60);
const BUSY_DISK_TIMEOUT: Duration = Duration::from_secs(300);

/// The server at fault, if it is any one, and what is wrong.
pub type Fault = (Option<Addr>, String);

#[derive(Default)]
pub struct Findings {
    pub faults: Vec<Fault>,
    /// A holder refused the check, as one does that has given its replica or its piece to another.
    pub has_refusal: bool,
    /// A replica is at an older version, as it is until its holder has heard of the seal.
    pub has_old_version: bool,
}

impl Findings {
    pub fn blamed(&self) -> BTreeSet<&Option<Addr>> {
        self.faults.iter().map(|(server, _)| server).collect()
    }
}

/// `may_be_prefix` is for a snapshot's chunk, which may have grown since the snapshot was taken.
pub async fn check_chunk(client: &Client, chunk: &Location, may_be_prefix: bool) -> Findings {
    if let Some(error) = &chunk.length_error {
        let problem = format!("it wasn't read, since its primary didn't say how much is committed: {error}");
        return Findings { faults: vec![(chunk.primary().cloned(), problem)], ..Findings::default() };
    }
    let Findings { mut faults, mut has_refusal, has_old_version } =
        check_replicas(client, chunk, may_be_prefix).await;
    if chunk.pieces.is_some() {
        let pieces = check_pieces(client, chunk).await;
        faults.extend(pieces.faults);
        has_refusal |= pieces.has_refusal;
    } else if chunk.state == ChunkState::Unsealed {
        faults.push((None, "its lease has failed, and can't be sealed yet; see `tallyfs status`".to_owned()));
    } else if chunk.holders.len() < 3 {
        faults.push((None, format!("it has {} of its three replicas", chunk.holders.len())));
    }
    let (pieces, replicas) = chunk.holders.split_at(chunk.holders.len() - chunk.replicas().len());
    faults.extend(if chunk.pieces.is_some() {
        shared_servers(pieces, "pieces")
    } else {
        shared_servers(replicas, "replicas")
    });
    Findings { faults, has_refusal, has_old_version }
}

/// Moving a disk can put several of a chunk's parts on one server, where one failure would take them all.
fn shared_servers(holders: &[Holder], parts: &str) -> Vec<Fault> {
    let fault = |addr: &Addr| {
        let count = holders.iter().filter(|it| it.addr == *addr).count();
        (count > 1).then(|| (None, format!("{count} of its {parts} are on one server, {addr}")))
    };
    BTreeSet::from_iter(holders.iter().map(|it| &it.addr)).into_iter().filter_map(fault).collect()
}

/// Asks again while the disk is busy with other checks, which may be this command's own.
async fn ask<R: Request>(
    client: &Client,
    addr: &Addr,
    request: R,
    timeout: Duration,
) -> Result<R::Reply, client::Error> {
    let deadline = runtime::now() + BUSY_DISK_TIMEOUT;
    loop {
        let began = runtime::now();
        match client.call_server(addr, &request, timeout).await {
            Err(client::Error::Unavailable(_))
                if (CHECK_QUEUE_TIMEOUT..PIECES_TIMEOUT).contains(&began.elapsed()) && began < deadline => {}
            checked => return checked,
        }
    }
}

async fn check_replicas(client: &Client, chunk: &Location, may_be_prefix: bool) -> Findings {
    let request = |holder: &Holder| Check { disk: holder.disk, handle: chunk.handle };
    let replicas =
        join_all(chunk.replicas().iter().map(|it| ask(client, &it.addr, request(it), CHECK_TIMEOUT))).await;
    let fault = |replica: &Result<Checked, client::Error>| match replica {
        Ok(replica) => replica_fault(chunk, replica, may_be_prefix),
        Err(error) => Some(error.to_string()),
    };
    let each = chunk.replicas().iter().zip(&replicas);
    let mut faults: Vec<Fault> =
        each.filter_map(|(holder, it)| Some((Some(holder.addr.clone()), fault(it)?))).collect();
    let verified: Vec<_> = replicas.iter().flatten().map(|replica| replica.verified).collect();
    if faults.is_empty() && verified.iter().any(|a| verified.iter().any(|b| a.length == b.length && a != b)) {
        faults.push((None, "its replicas have different bytes".to_owned()));
    }
    faults.extend(replicas.iter().flatten().find_map(|replica| *replica.undecodable_pack).map(pack_fault));
    Findings {
        faults,
        has_refusal: replicas.iter().any(|it| it.as_ref().is_err_and(is_refusal)),
        has_old_version: replicas.iter().flatten().any(|it| it.version < chunk.version),
    }
}

fn replica_fault(
    chunk: &Location,
    Checked { version, verified, .. }: &Checked,
    may_be_prefix: bool,
) -> Option<String> {
    if *version != chunk.version {
        Some(format!("the replica is at version {version}, and the chunk at {}", chunk.version))
    } else if verified.length < chunk.length {
        Some(format!("the replica is damaged: {} of its {} bytes verify", verified.length, chunk.length))
    } else if may_be_prefix && verified.length > chunk.length {
        None
    } else if matches!(chunk.state, ChunkState::Recorded { digest, .. } if digest != *verified) {
        Some("the replica verifies, but isn't what the coordinator recorded".to_owned())
    } else {
        None
    }
}

/// Any one holder reads all the pieces, and says what is wrong with each. So the first that answers speaks for them all.
async fn check_pieces(client: &Client, chunk: &Location) -> Findings {
    let holders = &chunk.holders[..chunk.holders.len() - chunk.replicas().len()];
    let mut findings = Findings::default();
    for holder in holders {
        let request = CheckPieces { added: Added, disk: holder.disk, handle: chunk.handle };
        match ask(client, &holder.addr, request, PIECES_TIMEOUT).await {
            // The caller lists a chunk that has a fault again, and then checks its replicas.
            Ok(None) => {
                let problem = "it has just gone back to replicas, which weren't read".to_owned();
                return Findings { faults: vec![(None, problem)], has_refusal: true, ..Findings::default() };
            }
            Ok(Some(checked)) => {
                findings = piece_findings(checked);
                break;
            }
            Err(error) => {
                findings.has_refusal |= is_refusal(&error);
                findings.faults.push((Some(holder.addr.clone()), error.to_string()));
            }
        }
    }
    if holders.len() < PIECES {
        findings.faults.push((None, format!("it has {} of its nine pieces", holders.len())));
    }
    findings
}

pub fn piece_findings(checked: CheckedPieces) -> Findings {
    let has_refusal = checked.faults.iter().any(|it| !it.is_late);
    let describe = |it: PieceFault| (Some(it.holder.addr), format!("piece {}: {}", it.number, it.problem));
    let mut faults = Vec::from_iter(checked.faults.into_iter().map(describe));
    if !checked.is_decoded {
        faults.push((
            None,
            "the pieces that are sound don't decode to what the coordinator recorded".to_owned(),
        ));
    }
    faults.extend(checked.undecodable_pack.map(pack_fault));
    Findings { faults, has_refusal, ..Findings::default() }
}

fn is_refusal(error: &client::Error) -> bool {
    matches!(error, client::Error::Unavailable(_))
}

fn pack_fault(position: u32) -> Fault {
    (None, format!("the pack at position {position} is as its writer sent it, but can't be unpacked"))
}
