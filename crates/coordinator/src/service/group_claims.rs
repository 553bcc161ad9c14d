//! Keeping each of Kafka's groups on the gateway that has it, for as long as that runs (K6).

use std::sync::Arc;

use protocol::level::{Added, Feature};
use protocol::messages::kafka_rosters::{ClaimGroup, FindGroups, GROUPS_PER_PAGE, ReleaseGroup};
use protocol::{Addr, Fingerprint, LogIndex, Refusal};

use super::Leader;
use crate::catalog::{Command, GroupClaim, PlaceGroup};

impl Leader {
    fn group_claim(&self, group: Fingerprint) -> Option<GroupClaim> {
        self.read(|catalog| catalog.group_claim(group).cloned())
    }

    fn may_be_registered(&self, gateway: &Addr) -> bool {
        !self.knows_all_gateways() || self.gateways.lock().is_registered(gateway, runtime::now())
    }

    pub async fn find_groups(self: Arc<Self>, request: FindGroups) -> Result<Vec<Option<Addr>>, Refusal> {
        if request.groups.len() > GROUPS_PER_PAGE {
            return Err(Refusal::Invalid(format!("at most {GROUPS_PER_PAGE} groups can be found at once")));
        }
        let find =
            |group| self.group_claim(group).map(|it| it.gateway).filter(|it| self.may_be_registered(it));
        Ok(request.groups.into_iter().map(find).collect())
    }

    /// Even a gateway that has the group already takes a log entry. Its registration may have lapsed, and another's claim may be
    /// on its way into the log.
    pub async fn claim_group(self: Arc<Self>, request: ClaimGroup) -> Result<Option<LogIndex>, Refusal> {
        let ClaimGroup { group, gateway, is_chosen, .. } = request;
        self.read(|catalog| catalog.require(Feature::EndedTopics))?;
        let stored = self.group_claim(group);
        let holder = stored.as_ref().map(|it| &it.gateway).filter(|it| self.may_be_registered(it));
        if !holder.map_or(is_chosen, |it| *it == gateway) {
            return Ok(None);
        }
        if !self.gateways.lock().is_registered(&gateway, runtime::now()) {
            return Err(Refusal::NotYet(format!(
                "the gateway {gateway} has yet to register with this leader"
            )));
        }
        let placement = PlaceGroup { group, seen: stored.map(|it| it.index), gateway: Some(gateway.clone()) };
        match self.propose(Command::PlaceGroup(Added, placement)).await {
            Ok(_) => Ok(self.group_claim(group).filter(|it| it.gateway == gateway).map(|it| it.index)),
            Err(Refusal::Superseded(..)) => {
                Err(Refusal::NotYet("the group has just been claimed".to_owned()))
            }
            Err(refusal) => Err(refusal),
        }
    }

    pub async fn release_group(self: Arc<Self>, request: ReleaseGroup) -> Result<(), Refusal> {
        let ReleaseGroup { group, claim, .. } = request;
        self.read(|catalog| catalog.require(Feature::EndedTopics))?;
        let placement = PlaceGroup { group, seen: Some(claim), gateway: None };
        match self.propose(Command::PlaceGroup(Added, placement)).await {
            Ok(_) | Err(Refusal::Superseded(..)) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }
}
