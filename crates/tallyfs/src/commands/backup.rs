use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use coordinator::BackupHeader;
use protocol::Nonce;
use protocol::messages::recovery::{BeginBackup, CatalogInfo, ReadBackup};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::Global;
use crate::output::{self, say};
use crate::units::{show_count, show_time};

/// Save the metadata of a running cluster to a file: names, and where each chunk is, but no records
#[derive(clap::Args)]
pub struct Backup {
    /// An earlier backup of this cluster there is replaced in one step, once the new one is on the disk. No other file is
    file: PathBuf,
}

impl Backup {
    pub async fn run(self, global: &Global) -> Result<()> {
        let earlier = earlier_backup(&self.file).await?;
        let dir = self.file.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let unwritable = || format!("can't write {}", self.file.display());
        let mut draft = NamedTempFile::with_prefix_in(".tallyfs-backup-", dir).with_context(unwritable)?;
        let (client, nonce) = (global.cluster.connect().await?, Nonce(runtime::random()));
        let replaces = earlier.map(|it| (it.cluster, it.position));
        let info = client.call(&BeginBackup { nonce, replaces }).await?;
        for block in 0.. {
            let Some(bytes) = client.call(&ReadBackup { nonce, block }).await? else { break };
            draft.write_all(&bytes).with_context(unwritable)?;
        }
        draft.as_file().sync_all().with_context(unwritable)?;
        if let Some(earlier) = earlier_backup(&self.file).await? {
            check_supersedes(coordinator::Backup::read_header(draft.path()).await?, earlier, &self.file)?;
        }
        draft.persist(&self.file).with_context(unwritable)?;
        runtime::disk::sync_dir(dir).await.with_context(unwritable)?;
        report("Saved", &info, global)
    }
}

/// The backup that is at `path`. Fails if anything else is, but for an empty file.
async fn earlier_backup(path: &Path) -> Result<Option<BackupHeader>> {
    let name = path.display();
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => bail!("can't write {name}: {error}"),
        Ok(found) if found.is_symlink() => {
            bail!("{name} is a symbolic link; name the file that it points to")
        }
        Ok(found) if !found.is_file() => {
            bail!("{name} exists, and isn't a backup or a regular file; name another")
        }
        Ok(found) if found.len() == 0 => Ok(None),
        Ok(_) => match coordinator::Backup::read_header(path).await {
            Ok(header) => Ok(Some(header)),
            Err(error) => bail!(
                "{name} exists, and isn't a backup of this cluster ({error}); name another file, or move it away"
            ),
        },
    }
}

fn check_supersedes(new: BackupHeader, earlier: BackupHeader, path: &Path) -> Result<()> {
    let name = path.display();
    if new.cluster != earlier.cluster {
        bail!(
            "{name} is a backup of another cluster ({}, not {}); name another file, or move it away",
            earlier.cluster,
            new.cluster
        );
    }
    if new.position.index < earlier.position.index {
        bail!(
            "{name} is newer than the coordinators' data (entry {}, not {}), so they may have lost history; restore \
             it, or move it away",
            earlier.position.index,
            new.position.index
        );
    }
    Ok(())
}

pub fn report(
    done: &str,
    CatalogInfo { index, as_of, files, chunks }: &CatalogInfo,
    global: &Global,
) -> Result<()> {
    let as_of = show_time(*as_of);
    say!(
        "{done} {} files and {} chunks, as of {as_of} (entry {index}).",
        show_count(*files),
        show_count(*chunks)
    );
    if global.json {
        output::json(&json!({ "index": index, "as_of": as_of, "files": files, "chunks": chunks }))?;
    }
    Ok(())
}
