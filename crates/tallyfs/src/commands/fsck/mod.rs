mod chunk;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use client::{ChunkState, Client, Location};
use futures::{StreamExt, stream};
use protocol::coding::piece_bytes;
use protocol::level::{Added, Feature};
use protocol::messages::housekeeping::{CheckTrash, TrashFault};
use protocol::messages::namespace::ListFiles;
use protocol::messages::snapshots::SnapshotInfo;
use protocol::messages::upgrade::GetLevel;
use protocol::{Addr, ChunkIndex, ChunkSize, FileId, FilePath, Handle, LeaseId};
use serde::Serialize;
use serde_json::json;

use self::chunk::{Fault, check_chunk};
use crate::Global;
use crate::exit::Exit;
use crate::output::{self, show};
use crate::progress::Progress;
use crate::units::{self, show_bytes, show_count};

/// How long a hand-over or a failover may take before it is a problem, as in `status`.
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Read every replica and piece from its disk, and compare them with each other and with the coordinator
///
/// It decodes coded chunks, unpacks every pack, and includes the chunks that only snapshots have.
/// It doesn't read the files in the trash, but names those that the coordinator knows to lack a copy.
/// Exits 0 if all is well, and 3 if not. The cluster repairs any damage that this finds.
#[derive(clap::Args)]
pub struct Fsck {
    /// A file, or a directory with all that is beneath it
    #[arg(default_value = "/")]
    path: FilePath,
    /// How many chunks to read at once
    #[arg(long, default_value = "16", value_parser = units::count)]
    jobs: usize,
}

#[derive(Default, Serialize)]
struct Report {
    files: u64,
    chunks: u64,
    replicas: u64,
    pieces: u64,
    bytes: u64,
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Problem {
    path: FilePath,
    #[serde(skip_serializing_if = "Option::is_none")]
    snapshot: Option<String>,
    index: ChunkIndex,
    server: Option<Addr>,
    problem: String,
}

type CheckedChunk = (Location, Vec<Fault>);

impl Fsck {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let mut checker = Checker {
            client: &client,
            jobs: self.jobs,
            report: Report::default(),
            progress: Progress::new(),
            seal_timeout: SEAL_TIMEOUT,
            starts: BTreeMap::new(),
            held_chunks: BTreeSet::new(),
            refusals: BTreeMap::new(),
        };
        let (files, chunk_size) = files_at(&client, &self.path).await?;
        for file in files {
            checker.check_file(&file).await?;
        }
        checker.check_snapshots(&self.path, chunk_size).await?;
        checker.check_trash(&self.path).await?;
        let Checker { report, progress, .. } = checker;
        drop(progress);
        let printed = report.print(global.json);
        if report.problems.is_empty() {
            printed
        } else {
            Err(Exit::Unhealthy.because("see `tallyfs repair status`"))
        }
    }
}

struct FoundFile {
    id: FileId,
    /// Where it was when it was listed.
    path: FilePath,
    snapshot: Option<String>,
    chunk_size: ChunkSize,
    /// A chunk whose seal has lost records, and a server that has come back with them.
    short_seal: Option<(ChunkIndex, Addr)>,
}

/// The files at or beneath `top`, in order of path, and the cluster's chunk size.
async fn files_at(client: &Client, top: &FilePath) -> Result<(Vec<FoundFile>, ChunkSize)> {
    let node = client.stat(top.as_str()).await?.id;
    let (mut files, mut from) = (Vec::new(), FileId(0));
    loop {
        let mut page = client.call(&ListFiles { path: top.clone(), node, from }).await?;
        let chunk_size = page.chunk_size;
        files.extend(page.files.into_iter().map(|(id, path)| FoundFile {
            id,
            path,
            snapshot: None,
            chunk_size,
            short_seal: page.short_seals.remove(&id),
        }));
        let Some(next) = page.next else {
            files.sort_by(|a, b| a.path.names().cmp(b.path.names()));
            return Ok((files, chunk_size));
        };
        from = next;
    }
}

