//! The costliest use that we know of each kind of request that a token for one directory may send.

#[path = "../../../fuzz/src/draw.rs"]
#[expect(dead_code, reason = "the fuzzers use the rest")]
mod draw;

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use protocol::frame::Header;
use protocol::level::{Added, Level};
use protocol::messages::amendments::{ListAmendments, ListCuts};
use protocol::messages::batches::{
    BatchId, ClaimBatch, FindBatchFile, FinishBatch, FirstRecord, IsSoleSender,
};
use protocol::messages::changes::{GetRevision, Once};
use protocol::messages::coding::{self, CheckPieces, CodingRule, GetCoding};
use protocol::messages::consumers::{
    AdvanceDirectoryPlace, ChangeConsumer, ClaimRange, CommitRange, ConsumerChange, ConsumerHandle,
    FindConsumersHorizon, GetCommittedRecords, GetConsumer, ListConsumers, RenewClaim,
};
use protocol::messages::data::{Append, Check, MAX_READ_BYTES, Ping, Read, ReportDamage, Tail};
use protocol::messages::fences::ReadLeaderClock;
use protocol::messages::held::Held;
use protocol::messages::housekeeping::{
    self, EmptyTrash, GetRetention, ListTrash, ListTrashFiles, LocateInTrash, MeasureTrashFromAbove,
    PreviewDrop, Retention, TrimTo, Undelete,
};
use protocol::messages::kafka_batches::{FindBatches, FindEarlierBatches, NewProducerId};
use protocol::messages::kafka_configs::{GetKafkaConfigs, KafkaConfigs, SetKafkaConfigs};
use protocol::messages::kafka_rosters::{GetRoster, PAGE_BYTES, SaveRoster};
use protocol::messages::layout::{
    AwaitBucketLease, AwaitFence, AwaitLease, CannotReach, DeclareRetryTime, FindResendHorizon, ListLeases,
    Locate, TailViaLeader, Watch,
};
use protocol::messages::members::{FindLeader, GetMembers};
use protocol::messages::namespace::{
    Creation, Departure, GetChunkSize, GetRemoval, List, ListDepartures, ListFiles, MakeDirectory, Open,
    Remove, Rename, Stat,
};
use protocol::messages::numbers::{
    AwaitNumberOf, AwaitNumbered, AwaitRuns, ChunkOrdinal, FindNumber, ListRuns,
};
use protocol::messages::places::{FindFrame, FindLastStamp, FindTime, Target};
use protocol::messages::producers::{GetUptime, RegisterProducer};
use protocol::messages::reach::{Echo, Identify};
use protocol::messages::set_consumers::{ChangeSetConsumer, GetSetConsumer, ListSetConsumers, SetChange};
use protocol::messages::snapshots::{
    CreateSnapshot, ListSnapshotFiles, ListSnapshots, OpenInSnapshot, RemoveSnapshot, SnapshotInfo,
};
use protocol::messages::time_leads::{DeclareRecordTime, ListTimeLeads};
use protocol::messages::tokens::{GetFileToken, GetReadScope, GetWriterId, OpenWriter, RenewFileToken};
use protocol::messages::topics::{
    AddPartitions, CreateTopic, ForgetGroup, GetGroupOffset, GetOffsetLeft, IsNewToGroup, OpenTopic,
    PARTITIONS_MAX,
};
use protocol::messages::upgrade::{GetLevel, Supports};
use protocol::messages::verdicts::{AwaitVerdict, FindRecords, IsKnownLive, SoughtFrame};
use protocol::messages::width::{self, GetWidth, WidthLimits};
use protocol::messages::{Visitor, visit_requests};
use protocol::{
    Access, ChunkIndex, FileId, FilePath, LogIndex, Nonce, Offset, Request, Sequence, Version, WriterId,
};

use self::draw::{Input, KnownValues};
use super::attacker::{DIRECTORY, FULL_PAGE, Sender};

const RETENTION: Option<Retention> = Some(Retention::new(Some(Duration::from_secs(3600)), None));

// The floods are named for what they change, and not for the requests that carry it.
type SetCoding = Once<coding::SetCoding>;
type SetRetention = Once<housekeeping::SetRetention>;
type SetWidth = Once<width::SetWidth>;
type Trim = TrimTo;

