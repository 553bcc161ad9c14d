//! The pieces of coded chunks on one disk (S24).
//!
//! Each is a whole file that never changes, and none passes through the log. So they share only the disk's queue and health
//! with the replicas. The pieces that are known to be damaged are listed across restarts by an empty file beside each.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::coding::{BadPiece, Footer, PieceChecksum, PieceName, PieceNumber};
use protocol::level::Feature;
use protocol::messages::coding::Purpose;
use protocol::{Handle, Version};
use runtime::disk::{self, Mode};

use crate::StoreError;
use crate::directory_sync::DirectorySyncs;
use crate::disk::{Disk, remove_leftover, run_to_completion};
use crate::error::is_resource_exhaustion;
use crate::layout::{PIECES, QUARANTINE};
use crate::receive::Draft;
use crate::span::open_for_reading;
use crate::state::{Access, Class};

const DAMAGE_MARK: &str = "damaged";

pub struct Pieces {
    disk: Arc<Disk>,
    index: Mutex<Index>,
    directory_syncs: DirectorySyncs,
    saving_marks: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Index {
    names: BTreeSet<PieceName>,
    damaged: BTreeSet<PieceName>,
}

pub fn piece_path(dir: &Path, name: PieceName) -> PathBuf {
    dir.join(PIECES).join(name.to_string())
}

impl Pieces {
    /// The directory is made with the first piece, so a disk that has none stays as the previous release knows it.
    pub(crate) async fn load(disk: Arc<Disk>) -> io::Result<Arc<Self>> {
        let (dir, mut index) = (disk.dir.join(PIECES), Index::default());
        let entries = match disk::list(&dir).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            // The last process may have died between a rename and its sync.
            entries => disk::sync_dir(&dir).await.and(entries)?,
        };
        index.names = entries.iter().filter_map(|entry| PieceName::parse(&entry.name)).collect();
        let marked = entries.iter().filter_map(|it| it.name.strip_suffix(DAMAGE_MARK)?.strip_suffix('.'));
        index.damaged = marked.filter_map(PieceName::parse).filter(|it| index.names.contains(it)).collect();
        Ok(Arc::new(Self {
            disk,
            index: Mutex::new(index),
            directory_syncs: DirectorySyncs::default(),
            saving_marks: tokio::sync::Mutex::default(),
        }))
    }

    /// In order of handle.
    pub fn all(&self) -> Vec<PieceName> {
        self.index.lock().names.iter().copied().collect()
    }

    pub fn count(&self) -> usize {
        self.index.lock().names.len()
    }

    pub fn of(&self, handle: Handle) -> Vec<PieceName> {
        let first = PieceName { handle, version: Version(0), chunk_length: 0, number: PieceNumber::FIRST };
        self.index.lock().names.range(first..).take_while(|name| name.handle == handle).copied().collect()
    }

    pub fn has(&self, name: PieceName) -> bool {
        self.index.lock().names.contains(&name)
    }

    /// The first few pieces that were found damaged, until each is replaced, removed or shown to be sound.
    pub fn damaged(&self, count_max: usize) -> Vec<PieceName> {
        self.index.lock().damaged.iter().take(count_max).copied().collect()
    }

    /// Bytes that have passed their checksums. They stop short only where the piece does. A damaged piece still gives its
    /// good blocks.
    pub async fn read(
        self: &Arc<Self>,
        name: PieceName,
        range: Range<u32>,
        purpose: Purpose,
    ) -> Result<Bytes, StoreError> {
        let blocks = name.layout().blocks_around(&range);
        let mut bytes = self.disk.unless_hung(self.read_blocks(name, blocks.clone(), purpose.into())).await?;
        bytes.truncate(range.end.saturating_sub(blocks.start) as usize);
        let bytes = bytes.split_off(bytes.len().min((range.start - blocks.start) as usize));
        self.disk.state().read_bytes_total += bytes.len() as u64;
        Ok(bytes)
    }

    pub async fn footer(self: &Arc<Self>, name: PieceName) -> Result<Footer, StoreError> {
        self.disk.unless_hung(self.read_footer(name, Class::Repair)).await
    }

    /// Reads a whole piece back from the drive, and succeeds if it is sound and durable.
    pub async fn adopt(self: &Arc<Self>, name: PieceName, purpose: Purpose) -> Result<Footer, StoreError> {
        let adopting = async {
            self.sync_directory().await?;
            self.verify(name, purpose.into()).await
        };
        self.disk.unless_hung(adopting).await
    }

