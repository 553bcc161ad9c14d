//! Pauses and starves processes. It is the one owner of SIGSTOP and SIGCONT, so that starving a process never wakes one
//! that is paused.

use std::time::{Duration, Instant};

use local::process::Signal;
use parking_lot::Mutex;

use crate::rig::{NodeId, Rig};

const PERIOD: Duration = Duration::from_millis(100);

pub struct CpuThrottle<'a> {
    rig: &'a Rig,
    /// The part of each period for which each node may run: 0 if it is paused, and 1 if it is left alone.
    shares: Vec<Mutex<f64>>,
}

impl<'a> CpuThrottle<'a> {
    pub fn new(rig: &'a Rig) -> Self {
        Self { rig, shares: rig.nodes.iter().map(|_| Mutex::new(1.0)).collect() }
    }

    /// Sets the part of each period for which a node may run. Call it again when the node has a new process.
    pub fn set_share(&self, node: NodeId, share: f64) {
        let mut current = self.shares[node].lock();
        if share == 0.0 {
            self.rig.signal(&[node], Signal::STOP);
        } else if share == 1.0 && *current < 1.0 {
            self.rig.signal(&[node], Signal::CONT);
        }
        *current = share;
    }

    /// Lets each starved node run for its share of one period, and returns when the period ends.
    pub fn run_period(&self) {
        let began = Instant::now();
        let mut starved: Vec<_> = (0..self.shares.len())
            .filter_map(|node| Some((self.signal_if_starved(node, Signal::CONT)?, node)))
            .collect();
        starved.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (share, node) in starved {
            std::thread::sleep(PERIOD.mul_f64(share).saturating_sub(began.elapsed()));
            self.signal_if_starved(node, Signal::STOP);
        }
        std::thread::sleep(PERIOD.saturating_sub(began.elapsed()));
    }

    /// Gives the node's share if it was signalled.
    fn signal_if_starved(&self, node: NodeId, signal: Signal) -> Option<f64> {
        let share = self.shares[node].lock();
        (*share > 0.0 && *share < 1.0).then(|| {
            self.rig.signal(&[node], signal);
            *share
        })
    }
}
