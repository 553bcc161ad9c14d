//! Telling a request that never left from one that may have taken effect.

use protocol::Refusal;
use tallyfs_rpc::{CallError, Connection, Identity, Pool};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{A_WHILE, Echo, Keep, TIMEOUT, encode, exchange_hellos};

on_both_networks! {
    async fn a_closed_port_is_unreachable(node) {
        let connection = Connection::open(node.dead_addr(), Identity::client());
        for _ in 0..2 {
            let error = connection.call(&Echo(1), TIMEOUT).await.unwrap_err();
            assert!(matches!(error, CallError::Unreachable { .. }) && !error.is_in_doubt());
        }
    }

    async fn a_node_that_is_still_starting_rejects_connections_at_once(node) {
        let listener = runtime::net::listen(node.listen).await.unwrap();
        let connection = Connection::open(listener.addr().into(), Identity::client());
        let (answer, _) = tallyfs_rpc::serve_during_start(listener, async { None }, connection.call(&Echo(1), TIMEOUT)).await;
        assert!(matches!(answer, Err(CallError::Unreachable { reason, .. }) if !reason.contains("timed out")));
    }

    async fn a_peer_that_never_says_hello_is_unreachable_and_is_sent_no_request(node) {
        let mut listener = runtime::net::listen(node.listen).await.unwrap();
        let connection = Connection::open(listener.addr().into(), Identity::client());
        let _early = connection.send(&Echo(1), &[]);
        let mut stream = listener.accept().await.unwrap().0;
        read_hello(&mut stream).await;
        assert!(matches!(connection.call(&Echo(2), A_WHILE).await, Err(CallError::Unreachable { .. })));
        assert_eq!(stream.reader.read(&mut [0; 64]).await.unwrap_or(0), 0);
    }

    async fn a_request_whose_connection_breaks_or_gives_garbage_is_lost(node) {
        let mut listener = runtime::net::listen(node.listen).await.unwrap();
        for answer in [&[][..], &[0xff; 100], &encode(&Echo(u64::MAX), 0)] {
            let pending = Connection::open(listener.addr().into(), Identity::client()).send(&Echo(1), &[]);
            let mut stream = listener.accept().await.unwrap().0;
            exchange_hellos(&mut stream).await;
            stream.reader.read_exact(&mut encode(&Echo(1), 0)).await.unwrap();
            stream.writer.write_all(answer).await.unwrap();
            drop(stream);
            let error = pending.await.unwrap_err();
            assert!(matches!(error, CallError::Lost { .. }) && error.is_in_doubt());
        }
    }

    async fn silence_is_lost_and_a_pool_then_opens_a_new_connection(node) {
        let pool = Pool::new(Identity::client());
        let connection = pool.get(&node.addr);
        assert_eq!(connection.call(&Echo(1), TIMEOUT).await, Ok(1));
        assert!(matches!(pool.call(&node.addr, &Keep(0), A_WHILE).await, Err(CallError::Lost { .. })));
        assert!(connection.is_closed());
        assert_eq!(pool.call(&node.addr, &Echo(2), TIMEOUT).await, Ok(2));
    }

    async fn a_full_pool_forgets_its_oldest_connection_and_fails_no_call(node) {
        let pool = Pool::new(Identity::node()).keeping_at_most(1);
        let connection = pool.get(&node.addr);
        assert_eq!(connection.call(&Echo(1), TIMEOUT).await, Ok(1));
        pool.get(&"127.0.0.1:0".into());
        assert!(!pool.has(&node.addr));
        assert_eq!(connection.call(&Echo(2), TIMEOUT).await, Ok(2));
    }

    async fn a_request_that_is_dropped_unanswered_is_in_doubt(node) {
        node.service.permits.add_permits(1);
        let pending = node.connect().send(&Keep(0), &[]);
        node.until_kept(1).await;
        node.service.kept.lock().clear();
        let error = pending.await.unwrap_err();
        assert!(error == CallError::Refused(Refusal::InDoubt) && error.is_in_doubt());
    }

    async fn a_refusal_is_not_in_doubt(node) {
        *node.service.refusal.lock() = Some(Refusal::NoLease);
        let error = node.connect().call(&Echo(1), TIMEOUT).await.unwrap_err();
        assert!(error == CallError::Refused(Refusal::NoLease) && !error.is_in_doubt());
    }
}

/// Reads a hello, and sends none back.
async fn read_hello(stream: &mut runtime::net::Stream) {
    stream.reader.read_exact(&mut [0; protocol::wire::Hello::BYTES]).await.unwrap();
}
