//! Splitting text into records, a line each. The command line and the gateway both use this, so that the same input
//! gives the same records through either.

use bytes::{Buf, Bytes};

/// One line of input, from a [`LineSplitter`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Line {
    /// The line without its `\n`. Every other byte is kept, `\r` included, so that reading gives the input back.
    ///
    /// A line over the limit is cut to one byte more than the limit. That bounds memory, and leaves it too long to
    /// be appended.
    Text(Bytes),
    /// A line with no bytes before its `\n`. It can't be a record, since a record has at least one byte.
    Blank,
}

/// Splits a stream of bytes into lines. It finds the same lines however the input is divided as it arrives.
#[derive(Debug)]
pub struct LineSplitter {
    line_bytes_max: usize,
    /// An overlong line has been given, and its end has yet to come.
    is_discarding: bool,
}

impl LineSplitter {
    /// Makes a splitter for lines of up to `line_bytes_max`, not counting the `\n`. That is usually
    /// [`Appender::max_record_bytes`](crate::Appender::max_record_bytes).
    pub fn new(line_bytes_max: usize) -> Self {
        Self { line_bytes_max, is_discarding: false }
    }

    /// Takes the next line off the front of `input`. `None` asks for more to be added to `input`, or if `is_last`,
    /// says that there are no more lines. The last line needs no `\n`.
    pub fn next(&mut self, input: &mut (impl Buf + AsRef<[u8]>), is_last: bool) -> Option<Line> {
        if self.is_discarding {
            let newline = memchr::memchr(b'\n', input.as_ref());
            input.advance(newline.map_or(input.remaining(), |at| at + 1));
            self.is_discarding = newline.is_none();
        }
        let window = input.remaining().min(self.line_bytes_max + 1);
        if let Some(length) = memchr::memchr(b'\n', &input.as_ref()[..window]) {
            let line = if length == 0 { Line::Blank } else { Line::Text(input.copy_to_bytes(length)) };
            input.advance(1);
            return Some(line);
        }
        let is_overlong = window > self.line_bytes_max;
        self.is_discarding |= is_overlong;
        (is_overlong || (is_last && window > 0)).then(|| Line::Text(input.copy_to_bytes(window)))
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_lines_do_not_depend_on_how_the_input_arrives(text in "[ab\r\n]{0,40}", piece_bytes in 1..45_usize) {
            let (mut splitter, mut input, mut lines) = (LineSplitter::new(4), BytesMut::new(), Vec::new());
            for piece in text.as_bytes().chunks(piece_bytes).chain([&[][..]]) {
                input.extend_from_slice(piece);
                lines.extend(std::iter::from_fn(|| splitter.next(&mut input, piece.is_empty())));
                prop_assert!(input.len() <= 4);
            }
            let expected = text.split_terminator('\n').map(|line| match &line[..line.len().min(5)] {
                "" => Line::Blank,
                kept => Line::Text(kept.to_owned().into()),
            });
            prop_assert_eq!(lines, Vec::from_iter(expected));
        }
    }
}
