//! Telling a disk that isn't mounted from an empty one, by fstab(5).

use std::path::{Path, PathBuf};
use std::{env, fs};

/// A mount point at or above `path` that fstab lists, and that has nothing mounted on it. If either table can't be read,
/// none is known.
pub fn missing_above(path: &Path) -> Option<PathBuf> {
    // mount(8) takes the same variable.
    let fstab = env::var_os("LIBMOUNT_FSTAB").unwrap_or_else(|| "/etc/fstab".into());
    let (listed, mounted) = (mount_points(fstab)?, mount_points("/proc/self/mounts")?);
    let path = resolve(&std::path::absolute(path).ok()?)?;
    // A mount further down hides whatever is missing above it.
    let mut above = path.ancestors().take_while(|dir| !mounted.iter().any(|it| it == dir));
    // Only an entry of the same name is looked up, since another may be a network mount that hangs.
    let is_listed = |dir: &&Path| {
        let mut alike =
            listed.iter().filter(|it| it.file_name().is_some() && it.file_name() == dir.file_name());
        alike.any(|it| resolve(it).as_deref() == Some(dir))
    };
    above.find(is_listed).map(Path::to_owned)
}

fn mount_points(table: impl AsRef<Path>) -> Option<Vec<PathBuf>> {
    let table = fs::read(table).ok()?;
    let mount_point = |line: &str| {
        let field = Some(line.trim_start())
            .filter(|it| !it.starts_with('#'))?
            .split_whitespace()
            .nth(1)
            .filter(|it| it.starts_with('/'))?;
        Some(field.replace("\\040", " ").into())
    };
    Some(String::from_utf8_lossy(&table).lines().filter_map(mount_point).collect())
}

/// Follows the symbolic links in as much of `path` as exists.
fn resolve(path: &Path) -> Option<PathBuf> {
    path.ancestors()
        .find_map(|above| Some(fs::canonicalize(above).ok()?.join(path.strip_prefix(above).ok()?)))
}
