//! A machine, and what can be done to it.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::clock::Clock;
use crate::disk::Volume;
use crate::network::MachineId;
use crate::process::Process;
use crate::world::World;

/// A computer that runs one process at a time. Others reach it at `name:port`.
#[derive(Clone)]
pub struct Machine {
    pub(crate) world: World,
    pub(crate) hardware: Rc<Hardware>,
}

/// How much a starved process may run, as under a cgroup's limit.
#[derive(Clone, Copy, Debug)]
pub struct CpuQuota {
    /// How many times its tasks may run in each period, each to an await.
    pub steps: u64,
    pub period: Duration,
}

/// The parts of a machine that outlast its processes.
pub(crate) struct Hardware {
    pub id: MachineId,
    pub name: Arc<str>,
    pub clock: Arc<Clock>,
    /// The disks, by mount point, the root first.
    volumes: RefCell<Vec<(PathBuf, Volume)>>,
    powered: Cell<bool>,
    pub cpu_quota: Cell<Option<CpuQuota>>,
    pub is_out_of_sockets: Cell<bool>,
    process: RefCell<Option<Rc<Process>>>,
}

impl Hardware {
    pub fn new(world: &World, name: &str) -> Self {
        let root = Volume::new(world.timeline().clone(), Path::new("/"));
        Self {
            id: world.network().attach(name),
            name: name.into(),
            clock: Arc::new(Clock::new(world.timeline().clone())),
            volumes: RefCell::new(vec![("/".into(), root)]),
            powered: Cell::new(true),
            cpu_quota: Cell::default(),
            is_out_of_sockets: Cell::default(),
            process: RefCell::default(),
        }
    }

    pub fn volume_of(&self, path: &Path) -> Volume {
        self.mounted_above(path).1
    }

    /// The disk that holds `path`, and its mount point.
    pub fn mounted_above(&self, path: &Path) -> (PathBuf, Volume) {
        let volumes = self.volumes.borrow();
        let mounted = volumes[1..].iter().rfind(|(mount_point, _)| path.starts_with(mount_point));
        mounted.unwrap_or(&volumes[0]).clone()
    }
}

impl Machine {
    pub fn name(&self) -> &str {
        &self.hardware.name
    }

    /// The disk that holds every path outside the [mounts](Self::mount).
    pub fn disk(&self) -> Volume {
        self.hardware.volumes.borrow()[0].1.clone()
    }

    /// Adds an empty disk, at an absolute path just below the root.
    pub fn mount(&self, path: impl AsRef<Path>) -> Volume {
        let volume = Volume::new(self.world.timeline().clone(), path.as_ref());
        self.hardware.volumes.borrow_mut().push((path.as_ref().to_owned(), volume.clone()));
        volume
    }

    /// Takes away the disk at `path`, so that the path leads to the root disk until it is [mounted again](Self::remount).
    pub fn unmount(&self, path: &Path) {
        self.hardware.volumes.borrow_mut().retain(|(mount_point, _)| mount_point != path);
    }

    pub fn remount(&self, path: &Path, volume: &Volume) {
        self.hardware.volumes.borrow_mut().push((path.to_owned(), volume.clone()));
    }

    /// Starts a task in the machine's process. If there is none, one is started, and the machine booted if need be.
    pub fn spawn<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> Job<T> {
        let (done, result) = oneshot::channel();
        self.world.scheduler().spawn(self.process(), Box::pin(async { drop(done.send(work.await)) }));
        Job { result }
    }

    /// Runs `work` in the machine's process, which must outlive it.
    pub async fn run<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> T {
        self.spawn(work).await.unwrap_or_else(|| panic!("{} went down under a task", self.name()))
    }

    /// Waits until the process's tasks have run this many more times, each to an await.
    ///
    /// The driver goes on before the next one, so it can crash the process at any await.
    pub async fn steps(&self, steps: u64) {
        let alarm = self.process().alarm_after(steps);
        let _ = alarm.await;
    }

    pub fn is_running(&self) -> bool {
        self.hardware.process.borrow().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.hardware.process.borrow().as_ref().is_some_and(|process| process.paused.borrow().is_some())
    }

    /// `kill -9`. The kernel closes its connections, and keeps what it wrote in the page cache.
    pub fn crash(&self) {
        self.world.network().close_all(self.hardware.id);
        self.kill();
    }

    /// Connections fall silent, and the disks lose or tear what wasn't synced.
    pub fn cut_power(&self) {
        self.hardware.powered.set(false);
        self.world.network().cut_power(self.hardware.id);
        self.kill();
        for (_, volume) in &*self.hardware.volumes.borrow() {
            volume.cut_power();
        }
    }

    /// Brings the kernel back, which then refuses connections, and resets old ones that are still used.
    pub fn boot(&self) {
        if !self.hardware.powered.replace(true) {
            self.hardware.clock.reboot();
            self.world.network().boot(self.hardware.id);
        }
    }

    /// `SIGSTOP`. The clock goes on, and the kernel still accepts connections and fills their buffers.
    pub fn pause(&self) {
        if let Some(process) = &*self.hardware.process.borrow() {
            process.paused.borrow_mut().get_or_insert_default();
        }
    }

    pub fn resume(&self) {
        if let Some(process) = &*self.hardware.process.borrow() {
            process.paused.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    /// Starves this process and later ones, or with `None` lets them run freely from the end of the period.
    pub fn set_cpu_quota(&self, quota: Option<CpuQuota>) {
        self.hardware.cpu_quota.set(quota);
    }

    /// While this is set, its processes have no descriptor with which to connect.
    pub fn set_out_of_sockets(&self, is_out: bool) {
        self.hardware.is_out_of_sockets.set(is_out);
    }

    /// Makes the monotonic clock run fast, or slow if negative.
    pub fn set_clock_drift(&self, parts_per_million: i64) {
        self.hardware.clock.set_drift(parts_per_million);
    }

    pub fn wall_time(&self) -> std::time::SystemTime {
        self.hardware.clock.wall_time()
    }

    pub fn step_wall_time(&self, seconds: i64) {
        self.hardware.clock.step_wall_time(seconds);
    }

    pub(crate) fn kill(&self) {
        if let Some(process) = self.hardware.process.take() {
            process.liveness.end();
            self.world.scheduler().reap(&process);
            self.hardware.volumes.borrow().iter().for_each(|(_, volume)| volume.abandon_hung_calls());
        }
    }

    fn process(&self) -> Rc<Process> {
        self.boot();
        let start = || Process::new(self.world.clone(), self.hardware.clone());
        self.hardware.process.borrow_mut().get_or_insert_with(start).clone()
    }
}

/// A task's result, or `None` if its process died first. Dropping this leaves the task running.
pub struct Job<T> {
    result: oneshot::Receiver<T>,
}

impl<T> Future for Job<T> {
    type Output = Option<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        Pin::new(&mut self.result).poll(context).map(Result::ok)
    }
}
