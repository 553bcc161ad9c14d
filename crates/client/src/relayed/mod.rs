//! The requests that a gateway relays, which mustn't act once their senders have given up and gone on (S25).
//!
//! Each has a date and a deadline. The gateway checks them whenever it is about to send, and from level 4 the receiver
//! checks them too, by its own [`clock`]. [`absences`] dates a request, [`appends`] has the rules for records, and
//! [`changes`] those for the catalog.

mod absences;
pub(crate) mod appends;
mod changes;
pub(crate) mod clock;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::fences::SenderId;
use protocol::messages::topics::RegisterGateway;
use runtime::Instant;

pub use self::absences::Absences;
pub(crate) use self::changes::current_request;
use crate::Error;

/// One request of a gateway's client. Clones are the same request.
#[derive(Clone)]
pub struct RelayedRequest(Arc<Request>);

struct Request {
    absences: Option<Arc<Absences>>,
    /// `None` if sequence numbers keep its records in order.
    sender: Option<SenderId>,
    state: Mutex<State>,
}

struct State {
    /// Its sender hadn't gone on to later requests by then.
    date: Instant,
    /// Where no primary can say whether it has been overtaken, its age counts from this, if that is after its date.
    born: Instant,
    deadline: Instant,
    /// Each change that is made in time puts the deadline off, as far as this.
    deadline_max: Instant,
    has_hung_up: bool,
    /// How often a primary has found it overtaken, and it has been dated afresh.
    redatings: u32,
}

impl RelayedRequest {
    /// How long a client is taken to wait, unless its gateway can see that it still does. Kafka's clients are sent to another
    /// gateway only after this long.
    pub const PATIENCE: Duration = RegisterGateway::TIMEOUT;

    /// A request that was sent no sooner than `date`.
    pub fn new(absences: &Arc<Absences>, sender: Option<SenderId>, date: Instant, deadline: Instant) -> Self {
        Self::build(Some(absences.clone()), sender, date, deadline)
    }

    /// A request that has only a deadline.
    pub fn until(deadline: Instant) -> Self {
        Self::build(None, None, runtime::now(), deadline)
    }

    fn build(
        absences: Option<Arc<Absences>>,
        sender: Option<SenderId>,
        date: Instant,
        deadline: Instant,
    ) -> Self {
        let state =
            State { date, born: date, deadline, deadline_max: deadline, has_hung_up: false, redatings: 0 };
        Self(Arc::new(Request { absences, sender, state: Mutex::new(state) }))
    }

    /// Why the records of a request that has ended aren't sent, nor any behind them.
    pub fn held_up() -> Error {
        Error::Unavailable(
            "a batch was held up until its sender may have given up on it, and sent later ones".to_owned(),
        )
    }

    /// Nothing of it acts from then on.
    pub fn deadline(&self) -> Instant {
        self.0.state.lock().deadline
    }

    pub(crate) fn date(&self) -> Instant {
        self.0.state.lock().date
    }

    /// Whether its deadline has passed.
    pub fn has_ended(&self) -> bool {
        self.deadline() <= runtime::now()
    }

    /// Has nothing more of it sent.
    pub fn end(&self) {
        let state = &mut *self.0.state.lock();
        state.deadline = state.deadline.min(runtime::now());
    }

    /// Its sender has closed the connection. Its records are still stored if that is sure to keep their order.
    pub fn handle_hang_up(&self) {
        self.0.state.lock().has_hung_up = true;
    }

    /// Its sender awaits no answer, so it will never send this again, and goes elsewhere only when it is sent there. Unless a
    /// primary knows better, this is then taken for new until it has waited here for [`PATIENCE`](Self::PATIENCE).
    pub fn handle_unawaited(&self) {
        if let Some(absences) = &self.0.absences {
            self.0.state.lock().born = absences.earliest_connect() + (Self::PATIENCE - appends::YOUTH);
        }
    }

    /// More of it has just arrived, so its sender was still there, unless that has been waiting for this gateway.
    pub fn handle_more_read(&self) {
        let (now, state) = (runtime::now(), &mut *self.0.state.lock());
        if !self.may_be_abandoned(state, now) {
            state.date = now;
        }
    }

    fn may_be_abandoned(&self, state: &State, now: Instant) -> bool {
        state.has_hung_up || self.0.absences.as_ref().is_some_and(|it| it.has_any_since(state.date, now))
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