/// Every snapshot that the caller may see, which for a token may be only those at or beneath `top`.
async fn visible_snapshots(client: &Client, top: &FilePath) -> Result<Vec<SnapshotInfo>, client::Error> {
    match client.list_snapshots("/").await {
        Err(client::Error::Forbidden(_)) => client.list_snapshots(top.as_str()).await,
        // A cluster whose upgrade isn't finalized has none.
        Err(client::Error::Invalid(_)) => Ok(Vec::new()),
        snapshots => snapshots,
    }
}

fn is_within(path: &FilePath, top: &FilePath) -> bool {
    path.names().take(top.names().count()).eq(top.names())
}

struct Checker<'a> {
    client: &'a Client,
    jobs: usize,
    report: Report,
    progress: Progress,
    /// It is zero once a lease has outlasted it, so that an outage doesn't cost that long for every file.
    seal_timeout: Duration,
    /// The first chunk of each file that has been checked.
    starts: BTreeMap<FileId, ChunkIndex>,
    /// The chunks that have been checked for some snapshot.
    held_chunks: BTreeSet<Handle>,
    /// How many checks of each chunk a holder has refused since its listing last changed.
    refusals: BTreeMap<Handle, u32>,
}

impl Checker<'_> {
    /// Checks the chunks that snapshots keep of the files at or beneath `top`, and that those files no longer have.
    async fn check_snapshots(&mut self, top: &FilePath, chunk_size: ChunkSize) -> Result<()> {
        for SnapshotInfo { path, name, .. } in visible_snapshots(self.client, top).await? {
            let shared = if is_within(&path, top) { &path } else { top };
            if !is_within(shared, &path) {
                continue;
            }
            let files = match self.client.list_snapshot_files(path.as_str(), &name).await {
                // It has been removed meanwhile.
                Err(client::Error::Invalid(_)) => continue,
                files => files?,
            };
            for (path, entry) in files.into_iter().filter(|(path, _)| is_within(path, shared)) {
                let snapshot = Some(name.clone());
                self.check_file(&FoundFile { id: entry.id, path, snapshot, chunk_size, short_seal: None })
                    .await?;
            }
        }
        Ok(())
    }

    /// Asks the leader about the files in the trash, if the caller may see those.
    async fn check_trash(&mut self, top: &FilePath) -> Result<()> {
        if !self.client.call(&GetLevel).await?.has(Feature::TrashChecks) {
            return Ok(());
        }
        let deadline = runtime::now() + self.seal_timeout;
        let faults = loop {
            match self.client.call(&CheckTrash { added: Added, within: top.clone() }).await {
                Err(client::Error::Forbidden(_)) => return Ok(()),
                // A removal ends the file's leases, and their seals take a moment.
                Ok(faults) if !faults.is_empty() && runtime::now() < deadline => {
                    runtime::sleep(SEAL_POLL_INTERVAL).await
                }
                faults => break faults?,
            }
        };
        self.report.problems.extend(faults.into_iter().map(|TrashFault { path, index, problem }| Problem {
            path,
            snapshot: None,
            index,
            server: None,
            problem: format!("the file is in the trash, and {problem}"),
        }));
        Ok(())
    }

    /// A file that is removed meanwhile is left out of the report.
    async fn check_file(&mut self, file: &FoundFile) -> Result<()> {
        let Some(mut listed) = self.locate(file).await? else { return Ok(()) };
        if file.snapshot.is_some() {
            listed.retain(|&Location { handle, .. }| {
                let is_in_file =
                    self.starts.get(&handle.lease.file).is_some_and(|start| handle.index >= *start);
                !is_in_file && self.held_chunks.insert(handle)
            });
        } else {
            self.starts.extend(listed.first().map(|first| (file.id, first.index())));
        }
        let mut checked = self.check_chunks(file, listed).await;
        // A fault counts only once its chunk has been listed alike before and after the check.
        let mut has_unconfirmed_faults = has_faults(&checked);
        while has_unconfirmed_faults {
            let Some(rechecked) = self.check_again(file, checked).await? else { return Ok(()) };
            (checked, has_unconfirmed_faults) = rechecked;
        }
        self.report.files += u64::from(file.snapshot.is_none());
        self.report.problems.extend(file.short_seal.clone().map(|(index, server)| Problem {
            path: file.path.clone(),
            snapshot: file.snapshot.clone(),
            index,
            server: Some(server),
            problem:
                "its seal lacks records that this server has come back with; see `tallyfs status`".to_owned(),
        }));
        for (chunk, faults) in checked {
            self.report.chunks += 1;
            let (replicas, pieces) = (chunk.replicas().len() as u64, chunk.piece_holders().len() as u64);
            self.report.replicas += replicas;
            self.report.pieces += pieces;
            self.report.bytes +=
                replicas * u64::from(chunk.length) + pieces * u64::from(piece_bytes(chunk.length));
            let problem = |(server, problem)| Problem {
                path: file.path.clone(),
                snapshot: file.snapshot.clone(),
                index: chunk.index(),
                server,
                problem,
            };
            self.report.problems.extend(faults.into_iter().map(problem));
        }
        Ok(())
    }

    /// The chunks that may hold records, or `None` if the file has been removed.
    async fn locate(&self, file: &FoundFile) -> Result<Option<Vec<Location>>> {
        let mut chunks = match self.client.locate_by_id(file.id, file.chunk_size).await {
            Err(client::Error::Removed) => return Ok(None),
            chunks => chunks?,
        };
        // An open chunk has no replicas until something is appended to it.
        chunks.retain(|chunk| chunk.length > 0 || has_unknown_end(chunk));
        Ok(Some(chunks))
    }

    async fn check_chunks(&mut self, file: &FoundFile, chunks: Vec<Location>) -> Vec<CheckedChunk> {
        let (client, count) = (self.client, chunks.len());
        let checks = chunks.into_iter().map(|chunk| async move {
            let findings = check_chunk(client, &chunk, file.snapshot.is_some()).await;
            (chunk, findings)
        });
        let (mut checks, mut checked) = (stream::iter(checks).buffered(self.jobs), Vec::new());
        while let Some((chunk, findings)) = checks.next().await {
            if findings.has_refusal {
                *self.refusals.entry(chunk.handle).or_default() += 1;
            } else {
                self.refusals.remove(&chunk.handle);
            }
            checked.push((chunk, findings.faults));
            let (done, so_far) = (checked.len(), self.report.digest());
            self.progress.update(format!("{}: {done} of {count} chunks, after {so_far}", file.path));
        }
        checked
    }

    /// A chunk may have been trimmed, moved or sealed since it was listed. And a lease whose end wasn't known may have
    /// chunks that weren't listed at all. Also returns whether the check of such a chunk found a fault.
    async fn check_again(
        &mut self,
        file: &FoundFile,
        checked: Vec<CheckedChunk>,
    ) -> Result<Option<(Vec<CheckedChunk>, bool)>> {
        let doubts = Doubts::of(&checked);
        let deadline = runtime::now() + self.seal_timeout;
        let chunks_now = loop {
            let Some(mut chunks) = self.locate(file).await? else { return Ok(None) };
            chunks.retain(|chunk| doubts.cover(chunk));
            if !chunks.iter().any(has_unknown_end) {
                break chunks;
            }
            if runtime::now() >= deadline {
                self.seal_timeout = Duration::ZERO;
                break chunks;
            }
            runtime::sleep(SEAL_POLL_INTERVAL).await;
        };

        let (mut results, faulty): (Vec<_>, Vec<_>) = checked.into_iter().partition(|(_, it)| it.is_empty());
        let mut faulty: BTreeMap<Handle, CheckedChunk> =
            faulty.into_iter().map(|it| (it.0.handle, it)).collect();
        let mut changed = Vec::new();
        for now in chunks_now {
            match faulty.remove(&now.handle).filter(|(before, _)| is_same(before, &now)) {
                // It may have left a holder and come back while the rest of the file was being checked.
                Some(_) if self.refusals.get(&now.handle) == Some(&1) => changed.push(now),
                Some(unchanged) => results.push(unchanged),
                None => {
                    self.refusals.remove(&now.handle);
                    changed.push(now);
                }
            }
        }
        let changed = self.check_chunks(file, changed).await;
        let has_new_faults = has_faults(&changed);
        results.extend(changed);
        // A chunk that was checked twice keeps its later result.
        let results: BTreeMap<_, _> = results.into_iter().map(|it| (it.0.index(), it)).collect();
        Ok(Some((results.into_values().collect(), has_new_faults)))
    }
}

