//! Where a client's writers send their records, as a file is widened, failed over and narrowed.

mod fake_cluster;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fake_cluster::{FakeCluster, lease_at, on_fake_cluster};
use futures::FutureExt;
use futures::future::join_all;
use protocol::frame::Kind;
use tallyfs_client::{Ack, AppendOptions, Appender};

const MILLISECOND: Duration = Duration::from_millis(1);

async fn queue_one_each(appenders: &[Appender]) -> Vec<Ack> {
    join_all(appenders.iter().map(|appender| appender.append("record").map(Result::unwrap))).await
}

async fn leases_of(acks: Vec<Ack>) -> Vec<u32> {
    join_all(acks).await.into_iter().map(|offset| lease_at(offset.unwrap())).collect()
}

/// Appends a record with each appender, and gives the leases that acknowledged them.
async fn append_one_each(appenders: &[Appender]) -> Vec<u32> {
    leases_of(queue_one_each(appenders).await).await
}

fn count(leases: &[u32], lease: u32) -> usize {
    leases.iter().filter(|other| **other == lease).count()
}

/// Makes a file of leases 1 and 2, and gives the writers of each.
async fn writers_on_two_leases(cluster: &FakeCluster) -> (Vec<Appender>, Vec<Appender>) {
    cluster.hand_over(&[], &[1, 1]);
    let appenders = cluster.appenders(10).await;
    let leases = append_one_each(&appenders).await;
    let mut leases = leases.into_iter();
    appenders.into_iter().partition(|_| leases.next() == Some(1))
}

#[test]
fn one_clients_writers_spread_by_weight_and_ask_once_between_them() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(80).await;
        assert_eq!(append_one_each(&appenders).await, [1; 80]);

        cluster.hand_over(&[1], &[1, 3]);
        let leases = append_one_each(&appenders).await;
        assert!(count(&leases, 2).abs_diff(20) <= 3 && count(&leases, 3).abs_diff(60) <= 3, "{leases:?}");
        assert_eq!(append_one_each(&appenders).await, leases);
        assert_eq!(cluster.script().asked, [0, 1]);
    });
}

#[test]
fn separate_clients_that_picked_the_same_lease_spread_over_its_successors() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1, 7]);
        let appenders = cluster.separate_appenders(400).await;
        append_one_each(&appenders).await;

        cluster.hand_over(&[1], &[1, 1, 1]);
        let leases = append_one_each(&appenders).await;
        assert!((3..=5).all(|successor| count(&leases, successor) > 0), "{leases:?}");
    });
}

#[test]
fn a_writer_moves_only_to_a_lease_that_its_own_precedes() {
    on_fake_cluster(async |cluster| {
        let (on_first, on_second) = writers_on_two_leases(&cluster).await;
        // Lease 3 is newer than lease 2, and the client is using it, but the two overlap.
        cluster.hand_over(&[1], &[1000]);
        assert_eq!(append_one_each(&on_first).await, vec![3; on_first.len()]);
        assert_eq!(append_one_each(&on_second).await, vec![2; on_second.len()]);
        cluster.hand_over(&[2], &[1]);
        assert_eq!(append_one_each(&on_second).await, vec![4; on_second.len()]);
    });
}

#[test]
fn a_resend_is_bounded_by_a_mark_of_the_lease_that_it_was_first_sent_to() {
    on_fake_cluster(async |cluster| {
        let (on_first, on_second) = writers_on_two_leases(&cluster).await;
        append_one_each(&on_second).await;
        cluster.primary(1).pause();
        let acks = queue_one_each(&on_first).await;
        cluster.primary(3).pause();
        cluster.fail_over(1);
        while !cluster.script().asked.contains(&3) {
            runtime::sleep(MILLISECOND).await;
        }
        cluster.fail_over(3);
        assert_eq!(leases_of(acks).await, vec![4; on_first.len()]);
        for frame in &cluster.script().leases[&4].frames {
            assert!(matches!(frame.kind, Kind::Resent { look_back_to } if lease_at(look_back_to) == 1));
        }
    });
}

