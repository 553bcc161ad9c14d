//! `keep_generations`: each generation that falls out is read back, and then removed.

use std::time::Duration;

use client::{Client, Error};
use futures::StreamExt;
use load::Payloads;
use protocol::FileId;

use crate::clients::{self, Clock, FileNames, Share};
use crate::history::{Event, Recorder};

/// The delay after a rotation, which lets the appends that were under way finish first.
const REMOVAL_DELAY_S: f64 = 1.0;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct RetentionTask<'a> {
    pub client: &'a Client,
    pub recorder: &'a Recorder,
    pub payloads: &'a Payloads,
    pub clock: Clock,
    pub share: Share,
}

impl RetentionTask<'_> {
    /// Removes old generations as they expire. What it hasn't got to by `end_s` is left for the final check.
    pub async fn run(&self, sets: &[FileNames], end_s: f64) {
        let all = futures::future::join_all(sets.iter().map(|names| self.retire_set(names)));
        _ = runtime::timeout_at(self.clock.instant(end_s), all).await;
    }

    async fn retire_set(&self, names: &FileNames) {
        let (Some(every_s), Some(keep)) = (names.set.rotate_every_s, names.set.keep_generations) else {
            return;
        };
        let verifies = names.set.verify_removed.unwrap_or(true);
        for (old, newest) in (keep as usize..names.generations()).enumerate() {
            self.clock.sleep_until(newest as f64 * every_s + REMOVAL_DELAY_S).await;
            let files = futures::stream::iter((0..names.set.count).filter(|&file| self.share.has(file)));
            files
                .for_each_concurrent(
                    8,
                    |file| async move { self.retire(&names.path(file, old), verifies).await },
                )
                .await;
            while !names.set.keep_trash
                && let Err(error) = self.empty_trash(&names.dir).await
            {
                self.recorder.record_failure(error);
                runtime::sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn empty_trash(&self, dir: &str) -> Result<(), Error> {
        self.client.empty_trash(dir, &self.client.list_trash(dir).await?).await
    }

    /// Lists the file's leases again first, since late appends may have had new ones.
    async fn remove(&self, path: &str, file: FileId) -> Result<(), Error> {
        clients::record_leases(self.client, file, self.recorder).await?;
        self.client.remove_exactly(path, Some(file), false).await
    }

    async fn retire(&self, path: &str, verifies: bool) {
        let file = loop {
            let found = if verifies {
                clients::read_back(self.client, path, self.recorder, self.payloads).await
            } else {
                self.client.open(path, false).await.map(|opened| opened.file)
            };
            match found {
                Ok(file) => break file,
                Err(Error::NotFound(_)) => return,
                Err(error) => self.recorder.record_failure(error),
            }
            runtime::sleep(RETRY_DELAY).await;
        };
        self.recorder.record(&Event::Retired { file });
        if !verifies {
            self.recorder.record(&Event::Unverified { file });
        }
        while let Err(error) = self.remove(path, file).await {
            // An earlier try may have worked, and a late producer have made the name again.
            if self
                .client
                .open(path, false)
                .await
                .map_or_else(|error| !error.is_transient(), |now| now.file != file)
            {
                return;
            }
            self.recorder.record_failure(error);
            runtime::sleep(RETRY_DELAY).await;
        }
    }
}
