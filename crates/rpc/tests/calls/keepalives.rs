//! How long a keepalive has waited.

use std::time::Duration;

use protocol::{DiskId, Incarnation, ReplicaSlot};
use runtime::FailureDetector;
use tallyfs_rpc::{Identity, Keepalive, Pool};

/// A server that is short of CPU mustn't take its own slowness in a handshake for its peer's.
#[test]
fn a_pause_of_our_own_does_not_use_up_the_time_for_a_first_answer() {
    const LIMIT: Duration = Duration::from_millis(700);
    sim_runtime::run(0, async |world| {
        let (peer, watcher) = (world.machine("peer"), world.machine("watcher"));
        let _listener = peer.run(async { runtime::net::listen("peer:1").await.unwrap() }).await;
        let began = world.now();
        let waiting = watcher.spawn(async {
            let slot = ReplicaSlot { addr: "peer:1".into(), disk: DiskId(0), incarnation: Incarnation(0) };
            let mut detector = FailureDetector::new(LIMIT / 7, LIMIT / 28);
            let mut keepalive = Keepalive::send(&Pool::new(Identity::node()), &slot, &mut detector);
            while keepalive.next().await.is_err() && keepalive.is_opening_within(LIMIT) {}
        });
        runtime::sleep(LIMIT / 10).await;
        watcher.pause();
        runtime::sleep(LIMIT).await;
        watcher.resume();
        waiting.await.unwrap();
        let waited = world.now() - began;
        assert!(waited > LIMIT * 19 / 10 && waited < LIMIT * 21 / 10, "{waited:?}");
    });
}
