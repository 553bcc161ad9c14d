//! Keeping a disk's log on another device: finding it, noticing that it is missing or old, and moving it there and back.
//!
//! A log's *home* is the directory that has its `log/`. While that isn't the disk's own directory, the disk has a *pointer*
//! to the home. The pointer's name has a random *session*, which the home has too, and which each start replaces in both.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use protocol::{ClusterId, DiskId};
use runtime::disk::{self, BLOCK_BYTES, Mode, Mount};

use crate::identity::Identity;
use crate::layout::{FILLED, FREE, LIST, LOG, QUARANTINE, RESERVE, SUMS, SegmentId, TENANTS};
use crate::log::LEAD_BYTES;
use crate::{OpenError, Owner, check_owner, stamp};

/// A pointer is named like a segment of this number. The previous release refuses a disk that has one, and so can't take the
/// disk for one whose log is empty.
const POINTER_NUMBER: u32 = u32::MAX - 1;
const SESSION_PREFIX: &str = "session-";
const PROBE: &str = "probe";
/// A file in the disk's directory that says where the log's device was last mounted. See [`encode_mount`].
const LOG_MOUNT: &str = "log-mount";
/// An operator makes this file in the disk's directory to say that the log's device won't come back.
pub const LOG_IS_LOST: &str = "log-is-lost";
const PIECE_BYTES: usize = 4 << 20;

struct Pointer {
    session: u64,
    home: PathBuf,
}

/// Whether a file of this name in a disk's `log/` holds the path of the log's home.
pub fn is_pointer(name: &str) -> bool {
    session_in(name).is_some()
}

fn session_in(name: &str) -> Option<u64> {
    SegmentId::parse(name).filter(|id| id.number == POINTER_NUMBER).map(|id| id.salt)
}

fn pointer_path(dir: &Path, session: u64) -> PathBuf {
    SegmentId { number: POINTER_NUMBER, salt: session }.path(dir)
}

fn session_name(session: u64) -> String {
    format!("{SESSION_PREFIX}{session:016x}")
}

/// A disk's home in the directory that a server's disks share.
pub fn under(log_dir: &Path, id: DiskId) -> PathBuf {
    log_dir.join(format!("{:016x}", id.0))
}

pub async fn create(home: &Path) -> io::Result<()> {
    if let Some(mount_point) = disk::missing_mount(home).await?
        && names_in_log(home).await?.is_empty()
    {
        return Err(unmounted(&mount_point));
    }
    disk::create_dir_all(&home.join(QUARANTINE)).await?;
    disk::create_dir_all(&home.join(LOG)).await
}

/// Refuses to begin a new log at `home` while the old one's device may only be away. Each would then have records that the other
/// lacks. A wrong device can be as empty as a replacement, so only the old device itself or an operator can say that the log is lost.
pub async fn check_device_is_present(
    owner: Option<&dyn Owner>,
    dir: &Path,
    cluster: Option<ClusterId>,
    home: &Path,
) -> Result<(), OpenError> {
    let failed = |error| OpenError::Io { dir: dir.to_owned(), error };
    let Some(pointer) = read_pointer(dir).await.map_err(failed)? else { return Ok(()) };
    if find_session(&pointer, dir, home).await.map_err(failed)?.is_some() {
        return Ok(());
    }
    if disk::read(&dir.join(LOG_IS_LOST)).await.map_err(failed)?.is_some() {
        // The log of another cluster's disk is in the server that it came from.
        return check_owner(owner, dir, cluster, true).await;
    }
    match is_device_present(&pointer, dir, home).await.map_err(failed)? {
        true => Ok(()),
        false => Err(OpenError::MissingLog { dir: dir.to_owned(), home: pointer.home }),
    }
}

