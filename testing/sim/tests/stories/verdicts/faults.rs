//! Searches that meet elections, restores, absent holders and damage.

use std::time::Duration;

use protocol::messages::admin::Status;
use protocol::messages::coding::{CodingRule, SetCoding};
use protocol::messages::housekeeping::Forget;
use tallyfs_sim::Stop;

use super::*;
use crate::rolled_back_coordinators::{accept_loss, roll_back};

async fn alarms_about_duplicates(client: &Client) -> Vec<String> {
    let alarms = client.call(&Status).await.unwrap().alarms;
    alarms.into_iter().filter(|alarm| alarm.contains("has a duplicate")).collect()
}

async fn expect_no_verdict_for(time: Duration, client: &Client, file: FileId, offset: Offset) {
    let deadline = runtime::now() + time;
    while runtime::now() < deadline {
        assert_eq!(ask(client, file, offset).await, None);
    }
}

/// Two copies, of which the second has a holder that the first lacks.
async fn store_on_other_servers(cluster: &Cluster, client: &Client) -> TwoCopies {
    let (first_lease, firsts) = store(cluster, client, Kind::Record, 0..3).await;
    let mut lease = first_lease.clone();
    while lease.replicas.iter().all(|slot| first_lease.replicas.contains(slot)) {
        end_lease(cluster, client, &lease).await;
        lease = open_lease(cluster, client).await;
    }
    let (_, resends) = store(cluster, client, RESENT, 1..4).await;
    end_lease(cluster, client, &lease).await;
    TwoCopies { first_lease, firsts, resends }
}

#[test]
fn an_election_in_mid_search_changes_no_outcome() {
    for delay in 0..12 {
        old_cluster().seed(delay.into()).tell(async move |cluster, client| {
            let copies = store_two_copies(cluster, &client).await;
            finalize(&client).await;
            let electing = async {
                sleep(SECOND / 2000 * delay).await;
                let leader = cluster.leader().clone();
                leader.stop(Stop::PowerCut);
                sleep(5 * SECOND).await;
                leader.restart();
            };
            let (_, outcomes) = tokio::join!(electing, outcomes(&client, file_of(cluster), &copies.resends));
            assert_eq!(outcomes, copies.true_outcomes());
        });
    }
}

#[test]
fn a_search_waits_for_holders_that_may_return_and_status_names_them() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_on_other_servers(cluster, &client).await);
        finalize(&client).await;
        let holders = copies.first_holders(cluster);
        holders.iter().for_each(|holder| holder.stop(Stop::PowerCut));
        expect_no_verdict_for(40 * SECOND, &client, file, copies.resends[0]).await;
        assert_eq!(alarms_about_duplicates(&client).await, Vec::<String>::new());
        expect_no_verdict_for(50 * SECOND, &client, file, copies.resends[0]).await;
        let (alarms, chunk) =
            (alarms_about_duplicates(&client).await, copies.first_lease.id.handle(copies.first_lease.first));
        assert!(
            matches!(&alarms[..], [it] if it.contains(PATH) && it.contains(&format!("chunk {chunk}"))),
            "{alarms:?}"
        );

        holders[2].restart();
        assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
        assert_eq!(alarms_about_duplicates(&client).await, Vec::<String>::new());
    });
}

#[test]
fn a_search_whose_holders_are_forgotten_gives_doubtful() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_on_other_servers(cluster, &client).await);
        finalize(&client).await;
        copies.first_holders(cluster).iter().for_each(|holder| holder.stop(Stop::PowerCut));
        expect_no_verdict_for(10 * SECOND, &client, file, copies.resends[0]).await;
        for holder in copies.first_holders(cluster) {
            client.change(&Forget { addr: holder.addr.clone(), disk: None }).await.unwrap();
        }
        let doubtful =
            Outcome::Doubtful { follows_later_record: false, gone_to: copies.firsts[2] + FRAME_BYTES as u64 };
        assert_eq!(outcomes(&client, file, &copies.resends).await, [doubtful; 3]);
    });
}

fn rot_header(server: &Node, lease: &Lease, frame: usize) {
    let replica = server.stored_replica(lease.id.handle(lease.first)).unwrap();
    replica.rot(frame * FRAME_BYTES + 10);
    replica.disk.evict();
}

#[test]
fn a_search_takes_each_header_from_whichever_holder_has_it() {
    old_cluster().tell(async |cluster, client| {
        let copies = store_two_copies(cluster, &client).await;
        finalize(&client).await;
        for (frame, holder) in copies.first_holders(cluster).iter().enumerate() {
            rot_header(holder, &copies.first_lease, frame);
        }
        assert_eq!(outcomes(&client, file_of(cluster), &copies.resends).await, copies.true_outcomes());
    });
}

