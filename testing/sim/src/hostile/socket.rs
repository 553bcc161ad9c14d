//! A raw connection for the hostile client, which may leave requests unfinished and replies unread.

use bytes::BytesMut;
use client::Error;
use protocol::level::Level;
use protocol::wire::{Envelope, Hello};
use protocol::{Addr, Authorization, Request, Role};
use runtime::Task;
use runtime::net::{self, ReadHalf, Stream, WriteHalf};
use tokio::io::AsyncWriteExt;

use crate::security;

pub(super) struct Socket {
    /// The read half, which is held unread until replies are discarded.
    reader: Option<ReadHalf>,
    discarding: Option<Task>,
    writer: WriteHalf,
    authorization: Option<Authorization>,
    calls: u64,
    level: Level,
}

impl Socket {
    /// Connects and says hello. There is an `authorization` exactly when the cluster is secured.
    pub async fn open(
        addr: &Addr,
        callee: Role,
        authorization: Option<Authorization>,
        level: Level,
    ) -> Result<Self, Error> {
        let mut stream = net::connect(addr).await.map_err(broken)?;
        if authorization.is_some() {
            stream =
                security::credentials(None, None).transport.connect(stream, callee).await.map_err(broken)?;
        }
        let Stream { reader, mut writer } = stream;
        writer.write_all(&Hello { cluster: None }.encode()).await.map_err(broken)?;
        Ok(Self { reader: Some(reader), discarding: None, writer, authorization, calls: 0, level })
    }

    /// Reads every reply and throws it away, so that the node is never pushed back on.
    pub fn discarding_replies(mut self) -> Self {
        let mut reader = self.reader.take().expect("replies are not being discarded yet");
        let discard = async move { drop(tokio::io::copy(&mut reader, &mut tokio::io::sink()).await) };
        self.discarding = Some(Task::spawn(discard));
        self
    }

    pub async fn send<R: Request>(&mut self, request: &R, payload: &[u8]) -> Result<(), Error> {
        self.send_part(request, payload.len(), payload).await
    }

    /// Announces `payload_bytes`, and sends only `part`.
    pub async fn send_part<R: Request>(
        &mut self,
        request: &R,
        payload_bytes: usize,
        part: &[u8],
    ) -> Result<(), Error> {
        let mut bytes = BytesMut::new();
        self.calls += 1;
        match &self.authorization {
            Some(authorization) => Envelope::write_at(
                self.level,
                &mut bytes,
                self.calls,
                R::METHOD,
                &(request, authorization),
                payload_bytes,
            ),
            None => Envelope::write_at(self.level, &mut bytes, self.calls, R::METHOD, request, payload_bytes),
        }
        .map_err(protocol::Refusal::from)?;
        bytes.extend_from_slice(part);
        self.writer.write_all(&bytes).await.map_err(broken)
    }
}

pub(super) fn broken(error: std::io::Error) -> Error {
    Error::Unavailable(error.to_string())
}
