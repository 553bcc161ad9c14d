//! Waiting for the chunkservers to say whether the coordinators have lost history (S19). A leader that restarted members have
//! elected may be on old data, and only the servers can show that.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::heartbeat::{Heartbeat, Register, RegisterPartial};
use protocol::{Addr, DiskId, LogIndex, Refusal};
use tokio::sync::SetOnce;

use super::Leader;
use super::witness_panel::{describe_remedy, is_missing};
use crate::catalog::{Catalog, DiskNumber, DiskState, PanelMember, WitnessState};
use crate::servers::ServerRegistry;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct HistoryCheck {
    /// The servers that have shown a log position in our history, until the check is done.
    heard: Mutex<BTreeSet<Addr>>,
    /// The disks that those servers have open.
    shown: Mutex<BTreeSet<DiskId>>,
    /// The disks that have come back as old images.
    old_images: Mutex<BTreeSet<DiskId>>,
    /// The servers that have come back with a blank disk in place of each that they had.
    replaced: Mutex<BTreeSet<Addr>>,
    /// `--third-disk-timeout` is set, by which the operator vouches that no disk is ever put back to an image.
    trusts_disks: bool,
    done: SetOnce<()>,
}

impl HistoryCheck {
    pub fn new(is_done: bool, trusts_disks: bool) -> Self {
        Self {
            heard: Mutex::default(),
            shown: Mutex::default(),
            old_images: Mutex::default(),
            replaced: Mutex::default(),
            trusts_disks,
            done: SetOnce::new_with(is_done.then_some(())),
        }
    }

    pub fn is_done(&self) -> bool {
        self.done.initialized()
    }

    pub fn note_heard(&self, server: Option<Addr>) {
        self.heard.lock().extend(server);
    }

    /// A registration wouldn't do, since the position of a disk that has opened late comes only after it.
    pub fn note_disks_of(&self, heartbeat: &Heartbeat) {
        if !self.is_done() {
            self.shown.lock().extend(heartbeat.disks.iter().map(|report| report.disk));
        }
    }

    pub async fn until_done(&self) {
        self.done.wait().await;
    }

    fn state_of_disk(&self, catalog: &Catalog, disk: DiskNumber) -> WitnessState {
        let Some(holder) = catalog.holder(disk) else { return WitnessState::Gone };
        if self.old_images.lock().contains(&holder.disk) {
            return WitnessState::Gone;
        }
        if self.shown.lock().contains(&holder.disk) {
            return WitnessState::Answered;
        }
        // Blank servers alone never end the check.
        let is_replaced = self.replaced.lock().contains(&holder.addr);
        if is_replaced && !self.heard.lock().is_empty() { WitnessState::Gone } else { WitnessState::Silent }
    }

    /// Any one of a member's disks may be the only one that saved a change.
    fn state_of(&self, catalog: &Catalog, member: &PanelMember) -> WitnessState {
        let has_disk = |state: &_| {
            catalog.member_disks(member).iter().any(|disk| self.state_of_disk(catalog, *disk) == *state)
        };
        [WitnessState::Silent, WitnessState::Gone]
            .into_iter()
            .find(has_disk)
            .unwrap_or(WitnessState::Answered)
    }

    fn silent_disks(&self, catalog: &Catalog, member: &PanelMember) -> Vec<DiskNumber> {
        let disks = catalog.member_disks(member).into_iter();
        disks.filter(|disk| self.state_of_disk(catalog, *disk) == WitnessState::Silent).collect()
    }

    fn is_enough(&self, catalog: &Catalog, state: impl Fn(&PanelMember) -> WitnessState) -> bool {
        catalog.panels_to_check().iter().all(|panel| panel.has_checked(self.trusts_disks, &state))
    }

    fn has_heard_panel(&self, catalog: &Catalog) -> bool {
        self.is_enough(catalog, |member| self.state_of(catalog, member))
    }

    /// Refuses if the check can't end without some server or disk that is missing.
    pub fn refuse_if_stuck(&self, catalog: &Catalog, registry: &ServerRegistry) -> Result<(), Refusal> {
        if self.is_done() {
            return Ok(());
        }
        let may_show = |disk| {
            let disk = catalog.disk(disk);
            disk.state == DiskState::Present && !is_missing(registry, disk.server)
        };
        let at_best = |member: &PanelMember| match self.state_of(catalog, member) {
            WitnessState::Silent if self.silent_disks(catalog, member).into_iter().all(may_show) => {
                WitnessState::Answered
            }
            state => state,
        };
        if self.is_enough(catalog, at_best) { Ok(()) } else { Err(self.refusal(catalog)) }
    }

