//! The liveness phase. Faults have ended, every operation must finish and every chunk be repaired with no help, and
//! then the whole history is checked.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use client::{AppendOptions, Client, Error, ReadOptions, Start};
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::coding::GetCoding;
use protocol::messages::housekeeping::{
    DrainDisk, Forget, GetRepairInfo, ListServers, Mode, SetMode, UnreadableFrame,
};
use protocol::messages::layout::{LayoutTail, Locate};
use protocol::{Chunk, ChunkIndex, FileId, FilePath, Handle, Offset, frame};
use sim_runtime::Volume;
use store::{Extent, SegmentId};

use crate::history::RecordId;
use crate::node::Role;
use crate::promises::stops::Hole;
use crate::promises::{Contents, one_history, read_once, saved_on_three};
use crate::wire_state::FileWireState;
use crate::workload::readers::FileReader;
use crate::{Cluster, Fault, Node, QueueFile};

/// How long each step of the recovery may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// How often the operator looks for frames that can't be read.
const GIVE_UP_DELAY: Duration = Duration::from_secs(20);

impl Cluster {
    /// Fails if the coordinators have said that they lost history, which would stall the liveness phase and name no
    /// promise.
    pub fn expect_no_alarm(&self) {
        one_history::no_alarm(self);
    }

    /// Gives up on a frame, and lets the checkers accept a void in its place.
    pub async fn give_up(&self, client: &Client, frame: &UnreadableFrame) -> Result<(), Error> {
        let file = frame.handle.lease.file;
        self.wire_state.borrow_mut().file(file).given_up.insert(frame.offset);
        client.change(&frame.give_up()).await
    }

    /// Ends the workload, waits for the cluster to be whole again, and checks every promise.
    pub async fn run_liveness_phase(self: &Rc<Self>) {
        tracing::info!("the liveness phase begins");
        self.is_liveness_phase.set(true);
        self.append_now.notify_waiters();
        let cluster = self.clone();
        self.operator
            .run(async move {
                let phase = LivenessPhase { cluster: &cluster, client: cluster.operator_client() };
                let alarms =
                    futures::future::join(phase.give_up_on_bad_sectors(), cluster.forget_what_is_gone());
                futures::future::select(Box::pin(phase.run()), Box::pin(alarms)).await;
            })
            .await;
    }

    /// Waits until the status is healthy, and the disks hold the files' chunks and no others.
    pub(crate) async fn until_repaired(&self) {
        let phase = LivenessPhase { cluster: self, client: self.operator_client() };
        phase.until_repaired(&self.files()).await;
    }
}

struct LivenessPhase<'a> {
    cluster: &'a Cluster,
    client: Client,
}

