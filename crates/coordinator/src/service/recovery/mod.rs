//! The async side of sealing from disks. It asks the disks, and [`crate::recovery`] decides what their answers come to.

mod damaged_ends;
mod examine;
mod give_up;
mod join;
mod reseal;
mod walk;

pub(super) use self::give_up::give_up;
pub use self::reseal::{cut_end, reseal};
pub use self::walk::follow_good_frames;
pub(super) use self::walk::merge_chunks;
pub use examine::examine_replica;
