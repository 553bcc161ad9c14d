//! A toy state machine, replicated on simulated hosts.

mod cluster;
mod elections;
mod late_forgets;
mod lost_state;
mod membership;
mod other_histories;
mod seeds;
mod test_machine;