type HeldRuns = Held<AwaitRuns>;
type HeldWatch = Held<Watch>;

#[derive(Clone)]
pub struct Flood {
    pub name: String,
    /// The kind of request that it is a flood of. It may send others to give that one something to work on.
    pub method: u16,
    /// Gives `None` if a refusal cut it short.
    pub step: fn(&Sender) -> BoxFuture<'_, Option<()>>,
}

/// Each entry is the kind of request, a suffix for the name if the kind has several floods, and one step of the flood.
macro_rules! floods {
    ($sender:ident; $($request:ident $($suffix:literal)? => $step:expr;)*) => {
        vec![$(Flood {
            name: concat!(stringify!($request) $(, "-", $suffix)?).to_owned(),
            method: $request::METHOD,
            step: |$sender| Box::pin(async move { _ = $step; Some(()) }),
        }),*]
    };
}

/// Fails if the protocol has a request that such a token may send, and that has no flood here.
pub fn all() -> Result<Vec<Flood>> {
    let floods = floods! { it;
        FindLeader => it.call(FindLeader).await;
        GetMembers => it.call(GetMembers).await;
        GetLevel => it.call(GetLevel).await;
        Supports => it.call(Supports { level: Level::NEWEST }).await;
        Stat => it.call(Stat { path: it.attacker.data.0.clone() }).await;
        List => it.call(List { path: path(FULL_PAGE), after: None }).await;
        ListFiles => {
            let node = it.call(Stat { path: path(FULL_PAGE) }).await?.id;
            it.call(ListFiles { path: path(FULL_PAGE), node, from: FileId(0) }).await
        };
        GetChunkSize => it.call(GetChunkSize(Added)).await;
        ListDepartures => {
            let from = Some(Departure { move_number: 0, file: FileId(0) });
            it.call(ListDepartures { added: Added, path: path(FULL_PAGE), from, consumer: None.into() }).await
        };
        GetRemoval => it.call(GetRemoval { added: Added, file: data_file(it), consumer: None }).await;
        Open => create(it).await;
        MakeDirectory "same" => {
            it.call(MakeDirectory { creation: Creation::regardless(nonce()), path: it.path(vec!["x".repeat(255); 15].join("/")) }).await
        };
        MakeDirectory "deep" => {
            let path = path(&format!("{}{}", it.new_path(), "/x".repeat(60)));
            it.call(MakeDirectory { creation: Creation::regardless(nonce()), path }).await
        };
        OpenTopic => {
            let topic = it.path("topic");
            let open = OpenTopic { added: Default::default(), path: topic.clone() };
            if it.call(open.clone()).await.is_none() {
                _ = it.call(CreateTopic { added: Default::default(), creation: Creation::regardless(nonce()), path: topic, partitions: PARTITIONS_MAX, configs: Default::default(), retention: None.into() }).await;
            }
            it.call(open).await
        };
        CreateTopic => {
            it.call(CreateTopic { added: Default::default(), creation: Creation::regardless(nonce()), path: it.new_path(), partitions: PARTITIONS_MAX, configs: Default::default(), retention: None.into() }).await
        };
        AddPartitions => {
            let (path, node) = create(it).await?;
            it.call(AddPartitions { added: Default::default(), nonce: nonce(), path, node, partitions: PARTITIONS_MAX }).await
        };
        Rename => {
            let (from, node) = create(it).await?;
            it.call(Rename { nonce: nonce(), seen: LogIndex(u64::MAX), from, node, to: it.new_path(), replace: None, ends_topics: false.into() }).await
        };
        Remove => remove(it, create(it).await?).await;
        Remove "leased" => remove(it, create_with_lease(it).await?).await;

        GetConsumer => it.call(GetConsumer { added: Default::default(), file: data_file(it), name: "pool".parse().ok()? }).await;
        GetCommittedRecords => {
            it.call(GetCommittedRecords { added: Default::default(), consumer: open_consumer(it, "pool", true).await? }).await
        };
        FindConsumersHorizon => {
            it.call(FindConsumersHorizon { added: Default::default(), file: data_file(it), offset: Offset(u64::MAX), window: Duration::from_secs(120) }).await
        };
        AdvanceDirectoryPlace => {
            it.call(AdvanceDirectoryPlace { added: Added, path: it.new_path(), name: "pool".parse().ok()?, checked_below: 0 }).await
        };
        GetSetConsumer => {
            it.call(GetSetConsumer { added: Added, path: it.new_path(), name: "pool".parse().ok()?, wants_ledger: true }).await
        };
        ListSetConsumers => it.call(ListSetConsumers { added: Added, path: path(FULL_PAGE), name: "pool".parse().ok()? }).await;
        ChangeSetConsumer => {
            let change = SetChange::Open { is_shared: false };
            let path = it.new_path();
            it.attacker.set_paths.lock().push(path.clone());
            it.call(ChangeSetConsumer { added: Added, nonce: nonce(), path, name: super::attacker::SET_CONSUMER.parse().ok()?, seen: None, change }).await
        };
        ChangeConsumer => open_consumer(it, &nonce().to_string(), false).await;
        ClaimRange => claim(it).await;
        RenewClaim => {
            let ClaimRange { added, consumer, claim, .. } = claim(it).await?;
            it.call(RenewClaim { added, consumer, claim, release: true }).await
        };
        CommitRange => {
            let consumer = open_consumer(it, &nonce().to_string(), false).await?;
            for _ in 0..100 {
                it.call(CommitRange { added: Default::default(), consumer, numbers: Default::default(), claim: None, metadata: String::new(), records: None.into() }).await?;
            }
        };
        ListConsumers => it.call(ListConsumers { added: Default::default(), path: path(DIRECTORY), name: None, from: None }).await;

        AwaitLease => it.call(AwaitLease { file: any_file(it), past: Version(0) }).await;
        AwaitLease "new" => create_with_lease(it).await;
        Locate => it.call(Locate { file: data_file(it), from: ChunkIndex(0), limit: u32::MAX }).await;
        ListLeases => it.call(ListLeases { file: data_file(it) }).await;
        ListCuts => it.call(ListCuts { file: data_file(it), added: Default::default() }).await;
        ListAmendments => it.call(ListAmendments { file: data_file(it), added: Default::default() }).await;
        ListRuns => it.call(runs_from(it, 0)).await;
        AwaitRuns => it.call(AwaitRuns(runs_from(it, 0), Version(0))).await;
        HeldRuns => {
            let request = AwaitRuns(runs_from(it, 0), Version(0));
            let last = it.call(request.clone()).await?;
            it.call(Held::new(request, &last)).await
        };
        AwaitNumbered => {
            it.call(AwaitNumbered { added: Default::default(), file: data_file(it), version: Version(0), marks: Vec::new() }).await
        };
        FindTime => it.call(FindTime { added: Default::default(), file: data_file(it), time: Default::default() }).await;
        FindNumber => {
            let among = vec![ChunkOrdinal::default()..ChunkOrdinal::MAX; 256];
            it.call(FindNumber { added: Default::default(), file: data_file(it), among }).await
        };
        FindBatches => {
            let (lease, writer) = (lease(it).id, protocol::WriterId(runtime::random()));
            it.call(FindBatches { added: Default::default(), lease, writer, from: Default::default(), producer: None.into() }).await
        };
        DeclareRecordTime => {
            let time_ms = (runtime::random() >> (1 + runtime::random() % 24)).cast_signed();
            it.call(DeclareRecordTime { added: Added, file: any_file(it), time_ms, lease: protocol::messages::time_leads::ANY_LEASE }).await
        };
        ListTimeLeads => it.call(ListTimeLeads { added: Added, file: data_file(it) }).await;
        GetKafkaConfigs => it.call(GetKafkaConfigs { added: Added, path: path(DIRECTORY) }).await;
        SetKafkaConfigs => {
            let (path, node) = create(it).await?;
            let values = (0..250).map(|nth| (nth.to_string(), "abc".to_owned())).collect();
            it.call(SetKafkaConfigs { added: Added, path, node, configs: KafkaConfigs { values, ..Default::default() } }).await
        };
        NewProducerId => it.call(NewProducerId(Added)).await;
        FindEarlierBatches => {
            it.call(FindEarlierBatches { added: Added, file: data_file(it), writer: protocol::WriterId(runtime::random()) }).await
        };
        AwaitNumberOf => {
            it.call(AwaitNumberOf { added: Default::default(), lease: lease(it).id, first: lease(it).first, ordinal: 0 }).await
        };
        AwaitVerdict => {
            let offset = protocol::Offset(runtime::random() >> (32 + runtime::random() % 16));
            it.call(AwaitVerdict { added: Added, file: data_file(it), offset }).await
        };
        IsKnownLive => it.call(IsKnownLive { added: Added, file: data_file(it), number: Default::default() }).await;
        FindRecords => {
            let (lease, writer) = (lease(it).id, protocol::WriterId(runtime::random()));
            let sought = |nth| SoughtFrame { sequence: protocol::Sequence(nth), records: 1, payload_checksum: 0, bound: Default::default() };
            it.call(FindRecords { added: Added, lease, writer, last_in_doubt: None.into(), frames: (0..FindRecords::FRAMES_MAX as u64).map(sought).collect() }).await
        };
        CreateSnapshot => take_snapshot(it).await;
        RemoveSnapshot => {
            let SnapshotInfo { path, id, .. } = take_snapshot(it).await?;
            it.call(RemoveSnapshot { added: Default::default(), path, id }).await
        };
        ListSnapshots => it.call(ListSnapshots { added: Default::default(), within: path(FULL_PAGE), after: None }).await;
        OpenInSnapshot => {
            let SnapshotInfo { path, name, .. } = take_snapshot(it).await?;
            it.call(OpenInSnapshot { added: Default::default(), path, name }).await
        };
        ListSnapshotFiles => {
            let SnapshotInfo { path, name, .. } = take_snapshot(it).await?;
            it.call(ListSnapshotFiles { added: Default::default(), path, name, after: FileId(0) }).await
        };
        FindResendHorizon => {
            it.call(FindResendHorizon { file: data_file(it), offset: Offset(u64::MAX), window: Duration::from_secs(120) }).await
        };
        DeclareRetryTime => {
            it.call(DeclareRetryTime { added: Default::default(), file: data_file(it), time: Duration::MAX }).await
        };
        Watch => it.call(Watch { file: data_file(it), past: Version(0) }).await;
        HeldWatch => it.call(Held::new(Watch { file: data_file(it), past: Version(0) }, &Version(0))).await;
        CannotReach => {
            let offer = it.call(AwaitLease { file: any_file(it), past: Version(0) }).await?.pop()?;
            it.call(CannotReach { lease: offer.lease.id, commit: None }).await
        };
        AwaitBucketLease => it.call(AwaitBucketLease { file: any_file(it), past: Version(0), bucket: client::Bucket::of(b"key") }).await;
        ClaimBatch => it.call(new_claim(it)).await;
        ReadLeaderClock => it.call(ReadLeaderClock(Default::default())).await;
        FindBatchFile => it.call(FindBatchFile(Default::default(), protocol::Fingerprint::of(&[]))).await;
        GetUptime => it.call(GetUptime(Default::default())).await;
        IsNewToGroup => {
            it.call(IsNewToGroup { added: Added, group: "group".parse().ok()?, topic: it.new_path(), partition: any_file(it) }).await
        };
        GetGroupOffset => {
            let topic = it.path("group-topic");
            let ask = GetGroupOffset { added: Added, group: "group".parse().ok()?, topic: topic.clone(), index: 0 };
            if it.call(ask.clone()).await.is_none() {
                _ = it.call(CreateTopic { added: Added, creation: Creation::regardless(nonce()), path: topic.clone(), partitions: PARTITIONS_MAX, configs: Default::default(), retention: None.into() }).await;
                _ = it.call(OpenTopic { added: Added, path: topic }).await;
            }
            it.call(ask).await
        };
        GetOffsetLeft => it.call(GetOffsetLeft { added: Added, group: "group".parse().ok()?, topic: it.new_path(), index: 0 }).await;
        ForgetGroup => it.call(ForgetGroup { added: Added, nonce: nonce(), group: "group".parse().ok()?, root: it.new_path() }).await;
        GetRoster => it.call(GetRoster { added: Added, group: protocol::Fingerprint::of(b"group") }).await;
        SaveRoster => {
            let version = nonce();
            let group = protocol::Fingerprint::of(&version.0.to_le_bytes());
            it.call(SaveRoster { added: Added, group, seen: None, version, is_first: true, page: vec![1; PAGE_BYTES].into() }).await
        };
        RegisterProducer => {
            let nonce = protocol::Nonce(runtime::random());
            it.call(RegisterProducer { added: Default::default(), asked: None.into(), nonce, name: protocol::Fingerprint::of(&nonce.0.to_le_bytes()) }).await
        };
        IsSoleSender => {
            let ClaimBatch { batch, proposed: first, .. } = new_claim(it);
            it.call(IsSoleSender { added: protocol::level::Added, batch, first, lease: protocol::Version(1) }).await
        };
        FinishBatch => {
            let claim = new_claim(it);
            it.call(claim.clone()).await?;
            let placement = Some(vec![Offset(0)..=Offset(u64::MAX); FinishBatch::CHUNKS_MAX]);
            it.call(FinishBatch { batch: claim.batch, first: claim.proposed, placement }).await
        };
        AwaitFence => it.call(AwaitFence { lease: lease(it).id }).await;
        TailViaLeader => it.call(TailViaLeader { lease: lease(it).id, from: Offset(0), wait: false }).await;
        GetFileToken => it.call(GetFileToken { token: it.attacker.key, file: any_file(it) }).await;
        GetReadScope => it.call(GetReadScope(Default::default())).await;
        GetWriterId => it.call(GetWriterId { file: any_file(it), writer: WriterId(1) }).await;
        OpenWriter => {
            let (token, writer) = (it.attacker.key, WriterId(1));
            it.call(OpenWriter { added: Default::default(), token, path: it.attacker.data.0.clone(), writer }).await
        };

        GetRevision => it.call(GetRevision { path: Some(path(FULL_PAGE)) }).await;
        GetWidth => it.call(GetWidth { path: path(FULL_PAGE) }).await;
        SetWidth => {
            let width = 1 + runtime::random_below(16) as u32;
            set_width(it, it.path("data"), Some(WidthLimits { min: width, max: width })).await
        };
        SetWidth "directory" => set_width(it, path(DIRECTORY), None).await;
        GetCoding => it.call(GetCoding { added: Default::default(), path: path(DIRECTORY) }).await;
        SetCoding => {
            let seen = it.call(GetRevision { path: Some(it.path("data")) }).await?;
            let change =
                coding::SetCoding { added: Default::default(), path: it.path("data"), rule: Some(CodingRule::Off) };
            it.call(Once { nonce: nonce(), seen, change }).await
        };
        GetRetention => it.call(GetRetention { path: path(FULL_PAGE) }).await;
        SetRetention => {
            let (path, node) = create(it).await?;
            let seen = it.call(GetRevision { path: Some(path.clone()) }).await?;
            let change = housekeeping::SetRetention { path, node, retention: RETENTION };
            it.call(Once { nonce: nonce(), seen, change }).await
        };
        PreviewDrop => it.call(PreviewDrop::SetRetention { path: path(DIRECTORY), retention: RETENTION }).await;
        Trim => {
            let (path, file) = (it.attacker.data.0.clone(), data_file(it));
            it.call(Trim { nonce: nonce(), path, file, start: Offset(0), is_forced: false.into(), kept_from: Default::default() }).await
        };
        ListTrashFiles => it.call(ListTrashFiles { added: Default::default(), within: path(DIRECTORY), from: protocol::FileId(0) }).await;
        MeasureTrashFromAbove => it.call(MeasureTrashFromAbove { added: Default::default(), path: path(DIRECTORY) }).await;
        LocateInTrash => {
            let locate = Locate { file: data_file(it), from: ChunkIndex(0), limit: u32::MAX };
            it.call(LocateInTrash { added: Default::default(), locate }).await
        };
        ListTrash => {
            remove(it, create(it).await?).await;
            it.call(ListTrash { within: path(DIRECTORY), after: None }).await
        };
        Undelete => {
            let (path, node) = remove(it, create(it).await?).await?;
            it.call(Undelete { nonce: nonce(), seen: LogIndex(u64::MAX), path, node, to: it.new_path() }).await
        };
        EmptyTrash => {
            let (within, _) = remove(it, create(it).await?).await?;
            let page = it.call(ListTrash { within: within.clone(), after: None }).await?;
            it.call(EmptyTrash { within, entries: page.entries.iter().map(|entry| entry.key).collect() }).await
        };

        Ping => it.call_server(&lease(it).primary().addr, Ping, &[]).await;
        RenewFileToken => {
            let file = lease(it).id.file;
            let ticket = (*it.call(GetFileToken { token: it.attacker.key, file }).await?.ticket)?;
            it.call_server(&lease(it).primary().addr, RenewFileToken { added: Default::default(), ticket }, &[]).await
        };
        Echo => it.call_server(&lease(it).primary().addr, Echo::default(), &[]).await;
        Identify => {
            it.call_server(&lease(it).primary().addr, Identify { addr: None, must_be_coordinator: false }, &[]).await
        };
        Append => {
            let (lease, writer) = (lease(it), WriterId(runtime::random()));
            let frame = [&Header::record(writer, Sequence(0), b"x").encode()[..], b"x"].concat();
            let append = Append { lease: lease.id, writer, oldest_outstanding: Sequence(0), fence: None.into() };
            it.call_server(&lease.primary().addr, append, &[frame.into()]).await
        };
        Tail => {
            let lease = lease(it);
            let tail = Tail { lease: lease.id, from: Offset(0), max_bytes: MAX_READ_BYTES, wait: false };
            it.call_server(&lease.primary().addr, tail, &[]).await
        };
        Read => {
            let (addr, Check { disk, handle }) = any_replica(it);
            let read = Read { disk, handle, version: handle.lease.version, position: 0, length: MAX_READ_BYTES };
            it.call_server(addr, read, &[]).await
        };
        FindFrame => {
            let (addr, Check { disk, handle }) = any_replica(it);
            let (version, target) = (handle.lease.version, Target::Ordinal(u32::MAX));
            // The longer search reads the whole replica, and is then refused.
            let length = if runtime::random().is_multiple_of(2) { 0 } else { u32::MAX };
            let find = FindFrame { added: Default::default(), disk, handle, version, length, target };
            it.call_server(addr, find, &[]).await
        };
        FindLastStamp => {
            let (addr, Check { disk, handle }) = any_replica(it);
            let (added, version) = (Default::default(), handle.lease.version);
            let find = FindLastStamp { added, disk, handle, version, length: u32::MAX, is_padded: false };
            it.call_server(addr, find, &[]).await
        };
        Check => {
            let (addr, check) = any_replica(it);
            it.call_server(addr, check, &[]).await
        };
        CheckPieces => {
            let (addr, Check { disk, handle }) = any_replica(it);
            it.call_server(addr, CheckPieces { added: Default::default(), disk, handle }, &[]).await
        };
        ReportDamage => {
            let (addr, Check { disk, handle }) = any_replica(it);
            it.call_server(addr, ReportDamage { disk, handle }, &[]).await
        };
    };
    let missing = requests_without(&floods);
    ensure!(missing.is_empty(), "a tenant may send {missing:?}, so add a flood for each");
    Ok(floods)
}

