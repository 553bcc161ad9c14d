//! Refusing an append that a gateway relayed, once its sender may have gone on without it (S25).

use std::mem;

use protocol::Refusal;
use protocol::level::Added;
use protocol::messages::fences::{AppendFence, LeaseTime, SenderId, Ticket};
use rustc_hash::FxHashMap;

/// A lease remembers between this many of its latest senders and twice as many.
const GENERATION_SENDERS: usize = 4096;

/// When a lease last took each sender's records.
#[derive(Default)]
pub struct Fences {
    newer: FxHashMap<SenderId, Taken>,
    older: FxHashMap<SenderId, Taken>,
    newer_began: LeaseTime,
    /// A sender that is in neither map has had nothing taken since.
    forgotten_until: LeaseTime,
}

#[derive(Clone, Copy)]
struct Taken {
    ticket: Ticket,
    at: LeaseTime,
    /// No other gateway has brought any since.
    elsewhere_until: LeaseTime,
}

impl Fences {
    /// Lets an append through, and notes its senders.
    pub fn admit(&mut self, fence: &AppendFence, now: LeaseTime) -> Result<(), Refusal> {
        if fence.expiry <= now {
            return Err(Refusal::Expired(Added));
        }
        let is_overtaken =
            |(sender, sent): &&(SenderId, LeaseTime)| *sent < self.taken_elsewhere(*sender, fence.ticket);
        if let Some(&(sender, _)) = fence.senders.iter().find(is_overtaken) {
            return Err(Refusal::Overtaken { added: Added, sender, now });
        }
        for &(sender, _) in &fence.senders {
            let elsewhere_until = self.taken_elsewhere(sender, fence.ticket);
            if self.newer.len() >= GENERATION_SENDERS {
                self.older = mem::take(&mut self.newer);
                self.forgotten_until = mem::replace(&mut self.newer_began, now);
            }
            self.newer.insert(sender, Taken { ticket: fence.ticket, at: now, elsewhere_until });
        }
        Ok(())
    }

    /// The latest time at which another gateway, or a later append of this one, may have brought the sender's records.
    fn taken_elsewhere(&self, sender: SenderId, ticket: Ticket) -> LeaseTime {
        match self.newer.get(&sender).or_else(|| self.older.get(&sender)) {
            Some(taken) if taken.ticket.gateway == ticket.gateway && taken.ticket.number < ticket.number => {
                taken.elsewhere_until
            }
            Some(taken) => taken.at,
            None => self.forgotten_until,
        }
    }
}

#[test]
fn an_append_is_refused_once_it_has_expired_or_been_overtaken_however_many_senders_follow() {
    let mut fences = Fences::default();
    let mut admits = |sender, sent, gateway, number, now| {
        let senders = vec![(SenderId(sender), LeaseTime(sent))];
        let fence = AppendFence { ticket: Ticket { gateway, number }, expiry: LeaseTime(100), senders };
        fences.admit(&fence, LeaseTime(now)).is_ok()
    };
    assert!(admits(0, 1, 1, 1, 10));
    assert!(admits(0, 2, 1, 3, 11), "an earlier append of its gateway has overtaken it");
    assert!(!admits(0, 2, 1, 2, 11));
    assert!(!admits(0, 3, 2, 1, 12));
    assert!(admits(1, 3, 2, 2, 12), "another sender has overtaken it");
    assert!(admits(0, 12, 2, 3, 13));
    assert!(!admits(0, 3, 2, 4, 14));
    assert!((2..3 * GENERATION_SENDERS as u64).all(|sender| admits(sender, 20, 3, sender, 20)));
    assert!(!admits(0, 12, 1, 4, 21));
    assert!(admits(0, 99, 1, 5, 99));
    assert!(!admits(0, 100, 1, 6, 100));
}
