//! The load generator behind `bench`, `demo` and the fault lab: what is sent, to which file, and when.
//!
//! A [`Producer`] tells an [`Observer`] of every send and outcome. A [`Crowd`] is many of them, measured through a
//! [`Window`] and then checked by a [`ReadBack`], or meanwhile by [`Followers`].
//!
//! Every draw comes from a seed. MB is 10^6 payload bytes.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod access_log;
mod arrivals;
mod crowd;
mod followers;
mod layouts;
mod outstanding;
mod payloads;
mod popularity;
mod producer;
mod read_back;
mod sizes;
mod timer;
mod window;

use rand::{Rng as _, SeedableRng};

pub use arrivals::{Arrival, Arrivals, Rate, spread};
pub use crowd::{Crowd, Offer, Workload};
pub use followers::{Ages, Followers};
pub use layouts::{concurrent_leases, layouts};
pub use payloads::{Content, Label, MAX_PAYLOAD_BYTES, MIN_PAYLOAD_BYTES, Payloads, incompressible};
pub use popularity::Zipf;
pub use producer::{Attempt, Observer, Outcome, Pace, Producer, Record, Retry, Route};
pub use read_back::ReadBack;
pub use sizes::{BadSizes, Distribution, Sizes, Weighted};
pub use timer::Timer;
pub use window::{Figures, Window};

/// A generator whose output doesn't depend on the platform.
pub type Rng = rand::rngs::Xoshiro256PlusPlus;

/// One of a seed's many independent streams, so that draws in one never shift another's.
pub fn rng(seed: u64, stream: &[u64]) -> Rng {
    stream.iter().fold(Rng::seed_from_u64(seed), |mut rng, part| Rng::seed_from_u64(rng.next_u64() ^ part))
}
