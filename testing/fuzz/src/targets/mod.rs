//! One module for each fuzz target. `cargo xtask fuzz` takes their names from the files here.

use crate::Target;

macro_rules! targets {
    ($($name:ident),*) => {
        pub const TARGETS: &[Target] = &[$(Target { name: stringify!($name), body: $name::run }),*];
    };
}

pub mod catalog;
mod frames;
mod gateway;
mod kafka_requests;
pub mod messages;
mod packs;
mod raft_storage;
mod reader;
mod requests;
mod store;
mod text;

targets!(
    catalog,
    frames,
    gateway,
    kafka_requests,
    messages,
    packs,
    raft_storage,
    reader,
    requests,
    store,
    text
);
