//! Asking the leader about the cluster, at most once a second however many are looking.

use std::sync::Arc;
use std::time::Duration;

use coordinator_client::CoordinatorClient;
use protocol::level::Added;
use protocol::messages::admin::{ClusterStatus, Status};
use protocol::messages::consumers::{GetLagReport, LagReport};
use protocol::messages::housekeeping::{GetRepairInfo, ListServers, RepairInfo, ServerInfo};
use protocol::messages::members::{ListMembers, Member};
use protocol::messages::quotas::{ByteReport, GetByteReport};
use protocol::messages::recovery::GetLoss;
use protocol::messages::relay::{Hop, Relayed};
use protocol::messages::traffic::{GetTraffic, Traffic};
use protocol::messages::upgrade::{GetUpgrade, Upgrade};
use protocol::{Addr, Principal, Request, TokenId};
use rpc::{CallError, Identity};
use runtime::Instant;
use tokio::sync::Mutex;

const CACHE_MAX_AGE: Duration = Duration::from_millis(900);
/// Long enough for an election, and well within a scrape's limit.
const TIMEOUT: Duration = Duration::from_secs(3);

pub struct Observer {
    coordinators: CoordinatorClient,
    latest: Mutex<Option<(Instant, Arc<Overview>)>>,
}

pub struct Overview {
    pub status: Result<ClusterStatus, CallError>,
    pub is_history_lost: bool,
    pub members: Vec<Member>,
    pub servers: Vec<ServerInfo>,
    pub repair: Option<RepairInfo>,
    pub traffic: Traffic,
    pub upgrade: Option<Upgrade>,
    pub lags: Option<LagReport>,
    pub space: Option<ByteReport>,
}

impl Observer {
    pub fn new(addr: Addr, identity: Identity) -> Self {
        Self { coordinators: CoordinatorClient::new(vec![addr], identity), latest: Mutex::default() }
    }

    pub async fn ask<R: Request>(&self, request: R) -> Result<R::Reply, CallError> {
        self.coordinators.call(&request, TIMEOUT).await
    }

    /// Asks in a token's name, so that the leader checks the token's rights against its own catalog.
    pub async fn ask_as<R: Request>(
        &self,
        token: Option<TokenId>,
        request: R,
    ) -> Result<R::Reply, CallError> {
        match token.map(Principal::Token) {
            Some(principal) => {
                self.ask(Relayed::new(Hop::ToLeader { principal, retired: None.into() }, request)).await
            }
            None => self.ask(request).await,
        }
    }

    pub async fn overview(&self) -> Arc<Overview> {
        let mut latest = self.latest.lock().await;
        if let Some((_, overview)) = latest.as_ref().filter(|(made, _)| made.elapsed() < CACHE_MAX_AGE) {
            return overview.clone();
        }
        let (status, loss, members, servers, repair, traffic, upgrade) = tokio::join!(
            self.ask(Status),
            self.ask(GetLoss),
            self.ask(ListMembers),
            self.ask(ListServers),
            self.ask(GetRepairInfo),
            self.ask(GetTraffic),
            self.ask(GetUpgrade),
        );
        let space = if upgrade.is_ok() { self.ask(GetByteReport(Added)).await.ok() } else { None };
        let lags = if upgrade.is_ok() { self.ask(GetLagReport(Added)).await.ok() } else { None };
        let overview = Arc::new(Overview {
            status,
            is_history_lost: matches!(loss, Ok(Some(_))),
            members: members.unwrap_or_default(),
            servers: servers.unwrap_or_default(),
            repair: repair.ok(),
            traffic: traffic.unwrap_or_default(),
            upgrade: upgrade.ok(),
            lags,
            space,
        });
        latest.insert((runtime::now(), overview)).1.clone()
    }
}
