//! Which gateway coordinates a group (K6). The one that has it keeps it, since some clients join again whenever it moves.
//!
//! A gateway claims a group from the leader before it serves it. A hash of the name only chooses who takes an unclaimed one.
//! Below level 3 there are no claims, and that hash alone decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerName;
use protocol::messages::kafka_rosters::{ClaimGroup, FindGroups, GROUPS_PER_PAGE, ReleaseGroup};
use protocol::{Fingerprint, LogIndex};
use rpc::WeakMap;
use runtime::Instant;

use crate::Broker;
use crate::registry::Gateway;

/// How often a claim that is in use is made again, which keeps a full catalog from dropping it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A claim is released once its group has been out of this gateway's memory for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Claims {
    by_name: Mutex<BTreeMap<ConsumerName, Claim>>,
    /// A group's members arrive together, and only one of their requests asks the leader.
    under_way: WeakMap<ConsumerName, tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy)]
struct Claim {
    index: LogIndex,
    /// It holds only during this tenure of the gateway in the registry.
    tenure: u64,
    made: Instant,
    used: Instant,
}

impl Broker {
    /// What the catalog knows a group by. Gateways with different roots are different clusters to Kafka's clients.
    pub(super) fn hash_of_group(&self, name: &str) -> Fingerprint {
        Fingerprint::of(format!("{name}\0{}", self.config.root).as_bytes())
    }

    fn has_claims(&self) -> bool {
        self.registry.client.known_level().has(Feature::EndedTopics)
    }

    fn claim_in(&self, tenure: u64, name: &ConsumerName) -> Option<Claim> {
        self.claims.by_name.lock().get(name).copied().filter(|it| it.tenure == tenure)
    }

    fn is_chosen_for(&self, name: &ConsumerName) -> bool {
        *self.registry.gateways().for_group(name.as_str()) == self.registry.own
    }

    /// The gateway's tenure in the registry, if it may keep the group in its memory now.
    pub(super) fn tenure_for(&self, name: &ConsumerName) -> Option<u64> {
        self.registry.tenure().filter(|it| self.claim_in(*it, name).is_some() || self.is_chosen_for(name))
    }

    pub(super) fn needs_claim(&self, tenure: u64, name: &ConsumerName) -> bool {
        self.has_claims()
            && self.claim_in(tenure, name).is_none_or(|it| it.made.elapsed() >= RENEWAL_INTERVAL)
    }

    /// Succeeds if the group is this gateway's. Clients retry the errors.
    pub(super) async fn claim(&self, tenure: u64, name: &ConsumerName) -> Result<(), ResponseError> {
        let under_way = self.claims.under_way.get(name.clone());
        let _turn = under_way.lock().await;
        if self.registry.tenure() != Some(tenure) {
            return Err(ResponseError::NotCoordinator);
        }
        if !self.needs_claim(tenure, name) {
            return Ok(());
        }
        let request = ClaimGroup {
            added: Added,
            group: self.hash_of_group(name.as_str()),
            gateway: self.registry.addr().clone(),
            is_chosen: self.tenure_for(name).is_some(),
        };
        match self.registry.client.call(&request).await {
            Ok(Some(index)) => {
                let now = runtime::now();
                self.claims
                    .by_name
                    .lock()
                    .insert(name.clone(), Claim { index, tenure, made: now, used: now });
                Ok(())
            }
            Ok(None) => {
                self.claims.by_name.lock().remove(name);
                self.groups.lock().remove_named(name);
                Err(ResponseError::NotCoordinator)
            }
            Err(_) => self.claim_in(tenure, name).map(drop).ok_or(ResponseError::NotCoordinator),
        }
    }

    /// The coordinator of each group, by the leader's word.
    pub(super) async fn find_groups(&self, names: &[&str]) -> Result<Vec<Gateway>, client::Error> {
        let mut claimants = Vec::new();
        for page in names.chunks(GROUPS_PER_PAGE).filter(|_| self.has_claims()) {
            let groups = page.iter().map(|name| self.hash_of_group(name)).collect();
            claimants.extend(self.registry.client.call(&FindGroups { added: Added, groups }).await?);
        }
        claimants.resize(names.len(), None);
        let gateways = self.registry.gateways();
        let claimants = claimants.iter().map(|it| gateways.find(it.as_ref()?));
        Ok(claimants
            .zip(names)
            .map(|(it, name)| it.unwrap_or_else(|| gateways.for_group(name)).clone())
            .collect())
    }

    /// Where to send a group's client without the leader's word. A gateway that doesn't have the group says so.
    pub(super) fn guess_gateway(&self, name: &str) -> Gateway {
        match name.parse().ok().and_then(|name| self.tenure_for(&name)) {
            Some(_) => self.registry.own.clone(),
            None => self.registry.gateways().for_group(name).clone(),
        }
    }

    /// Lets the groups go that nobody uses, so that they spread over gateways that have been added. Claims outlast a lapse, and
    /// one that fails to be released only keeps its group here.
    pub(super) fn release_idle_claims(self: &Arc<Self>, now: Instant) {
        let table = self.groups.lock();
        let is_registered = self.registry.tenure().is_some();
        let mut releases = Vec::new();
        self.claims.by_name.lock().retain(|name, claim| {
            if !is_registered || table.named(name).next().is_some() {
                claim.used = now;
            }
            let is_idle = now - claim.used >= IDLE_TIMEOUT;
            let release = || ReleaseGroup {
                added: Added,
                group: self.hash_of_group(name.as_str()),
                claim: claim.index,
            };
            releases.extend(is_idle.then(release));
            !is_idle
        });
        if !releases.is_empty() {
            let client = self.registry.client.clone();
            runtime::spawn(async move {
                for release in releases {
                    _ = client.call(&release).await;
                }
            });
        }
    }
}
