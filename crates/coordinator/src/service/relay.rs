//! Passing a client's call on to the leader, when the client can't reach the leader itself.
//!
//! So a client never needs a leader to be replaced, and can't cause an election.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::relay::{Hop, Relayed};
use protocol::{Addr, Principal, Refusal, Request};
use rpc::{CallError, Connection, Identity, Pool};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// How long the leader may take, beyond a long poll's own wait. The client gives up sooner, and tries again.
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a relayed call checks whether this member still follows that leader.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The most that one principal's calls may take of the connections that all relayed calls share.
const BYTES_PER_PRINCIPAL_MAX: usize = 4 << 20;
/// The most that is out on one connection. That is within the leader's window for it, so no call waits there for another's answer.
const LANE_BYTES: usize = 2 * BYTES_PER_PRINCIPAL_MAX;
/// What a call counts for beyond its request and its reply, so that the number of long polls is bounded too.
const CALL_BYTES: usize = 2 << 10;

/// Makes calls on clients' behalf.
pub(crate) struct Relay {
    identity: Identity,
    /// Each but the first was added when the others were full, so the limits on clients' calls bound their number.
    lanes: Mutex<Vec<Lane>>,
    shares: Mutex<FxHashMap<Principal, Arc<Semaphore>>>,
}

struct Lane {
    pool: Pool,
    room: Arc<Semaphore>,
}

impl Relay {
    pub fn new(identity: Identity) -> Self {
        Self { identity, lanes: Mutex::default(), shares: Mutex::default() }
    }

    fn connection_with_room(&self, addr: &Addr, bytes: u32) -> (Connection, OwnedSemaphorePermit) {
        let mut lanes = self.lanes.lock();
        loop {
            for lane in lanes.iter() {
                if let Ok(room) = lane.room.clone().try_acquire_many_owned(bytes) {
                    return (lane.pool.get(addr), room);
                }
            }
            lanes.push(Lane {
                pool: Pool::new(self.identity.clone()),
                room: Arc::new(Semaphore::new(LANE_BYTES)),
            });
        }
    }

    /// Waits for room in the principal's share. A call that has been sent keeps that room until it is over, even if its
    /// client hangs up, or hanging up would let a client queue calls without end.
    pub async fn call<R: Request>(
        &self,
        addr: &Addr,
        request: R,
        principal: Principal,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let share = {
            let mut shares = self.shares.lock();
            shares.retain(|_, share| Arc::strong_count(share) > 1);
            shares
                .entry(principal)
                .or_insert_with(|| Arc::new(Semaphore::new(BYTES_PER_PRINCIPAL_MAX)))
                .clone()
        };
        let request_bytes = postcard::experimental::serialized_size(&request).expect("it can be encoded");
        let bytes = (request_bytes + request.reply_bytes() + CALL_BYTES).min(BYTES_PER_PRINCIPAL_MAX);
        let permit = share.acquire_many_owned(bytes as u32).await.expect("it is never closed");
        let (connection, room) = self.connection_with_room(addr, bytes as u32);
        let (reply, outcome) = oneshot::channel();
        runtime::spawn(async move {
            let _ = reply.send(connection.call(&request, timeout).await);
            drop((permit, room));
        });
        outcome.await.unwrap_or(Err(Refusal::InDoubt.into()))
    }

    /// `not_leader` gives this member's current refusal, which names the leader that it follows.
    pub async fn forward<R: Request>(
        &self,
        leader: &Addr,
        request: R,
        principal: Principal,
        retired: Option<u32>,
        not_leader: impl Fn() -> Refusal,
    ) -> Result<R::Reply, Refusal> {
        let follows = || matches!(not_leader(), Refusal::NotLeader { leader: Some(it), .. } if it == *leader);
        if !follows() {
            return Err(not_leader());
        }
        runtime::cover("a follower relays a call");
        let relayed = Relayed { hop: Hop::ToLeader { principal, retired: retired.into() }, request };
        let deposed = async {
            while follows() {
                runtime::sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.call(leader, relayed, principal, RELAY_TIMEOUT) => outcome.map_err(|error| match error {
                CallError::Refused(refusal) => refusal,
                CallError::Unreachable { .. } => not_leader(),
                CallError::Lost { .. } => Refusal::InDoubt,
            }),
            () = deposed => Err(Refusal::InDoubt),
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::messages::layout::Watch;
    use protocol::{FileId, TokenId, Version};
    use rpc::Router;

    use super::*;

    #[test]
    fn a_flood_of_abandoned_calls_takes_one_share_and_holds_nobody_else_up() {
        call_beside_floods_of(&[1]);
    }

    #[test]
    fn the_floods_of_several_tokens_hold_nobody_else_up() {
        call_beside_floods_of(&[1, 3, 4, 5, 6, 7, 8, 9]);
    }

    fn call_beside_floods_of(flooders: &'static [u64]) {
        sim_runtime::run(0, move |world| async move {
            let (arrived, mut router) = (Arc::new(Mutex::new(Vec::new())), Router::default());
            router.call(&arrived, |arrived, Watch { file, .. }| async move {
                arrived.lock().push(file);
                std::future::pending().await
            });
            world.machine("leader").spawn(async move {
                let listener = runtime::net::listen("leader:1").await.unwrap();
                rpc::serve(listener, Identity::default(), router).await;
            });
            let flooding = async move {
                runtime::sleep(Duration::from_secs(1)).await;
                let (relay, leader) = (Relay::new(Identity::default()), Addr::from("leader:1"));
                for (caller, call_count) in flooders.iter().map(|it| (*it, 5000)).chain([(2, 10)]) {
                    let (file, principal) = (FileId(caller), Principal::Token(TokenId(caller)));
                    for _ in 0..call_count {
                        let watch = Watch { file, past: Version(0) };
                        let call = relay.call(&leader, watch, principal, RELAY_TIMEOUT);
                        assert!(runtime::timeout(Duration::from_micros(100), call).await.is_err());
                    }
                }
                runtime::sleep(Duration::from_secs(1)).await;
            };
            world.machine("follower").run(flooding).await;
            let count = |caller| arrived.lock().iter().filter(|file| file.0 == caller).count();
            assert!((1000..=2048).contains(&count(1)), "{}", count(1));
            assert_eq!(count(2), 10);
        });
    }
}
