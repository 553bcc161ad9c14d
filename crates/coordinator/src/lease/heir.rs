//! Which of a lease's servers its clients can reach with no further handshake, and so would rather have as their next primary.

use std::time::Duration;

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::Cause;
use runtime::Instant;

use super::LeaseManager;
use super::hand_over::HandOverCause;
use crate::catalog::{Grant, Stage};
use crate::servers::Heir;

/// The writers of a lease that has lasted this long meet a new primary seldom enough, so its file is spread over other servers.
const RENEWAL_AGE_MAX: Duration = Duration::from_secs(600);
/// A younger lease may have failed because the last one's fault was put down to the wrong server, unless a process has gone.
const FAILOVER_AGE_MIN: Duration = Duration::from_secs(3);

impl LeaseManager {
    pub fn heir_of(&self, grant: &Grant, now: Instant) -> Option<Heir> {
        let lifecycle = self.lifecycle(grant.lease.id)?;
        let age = now - lifecycle.since;
        match (grant.stage, lifecycle.hand_over_cause) {
            (Stage::Ending { suspect: Some(suspect), reason }, _)
                if age >= FAILOVER_AGE_MIN
                    || matches!(reason, Reason::Reported(Cause::Gone) | Reason::LeaseUnacknowledged) =>
            {
                Some(if suspect == grant.lease.primary().incarnation {
                    Heir::FirstSecondary
                } else {
                    Heir::SurvivingPrimary
                })
            }
            (Stage::HandOver, Some(HandOverCause::Rotation | HandOverCause::RangeEnding)) => {
                (age < RENEWAL_AGE_MAX).then_some(Heir::Primary)
            }
            (Stage::HandOver, Some(HandOverCause::Move)) => Some(Heir::PrimaryUnlessSlowest),
            _ => None,
        }
    }
}
