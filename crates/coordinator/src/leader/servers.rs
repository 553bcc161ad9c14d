//! Keeping in touch with chunkservers: registration, heartbeats, and noticing when those stop.

use std::sync::Arc;

use protocol::messages::admin::Reason;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat, Progress, Register, Registered, View};
use protocol::{Handle, Refusal};

use super::Leader;
use crate::catalog::{Catalog, Command, Grant, ServerNumber, Stage};

/// Keeps an entry of the log small, so that no seal waits long behind it.
const CHUNKS_PER_ENTRY: usize = 8192;
/// Routine heartbeats share this many quorum rounds in each interval, however many servers there are.
const ROUTINE_ROUNDS: u32 = 50;

impl Leader {
    pub async fn register(self: Arc<Self>, register: Register) -> Result<Registered, Refusal> {
        let known = |catalog: &Catalog| catalog.server_at(&register.addr).map(|_| register.addr.clone());
        self.leadership.confirm().await?;
        self.check_decision(known, register.decision).inspect_err(|_| {
            // A leader that has stopped can't register it, but shouldn't tell the operator that it is down.
            if let Some(number) = self.check_history().err().and(self.read(|it| it.server_at(&register.addr)))
            {
                self.roster.write().greet(number, runtime::now());
            }
        })?;
        let incarnation = register.incarnation;
        if !self.read(|catalog| catalog.is_registered(&register)) {
            self.check_for_clones(&register).await?;
            self.propose(Command::Register(register)).await?;
        }
        self.read(|catalog| {
            if let Some(number) = catalog.server_run_by(incarnation) {
                self.roster.write().greet(number, runtime::now());
            }
            Ok(Registered { cluster: self.cluster(), chunk_size: catalog.chunk_size() })
        })
    }

    /// A disk may move to another server. But if the last one is still running it, this is a copy, and each would
    /// take the disk from the other for ever.
    async fn check_for_clones(&self, register: &Register) -> Result<(), Refusal> {
        for id in &register.disks {
            let rival = self.read(|catalog| {
                let disk = catalog.disk_number(*id).filter(|disk| self.roster.read().is_up(*disk))?;
                catalog.server(catalog.disk(disk).server).filter(|it| it.addr != register.addr).cloned()
            });
            let Some(rival) = rival.filter(|rival| rival.incarnation != register.incarnation) else {
                continue;
            };
            if self.fences.call(&rival.addr, &Ping, self.tuning.nudge_time).await == Ok(rival.incarnation) {
                let complaint = format!(
                    "{} can't join: its disk {id} is a copy of one that {} is running; empty its directory",
                    register.addr, rival.addr
                );
                *self.last_clone.lock() = Some((runtime::now(), complaint.clone()));
                return Err(Refusal::Invalid(complaint));
            }
        }
        Ok(())
    }

    pub(super) fn clone_alarm(&self) -> Option<String> {
        let (refused, complaint) = self.last_clone.lock().clone()?;
        (refused.elapsed() < self.tuning.missing_time).then_some(complaint)
    }

    /// Answers after one quorum round. What the heartbeat calls for is committed in the background.
    pub async fn heartbeat(self: Arc<Self>, heartbeat: Heartbeat) -> Result<View, Refusal> {
        // The time is noted before the view is made, since a lease is taken to run out from then (S3).
        let is_known = self.read(|catalog| {
            let number = catalog.server_run_by(heartbeat.incarnation);
            number.is_some_and(|number| self.roster.write().hear(number, &heartbeat, runtime::now()))
        });
        if let Some(appends) = heartbeat.appends.as_ref().filter(|_| is_known) {
            self.chronicle.lock().note(appends, self.began.elapsed());
        }
        let known = |it: &Catalog| Some(it.server(it.server_run_by(heartbeat.incarnation)?)?.addr.clone());
        let confirmed = if is_known && self.is_routine(&heartbeat) {
            self.leadership.confirm_at_leisure(self.tuning.heartbeat_interval / ROUTINE_ROUNDS).await
        } else {
            self.leadership.confirm().await
        };
        let checked = confirmed.and_then(|()| self.check_decision(known, heartbeat.decision));
        if is_known || self.check_history().is_ok() {
            // A stranger to a leader that has stopped is told to register, and so says who it is.
            checked?;
        }
        self.read(|catalog| {
            if !is_known || catalog.server_run_by(heartbeat.incarnation).is_none() {
                return Err(Refusal::NotRegistered);
            }
            let leases = catalog.leases_naming(heartbeat.incarnation);
            leases
                .filter_map(|grant| self.remedy(grant, &heartbeat))
                .for_each(|command| self.suggest(command));
            self.gather_progress(catalog, &heartbeat);
            Ok(View {
                decision: catalog.decision(),
                assignments: catalog.assignments(heartbeat.incarnation),
                lease_time: catalog.settings().lease_time,
                interval: self.tuning.heartbeat_interval,
                passes: self.identity.credentials().and_then(|_| catalog.pass_rules(runtime::wall_time())),
            })
        })
    }

