//! Checking a replica's bytes, frame by frame.

use std::io;
use std::sync::Arc;

use protocol::frame::{BadFrame, HEADER_BYTES, Header};
use protocol::{Handle, Summary};
use runtime::disk::{self, File, Mode};

use crate::StoreError;
use crate::store::Shared;
use crate::table::{Damage, Replica};

/// Checks a chunk that comes in pieces, cut anywhere.
pub(crate) struct Verifier {
    handle: Handle,
    /// The good frames so far.
    pub summary: Summary,
    /// The start of a frame that an earlier piece ended in.
    partial: Vec<u8>,
}

impl Verifier {
    pub fn new(handle: Handle) -> Self {
        Self { handle, summary: Summary::default(), partial: Vec::new() }
    }

    /// Shows `visit` the position, header and payload of each good frame that `piece` completes.
    pub fn feed(
        &mut self,
        mut piece: &[u8],
        mut visit: impl FnMut(u32, &Header, &[u8]),
    ) -> Result<(), BadFrame> {
        while !piece.is_empty() {
            if self.summary.padded {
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
            match protocol::frame::verify(bytes, self.handle, self.summary.length) {
                Ok(header) => {
                    visit(self.summary.length, &header, &bytes[HEADER_BYTES..header.frame_bytes()]);
                    self.summary.add(&header);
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
pub(crate) struct Scan {
    pub summary: Summary,
    pub fault: Option<BadFrame>,
}

/// Verifies the first `length` bytes of a replica's file.
pub(crate) async fn scan(
    file: &dyn File,
    handle: Handle,
    length: u32,
    piece_bytes: usize,
    mut visit: impl FnMut(u32, &Header, &[u8]),
) -> io::Result<Scan> {
    let mut verifier = Verifier::new(handle);
    let mut position = 0;
    while position < length {
        let piece = file.read_at(position.into(), piece_bytes.min((length - position) as usize)).await?;
        if piece.is_empty() {
            break;
        }
        if let Err(fault) = verifier.feed(&piece, &mut visit) {
            return Ok(Scan { summary: verifier.summary, fault: Some(fault) });
        }
        position += piece.len() as u32;
    }
    let summary = verifier.summary;
    Ok(Scan { summary, fault: (summary.length < length).then_some(BadFrame::Incomplete) })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// Whatever a reader would get.
    Cache,
    /// What would be there after a power cut.
    Disk,
}

impl Shared {
    pub async fn examine(self: Arc<Self>, handle: Handle, at_most: u32) -> Result<Summary, StoreError> {
        let Some((_claim, replica)) = self.claim_replica(handle).await else { return Ok(Summary::default()) };
        Ok(self.scan_replica(handle, replica, at_most, Source::Disk).await?.summary)
    }

    pub async fn verify(self: Arc<Self>, handle: Handle) -> Result<Summary, StoreError> {
        let (_claim, replica) = self.claim_replica(handle).await.ok_or(StoreError::NoReplica)?;
        let is_damaged = self.table.lock().is_damaged(handle);
        let source = if self.is_hot(handle) && !is_damaged { Source::Cache } else { Source::Disk };
        let Scan { summary, fault } = self.scan_replica(handle, replica, u32::MAX, source).await?;
        let Some(fault) = fault else {
            if source == Source::Disk {
                self.table.lock().clear_damage(handle, Damage::Unverifiable);
            }
            return Ok(summary);
        };
        runtime::probe("a replica failed verification");
        let error = StoreError::Damaged { handle, position: summary.length, fault };
        if self.table.lock().note_damage(handle, Damage::Unverifiable) {
            tracing::warn!(dir = %self.dir.display(), "{error}");
        }

        Err(error)
    }

    fn is_hot(&self, handle: Handle) -> bool {
        self.journal.borrower(handle).is_some() || self.table.lock().is_hot(handle)
    }

    /// Verifies up to `at_most` bytes of a claimed replica.
    pub async fn scan_replica(
        self: &Arc<Self>,
        handle: Handle,
        replica: Replica,
        at_most: u32,
        source: Source,
    ) -> Result<Scan, StoreError> {
        replica.check_replayed(handle)?;
        let length = at_most.min(replica.length);
        if length == 0 {
            return Ok(Scan { summary: Summary::default(), fault: None });
        }
        self.catch_up(handle, replica.length).await?;
        let _slot = self.scan_slots.acquire().await.expect("it is never closed");
        let shared = self.clone();
        runtime::on_disk_thread(async move { shared.scan_file(handle, replica, length, source).await }).await
    }

    async fn scan_file(
        &self,
        handle: Handle,
        replica: Replica,
        length: u32,
        source: Source,
    ) -> Result<Scan, StoreError> {
        let unreadable = |error| self.read_failed(handle, &error);
        let file = disk::open(&self.path_of(handle, replica.named), Mode::Read).await.map_err(unreadable)?;
        if !replica.trusted {
            // The sync isn't the evidence, since an earlier one may have failed and left its pages looking
            // clean. It only lets all pages be evicted, so that the bytes which verify came from the disk.
            self.watchdog.write(file.sync()).await.map_err(|error| self.write_failed(&error))?;
        }
        if !replica.trusted || source == Source::Disk {
            file.evict().await.map_err(unreadable)?;
            self.table.lock().update(handle, |replica| replica.trusted = true);
        }
        let piece_bytes = self.tuning.scan_piece_bytes;
        let scan = scan(&*file, handle, length, piece_bytes, |_, _, _| ()).await.map_err(unreadable)?;
        if source == Source::Disk && !self.is_hot(handle) {
            // Otherwise a scrub would push everything that is wanted out of the cache.
            file.evict().await.map_err(unreadable)?;
        }
        Ok(scan)
    }
}
