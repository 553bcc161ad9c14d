//! A member's start options, timeouts and limits.

use std::path::PathBuf;
use std::time::Duration;

use protocol::Addr;

/// Five members survive this many old images at once (S18).
pub const OLD_IMAGES_TOLERATED: usize = 2;

#[derive(Clone, Debug)]
pub struct StartOptions {
    /// Where the others reach this member. A data directory is bound to it.
    pub addr: Addr,
    pub dir: PathBuf,
    /// Members to poll after a restart, besides those that the data directory names. May include `addr`.
    pub peers: Vec<Addr>,
    /// The identity for this member's connections. It is bound to the cluster as soon as the member knows the cluster's
    /// id.
    pub identity: rpc::Identity,
    pub config: Config,
}

/// All the members of a cluster must have the same timeouts.
#[derive(Clone, Debug)]
pub struct Config {
    pub heartbeat_interval: Duration,
    /// A follower refuses votes for `election_timeout_max` after it last heard from its leader. It then campaigns after
    /// a random delay between these two.
    pub election_timeout_min: Duration,
    pub election_timeout_max: Duration,
    /// A leader that no quorum has answered for this long steps down.
    pub check_quorum_timeout: Duration,
    /// A disk that keeps the log waiting for this long is reported as hung, and its member stops leading.
    pub log_stall_timeout: Duration,
    /// How long a vote or an acknowledgement counts toward a quorum, and so how long a restarted member waits
    /// when some voter doesn't answer it (S18). A call between members may take half of this.
    pub reply_lifetime: Duration,
    /// How many members may be on old images of their disks at once (S18). With 2, five members that all restart wait for
    /// the fifth: for `absence_timeout` if the cluster has witnesses, and otherwise until it is forgotten. With 1, four will do.
    pub old_images_tolerated: usize,
    /// How long restarted members wait for the others, from the first call by a witness, before a majority goes on without
    /// them (S18). Only waiting is sure to lose nothing, so this is as long as a site that has just booted can afford.
    pub absence_timeout: Duration,
    /// How long a member refuses a leader that lacks its committed entries, before it acts on that leader's check of the
    /// history (S17). The witnesses that returned with this member must be able to reach the leader within this time.
    pub divergence_timeout: Duration,
    /// How long a member may take to answer a status request.
    pub status_timeout: Duration,
    /// A voter that has been silent for this long becomes a learner until it returns, unless that would make a
    /// quorum smaller (S18).
    pub demotion_timeout: Duration,
    /// A snapshot is taken after at most this much log, or less if the last was smaller than this. As much again is
    /// kept, for members that are a little behind.
    pub snapshot_after_bytes: u64,
    /// A snapshot is also taken once the log since the last has taken this long to apply, since a restart applies it again.
    pub snapshot_after_applying: Duration,
    /// The log passes this only by what is in flight, and by what the leader insists on proposing while its own snapshot
    /// is slow. It must be several times `snapshot_after_bytes`. See [`log_percent`](crate::Consensus::log_percent).
    pub log_bytes_max: u64,
    /// When a snapshot has more layers than this, the newest are merged.
    pub snapshot_layers: usize,
    pub segment_bytes: u64,
    /// How often the data directory is read back and verified. It is also done at the start.
    pub scrub_interval: Duration,
    /// Entries and snapshots travel in pieces of about this size.
    pub piece_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            election_timeout_min: Duration::from_millis(250),
            election_timeout_max: Duration::from_millis(450),
            check_quorum_timeout: Duration::from_secs(1),
            log_stall_timeout: Duration::from_secs(8),
            reply_lifetime: Duration::from_secs(4),
            old_images_tolerated: OLD_IMAGES_TOLERATED,
            absence_timeout: Duration::from_secs(25),
            divergence_timeout: Duration::from_secs(10),
            status_timeout: Duration::from_millis(500),
            demotion_timeout: Duration::from_secs(30),
            snapshot_after_bytes: 16 << 20,
            snapshot_after_applying: Duration::from_millis(500),
            log_bytes_max: 192 << 20,
            snapshot_layers: 8,
            segment_bytes: 16 << 20,
            scrub_interval: Duration::from_secs(60 * 60),
            piece_bytes: 1 << 20,
        }
    }
}
