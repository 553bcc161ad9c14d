//! Verifying a replica from the drive itself: for a seal (S10), for a check, and to find rot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use protocol::frame::{BadFrame, Header, Pack, Walker};
use protocol::messages::chunkserver_control::LostFrame;
use protocol::pack::unpack;
use protocol::{ChunkDigest, Handle};
use tokio::sync::oneshot;

use crate::disk::{Disk, ReplicaGuard, State, run_to_completion};
use crate::read::{Source, read, read_runs};
use crate::recovery::{Doubt, Recovered};
use crate::state::{Access, Class, Damage, Replica, Stage, VERIFIED_LIFETIME, Verified};
use crate::{StoreError, lost_frames, recovery};

/// How long a scan for a seal is reused. It is longer than a disk takes to read all its open chunks, since a seal may
/// wait for the last of them.
const SEAL_SCAN_LIFETIME: Duration = Duration::from_secs(600);
/// How long a request waits for the log to be read again. A bad sector may take longer to fail than a leader waits.
const REREAD_TIMEOUT: Duration = Duration::from_secs(4);

/// The good frames that a scan has found, and what stopped them short, if anything did.
pub struct Scan {
    handle: Handle,
    walker: Walker,
    /// How far it has read, and how far it is to read.
    position: u32,
    end: u32,
    pub fault: Option<BadFrame>,
    /// A read failed. That may pass, so there may be more good frames.
    pub read_error: Option<StoreError>,
    /// The packs that it has passed and their positions, if its caller wants them.
    packs: Option<Vec<(u32, Pack, Bytes)>>,
}

impl Scan {
    fn new(disk: &Disk, handle: Handle, after: ChunkDigest, at_most: u32) -> Self {
        let end = disk.state().replicas.get(handle).map_or(0, |replica| replica.length.min(at_most));
        let walker = Walker::new(handle, after);
        Self { handle, walker, position: after.length, end, fault: None, read_error: None, packs: None }
    }

    pub fn digest(&self) -> ChunkDigest {
        self.walker.digest()
    }

    pub fn unless_unreadable(mut self) -> Result<Self, StoreError> {
        self.read_error.take().map_or(Ok(self), Err)
    }

    fn is_over(&self) -> bool {
        self.position >= self.end || self.fault.is_some() || self.read_error.is_some()
    }

    fn feed(&mut self, piece: &[u8]) {
        if !self.is_over() {
            let piece = &piece[..piece.len().min((self.end - self.position) as usize)];
            let keep_pack = |position, header: &Header, payload: &[u8]| {
                if let Some((packs, pack)) = self.packs.as_mut().zip(header.pack) {
                    packs.push((position, pack, Bytes::copy_from_slice(payload)));
                }
            };
            self.fault = self.walker.feed(piece, keep_pack).err();
            self.position += piece.len() as u32;
        }
    }

    async fn read_to(&mut self, disk: &Arc<Disk>, position: u32, class: Class, source: Source) {
        while self.position < position && !self.is_over() {
            if class == Class::Scrub {
                // Like the drain, a routine scrub waits for seals.
                disk.until(|state| state.locked.is_empty().then_some(())).await;
            }
            let end = position.min(self.end).min(self.position.saturating_add(disk.config.piece_bytes()));
            let read = read(disk, self.handle, self.position..end, class, source).await;
            read.pieces.iter().for_each(|piece| self.feed(piece));
            (self.read_error, self.position) = (read.error, end);
        }
    }

    async fn finish(mut self, disk: &Arc<Disk>, class: Class, source: Source) -> Self {
        self.read_to(disk, u32::MAX, class, source).await;
        self.fault = self.fault.or((self.digest().length < self.end).then_some(BadFrame::Incomplete));
        self
    }
}

/// Verifies a replica from the end of `after` to `at_most`. A replica that isn't there has no frames.
pub async fn scan(
    disk: &Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    at_most: u32,
    class: Class,
    source: Source,
) -> Scan {
    Scan::new(disk, handle, after, at_most).finish(disk, class, source).await
}

