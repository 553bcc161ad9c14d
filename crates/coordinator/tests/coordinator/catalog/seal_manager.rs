//! The end of a failover, an event at a time. Each test is a transcript of what the seal manager asks its driver to do (S13).

use std::collections::BTreeSet;

use runtime::Instant;
use tallyfs_coordinator::Config;
use tallyfs_coordinator::catalog::{AdoptReceipt, DiskNumber, HolderChange, Housekeeping};
use tallyfs_coordinator::recovery::strays::Strays;
use tallyfs_coordinator::repair::CopyError;
use tallyfs_coordinator::repair::disk_status::{DiskStatusTable, LivenessClocks};
use tallyfs_coordinator::seal::{
    Action, Adoption, Call, CallId, Context, CutAt, Event, Resealing, STARTING_SEALS_MAX, SealManager, Stop,
};
use tallyfs_coordinator::servers::ServerRegistry;

use super::lease_manager::{NOTHING, heartbeat};
use super::leases::seal;
use super::*;

/// A lease on disks 0, 1 and 2, whose one chunk was sealed at 500 bytes.
#[derive(Clone, Copy)]
struct Sealed {
    commit: u64,
    held: [bool; 3],
    is_commit_final: bool,
}

const WITHOUT_PRIMARY: Sealed = Sealed { commit: 300, held: [false, true, true], is_commit_final: false };
const AT_ITS_MARK: Sealed = Sealed { commit: 500, ..WITHOUT_PRIMARY };
const WITHOUT_A_SECONDARY: Sealed = Sealed { commit: 300, held: [true, true, false], is_commit_final: true };

/// A leader without its driver.
struct Leader {
    log: Log,
    servers: ServerRegistry,
    config: Config,
    now: Instant,
    has_backlog: bool,
    silent: BTreeSet<u64>,
    manager: SealManager,
    /// The calls that have been neither answered nor cancelled.
    calls: Vec<(CallId, Call)>,
}

impl Leader {
    /// The `dead` servers have gone missing.
    fn new(server_count: u64, dead: &[u64]) -> Self {
        let (log, config) = (Log::new(server_count, server_count), Config::default());
        let servers = ServerRegistry::new(&log, config.clone(), Instant::BOOT);
        let (silent, manager) = (dead.iter().copied().collect(), SealManager::default());
        let mut leader = Self {
            log,
            servers,
            config,
            now: Instant::BOOT,
            has_backlog: false,
            silent,
            manager,
            calls: Vec::new(),
        };
        leader.advance(30_000);
        leader
    }

    fn step(&mut self, input: impl FnOnce(&mut SealManager, Context)) {
        let (catalog, servers, strays) = (&*self.log, &self.servers, &Strays::default());
        let Self { now, has_backlog, .. } = *self;
        input(
            &mut self.manager,
            Context { catalog, servers, strays, config: &self.config, now, has_backlog },
        );
    }

    fn seal(&mut self, Sealed { commit, held, is_commit_final }: Sealed) -> LeaseId {
        let file = self.log.create(&format!("/{}", self.log.entries));
        let lease = self.log.grant(file);
        self.log.end(lease).unwrap();
        let mut command = seal(lease, 0, commit, 500, None);
        let Command::Seal { decision, .. } = &mut command else { unreachable!() };
        decision.chunks[0].held = held;
        decision.is_commit_final = is_commit_final.into();
        self.log.apply(command).unwrap();
        self.step(|manager, cx| manager.handle_sealed(lease, cx));
        lease
    }

    fn hurry(&mut self, lease: LeaseId) {
        self.step(|manager, cx| manager.handle_awaited(lease.file, cx));
    }

    /// Seals a lease that a reader awaits, and has its holders confirm it. The third disk says `third`.
    fn seal_and_adopt(&mut self, sealed: Sealed, third: fn(AdoptReceipt) -> Adoption) -> LeaseId {
        let lease = self.seal(sealed);
        self.hurry(lease);
        self.transcript();
        for (disk, is_holder) in (0..).zip(sealed.held) {
            self.adopted(disk, if is_holder { Adoption::Has } else { third });
        }
        lease
    }

    fn advance(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 10 {
            self.now = self.now + Duration::from_millis(10);
            for (number, server) in
                self.log.servers().filter(|(_, it)| !self.silent.contains(&it.incarnation.0))
            {
                self.servers.handle_heartbeat(number, &heartbeat(server.incarnation.0), self.now);
            }
            self.servers.tick(self.now);
            if self.manager.poll_timeout().is_some_and(|due| due <= self.now) {
                let clocks = LivenessClocks {
                    now: self.now,
                    wall: SystemTime::UNIX_EPOCH,
                    rediscovery_timeout: Duration::ZERO,
                };
                let status_table = DiskStatusTable::new(&self.log, &self.servers, &clocks);
                self.step(|manager, cx| manager.handle_timeout(&status_table, cx));
            }
        }
    }

