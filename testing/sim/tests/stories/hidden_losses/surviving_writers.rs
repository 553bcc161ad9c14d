//! A writer that outlives its lease's three servers tells the leader how far the lease was committed (S10).

use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use client::Client;
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::data::Append;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp, Keep, Trim};
use protocol::messages::layout::{CannotReach, TaggedCommit};
use protocol::{Lease, Sequence, WriterId};
use rpc::{Connection, Identity};
use runtime::sleep;
use sim_runtime::Image;
use tallyfs_sim::{Cluster, Node, Stop, Story};

use crate::hidden_losses::story::*;
use crate::hidden_losses::zeroed_logs::{ALL, expect_no_hidden_loss, zero_log};

/// A lease whose three servers are down.
struct Outage {
    lease: Lease,
    servers: [Rc<Node>; 3],
    /// From when the lease had only "ab".
    old: [Vec<Image>; 3],
    real: [Vec<Image>; 3],
}

impl Outage {
    /// Has "ab" acknowledged, and then `unreported`, which no coordinator hears of. The power fails as that writer sends "!".
    async fn begin(cluster: &Cluster, client: &Client, unreported: &str) -> Self {
        let (lease, servers) = append(cluster, client, "ab").await;
        let old = servers.each_ref().map(|server| server.images());
        stop_reports(cluster, &servers[0]);
        let appender = client.appender(PATH).await.unwrap();
        let record = |letter| vec![letter; FRAME_BYTES - HEADER_BYTES].into();
        for letter in unreported.bytes() {
            cluster.append(&appender, record(letter)).await.unwrap().await.unwrap();
        }
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        drop(cluster.append(&appender, record(b'!')).await.unwrap());
        sleep(2 * SECOND).await;
        let real = servers.each_ref().map(|server| server.images());
        Self { lease, servers, old, real }
    }

    /// Likewise, but the writer has finished. Returns the report that it would have made.
    async fn begin_unreported(cluster: &Cluster, client: &Client) -> (Self, CannotReach) {
        let (lease, servers) = append(cluster, client, "ab").await;
        let old = servers.each_ref().map(|server| server.images());
        stop_reports(cluster, &servers[0]);
        append(cluster, client, &ALPHABET[2..]).await;
        let report = CannotReach { lease: lease.id, commit: Some(tagged_commit(&lease).await) };
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        let real = servers.each_ref().map(|server| server.images());
        (Self { lease, servers, old, real }, report)
    }

    async fn end(&self, cluster: &Cluster) {
        self.servers.iter().for_each(|server| server.restart());
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
    }

    fn leave_one_old_image(&self) {
        self.servers[0].restore(&self.old[0]);
        self.servers[1..].iter().for_each(|server| server.disks[0].1.wipe());
    }

    fn return_real_disk(&self, slot: usize) {
        while_down(&self.servers[slot..=slot], || self.servers[slot].restore(&self.real[slot]));
    }
}

#[test]
fn a_writer_keeps_a_lease_from_being_sealed_at_an_old_image_beside_two_empty_disks() {
    for (unreported, slot) in [("c", 1), (&ALPHABET[2..], 2), (&ALPHABET[2..], 0)] {
        usual().tell_twins(async move |cluster, client| {
            let outage = Outage::begin(cluster, &client, unreported).await;
            outage.leave_one_old_image();
            outage.end(cluster).await;
            expect_no_hidden_loss(&client).await;
            outage.return_real_disk(slot);
            expect_a_healthy_file(&client, &format!("ab{unreported}!")).await;
        });
    }
}

#[test]
fn a_writer_keeps_a_lease_from_being_sealed_at_two_old_images_beside_a_zeroed_log() {
    usual().tell(async |cluster, client| {
        let outage @ Outage { lease, servers, old, .. } = &Outage::begin(cluster, &client, "cd").await;
        (0..2).for_each(|slot| servers[slot].restore(&old[slot]));
        zero_log(&servers[2], lease.id.handle(lease.first), 2, ALL);
        outage.end(cluster).await;
        expect_no_hidden_loss(&client).await;
        outage.return_real_disk(1);
        expect_a_healthy_file(&client, "abcd!").await;
    });
}

#[test]
fn a_writers_commit_mark_outlasts_the_writer_and_the_leader() {
    usual().tell_twins(async |cluster, client| {
        let outage = Outage::begin(cluster, &client, "cd").await;
        // The lease is skipped meanwhile, and the writer stops reporting it.
        sleep(30 * SECOND).await;
        while_down(&cluster.coordinators, || outage.leave_one_old_image());
        outage.end(cluster).await;
        expect_no_hidden_loss(&client).await;
    });
}

#[test]
fn an_operator_can_give_up_on_a_frame_that_only_a_writer_knew_to_be_acknowledged() {
    usual().tell(async |cluster, client| {
        let outage @ Outage { lease, servers, .. } = &Outage::begin(cluster, &client, "c").await;
        servers.iter().for_each(|server| rot(server, lease.id.handle(lease.first), 2));
        outage.end(cluster).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        assert!(frame.is_committed);
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        expect_what_is_left(&client, "ab!").await;
    });
}

