//! Order and backpressure.

use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{A_WHILE, Echo, Fetch, Keep, TIMEOUT, encode, until};

fn payload(number: u64) -> [Bytes; 2] {
    // Either side of the sizes at which a piece is copied, and at which a buffer is kept.
    let bytes = [0, 1, 2047, 2048, 70_000][number as usize % 5];
    [vec![number as u8; bytes].into(), Bytes::from_static(b"end")]
}

on_both_networks! {
    async fn requests_arrive_in_order_and_replies_find_their_callers_in_any(node) {
        node.service.permits.add_permits(500);
        let connection = node.connect();
        let pending: Vec<_> = (0..500).map(|number| connection.send(&Keep(number), &payload(number))).collect();
        node.until_kept(500).await;
        let kept = std::mem::take(&mut *node.service.kept.lock());
        for (position, (number, bytes, responder)) in kept.into_iter().enumerate().rev() {
            assert!(number == position as u64 && bytes == payload(number).concat());
            responder.reply(Ok(number));
        }
        for (number, pending) in (0..).zip(pending) {
            assert_eq!(pending.await.unwrap().0, number);
        }
    }

    async fn a_short_payload_that_waits_keeps_no_more_than_its_own_bytes(node) {
        node.service.permits.add_permits(1);
        let connection = node.connect();
        let _waiting = connection.send(&Keep(0), &[vec![7; 50].into()]);
        // After these, the connection has no use for the buffer that the payload arrived in.
        for _ in 0..2 {
            connection.transfer(&Echo(1), &[vec![0; 100_000].into()], TIMEOUT).await.unwrap();
        }
        let (_, mut payload, _responder) = node.service.kept.lock().pop().unwrap();
        assert_eq!(payload, [7; 50][..]);
        assert!(!payload.try_reclaim(1000), "50 bytes kept a buffer of {}", payload.capacity());
        assert!(payload.freeze().is_unique());
    }

    async fn a_long_payload_keeps_little_more_than_its_own_bytes(node) {
        let lengths = [50, (16 << 10) + 1, 20 << 10, 16 << 10, 64 << 10, (64 << 10) + 1, 50, 400 << 10];
        node.service.permits.add_permits(lengths.len());
        let connection = node.connect();
        let _waiting = lengths.map(|bytes| connection.send(&Keep(0), &[vec![7; bytes].into()]));
        for _ in 0..2 {
            connection.transfer(&Echo(1), &[vec![0; 100_000].into()], TIMEOUT).await.unwrap();
        }
        for (bytes, (_, mut payload, _responder)) in lengths.into_iter().zip(node.service.kept.lock().drain(..)) {
            payload.clear();
            assert!(payload.try_reclaim(bytes), "{bytes} bytes share their buffer");
            assert!(!payload.try_reclaim(bytes + 1000), "{bytes} bytes kept a buffer of {}", payload.capacity());
        }
    }

    async fn the_largest_payload_goes_both_ways(node) {
        let payload = [Bytes::from(vec![7; protocol::wire::MAX_PAYLOAD_BYTES])];
        let (_, echoed) = node.connect().transfer(&Echo(1), &payload, TIMEOUT).await.unwrap();
        assert!(echoed == payload[0]);
    }

    async fn a_request_that_is_not_admitted_stops_its_sender_and_nobody_else(node) {
        let mut stream = node.connect_raw().await;
        let request = [&encode(&Keep(0), 1 << 20)[..], &vec![0; 1 << 20]].concat();
        let mut sending = Box::pin(async {
            for _ in 0..64 {
                stream.writer.write_all(&request).await.unwrap();
            }
        });
        assert!(runtime::timeout(A_WHILE, &mut sending).await.is_err());
        assert_eq!(node.connect().call(&Echo(1), TIMEOUT).await, Ok(1));
        assert!(node.service.kept.lock().is_empty());

        node.service.permits.add_permits(64);
        sending.await;
        node.until_kept(64).await;
    }

    async fn a_caller_that_reads_no_replies_gets_no_more_made(node) {
        let mut stream = node.connect_raw().await;
        stream.writer.write_all(&encode(&Fetch(1 << 20), 0).repeat(80)).await.unwrap();
        until(|| node.service.fetches.load(SeqCst) > 0).await;
        runtime::sleep(A_WHILE).await;
        assert!(node.service.fetches.load(SeqCst) < 40);

        let mut buffer = vec![0; 1 << 20];
        for _ in 0..80 {
            stream.reader.read_exact(&mut buffer).await.unwrap();
        }
        assert_eq!(node.service.fetches.load(SeqCst), 80);
    }

    async fn the_largest_read_passes_a_long_poll(node) {
        node.service.permits.add_permits(1);
        let connection = node.connect();
        let _held = connection.send(&Keep(0), &[]);
        let bytes = protocol::messages::data::MAX_READ_BYTES as usize;
        assert_eq!(connection.transfer(&Fetch(bytes), &[], TIMEOUT).await.unwrap().1.len(), bytes);
    }
}
