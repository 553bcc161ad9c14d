//! Choosing each frame of a verbatim copy from the target's own replica or from the source's (S12).

use protocol::Handle;
use protocol::frame::{FrameKey, HEADER_BYTES, Header, Kind, MAX_PAYLOAD_BYTES};

/// How much of each replica a choice needs to see, unless the replica ends first.
pub const LOOKAHEAD_BYTES: usize = HEADER_BYTES + MAX_PAYLOAD_BYTES;

/// What the copy's next bytes are, and how many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// A frame that verifies in the target's replica.
    Own(usize),
    /// A frame that verifies only in the source's.
    Source(usize),
    /// Bytes in which neither has a good frame. The target's stay, and the source's follow where those end.
    Neither(usize),
}

/// Walks two replicas of one chunk. It looks for a frame only where one is known to begin, since a writer may have put
/// frames with good checksums in a payload.
pub struct FrameMerge {
    handle: Handle,
    key: FrameKey,
    position: u32,
    is_at_frame: bool,
}

impl FrameMerge {
    pub fn new(handle: Handle, key: FrameKey) -> Self {
        Self { handle, key, position: 0, is_at_frame: true }
    }

    /// `own` and `source` are what each replica has after the earlier choices. `None` once both have ended.
    pub fn choose(&mut self, own: &[u8], source: &[u8]) -> Option<Choice> {
        let rest = own.len().max(source.len());
        if rest == 0 {
            return None;
        }
        let choice = self.by_header(own, source).unwrap_or_else(|| self.by_tag(own, source));
        let (Choice::Own(bytes) | Choice::Source(bytes) | Choice::Neither(bytes)) = choice;
        self.position += bytes as u32;
        Some(choice)
    }

    /// `None` unless a frame begins here, and one replica has its header.
    fn by_header(&self, own: &[u8], source: &[u8]) -> Option<Choice> {
        let header =
            |bytes| Header::decode_at(bytes, self.handle, self.position).ok().filter(|_| self.is_at_frame);
        // A void may stand for several frames, of which the target may have some.
        let (ours, theirs) =
            (header(own), header(source).filter(|it| it.kind != Kind::Void || own.is_empty()));
        let verified = |header: Option<Header>, bytes| {
            header.filter(|it| it.verify_payload(bytes).is_ok()).map(|it| it.frame_bytes())
        };
        let bad = || Some(Choice::Neither(ours.or(theirs)?.frame_bytes().min(own.len().max(source.len()))));
        verified(ours, own)
            .map(Choice::Own)
            .or_else(|| verified(theirs, source).map(Choice::Source))
            .or_else(bad)
    }

