//! The latest batches of each Kafka producer in a replica, which the leader asks for on behalf of gateways (K1).
//!
//! A list is made while appending. If it has been evicted, or the process has restarted, one scan of the replica makes it again.

pub mod request;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::frame::{BadFrame, HEADER_BYTES, Header, Kind};
use protocol::messages::kafka_batches::{
    BatchList, CHUNK_WRITERS_MAX, FOUND_BATCHES_MAX, LATEST_BATCHES, ListBatches, StoredBatch, keep_latest,
};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkDigest, ChunkIndex, Handle, WriterId};
use rpc::WeakMap;

/// A list keeps this many of its chunk's last batches, whoever wrote them. So it can leave out those beyond a commit mark or a seal.
const RECENT_BATCHES: usize = 4096;
/// What one disk's lists may weigh in all. A unit of weight is about 50 bytes.
const WEIGHT_MAX: usize = 256 << 10;

/// The Kafka batches in a prefix of one chunk.
#[derive(Default)]
struct List {
    /// The length of that prefix, its count of records, and whether it ends with a pad.
    length: u32,
    records: u32,
    is_padded: bool,
    /// The last batches, each with its position.
    recent: VecDeque<(u32, WriterId, StoredBatch)>,
    /// Each writer's latest batches among those that have left `recent`, which all begin below `earlier_below`.
    earlier: BTreeMap<WriterId, Vec<StoredBatch>>,
    earlier_below: u32,
    is_partial: bool,
}

impl List {
    fn add(&mut self, chunk: ChunkIndex, header: &Header) {
        if header.pack.is_some_and(|pack| pack.is_kafka) {
            if self.recent.len() == RECENT_BATCHES {
                self.retire_oldest();
            }
            let place = ChunkOrdinal { chunk, ordinal: self.records };
            let checksum = Some(header.payload_checksum).into();
            let batch = StoredBatch { sequence: header.sequence, records: header.records(), place, checksum };
            self.recent.push_back((self.length, header.writer, batch));
        }
        self.length += header.frame_bytes() as u32;
        self.records += header.records();
        self.is_padded = header.kind == Kind::Pad;
    }

    fn retire_oldest(&mut self) {
        let Some((position, writer, batch)) = self.recent.pop_front() else { return };
        self.earlier_below = position + 1;
        let batches = self.earlier.entry(writer).or_default();
        if batches.len() == LATEST_BATCHES {
            batches.remove(0);
        }
        batches.push(batch);
        // Only a primary of 0.2.0 lets this many in. The quarter that wrote longest ago are forgotten.
        if self.earlier.len() > CHUNK_WRITERS_MAX {
            let last_place = |batches: &Vec<StoredBatch>| batches.last().map(|batch| batch.place);
            let mut places = Vec::from_iter(self.earlier.values().map(last_place));
            let oldest_kept = *places.select_nth_unstable(CHUNK_WRITERS_MAX / 4).1;
            self.earlier.retain(|_, batches| last_place(batches) >= oldest_kept);
            self.is_partial = true;
        }
    }

    /// `None` if the list doesn't reach `length`, or has gone so far past it that it no longer knows what was latest there.
    fn below(&self, length: u32, writer: Option<WriterId>) -> Option<BatchList> {
        if (self.length < length && !self.is_padded) || length < self.earlier_below {
            return None;
        }
        let wanted = writer.unwrap_or(WriterId(0))..=writer.unwrap_or(WriterId(u64::MAX));
        let mut writers =
            BTreeMap::from_iter(self.earlier.range(wanted.clone()).map(|(id, it)| (*id, it.clone())));
        for (_, id, batch) in self.recent.iter().filter(|(at, id, _)| *at < length && wanted.contains(id)) {
            writers.entry(*id).or_default().push(*batch);
        }
        let count = if writer.is_some() { FOUND_BATCHES_MAX } else { LATEST_BATCHES };
        writers.values_mut().for_each(|batches| keep_latest(batches, count));
        Some(BatchList { writers: writers.into_iter().collect(), is_partial: self.is_partial })
    }

    fn weight(&self) -> usize {
        32 + self.recent.capacity() + 6 * self.earlier.len()
    }
}

/// Appends and scans go through a chunk at their own pace, so each has its own list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Appending,
    Scanning,
}

/// One disk's lists. All replicas of a handle are prefixes of the same bytes (S2), so a list outlasts its chunk's seal.
#[derive(Default)]
pub(crate) struct BatchLists {
    cache: Mutex<Cache>,
    /// All of a file's producers ask at once after a failover, and one scan serves them all.
    scanning: WeakMap<Handle, tokio::sync::Mutex<()>>,
}

/// When the lists that have changed lately take half of the weight, the others are dropped.
#[derive(Default)]
struct Cache {
    young: BTreeMap<(Handle, Origin), List>,
    old: BTreeMap<(Handle, Origin), List>,
    young_weight: usize,
}

impl BatchLists {
    /// Notes a batch of frames that takes a chunk from `position` to `digest`.
    pub fn handle_append(&self, handle: Handle, position: u32, frames: &[Bytes], digest: &ChunkDigest) {
        let has_kafka = frames.iter().any(|piece| protocol::frame::has_kafka_batch(piece));
        self.update((handle, Origin::Appending), |list| {
            if list.length != position {
                return;
            }
            for mut rest in frames.iter().filter(|_| has_kafka).map(|piece| &piece[..]) {
                while !rest.is_empty() {
                    let header = Header::decode(rest).expect("a batch's pieces are whole, verified frames");
                    list.add(handle.index, &header);
                    rest = &rest[header.frame_bytes()..];
                }
            }
            (list.length, list.records, list.is_padded) = (digest.length, digest.records, digest.padded);
        });
    }

