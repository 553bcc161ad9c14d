//! Which writer a request's records get.
//!
//! On a wide file only one writer's records are in order, and one writer uses only one lease. So all of a shipper's
//! batches go through the same writer, and different shippers' are spread over several.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;

use crate::dedup::Label;

/// How many writers one token's shippers share for a file, and so how many leases they can spread over.
pub const WRITERS_PER_FILE: usize = 16;

/// Who sent a batch, as far as a gateway can tell: the producer that it names, or else its address. A connection
/// wouldn't do, since a shipper that sends one batch after another may use a new one for each.
#[derive(Clone, Copy)]
pub struct Shipper {
    hash: u64,
}

impl Shipper {
    pub fn new(label: Option<&Label>, peer: IpAddr) -> Self {
        let mut hasher = DefaultHasher::new();
        match label {
            Some(label) => label.producer.hash(&mut hasher),
            None => peer.hash(&mut hasher),
        }
        Self { hash: hasher.finish() }
    }

    pub fn writer_index(self) -> usize {
        self.hash as usize % WRITERS_PER_FILE
    }
}
