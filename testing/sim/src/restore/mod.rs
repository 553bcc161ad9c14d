//! A run in which every coordinator is lost, and an operator restores a backup as `docs/guide/coordinators.md` says (S19).
//!
//! Appends, trims, snapshots and coding go on under faults both before the backup and after it, and writers run throughout.

mod checks;
mod workload;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{Client, Error};
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::GetRepairInfo;
use protocol::messages::recovery::{AcceptLoss, BeginBackup, GetLoss, ReadBackup, Resume, Suspended};
use protocol::{FileId, Nonce, Offset, Role};

use self::checks::{FileHistory, Snapshot};
use crate::liveness::eventually;
use crate::{Cluster, Stop, nemesis};

struct Run {
    cluster: Rc<Cluster>,
    files: BTreeMap<FileId, RefCell<FileHistory>>,
    snapshots: RefCell<BTreeMap<String, Snapshot>>,
    /// From when the backup was asked for until the loss was accepted.
    lost: RefCell<Range<Duration>>,
    is_changing: Cell<bool>,
}

impl Cluster {
    /// Runs `tallyfs accept-loss` until it succeeds.
    pub async fn accept_loss(&self, client: &Client) {
        eventually("the loss to be accepted", async || {
            let loss =
                client.call(&GetLoss).await?.ok_or(Error::Unavailable("there is no alarm".to_owned()))?;
            client.change(&AcceptLoss { alarm: loss.alarm, without_silent: false }).await
        })
        .await;
    }

    pub(crate) async fn run_through_a_restore(self: &Rc<Self>) {
        let run = Rc::new(Run {
            cluster: self.clone(),
            files: self.files().iter().map(|file| (file.id, RefCell::default())).collect(),
            snapshots: RefCell::default(),
            lost: RefCell::new(Duration::MAX..Duration::MAX),
            is_changing: Cell::new(true),
        });
        self.files().iter().for_each(|file| _ = self.wire_state.borrow_mut().file(file.id));
        let recovering = async {
            let backup = run.back_up_among_faults().await;
            run.restore(backup).await;
            run.operate(Run::recover).await;
            self.sleep_between_ms(1000, 10_000).await;
            self.is_liveness_phase.set(true);
        };
        futures::join!(recovering, run.operate(Run::write_and_read));
        run.operate(Run::check_the_end).await;
    }
}

impl Run {
    /// Does some work on the operator's machine.
    async fn operate<T: 'static>(
        self: &Rc<Self>,
        work: impl AsyncFnOnce(&Self, &Client) -> T + 'static,
    ) -> T {
        let run = self.clone();
        self.cluster.operator.run(async move { work(&run, &run.cluster.operator_client()).await }).await
    }

    async fn back_up_among_faults(self: &Rc<Self>) -> Bytes {
        let backing_up = async {
            let (backup, ()) =
                futures::join!(self.operate(Self::back_up), nemesis::run_harmless_faults(&self.cluster));
            if self.cluster.random().one_in(2) {
                nemesis::run_harmless_faults(&self.cluster).await;
            }
            self.cluster.sleep_between_ms(100, 20_000).await;
            self.is_changing.set(false);
            backup
        };
        futures::join!(backing_up, self.operate(Self::keep_changing)).0
    }

    async fn back_up(&self, client: &Client) -> Bytes {
        let phase = self.cluster.settings.safety_phase_duration;
        runtime::sleep(self.cluster.random().time(phase / 4..=phase)).await;
        eventually("a backup", async || {
            self.lost.borrow_mut().start = self.cluster.world.now();
            let nonce = Nonce(runtime::random());
            let info = client.call(&BeginBackup { nonce, replaces: None }).await?;
            tracing::info!(?info, "a backup is taken");
            let mut blocks = Vec::new();
            while let Some(bytes) = client.call(&ReadBackup { nonce, block: blocks.len() as u64 }).await? {
                blocks.push(bytes);
            }
            Ok::<_, Error>(blocks.concat().into())
        })
        .await
    }

    async fn restore(&self, backup: Bytes) {
        let cluster = &self.cluster;
        tracing::info!("the coordinators are lost, and the backup is restored");
        for node in &cluster.coordinators {
            node.stop(Stop::PowerCut);
            node.volumes().for_each(|disk| disk.wipe());
        }
        cluster.sleep_between_ms(100, 15_000).await;
        cluster.wire_state.borrow_mut().epochs.clear();
        cluster.may_have_lost_history.set(true);
        let node = cluster.random().pick(&cluster.coordinators).clone();
        let members = cluster.coordinator_addrs();
        let identity = rpc::Identity::outsider().with(cluster.credentials(Role::Operator)).to_coordinators();
        let machine = node.machine.clone();
        machine.mount("/backups");
        let restoring = async move {
            let path = std::path::Path::new("/backups/catalog");
            runtime::disk::replace(path, backup).await.expect("the disk is sound");
            let mut backup = coordinator::Backup::read(path).await.expect("a backup can be read");
            backup.machine.mark_restored();
            backup
                .restore(&node.disks[0].0, &node.addr, &members, identity)
                .await
                .expect("it can be restored");
        };
        machine.run(restoring).await;
        machine.cut_power();
        cluster.coordinators.iter().for_each(|node| node.restart());
    }

    async fn recover(&self, client: &Client) {
        self.cluster.accept_loss(client).await;
        tracing::info!("the loss has been accepted");
        self.lost.borrow_mut().end = self.cluster.world.now();
        self.cluster.sleep_between_ms(10, 20_000).await;
        if self.cluster.random().one_in(2) {
            self.check_that_nothing_is_missed_in_silence(client).await;
        }
        eventually("the lost changes to be made again", async || self.repeat_changes(client).await).await;
        for what in Suspended::ALL.map(|it| it.resumed_by(client.known_level())) {
            eventually("a suspension to end", async || client.change(&Resume(Added, what)).await).await;
        }
    }

    /// Removes the snapshots and makes the trims that may have been undone, until no chunk is missing.
    async fn repeat_changes(&self, client: &Client) -> Result<(), Error> {
        for (name, snapshot) in self.snapshots.clone().into_inner() {
            if snapshot.is_released {
                self.remove_snapshot(client, &name).await?;
            }
        }
        for file in self.cluster.files() {
            let below = self.files[&file.id].borrow().released_below;
            if below > Offset(0) {
                self.trim(client, &file, below).await?;
            }
        }
        // The lost history may have trimmed the middle of an open lease, whose start a snapshot kept.
        for frame in client.call(&GetRepairInfo).await?.unreadable_frames {
            let end = self.cluster.chunk_size().start_of(frame.handle.index + 1);
            if end <= self.files[&frame.handle.lease.file].borrow().released_below {
                tracing::info!("giving up on {frame:?}");
                self.cluster.give_up(client, &frame).await?;
            }
        }
        let status = client.call(&Status).await?;
        match status.unavailable + status.unsealed_leases {
            0 => Ok(()),
            _ => Err(Error::Unavailable(status.alarms.join("; "))),
        }
    }
}
