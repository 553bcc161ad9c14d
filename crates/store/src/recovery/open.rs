//! Start-up: taking a directory, and finding out what it holds.
//!
//! No replica is read, and none is cut. A tail may be unconfirmed or may be all that is left of acknowledged records, and
//! only a seal can say which (S11).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::{Feature, Level};
use protocol::{DiskId, Handle};
use runtime::disk::{self, Entry, File, HeldDir, Mode};

use super::Recovered;
use crate::disk::{Claim, Disk, State, remove_leftover};
use crate::error::LOST_IDENTITY_ADVICE;
use crate::identity::Identity;
use crate::layout::{
    CHUNKS, FILLED, FREE, IDENTITY, INCOMING, LENGTHS, LIST, LOCK, LOG, OLD_SUMS, QUARANTINE, RESERVE,
    ReplicaName, STAMP, SUMS, SegmentId, TENANTS, birth_mark_in, list_path, pool_path,
};
use crate::lengths::{self, Lengths};
use crate::log::{ExtentList, Patch};
use crate::state::{Damage, Listing, Log, Replicas, Segment, Stage};
use crate::upkeep::{compact, health};
use crate::{Config, OpenError, Owner, births, check_owner, log_home, quarantine};

/// What an empty file system holds, what is left of a format that was cut short, and what a server may leave
/// on a disk that was swapped beneath it.
const BLANK_NAMES: [&str; 5] = ["lost+found", LOCK, "identity.draft", RESERVE, STAMP];
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Enough for a spinning disk to put its seeks in order.
const CONCURRENT_CALLS: usize = 16;
/// A number beyond this is damage, and counting on from it could wrap round to a segment that is still there.
const SEGMENT_NUMBER_MAX: u32 = u32::MAX / 2;

/// Which segments' indexes are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Indexes {
    All,
    Unshelved,
}

/// What a disk's directory holds.
pub struct Contents {
    pub replicas: Replicas,
    pub log: Log,
    pub has_rot: bool,
    lengths: Lengths,
    /// The replicas that have a recorded length, and no file.
    pub missing: Vec<Handle>,
    pub births: births::Found,
    /// Files that hold nothing of any replica.
    leftovers: Vec<PathBuf>,
    /// The segments that have the checksums of their own sectors, and no old bytes.
    summed: Vec<SegmentId>,
    /// Copies of segments that a crash kept from taking their places.
    compacted_copies: Vec<SegmentId>,
    damaged_indexes: Vec<PathBuf>,
    /// The ends of segments that were taken for torn writes, each with where it begins.
    torn: Vec<(SegmentId, usize, Vec<u8>)>,
    patches: Vec<(SegmentId, Vec<Patch>)>,
    /// The older of two files for one chunk, which a crash can leave.
    superseded: Vec<ReplicaName>,
}

