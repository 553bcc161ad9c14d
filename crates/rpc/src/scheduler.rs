//! Sharing a node's threads between principals.
//!
//! A task that works for a client needs a turn from a [`FairQueue`] for each poll, and is charged for as long as the poll
//! took. So a request holds nothing while it sleeps, and needs no declared cost. Waking such a task only puts it in line,
//! and the runtime hears of it once it has its turn. There are a few turns for each thread, and spare ones for light users.
//! Other tasks take none, and so wait behind only a few polls of clients', however many have been woken.
//!
//! Connections that have yet to authenticate have a queue of their own, which is sized for half of the threads, on every kind of node.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Principal;

use crate::{FairQueue, Turn};

/// A flood's turns can all be held up for milliseconds, by a thread that is preempted or busy with a long task.
const SPARE_TURNS_PER_THREAD: usize = 8;
/// With only one, threads stand idle while turns pass between tasks, and a crowd of clients falls behind.
const TURNS_PER_THREAD: usize = 8;
/// How much of unauthenticated connections' work may be under way for each thread that they get. That is a few TLS
/// handshakes. A busy thread looks at the network only every few milliseconds, and does no more than this in between.
const UNAUTHENTICATED_BACKLOG_PER_THREAD: Duration = Duration::from_millis(1);
/// How much bulk work may be under way for each thread. That is the copying of a megabyte or two.
const BULK_BACKLOG_PER_THREAD: Duration = Duration::from_micros(500);
/// A thread that has tasks to run looks at the network only after dozens of polls. So after a poll this long, its turn is
/// kept back until a thread has done that. Keeping back quick ones too would only leave threads idle.
const LONG_POLL_MIN: Duration = Duration::from_micros(100);

tokio::task_local! {
    static PRINCIPAL: Principal;
}

/// The client whose request this task is answering. `None` is the work of a node or an operator, and all clients'
/// work on a server that doesn't [share its threads](crate::Router::share_threads).
pub fn current_principal() -> Option<Principal> {
    PRINCIPAL.try_get().ok()
}

/// Whom a task is working for, unless that is a node or an operator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Share {
    /// The address of a connection that has yet to make an authorized request.
    Unauthenticated(Principal),
    Client(Principal),
}

/// Gives out turns on a node's threads.
#[derive(Clone)]
pub struct Scheduler {
    unauthenticated: Arc<Threads>,
    clients: Option<Arc<Threads>>,
}

struct Threads {
    queue: Arc<FairQueue>,
    kept_back: Mutex<Vec<Turn>>,
}

/// A task that takes turns. This is also the waker that its work is polled with.
pub(crate) struct ClientTask {
    threads: Arc<Threads>,
    principal: Principal,
    /// The queue's lock is never taken under this one, so no turn is dropped under it either.
    state: Mutex<TaskState>,
}

#[derive(Default)]
struct TaskState {
    /// Its work has been woken, and has yet to be polled.
    is_woken: bool,
    turn: Option<Turn>,
    /// The runtime's own waker for the task.
    waker: Option<Waker>,
    has_left: bool,
}

/// Takes a task out of the line when dropped. Its wakers may outlive it.
struct Leaving(Arc<ClientTask>);

impl Scheduler {
    /// A scheduler in which only unauthenticated connections wait for turns.
    pub fn for_unauthenticated() -> Self {
        let thread_count = (runtime::worker_count() / 2).max(1);
        let unauthenticated = Threads::new(thread_count);
        unauthenticated.queue.set_backlog_max(UNAUTHENTICATED_BACKLOG_PER_THREAD * thread_count as u32);
        Self { unauthenticated, clients: None }
    }

    /// A scheduler in which clients do too.
    pub(crate) fn for_clients_too() -> Self {
        let clients = Threads::new(runtime::worker_count());
        Self { clients: Some(clients), ..Self::for_unauthenticated() }
    }

    /// A scheduler for those of clients' tasks whose polls are long. Other tasks then wait behind only a poll or two of those.
    pub fn for_bulk_work() -> Self {
        let scheduler = Self::for_clients_too();
        let backlog_max = BULK_BACKLOG_PER_THREAD * runtime::worker_count() as u32;
        scheduler.clients.iter().for_each(|it| it.queue.set_backlog_max(backlog_max));
        scheduler
    }

    fn queue_for(&self, share: Share) -> Option<(&Arc<Threads>, Principal)> {
        match share {
            Share::Unauthenticated(address) => Some((&self.unauthenticated, address)),
            Share::Client(principal) => self.clients.as_ref().zip(Some(principal)),
        }
    }

    /// Runs `work` in the share of whichever principal it is working for at each poll.
    pub async fn run<F: Future>(
        &self,
        share: impl Fn() -> Option<Share>,
        mut work: Pin<&mut F>,
    ) -> F::Output {
        while let Some(current) = share()
            && let Some((threads, principal)) = self.queue_for(current)
        {
            let task = Arc::new(ClientTask { threads: threads.clone(), principal, state: Mutex::default() });
            let (waker, Leaving(task)) = (Waker::from(task.clone()), &Leaving(task));
            waker.wake_by_ref();
            let polling = poll_fn(|context| {
                let Some(turn) = task.take_turn(context.waker()) else { return Poll::Pending };
                let began = runtime::now();
                let polled =
                    PRINCIPAL.sync_scope(principal, || work.as_mut().poll(&mut Context::from_waker(&waker)));
                threads.end_turn(turn, began.elapsed());
                match polled {
                    Poll::Pending if share() != Some(current) => Poll::Ready(None),
                    polled => polled.map(Some),
                }
            });
            if let Some(output) = polling.await {
                return output;
            }
        }
        work.await
    }
}

impl Threads {
    fn new(thread_count: usize) -> Arc<Self> {
        let queue = FairQueue::with_spare_turns(
            TURNS_PER_THREAD * thread_count,
            SPARE_TURNS_PER_THREAD * thread_count,
        );
        Arc::new(Self { queue, kept_back: Mutex::default() })
    }

    fn end_turn(self: &Arc<Self>, mut turn: Turn, cost: Duration) {
        turn.charge(cost);
        if cost < LONG_POLL_MIN {
            return;
        }
        let mut kept_back = self.kept_back.lock();
        kept_back.push(turn);
        if kept_back.len() == 1 {
            let threads = self.clone();
            runtime::spawn(async move {
                runtime::yield_now().await;
                let ended = mem::take(&mut *threads.kept_back.lock());
                drop(ended);
            });
        }
    }
}

impl ClientTask {
    pub fn grant(&self, turn: Turn) {
        let mut state = self.state.lock();
        if state.has_left {
            drop(state);
            return drop(turn);
        }
        state.turn = Some(turn);
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub fn has_left(&self) -> bool {
        self.state.lock().has_left
    }

    /// Gives the turn that the task has been granted, if any. `waker` is woken at the next grant.
    fn take_turn(&self, waker: &Waker) -> Option<Turn> {
        let mut state = self.state.lock();
        state.waker = Some(waker.clone());
        let turn = state.turn.take()?;
        state.is_woken = false;
        Some(turn)
    }
}

impl Wake for ClientTask {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let was_woken = mem::replace(&mut self.state.lock().is_woken, true);
        if !was_woken {
            self.threads.queue.turn_for(self.principal, self);
        }
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        let left = TaskState { is_woken: true, has_left: true, ..TaskState::default() };
        let held = mem::replace(&mut *self.0.state.lock(), left);
        drop(held);
    }
}
