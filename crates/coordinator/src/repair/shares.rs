//! Scanning a large chunk table on several threads.

use futures::future::join_all;

use crate::catalog::Catalog;

/// One thread goes through this many chunks in about half a second.
const CHUNKS_PER_THREAD: u64 = 1 << 25;
const THREADS_MAX: u64 = 8;

/// Every `count`th page of the table, from the `nth` on.
#[derive(Clone, Copy)]
pub struct Share {
    pub nth: usize,
    pub count: usize,
}

impl Share {
    pub const ALL: Self = Self { nth: 0, count: 1 };

    pub fn of<T>(self, pages: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        pages.skip(self.nth).step_by(self.count)
    }
}

pub async fn scan<T: Send + 'static>(
    catalog: &Catalog,
    run: impl Fn(&Catalog, Share) -> T + Clone + Send + 'static,
    merge: fn(T, T) -> T,
) -> T {
    let count = catalog.table().total().chunks.div_ceil(CHUNKS_PER_THREAD).clamp(1, THREADS_MAX) as usize;
    let mut threads = Vec::new();
    for nth in 0..count {
        let (catalog, run) = (catalog.clone(), run.clone());
        threads.push(runtime::on_disk_thread(async move { run(&catalog, Share { nth, count }) }));
    }
    join_all(threads).await.into_iter().reduce(merge).expect("there is at least one share")
}
