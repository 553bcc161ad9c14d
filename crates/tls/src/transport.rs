//! TLS around a stream.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use protocol::{Fingerprint, NodeKey, Role, Token};
use rpc::{Credentials, TransportSecurity};
use runtime::net::Stream;
use rustls::client::{Resumption, UnbufferedClientConnection, WantsClientCert};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::server::UnbufferedServerConnection;
use rustls::{CertificateError, ClientConfig, ConfigBuilder, ServerConfig, SupportedProtocolVersion};

use crate::certificate::role_of;
use crate::handshake::{protect, shake_hands};
use crate::keys::broken;
use crate::name_of;
use crate::pinned_authority::PinnedAuthority;

pub const VERSIONS: &[&SupportedProtocolVersion] = &[&rustls::version::TLS13];

/// A connection takes a new sending key after this many records, which is half of what AES-GCM allows.
const RECORDS_PER_KEY_MAX: u64 = 1 << 23;

pub struct Tls {
    client_config: Arc<ClientConfig>,
    /// `None` for a client, which has no certificate and accepts no connections.
    server_config: Option<Arc<ServerConfig>>,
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
    // A caller makes a key for the first classical group too. X25519's is part of the hybrid's, and P-384's would cost a tenth more.
    let kx_groups =
        vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() })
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
    pub fn new(mut client_config: ClientConfig, mut server_config: Option<ServerConfig>) -> Self {
        crate::exit::watch_for_exit();
        client_config.resumption = Resumption::disabled();
        client_config.enable_secret_extraction = true;
        server_config.iter_mut().for_each(|config| config.enable_secret_extraction = true);
        Self {
            client_config: client_config.into(),
            server_config: server_config.map(Arc::new),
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
            crate::exit::prepare_thread()?;
            let end = UnbufferedClientConnection::new(self.client_config.clone(), name_of(callee));
            let mut end = end.map_err(broken)?;
            let stream = shake_hands(&mut end, stream).await.map_err(|error| explain(error, callee))?;
            protect(end, stream, RECORDS_PER_KEY_MAX)
        })
    }

    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        Box::pin(async move {
            let config = self.server_config.clone().ok_or(io::ErrorKind::Unsupported)?;
            let mut end = UnbufferedServerConnection::new(config).map_err(broken)?;
            let stream = shake_hands(&mut end, stream).await?;
            let role = end.peer_certificates().and_then(|chain| role_of(chain.first()?));
            Ok((protect(end, stream, RECORDS_PER_KEY_MAX)?, role))
        })
    }

    fn node_key(&self) -> Option<NodeKey> {
        self.node_key
    }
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
