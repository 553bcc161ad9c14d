//! An operator's requests to go on after history has been lost (S19).

use std::sync::Arc;

use protocol::level::Added;
use protocol::messages::changes::Once;
use protocol::messages::recovery::{AcceptLoss, ForgetUnknown, Loss, Resume, Suspended};
use protocol::{Addr, LogIndex, Refusal, TokenId};

use super::Leader;
use super::alarms::describe_first_few;
use crate::catalog::{Catalog, Command};

/// With no more servers silent than this, one of every lease's three servers has reported.
const UNREPORTED_SERVERS_MAX: usize = 2;

fn describe_silent(silent: &[Addr]) -> Option<String> {
    (silent.len() > UNREPORTED_SERVERS_MAX).then(|| {
        format!(
            "{} servers, such as {}, haven't said how far the lost history went; start them, or give \
             --without-silent if they are gone for good",
            silent.len(),
            silent[0]
        )
    })
}

fn describe_unreported(catalog: &Catalog) -> Option<String> {
    let files = catalog.files_with_unreported_records();
    let paths = describe_first_few(files.into_iter(), |file| catalog.describe_file(file), "files");
    (!paths.is_empty()).then(|| {
        format!(
            "the backup doesn't say how many records were acknowledged in {}, since a lease's servers were out of touch; \
             those records may now be on servers that joined after the backup, which nothing waits for, so see that \
             every such server is running, and then run `tallyfs accept-loss --without-silent`",
            paths.join(", ")
        )
    })
}

/// What `status` says of something that an accepted loss has suspended.
pub(super) fn describe_suspended(what: Suspended, level: protocol::level::Level) -> String {
    let (effect, lost_change, review) = match what {
        Suspended::Retention => {
            ("retention rules drop nothing", "changed them", "check each with `tallyfs retention PATH`")
        }
        Suspended::Trash => {
            ("entries of the trash don't expire", "undeleted them", "check `tallyfs trash list`")
        }
        Suspended::Tokens => ("tokens are refused", "revoked them", "check `tallyfs token list`"),
        Suspended::Groups(_) => {
            return format!(
                "a Kafka group with no offset reads each partition from its start, since the history that was lost may have \
                 had its offsets; run each older group or set its offsets, and then run `tallyfs accept-loss --resume {}`",
                what.resumed_by(level)
            );
        }
    };
    format!(
        "the older {effect}, since the history that was lost may have {lost_change}; {review}, make any such change again, \
         and then run `tallyfs accept-loss --resume {what}`"
    )
}

impl Leader {
    pub async fn accept_loss(self: Arc<Self>, accept: AcceptLoss) -> Result<(), Refusal> {
        self.leadership.confirm().await?;
        // A new leader has no alarm until a server raises it again, which isn't to say that the loss has been accepted.
        self.until_servers_have_reported().await?;
        let _accepting = self.accepting_loss.lock().await;
        let Some(raised) = self.alarm_raised() else {
            return Ok(());
        };
        // Every lease has to run out first, those of the lost history too (S3).
        let expiry = raised + self.read(|catalog| catalog.settings().lease_duration_max());
        runtime::sleep_until(expiry).await;
        while !self.read(|catalog| self.has_no_stay_past(expiry, catalog)) {
            runtime::sleep(self.config.progress_interval).await;
        }
        let Some(Loss { alarm, silent, .. }) = self.loss() else { return Ok(()) };
        if alarm != accept.alarm {
            return Err(Refusal::Invalid(
                "the alarm has been raised anew since this change looked, and may be for another loss, which was not \
                 accepted; look, and try again"
                    .to_owned(),
            ));
        }
        let doubts = [describe_silent(&silent), self.read(describe_unreported)];
        let doubts = Vec::from_iter(doubts.into_iter().flatten());
        if !doubts.is_empty() && !accept.without_silent {
            return Err(Refusal::Invalid(doubts.join("; also, ")));
        }
        let newest_shown = self.newest_shown();
        self.raise_level_to_servers().await?;
        let command = match newest_shown {
            Some(newest) => Command::AcceptLossOf(Added, newest),
            None => Command::AcceptLoss(LogIndex(0)),
        };
        let outcome = self.leadership.propose(self.clock.stamp(command)).await;
        // All that this leader epoch has in memory is about the catalog as it was. The next begins at once, and the
        // caller hears from that one that there is nothing left to accept.
        if outcome.as_ref().is_ok_and(|outcome| outcome.answer.is_err()) {
            return outcome?.answer.map(drop);
        }
        if outcome.is_ok() {
            tracing::warn!("an operator has accepted the loss of history");
            self.leadership.set_history_checked(true);
        }
        self.step_down();
        std::future::pending().await
    }

    pub async fn resume(self: Arc<Self>, request: Once<Resume>) -> Result<(), Refusal> {
        self.set_once(request, None, Command::Resume).await.map(drop)
    }

    pub async fn forget_unknown(
        self: Arc<Self>,
        request: Once<ForgetUnknown>,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.set_once(request, token, Command::ForgetUnknown).await.map(drop)
    }
}
