//! Running the binary, and clusters of it.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::{Deref, DerefMut};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use client::{Client, Config};
use local::process::{self, Signal};
use local::{LocalCluster, Plan, Shape};
use rustix::pty::{self, OpenptFlags};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tallyfs");
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The binary, with arguments that are split at spaces.
pub fn tallyfs(arguments: &str) -> Invocation {
    program(BINARY, arguments)
}

/// Like [`tallyfs`], for any other program.
pub fn program(path: impl AsRef<Path>, arguments: &str) -> Invocation {
    let mut command = Command::new(path.as_ref());
    command.args(arguments.split_whitespace()).env_remove("TALLYFS_CLUSTER");
    // Tests fill chunks with repeated text, which has to take its full size. Their records are still packed.
    command.env("TALLYFS_COMPRESSION", "none");
    command.env_remove("TALLYFS_TOKEN").env_remove("TALLYFS_TOKEN_FILE").env_remove("TALLYFS_CREDENTIALS");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    Invocation(command)
}

pub struct Invocation(Command);

impl Invocation {
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.0.env(name, value);
        self
    }

    pub fn read_from(mut self, input: impl Into<OwnedFd>) -> Self {
        self.0.stdin(input.into());
        self
    }

    pub fn write_to(mut self, output: impl Into<OwnedFd>) -> Self {
        self.0.stdout(output.into());
        self
    }

    /// Sends both its stdout and its stderr there.
    pub fn write_all_to(mut self, output: impl Into<OwnedFd>) -> Self {
        let output = output.into();
        self.0.stderr(output.try_clone().unwrap()).stdout(output);
        self
    }

    pub fn run(self) -> Ended {
        self.feed([])
    }

    pub fn feed(self, input: impl Into<Vec<u8>>) -> Ended {
        let mut child = process::launch(self.0).unwrap();
        let (mut stdin, input) = (child.stdin.take().unwrap(), input.into());
        std::thread::spawn(move || stdin.write_all(&input));
        Ended::collect(child)
    }

    /// Runs it at a terminal, does something else while its question is waiting, and then answers yes.
    pub fn agree_after(mut self, meanwhile: impl FnOnce()) -> Ended {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = pty::openpt(flags).unwrap();
        pty::unlockpt(&keyboard).unwrap();
        self.0.stdin(pty::ioctl_tiocgptpeer(&keyboard, flags).unwrap());
        let mut child = process::launch(self.0).unwrap();
        let mut said = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(said.any(|line| line.unwrap().contains("Go ahead?")), "it didn't ask");
        meanwhile();
        rustix::io::write(&keyboard, b"y\n").unwrap();
        Ended::collect(child)
    }

    pub fn start(self) -> Running {
        let mut child = process::launch(self.0).unwrap();
        Running { stdout: child.stdout.take().map(BufReader::new), child: Some(child) }
    }
}

