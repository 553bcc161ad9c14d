//! An exhaustive model of when a leader may go on past a lease (S3).
//!
//! The primary is out of that leader's reach. It asks three members for renewals, in rounds whose messages are delayed or lost,
//! while the members restart and forget. The promise is that the lease is never live once the leader has gone on.
//! Every time is an age in ticks, which stops growing once it no longer matters.

use std::collections::{BTreeSet, VecDeque};

const LEASE_TICKS: u8 = 3;
/// The leader's check of the stays is modelled as lasting at most this long.
const CHECK_TICKS: u8 = 1;
const AGE_MAX: u8 = LEASE_TICKS + CHECK_TICKS;
const QUORUM: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub renewer: Renewer,
    /// A round of stays must be complete within this.
    pub stay_ticks: u8,
    pub breach: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Renewer {
    /// Any member gives a stay at any time, and the leader asks when each last did.
    Stays,
    /// Members confirm an earlier leader until they vote, and each vote says when that last was.
    EarlierLeader,
}

/// A departure from the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    ReviveALapsedLease,
    TakeOneStay,
    AskOneMember,
    ForgetAtARestart,
    RecallAtOnce,
    RecallFromOneMember,
    TakeALateRound,
    TakeEachAnswerAsOfItsOwnTime,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    /// Since this process last helped to renew.
    helped: u8,
    /// Since an earlier process may have.
    forgotten: u8,
    uptime: u8,
}

/// Answers that are being collected.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Round {
    age: u8,
    /// A bit for each member.
    answers: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    lease_left: u8,
    members: [Member; 3],
    renewal: Option<Round>,
    /// The check of the stays, or the election.
    check: Option<Round>,
    /// Since the latest time that a vote has given.
    inherited: u8,
    has_gone_on: bool,
}

impl Member {
    fn age(self) -> u8 {
        self.helped.min(self.forgotten)
    }
}

