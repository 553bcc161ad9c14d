//! Where a failed lease's data ends, and who holds it (S10). No IO.

pub use catalog::{SealDecision, SealedChunk};
use protocol::messages::chunkserver_control::FenceReply;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};

use crate::recovery::denials::{self, Source};

/// What is known from one of a lease's three replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaReport {
    /// No reply to the fence yet. However long that lasts, silence isn't loss.
    Silent,
    /// Silent, and down for the whole of `third_disk_timeout`, if that is set. It may still return with more.
    Away,
    /// Its server has shown a new disk, or an operator has declared it destroyed.
    Destroyed,
    Replied(FenceReply),
}

impl ReplicaReport {
    fn live(&self) -> Option<(Offset, &[ChunkDigest])> {
        match self {
            Self::Replied(FenceReply::Live { commit, chunks }) => Some((*commit, chunks)),
            _ => None,
        }
    }

    fn chunks(&self) -> &[ChunkDigest] {
        match self {
            Self::Replied(FenceReply::Live { chunks, .. } | FenceReply::Restarted { chunks }) => chunks,
            Self::Silent | Self::Away | Self::Destroyed => &[],
        }
    }

    /// All replicas of a chunk are prefixes of the same bytes (S2), so a longer one contains a shorter.
    fn covers(&self, nth: usize, digest: &ChunkDigest) -> bool {
        self.chunks().get(nth).is_some_and(|own| own == digest || own.length > digest.length)
    }
}

/// What a lease's disks hold between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Merged {
    pub chunks: Vec<ChunkDigest>,
    /// Only one disk denies the next frame, and another that answered may have lost it.
    pub has_lone_denial: bool,
}

/// Everything that the seal is decided from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealInput {
    pub chunk_size: ChunkSize,
    /// The chunk that every report starts at.
    pub from: ChunkIndex,
    /// The highest commit mark that the coordinator had been told of.
    pub commit: Offset,
    pub reports: [ReplicaReport; 3],
    /// What the disk behind each report is to the lease.
    pub sources: [Source; 3],
    /// Each chunk as far as the replicas hold it between them, frame by frame. Empty until they have been merged.
    pub merged: Vec<ChunkDigest>,
}

/// Where the lease's data ends, or `None` while that can't be known.
///
/// Every acknowledged byte was synced on all three replicas, and a process that never stopped can't have
/// forgotten that, so its report is never short. A restarted one's may be, so without a live replica the end is
/// the longest of all that could still exist.
pub fn choose_end(input: &SealInput) -> Option<SealDecision> {
    let reports = &input.reports;
    let live = || reports.iter().filter_map(ReplicaReport::live);
    let shortest_live = live()
        .map(|(_, chunks)| contiguous_prefix(chunks.iter().copied()))
        .min_by_key(|chunks| input.end_of(chunks));
    let can_use_disks = || input.rests_on_disks() && denials::are_credible(input.sources_heard());
    let chunks = shortest_live.or_else(|| can_use_disks().then(|| longest(input)))?;

    let commit = live().map(|(commit, _)| commit).fold(input.commit, Offset::max);
    let end = input.end_of(&chunks);
    let keeps_range = live().next().is_none();
    (end >= commit).then(|| SealDecision {
        end,
        commit,
        chunks: input.sealed_chunks(chunks, commit),
        keeps_range,
        lacks_a_disk: (keeps_range && input.sources_heard().filter(|it| *it != Source::Copy).count() < 3)
            .into(),
        is_commit_final: reports[0].live().is_some().into(),
        has_lone_denial: false.into(),
    })
}

/// The end of a lease that no writer was told of (S10), or of a restored one of which a search has found nothing (S19). `None` if
/// a replica or a commit mark shows that it had records.
pub fn choose_empty_end(input: &SealInput) -> Option<SealDecision> {
    let end = input.end_of(&[]);
    (longest(input).is_empty() && end >= input.commit).then(|| SealDecision {
        end,
        commit: input.commit,
        chunks: Vec::new(),
        keeps_range: true,
        lacks_a_disk: false.into(),
        is_commit_final: false.into(),
        has_lone_denial: false.into(),
    })
}

