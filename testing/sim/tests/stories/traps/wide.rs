//! Traps for the rules of wide files, W1 to W8.

use client::{Appender, Client, Error, ReadOptions, Start};
use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::housekeeping::{Keep, Trim};
use protocol::messages::layout::ListLeases;
use protocol::messages::width::{SetWidth, WidthLimits};
use tallyfs_sim::ScriptedReader;

use super::*;

/// A lease that takes no append for this long lapses.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// One of the file's concurrent leases, and a writer that has a record in it.
struct Written {
    lease: Lease,
    writer: Appender,
}

/// There are servers enough for two leases, and a successor, to share none.
fn settings() -> Settings {
    let mut settings = Settings { disks_by_server: vec![1; 9], ..Settings::plain(1 << 20) };
    settings.chunkserver.replication.idle_timeout = IDLE_TIMEOUT;
    settings
}

/// Tells a story about a file with two leases, the lower first. Their writers share a client.
fn set_wide_trap(story: impl AsyncFn(&Cluster, Written, Written) + Copy + 'static) {
    set_trap_on(settings(), async move |cluster| {
        let client = cluster.client();
        set_width(cluster, 2).await;
        lease_after(cluster, Version(0)).await;
        let [lower, upper] = unsealed_leases(cluster).await.try_into().unwrap();
        story(cluster, write_to(cluster, &client, lower).await, write_to(cluster, &client, upper).await)
            .await;
    });
}

async fn set_width(cluster: &Cluster, width: u32) {
    let (path, limits) = (cluster.files()[0].path.parse().unwrap(), WidthLimits { min: width, max: width });
    cluster.client().change(&SetWidth { path, limits: Some(limits) }).await.unwrap();
}

async fn unsealed_leases(cluster: &Cluster) -> Vec<Lease> {
    let list = cluster.client().call(&ListLeases { file: cluster.files()[0].id }).await.unwrap();
    list.leases.into_iter().map(|unsealed| unsealed.lease).collect()
}

/// Opens writers until one picks this lease.
async fn write_to(cluster: &Cluster, client: &Client, lease: Lease) -> Written {
    loop {
        let writer = client.appender(&cluster.files()[0].path).await.unwrap();
        if is_in(cluster, &lease, write(cluster, &writer).await) {
            return Written { lease, writer };
        }
    }
}

async fn write(cluster: &Cluster, writer: &Appender) -> Offset {
    cluster.append(writer, "record".into()).await.unwrap().await.unwrap()
}

fn is_in(cluster: &Cluster, lease: &Lease, offset: Offset) -> bool {
    (lease.first..lease.limit).contains(&cluster.chunk_size().index_of(offset))
}

/// Restarts the lease's primary, and returns once its seal is final.
async fn fail_over(cluster: &Cluster, lease: &Lease) {
    let [primary, ..] = cluster.replicas(lease);
    primary.stop(Stop::Crash);
    primary.restart();
    lease_after(cluster, lease.id.version).await;
    sleep(3 * SECOND).await;
}

/// An ordinary trim may stop early for the sake of resends or of Kafka's log, and so never meet the rule under test.
async fn trim(cluster: &Cluster, index: ChunkIndex, is_forced: bool) -> Result<Offset, Error> {
    let (file, start) = (&cluster.files()[0], cluster.chunk_size().start_of(index));
    cluster.release(file, start);
    let keep = if is_forced { Keep::OnlyFrom(Added, start) } else { Keep::From(start) };
    let trim = Trim { path: file.path.parse().unwrap(), file: file.id, keep };
    let trimmed = cluster.client().change(&trim).await;
    ask(cluster.leader(), &Locate { file: file.id, from: ChunkIndex(0), limit: 1 }).await;
    trimmed
}

fn following() -> ReadOptions {
    ReadOptions { follow: true, ..ReadOptions::default() }
}

#[test]
fn a_concurrent_lease_that_fills_its_chunks_stays_within_its_range() {
    set_wide_trap(async |cluster, lower, _| {
        let record = vec![1; cluster.chunk_size().max_record_bytes()];
        for _ in 0..6 {
            cluster.append(&lower.writer, record.clone().into()).await.unwrap().await.unwrap();
            sleep(SECOND).await;
        }
    });
}

#[test]
fn a_writer_whose_lease_has_lapsed_does_not_join_one_that_overlapped_it() {
    set_wide_trap(async |cluster, lower, upper| {
        while unsealed_leases(cluster).await[0].id == lower.lease.id {
            write(cluster, &upper.writer).await;
            sleep(SECOND).await;
        }
        write(cluster, &lower.writer).await;
    });
}

#[test]
fn no_reader_passes_a_skipped_concurrent_lease_for_its_successor() {
    set_wide_trap(async |cluster, lower, _| {
        let replicas = cluster.replicas(&lower.lease);
        cut_off_from_coordinators(cluster, &replicas.each_ref().map(|replica| &**replica));
        lease_after(cluster, lower.lease.id.version).await;
        write(cluster, &lower.writer).await;

        ScriptedReader::open(cluster, following()).await.read_all().await.unwrap();
        let _ = cluster.scan(&cluster.files()[0], Start::Beginning).await;
    });
}

#[test]
fn a_cursor_keeps_its_place_in_a_lower_lease_that_was_read_to_its_mark() {
    set_wide_trap(async |cluster, lower, _| {
        let mut reader = ScriptedReader::open(cluster, ReadOptions::default()).await;
        reader.read_all().await.unwrap();
        write(cluster, &lower.writer).await;
        reader.resume().await.unwrap();
        reader.read_all().await.unwrap();
    });
}