    /// Passes over the bytes before the next header that has the primary's tag, or over as many as can be searched.
    fn by_tag(&mut self, own: &[u8], source: &[u8]) -> Choice {
        let searched = own.len().max(source.len()).min(MAX_PAYLOAD_BYTES);
        let find =
            |bytes: &[u8]| Some(1 + self.key.find_frame(bytes.get(1..)?, self.handle, self.position + 1)?);
        let next = [own, source].into_iter().filter_map(find).min().filter(|next| *next <= searched);
        self.is_at_frame = next.is_some();
        Choice::Neither(next.unwrap_or(searched))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{ChunkIndex, FileId, LeaseId, Secret, Sequence, Version, WriterId};

    use super::Choice::*;
    use super::*;

    const HANDLE: Handle =
        Handle { lease: LeaseId { file: FileId(1), version: Version(1) }, index: ChunkIndex(0) };

    fn key() -> FrameKey {
        FrameKey::derive(&Secret::draw(|| 0))
    }

    fn frame_at(position: usize, tag: u64, payload: &[u8]) -> Vec<u8> {
        let header = Header { tag, ..Header::record(WriterId(1), Sequence(0), payload) };
        [&header.placed(HANDLE, position as u32).encode()[..], payload].concat()
    }

    /// Frames of these lengths. Each ends with a frame that its writer has forged, of one byte.
    fn chunk(lengths: &[usize]) -> Vec<u8> {
        lengths.iter().fold(Vec::new(), |mut bytes, length| {
            let forged = frame_at(bytes.len() + length - HEADER_BYTES - 1, 0, b"f");
            let payload = [vec![1; length - HEADER_BYTES - forged.len()], forged].concat();
            let tag = key().tag_with_commit(HANDLE, bytes.len() as u32, bytes.len() as u32 % 7);
            bytes.extend(frame_at(bytes.len(), tag, &payload));
            bytes
        })
    }

    fn choices(own: &[u8], source: &[u8]) -> Vec<Choice> {
        let mut merge = FrameMerge::new(HANDLE, key());
        let choose = || {
            let [own, source] = [own, source].map(|it| it.get(merge.position as usize..).unwrap_or_default());
            merge.choose(&own[..own.len().min(LOOKAHEAD_BYTES)], &source[..source.len().min(LOOKAHEAD_BYTES)])
        };
        std::iter::from_fn(choose).collect()
    }

    /// Each of three frames is sound, or rotten in its header or its payload, in each of two replicas of every length.
    #[test]
    fn every_frame_that_either_replica_has_is_chosen_and_no_forged_one() {
        const FRAME_BYTES: usize = 100;
        let states =
            (0..27).flat_map(|it| (0..=3).map(move |count| [it % 3, it / 3 % 3, it / 9][..count].to_vec()));
        let replica = |states: &[usize]| {
            let mut bytes = chunk(&vec![FRAME_BYTES; states.len()]);
            for (frame, state) in states.iter().enumerate().filter(|(_, state)| **state > 0) {
                bytes[frame * FRAME_BYTES + [9, HEADER_BYTES][state - 1]] ^= 1;
            }
            bytes
        };
        for (own, source) in states.clone().flat_map(|own| states.clone().map(move |it| (own.clone(), it))) {
            let expected = (0..own.len().max(source.len())).filter_map(|frame| {
                match (own.get(frame), source.get(frame)) {
                    (Some(0), _) => Some(Own(FRAME_BYTES)),
                    (_, Some(0)) => Some(Source(FRAME_BYTES)),
                    _ => None,
                }
            });
            let mut chosen = choices(&replica(&own), &replica(&source));
            chosen.retain(|it| !matches!(it, Neither(_)));
            assert_eq!(chosen, Vec::from_iter(expected), "{own:?} and {source:?}");
        }
    }

    /// Frames of any length, in replicas that are cut anywhere, and have flipped bits and runs of zeros.
    #[test]
    fn no_frame_is_lost_from_replicas_that_are_spoiled_at_random() {
        let mut state = 12_100_000_u64;
        let mut below = |limit: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % limit
        };
        for round in 0..3000 {
            let lengths = Vec::from_iter((0..=below(8)).map(|_| 2 * HEADER_BYTES + 1 + below(200)));
            let sound = chunk(&lengths);
            let [own, source] = [(); 2].map(|()| {
                let mut bytes = sound.clone();
                for _ in 0..below(5) {
                    let at = below(bytes.len());
                    match below(2) {
                        0 => bytes[at] ^= 1 << below(8),
                        _ => bytes[at..].iter_mut().take(below(300)).for_each(|it| *it = 0),
                    }
                }
                bytes.truncate(below(2 * sound.len()));
                bytes
            });
            let (mut chosen, mut expected, mut start) = (Vec::new(), Vec::new(), 0);
            for choice in choices(&own, &source) {
                let (Own(length) | Source(length) | Neither(length)) = choice;
                chosen.extend((choice != Neither(length)).then_some((start, choice)));
                start += length;
            }
            assert_eq!(std::mem::take(&mut start), own.len().max(source.len()));
            for length in lengths {
                let has = |bytes: &[u8]| bytes.get(start..start + length) == sound.get(start..start + length);
                let choice = has(&own).then_some(Own(length)).or(has(&source).then_some(Source(length)));
                expected.extend(choice.map(|choice| (start, choice)));
                start += length;
            }
            assert_eq!(chosen, expected, "round {round}");
        }
    }

    /// The forged frame lies just where the first search ends, or the real one near there.
    #[test]
    fn a_search_goes_on_through_the_longest_frames() {
        for first in [MAX_PAYLOAD_BYTES - 1, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES + 1, LOOKAHEAD_BYTES] {
            let mut own = chunk(&[first, 100]);
            own[9] ^= 1;
            assert_eq!(choices(&own, &[]).pop(), Some(Own(100)));
        }
        let mut own = chunk(&[100, MAX_PAYLOAD_BYTES - 100 + HEADER_BYTES + 1, 100]);
        own[..200].fill(0);
        assert_eq!(choices(&own, &[]), [Neither(MAX_PAYLOAD_BYTES), Neither(HEADER_BYTES + 1), Own(100)]);
    }

    #[test]
    fn a_void_at_the_source_replaces_no_frame() {
        let mut own = chunk(&[100, 100]);
        own[9] ^= 1;
        assert_eq!(choices(&own, &protocol::frame::voids(HANDLE, 0..200)), [Neither(100), Own(100)]);
    }
}
