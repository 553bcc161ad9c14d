//! A toy machine, replicated on simulated hosts.

mod cluster;
mod elections;
mod forgetting;
mod membership;
mod seeds;
mod tally;
