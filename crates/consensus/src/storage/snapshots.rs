//! The snapshot: a stack of layers, named by a manifest. Taking one writes only the parts that have changed.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::level::{self, Level};
use protocol::wire::decode_message;
use runtime::disk;

use super::block::{self, BlockAddress};
use super::directory::{LAYER, MANIFEST};
use super::group::Group;
use super::layer::{Layer, LayerWriter, MergeReader, Part, pieces};
use super::{Directory, Log, StorageError};
use crate::raft_types::{RaftId, SnapshotMeta};
use crate::{Config, StateMachine};

/// A start waits for every part of the snapshot to be decoded, which would take one thread many seconds.
const RESTORE_THREADS: usize = 8;

/// A state machine, and how much of the log it has applied.
#[derive(Clone, Default)]
pub struct Snapshot<M> {
    pub meta: SnapshotMeta,
    pub machine: M,
}

struct Manifest {
    meta: SnapshotMeta,
    /// The number and length of each layer, from the bottom up.
    layers: Vec<(u64, u64)>,
    /// What the layers are encoded at. It is left out if it is 0.
    level: Level,
}

impl Manifest {
    fn encode(&self, address: BlockAddress) -> Bytes {
        match self.level {
            Level(0) => block::encode(address, &(&self.meta, &self.layers)),
            level => block::encode(address, &(&self.meta, &self.layers, level)),
        }
    }

    fn decode(address: BlockAddress, bytes: &[u8]) -> Option<Self> {
        let ((meta, layers), rest) = postcard::take_from_bytes(block::body(address, bytes)?).ok()?;
        let level = if rest.is_empty() { Level(0) } else { decode_message(rest).ok()? };
        (level <= Level::NEWEST).then_some(Self { meta, layers, level })
    }
}

/// The store of a member's snapshot. Its methods block, so they belong on a disk thread.
pub struct Snapshots<M> {
    directory: Arc<Directory>,
    member: RaftId,
    log: Log,
    config: Config,
    /// What the layers hold. It shares all its memory with the live machine, but for what has changed since.
    current: Mutex<Option<Snapshot<M>>>,
    /// Locked for the whole of a save or an install.
    layers: tokio::sync::Mutex<Vec<Layer>>,
    files: Mutex<Files>,
}

struct Files {
    highest: u64,
    /// A file goes once no [`Layer`] or [`LayerWriter`] refers to it.
    users: BTreeMap<u64, Weak<u64>>,
}

impl Files {
    fn hold(&mut self, number: u64) -> Arc<u64> {
        let held = Arc::new(number);
        self.highest = self.highest.max(number);
        self.users.insert(number, Arc::downgrade(&held));
        held
    }
}

/// Given the lengths of some layers, where those that are to be merged begin. A layer is left alone while it is longer than all
/// those above it, so that frequent snapshots don't rewrite a long one each time. At least two are merged, if there are two.
fn first_to_merge(lengths: &[u64]) -> usize {
    let last_pair = lengths.len().saturating_sub(2);
    (0..last_pair).find(|nth| lengths[*nth] <= lengths[nth + 1..].iter().sum()).unwrap_or(last_pair)
}

impl<M: StateMachine> Snapshots<M> {
    pub(super) async fn open(
        directory: Arc<Directory>,
        member: RaftId,
        log: Log,
        config: Config,
        before_loading: impl FnOnce(),
    ) -> Result<Self, StorageError> {
        let mut files = Files { highest: 0, users: BTreeMap::new() };
        directory.numbers(LAYER).await?.into_iter().for_each(|number| drop(files.hold(number)));
        let manifest = disk::read(&directory.path().join(MANIFEST)).await?;
        let this = Self {
            directory,
            member,
            log,
            config,
            current: Mutex::default(),
            layers: Default::default(),
            files: Mutex::new(files),
        };
        if let Some(bytes) = manifest {
            let Manifest { meta, layers, level } =
                Manifest::decode(BlockAddress::start_of(member, 0), &bytes).ok_or_else(|| {
                    StorageError::Damaged(format!("the {MANIFEST} file doesn't match its checksum"))
                })?;
            let hold = |(number, length)| Layer { number: this.files.lock().hold(number), length, level };
            let layers: Vec<_> = layers.into_iter().map(hold).collect();
            this.log.note_snapshot(meta.clone());
            before_loading();
            this.make_current(Snapshot { meta, machine: this.restore(&layers).await? });
            *this.layers.lock().await = layers;
        }
        Ok(this)
    }

