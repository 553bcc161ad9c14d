//! The fuzz targets: each takes any bytes, and panics if Tallyfs mishandles them. See `docs/internals/testing.md`.

mod cluster;
mod damage;
mod draw;
mod targets;
mod wide_files;

pub use targets::TARGETS;
pub use targets::messages::{NOTICE_METHODS, methods};

/// The most that a target may allocate at once. No input is over a few hundred bytes, so anything that needs this much
/// has trusted a length that it was given.
const MEMORY_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    body: fn(&[u8]),
}

impl Target {
    pub fn named(name: &str) -> Option<Self> {
        TARGETS.iter().copied().find(|target| target.name == name)
    }

    pub fn run(self, input: &[u8]) {
        within_memory(MEMORY_BYTES_MAX, || (self.body)(input));
    }
}

/// Panics if `work` has more than `bytes_max` allocated at once, on this thread.
fn within_memory<T>(bytes_max: u64, work: impl FnOnce() -> T) -> T {
    let mut outcome = None;
    let peak = allocation_counter::measure(|| outcome = Some(work())).bytes_max;
    assert!(peak <= bytes_max, "{peak} bytes were allocated at once, where {bytes_max} should do");
    outcome.expect("the work has run")
}

fn encode(value: &(impl serde::Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("everything can be encoded")
}