#[test]
fn a_stalled_lease_with_a_full_window_holds_up_no_writer_on_another() {
    on_fake_cluster(async |cluster| {
        let (on_first, on_second) = writers_on_two_leases(&cluster).await;
        cluster.primary(1).pause();
        for _ in 0..2 * cluster.client.config().wire_bytes / (128 << 10) {
            on_first[0].append(vec![0; 128 << 10]).await.unwrap();
        }
        // This lasts through every stage of the stalled lease's checks.
        let began = runtime::now();
        while began.elapsed() < 2 * cluster.client.config().silence_timeout {
            let leases = runtime::timeout(cluster.client.config().stall_timeout, append_one_each(&on_second));
            assert_eq!(leases.await.unwrap(), vec![2; on_second.len()]);
            runtime::sleep(20 * MILLISECOND).await;
        }
        cluster.fail_over(1);
        on_first[0].flush().await.unwrap();
        assert!(!cluster.script().asked.contains(&2));
    });
}

#[test]
fn splits_and_merges_store_no_record_twice_though_offers_overtake_acknowledgements() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(12).await;
        let mut records = 0;
        let steps: [(&[u32], &[u32]); 5] =
            [(&[1], &[1, 1]), (&[2], &[1, 1]), (&[3, 4], &[1]), (&[5, 6], &[1]), (&[], &[])];
        for (ending, weights) in steps {
            for lease in cluster.script().leases.values_mut() {
                lease.reply_delay = runtime::random_below(600) as u32 * MILLISECOND;
            }
            for _ in 0..1 + runtime::random_below(100) {
                records += queue_one_each(&appenders).await.len();
                runtime::sleep(5 * MILLISECOND).await;
            }
            cluster.hand_over(ending, weights);
        }
        for appender in &appenders {
            appender.flush().await.unwrap();
        }

        let mut next_sequences = BTreeMap::new();
        for frame in cluster.script().leases.values().flat_map(|lease| &lease.frames) {
            let next = next_sequences.entry(frame.writer).or_insert(0);
            assert_eq!(frame.sequence.0, *next);
            *next += 1;
        }
        assert_eq!(next_sequences.values().sum::<u64>(), records as u64);
    });
}

#[test]
fn a_writer_that_has_all_its_answers_does_not_wait_for_another_at_a_hand_over() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(2).await;
        append_one_each(&appenders).await;
        cluster.script().leases.get_mut(&1).unwrap().reply_delay = 800 * MILLISECOND;
        let mut slow = appenders[0].append("record").await.unwrap();
        while cluster.script().leases[&1].frames.len() < 3 {
            runtime::sleep(MILLISECOND).await;
        }
        cluster.hand_over(&[1], &[1]);
        assert_eq!(append_one_each(&appenders[1..]).await, [2]);
        assert!((&mut slow).now_or_never().is_none());
        assert_eq!(lease_at(slow.await.unwrap()), 1);
    });
}

#[test]
fn a_writer_that_waits_for_a_closed_lease_does_not_keep_asking_and_hears_of_its_fence_at_once() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(1).await;
        cluster.script().leases.get_mut(&1).unwrap().reply_delay = Duration::from_secs(3600);
        let unanswered = appenders[0].append("record").await.unwrap();
        while cluster.script().leases[&1].frames.is_empty() {
            runtime::sleep(MILLISECOND).await;
        }
        cluster.hand_over(&[1], &[1]);
        runtime::sleep(5500 * MILLISECOND).await;
        assert_eq!(cluster.script().asked, [0, 1]);

        cluster.fail_over(1);
        assert_ne!(lease_at(runtime::timeout(50 * MILLISECOND, unanswered).await.unwrap().unwrap()), 1);
    });
}

/// A new leader doesn't know that the lease was fenced, and its primary may answer pings and nothing else.
#[test]
fn a_client_does_not_wait_for_the_answers_to_records_that_it_has_given_up_on() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let options = AppendOptions { give_up_after: 2000 * MILLISECOND, ..AppendOptions::default() };
        let appender = cluster.client.appender_with("/file", options.clone()).await.unwrap();
        cluster.script().leases.get_mut(&1).unwrap().reply_delay = Duration::from_secs(3600);
        let unanswered = appender.append("record").await.unwrap();
        while cluster.script().leases[&1].frames.is_empty() {
            runtime::sleep(MILLISECOND).await;
        }
        cluster.hand_over(&[1], &[1]);
        unanswered.await.unwrap_err();
        let next = cluster.client.appender_with("/file", options).await.unwrap();
        assert_eq!(append_one_each(&[next]).await, [2]);
    });
}

