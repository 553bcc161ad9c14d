//! Decoding requests in bounded memory, and framing responses.

use std::ops::Range;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::{ApiKey, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};

use crate::api::Hangup;

/// The most fields that a request may have. A fetch has seven for each partition.
const FIELDS_MAX: usize = 1 << 18;
/// About the most memory that a decoded field takes, though it may be one byte on the wire.
const FIELD_BYTES: usize = 64;

/// Takes the header from the front of a request.
pub fn decode_header(frame: &mut Bytes) -> Result<(ApiKey, RequestHeader), Hangup> {
    let mut start = &frame[..];
    let key = Buf::try_get_i16(&mut start).map_err(Hangup::because)?;
    let version = Buf::try_get_i16(&mut start).map_err(Hangup::because)?;
    let key = ApiKey::try_from(key).map_err(|_| Hangup::because(format!("Kafka has no call {key}")))?;
    Ok((key, decode(frame, key.request_header_version(version))?.0))
}

/// Takes a message from the front of `bytes`. Also returns about how much memory it holds besides slices of them.
pub fn decode<M: Decodable>(bytes: &mut Bytes, version: i16) -> Result<(M, usize), Hangup> {
    let mut metered = Metered { bytes, fields_left: FIELDS_MAX };
    let message = M::decode(&mut metered, version).map_err(|error| {
        Hangup::because(format!("a request is malformed, or has over {FIELDS_MAX} fields: {error}"))
    })?;
    Ok((message, (1 + FIELDS_MAX - metered.fields_left) * FIELD_BYTES))
}

pub fn encode<R: Encodable + HeaderVersion>(
    correlation_id: i32,
    response: &R,
    version: i16,
) -> Result<Vec<u8>, Hangup> {
    let failed = |error| {
        tracing::warn!(%error, response = std::any::type_name::<R>(), version, "can't encode a response");
        Hangup::because(error)
    };
    let mut frame = Vec::with_capacity(16 + response.compute_size(version).map_err(failed)?);
    frame.extend([0; 4]);
    let header = ResponseHeader::default().with_correlation_id(correlation_id);
    header.encode(&mut frame, R::header_version(version)).map_err(failed)?;
    response.encode(&mut frame, version).map_err(failed)?;
    let bytes = i32::try_from(frame.len() - 4).map_err(Hangup::because)?;
    frame[..4].copy_from_slice(&bytes.to_be_bytes());
    Ok(frame)
}

/// Bytes that seem to end after a number of fields. The decoder checks each array's length against what remains, so that
/// also bounds what it allocates ahead.
struct Metered<'a> {
    bytes: &'a mut Bytes,
    fields_left: usize,
}

impl Buf for Metered<'_> {
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.fields_left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.fields_left = self.fields_left.saturating_sub(1);
        self.bytes.advance(count);
    }
}

impl ByteBuf for Metered<'_> {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.bytes.split_to(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        ByteBuf::try_get_bytes(self.bytes, size)
    }
}
