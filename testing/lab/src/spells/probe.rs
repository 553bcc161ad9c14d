//! Times what an append needs of one machine: its disk, its processors and its network.

use std::fs::File;
use std::io::{BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use rand::Rng;

/// The load overwrites a file of this size, round and round.
const RING_BYTES: usize = 256 << 20;
const LOAD_INTERVAL: Duration = Duration::from_millis(10);
/// The load rests for the first `REST_MS` of every `REST_INTERVAL_MS`, to show what a light probe sees of a disk that
/// has been relieved.
pub const REST_INTERVAL_MS: u64 = 10_000;
pub const REST_MS: u64 = 500;
const LIGHT_BYTES: usize = 4096;
const LIGHT_INTERVAL: Duration = Duration::from_millis(100);
/// The mean record of a load that is log-uniform from 1 to 256 KiB.
const EXCHANGE_BYTES: usize = 46 << 10;
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);
const WAKE_INTERVAL: Duration = Duration::from_millis(10);
const STEAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Probe {
    /// A directory on the disk to measure. It takes 256 MiB
    #[arg(long)]
    dir: PathBuf,
    /// This machine's address, as its peers give it
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// A few of the other machines. Each machine should be the peer of three
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    peers: Vec<String>,
    /// Where to write the record, a line for each sample: what, of which machine, when in ms, and how long in µs
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// When to start, in seconds since 1970. Give every machine the same
    #[arg(long)]
    start_at: u64,
    #[arg(long, default_value_t = 1500)]
    seconds: u64,
    /// What the load writes and syncs every 10 ms
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    load_kib: u16,
}

impl Probe {
    pub fn run(&self) -> Result<()> {
        let listener =
            TcpListener::bind(&self.listen).with_context(|| format!("can't listen on {}", self.listen))?;
        spawn(move || listener.incoming().flatten().for_each(|peer| drop(spawn(move || answer(peer)))));
        let mut load =
            Ring::create(&self.dir.join("probe-load"), usize::from(self.load_kib) << 10, RING_BYTES)?;
        let mut light = Ring::create(&self.dir.join("probe-light"), LIGHT_BYTES, 1 << 20)?;
        let mut out = BufWriter::new(File::create(&self.out)?);
        let start_at = SystemTime::UNIX_EPOCH + Duration::from_secs(self.start_at);
        sleep(
            start_at
                .duration_since(SystemTime::now())
                .context("--start-at had passed before the probe was ready")?,
        );

        let (lines, received) = channel();
        let sampler = Sampler { origin: Instant::now(), duration: Duration::from_secs(self.seconds), lines };
        let origin = sampler.origin;
        sampler.spawn("sync", &self.listen, LOAD_INTERVAL, move |_| {
            let is_resting = origin.elapsed().as_millis() as u64 % REST_INTERVAL_MS < REST_MS;
            (!is_resting).then(|| load.write_and_sync()).transpose()
        });
        sampler.spawn("light", &self.listen, LIGHT_INTERVAL, move |_| light.write_and_sync().map(Some));
        sampler.spawn("wake", &self.listen, WAKE_INTERVAL, |lateness| Ok(Some(lateness)));
        let mut stolen = stolen_time()?;
        sampler.spawn("steal", &self.listen, STEAL_INTERVAL, move |_| {
            let before = std::mem::replace(&mut stolen, stolen_time()?);
            Ok(Some(stolen.saturating_sub(before)))
        });
        for peer in &self.peers {
            let mut stream = TcpStream::connect(peer).with_context(|| format!("can't reach {peer}"))?;
            stream.set_nodelay(true)?;
            sampler.spawn("exchange", peer, EXCHANGE_INTERVAL, move |_| exchange(&mut stream).map(Some));
        }
        drop(sampler);
        for line in received {
            writeln!(out, "{}", line?)?;
        }
        out.flush()?;
        // The peers may be a moment behind, and still need answers.
        sleep(Duration::from_secs(2));
        Ok(())
    }
}

#[derive(Clone)]
struct Sampler {
    origin: Instant,
    duration: Duration,
    lines: Sender<Result<String>>,
}

impl Sampler {
    /// Calls `measure` every `interval` on a thread of its own, with how late the thread woke. Turns missed are skipped.
    fn spawn(
        &self,
        series: &str,
        machine: &str,
        interval: Duration,
        mut measure: impl FnMut(Duration) -> Result<Option<Duration>> + Send + 'static,
    ) {
        let Sampler { origin, duration, lines } = self.clone();
        let label = format!("{series},{machine}");
        spawn(move || {
            let mut due = Duration::ZERO;
            while due < duration {
                sleep(due.saturating_sub(origin.elapsed()));
                let began = origin.elapsed();
                if let Some(took) = measure(began - due).transpose() {
                    let line = took.map(|took| format!("{label},{},{}", began.as_millis(), took.as_micros()));
                    let _ = lines.send(line.with_context(|| format!("can't measure {label}")));
                }
                due = (due + interval).max(origin.elapsed());
            }
        });
    }
}

/// A file that was written whole beforehand, so that a sync has no metadata to save.
struct Ring {
    file: File,
    block: Vec<u8>,
    block_count: usize,
    written_count: usize,
}

impl Ring {
    fn create(path: &Path, block_bytes: usize, file_bytes: usize) -> Result<Self> {
        let mut file = File::create(path).with_context(|| format!("can't create {}", path.display()))?;
        std::fs::remove_file(path)?;
        let mut block = vec![0; block_bytes];
        rand::rng().fill_bytes(&mut block);
        let block_count = file_bytes / block_bytes;
        (0..block_count).try_for_each(|_| file.write_all(&block))?;
        file.sync_all()?;
        Ok(Ring { file, block, block_count, written_count: 0 })
    }

    fn write_and_sync(&mut self) -> Result<Duration> {
        let offset = self.written_count % self.block_count * self.block.len();
        self.written_count += 1;
        let began = Instant::now();
        self.file.write_all_at(&self.block, offset as u64)?;
        self.file.sync_data()?;
        Ok(began.elapsed())
    }
}

fn exchange(peer: &mut TcpStream) -> Result<Duration> {
    let began = Instant::now();
    peer.write_all(&[0; EXCHANGE_BYTES])?;
    peer.read_exact(&mut [0])?;
    Ok(began.elapsed())
}

fn answer(mut peer: TcpStream) -> Result<()> {
    peer.set_nodelay(true)?;
    loop {
        peer.read_exact(&mut [0; EXCHANGE_BYTES])?;
        peer.write_all(&[0])?;
    }
}

/// The time for which the host has kept this machine's processors from running, summed over them.
fn stolen_time() -> Result<Duration> {
    let stat = std::fs::read_to_string("/proc/stat")?;
    let hundredths: u64 = stat.split_whitespace().nth(8).context("/proc/stat has no steal time")?.parse()?;
    Ok(Duration::from_millis(hundredths * 10))
}
