//! A chunk's frames, and the search for duplicates among them.

use std::collections::BTreeSet;

use bytes::Bytes;
use protocol::frame::{self, HEADER_BYTES, Header, Kind};
use protocol::verdict::{FrameSummary, Marking, Order, Outcome, Scope, Search};
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Handle, Offset, Sequence, Version, WriterId};
use serde::Deserialize;

use crate::damage::{self, Edit};
use crate::draw::{Input, KnownValues};

#[derive(Deserialize)]
enum Subject {
    Chunk { handle: Handle, frames: Vec<Frame>, is_padded: bool, edits: Vec<Edit>, restamp: bool },
    HonestWriters { start: u8, together: u8 },
    AnyHeaders { start: u8, together: u8 },
}

/// A record as any writer might send it.
#[derive(Debug, Deserialize)]
pub struct Frame {
    look_back_to: Option<Offset>,
    payload: Bytes,
}

impl Frame {
    pub fn header(&self, writer: WriterId, sequence: Sequence) -> Header {
        let kind = self.look_back_to.map_or(Kind::Record, |look_back_to| Kind::Resent { look_back_to });
        Header { kind, ..Header::record(writer, sequence, self.payload()) }
    }

    pub fn payload(&self) -> &[u8] {
        if self.payload.is_empty() { b"x" } else { &self.payload }
    }
}

pub fn run(input: &[u8]) {
    let mut input = Input::new(input);
    match input.any() {
        Subject::Chunk { handle, frames, is_padded, edits, restamp } => {
            let records =
                (0..).zip(&frames).map(|(nth, it)| (it.header(WriterId(1), Sequence(nth)), it.payload()));
            let written = chunk(handle, records.chain(is_padded.then_some((Header::PAD, &[][..]))));
            let mut bytes = written.clone();
            damage::edit(&mut bytes, &edits);
            if restamp {
                fix_checksums(&mut bytes, handle);
            }
            let good = &bytes[..verified_length(&bytes, handle)];
            assert!(restamp || written.starts_with(good), "damage was taken for a frame");
            assert!(bytes != written || good == written);
        }
        Subject::HonestWriters { start, together } => {
            let (file, mut seen) = (honest_file(input.rest()), BTreeSet::new());
            let start = usize::from(start).min(file.len());
            let is_first = |at: &usize| seen.insert((file[*at].writer, file[*at].sequence)) && *at >= start;
            assert_eq!(deliver(&file, start, together), Vec::from_iter((0..file.len()).filter(is_first)));
        }
        Subject::AnyHeaders { start, together } => {
            let header = |(writer, sequence, look_back_to)| {
                Header::decode(
                    &Frame { look_back_to, payload: Bytes::new() }.header(writer, sequence).encode(),
                )
                .ok()
            };
            let headers = std::iter::from_fn(|| input.next(&KnownValues::default())).filter_map(header);
            deliver(&Vec::from_iter(headers.take(256)), start.into(), together);
        }
    }
}

pub fn chunk<'a>(handle: Handle, frames: impl Iterator<Item = (Header, &'a [u8])>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (header, payload) in frames {
        bytes.extend(header.placed(handle, bytes.len() as u32).encode().iter().chain(payload));
    }
    bytes
}

fn fix_checksums(bytes: &mut [u8], handle: Handle) {
    let mut position = 0;
    while let Ok(header) = Header::decode(&bytes[position..])
        && let Some(frame) = bytes.get_mut(position..position + header.frame_bytes())
    {
        let header = Header { payload_checksum: frame::crc(&frame[HEADER_BYTES..]), ..header };
        frame[..HEADER_BYTES].copy_from_slice(&header.placed(handle, position as u32).encode());
        position += frame.len();
    }
}

/// How many bytes verify. Checks that this much is exactly what its frames encode to, and verifies in no other chunk.
fn verified_length(bytes: &[u8], handle: Handle) -> usize {
    let mut digest = ChunkDigest::default();
    let verdict = frame::verify_all(bytes, handle, &mut digest);
    let mut good = &bytes[..digest.length as usize];
    assert_eq!(verdict.is_ok(), good.len() == bytes.len());
    let frames = std::iter::from_fn(|| {
        let header = Header::decode(good).ok()?;
        Some((header, &good.split_off(..header.frame_bytes())?[HEADER_BYTES..]))
    });
    assert_eq!(chunk(handle, frames), bytes[..digest.length as usize]);
    let elsewhere = handle.lease.handle(protocol::ChunkIndex(!handle.index.0));
    assert!(digest.length == 0 || frame::verify(bytes, elsewhere, 0).is_err());
    digest.length as usize
}

/// A frame in each chunk, from writers that send, lose sends, get answers, and resend at each failover (S8).
fn honest_file(steps: &[u8]) -> Vec<Header> {
    let (mut first_sent_at, mut file): ([Vec<Offset>; 16], Vec<Header>) = Default::default();
    let (mut oldest, mut next) = ([0; 16], [0; 16]);
    for step in steps.iter().take(512) {
        let (writer, end) = (usize::from(step % 16), offset_of(file.len()));
        match step / 16 {
            0 => next = oldest,
            1..4 => oldest[writer] = next[writer].min(oldest[writer] + 2),
            4 => first_sent_at[writer].push(end),
            _ => {
                let look_back_to = first_sent_at[writer].get(next[writer]).copied();
                first_sent_at[writer].extend(look_back_to.is_none().then_some(end));
                let frame = Frame { look_back_to, payload: Bytes::new() };
                file.push(frame.header(WriterId(writer as u64), Sequence(next[writer] as u64)));
                next[writer] += 1;
            }
        }
    }
    file
}

fn offset_of(place: usize) -> Offset {
    ChunkSize::DEFAULT.start_of(ChunkIndex(place as u32))
}

/// The places that a reader delivers from `start` on. Each frame has a lease of its own, and is judged `together` with up to
/// that many later ones, which must change nothing.
fn deliver(file: &[Header], start: usize, together: u8) -> Vec<usize> {
    let summaries = Vec::from_iter((0..file.len()).map(|at| FrameSummary::of(offset_of(at), 0, &file[at])));
    let is_delivered = |&at: &usize| {
        let scope = Scope {
            chunk_size: ChunkSize::DEFAULT,
            marking: &Marking::default(),
            lease: Version(1),
            first: ChunkIndex(at as u32),
            concurrent: &[],
            trimmed_to: Offset(0),
        };
        let frames = summaries[at..].iter().take(1 + usize::from(together % 4)).flatten();
        let mut search = Search::new(scope, frames.map(|frame| (*frame, None)));
        summaries[..at].iter().flatten().for_each(|frame| search.observe(frame, None));
        let verdict = search.finish(offset_of(at)..offset_of(file.len()));
        verdict.outcome_at(offset_of(at), Order::Offsets) == Some(Outcome::Live)
    };
    (start..file.len()).filter(is_delivered).collect()
}
