//! The credentials file that a node or an operator is given.

use std::sync::Arc;

use protocol::{Fingerprint, NodeKey, Role};
use rpc::Credentials;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};

use crate::transport::{self, Tls};
use crate::{Error, name_of};

/// A key and its certificate, ready for use.
#[derive(Clone, Debug)]
pub struct Certificate {
    pub role: Role,
    pub authority: Fingerprint,
    pub credentials: Credentials,
}

impl Certificate {
    /// Reads a key, its certificate and the authority's, and checks that they belong together.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        let malformed = || Error::Malformed("a key, its certificate and the authority's");
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| malformed())?;
        let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).map_while(Result::ok).collect();
        let [own, root] = &chain[..] else { return Err(malformed()) };
        let (role, authority) = (role_of(own).ok_or_else(malformed)?, Fingerprint::of(root));

        let mut roots = RootCertStore::empty();
        roots.add(root.clone())?;
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), transport::provider());
        let client_verifier = client_verifier.allow_unauthenticated().build().map_err(|_| malformed())?;
        client_verifier.verify_client_cert(own, &[], UnixTime::now())?;
        let mut server_config = ServerConfig::builder_with_provider(transport::provider())
            .with_protocol_versions(transport::VERSIONS)?
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // Connections last, so resuming one would save little.
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;

        let client_config = transport::client_config_for(authority).with_client_auth_cert(chain, key)?;
        let transport =
            Arc::new(Tls::new(client_config, Some(server_config)).with_node_key(NodeKey::find_in(text)));
        Ok(Self { role, authority, credentials: Credentials { transport, token: None } })
    }
}

pub fn role_of(certificate: &CertificateDer) -> Option<Role> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|role| verify_server_name(&parsed, &name_of(*role)).is_ok())
}
