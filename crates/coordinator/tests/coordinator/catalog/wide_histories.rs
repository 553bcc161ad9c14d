//! Random commands on one wide file, checked after each against a record of when its leases began and ended.

use std::collections::BTreeMap;

use proptest::prelude::*;
use protocol::messages::housekeeping::{Keep, Retention};
use protocol::messages::layout::LayoutTail;
use protocol::messages::width::Bucket;
use tallyfs_coordinator::catalog::{Housekeeping, Row, Stage};

use super::leases::seal;
use super::snapshots::Snapshot;
use super::width::plenty_of_terms;
use super::*;

const KEPT_BYTES: u64 = 5 * CHUNK;

struct History {
    log: Log,
    file: FileId,
    /// The entries that granted and ended each lease. An entry ends one before it grants any.
    spans: BTreeMap<Version, (u64, Option<u64>)>,
    /// The last lease that each bucket was in.
    buckets: [Version; Bucket::COUNT],
}

impl History {
    fn new() -> Self {
        let mut log = Log::new(3, 3);
        let file = log.create("/file");
        log.retain("/file", Retention::new(None, Some(KEPT_BYTES)));
        Self { log, file, spans: BTreeMap::new(), buckets: Default::default() }
    }

    fn rows(&self) -> Vec<Row> {
        self.log.table().rows(self.file, ChunkIndex(0)).collect()
    }

    fn precedes(&self, earlier: Version, later: Version) -> bool {
        earlier == Version(0) || self.spans[&earlier].1.is_some_and(|ended| ended <= self.spans[&later].0)
    }

    /// Many of these are refused at any one time, and that is part of the test.
    fn step(&mut self, (action, a, b): (u8, u32, u32)) {
        let (log, file) = (&mut self.log, self.file);
        let unsealed: Vec<_> = log.leases_of(file).map(|grant| grant.lease.clone()).collect();
        let chosen = unsealed.get(a as usize % unsealed.len().max(1));
        let lease = chosen.map_or(LeaseId { file, version: Version(0) }, |lease| lease.id);
        let from = chosen.map_or(0, |lease| lease.unrecorded.0);
        let [start, end] = [from, from + b % 4].map(|index| u64::from(index) * CHUNK);
        let next = if b % 7 == 0 { Vec::new() } else { plenty_of_terms() };
        let version = log.file(file).unwrap().version.0;
        let _ = match action {
            0..3 => log.grant_after(LeaseId { file, version: Version(version.saturating_sub(a % 12)) }),
            3..6 => log
                .apply(Command::Progress { reports: vec![progress(lease, from, end)], chunk_allowance: 12 }),
            6..8 => {
                let group = unsealed.iter().enumerate().filter(|(nth, _)| a >> (nth % 8) & 1 == 1);
                let leases = group.map(|(_, lease)| lease.id.version).collect();
                log.apply(Command::HandOver { file, leases, successors: b % 5 })
            }
            8..12 => log.apply(Command::Release { progress: progress(lease, from, end), next }),
            12 => log.end(lease),
            13 => log.apply(Command::Skip(lease)),
            14..16 => log.apply(seal(lease, from, start, end, next.into_iter().next())),
            16 => log.set_width("/file", a % 4, b % 7),
            17 => log.hand_over_to_fit(file).map_or(Ok(Answer::Done), |command| log.apply(command)),
            18 => log.apply_housekeeping(Housekeeping::Trim {
                file,
                keep: Keep::From(Offset(end)),
                chunks_max: b % 9,
            }),
            19 if b < 20 => log.remove("/file", false),
            19 => log.undelete("/file"),
            _ => return self.expire(),
        };
        self.record_spans();
    }

    /// Applies the size limit, and checks that enough of what is kept is newer than each chunk that went.
    fn expire(&mut self) {
        let before = self.rows();
        self.log.expire();
        self.record_spans();
        for dropped in &before[..before.len() - self.rows().len()] {
            let is_newer = |row: &&Row| row.index > dropped.index && row.finished() >= dropped.finished();
            let is_later = |row: &&Row| self.precedes(dropped.lease, row.lease);
            let newer = before.iter().filter(|row| is_newer(row) || is_later(row));
            assert!(newer.map(|row| row.digest().payload_bytes()).sum::<u64>() >= KEPT_BYTES);
        }
    }

    fn record_spans(&mut self) {
        let (current, entry) = (self.log.current(self.file), self.log.entries);
        for (version, (_, ended)) in &mut self.spans {
            if !current.iter().any(|lease| lease.version == *version) {
                ended.get_or_insert(entry);
            }
        }
        for lease in current {
            self.spans.entry(lease.version).or_insert((entry, None));
        }
    }