    pub fn current(&self) -> Option<Snapshot<M>> {
        self.current.lock().clone()
    }

    /// Saves `snapshot`, unless a newer one got there first. Returns whichever is now current.
    pub async fn save(&self, snapshot: Snapshot<M>) -> io::Result<Snapshot<M>> {
        let mut layers = self.layers.lock().await;
        let stacked = match self.current() {
            Some(earlier) if earlier.meta.last >= snapshot.meta.last => return Ok(earlier),
            Some(earlier) => self.stack_on(&layers, &earlier.machine, &snapshot.machine).await?,
            None => None,
        };
        let new = match stacked {
            Some(stacked) => stacked,
            None => vec![self.write_layer(&snapshot.machine, None).await?],
        };
        self.publish(&mut layers, new, snapshot.clone()).await?;
        Ok(snapshot)
    }

    pub async fn bytes(&self) -> u64 {
        self.layers.lock().await.iter().map(|layer| layer.length).sum()
    }

    pub(super) async fn layers(&self) -> Vec<Layer> {
        self.layers.lock().await.clone()
    }

    /// Copies the whole directory, with the log as it is now, into a subdirectory that `restore` can read. The log is
    /// written from memory, since its segments may be purged or rewritten meanwhile.
    pub async fn copy_directory_aside(&self) -> io::Result<PathBuf> {
        let layers = self.layers.lock().await;
        let numbers: Vec<_> = layers.iter().map(|layer| *layer.number).collect();
        let log = Group { changes: self.log.restate_entries(), is_mirrored: false };
        self.directory.raise_level(log.level()).await?;
        self.directory.copy_aside(&numbers, log.encode(BlockAddress::start_of(self.member, 1))).await
    }

    /// Writes the same snapshot again, from memory.
    pub(super) async fn rewrite(&self) -> io::Result<()> {
        let mut layers = self.layers.lock().await;
        let Some(snapshot) = self.current() else { return Ok(()) };
        let new = vec![self.write_layer(&snapshot.machine, None).await?];
        self.publish(&mut layers, new, snapshot).await
    }

    /// `layers` with the changes on top, or `None` if it is time to write the whole machine afresh.
    async fn stack_on(&self, layers: &[Layer], earlier: &M, machine: &M) -> io::Result<Option<Vec<Layer>>> {
        let (base, upper) = layers.split_first().expect("a snapshot has a layer");
        // Layers are merged without being decoded, so those of two levels can't be stacked.
        if base.level != machine.level()
            || upper.iter().map(|layer| layer.length).sum::<u64>() > base.length / 2
        {
            return Ok(None);
        }
        let mut upper = upper.to_vec();
        upper.push(self.write_layer(machine, Some(earlier)).await?);
        if upper.len() >= self.config.snapshot_layers {
            runtime::cover("a snapshot's upper layers are merged");
            let newest = upper.split_off(first_to_merge(&Vec::from_iter(upper.iter().map(|it| it.length))));
            match self.merge(&newest).await {
                Ok(merged) => upper.push(merged),
                Err(StorageError::Damaged(damage)) => {
                    tracing::warn!(%damage, "writing the coordinator's snapshot afresh");
                    return Ok(None);
                }
                Err(error) => return Err(error.into()),
            }
        }
        upper.insert(0, base.clone());
        Ok(Some(upper))
    }

    /// Makes a layer that came from the leader the whole snapshot, and loads it.
    ///
    /// The caller drops its own state machine first, so that there are never two in memory.
    pub async fn install(&self, meta: SnapshotMeta, layer: Layer) -> io::Result<Snapshot<M>> {
        let mut layers = self.layers.lock().await;
        let outdated = self.current.lock().take();
        drop(outdated);
        let new = vec![layer];
        let snapshot = Snapshot { meta, machine: self.restore(&new).await? };
        self.publish(&mut layers, new, snapshot.clone()).await?;
        Ok(snapshot)
    }

