//! Traps: scripted orders of events that a mutant in `mutants.toml` wouldn't survive. Unlike a seed's, they don't drift
//! as the code changes.
//!
//! A story only sets the trap. What happens then is for the promises' own checkers to judge.

mod bad_sectors;
mod closed;
mod crowds;
mod recoveries;
mod seals;
mod stays;
mod wide;

use std::time::Duration;

use protocol::frame::{Header, Kind};
use protocol::messages::data::{Append, Tail};
use protocol::messages::housekeeping::GetRepairInfo;
use protocol::messages::layout::{AwaitLease, LeaseOffer, Locate};
use protocol::{ChunkIndex, Lease, Offset, Request, Sequence, Version, WriterId};
use rpc::{Connection, Identity, Pending};
use runtime::sleep;
use sim_runtime::DiskLatency;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);

/// Tells a story several times over, on a cluster with one empty file.
fn set_trap(story: impl AsyncFn(&Cluster) + Copy + 'static) {
    set_trap_on(Settings::plain(1 << 20), story);
}

fn set_trap_on(mut settings: Settings, story: impl AsyncFn(&Cluster) + Copy + 'static) {
    // A leader that loses its quorum soon resigns, but nothing may rest on that.
    settings.coordinator.consensus.check_quorum_timeout = 100 * SECOND;
    // A story that damages a replica means it to be lost, and not to be copied from memory.
    settings.chunkserver.store.cache_bytes = 0;
    for seed in 0..5 {
        let settings = settings.clone();
        Story::on(settings).seed(seed).run(async move |cluster| {
            sleep(2 * SECOND).await;
            story(&cluster).await;
            cluster.expect_no_alarm();
            cluster.world.network().heal();
            cluster.run_liveness_phase().await;
        });
    }
}

async fn lease_after(cluster: &Cluster, past: Version) -> Lease {
    loop {
        let mut offers =
            cluster.client().call(&AwaitLease { file: cluster.files()[0].id, past }).await.unwrap();
        if let Some(LeaseOffer { lease, .. }) = offers.pop() {
            return lease;
        }
    }
}

async fn append(cluster: &Cluster) {
    let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
    cluster.append(&appender, "new".into()).await.unwrap().await.unwrap();
}

/// Sends a request to a node. The wiretap checks the answer, if there is one.
async fn ask(node: &Node, request: &impl Request) {
    let _ = Connection::open(node.addr.clone(), Identity::client()).call(request, 5 * SECOND).await;
}

fn end_of_file(lease: &Lease) -> Tail {
    Tail { lease: lease.id, from: Offset(0), max_bytes: 0, wait: false }
}

/// Sends the primary a record that is never resent, and gives it time to reach the replicas that it can.
async fn append_by_hand(cluster: &Cluster, lease: &Lease) -> Pending<Append> {
    cluster.note_append(lease.id.file, WriterId(1), Sequence(0), "late".into());
    let writer = Connection::open(lease.primary().addr.clone(), Identity::client());
    let append =
        Append { lease: lease.id, writer: WriterId(1), oldest_outstanding: Sequence(0), fence: None.into() };
    let frame = [&Header::record(WriterId(1), Sequence(0), b"late").encode()[..], b"late"].concat();
    let appended = writer.send(&append, &[frame.into()]);
    sleep(SECOND / 10).await;
    appended
}

/// Keeps every server from calling another, so that no chunk can be copied.
fn stop_copies(cluster: &Cluster) {
    for caller in &cluster.servers {
        for callee in &cluster.servers {
            cluster.world.network().raise_firewall(&caller.machine, &callee.machine);
        }
    }
}

/// Keeps these replicas from the coordinators, and returns once their lease has been replaced.
async fn depose_unnoticed(cluster: &Cluster, old: &Lease, replicas: &[&Node]) {
    cut_off_from_coordinators(cluster, replicas);
    lease_after(cluster, old.id.version).await;
}

