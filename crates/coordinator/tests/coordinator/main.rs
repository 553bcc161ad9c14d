//! The coordinator's decisions, its catalog and its leader.

mod balance;
mod catalog;
mod leader;
mod seal;
mod traffic;
