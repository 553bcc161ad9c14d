//! What the leader makes sure of before it answers a request, and before it confirms a change (S19).
//!
//! The router applies [`Rule::of`] to every request, so no handler checks the history for itself. A request that isn't
//! named here gets the strictest rule.

use std::any::Any;

use protocol::messages::admin::{FailOver, Status};
use protocol::messages::batches::FinishBatch;
use protocol::messages::changes::{GetRevision, Once};
use protocol::messages::consumers::{GetLagReport, RenewClaim};
use protocol::messages::housekeeping::{Forget, GetRepairInfo, ListServers};
use protocol::messages::kafka_batches::NewProducerId;
use protocol::messages::kafka_rosters::{ClaimGroup, ReleaseGroup};
use protocol::messages::layout::{AwaitBucketLease, AwaitLease, CannotReach, DeclareRetryTime};
use protocol::messages::namespace::{Open, Stat};
use protocol::messages::quotas::GetQuotas;
use protocol::messages::recovery::{AcceptLoss, BeginBackup, GetLoss, ReadBackup};
use protocol::messages::time_leads::DeclareRecordTime;
use protocol::messages::topics::RegisterGateway;
use protocol::messages::traffic::GetTraffic;
use protocol::messages::upgrade::GetUpgrade;
use protocol::{Access, Principal, Refusal, Request};

use super::Leader;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It is answered even while the leader has stopped for lost history, since it is how a loss is found, seen or
    /// accepted. Its handler confirms leadership if it needs to.
    Always,
    /// It is answered before the history has been checked, since an operator needs it while no chunkserver is up.
    UncheckedRead,
    /// The same for a change, which is made at once, and confirmed only after the check.
    UncheckedChange,
    /// It waits for the check of the history. Whatever it commits may be lost with no harm, or finds its own witnesses.
    Read,
    /// It waits for the check of the history, and its answer waits for witnesses.
    Change,
}

impl Rule {
    pub fn of<R: Request>(request: &R) -> Self {
        let any: &dyn Any = request;
        match R::METHOD {
            _ if matches!(request.access(), Access::Anyone | Access::Chunkserver) => Self::Always,
            Status::METHOD | GetUpgrade::METHOD | GetTraffic::METHOD | ReadBackup::METHOD => Self::Always,
            GetLoss::METHOD | AcceptLoss::METHOD => Self::Always,

            ListServers::METHOD | GetRepairInfo::METHOD | BeginBackup::METHOD | GetLagReport::METHOD => {
                Self::UncheckedRead
            }
            // The root is in every history, and clients ask for it to learn whether anybody answers.
            _ if any.downcast_ref().is_some_and(|it: &Stat| it.path.split_last().is_none()) => {
                Self::UncheckedRead
            }
            // Forgetting the chunkservers is the way out if none will ever report.
            GetRevision::METHOD => Self::UncheckedRead,
            Once::<Forget>::METHOD => Self::UncheckedChange,

            AwaitLease::METHOD | AwaitBucketLease::METHOD | CannotReach::METHOD | FailOver::METHOD => {
                Self::Read
            }
            // A batch whose end was lost is sent again by the writer of its claim, so readers drop the copy (S23).
            FinishBatch::METHOD => Self::Read,
            GetQuotas::METHOD | DeclareRetryTime::METHOD => Self::Read,
            _ if R::IS_READ_ONLY || any.downcast_ref().is_some_and(|it: &Open| it.create.is_none()) => {
                Self::Read
            }
            NewProducerId::METHOD | DeclareRecordTime::METHOD => Self::Read,
            RenewClaim::METHOD | RegisterGateway::METHOD => Self::Read,
            ClaimGroup::METHOD | ReleaseGroup::METHOD => Self::Read,
            _ => Self::Change,
        }
    }
}

impl Leader {
    /// Returns once the request's handler may run. Unless its rule is [`Rule::Always`], the catalog then has everything that
    /// was committed before the request arrived.
    pub(super) async fn admit(&self, request: &impl Request, principal: Principal) -> Result<(), Refusal> {
        let rule = Rule::of(request);
        // An old catalog takes tokens that have since been revoked. An operator's certificate needs no catalog. The
        // refusal is the alarm's own text, so a monitor that has only a token still learns of it.
        let needs_token = principal.token().is_some() && request.access() != Access::Anyone;
        if needs_token || matches!(rule, Rule::Read | Rule::Change) {
            self.await_checked_history().await?;
        }
        if rule == Rule::Always { Ok(()) } else { self.confirm().await }
    }

    /// Returns once the success of a request under this rule may be reported.
    pub(super) async fn release_answer(&self, rule: Rule) -> Result<(), Refusal> {
        match rule {
            Rule::Change | Rule::UncheckedChange => self.await_witnesses().await,
            Rule::Always | Rule::UncheckedRead | Rule::Read => Ok(()),
        }
    }
}