    /// Reads a whole piece, taking very little of a disk that has appends to write.
    pub async fn scrub(self: &Arc<Self>, name: PieceName) -> Result<Footer, StoreError> {
        self.disk.unless_hung(self.verify(name, Class::Scrub)).await
    }

    pub async fn receive(
        self: &Arc<Self>,
        name: PieceName,
        purpose: Purpose,
    ) -> Result<IncomingPiece, StoreError> {
        self.disk.state().check_writable()?;
        if !self.disk.state().identity.level.has(Feature::Coding) {
            return Err(self.disk.describe(&io::Error::other("its format has yet to be raised")));
        }
        let disk = self.disk.clone();
        let creating = async move { Draft::create(&disk, name.handle, purpose.into()).await };
        let draft = self.disk.unless_hung(run_to_completion(creating)).await?;
        Ok(IncomingPiece {
            pieces: self.clone(),
            name,
            draft,
            position: 0,
            checksum: PieceChecksum::default(),
        })
    }

    /// It is no error if there is no such piece. Like a replica's removal, it waits even for a hung disk (S20).
    pub async fn delete(self: &Arc<Self>, name: PieceName) -> Result<(), StoreError> {
        run_to_completion(self.clone().remove(name, None)).await
    }

    /// Moves a piece to quarantine, where only an operator ever deletes it.
    pub async fn preserve(self: &Arc<Self>, name: PieceName) -> Result<(), StoreError> {
        run_to_completion(self.clone().remove(name, Some(self.disk.dir.join(QUARANTINE)))).await
    }

    async fn remove(self: Arc<Self>, name: PieceName, keep_in: Option<PathBuf>) -> Result<(), StoreError> {
        if !self.has(name) {
            return Ok(());
        }
        let _guard = self.disk.lock(name.handle).await;
        let path = piece_path(&self.disk.dir, name);
        // It leaves the index first, so that no reader takes the missing file for damage.
        self.index.lock().names.remove(&name);
        let removed = match &keep_in {
            Some(dir) => disk::rename(&path, &dir.join(format!("lost_{name}"))).await,
            None => disk::remove(&path).await,
        };
        if let Some(error) = removed.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            self.index.lock().names.insert(name);
            return Err(self.disk.write_failed(&error));
        }
        self.clear_damage(name);
        self.disk.change(|state| state.is_active = true);
        if let Some(dir) = keep_in {
            self.disk.write(disk::sync_dir(&dir)).await?;
        }
        self.sync_directory().await
    }

    async fn verify(self: &Arc<Self>, name: PieceName, class: Class) -> Result<Footer, StoreError> {
        let mut checksum = PieceChecksum::default();
        for stripe in name.layout().stripes() {
            checksum.add(&self.read_blocks(name, stripe.in_piece, class).await?);
        }
        let footer = self.read_footer(name, class).await?;
        footer.check(checksum).map_err(|fault| self.note_rot(name, fault))?;
        self.clear_damage(name);
        Ok(footer)
    }

    async fn read_footer(self: &Arc<Self>, name: PieceName, class: Class) -> Result<Footer, StoreError> {
        let stored = self.read_file(name, name.footer_range(), class).await?;
        Footer::decode(name, &stored).map_err(|fault| self.note_rot(name, fault))
    }

    async fn read_blocks(
        self: &Arc<Self>,
        name: PieceName,
        blocks: Range<u32>,
        class: Class,
    ) -> Result<Bytes, StoreError> {
        let stored = self.read_file(name, name.stored_range(&blocks), class).await?;
        name.check_blocks(blocks, &stored).map_err(|fault| self.note_rot(name, fault))
    }

    /// Takes as many turns in the disk's queue as it needs. It stops short where the file does.
    async fn read_file(
        self: &Arc<Self>,
        name: PieceName,
        mut range: Range<u64>,
        class: Class,
    ) -> Result<Bytes, StoreError> {
        if !self.has(name) {
            return Err(StoreError::NoReplica);
        }
        let mode = if class == Class::Scan { Mode::Read } else { Mode::ReadDirect };
        let mut parts = Vec::new();
        while !range.is_empty() {
            let (position, wanted_bytes) = (range.start, (range.end - range.start) as usize);
            let path = piece_path(&self.disk.dir, name);
            let begin = |granted_bytes: usize| async move {
                open_for_reading(&path, mode).await?.read_at(position, granted_bytes.min(wanted_bytes)).await
            };
            let began = runtime::now();
            let part = self.disk.transfer(class, Access::Read, wanted_bytes, begin).await;
            let part = part.map_err(|error| self.note_read_error(name, &error))?;
            self.disk.pause_after(class, began).await;
            range.start = if part.is_empty() { range.end } else { position + part.len() as u64 };
            parts.push(part);
        }
        Ok(if let [whole] = &parts[..] { whole.clone() } else { parts.concat().into() })
    }

    async fn sync_directory(&self) -> Result<(), StoreError> {
        self.directory_syncs.share(self.disk.write(disk::sync_dir(&self.disk.dir.join(PIECES)))).await
    }

    fn note_read_error(self: &Arc<Self>, name: PieceName, error: &io::Error) -> StoreError {
        if !self.has(name) {
            return StoreError::NoReplica;
        }
        if !is_resource_exhaustion(error) {
            self.disk.state().handle_read_error();
            self.note_damage(name, error);
        }
        self.disk.describe(error)
    }

    fn note_rot(self: &Arc<Self>, name: PieceName, fault: BadPiece) -> StoreError {
        runtime::cover("a piece has rotted");
        self.note_damage(name, &fault);
        self.disk.describe(&io::Error::other(format!("piece {name} is damaged: {fault}")))
    }

    fn note_damage(self: &Arc<Self>, name: PieceName, fault: &dyn std::error::Error) {
        let mut index = self.index.lock();
        if index.names.contains(&name) && index.damaged.insert(name) {
            tracing::warn!(dir = %self.disk.dir.display(), %name, %fault, "a piece is damaged");
            runtime::spawn(self.clone().save_mark(name));
        }
    }

    fn clear_damage(self: &Arc<Self>, name: PieceName) {
        if self.index.lock().damaged.remove(&name) {
            runtime::spawn(self.clone().save_mark(name));
        }
    }

    /// A mark that is lost only leaves the damage for a scrub to find again, and one that stays costs a verification.
    async fn save_mark(self: Arc<Self>, name: PieceName) {
        let _turn = self.saving_marks.lock().await;
        let path = piece_path(&self.disk.dir, name).with_added_extension(DAMAGE_MARK);
        let is_damaged = self.index.lock().damaged.contains(&name);
        let saving = async {
            match is_damaged {
                true => drop(disk::open(&path, Mode::Create).await?),
                false => disk::remove(&path).await?,
            }
            self.disk.watch(Access::Write, disk::sync_dir(&self.disk.dir.join(PIECES))).await
        };
        if let Err(error) = saving.await {
            tracing::debug!(path = %path.display(), %error, "can't record whether a piece is damaged");
        }
    }
}

