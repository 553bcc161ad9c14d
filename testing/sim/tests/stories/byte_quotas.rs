//! A tenant that floods, under a quota on bytes.

use std::time::Duration;

use client::{AppendError, Error, ReadOptions};
use protocol::Rights;
use protocol::level::Added;
use protocol::messages::quotas::{ByteLimit, SetByteQuota};
use protocol::messages::width::WidthLimits;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const QUOTA_RECORDS: usize = 200;

/// `path` has the quota, or else each token does. The flood must stop within `limit` of reaching it.
fn flood(path: Option<&'static str>, width: u32, at_quota: fn(&Cluster, protocol::FileId), limit: Duration) {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).after(3 * SECOND).run(
        async move |cluster| {
            let (admin, path) = (cluster.operator_client(), path.map(|it| it.parse().unwrap()));
            let greedy = cluster.client_of(cluster.create_token(Rights::APPEND, "/greedy").await);
            let modest = cluster.client_of(cluster.create_token(Rights::APPEND, "/modest").await);
            let (flooder, other) = (
                greedy.appender("/greedy/file").await.unwrap(),
                modest.appender("/modest/file").await.unwrap(),
            );
            let file = admin.stat("/greedy/file").await.unwrap().id;
            admin.set_width_limits("/greedy", Some(WidthLimits { min: width, max: width })).await.unwrap();
            let quota = SetByteQuota {
                added: Added,
                path,
                limit: Some(ByteLimit::Bytes(1048 * QUOTA_RECORDS as u64)),
            };
            admin.change(&quota).await.unwrap();

            let (mut acknowledged, mut reached_at) = (0, None);
            let refusal = loop {
                if let Err(error) = flooder.append(vec![1; 1000]).await.unwrap().await {
                    break error;
                }
                acknowledged += 1;
                if acknowledged == QUOTA_RECORDS {
                    reached_at = Some(runtime::now());
                    at_quota(&cluster, file);
                }
                assert!(reached_at.is_none_or(|at| at.elapsed() < limit), "the flood wasn't stopped");
                runtime::sleep(SECOND / 50).await;
            };
            let (AppendError::Refused(cause) | AppendError::Unknown(cause)) = refusal;
            assert!(
                matches!(cause, Error::OverQuota(_)) && reached_at.is_some(),
                "after {acknowledged}: {cause}"
            );
            let owner = cluster.client_of(cluster.create_token(Rights::ADMIN, "/greedy").await);
            if quota.path.is_some() {
                assert!(
                    matches!(owner.remove("/greedy", true).await, Err(Error::Forbidden(_))),
                    "it shed its quota"
                );
            }
            other.append("still served").await.unwrap().await.unwrap();

            let (mut reader, mut read) =
                (admin.reader("/greedy/file", ReadOptions::default()).await.unwrap(), 0);
            while reader.next().await.unwrap().is_some() {
                read += 1;
            }
            assert_eq!(read, acknowledged);
            admin.change(&SetByteQuota { limit: None, ..quota }).await.unwrap();
            greedy.appender("/greedy/file").await.unwrap().append("more").await.unwrap().await.unwrap();
        },
    );
}

#[test]
fn a_token_that_floods_stops_within_five_seconds_of_its_quota_while_another_goes_on() {
    flood(None, 1, |_, _| (), 5 * SECOND);
}

#[test]
fn a_directorys_quota_stops_a_wide_file_though_its_primary_dies() {
    flood(
        Some("/greedy"),
        3,
        |cluster, file| cluster.replicas(&cluster.lease(file).unwrap())[0].stop(Stop::Crash),
        5 * SECOND,
    );
}

#[test]
fn the_next_leader_stops_a_flood_that_reached_its_quota_as_the_last_one_died() {
    flood(None, 1, |cluster, _| cluster.leader().stop(Stop::Crash), 8 * SECOND);
}
