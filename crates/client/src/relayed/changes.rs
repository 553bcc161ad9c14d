//! Sending a change to the catalog for a relayed request.
//!
//! A change is bound to what its caller has looked at (S22). It is sent only before its request's deadline, so that look was
//! made while the sender was waiting, and whatever the sender changes later supersedes it. From level 4 it expires too.

use std::time::Duration;

use coordinator_client::Purpose;
use protocol::level::{Added, Feature};
use protocol::messages::fences::{LeaderTime, ReadLeaderClock};
use protocol::{Refusal, Request};
use rpc::CallError;
use runtime::Instant;

use super::RelayedRequest;
use super::clock::Reading;
use crate::Client;

tokio::task_local! {
    static REQUEST: RelayedRequest;
}

/// The request that this task is carrying out.
pub fn current_request() -> Option<RelayedRequest> {
    REQUEST.try_get().ok()
}

impl RelayedRequest {
    /// Runs `work`, with every change that it makes through a [`Client`] fenced as this request's.
    pub async fn carry_out<T>(&self, work: impl Future<Output = T>) -> T {
        REQUEST.scope(self.clone(), work).await
    }

    /// Has each change that is answered in time allow another [`PATIENCE`](Self::PATIENCE) for the next, up to `limit`.
    #[must_use]
    pub fn extendable_to(self, limit: Instant) -> Self {
        self.0.state.lock().deadline_max = limit;
        self
    }

    fn change_deadline(&self) -> Instant {
        let (now, state) = (runtime::now(), &*self.0.state.lock());
        if self.may_be_abandoned(state, now) {
            state.deadline.min(state.date + Self::PATIENCE)
        } else {
            state.deadline
        }
    }

    fn handle_change_answered(&self) {
        let is_in_time = runtime::now() < self.change_deadline();
        let (now, state) = (runtime::now(), &mut *self.0.state.lock());
        if is_in_time {
            state.date = now;
            state.deadline = state.deadline.max(state.deadline_max.min(now + Self::PATIENCE));
        }
    }
}

impl Client {
    /// Sends a change until it is answered or its request has ended. It returns in doubt only once the change has expired.
    pub(crate) async fn send_relayed_change<R: Request>(
        &self,
        purpose: Purpose,
        change: &R,
        request: &RelayedRequest,
    ) -> Result<R::Reply, CallError> {
        let mut doubt = None;
        while runtime::now() < request.change_deadline() {
            match self.try_relayed_change(purpose, change, request).await {
                Err(error) if error.is_in_doubt() => doubt = Some(error),
                Err(CallError::Refused(Refusal::Expired(_))) => {}
                outcome => {
                    request.handle_change_answered();
                    return outcome.map_err(|error| doubt.unwrap_or(error));
                }
            }
            runtime::sleep(self.config().backoff_min).await;
        }
        runtime::cover("a gateway drops a change that its sender may have given up on");
        Err(doubt.unwrap_or(Refusal::Expired(Added).into()))
    }

    async fn try_relayed_change<R: Request>(
        &self,
        purpose: Purpose,
        change: &R,
        request: &RelayedRequest,
    ) -> Result<R::Reply, CallError> {
        let (coordinators, expired) = (&self.shared.coordinators, || Refusal::Expired(Added));
        let time_left = || Some(request.change_deadline() - runtime::now()).filter(|it| *it > Duration::ZERO);
        let mut expiry = None;
        if self.known_level().has(Feature::Fences) {
            let reading = coordinators.call(&ReadLeaderClock(Added), time_left().ok_or_else(expired)?).await;
            let leader =
                reading.map_err(|error| if error.is_in_doubt() { expired().into() } else { error })?;
            let reading = Reading { time: leader.since_elected, received: runtime::now() };
            let since_elected = reading.reached_by(request.change_deadline()).unwrap_or_default();
            expiry = Some(LeaderTime { since_elected, ..leader });
        }
        coordinators.call_expiring(purpose, change, expiry, time_left().ok_or_else(expired)?).await
    }
}