/// Whether the file system that had the log is mounted as it was then.
async fn is_device_present(pointer: &Pointer, dir: &Path, home: &Path) -> io::Result<bool> {
    let old_home = if pointer.home.as_os_str().is_empty() { home } else { &pointer.home };
    let Some(old) = disk::mount_of(old_home).await.ok().flatten() else { return Ok(false) };
    if disk::read(&dir.join(LOG_MOUNT)).await? != Some(encode_mount(&old)) {
        return Ok(false);
    }
    let is_same_device = |new: Mount| old.point == new.point && new.point.parent().is_some();
    Ok(old_home == home
        || disk::mount_of(home).await?.is_some_and(is_same_device)
        || disk::list(&old_home.join(LOG)).await.is_ok())
}

/// Notes where a separate log's device is mounted.
///
/// It waits for no level, since earlier releases ignore the file. A stale one can only keep a disk closed whose log is missing.
async fn record_mount(dir: &Path, home: &Path) -> io::Result<()> {
    let (path, Some(mount)) = (dir.join(LOG_MOUNT), disk::mount_of(home).await?) else { return Ok(()) };
    let encoded = encode_mount(&mount);
    if disk::read(&path).await.ok().flatten().is_none_or(|former| former != encoded) {
        disk::replace(&path, encoded).await?;
    }
    Ok(())
}

/// The mount's file system, its point, a zero byte, and its root. A bind mount of a bare mount point has another root.
fn encode_mount(mount: &Mount) -> Bytes {
    let place = [&mount.point, &mount.root].map(|path| path.as_os_str().as_bytes()).join(&0);
    [&mount.file_system.to_le_bytes()[..], &place].concat().into()
}

pub fn unmounted(mount_point: &Path) -> io::Error {
    let point = mount_point.display();
    io::Error::other(format!("nothing is mounted at {point}; mount the disk, or take it out of /etc/fstab"))
}

/// The home of the log of the disk at `dir`. It changes nothing.
pub async fn find(dir: &Path) -> Result<PathBuf, OpenError> {
    let failed = |error| OpenError::Io { dir: dir.to_owned(), error };
    match read_pointer(dir).await.map_err(failed)? {
        None => Ok(dir.to_owned()),
        Some(Pointer { home, .. }) if names_in_log(&home).await.map_err(failed)?.is_empty() => {
            Err(OpenError::MissingLog { dir: dir.to_owned(), home })
        }
        Some(pointer) => Ok(pointer.home),
    }
}

/// Makes `home` the home of a disk's log, and returns whether the log was missing or old. Such a log is given an erased end,
/// so that no replica denies a frame which the lost part may have had (S10).
pub async fn settle(
    owner: Option<&dyn Owner>,
    dir: &Path,
    identity: Identity,
    home: &Path,
) -> Result<bool, OpenError> {
    let id = identity.disk;
    let failed = |error| OpenError::LogDir { dir: home.to_owned(), error };
    let pointer = read_pointer(dir).await.map_err(|error| OpenError::Io { dir: dir.to_owned(), error })?;
    let (mut source, mut is_lost) = (dir, false);
    if let Some(pointer) = &pointer {
        // A move that was cut off may have left two, and each leads to the whole log.
        remove_other_pointers(dir, pointer.session).await.map_err(failed)?;
        let found = find_session(pointer, dir, home).await.map_err(failed)?;
        if found.is_none() && home == dir {
            return Err(OpenError::MissingLog { dir: dir.to_owned(), home: pointer.home.clone() });
        }
        source = found.unwrap_or(home);
        is_lost = found.is_none() || has_older_stamp(source, dir, id).await.map_err(failed)?;
    }
    // Another cluster's disk would go home without its log.
    check_owner(owner, dir, identity.cluster, source == dir && home != dir).await?;
    if is_lost {
        runtime::cover("a separate log is missing or old");
        tracing::error!(dir = %dir.display(), log = %source.display(), "the disk's log is missing or old, so the replicas that had bytes there will be repaired");
        add_erased_end(source).await.map_err(failed)?;
    }
    if source != home {
        runtime::cover("a log is moved");
        tracing::info!(from = %source.display(), to = %home.display(), "moving a disk's log");
        let copied = copy_log(source, home).await;
        copied.map_err(|error| OpenError::LogMove { from: source.to_owned(), to: home.to_owned(), error })?;
    }
    let committing = async {
        if home != dir {
            stamp::write(home, id, stamp::read(dir, id).await?, false).await?;
            if pointer.is_none() {
                record_mount(dir, home).await?;
            }
            begin_session(dir, pointer.as_ref(), home).await?;
            // A full disk must still open, and tries again at its next start.
            if let Err(error) = record_mount(dir, home).await {
                tracing::warn!(dir = %dir.display(), %error, "can't record where the log's device is mounted");
            }
            clear(dir).await?;
            // It may be a compacted segment's old file, with records that are to be erased.
            crate::disk::remove_leftover(&home.join(RESERVE)).await;
        } else if let Some(pointer) = &pointer {
            disk::remove(&pointer_path(dir, pointer.session)).await?;
            disk::sync_dir(&dir.join(LOG)).await?;
        }
        if source != home && source != dir {
            crate::disk::remove_leftover(&source.join(RESERVE)).await;
            clear(source).await?;
        }
        if pointer.is_some() {
            crate::disk::remove_leftover(&dir.join(LOG_IS_LOST)).await;
        }
        Ok(is_lost)
    };
    committing.await.map_err(failed)
}

