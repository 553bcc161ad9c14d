//! The work that a disk does in the background: freeing its log, and watching its own health.

pub mod compact;
pub mod drain;
mod drain_ahead;
pub mod drain_runs;
pub mod health;
pub mod scrub_place;
pub mod seek_probe;
pub mod shelve;