#[test]
fn a_header_that_is_damaged_on_every_holder_leaves_a_doubt_and_holds_nothing_up() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        finalize(&client).await;
        copies.first_holders(cluster).iter().for_each(|holder| rot_header(holder, &copies.first_lease, 2));
        let doubtful =
            Outcome::Doubtful { follows_later_record: false, gone_to: copies.firsts[2] + FRAME_BYTES as u64 };
        assert_eq!(
            outcomes(&client, file, &copies.resends).await,
            [copies.true_outcomes()[0], doubtful, doubtful]
        );

        let unlisted = Outcome::Doubtful { follows_later_record: false, gone_to: copies.firsts[2] };
        assert_eq!(outcomes(&client, file, &copies.firsts[1..]).await, [Outcome::Live, unlisted]);
    });
}

/// Leaves three records in a lease that is skipped, since its servers are paused.
pub(super) async fn skip_a_lease(cluster: &Cluster, client: &Client) -> (Lease, Vec<Offset>) {
    let (lease, offsets) = store(cluster, client, Kind::Record, 0..3).await;
    cluster.replicas(&lease).iter().for_each(|server| server.machine.pause());
    sleep(30 * SECOND).await;
    (lease, offsets)
}

#[test]
fn a_verdict_waits_for_the_seal_of_an_earlier_lease() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (first_lease, firsts) = skip_a_lease(cluster, &client).await;
        let (file, (_, resends)) = (file_of(cluster), store(cluster, &client, RESENT, 1..4).await);
        expect_no_verdict_for(70 * SECOND, &client, file, resends[0]).await;
        let alarms = alarms_about_duplicates(&client).await;
        assert!(
            matches!(&alarms[..], [it] if it.contains(&format!("lease {}", first_lease.id))),
            "{alarms:?}"
        );

        cluster.replicas(&first_lease).iter().for_each(|server| server.machine.resume());
        let copies = TwoCopies { first_lease, firsts, resends };
        assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
    });
}

#[test]
fn a_restore_keeps_the_verdicts_that_its_backup_had_and_the_others_are_reached_again() {
    for is_judged_in_backup in [false, true] {
        old_cluster().tell(async move |cluster, client| {
            let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
            finalize(&client).await;
            if is_judged_in_backup {
                verdict_at(&client, file, copies.resends[0]).await;
            }
            sleep(3 * SECOND).await;
            let lost = async {
                verdict_at(&client, file, copies.resends[0]).await;
                client.make_directory("/lost").await.unwrap();
            };
            roll_back(cluster, false, lost).await;
            accept_loss(&client).await;
            assert_eq!(
                cluster.leaders_catalog().verdict_at(file, copies.resends[0]).is_some(),
                is_judged_in_backup
            );
            assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
        });
    }
}

/// The history that is lost stores two of the first lease's records again with no mark, as it would after a shorter seal.
#[test]
fn after_a_restore_the_successors_of_an_unsettled_lease_have_their_unmarked_frames_judged() {
    Story::on(Settings::plain(CHUNK_BYTES)).judging_losses().tell(async |cluster, client| {
        let (file, (first_lease, firsts)) = (file_of(cluster), skip_a_lease(cluster, &client).await);
        open_lease(cluster, &client).await;
        sleep(3 * SECOND).await;
        let mut resends = Vec::new();
        let lost = async {
            resends = store(cluster, &client, Kind::Record, 1..4).await.1;
            client.make_directory("/lost").await.unwrap();
        };
        roll_back(cluster, false, lost).await;
        cluster.replicas(&first_lease).iter().for_each(|server| server.machine.resume());
        accept_loss(&client).await;
        let copies = TwoCopies { first_lease, firsts, resends };
        assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
    });
}

#[test]
fn a_search_reads_coded_chunks() {
    let settings = Settings { disks_by_server: vec![1; 12], racks: 4, ..Settings::plain(CHUNK_BYTES) };
    at_level_2(settings).tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        client
            .change(&SetCoding {
                added: Added,
                path: PATH.parse().unwrap(),
                rule: Some(CodingRule::After(Duration::ZERO)),
            })
            .await
            .unwrap();
        sleep(120 * SECOND).await;
        assert!(
            cluster.leaders_catalog().table().rows(file, Default::default()).all(|row| row
                .holders
                .iter()
                .count()
                == 0)
        );
        finalize(&client).await;
        assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
    });
}
