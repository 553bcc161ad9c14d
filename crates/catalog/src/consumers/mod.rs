//! Consumers, whose places in files the catalog keeps (T11), and pools of workers (T12).
//!
//! [`place`] has the rules for one consumer, and [`table`] holds them all. [`commands`] checks each request against its file, the
//! quotas and its token, and [`lag`] says how far behind each consumer is.

mod commands;
mod committed;
mod directories;
mod groups;
mod lag;
mod place;
mod sets;
mod table;

pub use commands::ConsumerStep;
pub use place::{ConsumerPlace, RangeClaim};
pub(crate) use sets::SetConsumers;
pub(crate) use table::Consumers;
