//! Fault schedules: which nodes fail, and when. Chance alone would seldom line up the faults that a safety rule is
//! there for.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Request;
use protocol::messages::chunkserver_control::{Adopt, Discard, Examine, Fence, MakeCopy, NotifyLease};
use protocol::messages::data::{Append, Tail};
use protocol::messages::heartbeat::{Close, Register, Release, ReportFailure};
use protocol::messages::replication::{Fetch, Replicate};

use super::Nemesis;
use super::faults::Fault;
use crate::node::Node;

/// The requests whose replies can trigger a fault.
const TRIGGERS: [u16; 13] = [
    Append::METHOD,
    Replicate::METHOD,
    Tail::METHOD,
    Register::METHOD,
    NotifyLease::METHOD,
    Close::METHOD,
    Release::METHOD,
    ReportFailure::METHOD,
    Fence::METHOD,
    Adopt::METHOD,
    MakeCopy::METHOD,
    Fetch::METHOD,
    Discard::METHOD,
];

/// The faults that leave a replica's answer to a fence missing or incomplete (S10).
const FORGETTING_FAULTS: [Fault; 11] = {
    use Fault::*;
    [
        Crash,
        PowerCut,
        Pause,
        Isolate,
        HangDisk,
        FillDiskWhileDown,
        RotWhileDown,
        BadSectorWhileDown,
        Wipe,
        OldImage,
        OldImage,
    ]
};

const TRIGGER_TIMEOUT: Duration = Duration::from_secs(3);

impl Nemesis {
    /// Fails a primary, a secondary, the leader or any other node, at any await.
    pub(super) async fn fail_any_node(&self) {
        let (random, anyone) = (self.random(), self.all_but(self.cluster.leader()));
        let victim = match (self.any_replicas(), random.below(3)) {
            (Some(replicas), 0) => random.pick(&replicas).clone(),
            (_, 1) => self.cluster.leader().clone(),
            _ => random.pick(&anyone).clone(),
        };
        self.cluster.append_now.notify_waiters();
        self.let_run(&victim).await;
        self.inject(self.any_fault(), &victim, self.any_duration()).await;
    }

    /// Fails the caller or the callee of a request, just as the reply is sent.
    pub(super) async fn fail_node_at_reply(&self) {
        self.fail_node_at_reply_to(&TRIGGERS).await;
    }

    pub(super) async fn fail_node_at_reply_to(&self, methods: &[u16]) {
        let trigger = self.cluster.next_exchange(*self.random().pick(methods));
        let Ok(exchange) = runtime::timeout(TRIGGER_TIMEOUT, trigger).await else { return };
        let victim = if self.random().one_in(2) { exchange.caller } else { exchange.callee };
        if let Some(victim) = self.cluster.node(&victim) {
            self.inject(self.any_fault(), victim, self.any_duration()).await;
        }
    }

    /// A writer's connection breaks with answers on their way, so it sends again what the primary already has (S8).
    pub(super) async fn lose_acknowledgements(&self) {
        for _ in 0..self.random().between(1..=4) {
            self.cluster.append_now.notify_waiters();
            let trigger =
                self.cluster.next_exchange(*self.random().pick(&[Append::METHOD, Replicate::METHOD]));
            if runtime::timeout(TRIGGER_TIMEOUT, trigger).await.is_ok() {
                self.cluster
                    .world
                    .network()
                    .reset_connections(&self.random().pick(&self.cluster.clients).machine, 1);
            }
            self.cluster.sleep_between_ms(10, 300).await;
        }
    }

    /// Fails a node that has just taken a rare branch.
    pub(super) async fn fail_node_at_coverage_mark(&self) {
        let rare = async {
            loop {
                let (mark, machine) = self.cluster.world.next_coverage_mark().await;
                let victim = self.cluster.node(machine.name());
                if let Some(victim) =
                    victim.filter(|_| self.random().one_in(self.cluster.world.coverage()[mark] as usize))
                {
                    return victim;
                }
            }
        };
        let Ok(victim) = runtime::timeout(TRIGGER_TIMEOUT, rare).await else { return };
        self.let_run(victim).await;
        self.inject(self.any_fault(), victim, self.any_duration()).await;
    }

