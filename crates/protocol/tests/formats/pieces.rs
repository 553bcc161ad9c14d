//! The erasure code, its layout and a piece's file. The vectors here were taken from `reed-solomon-simd` 3.1, and hold any
//! later version or replacement of it to the same code.

use bytes::Bytes;
use proptest::prelude::*;
use tallyfs_protocol::coding::{
    BadChunk, BadPiece, Cells, CodedChunk, Encoder, Footer, Layout, PIECES, PieceName, PieceNumber, decode,
};
use tallyfs_protocol::frame::{Header, crc};
use tallyfs_protocol::{ChunkDigest, ChunkIndex, FileId, LeaseId, Sequence, Version, WriterId};

use crate::{flips, hex};

fn chunk_of(payload_lengths: &[usize]) -> (CodedChunk, Bytes) {
    let handle = LeaseId { file: FileId(7), version: Version(2) }.handle(ChunkIndex(31));
    let (mut digest, mut bytes) = (ChunkDigest::default(), Vec::new());
    for (sequence, length) in (0..).zip(payload_lengths) {
        let payload = Vec::from_iter((bytes.len()..).take(*length).map(|at| (at * at / 7) as u8));
        let header = Header::record(WriterId(1), Sequence(sequence), &payload).placed(handle, digest.length);
        digest.add(&header);
        bytes.extend([&header.encode()[..], &payload].concat());
    }
    (CodedChunk { handle, version: Version(3), digest }, bytes.into())
}

fn encode(chunk: CodedChunk, bytes: &Bytes) -> Result<([Bytes; PIECES], Footer), BadChunk> {
    let (mut encoder, mut pieces) = (Encoder::new(chunk), <[Vec<u8>; PIECES]>::default());
    for stripe in chunk.layout().stripes() {
        let data = stripe.cut(bytes.slice(stripe.in_chunk.start as usize..stripe.in_chunk.end as usize));
        pieces.iter_mut().zip(encoder.encode(&stripe, data)?).for_each(|(piece, cell)| piece.extend(cell));
    }
    Ok((
        pieces.map(Bytes::from),
        Footer { chunk, number: PieceNumber::Parity7, checksums: encoder.finish()? },
    ))
}

#[test]
fn the_code_and_the_file_are_as_they_were_first_stored() {
    let (chunk, bytes) = chunk_of(&[700, 1, 1499]);
    let (pieces, footer) = encode(chunk, &bytes).unwrap();
    let name = chunk.piece(footer.number);
    let found = [
        Vec::from_iter(pieces[6..].iter().flat_map(|piece| piece.slice(..8))),
        Vec::from_iter(pieces.iter().flat_map(|piece| crc(piece).to_be_bytes())),
        crc(&name.add_checksums(0, &pieces[7])).to_be_bytes().to_vec(),
        footer.encode().to_vec(),
    ];
    let expected = [
        "3aa97a452411d617 9f439007e77fd096 9dad9e643fa78f11",
        "3f91bcf2 94e620a7 ed50d3f5 03565bbe daa7a700 ce14e805 4d8f5cd3 1d90acf8 0ba995fd",
        "fc177b0e",
        "525331362d362b33 0700000000000000 02000000 1f000000 03000000 28090000 07000000
         ec1286cc 03000000 00000000 0000000000000000
         aa0aaac8 809f1ed9 d3e9b401 24b31714 c6270067 264d655a ff495d65 ec64baa3 f615e977 ed145cb7",
    ];
    assert_eq!(found, expected.map(hex));
    assert_eq!(name.to_string(), "7-2-31.v3.2344.piece7");
    assert_eq!(PieceName::parse("7-2-31.v3.2344.piece7"), Some(name));
    assert_eq!(["7-2-31.v3.2344.piece9", "7-2-31.v3.02344.piece7"].map(PieceName::parse), [None; 2]);
}

