//! A worker's claim on a range of a pool's numbers, which is renewed while its batch is being filled or worked on (T12).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::consumers::{CLAIM_TIMEOUT, ClaimRange, Claimed, ConsumerHandle, RenewClaim};
use protocol::{Nonce, RecordNumber};
use runtime::{Instant, Task};

use crate::{Client, ConsumeOptions, Error};

const RENEWALS_PER_TIMEOUT: u32 = 6;
/// A claim that can't be released lapses by itself, so nobody waits long for that.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Claim {
    client: Client,
    renewal: RenewClaim,
    held: Option<HeldRange>,
    _renewing: Option<Task>,
}

struct HeldRange {
    numbers: Range<RecordNumber>,
    /// When the leader was last known to have renewed it.
    confirmed: Instant,
    _counted: Arc<()>,
}

impl Claim {
    pub fn new(client: &Client, consumer: ConsumerHandle) -> Self {
        let renewal = RenewClaim { added: Added, consumer, claim: Nonce(runtime::random()), release: false };
        Self { client: client.clone(), renewal, held: None, _renewing: None }
    }

    pub fn nonce(&self) -> Nonce {
        self.renewal.claim
    }

    pub fn numbers(&self) -> Option<Range<RecordNumber>> {
        self.held.as_ref().map(|held| held.numbers.clone())
    }

    /// Asks for a range, unless it has one. If this is cancelled or fails, the next call gets any range that it was given.
    pub async fn ask(
        &mut self,
        options: &ConsumeOptions,
        until: Option<RecordNumber>,
        wait: bool,
        live_claims: &Arc<()>,
    ) -> Result<Claimed, Error> {
        if let Some(numbers) = self.numbers() {
            return Ok(Claimed::Range(numbers));
        }
        let RenewClaim { added, consumer, claim, .. } = self.renewal;
        let asked = runtime::now();
        let claimed = self
            .client
            .call(&ClaimRange {
                added,
                consumer,
                claim,
                records_max: options.batch_records,
                bytes: options.batch_bytes,
                until,
                wait,
                shorten_to: None.into(),
            })
            .await?;
        if let Claimed::Range(numbers) = claimed.clone() {
            self.held = Some(HeldRange { numbers, confirmed: asked, _counted: live_claims.clone() });
        }
        Ok(claimed)
    }

    /// Asks for its range to stop at `end`. If this is cancelled, the range is unknown until it has been called again.
    pub async fn shorten(&mut self, end: RecordNumber) -> Result<(), Error> {
        let RenewClaim { added, consumer, claim, .. } = self.renewal;
        let shorten_to = Some(end).into();
        let request = ClaimRange {
            added,
            consumer,
            claim,
            records_max: 0,
            bytes: 0,
            until: None,
            wait: false,
            shorten_to,
        };
        match (self.client.call(&request).await?, &mut self.held) {
            (Claimed::Range(numbers), Some(held)) => held.numbers = numbers,
            _ => {
                return Err(Error::Unavailable(
                    "the batch went to another worker while it was being read".to_owned(),
                ));
            }
        }
        Ok(())
    }

    /// Whether its range has gone to another worker since the call that was filling it was cancelled.
    pub async fn has_lapsed(&mut self) -> Result<bool, Error> {
        let is_due = |held: &&mut HeldRange| held.confirmed.elapsed() >= CLAIM_TIMEOUT / RENEWALS_PER_TIMEOUT;
        let Some(held) = self.held.as_mut().filter(is_due) else { return Ok(false) };
        match self.client.call(&self.renewal).await {
            Err(Error::ClaimLapsed) => return Ok(true),
            renewed => renewed?,
        }
        held.confirmed = runtime::now();
        Ok(false)
    }

    /// Renews the claim until the task is dropped.
    pub fn start_renewing(&self) -> Task {
        Task::spawn(keep_renewing(self.client.clone(), self.renewal.clone()))
    }

    /// Has it renewed for as long as it exists.
    pub fn kept_renewed(self) -> Self {
        Self { _renewing: Some(self.start_renewing()), ..self }
    }

    pub async fn release(self) {
        drop((self.held, self._renewing));
        let _ = self.client.call_within(&RenewClaim { release: true, ..self.renewal }, RELEASE_TIMEOUT).await;
    }
}

async fn keep_renewing(client: Client, renewal: RenewClaim) {
    loop {
        runtime::sleep(CLAIM_TIMEOUT / RENEWALS_PER_TIMEOUT).await;
        if client.call(&renewal).await.is_err_and(|error| !error.is_transient()) {
            return;
        }
    }
}
