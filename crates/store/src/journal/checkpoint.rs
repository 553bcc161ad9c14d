//! Syncing the replicas that a segment has bytes for, so that it can be used again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use protocol::Handle;

use super::format::PAGE_BYTES;
use super::{Borrower, State};
use crate::StoreError;
use crate::layout::segment_path;
use crate::receive::remove_leftover;
use crate::store::Shared;

const PACE_INTERVAL: Duration = Duration::from_millis(4);
/// A checkpoint aims to be done when the next segment is this full.
const FINISH_BY: f64 = 0.9;

impl Shared {
    /// Keeps the journal short while appends come, empties it when they stop, and then removes its files.
    pub async fn run_checkpoints(self: Arc<Self>) {
        self.finish_postponed_replay().await;
        loop {
            let (is_live, has_files) = {
                let state = self.journal.state.lock();
                (!state.live.is_empty(), !state.spare.is_empty())
            };
            let segment_begun = self.journal.segment_begun.notified();
            if is_live {
                if self.retire_what_is_due().await.is_ok() {
                    let _ = runtime::timeout(self.config.journal_idle_timeout, segment_begun).await;
                } else {
                    runtime::sleep(self.config.check_interval).await;
                }
            } else if !has_files {
                segment_begun.await;
            } else if runtime::timeout(self.config.idle_file_timeout, segment_begun).await.is_err() {
                self.remove_spare_segments().await;
            }
        }
    }

    /// Makes every replica's file durable by itself, as far as it had been appended to, and leaves none of that in
    /// the journal.
    pub async fn checkpoint(self: Arc<Self>) -> Result<(), StoreError> {
        self.journal.close_head(&mut *self.journal.head.lock().await);
        let segments = self.journal.state.lock().live.len();
        for _ in 0..segments {
            self.retire_oldest().await?;
        }
        Ok(())
    }

    /// A replay writes only to files at their lease's version, and creates none, so it can't undo a removal or a new
    /// version. This checkpoint must come before any other way of shortening or replacing a replica.
    pub async fn checkpoint_if_journaled(self: &Arc<Self>, handle: Handle) -> Result<(), StoreError> {
        if self.journal.mentions(handle) {
            runtime::cover("the journal is emptied for one replica");
            self.clone().checkpoint().await?;
        }
        Ok(())
    }

    /// Makes a replica's own file durable up to `end`, if some of that is durable only in the journal.
    pub async fn sync_journaled(self: &Arc<Self>, handle: Handle, end: u32) -> Result<(), StoreError> {
        let Some(borrower) = self.journal.borrower(handle) else { return Ok(()) };
        self.sync_borrower(handle, &borrower, end).await.map_err(|error| self.write_failed(&error))
    }

    async fn sync_borrower(&self, handle: Handle, borrower: &Borrower, end: u32) -> io::Result<()> {
        let mut progress = borrower.progress.lock().await;
        if progress.synced >= end.min(borrower.journaled.load(SeqCst)) {
            return Ok(());
        }
        if progress.failed {
            // The kernel has dropped what it couldn't write, so that must be written again (S6).
            runtime::cover("a replica is rewritten from the journal");
            drop(progress);
            self.drain(handle).await;
            progress = borrower.progress.lock().await;
            if progress.synced >= borrower.journaled.load(SeqCst) {
                return Ok(());
            }
            self.replay_into(handle, &*borrower.file).await?;
        }
        self.watchdog.write(borrower.sync(&mut progress, borrower.journaled.load(SeqCst))).await
    }

