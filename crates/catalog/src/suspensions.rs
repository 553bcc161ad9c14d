//! What accepting a loss of history suspends (S19).
//!
//! The lost history may have loosened a retention rule, undeleted a file or revoked a token. So the rules, the trash and
//! the tokens that the catalog has at that moment do nothing until an operator resumes them. Later ones work as usual.
//! It may also have had the offsets of a Kafka group, so no group is reset by its own policy until then.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::level::{Feature, Since};
use protocol::messages::recovery::Suspended;
use protocol::{FileId, Refusal, TokenId};
use serde::{Deserialize, Serialize};

use super::revisions::Setting;
use super::{Catalog, Uptime};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Suspensions {
    has_retention: bool,
    /// The latest expiry among the suspended entries of the trash.
    trash_through: Option<Uptime>,
    tokens: Arc<BTreeSet<TokenId>>,
    has_groups: Since<4, bool>,
}

impl Catalog {
    /// The suspensions that apply to something.
    pub fn suspended(&self) -> impl Iterator<Item = Suspended> {
        let suspensions = self.suspensions();
        Suspended::ALL.into_iter().filter(move |what| match what {
            Suspended::Retention => {
                let mut limits = self.retentions.iter().filter_map(|(node, _)| self.retention_of(*node));
                suspensions.has_retention
                    && limits.any(|(node, rule)| rule.has_limit() && self.is_retention_suspended(node))
            }
            Suspended::Trash => {
                self.recoverable().next().is_some_and(|(expires, _)| self.is_expiry_suspended(expires))
            }
            Suspended::Tokens => suspensions.tokens.iter().any(|id| self.check_not_ended(*id).is_ok()),
            Suspended::Groups(_) => self.are_groups_suspended() && self.kafka_offsets.has_served(),
        })
    }

    /// Level 3 has no room for this, so there it lasts as long as the suspension of retention.
    pub(super) fn are_groups_suspended(&self) -> bool {
        let suspensions = self.suspensions();
        if self.has(Feature::UnreadOffsets) { *suspensions.has_groups } else { suspensions.has_retention }
    }

    pub(super) fn carry_suspension_of_groups(&mut self) {
        *self.head.lost_history.suspensions.has_groups = self.suspensions().has_retention;
    }

    pub fn is_retention_suspended(&self, file: FileId) -> bool {
        self.suspended_rules_along(self.ancestors(file)) > 0
    }

    /// How many of the rules that would govern a node with these ancestors are suspended.
    pub(super) fn suspended_rules_along(&self, ancestors: impl Iterator<Item = FileId>) -> usize {
        self.deciding_rules(ancestors).filter(|(set_on, _)| self.is_rule_suspended(*set_on)).count()
    }

    /// Whether the entry of the trash that was to expire at this time is kept.
    pub fn is_expiry_suspended(&self, expires: Uptime) -> bool {
        Some(expires) <= self.suspensions().trash_through
    }

    /// The refusal is a passing one, so that writers carry on once their tokens are resumed.
    pub(super) fn check_not_suspended(&self, id: TokenId) -> Result<(), Refusal> {
        if !self.suspensions().tokens.contains(&id) {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!(
            "token {id} is suspended, since it may have been revoked in history that was lost; ask an operator to run \
             `tallyfs accept-loss --resume tokens`"
        )))
    }

    pub(super) fn suspend(&mut self) {
        if !self.has(Feature::Witnesses) {
            return;
        }
        *self.head.lost_history.suspensions = Suspensions {
            has_retention: true,
            trash_through: self.recoverable().last().map(|(expires, _)| expires),
            tokens: Arc::new(self.tokens().map(|token| token.id).collect()),
            has_groups: self.has(Feature::UnreadOffsets).into(),
        };
        self.discard_signing_key();
    }

    pub(super) fn resume(&mut self, what: Suspended) {
        let suspensions = &mut *self.head.lost_history.suspensions;
        match what {
            Suspended::Retention => suspensions.has_retention = false,
            Suspended::Trash => suspensions.trash_through = None,
            Suspended::Tokens => suspensions.tokens = Arc::default(),
            Suspended::Groups(_) => *suspensions.has_groups = false,
        }
    }

    pub fn is_rule_suspended(&self, set_on: FileId) -> bool {
        self.suspensions().has_retention
            && !self
                .revisions
                .is_set_since(Setting::Retention(set_on), self.head.lost_history.abandoned_through)
    }

    fn suspensions(&self) -> &Suspensions {
        &self.head.lost_history.suspensions
    }
}
