//! Deciding which of a file's faults to believe, since its chunks may move, be sealed or be trimmed during their checks.
//!
//! A fault counts only once its chunk has been listed alike before and after the check. A replica or a piece can leave its
//! holder and come back between two listings, so a refusal counts only once a whole round of checks has repeated the last.

use std::collections::{BTreeMap, BTreeSet};

use client::{ChunkState, Location};
use protocol::{ChunkIndex, Handle, LeaseId};

use super::chunk::Findings;

pub type CheckedChunk = (Location, Findings);

/// The latest check of each of a file's chunks.
#[derive(Default)]
pub struct FileChecks {
    latest: BTreeMap<ChunkIndex, CheckedChunk>,
    /// Each check of the last round blamed the same servers as the one before it.
    has_repeated: bool,
}

impl FileChecks {
    /// Returns whether the round found a fault, so that the file has to be listed again.
    pub fn handle_round(&mut self, round: Vec<CheckedChunk>) -> bool {
        let has_faults = round.iter().any(|(_, findings)| !findings.faults.is_empty());
        self.has_repeated = round.iter().all(|(chunk, findings)| {
            self.latest.get(&chunk.index()).is_some_and(|(_, earlier)| earlier.blamed() == findings.blamed())
        });
        self.latest.extend(round.into_iter().map(|checked| (checked.0.index(), checked)));
        has_faults
    }

    pub fn has_old_version(&self) -> bool {
        self.latest.values().any(|(_, findings)| findings.has_old_version)
    }

    pub fn doubts(&self) -> Doubts {
        Doubts::of(self.latest.values())
    }

    /// Takes a new listing of the chunks that the [`doubts`](Self::doubts) cover, and returns those to check again.
    /// While `awaits_seal`, an old version isn't believed.
    pub fn handle_listing(&mut self, mut listed: Vec<Location>, awaits_seal: bool) -> Vec<Location> {
        let now = BTreeMap::from_iter(listed.iter().map(|chunk| (chunk.handle, chunk)));
        self.latest.retain(|_, (before, findings)| {
            findings.faults.is_empty() || now.get(&before.handle).is_some_and(|now| is_same(before, now))
        });
        let may_pass =
            |it: &Findings| it.has_refusal && !self.has_repeated || it.has_old_version && awaits_seal;
        let is_confirmed = |(_, it): &CheckedChunk| !it.faults.is_empty() && !may_pass(it);
        listed.retain(|chunk| !self.latest.get(&chunk.index()).is_some_and(is_confirmed));
        listed
    }

    pub fn into_results(self) -> impl Iterator<Item = CheckedChunk> {
        self.latest.into_values()
    }
}

/// What a file's checks have left open. A lease whose end wasn't known may have chunks that weren't listed at all.
#[derive(Default)]
pub struct Doubts {
    clean: BTreeSet<Handle>,
    faulty: BTreeSet<Handle>,
    leases_with_faults: BTreeSet<LeaseId>,
    unended_leases: BTreeSet<LeaseId>,
}

impl Doubts {
    fn of<'a>(checked: impl IntoIterator<Item = &'a CheckedChunk>) -> Self {
        let mut doubts = Self::default();
        for (chunk, Findings { faults, .. }) in checked {
            if faults.is_empty() {
                doubts.clean.insert(chunk.handle);
            } else {
                doubts.faulty.insert(chunk.handle);
                doubts.leases_with_faults.insert(chunk.handle.lease);
                doubts.unended_leases.extend(has_unknown_end(chunk).then_some(chunk.handle.lease));
            }
        }
        doubts
    }

    /// A chunk with an unknown end stands for the rest of its lease, so a faulty chunk that is no longer listed may be
    /// behind it.
    pub fn cover(&self, chunk: &Location) -> bool {
        let handle = chunk.handle;
        self.faulty.contains(&handle)
            || self.unended_leases.contains(&handle.lease) && !self.clean.contains(&handle)
            || self.leases_with_faults.contains(&handle.lease) && has_unknown_end(chunk)
    }
}

pub fn has_unknown_end(chunk: &Location) -> bool {
    chunk.state == ChunkState::Unsealed || chunk.length_error.is_some()
}

fn is_same(before: &Location, now: &Location) -> bool {
    now.version == before.version
        && now.state == before.state
        && now.length_error.is_some() == before.length_error.is_some()
        && now.holders.len() == before.holders.len()
        && now.holders.iter().all(|holder| before.holders.contains(holder))
}

