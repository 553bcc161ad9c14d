//! A limit for the whole gateway, as a [`MemoryBudget`] whose refusals are HTTP's.
//!
//! A token may hold no more than is still free. So one token gets half at most, two get a third each, and a newcomer always finds
//! some left. Nothing waits for a quota: requests that each held some would wait for each other.

use std::sync::Arc;

use protocol::{Fingerprint, Principal, TokenId};
use rpc::{MemoryBudget, Reservation};

use crate::failure::Failure;

/// Whose request it is: the hash of its whole token. The id wouldn't do, since it is no secret, and a gateway without
/// credentials takes tokens of any authority. Requests without a token can't be told apart, and so have no share but
/// the whole.
pub type Owner = Option<Fingerprint>;

/// An id that no other token can take for itself.
pub fn id_of(owner: Fingerprint) -> TokenId {
    TokenId(u64::from_le_bytes(*owner.as_bytes().first_chunk().expect("it has 32 bytes")))
}

pub struct Quota {
    total: usize,
    /// What is counted and which flag limits it, for a refusal to name.
    unit: &'static str,
    budget: Arc<MemoryBudget>,
}

impl std::fmt::Debug for Quota {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.total, self.unit)
    }
}

/// A part of a quota, which goes back when this is dropped.
pub struct Claim {
    quota: Arc<Quota>,
    owner: Owner,
    amount: usize,
    reservation: Option<Reservation>,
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

    /// Followers of many files leave their owner an eighth of the memory, so that they can't starve its appends.
    fn reserve_spare(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String> {
        drop(self.reserve(bytes + self.memory.total / 8)?);
        self.reserve(bytes)
    }
}

impl Quota {
    pub fn new(total: usize, unit: &'static str) -> Arc<Self> {
        Arc::new(Self { total, unit, budget: MemoryBudget::new(total) })
    }

    pub fn claim(self: &Arc<Self>, owner: Owner, amount: usize) -> Result<Claim, Failure> {
        let mut claim = Claim { quota: self.clone(), owner, amount: 0, reservation: None };
        claim.grow(amount)?;
        Ok(claim)
    }

    pub fn used(&self) -> usize {
        self.budget.held()
    }
}

impl Claim {
    pub fn grow(&mut self, more: usize) -> Result<(), Failure> {
        let Quota { total, unit, budget } = &*self.quota;
        if more == 0 {
            return Ok(());
        }
        // This would fail even if the gateway were otherwise idle, so trying again is no use.
        if more + self.owner.map_or(0, |_| self.amount) > total - self.amount {
            let reason = format!("this request needs more than its share of {total} {unit}; split it up");
            return Err(Failure::too_large(reason));
        }
        let step =
            budget.try_reserve_step(self.owner.map(id_of).map(Principal::Token), more).map_err(|free| {
                let who =
                    if more > free { "the gateway is at its" } else { "this token has its share of the" };
                Failure::busy(format!("{who} limit of {total} {unit}; try again"))
            })?;
        self.reservation = Some(self.reservation.take().into_iter().fold(step, Reservation::merge));
        self.amount += more;
        Ok(())
    }
}
