mod chunk;
mod confirm;
mod racks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use client::{Client, Location};
use futures::{StreamExt, stream};
use protocol::coding::piece_bytes;
use protocol::level::Added;
use protocol::messages::housekeeping::ListTrashFiles;
use protocol::messages::namespace::{FilesPage, ListFiles};
use protocol::messages::snapshots::SnapshotInfo;
use protocol::{Addr, ChunkIndex, ChunkSize, FileId, FilePath, Handle, Request};
use serde::Serialize;
use serde_json::json;

use self::chunk::{Findings, check_chunk};
use self::confirm::{CheckedChunk, FileChecks, has_unknown_end};
use self::racks::Racks;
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
/// It decodes coded chunks, unpacks every pack, and includes the trash and the chunks that only snapshots have.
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

impl Fsck {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let mut checker = Checker {
            client: &client,
            jobs: self.jobs,
            racks: Racks::of(&client).await?,
            report: Report::default(),
            progress: Progress::new(),
            seal_timeout: SEAL_TIMEOUT,
            starts: BTreeMap::new(),
            held_chunks: BTreeSet::new(),
        };
        let node = client.stat(self.path.as_str()).await?.id;
        let (files, chunk_size) =
            list_files(&client, |from| ListFiles { path: self.path.clone(), node, from }).await?;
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
    is_in_trash: bool,
    chunk_size: ChunkSize,
    /// A chunk whose seal has lost records, and a server that has come back with them.
    short_seal: Option<(ChunkIndex, Addr)>,
}

