//! Renewing a token, which gives it another secret under the same id, and retiring its older secrets.
//!
//! A token's first secret has the number 0, and each renewal's has the next.

use std::time::SystemTime;

use protocol::messages::tokens::{RenewToken, Renewals, TokenInfo};
use protocol::{Fingerprint, Refusal};
use serde::{Deserialize, Serialize};

use super::tokens::{IssuedToken, LIFETIME_MAX};

/// How many secrets a token has besides its newest. Those that have ended are kept too, so that their users are told why.
const OLDER_SECRETS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TokenSecret {
    pub number: u32,
    fingerprint: Fingerprint,
    /// Its token may expire sooner.
    pub expires: Option<SystemTime>,
}

impl TokenSecret {
    /// Why it is refused, though its token is good.
    pub fn problem(&self, token: &TokenInfo, now: SystemTime) -> Option<&'static str> {
        if self.number < token.renewals.retired {
            return Some("has been retired");
        }
        self.expires.filter(|expires| *expires <= now).map(|_| "has expired")
    }
}

impl IssuedToken {
    fn newest_secret(&self) -> TokenSecret {
        TokenSecret { number: self.info.renewals.count, fingerprint: self.secret, expires: self.info.expires }
    }

    fn secrets(&self) -> impl Iterator<Item = TokenSecret> {
        std::iter::once(self.newest_secret()).chain(self.older_secrets.iter().copied())
    }

    pub fn find_secret(&self, fingerprint: Fingerprint) -> Option<TokenSecret> {
        self.secrets().find(|it| it.fingerprint == fingerprint)
    }

    pub fn secret_numbered(&self, number: u32) -> Option<TokenSecret> {
        self.secrets().find(|it| it.number == number)
    }

    pub fn renew(&mut self, request: &RenewToken, now: SystemTime) -> Result<(), Refusal> {
        let &RenewToken { id, number, secret, lifetime, .. } = request;
        let invalid = |reason: &str| Err(Refusal::Invalid(format!("token {id} {reason}")));
        if self.info.revoked.is_some() {
            return invalid("has been revoked, and so can't be renewed");
        }
        if self.find_secret(secret).is_some_and(|it| it.number == number) {
            return Ok(());
        }
        let Renewals { count, retired, last } = *self.info.renewals;
        if number.checked_sub(1) != Some(count) {
            return invalid("has been renewed meanwhile; try again");
        }
        if lifetime > Some(LIFETIME_MAX) {
            return invalid("can't last for over 100 years");
        }
        if self.older_secrets.len() >= OLDER_SECRETS_MAX {
            let has_ended = |it: &TokenSecret| it.problem(&self.info, now).is_some();
            let Some(ended) = self.older_secrets.iter().position(has_ended) else {
                return invalid("has four secrets already; first run `tallyfs token renew --retire`");
            };
            self.older_secrets.remove(ended);
        }
        let replaced = self.newest_secret();
        let issued = last.unwrap_or(self.info.created);
        let same_lifetime =
            replaced.expires.map(|expires| expires.duration_since(issued).unwrap_or_default());
        // No later renewal brings back a secret that an earlier one has cut short.
        for older in self.older_secrets.iter_mut() {
            older.expires = older.expires.into_iter().chain(replaced.expires).min();
        }
        self.older_secrets.push(replaced);
        self.secret = secret;
        self.info.expires = lifetime.or(same_lifetime).map(|lifetime| now + lifetime);
        *self.info.renewals = Renewals { count: number, retired, last: Some(now) };
        Ok(())
    }
}
