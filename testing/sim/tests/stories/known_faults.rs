//! Faults that the journal or the documents admit, and that no seed is allowed to show.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, Error, ReadOptions};
use protocol::messages::admin::Status;
use protocol::messages::chunkserver_control::Scrub;
use protocol::messages::housekeeping::{Forget, GetRepairInfo, GiveUp, Limits, Mode, SetLimits, SetMode};
use protocol::messages::recovery::BeginBackup;
use protocol::{Lease, Nonce};
use runtime::disk::BLOCK_BYTES;
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
const FRAME_BYTES: usize = 1024;
const RECORD_BYTES: usize = FRAME_BYTES - protocol::frame::HEADER_BYTES;
/// A chunk of this size holds three records and a pad.
const SMALL_CHUNK_BYTES: u32 = 4096;

/// Appends a record for each letter, one at a time, so that each has a commit group of its own.
async fn append(cluster: &Cluster, client: &Client, letters: &str) -> (Lease, [Rc<Node>; 3]) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        cluster.append(&appender, vec![letter; RECORD_BYTES].into()).await.unwrap().await.unwrap();
    }
    let lease = cluster.lease(cluster.files()[0].id).unwrap();
    let replicas = cluster.replicas(&lease);
    (lease, replicas)
}

/// The letters that a reader gives, and how it ends.
async fn read(client: &Client) -> (String, Result<(), Error>) {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    let mut letters = String::new();
    loop {
        match reader.next().await {
            Ok(Some(record)) => letters.push(record.data[0].into()),
            end => return (letters, end.map(drop)),
        }
    }
}

/// Cuts the power under "abcde", and makes one sector of one disk's segment unreadable. That sector was never written, and
/// nor were the two blocks between the last commit group and it. The other two disks are sound.
fn make_unused_sector_bad(bytes_into_block: usize) {
    Story::on(Settings::plain(1 << 20)).tell_each(0..5, async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcde").await;
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        let replica = replicas[0].stored_replica(lease.id.handle(lease.first)).unwrap();
        let (segment, last_frame) = replica.places(4 * FRAME_BYTES).remove(0);
        assert!(store::SegmentId::at(&segment).is_some(), "the frame is still in the log");
        let position = (last_frame / BLOCK_BYTES + 4) * BLOCK_BYTES + bytes_into_block;
        assert!(replicas[0].disks[0].1.make_bad_sector(segment, position));
        replicas.iter().for_each(|server| server.restart());

        sleep(600 * SECOND).await;
        append(cluster, &client, "f").await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!(read(&client).await, ("abcdef".to_owned(), Ok(())), "{alarms:?}");
    });
}

#[test]
fn a_bad_sector_in_the_middle_of_an_unused_block_needs_no_operator() {
    make_unused_sector_bad(1024);
}

#[test]
fn a_bad_sector_at_the_start_of_an_unused_block_needs_no_operator() {
    make_unused_sector_bad(0);
}

/// Two of a small chunk's three holders die. Nothing else needs repair, so only the scrubber has spent from the budget.
fn rescue_a_last_copy_under(bytes_per_second: u64) {
    Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell_each(0..5, async move |cluster, client| {
        append(cluster, &client, "abcd").await;
        let limits = Limits { cluster: Some(bytes_per_second), ..Limits::default() };
        client.change(&SetLimits(limits)).await.unwrap();
        sleep(130 * SECOND).await;

        let holders = async || client.locate(PATH).await.unwrap().remove(0).holders;
        let (before, began) = (holders().await, now());
        before[..2].iter().for_each(|holder| cluster.node(&holder.addr).unwrap().stop(Stop::Crash));
        while holders().await.iter().all(|holder| before.contains(holder)) {
            assert!(began.elapsed() < 600 * SECOND, "the last copy was never copied");
            sleep(SECOND / 10).await;
        }
        assert!(began.elapsed() < 10 * SECOND, "it was the last copy for {:?}", began.elapsed());
    });
}

#[test]
fn a_last_copy_is_rescued_at_once_under_a_limit_of_zero() {
    rescue_a_last_copy_under(0);
}

#[test]
fn a_last_copy_does_not_wait_for_the_scrubbers_debt() {
    rescue_a_last_copy_under(1_000_000);
}

/// The scrubber runs only as fast as its interval demands, as it does in any cluster that holds over about 260 TB.
fn scrubbing_every(interval: Duration) -> Settings {
    let mut settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(SMALL_CHUNK_BYTES) };
    settings.coordinator.repair.scrub_interval = interval;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings
}

