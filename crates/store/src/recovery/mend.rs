//! Mending a commit group's table when both of its copies have rotted.
//!
//! Only bytes that begin with nearly all of the segment's salt are tried, so no record can forge a table in this way either.

use protocol::Handle;
use protocol::frame::Header;
use runtime::disk::BLOCK_BYTES;

use crate::layout::SegmentId;
use crate::log::{CHECKSUM, Extent, SECTOR_BYTES, Table};

/// A table may have this many wrong bytes in its salt, which leaves 48 bits for a writer to guess.
const WRONG_SALT_BYTES_MAX: usize = 2;
/// Each splice that is tried is one more chance in 2^32 for a wrong table to pass.
const SPLICES_MAX: usize = 1024;
/// No table is searched for a wrong byte beyond this length, which is that of over 4,000 extents.
const TABLE_BYTES_MAX: usize = 128 << 10;
/// CRC-32C's, with its bits reversed.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// The table of the group at `offset`, if one of its copies has only one wrong byte, or if all the damage to one lies before
/// all the damage to the other.
pub fn mend_table(segment: SegmentId, bytes: &[u8], offset: usize) -> Option<Table> {
    let salt = segment.salt.to_le_bytes();
    let has_salt = |at: &usize| {
        bytes[*at..].iter().zip(salt).filter(|(byte, salt)| *byte == salt).count()
            >= salt.len() - WRONG_SALT_BYTES_MAX
    };
    // The copy is the first place after the table itself that has the salt.
    let copy = (offset + SECTOR_BYTES..bytes.len()).step_by(SECTOR_BYTES).find(has_salt)?;
    if Table::decode(&bytes[copy..], segment).is_some() {
        // It is a later group's.
        return None;
    }
    let salted = |start: usize| {
        let rest = &bytes[start + salt.len()..bytes.len().min(start + copy - offset)];
        Some([&salt, rest].concat()).filter(|it| it.len() >= Table::encoded_bytes(0))
    };
    bytes.get(copy + salt.len())?;
    let (first, second) = (salted(offset)?, salted(copy)?);
    let decode = |candidate: Vec<u8>| {
        let table = Table::decode(&candidate, segment)?;
        (table.offset as usize == offset && table.places()[1].start == copy).then_some(table)
    };
    // One byte in 255 ways, anywhere in a long table, may match a checksum by chance. So the frames have to agree too.
    let has_its_frames = |table: &Table| {
        table.extents.iter().all(|(handle, extent)| run_bytes(bytes, *handle, *extent) == extent.length)
    };
    let spliced = splices(&first, &second, segment).chain(splices(&second, &first, segment)).find_map(decode);
    // The counts may be what has rotted, so each length is tried with which the copy would end in a block's last sector.
    let copy_bytes = (copy + 1).next_multiple_of(BLOCK_BYTES) - copy;
    let lengths = (0..).map(Table::encoded_bytes).take_while(|it| *it <= first.len().min(TABLE_BYTES_MAX));
    let lengths =
        lengths.filter(|it| it.next_multiple_of(SECTOR_BYTES) % BLOCK_BYTES == copy_bytes % BLOCK_BYTES);
    let copies = lengths.flat_map(|end| [first.get(..end), second.get(..end)]).flatten();
    spliced.or_else(|| copies.filter_map(correct_one_byte).filter_map(decode).find(has_its_frames))
}

/// How far a replica's frames go on from where an extent begins, by their headers alone.
fn run_bytes(bytes: &[u8], handle: Handle, extent: Extent) -> u32 {
    let mut length = 0;
    while let Some(rest) = bytes.get(extent.offset as usize + length as usize..)
        && let Ok(header) = Header::decode_at(rest, handle, extent.position + length)
    {
        length += header.frame_bytes() as u32;
    }
    length
}

/// The start of `front` joined to the end of `back`, at each place where the two differ.
fn splices<'a>(front: &'a [u8], back: &'a [u8], segment: SegmentId) -> impl Iterator<Item = Vec<u8>> + 'a {
    let room = front.len().min(back.len());
    let lengths = [front, back].into_iter().filter_map(move |it| Table::claimed_bytes(it, segment));
    let end = lengths.filter(|length| *length <= room).max().unwrap_or(0);
    // A count that has rotted may claim megabytes, and each splice copies them all.
    let count = SPLICES_MAX * TABLE_BYTES_MAX / end.max(TABLE_BYTES_MAX);
    let joints = (0..end).filter(|at| front[*at] != back[*at]).chain([end]).take(count);
    joints.map(move |at| [&front[..at], &back[at..end]].concat())
}

/// A table with at most one byte changed, so that its checksum holds.
fn correct_one_byte(table: &[u8]) -> Option<Vec<u8>> {
    let (mut corrected, checksum) = (table.to_vec(), CHECKSUM);
    let stored = u32::from_le_bytes(*table[checksum.clone()].first_chunk()?);
    let computed = protocol::frame::crc(&table[checksum.end..]);
    let mut syndrome = stored ^ computed;
    if syndrome.to_le_bytes().iter().filter(|byte| **byte != 0).count() <= 1 {
        corrected[checksum].copy_from_slice(&computed.to_le_bytes());
        return Some(corrected);
    }
    // A CRC is linear, so running it backwards from the difference leads to the wrong byte, and to what is wrong with it.
    for byte in corrected[checksum.end..].iter_mut().rev() {
        for _ in 0..8 {
            syndrome = if syndrome >> 31 == 1 { (syndrome ^ POLYNOMIAL) << 1 | 1 } else { syndrome << 1 };
        }
        if let Ok(error) = u8::try_from(syndrome) {
            *byte ^= error;
            return Some(corrected);
        }
    }
    None
}
