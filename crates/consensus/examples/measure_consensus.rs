//! Three members in one process, on real sockets and disks, with a state machine the size of a full chunk table.
//!
//! `cargo run --release --example measure_consensus -- DIR [STATE_MIB]` needs room for four copies of the state.

#![allow(clippy::disallowed_methods)]

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, select_all};
use imbl::OrdMap;
use protocol::{Addr, LogIndex};
use rpc::{Identity, Router};
use runtime::Task;
use serde::{Deserialize, Serialize};
use tallyfs_consensus::{BadPart, Config, Consensus, Leadership, PartId, StartOptions, StateMachine};

const PAGE_BYTES: usize = 16 << 10;
const RUN: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
struct Pages(OrdMap<u64, Arc<[u8]>>);

/// Rewrites some pages. The padding only makes the log longer.
#[derive(Default, Serialize, Deserialize)]
struct Fill {
    pages: std::ops::Range<u64>,
    padding: bytes::Bytes,
}

impl StateMachine for Pages {
    type Command = Fill;
    type Outcome = ();

    fn apply(&mut self, index: LogIndex, fill: Fill) {
        self.0.extend(fill.pages.map(|page| (page, Arc::<[u8]>::from(vec![index.0 as u8; PAGE_BYTES]))));
    }

    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        let is_same = move |id, page| {
            earlier.and_then(|earlier| earlier.0.get(id)).is_some_and(|old| Arc::ptr_eq(old, page))
        };
        self.0
            .iter()
            .filter(move |(id, page)| !is_same(*id, *page))
            .map(|(id, page)| (PartId(0, *id, 0), Some(page.to_vec())))
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        self.0.insert(id.1, bytes.into());
        Ok(())
    }

    fn restored(&mut self) {}
}

struct Member {
    addr: Addr,
    dir: PathBuf,
    consensus: Consensus<Pages>,
    _serving: Task,
}

async fn start(addr: &str, dir: PathBuf) -> Member {
    let listener = runtime::net::listen(addr).await.unwrap();
    let (addr, identity, mut router) = (Addr::from(listener.addr()), Identity::default(), Router::default());
    let config = Config::default();
    let options = StartOptions {
        addr: addr.clone(),
        dir: dir.clone(),
        peers: Vec::new(),
        identity: identity.clone(),
        config,
    };
    let consensus = Consensus::start(options, &mut router).await.unwrap();
    Member { addr, dir, consensus, _serving: Task::spawn(rpc::serve(listener, identity, router)) }
}

/// Calls back to back from each of `callers` tasks until `done`, and prints the rate and the latencies.
async fn measure<F: Future<Output = ()> + Send>(
    what: &str,
    callers: usize,
    call: impl Fn() -> F + Clone + Send + 'static,
    done: impl Future<Output = ()>,
) {
    let (stop, stopped) = tokio::sync::watch::channel(false);
    let caller = |_| {
        let (call, stopped) = (call.clone(), stopped.clone());
        Task::spawn(async move {
            let mut times = Vec::new();
            while !*stopped.borrow() {
                let began = Instant::now();
                call().await;
                times.push(began.elapsed());
            }
            times
        })
    };
    let (began, callers): (_, Vec<_>) = (Instant::now(), (0..callers).map(caller).collect());
    done.await;
    stop.send_replace(true);
    let mut times = join_all(callers).await.concat();
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let (time, rate) = (began.elapsed(), times.len() as f64 / began.elapsed().as_secs_f64());
    println!("{what:32} {time:6.1?} {rate:9.0}/s  p50 {p50:.1?}  p99 {p99:.1?}  max {max:.1?}  {}", memory());
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
    format!("peak memory {} MiB", peak_kib.unwrap() >> 10)
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        runtime::sleep(Duration::from_millis(5)).await;
    }
}

/// An election would lose the leadership, and so end the run.
async fn fill(leadership: Leadership<Pages>, pages: std::ops::Range<u64>, ballast_bytes: usize) {
    leadership
        .propose(Fill { pages, padding: vec![0; ballast_bytes].into() })
        .await
        .expect("there is no election");
}

async fn leader(members: &[Member]) -> (Leadership<Pages>, usize) {
    let (leadership, index, _) =
        select_all(members.iter().map(|member| Box::pin(member.consensus.lead()))).await;
    (leadership, index)
}

async fn run(dir: &Path, pages: u64) {
    let mut members = join_all(["a", "b", "c"].map(|name| start("127.0.0.1:0", dir.join(name)))).await;
    let addrs: Vec<_> = members.iter().map(|member| member.addr.clone()).collect();
    tallyfs_consensus::init::<Pages>(&addrs, Fill::default(), None).await.unwrap();
    let (leadership, leading) = leader(&members).await;
    let (for_proposals, for_confirms) = (leadership.clone(), leadership.clone());
    let propose = move || fill(for_proposals.clone(), 0..0, 100);
    let confirm = move || {
        let leadership = for_confirms.clone();
        async move { leadership.confirm().await.unwrap() }
    };
    measure("propose, 1 caller", 1, propose.clone(), runtime::sleep(RUN)).await;
    measure("confirm, 1 caller", 1, confirm.clone(), runtime::sleep(RUN)).await;
    measure("confirm, 100 callers", 100, confirm, runtime::sleep(RUN)).await;

    for first in (0..pages).step_by(64) {
        fill(leadership.clone(), first..first + 64, 0).await;
    }
    println!("filled three machines of {} MiB; {}", (pages * PAGE_BYTES as u64) >> 20, memory());
    let lengthen_log =
        async || drop(join_all((0..17).map(|_| fill(leadership.clone(), 0..1, 1 << 20))).await);
    lengthen_log().await;
    let saved = until(|| members.iter().all(|member| member.dir.join("snapshot").exists()));
    measure("propose, during full snapshots", 1, propose.clone(), saved).await;
    lengthen_log().await;
    measure("propose, 100 callers", 100, propose.clone(), runtime::sleep(RUN)).await;

    let Member { addr, dir, .. } = { members.remove((leading + 1) % 3) };
    runtime::sleep(RUN).await;
    std::fs::remove_dir_all(&dir).unwrap();
    members.push(start(&addr, dir).await);
    let rebuilt = until(|| members[2].consensus.read(|machine| machine.0.len() as u64 == pages));
    measure("propose, rebuilding a wiped one", 1, propose, rebuilt).await;
    runtime::sleep(RUN).await;

    let places: Vec<_> = members.drain(..).map(|member| (member.addr, member.dir)).collect();
    runtime::sleep(RUN).await;
    let began = Instant::now();
    members = join_all(places.iter().map(|(addr, dir)| start(addr, dir.clone()))).await;
    let loaded = began.elapsed();
    fill(leader(&members).await.0, 0..0, 0).await;
    println!("all restarted: loaded in {loaded:.1?}, committing in {:.1?}", began.elapsed());
}

#[tokio::main]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let dir = tempfile::tempdir_in(arguments.next().expect("usage: DIR [STATE_MIB]")).unwrap();
    let state_mib: u64 = arguments.next().map_or(2048, |size| size.parse().unwrap());
    run(dir.path(), (state_mib << 20) / PAGE_BYTES as u64).await;
}
