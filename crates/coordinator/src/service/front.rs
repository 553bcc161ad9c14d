//! A follower's work for clients: passing their calls on to the leader, and sending equal reads only once.
//!
//! So the leader holds no client's connection, and a client never needs a leader to be replaced.

use std::any::Any;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::level::{Feature, Level};
use protocol::messages::fences::LeaderTime;
use protocol::messages::held::Held;
use protocol::messages::layout::Watch;
use protocol::messages::namespace::Open;
use protocol::messages::numbers::AwaitRuns;
use protocol::messages::relay::{Hop, Relayed};
use protocol::messages::upgrade::GetLevel;
use protocol::wire::{decode_at, encode_at};
use protocol::{Addr, Principal, Refusal, Request};
use rpc::{CallError, Coalescer, HeldPolls, Identity, WeakMap};
use runtime::{Instant, Task};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::SetOnce;

use super::relay::Relay;

/// How long the leader may take, beyond a long poll's own wait. The client gives up sooner, and tries again.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often this member checks that it still follows a leader for which calls are waiting.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A connection to the leader that brings nothing for this long after a ping is replaced.
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a call waits for the successor of a leader that is out of reach, so that clients ask less often in an election.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(250);

const HELD_POLLS_MAX: usize = 32_768;

/// The leader, the method and the encoded request, which includes its principal.
type Question = (Addr, u16, Vec<u8>);

pub(crate) struct Front {
    identity: Identity,
    relay: Relay,
    /// Gives this member's current refusal, which names the leader that it follows.
    not_leader: Box<dyn Fn() -> Refusal + Send + Sync>,
    /// One task watches a leader for all the calls that are waiting on it.
    watches: WeakMap<Addr, OnceLock<LeaderWatch>>,
    /// The leader that an attempt to connect has last waited for in vain, and when it gave up.
    out_of_reach: Mutex<Option<(Addr, Instant)>>,
    reads: Coalescer<Question, Bytes>,
    polls: Arc<HeldPolls<Question, Bytes>>,
}

struct LeaderWatch {
    deposed: Arc<SetOnce<()>>,
    _task: Task,
}

