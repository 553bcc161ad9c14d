use protocol::LogPosition;
use protocol::Version;
use protocol::messages::heartbeat::{DiskDetails, Mount, Register, Stamp};
use protocol::messages::housekeeping::Mode;
use tallyfs_coordinator::catalog::DiskState::{self, Absent, Destroyed, Present};
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;

fn register(log: &mut Log, server: u64, incarnation: u64, disks: &[u64]) {
    log.apply(Command::Register(registration(server, incarnation, disks))).unwrap();
}

fn mounted(id: u64, dir: &str, point: &str) -> DiskDetails {
    let mount = Some(Mount { dir: dir.to_owned(), point: point.to_owned() });
    DiskDetails { disk: DiskId(id), stamp: Stamp::default(), mount }
}

fn states<const N: usize>(log: &Log, disks: [u64; N]) -> [DiskState; N] {
    disks.map(|id| log.disk(log.disk_number(DiskId(id)).unwrap()).state)
}

#[test]
fn a_restart_ends_a_servers_leases_but_registering_again_does_not() {
    let mut log = Log::new(3, 3);
    let [file, other] = ["/file", "/other"].map(|name| log.create(name));
    let lease = log.grant(file);
    register(&mut log, 1, 1, &[1]);
    assert!(log.lease(lease).unwrap().stage.is_open());
    register(&mut log, 1, 101, &[1]);
    assert!(!log.lease(lease).unwrap().stage.is_open());
    assert_eq!(log.assignments(Incarnation(101)), []);
    assert!(
        log.apply(Command::Grant { file: other, past: Version(0), terms: vec![terms([0, 1, 2])] }).is_err()
    );
}

#[test]
fn a_disk_counts_as_destroyed_only_when_a_new_one_has_taken_its_place() {
    let mut log = Log::new(0, 1);
    register(&mut log, 0, 1, &[10, 11, 12]);
    register(&mut log, 0, 2, &[10, 13]);
    assert_eq!(states(&log, [10, 11, 12, 13]), [Present, Absent, Absent, Present]);
    register(&mut log, 0, 3, &[10, 11, 13, 14]);
    assert_eq!(states(&log, [11, 12, 14]), [Present, Destroyed, Present]);
    register(&mut log, 0, 4, &[10, 11, 12, 13, 14]);
    assert_eq!(states(&log, [12]), [Present]);
}

#[test]
fn a_new_disk_begins_drained_only_on_a_bare_mount_point() {
    for (point, is_drained) in [("/", true), ("/disk", false)] {
        let mut log = Log::new(0, 1);
        for (id, point) in [(10, "/disk"), (11, point)] {
            let mount = Some(Mount { dir: "/disk/data".to_owned(), point: point.to_owned() });
            let details = vec![DiskDetails { disk: DiskId(id), stamp: Stamp::default(), mount }].into();
            log.apply(Command::Register(Register { details, ..registration(0, id, &[id]) })).unwrap();
        }
        assert_eq!(log.is_draining(log.disk_number(DiskId(11)).unwrap()), is_drained);
    }
}

#[test]
fn a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_too() {
    let mut log = Log::new(0, 1);
    for (server, id, point) in [(0, 10, "/a"), (1, 11, "/")] {
        let details = vec![mounted(id, "/a/data", point), mounted(20, "/b/data", "/b")].into();
        log.apply(Command::Register(Register { details, ..registration(server, id, &[id, 20]) })).unwrap();
    }
    assert_eq!([11, 20].map(|id| log.is_draining(log.disk_number(DiskId(id)).unwrap())), [true, false]);
}

#[test]
fn a_disk_on_a_bare_mount_point_begins_drained_at_a_new_address_with_no_known_disk() {
    // A new server is no stand-in for one that is running, or if it has a mount of its own.
    for (is_down, point, is_drained) in [(true, "/", true), (false, "/", false), (true, "/disk", false)] {
        let mut log = Log::new(0, 1);
        let register = |log: &mut Log, id, point| {
            let details = vec![mounted(id, "/disk/data", point)].into();
            log.apply(Command::Register(Register { details, ..registration(id, id, &[id]) })).unwrap();
            log.disk_number(DiskId(id)).unwrap()
        };
        let old = register(&mut log, 10, "/disk");
        let down_since = (log.disk(old).server, is_down.then(|| log.uptime()));
        log.apply(Command::SetDownSince(vec![down_since])).unwrap();
        let new = register(&mut log, 11, point);
        assert_eq!(
            (log.is_draining(new), *log.disk(new).stands_in_for),
            (is_drained, is_drained.then_some(old))
        );
    }
}

#[test]
fn new_disks_that_turn_up_one_at_a_time_replace_the_old_ones_once_all_are_there() {
    let mut log = Log::new(0, 1);
    register(&mut log, 0, 1, &[10, 11]);
    register(&mut log, 0, 2, &[12]);
    assert_eq!(states(&log, [10, 11]), [Absent, Absent]);
    register(&mut log, 0, 2, &[12, 13]);
    assert_eq!(states(&log, [10, 11]), [Destroyed, Destroyed]);
}

#[test]
fn a_disk_takes_its_chunks_with_it_to_a_new_address() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.report(progress(lease, 0, 1000));
    register(&mut log, 9, 109, &[0]);
    assert_eq!(&*log.locate(file, 0).chunks[0].holders[0].addr, "server9:1");
    assert_eq!(log.servers().count(), 3);
    assert!(!log.lease(lease).unwrap().stage.is_open());
}

/// Goes back to `backup`, and accepts the loss of what `log` has done since.
fn restored(mut backup: Log, log: &Log) -> Log {
    backup.apply(Command::AcceptLossOf(protocol::level::Added, log.log_position())).unwrap();
    backup
}

