//! The requests that give a numbered batch one writer, whoever sends it (S23).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::batches::{
    Claim, ClaimBatch, FindBatchFile, FinishBatch, IsSoleSender, RETRY_WINDOW,
};
use protocol::messages::namespace::Opened;
use protocol::messages::producers::{GetUptime, ProducerEpoch, RegisterProducer};
use protocol::{Principal, Refusal, TokenId};
use rpc::FairQueue;
use runtime::{Instant, Task};

use super::Leader;
use crate::catalog::{Answer, Catalog, Command};

/// A claim that has waited this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// Timers are coarser than the pace, so the claims that follow a late one may make up this much.
const CATCH_UP_MAX: Duration = Duration::from_millis(10);

/// Lets claims through one at a time, in equal shares between the clients that are waiting.
pub struct ClaimPacer {
    queue: Arc<FairQueue>,
    /// When the latest claim's interval ends.
    busy_until: Mutex<Instant>,
}

impl Default for ClaimPacer {
    fn default() -> Self {
        Self { queue: FairQueue::new(1), busy_until: Mutex::new(Instant::BOOT) }
    }
}

impl ClaimPacer {
    async fn wait(&self, caller: Principal, interval: Duration) {
        let mut turn = self.queue.turn(caller).await;
        turn.charge(interval);
        let busy_until = *self.busy_until.lock();
        runtime::sleep_until(busy_until).await;
        let overslept = busy_until.elapsed().saturating_sub(CATCH_UP_MAX);
        *self.busy_until.lock() = busy_until + overslept + interval;
    }
}

impl Leader {
    /// Keeps the catalog to about twice `unpaced_batches`, though it forgets no batch within its ten minutes.
    ///
    /// A claim whose turn came after its attempt had timed out is sent again. That copy adds no batch, so it takes no turn.
    async fn pace_claim(self: &Arc<Self>, claim: &ClaimBatch, token: Option<TokenId>) -> Result<(), Refusal> {
        let limit = self.config.unpaced_batches;
        if self.read(Catalog::batch_count) < limit as usize || self.read(|it| it.has_claim(token, claim)) {
            return Ok(());
        }
        let (leader, caller) = (self.clone(), Self::caller());
        // The request's own task may be waiting for a thread, and mustn't hold a turn meanwhile.
        let waiting = Task::spawn(async move { leader.claim_pacer.wait(caller, RETRY_WINDOW / limit).await });
        runtime::timeout(QUEUE_TIMEOUT, waiting).await.map_err(|_| {
            Refusal::Unavailable(format!(
                "the cluster has had {limit} numbered batches in ten minutes, and takes no more than that; \
                 send larger batches"
            ))
        })
    }

    /// A batch that is stored needs no entry in the log.
    pub async fn claim_batch(
        self: Arc<Self>,
        request: ClaimBatch,
        token: Option<TokenId>,
    ) -> Result<Claim, Refusal> {
        if let Some(claim) =
            self.read(|catalog| catalog.stored_batch(token, request.batch, self.clock.uptime()))?
        {
            return Ok(claim);
        }
        self.pace_claim(&request, token).await?;
        match self.propose(Command::ClaimBatch(request).by(token)).await? {
            Answer::Claim(claim) => Ok(claim),
            other => unreachable!("a claim was answered with {other:?}"),
        }
    }

    pub async fn find_batch_file(
        self: Arc<Self>,
        FindBatchFile(_, alias): FindBatchFile,
        token: Option<TokenId>,
    ) -> Result<Option<Opened>, Refusal> {
        Ok(self.read(|catalog| catalog.file_of_batch(token, alias)).map(|(file, _)| self.opened(file)))
    }

    pub async fn is_sole_sender(
        self: Arc<Self>,
        request: IsSoleSender,
        token: Option<TokenId>,
    ) -> Result<bool, Refusal> {
        Ok(self.read(|catalog| catalog.is_sole_sender(token, &request, self.clock.uptime())))
    }

    pub async fn get_uptime(self: Arc<Self>, _: GetUptime) -> Result<std::time::Duration, Refusal> {
        Ok(self.clock.uptime().0)
    }

    pub async fn register_producer(
        self: Arc<Self>,
        request: RegisterProducer,
        token: Option<TokenId>,
    ) -> Result<ProducerEpoch, Refusal> {
        match self.propose(Command::RegisterProducer(request).by(token)).await? {
            Answer::ProducerEpoch(_, epoch) => Ok(epoch),
            _ => Err(Refusal::Invalid("that nonce was used for another request".to_owned())),
        }
    }

    pub async fn finish_batch(
        self: Arc<Self>,
        request: FinishBatch,
        token: Option<TokenId>,
    ) -> Result<bool, Refusal> {
        if request.placement.as_ref().is_some_and(|runs| runs.len() > FinishBatch::CHUNKS_MAX) {
            return Err(Refusal::Invalid(format!(
                "a batch is in at most {} chunks",
                FinishBatch::CHUNKS_MAX
            )));
        }
        Ok(self.propose(Command::FinishBatch(request).by(token)).await? == Answer::IsSoleSender(true))
    }
}
