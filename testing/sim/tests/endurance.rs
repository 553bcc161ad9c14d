//! Each fault that never ends, and each attack, by itself on a cluster as it is shipped and under load.

use std::rc::Rc;
use std::time::Duration;

use tallyfs_sim::{Attack, Cluster, Fault, Settings, Victim};

/// Runs `trial` on a few seeds, and checks that each reached the probe.
fn under_load(secured: bool, probe: &'static str, trial: impl AsyncFn(&Rc<Cluster>) + Copy + 'static) {
    for seed in 0..3 {
        let mut settings = Settings {
            disks_by_server: vec![2, 1, 2, 1, 2],
            clients: 2,
            writers_per_client: 2,
            readers_per_client: 1,
            record_bytes: 500,
            burst_records: 4,
            rest_time: Duration::from_millis(500),
            secured,
            ..Settings::plain(16 << 10)
        };
        // These only shorten the waiting, and lessen the crowd that an attack needs.
        settings.chunkserver.connections.strangers = 64;
        settings.coordinator.connections.strangers = 64;
        settings.cluster.repair_delay = Duration::from_secs(10);
        settings.chunkserver.idle_timeout = Duration::from_secs(20);
        settings.coordinator.consensus.snapshot_after_bytes = 20_000;
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::start(&world, settings).await;
            runtime::sleep(Duration::from_secs(2)).await;
            trial(&cluster).await;
            assert!(world.probes().contains_key(probe), "the run never got as far as: {probe}");
        });
    }
}

fn outlasts(fault: Fault, victims: &[Victim]) {
    for &victim in victims {
        println!("{fault:?} for the {victim:?}");
        under_load(false, "a fault stands through the calm", async move |cluster| {
            cluster.outlast(vec![(fault, victim)]).await;
        });
    }
}

fn withstands(attack: Attack, probe: &'static str) {
    under_load(true, probe, async move |cluster| cluster.withstand(vec![attack]).await);
}

const SERVERS: &[Victim] = &[Victim::Primary, Victim::Secondary];
const COORDINATORS: &[Victim] = &[Victim::Leader, Victim::Follower];

#[test]
fn a_node_that_is_dead_frozen_or_cut_off_for_good_needs_no_operator() {
    for fault in [Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Isolate] {
        outlasts(fault, &[Victim::Primary, Victim::Leader]);
    }
}

#[test]
fn a_servers_disk_that_hangs_for_good_is_named_and_its_chunks_are_copied() {
    outlasts(Fault::HangDisk, SERVERS);
}

#[test]
fn a_coordinators_disk_that_hangs_for_good_needs_no_operator() {
    outlasts(Fault::HangDisk, COORDINATORS);
}

#[test]
fn a_server_that_starves_for_good_needs_no_operator() {
    outlasts(Fault::Starve, SERVERS);
}

#[test]
fn a_coordinator_that_starves_for_good_needs_no_operator() {
    outlasts(Fault::Starve, COORDINATORS);
}

#[test]
fn a_forged_writer_id_hides_no_record() {
    withstands(Attack::ForgedWriter, "a hostile client forges a writer id");
}

#[test]
fn poisoned_look_backs_stall_no_reader() {
    withstands(Attack::PoisonedLookBacks, "a hostile client poisons look-backs");
}

#[test]
fn files_that_are_moved_ever_deeper_stop_no_coordinator() {
    withstands(Attack::DeepPaths, "a hostile client moves files ever deeper");
}

#[test]
fn false_reports_of_failure_stall_no_append() {
    withstands(Attack::FalseReports, "a hostile client reports failures that didn't happen");
}

#[test]
fn pestering_a_follower_causes_no_election() {
    withstands(Attack::PesteredFollower, "a hostile client pesters a follower");
}

#[test]
fn unfinished_payloads_stall_no_append() {
    withstands(Attack::UnfinishedPayloads, "a hostile client leaves payloads unfinished");
}

#[test]
fn unread_replies_stall_nobody_else() {
    withstands(Attack::UnreadReplies, "a hostile client leaves replies unread");
}

#[test]
fn silent_sockets_keep_nobody_out() {
    withstands(Attack::SilentSockets, "a hostile client opens silent sockets");
}

#[test]
fn extreme_numbers_stop_no_node() {
    withstands(Attack::ExtremeNumbers, "a hostile client sends extreme numbers");
}
