//! Start-time fair queueing between principals, for any work of which a node does only so much at once.
//!
//! Each piece of work waits for a turn, and is then charged the time that it really took. The next turn goes to the
//! waiting principal that has been charged least. No turn is left unused while anyone waits, so a principal that is
//! alone gets them all. Nobody is passed over for long, however much it has been charged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Principal;
use runtime::Instant;
use tokio::sync::oneshot;

use crate::scheduler::ClientTask;

/// The least that a turn is charged, so that principals whose work is too quick to time still alternate.
const COST_MIN: Duration = Duration::from_micros(1);
/// How much a principal may save up by asking for less than its share. A charge is mostly noise when a thread is preempted
/// or waits for a lock, and one such charge mustn't put a light user behind a flood.
const CREDIT_MAX: Duration = Duration::from_millis(20);
/// A principal's estimate is a moving average of about this many of its turns.
const ESTIMATE_TURNS: u32 = 16;
/// A principal that has had no turn for this long may be forgotten, with its debt and its estimate.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A principal goes next once it has been passed over this many times, and twice more for each principal in line. In a
/// crowd of thousands, a charge of a few milliseconds would otherwise cost it seconds.
const PASSED_OVER_MAX: u64 = 256;

pub struct FairQueue(Mutex<State>);

struct State {
    turns_max: usize,
    spare_turns: usize,
    backlog_max: Duration,
    turns: usize,
    /// The sum of the estimates of the turns under way.
    backlog: Duration,
    /// Virtual time: what the principal that got the latest turn had been charged, unless one in line had less.
    virtual_time: Duration,
    accounts: BTreeMap<Principal, Account>,
    /// The principals that have waiters, by what they have been charged.
    line: BTreeSet<(Duration, Principal)>,
    /// The same principals, by [`Account::waiting_since`].
    by_wait: BTreeSet<(u64, Principal)>,
    turns_begun: u64,
    /// Idle accounts are dropped when there are this many accounts.
    prune_at: usize,
}

struct Account {
    /// Turns under way count for their estimates.
    charged: Duration,
    estimate: Duration,
    turns: usize,
    last_turn: Instant,
    waiters: VecDeque<Waiter>,
    /// [`State::turns_begun`] when it joined the line, or at its last turn if that was later.
    waiting_since: u64,
}

enum Waiter {
    Future(oneshot::Sender<Turn>),
    Task(Arc<ClientTask>),
}

/// The right to do one piece of work, until this is dropped. It should be kept by whatever does the work, which may
/// outlast the request.
pub struct Turn {
    queue: Arc<FairQueue>,
    principal: Principal,
    estimate: Duration,
    cost: Duration,
}

impl FairQueue {
    /// A queue that has `turns_max` turns under way at most.
    pub fn new(turns_max: usize) -> Arc<Self> {
        Self::with_spare_turns(turns_max, 0)
    }

    /// A queue with further turns for the principals that have been using less than their share. Those then needn't even
    /// wait for a flood's turn to end.
    pub fn with_spare_turns(turns_max: usize, spare_turns: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            turns_max,
            spare_turns,
            backlog_max: Duration::MAX,
            turns: 0,
            backlog: Duration::ZERO,
            virtual_time: Duration::ZERO,
            accounts: BTreeMap::new(),
            line: BTreeSet::new(),
            by_wait: BTreeSet::new(),
            turns_begun: 0,
            prune_at: 0,
        })))
    }

    /// Waits for a turn. One principal's turns come in the order in which it asked for them.
    pub async fn turn(self: &Arc<Self>, principal: Principal) -> Turn {
        let (waiter, granted) = oneshot::channel();
        if let Some(turn) = self.begin_or_enqueue(principal, || Waiter::Future(waiter)) {
            return turn;
        }
        granted.await.expect("a waiter is dropped only once it has given up")
    }

    /// Gives `task` a turn, now or later. Wakers call this from outside any task, so it doesn't read the clock.
    pub(crate) fn turn_for(self: &Arc<Self>, principal: Principal, task: &Arc<ClientTask>) {
        if let Some(turn) = self.begin_or_enqueue(principal, || Waiter::Task(task.clone())) {
            task.grant(turn);
        }
    }

    fn begin_or_enqueue(
        self: &Arc<Self>,
        principal: Principal,
        waiter: impl FnOnce() -> Waiter,
    ) -> Option<Turn> {
        let mut state = self.0.lock();
        state.open_account(principal);
        if state.has_room(state.has_credit(principal)) {
            return Some(state.begin_turn(self, principal));
        }
        state.enqueue(principal, waiter());
        None
    }

    /// Turns that are under way run to their end.
    pub fn set_turns_max(self: &Arc<Self>, turns_max: usize) {
        self.change(|state| state.turns_max = turns_max);
    }

    /// For work that is pipelined, where a newcomer also waits for the turns under way. No turn begins while those are
    /// expected to cost `backlog_max`, going by what each principal's last turns cost.
    pub fn set_backlog_max(self: &Arc<Self>, backlog_max: Duration) {
        self.change(|state| state.backlog_max = backlog_max);
    }

    /// Makes a change, and gives out the turns that it has made room for.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let grants: Vec<_> = {
            let mut state = self.0.lock();
            change(&mut state);
            std::iter::from_fn(|| state.next_in_line(self)).collect()
        };
        // This is outside the lock, since a turn is dropped here if its waiter has only just given up.
        for (waiter, turn) in grants {
            match waiter {
                Waiter::Future(waiter) => drop(waiter.send(turn)),
                Waiter::Task(task) => task.grant(turn),
            }
        }
    }
}

