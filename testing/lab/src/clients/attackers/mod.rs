//! Hostile clients. They ask for nothing that takes an operator's or a node's rights, so the cluster must bear it all.

mod attacks;
mod raw_connection;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use client::Client;
use protocol::Lease;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::RngStream;
use super::worker::WorkerContext;
use crate::history::Event;
use crate::observe::Inspector;
use crate::scenario::AttackerGroup;
use raw_connection::Counters;

/// The payload of every record that an attacker appends. Honest readers pass over these.
pub const HOSTILE_PAYLOAD: &[u8] = b"an attacker's record";

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The delay between one connection's end and the next one's start.
const REDIAL_DELAY: Duration = Duration::from_millis(50);

/// What a group's connections share.
struct Attacker {
    context: Arc<WorkerContext>,
    given: AttackerGroup,
    client: Client,
    /// The current lease of the file under attack.
    lease: watch::Sender<Option<Lease>>,
    counters: Counters,
}

pub(super) async fn attack(context: Arc<WorkerContext>, group: usize) {
    let (given, clock) = (context.scenario.attackers[group].clone(), context.clock);
    let (span_s, inspector) =
        (given.span_s(&context.scenario), Inspector::new(context.options.cluster.clone()));
    let (client, lease, counters) = (inspector.client.clone(), watch::Sender::new(None), Counters::default());
    let attacker = Arc::new(Attacker { context, given, client, lease, counters });
    clock.sleep_until(span_s.start).await;
    let mut connections = JoinSet::new();
    for index in 0..attacker.given.count {
        connections.spawn(attacker.clone().keep_attacking(group, index));
    }
    runtime::timeout_at(clock.instant(span_s.end), attacker.follow_lease(&inspector)).await.ok();
    connections.shutdown().await;
    let Counters { connections, requests, refusals } = &attacker.counters;
    let [connections, requests, refusals] =
        [connections, requests, refusals].map(|it| it.load(Ordering::Relaxed));
    attacker.context.recorder.record(&Event::Attacked {
        group: group as u16,
        connections,
        requests,
        refusals,
    });
}

impl Attacker {
    async fn follow_lease(&self, inspector: &Inspector) {
        let names = &self.context.names[self.context.scenario.set(&self.given.files)];
        loop {
            if let Some(lease) = inspector.leases(&names.path_at(0, self.context.clock.now())).await.pop() {
                self.lease.send_if_modified(|known| {
                    known.replace(lease.clone()).is_none_or(|it| it.id != lease.id)
                });
            }
            runtime::sleep(LEASE_POLL_INTERVAL).await;
        }
    }

    async fn keep_attacking(self: Arc<Self>, group: usize, index: usize) {
        let mut rng = RngStream::Attacks.rng(self.context.scenario.seed, group, index);
        let mut leases = self.lease.subscribe();
        loop {
            let lease = leases.wait_for(Option::is_some).await.ok().and_then(|lease| lease.clone());
            let lease = lease.expect("the sender lives as long as this");
            // Being refused or hung up on is only to be expected.
            _ = self.attack_once(index, &lease, &mut rng).await;
            runtime::sleep(REDIAL_DELAY).await;
        }
    }

    async fn lease_moved(&self, from: &Lease) {
        _ = self.lease.subscribe().wait_for(|now| now.as_ref().is_some_and(|now| now.id != from.id)).await;
    }
}
