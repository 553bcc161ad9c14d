//! The decisions about leases that need no IO: where a failed lease's data ends, and how often leases may fail over.

pub(crate) mod failover_limiter;
pub(crate) mod failover_storm;
pub mod hand_over;
pub mod seal;
