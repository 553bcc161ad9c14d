//! Checking that a connection leads to the node that its caller wants.

use protocol::messages::reach::{Identify, NodeName};
use protocol::wire::decode_message;
use protocol::{Addr, Refusal};

/// What the node at the other end of a connection has said of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Callee {
    /// It has yet to answer, or is of a release that doesn't say.
    #[default]
    Unknown,
    /// It advertises the address that was called.
    Verified,
    /// It advertises another address, which the caller allowed.
    Aliased,
}

impl Callee {
    /// Judges the reply to `request`, which was sent to `called`. An error says why that is the wrong node.
    pub(crate) fn from_reply(request: &Identify, called: &Addr, reply: &[u8]) -> Result<Self, String> {
        match decode_message::<Result<NodeName, Refusal>>(reply) {
            Ok(Ok(node)) if !request.accepts(&node) => {
                runtime::cover("a connection leads to the wrong node");
                let (addr, role) =
                    (node.addr, if node.is_coordinator { "coordinator" } else { "chunkserver" });
                Err(format!(
                    "the {role} {addr} answers there; is that the right kind of node, and the right address?"
                ))
            }
            Ok(Ok(node)) if node.addr == *called => Ok(Self::Verified),
            Ok(Ok(_)) => Ok(Self::Aliased),
            Ok(Err(_)) | Err(_) => Ok(Self::Unknown),
        }
    }
}
