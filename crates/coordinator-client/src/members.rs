//! The coordinators that a caller knows of, and which of them to try next.

use std::collections::BTreeMap;

use protocol::Addr;

/// Searches that fail this often on the same members are taken to be in step with the calls between them.
const SEARCHES_IN_STEP: u64 = 3;

pub(crate) struct Members {
    known: Vec<Addr>,
    likely_leader: usize,
    /// The last member that was tried in its turn. Hints don't move this, so wrong hints keep no member from its turn.
    turn: usize,
    /// How many searches for the leader have failed since one succeeded, by the turns at which they began and ended.
    failed_searches: BTreeMap<(usize, usize), u64>,
}

impl Members {
    pub fn new(seeds: Vec<Addr>) -> Self {
        assert!(!seeds.is_empty(), "a cluster has at least one coordinator");
        Self { known: seeds, likely_leader: 0, turn: 0, failed_searches: BTreeMap::new() }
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

    pub fn turn(&self) -> usize {
        self.turn
    }

    pub fn handle_search_succeeded(&mut self) {
        self.failed_searches.clear();
    }

    /// Gives back the turns that a search for the leader has used since `from`, if searches keep using the same ones.
    ///
    /// A call runs out of time at each silent member. With two of those, searches and registrations that alternate would
    /// split the rest between them, and restarted members that get no registration never elect a leader (S18).
    pub fn handle_search_failed(&mut self, from: usize) {
        let count = self.failed_searches.entry((from, self.turn)).or_default();
        *count += 1;
        if *count >= SEARCHES_IN_STEP && from != self.turn {
            (self.likely_leader, self.turn) = (from, from);
        }
    }

    pub fn set_leader(&mut self, leader: &Addr) {
        self.likely_leader = self.add(leader);
    }

    pub fn any_but(&self, addr: &Addr) -> Option<Addr> {
        self.any(|known| known != addr)
    }

    /// One of the wanted members, at random.
    pub fn any(&self, is_wanted: impl Fn(&Addr) -> bool) -> Option<Addr> {
        let wanted: Vec<_> = self.known.iter().filter(|known| is_wanted(known)).collect();
        wanted.get(runtime::random_below(wanted.len().max(1) as u64) as usize).copied().cloned()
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

#[test]
fn registrations_between_failed_searches_reach_every_member_whichever_are_silent() {
    let addrs = ["a:1", "b:1", "c:1", "d:1", "e:1", "f:1", "g:1"].map(Addr::from);
    for silent in 1..1u32 << addrs.len() {
        // A call ends at the first silent member. Sets of members are bit masks.
        let call = |members: &mut Members| {
            let mut tried = 0u32;
            while tried & silent == 0 {
                tried |= 1u32 << members.likely_leader;
                members.advance_leader(&addrs[members.likely_leader], None);
            }
            tried
        };
        let (mut members, mut reached) = (Members::new(addrs.to_vec()), 0u32);
        for _ in 0..20 {
            let from = members.turn();
            call(&mut members);
            members.handle_search_failed(from);
            reached |= call(&mut members);
        }
        assert_eq!(reached.count_ones() as usize, addrs.len(), "{silent:b}");
    }
}
