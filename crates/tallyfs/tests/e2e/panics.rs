//! A program that links the client may outlive a panic in one of its background tasks, and must not wait for that task.

use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::task::{Context, Wake, Waker};

use client::{AppendError, AppendOptions, Appender};
use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};

use crate::harness::{Cluster, TIMEOUT};

/// Any task that sleeps on it panics.
fn runtime_without_timers() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_io().build().unwrap()
}

/// What `work` gives, or `None` if it panics.
fn ends<T: Send + 'static>(tokio: &Runtime, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
    let (sender, result) = channel();
    tokio.spawn(async move { drop(sender.send(work.await)) });
    let result = result.recv_timeout(TIMEOUT);
    assert!(!matches!(result, Err(RecvTimeoutError::Timeout)), "the caller is still waiting");
    result.ok()
}

/// An appender that has room for one record at a time, and retries for longer than a test waits.
fn narrow_appender(tokio: &Runtime, cluster: &Cluster) -> Appender {
    let options =
        AppendOptions { max_outstanding_bytes: 1, give_up_after: 10 * TIMEOUT, ..AppendOptions::default() };
    tokio.block_on(cluster.client().appender_with("/file", options)).unwrap()
}

#[test]
fn a_panic_in_a_call_to_the_coordinators_reaches_its_caller() {
    let cluster = Cluster::small();
    let client = cluster.client();
    assert!(ends(&runtime_without_timers(), async move { client.stat("/").await }).is_none());
}

#[test]
fn a_panic_in_an_appenders_task_fails_its_records_its_flushes_and_its_wait_for_room() {
    let (cluster, tokio) = (Cluster::small(), Runtime::new().unwrap());
    let appender = narrow_appender(&tokio, &cluster);
    let appending = async move {
        let ack = appender.append("first").await.unwrap();
        assert!(appender.append("second").await.is_err());
        assert!(matches!(ack.await, Err(AppendError::Unknown(_))));
        assert!(matches!(appender.flush().await, Err(AppendError::Unknown(_))));
        appender.is_closed()
    };
    assert_eq!(ends(&runtime_without_timers(), appending), Some(true));
}

#[test]
fn a_panic_while_a_reply_is_handled_closes_the_appender_and_spares_the_client() {
    struct Panics;
    impl Wake for Panics {
        fn wake(self: Arc<Self>) {
            panic!("this waker always does");
        }
    }

    let cluster = Cluster::small();
    let tokio = Builder::new_current_thread().enable_all().build().unwrap();
    let (client, appender) = tokio.block_on(async {
        let client = cluster.client();
        (client.clone(), client.appender("/file").await.unwrap())
    });
    let appending = async {
        let mut ack = pin!(appender.append("first").await.unwrap());
        let waker = Waker::from(Arc::new(Panics));
        assert!(ack.poll_unpin(&mut Context::from_waker(&waker)).is_pending());
        assert!(matches!(appender.flush().await, Err(AppendError::Unknown(_))));
        client.appender("/file").await.unwrap().append("second").await.unwrap().await.unwrap();
    };
    tokio.block_on(runtime::timeout(TIMEOUT, appending)).expect("the caller is still waiting");
}

#[test]
fn a_panic_in_a_followers_task_reaches_its_caller() {
    let (cluster, tokio) = (Cluster::small(), Runtime::new().unwrap());
    let appender = narrow_appender(&tokio, &cluster);
    let options = client::ReadOptions { follow: true, ..Default::default() };
    let mut reader = tokio.block_on(async {
        appender.append("first").await.unwrap().await.unwrap();
        cluster.client().reader("/file", options).await.unwrap()
    });
    let reading = async move { while reader.next().await.unwrap().is_some() {} };
    assert_eq!(ends(&runtime_without_timers(), reading), None);
}
