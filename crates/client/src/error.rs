//! What can go wrong, sorted by what the caller does next.
//!
//! Some variants repeat a [`Refusal`]'s rather than wrap it. Most refusals are for the client itself to act on,
//! and the wire's list of them can then change without breaking a caller's `match`.

use protocol::messages::consumers::Superseded;
use protocol::{BadPath, FilePath, Offset, Refusal};
use rpc::CallError;

/// Why an operation failed. [`kind`](Self::kind) says what to do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The path is malformed: it isn't absolute, say, or is too long.
    #[error(transparent)]
    BadPath(#[from] BadPath),
    /// A record has at least one byte.
    #[error("a record can't be empty")]
    EmptyRecord,
    /// The record is longer than [`Appender::max_record_bytes`](crate::Appender::max_record_bytes).
    #[error("a record of {bytes} bytes is over the limit of {limit}; split it up")]
    RecordTooLarge {
        /// The record's length.
        bytes: usize,
        /// The longest record that the cluster takes.
        limit: usize,
    },
    /// The request makes no sense, or is over a limit. The text says which.
    #[error("{0}")]
    Invalid(String),
    /// An earlier record of this appender failed, with this cause. A later one would follow a gap, so it wasn't queued.
    #[error(
        "this appender takes no more records, since an earlier one failed ({0}); open a new appender to go on"
    )]
    AppenderFailed(Box<Error>),
    /// None of a numbered batch was appended, since its epoch isn't its producer's newest.
    #[error(transparent)]
    BadEpoch(protocol::messages::producers::BadEpoch),

    /// Nothing has this path.
    #[error("{0}: no such file or directory")]
    NotFound(FilePath),
    /// Something already has this path.
    #[error("{0} already exists")]
    Exists(FilePath),
    /// This path is a file, and a directory was needed.
    #[error("{0} is not a directory")]
    NotADirectory(FilePath),
    /// This path is a directory, and a file was needed.
    #[error("{0} is a directory")]
    IsADirectory(FilePath),
    /// This directory has entries.
    #[error("{0} is not empty")]
    NotEmpty(FilePath),
    /// The file has been removed or replaced since it was opened.
    #[error("the file has been removed or replaced; open its path again")]
    Removed,
    /// The path no longer leads to the file or directory that a removal, rename or trim was meant for (S20).
    #[error("{0} has been replaced since it was looked up, and what is there now was left alone")]
    Replaced(FilePath),
    /// The offset that was wanted is in a part of the file that has been trimmed away.
    #[error("that part of the file has been trimmed; it now starts at offset {start}")]
    Trimmed {
        /// Where the file now starts.
        start: Offset,
    },
    /// A number that was wanted has been trimmed away (T6).
    #[error("records with those numbers have been trimmed; the file is whole from number {first} on")]
    NumberTrimmed {
        /// The lowest number from which no record has been trimmed.
        first: protocol::RecordNumber,
    },
    /// A read between two times may lack records, since they have been trimmed (T10). See
    /// [`ReadOptions::allow_gaps`](crate::ReadOptions::allow_gaps).
    #[error(
        "records from that window of time may have been trimmed; to get what is left of it, leave out `since`, or read with \
         gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    WindowTrimmed,
    /// A file of a directory or a pattern has been removed since it was found, perhaps before all of it had been read.
    #[error(
        "a file has been removed, and may have had records that hadn't been read; undelete it, or to go on without it, read \
         with gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    RemovedMidway,
    /// A directory's cursor or consumer is older than the moves that the cluster remembers.
    #[error(
        "the cluster no longer knows which files have left the directory since it was last read; to go on without any \
         that it never saw, read once with gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    ForgottenMoves,
    /// A file has come to a directory or a pattern, and may be one that was read and then left long ago.
    #[error(
        "this file may have been read before, but so many have left since that its place is forgotten; to read it from its \
         start, read once with repeats allowed (`--allow-repeats`, or `allow_repeats` over HTTP and in a library)"
    )]
    ForgottenPlace,
    /// The error of one file of a directory or a pattern. [`cause`](Self::cause) looks through it.
    #[error("{path}: {cause}")]
    InFile {
        /// The path that the file had when it was found.
        path: String,
        /// What a read of that file alone would have failed with.
        cause: Box<Error>,
    },
    /// A numbered read has come to numbers that were given up, and records may have been lost there or numbered again (T5).
    /// See [`ReadOptions::allow_gaps`](crate::ReadOptions::allow_gaps).
    #[error(
        "the file's numbers leap from {from} to {to}, because {cause}; records may be missing there, and some may come again \
         under new numbers; to go on, read from number {to}, or with gaps allowed (`--allow-gaps`, or `allow_gaps` \
         over HTTP and in a library)"
    )]
    Leapt {
        /// The first number that was given up.
        from: protocol::RecordNumber,
        /// The number after the last.
        to: protocol::RecordNumber,
        /// Why they were.
        cause: protocol::messages::numbers::LeapCause,
    },
    /// A bare offset was given as a place to resume from, read up to or trim to, where the file had several leases at
    /// once (W7). Resume from a [`Cursor`](crate::Cursor). A [seek](crate::Start::Seek) would miss records.
    #[error(
        "the file was wide at offset {offset}, so records at lower offsets may be newer than those there, and would \
         be missed; read from the start or from an offset that was accepted, and resume from a cursor after that"
    )]
    AmbiguousOffset {
        /// The offset that was given.
        offset: Offset,
    },
    /// A file's last records were asked for, and leases that were open together hold both some of them and others (W7).
    #[error(
        "the file was wide at its end, so nobody can know which of its records are the newest; to get what is new, \
         start at the end (`tail -n 0`, or `last=0`) and follow it or keep a cursor, or keep the file in one order from \
         now on with `tallyfs width PATH --max 1`"
    )]
    AmbiguousLast,
    /// A resent record's first copy may have been delivered from a part of the file that is gone (S16). See
    /// [`ReadOptions::allow_repeats`](crate::ReadOptions::allow_repeats).
    #[error(
        "can't tell whether the record at offset {offset}, or a later one, is a repeat: its first copy may have been read \
         from a part of the file that has since been trimmed, lost or cut by a seal; to go on, make the same read once \
         with repeats allowed (`--allow-repeats`, or `allow_repeats` over HTTP and in a library)"
    )]
    MayRepeat {
        /// Where the resent record is, or where a seal has cut what had been read.
        offset: Offset,
    },
    /// The next record is the only copy that is left of one that was resent, and a later record of its writer has been
    /// delivered (S16). See [`ReadOptions::allow_repeats`](crate::ReadOptions::allow_repeats).
    #[error(
        "the record at offset {offset} is out of order: its first copy was trimmed, lost or given up on, and this \
         resent copy comes after later records of its writer; to get it and go on, make the same read with repeats \
         allowed (`--allow-repeats`, or `allow_repeats` over HTTP and in a library)"
    )]
    OutOfOrder {
        /// Where the resent record is.
        offset: Offset,
    },
    /// Records have been put back at offsets that this reader, or an earlier one of its cursor, had passed (S11).
    /// See [`ReadOptions::allow_repeats`](crate::ReadOptions::allow_repeats).
    #[error(
        "records between offsets {from} and {to} were missed: they were on a disk that was away when this reader passed \
         there, and have been put back since; to get them late and go on, read once from the same cursor with repeats \
         allowed (`--allow-repeats`, or `allow_repeats` over HTTP and in a library), or with no cursor read again from \
         offset {from}"
    )]
    Missed {
        /// Where the records that were put back start.
        from: Offset,
        /// Where they end.
        to: Offset,
    },
    /// An operator has accepted the loss of records that may have been acknowledged, by `repair give-up` or `accept-loss`. See
    /// [`ReadOptions::allow_gaps`](crate::ReadOptions::allow_gaps).
    #[error(
        "acknowledged records may be missing between offsets {from} and {to}, where an operator has accepted a loss \
         (`repair give-up` or `accept-loss`) or disks were lost; to go on without them, make the same read once \
         with gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    Lost {
        /// Where the loss starts.
        from: Offset,
        /// Where it ends.
        to: Offset,
    },
    /// A writer stored a pack of records that can't be decoded. A reader returns this once, with its cursor already past the
    /// pack, so report it and go on reading.
    #[error("skipped {records} records at offset {offset}, which writer {writer} stored wrongly: {cause}")]
    Undecodable {
        /// The offset of the first record that was skipped.
        offset: Offset,
        /// Who stored the pack.
        writer: protocol::WriterId,
        /// How many records were skipped, by the pack's own claim.
        records: u32,
        /// What is wrong with it.
        cause: protocol::pack::BadPack,
    },
    /// [`Client::read_at`](crate::Client::read_at) was given an offset at which no record starts.
    #[error("no record starts at offset {offset}")]
    NoRecord {
        /// The offset that was asked for.
        offset: Offset,
    },

    /// The file has no consumer of this name.
    #[error("{path} has no consumer named {name}; see `tallyfs consumer list`")]
    NoConsumer {
        /// The name that was asked for.
        name: String,
        /// The file.
        path: FilePath,
    },
    /// The consumer has since been opened by another process, moved or removed (T11).
    #[error("{}", Superseded::Fenced)]
    Fenced,
    /// A pool's batch has gone to another worker, since its claim wasn't renewed in time (T12).
    #[error("{}", Superseded::ClaimLapsed)]
    ClaimLapsed,
    /// A receipt's batch has been committed, so long ago that the cluster can't say whether that was by this receipt (T12).
    #[error("{}", Superseded::CommitterForgotten(protocol::level::Added))]
    CommitterForgotten,
    /// Records that the consumer hadn't committed have been trimmed.
    #[error(
        "records that consumer {name} hadn't committed have been trimmed; to go on without them, run it once with gaps \
         allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library), or move it with `tallyfs consumer seek`"
    )]
    Overtaken {
        /// The consumer's name.
        name: String,
    },
    /// [`OutOfOrder`](Self::OutOfOrder) for a consumer that isn't shared.
    #[error(
        "the record at offset {offset} is out of order: its first copy was trimmed or lost, and this resent copy comes after \
         later records of its writer; to get it and go on, run the consumer once with gaps allowed (`--allow-gaps`, or \
         `allow_gaps` over HTTP and in a library)"
    )]
    ConsumerOutOfOrder {
        /// Where the resent record is.
        offset: Offset,
    },
    /// [`MayRepeat`](Self::MayRepeat) for a consumer.
    #[error(
        "can't tell whether the record at offset {offset} is a repeat: it was resent, and an earlier batch may have had its \
         first copy, from a part of the file that has been trimmed or lost; to get it and go on, run the consumer once with \
         gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    ConsumerMayRepeat {
        /// Where the resent record is.
        offset: Offset,
    },
    /// A consumer has come to a leap in the file's numbers, at which records may have been lost (T5).
    #[error(
        "records may be missing or repeated from number {at} on, since {cause}; to go on, run the consumer once with \
         gaps allowed (`--allow-gaps`, or `allow_gaps` over HTTP and in a library)"
    )]
    ConsumerGap {
        /// The leap's first number.
        at: protocol::RecordNumber,
        /// Why the numbers leap.
        cause: protocol::messages::numbers::LeapCause,
    },

    /// There is no token, or it is unknown, expired or revoked.
    #[error("{0}")]
    Unauthenticated(String),
    /// The token is valid, but doesn't grant this right on this path.
    #[error("{0}")]
    Forbidden(String),

    /// The cluster has no space for more appends. Reads still work.
    #[error("the cluster is out of space; add servers, or empty the trash of what is no longer needed")]
    Full,
    /// The file's directory, or the token that made the file, has reached its quota on bytes. Reads still work.
    #[error("{0}")]
    OverQuota(String),
    /// The cluster can't serve this now, for a reason that passes with time or repair, such as too few healthy
    /// servers.
    #[error("{0}")]
    Unavailable(String),
    /// A lease has ended and isn't sealed yet, so the file may go on past `offset` and nobody can say how far (S10).
    #[error(
        "the file can't be read past offset {offset} yet: the servers that were writing there have failed; \
         bring them back, or see `tallyfs status` for how to go on without them; `--allow-repeats` reads on as far as \
         any restarted server has verified (`allow_repeats` over HTTP and in a library)"
    )]
    Unsealed {
        /// How far the file can be read.
        offset: Offset,
    },
    /// The next records could still be cut by a second seal, or be duplicates of ones that could (S13, S16). See
    /// [`ReadOptions::allow_repeats`](crate::ReadOptions::allow_repeats).
    #[error(
        "the read can't go on yet, since a failover's seal near offset {offset} isn't final; try again, see `tallyfs \
         status`, or read with repeats allowed (`--allow-repeats`, or `allow_repeats` over HTTP and in a library)"
    )]
    Unfinalized {
        /// Where the frames start that have to wait.
        offset: Offset,
    },
    /// A frame fails its checksum on every replica.
    #[error("the frame at offset {offset} is damaged on every replica; run `tallyfs fsck`")]
    Damaged {
        /// Where the frame starts.
        offset: Offset,
    },

    /// The nodes that were needed didn't answer in time.
    #[error("{0}; check the address, the network, and that the cluster is running")]
    Unreachable(String),
    /// A change to the cluster may or may not have been made.
    #[error("{0}; look at what happened before trying again")]
    Unknown(String),
    /// Records that were sent earlier may or may not be stored, and what would show which is gone. Trying again won't help.
    #[error(
        "{0}; nothing can show whether they were stored, so look in the file before sending them as new records"
    )]
    Untraceable(String),
}