/// A piece on its way in. Nobody sees it until it is [finished](Self::finish), and dropping it discards it.
pub struct IncomingPiece {
    pieces: Arc<Pieces>,
    name: PieceName,
    draft: Draft,
    position: u32,
    checksum: PieceChecksum,
}

impl IncomingPiece {
    /// Adds the piece's next cell. A write that fails takes the whole piece with it (S6).
    pub async fn write(mut self, cell: Bytes) -> Result<Self, StoreError> {
        self.pieces.disk.state().check_writable()?;
        self.draft.write(self.name.add_checksums(self.position, &cell)).await?;
        self.checksum.add(&cell);
        self.position += cell.len() as u32;
        Ok(self)
    }

    /// Puts the piece in place of any of the same name, provided that its cells are those that `footer` describes (S24).
    pub async fn finish(self, footer: Footer) -> Result<(), StoreError> {
        let Self { pieces, name, mut draft, position, checksum } = self;
        assert_eq!(footer.chunk.piece(footer.number), name, "a piece is given its own footer");
        if position != name.layout().piece_bytes() || footer.check(checksum).is_err() {
            return Err(StoreError::BadCopy(name.handle));
        }
        run_to_completion(async move {
            let disk = &pieces.disk;
            draft.write(footer.encode()).await?;
            if pieces.count() == 0 {
                disk.write(disk::create_dir_all(&disk.dir.join(PIECES))).await?;
            }
            let _guard = disk.lock(name.handle).await;
            let path = piece_path(&disk.dir, name);
            draft.rename(&path).await?;
            if let Err(error) = pieces.sync_directory().await {
                // A later sync could succeed without making a new name durable. A piece that was replaced stays listed as damaged.
                if !pieces.has(name) {
                    remove_leftover(&path).await;
                }
                return Err(error);
            }
            pieces.index.lock().names.insert(name);
            pieces.clear_damage(name);
            disk.change(|state| state.is_active = true);
            Ok(())
        })
        .await
    }
}
