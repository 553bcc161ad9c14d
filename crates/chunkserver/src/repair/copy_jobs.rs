//! The copies that a server is making. A copy outlives the request that began it, so a slow one keeps its progress, and
//! it is dropped once the leader has stopped asking about it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::coding::{PIECES, PieceName};
use protocol::messages::chunkserver_control::{CopyState, MakeCopy};
use protocol::{DiskId, Handle, LogIndex, Refusal, Version};
use runtime::Instant;
use tokio::sync::SetOnce;

/// A copy is dropped if no request has asked about it for this long. A starved server's requests are tens of seconds apart.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(60);

/// Requests share a copy only if they cite the same log index, since the copy protects its replica against the discards
/// before that index and no others (S20). They must also ask for the same length, since an unsealed chunk grows without a
/// new version or a log entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKey {
    Replica(DiskId, Handle, Version, u32, LogIndex),
    Piece(DiskId, PieceName, LogIndex),
    Verification(Handle, [DiskId; PIECES], LogIndex),
}

#[derive(Clone, Default)]
pub struct CopyJobs(Arc<Mutex<BTreeMap<JobKey, Arc<Job>>>>);

/// Set once any request for a copy has said that the chunk is down to its last copy, which may happen while it is copied.
pub type Urgency = Arc<SetOnce<()>>;

struct Job {
    urgency: Urgency,
    asked_at: Mutex<Instant>,
    outcome: SetOnce<Result<CopyState, Refusal>>,
    /// Set once a request has been given the outcome.
    reported: SetOnce<()>,
}

impl CopyJobs {
    /// Runs `copy` unless an earlier request has begun the same one, and waits a while for its outcome.
    pub async fn begin_or_join<F: Future<Output = Result<CopyState, Refusal>> + Send + 'static>(
        &self,
        key: JobKey,
        is_urgent: bool,
        copy: impl FnOnce(Urgency) -> F,
    ) -> Result<CopyState, Refusal> {
        let begin = || {
            let urgency = Urgency::new(SetOnce::new_with(is_urgent.then_some(())));
            self.begin(key, urgency.clone(), copy(urgency))
        };
        let job = self.0.lock().entry(key).or_insert_with(begin).clone();
        if is_urgent && job.urgency.set(()).is_ok() {
            runtime::cover("a copy becomes urgent while it is made");
        }
        *job.asked_at.lock() = runtime::now();
        let Ok(outcome) = runtime::timeout(MakeCopy::REPLY_DELAY_MAX, job.outcome.wait()).await else {
            return Ok(CopyState::UnderWay);
        };
        self.remove(key, &job);
        let _ = job.reported.set(());
        outcome.clone()
    }

    fn begin(
        &self,
        key: JobKey,
        urgency: Urgency,
        copy: impl Future<Output = Result<CopyState, Refusal>> + Send + 'static,
    ) -> Arc<Job> {
        let job = Arc::new(Job {
            urgency,
            asked_at: runtime::now().into(),
            outcome: SetOnce::new(),
            reported: SetOnce::new(),
        });
        let (jobs, running) = (self.clone(), job.clone());
        runtime::spawn(async move {
            let copying = async {
                let _ = running.outcome.set(copy.await);
                running.reported.wait().await;
            };
            tokio::select! {
                biased;
                () = copying => {}
                () = running.until_abandoned() => {
                    runtime::cover("a copy that nobody waits for is dropped");
                    jobs.remove(key, &running);
                }
            }
        });
        job
    }

    fn remove(&self, key: JobKey, job: &Arc<Job>) {
        let mut jobs = self.0.lock();
        if jobs.get(&key).is_some_and(|listed| Arc::ptr_eq(listed, job)) {
            jobs.remove(&key);
        }
    }
}

impl Job {
    async fn until_abandoned(&self) {
        let deadline = || *self.asked_at.lock() + ABANDON_TIMEOUT;
        while runtime::now() < deadline() {
            runtime::sleep_until(deadline()).await;
        }
    }
}
