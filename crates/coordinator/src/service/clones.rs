//! Refusing a *clone*: a process that has a running server's address, or a copy of one of its disks. If both were let in,
//! each would take the address or the disk from the other for ever.
//!
//! A clone has the same bytes as a server that has restarted or moved, but no process can be copied. So the evidence is
//! which incarnation answers at an address, and whether one that was taken for dead comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, Register};
use protocol::{Addr, DiskId, Incarnation, Refusal};
use rpc::Connection;
use runtime::Instant;

use super::{Leader, alarms};
use crate::catalog::{Catalog, Command, DiskNumber, DiskState};

/// A clone asks again several times a second, so one that hasn't for this long is taken to have stopped.
const CLONE_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// This allows for a handshake on a busy machine, and still ends well before the server gives up on its request.
const PING_TIMEOUT: Duration = Duration::from_millis(500);

/// The processes that this leader has refused or displaced.
#[derive(Default)]
pub(super) struct Clones(BTreeMap<Incarnation, Suspect>);

struct Suspect {
    last_seen: Instant,
    alarm: Option<String>,
    /// It came to its address while an earlier process was still running there.
    has_taken_address: bool,
    /// The catalog keeps this for only one process at each address, and many may have been made from one template.
    copied_disk: Option<DiskId>,
}

impl Clones {
    fn note(&mut self, process: Incarnation, now: Instant) -> &mut Suspect {
        self.0.retain(|_, suspect| now - suspect.last_seen < CLONE_TIMEOUT);
        let new = Suspect { last_seen: now, alarm: None, has_taken_address: false, copied_disk: None };
        self.0.entry(process).and_modify(|suspect| suspect.last_seen = now).or_insert(new)
    }
}

/// What is known of a *newcomer* that asks for the address at which an *incumbent* process is registered.
#[derive(Clone, Copy)]
struct AddressClaim {
    /// This leader has had a heartbeat from the incumbent.
    was_incumbent_heard: bool,
    is_incumbent_missing: bool,
    /// The newcomer has one of the incumbent's disks, or a copy of it.
    shares_disk: bool,
    /// The incumbent has saved a later stamp on that disk than the newcomer has, which it couldn't if the volume had been moved
    /// from under it. Until then the newcomer's disk is as new as any that a restart could bring.
    may_have_copy: bool,
    /// The newcomer has been seen to run beside an earlier process of this address.
    is_known_clone: bool,
    /// The newcomer had the address just before the incumbent.
    is_returning: bool,
}

#[derive(Clone, Copy)]
enum Answerer {
    Newcomer,
    Incumbent,
    Neither,
}

enum Verdict {
    Admit,
    Wait,
    Refuse,
}

impl AddressClaim {
    /// One IP address on two machines leads now to one and now to the other, so a known clone gains nothing by answering.
    /// With a copied disk it is stale, and stays out even if the incumbent stops.
    fn is_hopeless(self) -> bool {
        self.is_known_clone && (self.may_have_copy || !self.is_incumbent_missing)
    }

    fn verdict(self, answerer: Answerer) -> Verdict {
        match answerer {
            _ if self.is_hopeless() => Verdict::Refuse,
            Answerer::Newcomer => Verdict::Admit,
            Answerer::Incumbent => Verdict::Refuse,
            Answerer::Neither if self.is_known_clone => Verdict::Refuse,
            // Silence isn't loss, and a newcomer with other disks would make the incumbent's count as destroyed (S10).
            Answerer::Neither if !self.shares_disk => Verdict::Wait,
            // The request may be a late copy, from a process that has ended.
            Answerer::Neither if self.is_returning => Verdict::Wait,
            Answerer::Neither if self.was_incumbent_heard && !self.is_incumbent_missing => Verdict::Wait,
            Answerer::Neither => Verdict::Admit,
        }
    }
}

impl Leader {
    pub(super) async fn check_for_clone(self: &Arc<Self>, register: &Register) -> Result<(), Refusal> {
        for &disk in &register.disks {
            self.check_disk(register, disk).await?;
        }
        self.check_address(register).await
    }

