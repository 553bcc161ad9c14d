//! The format of the log's segments and indexes, and what a start makes of them.

mod filler;
mod format;
mod mend;
mod parity;
mod reading;
mod recovery;

pub use filler::LEAD_BYTES;
pub use format::{Extent, Table};
pub use parity::{PARITY_BYTES, Patch};
pub use reading::{read_index, read_segment, write_patches};
pub use recovery::{GROUPS_IN_FLIGHT_MAX, Recovered, extents_in_index, extents_in_segment};
