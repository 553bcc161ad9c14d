//! Calls to a node before, during and after the finalizing of an upgrade.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::BytesMut;
use protocol::level::{self, Level, Since};
use protocol::messages::upgrade::ListOldClients;
use protocol::wire::{Envelope, decode_at};
use protocol::{Access, Refusal, Request};
use runtime::net::Stream;
use serde::{Deserialize, Serialize};
use tallyfs_rpc::{Connection, Identity, Router, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{TIMEOUT, exchange_hellos};

const ADDR: &str = "node:1";

/// Is counted, and answered with the node's level in a field that level 3 added.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Count(Since<3, u8>);

impl Request for Count {
    type Reply = Since<3, u8>;
    const METHOD: u16 = 1;

    fn access(&self) -> Access<'_> {
        Access::Admin
    }
}

struct Node {
    identity: Identity,
    count: AtomicUsize,
}

fn with_node(refuses_lower_levels: bool, test: impl AsyncFnOnce(Arc<Node>) + Send + 'static) {
    let testing = async move || {
        let node = Arc::new(Node { identity: Identity::node(), count: 0.into() });
        let mut router = Router::default();
        router.call(&node, async |node: Arc<Node>, _: Count| {
            node.count.fetch_add(1, SeqCst);
            Ok(Since(if node.identity.level() == Level(3) { 3 } else { 0 }))
        });
        if refuses_lower_levels {
            router.refuse_lower_levels();
        }
        runtime::spawn(serve(runtime::net::listen(ADDR).await.unwrap(), node.identity.clone(), router));
        test(node).await;
    };
    sim_runtime::run(0, async move |world| world.machine("node").run(async move { testing().await }).await);
}

/// Calls as the previous release does: at level 2, and ignoring whatever answers no call.
async fn call_as_old_program(stream: &mut Stream) -> Result<Since<3, u8>, Refusal> {
    call_at(Level(2), stream).await
}

async fn call_at(level: Level, stream: &mut Stream) -> Result<Since<3, u8>, Refusal> {
    let mut request = BytesMut::new();
    Envelope::write_at(level, &mut request, 1, Count::METHOD, &Count::default(), 0).unwrap();
    stream.writer.write_all(&request).await.unwrap();
    loop {
        let mut envelope = [0; Envelope::BYTES];
        stream.reader.read_exact(&mut envelope).await.unwrap();
        let envelope = Envelope::decode(&envelope).unwrap();
        assert!(envelope.level <= level);
        let mut message = vec![0; envelope.message_bytes];
        stream.reader.read_exact(&mut message).await.unwrap();
        if envelope.call != Envelope::NO_CALL {
            return decode_at(level, &message).unwrap();
        }
    }
}

async fn connect_as_old_program() -> Stream {
    let mut stream = runtime::net::connect(ADDR).await.unwrap();
    exchange_hellos(&mut stream).await;
    stream
}

#[test]
fn a_request_that_needs_a_newer_level_is_refused_unsent_and_the_connection_goes_on() {
    with_node(true, async |node| {
        let connection = Connection::open(ADDR.into(), Identity::node());
        let error = connection.call(&Count(Since(7)), TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("tallyfs upgrade finalize") && !error.is_in_doubt(), "{error}");
        assert_eq!(connection.send_then(&Count(Since(7)), 0, |_| {}, |_| panic!()), Err(error));
        assert_eq!(connection.call(&Count::default(), TIMEOUT).await, Ok(Since(0)));
        assert_eq!(node.count.load(SeqCst), 1);
    });
}

#[test]
fn a_callers_first_call_is_at_the_clusters_level() {
    with_node(false, async |node| {
        node.identity.raise_level(Level(3));
        let connection = Connection::open(ADDR.into(), Identity::client());
        assert_eq!(connection.call(&Count::default(), TIMEOUT).await, Ok(Since(3)));
    });
}

#[test]
fn a_call_that_crosses_the_finalizing_takes_effect_once() {
    with_node(true, async |node| {
        let caller = Identity::client().to_coordinators();
        let connection = Connection::open(ADDR.into(), caller.clone());
        connection.call(&Count::default(), TIMEOUT).await.unwrap();
        node.identity.raise_level(Level(3));
        assert_eq!(connection.call(&Count::default(), TIMEOUT).await, Ok(Since(3)));
        assert_eq!((node.count.load(SeqCst), caller.level()), (2, Level(3)));
    });
}

#[test]
fn a_chunkservers_level_counts_only_for_calls_to_it() {
    with_node(false, async |node| {
        node.identity.raise_level(Level(3));
        let caller = Identity::node();
        Connection::open(ADDR.into(), caller.clone()).call(&Count(Since(7)), TIMEOUT).await.unwrap();
        assert_eq!(caller.level(), Level(2));
    });
}

#[test]
fn an_old_client_is_listed_and_after_the_finalizing_is_told_to_upgrade() {
    with_node(true, async |node| {
        let current = Connection::open(ADDR.into(), Identity::client());
        current.send(&Count::default(), &[]).await.unwrap();
        assert_eq!(current.call(&ListOldClients, TIMEOUT).await, Ok(Vec::new()));
        let mut old = connect_as_old_program().await;
        assert_eq!(call_as_old_program(&mut old).await, Ok(Since(0)));
        assert_eq!(current.call(&ListOldClients, TIMEOUT).await.unwrap().len(), 1);

        node.identity.raise_level(Level(3));
        assert_eq!(call_as_old_program(&mut old).await, Err(level::too_old_for(Access::Admin)));
        assert_eq!(node.count.load(SeqCst), 2);
    });
}

#[test]
fn a_change_whose_reply_an_old_caller_cannot_read_is_in_doubt() {
    with_node(false, async |node| {
        node.identity.raise_level(Level(3));
        assert_eq!(call_as_old_program(&mut connect_as_old_program().await).await, Err(Refusal::InDoubt));
        assert_eq!(node.count.load(SeqCst), 1);
    });
}

#[test]
fn no_node_answers_a_request_of_level_0_or_1() {
    with_node(false, async |node| {
        for level in [Level(0), Level(1)] {
            let outcome = call_at(level, &mut connect_as_old_program().await).await;
            assert_eq!(outcome, Err(level::too_old_for(Access::Admin)));
        }
        assert_eq!(node.count.load(SeqCst), 0);
    });
}
