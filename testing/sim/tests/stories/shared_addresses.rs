//! Of two servers with one address, the newcomer is refused, and the other is left in peace.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::Client;
use protocol::messages::admin::Status;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Register;
use protocol::messages::housekeeping::ListServers;
use protocol::{Addr, DiskId, Incarnation};
use runtime::sleep;
use tallyfs_sim::{Cluster, Stop};

use crate::hidden_losses::story::{ALPHABET, SECOND, append, read, usual};

/// The disks that the catalog has at an address, if its server is up.
pub async fn disks_at(client: &Client, addr: &Addr) -> Option<Vec<DiskId>> {
    let server = client
        .call(&ListServers)
        .await
        .unwrap()
        .into_iter()
        .find(|it| it.addr == *addr && it.silent_for.is_none())?;
    Some(server.disks.iter().map(|it| it.disk).collect())
}

async fn has_alarm_for(client: &Client, addr: &Addr) -> bool {
    let words = format!("a second server with the address {addr} can't join");
    client.call(&Status).await.unwrap().alarms.iter().any(|alarm| alarm.contains(&words))
}

async fn append_slowly(cluster: &Rc<Cluster>, client: &Client, letters: &str) {
    for letter in letters.split_inclusive(|_| true) {
        append(cluster, client, letter).await;
        sleep(SECOND).await;
    }
}

#[test]
fn servers_that_advertise_a_running_ones_address_are_refused_with_an_alarm_and_no_failover() {
    for has_copied_disks in [false, true] {
        usual().tell(async move |cluster, client| {
            let (_, [original, ..]) = append(cluster, &client, &ALPHABET[..1]).await;
            let twins =
                ["twin0", "twin1", "twin2"].map(|name| cluster.start_twin(name, &original, has_copied_disks));
            append_slowly(cluster, &client, &ALPHABET[1..]).await;
            assert_eq!(client.call(&Status).await.unwrap().failover_count, 0);
            assert!(has_alarm_for(&client, &original.addr).await);
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));

            twins.iter().for_each(|twin| twin.stop(Stop::Crash));
            sleep(5 * SECOND).await;
            assert!(!has_alarm_for(&client, &original.addr).await);
        });
    }
}

#[test]
fn a_refused_twin_stays_out_while_the_original_and_the_coordinators_restart() {
    for has_copied_disks in [false, true] {
        usual().tell(async move |cluster, client| {
            let (_, [original, ..]) = append(cluster, &client, "a").await;
            let disks = disks_at(&client, &original.addr).await;
            cluster.start_twin("twin", &original, has_copied_disks);
            sleep(3 * SECOND).await;
            original.stop(Stop::PowerCut);
            cluster.coordinators.iter().for_each(|it| it.stop(Stop::PowerCut));
            cluster.coordinators.iter().for_each(|it| it.restart());
            sleep(60 * SECOND).await;
            assert_eq!(disks_at(&client, &original.addr).await, None);

            original.restart();
            sleep(5 * SECOND).await;
            assert_eq!(disks_at(&client, &original.addr).await, disks);
            assert!(has_alarm_for(&client, &original.addr).await);
        });
    }
}

/// The old process outlives its volumes, and still answers when the new machine starts.
#[test]
fn volumes_that_have_moved_with_their_address_join_once_the_old_process_has_stopped() {
    move_volumes_with_their_address_after(120 * SECOND);
}

#[test]
fn volumes_that_move_with_their_address_before_they_are_missed_join_too() {
    move_volumes_with_their_address_after(SECOND / 10);
}

fn move_volumes_with_their_address_after(detached: Duration) {
    usual().tell(async move |cluster, client| {
        let (_, [old, ..]) = append(cluster, &client, "a").await;
        let disks = disks_at(&client, &old.addr).await;
        old.volumes().for_each(|disk| disk.hang(sim_runtime::Hang::AllCalls));
        sleep(detached).await;
        let new = cluster.start_twin("new", &old, true);
        sleep(3 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;

        old.stop(Stop::PowerCut);
        cluster.world.network().set_stale_name(&old.machine, Some(&new.machine));
        sleep(20 * SECOND).await;
        assert!(
            !alarms.iter().any(|alarm| alarm.contains("in place of its copy")),
            "taken for a clone: {alarms:?}"
        );
        assert_eq!(disks_at(&client, &old.addr).await, disks);
    });
}

#[test]
fn a_restart_does_not_wait_for_the_old_process_to_be_missed() {
    for how in [Stop::Crash, Stop::PowerCut] {
        usual().tell(async move |cluster, client| {
            let (_, [server, ..]) = append(cluster, &client, "a").await;
            let disks = disks_at(&client, &server.addr).await;
            server.stop(how);
            server.volumes().for_each(|disk| disk.wipe());
            server.restart();
            let began = runtime::now();
            while [&None, &disks].contains(&&disks_at(&client, &server.addr).await) {
                sleep(Duration::from_millis(1)).await;
            }
            println!("it joined after {:?}", began.elapsed());
            assert!(began.elapsed() < SECOND / 5, "it joined after {:?}", began.elapsed());
        });
    }
}

/// Two machines have one IP address, which leads to whichever of them last spoke.
#[test]
fn an_address_that_leads_to_each_in_turn_goes_back_to_the_first_and_stays_there() {
    usual().tell(async |cluster, client| {
        let answering = Arc::new(AtomicU64::new(0));
        let mut router = rpc::Router::default();
        router.call(&answering, |it, Ping| async move { Ok(Incarnation(it.load(Ordering::Relaxed))) });
        let _serving = cluster.world.machine("shared").spawn(async move {
            let listener = runtime::net::listen("shared:7000").await.unwrap();
            rpc::serve(listener, rpc::Identity::node(), router).await;
        });
        sleep(SECOND).await;
        for (process, is_admitted) in [(1, true), (2, true), (1, true), (2, false), (1, true), (2, false)] {
            answering.store(process, Ordering::Relaxed);
            let register = Register {
                addr: "shared:7000".into(),
                rack: "rack".to_owned(),
                incarnation: Incarnation(process),
                disks: vec![DiskId(1)],
                failed: Vec::new(),
                details: Default::default(),
                listener: None.into(),
                log_position: None,
            };
            let outcome = client.call(&register).await;
            assert_eq!(outcome.is_ok(), is_admitted, "process {process}: {outcome:?}");
        }
    });
}
