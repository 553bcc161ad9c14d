//! Our records against rustls's own, at the other end of a pipe.

use std::io::{ErrorKind, IoSlice};
use std::sync::Arc;

use protocol::Role;
use runtime::net::Stream;
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::handshake::{protect, shake_hands};
use crate::keys::{RECORD_BYTES_MAX, RecordKey};
use crate::transport::{client_config_for, provider};
use crate::{Authority, Certificate, name_of};

const ROLE: Role = Role::Chunkserver;

fn stream(pipe: DuplexStream) -> Stream {
    let (reader, writer) = tokio::io::split(pipe);
    Stream { reader: Box::new(reader), writer: Box::new(writer) }
}

fn data(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|nth| (nth * nth % 251) as u8).collect()
}

/// Our server and rustls's client, over a pipe that holds `capacity` bytes.
async fn called_by_rustls(suite: SupportedCipherSuite, capacity: usize) -> (Stream, TlsStream<DuplexStream>) {
    let pem = Authority::generate().unwrap().issue(ROLE, &[]).unwrap();
    let server = Certificate::from_pem(&pem).unwrap().credentials.transport;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::pem_slice_iter(pem.as_bytes()).last().unwrap().unwrap()).unwrap();
    let provider = CryptoProvider { cipher_suites: vec![suite], ..(*provider()).clone() };
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let mut config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    config.enable_secret_extraction = true;
    let connector = TlsConnector::from(Arc::new(config));
    let (near, far) = duplex(capacity);
    let ((ours, _), theirs) =
        tokio::try_join!(server.accept(stream(near)), connector.connect(name_of(ROLE), far)).unwrap();
    (ours, theirs)
}

async fn pair() -> (Stream, TlsStream<DuplexStream>) {
    called_by_rustls(provider().cipher_suites[0], 1 << 20).await
}

/// Sends pieces of all sizes in one vectored write after another, and reads them in parts of `read_bytes`.
async fn pass(from: &mut (impl AsyncWrite + Unpin), to: &mut (impl AsyncRead + Unpin), read_bytes: usize) {
    let pieces = [1, 0, 70, 4095, 4096, 3, 16_384, 16_385, 300_000, 3000, 3000, 9].map(data);
    let sending = async {
        let mut slices = pieces.each_ref().map(|piece| IoSlice::new(piece));
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            let written = from.write_vectored(unsent).await.unwrap();
            IoSlice::advance_slices(&mut unsent, written);
        }
        from.flush().await.unwrap();
    };
    let mut received = vec![0; pieces.concat().len()];
    let receiving = async {
        for part in received.chunks_mut(read_bytes) {
            to.read_exact(part).await.unwrap();
        }
    };
    tokio::join!(sending, receiving);
    assert!(received == pieces.concat());
}

#[tokio::test]
async fn bytes_pass_both_ways_with_every_suite_however_the_socket_divides_them() {
    for suite in &provider().cipher_suites {
        for (capacity, read_bytes) in [(97, 100_000), (5000, 33), (1 << 20, 1000), (1 << 20, 1 << 20)] {
            let (mut ours, mut theirs) = called_by_rustls(*suite, capacity).await;
            pass(&mut theirs, &mut ours.reader, read_bytes).await;
            pass(&mut ours.writer, &mut theirs, read_bytes).await;
        }
    }
}

#[tokio::test]
async fn a_request_for_new_keys_is_answered_with_a_key_update() {
    let (mut ours, mut theirs) = pair().await;
    for _ in 0..40 {
        theirs.get_mut().1.refresh_traffic_keys().unwrap();
        theirs.write_u8(1).await.unwrap();
        assert_eq!(ours.reader.read_u8().await.unwrap(), 1);
        ours.writer.write_u8(2).await.unwrap();
        let (socket, session) = theirs.get_mut();
        let mut records = [0; 100];
        let bytes = socket.read(&mut records).await.unwrap();
        assert_eq!(bytes, (22 + 5) + (22 + 1), "a key update and a byte of data");
        session.read_tls(&mut &records[..bytes]).unwrap();
        session.process_new_packets().unwrap();
        assert_eq!(theirs.read_u8().await.unwrap(), 2);
    }
}

#[tokio::test]
async fn a_sending_key_is_replaced_before_its_limit() {
    let pem = Authority::generate().unwrap().issue(ROLE, &[]).unwrap();
    let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).map(Result::unwrap).collect();
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut server = builder.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap();
    server.enable_secret_extraction = true;
    let mut client =
        client_config_for([Certificate::from_pem(&pem).unwrap().authority]).with_no_client_auth();
    client.enable_secret_extraction = true;
    let mut end = UnbufferedClientConnection::new(client.into(), name_of(ROLE)).unwrap();
    let (near, far) = duplex(1 << 20);
    let accepting = TlsAcceptor::from(Arc::new(server)).accept(far);
    let (socket, mut theirs) = tokio::try_join!(shake_hands(&mut end, stream(near)), accepting).unwrap();
    let mut ours = protect(end, socket, 4).unwrap();
    pass(&mut ours.writer, &mut theirs, 1 << 20).await;
    let records_under_last_key = theirs.into_inner().1.dangerous_extract_secrets().unwrap().rx.0;
    assert!(records_under_last_key < 4);
}

