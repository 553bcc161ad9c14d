//! The requests for tokens, quotas, file tokens and writer ids.

use std::sync::Arc;

use protocol::level::Added;
use protocol::messages::changes::Once;
use protocol::messages::quotas::{GetQuotas, QuotaReport, SetQuota};
use protocol::messages::tokens::{
    ConfirmFileToken, CreateToken, GetFileToken, GetReadScope, GetWriterId, GrantedFileToken, ListTokens,
    OpenWriter, OpenedWriter, RenewToken, RetireSecrets, RevokeToken, RotateSigningKey, TokenInfo,
};
use protocol::{Access, FilePath, Refusal, Secret, TokenId, WriterId};

use super::Leader;
use crate::catalog::{Catalog, Command};

impl Leader {
    /// Checks the rights of a token whose secret has been checked. `None` is a caller that needed no token.
    pub fn authorise(&self, token: Option<TokenId>, access: Access) -> Result<(), Refusal> {
        token.map_or(Ok(()), |id| {
            self.read(|catalog| self.clock.check_token(|time| catalog.authorise_id(id, access, time)))
        })
    }

    pub async fn create_token(self: Arc<Self>, request: CreateToken) -> Result<(), Refusal> {
        self.check_secured()?;
        // The time gives this token's end, and tells which others expired so long ago that they are now dropped.
        if request.lifetime.is_some() || self.read(|catalog| catalog.tokens().any(|it| it.expires.is_some()))
        {
            self.clock.require_known_time()?;
        }
        self.propose_change(Command::CreateToken(request)).await.map(drop)
    }

    pub async fn revoke_token(self: Arc<Self>, RevokeToken { id }: RevokeToken) -> Result<(), Refusal> {
        self.propose_change(Command::RevokeToken(id)).await.map(drop)
    }

    pub async fn renew_token(self: Arc<Self>, request: RenewToken) -> Result<(), Refusal> {
        let has_end =
            |catalog: &Catalog| catalog.tokens().any(|it| it.id == request.id && it.expires.is_some());
        if request.lifetime.is_some() || self.read(has_end) {
            self.clock.require_known_time()?;
        }
        self.propose_change(Command::RenewToken(request)).await.map(drop)
    }

    pub async fn retire_secrets(self: Arc<Self>, request: RetireSecrets) -> Result<(), Refusal> {
        self.propose_change(Command::RetireSecrets(request)).await.map(drop)
    }

    pub(super) fn name_of_token(&self, id: TokenId) -> Option<String> {
        self.read(|catalog| catalog.tokens().find(|token| token.id == id).map(|token| token.name.clone()))
    }

    pub async fn rotate_signing_key(
        self: Arc<Self>,
        request: Once<RotateSigningKey>,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.check_secured()?;
        self.set_once(request, token, |_| Command::SetSigningKey(Secret::draw(runtime::random)))
            .await
            .map(drop)
    }

    pub async fn list_tokens(self: Arc<Self>, _: ListTokens) -> Result<Vec<TokenInfo>, Refusal> {
        Ok(self.read(Catalog::clone).tokens().cloned().collect())
    }

    pub async fn get_read_scope(
        self: Arc<Self>,
        _: GetReadScope,
        token: Option<TokenId>,
    ) -> Result<FilePath, Refusal> {
        token.map_or(Ok(FilePath::root()), |token| {
            self.read(|catalog| self.clock.check_token(|time| catalog.scope_of(token, time)))
        })
    }

    /// The router has confirmed leadership, so no file token is made for a token whose revocation has been acknowledged.
    pub async fn grant_file_token(
        self: Arc<Self>,
        GetFileToken { token, file }: GetFileToken,
    ) -> Result<GrantedFileToken, Refusal> {
        self.check_secured()?;
        let lifetime = self.config.file_token_lifetime;
        self.read(|catalog| {
            self.clock.check_token(|time| {
                let file_token = catalog.file_token(&token, file, time, lifetime)?;
                let ticket = catalog.renewal_ticket(&file_token, time).into();
                Ok(GrantedFileToken { file_token, lifetime, ticket })
            })
        })
    }

    /// The router checks neither the history nor the leadership for a chunkserver's request, and a token needs both.
    pub async fn confirm_file_token(
        self: Arc<Self>,
        ConfirmFileToken { ticket, .. }: ConfirmFileToken,
    ) -> Result<GrantedFileToken, Refusal> {
        self.await_checked_history().await?;
        self.confirm().await?;
        let lifetime = self.config.file_token_lifetime;
        let file_token = self.read(|catalog| {
            self.clock.check_token(|time| catalog.renew_file_token(&ticket, time, lifetime))
        })?;
        Ok(GrantedFileToken { file_token, lifetime, ticket: None.into() })
    }

    pub async fn get_writer_id(
        self: Arc<Self>,
        GetWriterId { file, writer }: GetWriterId,
        token: Option<TokenId>,
    ) -> Result<WriterId, Refusal> {
        Ok(self.stored_writer(file, writer, token))
    }

    pub async fn open_writer(
        self: Arc<Self>,
        OpenWriter { token, path, writer, .. }: OpenWriter,
        caller: Option<TokenId>,
    ) -> Result<OpenedWriter, Refusal> {
        let file = self.read(|catalog| catalog.resolve_file(&path))?;
        let file_token = self.clone().grant_file_token(GetFileToken { token, file }).await?;
        let servers = self.read(|catalog| {
            let up = catalog.servers().filter(|(number, _)| !catalog.down_since().contains_key(number));
            up.take(3).map(|(_, server)| server.addr.clone()).collect()
        });
        let stored_writer = self.stored_writer(file, writer, caller);
        Ok(OpenedWriter { added: Added, opened: self.opened(file), file_token, stored_writer, servers })
    }

    /// The id that primaries store for a writer that has this token (S8).
    pub(super) fn stored_writer(
        &self,
        file: protocol::FileId,
        writer: WriterId,
        token: Option<TokenId>,
    ) -> WriterId {
        let binding = self.read(Catalog::writer_key).zip(token);
        binding.map_or(writer, |(key, token)| writer.bind(&key, token, file))
    }

    pub async fn get_quotas(self: Arc<Self>, _: GetQuotas) -> Result<QuotaReport, Refusal> {
        Ok(self.read(Catalog::quota_report))
    }

    pub async fn set_quota(
        self: Arc<Self>,
        request: Once<SetQuota>,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.set_once(request, token, Command::SetQuota).await.map(drop)
    }

    /// Refuses in a cluster without credentials, where anyone could otherwise create a token that works once it is secured.
    fn check_secured(&self) -> Result<(), Refusal> {
        let open =
            || Refusal::Invalid("the cluster runs without credentials, so it has no tokens".to_owned());
        self.identity.credentials().map(drop).ok_or_else(open)
    }
}
