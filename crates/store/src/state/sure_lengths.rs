//! How long each replica is sure to be, while a part of the log is in doubt or a lock's holder may shorten it.

use std::collections::BTreeSet;

use protocol::{ChunkDigest, Handle};

use super::{Damage, Replica, Stage, State};
use crate::layout::ReplicaName;
use crate::recovery::Recovered;

impl<W> State<W> {
    /// An incomplete segment has been read again. Once none is left, no replica has to wait for the log (S10).
    pub fn handle_reread(&mut self, segment: u32, recovered: &Recovered) {
        for (handle, extent) in &recovered.extents {
            if let Some(replica) = self.replicas.get_mut(*handle).filter(|replica| replica.may_be_short()) {
                replica.recover(*extent, &mut self.log);
            }
        }
        // What follows a tear was kept while a bad sector hid it. It goes as it would at a start, or the gap would pass for rot.
        for &(handle, position) in &recovered.cuts {
            let Some(replica) = self.replicas.get(handle) else { continue };
            // That includes the start of the lease's next chunk, which would pass for proof that the torn one was whole.
            let ends_here = replica.extents().last().is_some_and(|last| last.segment == segment);
            if replica.may_be_short() && replica.gap.is_some() || ends_here && !self.locked.contains(&handle)
            {
                self.cut_torn_end(handle, position);
            } else if ends_here {
                let due = self.due_cuts.entry(handle).or_insert(position);
                *due = position.min(*due);
            }
        }
        self.log.get_mut(segment).doubt = recovered.doubt();
        if !recovered.is_incomplete() && self.log.get_mut(segment).stage == Stage::Incomplete {
            runtime::cover("an unreadable part of the log reads again");
            self.log.get_mut(segment).stage = Stage::Closed;
            self.wants_scrub = true;
        }
        if !self.log.has_incomplete_segment() {
            self.replicas.all_mut().for_each(|replica| replica.hidden_end = 0);
        }
    }

    fn cut_torn_end(&mut self, handle: Handle, position: u32) {
        if let Some(replica) = self.replicas.get_mut(handle)
            && replica.name == ReplicaName::first(handle)
            && position < replica.length
        {
            replica.cut(position);
            replica.release_extents_past_end(&mut self.log);
            replica.verified = None;
        }
    }

    /// Keeps a locked replica's recorded length from rising until it is unlocked.
    pub fn begin_shrinking(&mut self, handle: Handle) {
        assert!(self.locked.contains(&handle), "a replica shrinks only under its lock");
        self.shrinking.insert(handle);
    }

    /// A cut that has waited for the lock is made now, unless a seal or a copy has settled the replica's length meanwhile.
    pub fn unlock(&mut self, handle: Handle) {
        self.locked.remove(&handle);
        if let Some(replica) = self.replicas.get_mut(handle) {
            replica.unlock_count = replica.unlock_count.wrapping_add(1);
        }
        let is_settled = self.shrinking.remove(&handle);
        if let Some(position) = self.due_cuts.remove(&handle).filter(|_| !is_settled) {
            self.cut_torn_end(handle, position);
        }
    }

    /// All of a replica has been read from the drive, and its frames add up to `digest`.
    pub fn handle_verified(&mut self, handle: Handle, digest: ChunkDigest) {
        self.replicas.clear_damage(handle, Damage::Unverifiable, &mut self.log);
        if let Some(replica) = self.replicas.get_mut(handle) {
            let is_sealed = replica.version > handle.lease.version;
            replica.gap = None;
            if digest.padded || is_sealed {
                replica.hidden_end = 0;
            }
        }
    }

    /// The length that each replica is sure to keep, for the caller to record.
    pub fn take_lengths_to_record(&mut self) -> Vec<(Handle, u32)> {
        self.has_unrecorded_lengths = !self.shrinking.is_empty();
        // A copy whose name couldn't be synced may be back after a power cut, and may be shorter.
        let may_be_replaced = |it: &Replica| {
            self.replaced_files.iter().any(|name| name.handle == it.name.handle && *name > it.name)
        };
        let staying = self.replicas.all().filter(|it| {
            !it.is_being_removed && !may_be_replaced(it) && !self.shrinking.contains(&it.name.handle)
        });
        // What follows a hidden part of the log is cut if that part proves to be torn.
        let incomplete: BTreeSet<_> =
            self.log.all().filter(|it| it.stage == Stage::Incomplete).map(|it| it.id.number).collect();
        let sure_length = |it: &Replica| {
            let doubtful = (!incomplete.is_empty())
                .then(|| it.extents().iter().find(|extent| incomplete.contains(&extent.segment)))
                .flatten();
            let (gap, cut) =
                (it.gap.filter(|_| it.may_be_short()), self.due_cuts.get(&it.name.handle).copied());
            doubtful.map(|extent| extent.position).into_iter().chain(gap).chain(cut).fold(it.length, u32::min)
        };
        staying.map(|it| (it.name.handle, sure_length(it))).collect()
    }
}
