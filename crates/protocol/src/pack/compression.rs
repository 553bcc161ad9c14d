//! Kafka's four codecs. Writers compress with zstd alone, and readers decompress them all, never beyond a limit.

use std::cell::RefCell;
use std::io::Read;

use bytes::Buf;
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode;
use zstd::zstd_safe::{self, CCtx, DCtx};

use super::BadPack;
use crate::frame::Codec;

const ZSTD_LEVEL: i32 = 1;
/// zstd returns its error codes negated.
const ZSTD_NO_ROOM: usize = (ZSTD_ErrorCode::ZSTD_error_dstSize_tooSmall as usize).wrapping_neg();

/// Fewer bytes than this don't repay zstd's own header and tables.
const COMPRESSED_BYTES_MIN: usize = 256;

const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 32;
/// 512 random bytes have 221 different values, give or take 5. Text has under 100.
const DISTINCT_BYTES_MAX: usize = 205;

/// Java's producers write snappy as this header, two versions of four bytes, and then blocks that each follow their length.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";

// A context takes longer to set up than a pack takes to compress.
thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Whether the bytes are worth giving to zstd. This looks at 512 of them, so random or already compressed bytes cost
/// next to nothing.
pub fn may_compress(bytes: &[u8]) -> bool {
    if bytes.len() < SAMPLES * SAMPLE_BYTES {
        return bytes.len() >= COMPRESSED_BYTES_MIN;
    }
    let mut is_seen = [false; 256];
    for part in bytes.chunks_exact(bytes.len() / SAMPLES).take(SAMPLES) {
        for byte in &part[part.len() - SAMPLE_BYTES..] {
            is_seen[usize::from(*byte)] = true;
        }
    }
    // A sum that can't overflow is compiled to a few vector instructions.
    let distinct = is_seen.iter().fold(0_u16, |sum, is_seen| sum.wrapping_add(u16::from(*is_seen)));
    usize::from(distinct) <= DISTINCT_BYTES_MAX
}

/// Hands the compressed bytes to `keep`, if they are at least a tenth fewer.
pub(super) fn compress<T>(bytes: &[u8], keep: impl FnOnce(&[u8]) -> T) -> Option<T> {
    if !may_compress(bytes) {
        return None;
    }
    let mut compressed = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    let length = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&mut compressed, bytes, ZSTD_LEVEL)).ok()?;
    (length <= bytes.len() - bytes.len() / 10).then(|| keep(&compressed))
}

/// The bytes at two of zstd's levels, of which the second is slow, and beats any setting that a Kafka producer is likely to have.
pub(super) fn compress_ever_harder(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    [ZSTD_LEVEL, 19].into_iter().filter_map(|level| zstd::bulk::compress(bytes, level).ok())
}

pub(super) fn decompress(codec: Codec, bytes: &[u8], limit: usize) -> Result<Vec<u8>, BadPack> {
    let mut out = match codec {
        Codec::None => read(bytes, limit),
        Codec::Gzip => read(flate2::bufread::MultiGzDecoder::new(bytes), limit),
        Codec::Snappy => snappy(bytes, limit),
        Codec::Lz4 => read(lz4_flex::frame::FrameDecoder::new(bytes), limit),
        Codec::Zstd => zstd(bytes, limit),
    }?;
    out.shrink_to_fit();
    (out.len() <= limit).then_some(out).ok_or(BadPack::TooLarge)
}

fn read(decoder: impl Read, limit: usize) -> Result<Vec<u8>, BadPack> {
    let mut out = Vec::new();
    decoder.take(limit as u64 + 1).read_to_end(&mut out).or(Err(BadPack::Compression))?;
    Ok(out)
}

/// This decompresses in one step, which needs no window, however large a one the bytes ask for.
fn zstd(bytes: &[u8], limit: usize) -> Result<Vec<u8>, BadPack> {
    let within = |capacity: usize| {
        let mut out = Vec::with_capacity(capacity);
        match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&mut out, bytes)) {
            Ok(_) => Ok(out),
            Err(ZSTD_NO_ROOM) => Err(BadPack::TooLarge),
            Err(_) => Err(BadPack::Compression),
        }
    };
    // The size is optional, and covers only the first of what may be several zstd frames.
    let stated = zstd_safe::get_frame_content_size(bytes).or(Err(BadPack::Compression))?;
    let exact = stated.filter(|size| *size < limit as u64).and_then(|size| within(size as usize).ok());
    exact.map_or_else(|| within(limit), Ok)
}

fn snappy(bytes: &[u8], limit: usize) -> Result<Vec<u8>, BadPack> {
    let mut out = Vec::new();
    let mut add = |block: &[u8]| {
        let start = out.len();
        let length = snap::raw::decompress_len(block).or(Err(BadPack::Compression))?;
        if length > limit - start {
            return Err(BadPack::TooLarge);
        }
        out.resize(start + length, 0);
        snap::raw::Decoder::new().decompress(block, &mut out[start..]).or(Err(BadPack::Compression))
    };
    match bytes.strip_prefix(XERIAL_MAGIC) {
        None => _ = add(bytes)?,
        Some(versions_and_blocks) => {
            let mut blocks = versions_and_blocks.get(8..).ok_or(BadPack::Compression)?;
            while !blocks.is_empty() {
                let length = blocks.try_get_u32().or(Err(BadPack::Compression))?;
                add(blocks.split_off(..length as usize).ok_or(BadPack::Compression)?)?;
            }
        }
    }
    Ok(out)
}
