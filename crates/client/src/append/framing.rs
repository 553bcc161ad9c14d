//! Which of a writer's records share a frame, and what that frame holds. It does no IO, and the same records always give
//! the same frames (S23).

use bytes::Bytes;
use protocol::ChunkSize;
use protocol::frame::{HEADER_BYTES, Pack, crc};
use protocol::pack::{Compression, KafkaFields, NewRecord, PackBuilder, may_compress};

/// A record of this size that won't compress is left out of packs, where it would only cost a copy.
const LARGE_RECORD_BYTES: usize = 8 << 10;
/// A pack's last record may take it to this many times its usual size, so that large records share packs too.
const OVERSHOOT: usize = 4;
/// Small chunks get smaller packs, or each would be closed well short of full.
const PACKS_PER_CHUNK_MIN: usize = 16;

/// A frame that has yet to get its sequence number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub pack: Option<Pack>,
    pub payload: Bytes,
    pub payload_checksum: u32,
}

impl Frame {
    pub fn new(pack: Option<Pack>, payload: Bytes) -> Self {
        Self { pack, payload_checksum: crc(&payload), payload }
    }

    pub fn records(&self) -> u32 {
        self.pack.map_or(1, |pack| pack.records)
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

/// How a writer divides its records into frames.
#[derive(Clone, Copy, Debug)]
pub struct Framing {
    /// A pack is full at this size before compression. With 0, each record has a frame of its own.
    pack_bytes: usize,
    pack_bytes_max: usize,
    compression: Compression,
}

impl Framing {
    /// A frame for each record.
    pub const PLAIN: Self = Self { pack_bytes: 0, pack_bytes_max: 0, compression: Compression::None };

    pub fn new(pack_bytes: usize, compression: Compression, chunk_size: ChunkSize) -> Self {
        if pack_bytes == 0 {
            return Self::PLAIN;
        }
        let share_of_chunk = (chunk_size.bytes() as usize / PACKS_PER_CHUNK_MIN).max(LARGE_RECORD_BYTES);
        let pack_bytes = pack_bytes.min(share_of_chunk).min(chunk_size.max_payload_bytes() / OVERSHOOT);
        Self { pack_bytes, pack_bytes_max: OVERSHOOT * pack_bytes, compression }
    }

    pub fn packs(&self) -> bool {
        self.pack_bytes > 0
    }

    pub fn compression(&self) -> Compression {
        self.compression
    }

    /// The frames of records that all have the key and headers of `like`.
    pub fn frames(self, records: &[Bytes], like: NewRecord<'_>) -> Vec<Frame> {
        let mut records = records.iter().peekable();
        let frames = std::iter::from_fn(|| {
            let first = records.next()?;
            let mut open = OpenFrame::new(
                self,
                &NewRecord { value: first, ..like },
                KafkaFields::default(),
                Some(first),
            );
            while records.next_if(|value| open.try_push(&NewRecord { value, ..like })).is_some() {}
            Some(open.finish())
        });
        frames.collect()
    }

    fn compresses(&self, value: &[u8]) -> bool {
        self.compression != Compression::None && may_compress(value)
    }

    #[inline]
    fn stands_alone(&self, record: &NewRecord<'_>) -> bool {
        record.value.len() >= LARGE_RECORD_BYTES && !self.compresses(record.value)
    }
}

/// A frame that may take more records.
pub struct OpenFrame {
    framing: Framing,
    /// The only record so far, if it needs no pack. It is copied only if a second one comes, or to be compressed.
    lone: Option<Bytes>,
    pack: PackBuilder,
    is_full: bool,
}

impl OpenFrame {
    /// If the caller has the record's value as `Bytes`, passing it as `shared` saves a copy.
    pub fn new(
        framing: Framing,
        first: &NewRecord<'_>,
        fields: KafkaFields<'_>,
        shared: Option<&Bytes>,
    ) -> Self {
        let is_full = first.appended_bytes() >= framing.pack_bytes || framing.stands_alone(first);
        let mut open = Self { framing, lone: None, pack: PackBuilder::default(), is_full };
        if first.is_plain() && fields.time_ms.is_none() && !first.value.is_empty() {
            open.lone = Some(shared.cloned().unwrap_or_else(|| Bytes::copy_from_slice(first.value)));
        } else {
            open.pack.push_with(first, fields);
        }
        open
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether [`finish`](Self::finish) may have much work to do.
    pub fn may_compress(&self) -> bool {
        self.framing.compression != Compression::None && self.pack.may_compress()
    }

    /// Adds a record, unless it belongs in the next frame.
    #[inline]
    pub fn try_push(&mut self, record: &NewRecord<'_>) -> bool {
        self.try_push_with(record, KafkaFields::default())
    }

    #[inline]
    pub fn try_push_with(&mut self, record: &NewRecord<'_>, fields: KafkaFields<'_>) -> bool {
        let lone_bytes = self.lone.as_ref().map_or(0, |lone| NewRecord::of(lone).packed_bytes_max());
        let fits = self.pack.bytes() + lone_bytes + record.packed_bytes_max() + fields.packed_bytes_max()
            <= self.framing.pack_bytes_max;
        if self.is_full || !fits || !self.pack.takes_time(fields.time_ms) || self.framing.stands_alone(record)
        {
            return false;
        }
        if let Some(lone) = self.lone.take() {
            self.pack.push(&NewRecord::of(&lone));
        }
        self.pack.push_with(record, fields);
        self.is_full = self.pack.bytes() >= self.framing.pack_bytes;
        true
    }

    pub fn finish(self) -> Frame {
        let Self { framing, lone, mut pack, .. } = self;
        match &lone {
            Some(lone) if framing.compresses(lone) => pack.push(&NewRecord::of(lone)),
            Some(lone) => return Frame::new(None, lone.clone()),
            None => {}
        }
        let (pack, payload) = pack.finish(framing.compression);
        match lone {
            Some(lone) if lone.len() <= payload.len() => Frame::new(None, lone),
            _ => Frame::new(Some(pack), payload),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use protocol::pack::unpack;

    use super::*;

    fn framing(chunk_bytes: u32) -> Framing {
        Framing::new(64 << 10, Compression::Zstd, chunk_bytes.try_into().unwrap())
    }

    #[test]
    fn a_large_record_that_will_not_compress_is_sent_without_a_copy() {
        let noise = Bytes::from_iter((0..20_000_u32).map(|nth| crc(&nth.pow(2).to_le_bytes()) as u8));
        let frames = framing(64 << 20)
            .frames(&["a".into(), "b".into(), noise.clone(), "c".into()], NewRecord::default());
        assert_eq!(
            Vec::from_iter(frames.iter().map(|it| it.pack.map(|pack| pack.records))),
            [Some(2), None, None]
        );
        assert_eq!(frames[1].payload.as_ptr(), noise.as_ptr());
    }

    proptest! {
        #[test]
        fn frames_fit_their_chunks_and_hold_the_records_in_order(
            records in vec(prop_oneof![vec(0..2_u8, 1..=904), vec(any::<u8>(), 1..=904), vec(any::<u8>(), 1..20)], 1..40),
        ) {
            let mut found = Vec::new();
            for frame in framing(1000).frames(&Vec::from_iter(records.iter().cloned().map(Bytes::from)), NewRecord::default()) {
                prop_assert!(frame.bytes() + HEADER_BYTES <= 1000);
                match frame.pack {
                    None => found.push(frame.payload.to_vec()),
                    Some(pack) => found.extend(unpack(pack, frame.payload).unwrap().records().map(|it| it.value.unwrap().to_vec())),
                }
            }
            prop_assert_eq!(found, records);
        }
    }
}
