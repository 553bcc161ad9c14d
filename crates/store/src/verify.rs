//! Checking a replica's bytes, frame by frame.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use protocol::frame::{BadFrame, HEADER_BYTES, Header};
use protocol::{ChunkDigest, Handle};
use runtime::disk::{self, File, Mode};

use crate::StoreError;
use crate::replica_table::{Damage, RecentScan, Replica};
use crate::sectors::read_until_error;
use crate::store::Shared;
use crate::watchdog::Watchdog;

/// How long a scan for a seal is reused. It is longer than a disk takes to read all its open chunks, since a seal may
/// wait for the last of them.
const SEAL_SCAN_LIFETIME: Duration = Duration::from_secs(600);

/// Checks a chunk that comes in pieces, cut anywhere.
pub(crate) struct Verifier {
    handle: Handle,
    /// The good frames so far.
    pub digest: ChunkDigest,
    /// The start of a frame that an earlier piece ended in.
    partial: Vec<u8>,
}

impl Verifier {
    /// The first piece is to follow the frames that `digest` describes.
    pub fn new(handle: Handle, digest: ChunkDigest) -> Self {
        Self { handle, digest, partial: Vec::new() }
    }

    /// Shows `visit` the position, header and payload of each good frame that `piece` completes.
    pub fn feed(
        &mut self,
        mut piece: &[u8],
        mut visit: impl FnMut(u32, &Header, &[u8]),
    ) -> Result<(), BadFrame> {
        while !piece.is_empty() {
            if self.digest.padded {
                return Err(BadFrame::Header);
            }
            let is_joined = !self.partial.is_empty();
            if is_joined {
                top_up(&mut self.partial, HEADER_BYTES, &mut piece);
                if let Ok(header) = Header::decode(&self.partial) {
                    top_up(&mut self.partial, header.frame_bytes(), &mut piece);
                }
            }
            let bytes = if is_joined { &self.partial[..] } else { piece };
            match protocol::frame::verify(bytes, self.handle, self.digest.length) {
                Ok(header) => {
                    visit(self.digest.length, &header, &bytes[HEADER_BYTES..header.frame_bytes()]);
                    self.digest.add(&header);
                    if is_joined { self.partial.clear() } else { piece = &piece[header.frame_bytes()..] }
                }
                Err(BadFrame::Incomplete) => {
                    self.partial.extend_from_slice(piece);
                    break;
                }
                Err(fault) => return Err(fault),
            }
        }
        Ok(())
    }
}

fn top_up(partial: &mut Vec<u8>, wanted_bytes: usize, piece: &mut &[u8]) {
    let (taken, rest) = piece.split_at(wanted_bytes.saturating_sub(partial.len()).min(piece.len()));
    partial.extend_from_slice(taken);
    *piece = rest;
}

/// The good frames at the start of a file, and what stopped them short, if anything did.
pub(crate) struct Scan<E> {
    pub digest: ChunkDigest,
    pub fault: Option<BadFrame>,
    /// A read failed. That may pass, so there may be more good frames.
    pub read_error: Option<E>,
}

impl<E> Scan<E> {
    pub fn unless_unreadable(mut self) -> Result<Self, E> {
        self.read_error.take().map_or(Ok(self), Err)
    }
}

