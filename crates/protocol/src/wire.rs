//! How requests and replies travel over a connection. `docs/reference/wire-format.md` has the layout.

use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::crc;
use crate::level::{self, Level};
use crate::{Access, Authorization, ClusterId, Principal, Refusal};

/// It stays at 8, since each envelope states its own [`Level`].
pub const WIRE_VERSION: u16 = 8;
pub const MAGIC: [u8; 4] = *b"TLFS";
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The limit in a secured cluster, for anyone but a node or an operator. The longest request names two paths.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 16 << 10;
pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;

/// A message that asks for something. It is answered with a `Result<Self::Reply, Refusal>`.
pub trait Request: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Names the request on the wire. Once released, a number keeps its meaning and its layout for good.
    const METHOD: u16;

    /// How long the receiver may delay its reply on purpose, as in a long poll. Callers add it to their timeouts.
    const MAX_WAIT: Duration = Duration::ZERO;

    /// Answering changes nothing.
    const IS_READ_ONLY: bool = false;

    /// Answering can stop at any point, and is of no use to anyone but the caller, so it is cancelled if that hangs up.
    const IS_CANCELLABLE: bool = Self::IS_READ_ONLY;

    /// Who may ask this. There is no default, so that no request is left open by accident.
    fn access(&self) -> Access<'_>;

    /// The most that the reply is expected to take. The receiver sets that aside before it begins to answer.
    fn reply_bytes(&self) -> usize {
        0
    }

    /// What the audit log says of it.
    fn details(&self) -> &dyn std::fmt::Debug {
        &Self::METHOD
    }

    /// The client that the work is charged to, if a node is passing its request on.
    fn relayed_for(&self) -> Option<Principal> {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadWire {
    #[error("the other end doesn't speak the Tallyfs protocol")]
    NotTallyfs,
    #[error(
        "the other end speaks wire version {0}, and this program speaks {WIRE_VERSION}; upgrade the older"
    )]
    Version(u16),
    #[error(
        "the cluster is secured; give a token with TALLYFS_TOKEN or --token-file, or a node its --credentials"
    )]
    Secured,
    #[error("the other end speaks level {0}, which is newer than this program; upgrade this program")]
    Level(Level),
    #[error("a message is longer than the protocol allows")]
    TooLong,
    #[error("a message doesn't match its checksum")]
    Checksum,
    #[error("a message is malformed")]
    Malformed,
}

/// The handshake message, which each end of a connection sends first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// `None` from a client or a new node that has yet to learn it.
    pub cluster: Option<ClusterId>,
}

impl Hello {
    pub const BYTES: usize = 15;

    /// The hello with which a secured node rejects a caller that doesn't use TLS.
    pub fn tls_required() -> [u8; Self::BYTES] {
        let mut bytes = Self { cluster: None }.encode();
        bytes[6] = 2;
        bytes
    }

    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut out = &mut bytes[..];
        out.put_slice(&MAGIC);
        out.put_u16_le(WIRE_VERSION);
        out.put_u8(self.cluster.is_some().into());
        out.put_u64_le(self.cluster.map_or(0, |cluster| cluster.0));
        bytes
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Result<Self, BadWire> {
        let mut bytes = bytes.strip_prefix(&MAGIC).ok_or(BadWire::NotTallyfs)?;
        match (bytes.get_u16_le(), bytes.get_u8(), bytes.get_u64_le()) {
            (WIRE_VERSION, 0, 0) => Ok(Self { cluster: None }),
            (WIRE_VERSION, 1, cluster) => Ok(Self { cluster: Some(ClusterId(cluster)) }),
            (WIRE_VERSION, 2, 0) => Err(BadWire::Secured),
            (WIRE_VERSION, ..) => Err(BadWire::Malformed),
            (version, ..) => Err(BadWire::Version(version)),
        }
    }
}

/// Goes before each message. After the message comes its payload, which is frames with checksums of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub message_bytes: usize,
    pub payload_bytes: usize,
    /// Chosen by the caller, and repeated in the reply.
    pub call: u64,
    pub method: u16,
    /// What the message is encoded at. A reply has its request's level.
    pub level: Level,
}

