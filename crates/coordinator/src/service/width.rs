//! An operator's requests about the width of files.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::changes::Once;
use protocol::messages::width::{GetWidth, SetWidth, WidthInfo};
use protocol::{FileId, Refusal, TokenId};

use super::changes::nonce_reused;
use super::{Leader, leases};
use crate::catalog::{Answer, Catalog, Command};

/// One request has the leases of no more files than this handed over at once.
const FILES_PER_ROUND: usize = 256;

pub async fn get_width(leader: Arc<Leader>, GetWidth { path }: GetWidth) -> Result<WidthInfo, Refusal> {
    leader.read(|catalog| catalog.width_info(&path))
}

/// Whichever member leads narrows the files that are too wide. This only starts that at once, and waits for it.
pub async fn set_width(
    leader: Arc<Leader>,
    request: Once<SetWidth>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let deadline = runtime::now() + LONG_POLL;
    let Answer::File(top) = leader.set_once(request, token, Command::SetWidth).await? else {
        return Err(nonce_reused());
    };
    loop {
        let misfits = leader.query(move |catalog| misfits(&catalog, top)).await;
        let Misfits { too_wide, too_narrow } = misfits.map_err(|_| Refusal::InDoubt)?;
        for file in too_wide.iter().chain(&too_narrow) {
            leases::step(&leader, |manager, cx| manager.fit_width(*file, cx));
        }
        for file in &too_wide {
            runtime::timeout_at(deadline, until_narrow_enough(&leader, *file))
                .await
                .map_err(|_| Refusal::InDoubt)?;
        }
        if too_wide.len() < FILES_PER_ROUND {
            return Ok(());
        }
    }
}

/// The first few of each kind of file that is outside its limits on width.
struct Misfits {
    too_wide: Vec<FileId>,
    too_narrow: Vec<FileId>,
}

fn misfits(catalog: &Catalog, top: FileId) -> Misfits {
    let first_few = |is_misfit: fn(&Catalog, FileId) -> bool| {
        catalog
            .leased_files_under(top)
            .filter(|file| is_misfit(catalog, *file))
            .take(FILES_PER_ROUND)
            .collect()
    };
    Misfits { too_wide: first_few(Catalog::is_too_wide), too_narrow: first_few(Catalog::is_too_narrow) }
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
