//! Operator to coordinator: making a change once, and only over what its caller saw (S22).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FileId, FilePath, LogPosition, Nonce, Rights};

requests! {
    750: GetRevision => Revision, |it| it.path.as_ref().map_or(Admin, |path| Path(Rights::APPEND, path)), reads 0;
}

/// Asks for the present revision, before a change to `path`, or with `None` to a setting of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRevision {
    pub path: Option<FilePath>,
}

/// The moment at which a caller looked at the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub position: LogPosition,
    /// The id of what was at the path, if the caller gave one and anything was there.
    pub node: Option<FileId>,
    /// The cluster's uptime by the leader's clock, which dates the look more finely than an idle log can.
    pub uptime: Duration,
}

/// A change that takes effect at most once, and never over a later one.
///
/// It is refused if its setting has been set since `seen`, even if that put back the value that the caller saw. The one
/// exception is a setting that already has the value asked for, which stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Once<C> {
    pub nonce: Nonce,
    pub seen: Revision,
    pub change: C,
}
