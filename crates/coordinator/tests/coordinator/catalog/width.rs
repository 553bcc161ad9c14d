//! Wide files: splits, merges, where a writer may go, and what becomes of each lease's range.

use protocol::messages::housekeeping::{Keep, Retention};
use protocol::messages::layout::LayoutTail;
use protocol::messages::quotas::Resource;
use protocol::messages::width::{MAX_SUCCESSORS, MAX_WIDTH, SetWidth, WidthLimits};
use protocol::{ConcurrentLease, TokenId};
use tallyfs_coordinator::catalog::{Housekeeping, Stage};

use super::leases::seal;
use super::*;

/// The chunks in each range.
pub const RANGE: u32 = 10;

/// More than any entry may grant.
pub fn plenty_of_terms() -> Vec<LeaseTerms> {
    vec![LeaseTerms { chunk_allowance: RANGE, ..terms([0, 1, 2]) }; MAX_SUCCESSORS as usize + 1]
}

impl Log {
    pub fn set_width(&mut self, name: &str, min: u32, max: u32) -> Result<Answer, Refusal> {
        self.apply(Command::SetWidth(SetWidth { path: path(name), limits: Some(WidthLimits { min, max }) }))
    }

    pub fn grant_after(&mut self, past: LeaseId) -> Result<Answer, Refusal> {
        self.apply(Command::Grant { file: past.file, past: past.version, terms: plenty_of_terms() })
    }

    pub fn current(&self, file: FileId) -> Vec<LeaseId> {
        self.current_leases(file).map(|grant| grant.lease.id).collect()
    }

    /// Every page of a file's layout.
    pub fn pages(&self, file: FileId, limit: u32) -> Vec<Layout> {
        let (mut pages, mut next_page) = (Vec::new(), Some(ChunkIndex(0)));
        while let Some(from) = next_page {
            let layout =
                self.layout(protocol::ClusterId(1), &Locate { file, from, limit }, |_| true).unwrap();
            next_page = layout.next_page().filter(|next| *next > from);
            pages.push(layout);
        }
        pages
    }

    pub fn concurrent_leases(&self, file: FileId) -> Vec<ConcurrentLease> {
        let mut leases: Vec<_> =
            self.pages(file, 1000).into_iter().flat_map(|page| page.concurrent).collect();
        leases.dedup();
        leases
    }

    pub fn split(&mut self, leases: &[LeaseId], successors: u32) -> Result<Answer, Refusal> {
        let (file, leases) = (leases[0].file, leases.iter().map(|lease| lease.version).collect());
        self.apply(Command::HandOver { file, leases, successors })
    }

    /// What a primary reports once it has finished `count` more chunks.
    fn progress_by(&self, lease: LeaseId, count: u32) -> Progress {
        let from = self.lease(lease).unwrap().lease.unrecorded.0;
        progress(lease, from, u64::from(from + count) * CHUNK)
    }

    pub fn finish_chunks(&mut self, lease: LeaseId, count: u32) {
        self.report(self.progress_by(lease, count));
    }

    pub fn release(&mut self, lease: LeaseId, count: u32, next: Vec<LeaseTerms>) {
        self.apply(Command::Release { progress: self.progress_by(lease, count), next }).unwrap();
    }

    pub fn seal_empty(&mut self, lease: LeaseId, next: Option<LeaseTerms>) {
        let from = self.lease(lease).unwrap().lease.unrecorded.0;
        let start = u64::from(from) * CHUNK;
        self.apply(seal(lease, from, start, start, next)).unwrap();
    }

    pub fn offers(&self, past: LeaseId) -> Vec<LeaseId> {
        self.leases_after(past).map(|grant| grant.lease.id).collect()
    }

    pub fn trim_all(&mut self, file: FileId) {
        self.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(u64::MAX)), chunks_max: 100 });
    }
}

fn new_writer(file: FileId) -> LeaseId {
    LeaseId { file, version: Version(0) }
}

