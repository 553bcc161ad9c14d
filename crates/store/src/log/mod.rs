//! The format of the log's segments and indexes, and what a start makes of them.

mod format;
mod mend;
mod parity;
mod recovery;

pub use format::{Extent, Table};
pub use parity::{PARITY_BYTES, Patch};
pub use recovery::{
    GROUPS_IN_FLIGHT_MAX, Recovered, extents_in_index, extents_in_segment, read_index, read_segment,
    write_patches,
};
