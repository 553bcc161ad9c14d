//! Calls to the coordinators: finding their leader, relaying through a follower, and caching the file tokens that the
//! leader issues.

mod client;
mod file_tokens;

pub use client::CoordinatorClient;
pub use file_tokens::FileTokenCache;