#[cfg(test)]
mod tests {
    use protocol::coding::PieceNumber;
    use protocol::messages::coding::{CheckedPieces, PieceFault};
    use protocol::{DiskId, FileId, Holder, Version};

    use super::super::chunk::piece_findings;
    use super::*;

    fn chunk(index: u32, state: ChunkState) -> Location {
        let lease = LeaseId { file: FileId(1), version: Version(1) };
        Location {
            handle: lease.handle(ChunkIndex(index)),
            version: lease.version,
            length: 1,
            length_error: None,
            holders: Vec::new(),
            pieces: None,
            state,
        }
    }

    fn missing_replica(server: &str) -> Findings {
        Findings {
            faults: vec![(Some(server.into()), "no replica".to_owned())],
            has_refusal: true,
            ..Findings::default()
        }
    }

    fn missing_piece(server: &str) -> Findings {
        let holder = Holder { addr: server.into(), disk: DiskId(1) };
        let number = PieceNumber::all().next().unwrap();
        let fault = PieceFault { number, holder, is_late: false, problem: "no piece".to_owned() };
        piece_findings(CheckedPieces { faults: vec![fault], is_decoded: true, undecodable_pack: None })
    }

    /// Each chunk's script names the server that lacks its part at each check, or has `-`, and ends with what stays so.
    /// Every listing is alike. Returns how many faults are reported.
    fn reported(missing: fn(&str) -> Findings, scripts: &[&str]) -> usize {
        let chunks = || (0..scripts.len() as u32).map(|index| chunk(index, ChunkState::Finished));
        let mut scripts = scripts.to_vec();
        let mut check = |chunk: Location| {
            let script = &mut scripts[chunk.index().0 as usize];
            let (server, rest) = script.split_at(1);
            *script = if rest.is_empty() { server } else { rest };
            (chunk, if server == "-" { Findings::default() } else { missing(server) })
        };
        let mut checks = FileChecks::default();
        let mut listed = Vec::from_iter(chunks());
        while checks.handle_round(listed.into_iter().map(&mut check).collect()) {
            listed = checks.handle_listing(chunks().filter(|it| checks.doubts().cover(it)).collect(), false);
        }
        checks.into_results().map(|(_, findings)| findings.faults.len()).sum()
    }

    #[test]
    fn a_replica_or_a_piece_that_leaves_and_comes_back_between_listings_is_not_missing() {
        for missing in [missing_replica, missing_piece] {
            for scripts in [&["a-"][..], &["ab-"], &["aa-", "a-"]] {
                assert_eq!(reported(missing, scripts), 0, "{scripts:?}");
            }
        }
    }

    #[test]
    fn a_replica_or_a_piece_that_stays_away_is_missing() {
        for missing in [missing_replica, missing_piece] {
            assert_eq!(reported(missing, &["a", "-", "a-", "ab"]), 2);
        }
    }

    #[test]
    fn an_old_version_is_believed_only_once_the_seal_has_had_its_time() {
        let listed = || vec![chunk(0, ChunkState::Finished)];
        let old = Findings { has_refusal: false, has_old_version: true, ..missing_replica("a") };
        let mut checks = FileChecks::default();
        checks.handle_round(listed().into_iter().zip([old]).collect());
        assert_eq!(checks.handle_listing(listed(), true).len(), 1);
        assert!(checks.handle_listing(listed(), false).is_empty());
        assert_eq!(checks.into_results().next().unwrap().1.faults.len(), 1);
    }

    /// The lease's servers stop after its first chunk has been read, and before the coordinator has recorded that one.
    #[test]
    fn a_fault_is_not_dropped_because_its_lease_is_now_listed_only_as_far_as_a_clean_chunk() {
        let open = chunk(1, ChunkState::Open { primary: "server:1".into() });
        let unanswered = Findings { faults: vec![(None, "no answer".to_owned())], ..Findings::default() };
        let doubts = Doubts::of(&[(chunk(0, ChunkState::Finished), Findings::default()), (open, unanswered)]);
        assert!(doubts.cover(&chunk(0, ChunkState::Unsealed)));
        assert!(!doubts.cover(&chunk(0, ChunkState::Finished)));
    }
}
