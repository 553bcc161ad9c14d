//! How far the times of each file's records may be ahead of their stamps, so that a search by time begins early enough (K8).

use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::messages::time_leads::{FREE_LEAD, LeadPermit, TimeLead};
use protocol::{ChunkIndex, FileId, LeaseId, RecordNumber, Refusal, TimeOfDay, Version};

use super::Catalog;
use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::snapshot::{TIME_LEADS, TIME_SET_BACK};

/// A lead that stays in use is logged this often.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60 * 60);

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct TimeLeads {
    /// A file has one for each power of two that has been declared, and so 55 at most. Each has the last lease that may use it.
    by_file: OrdMap<FileId, Vec<(TimeLead, Version)>>,
    /// How far operators have set the time back in all, and the latest time that they have set it back from.
    set_back: Option<(Duration, TimeOfDay)>,
}

impl TimeLeads {
    pub fn forget_file(&mut self, file: FileId) {
        self.by_file.remove(&file);
    }

    fn of(&self, file: FileId) -> impl Iterator<Item = (TimeLead, Version)> {
        self.by_file.get(&file).into_iter().flatten().copied()
    }
}

impl Table for TimeLeads {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(TIME_LEADS, table.of(|it| &it.by_file));
        parts.add_value(TIME_SET_BACK, table.of(|it| &it.set_back));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            TIME_LEADS => restore_entry(&mut self.by_file, id, bytes),
            _ => bytes.decode().map(|set_back| self.set_back = set_back),
        }
    }
}

/// The latest time that a record can have under a permit which is given at `now`.
fn latest_permitted(now: TimeOfDay, lead: Duration) -> TimeOfDay {
    let ahead = u64::try_from((LeadPermit::LIFETIME + lead).as_micros()).unwrap_or(u64::MAX);
    TimeOfDay(now.0.saturating_add(ahead))
}

impl Catalog {
    /// Once a lead's leases have been trimmed, a record that was years ahead costs later searches nothing.
    pub fn time_leads(&self, file: FileId) -> Vec<TimeLead> {
        let with_rows = self.untrimmed_rows(file, ChunkIndex(0)).next().map(|row| row.lease);
        let first_lease = self.leases_of(file).map(|it| it.lease.id.version).chain(with_rows).min();
        let stored = self.time_leads.of(file).filter(|(_, through)| first_lease <= Some(*through));
        let mut leads = Vec::from_iter(stored.map(|(lead, _)| lead));
        // The permits that were running then went on counting from the old time.
        if let Some((step, old_time)) = self.time_leads.set_back {
            let free = TimeLead { lead: FREE_LEAD, from: RecordNumber(0), latest: TimeOfDay(u64::MAX) };
            for TimeLead { lead, from, latest } in leads.clone().into_iter().chain([free]) {
                let latest = latest.min(latest_permitted(old_time, lead));
                leads.push(TimeLead { lead: lead.saturating_add(step), from, latest });
            }
        }
        leads.extend(self.end_of_old_records(file).map(TimeLead::unknown_below));
        leads
    }

    /// A number above those of all the records from before level 3, if the file has any. Windows came with the same level.
    fn end_of_old_records(&self, file: FileId) -> Option<RecordNumber> {
        let is_old = |version| self.predates_windows(LeaseId { file, version });
        let rows = self.untrimmed_rows(file, ChunkIndex(0)).take_while(|row| is_old(row.lease));
        let ends = rows.filter(|row| row.digest().records > 0).map(|row| self.number_after_chunk(file, &row));
        let unsealed = self.leases_of(file).filter(|it| is_old(it.lease.id.version)).map(|_| None);
        ends.chain(unsealed).map(|end| end.unwrap_or(RecordNumber(u64::MAX))).max()
    }

    /// Whether this permit may be given with nothing more logged.
    pub fn covers_time_lead(&self, file: FileId, LeadPermit { now, lead, through }: LeadPermit) -> bool {
        let mut same = self.time_leads.of(file).filter(|(it, _)| it.lead == lead);
        same.any(|(it, last)| through <= last && latest_permitted(now, lead) <= it.latest)
    }

    pub(super) fn note_time_lead(
        &mut self,
        file: FileId,
        lead: Duration,
        through: Version,
    ) -> Result<(), Refusal> {
        self.live_file(file)?;
        let from = self.file_numbers(file).next;
        let latest = latest_permitted(TimeOfDay::from(self.now()) + RENEWAL_INTERVAL, lead);
        let leads = self.time_leads.by_file.entry(file).or_default();
        match leads.iter_mut().find(|(it, _)| it.lead == lead) {
            Some((known, last)) => {
                known.latest = latest.max(known.latest);
                *last = through.max(*last);
            }
            None => leads.push((TimeLead { lead, from, latest }, through)),
        }
        Ok(())
    }

    pub(super) fn note_time_set_back(&mut self, step: Duration) {
        let (earlier_steps, old_time) = self.time_leads.set_back.unwrap_or_default();
        self.time_leads.set_back =
            Some((earlier_steps.saturating_add(step), old_time.max(self.now().into())));
    }
}
