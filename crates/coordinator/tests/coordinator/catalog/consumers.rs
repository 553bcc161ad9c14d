//! Consumers (T11) and pools (T12). Each record here takes 100 bytes, so a chunk has ten.

use std::ops::Range;

use protocol::level::{Added, Level};
use protocol::messages::consumers::ConsumerChange::{self, Open, Seek};
use protocol::messages::consumers::Superseded::{ClaimLapsed, Fenced};
use protocol::messages::consumers::{
    ChangeConsumer, ClaimRange, CommitRange, ConsumerHandle, ConsumerInfo, ListConsumers,
};
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::quotas::Resource;
use protocol::messages::tokens::CreateToken;
use protocol::{Fingerprint, RecordNumber, Rights, TokenId};
use tallyfs_coordinator::catalog::{ConsumerStep, Housekeeping, Numbering};

use super::numbers::{SealedBy, narrow_file, wide_file};
use super::snapshots::Snapshot;
use super::*;

const ALONE: ConsumerChange = Open { is_shared: false };
const SHARED: ConsumerChange = Open { is_shared: true };

impl Log {
    fn consumer_change(&self, file: FileId, name: &str, change: ConsumerChange) -> Command {
        let name = name.parse().unwrap();
        let seen = self.consumer(file, &name).ok().flatten().map(|it| it.handle.epoch);
        Command::ChangeConsumer(ChangeConsumer {
            added: Added,
            nonce: Nonce(self.entries),
            file,
            name,
            seen,
            change,
        })
    }

    fn change_consumer(
        &mut self,
        file: FileId,
        name: &str,
        change: ConsumerChange,
    ) -> Result<Answer, Refusal> {
        self.apply(self.consumer_change(file, name, change))
    }

    fn open_consumer(&mut self, file: FileId, name: &str, change: ConsumerChange) -> ConsumerHandle {
        self.change_consumer(file, name, change).unwrap();
        self.consumer(file, &name.parse().unwrap()).unwrap().unwrap().handle
    }

    fn step(&mut self, token: Option<TokenId>, step: ConsumerStep) -> Result<Option<Range<u64>>, Refusal> {
        let answer = self.apply(Command::ConsumerSteps(Added, vec![(token, step)]));
        let Ok(Answer::ConsumerSteps(_, mut outcomes)) = answer else { panic!("{answer:?}") };
        let mut snapshot = Snapshot::default();
        snapshot.update(self);
        assert!(snapshot.restore() == self.catalog);
        Ok(outcomes.remove(0)?.map(|numbers| numbers.start.0..numbers.end.0))
    }

    fn commit_range(
        &mut self,
        consumer: ConsumerHandle,
        numbers: Range<u64>,
        claim: Option<u64>,
    ) -> Result<(), Refusal> {
        self.step(None, commit(consumer, numbers, claim)).map(drop)
    }

    fn claim_range(
        &mut self,
        consumer: ConsumerHandle,
        claim: u64,
        lapsed: Option<u64>,
    ) -> Result<Option<Range<u64>>, Refusal> {
        let request = ClaimRange {
            shorten_to: None.into(),
            added: Added,
            consumer,
            claim: Nonce(claim),
            records_max: 5,
            bytes: 4 * 52,
            until: None,
            wait: false,
        };
        self.step(None, ConsumerStep::Claim(request, lapsed.map(Nonce)))
    }

    fn consumers(&self, within: &str) -> Vec<ConsumerInfo> {
        let mut request = ListConsumers { added: Added, path: path(within), name: None, from: None };
        let mut all = Vec::new();
        loop {
            let page = self.list_consumers(&request, self.uptime()).unwrap();
            all.extend(page.consumers);
            request.from = page.next;
            if page.next.is_none() {
                return all;
            }
        }
    }

    fn places_and_lags(&self) -> Vec<(u64, u64)> {
        self.consumers("/").iter().map(|it| (it.place.0, it.lag_records)).collect()
    }

    fn token_with(&mut self, rights: Rights) -> Option<TokenId> {
        let (id, secret) = (TokenId(self.entries), Fingerprint::of(b""));
        let request =
            CreateToken { id, secret, name: String::new(), rights, scope: path("/"), lifetime: None };
        self.apply(Command::CreateToken(request)).unwrap();
        Some(id)
    }
}