impl Front {
    pub fn new(identity: Identity, not_leader: impl Fn() -> Refusal + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            relay: Relay::new(identity.clone()),
            identity,
            not_leader: Box::new(not_leader),
            watches: WeakMap::default(),
            out_of_reach: Mutex::default(),
            reads: Coalescer::default(),
            polls: HeldPolls::new(HELD_POLLS_MAX),
        })
    }

    /// A read shares only a call that is sent after it has arrived, so its answer is as new as the leader's own would be (W5).
    pub async fn forward<R: Request>(
        self: &Arc<Self>,
        leader: Addr,
        request: R,
        principal: Principal,
        retired: Option<u32>,
        expiry: Option<LeaderTime>,
    ) -> Result<R::Reply, Refusal> {
        let is_shared = is_prompt_read(&request);
        let hop = Hop::ToLeader { principal, retired: retired.into() };
        let relayed = Relayed { hop, request, expiry: expiry.into() };
        // The client may have heard of a new level before this member has.
        let Ok(encoded) = encode_at(self.identity.level(), &relayed) else {
            return Err((self.not_leader)());
        };
        let (question, any) =
            (|| (leader.clone(), R::METHOD, encoded.to_vec()), &relayed.request as &dyn Any);
        if let Some(watch) = any.downcast_ref::<Watch>() {
            return Ok(decode(
                &Box::pin(self.poll(question(), relayed.hop, watch.clone(), principal)).await?,
            ));
        }
        if let Some(runs) = any.downcast_ref::<AwaitRuns>() {
            return Ok(decode(&Box::pin(self.poll(question(), relayed.hop, runs.clone(), principal)).await?));
        }
        if !is_shared {
            return self.send(&leader, relayed, principal).await;
        }
        let (front, key) = (self.clone(), question());
        let sending = async move { encode(&front.send(&leader, relayed, principal).await) };
        let outcome = self.reads.fresh(key, sending).await;
        decode(&outcome)
    }

    /// Answers the long poll of a reader that waits for a file's next lease or numbers.
    async fn poll<R: Request>(
        self: &Arc<Self>,
        question: Question,
        hop: Hop,
        request: R,
        principal: Principal,
    ) -> Result<Bytes, Refusal> {
        let leader = question.0.clone();
        let ordinary = async {
            let relayed = Relayed::new(hop.clone(), request.clone());
            Ok(encode(&self.send(&leader, relayed, principal).await?))
        };
        if !self.identity.level().has(Feature::Guides) {
            return ordinary.await;
        }
        let hold = |last: &Bytes| {
            let relayed = Relayed::new(hop.clone(), Held::new(request.clone(), &decode(last)));
            let (front, leader) = (self.clone(), leader.clone());
            async move { Ok(encode(&front.send(&leader, relayed, principal).await?)) }
        };
        self.polls.poll(question, ordinary, hold).await
    }

    async fn send<R: Request>(
        self: &Arc<Self>,
        leader: &Addr,
        relayed: Relayed<R>,
        principal: Principal,
    ) -> Result<R::Reply, Refusal> {
        if !self.follows(leader) {
            return Err((self.not_leader)());
        }
        // A call that waited for another attempt would outlast its client's patience, and so never send that elsewhere.
        if self
            .out_of_reach
            .lock()
            .as_ref()
            .is_some_and(|(it, at)| it == leader && at.elapsed() < PING_TIMEOUT)
        {
            return Err(self.without_naming(leader));
        }
        runtime::cover("a follower relays a call");
        let began = runtime::now();
        let watch = self.watches.get(leader.clone());
        let deposed = &watch.get_or_init(|| self.watch(leader)).deposed;
        let outcome = tokio::select! {
            biased;
            outcome = self.relay.call(leader, relayed, principal, RELAY_TIMEOUT) => outcome,
            _ = deposed.wait() => return Err(Refusal::InDoubt),
        };
        match outcome {
            Ok(reply) => Ok(reply),
            Err(CallError::Refused(refusal)) => Err(refusal),
            Err(CallError::Lost { .. }) => Err(Refusal::InDoubt),
            Err(CallError::Unreachable { .. }) => {
                let is_silent = began.elapsed() >= PING_TIMEOUT;
                let _ = runtime::timeout(SUCCESSOR_TIMEOUT, deposed.wait()).await;
                if is_silent {
                    *self.out_of_reach.lock() = Some((leader.clone(), runtime::now()));
                }
                Err(self.without_naming(leader))
            }
        }
    }

    /// Naming a leader that is out of reach would send every client to it.
    fn without_naming(&self, leader: &Addr) -> Refusal {
        match (self.not_leader)() {
            Refusal::NotLeader { leader: named, members } => {
                Refusal::NotLeader { leader: named.filter(|it| it != leader), members }
            }
            other => other,
        }
    }

    fn follows(&self, leader: &Addr) -> bool {
        matches!((self.not_leader)(), Refusal::NotLeader { leader: Some(it), .. } if it == *leader)
    }

    /// After a partition, TCP's back-off would keep a connection dead long after a new one would work. So one is closed when
    /// its leader is lost, or when it falls silent.
    fn watch(self: &Arc<Self>, leader: &Addr) -> LeaderWatch {
        let (front, leader, deposed) = (self.clone(), leader.clone(), Arc::new(SetOnce::new()));
        let is_deposed = deposed.clone();
        let task = Task::spawn(async move {
            let following = async {
                runtime::sleep(LEADER_CHECK_INTERVAL).await;
                while front.follows(&leader) {
                    runtime::sleep(LEADER_CHECK_INTERVAL).await;
                }
            };
            let pinging = async {
                loop {
                    runtime::sleep(PING_TIMEOUT / 2).await;
                    let connections = front.relay.connections_in_use(&leader);
                    join_all(connections.iter().map(|it| it.call(&GetLevel, PING_TIMEOUT))).await;
                }
            };
            tokio::select! {
                biased;
                () = following => {}
                () = pinging => {}
            }
            front.watches.remove(&leader);
            front.relay.connections_in_use(&leader).iter().for_each(|it| it.close("it no longer leads"));
            let _ = is_deposed.set(());
        });
        LeaderWatch { deposed, _task: task }
    }
}

fn encode(reply: &impl Serialize) -> Bytes {
    encode_at(Level::NEWEST, reply).expect("the newest level can encode any reply").into()
}

fn decode<T: DeserializeOwned>(reply: &[u8]) -> T {
    decode_at(Level::NEWEST, reply).expect("it has just been encoded")
}

/// A long poll isn't shared, since it might wait for the one under way and then be held itself.
fn is_prompt_read<R: Request>(request: &R) -> bool {
    let is_look_up = (request as &dyn Any).downcast_ref().is_some_and(|it: &Open| it.create.is_none());
    R::MAX_WAIT.is_zero() && (R::IS_READ_ONLY || is_look_up)
}
