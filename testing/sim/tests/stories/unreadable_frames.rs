//! A frame that can't be read is silence for as long as that lasts, and only an operator gives up on it (S10).

use std::rc::Rc;
use std::time::Duration;

use client::{Bucket, Client, ReadOptions};
use protocol::messages::admin::Status;
use protocol::messages::batches::{BatchId, Claim, ClaimBatch, FinishBatch, FirstRecord};
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp, UnreadableFrame};
use protocol::{Fingerprint, Lease, Offset, Sequence, WriterId};
use runtime::sleep;
use sim_runtime::Volume;
use tallyfs_sim::{Cluster, Node, Settings, Stop, StoredReplica, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
const ERROR_DURATION: Duration = Duration::from_secs(11 * 60);
const FRAME_BYTES: usize = 64 << 10;
const ACKNOWLEDGED: &str = "abcdef";

/// Appends [`ACKNOWLEDGED`], tells the story, and expects a healthy cluster in which a reader gets `expected`.
///
/// It is told once with the last frames in the log, and once with them drained into their replicas' files.
fn tell(
    expected: &'static str,
    story: impl AsyncFn(&Rc<Cluster>, &Lease, &[Rc<Node>; 3]) + Copy + Send + 'static,
) {
    tell_with(false, expected, story);
    tell_with(true, expected, story);
}

fn tell_with(
    is_drained: bool,
    expected: &'static str,
    story: impl AsyncFn(&Rc<Cluster>, &Lease, &[Rc<Node>; 3]) + Copy + Send + 'static,
) {
    let mut settings = Settings::plain(1 << 20);
    // A server that stayed up would otherwise have its frames copied from memory.
    settings.chunkserver.store.cache_bytes = 0;
    if is_drained {
        settings.chunkserver.store.drain_delay = Duration::ZERO;
        settings.chunkserver.store.segment_bytes = FRAME_BYTES as u64;
    }
    let body = async move |cluster: Rc<Cluster>| {
        let client = cluster.client();
        append(&cluster, &client, "ab").await;
        sleep(4 * SECOND).await;
        // No heartbeat reports these last appends, though their drain may wait a second for its segment to close.
        let links =
            || cluster.servers.iter().flat_map(|it| cluster.coordinators.iter().map(move |to| (it, to)));
        links().for_each(|(from, to)| cluster.world.network().raise_firewall(&from.machine, &to.machine));
        append(&cluster, &client, "cdef").await;
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let is_in_a_file = |server: &Rc<Node>| {
            let places = replica(server, &lease).places(4 * FRAME_BYTES);
            places.iter().any(|(path, _)| store::replica_at(path).is_some())
        };
        while is_drained && !cluster.replicas(&lease).iter().all(is_in_a_file) {
            sleep(SECOND / 1000).await;
        }
        // A heartbeat that the firewall held up would otherwise be sent again, and report them after all.
        cluster.coordinators.iter().for_each(|it| cluster.world.network().reset_connections(&it.machine, 1));
        links().for_each(|(from, to)| cluster.world.network().lower_firewall(&from.machine, &to.machine));
        // These stories damage the disks by hand, which the loss budget of `saved_on_three` doesn't know of.
        cluster.release(&cluster.files()[0], Offset(u64::MAX));
        story(&cluster, &lease, &cluster.replicas(&lease)).await;
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await, expected);
        assert_eq!(client.call(&Status).await.unwrap().alarms, [""; 0]);
    };
    Story::on(settings).twins().into_iter().for_each(|twin| twin.run(body));
}

async fn append(cluster: &Cluster, client: &Client, letters: &str) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        let record = vec![letter; FRAME_BYTES - protocol::frame::HEADER_BYTES];
        cluster.append(&appender, record.into()).await.unwrap().await.unwrap();
    }
}

/// The letters that a reader gets, with a dash for each loss that it is told of.
async fn read(client: &Client) -> String {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    let mut letters = String::new();
    loop {
        match reader.next().await {
            Ok(Some(record)) => letters.push(record.data[0].into()),
            Ok(None) => return letters,
            Err(client::Error::Lost { to, .. }) => {
                letters.push('-');
                let options = ReadOptions { from: client::Start::Offset(to), ..ReadOptions::default() };
                reader = client.reader(PATH, options).await.unwrap();
            }
            Err(error) => panic!("{error:?}"),
        }
    }
}

