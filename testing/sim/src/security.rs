//! Roles, tokens and file tokens, without the cryptography of TLS, whose randomness no seed controls.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use protocol::{Role, TokenKey};
use rpc::{Credentials, TransportSecurity};
use runtime::net::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The billion seeds from this one on run secured clusters, as one in 16 of the others does.
pub const FIRST_SECURED_SEED: u64 = 1_000_000_000;

pub(crate) const PREAMBLE_BYTES: usize = 4;
pub(crate) const PREAMBLE_FIRST_BYTE: u8 = 22;

/// Takes the place of TLS: each end of a connection states its role, and is believed.
struct PlaintextSecurity(Option<Role>);

pub fn credentials(role: Option<Role>, token: Option<TokenKey>) -> Credentials {
    Credentials { transport: Arc::new(PlaintextSecurity(role)), token }
}

impl PlaintextSecurity {
    async fn exchange(&self, mut stream: Stream) -> io::Result<(Stream, Option<Role>)> {
        let ours = Role::ALL.iter().position(|role| Some(*role) == self.0).unwrap_or(Role::ALL.len());
        stream.writer.write_all(&[PREAMBLE_FIRST_BYTE, ours as u8, 0, 0]).await?;
        let mut theirs = [0; PREAMBLE_BYTES];
        stream.reader.read_exact(&mut theirs).await?;
        Ok((stream, Role::ALL.get(usize::from(theirs[1])).copied()))
    }
}

impl TransportSecurity for PlaintextSecurity {
    fn connect(&self, stream: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async move {
            let (stream, role) = self.exchange(stream).await?;
            assert_eq!(role, Some(callee), "a caller knows what kind of node it calls");
            Ok(stream)
        })
    }

    fn accept(&self, stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        Box::pin(self.exchange(stream))
    }
}
