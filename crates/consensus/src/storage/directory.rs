//! A member's data directory: its lock, its identity file, and the names of its files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use protocol::level::Level;
use protocol::wire::decode_message;
use protocol::{Addr, ClusterId};
use runtime::disk::{self, File, HeldDir, Mode};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::StorageError;
use super::block::{self, BlockAddress};
use crate::StartError;
use crate::raft_types::{Generation, RaftId};

/// The format version at level 0, which covers every file in the directory. Each level adds one.
pub const FIRST_FORMAT: u16 = 7;
const MAGIC: [u8; 8] = *b"TLFSRAFT";

const LOCK: &str = "lock";
pub(super) const IDENTITY: &str = "member";
pub(super) const MANIFEST: &str = "snapshot";
pub(super) const SEGMENT: &str = "log-";
pub(super) const LAYER: &str = "layer-";
const REPLACED: &str = "replaced";

/// A process that was just killed may hold on to the lock for a moment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A sector counts as bad once it has failed this many more reads, on a disk that served another before each.
const BAD_SECTOR_RETRIES: usize = 5;
const BAD_SECTOR_RETRY_DELAY: Duration = Duration::from_secs(1);
const SCAN_PIECE_BYTES: usize = 1 << 20;

/// The contents of the `member` file, which say whose data this is. A member is blank until it is written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberIdentity {
    pub cluster: ClusterId,
    pub id: RaftId,
    pub addr: Addr,
    /// The members when this one joined, for as long as its log names none.
    pub peers: Vec<Addr>,
    pub generation: Generation,
}

/// A data directory, locked for as long as anything that could write to it holds this.
pub struct Directory {
    path: PathBuf,
    held: Arc<dyn HeldDir>,
    lock: Arc<dyn File>,
    /// What the identity file has, if there is one. Locked while that is written.
    written: tokio::sync::Mutex<Option<MemberIdentity>>,
    /// No file has anything above this level.
    level: Mutex<Level>,
    /// Notified when a copy is made, or shows in a listing, as it does when the log is opened.
    pub copy_seen: Notify,
}

