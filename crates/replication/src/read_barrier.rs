//! Showing that a primary hadn't been deposed when a read arrived, as Raft's ReadIndex does.
//!
//! S15: a read is answered only after a round that began after it arrived has got "not fenced" from all three replicas.
//! A batch is such a round. When none commits in time, one bare confirmation serves all the reads that are waiting.

/// Numbers the primary's requests to all three replicas, whether batches or bare confirmations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round(u64);

#[derive(Debug, Default)]
pub struct ReadBarrier {
    begun: Round,
    confirmed: Round,
    /// The round that the latest read is waiting for.
    wanted: Round,
    /// The last bare confirmation that was begun.
    bare: Round,
    /// The secondaries' answers to it, for as long as one is missing.
    answers: Option<[Option<bool>; 2]>,
}

impl ReadBarrier {
    /// The round that a read which arrives now must wait for.
    pub fn next_round(&self) -> Round {
        Round(self.begun.0 + 1)
    }

    pub fn begin_round(&mut self) -> Round {
        self.begun = self.next_round();
        self.begun
    }

    /// All three replicas have answered this round, and none was fenced.
    pub fn handle_confirmed(&mut self, round: Round) {
        assert!(round <= self.begun, "only a round that was begun is confirmed");
        self.confirmed = self.confirmed.max(round);
    }

    /// Whether a read that waits for `round` may be answered. If not, a bare confirmation is wanted.
    pub fn has_passed(&mut self, round: Round) -> bool {
        self.wanted = self.wanted.max(round);
        self.confirmed >= round
    }

    pub fn wants_confirmation(&self) -> bool {
        self.answers.is_none() && self.wanted > self.confirmed.max(self.bare)
    }

    /// Begins a bare confirmation, which the primary's own replica has already given.
    pub fn begin_confirmation(&mut self) {
        assert!(self.answers.is_none(), "one confirmation is under way at a time");
        self.bare = self.begin_round();
        self.answers = Some([None; 2]);
    }

    /// Takes one secondary's answer to the bare confirmation. Once both are in, it returns whether that succeeded.
    pub fn handle_answer(&mut self, secondary: usize, is_confirmed: bool) -> Option<bool> {
        let answers = self.answers.as_mut().expect("a confirmation is under way");
        assert!(answers[secondary].replace(is_confirmed).is_none(), "a secondary answers a round once");
        let by_both = answers[0]? & answers[1]?;
        self.answers = None;
        if by_both {
            self.handle_confirmed(self.bare);
        }
        Some(by_both)
    }
}
