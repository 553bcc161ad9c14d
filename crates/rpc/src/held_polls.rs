//! Answering clients' long polls that keep running out, with one [held](protocol::messages::held) call to the leader for many of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Refusal;
use protocol::messages::LONG_POLL;
use runtime::Instant;
use tokio::sync::SetOnce;

/// A poll that comes this soon after an equal one has run out is taken to be the next of a series.
const SERIES_GAP_MAX: Duration = Duration::from_secs(2);

/// The polls that have lately run out, by question. A reply may be given late, so this is only for news that stays true.
pub struct HeldPolls<K, V> {
    /// Beyond this many questions, each poll goes to the leader.
    questions_max: usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    questions: BTreeMap<K, Question<V>>,
    pruned_at: Instant,
}

struct Question<V> {
    last: V,
    last_at: Instant,
    /// The held call's reply, or `None` if it fails. It runs to its end though its clients may have gone, as the leader's side does.
    held: Option<Arc<SetOnce<Option<V>>>>,
}

impl<V> Question<V> {
    fn is_live(&self) -> bool {
        self.held.is_some() || self.last_at.elapsed() < SERIES_GAP_MAX
    }
}

impl<K: Ord + Clone + Send + 'static, V: Clone + PartialEq + Send + Sync + 'static> HeldPolls<K, V> {
    pub fn new(questions_max: usize) -> Arc<Self> {
        let state = State { questions: BTreeMap::new(), pruned_at: Instant::BOOT };
        Arc::new(Self { questions_max, state: Mutex::new(state) })
    }

    /// Makes the `ordinary` call, unless an equal poll has just run out. It then waits for a call that `hold` makes from that
    /// poll's reply, and gives the same reply again if there is no news in time.
    pub async fn poll<F: Future<Output = Result<V, Refusal>> + Send + 'static>(
        self: &Arc<Self>,
        key: K,
        ordinary: impl Future<Output = Result<V, Refusal>>,
        hold: impl FnOnce(&V) -> F,
    ) -> Result<V, Refusal> {
        if let Some((last, held)) = self.join(&key, hold) {
            let news = runtime::timeout(LONG_POLL, held.wait()).await;
            return Ok(news.ok().cloned().flatten().unwrap_or(last));
        }
        let began = runtime::now();
        let reply = ordinary.await?;
        if began.elapsed() >= LONG_POLL * 9 / 10 {
            self.note_timeout(key, reply.clone());
        }
        Ok(reply)
    }

    fn join<F: Future<Output = Result<V, Refusal>> + Send + 'static>(
        self: &Arc<Self>,
        key: &K,
        hold: impl FnOnce(&V) -> F,
    ) -> Option<(V, Arc<SetOnce<Option<V>>>)> {
        let mut state = self.state.lock();
        let question = state.questions.get_mut(key).filter(|it| it.is_live())?;
        let held = question.held.get_or_insert_with(|| {
            runtime::cover("a long poll is held at the leader");
            let (held, calling) = (Arc::new(SetOnce::new()), hold(&question.last));
            let (polls, key, answer) = (self.clone(), key.clone(), held.clone());
            runtime::spawn(async move {
                let reply = calling.await.ok();
                let question = polls.state.lock().questions.remove(&key);
                if let Some(last) = question.map(|it| it.last).filter(|last| Some(last) == reply.as_ref()) {
                    polls.note_timeout(key, last);
                }
                let _ = answer.set(reply);
            });
            held
        });
        Some((question.last.clone(), held.clone()))
    }

    fn note_timeout(&self, key: K, last: V) {
        let (state, now) = (&mut *self.state.lock(), runtime::now());
        if now - state.pruned_at >= SERIES_GAP_MAX {
            state.pruned_at = now;
            state.questions.retain(|_, question| question.is_live());
        }
        let is_held = state.questions.get(&key).is_some_and(|it| it.held.is_some());
        if !is_held && state.questions.len() < self.questions_max {
            state.questions.insert(key, Question { last, last_at: now, held: None });
        }
    }
}
