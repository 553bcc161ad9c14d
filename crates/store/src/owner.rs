//! What a disk that is opening needs to know of its server: its cluster, and which of its disks are new.

use std::path::Path;

use futures::future::BoxFuture;
use protocol::{ClusterId, DiskId};

use crate::OpenError;

/// The server that is opening a disk.
pub trait Owner: Send + Sync {
    /// The server's cluster. Unless it `must_be_sure`, it may take the disk's word while nothing contradicts that.
    fn cluster(&self, of_disk: ClusterId, must_be_sure: bool) -> BoxFuture<'_, ClusterId>;

    /// Notes a disk that has joined no cluster, before it is given a log.
    fn note_new_disk(&self, disk: DiskId);

    fn is_new_disk(&self, disk: DiskId) -> bool;
}

/// Fails if the disk at `dir`, which has joined `cluster`, isn't for `owner` to use.
pub async fn check_owner(
    owner: Option<&dyn Owner>,
    dir: &Path,
    cluster: Option<ClusterId>,
    must_be_sure: bool,
) -> Result<(), OpenError> {
    let Some((owner, ours)) = owner.zip(cluster) else { return Ok(()) };
    match owner.cluster(ours, must_be_sure).await {
        theirs if theirs == ours => Ok(()),
        theirs => Err(OpenError::OtherCluster { dir: dir.to_owned(), ours, theirs }),
    }
}
