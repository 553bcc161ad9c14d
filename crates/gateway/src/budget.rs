//! The memory that appends under way may hold.
//!
//! A request claims memory as its bytes arrive, not on the word of its headers, so a slow sender holds only what
//! it has sent. It never waits for more: requests that each hold some would wait for each other.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::failure::Failure;

pub struct Budget {
    total_bytes: usize,
    free_bytes: AtomicUsize,
}

/// One request's part of the budget, which goes back when this is dropped.
pub struct Claim {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Budget {
    pub fn new(total_bytes: usize) -> Arc<Self> {
        Arc::new(Self { total_bytes, free_bytes: total_bytes.into() })
    }

    pub fn claim(self: &Arc<Self>) -> Claim {
        Claim { budget: self.clone(), bytes: 0 }
    }
}

impl Claim {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Failure> {
        if self.bytes + bytes > self.budget.total_bytes {
            return Err(Failure::too_large("this batch needs more memory than the gateway has; split it up"));
        }
        let taken = self.budget.free_bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes));
        taken.map_err(|_| Failure::busy("the gateway's memory is full of other appends; try again"))?;
        self.bytes += bytes;
        Ok(())
    }

    /// Adds to a buffer that may not pass `limit` bytes, paying for its spare capacity too.
    pub fn extend(&mut self, buffer: &mut Vec<u8>, more: &[u8], limit: usize) -> Result<(), Failure> {
        let needed = buffer.len() + more.len();
        if needed > limit {
            return Err(body_too_large(limit));
        }
        if needed > buffer.capacity() {
            let capacity = (buffer.capacity() * 2).clamp(needed, limit);
            self.grow(capacity - buffer.capacity())?;
            buffer.reserve_exact(capacity - buffer.len());
        }
        buffer.extend_from_slice(more);
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.budget.free_bytes.fetch_add(self.bytes, Relaxed);
    }
}

pub fn body_too_large(limit: usize) -> Failure {
    Failure::too_large(format!("the body is over the limit of {limit} bytes; send smaller batches"))
}