/// What a file's first check has left open.
#[derive(Default)]
struct Doubts {
    clean: BTreeSet<Handle>,
    faulty: BTreeSet<Handle>,
    leases_with_faults: BTreeSet<LeaseId>,
    unended_leases: BTreeSet<LeaseId>,
}

impl Doubts {
    fn of(checked: &[CheckedChunk]) -> Self {
        let mut doubts = Self::default();
        for (chunk, faults) in checked {
            if faults.is_empty() {
                doubts.clean.insert(chunk.handle);
            } else {
                doubts.faulty.insert(chunk.handle);
                doubts.leases_with_faults.insert(chunk.handle.lease);
                doubts.unended_leases.extend(has_unknown_end(chunk).then_some(chunk.handle.lease));
            }
        }
        doubts
    }

    /// A chunk with an unknown end stands for the rest of its lease, so a faulty chunk that is no longer listed may be
    /// behind it.
    fn cover(&self, chunk: &Location) -> bool {
        let handle = chunk.handle;
        self.faulty.contains(&handle)
            || self.unended_leases.contains(&handle.lease) && !self.clean.contains(&handle)
            || self.leases_with_faults.contains(&handle.lease) && has_unknown_end(chunk)
    }
}

fn has_faults(checked: &[CheckedChunk]) -> bool {
    checked.iter().any(|(_, faults)| !faults.is_empty())
}