/// The class of an [`Error`], by what the caller should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// Asking the same again will get the same answer.
    Failed,
    /// The cluster can't do this now. Try again later, or repair it.
    Unhealthy,
    /// Nobody answered. Try again later, or repair the network.
    Unreachable,
    /// It may have been done. Look before trying again.
    Unknown,
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self.cause() {
            Self::Full
            | Self::OverQuota(_)
            | Self::Unavailable(_)
            | Self::Unsealed { .. }
            | Self::Unfinalized { .. }
            | Self::Damaged { .. } => ErrorKind::Unhealthy,
            Self::Unreachable(_) => ErrorKind::Unreachable,
            Self::Unknown(_) | Self::Untraceable(_) | Self::CommitterForgotten => ErrorKind::Unknown,
            _ => ErrorKind::Failed,
        }
    }

    /// The error itself, or what is [in](Self::InFile) it.
    pub fn cause(&self) -> &Self {
        if let Self::InFile { cause, .. } = self { cause } else { self }
    }

    pub(crate) fn in_file(self, path: &str) -> Self {
        Self::InFile { path: path.to_owned(), cause: Box::new(self) }
    }

    /// Whether the same request could succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self.kind(), ErrorKind::Unhealthy | ErrorKind::Unreachable)
    }

    /// This error as the outcome of work that had already changed the cluster, in the way that `made` says. It is
    /// [`Unknown`](Self::Unknown), since every other kind tells the caller that nothing was changed.
    pub fn after(self, made: &str) -> Self {
        match self {
            Self::Unknown(reason) | Self::Unreachable(reason) => {
                Self::Unknown(format!("{made}, but then: {reason}"))
            }
            other => Self::Unknown(format!("{made}, but then: {other}")),
        }
    }

    pub(crate) fn check_record(bytes: usize, limit: usize) -> Result<(), Self> {
        match bytes {
            0 => Err(Self::EmptyRecord),
            _ if bytes > limit => Err(Self::RecordTooLarge { bytes, limit }),
            _ => Ok(()),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(reason) => Self::Invalid(reason),
            Refusal::NotFound(path) | Refusal::NoFile { path, .. } => Self::NotFound(path),
            Refusal::Exists(path) => Self::Exists(path),
            Refusal::NotADirectory(path) => Self::NotADirectory(path),
            Refusal::IsADirectory(path) => Self::IsADirectory(path),
            Refusal::NotEmpty(path) => Self::NotEmpty(path),
            Refusal::Removed => Self::Removed,
            Refusal::Replaced(path) => Self::Replaced(path),
            Refusal::Trimmed { start } => Self::Trimmed { start },
            Refusal::Unauthenticated(reason) => Self::Unauthenticated(reason),
            Refusal::Forbidden(reason) => Self::Forbidden(reason),
            Refusal::Superseded(_, Superseded::Fenced) => Self::Fenced,
            Refusal::Superseded(_, Superseded::ClaimLapsed) => Self::ClaimLapsed,
            Refusal::Superseded(_, Superseded::CommitterForgotten(_)) => Self::CommitterForgotten,
            Refusal::Full => Self::Full,
            Refusal::OverQuota(_, reason) => Self::OverQuota(reason),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// For a request that is safe to repeat, so that it doesn't matter whether it arrived.
impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused(refusal) => refusal.into(),
            CallError::Unreachable { .. } | CallError::Lost { .. } => Self::Unreachable(error.to_string()),
        }
    }
}

/// Why a record wasn't acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// Every send of it was turned down. It isn't in the file, and never will be.
    #[error("the record was not appended: {0}")]
    Refused(Error),
    /// It may be in the file, or turn up there. If so, it is whole and in its writer's order.
    #[error("the record may or may not have been appended: {0}")]
    Unknown(Error),
}

impl AppendError {
    /// Why the appender gave up on the record.
    pub fn cause(&self) -> &Error {
        let (Self::Refused(cause) | Self::Unknown(cause)) = self;
        cause
    }

    /// What the caller should do next. It is [`ErrorKind::Unknown`] whenever the record may be in the file.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Refused(cause) => cause.kind(),
            Self::Unknown(_) => ErrorKind::Unknown,
        }
    }
}

impl From<AppendError> for Error {
    fn from(error: AppendError) -> Self {
        match error {
            AppendError::Refused(cause) => cause,
            AppendError::Unknown(_) => Self::Unknown(error.to_string()),
        }
    }
}
