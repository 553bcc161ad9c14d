//! An operator who turns erasure coding on and off, and the faults that are aimed at pieces.

use std::rc::Rc;
use std::time::Duration;

use protocol::Request;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, FetchFooter, FetchPiece, MakePiece, SetCoding, VerifyPieces};

use super::Nemesis;
use super::faults::inflict;
use crate::Cluster;
use crate::damage::Damage;

/// The seeds from this one on have enough servers for coding, and turn it on.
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

async fn keep_changing(cluster: Rc<Cluster>) {
    let (client, random) = (cluster.client(), cluster.random());
    let set = async |path: &str, rule| {
        tracing::info!("setting the coding rule of {path} to {rule:?}");
        client.change(&SetCoding { added: Added, path: path.parse().expect("it is a path"), rule }).await
    };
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
