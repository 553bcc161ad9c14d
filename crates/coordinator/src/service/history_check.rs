//! Waiting for the chunkservers to say whether the coordinators have lost history (S19). A leader that restarted members have
//! elected may be on old data, and only the servers can show that.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::messages::heartbeat::{Heartbeat, Register, RegisterPartial};
use protocol::{Addr, LogIndex, Refusal};
use tokio::sync::SetOnce;

use super::Leader;
use crate::catalog::{Catalog, DiskState};

/// With no more servers silent than this, one of every lease's three servers has reported.
pub(super) const UNREPORTED_SERVERS_MAX: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct HistoryCheck {
    /// The servers that have shown a log position in our history, until the check is done.
    heard: Mutex<BTreeSet<Addr>>,
    done: SetOnce<()>,
}

impl HistoryCheck {
    pub fn new(is_done: bool) -> Self {
        Self { heard: Mutex::default(), done: SetOnce::new_with(is_done.then_some(())) }
    }

    pub fn is_done(&self) -> bool {
        self.done.initialized()
    }

    pub fn note_heard(&self, server: Option<Addr>) {
        self.heard.lock().extend(server);
    }
}

fn unchecked() -> Refusal {
    Refusal::NotYet(
        "no chunkserver has been heard from since the coordinators restarted, so they can't tell whether they have \
         their newest data; start the chunkservers, or if all their disks are destroyed, `tallyfs server forget` each"
            .to_owned(),
    )
}

/// How far the sender of a heartbeat or a registration knows the log to have gone. It is `None` for any other request.
pub(super) fn reported_index(request: &dyn Any) -> Option<LogIndex> {
    let position = match request.downcast_ref::<Heartbeat>() {
        Some(heartbeat) => heartbeat.log_position.max(heartbeat.leases_as_of),
        None => {
            let partial = request.downcast_ref().map(|RegisterPartial(register)| register);
            partial.or(request.downcast_ref::<Register>())?.log_position
        }
    };
    Some(position.map_or(LogIndex(0), |position| position.index))
}

/// Whether a server that is registering can say nothing about the history: it has none of the cluster's disks, and shows no loss.
fn is_blank(catalog: &Catalog, register: &Register) -> bool {
    let mut known_disks = register.disks.iter().filter_map(|id| catalog.disk_number(*id));
    known_disks.all(|disk| catalog.disk(disk).state == DiskState::Destroyed)
        && register.log_position.is_none_or(|position| catalog.is_in_history(position))
}

impl Leader {
    /// Waits until the servers have had their say, and refuses if they have raised the alarm.
    pub async fn await_checked_history(&self) -> Result<(), Refusal> {
        self.until_servers_have_reported().await?;
        self.check_history()
    }

    /// While every server is missing the caller does the waiting, so that it can say why when it gives up.
    pub(super) async fn until_servers_have_reported(&self) -> Result<(), Refusal> {
        let done = &self.history_check.done;
        while !done.initialized() {
            if self.history_check.heard.lock().is_empty() && self.are_all_servers_missing() {
                return Err(unchecked());
            }
            let _ = runtime::timeout(self.config.heartbeat_interval, done.wait()).await;
        }
        Ok(())
    }

    /// Refuses, without waiting, unless the servers have had their say and raised no alarm.
    pub(super) fn require_checked_history(&self) -> Result<(), Refusal> {
        self.history_check.done.get().ok_or_else(unchecked)?;
        self.check_history()
    }

    /// Keeps a blank server out until the check is done, since it would agree with any history.
    pub(super) fn hold_back_if_blank(&self, register: &Register) -> Result<(), Refusal> {
        let is_held_back = |catalog: &Catalog| catalog.has(Feature::Witnesses) && is_blank(catalog, register);
        if !self.history_check.is_done() && self.read(is_held_back) {
            runtime::cover("a blank server waits for the check of the history");
            return Err(unchecked());
        }
        Ok(())
    }

    fn are_all_servers_missing(&self) -> bool {
        let registry = self.registry.read();
        registry.states().next().is_some() && registry.states().all(|(_, state)| state.missing)
    }

    /// Waits for every server to be heard, since any may be the only witness that is running, or for the alarm. It makes do
    /// with fewer once the others are missing, and have had as long since the first was heard. It never makes do with none.
    pub(super) async fn finish_history_check(self: Arc<Self>) {
        let has_witnesses = self.read(|catalog| catalog.has(Feature::Witnesses));
        let unheard_max = if has_witnesses { 0 } else { UNREPORTED_SERVERS_MAX };
        let mut first_heard = None;
        let mut is_waiting = || {
            let (registry, heard) = (self.registry.read(), self.history_check.heard.lock());
            let unheard = || registry.states().filter(|(_, state)| !heard.contains(&state.server.addr));
            let is_early = heard.is_empty()
                || first_heard.get_or_insert_with(runtime::now).elapsed() < self.config.heartbeat_timeout;
            unheard().count() > unheard_max && (is_early || unheard().any(|(_, state)| !state.missing))
        };
        while !self.history_check.is_done() && self.check_history().is_ok() && is_waiting() {
            runtime::sleep(POLL_INTERVAL).await;
        }
        let alarm = self.history_alarm.lock();
        self.leadership.set_history_checked(alarm.is_none());
        let _ = self.history_check.done.set(());
    }
}
