//! The traits through which a secured cluster authenticates and authorizes. The cryptography is in the `tls` crate.

use std::sync::Arc;
use std::{fmt, io};

use futures::future::BoxFuture;
use protocol::{Access, Authorization, NodeKey, Refusal, Role, TokenKey};
use runtime::net::Stream;

use crate::Connection;

/// How a node or a client proves who it is, and knows the cluster's nodes from impostors.
#[derive(Clone)]
pub struct Credentials {
    /// Encrypts each connection, and authenticates the node at its other end.
    pub transport: Arc<dyn TransportSecurity>,
    /// A client's token. Nodes and operators have certificates instead, which `transport` presents.
    pub token: Option<TokenKey>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("token", &self.token.map(|key| key.id)).finish_non_exhaustive()
    }
}

/// Encrypts a stream, and authenticates its other end. The first byte that it sends must be 22, as in TLS.
pub trait TransportSecurity: Send + Sync {
    /// Fails unless the other end proves that it is a `callee` of this cluster.
    fn connect(&self, stream: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>>;

    /// Gives the role of the caller's certificate, if it presented one. Another authority's certificate is an error.
    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>>;

    /// Only a coordinator, a chunkserver or an operator has one.
    fn node_key(&self) -> Option<NodeKey> {
        None
    }
}

/// Supplies the authorization to send with each request to a chunkserver. It must not wait.
pub trait AuthorizationSource: Send + Sync {
    /// It takes an `Arc` so that it can start a renewal in the background, on the `connection` that the request is for.
    fn authorization(self: Arc<Self>, access: Access, connection: &Connection) -> Option<Authorization>;

    /// Sees every refusal, since one may say that an authorization has gone stale.
    fn handle_refusal(&self, refusal: &Refusal);
}

/// Checks the token or file token of a caller without a certificate. It sees every request, so it must not wait.
pub trait Authorizer: Send + Sync {
    fn check(&self, authorization: &Authorization, access: Access) -> Result<(), Refusal>;
}
