//! The requests of gateways that serve Kafka's clients: topics, and the registry of those gateways.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::level::{Added, Feature};
use protocol::messages::topics::{
    AddPartitions, CreateTopic, GatewayList, OpenTopic, OpenedTopic, RegisterGateway,
};
use protocol::{Addr, FilePath, Refusal, TokenId};
use runtime::Instant;

use super::Leader;
use crate::catalog::Command;

const GATEWAYS_MAX: usize = 1024;
/// The longest host name, and a port.
const ADDR_BYTES_MAX: usize = 260;

/// Each gateway's root, and when it last registered.
#[derive(Default)]
pub struct Gateways(BTreeMap<Addr, (FilePath, Instant)>);

impl Gateways {
    /// Returns the gateways that have the same root.
    fn register(&mut self, request: RegisterGateway, now: Instant) -> Result<Vec<Addr>, Refusal> {
        let RegisterGateway { addr, root, is_leaving, .. } = request;
        self.0.retain(|other, (_, heard)| *other != addr && now - *heard < RegisterGateway::TIMEOUT);
        if self.0.len() >= GATEWAYS_MAX || addr.len() > ADDR_BYTES_MAX {
            return Err(Refusal::Invalid(format!(
                "up to {GATEWAYS_MAX} gateways may serve Kafka's clients, with addresses of up to {ADDR_BYTES_MAX} bytes"
            )));
        }
        if !is_leaving {
            self.0.insert(addr, (root.clone(), now));
        }
        Ok(self.0.iter().filter(|(_, (theirs, _))| *theirs == root).map(|(addr, _)| addr.clone()).collect())
    }
}

impl Leader {
    pub async fn register_gateway(self: Arc<Self>, request: RegisterGateway) -> Result<GatewayList, Refusal> {
        let addrs = self.gateways.lock().register(request, runtime::now())?;
        Ok(GatewayList {
            cluster: self.cluster(),
            addrs,
            is_complete: self.began.elapsed() >= RegisterGateway::TIMEOUT,
        })
    }

    pub async fn open_topic(
        self: Arc<Self>,
        OpenTopic { path, .. }: OpenTopic,
    ) -> Result<OpenedTopic, Refusal> {
        loop {
            let (node, files) = self.read(|catalog| {
                catalog.require(Feature::Numbers)?;
                catalog.resolve(&path).map(|node| (node, catalog.offsets_of_topic(&path, node)))
            })?;
            match files {
                None => _ = self.propose(Command::AssignOffsets(Added, path.clone())).await?,
                Some(files) if files.is_empty() => return Err(Refusal::NotFound(path)),
                Some(files) => {
                    let partitions = files.into_iter().map(|(file, offsets)| (self.opened(file), offsets));
                    return Ok(OpenedTopic { node, partitions: partitions.collect() });
                }
            }
        }
    }

    pub async fn create_topic(
        self: Arc<Self>,
        request: CreateTopic,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.read(|catalog| catalog.require(Feature::Numbers))?;
        let nonce = request.creation.nonce;
        // Every producer of a new topic asks for it, and only the first needs a log entry.
        let under_way = self.creations.get((token, request.path.clone()));
        let _turn = under_way.write().await;
        if self.read(|catalog| catalog.resolve(&request.path).is_ok()) && self.answer_to(nonce).is_none() {
            return Err(Refusal::Exists(request.path));
        }
        self.propose_once(nonce, Command::CreateTopic(request).by(token)).await.map(drop)
    }

    pub async fn add_partitions(
        self: Arc<Self>,
        request: AddPartitions,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.read(|catalog| catalog.require(Feature::Numbers))?;
        self.propose_once(request.nonce, Command::AddPartitions(request).by(token)).await.map(drop)
    }
}
