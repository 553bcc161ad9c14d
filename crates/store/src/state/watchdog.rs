//! Noticing a disk that has stopped answering.
//!
//! A slow or overloaded disk finishes some call now and then, so the sign of a hung one is that calls are pending and
//! none finishes. A read that returns says nothing for the writes, since the page cache answers reads while the drive
//! answers nothing. A write that returns does speak for the reads, which may be waiting behind it.
//! One call can also be lost while the others go on, so the oldest of each kind is timed by itself.
//! A separate log is another device, so its writes speak only for each other.

use std::collections::BTreeMap;
use std::time::Duration;

use runtime::{FailureDetector, Instant};

use crate::Config;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// One read may take this many times as long as one sync, since it may meet several bad sectors.
const READ_TIMEOUT_FACTOR: u32 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    #[default]
    Answering,
    /// It may only be slow, so new leases and copies avoid it, and that is all.
    Stalled,
    /// It has been stalled for longer than its recent calls would explain, or one write is overdue, so its leases are fenced.
    Silent,
    /// It has finished no call for a long time, or has lost one. It stays so until every call that is pending has returned.
    Hung,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// It ends in a sync.
    Write,
    /// The page cache takes it whatever the drive does, so its return doesn't end the silence of another write.
    UnsyncedWrite,
    /// A write that ends in a sync, to a log that is on another device.
    SeparateLogWrite,
}

impl Access {
    /// Its place in [`Watchdog::calls`].
    fn kind(self) -> usize {
        match self {
            Self::Read => 0,
            Self::Write | Self::UnsyncedWrite => 1,
            Self::SeparateLogWrite => 2,
        }
    }

    pub fn log_write(is_log_separate: bool) -> Self {
        if is_log_separate { Self::SeparateLogWrite } else { Self::Write }
    }
}

struct Calls {
    /// Calls are numbered as they begin.
    /// Each with how many times it waits for the drive.
    pending: BTreeMap<u64, u32>,
    finished_count: u64,
    detector: FailureDetector,
    /// Only the end of the oldest call counts as a reply to this one.
    oldest: FailureDetector,
}

impl Calls {
    fn has_lost_one(&self, step_timeout: Duration) -> bool {
        self.pending.values().next().is_some_and(|steps| self.oldest.silence() >= *steps * step_timeout)
    }
}

pub struct Watchdog {
    /// The reads, the disk's writes, and a separate log's writes.
    calls: [Calls; 3],
    begun_count: u64,
    /// For how long calls have been pending, in all. It is counted in ticks, which leaves out a freeze of the process.
    pub busy_time: Duration,
    /// What one read may cover if it goes on past its first span. It is nothing until the drive has shown its speed.
    pub scattered_read_bytes_max: usize,
}

impl Watchdog {
    pub fn new(config: &Config) -> Self {
        let detector = || FailureDetector::new(config.silence_timeout, TICK_INTERVAL);
        let calls = || Calls {
            pending: BTreeMap::new(),
            finished_count: 0,
            detector: detector(),
            oldest: detector(),
        };
        Self {
            calls: [calls(), calls(), calls()],
            begun_count: 0,
            busy_time: Duration::ZERO,
            scattered_read_bytes_max: 0,
        }
    }

    #[cfg(test)]
    pub fn begin(&mut self, access: Access) -> u64 {
        self.begin_steps(access, 1)
    }

    pub fn begin_steps(&mut self, access: Access, step_count: u32) -> u64 {
        self.begun_count += 1;
        self.calls[access.kind()].pending.insert(self.begun_count, step_count);
        self.begun_count
    }

    /// A call whose caller has given up on it shows nothing about the disk.
    pub fn end(&mut self, access: Access, number: u64, has_returned: bool) {
        let pending = &mut self.calls[access.kind()].pending;
        pending.remove(&number);
        let has_returned = has_returned && (access != Access::UnsyncedWrite || pending.is_empty());
        self.calls[access.kind()].finished_count += u64::from(has_returned);
        if access.kind() == Access::Write.kind() {
            self.calls[Access::Read.kind()].finished_count += u64::from(has_returned);
        }
    }

    /// Keeps reads of neighbouring extents short enough that a slow drive doesn't pass for a hung one. A quick read never
    /// lowers the limit, since its time may have been all seek.
    pub fn note_read(&mut self, bytes: usize, time: Duration, config: &Config) {
        let time = time.max(Duration::from_micros(1));
        let bytes_max = (bytes as f64 * (config.hang_timeout * 3 / 4).div_duration_f64(time)) as usize;
        if time >= config.stall_timeout || bytes_max > self.scattered_read_bytes_max {
            self.scattered_read_bytes_max = bytes_max;
        }
    }

    /// Whether a write to a separate log has waited for longer than any write to the disk itself, and not far less than any read.
    pub fn blames_separate_log(&self) -> bool {
        let [reads, writes, log_writes] = self.calls.each_ref().map(|calls| calls.oldest.silence());
        // A read may be of the log too.
        log_writes > writes && log_writes > reads / 2
    }

    pub fn is_idle(&self) -> bool {
        self.calls.iter().all(|calls| calls.pending.is_empty())
    }

    pub fn tick(&mut self, before: Liveness, config: &Config, now: Instant) -> Liveness {
        if !self.is_idle() {
            self.busy_time += TICK_INTERVAL;
        }
        let [are_reads_overdue, are_writes_overdue, is_log_overdue] = self
            .calls
            .each_mut()
            .map(|calls| calls.detector.tick(calls.finished_count, !calls.pending.is_empty(), now).is_some());
        for calls in &mut self.calls {
            let oldest = calls.pending.keys().next().copied();
            calls.oldest.tick(oldest.unwrap_or(u64::MAX), oldest.is_some(), now);
        }
        let [reads, writes, log_writes] = &self.calls;
        let silence =
            reads.detector.silence().max(writes.detector.silence()).max(log_writes.detector.silence());
        let has_lost_a_call = writes.has_lost_one(config.hang_timeout)
            || log_writes.has_lost_one(config.hang_timeout)
            || reads.has_lost_one(READ_TIMEOUT_FACTOR * config.hang_timeout);
        // Reads may be waiting behind a pending write, and only the writes' timeout has learnt how long a sync takes.
        let has_slow_log = log_writes.detector.silence() >= config.stall_timeout;
        let are_reads_excused = (!writes.pending.is_empty() || has_slow_log) && before < Liveness::Silent;
        let is_silent = are_writes_overdue
            || (are_reads_overdue && !are_reads_excused)
            || is_log_overdue
            || writes.oldest.silence().max(log_writes.oldest.silence()) >= config.hang_timeout;
        match before {
            Liveness::Hung if !self.is_idle() => Liveness::Hung,
            _ if silence >= config.hang_timeout || has_lost_a_call => Liveness::Hung,
            _ if is_silent => Liveness::Silent,
            _ if silence >= config.stall_timeout => Liveness::Stalled,
            _ => Liveness::Answering,
        }
    }
}
