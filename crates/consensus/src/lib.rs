//! A [`StateMachine`] replicated by Raft. This crate knows nothing of files.
//!
//! The Raft algorithm is openraft's, run on our clock, network and disk (`raft`, `storage`). This crate adds what Raft
//! leaves out, because Raft assumes that a disk never loses what it has synced:
//!
//! - a restarted member takes no part until the others have told it what it may have promised (`restart_recovery`,
//!   S18);
//! - the leader replaces wiped members, demotes absent ones and promotes those that catch up (`reconfigure`, S17).

mod admin;
mod config;
mod error;
mod forget;
mod init;
mod leadership;
mod member;
mod member_revisions;
mod membership;
mod messages;
mod other_histories;
mod peers;
mod raft;
mod raft_types;
mod reconfigure;
mod renewals;
mod reply_expiry;
mod restart_recovery;
mod restore;
mod routes;
mod stalls;
mod starvation;
mod state_machine;
mod status;
mod storage;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::members;
use protocol::{Addr, ClusterId, LogIndex, Refusal};
use tokio::sync::{oneshot, watch};

pub use config::{Config, StartOptions};
pub use error::StartError;
pub use init::{InitError, init};
pub use leadership::Leadership;
use member::Member;
pub use messages::visit_requests;
pub use restore::RestoreError;
pub use state_machine::{BadPart, MAX_COMMAND_BYTES, PartId, PreparedPart, StateMachine};
pub use storage::{Backup, BackupHeader};

/// One member of the cluster. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Consensus<M: StateMachine> {
    member: Arc<Member<M>>,
    _running: Arc<oneshot::Sender<()>>,
}

impl<M: StateMachine> Consensus<M> {
    /// Loads the data directory, and adds the routes by which members talk. Serve `router` at `options.addr`.
    ///
    /// A member with no data waits for [`init`], or for its cluster's leader to admit it again (S17).
    pub async fn start(options: StartOptions, router: &mut rpc::Router) -> Result<Self, StartError> {
        Self::start_giving_stays(options, router, oneshot::channel().0).await
    }

    /// Like [`start`](Self::start). Before it loads a snapshot, it sends `while_loading` what to serve until it returns, so that
    /// no lease runs out meanwhile (S3).
    pub async fn start_giving_stays(
        options: StartOptions,
        router: &mut rpc::Router,
        while_loading: oneshot::Sender<(rpc::Identity, rpc::Router)>,
    ) -> Result<Self, StartError> {
        let (running, stopped) = oneshot::channel();
        let member = Member::start(options, stopped, while_loading).await?;
        routes::add(&member, router);
        admin::add_routes(&member, router);
        forget::add_routes(&member, router);
        Ok(Self { member, _running: Arc::new(running) })
    }

    /// Reads this member's state machine, which may be behind the leader's. Nothing is applied meanwhile, so be brief.
    ///
    /// The state machine never goes back while any [`Leadership`] is held, even a lost one. Otherwise it is empty while
    /// a snapshot from the leader is being loaded.
    pub fn read<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.member.state.live.read().machine)
    }

    /// The index of the last entry that this member has applied.
    pub fn applied(&self) -> watch::Receiver<LogIndex> {
        self.member.state.applied.subscribe()
    }

    /// Whether the caller of a leader has found its history complete, by evidence from outside Raft. It is kept only in
    /// memory, and each leader passes it to its followers. It is lost whenever a leader may have been elected by members
    /// that have gone back to older data.
    pub fn is_history_checked(&self) -> bool {
        self.member.peers.is_history_checked()
    }

    /// Tells a member that doesn't lead that a witness has called it, and knows of the log up to `index`. See
    /// [`StateMachine::witness_offset`].
    pub fn note_witness_report(&self, index: LogIndex) {
        self.member.note_witness_report(index);
    }

    /// How full the log is, here or on the followers that a quorum needs. It grows while a follower is behind or a snapshot is slow, and
    /// the leader should then slow whatever proposals can wait. From 50%, it keeps no log for a slow follower. At 100%,
    /// followers are close to taking no more entries.
    pub fn log_percent(&self) -> u64 {
        self.member.peers.quorum_log_percent()
    }

    /// How long this member's log has lately taken to write and sync a batch.
    pub fn sync_time(&self) -> Duration {
        self.member.peers.log.sync_time()
    }

    /// Waits until this member leads, and has applied every entry of earlier terms.
    pub async fn lead(&self) -> Leadership<M> {
        let mut changes = self.member.leadership.subscribe();
        loop {
            if let Some(leadership) = self.leadership() {
                return leadership;
            }
            if self.member.leadership().is_some() {
                runtime::sleep(self.member.config().heartbeat_interval / 10).await;
            } else {
                changes.changed().await.expect("the member holds the sender");
            }
        }
    }

    /// `None` too while this member leads a quorum of too few disks (S18).
    pub fn leadership(&self) -> Option<Leadership<M>> {
        self.member.leadership().filter(|leadership| leadership.check_disks().is_ok())
    }

    /// The refusal that redirects a caller to the leader.
    pub fn not_leader(&self) -> Refusal {
        self.member.not_leader()
    }

    /// Whether this member counts toward a quorum that works, or why not.
    pub fn health(&self) -> Result<(), &'static str> {
        self.member.health()
    }

    pub fn members(&self) -> Vec<Addr> {
        self.member.addrs()
    }

    /// Polls every member's status, as `member list` does.
    pub async fn list_members(&self) -> Result<Vec<members::Member>, Refusal> {
        admin::list(&self.member).await
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.member.cluster.get().copied()
    }

    /// If this member leads, transfers leadership to another, which spares the cluster an election timeout.
    pub async fn step_down(&self) {
        self.member.step_down(None).await;
    }

    /// Like [`step_down`](Self::step_down), but only if that member can take over.
    pub async fn transfer_leadership_to(&self, member: &Addr) {
        self.member.step_down(Some(member)).await;
    }

    /// Waits for this member to stop by itself, as it does when its disk fails.
    pub async fn failed(&self) -> StartError {
        self.member.failure.wait().await.clone()
    }
}
