//! A node's memory for one thing that clients make it hold, such as payloads, shared so that nobody can take it all.
//!
//! The rule is a network switch's "dynamic threshold" for shared buffers: a reservation is granted while what its
//! principal holds, plus what that principal holds for the same file, is less than what is free. So one principal gets
//! at most half of the budget, and a third for one file, and a newcomer finds room at once. Everyone else waits, and
//! the smallest holder goes first.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::FileId;
use runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::Principal;

/// What a connection may hold without asking a budget, so that small requests never wait for large ones.
pub(crate) const ALLOWANCE_BYTES: usize = 64 << 10;
/// How often a connection that is waiting on its peer checks for a stall.
pub(crate) const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Whom a reservation is charged to. It names the file so that a hot file can't starve its token's other files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account {
    pub principal: Principal,
    pub file: Option<FileId>,
}

pub struct MemoryBudget(Mutex<Usage>);

struct Usage {
    capacity: usize,
    held: usize,
    by_principal: FxHashMap<Principal, usize>,
    by_account: FxHashMap<Account, usize>,
    /// How many requests of each principal are going on although their connections have ended.
    orphans: FxHashMap<Principal, usize>,
    /// Each account's waiters, by ticket.
    waiting: BTreeMap<Account, BTreeMap<u64, Waiter>>,
    tickets: u64,
    /// Until then, freed memory goes to the newest waiter. Connections that queued behind an evicted one have often
    /// stalled too, and a live one would otherwise wait for each of them to time out in turn.
    newest_first_until: Instant,
}

struct Waiter {
    bytes: usize,
    granted: oneshot::Sender<()>,
}

/// Memory taken from a budget, which is given back when this is dropped.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    account: Account,
    bytes: usize,
    /// Its place in the queue, while it may still be waiting.
    ticket: Option<u64>,
}

/// A request that has outlived its connection, and is counted until this is dropped.
pub(crate) struct Orphan(Reservation);

impl Drop for Orphan {
    fn drop(&mut self) {
        subtract(&mut self.0.budget.0.lock().orphans, self.0.account.principal, 1);
    }
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Usage {
            capacity,
            held: 0,
            by_principal: FxHashMap::default(),
            by_account: FxHashMap::default(),
            orphans: FxHashMap::default(),
            waiting: BTreeMap::new(),
            tickets: 0,
            newest_first_until: Instant::BOOT,
        })))
    }

    pub async fn reserve(self: &Arc<Self>, account: Account, bytes: usize) -> Reservation {
        if let Some(reservation) = self.try_reserve(account, bytes) {
            return reservation;
        }
        let (granted, grant) = oneshot::channel();
        let ticket = self.0.lock().enqueue(account, Waiter { bytes, granted });
        let mut reservation = Reservation { budget: self.clone(), account, bytes, ticket: Some(ticket) };
        grant.await.expect("a waiter leaves the queue only by a grant, or by being dropped");
        reservation.ticket = None;
        reservation
    }

    pub fn try_reserve(self: &Arc<Self>, account: Account, bytes: usize) -> Option<Reservation> {
        let mut usage = self.0.lock();
        usage.has_room_for(account).then(|| {
            usage.charge(account, bytes);
            Reservation { budget: self.clone(), account, bytes, ticket: None }
        })
    }

    /// For work that grows in steps, and so must never wait. It is granted if what the principal would then hold is no more than
    /// is free. Callers that can't be told apart have no principal, and no share but the whole. A refusal says how much is free.
    pub fn try_reserve_step(
        self: &Arc<Self>,
        principal: Option<Principal>,
        bytes: usize,
    ) -> Result<Reservation, usize> {
        let mut usage = self.0.lock();
        let free = usage.capacity.saturating_sub(usage.held);
        if bytes + principal.map_or(0, |it| usage.held_by(it)) > free {
            return Err(free);
        }
        let anybody = Principal::Address(std::net::Ipv4Addr::UNSPECIFIED.into());
        let account = Account { principal: principal.unwrap_or(anybody), file: None };
        usage.charge(account, bytes);
        Ok(Reservation { budget: self.clone(), account, bytes, ticket: None })
    }

    pub fn held(&self) -> usize {
        self.0.lock().held
    }

    pub fn has_room_for(&self, account: Account) -> bool {
        self.0.lock().has_room_for(account)
    }

    pub fn is_overdrawn(&self) -> bool {
        let usage = self.0.lock();
        usage.held >= usage.capacity
    }

    /// Whether memory that is given back would help somebody at once.
    pub fn is_contended(&self) -> bool {
        let usage = self.0.lock();
        usage.held >= usage.capacity || !usage.waiting.is_empty()
    }

    /// Reserves a part of something whose rest will be [waited for](Self::reserve). Parts are given only within a quarter
    /// of the budget, so that holders of parts can't keep each other waiting for ever.
    pub(crate) fn try_reserve_part(self: &Arc<Self>, account: Account, bytes: usize) -> Option<Reservation> {
        let mut usage = self.0.lock();
        (usage.held + bytes <= usage.capacity / 4).then(|| {
            usage.charge(account, bytes);
            Reservation { budget: self.clone(), account, bytes, ticket: None }
        })
    }

    /// Counts memory that is already in use. Later reservations wait for it.
    pub fn overdraw(self: &Arc<Self>, account: Account, bytes: usize) -> Reservation {
        self.0.lock().charge(account, bytes);
        Reservation { budget: self.clone(), account, bytes, ticket: None }
    }

    /// Takes over a request whose connection has ended, with the `bytes` that the connection's allowance had paid.
    pub(crate) fn adopt(self: &Arc<Self>, account: Account, bytes: usize) -> Orphan {
        *self.0.lock().orphans.entry(account.principal).or_default() += 1;
        Orphan(self.overdraw(account, bytes.max(1)))
    }

    /// Whether the account has had its share, and its principal has left requests behind.
    pub(crate) fn is_full_of_orphans(&self, account: Account) -> bool {
        let usage = self.0.lock();
        usage.orphans.contains_key(&account.principal) && !usage.has_room_for(account)
    }

    /// Whether a stalled connection of this principal must be closed, because someone who holds no more is waiting.
    pub fn should_evict(&self, principal: Principal) -> bool {
        let mut usage = self.0.lock();
        let held = usage.held_by(principal);
        let should_evict = held > 0 && usage.waiting.keys().any(|it| usage.held_by(it.principal) <= held);
        if should_evict {
            usage.newest_first_until = runtime::now() + STALL_CHECK_INTERVAL;
        }
        should_evict
    }
}

