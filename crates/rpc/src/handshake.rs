//! The first words on a connection, which keep out other versions and other clusters.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use protocol::ClusterId;
use protocol::wire::Hello;
use runtime::net::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub(crate) const HANDSHAKE_TIME: Duration = Duration::from_secs(5);

/// Who a node or client is. Clones share it, so all of its connections learn of a change.
#[derive(Clone, Debug, Default)]
pub struct Identity {
    cluster: Arc<OnceLock<ClusterId>>,
    adopts: bool,
}

impl Identity {
    /// A client belongs to the first cluster that it meets. A node, by contrast, has to [`join`](Self::join).
    pub fn client() -> Self {
        Self { adopts: true, ..Self::default() }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// From now on, talks only to this cluster. Fails if it already belongs to another.
    pub fn join(&self, cluster: ClusterId) -> io::Result<()> {
        match *self.cluster.get_or_init(|| cluster) {
            ours if ours == cluster => Ok(()),
            ours => Err(io::Error::other(format!("it belongs to another cluster ({cluster}, not {ours})"))),
        }
    }

    pub(crate) async fn greet(&self, stream: &mut Stream) -> io::Result<()> {
        stream.writer.write_all(&Hello { cluster: self.cluster() }.encode()).await?;
        let mut theirs = [0; Hello::BYTES];
        stream.reader.read_exact(&mut theirs).await?;
        match Hello::decode(&theirs).map_err(io::Error::other)?.cluster {
            Some(cluster) if self.adopts || self.cluster().is_some() => self.join(cluster),
            _ => Ok(()),
        }
    }
}
