//! Watching a wide file's leases, with one long poll for all of a follower's scans (W3).

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::select_all;
use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::messages::held::Held;
use protocol::messages::layout::{LeaseList, ListLeases, Watch};
use protocol::{Addr, ConcurrentLease, Lease, Offset, Version};
use runtime::Task;
use tokio::sync::Notify;

use super::source_file::SourceFile;

/// The newest list of a file's unsealed leases, kept fresh for as long as a clone of this lives.
#[derive(Clone)]
pub struct LeaseWatch {
    newest: Arc<NewestList>,
    _refresh: Arc<Task>,
}

#[derive(Default)]
struct NewestList {
    list: Mutex<Option<LeaseList>>,
    has_panicked: AtomicBool,
    changed: Notify,
}

impl LeaseWatch {
    pub fn start(source: &SourceFile) -> Self {
        let newest = Arc::<NewestList>::default();
        let (refreshing, shared) = (refresh(source.clone(), newest.clone()), newest.clone());
        let refreshing = runtime::with_panic_handler(refreshing, move || {
            shared.has_panicked.store(true, Ordering::SeqCst);
            shared.changed.notify_waiters();
        });
        Self { _refresh: Arc::new(Task::spawn(refreshing)), newest }
    }

    /// Waits for a version above `past` at which `lease` isn't open. Changes to the file's other leases wake nobody.
    pub async fn await_end_of(&self, lease: Version, past: Version) -> Version {
        self.await_list(|list| {
            let is_open = list.leases.iter().any(|it| it.lease.id.version == lease && it.is_open);
            (list.version > past && !is_open).then_some(list.version)
        })
        .await
    }

    /// Waits for concurrent leases to be granted from `head` on, and returns the first of them, with none left out.
    /// It reports no errors, since the scans of the leases below `head` meet the same ones.
    pub async fn await_leases_from(self, source: SourceFile, head: Offset) -> Vec<ConcurrentLease> {
        let (from, mut past) = (source.chunk_size.index_of(head), Version(0));
        loop {
            let is_news = |list: &LeaseList| list.version > past && list.next > from;
            let list = self.await_list(|list| is_news(list).then(|| list.clone())).await;
            let (mut adjacent, mut end) = (Vec::new(), from);
            for lease in list.leases.into_iter().filter_map(|it| it.concurrent) {
                if lease.chunks.start == end {
                    end = lease.chunks.end;
                    adjacent.push(lease);
                }
            }
            if !adjacent.is_empty() {
                return adjacent;
            }
            // The next lease has been sealed already, so only a layout has it.
            match source.locate(from, u32::MAX).await {
                Ok(layout) if head >= layout.trimmed_to && !layout.concurrent.is_empty() => {
                    return layout.concurrent;
                }
                Ok(layout) => past = layout.version,
                Err(_) => runtime::sleep(source.client.config().backoff_max).await,
            }
        }
    }

    async fn await_list<T>(&self, examine: impl Fn(&LeaseList) -> Option<T>) -> T {
        loop {
            let mut changed = pin!(self.newest.changed.notified());
            changed.as_mut().enable();
            assert!(!self.newest.has_panicked.load(Ordering::SeqCst), "a background task panicked");
            if let Some(found) = self.newest.list.lock().as_ref().and_then(&examine) {
                return found;
            }
            changed.await;
        }
    }
}

async fn refresh(source: SourceFile, newest: Arc<NewestList>) {
    loop {
        let pause = runtime::sleep(source.client.config().stall_timeout);
        if let Ok(list) = source.client.call(&ListLeases { file: source.file }).await {
            let listed = list.version;
            // Two, since one may stop. The reader has connections to the primaries already.
            let open = || list.leases.iter().filter(|it| it.is_open).map(|it| &it.lease);
            let mut guides = Vec::from_iter(
                open()
                    .map(Lease::primary)
                    .chain(open().flat_map(Lease::secondaries))
                    .map(|it| it.addr.clone()),
            );
            guides.dedup();
            guides.truncate(2);
            *newest.list.lock() = Some(list);
            newest.changed.notify_waiters();
            if watch(source.clone(), listed, guides).await > listed {
                continue;
            }
        }
        pause.await;
    }
}

/// Like [`watch`], for a follower that is also waiting at the lease's primary. That tells it if the `guide` stops, so it needn't ask
/// every second.
pub async fn watch_beside_tail(source: SourceFile, past: Version, guide: Option<Addr>) -> Version {
    let (client, held) = (&source.client, Held::new(Watch { file: source.file, past }, &past));
    while let Some(guide) = guide.as_ref().filter(|_| client.known_level().has(Feature::Guides)) {
        let pause = runtime::sleep(client.config().stall_timeout);
        match client.call_server(guide, &held, client.config().ping_interval).await {
            Ok(version) if version > past => return version,
            Ok(_) => pause.await,
            Err(_) => break,
        }
    }
    watch(source, past, Vec::new()).await
}

/// Long-polls until the file's version is above `past`. On a permanent error, such as a removal, it returns `past`,
/// and the next `Locate` reports the error.
///
/// It asks the `guides`, which share one poll of the leader between all their readers, and the coordinators once one of those fails.
async fn watch(source: SourceFile, past: Version, mut guides: Vec<Addr>) -> Version {
    let (client, request) = (&source.client, &Watch { file: source.file, past });
    guides.retain(|_| client.known_level().has(Feature::Guides));
    loop {
        let pause = runtime::sleep(client.config().stall_timeout);
        let ask = |addr| Box::pin(client.call_server(addr, request, client.config().ping_interval));
        let answer = match guides.is_empty() {
            true => client.call(request).await,
            false => select_all(guides.iter().map(ask)).await.0,
        };
        match answer {
            Ok(version) if version > past => return version,
            Err(_) if !guides.is_empty() => guides.clear(),
            Err(error) if !error.is_transient() => return past,
            _ => pause.await,
        }
    }
}
