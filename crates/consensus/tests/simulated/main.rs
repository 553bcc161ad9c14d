//! A toy state machine, replicated on simulated hosts.

mod cluster;
mod elections;
mod late_forgets;
mod lost_state;
mod membership;
mod membership_seeds;
mod other_histories;
mod replays;
mod seeds;
mod test_machine;
