//! Heartbeats whose figures no real server could have measured.

use std::time::Duration;

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, LeaseReport, Progress};
use protocol::messages::housekeeping::{GetRepairInfo, ListServers};
use protocol::messages::traffic::{AppendTally, GetTraffic, LATENCY_BUCKETS, RecentAppends};
use protocol::{ChunkIndex, Lease, Offset, ReplicaSlot};

use crate::leader::cluster::scripted;

fn heartbeat(lease: &Lease, replica: &ReplicaSlot, count: u64, time: Duration) -> Heartbeat {
    let disk = DiskReport {
        stalled: false,
        late_replicas: Vec::new(),
        stamp: Default::default(),
        device: 0,
        disk: replica.disk,
        health: DiskHealth::Healthy,
        total_bytes: count,
        free_bytes: u64::MAX,
        append_bytes_per_second: count,
        append_latency: time,
        damaged: Vec::new(),
        damaged_pieces: Vec::new().into(),
    };
    let progress = Progress {
        lease: lease.id,
        commit: Offset(count),
        first: ChunkIndex(count as u32),
        chunks: Vec::new(),
        marks: None.into(),
    };
    let report = LeaseReport {
        lease: lease.id,
        bytes_per_second: count,
        divisible_into: count as u32,
        is_backlogged: true,
        batches: count as u32,
        delays: [time; 3],
        senders: protocol::messages::heartbeat::Senders {
            appends_per_second: count as u32,
            writers: count as u32,
            clients: count as u32,
        }
        .into(),
    };
    let tally = AppendTally { bytes: count, waited: time, by_latency: [count; LATENCY_BUCKETS] };
    let appends = RecentAppends { over: time, tally, busiest: vec![(lease.id.file, count)] };
    Heartbeat {
        leases_as_of: None,
        leases: vec![report],
        wall_time: None.into(),
        failed_disks: Vec::new(),
        incarnation: replica.incarnation,
        log_position: None,
        disks: vec![disk],
        progress: vec![progress],
        leaving: false,
        appends: Some(Box::new(appends)),
    }
}

#[test]
fn no_figure_in_a_heartbeat_stops_the_leader() {
    scripted(3, |cluster| async move {
        let (lease, _) = cluster.lease().await;
        let reporting = cluster.with_client(async move |client| {
            for (count, time) in [(u64::MAX, Duration::MAX), (0, Duration::MAX), (u64::MAX, Duration::ZERO)] {
                // Often enough to be the newest report whenever the leader looks.
                for _ in 0..60 {
                    for replica in &lease.replicas {
                        client.call(&heartbeat(&lease, replica, count, time)).await.unwrap();
                    }
                    runtime::sleep(Duration::from_millis(50)).await;
                }
                client.call(&GetTraffic).await.unwrap();
                client.call(&ListServers).await.unwrap();
                client.call(&GetRepairInfo).await.unwrap();
            }
        });
        reporting.await;
        cluster.append(20).await;
        cluster.assert_nothing_is_lost().await;
    });
}
