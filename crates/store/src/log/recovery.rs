//! Finding a segment's extents: from its index, or else from its commit groups.
//!
//! A segment is zeros until it is written, and no sector of it is given data twice. So a sector that a torn write missed
//! reads as zeros, and whatever else is wrong with a group is rot. A confirmed sector may turn to zeros too, so a group counts
//! as torn only if it lacks more than its parity can rebuild.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;

use protocol::frame::{self, BadFrame, Header};
use protocol::{Handle, LeaseId};
use runtime::disk::{self, BLOCK_BYTES, File, Mode};

use super::format::{Extent, SECTOR_BYTES, Table, count_zero_sectors};
use super::mend::mend_table;
use super::parity::{self, Patch};
use crate::error::is_resource_exhaustion;
use crate::identity::Identity;
use crate::layout::SegmentId;
use crate::span::read_until_error;

/// How many commit groups may be in flight, and so how many at a segment's end a crash can have torn.
pub const GROUPS_IN_FLIGHT_MAX: usize = 2;
const PIECE_BYTES: usize = 4 << 20;
/// After a group this long, the next table is read by itself. Shorter groups are quicker to read through than to skip.
const LONG_GROUP_BYTES: usize = 128 << 10;
/// A table's first sector has many more bytes than this that aren't zero. So few are rot in a sector that was never written.
const STRAY_BYTES_MAX: usize = 4;

#[derive(Default)]
pub struct Recovered {
    pub extents: Vec<(Handle, Extent)>,
    /// A table couldn't be read and no other repeats it, so any replica may have more extents (S10).
    pub lacks_table: bool,
    /// Extents that a bad sector keeps from being known as torn or as whole, or that wait for `patches`. Only their verified
    /// frames are among `extents`.
    pub unverifiable: Vec<(Handle, Extent)>,
    /// Frames that have been rebuilt from parity. They count once they have been written, and the segment read again.
    pub patches: Vec<Patch>,
    /// A table or a frame is rotten or unreadable, and not torn.
    pub has_rot: bool,
    /// Where each extent that a torn write cut short or left out would have gone on, in its chunk.
    pub cuts: Vec<(Handle, u32)>,
    /// Where the first group begins that was taken for torn, and all that was written from there on.
    pub torn: Option<(usize, Vec<u8>)>,
}

impl Recovered {
    pub fn is_incomplete(&self) -> bool {
        self.lacks_table || !self.unverifiable.is_empty()
    }
}

/// The extents that an index file lists, if it is sound.
pub fn extents_in_index(segment: SegmentId, bytes: &[u8]) -> Option<Vec<(Handle, Extent)>> {
    Table::decode(bytes, segment).map(|table| table.extents)
}

/// The extents that a start would find in a segment which has no index and no bad sector.
pub fn extents_in_segment(segment: SegmentId, bytes: &[u8]) -> Vec<(Handle, Extent)> {
    recover(segment, bytes, &[]).extents
}

/// `None` if the index is missing, torn, rotten or unreadable. The segment itself then has to be read.
pub async fn read_index(dir: &Path, segment: SegmentId) -> Option<Vec<(Handle, Extent)>> {
    extents_in_index(segment, &disk::read(&segment.index_path(dir)).await.ok()??)
}

/// Reads a segment as it would be after a power cut. Fails if it is the disk that can't be read, and not a sector.
pub async fn read_segment(dir: &Path, segment: SegmentId) -> io::Result<Recovered> {
    let file = disk::open(&segment.path(dir), Mode::ReadDirect).await?;
    // The last process may have died in a write. What is found here may be reported, so it has to stay.
    file.sync().await?;
    let length = file.length().await?.min(u32::MAX.into()) as usize;
    let (mut bytes, mut bad_sectors) = (read_tables(&*file, segment, length).await, Vec::new());
    while bytes.len() < length {
        let end = length.min(bytes.len() + PIECE_BYTES);
        let (piece, error) = read_until_error(&*file, bytes.len() as u64, end - bytes.len()).await;
        bytes.extend_from_slice(&piece);
        match error {
            _ if bytes.len() == end => {}
            None => break,
            Some(error) if is_resource_exhaustion(&error) => return Err(error),
            Some(error) => {
                tracing::warn!(dir = %dir.display(), %segment, offset = bytes.len(), %error, "can't read a part of the log");
                Identity::load(dir).await.map_err(io::Error::other)?;
                let sector = bytes.len()..(bytes.len() + 1).next_multiple_of(file.sector_bytes());
                bytes.resize(sector.end, 0);
                bad_sectors.push(sector);
            }
        }
    }
    Ok(recover(segment, &bytes, &bad_sectors))
}