    async fn retire_what_is_due(self: &Arc<Self>) -> Result<(), StoreError> {
        loop {
            if self.is_head_due() {
                let mut head = self.journal.head.lock().await;
                self.journal.close_head(&mut head);
            }
            let Some(ends) = self.journal.state.lock().ends_of_oldest() else { return Ok(()) };
            // All at once, these syncs would hold up appends for as long as the disk takes to write a segment.
            let count = ends.len() as f64;
            let paced = stream::iter(ends.into_iter().enumerate()).then(move |(done, owed)| async move {
                while self.checkpoint_share_due() < done as f64 / count {
                    runtime::sleep(PACE_INTERVAL).await;
                }
                owed
            });
            self.sync_all_journaled(paced.boxed()).await?;
            self.retire_oldest().await?;
        }
    }

    fn is_head_due(&self) -> bool {
        let state = self.journal.state.lock();
        let is_old = |head: &super::Segment| head.begun.elapsed() >= self.config.journal_segment_max_age;
        state.live.back().is_some_and(|head| !head.closed && (is_old(head) || self.is_idle(&state)))
    }

    fn is_idle(&self, state: &State) -> bool {
        state.last_bundle.is_none_or(|last| last.elapsed() >= self.config.journal_idle_timeout)
    }

    /// How much of the oldest segment's checkpoint should be done by now.
    fn checkpoint_share_due(&self) -> f64 {
        let segment_bytes = self.segment_bytes();
        let state = self.journal.state.lock();
        match state.live.get(1) {
            _ if self.is_idle(&state) => 1.0,
            None if state.live.front().is_some_and(|oldest| oldest.closed) => 0.0,
            Some(next) if !next.closed => {
                let aged = next.begun.elapsed().div_duration_f64(self.config.journal_segment_max_age);
                aged.max(next.filled_bytes as f64 / segment_bytes as f64) / FINISH_BY
            }
            _ => 1.0,
        }
    }

    async fn sync_all_journaled(
        self: &Arc<Self>,
        ends: BoxStream<'_, (Handle, u32)>,
    ) -> Result<(), StoreError> {
        let syncs = ends.map(|(handle, end)| self.sync_journaled(handle, end));
        // No sync is cancelled by another's failure, since the kernel reports a sync's own failure only once.
        let outcomes = syncs.buffer_unordered(self.config.concurrent_syncs).boxed();
        outcomes.fold(Ok(()), |so_far, outcome| std::future::ready(so_far.and(outcome))).await
    }

    async fn retire_oldest(self: &Arc<Self>) -> Result<(), StoreError> {
        let _retiring = self.journal.retiring.lock().await;
        let Some(ends) = self.journal.state.lock().ends_of_oldest() else { return Ok(()) };
        self.sync_all_journaled(stream::iter(ends).boxed()).await?;
        let file = self.journal.state.lock().live[0].file.file.clone();
        let blanking = async {
            file.write_at(0, vec![vec![0; PAGE_BYTES].into()]).await?;
            file.sync().await
        };
        self.watchdog.write(blanking).await.map_err(|error| self.write_failed(&error))?;
        // No bundle is under way, whose replicas would be borrowers that no segment mentions yet.
        let _head = self.journal.head.lock().await;
        let mut state = self.journal.state.lock();
        let retired = state.live.pop_front().expect("only one retires at a time");
        for handle in retired.ends.into_keys() {
            if !state.mentions(handle) {
                state.borrowers.remove(&handle);
            }
        }
        state.spare.push(retired.file);
        Ok(())
    }

    async fn remove_spare_segments(&self) {
        // So that no file is created under one of these names meanwhile.
        let _head = self.journal.head.lock().await;
        let spare = std::mem::take(&mut self.journal.state.lock().spare);
        for number in spare.into_iter().map(|file| file.number) {
            remove_leftover(&segment_path(&self.dir, number)).await;
        }
    }
}

impl State {
    /// How far each replica must be synced before the oldest segment can go, if that takes no more bundles.
    fn ends_of_oldest(&self) -> Option<Vec<(Handle, u32)>> {
        let oldest = self.live.front().filter(|oldest| oldest.closed)?;
        Some(oldest.ends.iter().map(|(handle, end)| (*handle, *end)).collect())
    }
}
