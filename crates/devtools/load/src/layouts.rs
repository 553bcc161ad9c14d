//! A whole file's layout, which the coordinator gives a page at a time.

use client::{Client, Error};
use protocol::messages::layout::{Layout, Locate};
use protocol::{ChunkIndex, ConcurrentLease, FileId};

/// Every page, from the file's start and past each unsealed lease. `locate` asks the coordinator for one.
pub async fn layouts<E, F: Future<Output = Result<Layout, E>>>(
    file: FileId,
    locate: impl Fn(Locate) -> F,
) -> Result<Vec<Layout>, E> {
    let mut pages = Vec::new();
    let mut from = Some(ChunkIndex(0));
    while let Some(asked) = from {
        let layout = locate(Locate { file, from: asked, limit: u32::MAX }).await?;
        from = layout.next_page().filter(|next| *next > asked);
        pages.push(layout);
    }
    Ok(pages)
}

/// The file's concurrent leases, sealed or not, in order. There are none if it was never wide.
pub async fn concurrent_leases(client: &Client, file: FileId) -> Result<Vec<ConcurrentLease>, Error> {
    let pages = layouts(file, |locate| async move { client.call(&locate).await }).await?;
    let mut leases: Vec<_> = pages.into_iter().flat_map(|page| page.concurrent).collect();
    leases.dedup_by_key(|lease| lease.version);
    Ok(leases)
}
