use std::time::Duration;

use anyhow::Result;
use client::{ChunkState, Client, Location};
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::messages::data::{CHECK_QUEUE_TIMEOUT, Check, Checked};
use protocol::{Addr, ChunkIndex, FilePath, Handle, Holder};
use serde::Serialize;
use serde_json::json;

use crate::Global;
use crate::exit::Exit;
use crate::output::{self, show};
use crate::progress::Progress;
use crate::units::{self, show_bytes, show_count};

const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const BUSY_DISK_TIMEOUT: Duration = Duration::from_secs(300);
const SEAL_TIMEOUT: Duration = Duration::from_millis(500);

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

impl Fsck {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let (mut report, mut progress) = (Report::default(), Progress::new());
        let mut unvisited = vec![(self.path.clone(), client.stat(self.path.as_str()).await?.file.is_some())];
        while let Some((path, is_file)) = unvisited.pop() {
            if is_file {
                self.check_file(&client, &path, &mut report, &mut progress).await?;
                continue;
            }
            for entry in unless_removed(client.list(path.as_str()).await)?.into_iter().rev() {
                unvisited.push((path.join(&entry.name)?, entry.file.is_some()));
            }
        }
        drop(progress);
        let printed = report.print(global.json);
        if report.problems.is_empty() {
            printed
        } else {
            Err(Exit::Unhealthy.because("see `tallyfs repair status`"))
        }
    }

    async fn check_file(
        &self,
        client: &Client,
        path: &FilePath,
        report: &mut Report,
        progress: &mut Progress,
    ) -> Result<()> {
        let mut chunks = unless_removed(client.locate(path.as_str()).await)?;
        // An open chunk has no replicas until something is appended to it.
        chunks.retain(|chunk| chunk.length > 0 || chunk.state == ChunkState::Unsealed);
        let checks = chunks.iter().map(|chunk| async move { (chunk, check_chunk(client, chunk).await) });
        let (mut checks, mut faulty) = (stream::iter(checks).buffered(self.jobs), Vec::new());
        while let Some((chunk, faults)) = checks.next().await {
            report.chunks += 1;
            report.replicas += chunk.holders.len() as u64;
            report.bytes += chunk.holders.len() as u64 * u64::from(chunk.length);
            progress.update(format!("{path}: {} so far", report.digest()));
            faulty.extend((!faults.is_empty()).then_some((chunk, faults)));
        }
        report.files += 1;
        if faulty.is_empty() {
            return Ok(());
        }
        // A chunk may have been trimmed, moved or sealed since it was listed, and any failover takes a moment.
        if faulty.iter().any(|(chunk, _)| chunk.state == ChunkState::Unsealed) {
            runtime::sleep(SEAL_TIMEOUT).await;
        }
        let chunks_now = unless_removed(client.locate(path.as_str()).await)?;
        for (chunk, faults) in faulty {
            let Some(now) = chunks_now.iter().find(|now| now.handle == chunk.handle) else { continue };
            let is_same = now.version == chunk.version
                && now.state == chunk.state
                && now.holders.len() == chunk.holders.len()
                && now.holders.iter().all(|holder| chunk.holders.contains(holder));
            let faults = if is_same { faults } else { check_chunk(client, now).await };
            let problem =
                |(server, problem)| Problem { path: path.clone(), index: chunk.index(), server, problem };
            report.problems.extend(faults.into_iter().map(problem));
        }
        Ok(())
    }
}

fn unless_removed<T>(listing: Result<Vec<T>, client::Error>) -> Result<Vec<T>, client::Error> {
    match listing {
        Err(client::Error::NotFound(_) | client::Error::Removed) => Ok(Vec::new()),
        listing => listing,
    }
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
