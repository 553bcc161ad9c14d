//! Simulated machines, network and disks, in one thread and from a seed.
//!
//! Code that reaches the outside only through `runtime` runs here unchanged, and the same seed always gives
//! the same run. This crate knows nothing of Tallyfs.
//!
//! ```
//! use std::path::Path;
//!
//! tallyfs_sim_runtime::run(7, |world| async move {
//!     let machine = world.machine("a");
//!     machine.run(runtime::disk::replace(Path::new("/note"), "kept".into())).await.unwrap();
//!     machine.cut_power();
//!     let note = machine.run(runtime::disk::read(Path::new("/note"))).await.unwrap();
//!     assert_eq!(note.unwrap(), "kept");
//! });
//! ```

mod clock;
mod disk;
mod heap;
mod machine;
mod network;
mod process;
mod random;
mod scheduler;
mod timeline;
mod world;

pub use disk::{DiskLatency, Hang, Image, SECTOR_BYTES, Volume};
pub use heap::CountingAllocator;
pub use machine::{CpuQuota, Job, Machine};
pub use network::{Conditions, Network, TappedBytes};
pub use random::Random;
pub use world::{World, run};