    /// Takes the oldest call whose description begins with `words`.
    fn take(&mut self, words: &str) -> (CallId, Call) {
        let nth = self.calls.iter().position(|(_, call)| self.describe(call).starts_with(words));
        self.calls.remove(nth.unwrap_or_else(|| panic!("no call to {words}")))
    }

    fn answer(&mut self, words: &str, event: Event) {
        let (id, _) = self.take(words);
        self.step(|manager, cx| manager.handle_event(id, event, cx));
    }

    fn adopted(&mut self, disk: u64, adoption: fn(AdoptReceipt) -> Adoption) {
        self.answer(&format!("adopt {disk}"), Event::Adopted(adoption(self.log.adopt_receipt(disk))));
    }

    fn give_turn(&mut self, source: u64) {
        self.answer("turn", Event::Turn(self.log.number(source)));
    }

    /// Commits the oldest proposal.
    fn commit(&mut self) {
        let (id, Call::Propose(command)) = self.take("propose") else { unreachable!() };
        let outcome = self.log.apply_housekeeping(command).map(drop);
        self.step(|manager, cx| manager.handle_event(id, Event::Proposed(outcome), cx));
    }

    /// The oldest copy succeeds, and is committed with whatever was to share its entry.
    fn finish_copy(&mut self) {
        let (id, Call::Copy(chunk, plan)) = self.take("copy") else { unreachable!() };
        let receipt = self.log.adopt_receipt(self.id(plan.to.target));
        let add = HolderChange::Add {
            handle: chunk.handle,
            version: chunk.row.version,
            receipt,
            replaces: plan.to.replaces,
        };
        self.log.apply_housekeeping(Housekeeping::ChangeHolders(vec![add])).unwrap();
        if let Some(rows) = plan.final_rows {
            let _ = self.log.apply_housekeeping(Housekeeping::FinalizeSeal { lease: id.lease, rows });
        }
        self.step(|manager, cx| manager.handle_event(id, Event::Copied(Ok(())), cx));
    }

    /// The actions since the last call, but for cancellations.
    fn transcript(&mut self) -> Vec<String> {
        let mut lines = Vec::new();
        while let Some(action) = self.manager.poll_action() {
            match action {
                Action::Call(id, call) => {
                    lines.push(self.describe(&call));
                    self.calls.push((id, call));
                }
                Action::Cancel(id) => self.calls.retain(|(own, _)| *own != id),
                Action::Audit(_) => lines.push("audit".to_owned()),
                Action::ListBatches(_) | Action::ClearAlarm(_) => {}
            }
        }
        lines
    }

    /// The seals that have asked disk 1 to adopt their chunk, and had no answer.
    fn begun(&mut self) -> Vec<LeaseId> {
        self.transcript();
        self.calls
            .iter()
            .filter(|(_, call)| self.describe(call) == "adopt 1")
            .map(|(id, _)| id.lease)
            .collect()
    }

    fn stuck(&self) -> String {
        self.manager.stuck_reasons(&self.log).map(ToString::to_string).collect()
    }

    fn id(&self, disk: DiskNumber) -> u64 {
        self.log.disk(disk).id.0
    }

    fn describe(&self, call: &Call) -> String {
        let ids = |disks: &[DiskNumber]| Vec::from_iter(disks.iter().map(|disk| self.id(*disk)));
        match call {
            Call::Adopt(_, disk) => format!("adopt {}", self.id(*disk)),
            Call::AwaitTurn(demand) => format!("turn at {:?} as {:?}", ids(&demand.sources), demand.kind),
            Call::Copy(_, plan) => {
                let then = if plan.final_rows.is_some() { " and finalize" } else { "" };
                format!("copy to {}{then}", self.id(plan.to.target))
            }
            Call::Propose(Housekeeping::ChangeHolders(changes)) => match changes[0] {
                HolderChange::Add { receipt, .. } => format!("propose to add {}", self.id(receipt.disk)),
                HolderChange::Remove { disk, .. } => format!("propose to remove {}", self.id(disk)),
            },
            Call::Propose(Housekeeping::FinalizeSeal { .. }) => "propose to finalize".to_owned(),
            Call::Propose(Housekeeping::RaiseMark(..)) => "propose to raise the mark".to_owned(),
            Call::Propose(other) => format!("propose {other:?}"),
            Call::Reseal { away: None, .. } => "reseal".to_owned(),
            Call::Reseal { away: Some(disk), .. } => format!("reseal without {}", self.id(*disk)),
            Call::Search(_, disks) => format!("search {:?}", ids(disks)),
            Call::Cut(_, _, CutAt::Bytes(length) | CutAt::Prefix(ChunkDigest { length, .. })) => {
                format!("cut at {length}")
            }
        }
    }
}

