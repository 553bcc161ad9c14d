//! What the port counts, for the gateway's metrics.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use kafka_protocol::messages::ApiKey;
use parking_lot::Mutex;

pub struct Stats {
    /// By the name of the call.
    pub requests: Vec<(String, u64)>,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub failed_logins: u64,
    pub connections: usize,
    /// Whether the leader lists this gateway for clients.
    pub is_registered: bool,
}

#[derive(Default)]
pub struct Meter {
    requests: Mutex<BTreeMap<i16, (ApiKey, u64)>>,
    received_bytes: AtomicU64,
    sent_bytes: AtomicU64,
    failed_logins: AtomicU64,
}

impl Meter {
    pub fn count_request(&self, key: ApiKey, bytes: usize) {
        self.requests.lock().entry(key as i16).or_insert((key, 0)).1 += 1;
        self.received_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn count_response(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn count_failed_login(&self) {
        self.failed_logins.fetch_add(1, Ordering::Relaxed);
    }

    pub fn stats(&self, connections: usize, is_registered: bool) -> Stats {
        Stats {
            requests: self
                .requests
                .lock()
                .values()
                .map(|(key, count)| (format!("{key:?}"), *count))
                .collect(),
            received_bytes: self.received_bytes.load(Ordering::Relaxed),
            sent_bytes: self.sent_bytes.load(Ordering::Relaxed),
            failed_logins: self.failed_logins.load(Ordering::Relaxed),
            connections,
            is_registered,
        }
    }
}
