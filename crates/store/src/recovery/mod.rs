//! What a start makes of a disk's directory, and how it tells a torn write from damage.

mod doubt;
mod groups;
mod mend;
mod open;
mod reading;

pub use doubt::Doubt;
pub use groups::{GROUPS_IN_FLIGHT_MAX, Recovered, extents_in_index, extents_in_segment};
pub use open::{Contents, Indexes, is_blank, lock, open, read_contents};
pub use reading::{read_index, read_segment, write_patches};
