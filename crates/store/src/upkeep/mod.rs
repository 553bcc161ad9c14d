//! The work that a disk does in the background: freeing its log, and watching its own health.

pub mod compact;
pub mod drain;
pub mod health;
pub mod scrub_place;
