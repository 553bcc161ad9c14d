//! Operator to coordinator: tokens. And client to coordinator: the file tokens that chunkservers ask for.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::changes::Once;
use super::namespace::Opened;
use crate::level::{Added, Hint};
use crate::{
    Addr, FileId, FilePath, FileToken, Fingerprint, RenewalTicket, Rights, TokenId, TokenKey, WriterId,
};

requests! {
    760: CreateToken => (), |_| Admin, repeatable "the caller draws the id, which stays taken when the token is revoked";
    761: RevokeToken => (), |_| Admin, repeatable "nothing undoes a revocation";
    762: ListTokens => Vec<TokenInfo>, |_| Admin, reads super::REPORT_BYTES;
    763: GetFileToken => GrantedFileToken, |it| File(Rights::ANY, it.file), reads 0;
    764: Once<RotateSigningKey> => (), |_| Admin, once nonce;
    765: RenewToken => (), |_| Admin, repeatable "each number of a secret is taken once";
    766: RetireSecrets => (), |_| Admin, repeatable "nothing undoes a retirement";
    308: RenewFileToken => GrantedFileToken, |_| Anyone, reads 0;
    768: ConfirmFileToken => GrantedFileToken, |_| Chunkserver, reads 0;
    770: GetWriterId => WriterId, |it| File(Rights::APPEND, it.file), reads 0;
    771: OpenWriter => OpenedWriter, |it| Path(Rights::APPEND, &it.path), reads 1 << 10;
    775: GetReadScope => FilePath, |_| Somewhere(Rights::READ), reads 0;
}

/// Creates a token. The caller draws the id and the secret, so this is safe to repeat, and the secret is in no log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateToken {
    pub id: TokenId,
    pub secret: Fingerprint,
    pub name: String,
    pub rights: Rights,
    pub scope: FilePath,
    /// `None` is until it is revoked.
    pub lifetime: Option<Duration>,
}

/// Revokes a token. It is no error if it is revoked already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokeToken {
    pub id: TokenId,
}

/// Gives a token another secret and a new expiry. Its older secrets last as long as they would have, or until it expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewToken {
    pub added: Added<3>,
    pub id: TokenId,
    /// One more than [`Renewals::count`].
    pub number: u32,
    pub secret: Fingerprint,
    /// `None` is the lifetime that the token was last given.
    pub lifetime: Option<Duration>,
}

/// Ends a token's secrets whose numbers are below this one, which is at most [`Renewals::count`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetireSecrets {
    pub added: Added<3>,
    pub id: TokenId,
    pub below: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListTokens;

/// Asks for the path under which the caller may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetReadScope(pub Added<1>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: TokenId,
    pub name: String,
    pub rights: Rights,
    /// The rights are over this path, and all under it.
    pub scope: FilePath,
    pub created: SystemTime,
    pub expires: Option<SystemTime>,
    pub revoked: Option<SystemTime>,
    pub renewals: Hint<3, Renewals>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewals {
    /// It is also the number of the newest secret.
    pub count: u32,
    /// The secrets with lower numbers have been retired.
    pub retired: u32,
    pub last: Option<SystemTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetFileToken {
    pub token: TokenKey,
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantedFileToken {
    pub file_token: FileToken,
    /// How long it is valid, unless its token expires or is revoked first.
    pub lifetime: Duration,
    /// Only a caller that has shown its token gets one.
    pub ticket: Hint<3, Option<RenewalTicket>>,
}

/// Client to chunkserver: asks for a new file token, which the server shares between all who use that token and file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewFileToken {
    pub added: Added<3>,
    pub ticket: RenewalTicket,
}

/// Chunkserver to leader: asks for the file token that the ticket's token would get now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmFileToken {
    pub added: Added<3>,
    pub ticket: RenewalTicket,
}

/// Replaces the key that signs file tokens, so that a stolen copy of the catalog can no longer forge them. Clients
/// find their file tokens refused, and fetch new ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RotateSigningKey;

/// Asks which id readers will see on the records that the caller appends to `file` as `writer` (S8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetWriterId {
    pub file: FileId,
    pub writer: WriterId,
}

/// An [`Open`](super::namespace::Open) of a file that exists, a [`GetFileToken`] and a [`GetWriterId`], in one call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenWriter {
    pub added: Added<3>,
    pub token: TokenKey,
    pub path: FilePath,
    pub writer: WriterId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedWriter {
    pub added: Added<3>,
    pub opened: Opened,
    pub file_token: GrantedFileToken,
    pub stored_writer: WriterId,
    /// A few chunkservers, which can say where the coordinators are if those are all replaced while the client is idle.
    pub servers: Vec<Addr>,
}