fn has_unknown_end(chunk: &Location) -> bool {
    chunk.state == ChunkState::Unsealed || chunk.length_error.is_some()
}

fn is_same(before: &Location, now: &Location) -> bool {
    now.version == before.version
        && now.state == before.state
        && now.length_error.is_some() == before.length_error.is_some()
        && now.holders.len() == before.holders.len()
        && now.holders.iter().all(|holder| before.holders.contains(holder))
}

impl Report {
    fn digest(&self) -> String {
        let [files, chunks, replicas] = [self.files, self.chunks, self.replicas].map(show_count);
        let pieces =
            if self.pieces > 0 { format!("{} pieces, ", show_count(self.pieces)) } else { String::new() };
        format!("{files} files, {chunks} chunks, {replicas} replicas, {pieces}{}", show_bytes(self.bytes))
    }

    fn print(&self, as_json: bool) -> Result<()> {
        if as_json {
            let mut described = json!(self);
            described["clean"] = json!(self.problems.is_empty());
            return output::json(&described);
        }
        if self.problems.is_empty() {
            return show!("Clean: {}", self.digest());
        }
        let rows = self.problems.iter().map(|it| {
            let server = it.server.as_ref().map_or("-".to_owned(), Addr::to_string);
            let snapshot = it.snapshot.as_ref().map(|name| format!(" (snapshot {name})")).unwrap_or_default();
            [format!("{}{snapshot}", it.path), it.index.to_string(), server, it.problem.clone()]
        });
        output::listing(["FILE", "CHUNK", "SERVER", "PROBLEM"], rows)?;
        show!("{} problems in {}", show_count(self.problems.len() as u64), self.digest())
    }
}

#[cfg(test)]
mod tests {
    use protocol::Version;

    use super::*;

    /// The lease's servers stop after its first chunk has been read, and before the coordinator has recorded that one.
    #[test]
    fn a_fault_is_not_dropped_because_its_lease_is_now_listed_only_as_far_as_a_clean_chunk() {
        let lease = LeaseId { file: FileId(1), version: Version(1) };
        let chunk = |index, state| Location {
            handle: lease.handle(ChunkIndex(index)),
            version: lease.version,
            length: 1,
            length_error: None,
            holders: Vec::new(),
            pieces: None,
            state,
        };
        let open = chunk(1, ChunkState::Open { primary: "server:1".into() });
        let fault = (None, "no answer".to_owned());
        let doubts = Doubts::of(&[(chunk(0, ChunkState::Finished), Vec::new()), (open, vec![fault])]);
        assert!(doubts.cover(&chunk(0, ChunkState::Unsealed)));
        assert!(!doubts.cover(&chunk(0, ChunkState::Finished)));
    }
}