    /// Whether nobody is waiting for this server to hear of anything.
    fn is_routine(&self, heartbeat: &Heartbeat) -> bool {
        let is_settled = |grant: &Grant| grant.stage == Stage::Active && self.is_announced(grant.lease.id);
        !heartbeat.leaving
            && self.read(|catalog| catalog.leases_naming(heartbeat.incarnation).all(is_settled))
    }

    /// What to do about a lease, given what one of its servers says of itself.
    fn remedy(&self, grant: &Grant, heartbeat: &Heartbeat) -> Option<Command> {
        let lease = Some(&grant.lease).filter(|_| grant.stage.is_open())?;
        let seat = lease.seats.iter().position(|seat| seat.incarnation == heartbeat.incarnation)?;
        let report = heartbeat.disks.iter().find(|report| report.disk == lease.seats[seat].disk)?;
        let is_open = |handle: &Handle| handle.lease == lease.id && handle.index >= lease.unrecorded;
        let reason = match report.health {
            DiskHealth::Failed => Reason::DiskFailed,
            DiskHealth::Full => Reason::DiskFull,
            DiskHealth::Healthy if report.damaged.iter().any(is_open) => Reason::Damaged,
            DiskHealth::Healthy => {
                let roster = self.roster.read();
                let should_move =
                    roster.should_vacate(grant.disks[seat]) || roster.should_spread(grant.disks);
                return (grant.stage == Stage::Active && should_move).then_some(Command::HandOver(lease.id));
            }
        };
        Some(Command::End { lease: lease.id, reason, accused: Some(heartbeat.incarnation) })
    }

    fn gather_progress(&self, catalog: &Catalog, heartbeat: &Heartbeat) {
        let is_news = |progress: &&Progress| {
            catalog.lease(progress.lease).is_some_and(|grant| {
                grant.lease.primary().incarnation == heartbeat.incarnation && progress.commit > grant.commit
            })
        };
        for progress in heartbeat.progress.iter().filter(is_news) {
            self.progress.lock().insert(progress.lease, progress.clone());
            self.progress_arrived.notify_one();
        }
    }

    /// Records finished chunks and raises limits, for all leases together. What fails is reported again.
    pub(super) async fn record_progress(self: Arc<Self>) {
        let reach = self.tuning.reach(self.read(Catalog::chunk_size));
        loop {
            self.progress_arrived.notified().await;
            let mut waiting = std::mem::take(&mut *self.progress.lock()).into_values().peekable();
            while waiting.peek().is_some() {
                let (mut reports, mut chunks) = (Vec::new(), 0);
                while let Some(progress) = waiting.next_if(|_| chunks < CHUNKS_PER_ENTRY) {
                    chunks += 1 + progress.chunks.len();
                    reports.push(progress);
                }
                let _ = self.propose(Command::Progress { reports, reach }).await;
            }
            runtime::sleep(self.tuning.progress_interval).await;
        }
    }

    /// Ends the leases of servers that go missing. Replicas usually accuse one long before this, unless it is
    /// cut off from the coordinator alone, or all three are gone.
    pub(super) async fn keep_watch(self: Arc<Self>) {
        let interval = self.roster.read().tick_interval();
        loop {
            runtime::sleep(interval).await;
            let now = runtime::now();
            let missing = self.roster.write().tick(now);
            missing.into_iter().for_each(|number| self.read(|catalog| self.give_up_on(catalog, number)));
            self.complaints.lock().forget_old(now, &self.tuning);
            self.news.forget_unawaited();
        }
    }

    fn give_up_on(self: &Arc<Self>, catalog: &Catalog, number: ServerNumber) {
        let Some(server) = catalog.server(number) else { return };
        tracing::warn!(server = %server.addr, "a server has missed its heartbeats");
        for grant in catalog.leases_naming(server.incarnation).filter(|grant| grant.stage.is_open()) {
            let (lease, accused) = (grant.lease.id, Some(server.incarnation));
            self.suggest(Command::End { lease, reason: Reason::MissedHeartbeats, accused });
        }
    }
}
