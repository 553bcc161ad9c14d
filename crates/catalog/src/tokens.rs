//! Tokens, what each allows, and what chunkservers are told about them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::frame::FrameKey;
use protocol::level::{Feature, Hint, Since};
use protocol::messages::tokens::{CreateToken, RenewToken, RetireSecrets, TokenInfo};
use protocol::{
    Access, FileId, FilePath, FileToken, FileTokenRules, Fingerprint, LogIndex, Refusal, RenewalTicket,
    Rights, Secret, TokenId, TokenKey,
};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::snapshot::{RETIREMENT, TOKEN, WRITER_KEY};
use super::token_secrets::TokenSecret;

/// These three limits let the list of all tokens fit in one message.
const MAX_TOKENS: usize = 10_000;
const MAX_NAME_BYTES: usize = 100;
const MAX_SCOPE_BYTES: usize = 1024;
pub(super) const LIFETIME_MAX: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
/// How long an expired or revoked token stays in the list.
const EXPIRED_TOKEN_RETENTION: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// How long chunkservers are told of a revocation or a retirement. It outlasts any file token, with room for coordinators' clocks to differ.
const REVOCATION_RETENTION: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IssuedToken {
    pub info: TokenInfo,
    /// The newest.
    pub secret: Fingerprint,
    pub older_secrets: Since<3, Vec<TokenSecret>>,
    /// The entry that made it, or zero below level 3.
    pub made: Since<3, LogIndex>,
}

/// The signing key and the recent revocations, which go into every heartbeat reply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileTokens {
    key: Option<Secret>,
    /// In order of id.
    revocations: Vec<(TokenId, SystemTime)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Tokens {
    issued: OrdMap<TokenId, Arc<IssuedToken>>,
    /// Binds writer ids to tokens (S8), and gives the key to frames' tags (S10).
    writer_key: Option<Secret>,
    /// The count of retired secrets, and the time, of each token that has lately retired some.
    retirements: OrdMap<TokenId, (u32, SystemTime)>,
}

impl Tokens {
    /// The key never changes once it is set, since a writer keeps its id for as long as it runs.
    pub fn set_writer_key(&mut self, key: Secret) {
        self.writer_key.get_or_insert(key);
    }

    pub fn is_listed(&self, id: TokenId) -> bool {
        self.issued.contains_key(&id)
    }

    /// The entry that made a token, if that was at level 3.
    pub fn made(&self, id: TokenId) -> Option<LogIndex> {
        self.issued.get(&id).map(|it| *it.made).filter(|made| *made > LogIndex(0))
    }

    fn get_mut(&mut self, id: TokenId) -> Result<&mut IssuedToken, Refusal> {
        let unknown = || Refusal::Invalid(format!("there is no token {id}; see `tallyfs token list`"));
        self.issued.get_mut(&id).map(Arc::make_mut).ok_or_else(unknown)
    }

    fn remove_expired(&mut self, now: SystemTime) {
        let retention =
            if self.issued.len() >= MAX_TOKENS { Duration::ZERO } else { EXPIRED_TOKEN_RETENTION };
        let is_due = |it: &&TokenInfo| it.revoked.or(it.expires).is_some_and(|end| end + retention <= now);
        let due = self.issued.values().map(|issued| &issued.info).filter(is_due);
        for id in due.map(|info| info.id).collect::<Vec<_>>() {
            self.issued.remove(&id);
            self.retirements.remove(&id);
        }
    }
}

impl Table for Tokens {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(TOKEN, table.of(|it| &it.issued));
        parts.add_map(RETIREMENT, table.of(|it| &it.retirements));
        parts.add_value(WRITER_KEY, table.of(|it| &it.writer_key));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            TOKEN => restore_entry(&mut self.issued, id, bytes),
            RETIREMENT => restore_entry(&mut self.retirements, id, bytes),
            _ => bytes.decode().map(|key| self.writer_key = key),
        }
    }
}

