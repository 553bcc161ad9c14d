//! What a segment of the journal holds: bundles, each of which was one write and one sync.

use bytes::{Buf, BufMut, Bytes};
use protocol::frame::crc;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};

/// A bundle fills whole pages, so that writing one never puts an earlier one at risk.
pub(super) const PAGE_BYTES: usize = 4096;
const BUNDLE_HEADER_BYTES: usize = 16;
const ENTRY_HEADER_BYTES: usize = 24;

/// Bytes that belong in a replica's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JournalEntry<'a> {
    pub handle: Handle,
    pub position: u32,
    pub bytes: &'a [u8],
}

/// A bundle being put together.
pub(super) struct Bundle(Vec<u8>);

impl Bundle {
    pub fn with_room_for(entries: usize, bytes: usize) -> Self {
        let mut bundle = Vec::with_capacity(entries * ENTRY_HEADER_BYTES + bytes + 2 * PAGE_BYTES);
        bundle.resize(BUNDLE_HEADER_BYTES, 0);
        Self(bundle)
    }

    pub fn push(&mut self, handle: Handle, position: u32, frames: &[Bytes]) {
        self.0.put_u64_le(handle.lease.file.0);
        self.0.put_u32_le(handle.lease.version.0);
        self.0.put_u32_le(handle.index.0);
        self.0.put_u32_le(position);
        self.0.put_u32_le(frames.iter().map(Bytes::len).sum::<usize>() as u32);
        frames.iter().for_each(|frame| self.0.put_slice(frame));
    }

    pub fn finish(self, salt: u64) -> Bytes {
        let Self(mut bundle) = self;
        let length = bundle.len();
        bundle[4..8].copy_from_slice(&(length as u32).to_le_bytes());
        bundle[8..16].copy_from_slice(&salt.to_le_bytes());
        let checksum = crc(&bundle[4..]);
        bundle[..4].copy_from_slice(&checksum.to_le_bytes());
        bundle.resize(length.next_multiple_of(PAGE_BYTES), 0);
        bundle.into()
    }
}

/// The entries in a segment's file, up to the first bundle that is torn, or left from an earlier use of the file.
pub fn journal_entries(mut segment: &[u8]) -> impl Iterator<Item = JournalEntry<'_>> {
    let mut first_salt = None;
    let bundles = std::iter::from_fn(move || take_bundle(&mut segment, &mut first_salt).ok());
    bundles.flat_map(|mut entries| std::iter::from_fn(move || take_entry(&mut entries)))
}

/// Whether a segment that begins like this may have had more bundles after it.
pub(super) fn is_cut_short(mut start: &[u8]) -> bool {
    let mut first_salt = None;
    loop {
        if let Err(end) = take_bundle(&mut start, &mut first_salt) {
            return end == End::OutOfBytes;
        }
    }
}

#[derive(PartialEq, Eq)]
enum End {
    OutOfBytes,
    NotABundle,
}

fn take_bundle<'a>(segment: &mut &'a [u8], first_salt: &mut Option<u64>) -> Result<&'a [u8], End> {
    let mut header = segment.get(..BUNDLE_HEADER_BYTES).ok_or(End::OutOfBytes)?;
    let (checksum, length, salt) = (header.get_u32_le(), header.get_u32_le() as usize, header.get_u64_le());
    if length < BUNDLE_HEADER_BYTES || salt != *first_salt.get_or_insert(salt) {
        return Err(End::NotABundle);
    }
    let bundle = segment.get(..length).ok_or(End::OutOfBytes)?;
    if checksum != crc(&bundle[4..]) {
        return Err(End::NotABundle);
    }
    *segment = segment.get(length.next_multiple_of(PAGE_BYTES)..).unwrap_or_default();
    Ok(&bundle[BUNDLE_HEADER_BYTES..])
}

fn take_entry<'a>(entries: &mut &'a [u8]) -> Option<JournalEntry<'a>> {
    let mut header = entries.split_off(..ENTRY_HEADER_BYTES)?;
    let lease = LeaseId { file: FileId(header.get_u64_le()), version: Version(header.get_u32_le()) };
    let (handle, position) = (lease.handle(ChunkIndex(header.get_u32_le())), header.get_u32_le());
    let length = header.get_u32_le();
    // No replica is that long, so such an entry was never written.
    position.checked_add(length)?;
    Some(JournalEntry { handle, position, bytes: entries.split_off(..length as usize)? })
}