/// The seals' scans that wait for the next pass over the log. One pass runs at a time.
#[derive(Default)]
pub struct LogPasses {
    waiting: parking_lot::Mutex<BTreeMap<Handle, (Scan, oneshot::Sender<Scan>)>>,
    running: tokio::sync::Mutex<()>,
}

/// Verifies a replica from its start to `at_most`, for a seal. After a restart every open replica is sealed at once, and
/// their extents lie mixed in the log, so the scans that wait together share one pass over it.
pub async fn scan_for_seal(disk: &Arc<Disk>, guard: &ReplicaGuard<'_>, at_most: u32) -> Scan {
    let mut scan = Scan::new(disk, guard.handle, ChunkDigest::default(), at_most);
    let first_extent = disk.state().locked_replica(guard.handle).0.extents().first().copied();
    if let Some(first_extent) = first_extent {
        scan.read_to(disk, first_extent.position, Class::Seal, Source::Drive).await;
        let (done, passed) = oneshot::channel();
        disk.log_passes.waiting.lock().insert(guard.handle, (scan, done));
        runtime::spawn(pass_over_log(disk.clone()));
        scan =
            passed.await.unwrap_or_else(|_| Scan::new(disk, guard.handle, ChunkDigest::default(), at_most));
    }
    scan.finish(disk, Class::Seal, Source::Drive).await
}

/// Takes each waiting scan through its replica's extents. What the pass can't read is left for the scan to read by itself.
async fn pass_over_log(disk: Arc<Disk>) {
    let _running = disk.log_passes.running.lock().await;
    let mut scans = mem::take(&mut *disk.log_passes.waiting.lock());
    let mut segments = BTreeMap::<u32, Vec<_>>::new();
    for handle in scans.keys() {
        let mut state = disk.state();
        let runs = state.locked_replica(*handle).0.extents().chunk_by(|it, next| it.segment == next.segment);
        runs.for_each(|run| segments.entry(run[0].segment).or_default().push((*handle, run[0].position)));
    }
    for (segment, runs) in segments {
        let is_wanted =
            |_: &State, it: &Replica| scans.get(&it.name.handle).is_some_and(|it| !it.0.is_over());
        for (handle, share) in read_runs(&disk, segment, Some(&runs), Class::Seal, is_wanted, drop).await.0 {
            let (scan, _) = scans.get_mut(&handle).expect("its share was wanted");
            for (position, piece) in share.pieces {
                scan.read_to(&disk, position, Class::Seal, Source::Drive).await;
                if scan.position == position {
                    scan.feed(&piece);
                }
            }
        }
        for (_, (scan, done)) in scans.extract_if(.., |_, (scan, _)| scan.is_over()) {
            let _ = done.send(scan);
        }
    }
    scans.into_values().for_each(|(scan, done)| drop(done.send(scan)));
}

pub async fn examine(disk: Arc<Disk>, handle: Handle, at_most: u32) -> Result<ChunkDigest, StoreError> {
    let scan = scan(&disk, handle, ChunkDigest::default(), at_most, Class::Scan, Source::Drive).await;
    Ok(scan.unless_unreadable()?.digest())
}

pub async fn examine_and_unpack(
    disk: Arc<Disk>,
    handle: Handle,
) -> Result<(ChunkDigest, Option<u32>), StoreError> {
    let mut scan = Scan::new(&disk, handle, ChunkDigest::default(), u32::MAX);
    let mut undecodable = None;
    while !scan.is_over() {
        scan.packs = Some(Vec::new());
        scan.read_to(
            &disk,
            scan.position.saturating_add(disk.config.piece_bytes()),
            Class::Scan,
            Source::Drive,
        )
        .await;
        let mut packs = scan.packs.take().into_iter().flatten();
        let unpacking =
            async move { packs.find_map(|(at, pack, payload)| unpack(pack, payload).is_err().then_some(at)) };
        undecodable = undecodable.or(runtime::on_disk_thread(unpacking).await);
    }
    Ok((scan.unless_unreadable()?.digest(), undecodable))
}