async fn read_pointer(dir: &Path) -> io::Result<Option<Pointer>> {
    let Some(session) = names_in_log(dir).await?.iter().find_map(|it| session_in(it)) else {
        return Ok(None);
    };
    // The path is needed only if the log isn't where the server is told to keep it.
    let path = disk::read(&pointer_path(dir, session)).await.ok().flatten().unwrap_or_default();
    Ok(Some(Pointer { session, home: OsStr::from_bytes(&path).into() }))
}

/// The home that has the pointer's session. The wanted one comes first, since its device may have a new mount point.
async fn find_session<'a>(
    pointer: &'a Pointer,
    dir: &Path,
    wanted: &'a Path,
) -> io::Result<Option<&'a Path>> {
    for home in [wanted, &pointer.home].into_iter().filter(|home| *home != dir) {
        if names_in_log(home).await?.contains(&session_name(pointer.session)) {
            return Ok(Some(home));
        }
    }
    Ok(None)
}

async fn has_older_stamp(home: &Path, dir: &Path, id: DiskId) -> io::Result<bool> {
    Ok(stamp::read(home, id).await? < stamp::read(dir, id).await?)
}

/// The home has both sessions while the pointer changes. From then on, no earlier image of either matches the other.
async fn begin_session(dir: &Path, old: Option<&Pointer>, home: &Path) -> io::Result<()> {
    let (session, log) = (runtime::random(), home.join(LOG));
    let name = log.join(session_name(session));
    match names_in_log(home).await?.into_iter().find(|name| name.starts_with(SESSION_PREFIX)) {
        // A link needs no inode, so a full device still opens.
        Some(earlier) => disk::hard_link(&log.join(earlier), &name).await?,
        None => drop(disk::open(&name, Mode::Create).await?),
    }
    disk::sync_dir(&log).await?;
    let path = pointer_path(dir, session);
    match old.filter(|old| old.home == home) {
        // A rename needs no room, and a full disk must still open.
        Some(old) => disk::rename(&pointer_path(dir, old.session), &path).await?,
        None => disk::replace(&path, Bytes::copy_from_slice(home.as_os_str().as_bytes())).await?,
    }
    remove_other_pointers(dir, session).await?;
    remove_from_log(home, |name| name.starts_with(SESSION_PREFIX) && name != session_name(session)).await
}

