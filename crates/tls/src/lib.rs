//! TLS between Tallyfs's nodes and clients, and the certificates that it needs.
//!
//! A cluster has one [`Authority`]. A certificate from it names a [`Role`], not a machine, so addresses can change
//! freely. A token carries the authority's fingerprint, so a client needs no file.

mod authority;
mod certificate;
mod exit;
mod handshake;
mod keys;
mod pinned_authority;
mod public_certificate;
mod reader;
#[cfg(test)]
mod tests;
mod transport;
mod writer;

use protocol::Role;
use rustls::pki_types::ServerName;

pub use authority::Authority;
pub use certificate::Certificate;
pub use public_certificate::PublicCertificate;
pub use transport::for_token;

/// No real host can be in this domain.
const ROLE_DOMAIN: &str = ".tallyfs.invalid";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it doesn't hold {0}; `tallyfs init --new-credentials` makes such files")]
    Malformed(&'static str),
    #[error("{0:?} is neither a host name nor an IP address")]
    BadHost(String),
    #[error("there is no {0} in PEM form, which has a line that begins \"-----BEGIN\"")]
    NotPem(&'static str),
    #[error("the key isn't that of the first certificate")]
    WrongKey,
    #[error("can't make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("the certificate is no good: {0}")]
    Rejected(#[from] rustls::Error),
}

/// A role travels as a host name, which every TLS library knows how to check.
fn name_of(role: Role) -> ServerName<'static> {
    format!("{role}{ROLE_DOMAIN}").try_into().expect("it is a host name")
}
