//! Wide files: which of a file's leases overlap in time, which a writer may move to, and how many there may be.
//!
//! A lease that is granted alone is *exclusive*, and no other is granted until it ends. Any other is *concurrent*, and
//! has a record here for as long as it has chunks.

use protocol::messages::width::{Bucket, MAX_SUCCESSORS, MAX_WIDTH, WidthInfo, WidthLimits};
use protocol::{ChunkIndex, ConcurrentLease, FileId, FilePath, LeaseId, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::{Catalog, Command, Grant, Stage, Uptime};

/// What is kept of a concurrent lease, after its seal too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ConcurrentRecord {
    pub lease: ConcurrentLease,
    pub granted: Uptime,
    /// What the rows in its range hold.
    pub payload_bytes: u64,
    /// The chunk after those that have been trimmed from its start, and how many records they had, if that is known (T4).
    pub trimmed: protocol::level::Since<3, Option<(ChunkIndex, u64)>>,
}

/// What follows a lease when it ends. Leases that are handed over together share one: a split is one lease with
/// several successors, and a merge is several with one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// Those leases, this one among them. The successors are granted when the last of them ends (W2).
    pub group: Vec<Version>,
    pub successors: u32,
}

impl ConcurrentRecord {
    /// A chunk of the lease, and how many of the lease's records come before it.
    pub fn counted_from(&self) -> (ChunkIndex, u64) {
        self.trimmed.unwrap_or((self.lease.chunks.start, 0))
    }
}

impl Catalog {
    /// Counts the records of a chunk that is being trimmed, so that its lease's later records can still be told their numbers.
    pub(super) fn count_trimmed_records(&mut self, file: FileId, row: &crate::Row) {
        let Some(record) = self.concurrent_record_at(file, row.index) else { return };
        let (next, records) = record.counted_from();
        if self.has(protocol::level::Feature::EndedTopics)
            && next == row.index
            && !self.has_given_up_in(file, next..=next)
        {
            let trimmed = Some((next + 1, records + u64::from(row.digest().records))).into();
            self.concurrent.insert(file, ConcurrentRecord { trimmed, ..record.clone() });
        }
    }

    /// The file's leases that are neither closed, sealed nor skipped, oldest first.
    pub fn current_leases(&self, file: FileId) -> impl Iterator<Item = &Grant> {
        self.leases_of(file).filter(|grant| grant.is_current())
    }

    /// The file's leases that may still acknowledge an append: the current ones, and closed ones that may be draining.
    pub fn live_leases(&self, file: FileId) -> impl Iterator<Item = &Grant> {
        self.leases_of(file).filter(|grant| grant.stage != Stage::Skipped)
    }

    pub fn is_current(&self, lease: LeaseId) -> bool {
        self.lease(lease).is_some_and(Grant::is_current)
    }

    pub fn width(&self, file: FileId) -> u32 {
        self.current_leases(file).count() as u32
    }

    /// `None` for an exclusive lease.
    pub fn concurrent_lease(&self, grant: &Grant) -> Option<&ConcurrentLease> {
        let record = self.concurrent.ending_at(grant.lease.id.file, grant.lease.limit)?;
        Some(&record.lease).filter(|lease| lease.version == grant.lease.id.version)
    }

    /// The concurrent leases whose ranges end after `from`, in order. This takes a pin's id too.
    pub(super) fn concurrent_records(
        &self,
        file: FileId,
        from: ChunkIndex,
    ) -> impl DoubleEndedIterator<Item = &ConcurrentRecord> {
        let everything = ChunkIndex(0)..ChunkIndex(u32::MAX);
        let chunks = self.pins.get(file).map_or(everything, |pin| pin.extent.chunks().clone());
        let (file, from) = (self.source_of(file), from.max(chunks.start));
        // A pin ends between two leases.
        let records = self.concurrent.ending_within(file, from..=chunks.end);
        records.filter(move |record| record.lease.chunks.end > from)
    }

