//! Passing a client's call on to the leader, when the client can't reach the leader itself.
//!
//! So no client's word is ever needed to replace a leader.

use std::time::Duration;

use protocol::messages::relay::{Hop, Relayed};
use protocol::{Addr, Refusal, Request, TokenId};
use rpc::{CallError, Identity, Pool};

/// How long the leader may take, beyond the request's hold. The client gives up sooner, and tries again.
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a relayed call looks whether this member still follows that leader.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Relay {
    pool: Pool,
}

impl Relay {
    pub fn new(identity: &Identity) -> Self {
        Self { pool: Pool::new(identity.to_coordinators()) }
    }

    /// `not_leader` gives this member's refusal of the moment, which names the leader that it follows.
    pub async fn forward<R: Request>(
        &self,
        leader: &Addr,
        request: R,
        token: Option<TokenId>,
        not_leader: impl Fn() -> Refusal,
    ) -> Result<R::Reply, Refusal> {
        let follows = || matches!(not_leader(), Refusal::NotLeader { leader: Some(it), .. } if it == *leader);
        if !follows() {
            return Err(not_leader());
        }
        runtime::probe("a follower relays a call");
        let relayed = Relayed { hop: Hop::ToLeader { token }, request };
        let deposed = async {
            while follows() {
                runtime::sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.pool.call(leader, &relayed, RELAY_TIMEOUT) => outcome.map_err(|error| match error {
                CallError::Refused(refusal) => refusal,
                CallError::Unreachable { .. } => not_leader(),
                CallError::Lost { .. } => Refusal::InDoubt,
            }),
            () = deposed => Err(Refusal::InDoubt),
        }
    }
}
