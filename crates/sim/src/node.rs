//! A machine with its program, kept running as an init system would.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use protocol::{Addr, DiskId, Handle, Version};
use tokio::sync::Notify;
use world::{Image, Machine, Volume, World};

const PORT: u16 = 7000;
const RESTART_TIME: Duration = Duration::from_millis(300);

/// Runs for as long as the process does.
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
    /// Each with the directory that it is mounted at.
    pub disks: Vec<(PathBuf, Volume)>,
    /// `SIGTERM`.
    pub(crate) terminate: Notify,
    program: RefCell<Option<Program>>,
    /// How many faults are keeping it down.
    stops: Cell<u32>,
}

impl Node {
    pub(crate) fn new(world: &World, name: &str, role: Role, disks: usize) -> Rc<Self> {
        let machine = world.machine(name);
        let dirs = (0..disks).map(|disk| PathBuf::from(format!("/disk{disk}")));
        Rc::new(Self {
            world: world.clone(),
            addr: format!("{name}:{PORT}").into(),
            role,
            disks: dirs.map(|dir| (dir.clone(), machine.mount(dir))).collect(),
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
                runtime::sleep(RESTART_TIME).await;
                node.restart();
            }
        });
    }

    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        self.disks.iter().map(|(_, volume)| volume)
    }

    pub fn images(&self) -> Vec<Image> {
        self.volumes().map(Volume::image).collect()
    }

    pub fn restore(&self, images: &[Image]) {
        self.volumes().zip(images).for_each(|(volume, image)| volume.restore(image));
    }

    /// Shows `visit` each replica that would outlast a power cut, and those of its bytes that would.
    pub(crate) fn durable_replicas(&self, mut visit: impl FnMut(Handle, Version, &[u8])) {
        for (dir, volume) in &self.disks {
            let journal = durable_journal(dir, volume, |_| true);
            volume.any_durable(|path, bytes| {
                if let Some((handle, version)) = store::replica_at(path.as_ref()) {
                    visit(handle, version, &replayed(&journal, handle, version, bytes));
                }
                false
            });
        }
    }

    /// Looks at what is durable of one replica.
    pub fn with_replica<T>(&self, handle: Handle, version: Version, look: impl Fn(&[u8]) -> T) -> Option<T> {
        self.disks.iter().find_map(|(dir, volume)| {
            let journal = durable_journal(dir, volume, |other| other == handle);
            let path = store::replica_path(dir, handle, version);
            volume.with_durable(path, |bytes| look(&replayed(&journal, handle, version, bytes)))
        })
    }

    /// How much is durable of a replica on one particular disk. The server's other disk may have a stale one.
    pub fn length_on(&self, disk: DiskId, handle: Handle, version: Version) -> Option<usize> {
        let names_it = |identity: &[u8]| identity.windows(8).any(|bytes| bytes == disk.0.to_le_bytes());
        let could_be_it = |(dir, volume): &&(PathBuf, Volume)| {
            volume.with_durable(dir.join("identity"), names_it) != Some(false)
        };
        self.disks.iter().filter(could_be_it).find_map(|(dir, volume)| {
            let journal = durable_journal(dir, volume, |other| other == handle);
            let path = store::replica_path(dir, handle, version);
            volume.with_durable(path, |bytes| replayed(&journal, handle, version, bytes).len())
        })
    }

    /// Looks at what is durable of one replica's own file, whatever the journal holds.
    pub fn with_file<T>(&self, handle: Handle, version: Version, look: impl Fn(&[u8]) -> T) -> Option<T> {
        let path = |dir: &PathBuf| store::replica_path(dir, handle, version);
        self.disks.iter().find_map(|(dir, volume)| volume.with_durable(path(dir), &look))
    }
}

/// For each replica, the bytes that a start would write to it, and where.
type Journal = BTreeMap<Handle, Vec<(usize, Vec<u8>)>>;

fn durable_journal(dir: &Path, volume: &Volume, is_wanted: impl Fn(Handle) -> bool) -> Journal {
    let mut journal = Journal::new();
    for path in store::segment_paths(dir) {
        volume.with_durable(path, |segment| {
            for entry in store::journal_entries(segment).filter(|entry| is_wanted(entry.handle)) {
                journal
                    .entry(entry.handle)
                    .or_default()
                    .push((entry.position as usize, entry.bytes.to_vec()));
            }
        });
    }
    journal
}

fn replayed<'a>(journal: &Journal, handle: Handle, version: Version, file: &'a [u8]) -> Cow<'a, [u8]> {
    let mut file = Cow::from(file);
    for (position, bytes) in
        journal.get(&handle).filter(|_| version == handle.lease.version).into_iter().flatten()
    {
        let (end, file) = (position + bytes.len(), file.to_mut());
        file.resize(file.len().max(end), 0);
        file[*position..end].copy_from_slice(bytes);
    }
    file
}