/// Returns whether the segment is worth reading again. If a write fails, the next reading gives its patch again.
pub async fn write_patches(dir: &Path, segment: SegmentId, patches: Vec<Patch>) -> bool {
    let mut has_written = false;
    for Patch { offset, blocks } in patches {
        runtime::cover("frames of the log are rebuilt from parity");
        let writing = async {
            let file = disk::open(&segment.path(dir), Mode::WriteDirect).await?;
            file.write_at(offset as u64, vec![blocks.into()]).await
        };
        match writing.await.inspect(|()| has_written = true) {
            Ok(()) => {
                tracing::info!(dir = %dir.display(), %segment, offset, "rebuilt a part of the log from parity")
            }
            Err(error) => {
                tracing::warn!(dir = %dir.display(), %segment, offset, %error, "can't write a rebuilt part of the log")
            }
        }
    }
    has_written
}

/// Follows a segment's tables for as long as they are sound, and returns the segment up to the groups that may be torn.
/// It may have zeros in place of their frames, which a start has no need of.
async fn read_tables(file: &dyn File, segment: SegmentId, length: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let (mut last, mut wanted_bytes) = (Table::default(), BLOCK_BYTES);
    while let offset = last.end as usize
        && offset < length
    {
        let rest = bytes.get(offset..).unwrap_or_default();
        let table_bytes = Table::claimed_bytes(rest, segment).unwrap_or(BLOCK_BYTES);
        if rest.len() < table_bytes {
            bytes.resize(bytes.len().max(offset), 0);
            let piece_bytes = wanted_bytes.max(table_bytes).min(length - bytes.len());
            match file.read_at(bytes.len() as u64, piece_bytes).await {
                Ok(piece) if !piece.is_empty() => bytes.extend_from_slice(&piece),
                _ => break,
            }
            continue;
        }
        let Some(table) = table_at(segment, &bytes, offset).filter(|it| it.offset == last.end) else { break };
        let is_long = table.end as usize - offset >= LONG_GROUP_BYTES;
        wanted_bytes = if is_long { BLOCK_BYTES } else { LONG_GROUP_BYTES };
        last = table;
    }
    bytes.truncate(last.previous_offset as usize);
    bytes
}

/// What has been read of a segment. `bytes` has zeros in place of `bad_sectors`.
struct Image<'a> {
    segment: SegmentId,
    bytes: &'a [u8],
    bad_sectors: &'a [Range<usize>],
}

/// Whether all of a commit group's frames reached the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Written {
    /// So it may have been confirmed, and a frame that fails to verify is rotten.
    Whole,
    /// So it was never confirmed.
    Torn,
    /// What would tell can't be read, or what is missing has been rebuilt and has yet to be written.
    Unknown,
}

struct Group {
    offsets: Range<usize>,
    extents: Vec<(Handle, Extent)>,
    /// `None` if it is known only from the next group's table.
    table: Option<Table>,
    /// A later group shows that it was confirmed.
    is_confirmed: bool,
}

