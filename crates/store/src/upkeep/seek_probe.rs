//! Timing reads of the log, to find out whether the disk is flash.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use runtime::disk::Mode;

use crate::append;
use crate::disk::{Disk, State};
use crate::layout::identity_path;
use crate::span::{self, PinnedSegment, SegmentPath};
use crate::state::Access;

/// The longest that a probe holds up the disk's other work, first for that to end, and then for its own reads.
const PAUSE_MAX: Duration = Duration::from_millis(25);
/// Where groups and other work take turns, waiting for the one in flight holds up nothing.
const TURN_WAIT_MAX: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// After each probe the disk is left alone for this many times as long.
const REST_FACTOR: u32 = 20;
/// A disk is probed seldom once so many probes in a row have shown nothing. That outlasts an overload of a minute or two.
const UNCLEAR_PROBES_MAX: u32 = 128;
/// How many health checks pass between the probes of a disk whose kind is known.
const CHECKS_BETWEEN_PROBES: u32 = 30;

pub async fn run(disk: Arc<Disk>) {
    let mut unclear_count = 0u32;
    loop {
        let (segment, offset) = disk.until_log_work(|state| choose_block(state, &disk)).await;
        let began = runtime::now();
        unclear_count = unclear_count.saturating_add(1);
        // A reader or the scrubber reports a bad sector, with the replica that it harms.
        if let Ok((first, second)) = probe(&disk, segment, offset).await {
            let mut state = disk.state();
            let was_flash = state.medium.is_flash();
            if state.medium.record(first, second) {
                unclear_count = 0;
            }
            if state.medium.is_flash() != was_flash {
                runtime::cover("a disk is found to be flash");
                tracing::info!(dir = %disk.dir.display(), is_flash = !was_flash, "timed reads show what kind of disk this is");
            }
        }
        let rest = match disk.state().medium.is_certain() {
            false if unclear_count < UNCLEAR_PROBES_MAX => {
                (began.elapsed() * REST_FACTOR).min(disk.config.check_interval)
            }
            _ => disk.config.check_interval * CHECKS_BETWEEN_PROBES,
        };
        runtime::sleep(rest).await;
    }
}

/// The disk's kind matters only once it is saturated, or has a segment that flash would keep. The drive has cached the older
/// segments least.
fn choose_block(state: &State, disk: &Disk) -> Option<(PinnedSegment, u64)> {
    if !state.may_write_once() || state.is_short_of_seeks() {
        return None;
    }
    let (path, live_bytes) = if state.log.shelf.is_empty() {
        let kept = Vec::from_iter(
            state
                .log
                .drainable()
                .filter(|it| state.pacer.is_saturated() || state.log.would_flash_keep(it, &disk.config)),
        );
        kept.first()?;
        let segment = kept[runtime::random() as usize % kept.len().div_ceil(2)];
        (segment.path.clone(), segment.live_bytes)
    } else {
        // Nothing keeps this segment from being freed meanwhile, which only makes the probe fail.
        let (id, live_bytes) = state.log.shelf.pick(runtime::random())?;
        (SegmentPath::pin(id.path(&disk.log_home)), live_bytes.max(1))
    };
    // A segment is written from its start, so this isn't in a hole.
    Some((path, runtime::random() % live_bytes))
}

/// Reads a block twice, with nothing else of ours on the drive.
async fn probe(disk: &Arc<Disk>, segment: PinnedSegment, offset: u64) -> io::Result<(Duration, Duration)> {
    let file = span::open_for_reading(&segment, Mode::ReadDirect).await?;
    let decoy = span::open_for_reading(&identity_path(&disk.dir), Mode::ReadDirect).await?;
    let began = runtime::now();
    disk.state().queue.is_paused = true;
    let wait_max = if disk.state().queue.takes_turns() { TURN_WAIT_MAX } else { PAUSE_MAX };
    while !disk.state().queue.is_quiet() && began.elapsed() < wait_max {
        runtime::sleep(POLL_INTERVAL).await;
    }
    let reading = runtime::on_disk_thread(async move {
        // A drain or a reader may have left the head at this very block.
        decoy.read_at(0, 1).await?;
        let began = runtime::now();
        file.read_at(offset, 1).await?;
        let between = runtime::now();
        file.read_at(offset, 1).await.map(|_| (between - began, between.elapsed()))
    });
    let mut reading = std::pin::pin!(disk.watch(Access::Read, reading));
    let in_time = runtime::timeout(PAUSE_MAX, &mut reading).await;
    disk.state().queue.is_paused = false;
    append::submit(disk);
    disk.give_turns();
    match in_time {
        Ok(times) => times,
        Err(_) => reading.await,
    }
}