#[test]
fn a_bounded_read_leaves_out_the_successor_of_a_lease_that_it_has_passed() {
    set_wide_trap(async |cluster, lower, upper| {
        let mut reader = ScriptedReader::open(cluster, ReadOptions::default()).await;
        while !is_in(cluster, &upper.lease, reader.next().await.unwrap().unwrap()) {}

        // The lower lease takes one more record, and its successor the same writer's next.
        write(cluster, &lower.writer).await;
        fail_over(cluster, &lower.lease).await;
        write(cluster, &lower.writer).await;
        reader.read_all().await.unwrap();
    });
}

#[test]
fn a_resend_points_back_to_its_own_lease_though_its_client_knows_a_higher_one() {
    set_wide_trap(async |cluster, lower, _upper| {
        // A record is stored, and its acknowledgement lost. So it is stored again in the lease's successor.
        let [primary, ..] = cluster.replicas(&lower.lease);
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let appended = cluster.append(&lower.writer, "twice".into()).await.unwrap();
        sleep(SECOND / 10).await;
        fail_over(cluster, &lower.lease).await;
        assert!(!is_in(cluster, &lower.lease, appended.await.unwrap()));
        cluster.world.network().heal();

        let mut reader = ScriptedReader::open(cluster, ReadOptions::default()).await;
        while reader.next().await.unwrap().is_some() {
            reader.resume().await.unwrap();
        }
    });
}

#[test]
fn a_look_back_does_not_take_an_unread_record_in_an_overlapping_lease_for_a_first_copy() {
    [18, 20, 22].into_iter().for_each(|writer_count| resend_to_overlapping_leases(writer_count, false));
}

/// Only a failed lease's successors store marked frames. After a hand-over, writers ask the leader instead (S9).
#[test]
fn a_resend_after_a_failure_is_judged_without_the_lease_that_overlaps_its_own() {
    resend_to_overlapping_leases(18, true);
}

fn resend_to_overlapping_leases(writer_count: usize, is_failure: bool) {
    set_trap_on(settings(), async move |cluster| {
        // Many writers' records never reach an exclusive lease, and are resent to the two that it is split into.
        let (client, network) = (cluster.client(), cluster.world.network());
        let lease = lease_after(cluster, Version(0)).await;
        let writers = join_all((0..writer_count).map(|_| write_to(cluster, &client, lease.clone()))).await;
        let [primary, ..] = cluster.replicas(&lease);
        network.cut(&cluster.operator, &primary.machine);
        let appended = join_all(writers.iter().map(|it| cluster.append(&it.writer, "resent".into()))).await;
        if is_failure {
            primary.machine.pause();
        }
        set_width(cluster, 2).await;
        join_all(appended.into_iter().map(Result::unwrap)).await;
        if is_failure {
            primary.machine.resume();
        }
        network.heal();

        // One of the leases may be handing over.
        let (mut leases, began) = (unsealed_leases(cluster).await, runtime::now());
        while leases.len() > 2 && began.elapsed() < SECOND {
            leases = unsealed_leases(cluster).await;
        }

        // The follower can't learn the lower lease's commit mark until it has read the upper.
        let [lower, _] = leases.try_into().unwrap();
        let [slow, ..] = cluster.replicas(&lower);
        network.set_delay(&slow.machine, SECOND / 20);
        let mut follower = ScriptedReader::open(cluster, following()).await;
        // The checker goes first, so that it names what a follower lacks even if an error has stopped it.
        let outcome = follower.read_all().await;
        follower.expect_caught_up();
        outcome.unwrap();
        network.set_delay(&slow.machine, Duration::ZERO);
    });
}

#[test]
fn a_bare_offset_is_refused_in_a_lease_whose_own_list_is_empty() {
    set_wide_trap(async |cluster, lower, _| {
        let offset = write(cluster, &lower.writer).await;
        cluster.scan_from(&cluster.files()[0], offset).await.unwrap();
    });
}

#[test]
fn a_follower_in_offset_order_waits_at_an_open_lease() {
    set_wide_trap(async |cluster, lower, _| {
        let mut follower =
            ScriptedReader::open(cluster, ReadOptions { offset_order: true, ..following() }).await;
        follower.read_all().await.unwrap();
        write(cluster, &lower.writer).await;
        follower.read_all().await.unwrap();
    });
}

#[test]
fn a_trim_stops_at_an_open_lease_below_a_sealed_one() {
    for is_forced in [false, true] {
        set_wide_trap(async move |cluster, lower, upper| {
            fail_over(cluster, &upper.lease).await;
            let trimmed = trim(cluster, upper.lease.limit, is_forced).await;
            // A trim that fails may still have dropped chunks, so the checkers see this write first.
            write(cluster, &lower.writer).await;
            trimmed.unwrap();
        });
    }
}

#[test]
fn a_follower_is_told_of_a_trim_that_passed_only_its_lower_position() {
    for is_forced in [false, true] {
        set_wide_trap(async move |cluster, lower, upper| {
            let mut follower = ScriptedReader::open(cluster, following()).await;
            follower.read_all().await.unwrap();
            follower.resume().await.unwrap();
            write(cluster, &lower.writer).await;
            fail_over(cluster, &lower.lease).await;
            trim(cluster, upper.lease.first, is_forced).await.unwrap();
            if !matches!(follower.read_all().await, Err(Error::Trimmed { .. })) {
                follower.expect_caught_up();
            }
        });
    }
}

#[test]
fn a_follower_finds_a_new_lease_while_the_one_that_it_is_in_stays_quiet() {
    set_wide_trap(async |cluster, _, upper| {
        let mut follower = ScriptedReader::open(cluster, following()).await;
        follower.read_all().await.unwrap();
        fail_over(cluster, &upper.lease).await;
        write(cluster, &upper.writer).await;
        follower.read_all().await.unwrap();
        follower.expect_caught_up();
    });
}
