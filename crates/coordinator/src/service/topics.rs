//! The requests of gateways that serve Kafka's clients: topics, and the registry of those gateways.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use protocol::level::{Added, Feature};
use protocol::messages::LONG_POLL;
use protocol::messages::kafka_rosters::{FoundRoster, GetRoster, SaveRoster};
use protocol::messages::topics::{
    AddPartitions, CreateTopic, ForgetGroup, GatewayList, GetGroupOffset, GetOffsetLeft, GroupOffset,
    IsNewToGroup, OpenTopic, OpenedTopic, RegisterGateway,
};
use protocol::{Addr, FileId, FilePath, LeaseId, Nonce, Refusal, TokenId};
use runtime::Instant;

use super::Leader;
use super::retention::retention_info;
use crate::catalog::{Catalog, Command, Stage};

const HAND_OVERS_AT_ONCE: usize = 32;
const MOVE_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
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

    pub fn is_registered(&self, addr: &Addr, now: Instant) -> bool {
        self.0.get(addr).is_some_and(|(_, heard)| now - *heard < RegisterGateway::TIMEOUT)
    }

    /// Whether a gateway takes this path for a topic.
    fn has_topic(&self, path: &FilePath) -> bool {
        path.split_last().is_some_and(|(above, _)| self.0.values().any(|(root, _)| *root == above))
    }
}

/// The leases that each unfinished rename is waiting for, and when it was last tried. A retry mustn't start on their successors.
#[derive(Default)]
pub struct Moves(BTreeMap<Nonce, (Vec<LeaseId>, Instant)>);

impl Leader {
    /// Proposes a rename or a removal, unless `check` finds that it would end a topic (K5). From level 3 the catalog checks too.
    /// A refusal is committed, so that a late copy of the request is refused too (S22).
    pub(super) async fn propose_unless_it_ends_topics(
        self: &Arc<Self>,
        nonce: Nonce,
        command: Command,
        token: Option<TokenId>,
        check: impl FnOnce(&Catalog, &dyn Fn(&FilePath) -> bool) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let catalog = self.read(Catalog::clone);
        let command = match check(&catalog, &|path| self.gateways.lock().has_topic(path)) {
            Ok(()) => command,
            Err(refusal) => Command::Once { nonce, seen: catalog.revision(None), command: Err(refusal) },
        };
        drop(catalog);
        self.propose_once(nonce, command.by(token)).await.map(drop)
    }

    /// Succeeds once nothing more can be appended under the old leases of the partitions that a rename has moved.
    /// Gateways look a topic's name up again before they write to another, or give out its records (K5).
    pub(super) async fn end_kafka_sessions_under(
        self: &Arc<Self>,
        moved: FileId,
        rename: Nonce,
    ) -> Result<(), Refusal> {
        let earlier = self.topic_moves.lock().0.remove(&rename).map(|(leases, _)| leases);
        let leases = earlier.unwrap_or_else(|| {
            let catalog = self.read(Catalog::clone);
            let files = catalog.leased_files_under(moved).filter(|file| catalog.is_served_to_kafka(*file));
            files.flat_map(|file| catalog.live_leases(file)).map(|grant| grant.lease.id).collect()
        });
        let ending = stream::iter(leases.clone())
            .for_each_concurrent(HAND_OVERS_AT_ONCE, |lease| self.hand_over_fully(lease));
        // Callers don't expect this request to be held, so they hear well before they would give up on it.
        runtime::timeout(LONG_POLL / 2, ending).await.map_err(|_| {
            let Moves(moves) = &mut *self.topic_moves.lock();
            moves.retain(|_, (_, tried)| tried.elapsed() < MOVE_RETRY_TIMEOUT);
            moves.insert(rename, (leases, runtime::now()));
            Refusal::InDoubt
        })
    }

    async fn hand_over_fully(self: &Arc<Self>, lease: LeaseId) {
        loop {
            let changed = self.file_watchers.changed(lease.file);
            match self.read(|catalog| catalog.lease(lease).map(|grant| grant.stage)) {
                None | Some(Stage::Skipped) => return,
                // If this fails, the rename's next try proposes it again.
                Some(Stage::Active) => _ = self.propose(Command::hand_over(lease)).await,
                Some(Stage::HandOver | Stage::Ending { .. }) => {}
            }
            changed.await;
        }
    }

