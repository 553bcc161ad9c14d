//! The credentials file that a node or an operator is given.

use std::sync::Arc;

use protocol::{Fingerprint, NodeKey, Role, Token};
use rpc::Credentials;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, ServerConfig};

use crate::public_certificate::{ByName, PublicCertificate};
use crate::transport::{self, Tls};
use crate::{Error, name_of};

/// A key and its certificate, ready for use.
#[derive(Clone, Debug)]
pub struct Certificate {
    pub role: Role,
    pub authority: Fingerprint,
    /// The authority that is being replaced, whose certificates and tokens are still good.
    pub old_authority: Option<Fingerprint>,
    pub credentials: Credentials,
}

impl Certificate {
    /// Reads a key, its certificate and the authority's, and checks that they belong together.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        Self::from_pem_showing(text, None)
    }

    /// Like [`from_pem`](Self::from_pem), for a node that shows `public` to callers that don't ask for its role by name.
    pub fn from_pem_showing(text: &str, public: Option<PublicCertificate>) -> Result<Self, Error> {
        let malformed = || Error::Malformed("a key, its certificate and the authority's");
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| malformed())?;
        let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).map_while(Result::ok).collect();
        // Other libraries take the first path that they find, so the one to the old authority comes first.
        let (own, root, old_root, chain) = match &chain[..] {
            [own, root] => (own, root, None, vec![own, root]),
            [own, root, voucher, old_root] => (own, root, Some(old_root), vec![own, voucher, old_root, root]),
            _ => return Err(malformed()),
        };
        let chain = Vec::from_iter(chain.into_iter().cloned());
        let (role, authority) = (role_of(own).ok_or_else(malformed)?, Fingerprint::of(root));

        let mut roots = RootCertStore::empty();
        [root].into_iter().chain(old_root).try_for_each(|root| roots.add(root.clone()))?;
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), transport::provider());
        let client_verifier = client_verifier.allow_unauthenticated().build().map_err(|_| malformed())?;
        client_verifier.verify_client_cert(own, &[], UnixTime::now())?;
        let of_role =
            Arc::new(CertifiedKey::from_der(chain.clone(), key.clone_key(), &transport::provider())?);
        let mut server_config = ServerConfig::builder_with_provider(transport::provider())
            .with_protocol_versions(transport::VERSIONS)?
            .with_client_cert_verifier(client_verifier)
            .with_cert_resolver(Arc::new(ByName { of_role, public }));
        // Connections last, so resuming one would save little.
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;

        let old_authority = old_root.map(|root| Fingerprint::of(root));
        let client_config = transport::client_config_for([authority].into_iter().chain(old_authority))
            .with_client_auth_cert(chain, key)?;
        let transport =
            Arc::new(Tls::new(client_config, Some(server_config)).with_node_key(NodeKey::find_in(text)));
        Ok(Self { role, authority, old_authority, credentials: Credentials { transport, token: None } })
    }

    /// Whether the token is this cluster's, as far as its authority tells.
    pub fn knows(&self, token: &Token) -> bool {
        token.authority == self.authority || Some(token.authority) == self.old_authority
    }
}

pub fn role_of(certificate: &CertificateDer) -> Option<Role> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|role| verify_server_name(&parsed, &name_of(*role)).is_ok())
}
