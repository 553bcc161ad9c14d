//! Processes on this machine: signalling them, measuring them, and tying their lives together.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{fs, io};

pub use rustix::process::Signal;
use rustix::process::{Pid, Resource, Rlimit};

/// Set for a node that must not outlive the process with this id.
const LAUNCHER: &str = "TALLYFS_LAUNCHER";
const FILES_EXPECTED: u64 = 16_384;

/// Starts a process that dies with this one, provided that it calls [`die_with_launcher`].
///
/// The kernel ties a child to the thread that started it, so one thread that never ends starts them all.
pub fn launch(mut command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static ORDERS: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (orders, incoming) = mpsc::channel::<Order>();
        std::thread::spawn(|| {
            incoming.into_iter().for_each(|(mut command, reply)| _ = reply.send(command.spawn()))
        });
        orders
    });
    command.env(LAUNCHER, std::process::id().to_string());
    let (reply, child) = mpsc::channel();
    _ = ORDERS.send((command, reply));
    child.recv().expect("the launching thread never ends")
}

/// If [`launch`] started this process, has the kernel kill it when its launcher ends, however that happens.
pub fn die_with_launcher() {
    if let Some(launcher) = std::env::var(LAUNCHER).ok().and_then(|pid| pid.parse().ok()) {
        _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        if !is_alive(launcher) {
            std::process::exit(1);
        }
    }
}

/// The usual soft limit of 1,024 open files is far too few for a server, or for a crowd of clients.
pub fn raise_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // The kernel doubles a process's table of files as it fills, and once there are threads each doubling stalls
    // every `accept` and `open` for tens of milliseconds. A failover's rush of connections would meet several.
    let highest = maximum.map_or(FILES_EXPECTED, |maximum| maximum.min(FILES_EXPECTED)).saturating_sub(1);
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32);
}

/// How many files this process may have open, if there is a limit.
pub fn file_limit() -> Option<u64> {
    rustix::process::getrlimit(Resource::Nofile).current
}

pub fn signal(pid: u32, signal: Signal) -> io::Result<()> {
    let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(rustix::process::kill_process(pid, signal)?)
}

/// A process that has ended counts as dead even before its parent has collected it.
pub fn is_alive(pid: u32) -> bool {
    // The first thread shows as a zombie while the others are still letting go of files and ports.
    Stat::of(pid).is_some_and(|stat| stat.field(3) != Some("Z") || stat.number(20) > 1)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    pub resident_bytes: u64,
    /// The most that has ever been resident.
    pub peak_resident_bytes: u64,
    /// What it has had storage devices write and read.
    pub written_bytes: u64,
    pub read_bytes: u64,
}

pub fn usage(pid: u32) -> Option<Usage> {
    let stat = Stat::of(pid)?;
    let ticks = stat.number(14) + stat.number(15);
    Some(Usage {
        cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
        resident_bytes: stat.number(24) * rustix::param::page_size() as u64,
        peak_resident_bytes: counter(pid, "status", "VmHWM:") << 10,
        written_bytes: counter(pid, "io", "write_bytes:"),
        read_bytes: counter(pid, "io", "read_bytes:"),
    })
}

/// The number that follows `name` in a file under `/proc/PID`, or zero.
fn counter(pid: u32, file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let number = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    number.and_then(|text| text.parse().ok()).unwrap_or(0)
}

pub(crate) fn by_command_line() -> BTreeMap<Vec<String>, u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|entry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        Some((line.split_terminator('\0').map(str::to_owned).collect(), pid))
    });
    processes.collect()
}

/// This user's processes that were run as `program subcommand`, from whichever directory.
pub(crate) fn named(program: &str, subcommand: &str) -> Vec<u32> {
    let user = rustix::process::getuid().as_raw();
    let is_ours = |pid| fs::metadata(format!("/proc/{pid}")).is_ok_and(|info| info.uid() == user);
    let is_named = |argv: &[String]| matches!(argv, [path, first, ..] if Path::new(path).ends_with(program) && first == subcommand);
    by_command_line()
        .into_iter()
        .filter(|(argv, pid)| is_named(argv) && is_ours(*pid))
        .map(|(_, pid)| pid)
        .collect()
}

/// The line in `/proc/PID/stat`, from its third field on.
struct Stat(String);

impl Stat {
    fn of(pid: u32) -> Option<Self> {
        Some(Self(fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.to_owned()))
    }

    /// Numbered as in proc(5).
    fn field(&self, number: usize) -> Option<&str> {
        self.0.split(' ').nth(number - 3)
    }

    fn number(&self, field: usize) -> u64 {
        self.field(field).and_then(|text| text.parse().ok()).unwrap_or(0)
    }
}
