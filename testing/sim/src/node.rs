//! A machine with its program, kept running as an init system would.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use protocol::Addr;
use sim_runtime::{Image, Machine, Volume, World};
use tokio::sync::Notify;

pub(crate) const LOG_DEVICE: &str = "/ssd";
const PORT: u16 = 7000;
const RESTART_DELAY: Duration = Duration::from_millis(300);

/// A node's main function, which runs for as long as its process does.
pub(crate) type Program = Box<dyn Fn(Rc<Node>) -> LocalBoxFuture<'static, ()>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Coordinator,
    Chunkserver,
    Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Crash,
    PowerCut,
}

pub struct Node {
    world: World,
    pub machine: Machine,
    pub addr: Addr,
    pub(crate) role: Role,
    /// Its disks, each with the directory that it is mounted at.
    pub disks: Vec<(PathBuf, Volume)>,
    /// A further disk, on which the others keep their logs.
    pub log_device: Option<Volume>,
    /// Asks the program to stop, as `SIGTERM` does.
    pub terminate: Notify,
    program: RefCell<Option<Program>>,
    /// How many faults are keeping it down.
    stops: Cell<u32>,
}

impl Node {
    pub(crate) fn new(world: &World, name: &str, role: Role, disks: usize, has_log_device: bool) -> Rc<Self> {
        let machine = world.machine(name);
        let dirs = (0..disks).map(|disk| PathBuf::from(format!("/disk{disk}")));
        Rc::new(Self {
            world: world.clone(),
            addr: format!("{name}:{PORT}").into(),
            role,
            disks: dirs.map(|dir| (dir.clone(), machine.mount(dir))).collect(),
            log_device: has_log_device.then(|| machine.mount(LOG_DEVICE)),
            machine,
            terminate: Notify::new(),
            program: RefCell::default(),
            stops: Cell::new(0),
        })
    }

    pub fn name(&self) -> &str {
        self.machine.name()
    }

    pub(crate) fn install(self: &Rc<Self>, program: Program) {
        self.program.replace(Some(program));
        self.start();
    }

    /// Takes it down until a matching [`restart`](Self::restart).
    pub fn stop(&self, how: Stop) {
        self.stops.update(|stops| stops + 1);
        match how {
            Stop::Crash => self.machine.crash(),
            Stop::PowerCut => self.machine.cut_power(),
        }
    }

    pub fn restart(self: &Rc<Self>) {
        self.stops.update(|stops| stops - 1);
        self.start();
    }

    fn start(self: &Rc<Self>) {
        let program = self.program.borrow();
        let Some(program) = program.as_ref().filter(|_| self.stops.get() == 0 && !self.machine.is_running())
        else {
            return;
        };
        let (node, process) = (self.clone(), self.machine.spawn(program(self.clone())));
        self.world.spawn(async move {
            if process.await.is_some() {
                node.stop(Stop::Crash);
                runtime::sleep(RESTART_DELAY).await;
                node.restart();
            }
        });
    }

    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        self.disks.iter().map(|(_, volume)| volume).chain(&self.log_device)
    }

    pub(crate) fn any_volume(&self) -> &Volume {
        self.world.random().pick::<&Volume>(&Vec::from_iter(self.volumes()))
    }

    pub fn images(&self) -> Vec<Image> {
        self.volumes().map(Volume::image).collect()
    }

    pub fn restore(&self, images: &[Image]) {
        self.volumes().zip(images).for_each(|(volume, image)| volume.restore(image));
    }
}