impl LivenessPhase<'_> {
    /// A leader may doubt its time of day only if the clocks that are right are no majority (T10).
    fn put_clocks_right(&self) {
        let Cluster { servers, coordinators, .. } = self.cluster;
        let error_s =
            |node: &Rc<Node>| match node.machine.wall_time().duration_since(self.cluster.true_time()) {
                Ok(ahead) => ahead.as_secs() as i64,
                Err(behind) => -(behind.duration().as_secs() as i64),
            };
        let (budget, faults) = (self.cluster.loss_budget.borrow(), self.cluster.permanent_faults.borrow());
        let left = servers.iter().filter(|it| !budget.destroyed.contains(&it.addr));
        let voters = Vec::from_iter(left.chain([self.cluster.leader()]));
        let may_be_silent = |node: &Node| faults.iter().any(|(_, it)| it.addr == node.addr);
        let right = voters.iter().filter(|it| error_s(it) == 0 && !may_be_silent(it)).count();
        assert!(
            2 * right <= voters.len(),
            "the leader doubts its time though {right} of {} clocks are right",
            voters.len()
        );
        servers.iter().chain(coordinators).for_each(|node| node.machine.step_wall_time(-error_s(node)));
    }

    async fn run(&self) {
        if self.cluster.permanent_faults.borrow().is_empty() {
            eventually("the operator's last commands", async || self.finish_operator_work().await).await;
        }
        let is_kept = |file: &QueueFile| {
            self.cluster.wire_state.borrow_mut().file(file.id).released_below != FileWireState::ALL
        };
        let files: Vec<_> = self.cluster.files().into_iter().filter(is_kept).collect();

        eventually("the writers' outcomes", async || self.are_done(|actor| actor == "writer")).await;
        for file in &files {
            // A follower may get a wide file's last record before others in overlapping leases, so those end first.
            if !self.cluster.wire_state.borrow_mut().file(file.id).concurrent.is_empty() {
                eventually("an append to a wide file", async || self.append(file, false).await).await;
                eventually("the end of a wide file's leases", async || self.locate(file.id).await).await;
            }
            eventually("one more append", async || self.append(file, true).await).await;
        }
        eventually("the end of every client's work", async || self.are_done(|_| true)).await;
        let partitions = self.cluster.added_partitions.borrow().clone();
        let contents = self.until_repaired(&[&files[..], &partitions].concat()).await;

        for (file, contents) in partitions.iter().zip(&contents[files.len()..]) {
            saved_on_three::at_the_end(self.cluster, file.id, contents);
            eventually("a number for each record", async || self.cluster.check_numbers(file.id)).await;
            crate::promises::kafka_once::at_the_end(self.cluster, file, contents).await;
            // That check's port is closed only once its task has been dropped.
            runtime::sleep(Duration::from_millis(1)).await;
        }
        for file in self.cluster.partitions().iter().filter(|_| self.cluster.settings.has_kafka_groups) {
            crate::promises::kafka_topics::at_the_end(self.cluster, file.id);
        }
        for (file, contents) in files.iter().zip(&contents) {
            saved_on_three::at_the_end(self.cluster, file.id, contents);
            eventually("a number for each record", async || self.cluster.check_numbers(file.id)).await;
            let mut reads = self.read_every_way(file, contents).await;
            if reads.as_ref().is_err_and(|error| error.to_string().contains("put any wrong clocks right")) {
                self.put_clocks_right();
                reads = self.read_every_way(file, contents).await;
            }
            reads.unwrap_or_else(|error| panic!("a healthy cluster can't read file {}: {error}", file.id));
            let reader = FileReader::new(self.cluster, &self.client, file.clone());
            if let Err(error) = reader.scan_by_numbers().await {
                assert!(
                    !error.is_transient(),
                    "a healthy cluster can't read file {} by numbers: {error}",
                    file.id
                );
                reader.check_error(&error);
            }
            read_once::at_the_end(self.cluster, file.id, contents);
            crate::promises::kafka_once::at_the_end(self.cluster, file, contents).await;
            let consumed = self.cluster.finish_consumers(&self.client, file, contents).await;
            consumed
                .unwrap_or_else(|error| panic!("a healthy cluster can't consume file {}: {error}", file.id));
        }
        for (file, contents) in files.iter().zip(&contents) {
            self.read_after_each_void(file, contents).await;
        }
    }

    async fn until_repaired(&self, files: &[QueueFile]) -> Vec<Contents> {
        if self.cluster.settings.codes_chunks {
            eventually("the coding that the rules ask for", async || self.is_coding_done().await).await;
        }
        let contents =
            eventually("three good copies of each chunk, and no more", async || self.read_disks(files).await)
                .await;
        eventually("a healthy status", async || self.is_healthy().await).await;
        contents
    }

    /// Does as the alarm says for each frame that a seal waits for (S10). Read errors that pass have passed by now, so
    /// what is given up on was counted as a loss, and is on no disk. A seal that waits for any other frame fails the run.
    async fn give_up_on_bad_sectors(&self) {
        loop {
            runtime::sleep(GIVE_UP_DELAY).await;
            let Ok(info) = self.client.call(&GetRepairInfo).await else { continue };
            for frame in info.unreadable_frames {
                if self.is_counted_as_lost(&frame).await && !self.can_some_disk_give(&frame) {
                    let _ = self.cluster.give_up(&self.client, &frame).await;
                }
            }
        }
    }

    async fn is_counted_as_lost(&self, frame: &UnreadableFrame) -> bool {
        let UnreadableFrame { handle, addr, is_rotten, .. } = frame;
        let chunks =
            self.client.call(&Locate { file: handle.lease.file, from: handle.index, limit: 1 }).await;
        let is_sealed = |chunk: &Chunk| chunk.handle == *handle && chunk.version > handle.lease.version;
        // A crash can tear the frames that a replica is given after a seal. Only a second seal asks for those, and so
        // only once the chunk's holders have been lost.
        let may_be_torn = *is_rotten && chunks.is_ok_and(|layout| layout.chunks.iter().any(is_sealed));
        // A copy of an unsealed lease has its source's bad frames, and may outlive that source (S12).
        let lease = self.cluster.wire_state.borrow().leases.get(&handle.lease).cloned();
        let is_copy = *is_rotten && lease.is_some_and(|it| it.replicas.iter().all(|own| own.addr != *addr));
        let budget = self.cluster.loss_budget.borrow();
        budget.has_lost(addr, *handle)
            || (may_be_torn && budget.of(*handle) > 0)
            || (is_copy && budget.may_have_damaged(*handle))
    }

    /// Looks at the disks themselves, so that the operator never hides a seal that could have gone on by itself.
    fn can_some_disk_give(&self, frame: &UnreadableFrame) -> bool {
        let (handle, start) = (frame.handle, self.cluster.chunk_size().start_of(frame.handle.index));
        let position = (frame.offset.0 - start.0) as usize;
        let has_frame = |bytes: &[u8]| {
            bytes.get(position..).is_some_and(|rest| frame::verify(rest, handle, position as u32).is_ok())
        };
        let budget = self.cluster.loss_budget.borrow();
        let mut servers = self.cluster.servers.iter().filter(|it| !budget.destroyed.contains(&it.addr));
        servers.any(|server| {
            let may_hold_it = |path: &Path| store::replica_at(path).is_none_or(|(other, _)| other == handle);
            let has_bad_sector = |disk: &Volume| {
                disk.files().iter().any(|(path, _)| may_hold_it(path) && disk.has_bad_sector(path))
            };
            let may_be_hidden = budget.has_lost(&server.addr, handle) && server.volumes().any(has_bad_sector);
            let mut is_intact = false;
            server.durable_replicas(|it| it == handle, |_, _, bytes| is_intact |= has_frame(bytes));
            is_intact && !may_be_hidden
        })
    }

    /// Forgets the destroyed servers, which needs a person (S10), and finishes the removals and
    /// mode changes that the operator began.
    /// Nothing changes while the check of the history waits for a destroyed witness, and the error says to forget it (S19).
    async fn finish_operator_work(&self) -> Result<(), Error> {
        let outcome = self.try_operator_work().await;
        if let Err(error) = &outcome {
            for forget in crate::forgetting::forgets_in(&error.to_string()).collect::<Vec<_>>() {
                if self.cluster.loss_budget.borrow().destroyed.contains(&forget.addr) {
                    self.client.change(&forget).await?;
                }
            }
        }
        outcome
    }

    async fn try_operator_work(&self) -> Result<(), Error> {
        for file in self.cluster.files() {
            if self.cluster.wire_state.borrow_mut().file(file.id).released_below == FileWireState::ALL {
                match self.client.remove(&file.path, false).await {
                    Ok(()) | Err(Error::NotFound(_)) => {
                        self.client.empty_trash("/", &self.client.list_trash("/").await?).await?
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        for server in self.client.call(&ListServers).await? {
            let addr = server.addr;
            for info in server.disks.iter().filter(|info| info.leases_to_drain.is_some()) {
                self.client
                    .change(&DrainDisk {
                        added: Added,
                        addr: addr.clone(),
                        disk: info.disk,
                        is_draining: false,
                    })
                    .await?;
            }
            if self.cluster.loss_budget.borrow().destroyed.contains(&addr) {
                self.client.change(&Forget { addr, disk: None }).await?;
            } else if server.mode != Mode::InService {
                self.client.change(&SetMode { addr, mode: Mode::InService }).await?;
            }
        }
        Ok(())
    }

    fn are_done(&self, counts: impl Fn(&str) -> bool) -> Result<(), String> {
        let history = self.cluster.history.borrow();
        history
            .busy
            .iter()
            .find(|actor| counts(actor))
            .map_or(Ok(()), |actor| Err(format!("a {actor} is still busy")))
    }

    async fn append(&self, file: &QueueFile, is_last: bool) -> Result<(), Error> {
        let options =
            AppendOptions { create: false, give_up_after: RECOVERY_TIMEOUT, ..AppendOptions::default() };
        let appender = self.client.appender_with(&file.path, options).await?;
        if is_last {
            self.cluster.history.borrow_mut().closers.insert(file.id, appender.writer());
        }
        self.cluster.append(&appender, "the end".into()).await?.await?;
        Ok(())
    }

    async fn is_coding_done(&self) -> Result<(), String> {
        let request = GetCoding { added: Added, path: FilePath::root() };
        let info = self.client.call(&request).await.map_err(|error| error.to_string())?;
        let may_lack_servers = info.obstacle.is_some() && !self.cluster.permanent_faults.borrow().is_empty();
        let is_done = info.bytes_to_replicate == 0 && (info.bytes_to_code == 0 || may_lack_servers);
        if is_done { Ok(()) } else { Err(format!("{info:?}")) }
    }

    async fn read_disks(&self, files: &[QueueFile]) -> Result<Vec<Contents>, String> {
        let (mut contents, mut expected) = (Vec::new(), BTreeSet::new());
        for file in files {
            let chunks = self.locate(file.id).await?;
            contents.push(saved_on_three::read_from_disks(self.cluster, &chunks)?);
            for Chunk { handle, holders, .. } in chunks {
                expected.extend(holders.into_iter().map(|holder| (holder.addr, handle)));
            }
        }
        for server in &self.cluster.servers {
            let disks = server.volumes().filter(|disk| !self.cluster.is_out_for_good(server, disk));
            let files: Vec<_> = disks.flat_map(Volume::files).collect();
            // The log of a disk that has been lost, or is hung for good, is for an operator to remove.
            let working = server.disks.iter().filter(|(_, disk)| !self.cluster.is_out_for_good(server, disk));
            let homes = Vec::from_iter(working.map(|disk| server.log_home(disk).0));
            let is_partial = |handle| {
                let mut names = files.iter().filter_map(|(path, _)| {
                    store::replica_at(path).and(store::ReplicaName::parse(path.file_name()?.to_str()?))
                });
                names.any(|name| name.handle == handle && !name.is_whole)
            };
            let may_stay = |path: &PathBuf| {
                let bytes = server.volumes().find_map(|disk| disk.read(path)).unwrap_or_default();
                let extents =
                    SegmentId::at(path).map_or(Vec::new(), |id| store::extents_in_segment(id, &bytes));
                let config = &self.cluster.settings.chunkserver.store;
                let is_long = |length| length as usize > config.transfer_bytes / config.run_extents;
                if extents.is_empty() {
                    return !self.cluster.settings.seek_time.is_zero() && is_spare_from_pool(path, &files);
                }
                extents.iter().any(|(handle, _)| is_partial(*handle))
                    && extents.iter().any(|(_, extent)| is_long(extent.length))
                    && (self.cluster.settings.seek_time.is_zero() || !is_interleaved(server, &extents))
            };
            let is_left_over = |(path, length): &&(PathBuf, usize)| {
                SegmentId::at(path).is_some()
                    && *length > 0
                    && homes.iter().any(|home| path.starts_with(home))
                    && !(saved_on_three::may_write_once(self.cluster) && may_stay(path))
                    || path.to_string_lossy().contains(store::INCOMING)
            };
            if let Some((path, _)) = files.iter().find(is_left_over)
                && !self.cluster.is_starved_for_good(server)
            {
                return Err(format!("{} still has {}", server.name(), path.display()));
            }
            let replicas = files.iter().filter_map(|(path, _)| store::replica_at(path));
            let pieces = files.iter().filter_map(|(path, _)| store::piece_at(path));
            for (handle, version) in replicas.chain(pieces.map(|it| (it.handle, it.version))) {
                let is_hostile = self.cluster.wire_state.borrow_mut().file(handle.lease.file).is_hostile;
                if !expected.remove(&(server.addr.clone(), handle)) && !is_hostile {
                    return Err(format!("{} still has version {version} of chunk {handle}", server.name()));
                }
            }
        }
        Ok(contents)
    }

    /// All of a file's chunks, once every lease has been given back.
    async fn locate(&self, file: FileId) -> Result<Vec<Chunk>, String> {
        let (mut chunks, mut from) = (Vec::new(), ChunkIndex(0));
        loop {
            let layout = self
                .client
                .call(&Locate { file, from, limit: u32::MAX })
                .await
                .map_err(|error| error.to_string())?;
            from = layout.next_page().unwrap_or(from);
            chunks.extend(layout.chunks);
            match layout.tail {
                LayoutTail::More => {}
                LayoutTail::End { .. } => return Ok(chunks),
                open => return Err(format!("file {file} ends in {open:?}")),
            }
        }
    }

    /// Checks the cluster's status. Under a permanent fault the cluster may raise alarms, and must for a hung disk, but
    /// has nothing left to repair.
    async fn is_healthy(&self) -> Result<(), String> {
        let status = self.client.call(&Status).await.map_err(|error| error.to_string())?;
        self.take_coordinators_copies_away(&status.alarms).await;
        self.take_late_replicas_away(&status.alarms).await;
        let permanent_faults = self.cluster.permanent_faults.borrow();
        if permanent_faults.is_empty() {
            return if status.healthy { Ok(()) } else { Err(status.alarms.join("; ")) };
        }
        if status.under_replicated + status.unsealed_leases > 0 {
            return Err(format!("repair isn't done: {}", status.alarms.join("; ")));
        }
        for (fault, node) in permanent_faults.iter().filter(|(_, node)| node.role == Role::Chunkserver) {
            if *fault == Fault::HangDisk && !status.alarms.iter().any(|alarm| alarm.contains(&*node.addr)) {
                return Err(format!("no alarm names the hung disk of {}", node.name()));
            }
        }
        Ok(())
    }

    /// Does as the alarm says when a coordinator couldn't know whether its last entries were committed. That none was is
    /// for the checkers to show. Unless some coordinator has been on an old image, the cluster must need no such help.
    async fn take_coordinators_copies_away(&self, alarms: &[String]) {
        if !self.cluster.loss_budget.borrow().has_rolled_back_coordinator() {
            return;
        }
        for node in &self.cluster.coordinators {
            let words = alarms.iter().filter(|it| it.contains(&*node.addr)).flat_map(|it| it.split(' '));
            for copy in words.filter(|word| word.contains("/replaced-")) {
                runtime::cover("an operator takes a coordinator's copy away");
                let identity = std::path::Path::new(copy).join("member");
                let _ = node.machine.spawn(async move { runtime::disk::remove(&identity).await }).await;
            }
        }
    }

    /// Does as the alarm says when a disk returns with more than its seal. That none of it was acknowledged is for the checkers
    /// to show. Unless a disk has been harmed, or a seal may do without one, the cluster must need no such help.
    async fn take_late_replicas_away(&self, alarms: &[String]) {
        let is_excused = self.cluster.loss_budget.borrow().has_lost_any() || self.cluster.trusts_restarts();
        if is_excused && alarms.iter().any(|alarm| alarm.contains("/quarantine/late_")) {
            runtime::cover("an operator takes a late replica away");
            self.cluster.empty_quarantines_of("late_").await;
        }
    }

    async fn read_every_way(&self, file: &QueueFile, contents: &Contents) -> Result<(), Error> {
        let reader = FileReader::new(self.cluster, &self.client, file.clone());
        let has_late_record = Cell::new(false);
        // A reader stops at a void, or at a resent record whose first copy was given up on or trimmed, and goes on only if told to.
        let at_rest = read_once::file_at_rest(self.cluster, file.id, contents);
        let unless_at_hole = |from, outcome: Result<(), Error>| {
            match outcome.as_ref().err().and_then(|error| at_rest.cause_of(error, from)) {
                Some(Hole::Void) => runtime::cover("a void stops a reader"),
                Some(Hole::Trim | Hole::PutBack) => has_late_record.set(true),
                None => return outcome,
            }
            Ok(())
        };
        let judge = |from, outcome: Result<(), Error>| {
            unless_at_hole(from, outcome.map(|()| at_rest.on_clean_end(from)))
        };
        judge(Offset(0), reader.scan(Start::Beginning, None).await)?;
        judge(Offset(0), reader.scan_splits().await)?;
        judge(Offset(0), reader.scan_by_cursors().await)?;
        unless_at_hole(Offset(0), reader.scan_by_past_windows().await)?;
        for _ in 0..3 {
            let from = reader.recent_offset();
            // A read of one record has had no later one.
            for (from, outcome) in
                [(from, reader.scan_from(from, None).await), (Offset(u64::MAX), reader.read_at().await)]
            {
                match outcome {
                    Err(error @ Error::Trimmed { .. }) => reader.check_error(&error),
                    other => judge(from, other)?,
                }
            }
        }
        if has_late_record.get() || !self.cluster.wire_state.borrow_mut().file(file.id).given_up.is_empty() {
            self.read_allowing_repeats(file, contents).await?;
        }
        Ok(())
    }

    /// A plain reader that begins after a void is owed all that follows it, up to the next hole.
    async fn read_after_each_void(&self, file: &QueueFile, contents: &Contents) {
        let reader = FileReader::new(self.cluster, &self.client, file.clone());
        let at_rest = read_once::file_at_rest(self.cluster, file.id, contents);
        let next_records =
            at_rest.voids.iter().filter_map(|void| Some(*contents.range(void.end..).next()?.0));
        for from in next_records.filter(|end| *end >= at_rest.released_below) {
            match reader.scan(Start::Seek(from), None).await {
                Ok(()) => at_rest.on_clean_end(from),
                Err(error) => assert!(
                    at_rest.cause_of(&error, from).is_some(),
                    "a healthy cluster can't read file {} from {from}, after a void: {error}",
                    file.id
                ),
            }
            read_once::at_the_end(self.cluster, file.id, contents);
        }
    }

    /// Such a reader stops at nothing, and misses none of the records that the disks hold.
    async fn read_allowing_repeats(&self, file: &QueueFile, contents: &Contents) -> Result<(), Error> {
        let mut unread: BTreeSet<_> = contents.values().copied().collect();
        let options = ReadOptions { allow_gaps: true, ..ReadOptions::default() };
        let mut reader = self.client.reader(&file.path, options).await?;
        while let Some(record) = reader.next().await? {
            read_once::on_delivery(self.cluster, file.id, &record);
            unread.remove(&RecordId { writer: record.writer, sequence: record.sequence });
        }
        assert!(unread.is_empty(), "read_once: a reader of file {} missed {unread:?}", file.id);
        Ok(())
    }
}

/// Whether a segment with no extents is its log's newest, and wasn't recycled. An idle log keeps such a spare, which is all filler.
fn is_spare_from_pool(path: &Path, files: &[(PathBuf, usize)]) -> bool {
    let is_later =
        |other: &Path| other.parent() == path.parent() && SegmentId::at(other).is_some() && other > path;
    !files.iter().any(|(other, _)| is_later(other) || *other == path.with_extension("before"))
}

/// Whether two files each still have over a third of a segment, or none has half of it. The store may have counted any of the bytes
/// that are no longer live, so those count for each file and not for the others.
fn is_interleaved(server: &Node, extents: &[(Handle, Extent)]) -> bool {
    let total_bytes: usize = extents.iter().map(|(_, extent)| extent.length as usize).sum();
    let mut lengths = BTreeMap::new();
    let mut live_bytes = BTreeMap::<FileId, usize>::new();
    let mut bytes = live_bytes.clone();
    for &(handle, extent) in extents {
        let length = *lengths.entry(handle).or_insert_with(|| {
            server.stored_replica(handle).filter(|it| !it.name.is_whole).map_or(0, |it| it.length)
        });
        *bytes.entry(handle.lease.file).or_default() += extent.length as usize;
        *live_bytes.entry(handle.lease.file).or_default() +=
            length.min(extent.end() as usize).saturating_sub(extent.position as usize);
    }
    let total_live_bytes: usize = live_bytes.values().sum();
    bytes.iter().all(|(file, bytes)| *bytes < total_live_bytes - live_bytes[file])
        || live_bytes.into_values().filter(|bytes| bytes * 3 > total_bytes).count() > 1
}

/// Tries until it succeeds, and ends the run if that takes too long.
pub(crate) async fn eventually<T, E: Display>(
    what: &str,
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
) -> T {
    let (began, mut message) = (runtime::now(), "no answer".to_owned());
    while began.elapsed() < RECOVERY_TIMEOUT {
        match runtime::timeout_at(began + RECOVERY_TIMEOUT, attempt()).await {
            Ok(Ok(done)) => return done,
            Ok(Err(error)) => message = error.to_string(),
            Err(runtime::Elapsed) => break,
        }
        tracing::debug!("waiting for {what}: {message}");
        runtime::sleep(Duration::from_millis(200) + began.elapsed() / 8).await;
    }
    panic!("recovery: waited {RECOVERY_TIMEOUT:?} in the liveness phase for {what}: {message}")
}
