//! What an appender says of each record, against what the file holds, under random faults and deadlines.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use runtime::random_below;
use tallyfs_client::*;

use crate::cluster::nodes::{Cluster, FILE, SECOND, on_cluster, queue};

type Outcome = Result<Offset, AppendError>;

fn up_to(seconds: u64) -> Duration {
    Duration::from_millis(random_below(1000 * seconds))
}

/// Pauses servers, or cuts the client off from some, in one direction or both.
async fn disturb(cluster: &Cluster) {
    for _ in 0..8 {
        let victims = Vec::from_iter(cluster.servers.iter().filter(|_| random_below(2) == 0));
        let fault = random_below(3);
        for victim in &victims {
            match fault {
                0 => victim.pause(),
                1 => cluster.world.network().cut(victim, &cluster.here),
                _ => cluster.world.network().cut(&cluster.here, victim),
            }
        }
        runtime::sleep(up_to(10)).await;
        victims.iter().filter(|_| fault == 0).for_each(|victim| victim.resume());
        cluster.world.network().heal();
        runtime::sleep(up_to(3)).await;
    }
}

/// Appends batches, and flushes after each. An appender that has failed is replaced.
async fn append_batches(cluster: &Cluster) -> Vec<(WriterId, Vec<Outcome>)> {
    let timeout = up_to(8);
    let mut appender = cluster.appender(timeout).await;
    let mut outcomes = Vec::<Outcome>::new();
    let mut writers = Vec::new();
    for _ in 0..20 {
        let deadline = runtime::now() + timeout;
        let mut acks = Vec::new();
        for _ in 0..=random_below(30) {
            acks.push(queue(&appender).await);
        }
        let flushed = appender.flush().await;
        assert!(runtime::now() < deadline + 2 * SECOND, "a record outlived its deadline");
        for ack in acks {
            outcomes.push(futures::FutureExt::now_or_never(ack).expect("a flush waits for every record"));
        }
        let is_unknown = |outcome: &Outcome| matches!(outcome, Err(AppendError::Unknown(_)));
        assert_eq!(flushed.is_ok(), outcomes.iter().all(Result::is_ok));
        assert_eq!(matches!(flushed, Err(AppendError::Unknown(_))), outcomes.iter().any(is_unknown));
        assert!(outcomes.is_sorted_by_key(Result::is_err), "a writer has a gap");
        assert_eq!(appender.is_closed(), flushed.is_err());
        if appender.is_closed() {
            writers.push((appender.writer(), std::mem::take(&mut outcomes)));
            appender = cluster.appender(timeout).await;
        }
        runtime::sleep(up_to(4)).await;
    }
    writers.push((appender.writer(), outcomes));
    writers
}

#[test]
fn every_outcome_and_every_flush_is_true_and_on_time() {
    on_cluster(async |cluster| {
        let (writers, ()) =
            tokio::join!(biased; join_all((0..3).map(|_| append_batches(&cluster))), disturb(&cluster));
        runtime::sleep(30 * SECOND).await;
        let (mut reader, mut stored) = (cluster.reader(Start::Beginning, false).await, BTreeSet::new());
        while let Some(Record { writer, sequence, .. }) = reader.next().await.unwrap() {
            assert_eq!(stored.range((writer, sequence.0)..(writer, u64::MAX)).next(), None);
            assert!(sequence.0 == 0 || stored.contains(&(writer, sequence.0 - 1)), "the file has a gap");
            stored.insert((writer, sequence.0));
        }
        for (writer, outcomes) in writers.into_iter().flatten() {
            for (sequence, outcome) in (0..).zip(outcomes) {
                let is_stored = stored.contains(&(writer, sequence));
                match outcome {
                    Ok(offset) => {
                        let record = cluster.client.read_at(FILE, offset).await.unwrap();
                        assert!(is_stored && (record.writer, record.sequence.0) == (writer, sequence));
                    }
                    Err(AppendError::Refused(_)) => assert!(!is_stored, "a refused record was stored"),
                    Err(AppendError::Unknown(_)) => {}
                }
            }
        }
    });
}
