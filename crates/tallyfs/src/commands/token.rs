use std::time::{Duration, SystemTime};

use anyhow::Result;
use client::Client;
use protocol::level::{Added, Feature};
use protocol::messages::tokens::{
    CreateToken, ListTokens, RenewToken, RetireSecrets, RevokeToken, RotateSigningKey, TokenInfo,
};
use protocol::messages::upgrade::GetLevel;
use protocol::{FilePath, Fingerprint, Rights, Secret, TokenId, TokenKey};
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::output::{self, say, show};
use crate::units::show_time;
use crate::{Global, units};

/// Give clients their rights in a secured cluster, and take them away
#[derive(clap::Subcommand)]
pub enum Token {
    /// Print a new token. It can't be shown again
    Create {
        /// read, append or admin, or several with commas between. Admin includes the other two
        #[arg(long, value_name = "RIGHTS")]
        rights: Rights,
        /// The rights are over this path, and all beneath it
        #[arg(long, default_value = "/")]
        path: FilePath,
        /// How long it lasts [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = units::duration)]
        expires: Option<Duration>,
        /// Whom it is for, as shown by `token list`
        #[arg(long, default_value = "")]
        name: String,
    },
    /// Print a new secret for a token, which keeps its id and rights, so that its clients can change over while they run
    ///
    /// Give the clients the new secret, and then run this again with --retire. Until then, the older secrets last as long as they
    /// would have.
    Renew {
        /// As shown by `token list`
        id: String,
        /// How long it lasts from now [default: as long as it was last given]
        #[arg(long, value_name = "TIME", value_parser = units::duration)]
        expires: Option<Duration>,
        /// Make no secret, but end all except the newest, as quickly as `token revoke` would
        #[arg(long, conflicts_with = "expires")]
        retire: bool,
    },
    /// End a token at once at the coordinator, and within a heartbeat at every chunkserver
    Revoke {
        /// As shown by `token list`
        id: String,
    },
    /// Show every token, and for a week those that have ended
    List,
    /// Replace the key that chunkservers check clients by, if a coordinator's disk or a backup may have been stolen
    ///
    /// Tokens stay good. Running clients pause for up to a heartbeat, and carry on.
    RotateKey,
}

impl Token {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        match self {
            Self::Create { rights, path, expires, name } => {
                let authority = authority_of(global)?;
                let key @ TokenKey { id, secret } =
                    TokenKey { id: TokenId(runtime::random()), secret: Secret::draw(runtime::random) };
                let secret = secret.fingerprint();
                client
                    .change(&CreateToken { id, secret, name, rights, scope: path.clone(), lifetime: expires })
                    .await?;
                say!("Token {id} has {rights} on {path}");
                reveal(protocol::Token { key, authority }, global.json)
            }
            Self::Renew { id, expires, retire: false } => {
                let authority = authority_of(global)?;
                let TokenInfo { id, renewals, .. } = find_renewable(&client, &id).await?;
                let key = TokenKey { id, secret: Secret::draw(runtime::random) };
                let (number, secret) = (renewals.count.saturating_add(1), key.secret.fingerprint());
                client.change(&RenewToken { added: Added, id, number, secret, lifetime: expires }).await?;
                say!(
                    "Token {id} has a new secret. Once its clients have that, run `tallyfs token renew {id} --retire`"
                );
                reveal(protocol::Token { key, authority }, global.json)
            }
            Self::Renew { id, retire: true, .. } => {
                let TokenInfo { id, renewals, .. } = find_renewable(&client, &id).await?;
                if renewals.count == 0 {
                    return Err(Exit::Failed
                        .because(format!("token {id} has only one secret; renew it first, or revoke it")));
                }
                client.change(&RetireSecrets { added: Added, id, below: renewals.count }).await?;
                say!("Only the newest secret of token {id} works now");
                Ok(())
            }
            Self::Revoke { id } => Ok(client.change(&RevokeToken { id: parse_id(&id)? }).await?),
            Self::List => list(client.call(&ListTokens).await?, global.json),
            Self::RotateKey => {
                client.change(&RotateSigningKey).await?;
                say!("The key is replaced. Each chunkserver drops the old one at its next heartbeat.");
                Ok(())
            }
        }
    }
}

fn authority_of(global: &Global) -> Result<Fingerprint> {
    let open = || Exit::Failed.because("the cluster runs without credentials, so it has no tokens");
    global.cluster.login.authority().ok_or_else(open)
}

fn reveal(token: protocol::Token, as_json: bool) -> Result<()> {
    if as_json {
        output::json(&json!({ "id": token.key.id.to_string(), "token": token.reveal() }))
    } else {
        show!("{}", token.reveal())
    }
}

async fn find_renewable(client: &Client, id: &str) -> Result<TokenInfo> {
    let id = parse_id(id)?;
    let found = client.call(&ListTokens).await?.into_iter().find(|it| it.id == id);
    client.call(&GetLevel).await?.require(Feature::TokenRenewals).map_err(client::Error::from)?;
    found.ok_or_else(|| Exit::Failed.because(format!("there is no token {id}; see `tallyfs token list`")))
}

pub fn parse_id(text: &str) -> Result<TokenId> {
    // The text isn't quoted back, in case it is the token itself.
    let bad = |_| Exit::Usage.because("give the token's id, which `tallyfs token list` shows");
    Ok(TokenId(u64::from_str_radix(text, 16).map_err(bad)?))
}

fn list(mut tokens: Vec<TokenInfo>, as_json: bool) -> Result<()> {
    tokens.sort_by_key(|token| token.created);
    let state = |token: &TokenInfo| match token {
        TokenInfo { revoked: Some(_), .. } => "revoked",
        TokenInfo { expires: Some(expires), .. } if *expires <= SystemTime::now() => "expired",
        TokenInfo { renewals, .. } if renewals.retired < renewals.count => "renewed",
        _ => "good",
    };
    if as_json {
        let describe = |it: &TokenInfo| {
            json!({
                "id": it.id.to_string(), "name": it.name, "rights": it.rights.to_string(), "path": it.scope,
                "state": state(it), "created": show_time(it.created), "expires": it.expires.map(show_time),
            })
        };
        return output::json(&Value::from_iter(tokens.iter().map(describe)));
    }
    let row = |it: &TokenInfo| {
        let expires = it.expires.map_or("never".to_owned(), show_time);
        [
            it.id.to_string(),
            state(it).to_owned(),
            it.rights.to_string(),
            it.scope.to_string(),
            expires,
            it.name.clone(),
        ]
    };
    output::listing(["ID", "STATE", "RIGHTS", "PATH", "EXPIRES", "NAME"], tokens.iter().map(row))
}
