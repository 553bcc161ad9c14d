//! A certificate from another authority, such as a company's, which a gateway shows to its clients.

use std::sync::Arc;

use parking_lot::RwLock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::{Error, ROLE_DOMAIN, transport};

/// A chain and its key, which can be replaced while they are in use. Clones share them.
#[derive(Clone, Debug)]
pub struct PublicCertificate(Arc<RwLock<Arc<CertifiedKey>>>);

impl PublicCertificate {
    /// `chain` begins with the holder's own certificate. Each text may hold the other's PEM too.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, Error> {
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>();
        let chain = chain.ok().filter(|it| !it.is_empty()).ok_or(Error::NotPem("certificate"))?;
        let key =
            PrivateKeyDer::from_pem_slice(key).map_err(|_| Error::NotPem("key without a passphrase"))?;
        match CertifiedKey::from_der(chain, key, &transport::provider()) {
            Ok(certified) => Ok(Self(Arc::new(RwLock::new(Arc::new(certified))))),
            Err(rustls::Error::InconsistentKeys(_)) => Err(Error::WrongKey),
            Err(error) => Err(error.into()),
        }
    }

    /// New connections get `newer`. Those that are open go on.
    pub fn replace(&self, newer: &Self) {
        let newer = newer.0.read().clone();
        *self.0.write() = newer;
    }
}

/// Chooses what to show by the name that the caller asks for. Prometheus asks for the role's.
#[derive(Debug)]
pub(crate) struct ByName {
    pub of_role: Arc<CertifiedKey>,
    pub public: Option<PublicCertificate>,
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let wants_role = hello.server_name().is_some_and(|name| name.ends_with(ROLE_DOMAIN));
        let public = self.public.as_ref().filter(|_| !wants_role);
        Some(public.map_or_else(|| self.of_role.clone(), |public| public.0.read().clone()))
    }
}
