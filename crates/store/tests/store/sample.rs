//! Chunks to put in a store, and ways to put them there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::frame::{FrameKey, Header};
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Sequence, Version, WriterId};
use runtime::Task;
use tallyfs_store::{Config, OpenError, Store, StoreError};
use tokio::sync::oneshot;

pub const LEASED: Version = Version(2);
pub const SEALED: Version = Version(3);

type Outcome = Result<(), StoreError>;
type Waiters = BTreeMap<(Handle, u32), VecDeque<oneshot::Sender<Outcome>>>;

/// A store whose appends can be awaited one by one.
pub struct TestStore {
    store: Store,
    waiters: Arc<Mutex<Waiters>>,
    _answering: Task,
}

impl TestStore {
    pub async fn open(dir: &Path, config: Config) -> Result<Self, OpenError> {
        let (store, waiters) = (Store::open(dir, config).await?, Arc::<Mutex<Waiters>>::default());
        let answering = Task::spawn(answer_appends(store.clone(), waiters.clone()));
        Ok(Self { store, waiters, _answering: answering })
    }
}

async fn answer_appends(store: Store, waiters: Arc<Mutex<Waiters>>) {
    loop {
        for appended in store.appended().await {
            let waiter =
                waiters.lock().get_mut(&(appended.handle, appended.end)).and_then(VecDeque::pop_front);
            let _ = waiter.expect("an append has one outcome").send(appended.result);
        }
    }
}

impl Deref for TestStore {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}

#[derive(Clone)]
pub struct Sample {
    pub handle: Handle,
    pub frames: Vec<Bytes>,
    /// `prefixes[n]` describes the first `n` frames.
    pub prefixes: Vec<ChunkDigest>,
}

impl Sample {
    pub fn new(index: u32, record_bytes: impl IntoIterator<Item = usize>) -> Self {
        Self::in_file(7, index, record_bytes)
    }

    pub fn in_file(file: u64, index: u32, record_bytes: impl IntoIterator<Item = usize>) -> Self {
        let handle = LeaseId { file: FileId(file), version: LEASED }.handle(ChunkIndex(index));
        let payload =
            |(sequence, bytes)| (0..bytes).map(|at: usize| (1 + (at + sequence) % 255) as u8).collect();
        Self::of(handle, record_bytes.into_iter().enumerate().map(payload))
    }

    pub fn of(handle: Handle, payloads: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let mut sample = Self { handle, frames: Vec::new(), prefixes: vec![ChunkDigest::default()] };
        for (sequence, payload) in payloads.into_iter().enumerate() {
            let mut digest = sample.whole();
            let header = Header::record(WriterId(1), Sequence(sequence as u64), &payload);
            let header = Header { tag: frame_key().tag(handle, digest.length), ..header }
                .placed(handle, digest.length);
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

    /// Queues frames as one append during the call. It is submitted when its outcome is first awaited.
    pub fn queue(&self, store: &TestStore, frames: Range<usize>) -> impl Future<Output = Outcome> + use<> {
        let (position, digest) = (self.prefixes[frames.start].length, self.prefixes[frames.end]);
        let (waiter, outcome) = oneshot::channel();
        store.waiters.lock().entry((self.handle, digest.length)).or_default().push_back(waiter);
        store.append(self.handle, position, self.frames[frames].to_vec(), digest);
        let store = store.store.clone();
        async move {
            store.submit();
            outcome.await.expect("the store is open")
        }
    }

    pub fn append(&self, store: &TestStore, frame: usize) -> impl Future<Output = Outcome> + use<> {
        let outcome = self.queue(store, frame..frame + 1);
        store.submit();
        outcome
    }

    /// Gives each frame a commit group of its own.
    pub async fn append_each(&self, store: &TestStore) {
        for frame in 0..self.frames.len() {
            self.append(store, frame).await.unwrap();
        }
    }

    pub async fn write(&self, store: &TestStore, frames: usize) {
        self.queue(store, 0..frames).await.unwrap();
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

pub fn frame_key() -> FrameKey {
    FrameKey::derive(&protocol::Secret::draw(|| 0))
}
