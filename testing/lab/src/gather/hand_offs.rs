//! How a follower that is behind has the others read some of its chunks.
//!
//! It makes an empty file for each chunk that it offers. Whoever removes that file reads the chunk, and so does anybody who is in doubt.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use client::{Client, Error};
use protocol::{ChunkIndex, FileId};

/// A chunk that is waiting for its follower.
pub struct Ticket {
    path: String,
    is_offered: AtomicBool,
    is_taken_up: AtomicBool,
}

fn directory(root: &str) -> String {
    format!("{root}/offered")
}

impl Ticket {
    pub fn new(root: &str, file: FileId, index: ChunkIndex) -> Self {
        let path = format!("{}/{}.{}", directory(root), file.0, index.0);
        Self { path, is_offered: false.into(), is_taken_up: false.into() }
    }

    pub async fn offer(&self, client: &Client) {
        if !self.is_taken_up.load(SeqCst) && !self.is_offered.load(SeqCst) {
            self.is_offered.store(client.open(&self.path, true).await.is_ok(), SeqCst);
        }
    }

    /// Whether its follower is to read it after all.
    pub async fn take_up(&self, client: &Client) -> bool {
        self.is_taken_up.store(true, SeqCst);
        !self.is_offered.load(SeqCst) || self.claim(client).await
    }

    async fn claim(&self, client: &Client) -> bool {
        !matches!(client.remove(&self.path, false).await, Err(Error::NotFound(_)))
    }
}

/// Claims up to `count` of the chunks that are on offer, from among the files that the caller `knows`.
pub async fn claim_offered(
    client: &Client,
    root: &str,
    count: usize,
    knows: impl Fn(FileId) -> bool,
) -> Vec<(FileId, ChunkIndex)> {
    let parse = |name: &str| {
        let (file, index) = name.split_once('.')?;
        Some((FileId(file.parse().ok()?), ChunkIndex(index.parse().ok()?)))
    };
    let offers = client.list(&directory(root)).await.unwrap_or_default();
    let mut offers = Vec::from_iter(offers.iter().filter_map(|it| parse(&it.name)).filter(|it| knows(it.0)));
    offers.sort_by_cached_key(|_| runtime::random());
    let mut claimed = Vec::new();
    for (file, index) in offers.into_iter().take(count) {
        if Ticket::new(root, file, index).claim(client).await {
            claimed.push((file, index));
        }
    }
    claimed
}