/// The marks are shown while the lease is open, and again while it is being failed over.
#[test]
fn a_forged_or_replayed_commit_mark_holds_up_no_seal() {
    usual().tell(async |cluster, client| {
        let appender = client.appender("/queues/other").await.unwrap();
        for _ in 0..3 {
            appender.append(vec![0; FRAME_BYTES - HEADER_BYTES]).await.unwrap().await.unwrap();
        }
        let of_another_lease = tagged_commit(&cluster.lease(appender.file()).unwrap()).await;
        let (lease, servers) = append(cluster, &client, "a").await;
        let stale = tagged_commit(&lease).await;
        append(cluster, &client, "b").await;
        let newest = tagged_commit(&lease).await;
        assert!(stale.mark < newest.mark && newest.mark < of_another_lease.mark);
        let raised = TaggedCommit { mark: newest.mark + 1, ..newest };
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        for _ in 0..2 {
            for commit in [of_another_lease, raised, newest, stale] {
                client.call(&CannotReach { lease: lease.id, commit: Some(commit) }).await.unwrap();
            }
            sleep(30 * SECOND).await;
        }
        servers.iter().for_each(|server| server.restart());
        expect_a_healthy_file(&client, "ab").await;
    });
}

/// Asks a primary for its commit mark, as any writer may.
async fn tagged_commit(lease: &Lease) -> TaggedCommit {
    let request =
        Append { lease: lease.id, writer: WriterId(1), oldest_outstanding: Sequence(0), fence: None.into() };
    let primary = Connection::open(lease.primary().addr.clone(), Identity::client());
    let reply = primary.call(&request, SECOND).await.unwrap();
    TaggedCommit { mark: reply.commit, tag: reply.commit_tag }
}

#[test]
fn a_writers_commit_mark_holds_up_no_seal_that_has_every_record() {
    usual().tell_twins(async |cluster, client| {
        let outage = Outage::begin(cluster, &client, &ALPHABET[2..]).await;
        outage.servers[..2].iter().for_each(|server| server.disks[0].1.wipe());
        outage.end(cluster).await;
        expect_a_healthy_file(&client, &format!("{ALPHABET}!")).await;
    });
}

/// Whether a mark that comes this long after the servers are back keeps the lease from being sealed short.
fn is_in_time(story: &Story, delay: Duration) -> bool {
    let (outcome, was_in_time) = mpsc::channel();
    story.clone().tell(async move |cluster, client| {
        let (outage, report) = Outage::begin_unreported(cluster, &client).await;
        outage.leave_one_old_image();
        outage.servers.iter().for_each(|server| server.restart());
        sleep(delay).await;
        client.call(&report).await.unwrap();
        sleep(60 * SECOND).await;
        let is_held = cluster.leaders_catalog().lease(report.lease).is_some();
        let (letters, error) = read(&client).await;
        assert!(letters == "ab" && error.is_some(), "a reader gets {letters}, and {error:?}");
        assert!(read_with(&client, crate::numbered_reads::numbered()).await.1.is_some());
        if is_held {
            expect_no_hidden_loss(&client).await;
        } else {
            while_down(&cluster.coordinators, || {});
            let alarms = client.call(&Status).await.unwrap().alarms;
            assert!(alarms.iter().any(|alarm| alarm.contains("lacks acknowledged records")), "{alarms:?}");
        }
        outage.return_real_disk(1);
        append(cluster, &client, "!").await;
        match is_held {
            true => expect_a_healthy_file(&client, &format!("{ALPHABET}!")).await,
            false => {
                super::final_seals::expect_late_records(cluster, &client, "ab!", &ALPHABET[2..], true).await
            }
        }
        outcome.send(is_held).unwrap();
    });
    was_in_time.recv().unwrap()
}

/// The search closes in on the moment at which the seal is proposed.
#[test]
fn a_commit_mark_that_races_the_seal_binds_it_or_stops_readers() {
    for (story, mut late) in usual().twins().into_iter().zip([8 * SECOND, 20 * SECOND]) {
        let mut early = Duration::ZERO;
        assert!(is_in_time(&story, early) && !is_in_time(&story, late));
        while late - early > Duration::from_millis(1) {
            let middle = (early + late) / 2;
            (early, late) = if is_in_time(&story, middle) { (middle, late) } else { (early, middle) };
        }
    }
}

#[test]
fn a_trim_gets_rid_of_a_lease_that_only_a_writers_commit_mark_holds_up() {
    usual().tell_twins(async |cluster, client| {
        let (outage, report) = Outage::begin_unreported(cluster, &client).await;
        client.call(&report).await.unwrap();
        outage.leave_one_old_image();
        outage.end(cluster).await;
        append(cluster, &client, "!").await;
        expect_no_hidden_loss(&client).await;
        let keep = Keep::From(cluster.chunk_size().start_of(outage.lease.limit));
        client.change(&Trim { path: PATH.parse().unwrap(), file: report.lease.file, keep }).await.unwrap();
        client.call(&report).await.unwrap();
        expect_a_healthy_file(&client, "!").await;
    });
}

/// A file in the trash can be brought back, so its lease is still awaited.
#[test]
fn the_alarm_of_a_removed_files_lease_lasts_until_the_file_is_purged() {
    for are_servers_back in [true, false] {
        usual().tell_twins(async move |cluster, client| {
            let (outage, report) = Outage::begin_unreported(cluster, &client).await;
            client.call(&report).await.unwrap();
            outage.leave_one_old_image();
            if are_servers_back {
                outage.end(cluster).await;
            }
            let is_named_later = async || {
                sleep(60 * SECOND).await;
                client.call(&Status).await.unwrap().alarms.iter().any(|alarm| alarm.contains(PATH))
            };
            client.remove(PATH, false).await.unwrap();
            assert!(is_named_later().await);
            client.empty_trash("/", &client.list_trash("/").await.unwrap()).await.unwrap();
            assert!(!is_named_later().await);
            if !are_servers_back {
                outage.end(cluster).await;
            }
            assert_eq!(client.call(&Status).await.unwrap().alarms, Vec::<String>::new());
        });
    }
}
