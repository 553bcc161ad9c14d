//! The entries of the log.
//!
//! A command is decided on a catalog that may have moved on by the time it commits, so each one checks again
//! what it needs, and changes nothing if it is refused.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use protocol::level::{Added, Level};
use protocol::messages::admin::Reason;
use protocol::messages::batches::{Claim, ClaimBatch, FinishBatch};
use protocol::messages::changes::Revision;
use protocol::messages::chunkserver_control::Discard;
use protocol::messages::consumers::{ChangeConsumer, ConsumerState};
use protocol::messages::heartbeat::{Progress, Register, Stamp};
use protocol::messages::namespace::{Creation, Remove, Rename};
use protocol::messages::producers::{ProducerEpoch, RegisterProducer};
use protocol::messages::quotas::{SetByteQuota, SetQuota};
use protocol::messages::recovery::{ForgetUnknown, Resume};
use protocol::messages::tokens::CreateToken;
use protocol::messages::width::SetWidth;
use protocol::{
    Addr, ChunkIndex, DiskId, FileId, FilePath, Incarnation, LeaderEpoch, LeaseId, LogIndex, Nonce, Offset,
    Refusal, ReplicaSlot, Secret, TokenId, Version,
};
use serde::{Deserialize, Serialize};

use super::{Catalog, Grant, Housekeeping, ServerNumber, Settings, Uptime};
use crate::SealDecision;

/// A command, and when it was proposed: the time of day for people, and the uptime for ages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    since_epoch: Duration,
    uptime: Uptime,
    /// The token whose request led to it. The command is refused if that token has ended by its place in the log.
    token: Option<TokenId>,
    command: Command,
}

impl Proposal {
    pub fn new(at: SystemTime, uptime: Uptime, command: Command) -> Self {
        let since_epoch = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self { since_epoch, uptime, token: None, command }
    }

    /// The level of a cluster whose log begins with this.
    pub(super) fn first_level(&self) -> Level {
        if let Command::Init(settings) = &self.command { *settings.level } else { Level(0) }
    }

    pub fn authorised_by(self, token: Option<TokenId>) -> Self {
        Self { token, ..self }
    }
}

