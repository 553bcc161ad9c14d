//! Finding out which release each node runs, and finalizing an upgrade.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::level::Level;
use protocol::messages::heartbeat::Register;
use protocol::messages::upgrade::{
    Finalize, GetRelease, GetUpgrade, ListOldClients, NodeRelease, OldClient, Release, Upgrade,
};
use protocol::{Addr, Incarnation, Refusal, Role};
use rpc::{Identity, Pool};

use super::Leader;
use crate::catalog::{Catalog, Command, Stage};

/// How many servers are asked for their releases at once.
const CONCURRENT_CALLS_MAX: usize = 256;
/// The pause between the hand-overs that follow a finalization.
const HAND_OVER_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Releases {
    members: Pool,
    /// What each server's process has answered.
    of_servers: Mutex<BTreeMap<Incarnation, Release>>,
    /// The level of each process that was refused registration because history has been lost. No survey would find those.
    of_refused: Mutex<BTreeMap<Incarnation, Level>>,
    /// Held while servers are asked, so that however many callers there are, each server is asked once.
    surveying: tokio::sync::Mutex<()>,
}

impl Releases {
    pub fn new(identity: &Identity) -> Self {
        let members = Pool::new(identity.to_coordinators());
        Self {
            members,
            of_servers: Mutex::default(),
            of_refused: Mutex::default(),
            surveying: Default::default(),
        }
    }
}

impl Leader {
    pub async fn get_upgrade(self: Arc<Self>, GetUpgrade: GetUpgrade) -> Result<Upgrade, Refusal> {
        self.leadership.confirm().await?;
        Ok(self.survey(GetUpgrade::SURVEY_TIMEOUT).await)
    }

    /// A server that goes back to the old release just after it has answered is refused like one that was down.
    pub async fn finalize(self: Arc<Self>, Finalize { level }: Finalize) -> Result<(), Refusal> {
        if level > self.read(Catalog::level) {
            self.raise_level(level).await?;
        }
        Ok(())
    }

    async fn raise_level(self: &Arc<Self>, level: Level) -> Result<(), Refusal> {
        self.survey_afresh(Finalize::SURVEY_TIMEOUT).await.check_all_support(level)?;
        self.propose(Command::Finalize(level)).await?;
        tracing::info!(%level, "the upgrade is finalized");
        self.spawn(self.clone().hand_over_every_lease());
        // The first entry at the new level is what raises the format of each member's directory.
        self.propose(Command::AdvanceUptime).await.map(drop)
    }

    /// Asks a server that can't register for its level, since the catalog may lack its address. It tries again if this fails.
    pub(super) async fn note_level_of_refused(&self, Register { addr, incarnation, .. }: &Register) {
        let levels = &self.releases.of_refused;
        if self.read(Catalog::level) < Level::NEWEST && !levels.lock().contains_key(incarnation) {
            let pool = Pool::new(self.identity.clone());
            if let Ok(release) = pool.call(addr, &GetRelease, self.config.heartbeat_timeout).await {
                levels.lock().insert(*incarnation, release.level);
                // Surveys know this address by the process that last registered there, which may have run another release.
                let registered = self.read(|it| Some(it.server(it.server_at(addr)?)?.incarnation));
                self.releases.of_servers.lock().extend(registered.map(|process| (process, release)));
            }
        }
    }

    /// Finalizes again if the history that was lost had done so. The servers' disks can't go back to the catalog's level.
    pub(super) async fn raise_level_to_servers(&self) -> Result<(), Refusal> {
        if self.read(Catalog::level) == Level::NEWEST {
            return Ok(());
        }
        let mut upgrade = self.survey_afresh(self.config.heartbeat_timeout).await;
        let levels = upgrade.nodes.iter().filter_map(|node| Some(node.release.as_ref()?.level));
        let of_refused = self.releases.of_refused.lock().values().copied().max();
        let Some(level) = levels.chain(of_refused).max().filter(|level| *level > upgrade.level) else {
            return Ok(());
        };
        upgrade.nodes.retain(|node| node.role == Role::Coordinator && node.release.is_some());
        upgrade.check_all_support(level)?;
        self.leadership.propose(self.clock.stamp(Command::Finalize(level.min(Level::NEWEST)))).await.map(drop)
    }

