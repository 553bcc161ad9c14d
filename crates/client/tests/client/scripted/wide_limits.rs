//! What reading a wide file costs, and what the other leases can't keep a reader from doing.

use runtime::Task;
use tallyfs_client::{Config, ReadOptions, Start};

use crate::scripted::SECOND;
use crate::scripted::fake_wide_file::{WideCluster, given, on_wide_cluster, was_read};

/// Grants a lease and seals it again twice a second, which is about how often the widest files hand one over.
fn keep_handing_over(cluster: &WideCluster) -> Task {
    let cluster = cluster.clone();
    Task::spawn(async move {
        loop {
            let [lease] = cluster.grant();
            cluster.file().seal(lease);
            runtime::sleep(SECOND / 2).await;
        }
    })
}

#[test]
fn a_reader_that_is_cut_off_from_a_primary_asks_the_leader_while_other_leases_are_handed_over() {
    for way in ["bounded", "offset order", "end", "splits"] {
        on_wide_cluster(async move |cluster| {
            let [a, _] = cluster.grant();
            cluster.file().append(a, "x0");
            cluster.file().leases[a].is_cut_off = true;
            let _handing_over = keep_handing_over(&cluster);
            let mut reader = match way {
                "bounded" => cluster.reader(Start::Beginning).await,
                "end" => cluster.reader(Start::Last(1)).await,
                "splits" => {
                    let splits = cluster.client.splits("/file", u64::MAX).await.unwrap();
                    cluster.client.read_split(&splits[0]).await.unwrap()
                }
                _ => {
                    let options = ReadOptions { follow: true, offset_order: true, ..Default::default() };
                    cluster.open(options).await.unwrap()
                }
            };
            assert_eq!(given(&mut reader).await, "x0", "{way}");
        });
    }
}

#[test]
fn a_follower_of_many_leases_makes_shorter_reads_to_bound_its_memory() {
    on_wide_cluster(async |cluster| {
        let config = Config { reads_ahead: 8, read_bytes: 400, ..Config::default() };
        let cluster = cluster.with_config(config);
        let leases: [_; 64] = cluster.grant();
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "");
        for (n, lease) in leases.into_iter().enumerate() {
            (0..6).for_each(|nth| _ = cluster.file().append(lease, &format!("x{}", 6 * n + nth)));
        }
        assert_eq!(given(&mut follower).await.split(' ').count(), 6 * 64);
        let in_flight_max = 64 * 2 * cluster.file().longest_read;
        assert!(in_flight_max <= 4 * 8 * 400, "{in_flight_max} bytes");
    });
}

/// Any hand-over has writers resend, so this is what each follower that has just started meets, and many splits.
#[test]
fn a_look_back_leaves_out_the_leases_that_overlap_that_of_the_first_send() {
    on_wide_cluster(async |cluster| {
        let [a, b, c] = cluster.grant();
        cluster.file().append(a, "w0");
        let bound = cluster.file().append(a, "x0");
        (0..20).for_each(|n| _ = cluster.file().append(b, &format!("y{n}")));
        (0..20).for_each(|n| _ = cluster.file().append(c, &format!("z{n}")));
        let mut follower = cluster.follower(Start::End).await;
        [a, b, c].into_iter().for_each(|lease| cluster.file().seal(lease));
        let [d, _] = cluster.grant();
        cluster.file().resend(d, "x0", bound);
        cluster.file().append(d, "x1");
        assert_eq!(given(&mut follower).await, "x1");
        assert!(!was_read(&cluster, b) && !was_read(&cluster, c));

        // Nor does a later search, for other writers that come from there.
        (1..5).for_each(|n| cluster.file().resend(d, &format!("{}0", char::from(b'a' + n)), bound));
        assert_eq!(given(&mut follower).await, "b0 c0 d0 e0");
        assert!(!was_read(&cluster, b) && !was_read(&cluster, c));

        let y19 = cluster.file().leases[b].offset_of(19);
        cluster.file().resend(d, "y19", y19);
        assert_eq!(given(&mut follower).await, "");
    });
}

#[test]
fn a_bound_at_the_start_of_a_range_may_be_the_mark_of_the_full_lease_below() {
    on_wide_cluster(async |cluster| {
        let [a, b] = cluster.grant();
        (0..24).for_each(|n| _ = cluster.file().append(a, &format!("y{n}")));
        let bound = cluster.file().leases[a].mark();
        assert_eq!(bound, cluster.file().append(b, "z0"));
        cluster.file().seal(a);
        let [c] = cluster.grant();
        cluster.file().resend(c, "x0", bound);
        [b, c].into_iter().for_each(|lease| cluster.file().seal(lease));
        let [d, _] = cluster.grant();
        let mut follower = cluster.follower(Start::End).await;
        cluster.file().resend(d, "x0", bound);
        cluster.file().append(d, "x1");
        assert_eq!(given(&mut follower).await, "x1");
    });
}