/// The files of every page, in order of path, and the cluster's chunk size.
async fn list_files<R: Request<Reply = FilesPage>>(
    client: &Client,
    page_from: impl Fn(FileId) -> R,
) -> Result<(Vec<FoundFile>, ChunkSize), client::Error> {
    let (mut files, mut from) = (Vec::new(), FileId(0));
    loop {
        let mut page = client.call(&page_from(from)).await?;
        let chunk_size = page.chunk_size;
        files.extend(page.files.into_iter().map(|(id, path)| FoundFile {
            id,
            path,
            snapshot: None,
            is_in_trash: false,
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
    racks: Racks,
    report: Report,
    progress: Progress,
    /// It is zero once a lease has outlasted it, so that an outage doesn't cost that long for every file.
    seal_timeout: Duration,
    /// The first chunk of each file that has been checked.
    starts: BTreeMap<FileId, ChunkIndex>,
    /// The chunks that have been checked for some snapshot, each with its length there.
    held_chunks: BTreeSet<(Handle, u32)>,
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
                let file = FoundFile {
                    id: entry.id,
                    path,
                    snapshot,
                    is_in_trash: false,
                    chunk_size,
                    short_seal: None,
                };
                self.check_file(&file).await?;
            }
        }
        Ok(())
    }

    /// Checks the files in the trash, if the caller may see those.
    async fn check_trash(&mut self, top: &FilePath) -> Result<()> {
        let page_from = |from| ListTrashFiles { added: Added, within: top.clone(), from };
        let (mut files, _) = match list_files(self.client, page_from).await {
            Err(client::Error::Forbidden(_)) => return Ok(()),
            listed => listed?,
        };
        // These were removed after their check.
        files.retain(|file| !self.starts.contains_key(&file.id));
        for file in files {
            self.check_file(&FoundFile { is_in_trash: true, ..file }).await?;
        }
        Ok(())
    }

    /// A file that is removed meanwhile is left out of the report.
    async fn check_file(&mut self, file: &FoundFile) -> Result<()> {
        let Some(mut listed) = self.locate(file).await? else { return Ok(()) };
        if file.snapshot.is_some() {
            listed.retain(|&Location { handle, length, .. }| {
                let is_in_file =
                    self.starts.get(&handle.lease.file).is_some_and(|start| handle.index >= *start);
                !is_in_file && self.held_chunks.insert((handle, length))
            });
        } else if file.is_in_trash {
            // A snapshot may have only the start of a chunk.
            listed.retain(|chunk| !self.held_chunks.contains(&(chunk.handle, chunk.length)));
        } else {
            self.starts.extend(listed.first().map(|first| (file.id, first.index())));
        }
        let (mut checks, mut seal_deadline) = (FileChecks::default(), None);
        while checks.handle_round(self.check_chunks(file, listed).await) {
            let awaits_seal = checks.has_old_version() && self.wait_for_seal(&mut seal_deadline).await;
            let Some(doubtful) = self.locate_doubtful(file, &checks).await? else { return Ok(()) };
            listed = checks.handle_listing(doubtful, awaits_seal);
        }
        self.report.files += u64::from(file.snapshot.is_none() && !file.is_in_trash);
        self.report.problems.extend(file.short_seal.clone().map(|(index, server)| Problem {
            path: file.path.clone(),
            snapshot: file.snapshot.clone(),
            index,
            server: Some(server),
            problem:
                "its seal lacks records that this server has come back with; see `tallyfs status`".to_owned(),
        }));
        let preface = if file.is_in_trash { "the file is in the trash, and " } else { "" };
        for (chunk, Findings { faults, .. }) in checks.into_results() {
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
                problem: format!("{preface}{problem}"),
            };
            self.report.problems.extend(faults.into_iter().map(problem));
        }
        Ok(())
    }

    /// The chunks that may hold records, or `None` if the file has been removed.
    async fn locate(&self, file: &FoundFile) -> Result<Option<Vec<Location>>> {
        let located = match file.is_in_trash {
            true => self.client.locate_in_trash(file.id, file.chunk_size).await,
            false => self.client.locate_by_id(file.id, file.chunk_size).await,
        };
        let mut chunks = match located {
            Err(client::Error::Removed) => return Ok(None),
            chunks => chunks?,
        };
        // An open chunk has no replicas until something is appended to it.
        chunks.retain(|chunk| chunk.length > 0 || has_unknown_end(chunk));
        Ok(Some(chunks))
    }

    async fn check_chunks(&mut self, file: &FoundFile, chunks: Vec<Location>) -> Vec<CheckedChunk> {
        let (client, racks, count) = (self.client, &self.racks, chunks.len());
        let checks = chunks.into_iter().map(|chunk| async move {
            let mut findings = check_chunk(client, &chunk, file.snapshot.is_some()).await;
            findings.faults.extend(racks.fault(&chunk));
            (chunk, findings)
        });
        let (mut checks, mut checked) = (stream::iter(checks).buffered(self.jobs), Vec::new());
        while let Some(chunk) = checks.next().await {
            checked.push(chunk);
            let (done, so_far) = (checked.len(), self.report.digest());
            self.progress.update(format!("{}: {done} of {count} chunks, after {so_far}", file.path));
        }
        checked
    }

    /// Lists the chunks that are in doubt again, and gives their leases time to be sealed.
    async fn locate_doubtful(
        &mut self,
        file: &FoundFile,
        checks: &FileChecks,
    ) -> Result<Option<Vec<Location>>> {
        let doubts = checks.doubts();
        let mut deadline = None;
        loop {
            let Some(mut chunks) = self.locate(file).await? else { return Ok(None) };
            chunks.retain(|chunk| doubts.cover(chunk));
            if !chunks.iter().any(has_unknown_end) || !self.wait_for_seal(&mut deadline).await {
                return Ok(Some(chunks));
            }
        }
    }

    /// Pauses, or returns false if the seal's time is up. The first call sets the deadline. Once one seal has missed its
    /// own, the report has a problem, and no other is waited for.
    async fn wait_for_seal(&mut self, deadline: &mut Option<runtime::Instant>) -> bool {
        if *deadline.get_or_insert(runtime::now() + self.seal_timeout) <= runtime::now() {
            self.seal_timeout = Duration::ZERO;
            return false;
        }
        runtime::sleep(SEAL_POLL_INTERVAL).await;
        true
    }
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