impl Envelope {
    pub const BYTES: usize = 22;
    /// The `call` of a message that answers nothing. A server sends one to find out whether a caller is still there.
    pub const NO_CALL: u64 = u64::MAX;

    /// Like [`write_at`](Self::write_at), at the newest level.
    pub fn write(out: &mut BytesMut, call: u64, method: u16, message: &impl Serialize, payload_bytes: usize) {
        Self::write_at(Level::NEWEST, out, call, method, message, payload_bytes)
            .expect("the newest level can encode every message");
    }

    /// Appends an envelope and `message` to `out`, or nothing if the message needs a higher level.
    pub fn write_at(
        level: Level,
        out: &mut BytesMut,
        call: u64,
        method: u16,
        message: &impl Serialize,
        payload_bytes: usize,
    ) -> Result<(), NeedsNewerLevel> {
        assert!(payload_bytes < 1 << 24, "a payload's length fits in three bytes");
        let start = out.len();
        out.put_bytes(0, Self::BYTES);
        if level::at(level, || postcard::to_io(message, out.writer()).is_err()) {
            out.truncate(start);
            return Err(NeedsNewerLevel);
        }
        let written = &mut out[start..];
        let message_bytes = written.len() - Self::BYTES;
        let mut fields = &mut written[4..];
        fields.put_u32_le(message_bytes as u32);
        fields.put_uint_le(payload_bytes as u64, 3);
        fields.put_u8(level.0);
        fields.put_u64_le(call);
        fields.put_u16_le(method);
        let checksum = crc(&written[4..]);
        written[..4].copy_from_slice(&checksum.to_le_bytes());
        Ok(())
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Result<Self, BadWire> {
        let mut fields = &bytes[4..];
        let (message_bytes, payload_bytes) = (fields.get_u32_le() as usize, fields.get_uint_le(3) as usize);
        let level = Level(fields.get_u8());
        if message_bytes > MAX_MESSAGE_BYTES || payload_bytes > MAX_PAYLOAD_BYTES {
            return Err(BadWire::TooLong);
        }
        if level > Level::NEWEST {
            return Err(BadWire::Level(level));
        }
        Ok(Self {
            message_bytes,
            payload_bytes,
            call: fields.get_u64_le(),
            method: fields.get_u16_le(),
            level,
        })
    }

    /// Checks an envelope together with the message after it.
    pub fn verify(bytes: &[u8]) -> Result<(), BadWire> {
        match bytes.split_first_chunk() {
            Some((checksum, covered)) if u32::from_le_bytes(*checksum) == crc(covered) => Ok(()),
            _ => Err(BadWire::Checksum),
        }
    }
}

/// A value has a field or a variant that its level lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NeedsNewerLevel;

impl From<NeedsNewerLevel> for Refusal {
    fn from(NeedsNewerLevel: NeedsNewerLevel) -> Self {
        level::not_finalized("this request")
    }
}

pub fn encode_at(level: Level, value: &impl Serialize) -> Result<Vec<u8>, NeedsNewerLevel> {
    level::at(level, || postcard::to_stdvec(value)).map_err(|_| NeedsNewerLevel)
}

pub fn decode_at<T: DeserializeOwned>(level: Level, bytes: &[u8]) -> Result<T, BadWire> {
    if level > Level::NEWEST {
        return Err(BadWire::Level(level));
    }
    level::at(level, || decode_message(bytes))
}

/// Trailing bytes are an error.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, BadWire> {
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        _ => Err(BadWire::Malformed),
    }
}

/// A request, and the authorization that may follow it in the same message.
pub fn decode_request<R: Request>(bytes: &[u8]) -> Result<(R, Option<Authorization>), BadWire> {
    match postcard::take_from_bytes(bytes).map_err(|_| BadWire::Malformed)? {
        (request, []) => Ok((request, None)),
        (request, rest) => Ok((request, Some(decode_message(rest)?))),
    }
}
