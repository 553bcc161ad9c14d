//! The one rule that limits a lease's age: a tenth of its file's retention, within the bounds of the [`Config`].
//!
//! No trim passes an open lease, and a segment of a disk's log is freed only when all of its chunks have gone. So both keep
//! about a tenth more than retention asks for. A shorter life would only cost the writers more changes of lease.

use std::hash::BuildHasher;
use std::time::Duration;

use protocol::{FileId, LeaseId};
use runtime::Instant;
use rustc_hash::FxBuildHasher;

use super::Context;
use crate::Config;
use crate::catalog::{Catalog, Grant};

const RETENTION_DIVISOR: u32 = 10;

/// The longest that a lease of this file may last, by the file's limit on age.
pub fn limit(file: FileId, catalog: &Catalog, config: &Config) -> Duration {
    let age = catalog.retention_of(file).and_then(|(_, retention)| retention.age);
    age.map_or(Duration::MAX, |age| age / RETENTION_DIVISOR)
        .max(config.lease_age_min)
        .min(config.lease_age_max)
}

/// When a lease that begins to serve now is first checked. One that is inherited is at least as old as its first chunk, so
/// elections can't keep putting its end off.
pub fn first_check(grant: &Grant, cx: Context) -> Instant {
    let lease = grant.lease.id;
    let interval = jitter(cx.config.lease_age_min.min(cx.config.lease_age_max), lease);
    let left = |age| jitter(limit(lease.file, cx.catalog, cx.config), lease).saturating_sub(age);
    cx.now + first_chunk_age(grant, cx).map_or(interval, |age| interval.min(left(age)))
}

fn first_chunk_age(grant: &Grant, cx: Context) -> Option<Duration> {
    cx.uptime.since(cx.catalog.table().rows(grant.lease.id.file, grant.lease.first).next()?.finished())
}

/// When a lease that this leader has had `since` then is checked again, or `None` if it is to be handed over now. The checks
/// are frequent, since the file's rule may change.
pub fn next_check(grant: &Grant, since: Instant, cx: Context) -> Option<Instant> {
    let LeaseId { file, .. } = grant.lease.id;
    // Chunks above the lease's range count too, since it keeps them from being trimmed (W8), however little it takes itself.
    let rows = || cx.catalog.table().rows(file, grant.lease.first);
    if let Some(bytes) = cx.catalog.retention_of(file).and_then(|(_, retention)| retention.bytes) {
        let mut held_bytes = 0;
        let is_a_tenth = rows().any(|row| {
            held_bytes += row.digest().retained_bytes();
            held_bytes >= bytes / u64::from(RETENTION_DIVISOR)
        });
        if is_a_tenth {
            return None;
        }
    }
    let age = first_chunk_age(grant, cx).unwrap_or_default().max(cx.now - since);
    let left = jitter(limit(file, cx.catalog, cx.config), grant.lease.id).saturating_sub(age);
    (!left.is_zero()).then(|| first_check(grant, cx).min(cx.now + left))
}

/// Three to four quarters of `limit`, by the lease's id, so that leases which start together drift apart.
pub fn jitter(limit: Duration, lease: LeaseId) -> Duration {
    limit * (768 + (FxBuildHasher.hash_one(lease) % 256) as u32) / 1024
}
