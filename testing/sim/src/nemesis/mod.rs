//! The nemesis, which injects the faults of the safety phase. Several tasks run fault schedules at once, so faults
//! overlap.
//!
//! Nothing bounds them but [`LossBudget`](crate::loss_budget::LossBudget): every node may be down or cut off together.

mod clones;
pub(crate) mod coding;
mod faults;
mod gateways;
mod late_copies;
mod late_disks;
mod late_first_copies;
mod lost_coordinators;
mod lost_frames;
mod moved_disks;
pub(crate) mod operator;
pub(crate) mod permanent;
mod read_errors;
mod schedules;
mod site_power_cut;
mod upgrade;
mod widths;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Addr;
use sim_runtime::{Image, Random};

pub use self::coding::FIRST_CODED_SEED;
pub use self::faults::Fault;
pub use self::permanent::Victim;
use crate::Cluster;
use crate::node::Node;
use crate::promises::saved_on_three;

struct Nemesis {
    cluster: Rc<Cluster>,
    /// The kinds of fault that this run uses. With only a few, each gets further than it would among all the others.
    faults: Vec<Fault>,
    /// Images of each node's disks, oldest first.
    disk_images: RefCell<BTreeMap<Addr, Vec<Vec<Image>>>>,
    /// The servers that have been cloned or have run a clone.
    cloned: RefCell<Vec<Addr>>,
    ends: Duration,
}

/// Runs the safety phase, and returns when every fault has ended.
pub(crate) async fn run_safety_phase(cluster: &Rc<Cluster>) {
    let random = cluster.random();
    let mut faults = Fault::ALL.to_vec();
    random.shuffle(&mut faults);
    faults.truncate(random.between(2..=faults.len()));
    let nemesis = Nemesis::new(cluster, faults);
    tracing::info!("the safety phase begins, with {:?}", nemesis.faults);
    cluster.nodes().for_each(|node| nemesis.save_disk_images(node));
    let nemesis_tasks = join_all((0..cluster.settings.nemesis_tasks).map(|_| nemesis.run_schedules()));
    let (unreadable, ..) = futures::join!(
        nemesis.begin_read_errors(),
        nemesis_tasks,
        nemesis.finalize_upgrade(),
        nemesis.change_widths(),
        nemesis.code_chunks(),
        nemesis.fail_gateways(),
        nemesis.move_disks(),
        nemesis.clone_a_server(),
        nemesis.deliver_late_copies(),
        nemesis.save_images_and_check_replicas()
    );
    nemesis.end_read_errors(&unreadable).await;
}

/// Like the safety phase, but no fault destroys any data, and nothing is trimmed or removed.
pub(crate) async fn run_harmless_faults(cluster: &Rc<Cluster>) {
    use Fault::*;
    let nemesis =
        Nemesis::new(cluster, vec![Crash, PowerCut, Terminate, Pause, Isolate, PartialPartition, SlowDisk]);
    let failing = async {
        while !nemesis.is_over() {
            cluster.sleep_between_ms(300, 5000).await;
            match cluster.random().below(4) {
                0 => nemesis.fail_many_nodes().await,
                1 => nemesis.fail_node_at_reply().await,
                _ => nemesis.fail_any_node().await,
            }
        }
    };
    futures::join!(failing, nemesis.finalize_upgrade());
}

impl Nemesis {
    fn new(cluster: &Rc<Cluster>, faults: Vec<Fault>) -> Self {
        let ends = cluster.world.now() + cluster.settings.safety_phase_duration;
        Self {
            cluster: cluster.clone(),
            faults,
            disk_images: RefCell::default(),
            cloned: RefCell::default(),
            ends,
        }
    }

    async fn run_schedules(&self) {
        loop {
            self.cluster.sleep_between_ms(100, 3000).await;
            if self.is_over() {
                return;
            }
            match self.random().below(21) {
                0..=2 => self.fail_any_node().await,
                3..=5 => self.fail_node_at_reply().await,
                6 | 7 => self.fail_node_at_coverage_mark().await,
                8..=11 => self.fail_replicas_of_a_lease().await,
                12 => self.isolate_replicas_from_coordinators().await,
                13 => self.roll_back_a_coordinator().await,
                14 => self.fail_many_nodes().await,
                15 => self.lose_acknowledgements().await,
                16 | 17 => self.shrink_a_seal().await,
                19 => self.mount_a_disk_late().await,
                18 => self.lose_a_frame_in_flight().await,
                _ => self.operate().await,
            }
        }
    }

    async fn save_images_and_check_replicas(&self) {
        while !self.is_over() {
            self.cluster.sleep_between_ms(500, 2000).await;
            self.cluster
                .nodes()
                .filter(|node| self.random().one_in(3) && !self.is_cloned(node))
                .for_each(|node| self.save_disk_images(node));
            let handles: Vec<_> = self.cluster.wire_state.borrow().chunks.keys().copied().collect();
            saved_on_three::copies_are_kept(&self.cluster, handles.into_iter());
        }
    }

    fn save_disk_images(&self, node: &Node) {
        self.disk_images.borrow_mut().entry(node.addr.clone()).or_default().push(node.images());
    }

    fn is_over(&self) -> bool {
        self.cluster.world.now() >= self.ends
    }

    fn random(&self) -> &Random {
        self.cluster.random()
    }

    fn any_fault(&self) -> Fault {
        *self.random().pick(&self.faults)
    }

    /// A fault's duration, from a millisecond to well past the end of a lease.
    fn any_duration(&self) -> Duration {
        let lease_duration = self.cluster.settings.cluster.lease_duration;
        let shortest =
            *self.random().pick(&[Duration::from_millis(1), Duration::from_millis(200), lease_duration]);
        self.random().time(shortest..=lease_duration * 5 / 2)
    }

    fn all_but(&self, node: &Rc<Node>) -> Vec<Rc<Node>> {
        self.cluster.nodes().filter(|other| !Rc::ptr_eq(other, node)).cloned().collect()
    }

    /// All the others, all those of one role, one of them, or about half.
    fn some_but(&self, node: &Rc<Node>) -> Vec<Rc<Node>> {
        let (random, mut others) = (self.random(), self.all_but(node));
        let one = random.pick(&others).clone();
        match random.below(4) {
            0 => {}
            1 => others.retain(|other| other.role == one.role),
            2 => others = vec![one],
            _ => others.retain(|_| random.one_in(2)),
        }
        others
    }
}
