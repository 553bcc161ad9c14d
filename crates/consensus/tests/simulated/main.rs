//! A toy state machine, replicated on simulated hosts.

mod cluster;
mod elections;
mod lost_state;
mod membership;
mod seeds;
mod test_machine;
