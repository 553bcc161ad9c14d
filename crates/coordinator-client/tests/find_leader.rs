//! Finding the coordinators' leader, over real sockets and over the simulated network, which must agree.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::{FindLeader, GetMembers};
use protocol::messages::relay::Relayed;
use protocol::{Access, Addr, FileId, Refusal, Request, Version};
use rpc::{CallError, Identity, Router};
use runtime::Task;
use serde::{Deserialize, Serialize};
use tallyfs_coordinator_client::{CoordinatorClient, Purpose};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for every member to have been tried.
const A_WHILE: Duration = Duration::from_millis(200);

/// A request that is answered with its own number, unless the member has been told to refuse.
#[derive(Clone, Serialize, Deserialize)]
struct Echo(u64);

impl Request for Echo {
    type Reply = u64;
    const METHOD: u16 = 1;

    fn access(&self) -> Access<'_> {
        Access::Admin
    }
}

struct Member {
    addr: Addr,
    refusal: Arc<Mutex<Option<Refusal>>>,
    members: Arc<Mutex<Vec<Addr>>>,
    _serving: Task,
}

impl Member {
    async fn start(host: &str) -> Self {
        let refusal = Arc::new(Mutex::new(None));
        let mut router = Router::default();
        router.call(&refusal, async |refusal: Arc<Mutex<Option<Refusal>>>, Echo(number)| {
            refusal.lock().clone().map_or(Ok(number), Err)
        });
        router.call(&refusal, async |refusal: Arc<Mutex<Option<Refusal>>>, _: Relayed<Echo>| {
            Err(refusal.lock().clone().expect("only a follower is asked to relay"))
        });
        let members = Arc::new(Mutex::new(Vec::new()));
        router.call(&members, async |members: Arc<Mutex<Vec<Addr>>>, GetMembers| Ok(members.lock().clone()));
        let listener = runtime::net::listen(&format!("{host}:0")).await.unwrap();
        let addr = listener.addr().into();
        Self {
            addr,
            refusal,
            members,
            _serving: Task::spawn(rpc::serve(listener, Identity::default(), router)),
        }
    }
}

/// An address at which nothing listens.
fn dead_addr(host: &str) -> Addr {
    format!("{host}:1").into()
}

fn on_both_networks<F: Future<Output = ()> + Send + 'static>(test: fn(&'static str) -> F) {
    let bounded = async move |host| runtime::timeout(2 * TIMEOUT, test(host)).await.expect("it ends");
    tokio::runtime::Runtime::new().unwrap().block_on(bounded("127.0.0.1"));
    for seed in 0..3 {
        sim_runtime::run(seed, async move |world| {
            world.machine("node").run(async move { bounded("node").await }).await
        });
    }
}

#[test]
fn one_live_follower_is_enough_to_find_the_leader() {
    on_both_networks(|host| async move {
        let leader = Member::start(host).await;
        let follower = Member::start(host).await;
        for (hint, members) in [(Some(leader.addr.clone()), vec![]), (None, vec![leader.addr.clone()])] {
            *follower.refusal.lock() = Some(Refusal::NotLeader { leader: hint, members });
            let seeds = vec![dead_addr(host), follower.addr.clone()];
            let coordinators = CoordinatorClient::new(seeds, Identity::client());
            assert_eq!(coordinators.call(&Echo(1), TIMEOUT).await, Ok(1));
            assert_eq!(coordinators.likely_leader(), leader.addr);
        }
    });
}

#[test]
fn a_members_refusal_is_reported_rather_than_an_unreachable_member() {
    on_both_networks(|host| async move {
        let member = Member::start(host).await;
        let refusal = Refusal::NotLeader { leader: None, members: vec![dead_addr(host)] };
        *member.refusal.lock() = Some(refusal.clone());
        let coordinators = CoordinatorClient::new(vec![member.addr.clone()], Identity::client());
        assert_eq!(coordinators.call(&Echo(1), A_WHILE).await, Err(CallError::Refused(refusal)));
    });
}

