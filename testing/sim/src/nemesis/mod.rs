//! The storm. Several troublemakers work at once, so their faults overlap.
//!
//! Nothing bounds them but [`Losses`](crate::losses::Losses): every node may be down or cut off together.

mod faults;
mod operator;
mod plots;
pub(crate) mod standing;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Addr;
use sim_runtime::{Image, Random};

pub use self::faults::Fault;
pub use self::standing::Victim;
use crate::Cluster;
use crate::node::Node;
use crate::promises::saved_on_three;

struct Nemesis {
    cluster: Rc<Cluster>,
    /// This run's kinds. With only a few, each gets further than it would among all the others.
    faults: Vec<Fault>,
    /// Images of each node's disks, oldest first.
    albums: RefCell<BTreeMap<Addr, Vec<Vec<Image>>>>,
    ends: Duration,
}

/// Returns when every fault has run its course.
pub(crate) async fn storm(cluster: &Rc<Cluster>) {
    let random = cluster.random();
    let mut faults = Fault::ALL.to_vec();
    random.shuffle(&mut faults);
    faults.truncate(random.between(2..=faults.len()));
    let nemesis = Nemesis::new(cluster, faults);
    tracing::info!("the storm begins, with {:?}", nemesis.faults);
    cluster.nodes().for_each(|node| nemesis.photograph(node));
    let troublemakers = join_all((0..cluster.settings.troublemakers).map(|_| nemesis.make_trouble()));
    futures::join!(troublemakers, nemesis.keep_watch());
}

impl Nemesis {
    fn new(cluster: &Rc<Cluster>, faults: Vec<Fault>) -> Self {
        let ends = cluster.world.now() + cluster.settings.storm_time;
        Self { cluster: cluster.clone(), faults, albums: RefCell::default(), ends }
    }

    async fn make_trouble(&self) {
        loop {
            self.cluster.dawdle(100, 3000).await;
            if self.is_over() {
                return;
            }
            match self.random().below(17) {
                0..=2 => self.strike_at_random().await,
                3..=5 => self.strike_on_cue().await,
                6 | 7 => self.strike_at_a_probe().await,
                8..=11 => self.ambush_a_lease().await,
                12 => self.maroon_a_lease().await,
                13 => self.turn_a_coordinator().await,
                14 => self.strike_many().await,
                15 => self.lose_answers().await,
                _ => self.operate().await,
            }
        }
    }

    async fn keep_watch(&self) {
        while !self.is_over() {
            self.cluster.dawdle(500, 2000).await;
            self.cluster.nodes().filter(|_| self.random().one_in(3)).for_each(|node| self.photograph(node));
            let handles: Vec<_> = self.cluster.ledger.borrow().chunks.keys().copied().collect();
            saved_on_three::copies_are_kept(&self.cluster, handles.into_iter());
        }
    }

    fn photograph(&self, node: &Node) {
        self.albums.borrow_mut().entry(node.addr.clone()).or_default().push(node.images());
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

    /// From a blink to well past the end of a lease.
    fn any_time(&self) -> Duration {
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
