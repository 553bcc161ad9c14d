//! What a crowd that starts at once asks of the coordinators, while they or its own machines are behind.

use protocol::Request;
use protocol::messages::reach::Identify;
use tallyfs_sim::RequestTap;

use super::*;

const WRITERS: usize = 300;

/// Has each client append one record, and gives the handshakes and the other messages that coordinators had from it, on average.
fn cost_of_a_start(coordinators: Option<CpuQuota>, clients: Option<CpuQuota>) -> (f64, f64) {
    sim_runtime::run(0, move |world| async move {
        let mut tap = RequestTap::new(&world);
        let crowd = Crowd::without_clients(&world).await;
        crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(coordinators));
        let began = runtime::now();
        let starts = machines(&world, "client", 0..WRITERS).into_iter().enumerate().map(|(nth, machine)| {
            let members = crowd.members();
            machine.set_cpu_quota(clients);
            machine.spawn(async move {
                let client = Client::new(members, client::Config::default());
                let appender = client.appender(&format!("/queues/{}", nth % 3)).await.unwrap();
                appender.append("record").await.unwrap().await.unwrap();
            })
        });
        assert!(join_all(starts).await.iter().all(Option::is_some));
        assert!(began.elapsed() > 2 * SECOND, "nobody was behind");
        let mut sent = tap.take();
        sent.retain(|it| it.caller.starts_with("client") && it.callee.starts_with("coordinator"));
        let count = |method| sent.iter().filter(|it| it.method == method).count();
        let handshakes = count(Some(Identify::METHOD));
        let cost = (handshakes as f64 / WRITERS as f64, (sent.len() - handshakes) as f64 / WRITERS as f64);
        println!("{cost:?} in {:?}", began.elapsed());
        cost
    })
}

#[test]
fn a_crowd_that_puts_the_coordinators_behind_connects_to_them_about_twice_each() {
    let (handshakes, requests) = cost_of_a_start(Some(CpuQuota { steps: 120, ..COORDINATOR_CPU }), None);
    assert!(handshakes <= 2.2 && requests <= 25.0, "{handshakes} handshakes and {requests} requests each");
}

/// A third of them begin at the leader, and leave it.
#[test]
fn clients_that_are_short_of_cpu_take_no_front_for_silent() {
    let (handshakes, requests) = cost_of_a_start(None, Some(CpuQuota { steps: 6, period: SECOND * 4 / 10 }));
    assert!(handshakes <= 1.5 && requests <= 25.0, "{handshakes} handshakes and {requests} requests each");
}

/// The coordinators have room for a quarter of them, and each keeps its client once it has appended.
#[test]
fn a_crowd_that_is_too_large_for_the_coordinators_connections_takes_turns() {
    sim_runtime::run(0, move |world| async move {
        let mut tap = RequestTap::new(&world);
        let crowd = Crowd::without_clients(&world).await;
        crowd.coordinators.iter().for_each(Machine::crash);
        let connections = rpc::Limits::default().within_descriptors(WRITERS / 8);
        crowd.start_coordinators_with(coordinator::Config { connections, ..Default::default() });
        runtime::sleep(5 * SECOND).await;
        let began = runtime::now();
        let starts = machines(&world, "client", 0..WRITERS).into_iter().zip(0..).map(|(machine, nth)| {
            let members = crowd.members();
            machine.spawn(async move {
                runtime::sleep(SECOND / 50 * nth).await;
                let appender =
                    Client::new(members, client::Config::default()).appender("/queue").await.unwrap();
                appender.append("record").await.unwrap().await.unwrap();
                appender
            })
        });
        let appenders = join_all(starts).await;
        assert!(appenders.iter().all(Option::is_some));
        let is_handshake = |it: &&tallyfs_sim::Sent| {
            it.callee.starts_with("coordinator") && it.method == Some(Identify::METHOD)
        };
        println!("{} handshakes in {:?}", tap.take().iter().filter(is_handshake).count(), began.elapsed());
        assert!(began.elapsed() < 14 * SECOND, "{:?}", began.elapsed());
    });
}
