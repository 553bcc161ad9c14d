//! Looking on from outside: where things are, what the disks hold, and how the processes are doing.

mod census;
mod copies;
mod scout;
pub mod shelf;
pub mod survey;
mod vitals;

pub use census::Census;
pub use copies::Copies;
pub use scout::{Placement, Scout};
pub use vitals::{Usage, Vitals};
