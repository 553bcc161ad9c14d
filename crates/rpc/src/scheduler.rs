//! Sharing a node's threads between principals.
//!
//! A task that works for a client takes a turn from a [`FairQueue`] each time that it is polled, and is charged for as
//! long as the poll took. So a request holds nothing while it sleeps, and needs no declared cost. There are a few turns for
//! each thread, and spare ones for light users. Other tasks take none, and so wait behind only a few polls of clients', however many are ready to run.
//!
//! Connections that have yet to authenticate have a queue of their own, with one turn for every two threads, on every kind of node.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Principal;

use crate::{FairQueue, Turn};

/// A flood's turns can all be held up for milliseconds, by a thread that is preempted or busy with a long task.
const SPARE_TURNS_PER_THREAD: usize = 8;
/// With only one, threads stand idle while turns pass between tasks, and a crowd of clients falls behind.
const CLIENT_TURNS_PER_THREAD: usize = 16;
/// After this much of clients' work, turns are kept back until a thread has run its other tasks and polled the network.
/// A running task would otherwise always find a turn free, and tasks would run in the order of their arrival.
const CLIENT_TIME_SLICE: Duration = Duration::from_millis(1);
const UNAUTHENTICATED_TIME_SLICE: Duration = Duration::from_micros(200);

tokio::task_local! {
    static PRINCIPAL: Principal;
}

/// The client whose request this task is answering. `None` is the work of a node or an operator, and all clients'
/// work on a node that doesn't [share its threads](crate::Router::share_threads).
pub fn current_principal() -> Option<Principal> {
    PRINCIPAL.try_get().ok()
}

/// Whom a task is working for, unless that is a node or an operator.
#[derive(Clone, Copy)]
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
    slice_max: Duration,
    slice: Mutex<TimeSlice>,
}

#[derive(Default)]
struct TimeSlice {
    used: Duration,
    kept_back: Vec<Turn>,
}

impl Scheduler {
    /// A scheduler in which only unauthenticated connections wait for turns.
    pub fn for_unauthenticated() -> Self {
        let thread_count = (runtime::worker_count() / 2).max(1);
        Self { unauthenticated: Threads::new(thread_count, 1, UNAUTHENTICATED_TIME_SLICE), clients: None }
    }

    /// A scheduler in which clients do too.
    pub(crate) fn for_clients_too() -> Self {
        let clients = Threads::new(runtime::worker_count(), CLIENT_TURNS_PER_THREAD, CLIENT_TIME_SLICE);
        Self { clients: Some(clients), ..Self::for_unauthenticated() }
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
        while let Some((threads, principal)) = share().and_then(|share| self.queue_for(share)) {
            let turn = threads.queue.turn(principal).await;
            let began = runtime::now();
            let polled =
                poll_fn(|cx| Poll::Ready(PRINCIPAL.sync_scope(principal, || work.as_mut().poll(cx)))).await;
            threads.end_turn(turn, began.elapsed());
            match polled {
                Poll::Ready(output) => return output,
                Poll::Pending => futures::pending!(),
            }
        }
        work.await
    }
}

impl Threads {
    fn new(thread_count: usize, turns_per_thread: usize, slice_max: Duration) -> Arc<Self> {
        Arc::new(Self {
            queue: FairQueue::with_spare_turns(
                turns_per_thread * thread_count,
                SPARE_TURNS_PER_THREAD * thread_count,
            ),
            slice_max,
            slice: Mutex::default(),
        })
    }

    fn end_turn(self: &Arc<Self>, mut turn: Turn, cost: Duration) {
        turn.charge(cost);
        let mut slice = self.slice.lock();
        slice.used += cost;
        if slice.used < self.slice_max {
            return;
        }
        slice.kept_back.push(turn);
        if slice.kept_back.len() == 1 {
            let threads = self.clone();
            runtime::spawn(async move {
                runtime::yield_now().await;
                let ended = mem::take(&mut *threads.slice.lock());
                drop(ended);
            });
        }
    }
}
