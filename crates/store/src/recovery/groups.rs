//! Finding a segment's extents in its commit groups, and telling a torn write from damage.
//!
//! A group is torn only if it has filler in it, or follows one that has. Whatever else is wrong with it is damage.

use std::collections::BTreeSet;
use std::ops::Range;

use protocol::frame::{self, BadFrame, Header};
use protocol::{Handle, LeaseId};
use runtime::disk::BLOCK_BYTES;

use super::doubt::{Doubt, Evidence};
use super::mend::mend_table;
use crate::layout::SegmentId;
use crate::log::LEAD_BYTES;
use crate::log::parity::{self, Patch};
use crate::log::{Extent, SECTOR_BYTES, Table};

/// How many commit groups may be in flight, and so how many at a segment's end a crash can have torn.
pub const GROUPS_IN_FLIGHT_MAX: usize = 2;

#[derive(Default)]
pub struct Recovered {
    pub extents: Vec<(Handle, Extent)>,
    /// A table couldn't be read and no other repeats it, so any replica may have more extents (S10).
    pub lacks_table: bool,
    is_from_index: bool,
    /// All of the segment can be read, and nothing in it is left unused.
    is_exhausted: bool,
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
    /// What an index says of a segment that is this long. If the segment has lost its end, the extents there are unverifiable.
    pub fn from_index(extents: Vec<(Handle, Extent)>, segment_bytes: u64) -> Self {
        let is_cut_off = |(_, extent): &(Handle, Extent)| extent.offsets().end as u64 > segment_bytes;
        Self {
            unverifiable: extents.iter().copied().filter(is_cut_off).collect(),
            extents,
            is_from_index: true,
            ..Self::default()
        }
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let Self { is_from_index, is_exhausted, .. } = *self;
        Doubt::classify(Evidence { may_lack_frames: self.is_incomplete(), is_from_index, is_exhausted })
    }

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
    recover(segment, bytes, &[], false).extents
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
    /// Its first table is sound.
    has_first_table: bool,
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

    fn has_filler(&self, offsets: Range<usize>) -> bool {
        self.segment.has_filler(self.within(offsets))
    }

    /// Whether a whole group could begin at `offset`, though no sound table says so. A segment grows beyond its first filler
    /// only once that is durable.
    fn may_hide_a_group(&self, offset: usize) -> bool {
        let is_unwritten = self.bytes.len() <= LEAD_BYTES
            && self.bad_sectors.is_empty()
            && self.bytes.iter().filter(|byte| **byte != 0).count() < Table::encoded_bytes(0);
        !self.has_filler(offset..offset + LEAD_BYTES) && !is_unwritten
    }

    /// Judges a group that doesn't follow a torn one.
    fn judge(&self, group: &Group) -> Written {
        if group.is_confirmed {
            Written::Whole
        } else if self.has_filler(group.offsets.clone()) {
            Written::Torn
        } else if group.offsets.end > self.bytes.len()
            || group.extents.iter().any(|(_, extent)| self.is_unreadable(extent.offsets()))
        {
            Written::Unknown
        } else {
            Written::Whole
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
                let extents = table.previous_extents.clone();
                groups.push(Group {
                    offsets: previous_offset..offset,
                    extents,
                    table: None,
                    has_first_table: false,
                    is_confirmed: false,
                });
            }
            if is_copy {
                runtime::cover("a table of the log is taken from its copy");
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
                has_first_table: !is_copy,
                is_confirmed: false,
            });
        }
        (groups, expected)
    }
}

/// Keeps all that may have been confirmed, rotten or not. Of a torn group it keeps each lease's frames up to the first that
/// is bad, and nothing of that lease after it. So a bad frame within a replica is always rot, and never its end (S10).
///
/// A recycled segment must have been [masked](crate::log::SectorSums::mask).
pub fn recover(
    segment: SegmentId,
    bytes: &[u8],
    bad_sectors: &[Range<usize>],
    is_recycled: bool,
) -> Recovered {
    let (image, mut recovered) = (Image { segment, bytes, bad_sectors }, Recovered::default());
    let (groups, end) = image.find_groups(&mut recovered);
    let (mut accounted_bytes, mut is_torn, mut torn_leases) = (end, false, BTreeSet::<LeaseId>::new());
    for group in &groups {
        // A group is completed only after the one before it.
        let mut written = if is_torn { Written::Torn } else { image.judge(group) };
        is_torn = written == Written::Torn;
        recovered.has_rot |= !is_torn && !group.has_first_table;
        if !group.is_confirmed
            && let Some(patch) = group.table.as_ref().and_then(|table| parity::rebuild(segment, table, bytes))
            && (is_torn || written == Written::Whole && patch.fills_a_blank(segment, bytes))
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
    if is_torn && is_recycled {
        runtime::cover("a commit group over old sectors was torn");
    }
    let has_ended = is_torn || groups.last().and_then(|it| it.table.as_ref()).is_some_and(|it| it.is_last);
    let lacks_earlier_table = recovered.lacks_table;
    recovered.lacks_table |= !has_ended && image.may_hide_a_group(end);
    let rest = image.within(accounted_bytes..usize::MAX);
    let may_be_old = |sector: &[u8]| is_recycled && sector.iter().all(|byte| *byte == sector[0]);
    let last_written =
        rest.chunks(SECTOR_BYTES).rposition(|sector| !segment.is_blank(sector) && !may_be_old(sector));
    recovered.torn = last_written.map(|last| {
        (accounted_bytes, image.within(accounted_bytes..accounted_bytes + (last + 1) * SECTOR_BYTES).to_vec())
    });
    recovered.is_exhausted = !lacks_earlier_table
        && last_written.is_none()
        && bad_sectors.is_empty()
        && recovered.patches.is_empty();
    recovered
}

/// A table that lies in one of its two places.
pub fn table_at(segment: SegmentId, bytes: &[u8], offset: usize) -> Option<Table> {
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