fn requests_without(floods: &[Flood]) -> Vec<&'static str> {
    let mut missing = Missing { floods, names: Vec::new() };
    visit_requests(&mut missing);
    missing.names
}

/// Collects the requests that a token for one directory may send, and that have no flood.
struct Missing<'a> {
    floods: &'a [Flood],
    names: Vec<&'static str>,
}

impl Visitor for Missing<'_> {
    fn visit<R: Request>(&mut self) {
        let mut known = KnownValues::default();
        known.add_all([path(DIRECTORY)]);
        let request: R = Input::new(&[]).draw(&known).expect("zeros and a path make any request");
        let is_allowed = match request.access() {
            Access::Anyone
            | Access::Path(..)
            | Access::Move(..)
            | Access::File(..)
            | Access::Somewhere(_) => true,
            Access::Observer
            | Access::Admin
            | Access::Operator
            | Access::Gateway
            | Access::Chunkserver
            | Access::Coordinator
            | Access::Backup => false,
        };
        // Zeros make a `GetRevision` for the cluster, but one for a path is allowed.
        let is_allowed = is_allowed || R::METHOD == GetRevision::METHOD;
        if is_allowed && self.floods.iter().all(|flood| flood.method != R::METHOD) {
            self.names.push(std::any::type_name::<R>());
        }
    }
}

