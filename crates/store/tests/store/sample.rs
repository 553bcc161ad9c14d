//! Chunks to put in a store, and ways to put them there.

use std::time::Duration;

use bytes::Bytes;
use protocol::frame::Header;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Sequence, Version, WriterId};
use tallyfs_store::{Store, StoreError};

pub const LEASED: Version = Version(2);
pub const SEALED: Version = Version(3);

#[derive(Clone)]
pub struct Sample {
    pub handle: Handle,
    pub frames: Vec<Bytes>,
    /// `prefixes[n]` describes the first `n` frames.
    pub prefixes: Vec<ChunkDigest>,
}

impl Sample {
    pub fn new(index: u32, record_bytes: impl IntoIterator<Item = usize>) -> Self {
        let handle = LeaseId { file: FileId(7), version: LEASED }.handle(ChunkIndex(index));
        let mut sample = Self { handle, frames: Vec::new(), prefixes: vec![ChunkDigest::default()] };
        for (sequence, bytes) in record_bytes.into_iter().enumerate() {
            let payload: Vec<_> = (0..bytes).map(|at| (1 + (at + sequence) % 255) as u8).collect();
            let mut digest = sample.whole();
            let header = Header::record(WriterId(1), Sequence(sequence as u64), &payload);
            let header = header.stamp(handle, digest.length);
            digest.add(&header);
            sample.frames.push([&header.encode()[..], &payload].concat().into());
            sample.prefixes.push(digest);
        }
        sample
    }

    /// Five frames of 1,048 bytes.
    pub fn small(index: u32) -> Self {
        Self::new(index, [1000; 5])
    }

    pub fn whole(&self) -> ChunkDigest {
        self.prefixes[self.frames.len()]
    }

    pub fn bytes(&self, frames: usize) -> Vec<u8> {
        self.frames[..frames].concat()
    }

    pub fn append(&self, store: &Store, frame: usize) -> tallyfs_store::Syncing {
        store.append_and_wait(self.handle, self.prefixes[frame].length, vec![self.frames[frame].clone()])
    }

    pub async fn write(&self, store: &Store, frames: usize) {
        store.append_and_wait(self.handle, 0, self.frames[..frames].to_vec()).await.unwrap();
        store.close(self.handle);
    }

    pub async fn copy(&self, store: &Store, version: Version, frames: usize) -> Result<(), StoreError> {
        let mut incoming = store.receive(self.handle, version, self.prefixes[frames]).await?;
        for piece in self.bytes(frames).chunks(777) {
            incoming.write(Bytes::copy_from_slice(piece)).await?;
        }
        incoming.finish().await
    }

    pub async fn read(&self, store: &Store, version: Version) -> Result<Bytes, StoreError> {
        store.read(self.handle, version, 0, u32::MAX).await
    }
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            runtime::sleep(Duration::from_millis(5)).await;
        }
    };
    runtime::timeout(Duration::from_secs(60), waiting)
        .await
        .unwrap_or_else(|_| panic!("never saw that {what}"));
}
