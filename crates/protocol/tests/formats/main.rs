//! The formats of `docs/reference/chunk-format.md` and `docs/reference/wire-format.md`, edge by edge.
//!
//! The golden bytes were worked out from those pages by a separate program. If one of them has to change, so
//! does a format's version.

mod frames;
mod levels;
mod packs;
mod paths;
mod pieces;
mod verdicts;
mod wire;

fn hex(text: &str) -> Vec<u8> {
    let digits: Vec<_> = text.chars().filter_map(|digit| digit.to_digit(16)).collect();
    digits.chunks(2).map(|pair| (pair[0] << 4 | pair[1]) as u8).collect()
}

/// `bytes` with each bit flipped in turn.
fn flips(bytes: &[u8]) -> impl Iterator<Item = (usize, Vec<u8>)> {
    (0..bytes.len() * 8).map(|bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        (bit / 8, flipped)
    })
}
