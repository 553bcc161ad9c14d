//! "An append is saved only once it is acknowledged. It is then stored whole, at one offset, on every current
//! replica, and it survives the loss of any 2 of the 3."

use std::collections::{BTreeMap, BTreeSet};

use protocol::coding::PIECES;
use protocol::frame::{self, Kind};
use protocol::level::Feature;
use protocol::{Chunk, ChunkDigest, FileId, Handle, Holder, LeaseId, Offset};

use super::{Contents, frames, saved_as_pieces};
use crate::durable_state::{identity_of, with_replica_on};
use crate::history::RecordId;
use crate::{Cluster, StoredReplica};

/// Were the power cut everywhere as the acknowledgement leaves, three servers would still have the records.
pub(crate) fn on_acknowledgement(cluster: &Cluster, lease: LeaseId, offsets: &[Offset]) {
    let wire_state = cluster.wire_state.borrow();
    let replicas = cluster.replicas(&wire_state.leases[&lease]);
    let handles: BTreeSet<_> =
        offsets.iter().map(|&offset| lease.handle(wire_state.chunk_size.index_of(offset))).collect();
    let is_on_its_replicas = |handle: &Handle| {
        let is_good = |bytes: &[u8]| bytes.starts_with(wire_state.chunks[handle].acknowledged());
        replicas.iter().all(|replica| replica.with_replica(*handle, lease.version, is_good) == Some(true))
    };
    copies_are_kept(cluster, handles.into_iter().filter(|handle| !is_on_its_replicas(handle)));
}

/// Only the nemesis takes a chunk below three good copies. So its last one is never deleted, nor its last but one.
pub(crate) fn copies_are_kept(cluster: &Cluster, handles: impl Iterator<Item = Handle>) {
    let wire_state = cluster.wire_state.borrow();
    let owed: BTreeSet<_> = handles.filter(|&handle| wire_state.is_owed(handle)).collect();
    if owed.is_empty() {
        return;
    }
    let mut holders: BTreeMap<_, _> = owed.iter().map(|&handle| (handle, BTreeSet::new())).collect();
    for (server, disk) in cluster.servers.iter().flat_map(|it| it.disks.iter().map(move |disk| (it, disk))) {
        // Only a swap of disks may leave two of the three on one server.
        let moved = identity_of(disk).filter(|id| cluster.loss_budget.borrow().moved_alone.contains(id));
        let holder = (server.name(), moved);
        let count_if_good = |handle, _, bytes: &[u8]| {
            if bytes.starts_with(wire_state.chunks[&handle].acknowledged()) {
                holders.entry(handle).or_default().insert(holder);
            }
        };
        server.durable_replicas_on(disk, |handle| owed.contains(&handle), count_if_good);
    }
    for (handle, holders) in holders {
        let lost = cluster.loss_budget.borrow().of(handle);
        if holders.len() + lost >= 3 {
            continue;
        }
        let pieces =
            saved_as_pieces::count_durable(cluster, handle, wire_state.chunks[&handle].acknowledged());
        require!(
            pieces + cluster.loss_budget.borrow().of_pieces(handle) >= PIECES,
            "the {} acknowledged bytes of chunk {handle} are durable only on {holders:?} and in {pieces} pieces, and at most {lost} copies were lost",
            wire_state.chunks[&handle].acknowledged_bytes,
        );
    }
}

