//! What the rest of the server asks of its heartbeat [`task`], and learns from it.

pub mod stays;
pub mod task;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::frame::FrameKey;
use protocol::{Addr, LeaderEpoch, Refusal};
use runtime::Instant;
use tokio::sync::Notify;

use crate::config::COORDINATOR_TIMEOUT;

/// A server calls itself unhealthy after this long without a heartbeat reply, which is longer than an election.
const UNHEALTHY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct HeartbeatState {
    send_requested: Notify,
    /// The next heartbeat is to report on the leases, even if that isn't due.
    report_requested: AtomicBool,
    reply_applied: Notify,
    leaving: AtomicBool,
    /// Until a leader has accepted this process, its cluster may still be running an older release.
    pub has_registered: AtomicBool,
    last_reply: Mutex<Option<Instant>>,
    last_renewal: Mutex<Option<stays::LastRenewal>>,
    /// The coordinators that the last reply named.
    members: Mutex<Vec<Addr>>,
    frame_key: Mutex<Option<FrameKey>>,
    /// The leader epoch of the last heartbeat reply. That leader has checked that its log includes our newest log
    /// position (S19).
    trusted: Mutex<Option<LeaderEpoch>>,
}

impl HeartbeatState {
    /// Asks for a heartbeat, and waits for the next reply. That may answer a heartbeat that was already on its way.
    pub async fn next_reply(&self) {
        let followed = self.reply_applied.notified();
        self.send_requested.notify_one();
        followed.await;
    }

    /// Sends the next heartbeat at once, with its report on the leases.
    pub fn send_now(&self) {
        self.report_requested.store(true, Ordering::Relaxed);
        self.send_requested.notify_one();
    }

    pub fn health(&self) -> Result<(), &'static str> {
        match *self.last_reply.lock() {
            _ if self.leaving.load(Ordering::Relaxed) => Err("it is stopping"),
            None => Err("it has yet to join its cluster"),
            Some(at) if at.elapsed() > UNHEALTHY_TIMEOUT => Err("it is out of touch with the coordinator"),
            Some(_) => Ok(()),
        }
    }

    fn note_renewal(&self, renewal: stays::LastRenewal) {
        let mut last = self.last_renewal.lock();
        *last = last.max(Some(renewal));
    }

    pub fn has_reply_within(&self, time: Duration) -> bool {
        self.last_reply.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn members(&self) -> Vec<Addr> {
        self.members.lock().clone()
    }

    /// `None` before the first reply.
    pub fn frame_key(&self) -> Option<FrameKey> {
        *self.frame_key.lock()
    }

    pub fn trusts(&self, epoch: LeaderEpoch) -> bool {
        *self.trusted.lock() == Some(epoch)
    }

    /// Waits for a heartbeat reply from the leader of `epoch`, whose first request can arrive before our first
    /// heartbeat to it.
    pub async fn until_trusted(&self, epoch: LeaderEpoch) -> Result<(), Refusal> {
        for _ in 0..2 {
            if !self.trusts(epoch) {
                let _ = runtime::timeout(COORDINATOR_TIMEOUT, self.next_reply()).await;
            }
        }
        let untrusted = || {
            Refusal::Unavailable(
                "this server isn't in touch with the leader that sent the command".to_owned(),
            )
        };
        self.trusts(epoch).then_some(()).ok_or_else(untrusted)
    }
}