pub async fn open(owner: Option<&dyn Owner>, dir: &Path, mut config: Config) -> Result<Arc<Disk>, OpenError> {
    let failed = |error| OpenError::Io { dir: dir.to_owned(), error };
    check_is_mounted(dir).await.map_err(failed)?;
    disk::create_dir_all(dir).await.map_err(failed)?;
    // A disk that is mounted here later has another identity, and none of our writes may reach it.
    let held = disk::hold_dir(dir).await.map_err(failed)?;
    check_is_formatted_or_empty(dir, &disk::list(dir).await.map_err(failed)?)?;
    let mut claims = vec![claim(dir, held, config.lock_timeout).await?];
    // The last process may have died between a rename and its sync. What we see now must stay.
    disk::sync_dir(dir).await.map_err(failed)?;
    let entries = disk::list(dir).await.map_err(failed)?;
    let has = |name| entries.iter().any(|entry| entry.name == name);
    let identity = establish_identity(owner, dir, has(CHUNKS) && has(LOG)).await?;
    if has(LENGTHS) && !has(CHUNKS) {
        lengths::remove_all(dir).await.map_err(failed)?;
    }
    for name in [QUARANTINE, LENGTHS, LOG, CHUNKS] {
        if !has(name) {
            disk::create_dir_all(&dir.join(name)).await.map_err(failed)?;
        }
    }
    for name in [LOG, CHUNKS] {
        disk::sync_dir(&dir.join(name)).await.map_err(failed)?;
    }
    disk::sync_dir(&dir.join(LENGTHS)).await.map_err(failed)?;

    let home = config.log_dir.as_ref().map_or(dir.to_owned(), |it| log_home::under(it, identity.disk));
    if home != dir {
        let failed = |error| OpenError::LogDir { dir: home.clone(), error };
        log_home::create(&home).await.map_err(failed)?;
        log_home::check_device_is_present(owner, dir, identity.cluster, &home).await?;
        claims.push(claim(&home, disk::hold_dir(&home).await.map_err(failed)?, config.lock_timeout).await?);
        config = config.with_log_on(disk::space(&home).await.map_err(failed)?);
    }
    let has_lost_log = log_home::settle(owner, dir, identity, &home).await?;

    sync_partial_files(dir).await.map_err(failed)?;

    let space = disk::space(dir).await.map_err(failed)?;
    let Contents {
        mut replicas,
        mut log,
        has_rot,
        lengths,
        mut leftovers,
        summed,
        compacted_copies,
        damaged_indexes,
        torn,
        superseded,
        ..
    } = read_patched_contents(dir, &home).await.map_err(failed)?;
    // An index lacks the appends that were never confirmed. Now that they may be sealed, it must never read again.
    // The lists go only once the marks have durably gone.
    let is_list = |path: &PathBuf| path.file_name().is_some_and(|it| it.to_string_lossy().contains(LIST));
    for batch in damaged_indexes.chunk_by(|a, b| is_list(a) == is_list(b)) {
        for path in batch {
            disk::remove(path).await.map_err(failed)?;
        }
        disk::sync_dir(&home.join(LOG)).await.map_err(failed)?;
    }
    if has_lost_log {
        // The scrub that follows would find their holes too, but it takes a day on a large disk.
        let partial = Vec::from_iter(replicas.all().filter(|it| it.may_be_short()).map(|it| it.name.handle));
        partial.into_iter().for_each(|handle| _ = replicas.note_damage(handle, Damage::Unreadable));
    }
    for id in summed {
        // An earlier release kept the checksums of a file that quarantine has a link to.
        let is_indexed = log.get(id.number).is_none_or(|it| it.stage == Stage::Indexed);
        if identity.level.has(Feature::FilledSegments) && is_indexed {
            log.free_files.note_sums(id.number);
        } else {
            leftovers.push(id.sums_path(&home));
        }
    }
    log.is_separate = home != dir;
    log.segment_bytes = config.segment_bytes_on(space);
    let mut state = State::new(identity, replicas, log, space, &config, runtime::now());
    state.wants_scrub = has_rot;
    // The last process may have stopped while it compacted the log.
    state.has_segment_in_reserve = has(RESERVE);
    let disk = Disk::new(dir, home, config, state, lengths, claims);
    for path in leftovers {
        remove_leftover(&path).await;
    }
    let mut has_reserve = has(RESERVE);
    for copy in compacted_copies {
        // A crash between a compaction's two renames leaves no reserve. Removing the copy would leave its room to another program.
        has_reserve =
            has_reserve || !disk.has_separate_log() && compact::make_reserve_of(&disk, copy).await.is_ok();
        remove_leftover(&copy.path(&disk.log_home)).await;
    }
    // A full disk must still open, to be read and deleted from.
    for name in superseded {
        runtime::cover("a crash left two versions of a replica");
        disk.state().quarantine_grew = true;
        let _ = disk.write(disk::rename(&name.path(dir), &quarantine::expiring_path(&disk, name))).await;
        disk.state().replaced_files.push(name);
    }
    if !has_reserve {
        let _ = disk.write(health::fill_reserve(&disk)).await;
    } else if space.free_bytes < disk.config.reserve_bytes {
        // The last process may have left only a part of the reserve, on a disk that is still full.
        let _ = health::resize_reserve(&disk).await.map_err(|error| disk.write_failed(&error));
    }
    for (segment, offset, bytes) in torn {
        quarantine::keep_torn_groups(&disk, segment, offset, bytes).await;
    }
    Ok(disk)
}

