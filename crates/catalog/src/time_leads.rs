//! How far the times of each file's records may be ahead of their stamps, so that a search by time begins early enough (K8).

use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::messages::time_leads::TimeLead;
use protocol::{FileId, Refusal, TimeOfDay};

use super::Catalog;
use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::snapshot::TIME_LEADS;

/// A permitted record may be stamped this much later, after its writer has waited or been paused.
const APPEND_DELAY_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// A lead that stays in use is logged this often.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60 * 60);

/// A file has one for each power of two that has been declared, and so 55 at most.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct TimeLeads(OrdMap<FileId, Vec<TimeLead>>);

impl TimeLeads {
    pub fn forget_file(&mut self, file: FileId) {
        self.0.remove(&file);
    }
}

impl Table for TimeLeads {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(TIME_LEADS, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

impl Catalog {
    pub fn time_leads(&self, file: FileId) -> &[TimeLead] {
        self.time_leads.0.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Whether a permit for this lead may be given with nothing more logged.
    pub fn covers_time_lead(&self, file: FileId, lead: Duration, now: TimeOfDay) -> bool {
        let mut same = self.time_leads(file).iter().filter(|it| it.lead == lead);
        same.any(|it| it.from <= now && now + APPEND_DELAY_MAX <= it.until)
    }

    pub(super) fn note_time_lead(&mut self, file: FileId, lead: Duration) -> Result<(), Refusal> {
        self.live_file(file)?;
        let from = TimeOfDay::from(self.now());
        let until = from + RENEWAL_INTERVAL + APPEND_DELAY_MAX;
        let leads = self.time_leads.0.entry(file).or_default();
        match leads.iter_mut().find(|it| it.lead == lead) {
            Some(known) => {
                *known = TimeLead { lead, from: from.min(known.from), until: until.max(known.until) }
            }
            None => leads.push(TimeLead { lead, from, until }),
        }
        Ok(())
    }
}