    /// W1 and W8: ranges are apart, every row is in its own lease's, and the file's start has passed no lease.
    fn check_ranges(&self) {
        let (log, concurrent) = (&self.log, self.log.concurrent_leases(self.file));
        assert!(concurrent.is_sorted_by(|low, high| low.chunks.end <= high.chunks.start));
        assert!(
            Vec::from_iter(log.leases_of(self.file))
                .is_sorted_by(|low, high| low.lease.limit <= high.lease.first)
        );
        for row in self.rows() {
            let owner = concurrent.iter().find(|lease| lease.chunks.contains(&row.index));
            let own = concurrent.iter().find(|lease| lease.version == row.lease);
            assert_eq!(owner, own);
        }
        let start = log.file(self.file).unwrap().start;
        assert!(
            log.leases_of(self.file).all(|grant| start <= log.chunk_size().start_of(grant.lease.unrecorded))
        );
    }

    /// Each lease that has chunks, or may get some, says truly which leases precede it.
    fn check_overlaps(&self) {
        let mut concurrent = self.log.concurrent_leases(self.file);
        // A layout leaves out an unsealed lease whose range is full and has been trimmed away.
        concurrent.extend(
            self.log.lease_list(self.file).unwrap().leases.into_iter().filter_map(|it| it.concurrent),
        );
        let unsealed = self.log.leases_of(self.file).map(|grant| grant.lease.id.version);
        for version in self.rows().into_iter().map(|row| row.lease).chain(unsealed) {
            let record = concurrent.iter().find(|lease| lease.version == version);
            for &other in self.spans.keys().filter(|other| **other != version) {
                match record {
                    Some(lease) => assert_eq!(lease.is_preceded_by(other), self.precedes(other, version)),
                    None => assert!(self.precedes(other, version) || self.precedes(version, other)),
                }
            }
        }
    }

    /// W2: a writer is offered just the leases that its own precedes. Once that has ended it has one, or can be granted
    /// one, unless a lease that would have done for it is being failed over.
    fn check_offers(&self) {
        let (log, file) = (&self.log, self.file);
        for version in self.spans.keys().copied().chain([Version(0)]) {
            let past = LeaseId { file, version };
            let mut lawful = log.current(file);
            lawful.retain(|lease| self.precedes(version, lease.version));
            assert_eq!(Vec::from_iter(log.leases_after(past).map(|grant| grant.lease.id)), lawful);
            assert!(log.is_current(past) || !lawful.is_empty() || log.needs_grant(past));
        }
    }

    /// W2: a bucket moves only to a lease that its last one precedes. If it is in none, one can be granted.
    fn check_buckets(&mut self) {
        let (log, file) = (&self.log, self.file);
        for bucket in Bucket::all() {
            let Some(grant) = log.lease_of_bucket(file, bucket) else {
                assert!(log.needs_grant(LeaseId { file, version: log.file(file).unwrap().version }));
                continue;
            };
            let (last, now) = (self.buckets[bucket.index()], grant.lease.id.version);
            assert!(last == now || self.precedes(last, now));
            self.buckets[bucket.index()] = now;
        }
    }

    /// The pages of the layout list each row once, and each unsealed lease that isn't trimmed away.
    fn check_layout(&self) {
        let pages = self.log.pages(self.file, 3);
        let listed = pages.iter().flat_map(|page| &page.chunks).map(|chunk| chunk.handle.index);
        assert!(listed.eq(self.rows().iter().map(|row| row.index)));
        let mut tails = Vec::from_iter(pages.iter().filter_map(|page| match &page.tail {
            LayoutTail::Open(lease) => Some(lease.id),
            LayoutTail::Unsealed { lease, .. } => Some(*lease),
            LayoutTail::More | LayoutTail::End { .. } => None,
        }));
        tails.dedup();
        let start = self.log.chunk_size().index_of(pages[0].start);
        let untrimmed = self.log.leases_of(self.file).filter(|grant| start < grant.lease.limit);
        assert_eq!(tails, Vec::from_iter(untrimmed.map(|grant| grant.lease.id)));
    }

    fn is_within_maximum(&self) -> bool {
        self.log.width(self.file) <= self.log.width_limits(self.file).max
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_wide_file_keeps_its_rules_and_survives_snapshots(
        steps in prop::collection::vec((0..22_u8, 0..256_u32, 0..256_u32), 0..400),
    ) {
        let (mut history, mut snapshot) = (History::new(), Snapshot::default());
        let mut is_maximum_in_force = true;
        for (nth, step) in steps.into_iter().enumerate() {
            // A maximum that is in force stays so, until another is set.
            let limits = history.log.width_limits(history.file);
            history.step(step);
            is_maximum_in_force &= limits == history.log.width_limits(history.file);
            is_maximum_in_force |= !history.log.is_too_wide(history.file);
            prop_assert!(history.is_within_maximum() || !is_maximum_in_force);
            if history.log.live_file(history.file).is_ok() {
                history.check_ranges();
                history.check_overlaps();
                history.check_offers();
                history.check_buckets();
                history.check_layout();
            } else {
                prop_assert!(history.log.leases().all(|grant| !matches!(grant.stage, Stage::Active)));
            }
            if nth % 16 == 0 {
                snapshot.update(&history.log);
                prop_assert!(snapshot.restore() == history.log.catalog);
            }
        }
    }
}
