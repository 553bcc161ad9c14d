//! Carrying rustls's handshake over a stream, and then taking the keys from it.

use std::io::{self, Cursor};
use std::ops::Deref;
use std::sync::Arc;

use runtime::net::{ReadHalf, Stream};
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{Error, ExtractedSecrets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::keys::{KeyUpdates, RecordKey, broken, record_bytes};
use crate::reader::RecordReader;
use crate::writer::RecordWriter;

const READ_BYTES: usize = 4 << 10;
/// The most that is held of messages that have yet to be whole.
const HELD_BYTES_MAX: usize = 64 << 10;

/// What rustls's two ends have in common, though it gives them no trait.
pub trait End: Deref<Target = UnbufferedConnectionCommon<Self::Side>> {
    type Side: Send + 'static;

    fn process<'a>(&'a mut self, records: &'a mut [u8]) -> UnbufferedStatus<'a, 'a, Self::Side>;
    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error>;
}

macro_rules! end {
    ($connection:ty, $side:ty) => {
        impl End for $connection {
            type Side = $side;

            fn process<'a>(&'a mut self, records: &'a mut [u8]) -> UnbufferedStatus<'a, 'a, $side> {
                self.process_tls_records(records)
            }

            fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<$side>), Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

end!(UnbufferedClientConnection, ClientConnectionData);
end!(UnbufferedServerConnection, ServerConnectionData);

/// The bytes that have come during a handshake.
#[derive(Default)]
struct Received {
    bytes: Vec<u8>,
    /// rustls is shown one more record at a time, so that it takes none from after the handshake.
    shown: usize,
    /// The end of the last record that it has been shown whole.
    whole: usize,
}

impl Received {
    /// Shows the next record, or as much of it as has come, since a header alone may prove that this isn't TLS.
    async fn show_more(&mut self, socket: &mut ReadHalf) -> io::Result<()> {
        if self.shown == self.bytes.len() {
            if self.shown >= HELD_BYTES_MAX {
                return Err(broken(rustls::InvalidMessage::HandshakePayloadTooLarge.into()));
            }
            self.bytes.reserve(READ_BYTES);
            if socket.take(READ_BYTES as u64).read_buf(&mut self.bytes).await? == 0 {
                let reason = "the connection was closed during TLS's handshake";
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, reason));
            }
        }
        let end = record_bytes(&self.bytes[self.whole..]).map(|bytes| self.whole + bytes);
        let end = end.filter(|end| *end <= self.bytes.len());
        self.whole = end.unwrap_or(self.whole);
        self.shown = end.unwrap_or(self.bytes.len());
        Ok(())
    }

    fn discard(&mut self, bytes: usize) {
        self.bytes.drain(..bytes);
        self.shown -= bytes;
        self.whole -= bytes;
    }
}

/// Runs the handshake to its end. The stream that this gives goes on from there.
pub async fn shake_hands(
    end: &mut impl End,
    Stream { mut reader, mut writer }: Stream,
) -> io::Result<Stream> {
    let mut received = Received::default();
    loop {
        let mut answer = Vec::new();
        crate::exit::prepare_thread()?;
        let processed = process(end, &mut received, &mut answer);
        // After an error, the answer is an alert that says why.
        let sent = async { writer.write_all(&answer).await.and(writer.flush().await) }.await;
        processed.map_err(broken).and(sent)?;
        if !end.is_handshaking() {
            break;
        }
        received.show_more(&mut reader).await?;
    }
    if !received.bytes.is_empty() {
        reader = Box::new(Cursor::new(received.bytes.into_boxed_slice()).chain(reader));
    }
    Ok(Stream { reader, writer })
}

/// Has rustls take all that it is shown, and collects what it has to send.
fn process(end: &mut impl End, received: &mut Received, answer: &mut Vec<u8>) -> Result<(), Error> {
    let mut outcome = Ok(());
    while outcome.is_ok() || end.wants_write() {
        let UnbufferedStatus { discard, state } = end.process(&mut received.bytes[..received.shown]);
        let is_blocked = match state {
            Ok(ConnectionState::EncodeTlsData(record)) => {
                encode(record, answer);
                false
            }
            Ok(ConnectionState::TransmitTlsData(transmit)) => {
                transmit.done();
                false
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => true,
            Ok(_) => return Err(Error::HandshakeNotComplete),
            Err(error) => {
                outcome = Err(error);
                continue;
            }
        };
        received.discard(discard);
        if is_blocked {
            break;
        }
    }
    outcome
}

fn encode<Side>(mut record: EncodeTlsData<'_, Side>, out: &mut Vec<u8>) {
    let start = out.len();
    while let Err(error) = record.encode(&mut out[start..]) {
        let EncodeError::InsufficientSize(size) = error else { unreachable!("it is encoded once") };
        out.resize(start + size.required_size, 0);
    }
}

/// Wraps the stream that [`shake_hands`] gave. Each sending key protects at most `records_per_key_max` records, or fewer if its
/// cipher allows fewer.
pub fn protect(end: impl End, stream: Stream, records_per_key_max: u64) -> io::Result<Stream> {
    let (ExtractedSecrets { tx, rx }, schedule) = end.into_keys().map_err(broken)?;
    let suite = schedule.negotiated_cipher_suite().tls13().expect("no other version is offered");
    let limit = suite.common.confidentiality_limit.min(records_per_key_max);
    let schedule = parking_lot::Mutex::new(Box::new(schedule) as _);
    let updates = Arc::new(KeyUpdates { schedule, is_requested: false.into() });
    Ok(Stream {
        reader: Box::new(RecordReader::new(stream.reader, RecordKey::new(rx), updates.clone())),
        writer: Box::new(RecordWriter::new(stream.writer, RecordKey::new(tx), limit, updates)),
    })
}