fn commit(consumer: ConsumerHandle, numbers: Range<u64>, claim: Option<u64>) -> ConsumerStep {
    let numbers = RecordNumber(numbers.start)..RecordNumber(numbers.end);
    ConsumerStep::Commit(CommitRange {
        added: Added,
        consumer,
        numbers,
        claim: claim.map(Nonce),
        metadata: String::new(),
        records: None.into(),
    })
}

fn file_of(records: u64) -> (Log, FileId) {
    let (mut log, file, lease) = narrow_file();
    log.seal_at(lease, records * 100, SealedBy::LiveReplicas);
    log.finalize_seal(lease);
    (log, file)
}

#[test]
fn only_the_latest_opening_commits_and_a_place_never_goes_back() {
    let (mut log, file) = file_of(25);
    let first = log.open_consumer(file, "a", ALONE);
    log.commit_range(first, 5..10, None).unwrap();
    log.commit_range(first, 0..5, None).unwrap();
    let second = log.open_consumer(file, "a", ALONE);
    assert_eq!(log.commit_range(first, 10..20, None), Err(Fenced.into()));
    assert_eq!(log.places_and_lags(), [(10, 15)]);
    assert!(matches!(log.commit_range(second, 10..26, None), Err(Refusal::Invalid(_))));
    log.commit_range(second, 10..25, None).unwrap();
    assert_eq!(log.places_and_lags(), [(25, 0)]);

    log.change_consumer(file, "a", Seek(Some(RecordNumber(3)))).unwrap();
    assert_eq!(log.commit_range(second, 10..25, None), Err(Fenced.into()));
    assert!(log.change_consumer(file, "a", Seek(Some(RecordNumber(26)))).is_err());
    assert_eq!(log.places_and_lags(), [(3, 22)]);
}

#[test]
fn a_change_that_arrives_late_or_twice_undoes_no_later_one() {
    for change in [ALONE, Seek(None), ConsumerChange::Remove] {
        let (mut log, file) = file_of(25);
        let first = log.consumer_change(file, "a", ALONE);
        let answer = log.apply(first.clone());
        let late = log.consumer_change(file, "a", change);
        log.apply(Command::AdvanceUptime).unwrap();
        let newest = log.open_consumer(file, "a", ALONE);
        assert_eq!(log.apply(first), answer);
        assert_eq!(log.apply(late), Err(Fenced.into()));
        log.commit_range(newest, 0..5, None).unwrap();
    }
}

#[test]
fn a_pools_place_is_its_lowest_unfinished_range_and_a_lapsed_range_keeps_its_bounds() {
    let (mut log, file) = file_of(10);
    let pool = log.open_consumer(file, "a", SHARED);
    assert_eq!(log.open_consumer(file, "a", SHARED), pool);
    let ranges = [1, 2, 2, 3, 4].map(|claim| log.claim_range(pool, claim, None).unwrap());
    assert_eq!(ranges, [Some(0..4), Some(4..8), Some(4..8), Some(8..10), None]);
    log.commit_range(pool, 4..8, Some(2)).unwrap();
    log.commit_range(pool, 4..8, Some(2)).unwrap();
    assert_eq!(log.places_and_lags(), [(0, 6)]);
    assert_eq!(log.commit_range(pool, 0..10, None), Err(Fenced.into()));
    assert!(matches!(log.change_consumer(file, "a", ALONE), Err(Refusal::Invalid(_))));

    assert_eq!(log.claim_range(pool, 5, Some(1)), Ok(Some(0..4)));
    assert_eq!(log.commit_range(pool, 0..4, Some(1)), Err(ClaimLapsed.into()));
    log.commit_range(pool, 0..4, Some(5)).unwrap();
    assert_eq!(log.commit_range(pool, 0..4, Some(1)), Err(ClaimLapsed.into()));
    log.commit_range(pool, 8..10, Some(3)).unwrap();
    log.open_consumer(file, "a", ALONE);
    assert_eq!(log.claim_range(pool, 6, None), Err(Fenced.into()));
    assert_eq!(log.places_and_lags(), [(10, 0)]);
}

#[test]
fn a_consumer_goes_wherever_its_file_does_until_that_is_purged() {
    let (mut log, file) = file_of(10);
    let consumer = log.open_consumer(file, "a", ALONE);
    log.open_consumer(file, "b", ALONE);
    log.rename("/file", "/moved", false).unwrap();
    log.create("/file");
    log.commit_range(consumer, 0..4, None).unwrap();
    assert_eq!([log.consumers("/file").len(), log.consumers("/moved").len()], [0, 2]);

    log.remove("/moved", false).unwrap();
    assert_eq!(log.commit_range(consumer, 4..8, None), Err(Refusal::Removed));
    assert_eq!(log.places_and_lags(), []);
    log.undelete("/moved").unwrap();
    assert_eq!(log.places_and_lags(), [(4, 6), (0, 10)]);

    log.remove("/moved", false).unwrap();
    log.purge(100);
    assert_eq!(log.quota_report().names.used, 1);
    assert_eq!(log.commit_range(consumer, 4..8, None), Err(Refusal::Removed));
}