#[tokio::test]
async fn only_a_close_notify_is_an_orderly_end() {
    let (mut ours, mut theirs) = pair().await;
    theirs.write_all(b"last").await.unwrap();
    theirs.shutdown().await.unwrap();
    ours.writer.shutdown().await.unwrap();
    assert_eq!(ours.reader.read_to_end(&mut Vec::new()).await.unwrap(), 4);
    assert_eq!(theirs.read_to_end(&mut Vec::new()).await.unwrap(), 0);

    let (mut ours, theirs) = pair().await;
    drop(theirs);
    assert_eq!(ours.reader.read(&mut [0]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

/// Sends a good record, then what `damage` makes of a second, and then a good third. Only the first may be read.
async fn check_stops_at(damage: impl FnOnce(&[u8], &mut Vec<u8>)) {
    let (mut ours, theirs) = pair().await;
    let (mut socket, mut session) = theirs.into_inner();
    let [first, mut second, third] = [b"one", b"two", b"six"].map(|data| {
        let mut record = Vec::new();
        std::io::Write::write_all(&mut session.writer(), data).unwrap();
        session.write_tls(&mut record).unwrap();
        record
    });
    damage(&first, &mut second);
    socket.write_all(&[first, second, third, vec![0; RECORD_BYTES_MAX]].concat()).await.unwrap();
    let mut received = Vec::new();
    for _ in 0..2 {
        let error = ours.reader.read_to_end(&mut received).await.unwrap_err();
        assert_eq!((error.kind(), &received[..]), (ErrorKind::InvalidData, &b"one"[..]));
    }
}

#[tokio::test]
async fn nothing_is_read_from_a_record_that_was_changed_dropped_or_repeated_or_after_it() {
    for at in 0..25 {
        check_stops_at(|_, record| record[at] ^= 1).await;
    }
    check_stops_at(|_, record| record.clear()).await;
    check_stops_at(|first, record| *record = first.to_vec()).await;
    check_stops_at(|_, record| *record = vec![23, 3, 3, 0, 0]).await;
    check_stops_at(|_, record| *record = vec![23, 3, 3, 255, 255]).await;
    check_stops_at(|_, record| *record = vec![21, 3, 3, 0, 2, 1, 0]).await;
}

#[tokio::test]
async fn data_that_comes_with_the_end_of_the_handshake_is_read() {
    let pem = Authority::generate().unwrap().issue(ROLE, &[]).unwrap();
    let transport = Certificate::from_pem(&pem).unwrap().credentials.transport;
    let (near, far) = duplex(1 << 20);
    let calling = async {
        let mut caller = transport.connect(stream(near), ROLE).await?;
        caller.writer.write_all(&data(10_000)).await.map(|()| caller)
    };
    let (_caller, (mut callee, role)) = tokio::try_join!(calling, transport.accept(stream(far))).unwrap();
    let mut received = vec![0; 10_000];
    callee.reader.read_exact(&mut received).await.unwrap();
    assert_eq!((role, received), (Some(ROLE), data(10_000)));
}

#[tokio::test]
async fn a_handshake_that_is_malformed_or_never_whole_is_refused() {
    let pem = Authority::generate().unwrap().issue(ROLE, &[]).unwrap();
    let transport = Certificate::from_pem(&pem).unwrap().credentials.transport;
    let in_fragments = |message: Vec<u8>| message.iter().flat_map(|byte| [22, 3, 1, 0, 1, *byte]).collect();
    let inputs: [Vec<u8>; 5] = [
        b"\x16KEY and then anything".to_vec(),
        vec![22, 3, 1, 0, 4, 1, 0, 0, 0],
        vec![21, 3, 1, 0, 2, 2, 40],
        in_fragments(vec![1, 0, 0, 3, 9, 9, 9]),
        in_fragments([vec![1, 0, 255, 0], data(20_000)].concat()),
    ];
    for input in inputs {
        let (near, mut far) = duplex(1 << 20);
        far.write_all(&input).await.unwrap();
        let error = transport.accept(stream(near)).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
    }
}

/// Reads to the end of records that rustls would never send, each given as its content, its type and its padding.
async fn read_records(records: &[(&[u8], u8, usize)]) -> Result<Vec<u8>, ErrorKind> {
    let (mut ours, theirs) = pair().await;
    let (mut socket, session) = theirs.into_inner();
    let mut key = RecordKey::new(session.dangerous_extract_secrets().unwrap().tx);
    let mut sealed = Vec::new();
    for (content, kind, padding) in records {
        let inner = [content, &[*kind][..], &vec![0; *padding]].concat();
        let (last, rest) = inner.split_last().unwrap();
        key.seal((*last).into(), rest, &mut sealed);
    }
    socket.write_all(&sealed).await.unwrap();
    drop(socket);
    let mut received = Vec::new();
    ours.reader.read_to_end(&mut received).await.map(|_| received).map_err(|error| error.kind())
}

#[tokio::test]
async fn padding_and_a_few_empty_records_are_passed_over_but_nothing_else_is() {
    let (empty, cancel, close) = ((&[][..], 23, 0), (&[1, 90][..], 21, 0), (&[1, 0][..], 21, 16));
    let padded = [(&b"a\0"[..], 23, 100), empty, (b"b", 23, 16_383), cancel, close];
    assert_eq!(read_records(&padded).await, Ok(b"a\0b".to_vec()));
    let all_zeros = (&[][..], 0, 9);
    let fatal_alert = (&[2, 40][..], 21, 0);
    let bad_key_update = (&[24, 0, 0, 1, 2][..], 22, 0);
    for bad in [&[all_zeros][..], &[fatal_alert], &[bad_key_update], &[empty; 33]] {
        assert_eq!(read_records(&[bad, &[close]].concat()).await, Err(ErrorKind::InvalidData));
    }
}
