//! The keys of an established connection, and TLS 1.3's protection of one record (RFC 8446, sections 5.2 and 5.3).
//!
//! rustls derives every key, and aws-lc does the encrypting. Records are framed here, through rustls's interface for kernel TLS,
//! because its own record layer allocates for each record and copies each byte five times on its way.

use std::io;
use std::sync::atomic::AtomicBool;

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, ContentType, Error};

pub const HEADER_BYTES: usize = 5;
pub const CONTENT_BYTES_MAX: usize = 1 << 14;
/// The longest that a record may be, with its header.
pub const RECORD_BYTES_MAX: usize = HEADER_BYTES + CONTENT_BYTES_MAX + 256;
/// A `KeyUpdate` message, without its last byte, which says whether the other end must update its key too.
pub const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];

/// A direction's first sequence number, and its secrets.
pub type Secrets = (u64, ConnectionTrafficSecrets);

/// The key of one direction.
pub struct RecordKey {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// How many records it has protected.
    pub sequence: u64,
}

impl RecordKey {
    pub fn new((sequence, secrets): Secrets) -> Self {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => unreachable!("no other suite is offered"),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("the key is for that algorithm");
        let iv = iv.as_ref().try_into().expect("an IV is as long as a nonce");
        Self { key: LessSafeKey::new(key), iv, sequence }
    }

    /// Each call uses up a sequence number, so no nonce is given twice.
    fn next_nonce(&mut self) -> Nonce {
        let nonce = rustls::crypto::cipher::Nonce::new(&self.iv.into(), self.sequence);
        self.sequence = self.sequence.strict_add(1);
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Appends a record to `out`.
    pub fn seal(&mut self, kind: ContentType, content: &[u8], out: &mut Vec<u8>) {
        assert!(content.len() <= CONTENT_BYTES_MAX, "the content fits in a record");
        let [high, low] = ((content.len() + 1 + self.key.algorithm().tag_len()) as u16).to_be_bytes();
        let header = [ContentType::ApplicationData.into(), 3, 3, high, low];
        out.extend_from_slice(&header);
        let nonce = self.next_nonce();
        self.key
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[kind.into()], out)
            .expect("a record can be encrypted");
    }

    /// Authenticates a whole record, and decrypts it in place.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(ContentType, &'a [u8]), Error> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.next_nonce();
        let padded = self.key.open_in_place(nonce, Aad::from(header), body).or(Err(Error::DecryptError))?;
        if padded.len() > CONTENT_BYTES_MAX + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let end = padded.iter().rposition(|byte| *byte != 0);
        let end = end.ok_or(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[end].into(), &padded[..end]))
    }
}

/// The length of the record that `bytes` begin with, if they hold its header.
pub fn record_bytes(bytes: &[u8]) -> Option<usize> {
    let [.., high, low] = *bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Derives the next key of either direction.
pub trait KeySchedule: Send {
    fn next_for_sending(&mut self) -> Result<Secrets, Error>;
    fn next_for_receiving(&mut self) -> Result<Secrets, Error>;
}

impl<Side: Send> KeySchedule for KernelConnection<Side> {
    fn next_for_sending(&mut self) -> Result<Secrets, Error> {
        self.update_tx_secret()
    }

    fn next_for_receiving(&mut self) -> Result<Secrets, Error> {
        self.update_rx_secret()
    }
}

/// What a connection's two halves share.
pub struct KeyUpdates {
    pub schedule: Mutex<Box<dyn KeySchedule>>,
    /// The other end has asked for a new sending key.
    pub is_requested: AtomicBool,
}

pub fn broken(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
