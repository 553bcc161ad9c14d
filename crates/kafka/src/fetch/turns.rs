//! Which of a fetch's partitions have their backlogs read. A reply has room for only a few, and the others take turns.
//!
//! When memory is short, whatever is read ahead for a slow consumer is dropped before it comes back. Reading that again and again
//! would take the CPU from everybody. So unless memory is plentiful, a consumer earns its read-ahead by coming back promptly.

use runtime::Instant;

use super::FULL_REPLY_BYTES;
use super::feed::{Feed, Status};
use super::filling::{Backlog, TurnQueue};
use super::memory::FetchMemory;
use super::window::BATCH_LIFE_MIN;

/// How many backlogs are read at once for one fetch. Clients ask for 1 MiB of each by default, so this many fill a reply.
const TURNS_MAX: usize = 16;

/// One connection's turns.
#[derive(Default)]
pub struct Turns {
    queue: TurnQueue,
    last_reply: Option<Instant>,
    /// How many fetches in a row have come before anything that was read for them could be dropped.
    prompt_fetches: u32,
}

impl Turns {
    pub fn handle_fetch(&mut self, now: Instant) {
        let is_prompt = self.last_reply.is_some_and(|replied| now - replied < BATCH_LIFE_MIN);
        self.prompt_fetches = if is_prompt { self.prompt_fetches.saturating_add(1) } else { 0 };
    }

    pub fn handle_reply(&mut self, now: Instant) {
        self.last_reply = Some(now);
    }

    /// One prompt fetch earns nothing, since clients send one as they begin on the last reply's records.
    fn earned(&self) -> usize {
        1 << self.prompt_fetches.saturating_sub(1).min(TURNS_MAX.ilog2())
    }

    /// Gives turns to the feeds that have waited longest, unless `bytes_max` are ready.
    pub fn share(&self, feeds: &mut [(&mut Feed, Status)], bytes_max: usize, memory: &FetchMemory) {
        let ready_bytes = feeds.iter().map(|(_, status)| status.ready_bytes).sum::<usize>();
        let turns_bytes = feeds.iter().map(|(_, status)| status.turn_bytes).sum::<usize>();
        let earned = if memory.is_plentiful(ready_bytes + turns_bytes) { TURNS_MAX } else { self.earned() };
        let reads_ahead = earned > 1;
        let allowed = if reads_ahead { earned } else { enough_for_one_reply(feeds) };
        let waiting = feeds.iter().filter(|(_, status)| status.needs_turn).count();
        feeds.sort_by_key(|(feed, _)| feed.last_turn);
        let mut holders = feeds.iter().filter(|(_, status)| status.has_turn).count();
        for (feed, _) in feeds.iter().filter(|(_, status)| status.has_turn) {
            if holders + waiting > allowed && feed.yield_turn() {
                holders -= 1;
            }
        }
        if ready_bytes < bytes_max {
            let waiting = feeds.iter_mut().filter(|(_, status)| status.needs_turn);
            for (feed, _) in waiting.take(allowed.saturating_sub(holders)) {
                feed.begin_turn(Backlog { queue: self.queue.clone(), reads_ahead });
            }
        }
    }
}

/// How many more backlogs are likely to fit in a reply of `FULL_REPLY_BYTES`, going by those that have been read for it.
fn enough_for_one_reply(feeds: &[(&mut Feed, Status)]) -> usize {
    let read = || feeds.iter().filter(|(_, status)| status.has_ended);
    let bytes: usize = read().map(|(_, status)| status.ready_bytes).sum();
    (FULL_REPLY_BYTES.saturating_sub(bytes) * read().count()).checked_div(bytes).unwrap_or(1).min(TURNS_MAX)
}

#[test]
fn prompt_fetches_earn_read_ahead_and_one_slow_fetch_loses_it() {
    let (mut turns, mut now) = (Turns::default(), Instant::BOOT);
    let earned = [0, 10, 10, 10, 10, 10, 10, 100, 10, 1000].map(|gap_ms| {
        now = now + std::time::Duration::from_millis(gap_ms);
        turns.handle_fetch(now);
        turns.handle_reply(now);
        turns.earned()
    });
    assert_eq!(earned, [1, 1, 2, 4, 8, 16, 16, 1, 1, 1]);
}
