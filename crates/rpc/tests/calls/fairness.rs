//! The order in which principals get turns from a fair queue, and a node's threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::messages::namespace::Stat;
use protocol::messages::relay::{Hop, Relayed};
use protocol::{FilePath, Principal, Refusal, TokenId};
use tallyfs_rpc::{Connection, FairQueue, Identity, Router, current_principal, serve};
use tokio::sync::SetOnce;

use crate::node::until;

const MILLISECOND: Duration = Duration::from_millis(1);

fn token(id: u64) -> Principal {
    Principal::Token(TokenId(id))
}

fn simulated(test: impl Future<Output = ()> + 'static) {
    sim_runtime::run(0, async move |world| world.machine("node").run(test).await);
}

/// Has all of `work` wait for the queue at once, and gives the tokens in the order of their turns.
async fn turns_of(queue: &Arc<FairQueue>, work: impl IntoIterator<Item = (u64, Duration)>) -> Vec<u64> {
    let order = Mutex::new(Vec::new());
    let working = work.into_iter().map(async |(id, cost)| {
        let mut turn = queue.turn(token(id)).await;
        order.lock().push(id);
        runtime::sleep(cost).await;
        turn.charge(cost);
    });
    join_all(working).await;
    order.into_inner()
}

#[test]
fn principals_get_equal_time_whatever_their_work_costs_and_however_much_they_queue() {
    simulated(async {
        let work = [[(1, 10 * MILLISECOND); 1000].as_slice(), &[(2, MILLISECOND); 200]].concat();
        let order = turns_of(&FairQueue::new(1), work).await;
        let costly_turns = order[..110].iter().filter(|id| **id == 1).count();
        assert!((9..=11).contains(&costly_turns), "{costly_turns}");
    });
}

#[test]
fn a_principal_saves_only_a_little_up_while_it_is_idle() {
    simulated(async {
        let queue = FairQueue::new(1);
        turns_of(&queue, [(1, MILLISECOND); 1000]).await;
        let order = turns_of(&queue, [[(2, MILLISECOND); 100], [(1, MILLISECOND); 100]].concat()).await;
        assert_eq!(order[..15], [2; 15]);
        assert!(order[25..45].iter().filter(|id| **id == 1).count() >= 9, "{order:?}");
    });
}

#[test]
fn one_slow_turn_does_not_leave_a_principal_behind_all_the_work_of_a_crowd() {
    simulated(async {
        let queue = FairQueue::new(1);
        turns_of(&queue, [(0, 4 * MILLISECOND)]).await;
        let crowd = (0..10_000).map(|nth| (1 + nth % 200, MILLISECOND / 100));
        let order = turns_of(&queue, crowd.chain([(0, MILLISECOND / 100)])).await;
        let place = order.iter().position(|id| *id == 0).unwrap();
        assert!(place < 1000, "it waited for {place} turns");
    });
}

#[test]
fn a_principal_that_is_alone_gets_every_turn_until_their_cost_fills_the_backlog() {
    simulated(async {
        let queue = FairQueue::new(100);
        queue.set_backlog_max(10 * MILLISECOND);
        let free_turns =
            || std::iter::from_fn(|| queue.turn(token(1)).now_or_never()).collect::<Vec<_>>().len();
        assert_eq!(free_turns(), 100);
        turns_of(&queue, [(1, 2 * MILLISECOND); 100]).await;
        assert!((5..=6).contains(&free_turns()));
        queue.set_turns_max(0);
        assert_eq!(free_turns(), 0);
    });
}

#[test]
fn only_a_light_user_gets_a_spare_turn() {
    simulated(async {
        let queue = FairQueue::with_spare_turns(1, 1);
        turns_of(&queue, [(1, MILLISECOND); 100]).await;
        let _held = queue.turn(token(1)).await;
        assert!(queue.turn(token(1)).now_or_never().is_none());
        assert!(queue.turn(token(2)).now_or_never().is_some());
    });
}

