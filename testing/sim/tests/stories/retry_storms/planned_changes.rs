//! What writers with few records wait for while nothing fails, on a network whose round trips outweigh all else.

use protocol::Version;
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::AwaitLease;
use protocol::messages::width::WidthLimits;
use sim_runtime::Conditions;

use super::*;

const ONE_WAY: Duration = Duration::from_millis(2);
/// An append takes two round trips and a sync. One that is slower than this has made a third.
const ORDINARY: Duration = Duration::from_millis(11);

async fn writers(world: &World, count: usize, path: impl Fn(usize) -> String) -> Crowd {
    let mut crowd = Crowd::without_clients(world).await;
    let sync = Duration::from_micros(300);
    for machine in crowd.servers.iter().chain(&crowd.coordinators) {
        machine.disk().set_latency(DiskLatency { sync: sync..=sync, ..DiskLatency::default() });
    }
    let latency = ONE_WAY..=ONE_WAY;
    world.network().set_conditions(Conditions {
        latency,
        partial_one_in: usize::MAX,
        ..Conditions::default()
    });
    for (nth, machine) in machines(world, "client", 0..count).into_iter().enumerate() {
        let (connecting, path) = (Client::connect(crowd.members()), path(nth));
        let opening = async move {
            let appender = connecting.await.unwrap().appender(&path).await.unwrap();
            appender.append("first").await.unwrap().await.unwrap();
            appender
        };
        crowd.clients.push((machine.clone(), vec![Rc::new(machine.run(opening).await)]));
    }
    crowd
}

/// Has each writer append at random times, and gives how many appends there were and the times of the slow ones.
async fn append_for(crowd: &Crowd, span: Duration, mean_gap: Duration) -> (usize, Vec<Duration>) {
    let writing = crowd.clients.iter().map(|(machine, appenders)| {
        let appender = appenders[0].clone();
        machine.spawn(async move {
            let (end, mut times) = (runtime::now() + span, Vec::new());
            loop {
                let gap = mean_gap.mul_f64(-((1 + runtime::random_below(1000)) as f64 / 1000.0).ln());
                if runtime::now() + gap >= end {
                    return times;
                }
                runtime::sleep(gap).await;
                let began = runtime::now();
                appender.append("record").await.unwrap().await.unwrap();
                times.push(began.elapsed());
            }
        })
    });
    let times = Vec::from_iter(join_all(writing).await.into_iter().flat_map(Option::unwrap));
    let mut slow = Vec::from_iter(times.iter().copied().filter(|time| *time > ORDINARY));
    slow.sort();
    println!(
        "{} of {} were slow: {:.0?}",
        slow.len(),
        times.len(),
        Vec::from_iter(slow.iter().step_by(1 + slow.len() / 20))
    );
    (times.len(), slow)
}

async fn as_operator(world: &World, crowd: &Crowd, work: impl AsyncFnOnce(Client) + 'static) {
    let connecting = Client::connect(crowd.members());
    world.machine("operator").run(async move { work(connecting.await.unwrap()).await }).await;
}

#[test]
fn leases_that_retention_ends_slow_under_a_hundredth_of_the_appends() {
    sim_runtime::run(0, move |world| async move {
        let crowd = writers(&world, 60, |nth| format!("/queues/{}", nth % 3)).await;
        as_operator(&world, &crowd, async |client| {
            let (node, retention) = (
                client.look_up("/queues").await.unwrap().unwrap(),
                Some(Retention::new(Some(60 * SECOND), None)),
            );
            client.change(&SetRetention { path: "/queues".parse().unwrap(), node, retention }).await.unwrap();
        })
        .await;
        let (count, slow) = append_for(&crowd, 60 * SECOND, SECOND * 3 / 4).await;
        assert!(crowd.status(&world).await.lease_move_count >= 9);
        assert!(slow.len() < count / 100);
    });
}

#[test]
fn most_writers_of_a_lease_that_is_split_have_shaken_hands_before_their_next_record() {
    sim_runtime::run(0, move |world| async move {
        let crowd = writers(&world, 60, |_| "/queue".to_owned()).await;
        let widening = as_operator(&world, &crowd, async |client| {
            client.set_width_limits("/queue", Some(WidthLimits { min: 4, max: 4 })).await.unwrap();
        });
        let ((_, slow), ()) = futures::join!(append_for(&crowd, 4 * SECOND, SECOND * 3 / 4), widening);
        assert!(crowd.status(&world).await.lease_move_count >= 1);
        assert!(slow.len() < crowd.clients.len() / 4);
    });
}

#[test]
fn the_backlog_of_a_failover_does_not_widen_a_file() {
    sim_runtime::run(0, move |world| async move {
        let crowd = writers(&world, 8, |_| "/queue".to_owned()).await;
        let writing = crowd.clients.iter().map(|(machine, appenders)| {
            let appender = appenders[0].clone();
            machine.spawn(async move {
                for _ in 0..40 {
                    let record = Vec::from_iter((0..10_000).flat_map(|_| runtime::random().to_le_bytes()));
                    drop(appender.append(record).await.unwrap());
                    runtime::sleep(SECOND / 6).await;
                }
                appender.flush().await.unwrap();
            })
        });
        let connecting = Client::connect(crowd.members());
        let observer = world.machine("observer");
        let asking = observer.run(async move {
            let client = connecting.await.unwrap();
            let request =
                AwaitLease { file: client.open("/queue", false).await.unwrap().file, past: Version(0) };
            client.call(&request).await.unwrap()[0].lease.primary().addr.clone()
        });
        let primary = asking.await;
        let stalling = async {
            runtime::sleep(2 * SECOND).await;
            crowd.coordinators.iter().for_each(Machine::pause);
            crowd.servers.iter().find(|it| addr(it) == primary).unwrap().crash();
            runtime::sleep(SECOND).await;
            crowd.coordinators.iter().for_each(Machine::resume);
        };
        futures::join!(join_all(writing), stalling);
        let status = crowd.status(&world).await;
        assert!(status.failover_count > 0);
        assert_eq!(status.lease_move_count, status.failover_count);
    });
}

#[test]
fn files_that_take_a_record_every_twenty_seconds_keep_their_leases_and_mostly_need_no_fresh_mark() {
    sim_runtime::run(0, move |world| async move {
        let crowd = writers(&world, 30, |nth| format!("/quiet/{nth}")).await;
        let (count, slow) = append_for(&crowd, 400 * SECOND, 20 * SECOND).await;
        assert!(crowd.status(&world).await.lease_move_count <= 6);
        assert!(slow.len() < count / 4);
    });
}
