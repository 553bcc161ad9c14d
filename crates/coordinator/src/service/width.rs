//! An operator's requests about the width of files.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::width::{GetWidth, SetWidth, WidthInfo};
use protocol::{FileId, Refusal};

use super::Leader;
use crate::catalog::{Catalog, Command};

impl Leader {
    pub async fn get_width(self: Arc<Self>, GetWidth { path }: GetWidth) -> Result<WidthInfo, Refusal> {
        self.confirm().await?;
        self.read(|catalog| catalog.width_info(&path))
    }

    pub async fn set_width(self: Arc<Self>, request: SetWidth) -> Result<(), Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        self.propose(Command::SetWidth(request.clone())).await?;
        let catalog = self.read(Catalog::clone);
        let mut files = leased_files_within(&catalog, catalog.resolve(&request.path)?);
        loop {
            let catalog = self.read(Catalog::clone);
            let hand_overs = files.iter().filter_map(|file| catalog.hand_over_to_fit(*file));
            hand_overs.for_each(|command| self.propose_in_background(command));
            files.retain(|file| catalog.is_too_wide(*file));
            if files.is_empty() {
                return Ok(());
            }
            if runtime::now() >= deadline {
                return Err(Refusal::InDoubt);
            }
            runtime::sleep(self.config.progress_interval).await;
        }
    }
}

fn leased_files_within(catalog: &Catalog, top: FileId) -> BTreeSet<FileId> {
    if catalog.file(top).is_some() {
        return BTreeSet::from([top]);
    }
    catalog.leases().map(|grant| grant.lease.id.file).filter(|file| catalog.is_within(*file, top)).collect()
}
