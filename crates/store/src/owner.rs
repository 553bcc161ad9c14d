//! What a disk that is opening needs to know of its server, which is its cluster.

use std::path::Path;

use futures::future::BoxFuture;
use protocol::ClusterId;

use crate::OpenError;

/// The server that is opening a disk.
pub trait Owner: Send + Sync {
    /// The server's cluster, given that the disk at `dir` names `of_disk`. Unless it `must_be_sure`, it may take its disks' word
    /// if they all agree.
    fn cluster(&self, dir: &Path, of_disk: ClusterId, must_be_sure: bool) -> BoxFuture<'_, ClusterId>;
}

/// Fails if the disk at `dir`, which has joined `cluster`, isn't for `owner` to use.
pub async fn check_owner(
    owner: Option<&dyn Owner>,
    dir: &Path,
    cluster: Option<ClusterId>,
    must_be_sure: bool,
) -> Result<(), OpenError> {
    let Some((owner, ours)) = owner.zip(cluster) else { return Ok(()) };
    match owner.cluster(dir, ours, must_be_sure).await {
        theirs if theirs == ours => Ok(()),
        theirs => Err(OpenError::OtherCluster { dir: dir.to_owned(), ours, theirs }),
    }
}