impl Directory {
    pub async fn lock(path: &Path) -> Result<Arc<Self>, StartError> {
        let locking = async {
            disk::create_dir_all(path).await?;
            // A disk that is mounted here later has another member's data, and none of our writes may reach it.
            let held = disk::hold_dir(path).await?;
            let lock = disk::open(&path.join(LOCK), Mode::Create).await?;
            let began = runtime::now();
            while let Err(error) = lock.lock().await {
                if error.kind() != io::ErrorKind::WouldBlock || began.elapsed() > LOCK_TIMEOUT {
                    return Err(error);
                }
                runtime::sleep(LOCK_RETRY_INTERVAL).await;
            }
            // What an earlier process left unsynced is about to be relied on.
            disk::sync_dir(path).await.map(|()| (held, lock))
        };
        let dir = path.to_owned();
        match locking.await {
            Ok((held, lock)) => Ok(Arc::new(Self {
                path: dir,
                held,
                lock,
                written: Default::default(),
                level: Mutex::default(),
                copy_seen: Notify::new(),
            })),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(StartError::Locked { dir }),
            Err(error) => Err(StartError::Disk { dir, reason: error.to_string() }),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(super) async fn identity(&self) -> Result<Option<MemberIdentity>, StorageError> {
        let mut written = self.written.lock().await;
        *written = None;
        let Some(bytes) = disk::read(&self.path.join(IDENTITY)).await? else {
            return match self.data_files().await?.first() {
                Some(name) => {
                    Err(StorageError::Damaged(format!("there is a {name} file, but no {IDENTITY} file")))
                }
                None => Ok(None),
            };
        };
        let damaged = || StorageError::Damaged(format!("the {IDENTITY} file doesn't match its checksum"));
        let body = block::body(BlockAddress::default(), &bytes).ok_or_else(damaged)?;
        let Ok(((MAGIC, format), identity)) = postcard::take_from_bytes::<(_, u16)>(body) else {
            return Err(damaged());
        };
        *self.level.lock() = level_of_format(format)?;
        *written = Some(decode_message(identity).map_err(|_| damaged())?);
        Ok(written.clone())
    }

    pub async fn write_identity(&self, identity: &MemberIdentity) -> io::Result<()> {
        let mut written = self.written.lock().await;
        self.replace_identity(written.insert(identity.clone()), self.level()).await
    }

    pub fn level(&self) -> Level {
        *self.level.lock()
    }

    /// Makes older programs refuse the directory. It comes before anything is written at `level`, which they would take
    /// for damage.
    pub(super) async fn raise_level(&self, level: Level) -> io::Result<()> {
        if level <= self.level() {
            return Ok(());
        }
        if level > Level::NEWEST {
            return Err(io::Error::other(format!(
                "this program doesn't understand level {level}; upgrade it"
            )));
        }
        let written = self.written.lock().await;
        let level = level.max(self.level());
        if let Some(identity) = &*written {
            self.replace_identity(identity, level).await?;
        }
        *self.level.lock() = level;
        Ok(())
    }

    async fn replace_identity(&self, identity: &MemberIdentity, level: Level) -> io::Result<()> {
        self.held.check_in_place().await?;
        let block = block::encode(BlockAddress::default(), &(MAGIC, level.format(FIRST_FORMAT), identity));
        disk::replace(&self.path.join(IDENTITY), block).await
    }

    /// The name of a data file with a sector that stays unreadable while the rest of the disk works.
    ///
    /// A disk that fails every read has none. That may pass, and may have struck a majority of the members at once.
    pub(super) async fn find_bad_sector(&self) -> io::Result<Option<String>> {
        for name in self.data_files().await? {
            let file = disk::open(&self.path.join(&name), Mode::Read).await?;
            for position in (0..file.length().await?).step_by(SCAN_PIECE_BYTES) {
                let mut retries = 0;
                while file.read_at(position, SCAN_PIECE_BYTES).await.is_err() {
                    if retries == BAD_SECTOR_RETRIES {
                        return Ok(Some(name));
                    }
                    retries += 1;
                    runtime::sleep(BAD_SECTOR_RETRY_DELAY).await;
                    self.check_disk_works().await?;
                }
            }
        }
        Ok(None)
    }

    /// Writes a byte to the lock file, and reads it back from the disk itself.
    async fn check_disk_works(&self) -> io::Result<()> {
        self.lock.write_at(0, vec![vec![0].into()]).await?;
        self.lock.sync().await?;
        self.lock.evict().await?;
        self.lock.read_at(0, 1).await?;
        self.lock.set_length(0).await
    }

    /// Moves the data into a new subdirectory. The identity file goes first, so that a crash can't leave half a member.
    pub(super) async fn set_aside(&self) -> io::Result<PathBuf> {
        let aside = self.create_subdirectory("damaged").await?;
        let mut names = self.data_files().await?;
        names.sort_by_key(|name| name != IDENTITY);
        for name in names {
            disk::rename(&self.path.join(&name), &aside.join(&name)).await?;
            disk::sync_dir(&aside).await?;
            disk::sync_dir(&self.path).await?;
        }
        Ok(aside)
    }

    /// Removes data that has been copied aside. The identity file goes first, so that a crash can't leave half a member.
    pub async fn make_blank(&self) -> io::Result<()> {
        self.held.check_in_place().await?;
        self.written.lock().await.take();
        disk::remove(&self.path.join(IDENTITY)).await?;
        disk::sync_dir(&self.path).await?;
        for name in self.data_files().await? {
            disk::remove(&self.path.join(name)).await?;
        }
        disk::sync_dir(&self.path).await
    }

    /// Makes a subdirectory with links to these layers, and with these blocks as its first segment. The identity file goes
    /// last, so that half a copy can't pass for a member.
    pub(super) async fn copy_aside(&self, layers: &[u64], log: Vec<Bytes>) -> io::Result<PathBuf> {
        let aside = self.create_subdirectory(REPLACED).await?;
        let copy_of = |path: &Path| aside.join(path.file_name().expect("it is a file's path"));
        let segment = copy_of(&self.numbered(SEGMENT, 1));
        let file = disk::open(&segment, Mode::Create).await?;
        if let Err(error) = file.write_at(0, log).and_then(|()| file.sync()).await {
            // Each start would otherwise leave more of a disk that is nearly full to half a copy.
            drop(disk::remove(&segment).await);
            return Err(error);
        }
        let mut linked: Vec<_> = layers.iter().map(|number| self.numbered(LAYER, *number)).collect();
        linked.extend((!linked.is_empty()).then(|| self.path.join(MANIFEST)));
        for path in linked {
            disk::hard_link(&path, &copy_of(&path)).await?;
        }
        disk::sync_dir(&aside).await?;
        disk::hard_link(&self.path.join(IDENTITY), &aside.join(IDENTITY)).await?;
        self.copy_seen.notify_one();
        disk::sync_dir(&aside).await.map(|()| aside)
    }

    /// The oldest whole copy that [`copy_aside`](Self::copy_aside) has made, and that nobody has taken away.
    pub async fn find_copy(&self) -> io::Result<Option<PathBuf>> {
        for entry in disk::list(&self.path).await? {
            let path = self.path.join(&entry.name);
            if is_copy(&entry) && disk::list(&path).await?.iter().any(|file| file.name == IDENTITY) {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    async fn create_subdirectory(&self, kind: &str) -> io::Result<PathBuf> {
        let time = runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        let path = self.path.join(format!("{kind}-{}", time.as_millis()));
        disk::create_dir_all(&path).await.map(|()| path)
    }

    async fn data_files(&self) -> io::Result<Vec<String>> {
        let is_data = |name: &String| {
            name == IDENTITY || name == MANIFEST || number(name, SEGMENT).or(number(name, LAYER)).is_some()
        };
        Ok(disk::list(&self.path).await?.into_iter().map(|entry| entry.name).filter(is_data).collect())
    }

    pub(super) fn numbered(&self, kind: &str, number: u64) -> PathBuf {
        self.path.join(format!("{kind}{number:012}"))
    }

    pub(super) async fn remove(&self, kind: &str, number: u64) -> io::Result<()> {
        match disk::remove(&self.numbered(kind, number)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    /// The numbers of the files of one kind, in order.
    pub(super) async fn numbers(&self, kind: &str) -> io::Result<Vec<u64>> {
        let entries = disk::list(&self.path).await?;
        if entries.iter().any(is_copy) {
            self.copy_seen.notify_one();
        }
        Ok(entries.iter().filter_map(|entry| number(&entry.name, kind)).collect())
    }
}

pub(super) fn level_of_format(format: u16) -> Result<Level, StorageError> {
    Level::of_format(format.into(), FIRST_FORMAT).ok_or(StorageError::Version(format))
}

fn is_copy(entry: &disk::Entry) -> bool {
    entry.is_dir && entry.name.starts_with(REPLACED)
}

fn number(name: &str, kind: &str) -> Option<u64> {
    name.strip_prefix(kind).filter(|digits| digits.len() == 12)?.parse().ok()
}
