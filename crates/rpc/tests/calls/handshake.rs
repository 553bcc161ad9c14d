//! Other programs, other versions, other clusters and bad bytes.

use protocol::messages::data::Ping;
use protocol::wire::{Envelope, Hello, WIRE_VERSION};
use protocol::{ClusterId, Refusal};
use runtime::net::Stream;
use tallyfs_rpc::{CallError, Connection, Identity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{CLUSTER, Echo, Keep, Node, TIMEOUT, encode, member_of};

/// Sends `bytes`, and gives all that comes back before the other end hangs up.
async fn send_and_read_to_end(mut stream: Stream, bytes: &[u8]) -> Vec<u8> {
    let mut received = Vec::new();
    let _ = stream.writer.write_all(bytes).await;
    let _ = stream.reader.read_to_end(&mut received).await;
    received
}

fn hello_of_version(version: u8) -> [u8; Hello::BYTES] {
    let mut hello = Hello { cluster: None }.encode();
    hello[4] = version;
    hello
}

fn is_unreachable(outcome: Result<u64, CallError>, because: &str) -> bool {
    matches!(outcome, Err(CallError::Unreachable { reason, .. }) if reason.contains(because))
}

on_both_networks! {
    async fn a_bad_hello_gets_no_request_answered(node) {
        let other_cluster = Hello { cluster: Some(ClusterId(2)) }.encode();
        for hello in [*b"GET / HTTP/1.1\r", hello_of_version(WIRE_VERSION as u8 + 1), other_cluster] {
            let stream = runtime::net::connect(&node.addr).await.unwrap();
            let received = send_and_read_to_end(stream, &[&hello[..], &encode(&Echo(1), 0)].concat()).await;
            assert!(received.len() <= Hello::BYTES);
        }
        assert_eq!(node.connect().call(&Echo(1), TIMEOUT).await, Ok(1));
    }

    async fn bad_bytes_cost_their_sender_its_connection_and_nothing_more(node) {
        let bystander = node.connect();
        let changed = |at: usize| {
            let mut bytes = encode(&Echo(1), 0);
            bytes[at] ^= 0x40;
            bytes.to_vec()
        };
        let mut malformed = bytes::BytesMut::new();
        Envelope::write(&mut malformed, 1, 1, &"no number", 0);
        // A huge message, a huge payload, a wrong checksum, a damaged message, and two that make no sense.
        for bytes in [changed(7), changed(11), changed(0), changed(22), malformed.to_vec(), vec![0xff; 1000]] {
            assert_eq!(send_and_read_to_end(node.connect_raw().await, &bytes).await, []);
            assert_eq!(bystander.call(&Echo(1), TIMEOUT).await, Ok(1));
        }
    }

    async fn an_unknown_method_is_refused_and_the_connection_goes_on(node) {
        let connection = node.connect();
        let outcome = connection.transfer(&Ping, &[vec![0xff; 100_000].into()], TIMEOUT).await;
        assert!(matches!(outcome, Err(CallError::Refused(Refusal::Invalid(_)))));
        assert_eq!(connection.call(&Echo(1), TIMEOUT).await, Ok(1));
    }

    async fn a_caller_is_told_of_another_cluster(node) {
        let connection = Connection::open(node.addr.clone(), member_of(ClusterId(2)));
        assert!(is_unreachable(connection.call(&Echo(1), TIMEOUT).await, "another cluster"));
    }

    async fn a_caller_is_told_of_another_version(node) {
        let mut listener = runtime::net::listen(node.listen).await.unwrap();
        let connection = Connection::open(listener.addr().into(), Identity::client());
        send_and_read_to_end(listener.accept().await.unwrap().0, &hello_of_version(9)).await;
        assert!(is_unreachable(connection.call(&Echo(1), TIMEOUT).await, "wire version 9"));
    }

    async fn a_client_takes_the_first_cluster_that_it_meets_but_a_new_node_does_not(node) {
        for (identity, cluster) in [(Identity::client(), Some(CLUSTER)), (Identity::default(), None)] {
            Connection::open(node.addr.clone(), identity.clone()).call(&Echo(1), TIMEOUT).await.unwrap();
            assert_eq!(identity.cluster(), cluster);
        }
    }
}

#[test]
fn a_caller_that_stalls_in_its_hello_or_its_payload_is_cut_off() {
    sim_runtime::run(0, async |world| {
        let stalling = async {
            let node = Node::start("node:0").await;
            node.service.permits.add_permits(1);
            send_and_read_to_end(runtime::net::connect(&node.addr).await.unwrap(), b"TL").await;
            send_and_read_to_end(node.connect_raw().await, &encode(&Keep(0), 100)).await;
            assert!(node.service.kept.lock().is_empty());
        };
        world.machine("node").run(stalling).await;
    });
}

#[test]
fn a_connection_to_a_blank_node_lasts_only_if_the_node_joins_the_callers_cluster() {
    for joined in [CLUSTER, ClusterId(2)] {
        sim_runtime::run(0, async move |world| {
            let calling = async move {
                let (identity, mut router) = (Identity::default(), tallyfs_rpc::Router::default());
                router.call(&std::sync::Arc::new(()), async |_, Echo(number)| Ok(number));
                let listener = runtime::net::listen("node:1").await.unwrap();
                runtime::spawn(tallyfs_rpc::serve(listener, identity.clone(), router));
                let connection = Connection::open("node:1".into(), member_of(CLUSTER));
                connection.call(&Echo(1), TIMEOUT).await.unwrap();
                identity.join(joined).unwrap();
                assert_eq!(connection.call(&Echo(2), TIMEOUT).await.is_ok(), joined == CLUSTER);
            };
            world.machine("node").run(calling).await;
        });
    }
}
