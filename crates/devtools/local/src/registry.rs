//! How a command with no `--cluster` finds this user's running `dev` clusters.
//!
//! Each leaves a link to its directory, named for its process, in a directory that only this user can write.
//! All of it is a convenience, so failures to keep that list are silent.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder};
use std::net::TcpStream;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use crate::cluster::START_TIMEOUT;
use crate::plan::Saved;
use crate::ports::DEFAULT_FIRST_PORT;
use crate::{DEFAULT_COORDINATOR, Error, Manifest, process};

/// How long a `dev` process is given to list itself.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long to wait for a `dev` process that is still a shell, and so can't be recognised yet.
const LAUNCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Keeps a cluster listed until dropped.
pub struct Listing(PathBuf);

impl Drop for Listing {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

pub fn list(dir: &Path) -> Option<Listing> {
    let link = registry()?.join(std::process::id().to_string());
    relink(&link, dir).then(|| Listing(link))
}

/// Each running cluster and its directory, the latest to start first.
pub fn running() -> Vec<(PathBuf, Manifest)> {
    let listed = registry().map(|registry| listed_in(&registry)).unwrap_or_default();
    listed.into_iter().filter_map(|dev| Some((dev.dir.clone(), dev.manifest()?))).collect()
}

/// The cluster that was started last, if any. If it is still starting, this tells `on_wait` and waits for it: going
/// on to another would send data to the wrong place.
pub fn await_latest(on_wait: impl FnOnce(&Path)) -> Result<Option<(PathBuf, Manifest)>, Error> {
    let Some(registry) = registry() else { return Ok(None) };
    await_launch(&registry, DEFAULT_COORDINATOR, LAUNCH_TIMEOUT);
    await_latest_in(&registry, process::named("tallyfs", "dev"), on_wait)
}

/// After `tallyfs dev &`, the next command can get here while that is still a shell. With nobody at `fallback` there
/// is nowhere else to go, so little is lost by waiting.
fn await_launch(registry: &Path, fallback: &str, at_most: Duration) {
    let is_answered =
        || fallback.parse().is_ok_and(|addr| TcpStream::connect_timeout(&addr, LAUNCH_TIMEOUT).is_ok());
    wait_while(at_most, || listed_in(registry).is_empty() && !is_answered());
}

fn await_latest_in(
    registry: &Path,
    launched: Vec<u32>,
    on_wait: impl FnOnce(&Path),
) -> Result<Option<(PathBuf, Manifest)>, Error> {
    // After `tallyfs dev &`, the next command can get here before that has listed itself.
    let is_unlisted = |pid: &u32| process::is_alive(*pid) && !registry.join(pid.to_string()).is_symlink();
    wait_while(LISTING_TIMEOUT, || launched.iter().any(is_unlisted));

    let Some(latest) = listed_in(registry).into_iter().next() else { return Ok(None) };
    if latest.manifest().is_none() {
        on_wait(&latest.dir);
        wait_while(START_TIMEOUT, || latest.manifest().is_none() && process::is_alive(latest.pid));
    }
    match latest.manifest() {
        Some(manifest) => Ok(Some((latest.dir, manifest))),
        None => Err(Error::NeverStarted(latest.dir)),
    }
}

fn wait_while(at_most: Duration, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while holds() && began.elapsed() < at_most {
        std::thread::sleep(Duration::from_millis(10));
    }
}

struct Dev {
    pid: u32,
    dir: PathBuf,
    started: SystemTime,
}

impl Dev {
    /// It has none until it is ready.
    fn manifest(&self) -> Option<Manifest> {
        Manifest::read(&Manifest::path_in(&self.dir)).ok()
    }
}

/// The latest to start comes first.
fn listed_in(registry: &Path) -> Vec<Dev> {
    let read = |link: fs::DirEntry| {
        let pid = link.file_name().to_str()?.parse().ok()?;
        if !process::is_alive(pid) {
            _ = fs::remove_file(link.path());
        }
        // One whose directory has been removed will never have a manifest.
        let dir = fs::read_link(link.path()).ok().filter(|dir| dir.exists())?;
        Some(Dev { pid, dir, started: link.metadata().ok()?.modified().ok()? })
    };
    let mut listed: Vec<_> =
        fs::read_dir(registry).into_iter().flatten().flatten().filter_map(read).collect();
    listed.sort_by_key(|dev| Reverse(dev.started));
    listed
}

/// A cluster can't change its addresses, so the default ports stay with one for as long as its data exists.
pub(crate) fn claim_default_ports(dir: &Path) -> bool {
    let Some(link) = registry().map(|registry| registry.join("default-ports")) else { return false };
    let taken = matches!(Saved::read(&link), Ok(Some(saved)) if saved.first_port == DEFAULT_FIRST_PORT);
    !taken && relink(&link, dir)
}

fn relink(link: &Path, dir: &Path) -> bool {
    _ = fs::remove_file(link);
    symlink(dir, link).is_ok()
}

/// At a fixed path, since a cluster and its clients often run with different environments.
fn registry() -> Option<PathBuf> {
    let user = rustix::process::getuid().as_raw();
    let path = PathBuf::from(format!("/tmp/tallyfs-dev-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&path);
    let info = fs::symlink_metadata(&path).ok()?;
    (info.is_dir() && info.uid() == user && info.mode() & 0o022 == 0).then_some(path)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn become_ready(dir: &Path, cluster: &str) {
        let manifest = Manifest {
            cluster: cluster.into(),
            http: String::new(),
            gateway: None,
            kafka: None,
            s3: None,
            nodes: vec![],
        };
        crate::write_json(&Manifest::path_in(dir), &manifest).unwrap();
    }

    #[test]
    fn a_cluster_that_is_yet_to_be_launched_is_waited_for_only_if_there_is_no_other() {
        let [registry, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (registry, dir) = (registry.path(), dir.path());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        await_launch(registry, &listener.local_addr().unwrap().to_string(), Duration::MAX);

        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(50));
                relink(&registry.join(std::process::id().to_string()), dir)
            });
            await_launch(registry, "127.0.0.1:0", Duration::MAX);
            assert_eq!(listed_in(registry).len(), 1);
        });
    }

    #[test]
    fn a_cluster_that_is_starting_is_waited_for_and_never_passed_over() {
        let [registry, old, new] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (registry, old, new) = (registry.path(), old.path(), new.path());
        relink(&registry.join(std::process::id().to_string()), old);
        become_ready(old, "old");

        let mut dev = Command::new("sleep").arg("60").spawn().unwrap();
        let pid = dev.id();
        let found = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(50));
                relink(&registry.join(pid.to_string()), new)
            });
            await_latest_in(registry, vec![pid], |dir| become_ready(dir, "new"))
        });
        assert_eq!(found.unwrap().unwrap().1.cluster, "new");

        fs::remove_file(Manifest::path_in(new)).unwrap();
        let found = await_latest_in(registry, vec![pid], |_| dev.kill().unwrap());
        assert!(matches!(found, Err(Error::NeverStarted(dir)) if dir == new));
        dev.wait().unwrap();
    }
}
