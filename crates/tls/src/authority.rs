//! Making certificates. Only an operator's machine does that: no node has the authority's key.

use protocol::{NodeKey, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::ServerName;

use crate::{Certificate, Error, ROLE_DOMAIN, name_of};

const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE-----";

/// A cluster's certificate authority.
pub struct Authority {
    key: KeyPair,
    certificate_pem: String,
}

impl Authority {
    pub fn generate() -> Result<Self, Error> {
        let key = new_key()?;
        Ok(Self { certificate_pem: Self::params().self_signed(&key)?.pem(), key })
    }

    /// Reads what [`to_pem`](Self::to_pem) wrote.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        let malformed = || Error::Malformed("an authority's key and certificate");
        let (key, certificate) = text.split_at(text.find(CERTIFICATE_START).ok_or_else(malformed)?);
        let key = KeyPair::from_pem(key).map_err(|_| malformed())?;
        let authority = Self { key, certificate_pem: certificate.to_owned() };
        Certificate::from_pem(&authority.issue(Role::Monitor, &[])?).map_err(|_| malformed())?;
        Ok(authority)
    }

    /// The key, and then the certificate.
    pub fn to_pem(&self) -> String {
        self.key.serialize_pem() + &self.certificate_pem
    }

    /// The authority's certificate, which is public. It is what curl, a browser or Prometheus is told to trust.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// A new key, its certificate and ours, and for a trusted role the node key, as [`Certificate::from_pem`] reads them.
    ///
    /// Tallyfs itself checks only the role. `hosts` are for programs that speak HTTPS.
    pub fn issue(&self, role: Role, hosts: &[String]) -> Result<String, Error> {
        let is_bad = |host: &&String| {
            ServerName::try_from(host.as_str()).is_err() || host.to_lowercase().contains(ROLE_DOMAIN)
        };
        if let Some(host) = hosts.iter().find(is_bad) {
            return Err(Error::BadHost(host.clone()));
        }
        let mut params = CertificateParams::new([&[name_of(role).to_str().into_owned()], hosts].concat())?;
        params.distinguished_name.push(DnType::CommonName, format!("Tallyfs {role}"));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &Issuer::new(Self::params(), &self.key))?;
        let node_key = role.is_trusted().then(|| NodeKey::derive(self.key.serialized_der()).reveal());
        Ok(key.serialize_pem() + &certificate.pem() + &self.certificate_pem + &node_key.unwrap_or_default())
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Tallyfs authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

/// P-256 is as strong as the cipher, and makes a handshake several times cheaper than rcgen's default of P-384.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