pub fn is_blank(entries: &[Entry]) -> bool {
    entries.iter().all(|entry| BLANK_NAMES.contains(&entry.name.as_str()))
}

/// An empty directory would register as a new disk, and the one that belongs there would count as destroyed (S10).
async fn check_is_mounted(dir: &Path) -> io::Result<()> {
    let Some(mount_point) = disk::missing_mount(dir).await? else { return Ok(()) };
    if disk::open(&dir.join(IDENTITY), Mode::Read).await.is_ok() {
        return Ok(());
    }
    Err(log_home::unmounted(&mount_point))
}

/// The last process may have died before it synced a drain or a cut. A seal is about to rely on what these
/// files seem to hold, and the log to let go of it. A file has a whole replica's name only once it has been synced.
async fn sync_partial_files(dir: &Path) -> io::Result<()> {
    let entries = disk::list(&dir.join(CHUNKS)).await?;
    let path_to_sync = |entry: &Entry| {
        let name = ReplicaName::parse(&entry.name).filter(|name| !name.is_whole && !entry.is_dir)?;
        let is_unwritten = entry.length == 0 && name == ReplicaName::first(name.handle);
        (!is_unwritten).then(|| name.path(dir))
    };
    let paths: Vec<_> = entries.iter().filter_map(path_to_sync).collect();
    let sync = |path: PathBuf| {
        runtime::on_disk_thread(async move { disk::open(&path, Mode::Read).await?.sync().await })
    };
    stream::iter(paths).map(sync).buffer_unordered(CONCURRENT_CALLS).try_collect().await
}

async fn read_patched_contents(dir: &Path, log_home: &Path) -> io::Result<Contents> {
    let (mut contents, mut has_changed) = (read_contents(dir, log_home, Indexes::Unshelved).await?, false);
    for (segment, patches) in contents.patches.drain(..) {
        has_changed |= super::write_patches(log_home, segment, patches).await;
    }
    // An empty file makes a replica's extents count again, and the bytes that they don't cover are a gap.
    for handle in &contents.missing {
        tracing::warn!(dir = %dir.display(), %handle, "a replica's file has gone");
        contents.lengths.replace_missing_file(dir, *handle).await?;
    }
    if !contents.missing.is_empty() {
        disk::sync_dir(&dir.join(CHUNKS)).await?;
        has_changed = true;
    }
    contents.births.settle(dir, log_home).await?;
    if has_changed { read_contents(dir, log_home, Indexes::Unshelved).await } else { Ok(contents) }
}

/// Lists the replicas' files, and lays the log's extents over them. It changes nothing.
pub async fn read_contents(dir: &Path, log_home: &Path, indexes: Indexes) -> io::Result<Contents> {
    let log = Log::new(runtime::now());
    let (lengths, leftovers) = Lengths::load(dir).await?;
    let mut contents = Contents {
        replicas: Replicas::default(),
        log,
        has_rot: false,
        lengths,
        missing: Vec::new(),
        births: births::Found::default(),
        leftovers,
        summed: Vec::new(),
        compacted_copies: Vec::new(),
        damaged_indexes: Vec::new(),
        torn: Vec::new(),
        patches: Vec::new(),
        superseded: Vec::new(),
    };
    let mut file_lengths = contents.find_files(dir).await?;
    let last_lacking_table = contents.find_extents(log_home, indexes).await?;
    contents.missing = contents.lengths.handles().filter(|it| contents.replicas.get(*it).is_none()).collect();
    file_lengths.extend(contents.births.unnamed.iter().map(|handle| (ReplicaName::first(*handle), 0)));
    for (name, file_bytes) in file_lengths {
        let replica = contents.replicas.get_mut(name.handle).expect("each file has been entered");
        if replica.is_paged_out() {
            continue;
        }
        let began_in =
            replica.extents().first().filter(|first| first.position == 0).map(|first| first.segment);
        if !name.is_whole && last_lacking_table.is_some_and(|last| began_in.is_none_or(|began| began <= last))
        {
            replica.hidden_end = u32::MAX;
        }
        if contents.lengths.get(name.handle)
            > replica.extents().last().map_or(0, |it| it.end()).max(file_bytes)
        {
            runtime::cover("a replica is shorter than its recorded length");
        }
        replica.gap = replica.find_gap(file_bytes);
        if replica.gap.is_some() {
            runtime::cover("a start found a gap in a replica");
            contents.replicas.note_damage(name.handle, Damage::Unverifiable);
        } else if replica.length == 0 && !replica.may_be_short() && name == ReplicaName::first(name.handle) {
            contents.replicas.remove(name.handle, &mut contents.log);
            contents.leftovers.push(name.path(dir));
        }
    }
    Ok(contents)
}

