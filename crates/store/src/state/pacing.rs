//! Spacing commit groups out while a crowd is appending.
//!
//! Flash confirms a write so soon that each group would hold about one record. A group costs about 7 kB of tables, parity and
//! padding, a sync, and several changes of thread. A few writers that each wait for an answer would only be slowed by a pause,
//! so groups are spaced out only while many files are being appended to at the same time.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::FileId;
use runtime::Instant;

/// In a crowd, groups start this many times as far apart as each takes. So the busier a drive is, with our work or with that of
/// others, the fewer syncs it gets for the same bytes.
const INTERVAL_FACTOR: u32 = 3;
/// The bounds on the time from the start of one group to the start of the next.
const INTERVAL_MIN: Duration = Duration::from_millis(2);
const INTERVAL_MAX: Duration = Duration::from_millis(6);
/// Within those bounds, a group also gathers this many bytes for each of its writes. Its tables, parity, padding and filler then
/// add 4% to them.
const WANTED_WRITE_BYTES: usize = 192 << 10;
/// The appends of each period of this length decide how those of the next are treated.
const PERIOD: Duration = Duration::from_millis(250);
/// A period with fewer bytes, which is 16 MB/s, can't be what keeps a drive busy. So its groups get the shortest interval.
const HEAVY_PERIOD_BYTES: usize = 4_000_000;
const CROWD_FILES_MIN: usize = 48;
/// The interval grows only until groups have this many extents. If a crowd's writers each wait for an answer, each of its files
/// gets an extent for each round trip, so the interval stops at a third of a round trip.
const WANTED_EXTENTS: u32 = CROWD_FILES_MIN as u32 / 3;
/// Appends count as concurrent if at least one group in this many follows closely on the one before.
const CLOSE_GROUP_DIVISOR: usize = 4;

#[derive(Default)]
struct Period {
    /// No more are kept than it takes to make a crowd.
    files: BTreeSet<FileId>,
    bytes: usize,
    extent_count: usize,
    group_count: usize,
    write_count: usize,
    /// How long the groups took in all.
    write_time: Duration,
    /// How many of the groups had an append that came before the previous group had been confirmed.
    close_group_count: usize,
}

impl Period {
    fn is_concurrent(&self) -> bool {
        self.close_group_count > self.group_count / CLOSE_GROUP_DIVISOR
    }

    fn interval(&self) -> Duration {
        if self.bytes < HEAVY_PERIOD_BYTES {
            return INTERVAL_MIN;
        }
        let mean_time = self.write_time / self.group_count.max(1) as u32;
        let filling_time = PERIOD * WANTED_EXTENTS / self.extent_count.max(1) as u32;
        let wanted_bytes = WANTED_WRITE_BYTES * self.write_count / self.group_count.max(1);
        let gathering_time = PERIOD.mul_f64(wanted_bytes as f64 / self.bytes as f64);
        (mean_time * INTERVAL_FACTOR).max(gathering_time).min(filling_time).clamp(INTERVAL_MIN, INTERVAL_MAX)
    }
}

