//! Hostile clients. They ask for nothing that takes an operator's or a node's rights, so the cluster must bear it all.

mod attacks;
mod link;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use client::Client;
use protocol::Lease;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Draw;
use super::worker::Stage;
use crate::history::Event;
use crate::scenario::AttackerGroup;
use crate::watch::Scout;
use link::Counters;

/// The payload of every record that an attacker appends. Honest readers pass over these.
pub const HOSTILE_PAYLOAD: &[u8] = b"an attacker's record";

const LEASE_POLL: Duration = Duration::from_millis(200);
/// Between one connection's end and the next.
const REDIAL_DELAY: Duration = Duration::from_millis(50);

/// What a group's connections share.
struct Attacker {
    stage: Arc<Stage>,
    given: AttackerGroup,
    client: Client,
    /// That of the file under attack.
    lease: watch::Sender<Option<Lease>>,
    counters: Counters,
}

pub(super) async fn attack(stage: Arc<Stage>, group: usize) {
    let (given, clock) = (stage.scenario.attackers[group].clone(), stage.clock);
    let (span_s, scout) = (given.span_s(&stage.scenario), Scout::new(stage.orders.cluster.clone()));
    let (client, lease, counters) = (scout.client.clone(), watch::Sender::new(None), Counters::default());
    let attacker = Arc::new(Attacker { stage, given, client, lease, counters });
    clock.sleep_until(span_s.start).await;
    let mut connections = JoinSet::new();
    for index in 0..attacker.given.count {
        connections.spawn(attacker.clone().keep_attacking(group, index));
    }
    runtime::timeout_at(clock.instant(span_s.end), attacker.follow_lease(&scout)).await.ok();
    connections.shutdown().await;
    let Counters { connections, requests, refusals } = &attacker.counters;
    let [connections, requests, refusals] =
        [connections, requests, refusals].map(|it| it.load(Ordering::Relaxed));
    attacker.stage.recorder.record(&Event::Attacked { group: group as u16, connections, requests, refusals });
}

impl Attacker {
    async fn follow_lease(&self, scout: &Scout) {
        let names = &self.stage.names[self.stage.scenario.set(&self.given.files)];
        loop {
            if let Some(lease) = scout.lease(&names.path_at(0, self.stage.clock.now())).await {
                self.lease.send_if_modified(|known| {
                    known.replace(lease.clone()).is_none_or(|it| it.id != lease.id)
                });
            }
            runtime::sleep(LEASE_POLL).await;
        }
    }

    async fn keep_attacking(self: Arc<Self>, group: usize, index: usize) {
        let mut rng = Draw::Attacks.rng(self.stage.scenario.seed, group, index);
        let mut leases = self.lease.subscribe();
        loop {
            let lease = leases.wait_for(Option::is_some).await.ok().and_then(|lease| lease.clone());
            let lease = lease.expect("the sender lives as long as this");
            // Being refused or hung up on is only to be expected.
            _ = self.strike(index, &lease, &mut rng).await;
            runtime::sleep(REDIAL_DELAY).await;
        }
    }

    async fn lease_moved(&self, from: &Lease) {
        _ = self.lease.subscribe().wait_for(|now| now.as_ref().is_some_and(|now| now.id != from.id)).await;
    }
}
