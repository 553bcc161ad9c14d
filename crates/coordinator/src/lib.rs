//! The coordinator: a replicated [`catalog`] of files, chunks and leases, and the work of its leader.

pub mod catalog;
pub mod seal;

pub use catalog::Settings;