impl Scope {
    /// Gives the number of states, or the promise that one of them breaks.
    pub fn explore(self) -> Result<usize, &'static str> {
        let helped = if self.renewer == Renewer::Stays { AGE_MAX } else { 0 };
        let first = State {
            lease_left: LEASE_TICKS,
            members: [Member { helped, forgotten: AGE_MAX, uptime: self.stay_ticks + 1 }; 3],
            renewal: None,
            check: None,
            inherited: if self.renewer == Renewer::Stays { 0 } else { AGE_MAX },
            has_gone_on: false,
        };
        let mut seen = BTreeSet::from([first]);
        let mut unexplored = VecDeque::from([first]);
        while let Some(state) = unexplored.pop_front() {
            if state.has_gone_on && state.lease_left > 0 {
                return Err("no lease is live once a leader has gone on past it");
            }
            unexplored.extend(self.successors(state).into_iter().filter(|next| seen.insert(*next)));
        }
        seen.iter().any(|it| it.has_gone_on).then_some(seen.len()).ok_or("a leader can go on")
    }

    fn has(self, breach: Breach) -> bool {
        self.breach == Some(breach)
    }

    fn quorum_unless(self, breach: Breach) -> u32 {
        if self.has(breach) { 1 } else { QUORUM }
    }

    fn successors(self, state: State) -> Vec<State> {
        let mut successors = vec![self.tick(state), State { renewal: Some(Round::default()), ..state }];
        successors
            .extend([self.renew(state), self.begin_check(state), self.go_on(state)].into_iter().flatten());
        for nth in 0..3 {
            let steps = [self.help(state, nth), self.answer(state, nth), self.recall(state, nth)];
            successors.extend(steps.into_iter().flatten().chain([self.restart(state, nth)]));
        }
        successors
    }

    fn tick(self, mut state: State) -> State {
        let older = |age: u8| AGE_MAX.min(age + 1);
        let within = |round: Option<Round>, age_max| {
            round.map(|it| Round { age: it.age + 1, ..it }).filter(|it| it.age <= age_max)
        };
        let is_timed = self.renewer == Renewer::Stays && !self.has(Breach::TakeALateRound);
        state.renewal = within(state.renewal, if is_timed { self.stay_ticks } else { LEASE_TICKS });
        if self.renewer == Renewer::Stays {
            state.check = within(state.check, CHECK_TICKS);
        }
        state.lease_left = state.lease_left.saturating_sub(1);
        state.inherited = older(state.inherited);
        for Member { helped, forgotten, uptime } in &mut state.members {
            (*helped, *forgotten) = (older(*helped), older(*forgotten));
            *uptime = (*uptime + 1).min(self.stay_ticks + 1);
        }
        state
    }

    fn help(self, mut state: State, nth: usize) -> Option<State> {
        let has_voted = self.renewer == Renewer::EarlierLeader
            && state.check.is_some_and(|it| it.answers >> nth & 1 == 1);
        state.renewal.as_mut().filter(|_| !has_voted)?.answers |= 1 << nth;
        state.members[nth].helped = 0;
        Some(state)
    }

    fn renew(self, mut state: State) -> Option<State> {
        let round = state
            .renewal
            .take()
            .filter(|it| it.answers.count_ones() >= self.quorum_unless(Breach::TakeOneStay))?;
        let may_revive = self.renewer == Renewer::EarlierLeader || self.has(Breach::ReviveALapsedLease);
        if state.lease_left > 0 || may_revive {
            state.lease_left = state.lease_left.max(LEASE_TICKS - round.age);
        }
        Some(state)
    }

    /// The stays are checked once the last renewal by a leader has run out. There is only one election.
    fn begin_check(self, state: State) -> Option<State> {
        let is_due = match self.renewer {
            Renewer::Stays => state.inherited >= LEASE_TICKS,
            Renewer::EarlierLeader => state.check.is_none(),
        };
        is_due.then_some(State { check: Some(Round::default()), ..state })
    }

    fn answer(self, mut state: State, nth: usize) -> Option<State> {
        let (check, age) = (state.check.as_mut()?, state.members[nth].age());
        let check_age = if self.has(Breach::TakeEachAnswerAsOfItsOwnTime) { 0 } else { check.age };
        match self.renewer {
            Renewer::Stays if age < LEASE_TICKS + check_age => return None,
            Renewer::Stays => {}
            Renewer::EarlierLeader => state.inherited = state.inherited.min(age),
        }
        check.answers |= 1 << nth;
        Some(state)
    }

    fn go_on(self, state: State) -> Option<State> {
        let has_heard = state.check?.answers.count_ones() >= self.quorum_unless(Breach::AskOneMember);
        (has_heard && state.inherited >= LEASE_TICKS).then_some(State { has_gone_on: true, ..state })
    }

    fn restart(self, mut state: State, nth: usize) -> State {
        let forgotten = if self.has(Breach::ForgetAtARestart) { AGE_MAX } else { 0 };
        state.members[nth] = match self.renewer {
            Renewer::Stays => Member { helped: AGE_MAX, forgotten, uptime: 0 },
            // Nothing is recalled, so one age will do.
            Renewer::EarlierLeader => Member { helped: forgotten, ..state.members[nth] },
        };
        state
    }

    /// A restarted member learns from the others when it can last have given a stay that counted.
    fn recall(self, mut state: State, nth: usize) -> Option<State> {
        let [one, other] = [1, 2].map(|step| state.members[(nth + step) % 3].age());
        let recalled = if self.has(Breach::RecallFromOneMember) { one } else { one.min(other) };
        let member = &mut state.members[nth];
        let is_due = member.uptime > self.stay_ticks || self.has(Breach::RecallAtOnce);
        member.forgotten = member.forgotten.max(recalled);
        (is_due && self.renewer == Renewer::Stays).then_some(state)
    }
}
