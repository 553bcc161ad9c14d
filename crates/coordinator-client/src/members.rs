//! The coordinators that a caller knows of, and which of them to try next.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::members::{GetMembers, MEMBERS_REFRESH_INTERVAL};
use protocol::{Addr, Refusal};
use rpc::{CallError, Pool};

/// It is long because a timeout may close a connection that other calls are waiting on.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Members {
    known: Vec<Addr>,
    likely_leader: usize,
    /// The last member that was tried in its turn. Hints don't move this, so wrong hints keep no member from its turn.
    turn: usize,
}

impl Members {
    pub fn new(seeds: Vec<Addr>) -> Self {
        assert!(!seeds.is_empty(), "a cluster has at least one coordinator");
        Self { known: seeds, likely_leader: 0, turn: 0 }
    }

    pub fn likely_leader(&self) -> &Addr {
        &self.known[self.likely_leader]
    }

    pub fn learn(&mut self, addrs: &[Addr]) {
        addrs.iter().for_each(|addr| _ = self.add(addr));
    }

    fn add(&mut self, addr: &Addr) -> usize {
        self.known.iter().position(|known| known == addr).unwrap_or_else(|| {
            self.known.push(addr.clone());
            self.known.len() - 1
        })
    }

    /// Moves on from `from`, which didn't lead, to the hinted or the next member, unless another call already has.
    pub fn advance_leader(&mut self, from: &Addr, hint: Option<&Addr>) {
        if self.likely_leader() != from {
            return;
        }
        self.likely_leader = match hint.filter(|hint| *hint != from) {
            Some(hint) => self.add(hint),
            None => {
                self.turn = (self.turn + 1) % self.known.len();
                if self.turn == self.likely_leader {
                    self.turn = (self.turn + 1) % self.known.len();
                }
                self.turn
            }
        };
    }

    pub fn any_but(&self, addr: &Addr) -> Option<Addr> {
        let others: Vec<_> = self.known.iter().filter(|known| *known != addr).collect();
        others.get(runtime::random_below(others.len().max(1) as u64) as usize).copied().cloned()
    }
}

/// Learns of members while the leader is there to ask. A caller that it always answers would otherwise know only the
/// addresses that it was given, which may all be gone by the time that it needs another.
pub(crate) async fn refresh(members: Arc<Mutex<Members>>, pool: Arc<Pool>) {
    let is_leader = async |addr: &Addr| {
        let answer = pool.call(addr, &GetMembers, REFRESH_TIMEOUT).await;
        if let Ok(addrs) | Err(CallError::Refused(Refusal::NotLeader { members: addrs, .. })) = &answer {
            pool.note_advertised(addrs);
            members.lock().learn(addrs);
        }
        answer.is_ok()
    };
    loop {
        let likely_leader = members.lock().likely_leader().clone();
        if !is_leader(&likely_leader).await {
            // An idle caller doesn't notice that the leader has changed, and the one that it knew may be gone for good.
            runtime::sleep(runtime::jitter(MEMBERS_REFRESH_INTERVAL)).await;
            let other = members.lock().any_but(&likely_leader);
            let is_idle = *members.lock().likely_leader() == likely_leader;
            match other.filter(|_| is_idle) {
                Some(other) if is_leader(&other).await => {
                    members.lock().advance_leader(&likely_leader, Some(&other));
                }
                _ => continue,
            }
        }
        runtime::sleep(runtime::jitter(MEMBERS_REFRESH_INTERVAL)).await;
    }
}

#[test]
fn every_member_gets_its_turn_though_one_keeps_naming_a_dead_leader() {
    let [dead, stale, leader] = ["dead:1", "stale:1", "leader:1"].map(Addr::from);
    let mut members = Members::new(vec![dead.clone(), stale.clone(), leader.clone()]);
    members.advance_leader(&dead, None);
    members.advance_leader(&stale, Some(&dead));
    assert_eq!(*members.likely_leader(), dead);
    members.advance_leader(&dead, None);
    assert_eq!(*members.likely_leader(), leader);
}
