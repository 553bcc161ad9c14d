//! Whom to strike, and when. Chance alone would seldom line up the faults that a safety rule is there for.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Request;
use protocol::messages::data::{Append, Tail};
use protocol::messages::heartbeat::{Register, Release, ReportFailure};
use protocol::messages::orders::{Adopt, Discard, Examine, Fence, MakeCopy, NotifyLease};
use protocol::messages::replication::{Fetch, Replicate};

use super::Nemesis;
use super::faults::Fault;
use crate::node::Node;

/// The requests whose answer is a moment to strike at.
const CUES: [u16; 12] = [
    Append::METHOD,
    Replicate::METHOD,
    Tail::METHOD,
    Register::METHOD,
    NotifyLease::METHOD,
    Release::METHOD,
    ReportFailure::METHOD,
    Fence::METHOD,
    Adopt::METHOD,
    MakeCopy::METHOD,
    Fetch::METHOD,
    Discard::METHOD,
];

/// The ways for a replica to be a poor witness (S10).
const AMNESIA: [Fault; 10] = {
    use Fault::*;
    [Crash, PowerCut, Pause, Isolate, HangDisk, RotWhileDown, BadSectorWhileDown, Wipe, OldImage, OldImage]
};

const CUE_TIME: Duration = Duration::from_secs(3);

impl Nemesis {
    /// A primary, a secondary, the leader or anyone, at any await.
    pub(super) async fn strike_at_random(&self) {
        let (random, anyone) = (self.random(), self.all_but(self.cluster.leader()));
        let victim = match (self.any_replicas(), random.below(3)) {
            (Some(replicas), 0) => random.pick(&replicas).clone(),
            (_, 1) => self.cluster.leader().clone(),
            _ => random.pick(&anyone).clone(),
        };
        self.cluster.flurry.notify_waiters();
        self.let_run(&victim).await;
        self.inflict(self.any_fault(), &victim, self.any_time()).await;
    }

    /// One end of an exchange, just as the answer leaves.
    pub(super) async fn strike_on_cue(&self) {
        let cue = self.cluster.next_exchange(*self.random().pick(&CUES));
        let Ok(exchange) = runtime::timeout(CUE_TIME, cue).await else { return };
        let victim = if self.random().one_in(2) { exchange.caller } else { exchange.callee };
        if let Some(victim) = self.cluster.node(&victim) {
            self.inflict(self.any_fault(), victim, self.any_time()).await;
        }
    }

    /// A writer's connection breaks with answers on their way, so it sends again what the primary already has (S8).
    pub(super) async fn lose_answers(&self) {
        for _ in 0..self.random().between(1..=4) {
            self.cluster.flurry.notify_waiters();
            let cue = self.cluster.next_exchange(*self.random().pick(&[Append::METHOD, Replicate::METHOD]));
            if runtime::timeout(CUE_TIME, cue).await.is_ok() {
                self.cluster
                    .world
                    .network()
                    .reset_connections(&self.random().pick(&self.cluster.clients).machine, 1);
            }
            self.cluster.dawdle(10, 300).await;
        }
    }

    /// A node that has just taken a rare branch.
    pub(super) async fn strike_at_a_probe(&self) {
        let rare = async {
            loop {
                let (probe, machine) = self.cluster.world.next_probe().await;
                let victim = self.cluster.node(machine.name());
                if let Some(victim) =
                    victim.filter(|_| self.random().one_in(self.cluster.world.probes()[probe] as usize))
                {
                    return victim;
                }
            }
        };
        let Ok(victim) = runtime::timeout(CUE_TIME, rare).await else { return };
        self.let_run(victim).await;
        self.inflict(self.any_fault(), victim, self.any_time()).await;
    }

    /// The same fault for a rack, for all of one role, or for everything. Or else a partition between them and the rest.
    pub(super) async fn strike_many(&self) {
        let (cluster, random) = (&self.cluster, self.random());
        let victims: Vec<_> = match random.below(5) {
            0 => cluster.servers.iter().step_by(cluster.settings.racks).cloned().collect(),
            1 => cluster.servers.clone(),
            2 => cluster.coordinators.clone(),
            3 => cluster.nodes().filter(|_| random.one_in(2)).cloned().collect(),
            _ => cluster.coordinators.iter().chain(&cluster.servers).cloned().collect(),
        };
        self.stir().await;
        if random.one_in(3) {
            return self.partition(&victims, &self.outside(&victims), self.any_time()).await;
        }
        let fault = *random.pick(&[self.any_fault(), Fault::PowerCut]);
        join_all(victims.iter().map(|victim| self.inflict(fault, victim, self.any_time()))).await;
    }