/// One of a disk's 30 replicas rots, and nobody reads it.
fn find_rot_within_the_interval(does_restart: bool) {
    const INTERVAL: Duration = Duration::from_secs(120);
    Story::on(scrubbing_every(INTERVAL)).tell_each(0..20, async move |cluster, client| {
        let (lease, [server, ..]) = append(cluster, &client, &"abc".repeat(30)).await;
        sleep(INTERVAL).await;
        let chunks = client.locate(PATH).await.unwrap();
        let handle = cluster.random().pick(&chunks).handle;
        assert_eq!(handle.lease, lease.id);
        server.stored_replica(handle).unwrap().rot(100);

        sleep(INTERVAL / 2).await;
        if does_restart {
            server.stop(Stop::Crash);
            server.restart();
        }
        sleep(INTERVAL / 2 + 10 * SECOND).await;
        let is_found = cluster.world.coverage().contains_key("a replica failed verification");
        assert!(is_found, "chunk {handle} wasn't scrubbed on {} in a whole interval", server.name());
    });
}

#[test]
fn every_replica_is_scrubbed_within_the_interval() {
    find_rot_within_the_interval(false);
}

#[test]
fn every_replica_is_scrubbed_within_the_interval_though_its_server_restarts() {
    find_rot_within_the_interval(true);
}

/// The leader pauses after each pass. Here its first tick comes after the story, which asks in its place.
#[test]
fn a_restart_after_the_end_of_a_scrubbers_pass_does_not_end_it_again() {
    let mut settings = scrubbing_every(1_000_000 * SECOND);
    settings.coordinator.repair.tick_interval = 60 * SECOND;
    Story::on(settings).tell_each(0..3, async |cluster, client| {
        let (lease, [server, ..]) = append(cluster, &client, &"abc".repeat(30)).await;
        let finish_pass = async || {
            let (request, mut count) = (Scrub { disk: lease.replicas[0].disk, bytes: 1 }, 1);
            while !client.call_server(&server.addr, &request, SECOND).await.unwrap().finished_pass {
                count += 1;
            }
            count
        };
        finish_pass().await;
        let whole_pass = finish_pass().await;
        server.stop(Stop::Crash);
        server.restart();
        sleep(10 * SECOND).await;
        assert_eq!(finish_pass().await, whole_pass);
    });
}

/// Each replica's share of the interval is a little over two of the leader's ticks, so each request is nearly a tick late.
#[test]
fn the_scrubbers_late_requests_do_not_add_up_to_a_late_pass() {
    const INTERVAL: Duration = Duration::from_secs(18);
    const PASSES: u32 = 10;
    Story::on(scrubbing_every(INTERVAL)).tell(async |cluster, client| {
        append(cluster, &client, &"abc".repeat(30)).await;
        let scrubbed = async || {
            client.call(&GetRepairInfo).await.unwrap().totals.scrubbed_bytes
                / u64::from(Scrub::BYTES_PER_REPLICA_MIN)
        };
        sleep(INTERVAL).await;
        let before = scrubbed().await;
        sleep(PASSES * INTERVAL).await;
        let passes = (scrubbed().await - before) as f64 / (3.0 * 30.0);
        assert!(passes >= PASSES.into(), "{passes:.1} passes were made in {PASSES} intervals");
    });
}

/// Every coordinator restarts, perhaps on an image from before the file's only record. A reader comes at once.
fn read_as_the_coordinators_restart(is_on_old_images: bool) {
    Story::on(Settings::plain(1 << 20)).tell_each(0..5, async move |cluster, client| {
        sleep(2 * SECOND).await;
        let images = || cluster.coordinators.iter().map(|node| node.images()).collect::<Vec<_>>();
        let old_images = images();
        append(cluster, &client, "a").await;
        sleep(3 * SECOND).await;
        cluster.restore_coordinators(&if is_on_old_images { old_images } else { images() });

        // An error will do. The checkers, too, fail an end of file that is out of date.
        if let Ok(mut reader) = cluster.client().reader(PATH, ReadOptions::default()).await {
            assert_ne!(reader.next().await, Ok(None));
        }
    });
}

#[test]
fn coordinators_that_all_restart_give_no_false_end_of_file() {
    read_as_the_coordinators_restart(false);
}

