//! Telling the leader of a record whose time is ahead of the cluster's clock, before it is appended (K8).

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::FileId;
use protocol::level::{Added, Feature};
use protocol::messages::time_leads::{DeclareRecordTime, FREE_LEAD, LeadPermit, lead_of};
use runtime::Instant;

use crate::{Client, Error};

const FILES_MAX: usize = 1 << 16;

/// The leader's permits, each with the time at which it arrived.
#[derive(Default)]
pub(crate) struct LeadPermits {
    /// Its lead is [`FREE_LEAD`], which holds in every file.
    latest: Option<(LeadPermit, Instant)>,
    by_file: BTreeMap<FileId, (LeadPermit, Instant)>,
}

impl LeadPermits {
    /// This machine's time of day plays no part, since it may be the very clock that is fast.
    fn cover(&self, file: FileId, time_ms: i64, now: Instant) -> bool {
        self.latest.iter().chain(self.by_file.get(&file)).any(|(permit, arrived)| {
            let age: Duration = now - *arrived;
            age < LeadPermit::LIFETIME && lead_of(time_ms, permit.now + age) <= permit.lead
        })
    }

    fn insert(&mut self, file: FileId, permit: LeadPermit, now: Instant) {
        self.latest = Some((LeadPermit { lead: FREE_LEAD, ..permit }, now));
        if self.by_file.len() >= FILES_MAX {
            self.by_file.clear();
        }
        self.by_file.extend((permit.lead > FREE_LEAD).then_some((file, (permit, now))));
    }
}

impl Client {
    /// Returns once a search by time would find a record with this time in the file. It seldom has to ask the leader.
    #[doc(hidden)]
    pub async fn declare_record_time(&self, file: FileId, time_ms: i64) -> Result<(), Error> {
        let permits = &self.shared.lead_permits;
        if self.shared.identity.level().has(Feature::TimeLeads)
            && !permits.lock().cover(file, time_ms, runtime::now())
        {
            let permit = Box::pin(self.call(&DeclareRecordTime { added: Added, file, time_ms })).await?;
            permits.lock().insert(file, permit, runtime::now());
        }
        Ok(())
    }
}
