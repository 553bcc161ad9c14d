//! The receiving half of an established connection. It keeps no buffer between messages.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use runtime::net::ReadHalf;
use rustls::{AlertDescription, ContentType, Error, InvalidMessage, PeerMisbehaved};
use tokio::io::{AsyncRead, ReadBuf};

use crate::keys::{KEY_UPDATE, KeyUpdates, RECORD_BYTES_MAX, RecordKey, broken, record_bytes};

/// The most that is read from the socket at once.
const READ_BYTES_MAX: usize = 256 << 10;
/// The other end is cut off if it sends more records than this in a row that have no data.
const RECORDS_WITHOUT_DATA_MAX: u8 = 32;

thread_local! {
    /// Records are read into this, and decrypted there. All of a thread's connections share it, so it stays in the cache.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_MAX]);
}

pub struct RecordReader {
    socket: ReadHalf,
    key: RecordKey,
    updates: Arc<KeyUpdates>,
    /// The start of a record whose rest has yet to come.
    partial: Vec<u8>,
    /// Data that the last caller had no room for.
    unread: BytesMut,
    records_without_data: u8,
    /// What follows `unread`, if the stream has been closed or has broken.
    end: Option<Result<(), Error>>,
}

impl RecordReader {
    pub fn new(socket: ReadHalf, key: RecordKey, updates: Arc<KeyUpdates>) -> Self {
        Self {
            socket,
            key,
            updates,
            partial: Vec::new(),
            unread: BytesMut::new(),
            records_without_data: 0,
            end: None,
        }
    }

    /// Reads the socket once, and takes every record that is then whole.
    fn poll_records(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut [u8],
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (kept, limit) = (self.partial.len(), READ_BYTES_MAX.min(out.remaining() + RECORD_BYTES_MAX));
        let mut received = ReadBuf::new(&mut scratch[kept..limit]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut received))?;
        let end = kept + received.filled().len();
        if end == kept {
            let reason = "the connection was closed without TLS's close_notify";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, reason)));
        }
        scratch[..kept].copy_from_slice(&self.partial);
        match self.take_records(&mut scratch[..end], out) {
            Ok(rest) => self.partial = rest.to_vec(),
            Err(error) => self.end = Some(Err(error)),
        }
        Poll::Ready(Ok(()))
    }

    /// Gives the bytes that follow the last whole record.
    fn take_records<'a>(
        &mut self,
        mut bytes: &'a mut [u8],
        out: &mut ReadBuf<'_>,
    ) -> Result<&'a [u8], Error> {
        while let Some(length) = record_bytes(bytes).filter(|_| self.end.is_none()) {
            if ContentType::from(bytes[0]) != ContentType::ApplicationData {
                return Err(InvalidMessage::InvalidContentType.into());
            }
            if length > RECORD_BYTES_MAX {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(record) = bytes.split_off_mut(..length) else { break };
            match self.key.open(record)? {
                (ContentType::ApplicationData, data @ [_, ..]) => {
                    let (taken, left) = data.split_at(data.len().min(out.remaining()));
                    out.put_slice(taken);
                    self.unread.extend_from_slice(left);
                    self.records_without_data = 0;
                }
                (kind, content) => self.take_control(kind, content)?,
            }
        }
        Ok(bytes)
    }

    /// No node sends session tickets, so the only message that may follow the handshake is a `KeyUpdate`.
    fn take_control(&mut self, kind: ContentType, content: &[u8]) -> Result<(), Error> {
        self.records_without_data += 1;
        if self.records_without_data > RECORDS_WITHOUT_DATA_MAX {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (kind, content) {
            (ContentType::ApplicationData, []) => {}
            (ContentType::Handshake, [message @ .., is_requested @ (0 | 1)]) if message == KEY_UPDATE => {
                self.key = RecordKey::new(self.updates.schedule.lock().next_for_receiving()?);
                self.updates.is_requested.fetch_or(*is_requested == 1, Relaxed);
            }
            (ContentType::Alert, [_, description]) => match AlertDescription::from(*description) {
                AlertDescription::CloseNotify => self.end = Some(Ok(())),
                AlertDescription::UserCanceled => {}
                fatal => return Err(Error::AlertReceived(fatal)),
            },
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(())
    }
}

impl AsyncRead for RecordReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = out.remaining();
        if !self.unread.is_empty() {
            let bytes = self.unread.len().min(room);
            out.put_slice(&self.unread[..bytes]);
            self.unread.advance(bytes);
            if self.unread.is_empty() {
                self.unread = BytesMut::new();
            }
        }
        while room > 0 && out.remaining() == room {
            if let Some(end) = &self.end {
                return Poll::Ready(end.clone().map_err(broken));
            }
            ready!(SCRATCH.with_borrow_mut(|scratch| self.poll_records(context, scratch, out)))?;
        }
        Poll::Ready(Ok(()))
    }
}