#[test]
fn coordinators_that_all_go_back_in_time_give_no_false_end_of_file() {
    read_as_the_coordinators_restart(true);
}

/// The record's three servers stop `delay` after it, and stay down. The others may lose their power too, and return.
fn read_from_old_images_with_its_servers_down(delay: Duration, do_others_restart: bool) {
    Story::on(Settings::plain(1 << 20)).tell(async move |cluster, client| {
        sleep(2 * SECOND).await;
        let old_images: Vec<_> = cluster.coordinators.iter().map(|node| node.images()).collect();
        let (_, replicas) = append(cluster, &client, "a").await;
        sleep(delay).await;
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        for server in cluster.servers.iter().filter(|_| do_others_restart) {
            server.stop(Stop::PowerCut);
            server.restart();
        }
        cluster.restore_coordinators(&old_images);

        if let Ok(mut reader) = cluster.client().reader(PATH, ReadOptions::default()).await {
            assert_ne!(reader.next().await, Ok(None));
        }
    });
}

#[test]
fn coordinators_that_all_go_back_in_time_give_no_false_end_of_file_though_its_servers_are_down() {
    read_from_old_images_with_its_servers_down(3 * SECOND, false);
    read_from_old_images_with_its_servers_down(35 * SECOND, true);
}

/// No heartbeat has spread the grant, but a fourth server has witnessed it.
#[test]
fn coordinators_that_all_go_back_in_time_give_no_false_end_of_file_though_only_its_servers_knew_of_the_lease()
{
    read_from_old_images_with_its_servers_down(Duration::ZERO, true);
}

/// A lease's primary is cut off from the coordinators as soon as a record is acknowledged, and a backup is begun at once.
#[test]
fn a_backup_knows_of_a_record_whose_primary_is_out_of_touch() {
    Story::on(Settings::plain(1 << 20)).tell_each(0..5, async move |cluster, client| {
        let (_, replicas) = append(cluster, &client, "a").await;
        let machines = |nodes: &[Rc<Node>]| Vec::from_iter(nodes.iter().map(|node| node.machine.clone()));
        cluster.world.network().partition(&machines(&replicas[..1]), &machines(&cluster.coordinators));
        client.call(&BeginBackup { nonce: Nonce(1), replaces: None }).await.unwrap();
        let records = client.stat(PATH).await.unwrap().file.unwrap().records;
        assert_eq!(records, 1, "the backup doesn't know of the record");
    });
}

/// Stops a lease's servers, and starts the first again, so that its replica is copied. The others are then started too.
async fn have_lease_copied(cluster: &Cluster, replicas: &[Rc<Node>; 3]) {
    replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
    replicas[0].restart();
    sleep(60 * SECOND).await;
    assert!(cluster.world.coverage().contains_key("an unsealed lease is copied"));
    replicas[1..].iter().for_each(|replica| replica.restart());
}

/// Restarts a server, with rot in the record of that number if it has its chunk.
fn restart_with_rot(server: &Rc<Node>, lease: &Lease, record: usize) {
    server.stop(Stop::PowerCut);
    let replica = server.stored_replica(lease.id.handle(lease.first + record as u32 / 3));
    replica.inspect(|replica| replica.rot(record % 3 * FRAME_BYTES + 100));
    // A copy reads its sources through the page cache, which would still have the sound bytes.
    server.volumes().for_each(|disk| disk.evict());
    server.restart();
}

fn servers_besides<'a>(cluster: &'a Cluster, replicas: &[Rc<Node>; 3]) -> Vec<&'a Rc<Node>> {
    cluster.servers.iter().filter(|server| replicas.iter().all(|own| own.addr != server.addr)).collect()
}

async fn expect_whole(client: &Client, letters: &str) {
    sleep(60 * SECOND).await;
    assert_eq!(client.call(&Status).await.unwrap().alarms, Vec::<String>::new());
    assert_eq!(read(client).await, (letters.to_owned(), Ok(())));
}

/// One of a lease's servers returns first, and is copied. Some records then rot on all three of the lease's own disks.
#[test]
fn a_seal_takes_a_frame_from_a_copy_of_its_lease_if_no_disk_of_its_own_has_it() {
    for (letters, rotten) in [("abc", 2), ("abc", 1), ("abcdefg", 6)] {
        Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell_each(0..3, async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, letters).await;
            have_lease_copied(cluster, &replicas).await;
            replicas.iter().for_each(|replica| restart_with_rot(replica, &lease, rotten));
            expect_whole(&client, letters).await;
        });
    }
}

