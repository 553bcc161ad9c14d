//! A worker's claim on a range of a pool's numbers, which is renewed for as long as it is held (T12).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::consumers::{CLAIM_TIMEOUT, ClaimRange, Claimed, ConsumerHandle, RenewClaim};
use protocol::{Nonce, RecordNumber};
use runtime::Task;

use crate::{Client, ConsumeOptions, Error};

const RENEWALS_PER_TIMEOUT: u32 = 6;
/// A claim that can't be released lapses by itself, so nobody waits long for that.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Claim {
    client: Client,
    renewal: RenewClaim,
    held: Option<HeldRange>,
}

struct HeldRange {
    numbers: Range<RecordNumber>,
    _renewing: Task,
    _counted: Arc<()>,
}

impl Claim {
    pub fn new(client: &Client, consumer: ConsumerHandle) -> Self {
        let renewal = RenewClaim { added: Added, consumer, claim: Nonce(runtime::random()), release: false };
        Self { client: client.clone(), renewal, held: None }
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
            })
            .await?;
        if let Claimed::Range(numbers) = claimed.clone() {
            let _renewing = Task::spawn(keep_renewing(self.client.clone(), self.renewal.clone()));
            self.held = Some(HeldRange { numbers, _renewing, _counted: live_claims.clone() });
        }
        Ok(claimed)
    }

    pub async fn release(self) {
        drop(self.held);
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