    pub async fn register_gateway(self: Arc<Self>, request: RegisterGateway) -> Result<GatewayList, Refusal> {
        let root = request.root.clone();
        let addrs = self.gateways.lock().register(request, runtime::now())?;
        if self.read(|catalog| catalog.has(Feature::EndedTopics) && !catalog.is_kafka_root(&root)) {
            self.propose(Command::NoteKafkaRoot(Added, root)).await?;
        }
        Ok(GatewayList {
            cluster: self.cluster(),
            addrs,
            is_complete: self.knows_all_gateways(),
            server: self.any_running_server().into(),
        })
    }

    pub(super) fn knows_all_gateways(&self) -> bool {
        self.began.elapsed() >= RegisterGateway::TIMEOUT
    }

    fn any_running_server(&self) -> Option<Addr> {
        let running = Vec::from_iter(
            self.registry.read().states().filter(|(_, it)| !it.missing).map(|(number, _)| number),
        );
        let number = running[(runtime::random() as usize).checked_rem(running.len())?];
        self.read(|catalog| catalog.server(number).map(|server| server.addr.clone()))
    }

    pub async fn get_roster(
        self: Arc<Self>,
        request: GetRoster,
        token: Option<TokenId>,
    ) -> Result<FoundRoster, Refusal> {
        Ok(self.read(|catalog| catalog.roster(request.group, token)))
    }

    pub async fn save_roster(
        self: Arc<Self>,
        request: SaveRoster,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.propose(Command::SaveRoster(request).by(token)).await.map(drop)
    }

    pub async fn is_new_to_group(self: Arc<Self>, request: IsNewToGroup) -> Result<bool, Refusal> {
        Ok(self.read(|catalog| catalog.is_owed_start(&request.group, &request.topic, request.partition)))
    }

    pub async fn get_group_offset(self: Arc<Self>, request: GetGroupOffset) -> Result<GroupOffset, Refusal> {
        self.read(|catalog| catalog.group_offset(&request.group, &request.topic, request.index))
    }

    pub async fn get_offset_left(self: Arc<Self>, request: GetOffsetLeft) -> Result<Option<u64>, Refusal> {
        Ok(self.read(|catalog| catalog.offset_left(&request)))
    }

    pub async fn forget_group(
        self: Arc<Self>,
        request: ForgetGroup,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.propose_once(request.nonce, Command::ForgetGroup(request).by(token)).await.map(drop)
    }

    pub async fn open_topic(
        self: Arc<Self>,
        OpenTopic { path, .. }: OpenTopic,
    ) -> Result<OpenedTopic, Refusal> {
        loop {
            let (node, files, configs) = self.read(|catalog| {
                let node = catalog.resolve(&path)?;
                catalog.check_no_partition_is_hidden(&path, node)?;
                Ok::<_, Refusal>((node, catalog.offsets_of_topic(&path, node), catalog.kafka_configs(node)))
            })?;
            match files {
                None => _ = self.propose(Command::AssignOffsets(Added, path.clone())).await?,
                Some(files) if files.is_empty() => return Err(Refusal::NotFound(path)),
                Some(files) => {
                    let partitions = files.iter().map(|&(file, offsets, _)| (self.opened(file), offsets));
                    let earlier = Vec::from_iter(files.iter().map(|(_, _, earlier)| *earlier)).into();
                    let partitions = partitions.collect();
                    return Ok(OpenedTopic { node, partitions, earlier, configs: configs.into() });
                }
            }
        }
    }

    pub async fn create_topic(
        self: Arc<Self>,
        request: CreateTopic,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        let nonce = request.creation.nonce;
        request.configs.check_size().map_err(Refusal::Invalid)?;
        // Every producer of a new topic asks for it, and only the first needs a log entry.
        let under_way = self.creations.get((token, request.path.clone()));
        let _turn = under_way.write().await;
        if self.read(|catalog| catalog.resolve(&request.path).is_ok()) && self.answer_to(nonce).is_none() {
            return Err(Refusal::Exists(request.path));
        }
        if request.retention.is_some() && self.answer_to(nonce).is_none() {
            let above = self.read(|it| retention_info(it, it.nearest_directory_above(&request.path)));
            above.map_or(Ok(()), |rule| rule.check_revives_no_limit(*request.retention))?;
        }
        self.propose_once(nonce, Command::CreateTopic(request).by(token)).await.map(drop)
    }

    pub async fn add_partitions(
        self: Arc<Self>,
        request: AddPartitions,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.propose_once(request.nonce, Command::AddPartitions(request).by(token)).await.map(drop)
    }
}
