//! What securing a cluster plugs in. The `tls` crate has the cryptography, so that none of it is in the way here.

use std::sync::Arc;
use std::{fmt, io};

use futures::future::BoxFuture;
use protocol::{Access, Authorization, Refusal, Role, TokenKey};
use runtime::net::Stream;

/// How a node or a client proves who it is, and knows the cluster's nodes from impostors.
#[derive(Clone)]
pub struct Credentials {
    pub shield: Arc<dyn Shield>,
    /// A client's. Nodes and operators have certificates instead, which the shield shows.
    pub token: Option<TokenKey>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("token", &self.token.map(|key| key.id)).finish_non_exhaustive()
    }
}

/// Makes a stream private, and finds out who is at its other end. Its first byte is 22, as it is in TLS.
pub trait Shield: Send + Sync {
    /// Fails unless the other end proves that it is a `callee` of this cluster.
    fn connect(&self, stream: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>>;

    /// Also gives the role of the caller's certificate, if it showed one. One from elsewhere is an error.
    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>>;
}

/// Judges what callers without a certificate show. It is asked about every request, so it must not wait.
pub trait Guard: Send + Sync {
    fn check(&self, authorization: &Authorization, access: Access) -> Result<(), Refusal>;
}
