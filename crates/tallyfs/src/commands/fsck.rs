use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use client::{ChunkState, Client, Location};
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::messages::data::{CHECK_QUEUE_TIMEOUT, Check, Checked};
use protocol::messages::namespace::ListFiles;
use protocol::{Addr, ChunkIndex, ChunkSize, FileId, FilePath, Handle, Holder, LeaseId};
use serde::Serialize;
use serde_json::json;

use crate::Global;
use crate::exit::Exit;
use crate::output::{self, show};
use crate::progress::Progress;
use crate::units::{self, show_bytes, show_count};

const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const BUSY_DISK_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a hand-over or a failover may take before it is a problem, as in `status`.
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Read every replica from its disk, and compare them with each other and with the coordinator
///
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
    bytes: u64,
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Problem {
    path: FilePath,
    index: ChunkIndex,
    server: Option<Addr>,
    problem: String,
}

/// The server at fault, if it is any one, and what is wrong.
type Fault = (Option<Addr>, String);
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
        };
        for file in files_at(&client, &self.path).await? {
            checker.check_file(&file).await?;
        }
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
    chunk_size: ChunkSize,
    /// A chunk whose seal has lost records, and a server that has come back with them.
    short_seal: Option<(ChunkIndex, Addr)>,
}

/// The files at or beneath `top`, in order of path.
async fn files_at(client: &Client, top: &FilePath) -> Result<Vec<FoundFile>> {
    let node = client.stat(top.as_str()).await?.id;
    let (mut files, mut next) = (Vec::new(), Some(FileId(0)));
    while let Some(from) = next {
        let mut page = client.call(&ListFiles { path: top.clone(), node, from }).await?;
        let chunk_size = page.chunk_size;
        files.extend(page.files.into_iter().map(|(id, path)| FoundFile {
            id,
            path,
            chunk_size,
            short_seal: page.short_seals.remove(&id),
        }));
        next = page.next;
    }
    files.sort_by(|a, b| a.path.names().cmp(b.path.names()));
    Ok(files)
}

struct Checker<'a> {
    client: &'a Client,
    jobs: usize,
    report: Report,
    progress: Progress,
    /// It is zero once a lease has outlasted it, so that an outage doesn't cost that long for every file.
    seal_timeout: Duration,
}

impl Checker<'_> {
    /// A file that is removed meanwhile is left out of the report.
    async fn check_file(&mut self, file: &FoundFile) -> Result<()> {
        let Some(listed) = self.locate(file).await? else { return Ok(()) };
        let mut checked = self.check_chunks(file, listed).await;
        if checked.iter().any(|(_, faults)| !faults.is_empty()) {
            let Some(rechecked) = self.check_again(file, checked).await? else { return Ok(()) };
            checked = rechecked;
        }
        self.report.files += 1;
        self.report.problems.extend(file.short_seal.clone().map(|(index, server)| Problem {
            path: file.path.clone(),
            index,
            server: Some(server),
            problem:
                "its seal lacks records that this server has come back with; see `tallyfs status`".to_owned(),
        }));
        for (chunk, faults) in checked {
            self.report.chunks += 1;
            self.report.replicas += chunk.holders.len() as u64;
            self.report.bytes += chunk.holders.len() as u64 * u64::from(chunk.length);
            let problem = |(server, problem)| Problem {
                path: file.path.clone(),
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
            let faults = check_chunk(client, &chunk).await;
            (chunk, faults)
        });
        let (mut checks, mut checked) = (stream::iter(checks).buffered(self.jobs), Vec::new());
        while let Some(chunk) = checks.next().await {
            checked.push(chunk);
            let (done, so_far) = (checked.len(), self.report.digest());
            self.progress.update(format!("{}: {done} of {count} chunks, after {so_far}", file.path));
        }
        checked
    }

    /// A chunk may have been trimmed, moved or sealed since it was listed. And a lease whose end wasn't known may have
    /// chunks that weren't listed at all.
    async fn check_again(
        &mut self,
        file: &FoundFile,
        checked: Vec<CheckedChunk>,
    ) -> Result<Option<Vec<CheckedChunk>>> {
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
                Some(unchanged) => results.push(unchanged),
                None => changed.push(now),
            }
        }
        results.extend(self.check_chunks(file, changed).await);
        // A chunk that was checked twice keeps its later result.
        let results: BTreeMap<_, _> = results.into_iter().map(|it| (it.0.index(), it)).collect();
        Ok(Some(results.into_values().collect()))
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

