//! A limit for the whole gateway, of which each token gets a fair share.
//!
//! A token may hold no more than is still free, which is the dynamic threshold that switches use for their buffers.
//! So one token gets half at most, two get a third each, and a newcomer always finds some left. Nothing waits for a
//! quota: requests that each held some would wait for each other.

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::Fingerprint;
use rustc_hash::FxHashMap;

use crate::failure::Failure;

/// Whose request it is: the hash of its whole token. The id wouldn't do, since it is no secret, and a gateway without
/// credentials takes tokens of any authority. Requests without a token can't be told apart, and so have no share but
/// the whole.
pub type Owner = Option<Fingerprint>;

#[derive(Debug)]
pub struct Quota {
    total: usize,
    /// What is counted and which flag limits it, for a refusal to name.
    unit: &'static str,
    usage: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    total: usize,
    by_owner: FxHashMap<Owner, usize>,
}

/// A part of a quota, which goes back when this is dropped.
pub struct Claim {
    quota: Arc<Quota>,
    owner: Owner,
    amount: usize,
}

/// One owner's share of the gateway's memory, as its readers see it.
#[derive(Debug)]
pub struct ReaderShare {
    pub memory: Arc<Quota>,
    pub owner: Owner,
}

impl client::ReaderMemory for ReaderShare {
    fn reserve(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String> {
        Ok(Box::new(self.memory.claim(self.owner, bytes).map_err(|failure| failure.message)?))
    }
}

impl Quota {
    pub fn new(total: usize, unit: &'static str) -> Arc<Self> {
        Arc::new(Self { total, unit, usage: Mutex::default() })
    }

    pub fn claim(self: &Arc<Self>, owner: Owner, amount: usize) -> Result<Claim, Failure> {
        let mut claim = Claim { quota: self.clone(), owner, amount: 0 };
        claim.grow(amount)?;
        Ok(claim)
    }

    pub fn used(&self) -> usize {
        self.usage.lock().total
    }
}

/// Whether an owner that holds `held` may take `more`, when `free` is left.
fn fits(owner: Owner, held: usize, more: usize, free: usize) -> bool {
    more + owner.map_or(0, |_| held) <= free
}

impl Claim {
    pub fn grow(&mut self, more: usize) -> Result<(), Failure> {
        let Quota { total, unit, usage } = &*self.quota;
        if more == 0 {
            return Ok(());
        }
        // This would fail even if the gateway were otherwise idle, so trying again is no use.
        if !fits(self.owner, self.amount, more, total - self.amount) {
            let reason = format!("this request needs more than its share of {total} {unit}; split it up");
            return Err(Failure::too_large(reason));
        }
        let mut usage = usage.lock();
        let (held, free) = (usage.by_owner.get(&self.owner).copied().unwrap_or(0), total - usage.total);
        if !fits(self.owner, held, more, free) {
            let who = if more > free { "the gateway is at its" } else { "this token has its share of the" };
            return Err(Failure::busy(format!("{who} limit of {total} {unit}; try again")));
        }
        usage.by_owner.insert(self.owner, held + more);
        usage.total += more;
        self.amount += more;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut usage = self.quota.usage.lock();
        usage.total -= self.amount;
        if let Some(held) = usage.by_owner.remove(&self.owner).filter(|held| *held > self.amount) {
            usage.by_owner.insert(self.owner, held - self.amount);
        }
    }
}
