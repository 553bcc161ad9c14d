//! What a node goes on holding for callers that have hung up. A caller does that whenever a call times out on a connection
//! that has brought no reply, so a node that is behind has thousands of them.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use protocol::messages::layout::{AwaitLease, CannotReach};
use protocol::messages::namespace::{Creation, MakeDirectory};
use protocol::{Addr, FileId, LeaseId, Nonce, Version};
use tallyfs_rpc::{Connection, Identity, Limits, Router, serve};

const NODE: &str = "node:1";
const SECOND: Duration = Duration::from_secs(1);
/// At 5 KiB each, this is about 200 long polls for all principals together.
const REPLY_BYTES: usize = 1 << 20;

/// Runs `test` against a node that never gets round to an `AwaitLease` or a `MakeDirectory`. Each of those holds a
/// clone of what `test` is given.
fn with_node(limits: Limits, test: impl AsyncFnOnce(Arc<()>) + 'static) {
    sim_runtime::run(0, async move |world| {
        let (polls, mut router) = (Arc::new(()), Router::default());
        router.limits(limits).call(&Arc::new(polls.clone()), async |polls: Arc<Arc<()>>, _: AwaitLease| {
            let _poll = Arc::clone(&*polls);
            pending().await
        });
        router.call(&Arc::new(polls.clone()), async |polls: Arc<Arc<()>>, _: MakeDirectory| {
            let _change = Arc::clone(&*polls);
            pending().await
        });
        router.call(&Arc::new(()), async |_, _: CannotReach| Ok(()));
        let listener = world.machine("node").run(async { runtime::net::listen(NODE).await.unwrap() }).await;
        world.machine("node").spawn(serve(listener, Identity::default(), router));
        world.machine("here").run(async { test(polls).await }).await;
    });
}

async fn connect_and_poll(count: usize) -> Connection {
    let connection = Connection::open(Addr::from(NODE), Identity::client());
    for _ in 0..count {
        drop(connection.send(&AwaitLease { file: FileId(1), past: Version(0) }, &[]));
    }
    runtime::sleep(SECOND / 10).await;
    connection
}

/// Nine callers come and go, beside one that has taken all of their principal's memory, at a node that takes ten.
fn a_newcomer_is_served_after_callers_with(poll_count: usize) {
    let limits = Limits { clients: 10, reply_bytes: REPLY_BYTES, ..Limits::default() };
    with_node(limits, async move |_| {
        let _busy = connect_and_poll(200).await;
        for _ in 0..9 {
            connect_and_poll(poll_count).await.close("timed out");
        }
        runtime::sleep(60 * SECOND).await;
        let request = CannotReach { lease: LeaseId { file: FileId(2), version: Version(1) }, commit: None };
        assert_eq!(connect_and_poll(0).await.call(&request, SECOND).await, Ok(()));
    });
}

#[test]
fn callers_that_hang_up_while_they_wait_for_memory_give_their_places_back() {
    a_newcomer_is_served_after_callers_with(20);
}

/// The control. These requests fit in a connection's own allowance, so it is still being read when its caller goes.
#[test]
fn callers_that_hang_up_with_few_requests_give_their_places_back() {
    a_newcomer_is_served_after_callers_with(5);
}

#[test]
fn hanging_up_and_calling_again_does_not_get_round_the_limit_on_requests() {
    with_node(Limits { reply_bytes: REPLY_BYTES, ..Limits::default() }, async |polls| {
        for _ in 0..500 {
            connect_and_poll(10).await.close("timed out");
        }
        let held = Arc::strong_count(&polls) - 3;
        assert!(held <= 200, "with no connection open, one principal has {held} long polls in flight");
    });
}

/// The caller's hang-up is behind more requests than the node would ever buffer.
#[test]
fn callers_that_hang_up_with_a_long_backlog_give_their_places_back() {
    a_newcomer_is_served_after_callers_with(20_000);
}

#[test]
fn changes_that_outlive_their_connections_count_against_their_principal() {
    with_node(Limits { reply_bytes: REPLY_BYTES, ..Limits::default() }, async |changes| {
        for nonce in 0..500 {
            let connection = connect_and_poll(0).await;
            drop(connection.send(
                &MakeDirectory { creation: Creation::regardless(Nonce(nonce)), path: "/a".parse().unwrap() },
                &[],
            ));
            runtime::sleep(SECOND / 10).await;
        }
        let held = Arc::strong_count(&changes) - 3;
        assert!(
            (1..=REPLY_BYTES / (41 << 10)).contains(&held),
            "one principal has left {held} changes behind"
        );
    });
}
