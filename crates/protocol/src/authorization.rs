//! What a client sends with each request: its token to a coordinator, and a file token for one file to a chunkserver.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::level::{Hint, Since};
use crate::{FileId, Refusal, Rights, TokenId, WriterId};

/// The credential that follows a request on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authorization {
    Token(TokenKey),
    FileToken(FileToken),
}

impl Authorization {
    pub fn token(&self) -> TokenId {
        match self {
            Self::Token(key) => key.id,
            Self::FileToken(file_token) => file_token.token,
        }
    }
}

/// 256 bits that are never printed, and are compared in constant time.
#[derive(Clone, Copy, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn draw(mut random: impl FnMut() -> u64) -> Self {
        let mut bytes = [0; 32];
        bytes.chunks_mut(8).for_each(|word| word.copy_from_slice(&random().to_le_bytes()));
        Self(bytes)
    }

    /// The secret's hash, which the coordinators keep so that their disks hold no token.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.0)
    }

    /// A secret for another purpose, which gives nothing of this one away.
    pub(crate) fn derive(&self, purpose: &str) -> Self {
        Self(blake3::derive_key(purpose, &self.0))
    }

    /// A hash that nobody can compute without the secret.
    pub(crate) fn hash(&self, bytes: &[u8]) -> u64 {
        let hash = blake3::keyed_hash(&self.0, bytes);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from_bytes(self.0) == other.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The hash of a list, which the same bytes don't have if they are divided in another way.
    pub fn of_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        Self(hasher.finalize().into())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The part of a token that a coordinator is sent. What it allows is in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    pub id: TokenId,
    pub secret: Secret,
}

/// A client's credential for a secured cluster: all that it needs, both to be let in and to tell the cluster from an
/// impostor. Parse one from the text that `tallyfs token create` prints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    /// The token's id and secret, which the client presents.
    pub key: TokenKey,
    /// The fingerprint of the authority that signed the nodes' certificates.
    pub authority: Fingerprint,
}

/// A token that doesn't parse. The error doesn't quote the text, which may be most of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a Tallyfs token; `tallyfs token create` makes one")]
pub struct BadToken;

impl Token {
    /// What the text of every token begins with, so that a leaked one is easy to search for.
    pub const PREFIX: &str = "tfs1_";

    /// The text that parses as this token. It isn't `Display`, so that it can't be logged by accident.
    pub fn reveal(&self) -> String {
        let bytes = [&self.key.id.0.to_be_bytes()[..], &self.key.secret.0, &self.authority.0].concat();
        format!("{}{}", Self::PREFIX, BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let parse = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(Self::PREFIX)?).ok()?;
            let (id, rest) = bytes.split_first_chunk()?;
            let (secret, authority) = rest.split_first_chunk()?;
            let key = TokenKey { id: TokenId(u64::from_be_bytes(*id)), secret: Secret(*secret) };
            Some(Self { key, authority: Fingerprint(authority.try_into().ok()?) })
        };
        parse().ok_or(BadToken)
    }
}

/// A secret that a cluster's coordinators, chunkservers and operators share. It grants no right. It only lets a caller show,
/// before a costly TLS handshake, that it needn't wait behind strangers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeKey(Secret);

impl NodeKey {
    const LABEL: &str = "Tallyfs node key: ";

    /// Every certificate of one authority comes with the same node key, which doesn't give the authority's key away.
    pub fn derive(authority_key: &[u8]) -> Self {
        Self(Secret(blake3::derive_key("Tallyfs node key", authority_key)))
    }

    /// A line for a credentials file. Other readers of PEM skip it.
    pub fn reveal(&self) -> String {
        format!("{}{}\n", Self::LABEL, BASE64_URL_SAFE_NO_PAD.encode(self.0.0))
    }

    /// Finds the line that [`reveal`](Self::reveal) wrote.
    pub fn find_in(text: &str) -> Option<Self> {
        let encoded = text.lines().find_map(|line| line.strip_prefix(Self::LABEL))?;
        Some(Self(Secret(BASE64_URL_SAFE_NO_PAD.decode(encoded.trim()).ok()?.try_into().ok()?)))
    }

    pub fn sign(&self, stamp: &[u8; 16]) -> [u8; 32] {
        blake3::keyed_hash(&self.0.0, stamp).into()
    }

    pub fn has_signed(&self, stamp: &[u8; 16], signature: [u8; 32]) -> bool {
        Secret(self.sign(stamp)) == Secret(signature)
    }
}