/// Variants are stored by position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A cluster's first command, which sets its settings and makes the root directory.
    Init(Settings),
    /// A leader's first command (S19).
    BeginEpoch(LeaderEpoch),
    Register(Register),

    Create(Creation, FilePath),
    MakeDirectory(Creation, FilePath),
    Rename(Rename),
    Remove(Remove),

    /// Grants leases for a writer that comes from `past`, and has none to go to (S1, W2).
    Grant {
        file: FileId,
        past: Version,
        terms: Vec<LeaseTerms>,
    },
    /// Records finished chunks, and keeps each exclusive lease's limit `chunk_allowance` chunks beyond them.
    Progress {
        reports: Vec<Progress>,
        chunk_allowance: u32,
    },
    /// Asks each lease's primary for a `Release`. When the last has ended, `successors` leases take their place.
    HandOver {
        file: FileId,
        leases: Vec<Version>,
        successors: u32,
    },
    /// Ends a lease whose primary has stopped taking appends, and grants its successors while it drains (W9).
    Close {
        lease: LeaseId,
        until: ChunkIndex,
        next: Vec<LeaseTerms>,
    },
    /// Seals a lease that was handed over, and grants its successors unless it was closed.
    Release {
        progress: Progress,
        next: Vec<LeaseTerms>,
    },
    /// The first step of a failover. From here on the lease isn't renewed.
    End {
        lease: LeaseId,
        reason: Reason,
        suspect: Option<Incarnation>,
    },
    /// The last step of a failover, with its successors in the same entry (S11, S12).
    Seal {
        lease: LeaseId,
        decision: SealDecision,
        next: Vec<LeaseTerms>,
    },
    /// Lets the file go on past the limit of an ending lease that has run out (S12).
    Skip(LeaseId),

    Housekeeping(Housekeeping),

    /// Sets or replaces the key that signs file tokens.
    SetSigningKey(Secret),
    CreateToken(CreateToken),
    RevokeToken(TokenId),
    /// Gives up a lost history, in which servers acted on entries up to this one (S19).
    AcceptLoss(LogIndex),
    /// Brings the uptime up to date, and forgets batches that have expired.
    AdvanceUptime,
    /// A command for a token's request. What it adds to the catalog counts against that token's quotas.
    ByToken(TokenId, Box<Command>),
    SetQuota(SetQuota),
    /// Sets the key that binds writer ids to tokens, unless there is one.
    SetWriterKey(Secret),
    /// Says since when each of these servers has been silent, or with `None` that this no longer counts.
    SetDownSince(Vec<(ServerNumber, Option<Uptime>)>),
    /// Registers a server that has a directory which hasn't opened.
    RegisterPartial(Register),
    SetWidth(SetWidth),
    /// An operator's change, which is made once, and only over the setting as it was at `seen` (S22). If the leader has
    /// refused the change, this only remembers that.
    Once {
        nonce: Nonce,
        seen: Revision,
        command: Result<Box<Command>, Refusal>,
    },
    /// Remembers that the process at this address has a copy of a disk that another server was running.
    RefuseClone(Addr, Incarnation, DiskId),
    /// Counts a loss of the file's records, before an operator gives up on one of its frames.
    NoteLoss(FileId),
    ClaimBatch(ClaimBatch),
    FinishBatch(FinishBatch),
    /// Raises the cluster's level. It is logged at the level before, so that a directory's format rises only once this is
    /// known to be committed. The leader has checked that every member understands it.
    Finalize(Level),
    /// `AcceptLoss`, which also notes how many servers had joined by then.
    AcceptLossOf(Added<1>, protocol::LogPosition),
    /// Records the stamps that disks have saved, by which their old images are known (S10).
    RecordStamps(Added<1>, Vec<(super::DiskNumber, Stamp)>),
    /// Lets a lease end where its old images do, on an operator's word (S10).
    TrustOldImages(Added<1>, LeaseId),
    RegisterProducer(RegisterProducer),
    Resume(Resume),
    ForgetUnknown(ForgetUnknown),
    /// Lengthens a seal from disks alone, by the frames that a disk has come back with (S11).
    Reopen(Added<1>, super::Reopen),
    /// `NoteLoss` for a frame that may have been acknowledged, at which readers are to stop. It follows this prefix of its chunk.
    NoteAcknowledgedLoss(Added<1>, protocol::Handle, protocol::ChunkDigest),
    Numbering(Added<1>, super::Numbering),
    CreateSnapshot(protocol::messages::snapshots::CreateSnapshot),
    RemoveSnapshot(protocol::messages::snapshots::RemoveSnapshot),
    ChangeConsumer(ChangeConsumer),
    /// The commits and claims that were waiting, each with the token that asked for it (T11).
    ConsumerSteps(Added<1>, Vec<(Option<TokenId>, super::ConsumerStep)>),
    /// Commands that share one entry, each with the token that it depends on. Each succeeds or is refused by itself. No two
    /// change the same file's leases, so the entry does no more to a file than any other (S19).
    Group(Added<1>, Vec<(Option<TokenId>, Command)>),
    /// Remembers the latest batches of the Kafka producers in some of a file's chunks (K4).
    FoldKafkaBatches(Added<1>, super::Fold),
    SetByteQuota(SetByteQuota),
    /// Records how much the disks could hold in three copies, for the quotas that are a percentage of that.
    SetCapacity(Added<1>, u64),
    CreateTopic(protocol::messages::topics::CreateTopic),
    AddPartitions(protocol::messages::topics::AddPartitions),
    /// Gives a range of offsets to each partition of the topic at this path that needs one (K5).
    AssignOffsets(Added<1>, FilePath),
    SaveRoster(protocol::messages::kafka_rosters::SaveRoster),
    ForgetGroup(protocol::messages::topics::ForgetGroup),
    /// Takes a snapshot, unless it would have a file that the leader hasn't waited for (T13).
    CreateAwaitedSnapshot(Added<2>, protocol::messages::snapshots::CreateSnapshot, super::AwaitedFiles),
    /// Records that a server has shown this position, which isn't in our history (S19).
    NoteLostHistory(Added<2>, protocol::LogPosition),
    /// Names the servers that witness changes. The leader has had the last such entry witnessed (S19).
    SetWitnessPanel(Added<2>, super::WitnessPanel),
    /// A writer has shown this commit mark, which is beyond its lease's seal (S11).
    NoteShortSeal(Added<2>, LeaseId, protocol::Offset),
    /// `AdvanceUptime`, and no leader is to take the time of day back over this one by itself (T10).
    SettleTime(Added<2>, protocol::TimeOfDay),
    /// Records the Kafka batches of the provisional seal with this version, in case a second seal cuts some (S13).
    NoteProvisionalBatches(Added<2>, LeaseId, Version, super::LastBatches),
    /// Records the verdict on the next part of a chunk, unless that has one already (V3).
    RecordVerdict(Added<3>, super::Judgment),
    /// Gives a token a block of ids for Kafka's producers (K1).
    AddProducerIdBlock(Added<3>, TokenId),
    RenewToken(protocol::messages::tokens::RenewToken),
    RetireSecrets(protocol::messages::tokens::RetireSecrets),
    /// The file's leases up to this one may get records whose times are this far ahead of their stamps (K8).
    NoteTimeLead(Added<3>, FileId, Duration, Version),
    SetKafkaConfigs(protocol::messages::kafka_configs::SetKafkaConfigs),
    PlaceGroup(Added<3>, super::PlaceGroup),
    /// A gateway serves this directory's entries as topics (K5).
    NoteKafkaRoot(Added<3>, FilePath),
    /// An operator is about to set the cluster's time back by this much (K8).
    NoteTimeSetBack(Added<3>, Duration),
    AdvanceDirectoryPlace(protocol::messages::consumers::AdvanceDirectoryPlace),
    ChangeSetConsumer(protocol::messages::set_consumers::ChangeSetConsumer),
}

