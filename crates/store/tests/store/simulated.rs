//! Running a test on a simulated disk, and looking at what is on it.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use protocol::messages::heartbeat::DiskHealth;
use protocol::{Handle, Version};
use runtime::disk::{self, Mode};
use sim_runtime::{Machine, Volume};
use tallyfs_store::{Config, Extent, LOG, ReplicaName, SegmentId, Store, extents_in_segment, replica_path};

use crate::sample::{Sample, TestStore, until};

pub const DIR: &str = "/disk";
/// The length of a commit group whose frames are short.
pub const GROUP_BYTES: usize = 2 * disk::BLOCK_BYTES;
const SEEDS: u64 = 20;

pub async fn open() -> TestStore {
    open_with(Config::default()).await
}

pub async fn open_with(config: Config) -> TestStore {
    TestStore::open(Path::new(DIR), config).await.unwrap()
}

/// Runs `test` beside a machine, under several seeds.
pub fn with_a_machine(test: impl AsyncFn(Machine) + Copy + 'static) {
    for seed in 0..SEEDS {
        sim_runtime::run(seed, async move |world| test(world.machine("a")).await);
    }
}

/// Runs `work` in the machine's process.
pub async fn on<T: 'static>(machine: &Machine, work: impl AsyncFnOnce(Volume) -> T + 'static) -> T {
    let disk = machine.disk();
    machine.run(async move { work(disk).await }).await
}

pub fn in_a_process(test: impl AsyncFn(Volume) + Copy + 'static) {
    with_a_machine(async move |machine| on(&machine, test).await);
}

/// Runs `before` in one process, cuts the power, and runs `after` in another.
pub fn across_a_power_cut(
    before: impl AsyncFn(Volume) + Copy + 'static,
    after: impl AsyncFn(Volume) + Copy + 'static,
) {
    with_a_machine(async move |machine| {
        on(&machine, before).await;
        machine.cut_power();
        on(&machine, after).await;
    });
}

/// Runs `work` until it has taken `steps` steps, and returns whether it ended first.
pub async fn run_for(machine: &Machine, steps: u64, work: impl Future<Output = ()> + 'static) -> bool {
    let job = machine.spawn(work);
    matches!(select(job, pin!(machine.steps(steps))).await, Either::Left(_))
}

/// Kills the process or cuts the power, and has the disk's writes succeed again.
pub fn stop_and_end_faults(machine: &Machine, keeps_power: bool) {
    if keeps_power {
        machine.crash()
    } else {
        machine.cut_power()
    }
    let disk = machine.disk();
    disk.fail_syncs(0);
    disk.fail_writes(0);
    disk.set_capacity(None);
}

pub async fn until_health_is(store: &Store, health: DiskHealth) {
    until(&format!("the disk is {health:?}"), || store.report().health == health).await;
}

pub fn partial_path(sample: &Sample) -> PathBuf {
    ReplicaName::first(sample.handle).path(Path::new(DIR))
}

pub fn whole_path(sample: &Sample, version: Version) -> PathBuf {
    replica_path(Path::new(DIR), sample.handle, version)
}

/// The files in one of the disk's directories, each with its length.
pub fn files_in(disk: &Volume, directory: &str) -> Vec<(PathBuf, usize)> {
    disk.files().into_iter().filter(|(path, _)| path.starts_with(Path::new(DIR).join(directory))).collect()
}

/// The segments that aren't empty, oldest first.
pub fn segments(disk: &Volume) -> Vec<SegmentId> {
    disk.files().iter().filter(|(_, bytes)| *bytes > 0).filter_map(|(path, _)| SegmentId::at(path)).collect()
}

pub fn only_segment(disk: &Volume) -> PathBuf {
    segments(disk)[0].path(Path::new(DIR))
}

pub fn log_bytes(disk: &Volume) -> usize {
    files_in(disk, LOG).iter().map(|(_, bytes)| bytes).sum()
}

/// The extents in the segments that are sure to outlast a power cut, each with its bytes.
pub fn durable_extents(disk: &Volume) -> Vec<(Handle, Extent, Vec<u8>)> {
    let mut found = Vec::new();
    disk.any_durable(|path, bytes| {
        let extents = SegmentId::at(Path::new(path)).into_iter().flat_map(|id| extents_in_segment(id, bytes));
        found.extend(extents.map(|(handle, extent)| (handle, extent, bytes[extent.offsets()].to_vec())));
        false
    });
    found
}

/// Makes both tables of a short commit group unreadable.
pub fn hide_tables(disk: &Volume, segment: &Path, group_offset: usize) {
    let copy_offset = group_offset + GROUP_BYTES - sim_runtime::SECTOR_BYTES;
    assert!(disk.make_bad_sector(segment, group_offset) && disk.make_bad_sector(segment, copy_offset));
}

/// Makes it seem that a write missed a sector of a short commit group, and spoils the parity that would rebuild it.
pub fn tear(disk: &Volume, segment: &Path, offset: usize) {
    let filler = SegmentId::at(segment).unwrap().filler(sim_runtime::SECTOR_BYTES);
    assert!(
        disk.set_sector(segment, offset, &filler) && disk.zero_sector(segment, offset + disk::BLOCK_BYTES)
    );
}

pub async fn overwrite(path: &Path, offset: usize, bytes: Vec<u8>) {
    let file = disk::open(path, Mode::Update).await.unwrap();
    file.write_at(offset as u64, vec![bytes.into()]).await.unwrap();
    file.sync().await.unwrap();
}

pub async fn set_length(path: &Path, length: u32) {
    let file = disk::open(path, Mode::Create).await.unwrap();
    file.set_length(length.into()).await.unwrap();
    file.sync().await.unwrap();
}

pub async fn until_the_log_is_empty(disk: &Volume) {
    until("the log is empty", || log_bytes(disk) == 0).await;
}

/// With these, only the log's limits or a call to `drain` start a drain.
pub fn never_draining() -> Config {
    Config {
        drain_delay: Duration::from_secs(3600),
        idle_timeout: Duration::from_secs(3600),
        ..Config::default()
    }
}

/// Gives the store time to prepare its next segment and to index its last, so that their calls aren't taken for a test's.
pub async fn let_upkeep_finish() {
    runtime::sleep(Duration::from_millis(100)).await;
}
