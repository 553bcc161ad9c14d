//! Repeating a long poll for a follower or a guide, until it has news.

use std::sync::Arc;

use protocol::messages::held::Held;
use protocol::{Refusal, Request};

use super::Leader;

/// A poll that ends early has news for its caller, even if the reply is the same as the last.
pub(super) async fn hold<R: Request, F: Future<Output = Result<R::Reply, Refusal>>>(
    leader: Arc<Leader>,
    held: Held<R>,
    answer: impl Fn(Arc<Leader>, R) -> F,
) -> Result<R::Reply, Refusal> {
    let deadline = runtime::now() + Held::<R>::MAX_WAIT;
    loop {
        let began = runtime::now();
        let reply = answer(leader.clone(), held.request.clone()).await?;
        leader.require_checked_history()?;
        if began.elapsed() < R::MAX_WAIT || !held.has_had(&reply) || runtime::now() + R::MAX_WAIT > deadline {
            return Ok(reply);
        }
    }
}
