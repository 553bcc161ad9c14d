//! Backup files, and making a data directory from one. `docs/reference/coordinator-format.md` has the layout.

use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use protocol::level::{self, Level};
use protocol::wire::{decode_at, decode_message};
use protocol::{Addr, ClusterId, LogIndex, LogPosition};
use runtime::disk::{self, File, Mode};

use super::block::{self, BlockAddress, HEADER_BYTES};
use super::directory::level_of_format;
use super::{Directory, FIRST_FORMAT, MemberIdentity, Part, Snapshot, Storage, StorageError, pieces, slices};
use crate::membership::{MemberIds, Membership};
use crate::raft_types::{Ballot, Content, Generation, LoggedMembership, RaftId, SnapshotMeta, Vote};
use crate::{Config, StateMachine};

const MAGIC: [u8; 8] = *b"TLFSBKUP";
const PIECE_BYTES: usize = 256 << 10;

/// A cluster's state, apart from any member.
pub struct Backup<M> {
    pub cluster: ClusterId,
    pub machine: M,
}

/// What the start of a backup file says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupHeader {
    pub cluster: ClusterId,
    /// How far the cluster's history had come, by a count that a restore never takes back.
    pub position: LogPosition,
    /// What the backup is encoded at.
    pub level: Level,
}

impl BackupHeader {
    async fn read(file: &dyn File, address: &mut BlockAddress) -> Result<Self, StorageError> {
        let damaged = || StorageError::Damaged("it isn't a backup, or its start is damaged".to_owned());
        let body = match read_block(file, address, |body| Some(body.to_vec())).await {
            Err(StorageError::Damaged(_)) => return Err(damaged()),
            body => body?,
        };
        let Ok(((MAGIC, format), rest)) = postcard::take_from_bytes(&body) else { return Err(damaged()) };
        let level = level_of_format(format)?;
        let (cluster, position) = decode_at(level, rest).map_err(|_| damaged())?;
        Ok(Self { cluster, position, level })
    }

    pub(crate) async fn read_file(path: &Path) -> Result<Self, StorageError> {
        Self::read(&*disk::open(path, Mode::Read).await?, &mut BlockAddress::default()).await
    }
}

impl<M: StateMachine> Backup<M> {
    /// The file's contents: a header, the machine's parts, and an empty piece to show that there are no more.
    pub fn blocks(&self, position: LogPosition) -> impl Iterator<Item = Bytes> + Send {
        let level = self.machine.level();
        let header = (MAGIC, level.format(FIRST_FORMAT), self.cluster, position);
        let header = level::at(level, || block::encode(BlockAddress::default(), &header));
        let mut address = BlockAddress::default().after(header.len());
        let pieces = pieces(&self.machine, None, PIECE_BYTES).chain([Vec::new()]);
        std::iter::once(header).chain(pieces.flat_map(move |piece| {
            let block = block::encode(address, &piece);
            address = address.after(block.len());
            slices(block)
        }))
    }

    pub(crate) async fn read_file(path: &Path) -> Result<Self, StorageError> {
        let (file, mut address) = (disk::open(path, Mode::Read).await?, BlockAddress::default());
        let BackupHeader { cluster, level, .. } = BackupHeader::read(&*file, &mut address).await?;
        let mut machine = M::default();
        let decode_piece = |body: &[u8]| decode_message::<Vec<Part>>(body).ok();
        while let piece @ [_, ..] = &read_block(&*file, &mut address, decode_piece).await?[..] {
            for Part { id, bytes } in piece {
                let restoring =
                    level::at(level, || machine.restore_part(*id, bytes.as_deref().unwrap_or_default()));
                restoring
                    .map_err(|bad| StorageError::Damaged(format!("can't understand its {id:?}: {bad}")))?;
            }
        }
        machine.restored();
        Ok(Self { cluster, machine })
    }

    /// Applies the whole log, committed or not, just as the member would on being elected.
    pub(crate) async fn read_directory(directory: &Arc<Directory>) -> Result<Self, StorageError> {
        let Storage { identity, log, snapshots, log_writer: _writer, .. } =
            Storage::<M>::load(directory, &Config::default(), |_, _| {}).await?;
        let Snapshot { meta, mut machine } = snapshots.current().unwrap_or_default();
        let (Some(identity), Some(_)) = (identity, log.last()) else {
            return Err(StorageError::Damaged("it holds no coordinator's data".to_owned()));
        };
        for entry in log.entries(meta.last.map_or(0, |last| last.index + 1).., u64::MAX) {
            if let Content::Command(bytes) | Content::CommandAt(.., bytes) = &entry.content {
                let index = entry.id.index;
                let command = decode_at(entry.content.level(), bytes)
                    .map_err(|_| StorageError::Damaged(format!("can't understand its log entry {index}")))?;
                machine.apply(LogIndex(index), command);
            }
        }
        Ok(Self { cluster: identity.cluster, machine })
    }

    /// Writes the backup into a blank directory, as that of a cluster's only voter. It will admit `members` as it would
    /// wiped ones.
    ///
    /// The term is the time in seconds, so that a later restore has a later [`Generation`].
    pub(crate) async fn write_directory(
        self,
        directory: &Arc<Directory>,
        addr: &Addr,
        members: &[Addr],
    ) -> Result<(), StorageError> {
        let Storage { id, identity, log, snapshots, log_writer: _writer } =
            Storage::<M>::load(directory, &Config::default(), |_, _| {}).await?;
        if identity.is_some() {
            return Err(StorageError::Damaged("it holds a coordinator's data; give an empty one".to_owned()));
        }
        let term = runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let generation = Generation(Some(Ballot { term, candidate: id }));
        let first = generation.first_entry().expect("it is a restore's generation");
        let id_at = |member: &Addr| if member == addr { id } else { RaftId::draw() };
        let membership = Membership {
            voter_sets: vec![MemberIds::from([id])],
            members: members.iter().map(|member| (id_at(member), member.clone())).collect(),
        };
        let meta = SnapshotMeta {
            last: Some(first),
            membership: Some(LoggedMembership { since: first, membership }),
        };
        snapshots.save(Snapshot { meta, machine: self.machine }).await?;
        log.save_vote(Vote { ballot: first.ballot, won: false }).await?;
        let identity = MemberIdentity {
            cluster: self.cluster,
            generation,
            id,
            addr: addr.clone(),
            peers: members.to_vec(),
        };
        Ok(directory.write_identity(&identity).await?)
    }
}

async fn read_block<T>(
    file: &dyn File,
    address: &mut BlockAddress,
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Result<T, StorageError> {
    let BlockAddress { position, .. } = *address;
    let damaged = || StorageError::Damaged(format!("it is damaged, or cut short, at byte {position}"));
    let size = block::size(*address, &file.read_at(position, HEADER_BYTES).await?).ok_or_else(damaged)?;
    let value =
        block::body(*address, &file.read_at(position, size).await?).and_then(decode).ok_or_else(damaged)?;
    *address = address.after(size);
    Ok(value)
}
