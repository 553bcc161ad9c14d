//! The bound on a token's feeds, and the clients that they read through.

use std::sync::{Arc, OnceLock};

use client::Client;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most partitions that the connections of one token may be reading at once.
const FEEDS_MAX: usize = 16_384;
/// An idle feed keeps a long poll with the leader. About twice this many fill a connection, and its other calls then wait.
const FEEDS_PER_CLIENT: usize = 2048;

pub struct FeedPlaces {
    clients: [(OnceLock<Client>, Arc<Semaphore>); FEEDS_MAX / FEEDS_PER_CLIENT],
    new_client: Box<dyn Fn() -> Client + Send + Sync>,
}

impl FeedPlaces {
    /// Other clients are made only once `first` has its share.
    pub fn new(first: Client, new_client: impl Fn() -> Client + Send + Sync + 'static) -> Self {
        let mut clients =
            std::array::from_fn(|_| (OnceLock::new(), Arc::new(Semaphore::new(FEEDS_PER_CLIENT))));
        clients[0].0 = first.into();
        Self { clients, new_client: Box::new(new_client) }
    }

    /// `None` if the token has all the feeds that it may.
    pub fn take(&self) -> Option<(Client, OwnedSemaphorePermit)> {
        self.clients.iter().find_map(|(client, places)| {
            let place = places.clone().try_acquire_owned().ok()?;
            Some((client.get_or_init(&self.new_client).clone(), place))
        })
    }
}