/// The lease is sealed while its disks are sound, and a frame rots on them before any has verified the chunk. Another frame
/// rots in the copies, so that the chunk has to be merged.
#[test]
fn a_provisional_seal_takes_a_frame_from_a_copy_of_its_lease() {
    for (letters, rotten, rotten_in_copies) in
        [("ab", 1, None), ("ab", 0, Some(1)), ("abcdefgh", 6, None), ("abcdefgh", 7, Some(6))]
    {
        let mut settings = Settings::plain(SMALL_CHUNK_BYTES);
        settings.coordinator.repair.finalize_delay = SECOND;
        Story::on(settings).tell_each(0..2, async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, letters).await;
            have_lease_copied(cluster, &replicas).await;
            let began = now();
            while client.call(&GetRepairInfo).await.unwrap().provisional_seals == 0 {
                assert!(began.elapsed() < 60 * SECOND, "the seal was never provisional");
                sleep(SECOND / 100).await;
            }
            replicas.iter().for_each(|replica| restart_with_rot(replica, &lease, rotten));
            let mut copies = servers_besides(cluster, &replicas);
            copies.retain(|server| {
                server.stored_replica(lease.id.handle(lease.first + rotten as u32 / 3)).is_some()
            });
            for server in copies {
                rotten_in_copies.inspect(|rotten| restart_with_rot(server, &lease, *rotten));
                // The copy's disk is then not chosen as the chunk's next holder, which would find the frame by chance.
                client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
            }
            expect_whole(&client, letters).await;
        });
    }
}

#[test]
fn a_damaged_replica_is_mended_by_one_copy() {
    let mut settings = Settings::plain(SMALL_CHUNK_BYTES);
    settings.coordinator.repair.scrub_interval = 10 * SECOND;
    Story::on(settings).tell_each(0..3, async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcd").await;
        sleep(10 * SECOND).await;
        // Repair may have moved the chunk to a third rack by now.
        let earlier_copies = client.call(&GetRepairInfo).await.unwrap().totals.copies;
        let handle = lease.id.handle(lease.first);
        let secondary = replicas[1..].iter().find(|it| it.stored_replica(handle).is_some()).unwrap();
        cluster.rot(secondary, handle, |_| 100);
        // The idle lease's seal, which comes later, may make copies of its own.
        sleep(20 * SECOND).await;
        let copies = client.call(&GetRepairInfo).await.unwrap().totals.copies - earlier_copies;
        assert!(copies > 0, "it wasn't mended");
        assert_eq!(copies, 1, "it was mended more than once");
        expect_whole(&client, "abcd").await;
    });
}

/// A frame rots on a lease's own disks while `silence` keeps the servers that have its copies from giving it. This returns
/// the request to give it up, and the silenced servers, with the one that the refusal names first.
async fn be_refused_a_give_up<'a>(
    cluster: &'a Cluster,
    client: &Client,
    is_copied_twice: bool,
    silence: fn(&Cluster, &Rc<Node>),
) -> (GiveUp, Vec<&'a Rc<Node>>) {
    let (lease, replicas) = append(cluster, client, "abc").await;
    have_lease_copied(cluster, &replicas).await;
    let mut others = servers_besides(cluster, &replicas);
    if is_copied_twice {
        let has_copy = |server: &&&Rc<Node>| server.stored_replica(lease.id.handle(lease.first)).is_some();
        others.iter().find(has_copy).unwrap().stop(Stop::PowerCut);
        have_lease_copied(cluster, &replicas).await;
        assert_eq!(others.iter().filter(has_copy).count(), 2);
    }
    others.iter().for_each(|server| silence(cluster, server));
    replicas.iter().for_each(|replica| restart_with_rot(replica, &lease, 1));
    sleep(60 * SECOND).await;

    let frame = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.remove(0);
    let give_up =
        GiveUp { handle: frame.handle, disk: frame.disk, offset: frame.offset, even_if_acknowledged: true };
    let error = client.change(&give_up).await.expect_err("a copy has the frame").to_string();
    let named = others.iter().position(|server| error.contains(&server.addr.to_string())).expect(&error);
    let alarms = client.call(&Status).await.unwrap().alarms;
    assert!(alarms.iter().any(|it| it.contains("has a copy")), "no alarm names the silent copy: {alarms:?}");
    others.swap(0, named);
    (give_up, others)
}

