//! An operator who turns erasure coding on and off, and the faults that are aimed at pieces.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, Error};
use protocol::Request;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, FetchFooter, FetchPiece, MakePiece, SetCoding, VerifyPieces};
use protocol::messages::recovery::{Resume, Suspended};

use super::Nemesis;
use super::faults::inflict;
use crate::Cluster;
use crate::damage::Damage;
use crate::liveness::eventually;

/// The billion seeds from this one on have enough servers for coding, and turn it on.
pub const FIRST_CODED_SEED: u64 = 2_000_000_000;

const TRIGGERS: [u16; 4] = [MakePiece::METHOD, VerifyPieces::METHOD, FetchPiece::METHOD, FetchFooter::METHOD];

impl Nemesis {
    pub(super) async fn code_chunks(&self) {
        if !self.cluster.settings.codes_chunks {
            return;
        }
        let changing =
            runtime::timeout(self.ends - self.cluster.world.now(), keep_changing(self.cluster.clone()));
        let operating = self.cluster.operator.run(async move { _ = changing.await });
        futures::join!(operating, self.fail_nodes_that_code(), self.damage_pieces());
    }

    async fn fail_nodes_that_code(&self) {
        while !self.is_over() {
            self.fail_node_at_reply_to(&TRIGGERS).await;
            self.cluster.sleep_between_ms(100, 5000).await;
        }
    }

    /// The oldest chunks are the likeliest, so that one chunk often loses several pieces.
    async fn damage_pieces(&self) {
        let random = self.random();
        while !self.is_over() {
            self.cluster.sleep_between_ms(50, 2000).await;
            let node = random.pick(&self.cluster.servers);
            let pieces = node.stored_pieces();
            let Some(piece) = pieces.get(random.spread(1..=pieces.len().max(1)) - 1) else { continue };
            if self.cluster.loss_budget.borrow_mut().try_lose_piece(&node.addr, piece.name.handle) {
                let place = (piece.path.clone(), random.below(piece.name.footer_range().end as usize));
                inflict(
                    *random.pick(&[Damage::Rot, Damage::Rot, Damage::BadSector]),
                    node,
                    piece.disk,
                    &place,
                );
                if random.one_in(2) {
                    piece.disk.evict();
                }
            }
        }
    }
}

impl Cluster {
    /// Takes a backup while chunks are being converted, lets them be converted again, and restores it in the middle of that
    /// (S19). The history that is lost has no appends, so every record must still be there.
    pub(crate) async fn run_from_a_backup_of_other_forms(self: &Rc<Self>) {
        self.until_all_coordinators_vote().await;
        let cluster = self.clone();
        self.operator.run(async move { cluster.undo_conversions(&cluster.operator_client()).await }).await;
        self.run_liveness_phase().await;
    }

    async fn undo_conversions(&self, client: &Client) {
        let convert = async || {
            for file in self.files() {
                let rule = *self.random().pick(&[CodingRule::Off, CodingRule::After(Duration::ZERO)]);
                // The file may have been removed.
                let _ = set_rule(client, &file.path, Some(rule)).await;
            }
            self.sleep_between_ms(300, 10_000).await;
        };
        self.take_late_replicas_away().await;
        convert().await;
        let backup = Vec::from_iter(self.coordinators.iter().map(|node| node.images()));
        convert().await;
        // Servers witness this, so the loss is noticed even if nothing was converted.
        eventually("a change", async || client.make_directory("/lost").await).await;

        runtime::cover("a backup is restored while chunks are converted");
        self.may_have_lost_history.set(true);
        self.restore_coordinators(&backup);
        self.accept_loss(client).await;
        for what in Suspended::ALL.map(|it| it.resumed_by(client.known_level())) {
            eventually("a suspension to end", async || client.change(&Resume(Added, what)).await).await;
        }
    }

    /// The liveness phase has shown that no acknowledged record is only in these files. After a loss of history the cluster
    /// can't know that, and asks an operator to look at them.
    async fn take_late_replicas_away(&self) {
        self.empty_quarantines_of("late_").await;
    }

    pub(crate) async fn empty_quarantines_of(&self, prefix: &str) {
        for server in &self.servers {
            for (dir, disk) in &server.disks {
                let dir = dir.join("quarantine");
                for path in disk.names_from(&dir, prefix, |name| Some(dir.join(name))) {
                    let _ = server.machine.spawn(async move { runtime::disk::remove(&path).await }).await;
                }
            }
        }
    }
}

pub(crate) async fn set_rule(client: &Client, path: &str, rule: Option<CodingRule>) -> Result<(), Error> {
    tracing::info!("setting the coding rule of {path} to {rule:?}");
    client.change(&SetCoding { added: Added, path: path.parse()?, rule }).await
}

async fn keep_changing(cluster: Rc<Cluster>) {
    let (client, random) = (cluster.client(), cluster.random());
    let set = async |path: &str, rule| set_rule(&client, path, rule).await;
    // It is refused until the cluster's upgrade has been finalized.
    while set("/queues", Some(CodingRule::After(Duration::ZERO))).await.is_err() {
        cluster.sleep_between_ms(200, 1000).await;
    }
    loop {
        cluster.sleep_between_ms(2000, 12_000).await;
        let later = CodingRule::After(random.time(Duration::from_millis(1)..=Duration::from_secs(5)));
        let _ =
            set(&cluster.any_file().path, *random.pick(&[None, Some(later), Some(CodingRule::Off)])).await;
    }
}