    /// The same fault for a rack, for all of one role, or for everything. Or else a partition between them and the rest.
    pub(super) async fn fail_many_nodes(&self) {
        let (cluster, random) = (&self.cluster, self.random());
        let victims: Vec<_> = match random.below(5) {
            0 => cluster.servers.iter().step_by(cluster.settings.racks).cloned().collect(),
            1 => cluster.servers.clone(),
            2 => cluster.coordinators.clone(),
            3 => cluster.nodes().filter(|_| random.one_in(2)).cloned().collect(),
            _ => cluster.coordinators.iter().chain(&cluster.servers).cloned().collect(),
        };
        self.start_appends().await;
        if random.one_in(3) {
            return self.partition(&victims, &self.outside(&victims), self.any_duration()).await;
        }
        let fault = *random.pick(&[self.any_fault(), Fault::PowerCut]);
        join_all(victims.iter().map(|victim| self.inject(fault, victim, self.any_duration()))).await;
    }

    /// Each replica of a busy lease gets a fault of its own, and the failover that follows is interrupted too.
    pub(super) async fn fail_replicas_of_a_lease(&self) {
        let (random, Some(replicas)) = (self.random(), self.any_replicas()) else { return };
        replicas.iter().for_each(|replica| self.save_disk_images(replica));
        for _ in 0..random.between(1..=3) {
            self.start_appends().await;
        }
        let spared_one_in = *random.pick(&[2, 4, 1000]);
        let failures = replicas.iter().filter(|_| !random.one_in(spared_one_in)).map(|replica| async move {
            if random.one_in(4) {
                self.cluster.sleep_between_ms(1, 500).await;
            }
            let fault = *random.pick(&[
                self.any_fault(),
                *random.pick(&FORGETTING_FAULTS),
                *random.pick(&FORGETTING_FAULTS),
            ]);
            self.inject(fault, replica, self.any_duration()).await;
        });
        futures::join!(join_all(failures), self.interrupt_a_failover());
    }

    /// Some of a lease's replicas are cut off from the coordinators, and perhaps from writers, but not from each
    /// other. The rest restart, at once or after they are fenced, and so forget.
    pub(super) async fn isolate_replicas_from_coordinators(&self) {
        let (random, Some(mut replicas)) = (self.random(), self.any_replicas()) else { return };
        replicas.iter().for_each(|replica| self.save_disk_images(replica));
        self.start_appends().await;
        random.shuffle(&mut replicas[1..]);
        let (isolated, rest) = replicas.split_at(random.between(1..=3));
        let time = self.any_duration().max(self.any_duration());
        let mut unreachable = self.cluster.coordinators.clone();
        if random.one_in(2) {
            // With no batch to fail, the primary has no way of finding out.
            unreachable.extend_from_slice(&self.cluster.clients);
        }
        let forget = async |replica| {
            if random.one_in(2) {
                let _ = runtime::timeout(time, self.cluster.next_exchange(Fence::METHOD)).await;
                self.cluster.sleep_between_ms(1, 300).await;
            }
            let fault = *random.pick(&[Fault::Crash, Fault::Crash, Fault::OldImage]);
            self.inject(fault, replica, Duration::from_millis(1)).await;
        };
        futures::join!(self.partition(isolated, &unreachable, time), join_all(rest.iter().map(forget)));
    }