/// A capability, signed by a coordinator, that tells chunkservers what rights a token has over one file. It is like
/// HDFS's block token, and is needed because chunkservers know neither paths nor tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileToken {
    pub token: TokenId,
    pub file: FileId,
    pub rights: Rights,
    /// When it expires, by the coordinator's clock, since the Unix epoch.
    pub until: Duration,
    mac: Secret,
    /// Which of the token's secrets it was granted to.
    pub secret_number: Since<3, u32>,
}

impl FileToken {
    pub fn new(
        key: &Secret,
        token: TokenId,
        secret_number: u32,
        file: FileId,
        rights: Rights,
        until: Duration,
    ) -> Self {
        // A token that has never been renewed keeps level 2's signature.
        let rights_and_secret = u64::from(rights.0) | u64::from(secret_number) << 32;
        let words = [token.0, file.0, rights_and_secret, until.as_secs(), until.subsec_nanos().into()];
        let mac = Secret(blake3::keyed_hash(&key.0, words.map(u64::to_le_bytes).as_flattened()).into());
        Self { token, file, rights, until, mac, secret_number: secret_number.into() }
    }
}

/// Lets its holder renew a file token at a chunkserver, which must never see the token itself. It is signed with another key than
/// file tokens are, so neither can stand for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalTicket(pub FileToken);

impl RenewalTicket {
    pub const LIFETIME: Duration = Duration::from_secs(3600);
    const KEY_PURPOSE: &str = "Tallyfs renewal ticket";

    /// `now` is the coordinator's time, since the Unix epoch.
    pub fn new(key: &Secret, of: &FileToken, now: Duration) -> Self {
        let key = key.derive(Self::KEY_PURPOSE);
        Self(FileToken::new(&key, of.token, *of.secret_number, of.file, of.rights, now + Self::LIFETIME))
    }
}

impl WriterId {
    /// The id that is stored when a token's holder appends under this one (S8).
    ///
    /// The hash is keyed because 64 bits are few enough to search for an id that gives another token's.
    #[must_use]
    pub fn bind(self, key: &Secret, token: TokenId, file: FileId) -> Self {
        Self(key.hash([token.0, file.0, self.0].map(u64::to_le_bytes).as_flattened()))
    }
}

/// What a chunkserver needs in order to check file tokens. Each heartbeat reply brings it afresh.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTokenRules {
    /// The key that signs file tokens.
    pub key: Secret,
    /// The coordinator's time, so that a chunkserver's own time of day is never relied on.
    pub now: Duration,
    /// The revoked tokens that may still have unexpired file tokens, sorted.
    pub revoked: Vec<TokenId>,
    /// The key for [`WriterId::bind`].
    pub writer_key: Secret,
    /// The tokens whose retired secrets may still have unexpired file tokens, sorted, each with the count of those secrets.
    pub retired: Hint<3, Vec<(TokenId, u32)>>,
}

impl FileTokenRules {
    /// Checks that a file token allows a request. `age` is how long ago these rules were asked for.
    pub fn check(
        &self,
        file_token: &FileToken,
        needed: Rights,
        file: FileId,
        age: Duration,
    ) -> Result<(), Refusal> {
        self.check_signed_by(&self.key, file_token, needed, file, age)
    }

    /// Checks that a ticket is genuine and has yet to expire. It may outlast the news of its token's end, so only the leader can
    /// say that it is good.
    pub fn check_ticket(&self, RenewalTicket(ticket): &RenewalTicket, age: Duration) -> Result<(), Refusal> {
        let key = self.key.derive(RenewalTicket::KEY_PURPOSE);
        self.check_signed_by(&key, ticket, Rights::ANY, ticket.file, age)
    }

    fn check_signed_by(
        &self,
        key: &Secret,
        file_token: &FileToken,
        needed: Rights,
        file: FileId,
        age: Duration,
    ) -> Result<(), Refusal> {
        let &FileToken { token, secret_number: Since(secret_number), .. } = file_token;
        let genuine =
            FileToken::new(key, token, secret_number, file_token.file, file_token.rights, file_token.until);
        let retirement = self.retired.binary_search_by_key(&token, |(token, _)| *token);
        if file_token.mac != genuine.mac || file_token.until <= self.now.saturating_add(age) {
            Err(Refusal::BadFileToken(file))
        } else if self.revoked.binary_search(&file_token.token).is_ok() {
            Err(Refusal::Unauthenticated(format!("token {} has been revoked", file_token.token)))
        } else if retirement.is_ok_and(|nth| secret_number < self.retired[nth].1) {
            Err(Refusal::Unauthenticated(format!("this secret of token {token} has been retired")))
        } else if file_token.file != file || !file_token.rights.cover_one_of(needed) {
            Err(Refusal::Forbidden(format!("token {} may not do that to this file", file_token.token)))
        } else {
            Ok(())
        }
    }
}
