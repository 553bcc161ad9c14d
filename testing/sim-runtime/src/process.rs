//! A simulated process: the [`Host`] that its tasks see, from its start until it crashes.

use std::cell::{Cell, RefCell};
use std::io;
use std::path::Path;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use runtime::disk::{Disk, Entry, File, Io, Mode, Mount, Space};
use runtime::net::{Listener, Net, Stream};
use runtime::{Clock, Host, Instant};
use tokio::sync::oneshot;

use crate::disk::DiskAccess;
use crate::machine::Hardware;
use crate::network::MachineId;
use crate::world::World;

/// What a step counts as in a process's CPU time, so that a quota of 200 steps in 100 ms is a tenth of a core.
const CPU_MICROS_PER_STEP: u64 = 50;

pub(crate) struct Process {
    this: Weak<Self>,
    world: World,
    pub hardware: Rc<Hardware>,
    pub liveness: LivenessFlag,
    /// While it is paused, the tasks that would have run.
    pub paused: RefCell<Option<Vec<Waker>>>,
    steps: Cell<u64>,
    /// Under a CPU quota: the true time at which the period ends, and the steps that are left in it.
    period_ends_at: Cell<Duration>,
    steps_left: Cell<u64>,
    alarms: RefCell<Vec<(u64, oneshot::Sender<()>)>>,
}

/// Whether a process still lives. What it has opened holds one of these, and is of no use afterwards.
#[derive(Clone, Default)]
pub(crate) struct LivenessFlag {
    over: Arc<AtomicBool>,
}

impl LivenessFlag {
    pub fn end(&self) {
        self.over.store(true, Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.over.load(Relaxed)
    }
}

impl Process {
    pub fn new(world: World, hardware: Rc<Hardware>) -> Rc<Self> {
        Rc::new_cyclic(|this| Self {
            this: this.clone(),
            world,
            hardware,
            liveness: LivenessFlag::default(),
            paused: RefCell::default(),
            steps: Cell::new(0),
            period_ends_at: Cell::default(),
            steps_left: Cell::default(),
            alarms: RefCell::default(),
        })
    }

    pub fn is_alive(&self) -> bool {
        !self.liveness.is_over()
    }

    pub fn is_driver(&self) -> bool {
        self.hardware.id == MachineId::DRIVER
    }

    pub fn alarm_after(&self, steps: u64) -> oneshot::Receiver<()> {
        let (alarm, fired) = oneshot::channel();
        self.alarms.borrow_mut().push((self.steps.get() + steps, alarm));
        fired
    }

    /// Takes a step out of the machine's CPU quota. If none is left, the error is the true time of the next period.
    pub fn charge_step(&self) -> Result<(), Duration> {
        let Some(quota) = self.hardware.cpu_quota.get() else { return Ok(()) };
        if self.world.now() >= self.period_ends_at.get() {
            self.period_ends_at.set(self.world.now() + quota.period);
            self.steps_left.set(quota.steps);
        }
        self.steps_left.set(self.steps_left.get().checked_sub(1).ok_or(self.period_ends_at.get())?);
        Ok(())
    }

    pub fn count_step(&self) {
        self.steps.set(self.steps.get() + 1);
        self.alarms.borrow_mut().retain(|(step, _)| *step > self.steps.get());
    }

    fn access(&self, path: &Path) -> DiskAccess {
        DiskAccess::new(self.hardware.volume_of(path), self.liveness.clone())
    }
}

impl Host for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.scheduler().spawn(self.this.upgrade().expect("it is being called"), task);
    }

    fn spawn_on_disk_thread(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    fn random(&self) -> u64 {
        self.world.random().number()
    }

    fn cover(&self, name: &'static str) {
        if self.is_alive() {
            self.world.count_coverage_mark(name, self.hardware.id);
        }
    }
}

impl Clock for Process {
    fn now(&self) -> Instant {
        self.hardware.clock.now()
    }

    fn wall_time(&self) -> SystemTime {
        self.hardware.clock.wall_time()
    }

    fn cpu_time(&self) -> Duration {
        Duration::from_micros(self.steps.get() * CPU_MICROS_PER_STEP)
    }

    /// Steps take no time, so only a quota gives a process fewer cores than it asks for.
    fn burn_cpu(&self, threads: usize, time: Duration) -> BoxFuture<'static, Option<f64>> {
        let has_quota = self.hardware.cpu_quota.get().is_some();
        Box::pin(async move {
            if !has_quota {
                runtime::sleep(time).await;
                return Some(threads as f64);
            }
            let (began, used_before) = (runtime::now(), runtime::cpu_time());
            let used = || runtime::cpu_time() - used_before;
            while began.elapsed() < time && used() < time * threads as u32 {
                runtime::yield_now().await;
            }
            Some(used().div_duration_f64(began.elapsed().max(time)))
        })
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(self.hardware.clock.sleep_until(deadline))
    }
}

impl Process {
    fn open_connection(
        &self,
        addr: &str,
        first: Vec<u8>,
        resets: bool,
    ) -> BoxFuture<'static, io::Result<Stream>> {
        if self.hardware.is_out_of_sockets.get() {
            return Box::pin(std::future::ready(Err(io::Error::from_raw_os_error(
                crate::disk::calls::EMFILE,
            ))));
        }
        let network = self.world.network().clone();
        Box::pin(network.connect(
            self.hardware.id,
            self.hardware.clock.clone(),
            addr.to_owned(),
            first,
            resets,
        ))
    }
}

impl Net for Process {
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
        self.open_connection(addr, Vec::new(), false)
    }

    fn connect_resetting(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
        self.open_connection(addr, Vec::new(), true)
    }

    fn connect_sending(&self, addr: &str, first: Vec<u8>) -> BoxFuture<'static, io::Result<Stream>> {
        self.open_connection(addr, first, false)
    }

    fn probe(&self, addr: &str) -> BoxFuture<'static, io::Result<()>> {
        let network = self.world.network().clone();
        Box::pin(network.probe(self.hardware.id, self.hardware.clock.clone(), addr.to_owned()))
    }

    fn listen(&self, addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let (network, machine, addr) = (self.world.network().clone(), self.hardware.id, addr.to_owned());
        Box::pin(async move { network.listen(machine, &addr) })
    }
}

impl Disk for Process {
    fn open(&self, path: &Path, mode: Mode) -> Io<Arc<dyn File>> {
        self.access(path).open(path, mode)
    }

    fn create_dir_all(&self, path: &Path) -> Io<()> {
        self.access(path).create_dir_all(path)
    }

    fn sync_dir(&self, path: &Path) -> Io<()> {
        self.access(path).sync_dir(path)
    }

    fn list(&self, dir: &Path) -> Io<Vec<Entry>> {
        self.access(dir).list(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> Io<()> {
        self.access(from).rename(from, to)
    }

    fn hard_link(&self, file: &Path, link: &Path) -> Io<()> {
        self.access(file).hard_link(file, link)
    }

    fn remove(&self, file: &Path) -> Io<()> {
        self.access(file).remove(file)
    }

    fn space(&self, path: &Path) -> Io<Space> {
        self.access(path).space()
    }

    fn mount_of(&self, path: &Path) -> Io<Option<Mount>> {
        let (point, _) = self.hardware.mounted_above(path);
        Box::pin(std::future::ready(Ok(Some(Mount {
            path: path.to_owned(),
            point,
            root: "/".into(),
            file_system: 0,
        }))))
    }
}