    /// Each replica of a busy lease meets a fate of its own, and the failover that follows is struck at too.
    pub(super) async fn ambush_a_lease(&self) {
        let (random, Some(replicas)) = (self.random(), self.any_replicas()) else { return };
        replicas.iter().for_each(|replica| self.photograph(replica));
        for _ in 0..random.between(1..=3) {
            self.stir().await;
        }
        let spared_one_in = *random.pick(&[2, 4, 1000]);
        let fates = replicas.iter().filter(|_| !random.one_in(spared_one_in)).map(|replica| async move {
            if random.one_in(4) {
                self.cluster.dawdle(1, 500).await;
            }
            let fault = *random.pick(&[self.any_fault(), *random.pick(&AMNESIA), *random.pick(&AMNESIA)]);
            self.inflict(fault, replica, self.any_time()).await;
        });
        futures::join!(join_all(fates), self.harry_a_failover());
    }

    /// Some of a lease's replicas are cut off from the coordinators, and perhaps from writers, but not from each
    /// other. The rest restart, at once or after they are fenced, and so forget.
    pub(super) async fn maroon_a_lease(&self) {
        let (random, Some(mut replicas)) = (self.random(), self.any_replicas()) else { return };
        replicas.iter().for_each(|replica| self.photograph(replica));
        self.stir().await;
        random.shuffle(&mut replicas[1..]);
        let (marooned, rest) = replicas.split_at(random.between(1..=3));
        let time = self.any_time().max(self.any_time());
        let mut beyond = self.cluster.coordinators.clone();
        if random.one_in(2) {
            // With no batch to fail, the primary has no way of finding out.
            beyond.extend_from_slice(&self.cluster.clients);
        }
        let forget = async |replica| {
            if random.one_in(2) {
                let _ = runtime::timeout(time, self.cluster.next_exchange(Fence::METHOD)).await;
                self.cluster.dawdle(1, 300).await;
            }
            let fault = *random.pick(&[Fault::Crash, Fault::Crash, Fault::OldImage]);
            self.inflict(fault, replica, Duration::from_millis(1)).await;
        };
        futures::join!(self.partition(marooned, &beyond, time), join_all(rest.iter().map(forget)));
    }

    /// A witness, a holder or the leader fails between one step of a failover and the next.
    async fn harry_a_failover(&self) {
        let random = self.random();
        for _ in 0..random.below(3) {
            let cue = *random.pick(&[
                Fence::METHOD,
                Fence::METHOD,
                Adopt::METHOD,
                Examine::METHOD,
                MakeCopy::METHOD,
            ]);
            let Ok(exchange) = runtime::timeout(CUE_TIME, self.cluster.next_exchange(cue)).await else {
                return;
            };
            let victim = if random.one_in(4) { exchange.caller } else { exchange.callee };
            let victim = self.cluster.node(&victim).expect("a failover is between nodes");
            if random.one_in(2) {
                self.cluster.dawdle(1, 50).await;
            }
            self.inflict(*random.pick(&AMNESIA), victim, self.any_time().min(self.any_time())).await;
        }
    }

    /// The leader is frozen with a minority, and the rest move on. Then one of those goes back to an image from
    /// before, and is offered to the old leader to make up its quorum (S18).
    pub(super) async fn turn_a_coordinator(&self) {
        let (cluster, leader) = (&self.cluster, self.cluster.leader().clone());
        let mut members = cluster.coordinators.clone();
        self.random().shuffle(&mut members);
        members.sort_by_key(|member| !Rc::ptr_eq(member, &leader));
        let (minority, majority) = members.split_at(members.len() / 2);
        let (turncoat, loyal) = majority.split_at(1);
        self.photograph(&turncoat[0]);

        let (frozen, tempted) = (self.any_time().max(Duration::from_secs(2)), self.any_time());
        let freeze = join_all(minority.iter().map(|member| self.inflict(Fault::Pause, member, frozen)));
        let turn = async {
            runtime::sleep(frozen - Duration::from_millis(50)).await;
            let fault = *self.random().pick(&[Fault::OldImage, Fault::OldImage, Fault::Wipe]);
            let others = self.outside(loyal);
            futures::join!(
                self.partition(loyal, &others, tempted),
                self.inflict(fault, &turncoat[0], Duration::ZERO)
            );
        };
        let old_turncoat = self.partition(minority, turncoat, frozen - Duration::from_millis(50));
        futures::join!(self.partition(minority, loyal, frozen), old_turncoat, freeze, turn);
    }

    fn any_replicas(&self) -> Option<[Rc<Node>; 3]> {
        Some(self.cluster.replicas(&self.cluster.lease(self.cluster.any_file().id)?))
    }

    fn outside(&self, group: &[Rc<Node>]) -> Vec<Rc<Node>> {
        self.cluster
            .nodes()
            .filter(|node| !group.iter().any(|member| Rc::ptr_eq(member, node)))
            .cloned()
            .collect()
    }

    /// Returns with appends somewhere between sent and acknowledged.
    pub(super) async fn stir(&self) {
        self.cluster.flurry.notify_waiters();
        runtime::sleep(self.random().time(Duration::from_micros(200)..=Duration::from_millis(30))).await;
    }

    async fn let_run(&self, node: &Node) {
        if node.machine.is_running() {
            let steps = node.machine.steps(self.random().spread(1..=100) as u64);
            let _ = runtime::timeout(Duration::from_millis(100), steps).await;
        }
    }
}
