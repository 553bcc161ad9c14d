//! A toy state machine, replicated on simulated hosts, and in `real` on real sockets and disks.

mod cluster;
mod elections;
mod late_forgets;
mod levels;
mod lost_state;
mod membership;
mod membership_seeds;
mod other_histories;
mod partial_init;
mod real;
mod replays;
mod seeds;
mod stalls;
mod test_machine;
