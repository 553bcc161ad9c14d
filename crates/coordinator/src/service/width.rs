//! An operator's requests about the width of files.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::width::{GetWidth, SetWidth, WidthInfo};
use protocol::{FileId, Refusal};

use super::{Leader, leases};
use crate::catalog::{Catalog, Command};

pub async fn get_width(leader: Arc<Leader>, GetWidth { path }: GetWidth) -> Result<WidthInfo, Refusal> {
    leader.confirm().await?;
    leader.read(|catalog| catalog.width_info(&path))
}

/// Whichever member leads narrows the files that are too wide. This only starts that at once, and waits for it.
pub async fn set_width(leader: Arc<Leader>, request: SetWidth) -> Result<(), Refusal> {
    let deadline = runtime::now() + LONG_POLL;
    leader.propose(Command::SetWidth(request.clone())).await?;
    let files = files_outside_limits(&leader.read(Catalog::clone), &request)?;
    for file in &files {
        leases::step(&leader, |manager, cx| manager.fit_width(*file, cx));
    }
    for file in files {
        runtime::timeout_at(deadline, until_narrow_enough(&leader, file))
            .await
            .map_err(|_| Refusal::InDoubt)?;
    }
    Ok(())
}

/// One pass over the unsealed leases, however many files the directory has. It holds no lock, given a clone.
fn files_outside_limits(catalog: &Catalog, request: &SetWidth) -> Result<Vec<FileId>, Refusal> {
    let top = catalog.resolve(&request.path)?;
    let leased: BTreeSet<_> = match catalog.file(top) {
        Some(_) => BTreeSet::from([top]),
        None => catalog.leases().map(|grant| grant.lease.id.file).collect(),
    };
    let is_outside = |file: &FileId| catalog.is_too_wide(*file) || catalog.hand_over_to_fit(*file).is_some();
    Ok(leased.into_iter().filter(|file| catalog.is_within(*file, top)).filter(is_outside).collect())
}

async fn until_narrow_enough(leader: &Leader, file: FileId) {
    loop {
        let changed = leader.file_watchers.changed(file);
        if !leader.read(|catalog| catalog.is_too_wide(file)) {
            return;
        }
        changed.await;
    }
}