#[test]
fn servers_that_swap_addresses_are_not_counted_as_having_joined() {
    let [mut log, mut halfway] = [(); 2].map(|()| Log::new(3, 3));
    register(&mut halfway, 0, 101, &[1]);
    register(&mut log, 0, 101, &[1]);
    register(&mut log, 1, 100, &[0]);
    assert_eq!(restored(Log::new(3, 3), &log).unknown_servers(), 0);
    assert_eq!(restored(halfway, &log).unknown_servers(), 1);
}

#[test]
#[should_panic(expected = "it counts as unknown")] // Known bug H787
fn a_reinstalled_server_is_recognised_after_a_restore() {
    let mut log = Log::new(3, 3);
    log.apply_housekeeping(Housekeeping::Forget(vec![DiskId(0)])).unwrap();
    register(&mut log, 0, 100, &[10]);
    let mut after = restored(Log::new(3, 3), &log);
    let log_position = Some(log.log_position());
    after.apply(Command::Register(Register { log_position, ..registration(0, 100, &[10]) })).unwrap();
    assert_eq!(after.unknown_servers(), 0, "it counts as unknown");
}

#[test]
fn servers_that_swap_addresses_do_not_have_each_others_disks_taken_for_destroyed() {
    let mut log = Log::new(3, 3);
    register(&mut log, 0, 101, &[1]);
    assert_eq!(states(&log, [0, 1]), [Absent, Present]);
    register(&mut log, 0, 201, &[1]);
    assert_eq!(states(&log, [0, 1]), [Absent, Present]);

    let file = log.create("/file");
    register(&mut log, 3, 3, &[3]);
    let mut terms = terms([0, 2, 3]);
    (terms.replicas[0].disk, terms.replicas[0].incarnation) = (DiskId(1), Incarnation(201));
    log.apply(Command::Grant { file, past: Version(0), terms: vec![terms] }).unwrap();
    register(&mut log, 1, 100, &[0]);
    assert_eq!(states(&log, [0, 1]), [Present, Present]);
    assert!(log.current_leases(file).next().unwrap().stage.is_open(), "it never ran the disk that turned up");

    register(&mut log, 0, 301, &[9]);
    assert_eq!(states(&log, [1, 9]), [Destroyed, Present]);
}

#[test]
fn a_lease_that_was_placed_while_a_disk_moved_is_refused_if_two_replicas_share_a_server() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    register(&mut log, 1, 1, &[1, 0]);
    let mut terms = terms([0, 1, 2]);
    terms.replicas[0] = ReplicaSlot { disk: DiskId(0), ..terms.replicas[1].clone() };
    assert!(log.apply(Command::Grant { file, past: Version(0), terms: vec![terms] }).is_err());
    assert_eq!(log.leases().count(), 0);
}

#[test]
fn a_catalog_restored_from_a_backup_does_not_own_the_log_positions_that_it_lost() {
    let mut log = Log::new(0, 1);
    let (mut restored, kept) = (log.clone(), log.log_position());
    log.create("/lost");
    let lost = log.log_position();

    // An election takes an entry of Raft's own, at the very index of the lost command.
    restored.entries += 1;
    restored.apply(Command::BeginEpoch(LeaderEpoch(2))).unwrap();
    restored.create("/new");
    assert!(restored.is_in_history(kept) && restored.is_in_history(restored.log_position()));
    assert!(!restored.is_in_history(lost));
    assert!(!restored.is_in_history(LogPosition {
        index: LogIndex(1000),
        epoch: LeaderEpoch(2),
        servers: 0.into()
    }));
}

#[test]
fn a_disk_that_has_gone_back_to_its_first_process_is_owed_to_none_of_its_clones() {
    let mut log = Log::new(3, 3);
    let claims = |log: &Log| [0, 7, 8].map(|process| log.was_taken_from(DiskId(0), Incarnation(process)));
    log.apply(Command::Register(registration(7, 7, &[0]))).unwrap();
    log.apply(Command::Register(registration(8, 8, &[0]))).unwrap();
    assert_eq!(claims(&log), [true, true, false]);
    log.apply(Command::Register(registration(0, 0, &[0]))).unwrap();
    assert_eq!(claims(&log), [false; 3]);
}

#[test]
fn only_so_many_moves_and_clones_are_remembered() {
    let mut log = Log::new(0, 1);
    let registrations = Vec::from_iter((0..5000).map(|server| registration(server, server, &[0])));
    for register in &registrations {
        log.apply(Command::Register(register.clone())).unwrap();
        log.apply(Command::RefuseClone(register.addr.clone(), register.incarnation, DiskId(0))).unwrap();
    }
    assert_eq!(registrations.iter().filter(|it| log.cloned_disk(it).is_some()).count(), 1024);
    let owed = (0..5000).filter(|process| log.was_taken_from(DiskId(0), Incarnation(*process)));
    assert!(owed.eq(4999 - 4096..4999));
}

#[test]
fn a_drain_follows_its_disks_to_other_addresses() {
    // A new address, a swap of addresses in either order, and a move from server to server.
    let histories: [&[(u64, &[u64])]; 4] =
        [&[(9, &[0])], &[(1, &[0]), (0, &[1])], &[(0, &[1]), (1, &[0])], &[(1, &[1, 0]), (2, &[2, 0])]];
    for history in histories {
        let mut log = Log::new(5, 1);
        let drain = Housekeeping::SetMode { addr: "server0:1".into(), mode: Mode::Draining };
        log.apply_housekeeping(drain).unwrap();
        for (server, disks) in history {
            register(&mut log, *server, 100 + server, disks);
        }
        let draining = [0, 1, 2].map(|disk| log.is_draining(log.number(disk)));
        assert_eq!(draining, [true, false, false], "{history:?}");
    }
}
