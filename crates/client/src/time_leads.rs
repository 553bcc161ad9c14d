//! Telling the leader of a record whose time is ahead of the cluster's clock, before it is appended (K8).

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::level::{Added, Feature};
use protocol::messages::time_leads::{ANY_LEASE, DeclareRecordTime, FREE_LEAD, LeadPermit, lead_of};
use protocol::{FileId, Version};
use runtime::Instant;

use crate::{Client, Error};

const FILES_MAX: usize = 1 << 16;
/// The least time between two renewals in the background.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The leader's permits, each with the time at which it arrived.
#[derive(Default)]
pub(crate) struct LeadPermits {
    /// Its lead is [`FREE_LEAD`], which holds in every file.
    latest: Option<(LeadPermit, Instant)>,
    by_file: BTreeMap<FileId, (LeadPermit, Instant)>,
    last_renewal: Option<Instant>,
}

impl LeadPermits {
    /// The age of the newest permit that covers a record. This machine's time of day plays no part, since it may be the very
    /// clock that is fast.
    fn age_of_cover(&self, file: FileId, time_ms: i64, lease: Version, now: Instant) -> Option<Duration> {
        let all = self.latest.iter().chain(self.by_file.get(&file)).filter(|(it, _)| lease <= it.through);
        let covering = all.filter(|(it, arrived)| lead_of(time_ms, it.now + (now - *arrived)) <= it.lead);
        covering.map(|(_, arrived)| now - *arrived).min().filter(|age| *age < LeadPermit::LIFETIME)
    }

    fn begin_renewal(&mut self, now: Instant) -> bool {
        let is_due = self.last_renewal.is_none_or(|last| last + RENEWAL_INTERVAL <= now);
        self.last_renewal = if is_due { Some(now) } else { self.last_renewal };
        is_due
    }

    fn insert(&mut self, file: FileId, permit: LeadPermit, now: Instant) {
        self.latest = Some((LeadPermit { lead: FREE_LEAD, through: ANY_LEASE, ..permit }, now));
        if self.by_file.len() >= FILES_MAX {
            self.by_file.clear();
        }
        self.by_file.extend((permit.lead > FREE_LEAD).then_some((file, (permit, now))));
    }
}

impl Client {
    /// Whether a search by time would find a record with this time, in a lease up to this one.
    #[doc(hidden)]
    pub fn has_lead_permit(&self, file: FileId, time_ms: i64, lease: Version) -> bool {
        let (mut permits, now) = (self.shared.lead_permits.lock(), runtime::now());
        let age = permits.age_of_cover(file, time_ms, lease, now);
        // A busy writer then never waits for the leader, as during an election.
        if age >= Some(LeadPermit::LIFETIME / 2) && permits.begin_renewal(now) {
            let client = self.clone();
            runtime::spawn(async move { _ = client.fetch_lead_permit(file, time_ms, lease).await });
        }
        age.is_some() || !self.shared.identity.level().has(Feature::TimeLeads)
    }

    /// Returns once that is so. It seldom has to ask the leader.
    #[doc(hidden)]
    pub async fn declare_record_time(&self, file: FileId, time_ms: i64, lease: Version) -> Result<(), Error> {
        if self.has_lead_permit(file, time_ms, lease) {
            return Ok(());
        }
        Box::pin(self.fetch_lead_permit(file, time_ms, lease)).await
    }

    async fn fetch_lead_permit(&self, file: FileId, time_ms: i64, lease: Version) -> Result<(), Error> {
        let permit = self.call(&DeclareRecordTime { added: Added, file, time_ms, lease }).await?;
        self.shared.lead_permits.lock().insert(file, permit, runtime::now());
        Ok(())
    }
}
