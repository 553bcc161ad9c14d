//! The requests about records whose times are ahead of the cluster's clock (K8).

use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::time_leads::{
    DeclareRecordTime, FREE_LEAD, LeadPermit, ListTimeLeads, TimeLead, lead_of,
};
use protocol::{Refusal, TimeOfDay};

use super::Leader;
use crate::catalog::Command;

impl Leader {
    pub async fn declare_record_time(
        self: Arc<Self>,
        DeclareRecordTime { file, time_ms, .. }: DeclareRecordTime,
    ) -> Result<LeadPermit, Refusal> {
        let now = TimeOfDay::from(self.clock.time_of_day());
        let needed = lead_of(time_ms, now);
        if needed <= FREE_LEAD {
            return Ok(LeadPermit { now, lead: FREE_LEAD });
        }
        let lead = Duration::from_secs((needed.as_secs() + 1).next_power_of_two());
        if !self.read(|catalog| catalog.covers_time_lead(file, lead, now)) {
            self.propose(Command::NoteTimeLead(Added, file, lead)).await?;
        }
        Ok(LeadPermit { now, lead })
    }

    pub async fn list_time_leads(self: Arc<Self>, request: ListTimeLeads) -> Result<Vec<TimeLead>, Refusal> {
        Ok(self.read(|catalog| catalog.time_leads(request.file).to_vec()))
    }
}
