//! The records of a frame that was found outside any file, as in a disk's quarantine.

use bytes::Bytes;
use protocol::Offset;
use protocol::frame::{Header, Kind};

use super::frame::Frame;
use super::unpack::{Delivery, Unpacker};
use crate::{Error, Record, RecordKind};

impl Record {
    /// A pad or a void has none.
    #[doc(hidden)]
    pub fn all_in_frame(offset: Offset, header: Header, payload: Bytes) -> Result<Vec<Self>, Error> {
        if matches!(header.kind, Kind::Pad | Kind::Void) {
            return Ok(Vec::new());
        }
        let frame = Frame::new(offset, header, payload);
        let mut unpacker = Unpacker::new(vec![Delivery { frame, kind: RecordKind::Record }], None);
        unpacker.peek()?;
        Ok(std::iter::from_fn(|| unpacker.next()).collect())
    }
}