/// Blocks every call between these replicas and the coordinators.
fn cut_off_from_coordinators(cluster: &Cluster, replicas: &[&Node]) {
    for (replica, coordinator) in pairs(cluster, replicas) {
        cluster.world.network().raise_firewall(&replica.machine, &coordinator.machine);
        cluster.world.network().raise_firewall(&coordinator.machine, &replica.machine);
    }
}

fn pairs<'a>(cluster: &'a Cluster, replicas: &'a [&Node]) -> impl Iterator<Item = (&'a Node, &'a Node)> {
    replicas
        .iter()
        .flat_map(|replica| cluster.coordinators.iter().map(move |coordinator| (*replica, &**coordinator)))
}

#[test]
fn a_restarted_secondary_does_not_confirm_a_deposed_primary() {
    set_trap(async |cluster| {
        // One secondary is fenced. The other two replicas hear nothing, and the lease has seconds left to run.
        let old = lease_after(cluster, Version(0)).await;
        let [primary, fenced, unaware] = cluster.replicas(&old);
        depose_unnoticed(cluster, &old, &[&primary, &unaware]).await;

        // It restarts, and so forgets the fence. The file grows under its next lease.
        fenced.stop(Stop::Crash);
        fenced.restart();
        append(cluster).await;
        sleep(SECOND).await;
        ask(&primary, &end_of_file(&old)).await;
    });
}

#[test]
fn three_replicas_that_are_cut_off_together_stop_answering_when_their_lease_runs_out() {
    set_trap(async |cluster| {
        // Nobody can be fenced, so the file goes on past the lease, while its replicas still answer each other.
        let old = lease_after(cluster, Version(0)).await;
        let [primary, near, far] = cluster.replicas(&old);
        depose_unnoticed(cluster, &old, &[&primary, &near, &far]).await;
        append(cluster).await;
        ask(&primary, &end_of_file(&old)).await;
    });
}

#[test]
fn an_old_image_does_not_give_a_deposed_leader_its_quorum_back() {
    set_trap(async |cluster| {
        // The leader is cut off. The other two elect another, and the file gets its first record.
        let (deposed, network) = (cluster.leader().clone(), cluster.world.network());
        let rolled_back = cluster.coordinators.iter().find(|member| member.addr != deposed.addr).unwrap();
        let images = rolled_back.images();
        let others = cluster.nodes().filter(|node| node.addr != deposed.addr);
        network.partition(
            std::slice::from_ref(&deposed.machine),
            &others.map(|it| it.machine.clone()).collect::<Vec<_>>(),
        );
        while cluster.leader().addr == deposed.addr {
            sleep(SECOND / 10).await;
        }
        append(cluster).await;

        // One of them goes back to before all that, and can reach only the old leader.
        rolled_back.stop(Stop::PowerCut);
        rolled_back.restore(&images);
        for current in
            cluster.coordinators.iter().filter(|it| ![&deposed.addr, &rolled_back.addr].contains(&&it.addr))
        {
            network.partition(
                std::slice::from_ref(&rolled_back.machine),
                std::slice::from_ref(&current.machine),
            );
        }
        network.heal_link(&deposed.machine, &rolled_back.machine);
        network.heal_link(&rolled_back.machine, &deposed.machine);
        rolled_back.restart();
        sleep(10 * SECOND).await;
        ask(&deposed, &Locate { file: cluster.files()[0].id, from: ChunkIndex(0), limit: 1 }).await;
    });
}