/// Asks again while the disk is busy with other checks, which may be this command's own.
async fn check_replica(client: &Client, holder: &Holder, handle: Handle) -> Result<Checked, client::Error> {
    let deadline = runtime::now() + BUSY_DISK_TIMEOUT;
    loop {
        let began = runtime::now();
        match client.call_server(&holder.addr, &Check { disk: holder.disk, handle }, CHECK_TIMEOUT).await {
            Err(client::Error::Unavailable(_))
                if began.elapsed() >= CHECK_QUEUE_TIMEOUT && began < deadline => {}
            checked => return checked,
        }
    }
}

async fn check_chunk(client: &Client, chunk: &Location) -> Vec<Fault> {
    if let Some(error) = &chunk.length_error {
        let problem = format!("it wasn't read, since its primary didn't say how much is committed: {error}");
        return vec![(chunk.primary().cloned(), problem)];
    }
    let checks = chunk.holders.iter().map(|holder| check_replica(client, holder, chunk.handle));
    let replicas = join_all(checks).await;
    let fault = |replica: &Result<Checked, client::Error>| match replica {
        Ok(replica) => replica_fault(chunk, replica),
        Err(error) => Some(error.to_string()),
    };
    let each = chunk.holders.iter().zip(&replicas);
    let mut faults: Vec<Fault> =
        each.filter_map(|(holder, it)| Some((Some(holder.addr.clone()), fault(it)?))).collect();
    let verified: Vec<_> = replicas.iter().flatten().map(|replica| replica.verified).collect();
    if faults.is_empty() && verified.iter().any(|a| verified.iter().any(|b| a.length == b.length && a != b)) {
        faults.push((None, "its replicas have different bytes".to_owned()));
    }
    if chunk.state == ChunkState::Unsealed {
        faults.push((None, "its lease has failed, and can't be sealed yet; see `tallyfs status`".to_owned()));
    } else if chunk.holders.len() < 3 {
        faults.push((None, format!("it has {} of its three replicas", chunk.holders.len())));
    }
    faults
}

fn replica_fault(chunk: &Location, Checked { version, verified }: &Checked) -> Option<String> {
    if *version != chunk.version {
        Some(format!("the replica is at version {version}, and the chunk at {}", chunk.version))
    } else if verified.length < chunk.length {
        Some(format!("the replica is damaged: {} of its {} bytes verify", verified.length, chunk.length))
    } else if matches!(chunk.state, ChunkState::Recorded { digest, .. } if digest != *verified) {
        Some("the replica verifies, but isn't what the coordinator recorded".to_owned())
    } else {
        None
    }
}

impl Report {
    fn digest(&self) -> String {
        let [files, chunks, replicas] = [self.files, self.chunks, self.replicas].map(show_count);
        format!("{files} files, {chunks} chunks, {replicas} replicas, {}", show_bytes(self.bytes))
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
            [it.path.to_string(), it.index.to_string(), server, it.problem.clone()]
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
            state,
        };
        let open = chunk(1, ChunkState::Open { primary: "server:1".into() });
        let fault = (None, "no answer".to_owned());
        let doubts = Doubts::of(&[(chunk(0, ChunkState::Finished), Vec::new()), (open, vec![fault])]);
        assert!(doubts.cover(&chunk(0, ChunkState::Unsealed)));
        assert!(!doubts.cover(&chunk(0, ChunkState::Finished)));
    }
}