impl Waiter {
    fn is_closed(&self) -> bool {
        match self {
            Self::Future(waiter) => waiter.is_closed(),
            Self::Task(task) => task.has_left(),
        }
    }
}

impl State {
    fn has_credit(&self, principal: Principal) -> bool {
        self.accounts[&principal].charged + CREDIT_MAX / 2 < self.virtual_time
    }

    fn has_room(&self, may_take_spare: bool) -> bool {
        let spare_turns = if may_take_spare { self.spare_turns } else { 0 };
        self.turns < self.turns_max + spare_turns && self.backlog < self.backlog_max
    }

    fn prune(&mut self) {
        if self.accounts.len() >= self.prune_at {
            self.accounts.retain(|_, it| {
                it.turns > 0 || !it.waiters.is_empty() || it.last_turn.elapsed() < IDLE_TIMEOUT
            });
            self.prune_at = 2 * self.accounts.len() + 1;
        }
    }

    fn open_account(&mut self, principal: Principal) {
        let account = self.accounts.entry(principal).or_insert_with(|| Account {
            charged: Duration::ZERO,
            estimate: COST_MIN,
            turns: 0,
            last_turn: Instant::BOOT,
            waiters: VecDeque::new(),
            waiting_since: 0,
        });
        if account.waiters.is_empty() {
            account.charged = account.charged.max(self.virtual_time.saturating_sub(CREDIT_MAX));
            account.waiting_since = self.turns_begun;
        }
    }

    /// Changes an account, and keeps its place in the line true.
    fn update<T>(&mut self, principal: Principal, update: impl FnOnce(&mut Account) -> T) -> T {
        let account = self.accounts.get_mut(&principal).expect("an account in use is kept");
        self.line.remove(&(account.charged, principal));
        self.by_wait.remove(&(account.waiting_since, principal));
        let updated = update(account);
        if !account.waiters.is_empty() {
            self.line.insert((account.charged, principal));
            self.by_wait.insert((account.waiting_since, principal));
        }
        updated
    }

    fn enqueue(&mut self, principal: Principal, waiter: Waiter) {
        self.update(principal, |account| {
            while account.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            account.waiters.push_back(waiter);
        });
    }

    fn next_in_line(&mut self, queue: &Arc<FairQueue>) -> Option<(Waiter, Turn)> {
        loop {
            let (&(since, longest_waiting), &(_, least_charged)) =
                self.by_wait.first().zip(self.line.first())?;
            let is_overdue = self.turns_begun - since > PASSED_OVER_MAX + 2 * self.line.len() as u64;
            let principal = if is_overdue { longest_waiting } else { least_charged };
            // Light users take spare turns as they arrive, so there may never be room for an ordinary one.
            if !self.has_room(is_overdue || self.has_credit(principal)) {
                return None;
            }
            let waiter = self.update(principal, |account| account.waiters.pop_front())?;
            if !waiter.is_closed() {
                return Some((waiter, self.begin_turn(queue, principal)));
            }
        }
    }

    fn begin_turn(&mut self, queue: &Arc<FairQueue>, principal: Principal) -> Turn {
        self.turns_begun += 1;
        let turns_begun = self.turns_begun;
        let (start, estimate) = self.update(principal, |account| {
            account.waiting_since = turns_begun;
            let start = account.charged;
            account.charged += account.estimate;
            account.turns += 1;
            (start, account.estimate)
        });
        // An overdue principal may be far ahead of the line, which would then go before every newcomer.
        let least_charged = self.line.first().map_or(start, |(charged, _)| start.min(*charged));
        self.virtual_time = self.virtual_time.max(least_charged);
        self.turns += 1;
        self.backlog += estimate;
        Turn { queue: queue.clone(), principal, estimate, cost: Duration::ZERO }
    }

    fn end_turn(&mut self, turn: &Turn) {
        let cost = turn.cost.max(COST_MIN);
        self.turns -= 1;
        self.backlog -= turn.estimate;
        self.update(turn.principal, |account| {
            account.charged = account.charged + cost - turn.estimate;
            account.estimate = (account.estimate * (ESTIMATE_TURNS - 1) + cost) / ESTIMATE_TURNS;
            account.turns -= 1;
            account.last_turn = runtime::now();
        });
        self.prune();
    }
}

impl Turn {
    /// Adds to what the turn has cost.
    pub fn charge(&mut self, cost: Duration) {
        self.cost += cost;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.queue.change(|state| state.end_turn(self));
    }
}