fn refuse_to_give_up_a_frame(silence: fn(&Cluster, &Rc<Node>), revive: fn(&Cluster, &Rc<Node>)) {
    Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell_each(0..3, async move |cluster, client| {
        let (_, others) = be_refused_a_give_up(cluster, &client, false, silence).await;
        others.iter().for_each(|server| revive(cluster, server));
        expect_whole(&client, "abc").await;
    });
}

#[test]
#[should_panic(expected = "readers wait for an operator")] // Known bug H970
fn two_sound_disks_seal_a_lease_after_a_power_cut_with_no_operator() {
    Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "ab").await;
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        replicas[1..].iter().for_each(|server| server.restart());
        sleep(120 * SECOND).await;
        let (letters, error) = crate::hidden_losses::story::read(&client).await;
        assert_eq!(error, None, "readers wait for an operator");
        assert_eq!(letters, "ab");
    });
}

#[test]
#[should_panic(expected = "too few chunkservers are up to witness")] // Known bug H1532
fn no_frame_is_given_up_just_after_one_of_two_silent_copies_is_forgotten() {
    Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell_each(0..3, async move |cluster, client| {
        let (give_up, others) =
            be_refused_a_give_up(cluster, &client, true, |_, server| server.stop(Stop::PowerCut)).await;
        client.change(&Forget { addr: others[0].addr.clone(), disk: None }).await.unwrap();
        client.change(&give_up).await.expect_err("the other copy has the frame");
        others[1..].iter().for_each(|server| server.restart());
        expect_whole(&client, "abc").await;
    });
}

/// A seal names the frames of later chunks before it gets to them.
#[test]
fn no_frame_of_a_later_chunk_is_given_up_while_a_copy_of_its_lease_is_silent() {
    Story::on(Settings::plain(SMALL_CHUNK_BYTES)).tell_each(0..3, async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcdefgh").await;
        have_lease_copied(cluster, &replicas).await;
        let others = servers_besides(cluster, &replicas);
        others.iter().for_each(|server| server.stop(Stop::PowerCut));
        for record in [1, 4, 7] {
            replicas.iter().for_each(|replica| restart_with_rot(replica, &lease, record));
        }
        sleep(60 * SECOND).await;
        let frames = client.call(&GetRepairInfo).await.unwrap().unreadable_frames;
        assert_eq!(frames.len(), 3, "{frames:?}");
        for frame in frames.iter().rev() {
            let give_up = GiveUp { even_if_acknowledged: true, ..frame.give_up() };
            let error = client.change(&give_up).await.unwrap_err().to_string();
            assert!(error.contains("has a copy"), "{error}");
        }
        others.iter().for_each(|server| server.restart());
        expect_whole(&client, "abcdefgh").await;
    });
}

#[test]
fn no_frame_is_given_up_while_a_copy_of_its_lease_is_silent() {
    refuse_to_give_up_a_frame(|_, server| server.stop(Stop::PowerCut), |_, server| server.restart());
}

#[test]
fn no_frame_is_given_up_while_a_copy_of_its_lease_sends_heartbeats_but_takes_no_calls() {
    refuse_to_give_up_a_frame(
        |cluster, server| {
            let network = cluster.world.network();
            cluster
                .coordinators
                .iter()
                .for_each(|node| network.raise_firewall(&node.machine, &server.machine));
            network.reset_connections(&server.machine, 1);
        },
        |cluster, server| {
            let network = cluster.world.network();
            cluster
                .coordinators
                .iter()
                .for_each(|node| network.lower_firewall(&node.machine, &server.machine));
        },
    );
}

#[test]
fn no_frame_is_given_up_while_a_copy_of_its_lease_is_out_of_descriptors() {
    refuse_to_give_up_a_frame(
        |_, server| server.volumes().for_each(|disk| disk.set_out_of_descriptors(true)),
        |_, server| server.volumes().for_each(|disk| disk.set_out_of_descriptors(false)),
    );
}

#[test]
fn no_frame_is_given_up_while_a_copy_of_its_lease_cannot_be_read() {
    refuse_to_give_up_a_frame(
        |_, server| server.volumes().for_each(|disk| disk.fail_reads(u64::MAX)),
        |_, server| server.volumes().for_each(|disk| disk.fail_reads(0)),
    );
}