impl Catalog {
    pub fn tokens(&self) -> impl Iterator<Item = &TokenInfo> {
        self.tokens.issued.values().map(|issued| &issued.info)
    }

    pub fn authorise(&self, key: &TokenKey, access: Access, now: SystemTime) -> Result<(), Refusal> {
        self.allows(self.authenticate(key, now)?.0, access)
    }

    /// Like [`authorise`](Self::authorise), for a token whose secret has been checked already.
    pub fn authorise_id(&self, id: TokenId, access: Access, now: SystemTime) -> Result<(), Refusal> {
        self.allows(check_valid(id, self.tokens.issued.get(&id), now)?, access)
    }

    pub fn retired_secrets_of(&self, id: TokenId) -> u32 {
        self.tokens.issued.get(&id).map_or(0, |it| it.info.renewals.retired)
    }

    pub fn scope_of(&self, id: TokenId, now: SystemTime) -> Result<FilePath, Refusal> {
        check_valid(id, self.tokens.issued.get(&id), now).map(|token| token.scope.clone())
    }

    pub(super) fn check_not_ended(&self, id: TokenId) -> Result<(), Refusal> {
        check_valid(id, self.tokens.issued.get(&id), self.now()).map(drop)
    }

    fn allows(&self, TokenInfo { id, rights, scope, .. }: &TokenInfo, access: Access) -> Result<(), Refusal> {
        if access != Access::Anyone {
            self.check_not_suspended(*id)?;
        }
        let covers = |needed, path: &FilePath| rights.cover_one_of(needed) && path.is_within(scope);
        let is_allowed = match access {
            Access::Anyone => true,
            Access::Path(needed, path) => covers(needed, path),
            Access::Move(from, to) => covers(Rights::ADMIN, from) && covers(Rights::ADMIN, to),
            Access::File(_, file) if self.node(self.source_of(file)).is_none() => {
                return Err(Refusal::Removed);
            }
            Access::File(needed, file) => rights.cover_one_of(needed) && self.is_in_scope(file, scope),
            Access::Somewhere(needed) => rights.cover_one_of(needed),
            Access::Observer => covers(Rights::READ, &FilePath::root()),
            Access::Admin => covers(Rights::ADMIN, &FilePath::root()),
            Access::Operator
            | Access::Chunkserver
            | Access::Coordinator
            | Access::Gateway
            | Access::Backup => {
                return Err(Refusal::Forbidden("no token allows that; it takes --credentials".to_owned()));
            }
        };
        let forbidden =
            || Refusal::Forbidden(format!("token {id} doesn't allow that: it has {rights} on {scope}"));
        is_allowed.then_some(()).ok_or_else(forbidden)
    }

    /// A file token with all the token's rights, which ends no later than the token or its secret does.
    pub fn file_token(
        &self,
        key: &TokenKey,
        file: FileId,
        now: SystemTime,
        lifetime: Duration,
    ) -> Result<FileToken, Refusal> {
        self.authorise(key, Access::File(Rights::ANY, file), now)?;
        let (token, secret) = self.authenticate(key, now)?;
        self.sign_file_token(token, secret, file, now, lifetime)
    }

    pub fn renewal_ticket(&self, of: &FileToken, now: SystemTime) -> Option<RenewalTicket> {
        Some(RenewalTicket::new(self.head.file_tokens.key.as_ref()?, of, since_epoch(now)))
    }

