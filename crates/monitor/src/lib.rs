//! What a node shows over HTTP on its own port: `/health`, `/metrics`, and at a coordinator the status page.
//!
//! Nodes know nothing of this crate, and the simulator never runs it. They only give their
//! [stats](protocol::stats) when asked, so metrics take no memory between scrapes. `docs/guide/monitoring.md` is the guide.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod browsers;
mod chunkserver;
mod consumers;
mod coordinator;
mod http;
mod overview;
mod page;
mod scrape;
mod space;

pub use crate::browsers::AllowedHosts;
pub use crate::chunkserver::watch_chunkserver;
pub use crate::consumers::describe_consumer;
pub use crate::coordinator::watch_coordinator;
pub use crate::scrape::{DROPPED_LOG_LINES, Scrape, resident_bytes};
pub use crate::space::describe_usage;
