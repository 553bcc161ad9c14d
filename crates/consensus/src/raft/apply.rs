//! Applying the log to the state machine, and taking its snapshots.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, mem};

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use parking_lot::{Mutex, RwLock};
use protocol::LogIndex;
use protocol::level::Level;
use protocol::wire::decode_at;
use rpc::Identity;
use tokio::sync::watch;

use super::{Outcome, Types};
use crate::StateMachine;
use crate::raft_types::{Content, Entry, LoggedMembership, SnapshotMeta};
use crate::storage::{Layer, Snapshot, Snapshots};

/// The state machine that entries are applied to, and that readers see.
pub struct LiveState<M> {
    pub live: RwLock<Snapshot<M>>,
    pub applied: watch::Sender<LogIndex>,
    /// The size of the entries that no snapshot has begun to cover.
    pub unsaved_bytes: AtomicU64,
    /// How long those entries took to apply.
    pub unsaved_time: Mutex<Duration>,
    /// Each term holds a clone, for as long as anything that began in it could still read the machine.
    pub relied_on: Arc<()>,
    /// Its level is raised to the machine's before anybody can read the machine.
    identity: Identity,
}

impl<M: StateMachine> LiveState<M> {
    pub fn new(snapshot: Snapshot<M>) -> Self {
        let state = Self {
            live: RwLock::new(snapshot),
            applied: Default::default(),
            unsaved_bytes: 0.into(),
            unsaved_time: Mutex::default(),
            relied_on: Arc::default(),
            identity: Identity::default(),
        };
        state.publish_applied_index();
        state
    }

    pub fn raising_level_of(self, identity: Identity) -> Self {
        Self { identity, ..self }
    }

    pub fn apply(&self, entry: Entry) -> io::Result<Outcome> {
        self.unsaved_bytes.fetch_add(entry.bytes(), Ordering::Relaxed);
        let index = LogIndex(entry.id.index);
        let level = entry.content.level();
        let mut live = self.live.write();
        let outcome: Outcome = match entry.content {
            Content::Blank => Box::new(()),
            Content::Command(bytes) | Content::CommandAt(.., bytes) => {
                let began = runtime::now();
                let command = decode_at(level, &bytes).map_err(|_| {
                    io::Error::other(format!("this program doesn't understand log entry {index}; upgrade it"))
                })?;
                let outcome = live.machine.apply(index, command);
                let apply_time = began.elapsed();
                *self.unsaved_time.lock() += apply_time;
                Box::new((outcome, apply_time))
            }
            Content::Membership(membership) => {
                live.meta.membership = Some(LoggedMembership { since: entry.id, membership });
                Box::new(())
            }
        };
        live.meta.last = Some(entry.id);
        self.identity.raise_level(live.machine.level());
        Ok(outcome)
    }

    /// The cluster's level, as far as this member knows it. It takes no lock.
    pub fn level(&self) -> Level {
        self.identity.level()
    }

    fn note_saved(&self) {
        self.unsaved_bytes.store(0, Ordering::Relaxed);
        *self.unsaved_time.lock() = Duration::ZERO;
    }

    fn publish_applied_index(&self) {
        let last = self.live.read().meta.last;
        self.applied.send_replace(LogIndex(last.map_or(0, |id| id.index)));
    }
}

/// The data of a snapshot that openraft passes around.
pub enum SnapshotSource<M> {
    Memory(M),
    /// Sent by the leader, and already on our disk.
    Received(Layer),
}

type SnapshotHandle<M> = SnapshotOf<Types, SnapshotSource<M>>;

fn to_openraft<M: StateMachine>(snapshot: Snapshot<M>) -> SnapshotHandle<M> {
    openraft::Snapshot { meta: snapshot.meta.into(), snapshot: SnapshotSource::Memory(snapshot.machine) }
}

/// Implements openraft's `RaftStateMachine` on the live state machine and the snapshot store.
pub struct Applier<M> {
    pub state: Arc<LiveState<M>>,
    pub snapshots: Arc<Snapshots<M>>,
}

impl<M: StateMachine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = SnapshotSource<M>;
    type SnapshotBuilder = SnapshotBuilder<M>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let meta = SnapshotMetaOf::<Types>::from(self.state.live.read().meta.clone());
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, proposer)) = entries.try_next().await? {
            let outcome = self.state.apply(entry.into())?;
            self.state.publish_applied_index();
            if let Some(proposer) = proposer {
                proposer.send(outcome);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder<M> {
        self.state.note_saved();
        SnapshotBuilder { snapshot: self.state.live.read().clone(), snapshots: self.snapshots.clone() }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        source: SnapshotSource<M>,
    ) -> io::Result<()> {
        let (meta, snapshots) = (SnapshotMeta::from(meta.clone()), self.snapshots.clone());
        // Dropping the old state machine first keeps two from being in memory, but shows readers an empty one
        // meanwhile.
        let may_empty = Arc::strong_count(&self.state.relied_on) == 1;
        let outdated = may_empty.then(|| mem::take(&mut *self.state.live.write()));
        let installing = runtime::on_disk_thread(async move {
            drop(outdated);
            let layer = match source {
                SnapshotSource::Memory(machine) => snapshots.write_layer(&machine, None).await?,
                SnapshotSource::Received(layer) => layer,
            };
            snapshots.install(meta, layer).await
        });
        let snapshot = installing.await?;
        self.state.identity.raise_level(snapshot.machine.level());
        let outdated = mem::replace(&mut *self.state.live.write(), snapshot);
        drop(outdated);
        self.state.note_saved();
        self.state.publish_applied_index();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotHandle<M>>> {
        Ok(self.snapshots.current().map(to_openraft))
    }
}

pub struct SnapshotBuilder<M> {
    snapshot: Snapshot<M>,
    snapshots: Arc<Snapshots<M>>,
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for SnapshotBuilder<M> {
    type SnapshotData = SnapshotSource<M>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotHandle<M>> {
        let (snapshot, snapshots) = (self.snapshot.clone(), self.snapshots.clone());
        runtime::on_disk_thread(async move { snapshots.save(snapshot).await }).await.map(to_openraft)
    }
}