pub async fn examine_for_seal(
    disk: Arc<Disk>,
    handle: Handle,
    at_most: u32,
) -> Result<ChunkDigest, StoreError> {
    let Some(guard) = disk.lock_closed(handle).await else { return Ok(ChunkDigest::default()) };
    let (scanned_bytes, earlier, damage_count) = {
        let mut state = disk.state();
        let (replica, _) = state.locked_replica(handle);
        (Some(replica.length.min(at_most)), replica.verified, replica.damage_count)
    };
    if let Some(earlier) =
        earlier.filter(|it| it.scanned_bytes == scanned_bytes && runtime::now() < it.expires)
    {
        runtime::cover("a seal shares an earlier scan");
        return Ok(earlier.digest);
    }
    let scan = scan_for_seal(&disk, &guard, at_most).await;
    let (digest, is_unreadable) = (scan.digest(), scan.read_error.is_some());
    let expires = match scan.read_error {
        Some(error @ StoreError::Exhausted(_)) => return Err(error),
        Some(_) => runtime::now() + VERIFIED_LIFETIME,
        None => runtime::now() + SEAL_SCAN_LIFETIME,
    };
    let mut state = disk.state();
    let (replica, _) = state.locked_replica(handle);
    // Another scan may have found rot in what this one had passed. A failed read of this scan's own is noted too.
    if replica.damage_count == damage_count || is_unreadable {
        replica.verified = Some(Verified { digest, scanned_bytes, expires });
    }
    Ok(digest)
}

/// How far a replica's good frames go on from `after`, which other replicas may have supplied. It fails if the next frame
/// is rotten or missing, can't be read, or may be in a part of the log that can't, however long that has been so (S10).
pub async fn examine_rest(
    disk: &Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    at_most: u32,
) -> Result<ChunkDigest, StoreError> {
    let may_go_on = after.length < at_most && !after.padded;
    let hidden = if may_go_on { reread_log_for(disk, handle, after.length).await.err() } else { None };
    let scan = scan(disk, handle, after, at_most, Class::Seal, Source::Drive).await;
    let (digest, read_error) = (scan.digest(), scan.read_error);
    if digest != after {
        return Ok(digest);
    }
    let position = after.length;
    // A start leaves a torn write out of its replica.
    let was_synced = disk.state().replicas.get(handle).is_some_and(|replica| position < replica.length);
    let was_whole = lost_frames::was_whole(disk, handle);
    let is_only_erased = !was_synced && !was_whole && disk.state().log.is_only_erased();
    let hidden = hidden.map(|error| if is_only_erased { StoreError::Erased } else { error });
    read_error.or(hidden).map_or(Ok(()), Err)?;
    if may_go_on && was_synced {
        runtime::cover("a seal meets a rotten frame");
        let frame = lost_frames::describe(disk, handle, position).await?;
        return Err(StoreError::Lost { handle, position, frame });
    }
    if may_go_on && was_whole {
        runtime::cover("a seal meets a replica that has lost its end");
        return Err(StoreError::Lost { handle, position, frame: LostFrame::MISSING_END });
    }
    Ok(after)
}

/// If a replica may have frames from `position` on in the log's incomplete segments, reads those again. Fails if it still may.
pub async fn reread_log_for(disk: &Arc<Disk>, handle: Handle, position: u32) -> Result<(), StoreError> {
    let is_hidden = || disk.state().replicas.get(handle).is_some_and(|replica| position < replica.hidden_end);
    if is_hidden() {
        let _ = runtime::timeout(REREAD_TIMEOUT, run_to_completion(reread_incomplete_segments(disk.clone())))
            .await;
    }
    if is_hidden() {
        runtime::cover("a replica waits for an unreadable part of the log");
        return Err(hidden_frames(disk));
    }
    Ok(())
}

pub fn hidden_frames(disk: &Disk) -> StoreError {
    disk.describe(&io::Error::other("a part of the log can't be read, and may hold this chunk's next frame"))
}