    /// The concurrent lease whose range has this chunk.
    pub(super) fn concurrent_record_at(&self, file: FileId, index: ChunkIndex) -> Option<&ConcurrentRecord> {
        self.concurrent_records(file, index).next().filter(|record| record.lease.chunks.contains(&index))
    }

    pub fn was_wide_at(&self, file: FileId, index: ChunkIndex) -> bool {
        self.concurrent_record_at(file, index).is_some()
    }

    /// The later leases that overlap the one whose range has this chunk. Their records have higher offsets, and may
    /// still be older. They are consecutive, since a lease that precedes one precedes all that are granted after it.
    pub(super) fn later_overlaps(
        &self,
        file: FileId,
        index: ChunkIndex,
    ) -> impl Iterator<Item = &ConcurrentRecord> {
        self.concurrent_record_at(file, index).into_iter().flat_map(
            move |ConcurrentRecord { lease, .. }| {
                let later = self.concurrent_records(file, lease.chunks.end);
                later.take_while(|other| !other.lease.is_preceded_by(lease.version))
            },
        )
    }

    /// The current leases that a writer may move to from `past`: those granted after it had ended (W2).
    pub fn leases_after(&self, past: LeaseId) -> impl Iterator<Item = &Grant> {
        self.current_leases(past.file).filter(move |grant| match self.concurrent_lease(grant) {
            Some(lease) => lease.is_preceded_by(past.version),
            None => past.version < grant.lease.id.version,
        })
    }

    /// Whether a writer that comes from `past` has no open lease to go to, and can be granted one (W2).
    ///
    /// `past` is only the writer's word. But a lease that follows every end will do for any honest writer, so a file gets
    /// no more of these grants than it has had leases end.
    pub fn needs_grant(&self, past: LeaseId) -> bool {
        let is_known = self.file(past.file).is_some_and(|file| past.version <= file.version);
        let is_full = self.width(past.file) >= self.width_limits(past.file).max;
        let leaves_room = |grant: &Grant| {
            let will_do = grant.follows_every_end && (grant.stage.is_open() || is_full);
            is_known && grant.lease.id != past && self.concurrent_lease(grant).is_some() && !will_do
        };
        self.current_leases(past.file).all(leaves_room)
            && !self.leases_after(past).any(|grant| grant.stage.is_open())
    }

    /// The current lease that has a bucket. If there is none, a lease has ended since the file's last grant.
    pub fn lease_of_bucket(&self, file: FileId, bucket: Bucket) -> Option<&Grant> {
        self.current_leases(file).find(|grant| grant.buckets & (1 << bucket.index()) != 0)
    }

    /// Deals the buckets that no current lease has among leases that have just been granted. Each bucket's last lease has
    /// ended, and so precedes its next (W2).
    pub(super) fn deal_buckets(&mut self, file: FileId, granted: &[LeaseId]) {
        let free: Vec<_> = Bucket::all().filter(|it| self.lease_of_bucket(file, *it).is_none()).collect();
        for (bucket, lease) in free.into_iter().zip(granted.iter().cycle()) {
            self.grant_mut(*lease).buckets |= 1 << bucket.index();
        }
    }

    /// How many leases to grant when the group of this one has ended.
    pub fn successor_count(&self, grant: &Grant) -> u32 {
        if !grant.is_current() {
            return 0;
        }
        let Succession { ref group, successors } = grant.succession;
        let file = grant.lease.id.file;
        let staying =
            self.current_leases(file).filter(|other| other.succession.group != *group).count() as u32;
        let WidthLimits { min, max } = self.width_limits(file);
        successors.max(min.saturating_sub(staying)).min(max.saturating_sub(staying))
    }

    /// How many leases to grant for a writer that has none to go to. It gets one even beyond a maximum that has just
    /// been lowered, since it mustn't wait for another lease to end (W2).
    pub fn grant_count(&self, file: FileId) -> u32 {
        if self.width(file) == 0 { self.width_limits(file).min } else { 1 }
    }

    pub fn width_limits(&self, id: FileId) -> WidthLimits {
        self.width_rule(id).map(|(_, limits)| limits).unwrap_or_default()
    }