    /// One secondary alone seals a lease, with records that the other never got. It shows them to readers but can't
    /// have them copied, and is then wiped. The primary is on an old image, so a second seal drops them (S13).
    pub(super) async fn shrink_a_seal(&self) {
        let Some([primary, holder, short]) = self.any_replicas().map(|replicas| replicas.map(|it| [it]))
        else {
            return;
        };
        self.save_disk_images(&primary[0]);
        let sent = Duration::from_millis(80);
        let shown = self.random().time(Duration::from_millis(500)..=Duration::from_secs(3));
        let mut other_servers = self.cluster.servers.clone();
        other_servers.retain(|server| !Rc::ptr_eq(server, &holder[0]));
        let losses = async {
            self.cluster.append_now.notify_waiters();
            runtime::sleep(sent).await;
            let lose_the_holder = async {
                self.partition(&holder, &other_servers, shown).await;
                self.inject(Fault::Wipe, &holder[0], Duration::from_millis(1)).await;
            };
            futures::join!(
                self.inject(Fault::OldImage, &primary[0], shown),
                self.inject(Fault::PowerCut, &short[0], shown),
                lose_the_holder
            );
        };
        futures::join!(self.cut(&primary, &short, sent + shown), losses);
    }

    /// A fenced replica, a holder or the leader fails between one step of a failover and the next.
    async fn interrupt_a_failover(&self) {
        let random = self.random();
        for _ in 0..random.below(3) {
            let trigger = *random.pick(&[
                Fence::METHOD,
                Fence::METHOD,
                Adopt::METHOD,
                Examine::METHOD,
                MakeCopy::METHOD,
            ]);
            let Ok(exchange) = runtime::timeout(TRIGGER_TIMEOUT, self.cluster.next_exchange(trigger)).await
            else {
                return;
            };
            let victim = if random.one_in(4) { exchange.caller } else { exchange.callee };
            let victim = self.cluster.node(&victim).expect("a failover is between nodes");
            if random.one_in(2) {
                self.cluster.sleep_between_ms(1, 50).await;
            }
            self.inject(
                *random.pick(&FORGETTING_FAULTS),
                victim,
                self.any_duration().min(self.any_duration()),
            )
            .await;
        }
    }

    /// The leader is frozen with a minority, and the rest move on. Then one of those goes back to an image from
    /// before, and is offered to the old leader to make up its quorum (S18).
    pub(super) async fn roll_back_a_coordinator(&self) {
        let (cluster, leader) = (&self.cluster, self.cluster.leader().clone());
        let mut members = cluster.coordinators.clone();
        self.random().shuffle(&mut members);
        members.sort_by_key(|member| !Rc::ptr_eq(member, &leader));
        let (minority, majority) = members.split_at(members.len() / 2);
        let (rolled_back, current) = majority.split_at(1);
        self.save_disk_images(&rolled_back[0]);

        let (frozen, rollback_duration) =
            (self.any_duration().max(Duration::from_secs(2)), self.any_duration());
        let freeze = join_all(minority.iter().map(|member| self.inject(Fault::Pause, member, frozen)));
        let roll_back = async {
            runtime::sleep(frozen - Duration::from_millis(50)).await;
            let fault = *self.random().pick(&[Fault::OldImage, Fault::OldImage, Fault::Wipe]);
            let others = self.outside(current);
            futures::join!(
                self.partition(current, &others, rollback_duration),
                self.inject(fault, &rolled_back[0], Duration::ZERO)
            );
        };
        let cut_from_minority = self.partition(minority, rolled_back, frozen - Duration::from_millis(50));
        futures::join!(self.partition(minority, current, frozen), cut_from_minority, freeze, roll_back);
    }

    fn any_replicas(&self) -> Option<[Rc<Node>; 3]> {
        Some(self.cluster.replicas(&self.cluster.recent_lease(self.cluster.any_file().id)?))
    }

    fn outside(&self, group: &[Rc<Node>]) -> Vec<Rc<Node>> {
        self.cluster
            .nodes()
            .filter(|node| !group.iter().any(|member| Rc::ptr_eq(member, node)))
            .cloned()
            .collect()
    }

    /// Returns with appends somewhere between sent and acknowledged.
    pub(super) async fn start_appends(&self) {
        self.cluster.append_now.notify_waiters();
        runtime::sleep(self.random().time(Duration::from_micros(200)..=Duration::from_millis(30))).await;
    }

    async fn let_run(&self, node: &Node) {
        if node.machine.is_running() {
            let steps = node.machine.steps(self.random().spread(1..=100) as u64);
            let _ = runtime::timeout(Duration::from_millis(100), steps).await;
        }
    }
}