async fn reread_incomplete_segments(disk: Arc<Disk>) -> Result<(), StoreError> {
    let mut backoff = disk.reread_backoff.lock().await;
    let busy_before = disk.busy_time();
    if runtime::now() < backoff.retry_at {
        return Ok(());
    }
    let incomplete: Vec<_> = {
        let log = &disk.state().log;
        let incomplete =
            log.all().filter(|it| it.stage == Stage::Incomplete && it.doubt != Some(Doubt::CutShort));
        incomplete.map(|it| (it.id, it.path.clone())).collect()
    };
    for (id, _pinned) in incomplete {
        let read = || disk.watch(Access::Read, recovery::read_segment(&disk.log_home, id));
        let mut recovered = read().await;
        if let Ok(Recovered { patches, .. }) = &mut recovered
            && !patches.is_empty()
            && disk
                .watch(Access::Write, recovery::write_patches(&disk.log_home, id, mem::take(patches)))
                .await
        {
            recovered = read().await;
        }
        if let Ok(recovered) = recovered {
            disk.change(|state| state.handle_reread(id.number, &recovered));
        }
    }
    backoff.note_try(disk.busy_time() - busy_before, disk.config.check_interval, runtime::now());
    Ok(())
}

/// Reads a whole replica, and lists it as damaged if any of it fails to verify. It takes no lock, so no seal waits for it.
pub async fn verify(disk: Arc<Disk>, handle: Handle, class: Class) -> Result<ChunkDigest, StoreError> {
    let generation =
        || disk.state().replicas.get(handle).map(|it| it.generation).ok_or(StoreError::NoReplica);
    let (scan, generation) = loop {
        let before = generation()?;
        let scan = scan(&disk, handle, ChunkDigest::default(), u32::MAX, class, Source::Drive).await;
        if generation()? == before {
            break (scan.unless_unreadable()?, before);
        }
    };
    let Some(fault) = scan.fault else {
        disk.change(|state| state.handle_verified(handle, scan.digest()));
        return Ok(scan.digest());
    };
    let error = StoreError::Damaged { handle, position: scan.digest().length, fault };
    note_rot(&disk, handle, generation, &error);
    Err(error)
}

/// Lists a replica as damaged, unless it has been cut or replaced since it was read. Returns whether that is news.
pub fn note_rot(disk: &Disk, handle: Handle, generation: u64, error: &StoreError) -> bool {
    runtime::cover("a replica failed verification");
    disk.change(|state| {
        let is_current = state.replicas.get(handle).is_some_and(|it| it.generation == generation);
        let is_news = is_current && state.replicas.note_damage(handle, Damage::Unverifiable);
        if is_news {
            tracing::warn!(dir = %disk.dir.display(), "{error}");
            state.wants_scrub = true;
            disk.damage_found.notify_one();
        }
        is_news
    })
}

/// Verifies each unreadable replica once more, so that a passing fault, such as a loose cable, doesn't leave every replica
/// that it touched listed as damaged. And since rot seldom comes alone, it verifies all replicas whenever some is found.
pub async fn verify_suspects(disk: Arc<Disk>) {
    let mut unscrubbed = VecDeque::new();
    loop {
        let poll = |state: &mut State| {
            if state.has_failed() {
                return None;
            }
            if let Some(handle) =
                (!state.has_read_error()).then(|| state.replicas.take_unreadable()).flatten()
            {
                return Some((handle, false));
            }
            if state.wants_scrub && unscrubbed.is_empty() {
                runtime::cover("rot has the rest of a disk scrubbed");
                unscrubbed.extend(state.replicas.all().map(|replica| replica.name.handle));
                state.wants_scrub = !unscrubbed.is_empty();
            }
            Some((unscrubbed.pop_front()?, true))
        };
        let (handle, is_scrub) = disk.until_work(poll).await;
        let verified = verify(disk.clone(), handle, Class::Repair).await;
        if is_scrub {
            disk.state().wants_scrub = !unscrubbed.is_empty();
        } else if let Err(StoreError::Failed(_)) = verified {
            disk.state().wants_scrub = true;
        }
    }
}
