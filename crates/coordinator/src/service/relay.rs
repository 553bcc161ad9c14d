//! Making calls on clients' behalf, over a few connections that they all share.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::{Addr, Principal, Refusal, Request};
use rpc::{CallError, Connection, Identity, Pool, WeakMap};
use runtime::Instant;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

/// The most that a call counts for.
const CALL_BYTES_MAX: usize = 4 << 20;
/// What a call counts for beyond its request and its reply, so that the number of long polls is bounded too.
const CALL_BYTES: usize = 2 << 10;
/// A principal makes no more calls while this much is out for callers of its that have hung up.
const ABANDONED_BYTES_MAX: usize = 4 << 20;
/// The most that is out on one connection. That is within the callee's window for it, so no call waits there for another's answer.
const LANE_BYTES: usize = 2 * CALL_BYTES_MAX;
const LANE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Relay {
    identity: Identity,
    /// Each but the first was added when the others were full, so the limits on clients' calls bound their number.
    lanes: Mutex<Vec<Lane>>,
    abandoned_bytes: WeakMap<Principal, watch::Sender<usize>>,
}

struct Lane {
    pool: Pool,
    room: Arc<Semaphore>,
    last_used: Instant,
}

impl Lane {
    fn is_empty(&self) -> bool {
        self.room.available_permits() == LANE_BYTES
    }
}

impl Relay {
    pub fn new(identity: Identity) -> Self {
        Self { identity, lanes: Mutex::default(), abandoned_bytes: WeakMap::default() }
    }

    fn connection_with_room(&self, addr: &Addr, bytes: u32) -> (Connection, OwnedSemaphorePermit) {
        let (mut lanes, now) = (self.lanes.lock(), runtime::now());
        if lanes.len() > 1 {
            lanes.pop_if(|lane| lane.is_empty() && now - lane.last_used > LANE_IDLE_TIMEOUT);
        }
        loop {
            for lane in lanes.iter_mut() {
                if let Ok(room) = lane.room.clone().try_acquire_many_owned(bytes) {
                    lane.last_used = now;
                    return (lane.pool.get(addr), room);
                }
            }
            lanes.push(Lane {
                pool: Pool::new(self.identity.clone()),
                room: Arc::new(Semaphore::new(LANE_BYTES)),
                last_used: now,
            });
        }
    }

    /// The connections to `addr` on which calls may be waiting.
    pub fn connections_in_use(&self, addr: &Addr) -> Vec<Connection> {
        let lanes = self.lanes.lock();
        let in_use = lanes.iter().filter(|lane| !lane.is_empty() && lane.pool.has(addr));
        in_use.map(|lane| lane.pool.get(addr)).collect()
    }

    /// While its client waits, a call is bounded by that client's share of this node's memory. A call that has been sent goes on
    /// if the client hangs up, and then counts here, or hanging up would let a client queue calls without end.
    pub async fn call<R: Request>(
        &self,
        addr: &Addr,
        request: R,
        principal: Principal,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let abandoned = self.abandoned_bytes.get(principal);
        drop(abandoned.subscribe().wait_for(|bytes| *bytes < ABANDONED_BYTES_MAX).await);
        let request_bytes = postcard::experimental::serialized_size(&request).expect("it can be encoded");
        let bytes = (request_bytes + request.reply_bytes() + CALL_BYTES).min(CALL_BYTES_MAX);
        let (connection, room) = self.connection_with_room(addr, bytes as u32);
        let (mut reply, outcome) = oneshot::channel();
        runtime::spawn(async move {
            let mut calling = pin!(connection.call(&request, timeout));
            tokio::select! {
                biased;
                () = reply.closed() => {
                    abandoned.send_modify(|total| *total += bytes);
                    drop(calling.await);
                    abandoned.send_modify(|total| *total -= bytes);
                }
                outcome = &mut calling => drop(reply.send(outcome)),
            }
            drop(room);
        });
        outcome.await.unwrap_or(Err(Refusal::InDoubt.into()))
    }
}

#[cfg(test)]
mod tests {
    use protocol::messages::layout::Watch;
    use protocol::{FileId, TokenId, Version};
    use rpc::Router;

    use super::*;
    use crate::service::front::RELAY_TIMEOUT;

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
