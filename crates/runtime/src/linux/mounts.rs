//! Telling a disk that isn't mounted from an empty one, by fstab(5) and proc_pid_mountinfo(5).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use crate::disk::Mount;

pub fn mount_of(path: &Path) -> Option<Mount> {
    let mounted = mounted_points(&read_table("/proc/self/mountinfo")?);
    let path = resolve(&std::path::absolute(path).ok()?)?;
    // The root of a chroot needn't be listed.
    let point = path.ancestors().find(|dir| dir.parent().is_none() || mounted.contains_key(*dir))?;
    let root = mounted.get(point).map_or("/".into(), PathBuf::clone);
    Some(Mount { point: point.to_owned(), root, file_system: file_system_at(point), path })
}

/// XFS gives its device's number as its id, and two drives may swap those at a boot. So the time of its making counts too.
fn file_system_at(point: &Path) -> u128 {
    let id = rustix::fs::statvfs(point).map_or(0, |stats| stats.f_fsid);
    let made = fs::metadata(point).and_then(|it| it.created()).ok();
    let made = made.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok()).unwrap_or_default();
    u128::from(id) << 64 | made.as_nanos()
}

/// A mount point at or above `path` that fstab lists, and that has nothing mounted on it. If either table can't be read,
/// none is known.
pub fn missing_above(path: &Path) -> Option<PathBuf> {
    // mount(8) takes the same variable.
    let fstab = env::var_os("LIBMOUNT_FSTAB").unwrap_or_else(|| "/etc/fstab".into());
    let listed = listed_points(&read_table(fstab)?);
    let Mount { path, point, .. } = mount_of(path)?;
    // A mount further down hides whatever is missing above it.
    let mut above = path.ancestors().take_while(|dir| *dir != point);
    // Only an entry of the same name is looked up, since another may be a network mount that hangs.
    let is_listed = |dir: &&Path| {
        let mut alike =
            listed.iter().filter(|it| it.file_name().is_some() && it.file_name() == dir.file_name());
        alike.any(|it| resolve(it).as_deref() == Some(dir))
    };
    above.find(is_listed).map(Path::to_owned)
}

/// Each line's fields, but for comments.
fn read_table(path: impl AsRef<Path>) -> Option<Vec<Vec<String>>> {
    let table = fs::read(path).ok()?;
    let table = String::from_utf8_lossy(&table);
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    Some(lines.map(|line| line.split_whitespace().map(|it| it.replace("\\040", " ")).collect()).collect())
}

/// The mount points of fstab. A directory that is bound onto itself is no disk's.
fn listed_points(fstab: &[Vec<String>]) -> Vec<PathBuf> {
    let point = |line: &Vec<String>| match &line[..] {
        [source, point, ..] if point.starts_with('/') && Path::new(source) != Path::new(point) => {
            Some(point.into())
        }
        _ => None,
    };
    fstab.iter().filter_map(point).collect()
}

/// The mount points of proc_pid_mountinfo(5), but for those that only show what was there already. A systemd unit's
/// `ReadWritePaths` makes such a mount, by binding a directory onto itself. Each has the root of its last mount.
fn mounted_points(mountinfo: &[Vec<String>]) -> BTreeMap<PathBuf, PathBuf> {
    let point = |line: &Vec<String>| {
        let [id, parent, device, root, point, ..] = &line[..] else { return None };
        let is_bound_onto_itself = |above: &Vec<String>| {
            let [above_id, _, above_device, above_root, above_point, ..] = &above[..] else { return false };
            let is_same_file_system = above_id == parent && above_id != id && above_device == device;
            let within = Path::new(point).strip_prefix(above_point);
            is_same_file_system
                && within.is_ok_and(|within| Path::new(above_root).join(within) == Path::new(root))
        };
        (!mountinfo.iter().any(is_bound_onto_itself)).then(|| (point.into(), root.into()))
    };
    mountinfo.iter().filter_map(point).collect()
}

/// Follows the symbolic links in as much of `path` as exists.
fn resolve(path: &Path) -> Option<PathBuf> {
    path.ancestors()
        .find_map(|above| Some(fs::canonicalize(above).ok()?.join(path.strip_prefix(above).ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_directory_that_is_bound_onto_itself_is_no_mount() {
        let mountinfo = [
            "1 1 8:1 /@ /",
            "2 1 8:1 /@/srv/bound /srv/bound",
            "3 1 8:1 /@/elsewhere /srv/moved",
            "4 1 8:2 / /srv/disk",
            "5 4 8:2 / /srv/disk",
            "6 2 8:3 / /srv/bound/disk",
        ];
        let points = mounted_points(&mountinfo.map(|line| line.split(' ').map(str::to_owned).collect()));
        assert_eq!(
            Vec::from_iter(points.into_keys()),
            ["/", "/srv/bound/disk", "/srv/disk", "/srv/moved"].map(PathBuf::from)
        );
    }
}
