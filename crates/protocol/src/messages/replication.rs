//! Primary to secondary.

use serde::{Deserialize, Serialize};

use crate::{LeaseId, Offset};

requests! {
    400: Replicate => ();
    401: Confirm => ();
}

/// A batch. The payload is stamped frames, all in one chunk.
///
/// It is taken only at the secondary's next offset and while not fenced, and answered once synced (S4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicate {
    pub lease: LeaseId,
    pub offset: Offset,
    pub commit: Offset,
}

/// Succeeds only at a process that the lease names, and that isn't fenced (S15).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirm {
    pub lease: LeaseId,
    pub commit: Offset,
}
