//! Applying the log to the machine, and taking its snapshots.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, mem};

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{RaftSnapshotBuilder, Snapshot};
use parking_lot::RwLock;
use protocol::LogIndex;
use tokio::sync::watch;

use super::{Outcome, Types};
use crate::Machine;
use crate::history::{Content, DatedMembership, Entry, Mark};
use crate::storage::{Image, Layer, Snapshots};

/// The live machine.
pub struct State<M> {
    pub image: RwLock<Image<M>>,
    pub applied: watch::Sender<LogIndex>,
    /// The size of the entries that no snapshot has begun to cover.
    pub unsaved_bytes: AtomicU64,
    /// Each term holds a clone, for as long as anything that began in it could still read the machine.
    pub relied_on: Arc<()>,
}

impl<M: Machine> State<M> {
    pub fn new(image: Image<M>) -> Self {
        let state = Self {
            image: RwLock::new(image),
            applied: Default::default(),
            unsaved_bytes: 0.into(),
            relied_on: Arc::default(),
        };
        state.announce();
        state
    }

    fn apply(&self, entry: Entry) -> io::Result<Outcome> {
        self.unsaved_bytes.fetch_add(entry.bytes(), Ordering::Relaxed);
        let index = LogIndex(entry.id.index);
        let mut image = self.image.write();
        let outcome: Outcome = match entry.content {
            Content::Blank => Box::new(()),
            Content::Command(bytes) => {
                let command = postcard::from_bytes(&bytes).map_err(|_| {
                    io::Error::other(format!("this program doesn't understand log entry {index}; upgrade it"))
                })?;
                Box::new(image.machine.apply(index, command))
            }
            Content::Membership(membership) => {
                image.mark.membership = Some(DatedMembership { since: entry.id, membership });
                Box::new(())
            }
        };
        image.mark.last = Some(entry.id);
        Ok(outcome)
    }

    fn announce(&self) {
        let last = self.image.read().mark.last;
        self.applied.send_replace(LogIndex(last.map_or(0, |id| id.index)));
    }
}

/// What stands behind a snapshot that openraft passes around.
pub enum Source<M> {
    Memory(M),
    /// Sent by the leader, and already on our disk.
    Received(Layer),
}

type Handle<M> = SnapshotOf<Types, Source<M>>;

fn handle<M: Machine>(image: Image<M>) -> Handle<M> {
    Snapshot { meta: image.mark.into(), snapshot: Source::Memory(image.machine) }
}

pub struct Applier<M> {
    pub state: Arc<State<M>>,
    pub snapshots: Arc<Snapshots<M>>,
}

impl<M: Machine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = Source<M>;
    type SnapshotBuilder = Builder<M>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let meta = SnapshotMetaOf::<Types>::from(self.state.image.read().mark.clone());
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, proposer)) = entries.try_next().await? {
            let outcome = self.state.apply(entry.into())?;
            self.state.announce();
            if let Some(proposer) = proposer {
                proposer.send(outcome);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder<M> {
        self.state.unsaved_bytes.store(0, Ordering::Relaxed);
        Builder { image: self.state.image.read().clone(), snapshots: self.snapshots.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, source: Source<M>) -> io::Result<()> {
        let (mark, snapshots) = (Mark::from(meta.clone()), self.snapshots.clone());
        // Letting go first keeps two machines from being in memory, but shows readers an empty one meanwhile.
        let may_empty = Arc::strong_count(&self.state.relied_on) == 1;
        let outdated = may_empty.then(|| mem::take(&mut *self.state.image.write()));
        let installing = runtime::on_disk_thread(async move {
            drop(outdated);
            let layer = match source {
                Source::Memory(machine) => snapshots.write_layer(&machine, None).await?,
                Source::Received(layer) => layer,
            };
            snapshots.install(mark, layer).await
        });
        let image = installing.await?;
        let outdated = mem::replace(&mut *self.state.image.write(), image);
        drop(outdated);
        self.state.unsaved_bytes.store(0, Ordering::Relaxed);
        self.state.announce();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Handle<M>>> {
        Ok(self.snapshots.current().map(handle))
    }
}

pub struct Builder<M> {
    image: Image<M>,
    snapshots: Arc<Snapshots<M>>,
}

impl<M: Machine> RaftSnapshotBuilder<Types> for Builder<M> {
    type SnapshotData = Source<M>;

    async fn build_snapshot(&mut self) -> io::Result<Handle<M>> {
        let (image, snapshots) = (self.image.clone(), self.snapshots.clone());
        runtime::on_disk_thread(async move { snapshots.save(image).await }).await.map(handle)
    }
}