impl Contents {
    /// Enters each chunk's newest file, and returns their lengths.
    async fn find_files(&mut self, dir: &Path) -> io::Result<Vec<(ReplicaName, u32)>> {
        let mut lengths = BTreeMap::new();
        for entry in disk::list(&dir.join(CHUNKS)).await? {
            let path = || dir.join(CHUNKS).join(&entry.name);
            match ReplicaName::parse(&entry.name).filter(|_| !entry.is_dir) {
                Some(name) => _ = lengths.insert(name, entry.length.try_into().unwrap_or(u32::MAX)),
                None if entry.name.starts_with(INCOMING) => self.leftovers.push(path()),
                None => tracing::warn!(path = %path().display(), "this isn't a replica, and is left alone"),
            }
        }
        let mut newest: Vec<(ReplicaName, u32)> = Vec::new();
        for (name, length) in lengths {
            self.superseded
                .extend(newest.pop_if(|(older, _)| older.handle == name.handle).map(|(older, _)| older));
            self.replicas.insert(name, length.max(self.lengths.get(name.handle)), &mut self.log);
            newest.push((name, length));
        }
        Ok(newest)
    }

    /// Enters the replicas that begin in a segment which the birth mark covers, and have no files.
    fn find_births(&mut self, recovered: &Recovered) {
        self.births.may_have_more |= recovered.lacks_table;
        for &(handle, extent) in recovered.extents.iter().chain(&recovered.unverifiable) {
            if extent.position == 0 && self.replicas.get(handle).is_none() {
                self.replicas.insert(ReplicaName::first(handle), self.lengths.get(handle), &mut self.log);
                self.births.unnamed.push(handle);
            }
        }
    }

    /// Moves the marked ones of `segments` to the shelf, and leaves each replica that has a list paged out.
    fn find_shelf(&mut self, dir: &Path, entries: &[Entry], segments: &mut BTreeMap<u32, (SegmentId, u64)>) {
        for Entry { name, .. } in entries {
            let marked = name.strip_suffix(TENANTS).and_then(SegmentId::parse);
            let listed =
                name.strip_suffix(LIST).and_then(|handle| self.replicas.get_mut(handle.parse().ok()?));
            if let Some(id) = marked
                && let Some(&(_, bytes)) = segments.get(&id.number).filter(|(found, _)| *found == id)
            {
                runtime::cover("a start passes over a shelved segment");
                segments.remove(&id.number);
                self.log.insert_shelved(id, bytes);
            } else if let Some(replica) = listed.filter(|it| !it.name.is_whole) {
                replica.listing = Listing::PagedOut;
                self.log.shelf.to_review.insert(replica.name.handle);
            } else if marked.is_some() || name.contains(LIST) {
                self.leftovers.push(dir.join(LOG).join(name));
            }
        }
    }

    /// Without its record, which a removal takes away first, only its list shows how long a listed replica is. Returns whether
    /// every such list could be read.
    async fn find_unrecorded_lengths(&mut self, dir: &Path, entries: &[Entry]) -> bool {
        let listed = entries.iter().filter_map(|it| it.name.strip_suffix(LIST)?.parse().ok());
        let lacks_length = |handle: &Handle| {
            self.replicas.get(*handle).is_some_and(|it| it.name == ReplicaName::first(*handle))
                && self.lengths.get(*handle) == 0
        };
        let read_list = |handle| {
            let path = list_path(dir, handle);
            runtime::on_disk_thread(async move { (handle, disk::read(&path).await) })
        };
        let unrecorded = Vec::from_iter(listed.filter(lacks_length));
        let mut lists = stream::iter(unrecorded).map(read_list).buffered(CONCURRENT_CALLS);
        while let Some((handle, read)) = lists.next().await {
            let Some(list) = read.ok().flatten().and_then(|bytes| ExtentList::decode(&bytes)) else {
                return false;
            };
            let replica = self.replicas.get_mut(handle).expect("it was found above");
            replica.length = list.0.iter().map(|(_, extent)| extent.end()).fold(replica.length, u32::max);
        }
        true
    }