/// `/dir/file`, with `N` leases whose ranges start at 0, and the default limits.
pub fn wide_file<const N: usize>() -> (Log, FileId, [LeaseId; N]) {
    let mut log = Log::new(3, 3);
    let file = log.create("/dir/file");
    log.set_width("/dir/file", N as u32, MAX_WIDTH).unwrap();
    log.grant_after(new_writer(file)).unwrap();
    log.apply(Command::SetWidth(SetWidth { path: path("/dir/file"), limits: None })).unwrap();
    let leases = log.current(file).try_into().unwrap();
    (log, file, leases)
}

#[test]
fn a_split_grants_its_successors_with_the_seal_and_from_where_the_data_ended() {
    let (mut log, file, [alone]) = wide_file();
    assert_eq!(log.concurrent_leases(file), []);
    log.split(&[alone], 2).unwrap();
    assert!(log.grant_after(new_writer(file)).is_err() && log.grant_after(alone).is_err());
    log.release(alone, 3, plenty_of_terms());

    let [low, high] = log.current(file).try_into().unwrap();
    let lease = |id: LeaseId, first, overlaps| ConcurrentLease {
        version: id.version,
        chunks: ChunkIndex(first)..ChunkIndex(first + RANGE),
        overlaps,
    };
    assert_eq!(log.concurrent_leases(file), [lease(low, 3, vec![]), lease(high, 13, vec![low.version])]);
    assert_eq!(log.offers(alone), [low, high]);
    assert!(log.current_leases(file).all(|grant| grant.follows_hand_over));
}

#[test]
fn a_concurrent_leases_range_is_neither_raised_nor_given_back() {
    let (mut log, file, [low, high]) = wide_file();
    for lease in [low, high] {
        log.finish_chunks(lease, 4);
        log.finish_chunks(lease, RANGE);
    }
    assert_eq!(log.indices(file), [0, 1, 2, 3, 10, 11, 12, 13]);
    log.release(high, 0, plenty_of_terms());
    let ranges = log.current_leases(file).map(|grant| (grant.lease.first.0, grant.lease.limit.0));
    assert_eq!(Vec::from_iter(ranges), [(0, 10), (20, 30)]);
}

#[test]
fn a_merge_grants_an_exclusive_lease_when_the_last_of_its_group_ends_however_it_ends() {
    let (mut log, file, [low, high]) = wide_file();
    log.split(&[low, high], 1).unwrap();
    assert_eq!(log.split(&[high], 2), Err(Refusal::NoLease));
    log.release(high, 1, plenty_of_terms());
    assert_eq!((log.current(file), log.offers(high)), (vec![low], vec![]));

    log.end(low).unwrap();
    log.seal_empty(low, plenty_of_terms().pop());
    let [merged] = log.current(file).try_into().unwrap();
    assert_eq!(log.concurrent_lease(log.lease(merged).unwrap()), None);
    assert_eq!([log.offers(low), log.offers(high)], [[merged]; 2]);
}

#[test]
fn a_writer_is_offered_no_lease_that_overlaps_its_own_and_is_granted_one_if_need_be() {
    let (mut log, file, [low, middle, high]) = wide_file();
    assert!(log.grant_after(low).is_err());
    log.release(low, 1, plenty_of_terms());
    let successor = log.current(file)[2];
    assert_eq!(log.offers(low), [successor]);

    log.release(middle, 1, Vec::new());
    assert_eq!(log.offers(middle), []);
    log.grant_after(middle).unwrap();
    let granted = log.current(file)[2];
    assert_eq!(log.offers(middle), [granted]);
    assert_eq!(log.offers(new_writer(file)), [high, successor, granted]);
}

#[test]
fn a_writer_that_makes_up_its_past_does_not_widen_a_file() {
    let (mut log, file, [low, _]) = wide_file();
    log.release(low, 1, plenty_of_terms());
    for _ in 0..3 {
        for version in (0..20).chain([u32::MAX]).map(Version) {
            assert!(log.grant_after(LeaseId { file, version }).is_err());
        }
    }
}

