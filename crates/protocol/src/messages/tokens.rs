//! Operator to coordinator: tokens. And client to coordinator: the file tokens that chunkservers ask for.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::changes::Once;
use crate::level::Added;
use crate::{FileId, FilePath, FileToken, Fingerprint, Rights, TokenId, TokenKey, WriterId};

requests! {
    760: CreateToken => (), |_| Admin, repeatable "the caller draws the id, which stays taken when the token is revoked";
    761: RevokeToken => (), |_| Admin, repeatable "nothing undoes a revocation";
    762: ListTokens => Vec<TokenInfo>, |_| Admin, reads super::REPORT_BYTES;
    763: GetFileToken => GrantedFileToken, |it| File(Rights::ANY, it.file), reads 0;
    764: Once<RotateSigningKey> => (), |_| Admin, once nonce;
    770: GetWriterId => WriterId, |it| File(Rights::APPEND, it.file), reads 0;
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
