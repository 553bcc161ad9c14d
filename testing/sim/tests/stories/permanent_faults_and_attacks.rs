//! Each permanent fault, and each attack, by itself on a cluster as it is shipped and under load.

use std::rc::Rc;
use std::time::Duration;

use protocol::messages::width::WidthLimits;
use tallyfs_sim::{Attack, Cluster, Fault, Settings, Victim};

/// Runs `trial` on a few seeds, and checks that each reached the coverage mark.
fn under_load(secured: bool, mark: &'static str, trial: impl AsyncFn(&Rc<Cluster>) + Copy + 'static) {
    under_load_at_width(None, secured, mark, trial);
}

/// The same, with the file made this wide.
fn under_load_at_width(
    width: Option<u32>,
    secured: bool,
    mark: &'static str,
    trial: impl AsyncFn(&Rc<Cluster>) + Copy + 'static,
) {
    for seed in 0..3 {
        let mut settings = Settings {
            disks_by_server: vec![2, 1, 2, 1, 2],
            clients: 2,
            writers_per_client: 2,
            readers_per_client: 1,
            record_bytes: 500,
            burst_records: 4,
            burst_interval: Duration::from_millis(500),
            secured,
            width_limits: width.map(|width| WidthLimits { min: width, max: width }),
            ..Settings::plain(16 << 10)
        };
        // These only shorten the waiting, and lower the number of connections that an attack needs.
        settings.chunkserver.connections.unauthenticated = 64;
        settings.coordinator.connections.unauthenticated = 64;
        settings.cluster.repair_delay = Duration::from_secs(10);
        settings.chunkserver.replication.idle_timeout = Duration::from_secs(20);
        settings.coordinator.consensus.snapshot_after_bytes = 20_000;
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::start(&world, settings).await;
            runtime::sleep(Duration::from_secs(2)).await;
            trial(&cluster).await;
            assert!(world.coverage().contains_key(mark), "the run never got as far as: {mark}");
        });
    }
}

fn survives_permanent(fault: Fault, victims: &[Victim]) {
    for &victim in victims {
        println!("{fault:?} for the {victim:?}");
        under_load(false, "a permanent fault is injected", async move |cluster| {
            cluster.run_with_permanent_faults(vec![(fault, victim)]).await;
        });
    }
}

fn survives_attack(attack: Attack, mark: &'static str) {
    under_load(true, mark, async move |cluster| cluster.run_under_attack(vec![attack]).await);
}

const SERVERS: &[Victim] = &[Victim::Primary, Victim::Secondary];
const COORDINATORS: &[Victim] = &[Victim::Leader, Victim::Follower];

#[test]
fn a_node_that_is_dead_frozen_or_cut_off_for_good_needs_no_operator() {
    for fault in [Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Isolate] {
        survives_permanent(fault, &[Victim::Primary, Victim::Leader]);
    }
}

#[test]
fn a_servers_disk_that_hangs_for_good_is_named_and_its_chunks_are_copied() {
    survives_permanent(Fault::HangDisk, SERVERS);
}

#[test]
fn a_coordinators_disk_that_hangs_for_good_needs_no_operator() {
    survives_permanent(Fault::HangDisk, COORDINATORS);
}

#[test]
fn a_server_that_starves_for_good_needs_no_operator() {
    survives_permanent(Fault::Starve, SERVERS);
}

#[test]
fn a_coordinator_that_starves_for_good_needs_no_operator() {
    survives_permanent(Fault::Starve, COORDINATORS);
}

#[test]
fn a_forged_writer_id_hides_no_record() {
    survives_attack(Attack::ForgedWriter, "a hostile client forges a writer id");
}

#[test]
fn poisoned_look_backs_stall_no_reader() {
    survives_attack(Attack::PoisonedLookBacks, "a hostile client poisons look-backs");
}

#[test]
fn files_that_are_moved_ever_deeper_stop_no_coordinator() {
    survives_attack(Attack::DeepPaths, "a hostile client moves files ever deeper");
}

#[test]
fn false_reports_of_failure_stall_no_append() {
    survives_attack(Attack::FalseReports, "a hostile client reports failures that didn't happen");
}

#[test]
fn pestering_a_follower_causes_no_election() {
    survives_attack(Attack::PesteredFollower, "a hostile client pesters a follower");
}

#[test]
fn unfinished_payloads_stall_no_append() {
    survives_attack(Attack::UnfinishedPayloads, "a hostile client leaves payloads unfinished");
}

#[test]
fn unread_replies_stall_nobody_else() {
    survives_attack(Attack::UnreadReplies, "a hostile client leaves replies unread");
}

#[test]
fn silent_sockets_keep_nobody_out() {
    survives_attack(Attack::SilentSockets, "a hostile client opens silent sockets");
}

#[test]
fn extreme_numbers_stop_no_node() {
    survives_attack(Attack::ExtremeNumbers, "a hostile client sends extreme numbers");
}

#[test]
fn false_pasts_make_no_file_wider_than_its_maximum() {
    under_load_at_width(Some(2), true, "a hostile client claims a false past", async |cluster| {
        cluster.run_under_attack(vec![Attack::FalsePasts, Attack::FalseReports]).await;
    });
}

#[test]
fn one_writer_in_overlapping_leases_stops_no_reader() {
    survives_attack(Attack::OverlappingAppends, "a hostile client appends to overlapping leases");
}

#[test]
fn a_wide_files_primary_that_is_dead_frozen_or_cut_off_for_good_needs_no_operator() {
    for fault in [Fault::Crash, Fault::Pause, Fault::Isolate] {
        under_load_at_width(Some(3), false, "a permanent fault is injected", async move |cluster| {
            cluster.run_with_permanent_faults(vec![(fault, Victim::Primary)]).await;
        });
    }
}
