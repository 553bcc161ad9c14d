//! One change to a replica at a time.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use protocol::Handle;
use tokio::sync::Notify;

/// The handles that are being examined, adopted, replaced or removed. Appends and reads need no claim.
#[derive(Default)]
pub(crate) struct Claims {
    claimed: Mutex<BTreeSet<Handle>>,
    released: Notify,
}

pub(crate) struct Claim<'a> {
    claims: &'a Claims,
    handle: Handle,
}

impl Claims {
    pub fn try_claim(&self, handle: Handle) -> Option<Claim<'_>> {
        let was_free = self.claimed.lock().insert(handle);
        was_free.then(|| Claim { claims: self, handle })
    }

    pub async fn claim(&self, handle: Handle) -> Claim<'_> {
        loop {
            let released = self.released.notified();
            match self.try_claim(handle) {
                Some(claim) => return claim,
                None => released.await,
            }
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.claims.claimed.lock().remove(&self.handle);
        self.claims.released.notify_waiters();
    }
}