fn silent(_: AdoptReceipt) -> Adoption {
    Adoption::Silent
}

fn refused(_: AdoptReceipt) -> Adoption {
    Adoption::Refused
}

#[test]
fn a_dead_primarys_chunk_is_confirmed_and_copied_and_one_entry_makes_it_final() {
    let leader = &mut Leader::new(4, &[0]);
    let lease = leader.seal(WITHOUT_PRIMARY);
    leader.advance(90);
    assert_eq!(leader.transcript(), NOTHING);
    leader.advance(10);
    assert_eq!(leader.transcript(), ["adopt 1", "adopt 2", "adopt 0"]);
    leader.adopted(0, silent);
    leader.adopted(1, Adoption::Has);
    leader.adopted(2, Adoption::Has);
    assert_eq!(leader.transcript(), ["turn at [1, 2] as Seal"]);
    leader.give_turn(1);
    assert_eq!(leader.transcript(), ["copy to 3 and finalize"]);
    leader.finish_copy();
    assert_eq!(leader.transcript(), ["audit"]);
    assert!(leader.log.provisional(lease).is_none() && leader.manager.poll_timeout().is_none());
}

#[test]
fn a_replica_that_missed_the_seal_but_matches_it_needs_no_copy() {
    let leader = &mut Leader::new(4, &[]);
    let lease = leader.seal_and_adopt(WITHOUT_PRIMARY, Adoption::Has);
    assert_eq!(leader.transcript(), ["propose to add 0"]);
    leader.commit();
    assert_eq!(leader.transcript(), ["propose to finalize"]);
    leader.commit();
    assert_eq!((leader.transcript(), leader.log.provisional(lease)), (vec!["audit".to_owned()], None));
}

#[test]
fn the_copy_goes_to_the_leases_own_disk_if_that_is_only_short_and_elsewhere_once_that_has_failed() {
    let leader = &mut Leader::new(30, &[]);
    leader.seal_and_adopt(WITHOUT_PRIMARY, Adoption::Lacks);
    leader.transcript();
    leader.give_turn(1);
    assert_eq!(leader.transcript(), ["copy to 0 and finalize"]);
    leader.answer("copy", Event::Copied(Err(CopyError::TargetStalled)));
    leader.advance(50);
    leader.transcript();
    leader.give_turn(1);
    assert!(
        matches!(&leader.transcript()[..], [copy] if copy.starts_with("copy to") && !copy.starts_with("copy to 0"))
    );
}

/// The seal's rows would be the same if the copy's receipt were refused.
#[test]
fn a_copy_to_a_listed_holder_is_committed_before_the_seal_is_finalized() {
    let leader = &mut Leader::new(3, &[]);
    let lease = leader.seal(Sealed { held: [true; 3], ..WITHOUT_PRIMARY });
    leader.hurry(lease);
    leader.transcript();
    leader.adopted(0, refused);
    (1..3).for_each(|disk| leader.adopted(disk, Adoption::Has));
    leader.transcript();
    leader.give_turn(1);
    assert_eq!(leader.transcript(), ["copy to 0"]);
    leader.finish_copy();
    assert_eq!(leader.transcript(), ["propose to finalize"]);
}

#[test]
fn a_holder_that_is_removed_during_the_last_copy_keeps_the_seal_provisional() {
    let leader = &mut Leader::new(4, &[0]);
    let lease = leader.seal_and_adopt(WITHOUT_PRIMARY, silent);
    leader.transcript();
    leader.give_turn(1);
    leader.transcript();
    leader.log.remove_holder(lease.handle(ChunkIndex(0)), 2);
    leader.finish_copy();
    assert_eq!(leader.transcript(), ["turn at [1, 3] as AwaitedSeal"]);
    assert!(leader.log.provisional(lease).is_some());
}