#[test]
fn a_writer_that_was_idle_through_several_leases_catches_up_with_one_question() {
    on_fake_cluster(async |cluster| {
        let (on_first, _) = writers_on_two_leases(&cluster).await;
        cluster.hand_over(&[1], &[1]);
        cluster.hand_over(&[2, 3], &[1]);
        cluster.hand_over(&[4], &[1]);
        runtime::sleep(Duration::from_secs(60)).await;
        let leases = runtime::timeout(cluster.client.config().stall_timeout, append_one_each(&on_first));
        assert_eq!(leases.await.unwrap(), vec![5; on_first.len()]);
        assert_eq!(cluster.script().asked, [0, 1]);
        assert!(cluster.script().leases[&5].frames.iter().all(|frame| frame.kind == Kind::Record));
    });
}

#[test]
fn a_new_writer_joins_an_exclusive_lease_without_asking_even_if_it_is_stale() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(3).await;
        assert_eq!(append_one_each(&appenders[..1]).await, [1]);
        assert_eq!(append_one_each(&appenders[1..2]).await, [1]);
        assert_eq!(cluster.script().asked, [0]);

        cluster.hand_over(&[1], &[0, 1]);
        let leases =
            runtime::timeout(cluster.client.config().stall_timeout, append_one_each(&appenders[2..]));
        assert_eq!(leases.await.unwrap(), [3]);
    });
}

#[test]
fn new_writers_on_a_wide_file_take_its_current_leases_and_not_only_the_clients() {
    on_fake_cluster(async |cluster| {
        let _idle = writers_on_two_leases(&cluster).await;
        let late = cluster.appenders(9).await;
        cluster.primary(1).pause();
        cluster.hand_over(&[1], &[1, 1]);
        let mut leases = BTreeSet::new();
        for appender in late.chunks(1) {
            leases.extend(append_one_each(appender).await);
        }
        assert_eq!(leases, BTreeSet::from([2, 3, 4]));
        assert!(!cluster.script().asked.contains(&1));
    });
}

#[test]
fn the_records_of_a_dropped_appender_follow_a_split() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.appenders(4).await;
        append_one_each(&appenders).await;
        cluster.hand_over(&[1], &[1, 1]);
        let acks = queue_one_each(&appenders).await;
        drop(appenders);
        assert_eq!(BTreeSet::from_iter(leases_of(acks).await), BTreeSet::from([2, 3]));
    });
}

#[test]
fn a_hand_over_by_an_unreachable_primary_holds_up_only_records_that_were_sent_and_only_until_a_ping_fails() {
    for was_idle in [false, true] {
        on_fake_cluster(async move |cluster| {
            let config = cluster.client.config();
            cluster.hand_over(&[], &[1]);
            let appenders = cluster.appenders(1).await;
            append_one_each(&appenders).await;
            if was_idle {
                runtime::sleep(2 * config.commit_mark_max_age).await;
            }
            cluster.primary(1).pause();
            cluster.hand_over(&[1], &[1]);
            let limit = if was_idle { config.ping_delay } else { config.ping_interval };
            assert_eq!(runtime::timeout(limit, append_one_each(&appenders)).await, Ok(vec![2]));
        });
    }
}