pub async fn end_sessions(home: &Path) -> io::Result<()> {
    remove_from_log(home, |name| name.starts_with(SESSION_PREFIX)).await
}

async fn remove_other_pointers(dir: &Path, session: u64) -> io::Result<()> {
    remove_from_log(dir, |name| session_in(name).is_some_and(|it| it != session)).await
}

/// Adds a last segment that has zeros where it should have a table or filler.
async fn add_erased_end(home: &Path) -> io::Result<()> {
    let last = names_in_log(home).await?.iter().filter_map(|it| Some(SegmentId::parse(it)?.number)).max();
    let id = SegmentId { number: last.unwrap_or(0).saturating_add(1), salt: runtime::random() };
    let file = disk::open(&id.path(home), Mode::Create).await?;
    file.set_length((LEAD_BYTES + BLOCK_BYTES) as u64).await?;
    file.sync().await?;
    disk::sync_dir(&home.join(LOG)).await
}

async fn copy_log(from: &Path, to: &Path) -> io::Result<()> {
    // A log that has a session is no unfinished copy. It may belong to a newer image of this disk.
    let present = names_in_log(to).await?;
    if present.iter().any(|name| name.starts_with(SESSION_PREFIX)) {
        for name in present.iter().filter(|name| SegmentId::parse(name).is_some()) {
            disk::rename(&to.join(LOG).join(name), &to.join(QUARANTINE).join(format!("lost_{name}"))).await?;
        }
        disk::sync_dir(&to.join(QUARANTINE)).await?;
    }
    clear(to).await?;
    let is_needed = |name: &&String| {
        !name.starts_with(SESSION_PREFIX) && ![FREE, SUMS, FILLED].iter().any(|it| name.ends_with(it))
    };
    for name in names_in_log(from).await?.iter().filter(is_needed) {
        if let Err(error) = copy_file(&from.join(LOG).join(name), &to.join(LOG).join(name)).await {
            // The other disks need the room.
            let _ = clear(to).await;
            return Err(error);
        }
    }
    disk::sync_dir(&to.join(LOG)).await
}

/// Copies what the drive holds, which after a failed write may not be what the page cache does.
async fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    let (original, copy) = (disk::open(from, Mode::ReadDirect).await?, disk::open(to, Mode::Create).await?);
    original.sync().await?;
    for position in (0..original.length().await?).step_by(PIECE_BYTES) {
        match original.read_at(position, PIECE_BYTES).await {
            // The copy is then as damaged as the original, and is made again in the same way.
            Err(_) if is_derived(from) => break,
            piece => copy.write_at(position, vec![piece?]).await?,
        }
    }
    copy.sync().await
}

/// Whether a file of the log has a checksum, and only repeats what the segments say.
fn is_derived(path: &Path) -> bool {
    [".index", LIST, TENANTS].iter().any(|suffix| path.as_os_str().as_bytes().ends_with(suffix.as_bytes()))
}

async fn clear(home: &Path) -> io::Result<()> {
    remove_from_log(home, |name| !is_pointer(name)).await
}

async fn remove_from_log(home: &Path, chooses: impl Fn(&str) -> bool) -> io::Result<()> {
    for name in names_in_log(home).await? {
        if chooses(&name) {
            disk::remove(&home.join(LOG).join(name)).await?;
        }
    }
    disk::sync_dir(&home.join(LOG)).await
}

async fn names_in_log(home: &Path) -> io::Result<Vec<String>> {
    match disk::list(&home.join(LOG)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => Ok(entries?.into_iter().filter(|it| !it.is_dir).map(|it| it.name).collect()),
    }
}

/// Shows that the log's device takes writes, and has room.
pub async fn probe(home: &Path) -> io::Result<()> {
    let path = home.join(LOG).join(PROBE);
    disk::open(&path, Mode::WriteDirect).await?.write_at(0, vec![vec![0xa5; LEAD_BYTES].into()]).await?;
    disk::remove(&path).await
}