    async fn check_address(self: &Arc<Self>, register: &Register) -> Result<(), Refusal> {
        let &Register { ref addr, incarnation, .. } = register;
        let Some((incumbent, copied_disk, claim)) = self.read(|it| self.address_claim(it, register)) else {
            return Ok(());
        };
        let answering = if claim.is_hopeless() { None } else { self.process_at(addr).await };
        let answerer = match answering {
            Some(process) if process == incarnation => Answerer::Newcomer,
            Some(process) if process == incumbent => Answerer::Incumbent,
            _ => Answerer::Neither,
        };
        match claim.verdict(answerer) {
            Verdict::Admit => {
                if claim.is_returning {
                    runtime::cover("a server takes its address back from its clone");
                    self.clones.lock().note(incumbent, runtime::now()).has_taken_address = true;
                }
                Ok(())
            }
            Verdict::Wait => Err(Refusal::Unavailable(format!(
                "another process is registered as {addr}, and the leader can't reach this one there; if that lasts, \
                 check --advertise and any firewall"
            ))),
            Verdict::Refuse => {
                runtime::cover("a second server at one address is refused");
                if claim.is_known_clone || !claim.is_returning {
                    self.clones.lock().note(incarnation, runtime::now()).has_taken_address = true;
                    if let Some(disk) = copied_disk {
                        self.record_copy(register, disk).await?;
                    }
                }
                let copy = copied_disk
                    .map(|disk| format!(", and an empty directory in place of its copy of disk {disk}"));
                let alarm = format!(
                    "a second server with the address {addr} can't join, since two servers can't share one; find the one \
                     whose log has this message, and restart it with its own --advertise{}",
                    copy.unwrap_or_default()
                );
                Err(self.refuse(incarnation, alarm))
            }
        }
    }

    /// The incumbent at the address if there is one, a disk of which the newcomer may have a copy, and the rest of the evidence.
    fn address_claim(
        &self,
        catalog: &Catalog,
        register: &Register,
    ) -> Option<(Incarnation, Option<DiskId>, AddressClaim)> {
        let number = catalog.server_at(&register.addr)?;
        let incumbent = catalog.server(number).filter(|it| it.incarnation != register.incarnation)?;
        let has_taken_address =
            self.clones.lock().0.get(&register.incarnation).is_some_and(|it| it.has_taken_address);
        let registry = self.registry.read();
        let state = registry.state_of(number);
        let shared = || incumbent.disks.iter().filter(|it| register.disks.contains(&catalog.disk(**it).id));
        let may_be_copied = |disk: &&DiskNumber| {
            let id = catalog.disk(**disk).id;
            let stamp = register.details.iter().find(|it| it.disk == id).map(|it| it.stamp);
            let is_ahead = |it: &DiskReport| it.health != DiskHealth::Failed && Some(*it.stamp) > stamp;
            catalog.cloned_disk(register) == Some(id) || registry.disk_report(**disk).is_none_or(is_ahead)
        };
        let copied_disk = shared().find(may_be_copied).map(|disk| catalog.disk(*disk).id);
        let claim = AddressClaim {
            was_incumbent_heard: state.is_some_and(|it| it.last_heard.is_some()),
            is_incumbent_missing: state.is_some_and(|it| it.missing),
            shares_disk: shared().next().is_some(),
            may_have_copy: copied_disk.is_some(),
            is_known_clone: has_taken_address
                || (copied_disk.is_some() && catalog.cloned_disk(register) == copied_disk),
            is_returning: state.is_some_and(|it| it.predecessor == Some(register.incarnation)),
        };
        Some((incumbent.incarnation, copied_disk, claim))
    }

