//! TLS around a stream.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use protocol::{Fingerprint, NodeKey, Role, Token};
use rpc::{Credentials, TransportSecurity};
use runtime::net::Stream;
use rustls::client::{Resumption, WantsClientCert};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::{CertificateError, ClientConfig, ConfigBuilder, ServerConfig, SupportedProtocolVersion};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificate::role_of;
use crate::name_of;
use crate::pinned_authority::PinnedAuthority;

pub const VERSIONS: &[&SupportedProtocolVersion] = &[&rustls::version::TLS13];

/// Left to itself, rustls reads a socket 4 KiB at a time.
const READ_BYTES: usize = 64 << 10;
/// How much is encrypted for one write to the socket.
const WRITE_BYTES: usize = 256 << 10;

pub struct Tls {
    connector: TlsConnector,
    /// `None` for a client, which has no certificate and accepts no connections.
    acceptor: Option<TlsAcceptor>,
    node_key: Option<NodeKey>,
}

/// The credentials of a client, which has only its token.
pub fn for_token(token: &Token) -> Credentials {
    let client_config = client_config_for([token.authority]).with_no_client_auth();
    Credentials { transport: Arc::new(Tls::new(client_config, None)), token: Some(token.key) }
}

/// The cipher suites, with AES-128 first: it is the quickest, and a server takes the caller's first choice.
pub fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..default_provider() })
}

pub fn client_config_for(
    authorities: impl IntoIterator<Item = Fingerprint>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = provider();
    let authorities = authorities.into_iter().collect();
    let pin = PinnedAuthority { authorities, algorithms: provider.signature_verification_algorithms };
    let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(VERSIONS);
    builder
        .expect("the suites are for that version")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(pin))
}

impl Tls {
    pub fn new(mut client_config: ClientConfig, server_config: Option<ServerConfig>) -> Self {
        client_config.resumption = Resumption::disabled();
        Self {
            connector: Arc::new(client_config).into(),
            acceptor: server_config.map(|config| Arc::new(config).into()),
            node_key: None,
        }
    }

    pub fn with_node_key(self, node_key: Option<NodeKey>) -> Self {
        Self { node_key, ..self }
    }
}

impl TransportSecurity for Tls {
    fn connect(&self, stream: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async move {
            let connecting = self.connector.connect(name_of(callee), join(stream));
            let mut stream = connecting.await.map_err(|error| explain(error, callee))?;
            stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
            Ok(split(stream))
        })
    }

    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        Box::pin(async move {
            let acceptor = self.acceptor.as_ref().ok_or(io::ErrorKind::Unsupported)?;
            let mut stream = acceptor.accept(join(stream)).await?;
            let session = stream.get_mut().1;
            session.set_buffer_limit(Some(WRITE_BYTES));
            let role = session.peer_certificates().and_then(|chain| role_of(chain.first()?));
            Ok((split(stream), role))
        })
    }

    fn node_key(&self) -> Option<NodeKey> {
        self.node_key
    }
}

fn join(Stream { reader, writer }: Stream) -> impl AsyncRead + AsyncWrite + Send + Unpin {
    tokio::io::join(BufReader::with_capacity(READ_BYTES, reader), writer)
}

/// The halves share a lock, but one task drives both.
fn split(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Stream {
    let (reader, writer) = tokio::io::split(stream);
    Stream { reader: Box::new(reader), writer: Box::new(writer) }
}

fn explain(error: io::Error, callee: Role) -> io::Error {
    use CertificateError::{NotValidForNameContext, UnknownIssuer};
    let reason = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(UnknownIssuer)) => {
            "its certificate and our credentials are from different clusters".to_owned()
        }
        Some(rustls::Error::InvalidCertificate(NotValidForNameContext { .. })) => {
            format!("its certificate isn't a {callee}'s")
        }
        Some(_) => return error,
        None => format!("it hung up on TLS ({error}), so it is starting, or runs without credentials"),
    };
    io::Error::new(error.kind(), reason)
}