#[test]
fn any_six_pieces_give_the_chunk_whole_or_a_block_at_a_time_and_no_five_do() {
    let (chunk, bytes) = chunk_of(&[9000, 1, 4321]);
    let (layout, (pieces, _)) = (chunk.layout(), encode(chunk, &bytes).unwrap());
    for present in 0..1u32 << PIECES {
        let cells: Cells = std::array::from_fn(|nth| (present >> nth & 1 == 1).then(|| pieces[nth].clone()));
        let joined = decode(&cells).map(|data| layout.join(&data));
        assert_eq!(joined.as_deref(), (present.count_ones() >= 6).then_some(&bytes[..]), "{present:09b}");
        let block = layout.blocks_around(&(present * 4..present * 4 + 1));
        let of_block = |piece: &Bytes| piece.slice(block.start as usize..block.end as usize);
        if let Some(data) = decode(&cells.map(|cell| cell.as_ref().map(of_block))) {
            assert!(data.into_iter().eq(pieces[..6].iter().map(of_block)), "{present:09b}");
        }
    }
}

#[test]
fn bytes_that_are_not_the_chunks_get_no_footer() {
    let (chunk, bytes) = chunk_of(&[200, 300]);
    assert!(flips(&bytes).all(|(_, flipped)| encode(chunk, &flipped.into()).is_err()));
    assert_eq!(encode(chunk, &chunk_of(&[300, 200]).1), Err(BadChunk));
}

#[test]
fn a_block_or_a_footer_that_is_damaged_short_or_out_of_place_is_refused() {
    let (chunk, bytes) = chunk_of(&[700]);
    let (pieces, footer) = encode(chunk, &bytes).unwrap();
    let (name, other) = (chunk.piece(footer.number), chunk.piece(PieceNumber::Parity8));
    let stored = name.add_checksums(0, &pieces[7]);
    assert_eq!((name.stored_range(&(64..128)), stored.len()), (68..136, 136));
    assert_eq!(name.check_blocks(64..128, &stored[68..]), Ok(pieces[7].slice(64..)));
    for (at, flipped) in flips(&stored) {
        assert_eq!(name.check_blocks(0..128, &flipped), Err(BadPiece::Block(at as u32 / 68 * 64)));
    }
    assert_eq!(name.check_blocks(0..128, &stored[..135]), Err(BadPiece::Block(64)));
    assert_eq!(name.check_blocks(0..64, &stored[68..]), Err(BadPiece::Block(0)));
    assert_eq!(other.check_blocks(0..128, &stored), Err(BadPiece::Block(0)));

    let stored = footer.encode();
    assert_eq!(Footer::decode(name, &stored), Ok(footer));
    assert!(flips(&stored).all(|(_, flipped)| Footer::decode(name, &flipped).is_err()));
    assert!(Footer::decode(other, &stored).is_err() && Footer::decode(name, &stored[1..]).is_err());
}

proptest! {
    #[test]
    fn every_byte_has_one_place_and_nine_files_take_little_over_half_as_much_again(
        length in prop_oneof![1..3000u32, 1..=1u32 << 30, Just(6 << 20), Just(64 << 20), Just(u32::MAX)],
    ) {
        let (layout, mut ends, mut total) = (Layout::of(length), [0; PIECES], 0);
        for slice in layout.slices(0..u32::MAX) {
            prop_assert_eq!(slice.in_piece.start, ends[slice.number.index()]);
            prop_assert!(!slice.number.is_parity() && slice.in_piece.end <= layout.piece_bytes());
            ends[slice.number.index()] = slice.in_piece.end;
            total += slice.in_piece.len() as u32;
        }
        prop_assert_eq!(total, length);
        prop_assert_eq!(layout.stripes().last().unwrap().in_piece.end, layout.piece_bytes());
        let name = PieceName { chunk_length: length, ..chunk_of(&[]).0.piece(PieceNumber::FIRST) };
        prop_assert!(length < 6 << 20 || 9 * name.footer_range().end < u64::from(length) * 1501 / 1000);
    }
}