impl Usage {
    fn held_by(&self, principal: Principal) -> usize {
        self.by_principal.get(&principal).copied().unwrap_or(0)
    }

    fn weight(&self, account: Account) -> usize {
        self.held_by(account.principal) + self.by_account.get(&account).unwrap_or(&0)
    }

    fn has_room_for(&self, account: Account) -> bool {
        self.weight(account) < self.capacity.saturating_sub(self.held)
    }

    fn charge(&mut self, account: Account, bytes: usize) {
        self.held += bytes;
        *self.by_principal.entry(account.principal).or_default() += bytes;
        *self.by_account.entry(account).or_default() += bytes;
    }

    fn release(&mut self, account: Account, bytes: usize) {
        self.held -= bytes;
        subtract(&mut self.by_principal, account.principal, bytes);
        subtract(&mut self.by_account, account, bytes);
        self.grant();
    }

    fn enqueue(&mut self, account: Account, waiter: Waiter) -> u64 {
        self.tickets += 1;
        self.waiting.entry(account).or_default().insert(self.tickets, waiter);
        self.grant();
        self.tickets
    }

    fn dequeue(&mut self, account: Account, ticket: u64) -> Option<Waiter> {
        let queue = self.waiting.get_mut(&account)?;
        let waiter = queue.remove(&ticket);
        if queue.is_empty() {
            self.waiting.remove(&account);
        }
        waiter
    }

    fn grant(&mut self) {
        while let Some((account, ticket)) = self.next_in_line() {
            let Waiter { bytes, granted } = self.dequeue(account, ticket).expect("it is in line");
            self.charge(account, bytes);
            let _ = granted.send(());
        }
    }

    fn next_in_line(&self) -> Option<(Account, u64)> {
        let lightest = self.waiting.iter().min_by_key(|(it, queue)| (self.weight(**it), queue.keys().next()));
        let (account, queue) = lightest.filter(|(account, _)| self.has_room_for(**account))?;
        let mut tickets = queue.keys();
        let ticket =
            if runtime::now() < self.newest_first_until { tickets.next_back() } else { tickets.next() };
        Some((*account, *ticket?))
    }
}

fn subtract<K: Hash + Eq>(held: &mut FxHashMap<K, usize>, key: K, bytes: usize) {
    let left = held.get_mut(&key).expect("it was charged");
    *left -= bytes;
    if *left == 0 {
        held.remove(&key);
    }
}

impl Reservation {
    #[must_use]
    pub fn merge(mut self, mut other: Self) -> Self {
        assert!(self.account == other.account, "only one account's reservations are merged");
        self.bytes += std::mem::take(&mut other.bytes);
        self
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.budget.0.lock();
        if self.ticket.and_then(|ticket| usage.dequeue(self.account, ticket)).is_none() {
            usage.release(self.account, self.bytes);
        }
    }
}

/// Times a transfer that is waiting on its peer. A trickle is no progress: it takes [`ALLOWANCE_BYTES`] to count.
pub struct StallTimer {
    bytes: usize,
    since: Instant,
}

impl StallTimer {
    pub fn new(moved_bytes: usize) -> Self {
        Self { bytes: moved_bytes, since: runtime::now() }
    }

    pub fn stalled_for(&mut self, moved_bytes: usize) -> Duration {
        if moved_bytes - self.bytes >= ALLOWANCE_BYTES {
            *self = Self::new(moved_bytes);
        }
        self.since.elapsed()
    }
}
