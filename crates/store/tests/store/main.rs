//! The store, on real directories and on a simulated disk.

mod crashes;
mod faults;
mod full_start;
mod journal;
mod replicas;
mod sample;
mod start_up;
