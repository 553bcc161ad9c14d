//! Primary and secondary as one state machine, with no IO, locks or clock.
//!
//! A [`Shard`] holds every lease on one disk. Its driver tells it what has happened through the `handle_*` methods, and
//! asks what to do through the `poll_*` methods. That a sync has returned is one more input.
//!
//! An append's [`frames`] go to its lease's [`primary`]. The [`sequencer`] gives them offsets, once the table of [`writers`]
//! has shown that they are new and in order. Each [`replica`] takes the batch and syncs it, and [`inflights`] moves the
//! commit mark when all three have. A reader is given that mark only after the [`read_barrier`].

mod config;
pub mod delays;
pub mod demand;
mod fences;
pub mod frames;
pub mod inflights;
mod leader_clock;
pub mod lease_reports;
mod output;
mod prefix;
pub mod primary;
pub mod read_barrier;
pub mod replica;
pub mod senders;
pub mod sequencer;
mod shard;
mod time;
pub mod window;
mod writers;

pub use crate::config::Config;
pub use crate::output::{Action, Probe, Write};
pub use crate::shard::{Changes, Renewal, Shard};
pub use crate::time::Instant;