    /// The file token that the secret which a ticket was given to would get now.
    pub fn renew_file_token(
        &self,
        ticket: &RenewalTicket,
        now: SystemTime,
        lifetime: Duration,
    ) -> Result<FileToken, Refusal> {
        let FileToken { token: id, file, secret_number, .. } = ticket.0;
        let rules = self.file_token_rules(now).ok_or(Refusal::BadFileToken(file))?;
        rules.check_ticket(ticket, Duration::ZERO)?;
        self.authorise_id(id, Access::File(Rights::ANY, file), now)?;
        let issued = self.tokens.issued.get(&id).expect("the token has been authorised");
        let secret =
            issued.secret_numbered(*secret_number).filter(|it| it.problem(&issued.info, now).is_none());
        self.sign_file_token(&issued.info, secret.ok_or(Refusal::BadFileToken(file))?, file, now, lifetime)
    }

    fn sign_file_token(
        &self,
        token: &TokenInfo,
        secret: TokenSecret,
        file: FileId,
        now: SystemTime,
        lifetime: Duration,
    ) -> Result<FileToken, Refusal> {
        // Whoever may bring a file back from the trash may also check its chunks there.
        let may_undelete = token.rights.cover_one_of(Rights::ADMIN) && self.unpurged_file(file).is_ok();
        // A snapshot's chunks are read under the id of their source, which may have been removed (T13).
        if !self.pins.is_source(file) && !may_undelete {
            self.readable_file(file)?;
        }
        let until = token.expires.into_iter().chain(secret.expires).fold(now + lifetime, SystemTime::min);
        let signing_key =
            self.head.file_tokens.key.as_ref().expect("a leader with credentials begins by making one");
        Ok(FileToken::new(signing_key, token.id, secret.number, file, token.rights, since_epoch(until)))
    }

    /// `None` if no leader has ever had credentials.
    pub fn file_token_rules(&self, now: SystemTime) -> Option<FileTokenRules> {
        let FileTokens { key, revocations } = &self.head.file_tokens;
        let recent = revocations.iter().filter(|(_, at)| now < *at + REVOCATION_RETENTION);
        let revoked = recent.map(|(id, _)| *id).collect();
        let retirements =
            self.tokens.retirements.iter().filter(|(_, (_, at))| now < *at + REVOCATION_RETENTION);
        Some(FileTokenRules {
            retired: Hint(retirements.map(|(id, (count, _))| (*id, *count)).collect()),
            key: (*key)?,
            now: since_epoch(now),
            revoked,
            writer_key: self.tokens.writer_key?,
        })
    }

    pub fn writer_key(&self) -> Option<Secret> {
        self.tokens.writer_key
    }

    /// `None` only until the cluster's first leader has begun.
    pub fn frame_key(&self) -> Option<FrameKey> {
        self.tokens.writer_key.as_ref().map(FrameKey::derive)
    }

    /// Only someone who knows a token's secret is told what became of it.
    fn authenticate(&self, key: &TokenKey, now: SystemTime) -> Result<(&TokenInfo, TokenSecret), Refusal> {
        let issued = self.tokens.issued.get(&key.id);
        let secret = issued.and_then(|issued| issued.find_secret(key.secret.fingerprint()));
        let token = check_valid(key.id, issued.filter(|_| secret.is_some()), now)?;
        let secret = secret.expect("an unknown secret has been refused");
        secret.problem(token, now).map_or(Ok((token, secret)), |problem| {
            Err(Refusal::Unauthenticated(format!(
                "this secret of token {} {problem}; use its newest",
                key.id
            )))
        })
    }

    /// A removed file goes by the path that it had, so that its users are told of the removal.
    pub(crate) fn is_in_scope(&self, file: FileId, scope: &FilePath) -> bool {
        let path = self.path_of(file);
        let mut names = path.split('/').skip(1);
        scope.names().all(|name| names.next() == Some(name))
    }

    pub(super) fn set_signing_key(&mut self, key: Secret) {
        self.head.file_tokens.key = Some(key);
    }

    /// Ends every file token. The leader epoch must end too, and the next begins by making a new key.
    pub fn discard_signing_key(&mut self) {
        self.head.file_tokens.key = None;
    }