    /// A disk may move to another server. But if the last one is still running it, this is a copy. A copy is stale, so
    /// it stays refused if that server later falls silent.
    async fn check_disk(self: &Arc<Self>, register: &Register, id: DiskId) -> Result<(), Refusal> {
        let &Register { ref addr, incarnation, .. } = register;
        let is_known = self.is_known_copy(register, id);
        let owner = self.read(|catalog| {
            let number = catalog.disk_number(id)?;
            let disk = Some(catalog.disk(number)).filter(|disk| disk.state == DiskState::Present)?;
            let is_in_use = is_known || self.registry.read().is_running(number);
            catalog.server(disk.server).filter(|it| is_in_use && it.addr != *addr).cloned()
        });
        let Some(owner) = owner.filter(|owner| owner.incarnation != incarnation) else { return Ok(()) };
        if self.read(|catalog| catalog.was_taken_from(id, incarnation)) {
            // The process that ran the disk has just read it again. So the disk never moved, and its owner has the copy.
            runtime::cover("a server takes its disk back from its clone");
            let unreachable = || {
                Refusal::Unavailable(format!("disk {id} can be given back once the leader can reach {addr}"))
            };
            return (self.process_at(addr).await == Some(incarnation)).then_some(()).ok_or_else(unreachable);
        }
        if !is_known {
            match self.process_at(&owner.addr).await {
                Some(answering) if answering != owner.incarnation => return Ok(()),
                Some(_) => self.record_copy(register, id).await?,
                None => {
                    return Err(Refusal::Unavailable(format!(
                        "disk {id} was on {} a moment ago; it can move once that server has missed its heartbeats",
                        owner.addr
                    )));
                }
            }
        }
        let alarm = format!(
            "{addr} can't join: its disk {id} is a copy of one that {} has, and either may be the original; stop \
             the server that has the older data, set its directory aside, and restart {addr}",
            owner.addr
        );
        Err(self.refuse(incarnation, alarm))
    }

    /// A new connection's answer counts first, since an old one may lead to where the address used to be. The pool's
    /// connection outlasts this call, and so serves where a handshake takes longer than the timeout.
    async fn process_at(&self, addr: &Addr) -> Option<Incarnation> {
        let new = Connection::open(addr.clone(), self.identity.clone());
        let on_new = pin!(new.call(&Ping, PING_TIMEOUT));
        let on_pooled = pin!(self.leases.connections.call(addr, &Ping, PING_TIMEOUT));
        match select(on_new, on_pooled).await {
            Either::Left((Ok(process), _)) => Some(process),
            Either::Left((Err(_), on_pooled)) => on_pooled.await.ok(),
            Either::Right((pooled_answer, on_new)) => on_new.await.or(pooled_answer).ok(),
        }
    }

    fn is_known_copy(&self, register: &Register, disk: DiskId) -> bool {
        let remembered = self.clones.lock().0.get(&register.incarnation).and_then(|it| it.copied_disk);
        remembered == Some(disk) || self.read(|catalog| catalog.cloned_disk(register)) == Some(disk)
    }

    async fn record_copy(self: &Arc<Self>, register: &Register, disk: DiskId) -> Result<(), Refusal> {
        if !self.is_known_copy(register, disk) {
            self.propose(Command::RefuseClone(register.addr.clone(), register.incarnation, disk)).await?;
            self.clones.lock().note(register.incarnation, runtime::now()).copied_disk = Some(disk);
        }
        Ok(())
    }

    fn refuse(&self, process: Incarnation, alarm: String) -> Refusal {
        self.clones.lock().note(process, runtime::now()).alarm = Some(alarm.clone());
        Refusal::Invalid(alarm)
    }

    /// An alarm lasts for as long as its process keeps asking.
    pub(super) fn clone_alarms(&self) -> Vec<String> {
        let clones = self.clones.lock();
        let asking = clones.0.values().filter(|it| it.last_seen.elapsed() < self.config.heartbeat_timeout);
        let distinct: BTreeSet<_> = asking.filter_map(|it| it.alarm.clone()).collect();
        alarms::first_few(distinct, "servers that can't join")
    }
}