/// The frames that the seal is waiting for, once the leader has had time to ask the disks.
async fn awaited_frames(client: &Client) -> Vec<UnreadableFrame> {
    sleep(20 * SECOND).await;
    client.call(&GetRepairInfo).await.unwrap().unreadable_frames
}

async fn give_up(client: &Client, frame: &UnreadableFrame) -> Result<(), client::Error> {
    client.change(&frame.give_up()).await
}

/// What hadn't been drained is in the segments that are kept with the replica's file.
fn is_whole_in_quarantine(server: &Node) -> bool {
    let mut kept = disk(server).files();
    kept.retain(|(path, _)| path.starts_with(server.disks[0].0.join(store::QUARANTINE)));
    ACKNOWLEDGED.bytes().all(|letter| {
        let has_it = |bytes: &[u8]| bytes.chunks(512).any(|sector| sector == [letter; 512]);
        kept.iter().any(|(path, _)| disk(server).with_durable(path, has_it) == Some(true))
    })
}

fn disk(server: &Node) -> &Volume {
    &server.disks[0].1
}

fn replica<'a>(server: &'a Node, lease: &Lease) -> StoredReplica<'a> {
    server.stored_replica(lease.id.handle(lease.first)).unwrap()
}

/// Both faults are in the record "c".
fn make_unreadable(server: &Node, lease: &Lease) {
    replica(server, lease).make_bad_sector(2 * FRAME_BYTES + 600);
}

fn rot(server: &Node, lease: &Lease) {
    replica(server, lease).rot(2 * FRAME_BYTES + 600);
}

async fn let_errors_pass(servers: &[Rc<Node>], after: Duration) {
    sleep(after).await;
    servers.iter().for_each(|server| disk(server).clear_bad_sectors());
}

fn while_down(servers: &[Rc<Node>], damage: impl FnOnce()) {
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    damage();
    servers.iter().for_each(|server| server.restart());
}

#[test]
fn a_record_survives_an_error_and_two_servers_that_are_off() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        replicas[1..].iter().for_each(|replica| replica.stop(Stop::PowerCut));
        while_down(&replicas[..1], || make_unreadable(&replicas[0], lease));
        sleep(ERROR_DURATION).await;
        replicas[1..].iter().for_each(|replica| replica.restart());
    });
}

#[test]
fn a_record_survives_two_losses_and_a_whole_disk_that_fails_for_a_while() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        while_down(replicas, || {
            make_unreadable(&replicas[0], lease);
            replicas[1..].iter().for_each(|replica| rot(replica, lease));
        });
        sleep(5 * SECOND).await;
        disk(&replicas[0]).fail_reads(u64::MAX);
        sleep(ERROR_DURATION).await;
        disk(&replicas[0]).clear_bad_sectors();
        disk(&replicas[0]).fail_reads(0);
    });
}