    fn answer(&self, origin: Origin, request: &ListBatches) -> Option<BatchList> {
        let (cache, key) = (self.cache.lock(), (request.handle, origin));
        let list = cache.young.get(&key).or(cache.old.get(&key));
        list.unwrap_or(&List::default()).below(request.length, request.writer)
    }

    /// Where a scan up to `length` goes on from.
    fn scan_position(&self, handle: Handle, length: u32) -> u32 {
        self.update((handle, Origin::Scanning), |list| {
            if length <= list.length {
                *list = List::default();
            }
            list.length
        })
    }

    /// Takes bytes that were read from `position`, where a frame starts. They are ignored if the list has been evicted since.
    fn handle_scanned(&self, handle: Handle, position: u32, mut bytes: &[u8]) -> Result<(), BadFrame> {
        self.update((handle, Origin::Scanning), |list| {
            let mut has_more = list.length == position;
            while has_more {
                let header = Header::decode_at(bytes, handle, list.length)?;
                list.add(handle.index, &header);
                bytes = bytes.get(header.frame_bytes()..).unwrap_or_default();
                has_more = bytes.len() >= HEADER_BYTES && !list.is_padded;
            }
            Ok(())
        })
    }

    fn update<T>(&self, key: (Handle, Origin), change: impl FnOnce(&mut List) -> T) -> T {
        let Cache { young, old, young_weight } = &mut *self.cache.lock();
        let list = young.entry(key).and_modify(|list| *young_weight -= list.weight());
        let list = list.or_insert_with(|| old.remove(&key).unwrap_or_default());
        let result = change(list);
        *young_weight += list.weight();
        if *young_weight > WEIGHT_MAX / 2 {
            *old = std::mem::take(young);
            *young_weight = 0;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use protocol::frame::{Codec, Pack};
    use protocol::level::Added;
    use protocol::{DiskId, FileId, LeaseId, Sequence, Version};

    use super::*;

    const LEASE: LeaseId = LeaseId { file: FileId(1), version: Version(1) };
    const FRAME_BYTES: u32 = HEADER_BYTES as u32 + 2;

    /// Appends a frame of two records for each of `writers`, and returns the replica. Writer 0 isn't Kafka's.
    fn append(lists: &BatchLists, chunk: u32, writers: impl IntoIterator<Item = u64>) -> Vec<u8> {
        let (handle, mut digest, mut bytes) =
            (LEASE.handle(ChunkIndex(chunk)), ChunkDigest::default(), Vec::new());
        for writer in writers {
            let pack = Pack { codec: Codec::None, records: 2, appended_bytes: 2, is_kafka: writer != 0 };
            let header = Header::of(WriterId(writer), Sequence(digest.records.into()), Some(pack), b"ab");
            let position = digest.length;
            let frame = [&header.placed(handle, position).encode()[..], b"ab"].concat();
            digest.add(&header);
            bytes.extend(&frame);
            lists.handle_append(handle, position, &[frame.into()], &digest);
        }
        bytes
    }

    fn request(chunk: u32, frames: u32, writer: Option<u64>) -> ListBatches {
        let (handle, length) = (LEASE.handle(ChunkIndex(chunk)), frames * FRAME_BYTES);
        ListBatches {
            added: Added,
            disk: DiskId(1),
            handle,
            version: Version(1),
            length,
            writer: writer.map(WriterId),
        }
    }

    fn ordinals(list: Option<BatchList>) -> Vec<(u64, Vec<u32>)> {
        let of_writer = |(id, batches): (WriterId, Vec<StoredBatch>)| {
            (id.0, batches.iter().map(|it| it.place.ordinal).collect())
        };
        list.unwrap().writers.into_iter().map(of_writer).collect()
    }

    #[test]
    fn a_list_has_each_kafka_writers_latest_batches_below_the_length() {
        let lists = BatchLists::default();
        append(&lists, 0, [0, 2, 1, 1, 1, 1, 0, 1, 1, 1, 2]);
        let listed = |writer| ordinals(lists.answer(Origin::Appending, &request(0, 9, writer)));
        assert_eq!(listed(None), [(1, vec![6, 8, 10, 14, 16]), (2, vec![2])]);
        assert_eq!(listed(Some(1)), [(1, vec![4, 6, 8, 10, 14, 16])]);
        assert_eq!(lists.answer(Origin::Appending, &request(0, 12, None)), None);
    }

    #[test]
    fn a_length_far_behind_the_appends_takes_a_scan() {
        let (lists, request) = (BatchLists::default(), request(0, 3, None));
        let replica = append(&lists, 0, std::iter::repeat_n(1, RECENT_BATCHES + 4));
        assert_eq!(lists.answer(Origin::Appending, &request), None);
        for _ in 0..3 {
            assert_eq!(lists.answer(Origin::Scanning, &request), None);
            let position = lists.scan_position(request.handle, request.length);
            lists.handle_scanned(request.handle, position, &replica[position as usize..][..60]).unwrap();
        }
        assert_eq!(ordinals(lists.answer(Origin::Scanning, &request)), [(1, vec![0, 2, 4])]);
    }

    #[test]
    fn too_many_writers_or_lists_are_forgotten_and_never_in_silence() {
        let (lists, frames) = (BatchLists::default(), (CHUNK_WRITERS_MAX + RECENT_BATCHES + 1) as u32);
        (0..4).for_each(|chunk| _ = append(&lists, chunk, 1..=frames.into()));
        let list = lists.answer(Origin::Appending, &request(3, frames, None)).unwrap();
        assert!(list.is_partial);
        assert_eq!(list.writers[0].0, WriterId(CHUNK_WRITERS_MAX as u64 / 4 + 1));
        assert_eq!(lists.answer(Origin::Appending, &request(0, frames, None)), None);
    }
}
