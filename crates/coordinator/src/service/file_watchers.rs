//! Waking those who wait on one file, and nobody else.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::FileId;
use tokio::sync::SetOnce;

#[derive(Default)]
pub struct News {
    /// Not a hash map, since a caller can ask about any id, and could make them collide.
    awaited: Mutex<BTreeMap<FileId, Arc<SetOnce<()>>>>,
}

impl News {
    /// Resolves at the first news after this *call*. So call it, then look, then await it.
    pub fn next(&self, file: FileId) -> impl Future<Output = ()> + Send + use<> {
        let news = self.awaited.lock().entry(file).or_default().clone();
        async move { *news.wait().await }
    }

    pub fn tell(&self, file: FileId) {
        let news = self.awaited.lock().remove(&file);
        news.inspect(|news| _ = news.set(()));
    }

    pub fn forget_unawaited(&self) {
        self.awaited.lock().retain(|_, news| Arc::strong_count(news) > 1);
    }
}