#[test]
fn a_batch_that_arrives_after_a_second_seal_is_not_acknowledged() {
    // A primary that closed its silent connection would give the batch up, and nothing would be left for a fence to stop.
    let mut settings = Settings::plain(1 << 20);
    settings.chunkserver.connection_timeout = 60 * SECOND;
    set_trap_on(settings, async |cluster| {
        let old = lease_after(cluster, Version(0)).await;
        // A record is synced on two replicas, and held up on its way to the third.
        let ([primary, reporting, late], network) = (cluster.replicas(&old), cluster.world.network());
        network.cut(&primary.machine, &late.machine);
        let appended = append_by_hand(cluster, &old).await;

        // One replica's report seals the lease with that record. Before it can pass it on, both copies are lost.
        reporting.disks[0]
            .1
            .set_latency(DiskLatency { sync: 9 * SECOND..=9 * SECOND, ..DiskLatency::default() });
        depose_unnoticed(cluster, &old, &[&primary, &late]).await;
        cluster.rot(&primary, old.id.handle(old.first), |_| 0);
        reporting.disks[0].1.set_latency(DiskLatency::default());
        cluster.wipe(&reporting);

        // The first fences never arrive: those still waiting for a connection go when the attempt is given up.
        sleep(6 * SECOND).await;

        // The coordinator reaches the other two, and seals the chunk again, with a void in place of the record.
        for (replica, coordinator) in pairs(cluster, &[&primary, &late]) {
            network.reset_connections(&coordinator.machine, 1);
            network.lower_firewall(&coordinator.machine, &replica.machine);
        }
        while !cluster.world.coverage().contains_key("a chunk is sealed again") {
            // The rotten frame might have been acknowledged, for all that the disks show.
            for frame in cluster.operator_client().call(&GetRepairInfo).await.unwrap().unreadable_frames {
                let _ = cluster.give_up(&cluster.operator_client(), &frame).await;
            }
            sleep(SECOND / 100).await;
        }

        // Only now does the batch arrive.
        sleep(SECOND / 10).await;
        network.heal_link(&primary.machine, &late.machine);
        drop(appended.await);
    });
}

/// Sends frames of one writer, which takes no notice of any acknowledgement.
fn send_frames(writer: &Connection, lease: &Lease, frames: &[(u64, Kind)]) -> impl Future + use<> {
    let encode = |&(sequence, kind): &(u64, Kind)| {
        let header = Header { kind, ..Header::record(WriterId(1), Sequence(sequence), b"late") };
        [&header.encode()[..], b"late"].concat()
    };
    let append =
        Append { lease: lease.id, writer: WriterId(1), oldest_outstanding: Sequence(0), fence: None.into() };
    writer.send(&append, &[frames.iter().flat_map(encode).collect::<Vec<_>>().into()])
}

/// Leaves these frames of one writer on the primary alone, unacknowledged, and stops all three replicas.
async fn strand_frames(cluster: &Cluster, lease: &Lease, frames: &[(u64, Kind)]) {
    let replicas = cluster.replicas(lease);
    replicas[1..].iter().for_each(|it| cluster.world.network().cut(&replicas[0].machine, &it.machine));
    let writer = Connection::open(lease.primary().addr.clone(), Identity::client());
    let _appended = send_frames(&writer, lease, frames);
    sleep(SECOND / 10).await;
    replicas.iter().for_each(|it| it.stop(Stop::PowerCut));
    cluster.world.network().heal();
}

/// Only below level 3 does a primary store a resend long after its lease was granted.
fn taking_late_resends() -> Settings {
    let mut settings = Settings::plain(1 << 20);
    settings.cluster.level = protocol::level::Level(2).into();
    settings
}