#[test]
fn the_nearest_limits_rule_and_bad_ones_change_nothing() {
    let (mut log, file, _) = wide_file::<1>();
    log.set_width("/", 1, 8).unwrap();
    log.set_width("/dir", 2, 4).unwrap();
    for (min, max) in [(0, 4), (1, 0), (5, 4), (1, MAX_WIDTH + 1), (MAX_SUCCESSORS + 1, MAX_WIDTH)] {
        assert!(matches!(log.set_width("/dir", min, max), Err(Refusal::Invalid(_))));
    }
    assert_eq!(log.width_limits(file), WidthLimits { min: 2, max: 4 });
    assert_eq!(log.width_info(&path("/dir/file")).unwrap().set_on, Some(path("/dir")));
    log.rename("/dir/file", "/file", false).unwrap();
    assert_eq!(log.width_limits(file), WidthLimits { min: 1, max: 8 });
}

#[test]
fn a_split_stays_within_the_maximum_and_a_lower_one_is_reached_by_one_hand_over() {
    let (mut log, file, [low, _]) = wide_file();
    log.set_width("/dir", 1, 4).unwrap();
    log.split(&[low], u32::MAX).unwrap();
    log.release(low, 1, plenty_of_terms());
    assert_eq!((log.width(file), log.hand_over_to_fit(file)), (4, None));

    log.set_width("/dir", 1, 1).unwrap();
    log.apply(log.hand_over_to_fit(file).unwrap()).unwrap();
    for lease in log.current(file) {
        assert!(log.is_too_wide(file));
        log.release(lease, 1, plenty_of_terms());
    }
    assert_eq!((log.width(file), log.is_too_wide(file)), (1, false));
}

#[test]
fn a_split_is_cut_short_by_its_tokens_quota_and_never_leaves_the_file_without_a_lease() {
    let mut log = Log::new(3, 3);
    let (file, token) = (log.create("/file"), Some(TokenId(1)));
    log.apply(Command::Grant { file, past: Version(0), terms: plenty_of_terms() }.by(token)).unwrap();
    for (quota, width) in [(3, 3), (0, 3)] {
        log.set_quota(Resource::Leases, 100, quota);
        let lease = log.current(file)[0];
        log.split(&[lease], 8).unwrap();
        log.release(lease, 1, plenty_of_terms());
        assert_eq!(log.width(file), width);
    }
}

#[test]
fn removing_a_file_ends_all_its_leases_and_purging_it_leaves_nothing() {
    let (mut log, file, leases) = wide_file::<3>();
    log.set_width("/dir/file", 3, 3).unwrap();
    leases.iter().for_each(|lease| log.finish_chunks(*lease, 2));
    assert_eq!(log.remove("/dir", true), Ok(Answer::Done));
    for lease in leases.into_iter().rev() {
        assert_eq!(log.leased_file_removed_from(&path("/dir")), Some(file));
        log.purge(100);
        assert!(matches!(log.lease(lease).unwrap().stage, Stage::Ending { .. }));
        log.seal_empty(lease, plenty_of_terms().pop());
    }
    log.purge(100);
    assert!(log.node(file).is_none() && log.leases().next().is_none());
    let is_about_width = |kind| [19, 20].contains(&kind);
    assert!(!consensus::StateMachine::parts(&log.catalog, None).any(|(id, _)| is_about_width(id.0)));
}

#[test]
fn a_trim_passes_no_open_lease_and_a_range_is_remembered_until_it_is_trimmed_away() {
    let (mut log, file, [low, high]) = wide_file();
    log.finish_chunks(low, 2);
    log.release(high, 2, Vec::new());
    log.trim_all(file);
    assert_eq!((log.indices(file), log.concurrent_leases(file).len()), (vec![10, 11], 2));

    log.release(low, 1, Vec::new());
    log.trim_all(file);
    assert_eq!((log.indices(file), log.concurrent_leases(file).len()), (vec![], 1));
}