#[test]
fn a_late_reply_makes_a_waiting_copy_needless() {
    let leader = &mut Leader::new(4, &[]);
    leader.seal(WITHOUT_PRIMARY);
    leader.advance(100);
    leader.transcript();
    (1..3).for_each(|disk| leader.adopted(disk, Adoption::Has));
    leader.advance(190);
    assert_eq!(leader.transcript(), NOTHING);
    leader.advance(10);
    assert_eq!(leader.transcript(), ["turn at [1, 2] as Seal"]);
    leader.adopted(0, Adoption::Has);
    assert_eq!(leader.transcript(), ["propose to add 0"]);
    leader.commit();
    assert_eq!(leader.transcript(), ["propose to finalize"]);
    assert_eq!(leader.calls.len(), 1, "the turn is still wanted");
}

#[test]
fn a_seal_that_begins_late_waits_again_only_for_a_disk_that_is_up() {
    for (dead, expected) in [(&[0][..], &["turn at [1, 2] as Seal"][..]), (&[], &[])] {
        let leader = &mut Leader::new(4, dead);
        leader.has_backlog = true;
        leader.seal(WITHOUT_PRIMARY);
        leader.advance(1100);
        leader.transcript();
        (1..3).for_each(|disk| leader.adopted(disk, Adoption::Has));
        assert_eq!(leader.transcript(), expected);
    }
}

#[test]
fn a_waiting_copy_moves_up_as_soon_as_somebody_awaits_its_seal() {
    let leader = &mut Leader::new(4, &[0]);
    let lease = leader.seal(WITHOUT_PRIMARY);
    leader.advance(100);
    leader.transcript();
    leader.adopted(0, silent);
    (1..3).for_each(|disk| leader.adopted(disk, Adoption::Has));
    leader.transcript();
    leader.hurry(lease);
    assert_eq!(
        (leader.transcript(), leader.calls.len()),
        (vec!["turn at [1, 2] as AwaitedSeal".to_owned()], 1)
    );
}

#[test]
fn a_seal_that_blocks_a_reader_passes_those_that_were_only_asked_for_and_they_pass_the_rest() {
    let leader = &mut Leader::new(4, &[0]);
    let routine = Vec::from_iter((0..=STARTING_SEALS_MAX).map(|_| leader.seal(WITHOUT_PRIMARY)));
    leader.advance(100);
    let asked = Vec::from_iter((0..=STARTING_SEALS_MAX).map(|_| leader.seal(AT_ITS_MARK)));
    asked.iter().for_each(|lease| leader.hurry(*lease));
    let blocking = leader.seal(WITHOUT_PRIMARY);
    leader.hurry(blocking);
    assert_eq!(leader.begun(), [&routine[..STARTING_SEALS_MAX], &asked[..STARTING_SEALS_MAX]].concat());
    leader.calls.clear();
    leader.advance(250);
    assert_eq!(leader.begun(), [blocking, asked[STARTING_SEALS_MAX], routine[STARTING_SEALS_MAX]]);
}

#[test]
fn only_a_seal_that_blocks_a_reader_begins_in_the_first_second_of_a_backlog_of_failovers() {
    let leader = &mut Leader::new(4, &[0]);
    leader.has_backlog = true;
    let [routine, asked, blocking] =
        [WITHOUT_PRIMARY, AT_ITS_MARK, WITHOUT_PRIMARY].map(|it| leader.seal(it));
    [asked, blocking].into_iter().for_each(|lease| leader.hurry(lease));
    leader.advance(990);
    assert_eq!(leader.begun(), [blocking]);
    leader.advance(10);
    assert_eq!(leader.begun(), [blocking, asked]);
    leader.advance(100);
    assert_eq!(leader.begun(), [blocking, asked, routine]);
}

#[test]
fn with_no_third_disk_a_readers_seal_is_cut_to_a_final_mark() {
    let leader = &mut Leader::new(3, &[2]);
    leader.seal_and_adopt(WITHOUT_A_SECONDARY, silent);
    leader.transcript();
    leader.give_turn(0);
    assert_eq!(leader.transcript(), ["cut at 300"]);
    assert!(leader.stuck().starts_with("no other server is up"));
}

#[test]
fn with_no_third_disk_a_mark_is_raised_only_once_the_silent_disk_is_destroyed() {
    let leader = &mut Leader::new(3, &[0]);
    let lease = leader.seal_and_adopt(WITHOUT_PRIMARY, silent);
    leader.transcript();
    leader.give_turn(1);
    assert_eq!(leader.transcript(), NOTHING);
    leader.log.apply_housekeeping(Housekeeping::Forget(vec![DiskId(0)])).unwrap();
    leader.advance(50);
    leader.transcript();
    leader.give_turn(1);
    assert_eq!(leader.transcript(), ["propose to raise the mark"]);
    leader.commit();
    assert!(!leader.log.ends_beyond_mark(lease));
}

