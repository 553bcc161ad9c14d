//! Looking on from outside: where things are, what the disks hold, and how the processes are doing.

pub mod evidence;
mod inspector;
pub mod piece_files;
mod repair_traffic;
pub mod replica_files;
mod replication;
mod resources;
pub mod widths;

pub use inspector::{Inspector, Placement, Placements};
pub use repair_traffic::RepairTraffic;
pub use replication::ReplicationCheck;
pub use resources::{ResourceMonitor, Usage};