    /// A lease keeps the rules of the level that it was granted at. The next leader goes on with any that are left.
    pub(super) async fn hand_over_every_lease(self: Arc<Self>) {
        self.history_check.until_done().await;
        let catalog = self.read(Catalog::clone);
        let leases =
            Vec::from_iter(catalog.leases().map(|it| it.lease.id).filter(|it| catalog.predates_windows(*it)));
        drop(catalog);
        for lease in leases {
            if self.read(|catalog| catalog.lease(lease).is_some_and(|grant| grant.stage == Stage::Active)) {
                runtime::cover("a lease is handed over after an upgrade");
                drop(self.propose(Command::hand_over(lease)).await);
                runtime::sleep(HAND_OVER_INTERVAL).await;
            }
        }
    }

    async fn survey_afresh(&self, timeout: Duration) -> Upgrade {
        self.releases.of_servers.lock().clear();
        self.survey(timeout).await
    }

    async fn survey(&self, timeout: Duration) -> Upgrade {
        let members =
            join_all(self.consensus.members().into_iter().map(|it| self.survey_member(it, timeout)));
        let (members, servers) = futures::join!(members, self.survey_servers(timeout));
        let (mut nodes, old_clients): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        nodes.extend(servers);
        Upgrade { level: self.read(Catalog::level), nodes, old_clients: merge(old_clients.concat()) }
    }

    async fn survey_member(&self, addr: Addr, timeout: Duration) -> (NodeRelease, Vec<OldClient>) {
        let pool = &self.releases.members;
        let (release, old_clients) = futures::join!(
            pool.call(&addr, &GetRelease, timeout),
            pool.call(&addr, &ListOldClients, timeout)
        );
        let node = NodeRelease { addr, role: Role::Coordinator, release: release.ok(), is_down: false };
        (node, old_clients.unwrap_or_default())
    }

    async fn survey_servers(&self, timeout: Duration) -> Vec<NodeRelease> {
        let Releases { of_servers, surveying, .. } = &self.releases;
        let mut servers: Vec<_> = (self.registry.read().states())
            .map(|(_, state)| (state.server.addr.clone(), state.server.incarnation, state.missing))
            .collect();
        servers.sort();
        // A call that times out may close its connection, so these share none with fences or repair.
        let pool = &Pool::new(self.identity.clone());
        let ask = |(addr, incarnation, is_down): (Addr, Incarnation, bool)| async move {
            if is_down || of_servers.lock().contains_key(&incarnation) {
                return;
            }
            if let Ok(release) = pool.call(&addr, &GetRelease, timeout).await {
                of_servers.lock().insert(incarnation, release);
            }
            pool.disconnect(&addr, "it has been asked");
        };
        let asking = async {
            let _surveying = surveying.lock().await;
            futures::stream::iter(servers.clone()).for_each_concurrent(CONCURRENT_CALLS_MAX, ask).await;
        };
        let _ = runtime::timeout(timeout, asking).await;

        let running: BTreeSet<_> =
            servers.iter().filter(|(.., is_down)| !is_down).map(|(_, it, _)| *it).collect();
        let mut known = of_servers.lock();
        known.retain(|incarnation, _| running.contains(incarnation));
        let describe = |(addr, incarnation, is_down)| NodeRelease {
            addr,
            role: Role::Chunkserver,
            release: known.get(&incarnation).cloned(),
            is_down,
        };
        servers.into_iter().map(describe).collect()
    }
}

/// One row for each address out of all the members' lists, with the most recently seen first.
fn merge(mut clients: Vec<OldClient>) -> Vec<OldClient> {
    clients.sort_by_key(|client| (client.ip, client.silent_for));
    let merged = clients
        .chunk_by(|a, b| a.ip == b.ip)
        .map(|rows| OldClient { token: rows.iter().find_map(|row| row.token), ..rows[0] });
    let mut merged: Vec<_> = merged.collect();
    merged.sort_by_key(|client| client.silent_for);
    merged
}