    /// The file's limits, but no wider than it is now if the quota on leases has been reached.
    pub fn attainable_width_limits(&self, file: FileId) -> WidthLimits {
        let WidthLimits { min, max } = self.width_limits(file);
        let has_quota =
            self.current_leases(file).all(|it| self.check_lease_quota(self.lease_owner(it)).is_ok());
        let max = if has_quota { max } else { max.min(self.width(file)) };
        WidthLimits { min: min.min(max), max }
    }

    pub fn width_info(&self, path: &FilePath) -> Result<WidthInfo, Refusal> {
        let rule = self.width_rule(self.resolve(path)?);
        Ok(WidthInfo {
            limits: rule.map(|(_, limits)| limits).unwrap_or_default(),
            set_on: rule.and_then(|(node, _)| self.path_of(node).parse().ok()),
        })
    }

    fn width_rule(&self, id: FileId) -> Option<(FileId, WidthLimits)> {
        self.width_rules.nearest(self.ancestors(id))
    }

    /// Whether the file's maximum has yet to take effect: it has more leases than that, or it has that many and a writer
    /// may still need another (W2). With a maximum of 1, its lease has to be exclusive.
    pub fn is_too_wide(&self, file: FileId) -> bool {
        let max = self.width_limits(file).max;
        if max == 1 {
            return self.current_leases(file).any(|grant| self.concurrent_lease(grant).is_some());
        }
        let may_need_grant = !self.current_leases(file).any(|grant| grant.follows_every_end);
        self.width(file) + u32::from(may_need_grant) > max
    }

    /// Whether the file has leases, but fewer than its minimum, and its quota allows more.
    pub fn is_too_narrow(&self, file: FileId) -> bool {
        (1..self.attainable_width_limits(file).min).contains(&self.width(file))
    }

    /// The hand-over that would bring a file within its limits, if it is outside them. There is none while one of its
    /// leases is being ended, since the others would have no successor, and their writers would be granted new ones.
    pub fn hand_over_to_fit(&self, file: FileId) -> Option<Command> {
        let is_too_wide = self.is_too_wide(file);
        let is_outside = is_too_wide || self.is_too_narrow(file);
        if !is_outside || self.current_leases(file).any(|grant| grant.stage != Stage::Active) {
            return None;
        }
        let leases = self.current_leases(file).map(|grant| grant.lease.id.version).collect();
        let WidthLimits { min, max } = self.width_limits(file);
        let successors = if is_too_wide { max.min(MAX_SUCCESSORS) } else { min };
        Some(Command::HandOver { file, leases, successors })
    }

    pub(super) fn set_width(&mut self, path: &FilePath, limits: Option<WidthLimits>) -> Result<(), Refusal> {
        let id = self.resolve(path)?;
        let Some(limits @ WidthLimits { min, max }) = limits else {
            self.width_rules.set(id, None);
            return Ok(());
        };
        if !(1..=MAX_WIDTH).contains(&max) {
            return Err(Refusal::Invalid(format!("the maximum width must be 1 to {MAX_WIDTH}")));
        }
        if !(1..=max.min(MAX_SUCCESSORS)).contains(&min) {
            return Err(Refusal::Invalid(format!(
                "the minimum width must be 1 to {MAX_SUCCESSORS}, and no more than the maximum"
            )));
        }
        self.width_rules.set(id, Some(limits));
        Ok(())
    }

    /// Forgets the concurrent leases whose ranges end among these indices, once they have been trimmed away and no snapshot has them.
    pub(super) fn forget_concurrent_leases(
        &mut self,
        file: FileId,
        ends: std::ops::RangeInclusive<ChunkIndex>,
    ) {
        let trimmed =
            self.concurrent.ending_within(file, ends).map(|it| (it.lease.version, it.lease.chunks.clone()));
        for (version, chunks) in trimmed.collect::<Vec<_>>() {
            if self.lease(LeaseId { file, version }).is_none() && !self.pins.overlap(file, &chunks) {
                self.concurrent.remove(file, chunks.end);
            }
        }
    }
}