pub struct Ended {
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Ended {
    /// A command that hangs is killed, which fails its test.
    fn collect(child: Child) -> Self {
        let (pid, (ended, has_ended)) = (child.id(), mpsc::channel::<()>());
        std::thread::spawn(move || {
            if has_ended.recv_timeout(TIMEOUT) == Err(RecvTimeoutError::Timeout) {
                _ = process::signal(pid, Signal::KILL);
            }
        });
        let output = child.wait_with_output().unwrap();
        drop(ended);
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        Self { code: output.status.code(), stdout: output.stdout, stderr }
    }

    /// Its stdout, given that it succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        let stdout = String::from_utf8_lossy(&self.stdout).into_owned();
        assert_eq!(self.code, Some(0), "{stdout}{}", self.stderr);
        stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    #[track_caller]
    pub fn json_lines(self) -> Vec<Value> {
        self.ok().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn fails(self, code: i32, saying: &str) -> Self {
        assert_eq!(self.code, Some(code), "{}", self.stderr);
        assert!(self.stderr.contains(saying), "expected {saying:?} in: {}", self.stderr);
        self
    }
}

/// A command that is still going. Dropping it kills it.
pub struct Running {
    child: Option<Child>,
    stdout: Option<BufReader<ChildStdout>>,
}

impl Running {
    pub fn write(&mut self, text: &str) {
        self.child.as_mut().unwrap().stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
    }

    pub fn read_line(&mut self) -> String {
        let mut line = String::new();
        self.stdout.as_mut().unwrap().read_line(&mut line).unwrap();
        line.trim_end().to_owned()
    }

    /// Takes just this much out of the pipe.
    pub fn read_unbuffered(&mut self, bytes: usize) {
        self.stdout.as_mut().unwrap().get_mut().read_exact(&mut vec![0; bytes]).unwrap();
    }

    /// Waits until it says something on stderr.
    #[track_caller]
    pub fn await_stderr(&mut self, words: &str) {
        let stderr = BufReader::new(self.child.as_mut().unwrap().stderr.take().unwrap());
        let (said, lines) = mpsc::channel();
        std::thread::spawn(move || stderr.lines().map_while(Result::ok).try_for_each(|line| said.send(line)));
        while !lines.recv_timeout(TIMEOUT).expect("it never said so").contains(words) {}
    }

    pub fn close_stdout(&mut self) {
        self.stdout = None;
    }

    pub fn id(&self) -> u32 {
        self.child.as_ref().unwrap().id()
    }

    pub fn is_alive(&self) -> bool {
        process::is_alive(self.child.as_ref().unwrap().id())
    }

    pub fn send(&self, signal: Signal) {
        process::signal(self.child.as_ref().unwrap().id(), signal).unwrap();
    }

    pub fn signal(self, signal: Signal) -> Ended {
        self.send(signal);
        self.finish()
    }

    /// Closes its stdin, and waits for it to end.
    pub fn finish(mut self) -> Ended {
        let mut child = self.child.take().unwrap();
        child.stdout = self.stdout.take().map(BufReader::into_inner);
        Ended::collect(child)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

/// A cluster in a temporary directory. A test that fails shows the ends of its logs.
pub struct Cluster {
    running: Option<LocalCluster>,
    pub dir: TempDir,
}

impl Cluster {
    /// The least that takes appends, with chunks that soon fill.
    pub fn small() -> Self {
        Self::new(Shape { servers: 3, coordinators: 1, chunk_bytes: 1 << 20, ..Shape::default() })
    }

    pub fn new(shape: Shape) -> Self {
        let mut cluster = Self::unstarted();
        cluster.start(shape);
        cluster
    }

    pub fn unstarted() -> Self {
        Self { running: None, dir: TempDir::with_prefix("tallyfs-test-").unwrap() }
    }

    pub fn start(&mut self, shape: Shape) {
        self.start_binary(Path::new(BINARY), shape);
    }

    pub fn start_binary(&mut self, binary: &Path, shape: Shape) {
        let plan = Plan::new(binary, self.dir.path(), shape).unwrap();
        self.running = Some(LocalCluster::start(plan).unwrap());
    }

    pub fn stop(&mut self) {
        self.running.take().unwrap().stop();
    }

    pub fn tallyfs(&self, arguments: &str) -> Invocation {
        let mut invocation = tallyfs(arguments);
        invocation.0.env("TALLYFS_CLUSTER", self.addrs());
        invocation
    }

    pub fn client(&self) -> Client {
        Client::new(self.addrs().split(',').map(Into::into), Config { timeout: TIMEOUT, ..Config::default() })
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        self.running.as_ref().unwrap()
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        self.running.as_mut().unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let logs = std::fs::read_dir(self.dir.path().join("logs")).into_iter().flatten().flatten();
        for log in logs.filter(|_| std::thread::panicking()) {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            eprintln!(
                "--- {}\n{}",
                log.file_name().display(),
                lines[lines.len().saturating_sub(25)..].join("\n")
            );
        }
    }
}

pub fn get(addr: &str, path: &str) -> io::Result<String> {
    let mut socket = TcpStream::connect(addr)?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    io::read_to_string(socket)
}

pub fn is_healthy(addr: &str) -> bool {
    get(addr, "/health").is_ok_and(|answer| answer.ends_with("\r\n\r\nok\n"))
}

/// For a test that fills chunks with repeated bytes, which have to take their full size.
pub fn uncompressed() -> client::AppendOptions {
    client::AppendOptions { compression: client::Compression::None, ..Default::default() }
}

/// `cargo xtask test` builds it.
pub fn released_binary(version: &str) -> Option<std::path::PathBuf> {
    let directory = std::env::var_os("TALLYFS_RELEASES");
    if directory.is_none() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "TALLYFS_RELEASES isn't set");
        eprintln!("SKIPPED: this needs TALLYFS_RELEASES, which `cargo xtask test e2e` sets");
    }
    directory.map(|directory| Path::new(&directory).join(format!("tallyfs-{version}")))
}
