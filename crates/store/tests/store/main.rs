//! The store, on real directories and on a simulated disk.

mod crashes;
mod overlaps;
mod sample;
mod simulated;
