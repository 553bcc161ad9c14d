//! The simulator's machines, network and disks.

mod disk;
mod machines;
