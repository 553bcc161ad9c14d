//! Waking the tasks that wait for a change to one file's leases or chunks.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::FileId;
use tokio::sync::SetOnce;

#[derive(Default)]
pub struct FileWatchers {
    /// Not a hash map, since a caller can ask about any id, and could make them collide.
    by_file: Mutex<BTreeMap<FileId, Arc<SetOnce<()>>>>,
}

impl FileWatchers {
    /// Resolves at the first change after this *call*. So call it, then check the state, then await it.
    pub fn changed(&self, file: FileId) -> impl Future<Output = ()> + Send + use<> {
        let signal = self.by_file.lock().entry(file).or_default().clone();
        async move { *signal.wait().await }
    }

    pub fn notify(&self, file: FileId) {
        let signal = self.by_file.lock().remove(&file);
        signal.inspect(|signal| _ = signal.set(()));
    }

    pub fn is_watched(&self, file: FileId) -> bool {
        self.by_file.lock().get(&file).is_some_and(|signal| Arc::strong_count(signal) > 1)
    }

    pub fn prune(&self) {
        self.by_file.lock().retain(|_, signal| Arc::strong_count(signal) > 1);
    }
}
