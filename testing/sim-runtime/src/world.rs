//! The [`World`] of one run: its machines, network, random numbers and coverage marks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::oneshot;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::machine::{Hardware, Job, Machine};
use crate::network::{MachineId, Network};
use crate::random::Random;
use crate::scheduler::Scheduler;
use crate::timeline::Timeline;

/// A run that gets this far is stuck, with only its timers still going.
const RUN_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
const STEPS_MAX: u64 = 200_000_000;

/// Runs `driver` to its end in a new world, on a machine of its own whose clock is true.
///
/// A panic in any task ends the run, and comes out of this call. `SIM_LOG=debug` shows the logs, and
/// `SIM_MARKS=FILE` appends the coverage marks that the run reached to that file.
pub fn run<T: 'static, F: Future<Output = T> + 'static>(
    seed: u64,
    driver: impl FnOnce(World) -> F + 'static,
) -> T {
    // Tokio runs nothing here. It is entered only to seed the choices that `select!` and `watch` make.
    let tokio = Builder::new_current_thread().rng_seed(RngSeed::from_bytes(&seed.to_le_bytes())).build();
    let outcome = tokio.expect("it needs nothing from the system").handle().block_on(
        tokio::task::unconstrained(async {
            let world = World::new(seed);
            if let Ok(filter) = std::env::var("SIM_LOG") {
                world.show_logs(&filter);
            }
            let outcome = panic::catch_unwind(AssertUnwindSafe(|| world.drive(driver)));
            world.end();
            if let Some(path) = std::env::var_os("SIM_MARKS") {
                world.append_marks_to(path.as_ref()).expect("the file of coverage marks can be written");
            }
            outcome
        }),
    );
    outcome.unwrap_or_else(|cause| {
        eprintln!("that was seed {seed}");
        panic::resume_unwind(cause)
    })
}

/// A handle to the whole simulation, which the driver uses to make machines and inject faults.
#[derive(Clone)]
pub struct World(Rc<WorldState>);

struct WorldState {
    timeline: Arc<Timeline>,
    scheduler: Scheduler,
    network: Network,
    machines: RefCell<Vec<Rc<Hardware>>>,
    coverage: RefCell<BTreeMap<&'static str, u64>>,
    coverage_watchers: RefCell<Vec<oneshot::Sender<(&'static str, MachineId)>>>,
    logs: Cell<Option<DefaultGuard>>,
}

impl World {
    fn new(seed: u64) -> Self {
        let timeline = Arc::new(Timeline::new(seed));
        Self(Rc::new(WorldState {
            scheduler: Scheduler::new(timeline.clone()),
            network: Network::new(timeline.clone()),
            timeline,
            machines: RefCell::default(),
            coverage: RefCell::default(),
            coverage_watchers: RefCell::default(),
            logs: Cell::default(),
        }))
    }

    fn drive<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        driver: impl FnOnce(World) -> F + 'static,
    ) -> T {
        let result = Rc::new(Cell::new(None));
        let (world, slot) = (self.clone(), result.clone());
        self.spawn(async move { slot.set(Some(driver(world).await)) });
        loop {
            assert!(self.scheduler().step(), "every task is waiting, and nothing will ever wake one");
            assert!(self.now() < RUN_TIMEOUT && self.steps() < STEPS_MAX, "the run doesn't end");
            if let Some(result) = result.take() {
                return result;
            }
        }
    }

    /// One write, so that the lines of runs which end together aren't mixed.
    fn append_marks_to(&self, path: &Path) -> io::Result<()> {
        let lines: String = self.coverage().into_keys().flat_map(|mark| [mark, "\n"]).collect();
        OpenOptions::new().create(true).append(true).open(path)?.write_all(lines.as_bytes())
    }

    fn end(&self) {
        for hardware in self.0.machines.take() {
            Machine { world: self.clone(), hardware }.kill();
        }
        self.0.timeline.clear();
        self.0.logs.take();
    }

    /// The machine of this name, which is made if there is none.
    pub fn machine(&self, name: &str) -> Machine {
        let known = self.0.machines.borrow().iter().find(|hardware| &*hardware.name == name).cloned();
        let hardware = known.unwrap_or_else(|| {
            let hardware = Rc::new(Hardware::new(self, name));
            self.0.machines.borrow_mut().push(hardware.clone());
            hardware
        });
        Machine { world: self.clone(), hardware }
    }

    /// Starts a task beside the driver.
    pub fn spawn<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> Job<T> {
        self.machine("driver").spawn(work)
    }

    pub fn network(&self) -> &Network {
        &self.0.network
    }

    pub fn random(&self) -> &Random {
        &self.0.timeline.random
    }

    /// True time since the run began.
    pub fn now(&self) -> Duration {
        self.0.timeline.now()
    }

    /// How many times a task has been run.
    pub fn steps(&self) -> u64 {
        self.scheduler().steps.get()
    }

    /// A hash of which task ran when, and of every byte sent or written.
    pub fn trace(&self) -> u64 {
        self.0.timeline.trace()
    }

    /// How often each `runtime::cover` has been reached.
    pub fn coverage(&self) -> BTreeMap<&'static str, u64> {
        self.0.coverage.borrow().clone()
    }

    /// Waits for a coverage mark to be reached. The driver goes on before that machine's next step.
    pub async fn next_coverage_mark(&self) -> (&'static str, Machine) {
        let (watcher, reached) = oneshot::channel();
        self.0.coverage_watchers.borrow_mut().push(watcher);
        let (name, id) = reached.await.expect("watchers are kept until they are told");
        let hardware = self.0.machines.borrow()[id.index()].clone();
        (name, Machine { world: self.clone(), hardware })
    }

    /// Prints the logs that pass `filter` to standard error, each with the true time and its machine.
    pub fn show_logs(&self, filter: &str) {
        let prefix =
            LogPrefix { timeline: self.0.timeline.clone(), machine: self.scheduler().running.clone() };
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_timer(prefix).with_ansi(false);
        self.0.logs.take();
        self.0.logs.set(Some(tracing::subscriber::set_default(logs.with_writer(std::io::stderr).finish())));
    }

    pub(crate) fn count_coverage_mark(&self, name: &'static str, machine: MachineId) {
        tracing::debug!(target: "cover", "{name}");
        *self.0.coverage.borrow_mut().entry(name).or_default() += 1;
        for watcher in self.0.coverage_watchers.take() {
            let _ = watcher.send((name, machine));
        }
    }

    pub(crate) fn scheduler(&self) -> &Scheduler {
        &self.0.scheduler
    }

    pub(crate) fn timeline(&self) -> &Arc<Timeline> {
        &self.0.timeline
    }
}

struct LogPrefix {
    timeline: Arc<Timeline>,
    machine: Arc<Mutex<Arc<str>>>,
}

impl FormatTime for LogPrefix {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        write!(line, "{:11.6} {:13}", self.timeline.now().as_secs_f64(), self.machine.lock())
    }
}
