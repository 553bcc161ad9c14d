//! A replay that the disk has no room for.
//!
//! The disk opens all the same, since deleting from it is how room is made. It takes no appends or copies, so the
//! segments stay as they are. Until they have been replayed, a replica that they have bytes for isn't examined, since
//! its report would be short (S10), and its file keeps the name that a replay looks for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;

use super::{journal_entries, read_segments};
use crate::health::is_out_of_space;
use crate::receive::remove_leftover;
use crate::store::Shared;

/// Each try reads the whole journal.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);

impl Shared {
    pub async fn replay_or_postpone(self: &Arc<Self>) -> io::Result<()> {
        match self.replay_journal().await {
            Err(error) if is_out_of_space(&error) => self.make_room_for_replay().await?,
            outcome => return outcome,
        }
        match self.replay_journal().await {
            Err(error) if is_out_of_space(&error) => {
                runtime::cover("a replay waits for room");
                self.write_failed(&error);
                tracing::error!(dir = %self.dir.display(), "the latest appends can't be read until some space is freed");
                self.journal.state.lock().is_replay_postponed = true;
                Ok(())
            }
            outcome => outcome,
        }
    }

    pub fn is_replay_postponed(&self) -> bool {
        self.journal.state.lock().is_replay_postponed
    }

    async fn make_room_for_replay(&self) -> io::Result<()> {
        self.release_reserve().await;
        let mut segments = read_segments(&self.dir);
        while let Some((path, segment)) = segments.try_next().await? {
            if journal_entries(&segment).next().is_none() {
                remove_leftover(&path).await;
            }
        }
        Ok(())
    }

    /// Marks the replicas that a replay would write to. Each is listed at the length that it will then have, or an
    /// audit would take it for lost.
    pub async fn mark_unreplayed(&self) -> io::Result<()> {
        for (handle, ranges) in self.journaled_ranges().await? {
            let mut table = self.table.lock();
            if table.get(handle).is_some_and(|replica| replica.name_version == handle.lease.version) {
                table.update(handle, |replica| {
                    replica.unreplayed_from = ranges.iter().map(|range| range.start as u32).min();
                    replica.length =
                        ranges.iter().map(|range| range.end as u32).fold(replica.length, u32::max);
                });
            }
        }
        Ok(())
    }

    pub(super) async fn finish_postponed_replay(self: &Arc<Self>) {
        while self.is_replay_postponed() {
            runtime::sleep(RETRY_INTERVAL).await;
            let shared = self.clone();
            if let Err(error) = runtime::on_disk_thread(async move { shared.retry_replay().await }).await {
                self.write_failed(&error);
            }
        }
    }

    async fn retry_replay(self: &Arc<Self>) -> io::Result<()> {
        // Under a disk that was swapped or unmounted there would seem to be nothing to replay.
        self.check_identity().await?;
        self.replay_journal().await?;
        self.check_identity().await?;
        self.table.lock().note_replayed();
        self.mark_incomplete().await?;
        self.verify_holes().await?;
        self.journal.state.lock().is_replay_postponed = false;
        Ok(())
    }
}
