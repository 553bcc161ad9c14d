//! Making certificates. Only an operator's machine does that: no node has the authority's key.

use std::net::IpAddr;

use protocol::{Fingerprint, NodeKey, Role};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints, SerialNumber,
};
use rustls::pki_types::ServerName;

use crate::{Certificate, Error, ROLE_DOMAIN, name_of};

const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE-----";
const TLS_USAGES: [ExtendedKeyUsagePurpose; 2] =
    [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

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

    /// What curl, a browser or Prometheus is told to trust. It has the authority's name and key, so it verifies the same
    /// certificates, but only for TLS, and only for the roles, `hosts` and the names beneath those.
    pub fn certificate_for(&self, hosts: &[String]) -> Result<String, Error> {
        check_hosts(hosts)?;
        let subnet = |ip, bits| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, bits));
        let subtree = |host: &str| match host.parse::<IpAddr>() {
            Ok(ip) => subnet(ip, if ip.is_ipv4() { 32 } else { 128 }),
            Err(_) => GeneralSubtree::DnsName(host.to_owned()),
        };
        let permitted_subtrees =
            [&ROLE_DOMAIN[1..]].into_iter().chain(hosts.iter().map(String::as_str)).map(subtree).collect();
        // A kind of name that the constraints don't mention is allowed.
        let has_address = hosts.iter().any(|host| host.parse::<IpAddr>().is_ok());
        let everywhere = [IpAddr::from([0; 4]), IpAddr::from([0u8; 16])].map(|ip| subnet(ip, 0));
        let excluded_subtrees = if has_address { Vec::new() } else { everywhere.into() };
        let mut params = Self::params();
        params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees });
        params.extended_key_usages = TLS_USAGES.into();
        params.serial_number = Some(serial_number(&format!("for {hosts:?}"), &self.certificate_pem));
        Ok(params.self_signed(&self.key)?.pem())
    }

    /// What a node adds to the credentials that it has from `successor`, for as long as both authorities are in use. Those who
    /// know only this authority then accept the node, and the node accepts them.
    pub fn vouch_for(&self, successor: &Self) -> Result<String, Error> {
        let mut params = Self::params();
        params.use_authority_key_identifier_extension = true;
        params.serial_number = Some(serial_number(&self.certificate_pem, &successor.certificate_pem));
        let voucher = params.signed_by(&successor.key, &Issuer::new(Self::params(), &self.key))?;
        Ok(voucher.pem() + &self.certificate_pem)
    }

    /// A new key, its certificate and ours, and for a trusted role the node key, as [`Certificate::from_pem`] reads them.
    ///
    /// Tallyfs itself checks only the role. `hosts` are for programs that speak HTTPS.
    pub fn issue(&self, role: Role, hosts: &[String]) -> Result<String, Error> {
        check_hosts(hosts)?;
        let mut params = CertificateParams::new([&[name_of(role).to_str().into_owned()], hosts].concat())?;
        params.distinguished_name.push(DnType::CommonName, format!("Tallyfs {role}"));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = TLS_USAGES.into();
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

fn check_hosts(hosts: &[String]) -> Result<(), Error> {
    let is_bad = |host: &&String| {
        ServerName::try_from(host.as_str()).is_err() || host.to_lowercase().contains(ROLE_DOMAIN)
    };
    hosts.iter().find(is_bad).map_or(Ok(()), |host| Err(Error::BadHost(host.clone())))
}

/// The library takes the number from the key, and Firefox refuses two certificates with one issuer and number.
fn serial_number(purpose: &str, subject: &str) -> SerialNumber {
    SerialNumber::from_slice(&Fingerprint::of_parts([purpose, subject].map(str::as_bytes)).as_bytes()[..16])
}

/// P-256 is as strong as the cipher, and makes a handshake several times cheaper than rcgen's default of P-384.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
