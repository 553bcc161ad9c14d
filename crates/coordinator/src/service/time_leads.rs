//! The requests about records whose times are ahead of the cluster's clock (K8).

use std::sync::Arc;
use std::time::Duration;

use protocol::Refusal;
use protocol::level::Added;
use protocol::messages::time_leads::{
    ANY_LEASE, DeclareRecordTime, FREE_LEAD, LeadPermit, ListTimeLeads, TimeLead, lead_of,
};

use super::Leader;
use crate::catalog::Command;

/// A lead of up to this costs searches too little to be worth logging for each lease.
const SHORT_LEAD_MAX: Duration = Duration::from_secs(4096);

impl Leader {
    pub async fn declare_record_time(
        self: Arc<Self>,
        DeclareRecordTime { file, time_ms, lease, .. }: DeclareRecordTime,
    ) -> Result<LeadPermit, Refusal> {
        let now = self.clock.settled_now();
        let needed = lead_of(time_ms, now);
        if needed <= FREE_LEAD {
            return Ok(LeadPermit { now, lead: FREE_LEAD, through: ANY_LEASE });
        }
        let lead = Duration::from_secs((needed.as_secs() + 1).next_power_of_two());
        let permit =
            LeadPermit { now, lead, through: if lead <= SHORT_LEAD_MAX { ANY_LEASE } else { lease } };
        if !self.read(|catalog| catalog.covers_time_lead(file, permit)) {
            self.propose(Command::NoteTimeLead(Added, file, lead, permit.through)).await?;
        }
        Ok(permit)
    }

    pub async fn list_time_leads(self: Arc<Self>, request: ListTimeLeads) -> Result<Vec<TimeLead>, Refusal> {
        Ok(self.read(|catalog| catalog.time_leads(request.file)))
    }
}