#[test]
fn an_idle_caller_that_has_met_only_the_leader_finds_a_successor_that_joined_later() {
    sim_runtime::run(0, async |world| {
        let story = async {
            let (first, next) = (Member::start("node").await, Member::start("node").await);
            let coordinators = CoordinatorClient::new(vec![first.addr.clone()], Identity::client());
            assert_eq!(coordinators.call(&Echo(1), TIMEOUT).await, Ok(1));
            runtime::sleep(TIMEOUT).await;
            first.members.lock().push(next.addr.clone());
            runtime::sleep(Duration::from_secs(7)).await;
            drop(first);
            assert_eq!(coordinators.call(&Echo(2), TIMEOUT).await, Ok(2));
        };
        world.machine("node").run(story).await
    });
}

#[test]
fn calls_to_a_leader_that_is_too_late_are_resent_one_at_a_time_and_still_end_by_their_deadlines() {
    sim_runtime::run(0, async |world| {
        let story = async {
            let (arrivals, mut router) = (Arc::new(Mutex::new(0)), Router::default());
            router.call(&arrivals, async |arrivals: Arc<Mutex<u32>>, Echo(_)| {
                *arrivals.lock() += 1;
                std::future::pending().await
            });
            let listener = runtime::net::listen("node:1").await.unwrap();
            let _serving = Task::spawn(rpc::serve(listener, Identity::default(), router));
            let coordinators = CoordinatorClient::new(vec!["node:1".into()], Identity::client());

            let began = runtime::now();
            let call = async |number| coordinators.call(&Echo(number), TIMEOUT).await.unwrap_err();
            assert!(join_all((0..100).map(call)).await.iter().all(CallError::is_in_doubt));
            assert!(began.elapsed() <= TIMEOUT + Duration::from_secs(2), "{:?}", began.elapsed());
            assert!((101..=110).contains(&*arrivals.lock()), "{arrivals:?}");
        };
        world.machine("node").run(story).await
    });
}

#[test]
fn calls_whose_futures_are_put_aside_keep_no_other_out_of_a_narrow_window() {
    sim_runtime::run(0, async |world| {
        let story = async {
            let mut router = Router::default();
            router.call(&Arc::new(()), async |_, Echo(number)| {
                runtime::sleep(Duration::from_secs(number)).await;
                Ok(number)
            });
            let listener = runtime::net::listen("node:1").await.unwrap();
            let _serving = Task::spawn(rpc::serve(listener, Identity::default(), router));
            let coordinators = CoordinatorClient::new(vec!["node:1".into()], Identity::client());
            coordinators.call(&Echo(100), Duration::from_secs(1)).await.unwrap_err();

            // That timeout has left one place. The first of these takes it, and the second waits at the head of the line.
            let mut put_aside = [(); 2].map(|()| Box::pin(coordinators.call(&Echo(0), TIMEOUT)));
            assert!(put_aside.iter_mut().all(|call| call.now_or_never().is_none()));
            assert_eq!(coordinators.call(&Echo(0), TIMEOUT).await, Ok(0));
        };
        world.machine("node").run(story).await
    });
}

/// Has one client call a leader that takes 400 ms over each answer, so that the client makes ten calls a second. Each caller
/// insists on an answer, and then calls again. Gives the longest that a caller of each kind went without one.
fn longest_waits<const N: usize>(kinds: [(usize, Purpose, Duration); N]) -> [Duration; N] {
    sim_runtime::run(0, async move |world| {
        let story = async move {
            let mut router = Router::default();
            router.call(&Arc::new(()), async |_, Echo(number)| {
                runtime::sleep(Duration::from_millis(390 + runtime::random_below(20))).await;
                Ok(number)
            });
            let listener = runtime::net::listen("node:1").await.unwrap();
            let _serving = Task::spawn(rpc::serve(listener, Identity::default(), router));
            let coordinators = &CoordinatorClient::new(vec!["node:1".into()], Identity::client());

            let end = runtime::now() + Duration::from_secs(200);
            let caller = |purpose, timeout| async move {
                let mut longest = Duration::ZERO;
                while runtime::now() < end {
                    let began = runtime::now();
                    while coordinators.call_as(purpose, &Echo(0), timeout).await.is_err() {}
                    longest = longest.max(began.elapsed());
                }
                longest
            };
            let waits = kinds.map(|(count, purpose, timeout)| async move {
                join_all((0..count).map(|_| caller(purpose, timeout))).await.into_iter().max().unwrap()
            });
            join_all(waits).await.try_into().unwrap()
        };
        world.machine("node").run(story).await
    })
}

