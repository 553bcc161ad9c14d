//! The audit log: who asked for each administrative action, and what came of it.

use std::any::Any;

use protocol::messages::consumers::{ChangeConsumer, ConsumerChange};
use protocol::messages::members::GetAbsence;
use protocol::messages::quotas::GetQuotas;
use protocol::messages::recovery::ReadBackup;
use protocol::{Principal, Refusal, Request};

/// The target of the log's lines, by which a collector picks them out.
pub const TARGET: &str = "audit";

/// These change nothing, though they aren't served as reads.
const QUERIES: [u16; 3] = [GetAbsence::METHOD, GetQuotas::METHOD, ReadBackup::METHOD];

/// A request that is being answered. An administrative one is logged before it acts, so that a crash can't hide it, and again
/// when it ends.
pub struct Audit(Option<Box<Action>>);

struct Action {
    by: Principal,
    name: String,
    request: String,
    outcome: String,
}

impl Audit {
    /// `name` gives the name of the caller's token.
    pub fn begin<R: Request>(request: &R, by: Principal, name: impl FnOnce() -> Option<String>) -> Self {
        if !is_administrative(request) {
            return Self(None);
        }
        let request = format!("{:?}", request.details());
        let mut action =
            Action { by, name: name().unwrap_or_default(), request, outcome: "begun".to_owned() };
        action.log();
        action.outcome = "unknown".to_owned();
        Self(Some(Box::new(action)))
    }

    /// One that is dropped without this is logged as unknown.
    pub fn end<T>(self, result: Result<T, Refusal>) -> Result<T, Refusal> {
        if let Some(mut action) = self.0 {
            match &result {
                Ok(_) => action.outcome = "done".to_owned(),
                Err(Refusal::InDoubt | Refusal::Unconfirmed(..)) => {}
                Err(refusal) => action.outcome = format!("refused: {refusal}"),
            }
        }
        result
    }
}

fn is_administrative<R: Request>(request: &R) -> bool {
    // A consumer's owner needs only `read` for these, but they skip or repeat records.
    if let Some(ChangeConsumer { change, .. }) = (request as &dyn Any).downcast_ref() {
        return matches!(change, ConsumerChange::Seek(_) | ConsumerChange::Remove | ConsumerChange::Give(..));
    }
    !R::IS_READ_ONLY && request.access().is_administrative() && !QUERIES.contains(&R::METHOD)
}

impl Action {
    fn log(&self) {
        let Self { by, name, request, outcome } = self;
        tracing::info!(target: TARGET, by = by.to_string(), name, outcome, %request, "an administrative action");
    }
}

impl Drop for Action {
    fn drop(&mut self) {
        self.log();
    }
}