fn nonce() -> Nonce {
    Nonce(runtime::random())
}

fn path(text: &str) -> FilePath {
    text.parse().expect("the floods' paths are valid")
}

fn new_claim(it: &Sender) -> ClaimBatch {
    let number: u64 = runtime::random();
    ClaimBatch {
        alias: None.into(),
        epoch: None.into(),
        batch: BatchId { file: data_file(it), digest: protocol::Fingerprint::of(&number.to_le_bytes()) },
        bucket: client::Bucket::of(b"key"),
        proposed: FirstRecord {
            writer: WriterId(number),
            sequence: protocol::Sequence(0),
            is_packed: false.into(),
        },
        producer: None.into(),
    }
}

fn data_file(sender: &Sender) -> FileId {
    sender.attacker.data.1.id.file
}

fn runs_from(sender: &Sender, from: u64) -> ListRuns {
    ListRuns {
        added: Default::default(),
        file: data_file(sender),
        from: protocol::RecordNumber(from),
        limit: u32::MAX,
    }
}

async fn open_consumer(sender: &Sender, name: &str, is_shared: bool) -> Option<ConsumerHandle> {
    let request = ChangeConsumer {
        added: Default::default(),
        nonce: nonce(),
        file: data_file(sender),
        name: name.parse().ok()?,
        seen: None,
        change: ConsumerChange::Open { is_shared },
    };
    Some(sender.call(request).await??.handle)
}

