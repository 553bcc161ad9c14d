//! Who is at the other end of an accepted connection, and what that allows.

use std::net::IpAddr;
use std::sync::Arc;

use protocol::{Access, Authorization, BadToken, Principal, Refusal, Role, Token};
use runtime::net::Stream;

use crate::Authorizer;

/// A connection that speaks something other than Tallyfs's own protocol. None of its bytes have been used up.
pub struct HttpConnection {
    pub stream: Stream,
    pub peer: Peer,
}

#[derive(Clone)]
pub struct Peer {
    pub(crate) proof: Proof,
    pub(crate) ip: IpAddr,
    pub(crate) authorizer: Option<Arc<dyn Authorizer>>,
}

/// What the handshake showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    /// This node has no credentials, and so asks for none.
    NotNeeded,
    Unencrypted,
    NoCertificate,
    Certificate(Role),
}

impl Peer {
    /// For protocols in which a token comes as text. Only a coordinator knows tokens.
    pub fn check(&self, token: Option<&str>, access: Access) -> Result<(), Refusal> {
        match token.map(str::parse::<Token>).transpose() {
            Ok(token) => self.judge(token.map(|token| Authorization::Token(token.key)).as_ref(), access),
            Err(BadToken) => self.judge(None, access),
        }
    }

    pub(crate) fn judge(&self, authorization: Option<&Authorization>, access: Access) -> Result<(), Refusal> {
        let unknown = |reason: &str| Err(Refusal::Unauthenticated(reason.to_owned()));
        match (self.proof, authorization, &self.authorizer) {
            (Proof::NotNeeded, ..) => Ok(()),
            _ if access == Access::Anyone => Ok(()),
            (Proof::Unencrypted, ..) => unknown("the cluster is secured; use TLS"),
            (Proof::Certificate(role), ..) if role.may(access) => Ok(()),
            (Proof::Certificate(role), ..) => {
                Err(Refusal::Forbidden(format!("the {role}'s credentials don't allow that")))
            }
            (Proof::NoCertificate, Some(authorization), Some(authorizer)) => {
                authorizer.check(authorization, access)
            }
            (Proof::NoCertificate, ..) => unknown("the cluster is secured, and the request has no token"),
        }
    }

    /// Whose request this is, if [`judge`](Self::judge) allows it. A authorization that isn't checked counts for nothing.
    pub(crate) fn principal(&self, authorization: Option<&Authorization>, access: Access) -> Principal {
        match (self.proof, authorization) {
            (Proof::Certificate(role), _) => Principal::Role(role),
            (Proof::NoCertificate, Some(authorization)) if access != Access::Anyone => {
                Principal::Token(authorization.token())
            }
            _ => Principal::at(self.ip),
        }
    }

    /// Whether it has shown the certificate of a node that stores things, or of an operator.
    pub(crate) fn is_trusted(&self) -> bool {
        matches!(self.proof, Proof::Certificate(Role::Coordinator | Role::Chunkserver | Role::Operator))
    }

    /// Whether it is known to have no need of long messages.
    pub(crate) fn is_limited(&self) -> bool {
        self.proof != Proof::NotNeeded && !self.is_trusted()
    }
}