    pub(super) fn create_token(&mut self, request: CreateToken) -> Result<(), Refusal> {
        let CreateToken { id, secret, name, rights, scope, lifetime } = request;
        let invalid = |reason: &str| Err(Refusal::Invalid(reason.to_owned()));
        if let Some(earlier) = self.tokens.issued.get(&id) {
            return if earlier.find_secret(secret).is_some() {
                Ok(())
            } else {
                invalid("that id is taken; try again")
            };
        }
        if name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            return invalid("a token's name is at most 100 bytes, with no control characters");
        }
        if scope.as_str().len() > MAX_SCOPE_BYTES || lifetime > Some(LIFETIME_MAX) {
            return invalid("a token's path is at most 1024 bytes, and its life at most 100 years");
        }
        self.tokens.remove_expired(self.now());
        if self.tokens.issued.len() >= MAX_TOKENS {
            return invalid("the cluster has 10,000 tokens already; revoke some");
        }
        // Each heartbeat's reply lists these, and a revoked token makes way for a new one at once.
        let revocations = self.head.file_tokens.revocations.iter();
        if revocations.filter(|(_, at)| self.now() < *at + REVOCATION_RETENTION).count() >= MAX_TOKENS {
            return invalid(
                "10,000 tokens have been revoked in the last 15 minutes; wait before making more",
            );
        }
        let (created, expires) = (self.now(), lifetime.map(|lifetime| self.now() + lifetime));
        let info =
            TokenInfo { id, name, rights, scope, created, expires, revoked: None, renewals: Hint::default() };
        let made =
            Since::from(if self.has(Feature::ProducerIdBlocks) { self.head.applied } else { LogIndex(0) });
        self.tokens
            .issued
            .insert(id, Arc::new(IssuedToken { info, secret, older_secrets: Since::default(), made }));
        Ok(())
    }

    pub(super) fn renew_token(&mut self, request: &RenewToken) -> Result<(), Refusal> {
        let now = self.now();
        self.tokens.get_mut(request.id)?.renew(request, now)
    }

    pub(super) fn retire_secrets(
        &mut self,
        &RetireSecrets { id, below, .. }: &RetireSecrets,
    ) -> Result<(), Refusal> {
        let now = self.now();
        let renewals = &mut self.tokens.get_mut(id)?.info.renewals;
        if below > renewals.count {
            return Err(Refusal::Invalid(
                "a token's newest secret can't be retired; revoke the token".to_owned(),
            ));
        }
        if below > renewals.retired {
            renewals.retired = below;
            let earlier =
                self.tokens.retirements.iter().filter(|(_, (_, at))| now < *at + REVOCATION_RETENTION);
            self.tokens.retirements = earlier.map(|(id, it)| (*id, *it)).collect();
            self.tokens.retirements.insert(id, (below, now));
        }
        Ok(())
    }

    pub(super) fn revoke_token(&mut self, id: TokenId) -> Result<(), Refusal> {
        let now = self.now();
        let info = &mut self.tokens.get_mut(id)?.info;
        if info.revoked.is_none() {
            info.revoked = Some(now);
            let revocations = &mut self.head.file_tokens.revocations;
            revocations.retain(|(_, at)| now < *at + REVOCATION_RETENTION);
            revocations.insert(revocations.partition_point(|(other, _)| *other < id), (id, now));
        }
        Ok(())
    }
}

fn since_epoch(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn check_valid(
    id: TokenId,
    issued: Option<&Arc<IssuedToken>>,
    now: SystemTime,
) -> Result<&TokenInfo, Refusal> {
    let problem = match issued.map(|issued| &issued.info) {
        None => "is not one of this cluster's",
        Some(TokenInfo { revoked: Some(_), .. }) => "has been revoked",
        Some(TokenInfo { expires: Some(expires), .. }) if *expires <= now => "has expired",
        Some(info) => return Ok(info),
    };
    Err(Refusal::Unauthenticated(format!("token {id} {problem}; ask for a new one")))
}
