//! What securing a cluster plugs in. The `tls` crate has the cryptography, so that none of it is in the way here.

use std::sync::Arc;
use std::{fmt, io};

use futures::future::BoxFuture;
use protocol::{Access, Authorization, Refusal, Role, TokenKey};
use runtime::net::Stream;

/// How a node or a client proves who it is, and knows the cluster's nodes from impostors.
#[derive(Clone)]
pub struct Credentials {
    pub transport: Arc<dyn TransportSecurity>,
    /// A client's. Nodes and operators have certificates instead, which the transport shows.
    pub token: Option<TokenKey>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("token", &self.token.map(|key| key.id)).finish_non_exhaustive()
    }
}

/// Makes a stream private, and finds out who is at its other end. Its first byte is 22, as it is in TLS.
pub trait TransportSecurity: Send + Sync {
    /// Fails unless the other end proves that it is a `callee` of this cluster.
    fn connect(&self, stream: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>>;

    /// Also gives the role of the caller's certificate, if it showed one. One from elsewhere is an error.
    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>>;
}

/// Supplies the authorization to send with each request to a chunkserver. It must not wait.
pub trait AuthorizationSource: Send + Sync {
    /// It takes an `Arc` so that it can start a renewal in the background.
    fn authorization(self: Arc<Self>, access: Access) -> Option<Authorization>;

    /// Sees every refusal, since one may say that an authorization has gone stale.
    fn handle_refusal(&self, refusal: &Refusal);
}

/// Judges what callers without a certificate show. It is asked about every request, so it must not wait.
pub trait Authorizer: Send + Sync {
    fn check(&self, authorization: &Authorization, access: Access) -> Result<(), Refusal>;
}