/// What the replicas that have replied have verified between them, for readers of a lease whose seal is overdue.
pub fn verified(input: &SealInput) -> Vec<SealedChunk> {
    input.sealed_chunks(longest(&SealInput { merged: Vec::new(), ..input.clone() }), Offset(0))
}

fn longest(input: &SealInput) -> Vec<ChunkDigest> {
    contiguous_prefix((0..).map_while(|nth| input.longest_of(nth)))
}

/// Stops at the first chunk that isn't whole. Keeping a later one would put a hole in a writer's order, and
/// readers would then drop the resent record as a duplicate.
fn contiguous_prefix(chunks: impl Iterator<Item = ChunkDigest>) -> Vec<ChunkDigest> {
    let mut whole_so_far = true;
    chunks
        .take_while(|chunk| std::mem::replace(&mut whole_so_far, chunk.padded) && chunk.length > 0)
        .collect()
}

impl SealInput {
    /// Whether the seal is to be made from disks alone: no replica is live or still awaited, and at least one has restarted
    /// or the chunks have been found elsewhere (S19).
    pub fn rests_on_disks(&self) -> bool {
        let is_final = |report: &ReplicaReport| match report {
            ReplicaReport::Silent => false,
            ReplicaReport::Away => denials::can_do_without_third(self.sources_heard()),
            ReplicaReport::Destroyed | ReplicaReport::Replied(_) => report.live().is_none(),
        };
        let is_found = self.merged.first().is_some_and(|chunk| chunk.length > 0);
        self.reports.iter().all(is_final) && (is_found || !self.are_all_destroyed())
    }

    fn sources_heard(&self) -> impl Iterator<Item = Source> + Clone {
        let heard =
            self.reports.iter().zip(self.sources).filter(|(it, _)| matches!(it, ReplicaReport::Replied(_)));
        heard.map(|(_, source)| source)
    }

    pub fn are_all_destroyed(&self) -> bool {
        self.reports.iter().all(|report| *report == ReplicaReport::Destroyed)
    }

    /// The most that is known to be left of the `nth` chunk.
    pub fn longest_of(&self, nth: usize) -> Option<ChunkDigest> {
        let replicas = self.reports.iter().filter_map(|report| report.chunks().get(nth));
        replicas.chain(self.merged.get(nth)).max_by_key(|digest| digest.length).copied()
    }

    pub fn index(&self, nth: usize) -> ChunkIndex {
        ChunkIndex(self.from.0.saturating_add(nth as u32))
    }

    fn end_of(&self, chunks: &[ChunkDigest]) -> Offset {
        match chunks.split_last() {
            Some((last, before)) => self.chunk_size.end_of(self.index(before.len()), last),
            None => self.chunk_size.start_of(self.from),
        }
    }

    fn sealed_chunks(&self, chunks: Vec<ChunkDigest>, commit: Offset) -> Vec<SealedChunk> {
        let is_contiguous = chunks.iter().rev().skip(1).all(|chunk| chunk.padded);
        assert!(is_contiguous, "a seal leaves no hole before its last chunk");
        assert!(commit <= self.end_of(&chunks), "a seal never cuts below a commit mark");
        // A chunk that no one replica holds whole has yet to be finalized, and provisional chunks are consecutive.
        let mut all_held = true;
        let describe = |(nth, digest): (usize, ChunkDigest)| {
            all_held &= self.reports.iter().any(|replica| replica.covers(nth, &digest));
            let finished =
                all_held && digest.padded && self.chunk_size.end_of(self.index(nth), &digest) <= commit;
            // A silent replica synced every finished chunk too, and has said nothing to the contrary.
            let holds = |replica: &ReplicaReport| {
                replica.covers(nth, &digest)
                    || (finished && matches!(replica, ReplicaReport::Silent | ReplicaReport::Away))
            };
            SealedChunk { digest, finished, held: self.reports.each_ref().map(holds) }
        };
        chunks.into_iter().enumerate().map(describe).collect()
    }
}
