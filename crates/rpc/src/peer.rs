//! Who is at the other end of an accepted connection, and what that allows.

use std::net::IpAddr;
use std::sync::Arc;

use protocol::{Access, Authorization, BadToken, Principal, Refusal, Role, Token, TokenId};
use runtime::net::Stream;

use crate::Authorizer;

/// A connection that doesn't speak Tallyfs's own protocol, and so is taken for HTTP. No byte of its request has been
/// consumed.
pub struct HttpConnection {
    pub stream: Stream,
    pub peer: Peer,
}

/// The caller at the other end of an accepted connection.
#[derive(Clone)]
pub struct Peer {
    pub(crate) auth: PeerAuth,
    pub(crate) ip: IpAddr,
    pub(crate) authorizer: Option<Arc<dyn Authorizer>>,
}

/// How the peer authenticated itself in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerAuth {
    /// This node has no credentials, and so asks for none.
    NotNeeded,
    Unencrypted,
    NoCertificate,
    Certificate(Role),
}

/// What a request was allowed by when it arrived. A caller can make its request wait for as long as it likes, and a
/// token may end meanwhile, so the request is authorized again when it acts.
pub(crate) struct Recheck(Option<(Arc<dyn Authorizer>, Authorization)>);

impl Recheck {
    pub fn is_needed(&self) -> bool {
        self.0.is_some()
    }

    pub fn check(&self, access: Access) -> Result<(), Refusal> {
        self.0.as_ref().map_or(Ok(()), |(authorizer, authorization)| authorizer.check(authorization, access))
    }
}

impl Peer {
    /// Authorizes a request whose token comes as text, as in HTTP. Only a coordinator knows tokens.
    pub fn check(&self, token: Option<&str>, access: Access) -> Result<(), Refusal> {
        match token.map(str::parse::<Token>).transpose() {
            Ok(token) => self.authorize(token.map(|token| Authorization::Token(token.key)).as_ref(), access),
            Err(BadToken) => self.authorize(None, access),
        }
    }

    /// The token that a request's text names, if it is by a token that [`check`](Self::check) lets this caller in.
    pub fn token(&self, token: Option<&str>) -> Option<TokenId> {
        let token = token?.parse::<Token>().ok()?;
        (self.auth == PeerAuth::NoCertificate).then_some(token.key.id)
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.auth, PeerAuth::NoCertificate | PeerAuth::Certificate(_))
    }

    /// The means to authorize a request again. A certificate's rights never end, so it needs none.
    pub(crate) fn recheck(&self, authorization: Option<Authorization>, access: Access) -> Recheck {
        let is_by_token = self.auth == PeerAuth::NoCertificate && access != Access::Anyone;
        Recheck(authorization.filter(|_| is_by_token).and_then(|it| Some((self.authorizer.clone()?, it))))
    }

    pub(crate) fn authorize(
        &self,
        authorization: Option<&Authorization>,
        access: Access,
    ) -> Result<(), Refusal> {
        let unauthenticated = |reason: &str| Err(Refusal::Unauthenticated(reason.to_owned()));
        match (self.auth, authorization, &self.authorizer) {
            (PeerAuth::NotNeeded, ..) => Ok(()),
            _ if access == Access::Anyone => Ok(()),
            (PeerAuth::Unencrypted, ..) => unauthenticated("the cluster is secured; use TLS"),
            (PeerAuth::Certificate(role), ..) if role.may(access) => Ok(()),
            (PeerAuth::Certificate(role), ..) => {
                Err(Refusal::Forbidden(format!("the {role}'s credentials don't allow that")))
            }
            (PeerAuth::NoCertificate, Some(authorization), Some(authorizer)) => {
                authorizer.check(authorization, access)
            }
            (PeerAuth::NoCertificate, ..) => {
                unauthenticated("the cluster is secured, and the request has no token")
            }
        }
    }

    /// Whose request this is, if [`authorize`](Self::authorize) allows it. An unchecked authorization is ignored.
    pub(crate) fn principal(&self, authorization: Option<&Authorization>, access: Access) -> Principal {
        match (self.auth, authorization) {
            (PeerAuth::Certificate(role), _) => Principal::Role(role),
            (PeerAuth::NoCertificate, Some(authorization)) if access != Access::Anyone => {
                Principal::Token(authorization.token())
            }
            _ => Principal::at(self.ip),
        }
    }

    /// Whether it has shown the certificate of a node that stores things, or of an operator.
    pub(crate) fn is_trusted(&self) -> bool {
        matches!(self.auth, PeerAuth::Certificate(role) if role.is_trusted())
    }

    /// Whether the limits on a client's message sizes apply: the cluster is secured, and the peer isn't trusted.
    pub(crate) fn is_limited(&self) -> bool {
        self.auth != PeerAuth::NotNeeded && !self.is_trusted()
    }
}