/// As an appender's request for a lease is, which is made again whenever it times out.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(3);

#[test]
fn users_calls_keep_no_background_call_out_of_a_narrow_window() {
    let [_, background] =
        longest_waits([(100, Purpose::Query, TIMEOUT), (1, Purpose::Background, BACKGROUND_TIMEOUT)]);
    assert!(background < Duration::from_secs(2), "{background:?}");
}

#[test]
fn background_calls_take_turns_in_a_narrow_window_and_keep_no_user_out() {
    let [user, background] =
        longest_waits([(1, Purpose::Query, TIMEOUT), (100, Purpose::Background, BACKGROUND_TIMEOUT)]);
    assert!(background < Duration::from_secs(15), "a turn comes every 12 s, but one took {background:?}");
    assert!(user < Duration::from_secs(2), "{user:?}");
}

/// A client with 300 files in need of a lease is cut off from three members for `cut_off_for`. If `is_leader_replaced`, it
/// then finds the leader paused, and replaced `ELECTION` later. Gives how long after that its last call is answered.
fn recovery_time(seed: u64, cut_off_for: Duration, is_leader_replaced: bool) -> Duration {
    const ELECTION: Duration = Duration::from_secs(1);
    sim_runtime::run(seed, async move |world| {
        let (client, machines) = (world.machine("client"), ["a", "b", "c"].map(|name| world.machine(name)));
        let addrs = ["a:1", "b:1", "c:1"].map(Addr::from);
        let leader = Arc::new(Mutex::new(addrs[0].clone()));
        for (machine, addr) in machines.iter().zip(addrs.clone()) {
            let state = Arc::new((addr.clone(), leader.clone()));
            let lead = |state: Arc<(Addr, Arc<Mutex<Addr>>)>| match state.1.lock().clone() {
                leader if leader == state.0 => Ok(leader),
                leader => Err(Refusal::NotLeader { leader: Some(leader), members: Vec::new() }),
            };
            let mut router = Router::default();
            router.call(&state, move |state, FindLeader| ready(lead(state)));
            router.call(&state, move |state, GetMembers| ready(lead(state).map(|_| Vec::new())));
            router.call(&state, move |state, _: AwaitLease| ready(lead(state).map(|_| Vec::new())));
            // No follower relays, so only a call that reaches the leader itself is answered.
            router.call(&state, move |state, _: Relayed<AwaitLease>| ready(lead(state).map(|_| Vec::new())));
            let listener = machine.run(async move { runtime::net::listen(&addr).await.unwrap() }).await;
            machine.spawn(rpc::serve(listener, Identity::default(), router));
        }
        let seeds = addrs.to_vec();
        let coordinators =
            Arc::new(client.run(async { CoordinatorClient::new(seeds, Identity::client()) }).await);
        let ask_for_leases = || {
            let coordinators = coordinators.clone();
            client.spawn(async move {
                let ask = async |file| {
                    let request = AwaitLease { file: FileId(file), past: Version(0) };
                    while coordinators
                        .call_as(Purpose::Background, &request, BACKGROUND_TIMEOUT)
                        .await
                        .is_err()
                    {}
                };
                join_all((0..300).map(ask)).await;
            })
        };
        ask_for_leases().await;
        world.network().partition(std::slice::from_ref(&client), &machines);
        let asking = ask_for_leases();
        runtime::sleep(cut_off_for).await;
        world.network().heal();
        if is_leader_replaced {
            machines[0].pause();
            runtime::sleep(ELECTION).await;
            *leader.lock() = addrs[1].clone();
        }
        let began = runtime::now();
        asking.await;
        began.elapsed()
    })
}

#[test]
fn a_long_partition_slows_neither_its_own_recovery_nor_the_next_failover_by_much() {
    for (seed, is_leader_replaced) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let took = recovery_time(seed, Duration::from_millis(60_000 + 420 * seed), is_leader_replaced);
        assert!(took < Duration::from_millis(1500), "{took:?}, seed {seed}, {is_leader_replaced}");
    }
}