/// A busy writer's slow answers move a lease to the connection for floods, while a quiet writer's request for the commit
/// mark is unanswered on the usual one. Gives whether the quiet writer's record is acknowledged within ten minutes.
async fn is_acknowledged_across_a_flood(cluster: &FakeCluster, lease_age: Duration) -> bool {
    cluster.hand_over(&[], &[1]);
    let never_give_up = AppendOptions { give_up_after: Duration::MAX, ..AppendOptions::default() };
    let quiet = cluster.client.appender_with("/file", never_give_up).await.unwrap();
    let busy = cluster.client.appender("/file").await.unwrap();
    quiet.append("record").await.unwrap().await.unwrap();
    busy.append("record").await.unwrap().await.unwrap();

    // The client connects to some other server, and its pool then drops what nobody has asked it for in a minute.
    runtime::sleep(lease_age).await;
    cluster.hand_over(&[], &[1]);
    cluster.script().leases.get_mut(&1).unwrap().offer.weight = 0;
    let other_file = cluster.client.appender("/other").await.unwrap();
    assert_eq!(append_one_each(&[other_file]).await, [2]);

    let set_delay = |delay| cluster.script().leases.get_mut(&1).unwrap().reply_delay = delay;
    busy.append("record").await.unwrap().await.unwrap();
    set_delay(2500 * MILLISECOND);
    for _ in 0..8 {
        busy.append(vec![0; 200 << 10]).await.unwrap();
    }
    runtime::sleep(2490 * MILLISECOND).await;
    set_delay(1000 * MILLISECOND);
    let ack = quiet.append("record").await.unwrap();
    busy.flush().await.unwrap();
    set_delay(Duration::ZERO);

    // Not even the end of the lease frees it.
    runtime::sleep(Duration::from_secs(5)).await;
    busy.append("record").await.unwrap().await.unwrap();
    runtime::sleep(Duration::from_secs(1)).await;
    cluster.hand_over(&[1], &[1]);
    runtime::timeout(Duration::from_secs(600), ack).await.is_ok_and(|outcome| outcome.is_ok())
}

#[test]
fn a_writer_does_not_hang_when_an_old_lease_moves_to_the_connection_for_floods() {
    on_fake_cluster(async |cluster| {
        assert!(is_acknowledged_across_a_flood(&cluster, Duration::from_secs(61)).await);
    });
}

#[test]
fn a_writer_does_not_hang_when_a_young_lease_moves_to_the_connection_for_floods() {
    on_fake_cluster(async |cluster| {
        assert!(is_acknowledged_across_a_flood(&cluster, Duration::from_secs(50)).await);
    });
}

#[test]
fn a_flush_that_is_cancelled_leaves_its_failure_for_the_next() {
    on_fake_cluster(async |cluster| {
        let options = AppendOptions { give_up_after: 1000 * MILLISECOND, ..AppendOptions::default() };
        let appender = cluster.client.appender_with("/file", options).await.unwrap();
        // The file has no lease, so the record times out.
        let ack = appender.append("record").await.unwrap();
        tokio::select! {
            biased;
            outcome = ack => assert!(outcome.is_err()),
            _ = appender.flush() => unreachable!("a record has its outcome before its flush"),
        }
        assert!(appender.flush().await.is_err(), "no flush has reported the failure");
        assert!(appender.flush().await.is_err(), "one task's flush hid the failure from another's");
    });
}

/// Has each appender append a record to a primary that takes 30 ms over each new connection. A hundred connections are
/// three seconds' work, so every ping is late, but the primary has ample time unless clients start again.
async fn expect_a_crowd_to_get_through(cluster: &FakeCluster, appenders: &[Appender], handshakes: usize) {
    let handshakes_before = cluster.script().handshake_count;
    cluster.script().handshake_time = 30 * MILLISECOND;
    let appending = runtime::timeout(Duration::from_secs(10), append_one_each(appenders));
    assert!(appending.await.is_ok(), "the crowd never got through its handshakes");
    runtime::sleep(Duration::from_secs(10)).await;
    let script = cluster.script();
    assert_eq!(script.handshake_count - handshakes_before, handshakes);
    assert_eq!(script.report_count, 0);
}

#[test]
fn a_crowd_that_connects_at_once_makes_one_handshake_each_however_far_behind_the_primary_falls() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        expect_a_crowd_to_get_through(&cluster, &cluster.separate_appenders(100).await, 100).await;
    });
}

#[test]
fn a_crowd_keeps_its_connections_to_a_slow_primary_and_opens_no_others() {
    on_fake_cluster(async |cluster| {
        cluster.hand_over(&[], &[1]);
        let appenders = cluster.separate_appenders(100).await;
        append_one_each(&appenders).await;
        cluster.script().leases.get_mut(&1).unwrap().reply_delay = Duration::from_secs(4);
        expect_a_crowd_to_get_through(&cluster, &appenders, 0).await;
        assert_eq!(cluster.script().leases[&1].frames.len(), 200, "a record was sent again");
    });
}

