//! Compressing a read's reply, if its request accepts that.

use std::io::{self, Write};
use std::mem;

use axum::http::{HeaderMap, header};
use flate2::write::GzEncoder;
use futures::{Stream, StreamExt, stream};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Zstd,
    Gzip,
}

enum Encoder {
    Zstd(zstd::Encoder<'static, Vec<u8>>),
    Gzip(GzEncoder<Vec<u8>>),
}

impl Encoding {
    /// The faster of the encodings that a request names and doesn't rule out.
    pub fn accepted_by(headers: &HeaderMap) -> Option<Self> {
        let is_accepted = |encoding: &Self| {
            let lists =
                headers.get_all(header::ACCEPT_ENCODING).into_iter().filter_map(|list| list.to_str().ok());
            lists.flat_map(|list| list.split(',')).any(|item| {
                let (name, parameter) = item.split_once(';').unwrap_or((item, "q=1"));
                let weight =
                    parameter.split_once('=').and_then(|(_, weight)| weight.trim().parse::<f32>().ok());
                name.trim().eq_ignore_ascii_case(encoding.name()) && weight > Some(0.0)
            })
        };
        [Self::Zstd, Self::Gzip].into_iter().find(is_accepted)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Zstd => "zstd",
            Self::Gzip => "gzip",
        }
    }

    /// Each piece can be decompressed as soon as it arrives. A reply that fails doesn't get the encoding's own ending either.
    pub fn encode(
        self,
        pieces: impl Stream<Item = io::Result<Vec<u8>>> + Send + 'static,
    ) -> io::Result<impl Stream<Item = io::Result<Vec<u8>>>> {
        let encoder = match self {
            Self::Zstd => Encoder::Zstd(zstd::Encoder::new(Vec::new(), 1)?),
            Self::Gzip => Encoder::Gzip(GzEncoder::new(Vec::new(), flate2::Compression::fast())),
        };
        Ok(stream::try_unfold(Some((encoder, pieces.boxed())), async |state| {
            let Some((mut encoder, mut pieces)) = state else { return Ok(None) };
            Ok(Some(match pieces.next().await {
                Some(piece) => (encoder.encode(&piece?)?, Some((encoder, pieces))),
                None => (encoder.finish()?, None),
            }))
        }))
    }
}

impl Encoder {
    fn encode(&mut self, piece: &[u8]) -> io::Result<Vec<u8>> {
        let write = |writer: &mut dyn Write| writer.write_all(piece).and_then(|()| writer.flush());
        match self {
            Self::Zstd(encoder) => write(encoder).map(|()| mem::take(encoder.get_mut())),
            Self::Gzip(encoder) => write(encoder).map(|()| mem::take(encoder.get_mut())),
        }
    }

    fn finish(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Zstd(encoder) => encoder.finish(),
            Self::Gzip(encoder) => encoder.finish(),
        }
    }
}

#[test]
fn a_reply_is_compressed_only_in_a_way_that_was_named_and_not_ruled_out() {
    for (list, expected) in [
        ("gzip, deflate, br, zstd", Some(Encoding::Zstd)),
        ("zstd;q=0, GZIP; q=0.5", Some(Encoding::Gzip)),
        ("gzip;q=0.0", None),
        ("identity, *", None),
        ("gzip;", None),
    ] {
        let headers = HeaderMap::from_iter([(header::ACCEPT_ENCODING, list.parse().unwrap())]);
        assert_eq!(Encoding::accepted_by(&headers), expected, "{list}");
    }
}