impl Image<'_> {
    fn within(&self, offsets: Range<usize>) -> &[u8] {
        &self.bytes[offsets.start.min(self.bytes.len())..offsets.end.min(self.bytes.len())]
    }

    fn is_unreadable(&self, offsets: Range<usize>) -> bool {
        self.bad_sectors.iter().any(|sector| sector.start < offsets.end && offsets.start < sector.end)
    }

    /// Whether the sector at `offset` can be read, and has at most `stray_bytes` that aren't zero.
    fn is_blank(&self, offset: usize, stray_bytes: usize) -> bool {
        let sector = offset..offset + SECTOR_BYTES;
        !self.is_unreadable(sector.clone())
            && self.within(sector).iter().filter(|byte| **byte != 0).count() <= stray_bytes
    }

    /// Whether a write missed some sector of the table that would lie here.
    fn is_table_torn(&self, place: Range<usize>) -> bool {
        self.is_blank(place.start, STRAY_BYTES_MAX)
            || place.step_by(SECTOR_BYTES).any(|sector| self.is_blank(sector, 0))
    }

    /// Whether `offsets` could begin with a group that was written whole, though no sound table says so. It would have left
    /// something in every sector of its table, and in the last sector of a later block, where the copy ends.
    fn may_hide_a_group(&self, offsets: Range<usize>) -> bool {
        let offset = offsets.start;
        let table_bytes = Table::claimed_bytes(self.within(offset..usize::MAX), self.segment).unwrap_or(0);
        let first_end = offset + Table::group_bytes(Table::encoded_bytes(1), 1);
        let mut block_ends = (first_end..=offsets.end.min(self.bytes.len())).step_by(BLOCK_BYTES);
        !self.is_table_torn(offset..offset + table_bytes)
            && block_ends.any(|end| !self.is_blank(end - SECTOR_BYTES, 0))
    }

    fn judge(&self, group: &Group) -> Written {
        let table = match &group.table {
            _ if group.is_confirmed => return Written::Whole,
            Some(table) => table,
            None if self.may_hide_a_group(group.offsets.clone()) => return Written::Unknown,
            None => return Written::Torn,
        };
        if table.places().into_iter().any(|place| self.is_table_torn(place)) {
            return Written::Torn;
        }
        let frames = table.frame_offsets();
        let zero_sectors_in = |offsets: Range<usize>| {
            let offsets = offsets.start.max(frames.start)..offsets.end.min(frames.end);
            count_zero_sectors(offsets.start, self.bytes.get(offsets))
        };
        let unreadable: u32 = self.bad_sectors.iter().cloned().map(zero_sectors_in).sum();
        match zero_sectors_in(frames.clone()).saturating_sub(unreadable) {
            zero_sectors if zero_sectors > table.zero_sectors => Written::Torn,
            _ if unreadable > 0 => Written::Unknown,
            _ => Written::Whole,
        }
    }

    /// The first table, or copy of one, of a group that begins at `from` or later. Returns whether it is the copy, or has been mended.
    fn next_table(&self, from: usize) -> Option<(Table, bool)> {
        let sound = (from..self.bytes.len()).step_by(SECTOR_BYTES).find_map(|offset| {
            let table = table_at(self.segment, self.bytes, offset).filter(|it| it.offset as usize >= from)?;
            let is_copy = table.offset as usize != offset;
            Some((table, is_copy))
        });
        if sound.as_ref().is_none_or(|(table, _)| table.offset as usize > from)
            && let Some(mended) = mend_table(self.segment, self.bytes, from)
        {
            runtime::cover("a rotten table of the log is mended");
            return Some((mended, true));
        }
        sound
    }

    /// Finds the groups, and where the last one ends.
    fn find_groups(&self, recovered: &mut Recovered) -> (Vec<Group>, usize) {
        let (mut groups, mut expected) = (Vec::<Group>::new(), 0);
        while let Some((table, is_copy)) = self.next_table(expected) {
            let (offset, previous_offset) = (table.offset as usize, table.previous_offset as usize);
            if offset > expected {
                runtime::cover("a table of the log is taken from the next");
                // Groups that are this far back were confirmed.
                recovered.lacks_table |= previous_offset != expected;
                recovered.has_rot |= table.follows_confirmed || self.may_hide_a_group(expected..offset);
                let extents = table.previous_extents.clone();
                groups.push(Group {
                    offsets: previous_offset..offset,
                    extents,
                    table: None,
                    is_confirmed: false,
                });
            }
            if is_copy {
                runtime::cover("a table of the log is taken from its copy");
                recovered.has_rot |= self.may_hide_a_group(offset..table.end as usize);
            }
            let in_flight = if table.follows_confirmed { 0 } else { GROUPS_IN_FLIGHT_MAX - 1 };
            let earlier = groups.iter_mut().rev().skip(in_flight);
            earlier.take_while(|it| !it.is_confirmed).for_each(|it| it.is_confirmed = true);
            expected = table.end as usize;
            let extents = table.extents.clone();
            groups.push(Group {
                offsets: offset..expected,
                extents,
                table: Some(table),
                is_confirmed: false,
            });
        }
        recovered.lacks_table |= self.may_hide_a_group(expected..usize::MAX);
        (groups, expected)
    }
}

