//! The task that has other nodes check that they can move data to each server.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::Addr;
use protocol::messages::reach::{CheckReach, Padding};
use rpc::{Connection, Identity};
use runtime::Instant;

use super::Leader;
use crate::catalog::ServerNumber;
use crate::servers::{CHECKS_PER_TICK, REACH_TICK_INTERVAL, ReachOutcome};

/// How many of its peers must fail to reach a server, if the cluster has so many.
const PEERS_ASKED_MAX: usize = 5;
/// The first peer is asked alone for this long, so that a sound server costs one call.
const SECOND_OPINION_DELAY: Duration = Duration::from_millis(500);
/// How long a witness has to answer, beyond the time that its check may take.
const WITNESS_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn run(leader: Arc<Leader>) {
    loop {
        runtime::sleep(REACH_TICK_INTERVAL).await;
        let (began, mut registry) = (runtime::now(), leader.registry.write());
        let due = registry.begin_reach_checks(began);
        let screened = registry.begin_reach_screenings(began);
        // If the servers can't reach each other, all count as down, and the coordinators' word alone would bring them back.
        let are_few_up = registry.states().filter(|(_, it)| it.is_up()).nth(2).is_none();
        let up: Vec<_> = registry
            .states()
            .filter(|(_, it)| it.is_up() || (are_few_up && it.is_running()))
            .map(|(_, it)| &it.server.addr)
            .collect();
        let addr_of = |number| registry.state_of(number).expect("it was just listed").server.addr.clone();
        for group in screened.chunks(screened.len().div_ceil(CHECKS_PER_TICK).max(CHECKS_PER_TICK)) {
            let witness = up[runtime::random_below(up.len() as u64) as usize];
            let connection = Connection::open(witness.clone(), leader.identity.clone());
            for &number in group {
                let server = addr_of(number);
                let peer = (server != *witness).then(|| connection.clone());
                leader.spawn(screen(leader.clone(), peer, number, server, began));
            }
        }
        for number in due {
            let server = addr_of(number);
            let (checker, peers) = (leader.clone(), draw_peers(&up, &server));
            leader.spawn(async move {
                let outcome = check(&checker, server, peers).await;
                checker.registry.write().finish_reach_check(number, began, outcome, runtime::now());
            });
        }
    }
}

/// There is no `peer` if the server itself was drawn.
async fn screen(
    leader: Arc<Leader>,
    peer: Option<Connection>,
    number: ServerNumber,
    server: Addr,
    began: Instant,
) {
    let request = CheckReach { server, padding: Padding::default() };
    let outcome = match async { peer?.call(&request, WITNESS_TIMEOUT).await.ok() }.await {
        Some((Ok(()), _)) => ReachOutcome::Reached,
        Some((Err(_), _)) => ReachOutcome::Doubted,
        None => ReachOutcome::NoVerdict,
    };
    leader.registry.write().finish_reach_check(number, began, outcome, runtime::now());
}

/// Draws peers that are far apart in `up`, since servers that joined together tend to share a rack, and so its faults.
fn draw_peers(up: &[&Addr], server: &Addr) -> Vec<Addr> {
    let count = up.len().min(PEERS_ASKED_MAX + 1);
    let first = runtime::random_below(up.len().max(1) as u64) as usize;
    let drawn = (0..count).map(|nth| up[(first + nth * up.len() / count) % up.len()]);
    drawn.filter(|peer| *peer != server).take(PEERS_ASKED_MAX).cloned().collect()
}

/// Data goes from server to server, so the coordinators try only if fewer than two peers have a verdict.
async fn check(leader: &Leader, server: Addr, peers: Vec<Addr>) -> ReachOutcome {
    let Err(mut causes) = ask(&leader.identity, peers, &server).await else { return ReachOutcome::Reached };
    if causes.len() < 2 {
        let (mut followers, identity) = (leader.consensus.members(), leader.identity.to_coordinators());
        followers.retain(|member| *member != leader.addr);
        let ours = rpc::check_reach(&leader.identity, server.clone());
        let (Err(ours), Err(theirs)) = tokio::join!(biased; ours, ask(&identity, followers, &server)) else {
            return ReachOutcome::Reached;
        };
        if leader.identity.is_short_of_descriptors() {
            return ReachOutcome::NoVerdict;
        }
        causes.push(ours);
        causes.extend(theirs);
    }
    ReachOutcome::Failed { witnesses: causes.len(), cause: causes.swap_remove(0) }
}

/// Succeeds as soon as one witness has reached the server. Otherwise it gives the cause that each witness found, leaving out
/// those that didn't answer.
async fn ask(identity: &Identity, witnesses: Vec<Addr>, server: &Addr) -> Result<(), Vec<String>> {
    let request = &CheckReach { server: server.clone(), padding: Padding::default() };
    let mut verdicts = FuturesUnordered::new();
    for (nth, witness) in witnesses.into_iter().enumerate() {
        verdicts.push(async move {
            if nth > 0 {
                runtime::sleep(SECOND_OPINION_DELAY).await;
            }
            Connection::open(witness, identity.clone()).call(request, WITNESS_TIMEOUT).await
        });
    }
    let mut causes = Vec::new();
    while let Some(verdict) = verdicts.next().await {
        match verdict {
            Ok((Ok(()), _)) => return Ok(()),
            Ok((Err(cause), _)) => causes.push(cause),
            Err(_) => {}
        }
    }
    Err(causes)
}
