//! The memory for records on their way to consumers.
//!
//! Only a fetch that needs a backlog read ever waits for it. What has been read ahead is dropped as soon as memory is short, the
//! oldest first, so a consumer that is slow or frozen holds nothing that another needs.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::FileId;
use rpc::{Account, MemoryBudget, Reservation, WeakMap};
use runtime::Task;
use tokio::sync::Notify;

use super::window::{Tail, Window};
use crate::topics::Binding;

/// How often windows are looked through, while memory is short.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(25);

pub struct FetchMemory {
    pub budget: Arc<MemoryBudget>,
    pub capacity: usize,
    windows: Mutex<BTreeMap<(FileId, u64), Weak<Window>>>,
    /// By partition, and by whether the consumers take zstd.
    pub(super) tails: WeakMap<(Binding, bool), Tail>,
    is_short: Arc<Notify>,
    _reclaiming: Task,
}

impl FetchMemory {
    pub fn new(bytes: usize) -> Arc<Self> {
        let is_short = Arc::new(Notify::new());
        Arc::new_cyclic(|memory| Self {
            budget: MemoryBudget::new(bytes),
            capacity: bytes,
            windows: Mutex::default(),
            tails: WeakMap::default(),
            _reclaiming: Task::spawn(keep_reclaiming(memory.clone(), is_short.clone())),
            is_short,
        })
    }

    pub async fn reserve(&self, account: Account, bytes: usize) -> Reservation {
        if let Some(reservation) = self.budget.try_reserve(account, bytes) {
            return reservation;
        }
        let waiting = self.budget.reserve(account, bytes);
        futures::join!(waiting, async { self.is_short.notify_one() }).0
    }

    /// Counts memory that is already in use.
    pub fn overdraw(&self, account: Account, bytes: usize) -> Reservation {
        let reservation = self.budget.overdraw(account, bytes);
        if !self.budget.has_room_for(account) {
            self.is_short.notify_one();
        }
        reservation
    }

    /// Whether a consumer that holds `own_bytes` can be read ahead for, with little risk that anything will be dropped for that.
    /// That is while the others hold under half of what one token may.
    pub(super) fn is_plentiful(&self, own_bytes: usize) -> bool {
        self.budget.held().saturating_sub(own_bytes) < self.capacity / 4
    }

    pub(super) fn add(&self, window: &Arc<Window>) {
        self.windows.lock().insert(window.key(), Arc::downgrade(window));
    }

    pub(super) fn remove(&self, window: &Window) {
        self.windows.lock().remove(&window.key());
    }

    /// Sheds the windows of accounts that are over their share, and returns whether memory is still short.
    fn reclaim(&self) -> bool {
        // A window that is dropped here removes itself, so the lock mustn't be held.
        let all = Vec::from_iter(self.windows.lock().values().cloned());
        let holding = all.iter().filter_map(Weak::upgrade).filter_map(|it| Some((it.needless_from()?, it)));
        let mut holding = Vec::from_iter(holding);
        holding.sort_by_key(|(from, _)| *from);
        let now = runtime::now();
        for (from, window) in holding.iter().filter(|(_, it)| !self.budget.has_room_for(it.account())) {
            if now < *from {
                return true;
            }
            window.shed(now);
        }
        self.budget.is_contended()
    }
}

async fn keep_reclaiming(memory: Weak<FetchMemory>, is_short: Arc<Notify>) {
    loop {
        is_short.notified().await;
        while memory.upgrade().is_some_and(|it| it.reclaim()) {
            runtime::sleep(RECLAIM_INTERVAL).await;
        }
    }
}
