//! A verified frame, and which of its records are wanted. A reader may start or stop within a pack.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use protocol::frame::{Header, Pack};
use protocol::{Offset, RecordNumber, Sequence};

use super::position::Place;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// That of the first wanted record.
    pub offset: Offset,
    /// It describes the wanted records as if they were a frame of their own: its sequence and its count are theirs.
    pub header: Header,
    /// The whole payload.
    pub payload: Bytes,
    /// That of the first wanted record, in a numbered read.
    pub number: Option<RecordNumber>,
    /// How many of the stored records come before the wanted ones, and how many there are in all.
    skipped: u32,
    stored_records: u32,
}

impl Frame {
    pub fn new(offset: Offset, header: Header, payload: Bytes) -> Self {
        Self { offset, header, payload, number: None, skipped: 0, stored_records: header.records() }
    }

    /// How many records are wanted. A pad counts as one, since a reader that shows frames returns it as one.
    pub fn len(&self) -> u32 {
        self.header.pack.map_or(1, |pack| pack.records)
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.offset..self.offset + u64::from(self.len())
    }

    pub fn last_offset(&self) -> Offset {
        self.offset + u64::from(self.len() - 1)
    }

    /// Where the stored frame ends.
    pub fn end(&self) -> Offset {
        self.place().frame_start() + self.header.frame_bytes() as u64
    }

    /// The place before the wanted records.
    pub fn place(&self) -> Place {
        self.place_of(0)
    }

    /// The place before one of the wanted records.
    pub fn place_of(&self, nth: u32) -> Place {
        Place { index_in_pack: self.skipped + nth, ..Place::boundary(self.offset + u64::from(nth)) }
    }

    /// What the stored header says of the payload.
    pub fn stored_pack(&self) -> Option<Pack> {
        self.header.pack.map(|pack| Pack { records: self.stored_records, ..pack })
    }

    /// The offset and the header of the whole frame.
    #[inline]
    pub fn stored(&self) -> (Offset, Header) {
        let sequence = Sequence(self.header.sequence.0.wrapping_sub(self.skipped.into()));
        (self.place().frame_start(), Header { sequence, pack: self.stored_pack(), ..self.header })
    }

    /// The header of just the first `count` records.
    pub fn header_of_first(&self, count: u32) -> Header {
        Header { pack: self.header.pack.map(|pack| Pack { records: count, ..pack }), ..self.header }
    }

    /// Stops wanting the first `count` records, which must leave some.
    #[inline]
    pub fn advance(&mut self, count: u32) {
        assert!(count < self.len(), "a frame has a record");
        self.offset = self.offset + u64::from(count);
        self.header.sequence = self.header.sequence + u64::from(count);
        self.number = self.number.map(|number| number + u64::from(count));
        self.skipped += count;
        if let Some(pack) = &mut self.header.pack {
            pack.records -= count;
        }
    }

    /// The records at these offsets, if there are any.
    pub fn within(mut self, range: Range<Offset>) -> Option<Self> {
        let (start, end) = (range.start.max(self.offset), range.end.min(self.offsets().end));
        (start < end).then(|| {
            self.advance((start.0 - self.offset.0) as u32);
            Self { header: self.header_of_first((end.0 - start.0) as u32), ..self }
        })
    }
}

/// Takes up to `count` records off the first of these frames.
pub fn pop_records(frames: &mut VecDeque<Frame>, count: u32) -> Option<Frame> {
    let Some(rest) = frames.front_mut().filter(|first| count < first.len()) else {
        return frames.pop_front();
    };
    let front = Frame { header: rest.header_of_first(count), ..rest.clone() };
    rest.advance(count);
    Some(front)
}

/// Drops the records below `offset` from frames that are in order.
pub fn drop_below(frames: &mut Vec<Frame>, offset: Offset) {
    frames.drain(..frames.partition_point(|frame| frame.last_offset() < offset));
    if let Some(first) = frames.first_mut() {
        first.advance(offset.0.saturating_sub(first.offset.0) as u32);
    }
}

/// Drops the records from `offset` on from frames that are in order, and returns the place before the first of those.
pub fn drop_from(frames: &mut Vec<Frame>, offset: Offset) -> Option<Place> {
    let cut = frames.drain(frames.partition_point(|frame| frame.last_offset() < offset)..).next()?;
    let place = cut.place_of(offset.0.saturating_sub(cut.offset.0) as u32);
    frames.extend(cut.within(Offset(0)..offset));
    Some(place)
}