#[test]
fn a_size_limit_drops_no_record_to_make_room_for_older_ones_at_higher_offsets() {
    let (mut log, file, [low, high]) = wide_file();
    let chunk_bytes = chunks(0, CHUNK)[0].payload_bytes();
    log.retain("/dir", Retention::new(None, Some(2 * chunk_bytes)));
    log.finish_chunks(high, 5);
    log.finish_chunks(low, 3);
    log.expire();
    assert_eq!(log.indices(file), [1, 2, 10, 11, 12, 13, 14]);

    log.split(&[low, high], 1).unwrap();
    [low, high].into_iter().for_each(|lease| log.release(lease, 0, plenty_of_terms()));
    log.finish_chunks(log.current(file)[0], 2);
    log.expire();
    assert_eq!(log.indices(file), [20, 21]);
}

#[test]
fn an_age_limit_judges_a_skipped_lease_by_a_chunk_that_is_surely_newer() {
    let (mut log, file, [low, high]) = wide_file();
    let keep = Keep::Within(Retention::new(Some(Duration::from_secs(50)), None));
    log.finish_chunks(high, 1);
    log.entries += 100;
    log.end(low).unwrap();
    log.apply(Command::Skip(low)).unwrap();
    log.release(high, 0, plenty_of_terms());
    log.finish_chunks(log.current(file)[0], 1);
    log.discards(Housekeeping::Trim { file, keep, chunks_max: 100 });
    assert!(log.lease(low).is_some());

    log.entries += 100;
    log.discards(Housekeeping::Trim { file, keep, chunks_max: 100 });
    assert_eq!((log.lease(low), log.indices(file)), (None, vec![]));
}

#[test]
fn a_file_has_no_end_where_it_is_wide_and_counts_every_open_chunk() {
    let (mut log, file, [low, high]) = wide_file();
    let stat = |log: &Log| log.stat(&path("/dir/file")).unwrap().file.unwrap();
    log.report(progress(low, 0, 300));
    log.report(progress(high, 10, 20 * CHUNK));
    assert_eq!((stat(&log).end, stat(&log).records, stat(&log).width), (None, 11, 2));

    log.split(&[low, high], 1).unwrap();
    log.release(low, 1, plenty_of_terms());
    log.release(high, 0, plenty_of_terms());
    log.report(progress(log.current(file)[0], 20, 20_300));
    assert_eq!((stat(&log).end, stat(&log).width), (Some(Offset(20_300)), 1));
}

#[test]
fn a_layout_goes_on_past_more_empty_leases_than_fit_in_a_page() {
    let (mut log, file, [low, _]) = wide_file();
    for _ in 0..200 {
        let newest = log.current(file)[1];
        log.end(newest).unwrap();
        log.seal_empty(newest, plenty_of_terms().pop());
    }
    log.release(low, 0, Vec::new());
    log.finish_chunks(log.current(file)[0], 1);
    let pages = log.pages(file, 1000);
    assert_eq!((&pages[0].tail, pages[0].chunks.len()), (&LayoutTail::More, 0));
    assert_eq!(pages.iter().map(|page| page.chunks.len()).sum::<usize>(), 1);
    assert_eq!(log.concurrent_leases(file).len(), 201);
}

#[test]
fn accepting_a_loss_skips_every_lease_in_its_own_range_and_grants_far_above_them() {
    let (mut log, file, leases) = wide_file::<2>();
    let before = log.concurrent_leases(file);
    log.apply(Command::AcceptLoss(LogIndex(log.entries))).unwrap();
    assert!(leases.iter().all(|lease| log.lease(*lease).unwrap().stage == Stage::Skipped));
    assert_eq!(log.concurrent_leases(file), before);

    log.grant_after(leases[0]).unwrap();
    assert_eq!(log.offers(leases[1]), log.current(file));
    assert!(log.current_leases(file).all(|grant| grant.lease.first.0 > 1 << 20));
}