/// Carries `verifier` on through a replica's file, to `length`. It holds `drive_lock`, if any, while it reads a piece.
pub(crate) async fn scan(
    file: &dyn File,
    watchdog: &Watchdog,
    drive_lock: Option<&tokio::sync::Mutex<()>>,
    mut verifier: Verifier,
    length: u32,
    piece_bytes: usize,
    mut visit: impl FnMut(u32, &Header, &[u8]),
) -> Scan<io::Error> {
    let (mut position, mut fault, mut read_error) = (verifier.digest.length, None, None);
    while position < length && fault.is_none() && read_error.is_none() {
        let wanted = piece_bytes.min((length - position) as usize);
        let guard = OptionFuture::from(drive_lock.map(|drive_lock| drive_lock.lock())).await;
        let piece = watchdog.read(read_until_error(file, position.into(), wanted)).await;
        drop(guard);
        fault = verifier.feed(&piece.bytes, &mut visit).err();
        read_error = piece.error;
        position += piece.bytes.len() as u32;
        if piece.bytes.is_empty() {
            break;
        }
    }
    let digest = verifier.digest;
    Scan { digest, fault: fault.or((digest.length < length).then_some(BadFrame::Incomplete)), read_error }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanSource {
    /// Whatever a reader would get.
    Cache,
    /// What would be there after a power cut.
    Disk,
}

impl Shared {
    pub async fn examine(self: Arc<Self>, handle: Handle, at_most: u32) -> Result<ChunkDigest, StoreError> {
        let Some((_guard, replica)) = self.lock_replica(handle).await else {
            return Ok(ChunkDigest::default());
        };
        let scan =
            self.scan_replica(handle, replica, ChunkDigest::default(), at_most, ScanSource::Disk).await?;
        Ok(scan.unless_unreadable()?.digest)
    }

    pub async fn examine_for_seal(
        self: Arc<Self>,
        handle: Handle,
        at_most: u32,
    ) -> Result<ChunkDigest, StoreError> {
        let _sealing = self.sealing.read().await;
        let Some((_guard, replica)) = self.lock_drained_replica(handle).await else {
            return Ok(ChunkDigest::default());
        };
        let disk_bytes = at_most.min(replica.length);
        let recent = self.table.lock().recent_scan(handle);
        if let Some(recent) = recent.filter(|recent| recent.disk_bytes == disk_bytes && disk_bytes > 0) {
            runtime::cover("a seal shares an earlier scan");
            return Ok(recent.verified);
        }
        let verified = self
            .scan_replica(handle, replica, ChunkDigest::default(), at_most, ScanSource::Disk)
            .await?
            .digest;
        let expires = runtime::now() + SEAL_SCAN_LIFETIME;
        self.table.lock().note_scan(handle, RecentScan { verified, disk_bytes, expires });
        Ok(verified)
    }

    /// How far a replica's good frames go on from `after`, which other replicas may have supplied.
    pub async fn examine_rest(
        self: Arc<Self>,
        handle: Handle,
        after: ChunkDigest,
        at_most: u32,
    ) -> Result<ChunkDigest, StoreError> {
        let Some((_guard, replica)) = self.lock_replica(handle).await else { return Ok(after) };
        self.scan_next_frames(handle, replica, after, at_most).await
    }

    /// [`examine_rest`](Self::examine_rest) for a locked replica. It fails if the next frame can't be read, from the
    /// replica or from the journal, however long that has been so (S10).
    pub async fn scan_next_frames(
        self: &Arc<Self>,
        handle: Handle,
        replica: Replica,
        after: ChunkDigest,
        at_most: u32,
    ) -> Result<ChunkDigest, StoreError> {
        let mut scan = self.scan_replica(handle, replica, after, at_most, ScanSource::Cache).await?;
        if replica.may_be_short(handle) && scan.digest == after && after.length < at_most {
            let unreplayed = self.replay_again(handle, after.length).await?;
            scan = self
                .scan_replica(handle, self.locked_replica(handle), after, at_most, ScanSource::Cache)
                .await?;
            scan.read_error = unreplayed.or(scan.read_error);
        }
        scan.read_error.filter(|_| scan.digest == after).map_or(Ok(scan.digest), Err)
    }

    pub async fn verify(self: Arc<Self>, handle: Handle) -> Result<ChunkDigest, StoreError> {
        let (_guard, replica) = self.lock_replica(handle).await.ok_or(StoreError::NoReplica)?;
        let is_damaged = self.table.lock().is_damaged(handle);
        let source = if self.is_hot(handle) && !is_damaged { ScanSource::Cache } else { ScanSource::Disk };
        let scan = self.scan_replica(handle, replica, ChunkDigest::default(), u32::MAX, source).await?;
        let Scan { digest, fault, .. } = scan.unless_unreadable()?;
        let Some(fault) = fault else {
            if source == ScanSource::Disk {
                self.table.lock().clear_damage(handle, Damage::Unverifiable);
            }
            return Ok(digest);
        };
        runtime::cover("a replica failed verification");
        let error = StoreError::Damaged { handle, position: digest.length, fault };
        if self.table.lock().note_damage(handle, Damage::Unverifiable) {
            tracing::warn!(dir = %self.dir.display(), "{error}");
        }

        Err(error)
    }

    fn is_hot(&self, handle: Handle) -> bool {
        self.journal.borrower(handle).is_some() || self.table.lock().is_hot(handle)
    }

    /// Verifies a locked replica from the end of `after` to `at_most`.
    pub async fn scan_replica(
        self: &Arc<Self>,
        handle: Handle,
        replica: Replica,
        after: ChunkDigest,
        at_most: u32,
        source: ScanSource,
    ) -> Result<Scan<StoreError>, StoreError> {
        replica.check_replayed(handle)?;
        let length = at_most.min(replica.length);
        if length <= after.length {
            return Ok(Scan { digest: after, fault: None, read_error: None });
        }
        self.sync_journaled(handle, replica.length).await?;
        let _permit = self.scan_permits.acquire().await.expect("it is never closed");
        let shared = self.clone();
        runtime::on_disk_thread(async move { shared.scan_file(handle, replica, after, length, source).await })
            .await
    }

    async fn scan_file(
        &self,
        handle: Handle,
        replica: Replica,
        after: ChunkDigest,
        length: u32,
        source: ScanSource,
    ) -> Result<Scan<StoreError>, StoreError> {
        let unreadable = |error| self.read_failed(handle, &error);
        let file =
            disk::open(&self.path_of(handle, replica.name_version), Mode::Read).await.map_err(unreadable)?;
        if !replica.is_cache_trusted {
            // The sync isn't the evidence, since an earlier one may have failed and left its pages looking
            // clean. It only lets all pages be evicted, so that the bytes which verify came from the disk.
            self.watchdog.write(file.sync()).await.map_err(|error| self.write_failed(&error))?;
        }
        let is_from_drive = !replica.is_cache_trusted || source == ScanSource::Disk;
        if is_from_drive {
            file.disable_readahead().await.map_err(unreadable)?;
            file.evict().await.map_err(unreadable)?;
            self.table.lock().update(handle, |replica| replica.is_cache_trusted = true);
        }
        let piece_bytes = self.config.scan_piece_bytes;
        let (verifier, drive_lock) = (Verifier::new(handle, after), is_from_drive.then_some(&self.scan_lock));
        let Scan { digest, fault, read_error } =
            scan(&*file, &self.watchdog, drive_lock, verifier, length, piece_bytes, |_, _, _| ()).await;
        if source == ScanSource::Disk && !self.is_hot(handle) {
            // Otherwise a scrub would push everything that is wanted out of the cache.
            file.evict().await.map_err(unreadable)?;
        }
        Ok(Scan { digest, fault, read_error: read_error.map(unreadable) })
    }
}