#[test]
fn a_range_and_the_lag_count_no_leap() {
    let (mut log, file, first) = narrow_file();
    log.seal_at(first, 300, SealedBy::TwoDisks);
    log.finalize_seal(first);
    let resumed = log.file_numbers(file).next.0;
    assert!(resumed > 1000);
    let second = log.grant(file);
    let start = u64::from(log.lease(second).unwrap().lease.first.0) * CHUNK;
    log.report_to(second, start + 500);
    let pool = log.open_consumer(file, "a", SHARED);
    assert_eq!(log.claim_range(pool, 1, None), Ok(Some(0..resumed + 1)));
    assert_eq!(log.places_and_lags(), [(0, 8)]);
}

#[test]
fn a_place_past_records_that_all_three_disks_lost_is_lowered() {
    let (mut log, file, lease) = narrow_file();
    let [ahead, behind] = ["a", "b"].map(|name| log.open_consumer(file, name, ALONE));
    log.commit_range(ahead, 0..7, None).unwrap();
    log.seal_at(lease, 500, SealedBy::ThreeDisks);
    log.finalize_seal(lease);
    assert_eq!(log.commit_range(ahead, 0..5, None), Err(Fenced.into()));
    log.commit_range(behind, 0..2, None).unwrap();
    assert_eq!(log.places_and_lags(), [(5, 0), (2, 3)]);
}

#[test]
fn a_place_that_its_lease_never_reached_is_lowered_by_any_seal() {
    let (mut log, file, lease) = narrow_file();
    let ahead = log.open_consumer(file, "a", ALONE);
    log.commit_range(ahead, 0..7, None).unwrap();
    log.seal_at(lease, 500, SealedBy::LiveReplicas);
    log.finalize_seal(lease);
    assert_eq!(log.places_and_lags(), [(5, 0)]);
}

#[test]
fn a_wide_files_lag_counts_unnumbered_records_and_a_trim_overtakes_only_those_that_were_owed_it() {
    let (mut log, file, [low, high]) = wide_file();
    log.open_consumer(file, "early", ALONE);
    log.report_to(high, 10_300);
    assert_eq!(log.places_and_lags(), [(0, 3)]);
    log.numbering(Numbering::Follow(file));
    log.release_at(low, 1000);
    log.trim_to(file, 1000);
    log.open_consumer(file, "late", ALONE);
    let overtaken = |log: &Log| Vec::from_iter(log.consumers("/").iter().map(|it| it.is_overtaken));
    assert_eq!((log.places_and_lags(), overtaken(&log)), (vec![(0, 3); 2], vec![true, false]));

    log.release_at(high, 11_000);
    log.trim_to(file, 11_000);
    assert_eq!(overtaken(&log), [true, true]);
    log.change_consumer(file, "early", Seek(None)).unwrap();
    assert_eq!(overtaken(&log), [false, true]);
    assert_eq!(Vec::from_iter(log.consumers("/").iter().map(|it| it.lag_records)), [0, 1]);
}

#[test]
fn the_report_names_the_consumers_that_retention_is_closest_to_and_the_list_has_them_all() {
    let (mut log, small) = file_of(10);
    let large = log.create("/large");
    let lease = log.grant(large);
    log.release_at(lease, 5000);
    (0..2000).for_each(|nth| _ = log.open_consumer(large, &nth.to_string(), ALONE));
    log.open_consumer(small, "in danger", ALONE);
    let retention = Some(Retention::new(Some(Duration::from_secs(2500)), None));
    let rule = SetRetention { path: path("/file"), node: small, retention };
    log.apply_housekeeping(Housekeeping::SetRetention(rule)).unwrap();
    let report = log.lag_report(log.uptime());
    assert_eq!((report.count, report.lag_records, report.worst.len()), (2001, 100_010, 100));
    assert_eq!((&*report.worst[0].name, report.worst[0].retention_percent), ("in danger", Some(80)));
    assert_eq!(log.consumers("/").len(), 2001);
}