impl Command {
    /// The file whose leases this changes, if that is all that it does.
    pub fn leased_file(&self) -> Option<FileId> {
        match self {
            Self::Grant { file, .. } | Self::HandOver { file, .. } => Some(*file),
            Self::Close { lease, .. }
            | Self::End { lease, .. }
            | Self::Seal { lease, .. }
            | Self::Skip(lease) => Some(lease.file),
            Self::Release { progress, .. } => Some(progress.lease.file),
            Self::ByToken(_, command) => command.leased_file(),
            _ => None,
        }
    }

    /// Hands one lease over to one successor.
    pub fn hand_over(lease: LeaseId) -> Self {
        Self::HandOver { file: lease.file, leases: vec![lease.version], successors: 1 }
    }

    pub fn by(self, token: Option<TokenId>) -> Self {
        match token {
            Some(token) => Self::ByToken(token, Box::new(self)),
            None => self,
        }
    }
}

/// Where a new lease is to be, and how many chunks it covers. Only an exclusive lease gets more later (W1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    pub replicas: [ReplicaSlot; 3],
    pub chunk_allowance: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub answer: Result<Answer, Refusal>,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    File(FileId),
    /// Commands for the leader to send to chunkservers (S20).
    Discard(Vec<(Addr, Discard)>),
    /// The file may be trimmed to this offset, whatever its path is by then.
    TrimTo(FileId, Offset),
    Claim(Claim),
    /// Whether nobody else was told to send a batch that has been finished.
    IsSoleSender(bool),
    ProducerEpoch(protocol::level::Added<1>, ProducerEpoch),
    Consumer(Added<1>, Option<ConsumerState>),
    /// The outcome of each step, with the range that a claim got.
    ConsumerSteps(Added<1>, Vec<Result<Option<std::ops::Range<protocol::RecordNumber>>, Refusal>>),
    /// The outcome of each command of a group.
    Group(Added<1>, Vec<Result<(), Refusal>>),
    ProducerIds(Added<3>, std::ops::Range<u64>),
    DirectoryPlace(Added<3>, protocol::messages::consumers::DirectoryPlace),
    SetConsumer(Added<4>, Option<protocol::messages::set_consumers::SetHandle>),
}

/// What the leader has to look at again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// The file's version rose, or one of its leases moved to another stage.
    File(FileId),
    /// The sealed lease has provisional chunks, which their holders have yet to hear of (S11).
    Sealed(LeaseId),
    Server(ServerNumber),
    /// The file's next number rose, or one of its leases began to be numbered or settled.
    Numbered(FileId),
    /// A lease is no longer open. The grant is `Ending` if it is to be fenced, and still open if it was released.
    LeaseEnded(Arc<Grant>),
}

