//! A copy of a disk that another server is running stays refused, even if that server is slow for a moment.

use std::time::Duration;

use protocol::messages::admin::Status;
use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::story::{ALPHABET, append, read, usual};
use crate::shared_addresses::disks_at;

const SECOND: Duration = Duration::from_secs(1);

/// A server counts as missing after 3 s. With `is_known`, the clone has been refused before the pause begins.
fn pause_the_original_for(pause: Duration, is_known: bool) {
    Story::on(Settings::plain(1 << 20)).run(async move |cluster| {
        let client = cluster.client();
        sleep(3 * SECOND).await;
        let (original, clone) = (&cluster.servers[0], &cluster.servers[1]);
        clone.stop(Stop::PowerCut);
        clone.restore(&original.images());
        let expect_the_clone_refused = async || {
            sleep(10 * SECOND).await;
            let alarms = client.call(&Status).await.unwrap().alarms;
            let refusal = format!("{} can't join", clone.addr);
            assert!(alarms.iter().any(|alarm| alarm.contains(&refusal)), "{alarms:?}");
        };
        if is_known {
            clone.restart();
            expect_the_clone_refused().await;
        }

        original.machine.pause();
        if !is_known {
            clone.restart();
        }
        sleep(pause).await;
        original.machine.resume();
        expect_the_clone_refused().await;
    });
}

#[test]
fn a_clone_does_not_take_over_the_disk_of_a_server_that_pauses_for_a_second() {
    pause_the_original_for(SECOND, true);
}

#[test]
fn a_clone_does_not_take_over_the_disk_of_a_server_that_never_pauses() {
    pause_the_original_for(Duration::ZERO, true);
}

#[test]
fn a_clone_that_starts_during_a_short_pause_does_not_take_over_the_disk() {
    pause_the_original_for(3 * SECOND / 2, false);
}

#[test]
fn a_clone_that_has_been_refused_does_not_take_over_the_disk_in_a_long_outage() {
    pause_the_original_for(60 * SECOND, true);
}

/// It is taken for a disk that has moved, until the original's process returns.
#[test]
fn a_clone_that_first_starts_in_a_long_outage_does_not_take_over_the_disk() {
    pause_the_original_for(60 * SECOND, false);
}

#[test]
fn a_clone_that_has_been_refused_stays_refused_by_a_new_leader_while_the_original_is_away() {
    Story::on(Settings::plain(1 << 20)).run(async move |cluster| {
        sleep(3 * SECOND).await;
        let (original, clone) = (&cluster.servers[0], &cluster.servers[1]);
        clone.stop(Stop::PowerCut);
        clone.restore(&original.images());
        clone.restart();
        sleep(10 * SECOND).await;

        original.machine.pause();
        cluster.coordinators.iter().for_each(|it| it.stop(Stop::PowerCut));
        cluster.coordinators.iter().for_each(|it| it.restart());
        sleep(60 * SECOND).await;
        original.machine.resume();
        sleep(10 * SECOND).await;
        let alarms = cluster.client().call(&Status).await.unwrap().alarms;
        let refusal = format!("{} can't join", clone.addr);
        assert!(alarms.iter().any(|alarm| alarm.contains(&refusal)), "{alarms:?}");
    });
}

#[test]
fn nothing_that_was_appended_before_or_while_a_clone_had_the_disk_is_lost() {
    usual().tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, &ALPHABET[..5]).await;
        let original = &replicas[0];
        let clone =
            cluster.servers.iter().find(|it| replicas.iter().all(|other| other.addr != it.addr)).unwrap();
        let disks = disks_at(&client, &original.addr).await;
        clone.stop(Stop::PowerCut);
        clone.restore(&original.images());
        append(cluster, &client, &ALPHABET[5..10]).await;
        original.machine.pause();
        clone.restart();
        append(cluster, &client, &ALPHABET[10..20]).await;
        sleep(10 * SECOND).await;
        original.machine.resume();
        sleep(10 * SECOND).await;
        append(cluster, &client, &ALPHABET[20..]).await;
        assert_eq!(disks_at(&client, &original.addr).await, disks);
        assert_eq!(disks_at(&client, &clone.addr).await, None);
        assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
    });
}

#[test]
fn a_volume_that_was_moved_while_its_server_was_cut_off_stays_with_its_new_server() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let (old, new) = (&cluster.servers[0], &cluster.servers[1]);
        let moved = disks_at(&client, &old.addr).await.unwrap()[0];
        let coordinators = Vec::from_iter(cluster.coordinators.iter().map(|it| it.machine.clone()));
        cluster.world.network().partition(std::slice::from_ref(&old.machine), &coordinators);
        new.stop(Stop::PowerCut);
        new.restore(&old.images());
        new.restart();
        sleep(20 * SECOND).await;
        // The old server's health checks have yet to notice that the volume is gone.
        old.volumes().for_each(|disk| disk.hang(sim_runtime::Hang::AllCalls));
        cluster.world.network().heal();
        sleep(30 * SECOND).await;
        assert!(disks_at(&client, &new.addr).await.is_some_and(|disks| disks.contains(&moved)));
    });
}
