//! Telling a follower's caller that it is waiting for a seal, and not for new records.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use runtime::Instant;

use crate::Error;

/// Every hand-over and failover has followers wait for a moment, which isn't worth a word.
pub const QUIET_TIME: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One scan's wait, which ends when it is dropped.
pub struct SealWait {
    /// The error that a reader which didn't wait would give.
    cause: Error,
    since: Instant,
}

/// The waits of all of one reader's scans.
#[derive(Clone, Default)]
pub struct SealWaits(Arc<Mutex<Vec<Weak<SealWait>>>>);

impl SealWaits {
    pub fn begin(&self, cause: Error) -> Arc<SealWait> {
        let wait = Arc::new(SealWait { cause, since: runtime::now() });
        let mut waits = self.0.lock();
        waits.retain(|wait| wait.strong_count() > 0);
        waits.push(Arc::downgrade(&wait));
        wait
    }

    /// Goes on with the `earlier` wait if it has this cause, and otherwise begins one.
    pub fn keep(&self, earlier: Option<Arc<SealWait>>, cause: Error) -> Arc<SealWait> {
        earlier.filter(|wait| wait.cause == cause).unwrap_or_else(|| self.begin(cause))
    }

    /// The cause of the oldest wait, if that has been long.
    fn overdue(&self) -> Option<Error> {
        let oldest = self.0.lock().iter().find_map(Weak::upgrade)?;
        (oldest.since.elapsed() >= QUIET_TIME).then(|| oldest.cause.clone())
    }
}

/// Tells when a [`Reader`](crate::Reader) has been waiting for a seal for five seconds, which a follower does without limit.
///
/// [`Reader::seal_watch`](crate::Reader::seal_watch) makes one. It can be used while the reader's `next` is being awaited.
pub struct SealWatch {
    waits: SealWaits,
    reported: Option<Error>,
}

impl SealWatch {
    pub(super) fn new(waits: SealWaits) -> Self {
        Self { waits, reported: None }
    }

    /// [`Error::Unsealed`] or [`Error::Unfinalized`], for as long as the reader is waiting.
    pub fn waiting(&self) -> Option<Error> {
        self.waits.overdue()
    }

    /// Like [`waiting`](Self::waiting), but gives each wait only once.
    pub fn new_wait(&mut self) -> Option<Error> {
        let waiting = self.waiting();
        let reported = std::mem::replace(&mut self.reported, waiting.clone());
        waiting.filter(|wait| Some(wait) != reported.as_ref())
    }

    /// Waits until there is a [`new_wait`](Self::new_wait). Cancelling this loses nothing.
    pub async fn next_wait(&mut self) -> Error {
        loop {
            if let Some(wait) = self.new_wait() {
                return wait;
            }
            runtime::sleep(CHECK_INTERVAL).await;
        }
    }
}