    pub async fn begin_layer(&self, level: Level) -> io::Result<LayerWriter> {
        self.remove_unused().await?;
        let number = {
            let mut files = self.files.lock();
            let next = files.highest + 1;
            files.hold(next)
        };
        LayerWriter::create(&self.directory, self.member, number, level).await
    }

    pub async fn write_layer(&self, machine: &M, earlier: Option<&M>) -> io::Result<Layer> {
        let mut writer = self.begin_layer(machine.level()).await?;
        for piece in pieces(machine, earlier, self.config.piece_bytes) {
            writer.add(&piece).await?;
        }
        writer.finish().await
    }

    async fn merge(&self, layers: &[Layer]) -> Result<Layer, StorageError> {
        let mut reader = MergeReader::open(&self.directory, self.member, layers).await?;
        let mut writer = self.begin_layer(layers[0].level).await?;
        while let Some(piece) = reader.next_piece(self.config.piece_bytes).await? {
            writer.add(&piece).await?;
        }
        Ok(writer.finish().await?)
    }

    async fn restore(&self, layers: &[Layer]) -> Result<M, StorageError> {
        let mut reader = MergeReader::open(&self.directory, self.member, layers).await?;
        let mut machine = M::default();
        let level = layers.first().map_or(Level(0), |layer| layer.level);
        let mut preparing = VecDeque::new();
        loop {
            while preparing.len() < RESTORE_THREADS
                && let Some(piece) = reader.next_piece(RESTORE_THREADS * self.config.piece_bytes).await?
            {
                let prepare = |part: Part| Some((part.id, M::prepare_part(part.id, part.bytes?)));
                let prepare_all = move || Vec::from_iter(piece.into_iter().filter_map(prepare));
                preparing.push_back(runtime::on_disk_thread(async move { level::at(level, prepare_all) }));
            }
            let Some(prepared) = preparing.pop_front() else { break };
            for (id, restore) in prepared.await {
                if let Err(bad) = level::at(level, || restore(&mut machine)) {
                    // Its checksum holds, so every member would say the same. None may set its data aside.
                    let reason = format!("this program doesn't understand the snapshot's {id:?}: {bad}");
                    return Err(io::Error::other(reason).into());
                }
            }
        }
        machine.restored();
        Ok(machine)
    }

    async fn publish(
        &self,
        layers: &mut Vec<Layer>,
        new: Vec<Layer>,
        snapshot: Snapshot<M>,
    ) -> io::Result<()> {
        let listed = new.iter().map(|layer| (*layer.number, layer.length)).collect();
        let manifest = Manifest { meta: snapshot.meta.clone(), layers: listed, level: new[0].level };
        // After a failure either manifest may be the one on the disk, so the layers of both must stay.
        layers.extend(new.iter().cloned());
        let bytes = manifest.encode(BlockAddress::start_of(self.member, 0));
        disk::replace(&self.directory.path().join(MANIFEST), bytes).await?;
        *layers = new;
        self.make_current(snapshot);
        self.remove_unused().await
    }

    fn make_current(&self, snapshot: Snapshot<M>) {
        self.log.note_snapshot(snapshot.meta.clone());
        let outdated = self.current.lock().replace(snapshot);
        drop(outdated);
    }

    async fn remove_unused(&self) -> io::Result<()> {
        let unused: Vec<_> =
            self.files.lock().users.extract_if(.., |_, users| users.strong_count() == 0).collect();
        for (number, _) in unused {
            self.directory.remove(LAYER, number).await?;
        }
        Ok(())
    }
}

#[test]
fn a_thousand_small_snapshots_rewrite_each_byte_a_few_times() {
    let (mut lengths, mut rewritten) = (Vec::new(), 0);
    for length in [1; 1000] {
        lengths.push(length);
        if lengths.len() >= Config::default().snapshot_layers {
            let merged = lengths.drain(first_to_merge(&lengths)..).sum();
            lengths.push(merged);
            rewritten += merged;
        }
    }
    assert!(rewritten < 10_000, "{rewritten}");
}
