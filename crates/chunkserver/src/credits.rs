//! Bounding the memory of frames that have been taken from a connection, and are not yet synced.
//!
//! The rule is a network switch's "dynamic threshold": a holder gets more credit while it has less than is still free. So one
//! holder gets half, and busy or stuck ones always leave some for a quiet one. Which frames reach the disk first is
//! the store's decision.

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// Below the ceiling, a holder never waits while it has less than this fraction of the whole, though others are stuck.
const GUARANTEED_PARTS: usize = 128;

/// Credits in bytes, which are shared between holders of type `K`.
pub(crate) struct Credits<K: Ord + Copy + Hash>(Mutex<Ledger<K>>);

struct Ledger<K: Ord + Copy + Hash> {
    capacity: usize,
    /// While this much is held, nobody is given more.
    ceiling: usize,
    held: usize,
    accounts: FxHashMap<K, Account<K>>,
    /// The holders that are waiting, by how much they hold and then by ticket. The first is the next to be given more.
    line: BTreeSet<(usize, u64, K)>,
    tickets: u64,
}

struct Account<K: Ord + Copy + Hash> {
    held: usize,
    waiting: VecDeque<Waiter<K>>,
}

struct Waiter<K: Ord + Copy + Hash> {
    ticket: u64,
    bytes: usize,
    granted: oneshot::Sender<Credit<K>>,
}

/// It is given back when it is dropped.
pub(crate) struct Credit<K: Ord + Copy + Hash> {
    credits: Arc<Credits<K>>,
    holder: K,
    bytes: usize,
}

impl<K: Ord + Copy + Hash> Credits<K> {
    /// For a few holders, each of which keeps its guarantee whatever the others hold.
    pub fn new(capacity: usize) -> Arc<Self> {
        Self::with_ceiling(capacity, usize::MAX)
    }

    /// For holders whose number is up to clients, so that their guarantees together would have no limit.
    pub fn for_many(capacity: usize) -> Arc<Self> {
        Self::with_ceiling(capacity, capacity.saturating_add(capacity / 2))
    }

    fn with_ceiling(capacity: usize, ceiling: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Ledger {
            capacity,
            ceiling,
            held: 0,
            accounts: FxHashMap::default(),
            line: BTreeSet::new(),
            tickets: 0,
        })))
    }

    /// The credit, or else a place in line for it.
    pub fn acquire(
        self: &Arc<Self>,
        holder: K,
        bytes: usize,
    ) -> Result<Credit<K>, oneshot::Receiver<Credit<K>>> {
        let mut ledger = self.0.lock();
        let may_take = |account: &Account<K>| account.waiting.is_empty() && account.held < ledger.threshold();
        if bytes == 0 || ledger.accounts.get(&holder).map_or(ledger.threshold() > 0, may_take) {
            ledger.change(holder, |account| account.held += bytes);
            return Ok(Credit { credits: self.clone(), holder, bytes });
        }
        let (granted, grant) = oneshot::channel();
        ledger.tickets += 1;
        let waiter = Waiter { ticket: ledger.tickets, bytes, granted };
        ledger.change(holder, |account| account.waiting.push_back(waiter));
        Err(grant)
    }

    /// Ends the wait of all that are in line for this holder, and gives them nothing.
    pub fn refuse_waiting(&self, holder: K) {
        self.0.lock().change(holder, |account| account.waiting.clear());
    }

    pub fn held_bytes(&self) -> usize {
        self.0.lock().held
    }
}

impl<K: Ord + Copy + Hash> Ledger<K> {
    fn threshold(&self) -> usize {
        if self.held >= self.ceiling {
            return 0;
        }
        self.capacity.saturating_sub(self.held).max(self.capacity.div_ceil(GUARANTEED_PARTS))
    }

    /// Changes an account, and keeps the total and the line true to it.
    fn change<T>(&mut self, holder: K, change: impl FnOnce(&mut Account<K>) -> T) -> T {
        let account =
            self.accounts.entry(holder).or_insert_with(|| Account { held: 0, waiting: VecDeque::new() });
        if let Some(first) = account.waiting.front() {
            self.line.remove(&(account.held, first.ticket, holder));
        }
        self.held -= account.held;
        let changed = change(account);
        self.held += account.held;
        if let Some(first) = account.waiting.front() {
            self.line.insert((account.held, first.ticket, holder));
        } else if account.held == 0 {
            self.accounts.remove(&holder);
        }
        changed
    }
}

impl<K: Ord + Copy + Hash> Drop for Credit<K> {
    fn drop(&mut self) {
        let mut grants = Vec::new();
        let mut ledger = self.credits.0.lock();
        ledger.change(self.holder, |account| account.held -= self.bytes);
        while let Some(&(.., holder)) = ledger.line.first().filter(|(held, ..)| *held < ledger.threshold()) {
            ledger.change(holder, |account| {
                if let Some(Waiter { bytes, granted, .. }) =
                    account.waiting.pop_front().filter(|it| !it.granted.is_closed())
                {
                    account.held += bytes;
                    grants.push((granted, Self { credits: self.credits.clone(), holder, bytes }));
                }
            });
        }
        // A credit whose waiter has just gone is dropped in turn, which takes the lock.
        drop(ledger);
        grants.into_iter().for_each(|(granted, credit)| drop(granted.send(credit)));
    }
}

#[test]
fn stuck_holders_leave_credit_for_a_quiet_one_and_the_smallest_is_served_first() {
    let credits = Credits::new(1280);
    let fill = |holder| Vec::from_iter(std::iter::from_fn(|| credits.acquire(holder, 5).ok()));
    let mut held = Vec::from_iter((0..10).map(fill));
    assert_eq!(
        Vec::from_iter(held.iter().map(|it| 5 * it.len())),
        [640, 320, 160, 80, 40, 20, 10, 10, 10, 10]
    );

    let [mut large, mut small] = [0, 5].map(|holder| credits.acquire(holder, 5).err().unwrap());
    held.remove(1);
    assert!(small.try_recv().is_ok() && large.try_recv().is_err());
    credits.refuse_waiting(0);
    assert!(matches!(large.try_recv(), Err(oneshot::error::TryRecvError::Closed)));
    drop(held);
    assert_eq!(credits.held_bytes(), 0);
}

#[test]
fn many_holders_stop_at_the_ceiling_and_are_then_served_in_order_of_arrival() {
    let credits = Credits::for_many(1280);
    let mut held = Vec::from_iter((100..10_000).map_while(|holder| credits.acquire(holder, 5).ok()));
    assert_eq!(credits.held_bytes(), 1920);

    let [mut first, mut second] = [2, 1].map(|holder| credits.acquire(holder, 5).err().unwrap());
    held.pop();
    let granted = first.try_recv();
    assert!(granted.is_ok() && second.try_recv().is_err());
}