/// Reads a file off its holders' disks, or says why it isn't yet on three current replicas that agree.
pub(crate) fn read_from_disks(cluster: &Cluster, chunks: &[Chunk]) -> Result<Contents, String> {
    let mut contents = Contents::new();
    let mut voids = BTreeSet::new();
    for chunk in chunks {
        let mut offset = cluster.chunk_size().start_of(chunk.handle.index);
        let (file, mut follows_void) = (chunk.handle.lease.file, false);
        for (header, _) in frames(&read_replicas(cluster, chunk).map_err(|why| format!("{why}: {chunk:?}"))?)
        {
            contents.extend(RecordId::all_in(&header, offset));
            match header.with_bound_in(cluster.chunk_size()).kind {
                Kind::Resent { look_back_to } => {
                    for (offset, record) in RecordId::all_in(&header, offset) {
                        cluster.wire_state.borrow_mut().file(file).note_stored_resend(
                            offset,
                            record,
                            look_back_to,
                        );
                    }
                }
                Kind::Void if !follows_void => {
                    require!(
                        cluster.wire_state.borrow_mut().file(file).given_up.contains(&offset),
                        "file {file} has a void at offset {offset}, where no operator gave up on a frame"
                    );
                    voids.insert(offset);
                }
                Kind::Record | Kind::Pad | Kind::Void => {}
            }
            follows_void = header.kind == Kind::Void;
            offset = offset + header.frame_bytes() as u64;
        }
    }
    if let Some(chunk) = chunks.first() {
        cluster.wire_state.borrow_mut().file(chunk.handle.lease.file).stored_voids = voids;
    }
    Ok(contents)
}

fn read_replicas(cluster: &Cluster, chunk: &Chunk) -> Result<Vec<u8>, String> {
    if let Some(coding) = &*chunk.coding {
        return saved_as_pieces::read_pieces(cluster, chunk, coding);
    }
    let destroyed = &cluster.loss_budget.borrow().destroyed;
    let servers = chunk.holders.iter().map(|holder| &holder.addr).filter(|addr| !destroyed.contains(addr));
    let servers: BTreeSet<_> = servers.collect();
    if chunk.provisional || servers.len() != 3 || chunk.holders.len() != 3 {
        return Err("a chunk isn't confirmed on three servers".to_owned());
    }
    let mut replicas = BTreeSet::new();
    for Holder { addr, disk } in &chunk.holders {
        let server = cluster.node(addr).expect("a holder is a server");
        let mounted = server.disk_named(*disk).ok_or_else(|| format!("{addr} lacks the disk of a holder"))?;
        let replica = StoredReplica::find_on(server, mounted, chunk.handle)
            .filter(|it| it.name.version == chunk.version);
        let replica = replica.ok_or_else(|| format!("{addr} lacks a replica"))?;
        if replica.has_bad_sector() {
            return Err(format!("the replica on {addr} has a bad sector"));
        }
        if cluster.is_out_for_good(server, replica.disk) {
            return Err(format!("the replica on {addr} is counted on, though it is out of use for good"));
        }
        let may_stay = may_write_once(cluster) && server.log_home(mounted).0 == mounted.0;
        if !replica.name.is_whole && !cluster.is_starved_for_good(server) && !may_stay {
            return Err(format!("the replica on {addr} hasn't been drained"));
        }
        let bytes = with_replica_on(server, mounted, chunk.handle, chunk.version, <[u8]>::to_vec);
        let bytes = bytes.ok_or_else(|| format!("the replica on {addr} isn't durable"))?;
        let mut digest = ChunkDigest::default();
        if frame::verify_all(&bytes, chunk.handle, &mut digest).is_err() || digest != chunk.digest {
            return Err(format!("the replica on {addr} doesn't match the table"));
        }
        replicas.insert(bytes);
    }
    require!(replicas.len() == 1, "the current replicas of chunk {} differ", chunk.handle);
    Ok(replicas.pop_first().expect("there is one"))
}

/// Whether some store may be leaving long extents in its log for good.
pub(crate) fn may_write_once(cluster: &Cluster) -> bool {
    if cluster.settings.seek_time.is_zero() {
        cluster.world.coverage().contains_key("a disk is found to be flash")
    } else {
        cluster.catalogs.highest_level().max(*cluster.settings.cluster.level).has(Feature::Shelf)
    }
}

/// Every acknowledgement that was ever sent still names the place of its record.
pub(crate) fn at_the_end(cluster: &Cluster, file: FileId, contents: &Contents) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let wire_state = wire_state.file(file);
    for (offset, record) in wire_state.acknowledged.range(wire_state.released_below..) {
        let found = contents.get(offset);
        require!(
            found == Some(record),
            "{record} was acknowledged at {offset} of file {file}, which holds {found:?}"
        );
    }
}