#[test]
fn consumers_and_their_claims_count_against_the_quota_on_names() {
    let (mut log, file) = file_of(50);
    let token = log.token_with(Rights::READ);
    log.set_quota(Resource::Names, 100, 1);
    log.apply(log.consumer_change(file, "a", SHARED).by(token)).unwrap();
    let refusal = log.apply(log.consumer_change(file, "b", ALONE).by(token)).unwrap_err();
    assert!(refusal.to_string().contains("quota of 1 names"));
    let pool = log.open_consumer(file, "a", SHARED);
    (0..7).for_each(|claim| _ = log.claim_range(pool, claim, None).unwrap());
    assert!(matches!(log.claim_range(pool, 7, None), Err(Refusal::Unavailable(_))));
    assert_eq!(log.claim_range(pool, 7, Some(0)), Ok(Some(0..4)));
    log.change_consumer(file, "a", ConsumerChange::Remove).unwrap();
    log.apply(log.consumer_change(file, "b", ALONE).by(token)).unwrap();
}

#[test]
fn only_its_maker_or_an_admin_moves_or_removes_a_consumer_and_a_revoked_token_commits_nothing() {
    let (mut log, file) = file_of(10);
    let [maker, other, admin] =
        [Rights::READ, Rights::READ, Rights::ADMIN].map(|rights| log.token_with(rights));
    log.apply(log.consumer_change(file, "a", ALONE).by(maker)).unwrap();
    for change in [ALONE, SHARED, Seek(None), ConsumerChange::Remove] {
        assert!(matches!(
            log.apply(log.consumer_change(file, "a", change).by(other)),
            Err(Refusal::Forbidden(_))
        ));
    }
    log.apply(log.consumer_change(file, "a", Seek(None)).by(maker)).unwrap();
    log.apply(log.consumer_change(file, "a", Seek(None)).by(admin)).unwrap();
    let consumer = log.open_consumer(file, "a", ALONE);
    log.apply(Command::RevokeToken(maker.unwrap())).unwrap();
    assert!(matches!(log.step(maker, commit(consumer, 0..1, None)), Err(Refusal::Unauthenticated(_))));
}

#[test]
fn a_consumer_is_run_only_by_its_own_token_until_an_admin_gives_it_to_another() {
    for (opening, claim) in [(ALONE, None), (SHARED, Some(1))] {
        let (mut log, file) = file_of(10);
        let [owner, heir, other] = [Rights::READ; 3].map(|rights| log.token_with(rights));
        let open = |log: &mut Log, token| log.apply(log.consumer_change(file, "a", opening).by(token));
        open(&mut log, owner).unwrap();
        let handle = log.open_consumer(file, "a", opening);
        if let Some(claim) = claim {
            assert_eq!(log.claim_range(handle, claim, None), Ok(Some(0..4)));
        }
        assert!(matches!(open(&mut log, heir), Err(Refusal::Forbidden(_))));
        assert!(matches!(log.step(heir, commit(handle, 0..4, claim)), Err(Refusal::Forbidden(_))));
        assert_eq!(log.places_and_lags(), [(0, 10)]);
        log.step(owner, commit(handle, 0..4, claim)).unwrap();

        log.apply(Command::RevokeToken(owner.unwrap())).unwrap();
        assert!(matches!(open(&mut log, heir), Err(Refusal::Forbidden(_))));
        let give = |log: &mut Log, to: Option<TokenId>, by| {
            log.apply(log.consumer_change(file, "a", ConsumerChange::Give(Added, to.unwrap())).by(by))
        };
        assert!(matches!(give(&mut log, heir, heir), Err(Refusal::Forbidden(_))));
        assert!(matches!(give(&mut log, owner, None), Err(Refusal::Invalid(_))));
        let late = log.consumer_change(file, "a", ConsumerChange::Give(Added, other.unwrap()));
        let admin = log.token_with(Rights::ADMIN);
        give(&mut log, heir, admin).unwrap();
        assert_eq!(log.apply(late), Err(Fenced.into()));
        open(&mut log, heir).unwrap();
        assert!(matches!(open(&mut log, other), Err(Refusal::Forbidden(_))));
        assert_eq!(log.places_and_lags(), [(4, 6)]);
    }
}

fn for_group(place: Option<u64>, has_members: bool) -> ConsumerChange {
    ConsumerChange::OpenForGroup { place: place.map(RecordNumber), has_members }
}

