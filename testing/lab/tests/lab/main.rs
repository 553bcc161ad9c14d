//! The parts of the lab that need no cluster.

mod checker;
mod format;
mod shim;