#[test]
fn a_seal_that_nobody_awaits_keeps_its_end_and_its_mark() {
    let leader = &mut Leader::new(3, &[2]);
    leader.seal(WITHOUT_A_SECONDARY);
    leader.advance(100);
    leader.transcript();
    (0..2).for_each(|disk| leader.adopted(disk, Adoption::Has));
    leader.adopted(2, silent);
    leader.transcript();
    leader.give_turn(0);
    assert_eq!(leader.transcript(), NOTHING);
}

#[test]
fn holders_that_lack_the_chunk_are_removed_and_it_is_sealed_again_once_a_merge_has_failed() {
    let leader = &mut Leader::new(3, &[]);
    let lease = leader.seal(WITHOUT_PRIMARY);
    leader.hurry(lease);
    leader.transcript();
    (0..3).for_each(|disk| leader.adopted(disk, Adoption::Lacks));
    assert_eq!(leader.transcript(), ["propose to remove 1"]);
    leader.commit();
    assert_eq!(leader.transcript(), ["propose to remove 2"]);
    leader.commit();
    assert!(leader.transcript()[0].starts_with("copy"));
    leader.answer("copy", Event::Copied(Err(CopyError::NoSource)));
    leader.advance(50);
    assert_eq!(leader.transcript(), ["reseal"]);
    leader.answer("reseal", Event::Resealed(Ok(Resealing::Needless(Vec::new()))));
    leader.advance(100);
    assert!(leader.transcript()[0].starts_with("copy"));
}

#[test]
fn a_second_seal_does_without_a_dead_holder_after_fifteen_seconds_and_only_with_a_final_mark() {
    for is_commit_final in [true, false] {
        let leader = &mut Leader::new(4, &[0]);
        let lease = leader.seal(Sealed { commit: 300, held: [true, false, false], is_commit_final });
        leader.hurry(lease);
        let (began, mut first_without) = (leader.now, None);
        while leader.now - began < Duration::from_secs(30) {
            leader.advance(10);
            for line in leader.transcript() {
                match line.split(' ').collect::<Vec<_>>()[..] {
                    ["adopt", "0"] => leader.adopted(0, silent),
                    ["adopt", disk] => leader.adopted(disk.parse().unwrap(), Adoption::Lacks),
                    ["copy", ..] => leader
                        .answer("copy", Event::Copied(Err(CopyError::SourcesLate { lacking: Vec::new() }))),
                    ["reseal", ref without @ ..] => {
                        first_without =
                            first_without.or((!without.is_empty()).then(|| (leader.now - began).as_secs()));
                        leader.answer("reseal", Event::Resealed(Err("silent".to_owned())));
                    }
                    _ => panic!("{line}"),
                }
            }
        }
        assert!(if is_commit_final {
            matches!(first_without, Some(15 | 16))
        } else {
            first_without.is_none()
        });
    }
}

#[test]
fn an_unreadable_frame_is_cut_only_if_it_lies_beyond_a_final_mark() {
    for (is_commit_final, length, expected) in
        [(true, 400, &["cut at 400"][..]), (true, 200, &[]), (false, 400, &[])]
    {
        let leader = &mut Leader::new(3, &[]);
        let lease = leader.seal(Sealed { is_commit_final, ..WITHOUT_A_SECONDARY });
        leader.hurry(lease);
        leader.transcript();
        (0..3).for_each(|disk| leader.adopted(disk, refused));
        assert_eq!(leader.transcript(), ["reseal"]);
        leader.answer("reseal", Event::Resealed(Err("silent".to_owned())));
        assert_eq!(leader.transcript(), ["search [0, 1, 2]"]);
        let prefix = ChunkDigest { length, ..ChunkDigest::default() };
        leader.answer("search", Event::Searched(Some(Stop { prefix, is_for_good: true })));
        assert_eq!(leader.transcript(), expected);
    }
}

#[test]
fn a_new_leader_asks_the_disks_again() {
    let leader = &mut Leader::new(4, &[0]);
    leader.seal_and_adopt(WITHOUT_PRIMARY, silent);
    leader.manager = SealManager::default();
    leader.step(SealManager::handle_election);
    leader.advance(100);
    assert_eq!(leader.transcript(), ["adopt 1", "adopt 2", "adopt 0"]);
}