impl Catalog {
    pub fn apply(&mut self, index: LogIndex, proposal: Proposal) -> Outcome {
        let previous = std::mem::replace(&mut self.head.applied, index + self.head.lost_history.skipped);
        self.head.clock = proposal.since_epoch;
        self.head.uptime = self.head.uptime.max(proposal.uptime);
        let answer = self.apply_command(proposal.token, proposal.command, previous);
        self.tallies.finish_entry();
        Outcome { answer, changes: std::mem::take(&mut self.changes) }
    }

    fn apply_command(
        &mut self,
        token: Option<TokenId>,
        command: Command,
        previous: LogIndex,
    ) -> Result<Answer, Refusal> {
        // Only this command's own changes are followed, or a group's work would grow with the square of its size.
        let earlier_changes = std::mem::take(&mut self.changes);
        let authorised = token.map_or(Ok(()), |token| self.check_not_ended(token));
        let answer = authorised.and_then(|()| self.execute(command, previous));
        self.caller = None;
        self.note_time_of_day();
        self.follow_changed_files();
        self.number_changed_files();
        self.note_settled_ends();
        self.count_stale_sizes();
        self.leases.finish_entry();
        let own_changes = std::mem::replace(&mut self.changes, earlier_changes);
        self.changes.extend(own_changes);
        answer
    }