#[test]
fn a_record_survives_three_errors_in_one_frame() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        while_down(replicas, || replicas.iter().for_each(|replica| make_unreadable(replica, lease)));
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn a_record_survives_two_losses_and_an_error_that_passes() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        while_down(replicas, || {
            make_unreadable(&replicas[0], lease);
            rot(&replicas[1], lease);
            disk(&replicas[2]).wipe();
        });
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn a_record_survives_one_loss_and_two_errors_that_pass() {
    tell("abcdefg", async |cluster, lease, replicas| {
        while_down(replicas, || {
            replicas[..2].iter().for_each(|replica| make_unreadable(replica, lease));
            rot(&replicas[2], lease);
        });
        let (client, offset) = (cluster.client(), 2 * FRAME_BYTES);
        let frames = awaited_frames(&client).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!(frames.len(), 2);
        for (UnreadableFrame { disk, handle, .. }, server) in frames.iter().zip(replicas) {
            let place =
                format!("disk {disk} of {} can't read the frame at offset {offset} of {PATH}", server.addr);
            let command = format!("`tallyfs repair give-up {handle} --disk {disk}`");
            assert!(alarms.iter().any(|it| it.starts_with(&place) && it.contains(&command)), "{alarms:?}");
        }
        append(cluster, &client, "g").await;
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn the_last_record_survives_if_a_secondary_never_stopped() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        let in_the_last_record = 5 * FRAME_BYTES + 600;
        replica(&replicas[2], lease).make_bad_sector(in_the_last_record);
        while_down(&replicas[..2], || {
            replica(&replicas[0], lease).make_bad_sector(in_the_last_record);
            replica(&replicas[1], lease).rot(in_the_last_record);
        });
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn a_frame_below_a_reported_commit_mark_is_not_given_up_on() {
    tell(ACKNOWLEDGED, async |cluster, lease, replicas| {
        sleep(3 * SECOND).await;
        while_down(replicas, || {
            replicas[..2].iter().for_each(|replica| make_unreadable(replica, lease));
            rot(&replicas[2], lease);
        });
        let frames = awaited_frames(&cluster.client()).await;
        let refusal = give_up(&cluster.client(), &frames[0]).await.unwrap_err();
        assert!(refusal.to_string().contains("was acknowledged"), "{refusal}");
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn the_only_live_replica_may_be_unreadable_for_a_while() {
    tell(ACKNOWLEDGED, async |_, lease, replicas| {
        sleep(3 * SECOND).await;
        make_unreadable(&replicas[2], lease);
        while_down(&replicas[..2], || replicas[..2].iter().for_each(|replica| disk(replica).wipe()));
        let_errors_pass(replicas, ERROR_DURATION).await;
    });
}

#[test]
fn the_last_holder_of_a_finished_chunk_may_be_unreadable_for_a_while() {
    tell(ACKNOWLEDGED, async |cluster, lease, _| {
        sleep(90 * SECOND).await;
        // Rebalancing may have moved the chunk since it was finished.
        let holds = |server: &&Rc<Node>| {
            server.with_replica(lease.id.handle(lease.first), lease.id.version, |_| ()).is_some()
        };
        let holders: Vec<_> = cluster.servers.iter().filter(holds).cloned().collect();
        assert_eq!(holders.len(), 3);
        while_down(&holders, || {
            make_unreadable(&holders[2], lease);
            holders[..2].iter().for_each(|holder| disk(holder).wipe());
        });
        let_errors_pass(&holders, 2 * ERROR_DURATION).await;
    });
}

#[test]
fn a_replica_that_is_given_up_on_is_kept_whole_and_its_readable_frames_still_count() {
    tell("abcd-f", async |cluster, lease, replicas| {
        while_down(replicas, || {
            replica(&replicas[0], lease).make_bad_sector(4 * FRAME_BYTES + 600);
            replicas[1..].iter().for_each(|replica| disk(replica).wipe());
        });
        let client = cluster.client();
        let [frame] = awaited_frames(&client).await.try_into().unwrap();
        // It has no offsets, so only the file's count of losses can put it in doubt.
        let batch = |name| BatchId { file: lease.id.file, digest: Fingerprint::of(&[name]) };
        let first =
            |writer| FirstRecord { writer: WriterId(writer), sequence: Sequence(0), is_packed: false.into() };
        let is_stored = async |name, writer| {
            let claim = ClaimBatch {
                alias: None.into(),
                epoch: None.into(),
                batch: batch(name),
                bucket: Bucket::of(b""),
                proposed: first(writer),
                producer: None.into(),
            };
            matches!(client.call(&claim).await.unwrap(), Claim::Stored { .. })
        };
        let finish = |name, writer| FinishBatch {
            batch: batch(name),
            first: first(writer),
            placement: Some(Vec::new()),
        };
        assert!(!is_stored(0, 1).await && client.call(&finish(0, 1)).await.unwrap() && is_stored(0, 2).await);
        give_up(&client, &frame).await.unwrap();
        assert_eq!(awaited_frames(&client).await, []);
        assert!(!is_stored(0, 3).await);
        assert!(!is_stored(1, 3).await && client.call(&finish(1, 3)).await.unwrap());
        assert!(give_up(&client, &frame).await.is_err());
        assert!(is_stored(1, 4).await, "a refusal counted as a loss");
        // No sweep of the quarantine takes it.
        replicas[0].machine.step_wall_time(365 * 24 * 3600);
        while_down(&replicas[..1], || {});
        sleep(ERROR_DURATION).await;
        assert!(is_whole_in_quarantine(&replicas[0]));
    });
}

#[test]
fn a_crash_while_a_replica_is_given_up_on_loses_none_of_its_readable_frames() {
    for stop in [Stop::Crash, Stop::PowerCut] {
        tell("abcd-f", async move |cluster, lease, replicas| {
            let (server, client) = (&replicas[0], cluster.client());
            while_down(replicas, || {
                replica(server, lease).make_bad_sector(4 * FRAME_BYTES + 600);
                replicas[1..].iter().for_each(|replica| disk(replica).wipe());
            });
            let [frame] = awaited_frames(&client).await.try_into().unwrap();
            let crashing = async {
                while !is_whole_in_quarantine(server) {
                    sleep(Duration::from_micros(2)).await;
                }
                server.stop(stop);
                server.restart();
            };
            let _ = futures::join!(give_up(&client, &frame), crashing);
            for frame in awaited_frames(&client).await {
                let _ = give_up(&client, &frame).await;
            }
        });
    }
}

#[test]
fn giving_up_on_one_replica_leaves_the_seal_waiting_for_another() {
    tell(ACKNOWLEDGED, async |cluster, lease, replicas| {
        while_down(replicas, || {
            replicas[..2].iter().for_each(|replica| make_unreadable(replica, lease));
            rot(&replicas[2], lease);
        });
        let client = cluster.client();
        let frames = awaited_frames(&client).await;
        give_up(&client, &frames[0]).await.unwrap();
        assert_eq!(awaited_frames(&client).await, frames[1..]);
        let_errors_pass(replicas, SECOND).await;
    });
}

#[test]
fn giving_up_on_a_frame_that_has_become_readable_loses_nothing() {
    tell(ACKNOWLEDGED, async |cluster, lease, replicas| {
        while_down(replicas, || {
            make_unreadable(&replicas[0], lease);
            replicas[1..].iter().for_each(|replica| rot(replica, lease));
        });
        let client = cluster.client();
        let [frame] = awaited_frames(&client).await.try_into().unwrap();
        disk(&replicas[0]).clear_bad_sectors();
        give_up(&client, &frame).await.unwrap();
        assert!(!is_whole_in_quarantine(&replicas[0]));
    });
}

#[test]
fn a_snapshot_that_ends_within_a_void_stops_at_the_loss_or_passes_it() {
    Story::on(Settings::plain(1 << 20)).damaging_disks().tell(async |cluster, client| {
        append(cluster, &client, "abc").await;
        client.create_snapshot(PATH, "nightly").await.unwrap();
        append(cluster, &client, "def").await;
        cluster.release(&cluster.files()[0], Offset(u64::MAX));
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let servers = cluster.replicas(&lease);
        while_down(&servers, || {
            for (server, frame) in servers.iter().flat_map(|it| [(it, 2), (it, 3)]) {
                replica(server, &lease).rot(frame * FRAME_BYTES + 8);
            }
        });
        while let Some(frame) = awaited_frames(&client).await.first() {
            client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        }
        assert_eq!(read(&client).await, "ab-ef");

        for (allow_gaps, number_order) in [(false, false), (true, false), (false, true), (true, true)] {
            let reading = async {
                let options = ReadOptions { allow_gaps, number_order, ..ReadOptions::default() };
                let mut reader = client.at_snapshot("nightly").reader(PATH, options).await?;
                let mut letters = String::new();
                while let Some(record) = reader.next().await? {
                    letters.push(record.data[0].into());
                }
                Ok::<_, client::Error>(letters)
            };
            let outcome = runtime::timeout(60 * SECOND, reading).await.expect("the read ends");
            // A snapshot with a loss can't be read by number.
            assert_eq!(outcome.ok(), (allow_gaps && !number_order).then(|| "ab".to_owned()));
        }
    });
}
