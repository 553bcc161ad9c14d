//! Checking, on the leader's behalf, that data gets to a chunkserver and back.

use std::sync::Arc;

use protocol::Addr;
use protocol::messages::reach::{CheckReach, Echo, Padding, REACH_TIMEOUT};

use crate::{CallError, Connection, Identity, Router};

impl Router {
    /// Answers [`CheckReach`], by calling chunkservers under `identity`.
    pub fn check_reach_as(&mut self, identity: &Identity) -> &mut Self {
        self.call(&Arc::new(identity.clone()), async |identity, CheckReach { server, .. }| {
            Ok((check_reach(&identity, server).await, Padding::default()))
        })
    }
}

/// The connection is a new one, since a firewall may spare those that are open.
pub async fn check_reach(identity: &Identity, server: Addr) -> Result<(), String> {
    match Connection::open(server, identity.clone()).call(&Echo::default(), REACH_TIMEOUT).await {
        // A server of the previous release reads the request, and then refuses it.
        Ok(_) | Err(CallError::Refused(_)) => Ok(()),
        Err(CallError::Unreachable { reason, .. }) => Err(format!("no connection opens: {reason}")),
        Err(CallError::Lost { reason, .. }) => {
            Err(format!("a connection opens, but carries no data: {reason}"))
        }
    }
}
