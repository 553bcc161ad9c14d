use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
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
    /// An earlier backup there is replaced in one step, once the new one is on the disk. No other file is
    file: PathBuf,
}

impl Backup {
    pub async fn run(self, global: &Global) -> Result<()> {
        let has_contents = self.file.metadata().is_ok_and(|it| it.len() > 0);
        if has_contents && !coordinator::Backup::is_in_file(&self.file).await {
            bail!("{} exists, and isn't a backup; name another file, or remove it", self.file.display());
        }
        let dir = self.file.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let unwritable = || format!("can't write {}", self.file.display());
        let mut draft = NamedTempFile::with_prefix_in(".tallyfs-backup-", dir).with_context(unwritable)?;
        let (client, nonce) = (global.cluster.connect().await?, Nonce(runtime::random()));
        let info = client.call(&BeginBackup { nonce }).await?;
        for block in 0.. {
            let Some(bytes) = client.call(&ReadBackup { nonce, block }).await? else { break };
            draft.write_all(&bytes).with_context(unwritable)?;
        }
        draft.as_file().sync_all().with_context(unwritable)?;
        draft.persist(&self.file).with_context(unwritable)?;
        runtime::disk::sync_dir(dir).await.with_context(unwritable)?;
        report("Saved", &info, global)
    }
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