/// The checkers must accept the reader's error, though the wiretap has seen no acknowledgement of the resend.
#[test]
fn a_resend_that_was_never_acknowledged_is_late_after_a_void() {
    set_trap_on(taking_late_resends(), async |cluster| {
        let (old, client) = (lease_after(cluster, Version(0)).await, cluster.operator_client());
        (0..2).for_each(|nth| cluster.note_append(old.id.file, WriterId(1), Sequence(nth), "late".into()));
        strand_frames(cluster, &old, &[(0, Kind::Record), (1, Kind::Record)]).await;
        cluster.rot(&cluster.replicas(&old)[0], old.id.handle(old.first), |_| protocol::frame::HEADER_BYTES);
        cluster.replicas(&old).iter().for_each(|it| it.restart());
        sleep(20 * SECOND).await;
        let frames = client.call(&GetRepairInfo).await.unwrap().unreadable_frames;
        cluster.give_up(&client, &frames[0]).await.unwrap();
        sleep(20 * SECOND).await;

        let new = lease_after(cluster, old.id.version).await;
        strand_frames(cluster, &new, &[(0, Kind::Resent { look_back_to: frames[0].offset })]).await;
        cluster.replicas(&new).iter().for_each(|it| it.restart());
        sleep(20 * SECOND).await;
        let mut reader = client.reader(&cluster.files()[0].path, Default::default()).await.unwrap();
        let Err(client::Error::Lost { to, .. }) = reader.next().await else { panic!("it passed the void") };
        let from = crate::hidden_losses::story::checked_seek(&client, &cluster.files()[0].path, to).await;
        let options = client::ReadOptions { from, ..Default::default() };
        let mut reader = client.reader(&cluster.files()[0].path, options).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().sequence, Sequence(1));
        assert!(matches!(reader.next().await, Err(client::Error::OutOfOrder { .. })));
    });
}

/// The same where the wiretap has seen an acknowledgement of the first copy, which the writer never got.
#[test]
fn a_resend_that_was_never_acknowledged_is_late_after_a_trim_of_its_acknowledged_copy() {
    set_trap_on(taking_late_resends(), async |cluster| {
        let (old, client) = (lease_after(cluster, Version(0)).await, cluster.operator_client());
        let file = &cluster.files()[0];
        (0..2).for_each(|nth| cluster.note_append(file.id, WriterId(1), Sequence(nth), "late".into()));
        let writer = Connection::open(old.primary().addr.clone(), Identity::client());
        send_frames(&writer, &old, &[(0, Kind::Record)]).await;
        let filler = cluster.client().appender(&file.path).await.unwrap();
        for nth in 0..4 {
            cluster.append(&filler, vec![nth; 256 << 10].into()).await.unwrap().await.unwrap();
        }
        send_frames(&writer, &old, &[(1, Kind::Record)]).await;
        cluster.replicas(&old)[0].stop(Stop::PowerCut);
        cluster.replicas(&old)[0].restart();
        sleep(20 * SECOND).await;
        let [first_sent, start] = [old.first, old.first + 1].map(|it| cluster.chunk_size().start_of(it));
        cluster.release(file, start);
        assert_eq!(client.trim(&file.path, &client::Stop::Seek(start)).await, Ok(start));

        let new = lease_after(cluster, old.id.version).await;
        strand_frames(cluster, &new, &[(0, Kind::Resent { look_back_to: first_sent })]).await;
        cluster.replicas(&new).iter().for_each(|it| it.restart());
        sleep(20 * SECOND).await;
        let mut reader = client.reader(&file.path, Default::default()).await.unwrap();
        for sequence in [3, 1] {
            assert_eq!(reader.next().await.unwrap().unwrap().sequence, Sequence(sequence));
        }
        assert!(matches!(reader.next().await, Err(client::Error::OutOfOrder { .. })));
    });
}

/// The checkers must accept that readers pass its number before the trim, and deliver it afterwards.
#[test]
fn a_resend_that_no_secondary_answered_for_takes_over_from_its_trimmed_first_copy() {
    Story::on(taking_late_resends()).after(2 * SECOND).as_operator().tell(async |cluster, _| {
        let old = lease_after(cluster, Version(0)).await;
        let file = &cluster.files()[0];
        let _appended = append_by_hand(cluster, &old).await;
        cluster.replicas(&old)[0].stop(Stop::PowerCut);
        cluster.replicas(&old)[0].restart();
        sleep(20 * SECOND).await;
        let new = lease_after(cluster, old.id.version).await;
        strand_frames(cluster, &new, &[(0, Kind::Resent { look_back_to: Offset(0) })]).await;
        cluster.replicas(&new).iter().for_each(|it| it.restart());
        cluster.run_liveness_phase().await;

        let start = cluster.chunk_size().start_of(new.first);
        assert_eq!(cluster.force_trim(file, start).await, start);
        cluster.run_liveness_phase().await;
    });
}
