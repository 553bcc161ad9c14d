//! Which of a fetch's partitions have their backlogs read. A reply has room for only a few, and the others take turns.

use super::feed::{Feed, Status};
use super::filling::TurnQueue;

/// How many backlogs are read at once for one fetch. Clients ask for 1 MiB of each by default, so this many fill a reply.
const TURNS_MAX: usize = 16;

/// Gives turns to the feeds that have waited longest, unless `bytes_max` are ready.
pub fn share_turns(feeds: &mut [(&mut Feed, Status)], bytes_max: usize, queue: &TurnQueue) {
    let waiting = feeds.iter().filter(|(_, status)| status.needs_turn).count();
    feeds.sort_by_key(|(feed, _)| feed.last_turn);
    let mut holders = feeds.iter().filter(|(_, status)| status.has_turn).count();
    for (feed, _) in feeds.iter().filter(|(_, status)| status.has_turn) {
        if holders + waiting > TURNS_MAX && feed.yield_turn() {
            holders -= 1;
        }
    }
    if feeds.iter().map(|(_, status)| status.ready_bytes).sum::<usize>() < bytes_max {
        let waiting = feeds.iter_mut().filter(|(_, status)| status.needs_turn);
        waiting.take(TURNS_MAX.saturating_sub(holders)).for_each(|(feed, _)| feed.begin_turn(queue.clone()));
    }
}