    /// Returns the number of the last segment that lacks a table.
    async fn find_extents(&mut self, dir: &Path, indexes: Indexes) -> io::Result<Option<u32>> {
        let entries = disk::list(&dir.join(LOG)).await?;
        let (mut segments, mut recycled) = (BTreeMap::new(), Vec::new());
        for entry in &entries {
            if let Some(id) = SegmentId::parse(&entry.name) {
                if id.number > SEGMENT_NUMBER_MAX {
                    return Err(io::Error::other(format!("segment {id} has a number that no log reaches")));
                }
                if segments.get(&id.number).is_some_and(|(earlier, _)| id.is_successor_of(*earlier)) {
                    runtime::cover("a crash left a segment beside its compacted copy");
                    self.compacted_copies.push(id);
                } else if segments.insert(id.number, (id, entry.length)).is_some() {
                    return Err(io::Error::other(format!("two segments of the log have the number of {id}")));
                }
            } else if let Some(mark) = birth_mark_in(&entry.name) {
                self.births.marks.push(mark);
            } else if let Some(stem) = entry.name.strip_suffix(FILLED) {
                let path = dir.join(LOG).join(&entry.name);
                match u64::from_str_radix(stem, 16).ok().filter(|salt| pool_path(dir, *salt) == path) {
                    Some(salt) => self.log.pool.salts.push(salt),
                    None => self.leftovers.push(path),
                }
            } else if let Some((stem, extension)) = entry.name.split_once('.')
                && let Some(id) = SegmentId::parse(stem)
            {
                let has_segment = segments.get(&id.number).is_some_and(|(segment, _)| *segment == id);
                match extension {
                    OLD_SUMS if has_segment => recycled.push(id),
                    "index" if has_segment => {}
                    SUMS if has_segment && recycled.last() != Some(&id) => self.summed.push(id),
                    "index" | OLD_SUMS | SUMS | FREE => self.leftovers.push(dir.join(LOG).join(&entry.name)),
                    _ => {}
                }
            }
        }
        // A copy of the directory that was made while a file was being taken from the pool could have both of its names.
        let salts: BTreeSet<_> = segments.values().map(|(id, _)| id.salt).collect();
        let taken = self.log.pool.salts.extract_if(.., |salt| salts.contains(salt));
        self.leftovers.extend(taken.map(|salt| pool_path(dir, salt)));
        if !self.find_unrecorded_lengths(dir, &entries).await {
            let is_of_shelf = |it: &&Entry| it.name.ends_with(TENANTS) || it.name.contains(LIST);
            let mut names: Vec<_> = entries.iter().filter(is_of_shelf).map(|it| &it.name).collect();
            // No segment may stay marked without the lists.
            names.sort_by_key(|name| name.contains(LIST));
            self.damaged_indexes.extend(names.into_iter().map(|name| dir.join(LOG).join(name)));
        } else if indexes == Indexes::Unshelved {
            self.find_shelf(dir, &entries, &mut segments);
        }
        let read_index = |(id, bytes)| {
            let dir = dir.to_owned();
            runtime::on_disk_thread(async move { ((id, bytes), super::read_index(&dir, id).await) })
        };
        let mut indexes = stream::iter(segments.into_values()).map(read_index).buffered(CONCURRENT_CALLS);
        let mut last_lacking_table = None;
        while let Some(((id, bytes), index)) = indexes.next().await {
            let (complete_stage, recovered) = match index {
                Some(extents) => (Stage::Indexed, Recovered::from_index(extents, bytes)),
                None => {
                    if entries.iter().any(|entry| id.index_path(dir).ends_with(&entry.name)) {
                        self.damaged_indexes.push(id.index_path(dir));
                    }
                    (Stage::Closed, super::read_segment(dir, id).await?)
                }
            };
            let stage = if recovered.is_incomplete() { Stage::Incomplete } else { complete_stage };
            let mut segment = Segment::new(dir, id, stage, bytes, runtime::now());
            segment.old_bytes_due = recycled.contains(&id).then(runtime::now);
            segment.doubt = recovered.doubt();
            // An index lists only the extents that were live when it was written.
            segment.has_removed_since = Some(runtime::now());
            self.has_rot |= recovered.has_rot || recovered.is_incomplete();
            last_lacking_table = recovered.lacks_table.then_some(id.number).or(last_lacking_table);
            self.log.insert(segment);
            if self.births.covers(id.number) {
                self.find_births(&recovered);
            }
            self.torn.extend(recovered.torn.map(|(offset, bytes)| (id, offset, bytes)));
            self.patches.push((id, recovered.patches));
            for (handle, extent) in recovered.extents {
                if let Some(replica) = self.replicas.get_mut(handle) {
                    replica.recover(extent, &mut self.log);
                } else {
                    self.log.get_mut(id.number).removed_bytes += u64::from(extent.length);
                }
            }
            for (handle, extent) in recovered.unverifiable {
                if let Some(replica) =
                    self.replicas.get_mut(handle).filter(|it| !it.name.is_whole && !it.is_paged_out())
                {
                    replica.hidden_end = replica.hidden_end.max(extent.end());
                }
            }
        }
        Ok(last_lacking_table)
    }
}