#[test]
fn a_groups_offset_belongs_to_the_token_that_it_was_given_to() {
    let (mut log, file) = file_of(10);
    let inherit = |log: &mut Log, heir: Option<TokenId>| {
        let run = |log: &mut Log| log.apply(log.consumer_change(file, "a", for_group(None, true)).by(heir));
        assert!(matches!(run(log), Err(Refusal::Forbidden(_))));
        log.change_consumer(file, "a", ConsumerChange::Give(Added, heir.unwrap())).unwrap();
        run(log).unwrap();
    };
    let [first, other, admin] =
        [Rights::READ, Rights::READ, Rights::ADMIN].map(|rights| log.token_with(rights));
    log.apply(log.consumer_change(file, "a", for_group(Some(4), false)).by(admin)).unwrap();
    inherit(&mut log, first);
    log.apply(log.consumer_change(file, "a", for_group(Some(3), false)).by(admin)).unwrap();
    for change in [for_group(None, true), for_group(Some(9), false), ALONE, SHARED, Seek(None)] {
        let outcome = log.apply(log.consumer_change(file, "a", change).by(other));
        assert!(matches!(outcome, Err(Refusal::Forbidden(_))), "{change:?}");
    }
    let handle = log.consumer(file, &"a".parse().unwrap()).unwrap().unwrap().handle;
    assert!(matches!(log.step(other, commit(handle, 0..9, None)), Err(Refusal::Forbidden(_))));
    assert_eq!(log.places_and_lags(), [(3, 7)]);

    log.step(first, commit(handle, 0..5, None)).unwrap();
    log.apply(Command::RevokeToken(first.unwrap())).unwrap();
    inherit(&mut log, other);
    assert_eq!(log.commit_range(handle, 0..9, None), Err(Fenced.into()));
    assert_eq!(log.places_and_lags(), [(5, 5)]);
}

#[test]
fn at_level_1_a_groups_offset_goes_to_the_first_token_that_runs_it_until_that_token_ends() {
    let mut log = Log::with(Settings { level: Level(1).into(), ..Settings::default() }, 3, 3);
    let file = log.create("/file");
    let [first, other] = [Rights::READ; 2].map(|rights| log.token_with(rights));
    let run =
        |log: &mut Log, token| log.apply(log.consumer_change(file, "a", for_group(None, true)).by(token));
    log.change_consumer(file, "a", for_group(Some(0), false)).unwrap();
    run(&mut log, first).unwrap();
    assert!(matches!(run(&mut log, other), Err(Refusal::Forbidden(_))));
    log.apply(Command::RevokeToken(first.unwrap())).unwrap();
    run(&mut log, other).unwrap();
}

#[test]
fn a_group_may_commit_an_offset_that_has_been_trimmed_and_is_then_overtaken() {
    let (mut log, file) = file_of(50);
    log.trim_to(file, 4000);
    assert!(log.change_consumer(file, "a", for_group(Some(51), true)).is_err());
    assert_eq!(log.consumers("/"), []);
    for (place, is_overtaken) in [(7, true), (45, false), (8, true)] {
        log.open_consumer(file, "a", for_group(Some(place), true));
        let consumer = &log.consumers("/")[0];
        assert_eq!((consumer.place.0, consumer.is_overtaken), (place, is_overtaken));
    }
}

#[test]
fn a_cluster_that_is_not_finalized_has_no_consumers() {
    let mut log = Log::with(Settings { level: Level(0).into(), ..Settings::default() }, 3, 3);
    let file = log.create("/file");
    assert!(log.change_consumer(file, "a", ALONE).unwrap_err().to_string().contains("upgrade finalize"));
}

#[test]
fn one_range_takes_a_pool_past_all_that_was_trimmed_ahead_of_it() {
    let (mut log, file) = file_of(50);
    let pool = log.open_consumer(file, "a", SHARED);
    log.trim_to(file, 4000);
    assert_eq!(log.claim_range(pool, 1, None), Ok(Some(0..44)));
    log.trim_to(file, 5000);
    assert_eq!(log.claim_range(pool, 2, None), Ok(Some(44..50)));

    let (mut log, file, [low, high]) = wide_file();
    log.numbering(Numbering::Follow(file));
    log.report_to(high, 10_300);
    log.release_at(low, 2000);
    log.report_to(high, 10_600);
    log.trim_to(file, 2000);
    let pool = log.open_consumer(file, "a", SHARED);
    assert_eq!(log.claim_range(pool, 1, None), Ok(Some(0..24)));
}
