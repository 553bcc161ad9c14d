//! Which of a fetch's partitions have their backlogs read. A reply has room for only a few, and the others take turns.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::feed::{Feed, Status};
use super::filling::TurnQueue;

/// How many backlogs are read at once for one fetch. Clients ask for 1 MiB of each by default, so this many fill a reply.
const TURNS_MAX: usize = 16;

/// One connection's turns. It has fewer if what was read for it has been dropped, so that a slow consumer isn't read for in vain.
#[derive(Default)]
pub struct Turns {
    queue: TurnQueue,
    withheld: AtomicUsize,
}

impl Turns {
    pub fn handle_fetch(&self) {
        self.withheld.store(self.withheld.load(Relaxed).saturating_sub(1), Relaxed);
    }

    /// Gives turns to the feeds that have waited longest, unless `bytes_max` are ready.
    pub fn share(&self, feeds: &mut [(&mut Feed, Status)], bytes_max: usize) {
        let mut allowed = TURNS_MAX - self.withheld.load(Relaxed);
        for (feed, _) in feeds.iter_mut() {
            if std::mem::take(&mut feed.has_wasted) {
                allowed = allowed.div_ceil(2);
            }
        }
        self.withheld.store(TURNS_MAX - allowed, Relaxed);
        let waiting = feeds.iter().filter(|(_, status)| status.needs_turn).count();
        feeds.sort_by_key(|(feed, _)| feed.last_turn);
        let mut holders = feeds.iter().filter(|(_, status)| status.has_turn).count();
        for (feed, _) in feeds.iter().filter(|(_, status)| status.has_turn) {
            if holders + waiting > allowed && feed.yield_turn() {
                holders -= 1;
            }
        }
        if feeds.iter().map(|(_, status)| status.ready_bytes).sum::<usize>() < bytes_max {
            let waiting = feeds.iter_mut().filter(|(_, status)| status.needs_turn);
            let chosen = waiting.take(allowed.saturating_sub(holders));
            chosen.for_each(|(feed, _)| feed.begin_turn(self.queue.clone()));
        }
    }
}
