//! The requests of the consumers of directories and patterns.

use std::sync::Arc;

use protocol::messages::set_consumers::{
    ChangeSetConsumer, GetSetConsumer, ListSetConsumers, SetHandle, SetState,
};
use protocol::{Refusal, TokenId};

use super::{Leader, nonce_reused};
use crate::catalog::{Answer, Command};

impl Leader {
    pub async fn get_set_consumer(
        self: Arc<Self>,
        request: GetSetConsumer,
    ) -> Result<Option<SetState>, Refusal> {
        self.read(|catalog| catalog.set_consumer(&request))
    }

    pub async fn list_set_consumers(
        self: Arc<Self>,
        request: ListSetConsumers,
    ) -> Result<Vec<SetState>, Refusal> {
        self.query(move |catalog| catalog.list_set_consumers(&request)).await?
    }

    pub async fn change_set_consumer(
        self: Arc<Self>,
        request: ChangeSetConsumer,
        token: Option<TokenId>,
    ) -> Result<Option<SetHandle>, Refusal> {
        request.name.check().map_err(|error| Refusal::Invalid(error.to_string()))?;
        request.check_size()?;
        match self.propose(Command::ChangeSetConsumer(request).by(token)).await? {
            Answer::SetConsumer(_, handle) => Ok(handle),
            _ => Err(nonce_reused()),
        }
    }
}