fn check_is_formatted_or_empty(dir: &Path, entries: &[Entry]) -> Result<(), OpenError> {
    let is_formatted = entries.iter().any(|entry| entry.name == IDENTITY);
    match entries.iter().find(|entry| !is_formatted && !BLANK_NAMES.contains(&entry.name.as_str())) {
        Some(entry) => Err(OpenError::NotOurs { dir: dir.to_owned(), found: entry.name.clone() }),
        None => Ok(()),
    }
}

async fn claim(dir: &Path, held: Arc<dyn HeldDir>, timeout: Duration) -> Result<Claim, OpenError> {
    match lock(dir, timeout).await {
        Ok(lock) => Ok(Claim { held, _lock: lock }),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(OpenError::Locked(dir.to_owned())),
        Err(error) => Err(OpenError::Io { dir: dir.to_owned(), error }),
    }
}

pub async fn lock(dir: &Path, timeout: Duration) -> io::Result<Arc<dyn File>> {
    let deadline = runtime::now() + timeout;
    let file = disk::open(&dir.join(LOCK), Mode::Create).await?;
    loop {
        match file.lock().await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && runtime::now() < deadline => {
                runtime::sleep(LOCK_RETRY_INTERVAL).await;
            }
            locked => return locked.map(|()| file),
        }
    }
}

async fn establish_identity(
    owner: Option<&dyn Owner>,
    dir: &Path,
    has_replicas: bool,
) -> Result<Identity, OpenError> {
    let new_disk = DiskId(runtime::random());
    let found = Identity::load(dir).await.map_err(|error| match error {
        OpenError::Io { dir, error } => {
            let advice =
                format!("can't read its identity: {error}; if it never reads, {LOST_IDENTITY_ADVICE}");
            OpenError::Io { dir, error: io::Error::new(error.kind(), advice) }
        }
        other => other,
    })?;
    check_owner(owner, dir, found.and_then(|(it, _)| it.cluster), false).await?;
    let identity = match found {
        // Without its replicas it is a new disk, or it would report that they were empty (S10).
        Some((old, _)) if !has_replicas => Identity { disk: new_disk, ..old },
        Some((identity, true)) => return Ok(identity),
        Some((identity, false)) => {
            runtime::cover("one copy of a disk's identity was damaged");
            tracing::warn!(dir = %dir.display(), "one of the two copies in the identity file is damaged");
            // The good copy will do if the file can't be rewritten now.
            let _ = identity.save(dir).await;
            return Ok(identity);
        }
        None => Identity { disk: new_disk, level: Level::OLDEST, cluster: None, log_position: None },
    };
    identity.save(dir).await.map_err(|error| OpenError::Io { dir: dir.to_owned(), error })?;
    Ok(identity)
}