async fn claim(sender: &Sender) -> Option<ClaimRange> {
    let consumer = open_consumer(sender, "pool", true).await?;
    let request = ClaimRange {
        shorten_to: None.into(),
        added: Default::default(),
        consumer,
        claim: nonce(),
        records_max: 1,
        bytes: 1,
        until: None,
        wait: false,
    };
    sender.call(request.clone()).await.map(|_| request)
}

async fn take_snapshot(sender: &Sender) -> Option<SnapshotInfo> {
    let (path, node) = create(sender).await?;
    sender
        .call(CreateSnapshot {
            added: Default::default(),
            nonce: nonce(),
            path,
            node,
            name: nonce().to_string(),
        })
        .await
}

fn any_file(sender: &Sender) -> FileId {
    let files = &sender.attacker.files;
    files[runtime::random_below(files.len() as u64) as usize]
}

fn lease(sender: &Sender) -> protocol::Lease {
    sender.attacker.lease.lock().clone()
}

fn any_replica(sender: &Sender) -> (&protocol::Addr, Check) {
    let lease = &sender.attacker.data.1;
    let replica = &lease.replicas[runtime::random_below(3) as usize];
    (&replica.addr, Check { disk: replica.disk, handle: lease.id.handle(lease.first) })
}

async fn set_width(sender: &Sender, path: FilePath, limits: Option<WidthLimits>) -> Option<()> {
    let seen = sender.call(GetRevision { path: Some(path.clone()) }).await?;
    sender.call(Once { nonce: nonce(), seen, change: width::SetWidth { path, limits } }).await
}

async fn create(sender: &Sender) -> Option<(FilePath, FileId)> {
    let path = sender.new_path();
    let opened =
        sender.call(Open { path: path.clone(), create: Some(Creation::regardless(nonce())) }).await?;
    Some((path, opened.file))
}

async fn create_with_lease(sender: &Sender) -> Option<(FilePath, FileId)> {
    let (path, file) = create(sender).await?;
    sender.call(AwaitLease { file, past: Version(0) }).await?;
    Some((path, file))
}

async fn remove(sender: &Sender, (path, file): (FilePath, FileId)) -> Option<(FilePath, FileId)> {
    sender
        .call(Remove {
            nonce: nonce(),
            seen: LogIndex(u64::MAX),
            path: path.clone(),
            node: Some(file),
            recursive: true,
            ends_topics: false.into(),
        })
        .await?;
    Some((path, file))
}

#[test]
fn every_request_that_a_tenant_may_send_has_a_flood_and_a_missing_one_is_noticed() {
    let all = all().unwrap();
    for left_out in &all {
        let rest: Vec<_> = all.iter().filter(|flood| flood.method != left_out.method).cloned().collect();
        assert_eq!(requests_without(&rest).len(), 1, "{}", left_out.name);
    }
}