pub struct Pacer {
    previous: Period,
    current: Period,
    period_began: Instant,
    last_group: Instant,
    /// When the timer that was last asked for goes off.
    timer: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            previous: Period::default(),
            current: Period::default(),
            period_began: now,
            last_group: now,
            timer: now,
        }
    }

    /// `files` has the file of each of the group's extents.
    pub fn start_group(&mut self, files: impl ExactSizeIterator<Item = FileId>, bytes: usize, now: Instant) {
        if now - self.period_began >= PERIOD {
            let ended = std::mem::take(&mut self.current);
            self.previous = if now - self.last_group < PERIOD { ended } else { Period::default() };
            self.period_began = now;
        }
        self.current.extent_count += files.len();
        if self.current.files.len() < CROWD_FILES_MIN {
            self.current.files.extend(files);
        }
        self.current.bytes += bytes;
        self.current.group_count += 1;
        self.last_group = now;
    }

    pub fn finish_group(&mut self, time: Duration, write_count: u32, are_appends_waiting: bool) {
        self.current.write_count += write_count as usize;
        self.current.write_time += time;
        self.current.close_group_count += usize::from(are_appends_waiting);
    }

    /// The mean size of recent groups, if appends have been waiting for each other.
    pub fn busy_group_bytes(&self) -> Option<usize> {
        self.previous.is_concurrent().then(|| self.previous.bytes / self.previous.group_count)
    }

    /// Whether a crowd's groups have been following each other with hardly a break.
    pub fn is_saturated(&self) -> bool {
        let Period { files, group_count, close_group_count, .. } = &self.previous;
        files.len() >= CROWD_FILES_MIN && *close_group_count >= group_count - group_count / 16
    }

    /// The time until which a short group should wait for more appends, if it should.
    pub fn pause_end(&self, now: Instant) -> Option<Instant> {
        let is_crowded = self.previous.is_concurrent() && self.previous.files.len() >= CROWD_FILES_MIN;
        Some(self.last_group + self.previous.interval()).filter(|end| is_crowded && now < *end)
    }

    /// The end of the present pause, for the first caller alone.
    pub fn poll_timer(&mut self, now: Instant) -> Option<Instant> {
        let end = self.pause_end(now).filter(|end| *end > self.timer)?;
        self.timer = end;
        Some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pause that follows a second of groups, one each millisecond, which take the files in turn.
    fn pause_ms(pacer: &mut Pacer, file_count: u64, group_micros: u64, is_concurrent: bool) -> Option<u128> {
        for step in 0..1000 {
            let now = pacer.last_group + Duration::from_millis(1);
            pacer.start_group([FileId(step % file_count)].into_iter(), 100_000, now);
            pacer.finish_group(Duration::from_micros(group_micros), 1, is_concurrent);
        }
        pacer.pause_end(pacer.last_group).map(|end| (end - pacer.last_group).as_millis())
    }

    #[test]
    fn only_concurrent_appends_to_many_files_are_made_to_wait() {
        let mut pacer = Pacer::new(Instant::BOOT);
        assert_eq!(pause_ms(&mut pacer, 100, 200, true), Some(2));
        assert_eq!(pause_ms(&mut pacer, 100, 200, false), None);
        assert_eq!(pause_ms(&mut pacer, 16, 200, true), None);
    }

    #[test]
    fn pauses_lengthen_while_the_drive_is_busy_and_shorten_again() {
        let mut pacer = Pacer::new(Instant::BOOT);
        assert_eq!(pause_ms(&mut pacer, 100, 1000, true), Some(3));
        assert_eq!(pause_ms(&mut pacer, 100, 100_000, true), Some(6));
        assert_eq!(pause_ms(&mut pacer, 100, 200, true), Some(2));
    }

    #[test]
    fn groups_gather_bytes_for_each_of_their_writes_unless_the_load_is_light() {
        for (write_count, bytes, expected_ms) in [(1, 90_000, 2), (2, 90_000, 4), (2, 8000, 2)] {
            let mut pacer = Pacer::new(Instant::BOOT);
            for step in 0..1000 {
                let now = pacer.last_group + Duration::from_millis(1);
                pacer.start_group([FileId(step)].into_iter(), bytes, now);
                pacer.finish_group(Duration::from_micros(200), write_count, true);
            }
            assert_eq!(pacer.previous.interval().as_millis(), expected_ms);
        }
    }

    #[test]
    fn writers_that_await_each_answer_get_the_shortest_pause_even_on_a_busy_drive() {
        let mut pacer = Pacer::new(Instant::BOOT);
        for _ in 0..100 {
            let now = pacer.last_group + INTERVAL_MAX;
            pacer.start_group((0..CROWD_FILES_MIN).map(|file| FileId(file as u64)), 1 << 20, now);
            pacer.finish_group(INTERVAL_MAX / 2, 1, true);
        }
        assert_eq!(pacer.pause_end(pacer.last_group), Some(pacer.last_group + INTERVAL_MIN));
    }
}