    fn refusal(&self, catalog: &Catalog) -> Refusal {
        let members = catalog.panels_to_check().into_iter().flat_map(|panel| panel.members);
        let awaited = BTreeSet::from_iter(members.flat_map(|member| self.silent_disks(catalog, &member)));
        Refusal::NotYet(format!(
            "too few chunkservers have been heard from since the coordinators restarted, so they can't tell whether they \
             have their newest data; {}",
            describe_remedy(catalog, awaited.into_iter(), |addr| self.heard.lock().contains(addr))
        ))
    }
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

    /// While too many servers are missing the caller does the waiting, so that it can say why when it gives up.
    pub(super) async fn until_servers_have_reported(&self) -> Result<(), Refusal> {
        let done = &self.history_check.done;
        while !done.initialized() {
            self.read(|catalog| self.history_check.refuse_if_stuck(catalog, &self.registry.read()))?;
            let _ = runtime::timeout(self.config.heartbeat_interval, done.wait()).await;
        }
        Ok(())
    }

    /// Refuses, without waiting, unless the servers have had their say and raised no alarm.
    pub(super) fn require_checked_history(&self) -> Result<(), Refusal> {
        self.history_check
            .done
            .get()
            .ok_or_else(|| self.read(|catalog| self.history_check.refusal(catalog)))?;
        self.check_history()
    }

    /// Keeps a blank server out until the check is done, since it would agree with any history.
    pub(super) fn hold_back_if_blank(&self, register: &Register, is_partial: bool) -> Result<(), Refusal> {
        if !self.history_check.is_done() && self.read(|catalog| is_blank(catalog, register)) {
            runtime::cover("a blank server waits for the check of the history");
            let replaced = &self.history_check.replaced;
            if !is_partial && self.read(|catalog| catalog.would_replace_every_disk(register)) {
                replaced.lock().insert(register.addr.clone());
            }
            return Err(self.read(|catalog| self.history_check.refusal(catalog)));
        }
        Ok(())
    }

    /// Keeps a server with an old image out too. Once it had registered, the next leader couldn't tell the image from the disk.
    pub(super) fn hold_back_if_old(&self, register: &Register) -> Result<(), Refusal> {
        let check = &self.history_check;
        if check.is_done() {
            return Ok(());
        }
        let old = self.read(|catalog| catalog.old_images_in(register));
        if old.is_empty() {
            check.old_images.lock().retain(|disk| !register.disks.contains(disk));
            return Ok(());
        }
        check.old_images.lock().extend(old);
        check.shown.lock().extend(&register.disks);
        Err(self.read(|catalog| check.refusal(catalog)))
    }

    /// With no named panel, keeps out a server that has just lost a disk. Once it had registered, that disk would seem to have
    /// gone before any history that is lost, and wouldn't be waited for.
    pub(super) fn hold_back_if_short_of_a_disk(
        &self,
        register: &Register,
        is_partial: bool,
    ) -> Result<(), Refusal> {
        let check = &self.history_check;
        self.read(|catalog| {
            if check.is_done()
                || catalog.has_named_witnesses()
                || !catalog.would_miss_a_disk(register, is_partial)
            {
                return Ok(());
            }
            check.shown.lock().extend(&register.disks);
            Err(check.refusal(catalog))
        })
    }

    /// Waits for the alarm, or until so many of the panel have been heard that one has witnessed each confirmed change.
    ///
    /// That witness may be on an old image itself, so the check also waits for every other server, unless it is missing and
    /// has had as long since the first was heard.
    pub(super) async fn finish_history_check(self: Arc<Self>) {
        let mut first_heard = None;
        let mut is_waiting = || {
            let (registry, heard) = (self.registry.read(), self.history_check.heard.lock());
            let unheard = || registry.states().filter(|(_, state)| !heard.contains(&state.server.addr));
            let is_early = heard.is_empty()
                || first_heard.get_or_insert_with(runtime::now).elapsed() < self.config.heartbeat_timeout;
            unheard().next().is_some() && (is_early || unheard().any(|(_, state)| !state.missing))
        };
        while !self.history_check.is_done()
            && self.check_history().is_ok()
            && (is_waiting() || !self.read(|catalog| self.history_check.has_heard_panel(catalog)))
        {
            runtime::sleep(POLL_INTERVAL).await;
        }
        let alarm = self.history_alarm.lock();
        self.leadership.set_history_checked(alarm.is_none());
        let _ = self.history_check.done.set(());
    }
}