/// Keeps all that may have been confirmed, rotten or not. Of a torn group it keeps each lease's frames up to the first that
/// is bad, and nothing of that lease after it. So a bad frame within a replica is always rot, and never its end (S10).
fn recover(segment: SegmentId, bytes: &[u8], bad_sectors: &[Range<usize>]) -> Recovered {
    let (image, mut recovered) = (Image { segment, bytes, bad_sectors }, Recovered::default());
    let (groups, mut accounted_bytes) = image.find_groups(&mut recovered);
    let mut torn_leases = BTreeSet::<LeaseId>::new();
    for group in &groups {
        let mut written = image.judge(group);
        if !group.is_confirmed
            && let Some(patch) = group.table.as_ref().and_then(|table| parity::rebuild(table, bytes))
            && (written == Written::Torn || written == Written::Whole && patch.is_half_written(bytes))
        {
            recovered.patches.push(patch);
            written = Written::Unknown;
        }
        for &(handle, extent) in &group.extents {
            if group.is_confirmed {
                recovered.extents.push((handle, extent));
                continue;
            } else if torn_leases.contains(&handle.lease) {
                recovered.cuts.push((handle, extent.position));
                continue;
            }
            let mut kept = verified_parts(handle, extent, &image);
            match written {
                _ if kept == [extent] => {}
                Written::Whole => {
                    runtime::cover("a start found rot in the last commit groups");
                    recovered.has_rot = true;
                    kept = vec![extent];
                }
                Written::Torn => {
                    runtime::cover("a commit group was torn");
                    kept.retain(|part| part.position == extent.position);
                    recovered.cuts.push((handle, kept.first().map_or(extent.position, |part| part.end())));
                    torn_leases.insert(handle.lease);
                    accounted_bytes = accounted_bytes.min(group.offsets.start);
                }
                Written::Unknown => recovered.unverifiable.push((handle, extent)),
            }
            recovered.extents.extend(kept.into_iter().map(|part| (handle, part)));
        }
    }
    let rest = image.within(accounted_bytes..usize::MAX);
    let last_written =
        rest.chunks(SECTOR_BYTES).rposition(|sector| sector != &[0; SECTOR_BYTES][..sector.len()]);
    recovered.torn = last_written.map(|last| {
        (accounted_bytes, image.within(accounted_bytes..accounted_bytes + (last + 1) * SECTOR_BYTES).to_vec())
    });
    recovered
}

/// A table that lies in one of its two places.
fn table_at(segment: SegmentId, bytes: &[u8], offset: usize) -> Option<Table> {
    let table = Table::decode(&bytes[offset..], segment)?;
    let is_in_place = table.places().iter().any(|place| place.start == offset);
    let is_aligned = (table.offset as usize).is_multiple_of(BLOCK_BYTES);
    (is_in_place && is_aligned && table.end as usize > offset).then_some(table)
}

/// The parts of an extent that are whole frames.
fn verified_parts(handle: Handle, extent: Extent, image: &Image) -> Vec<Extent> {
    let frames = image.within(extent.offsets());
    let mut parts: Vec<Range<u32>> = Vec::new();
    let mut at = 0;
    while at < frames.len() {
        let position = extent.position + at as u32;
        let offset = extent.offset as usize + at;
        match frame::verify(&frames[at..], handle, position) {
            Ok(header) if image.is_unreadable(offset..offset + header.frame_bytes()) => {
                at += header.frame_bytes()
            }
            Ok(header) => {
                at += header.frame_bytes();
                let start = parts.pop_if(|part| part.end == position).map_or(position, |part| part.start);
                parts.push(start..extent.position + at as u32);
            }
            Err(BadFrame::Payload) => at += Header::decode(&frames[at..]).map_or(1, |it| it.frame_bytes()),
            Err(BadFrame::Header) => at += 1,
            Err(BadFrame::Incomplete) => break,
        }
    }
    parts.into_iter().map(|positions| extent.within(positions)).collect()
}
