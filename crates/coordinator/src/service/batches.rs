//! The requests that give a numbered batch one writer, whoever sends it (S23).

use std::sync::Arc;

use protocol::messages::batches::{Claim, ClaimBatch, FinishBatch};
use protocol::{Refusal, TokenId};

use super::Leader;
use crate::catalog::{Answer, Command};

impl Leader {
    /// A batch that is stored needs no entry in the log.
    pub async fn claim_batch(
        self: Arc<Self>,
        request: ClaimBatch,
        token: Option<TokenId>,
    ) -> Result<Claim, Refusal> {
        let stored = || self.read(|catalog| catalog.stored_batch(token, request.batch, self.clock.uptime()));
        if stored() != Ok(None) {
            self.confirm_for_reader().await?;
            if let Some(claim) = stored()? {
                return Ok(claim);
            }
        }
        match self.propose(Command::ClaimBatch(request).by(token)).await? {
            Answer::Claim(claim) => Ok(claim),
            other => unreachable!("a claim was answered with {other:?}"),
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