/// Light users take spare turns as they arrive, so the turns under way never fall to the number that others may have.
#[test]
fn a_stream_of_light_users_does_not_keep_a_heavier_one_waiting() {
    simulated(async {
        let queue = FairQueue::with_spare_turns(1, 1);
        turns_of(&queue, [(0, MILLISECOND); 100]).await;
        let mut held = queue.turn(token(1)).await;
        let mut waiting = Box::pin(queue.turn(token(0)));
        for light_user in 2..1000 {
            if waiting.as_mut().now_or_never().is_some() {
                return;
            }
            drop(std::mem::replace(&mut held, queue.turn(token(light_user)).await));
        }
        panic!("it was passed over a thousand times");
    });
}

/// The costly principal is far ahead of the flood when it gets its overdue turn.
#[test]
fn an_overdue_turn_does_not_put_newcomers_behind_a_flood() {
    simulated(async {
        let (queue, flood_cost) = (FairQueue::new(1), MILLISECOND / 10);
        let flood =
            turns_of(&queue, [vec![(0, 1000 * MILLISECOND); 2], vec![(1, flood_cost); 9000]].concat());
        let newcomer = async {
            runtime::sleep(2100 * MILLISECOND).await;
            let began = runtime::now();
            for _ in 0..10 {
                turns_of(&queue, [(2, Duration::ZERO)]).await;
            }
            began.elapsed()
        };
        let (_, waited) = futures::join!(flood, newcomer);
        assert!(waited <= 20 * flood_cost, "ten turns took {waited:?}");
    });
}

#[test]
fn a_waiter_that_gives_up_loses_no_turn() {
    simulated(async {
        let queue = FairQueue::new(1);
        let held = queue.turn(token(1)).await;
        assert!(queue.turn(token(2)).now_or_never().is_none());
        let mut granted_too_late = Box::pin(queue.turn(token(3)));
        assert!(granted_too_late.as_mut().now_or_never().is_none());
        drop(held);
        drop(granted_too_late);
        assert!(queue.turn(token(4)).now_or_never().is_some());
    });
}

/// Requests that all become ready at once, and then each keep a thread busy.
#[derive(Default)]
struct Busy {
    arrived: AtomicUsize,
    go: SetOnce<()>,
    order: Mutex<Vec<Option<Principal>>>,
}

/// This is in real time, since a simulated task takes none. It counts requests, and doesn't time them.
#[test]
fn a_flood_of_ready_requests_is_overtaken_by_other_principals() {
    const FLOOD: usize = 1000;
    let tokio = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    tokio.block_on(async {
        let (busy, mut router) = (Arc::new(Busy::default()), Router::default());
        router.share_threads().call(&busy, async |busy, _: Relayed<Stat>| {
            busy.arrived.fetch_add(1, SeqCst);
            busy.go.wait().await;
            let began = runtime::now();
            while began.elapsed() < MILLISECOND {}
            busy.order.lock().push(current_principal());
            Err(Refusal::Removed)
        });
        let listener = runtime::net::listen("127.0.0.1:0").await.unwrap();
        let follower = Connection::open(listener.addr().into(), Identity::default());
        runtime::spawn(serve(listener, Identity::default(), router));
        let relay = |principal| {
            follower.send(
                &Relayed {
                    hop: Hop::ToLeader { principal, retired: None.into() },
                    request: Stat { path: FilePath::root() },
                    expiry: None.into(),
                },
                &[],
            )
        };
        let flood: Vec<_> = (0..FLOOD).map(|_| relay(token(1))).collect();
        until(|| busy.arrived.load(SeqCst) == FLOOD).await;
        busy.go.set(()).unwrap();
        let late = relay(token(2));
        until(|| busy.arrived.load(SeqCst) > FLOOD).await;
        let done_on_arrival = busy.order.lock().len();
        join_all(flood.into_iter().chain([late])).await;
        let place =
            busy.order.lock().iter().position(|it| *it == Some(token(2))).expect("it ran as its client");
        assert!(
            place.max(done_on_arrival) < FLOOD / 2,
            "it arrived after {done_on_arrival}, and ran after {place}"
        );
    });
}
