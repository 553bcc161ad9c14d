//! When each claim on a pool's range lapses (T12). Only the leader knows, and a new leader starts every claim's time afresh.

use std::collections::{BTreeMap, VecDeque};

use protocol::Nonce;
use protocol::messages::consumers::{CLAIM_TIMEOUT, ConsumerId};
use runtime::Instant;

use crate::catalog::RangeClaim;

/// A release overtakes its claim by no more than a few entries of the log.
const RELEASES_KEPT: usize = 1024;

pub struct ClaimDeadlines {
    /// The deadline of a claim that isn't listed.
    inherited: Instant,
    pools: BTreeMap<ConsumerId, PoolDeadlines>,
    /// The latest claims to have been released, some of which may have yet to get their ranges.
    released: VecDeque<Nonce>,
}

struct PoolDeadlines {
    by_claim: BTreeMap<Nonce, Instant>,
    /// No claim lapses before this, so that a busy pool's claims are seldom searched.
    earliest: Instant,
}

impl ClaimDeadlines {
    pub fn new(elected: Instant) -> Self {
        Self { inherited: elected + CLAIM_TIMEOUT, pools: BTreeMap::new(), released: VecDeque::new() }
    }

    pub fn note_release(&mut self, claim: Nonce) {
        self.released.truncate(RELEASES_KEPT - 1);
        self.released.push_front(claim);
    }

    pub fn was_released(&self, claim: Nonce) -> bool {
        self.released.contains(&claim)
    }

    pub fn set(&mut self, pool: ConsumerId, claim: Nonce, deadline: Instant) {
        let pool = self.pool(pool);
        pool.by_claim.insert(claim, deadline);
        pool.earliest = pool.earliest.min(deadline);
    }

    /// Those of a pool's claims that have lapsed, in order. `claims` are all that it has.
    pub fn lapsed(&mut self, pool: ConsumerId, claims: &[RangeClaim], now: Instant) -> Vec<Nonce> {
        let inherited = self.inherited;
        let pool = self.pool(pool);
        if now < pool.earliest {
            return Vec::new();
        }
        let nonces = claims.iter().map(|claim| claim.nonce);
        pool.by_claim =
            nonces.clone().map(|it| (it, pool.by_claim.get(&it).copied().unwrap_or(inherited))).collect();
        pool.earliest = pool.by_claim.values().copied().min().unwrap_or(now);
        nonces.filter(|nonce| pool.by_claim[nonce] <= now).collect()
    }

    /// Forgets the pools whose claims have all lapsed, once unlisted claims count as lapsed too.
    pub fn prune(&mut self, now: Instant) {
        if self.inherited <= now {
            self.pools.retain(|_, pool| pool.by_claim.values().any(|deadline| now < *deadline));
        }
    }

    fn pool(&mut self, id: ConsumerId) -> &mut PoolDeadlines {
        self.pools
            .entry(id)
            .or_insert_with(|| PoolDeadlines { by_claim: BTreeMap::new(), earliest: Instant::BOOT })
    }
}

#[test]
fn a_claim_lapses_when_it_is_released_or_has_gone_unrenewed_under_this_leader() {
    use protocol::RecordNumber;

    let at = |seconds| Instant::BOOT + std::time::Duration::from_secs(seconds);
    let claims =
        [1, 2, 3].map(|it| RangeClaim { numbers: RecordNumber(it)..RecordNumber(it + 1), nonce: Nonce(it) });
    let (mut deadlines, pool) = (ClaimDeadlines::new(at(100)), ConsumerId(1));
    assert_eq!(deadlines.lapsed(pool, &claims, at(101)), []);
    deadlines.set(pool, Nonce(2), at(150));
    deadlines.set(pool, Nonce(3), at(105));
    deadlines.prune(at(106));
    assert_eq!(deadlines.lapsed(pool, &claims, at(106)), [Nonce(3)]);
    deadlines.prune(at(130));
    assert_eq!(deadlines.lapsed(pool, &claims, at(130)), [Nonce(1), Nonce(3)]);
    deadlines.prune(at(150));
    assert!(deadlines.pools.is_empty());
    assert_eq!(deadlines.lapsed(pool, &claims, at(150)).len(), 3);
}
