//! Connections, clocks and processes behave as they do on Linux.

use std::io::ErrorKind;
use std::time::Duration;

use runtime::net::{self, Stream};
use runtime::{sleep, timeout};
use tallyfs_sim_runtime::{CpuQuota, Machine, World, run};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const LONG: Duration = Duration::from_secs(60);

async fn echo_server(world: &World) -> (Machine, Stream) {
    let server = world.machine("server");
    let mut listener = server.run(async { net::listen("server:1").await.unwrap() }).await;
    server.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            runtime::spawn(
                async move { drop(tokio::io::copy(&mut stream.reader, &mut stream.writer).await) },
            );
        }
    });
    (server, net::connect("server:1").await.unwrap())
}

#[test]
fn a_seed_gives_one_trace() {
    let trace = |seed| {
        run(seed, |world| async move {
            let (_, mut stream) = echo_server(&world).await;
            for _ in 0..50 {
                let byte = tokio::select! { byte = async { 1 } => byte, byte = async { 2 } => byte };
                stream.writer.write_u8(byte).await.unwrap();
                tokio::task::yield_now().await;
            }
            world.trace()
        })
    };
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
}

#[test]
fn a_partition_holds_bytes_and_loses_none() {
    run(0, |world| async move {
        let (server, Stream { mut reader, mut writer }) = echo_server(&world).await;
        let sent: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        world.network().cut(&server, &world.machine("driver"));
        let writing = world.spawn({
            let sent = sent.clone();
            async move { writer.write_all(&sent).await.unwrap() }
        });
        assert!(timeout(LONG, writing).await.is_err(), "buffers are bounded");
        assert!(timeout(LONG, reader.read_u8()).await.is_err());
        assert!(timeout(LONG, net::connect("server:1")).await.is_err());
        world.network().heal();
        let mut received = Vec::new();
        reader.read_to_end(&mut received).await.unwrap();
        assert!(received == sent);
    });
}

#[test]
fn a_paused_process_still_has_its_connections_accepted() {
    run(0, |world| async move {
        let (server, _) = echo_server(&world).await;
        server.pause();
        let mut stream = net::connect("server:1").await.unwrap();
        stream.writer.write_u8(7).await.unwrap();
        assert!(timeout(LONG, stream.reader.read_u8()).await.is_err());
        server.resume();
        assert_eq!(stream.reader.read_u8().await.unwrap(), 7);
    });
}

#[test]
fn a_crash_is_heard_at_once() {
    run(0, |world| async move {
        let (server, mut stream) = echo_server(&world).await;
        server.crash();
        stream.reader.read_u8().await.unwrap_err();
        assert_eq!(net::connect("server:1").await.err().unwrap().kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn a_power_cut_is_silent_until_the_machine_is_back() {
    run(0, |world| async move {
        let (server, mut stream) = echo_server(&world).await;
        server.cut_power();
        stream.writer.write_u8(7).await.unwrap();
        assert!(timeout(LONG, stream.reader.read_u8()).await.is_err());
        server.boot();
        assert_eq!(stream.reader.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_fast_clock_wakes_early() {
    run(0, |world| async move {
        let machine = world.machine("a");
        machine.set_clock_drift(250_000);
        machine.run(async { sleep(Duration::from_secs(10)).await }).await;
        assert_eq!(world.now().as_millis(), 8000);
    });
}

#[test]
fn a_starved_process_runs_only_its_quota() {
    run(0, |world| async move {
        let machine = world.machine("a");
        machine.set_cpu_quota(Some(CpuQuota { steps: 10, period: Duration::from_secs(1) }));
        let hundred_steps = async {
            for _ in 1..100 {
                tokio::task::yield_now().await;
            }
        };
        machine.run(hundred_steps).await;
        assert_eq!(world.now().as_secs(), 9);
    });
}