#[test]
fn a_call_about_membership_that_is_put_aside_keeps_no_other_from_leaving_a_silent_leader() {
    sim_runtime::run(0, async |world| {
        let [silent, _] = ["silent", "next"].map(|name| {
            let (machine, addr) = (world.machine(name), format!("{name}:1"));
            let mut router = Router::default();
            router.call(&Arc::new(Addr::from(addr.clone())), async |addr, FindLeader| Ok(Addr::clone(&addr)));
            router.call(&Arc::new(()), async |_, GetMembers| Ok(Vec::new()));
            router.call(&Arc::new(()), async |_, Echo(number)| Ok(number));
            machine.spawn(async move {
                rpc::serve(runtime::net::listen(&addr).await.unwrap(), Identity::default(), router).await;
            });
            machine
        });
        runtime::sleep(A_WHILE).await;
        let story = async move {
            let coordinators = CoordinatorClient::new(vec!["silent:1".into()], Identity::client());
            coordinators.call(&Echo(0), TIMEOUT).await.unwrap();
            coordinators.learn_members(&["silent:1".into(), "next:1".into()]);
            silent.pause();

            // It is polled only until it has begun to look for a new leader.
            let mut put_aside = Box::pin(coordinators.call(&GetMembers, TIMEOUT));
            assert!(put_aside.as_mut().now_or_never().is_none());
            runtime::sleep(Duration::from_millis(450)).await;
            let _ = put_aside.as_mut().now_or_never();
            let began = runtime::now();
            assert_eq!(coordinators.call(&Echo(1), TIMEOUT).await, Ok(1));
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
        };
        world.machine("client").run(story).await
    });
}

#[test]
fn a_client_asks_a_slow_leader_whether_it_leads_no_more_often_for_many_stalled_files_than_for_one() {
    let questions_with = |files: u64| {
        sim_runtime::run(0, async move |world| {
            let questions = Arc::new(Mutex::new(0));
            let mut router = Router::default();
            router.call(&questions, async |questions, FindLeader| {
                *questions.lock() += 1;
                Ok(Addr::from("leader:1"))
            });
            router.call(&questions, async |_, GetMembers| Ok(Vec::new()));
            router.call(&questions, async |_, _: AwaitLease| {
                runtime::sleep(AwaitLease::MAX_WAIT).await;
                Ok(Vec::new())
            });
            world.machine("leader").spawn(async move {
                rpc::serve(runtime::net::listen("leader:1").await.unwrap(), Identity::default(), router)
                    .await;
            });
            runtime::sleep(A_WHILE).await;
            let waiting = async move {
                let coordinators = CoordinatorClient::new(vec!["leader:1".into()], Identity::client());
                let ask = async |file| {
                    coordinators
                        .call(&AwaitLease { file: FileId(file), past: Version(0) }, TIMEOUT)
                        .await
                        .unwrap()
                };
                join_all((0..files).map(ask)).await;
            };
            world.machine("client").run(waiting).await;
            *questions.lock()
        })
    };
    let (one, many) = (questions_with(1), questions_with(50));
    assert!(one > 0 && many <= one + 2, "{one} for one file, and {many} for fifty");
}

#[test]
fn a_patient_call_waits_for_a_slow_leader_and_not_for_one_that_is_cut_off() {
    const SECOND: Duration = Duration::from_secs(1);
    sim_runtime::run(0, |world| async move {
        let (leader, server) = (world.machine("leader"), world.machine("server"));
        leader.spawn(async {
            let mut router = Router::default();
            router.call(&Arc::new(()), async |_: Arc<()>, Echo(seconds)| {
                runtime::sleep(Duration::from_secs(seconds)).await;
                Ok(seconds)
            });
            rpc::serve(runtime::net::listen("leader:1").await.unwrap(), Identity::default(), router).await;
        });
        let calling = server.clone().spawn(async move {
            let client = CoordinatorClient::new(vec!["leader:1".to_owned().into()], Identity::default());
            assert_eq!(client.call_as(Purpose::Patient, &Echo(5), SECOND).await.unwrap(), 5);
            world.network().cut(&leader, &server);
            let began = runtime::now();
            client.call_as(Purpose::Patient, &Echo(0), SECOND).await.unwrap_err();
            assert!(began.elapsed() < SECOND * 11 / 10, "{:?}", began.elapsed());
        });
        calling.await.unwrap();
    });
}
