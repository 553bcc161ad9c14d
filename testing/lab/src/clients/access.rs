//! How clients reach a cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::{Client, Token};
use coordinator_client::{CoordinatorClient, FileTokenCache};
use futures::{StreamExt, TryStreamExt};
use protocol::{Addr, FileId};
use rpc::{Identity, Pool};
use serde::{Deserialize, Serialize};

/// A cluster's coordinators, and a token if it is secured.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterAccess {
    pub coordinators: Vec<Addr>,
    /// As text, known to be well formed.
    token: Option<String>,
}

impl ClusterAccess {
    pub fn new(coordinators: Vec<Addr>, token: Option<String>) -> Result<Self> {
        token.as_deref().map(str::parse::<Token>).transpose()?;
        Ok(Self { coordinators, token })
    }

    /// Connections to the coordinators themselves, whichever of them leads.
    pub fn coordinator_pool(&self) -> Pool {
        Pool::new(Identity::client().with(self.credentials()).to_coordinators())
    }

    fn credentials(&self) -> Option<rpc::Credentials> {
        self.token.as_ref().map(|text| tls::for_token(&text.parse().expect("`new` parsed it")))
    }

    pub fn client(&self) -> Client {
        Client::with_credentials(self.coordinators.clone(), client::Config::default(), self.credentials())
    }

    /// Connections for raw requests to chunkservers about these files.
    pub async fn pool_for(&self, files: impl Iterator<Item = FileId>, timeout: Duration) -> Result<Pool> {
        let credentials = self.credentials();
        let token = credentials.as_ref().and_then(|credentials| credentials.token);
        let identity = Identity::client().with(credentials);
        let Some(token) = token else { return Ok(Pool::new(identity)) };
        let coordinators = CoordinatorClient::new(self.coordinators.clone(), identity.clone());
        let file_tokens = FileTokenCache::new(token, Arc::new(coordinators));
        let fetches = futures::stream::iter(files).map(|file| file_tokens.get(file, timeout));
        fetches.buffer_unordered(64).map_ok(drop).try_collect::<()>().await?;
        Ok(Pool::new(identity.with_authorization_source(file_tokens)))
    }
}