    fn execute(&mut self, command: Command, previous: LogIndex) -> Result<Answer, Refusal> {
        match command {
            Command::Init(settings) => self.init(settings)?,
            Command::BeginEpoch(epoch) => self.begin_epoch(epoch, previous),
            Command::Register(register) => self.register(register, false)?,
            Command::RegisterPartial(register) => self.register(register, true)?,

            Command::Create(creation, path) => {
                return self.create_once(creation, &path, |it| it.create(&path).map(Answer::File));
            }
            Command::MakeDirectory(creation, path) => {
                return self
                    .create_once(creation, &path, |it| it.make_directory(&path).map(|_| Answer::Done));
            }
            Command::CreateTopic(request) => {
                let create = |it: &mut Self| it.create_topic(&request).map(|()| Answer::Done);
                return self.create_once(request.creation, &request.path, create);
            }
            Command::ForgetGroup(request) => {
                return self.apply_once(request.nonce, |it| it.forget_group(&request).map(|()| Answer::Done));
            }
            Command::AddPartitions(request) => {
                return self
                    .apply_once(request.nonce, |it| it.add_partitions(&request).map(|()| Answer::Done));
            }
            Command::Rename(rename) => {
                return self
                    .apply_once(rename.nonce, |catalog| catalog.rename(&rename).map(|()| Answer::Done));
            }
            Command::Remove(remove) => {
                return self
                    .apply_once(remove.nonce, |catalog| catalog.remove(&remove).map(|()| Answer::Done));
            }

            Command::Grant { file, past, terms } => {
                self.grant_for_writer(LeaseId { file, version: past }, terms)?
            }
            Command::Progress { reports, chunk_allowance } => {
                reports.iter().for_each(|it| self.record_progress(it, chunk_allowance))
            }
            Command::HandOver { file, leases, successors } => self.hand_over(file, &leases, successors)?,
            Command::Close { lease, until, next } => self.close(lease, until, next)?,
            Command::Release { progress, next } => self.release(&progress, next)?,
            Command::End { lease, reason, suspect } => self.end(lease, reason, suspect)?,
            Command::Seal { lease, decision, next } => self.seal(lease, &decision, next)?,
            Command::Skip(lease) => self.skip(lease)?,
            Command::Group(_, commands) => {
                let apply = |(token, command)| self.apply_command(token, command, previous).map(drop);
                return Ok(Answer::Group(Added, commands.into_iter().map(apply).collect()));
            }

            Command::Housekeeping(command) => return self.apply_housekeeping(command),

            Command::SetSigningKey(key) => self.set_signing_key(key),
            Command::CreateToken(request) => self.create_token(request)?,
            Command::RevokeToken(id) => self.revoke_token(id)?,
            Command::RenewToken(request) => self.renew_token(&request)?,
            Command::RetireSecrets(request) => self.retire_secrets(&request)?,
            Command::AcceptLoss(newest_seen) => self.accept_loss(newest_seen)?,
            Command::AcceptLossOf(_, newest) => self.accept_loss_of(newest)?,
            Command::NoteLostHistory(_, shown) => self.note_lost_history(shown)?,
            Command::SetWitnessPanel(_, panel) => self.set_witness_panel(panel),
            Command::Resume(Resume(_, what)) => self.resume(what),
            Command::ForgetUnknown(_) => *self.head.lost_history.unknown_servers = 0,
            Command::RecordStamps(_, stamps) => {
                self.record_stamps(&stamps);
                // These entries keep the uptime fresh, so `AdvanceUptime` may never be needed.
                self.batches.evict(self.head.uptime);
            }
            Command::TrustOldImages(_, lease) => self.forget_old_images(lease),
            Command::AdvanceUptime => self.batches.evict(self.head.uptime),
            Command::SetDownSince(changes) => self.servers.set_down_since(changes),
            Command::ByToken(token, command) => {
                self.caller = Some(token);
                return self.execute(*command, previous);
            }
            Command::SetWidth(SetWidth { path, limits }) => self.set_width(&path, limits)?,
            Command::SetQuota(request) => self.ledgers.set_quota(&request),
            Command::SetByteQuota(request) => self.set_byte_quota(request)?,
            Command::SetCapacity(_, bytes) => self.set_capacity(bytes),
            Command::Once { nonce, seen, command } => {
                let execute = |catalog: &mut Self, command| catalog.execute(command, previous);
                return self.apply_once(nonce, |catalog| catalog.apply_over(seen, *command?, execute));
            }
            Command::RefuseClone(addr, incarnation, disk) => self.refuse_clone(addr, incarnation, disk),
            Command::NoteShortSeal(_, lease, mark) => self.note_short_seal(lease, mark),
            Command::SettleTime(_, time) => {
                self.batches.evict(self.head.uptime);
                self.settle_time(time);
            }
            Command::NoteLoss(file) => self.note_loss(file),
            Command::NoteAcknowledgedLoss(_, handle, prefix) => self.note_acknowledged_loss(handle, &prefix),
            Command::Numbering(_, command) => self.apply_numbering(command)?,
            Command::CreateSnapshot(request) => return self.create_snapshot(&request),
            Command::CreateAwaitedSnapshot(_, request, awaited) => {
                return self.create_awaited_snapshot(&request, &awaited);
            }
            Command::RemoveSnapshot(request) => self.remove_snapshot(&request),
            Command::Reopen(_, reopen) => self.reopen(&reopen)?,
            Command::ChangeConsumer(request) => {
                return self.apply_once(request.nonce, |catalog| catalog.change_consumer(&request));
            }
            Command::ConsumerSteps(_, steps) => return Ok(self.apply_consumer_steps(steps)),
            Command::AdvanceDirectoryPlace(request) => return self.advance_directory_place(&request),
            Command::ChangeSetConsumer(request) => {
                return self.apply_once(request.nonce, |catalog| catalog.change_set_consumer(&request));
            }
            Command::ClaimBatch(request) => return self.claim_batch(request).map(Answer::Claim),
            Command::FinishBatch(request) => return Ok(Answer::IsSoleSender(self.finish_batch(request))),
            Command::Finalize(level) => self.finalize(level),
            Command::RegisterProducer(request) => {
                return self.apply_once(request.nonce, |catalog| catalog.register_producer(&request));
            }
            Command::NoteProvisionalBatches(_, lease, version, batches) => {
                self.note_provisional_batches(lease, version, batches);
            }
            Command::FoldKafkaBatches(_, fold) => self.fold_kafka_batches(fold)?,
            Command::NoteTimeLead(_, file, lead, through) => self.note_time_lead(file, lead, through)?,
            Command::NoteTimeSetBack(_, step) => self.note_time_set_back(step),
            Command::NoteKafkaRoot(_, path) => self.note_kafka_root(path),
            Command::SetKafkaConfigs(request) => self.set_kafka_configs(request)?,
            Command::AddProducerIdBlock(_, token) => return Ok(self.add_producer_id_block(token)),
            Command::AssignOffsets(_, path) => self.assign_offsets(&path)?,
            Command::PlaceGroup(_, placement) => self.place_group(placement)?,
            Command::SaveRoster(request) => self.save_roster(request)?,
            Command::RecordVerdict(_, judgment) => self.record_verdict(judgment),
            Command::SetWriterKey(key) => self.tokens.set_writer_key(key),
        }
        Ok(Answer::Done)
    }
}