async fn appender_of_a_paused_primary(cluster: &FakeCluster, was_connected: bool) -> Vec<Appender> {
    cluster.hand_over(&[], &[1]);
    let appenders = cluster.appenders(1).await;
    if was_connected {
        append_one_each(&appenders).await;
    }
    cluster.primary(1).pause();
    appenders
}

#[test]
fn a_primary_whose_connections_are_accepted_and_never_answered_is_reported_in_the_end() {
    for was_connected in [false, true] {
        on_fake_cluster(async move |cluster| {
            let appenders = appender_of_a_paused_primary(&cluster, was_connected).await;
            let (_acks, began) = (queue_one_each(&appenders).await, runtime::now());
            while cluster.script().report_count == 0 {
                assert!(began.elapsed() < Duration::from_secs(12), "{was_connected}");
                runtime::sleep(100 * MILLISECOND).await;
            }
        });
    }
}

#[test]
fn a_primary_that_is_cut_off_late_in_a_handshake_is_reported_soon_whichever_connection_that_is_for() {
    for (was_connected, cut_after) in
        [false, true].into_iter().flat_map(|it| [400, 900, 2000].map(|ms| (it, ms)))
    {
        on_fake_cluster(async move |cluster| {
            let appenders = appender_of_a_paused_primary(&cluster, was_connected).await;
            let _acks = queue_one_each(&appenders).await;
            runtime::sleep(cut_after * MILLISECOND).await;
            assert_eq!(cluster.script().report_count, 0);
            cluster.primary(1).cut_power();
            runtime::sleep(2100 * MILLISECOND).await;
            assert!(cluster.script().report_count > 0, "{was_connected}, {cut_after}");
        });
    }
}

#[test]
fn a_writer_keeps_its_place_in_a_full_accept_queue_though_that_drops_its_probes() {
    for was_connected in [false, true] {
        on_fake_cluster(async move |cluster| {
            cluster.network.limit_accept_queue(cluster.primary(1), 1);
            let appenders = appender_of_a_paused_primary(&cluster, was_connected).await;
            let handshakes_before = cluster.script().handshake_count;
            // A writer that has its connection opens no other, so somebody else fills the queue.
            let _other = was_connected.then(|| rpc::Connection::open("s1:1".into(), rpc::Identity::client()));
            let _acks = queue_one_each(&appenders).await;
            runtime::sleep(4000 * MILLISECOND).await;
            assert!(cluster.script().report_count > 0, "no probe was dropped");
            cluster.primary(1).resume();
            runtime::sleep(4000 * MILLISECOND).await;
            let script = cluster.script();
            assert_eq!(script.handshake_count - handshakes_before, 1, "it began again: {was_connected}");
            assert_eq!(script.leases[&1].frames.len(), 1 + usize::from(was_connected));
        });
    }
}

#[test]
fn packs_that_other_tasks_compress_keep_their_place_whatever_follows_them() {
    for (pack_count, ending) in [1, 4, 9].into_iter().flat_map(|packs| (0..4).map(move |it| (packs, it))) {
        on_fake_cluster(async move |cluster| {
            cluster.hand_over(&[], &[1]);
            let options = AppendOptions { linger: Some(Duration::from_secs(3600)), ..Default::default() };
            let appender = cluster.client.appender_with("/file", options).await.unwrap();
            let (mut acks, mut frame_count) = (Vec::<Ack>::new(), 0);
            while frame_count <= pack_count {
                let ack = appender.append(vec![b'a'; 1000]).await.unwrap();
                frame_count += usize::from(acks.last().is_none_or(|last| !last.is_packed_with(&ack)));
                acks.push(ack);
            }
            match ending {
                0 => appender.flush().await.unwrap(),
                1 => drop(appender),
                2 => acks.push(appender.append(vec![b'a'; appender.max_record_bytes()]).await.unwrap()),
                // Only its own pack is held for the linger.
                _ => drop(acks.pop()),
            }
            acks.truncate(acks.len() - usize::from(ending == 2));
            let offsets = runtime::timeout(Duration::from_secs(1), join_all(acks)).await.unwrap();
            assert!(offsets.iter().map(|offset| offset.as_ref().unwrap()).is_sorted());
        });
    }
}
