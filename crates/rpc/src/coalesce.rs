//! One call to another node, for all the callers that have the same question.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use runtime::{Instant, Task};
use tokio::sync::SetOnce;

/// The calls that are under way, by question. A call runs in a task of its own, and is dropped once no caller awaits it.
pub struct Coalescer<K, V>(Arc<Mutex<Questions<K, V>>>);

struct Questions<K, V> {
    by_key: BTreeMap<K, Question<V>>,
    /// How many there may be before those that nobody is asking are dropped.
    prune_at: usize,
}

struct Question<V> {
    sent: Weak<Flight<V>>,
    /// The call that will be sent once `sent` is over.
    next: Weak<Flight<V>>,
    /// An answer, and when it goes stale.
    kept: Option<(V, Instant)>,
}

struct Flight<V> {
    answer: Arc<SetOnce<V>>,
    _task: Task,
}

impl<K, V> Default for Coalescer<K, V> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Questions { by_key: BTreeMap::new(), prune_at: 0 })))
    }
}

impl<K: Ord + Clone + Send + 'static, V: Clone + Send + Sync + 'static> Coalescer<K, V> {
    /// Gives an answer that has been kept, or that of the call under way, and otherwise makes the `call`. `keep` says for how long
    /// its answer may be given again. This is only for answers that are still right when they are late.
    pub async fn join(
        &self,
        key: K,
        keep: fn(&V) -> Duration,
        call: impl Future<Output = V> + Send + 'static,
    ) -> V {
        let flight = {
            let mut questions = self.0.lock();
            let question = questions.get(&key);
            if let Some(answer) = question.kept_answer() {
                return answer.clone();
            }
            question.sent.upgrade().unwrap_or_else(|| {
                let flight = self.start(key, None, keep, call);
                question.sent = Arc::downgrade(&flight);
                flight
            })
        };
        flight.answer.wait().await.clone()
    }

    /// Gives the answer of a call that is sent after this begins, and so reflects all that happened before. Callers that arrive
    /// while one call is under way share the next.
    pub async fn fresh(&self, key: K, call: impl Future<Output = V> + Send + 'static) -> V {
        let flight = {
            let mut questions = self.0.lock();
            let question = questions.get(&key);
            question.next.upgrade().unwrap_or_else(|| {
                let flight = self.start(key, question.sent.upgrade(), |_| Duration::ZERO, call);
                question.next = Arc::downgrade(&flight);
                flight
            })
        };
        flight.answer.wait().await.clone()
    }

    /// The answer that [`join`](Self::join) would give at once, if any.
    pub fn kept(&self, key: &K) -> Option<V> {
        self.0.lock().by_key.get(key)?.kept_answer().cloned()
    }

    fn start(
        &self,
        key: K,
        earlier: Option<Arc<Flight<V>>>,
        keep: fn(&V) -> Duration,
        call: impl Future<Output = V> + Send + 'static,
    ) -> Arc<Flight<V>> {
        Arc::new_cyclic(|flight: &Weak<Flight<V>>| {
            let (questions, flight, answer) = (self.0.clone(), flight.clone(), Arc::new(SetOnce::new()));
            let shared_answer = answer.clone();
            let task = Task::spawn(async move {
                if let Some(earlier) = earlier {
                    earlier.answer.wait().await;
                }
                questions.lock().get(&key).handle_sending(&flight);
                let outcome = call.await;
                questions.lock().get(&key).handle_answer(&flight, &outcome, keep(&outcome));
                let _ = shared_answer.set(outcome);
            });
            Flight { answer, _task: task }
        })
    }
}

impl<K: Ord + Clone, V> Questions<K, V> {
    fn get(&mut self, key: &K) -> &mut Question<V> {
        if self.by_key.len() >= self.prune_at {
            self.by_key.retain(|_, question| question.is_in_use());
            self.prune_at = 2 * self.by_key.len() + 16;
        }
        self.by_key.entry(key.clone()).or_insert(Question {
            sent: Weak::new(),
            next: Weak::new(),
            kept: None,
        })
    }
}

impl<V> Question<V> {
    fn kept_answer(&self) -> Option<&V> {
        self.kept.as_ref().filter(|(_, until)| runtime::now() < *until).map(|(answer, _)| answer)
    }

    fn is_in_use(&self) -> bool {
        self.sent.strong_count() > 0 || self.next.strong_count() > 0 || self.kept_answer().is_some()
    }

    fn handle_sending(&mut self, flight: &Weak<Flight<V>>) {
        if self.next.ptr_eq(flight) {
            self.sent = std::mem::take(&mut self.next);
        }
    }

    fn handle_answer(&mut self, flight: &Weak<Flight<V>>, answer: &V, keep: Duration)
    where
        V: Clone,
    {
        if self.sent.ptr_eq(flight) {
            self.sent = Weak::new();
        }
        self.kept = (!keep.is_zero()).then(|| (answer.clone(), runtime::now() + keep));
    }
}
