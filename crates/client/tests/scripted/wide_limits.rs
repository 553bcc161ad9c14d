//! What reading a wide file costs, and what the other leases can't keep a reader from doing.

use runtime::Task;
use tallyfs_client::{Config, ReadOptions, Start};

use crate::SECOND;
use crate::fake_wide_file::{WideCluster, given, on_wide_cluster};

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

#[test]
fn a_follower_looks_back_at_nothing_that_it_has_read_itself() {
    for is_from_end in [false, true] {
        on_wide_cluster(async move |cluster| {
            let [a, b] = cluster.grant();
            let mut follower =
                cluster.follower(if is_from_end { Start::End } else { Start::Beginning }).await;
            let bound = cluster.file().append(a, "x0");
            (0..9).for_each(|n| _ = cluster.file().append(b, &format!("y{n}")));
            [a, b].into_iter().for_each(|lease| cluster.file().seal(lease));
            given(&mut follower).await;

            cluster.file().chunks_read.clear();
            let [c, _] = cluster.grant();
            cluster.file().resend(c, "x0", bound);
            cluster.file().resend(c, "z0", bound);
            assert_eq!(given(&mut follower).await, "z0");
            let file = cluster.file();
            assert!(file.chunks_read.iter().all(|index| file.leases[c].chunks().contains(index)));
        });
    }
}
