//! Calls to the coordinators: finding their leader, relaying through a follower, and caching the file tokens that the
//! leader issues.

mod client;
mod discovery;
mod file_tokens;
mod front;
mod hedges;
mod members;
mod patience;
mod servers;
mod window;
mod writers;

pub use client::{CoordinatorClient, Purpose};
pub use file_tokens::FileTokenCache;
pub use writers::WriterIds;
