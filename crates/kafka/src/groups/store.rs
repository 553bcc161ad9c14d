//! Keeps the catalog's copy of one group's roster up to date (K6).

use std::sync::Arc;

use bytes::Bytes;
use client::Error;
use kafka_protocol::ResponseError;
use protocol::level::Added;
use protocol::messages::kafka_rosters::{FoundRoster, GetRoster, PAGE_BYTES, ROSTER_BYTES_MAX, SaveRoster};
use protocol::{Fingerprint, Nonce};
use runtime::Task;
use tokio::sync::watch;

use super::TIMER_INTERVAL;
use super::table::GroupKey;
use crate::Context;
use crate::session::Session;

pub struct Store {
    /// The catalog's, when the roster was read.
    pub history_mark: u64,
    /// The newest roster, until it is stored.
    unsaved: watch::Sender<Option<Bytes>>,
    /// It closes when the task that saves has been fenced, or has been dropped.
    saving: watch::Receiver<()>,
    /// That of the latest request, since the secret of an earlier one may have been retired.
    session: watch::Sender<Arc<Session>>,
    _task: Task,
}

impl Store {
    /// Also returns the stored roster. Clients retry the error whichever request it answers.
    pub async fn open(context: &Context, key: &GroupKey) -> Result<(Self, Bytes), ResponseError> {
        let session = context.session.clone();
        let group = context.broker.hash_of_group(key.name.as_str());
        let found = session.client.call(&GetRoster { added: Added, group }).await;
        let FoundRoster { version, bytes, history_mark } =
            found.or(Err(ResponseError::CoordinatorNotAvailable))?;
        let unsaved = watch::Sender::new(None);
        let (is_saving, saving) = watch::channel(());
        let (session, latest) = watch::channel(session);
        let saver = Saver { session: latest, group, version, unsaved: unsaved.clone() };
        let _task = Task::spawn(async move {
            saver.run().await;
            drop(is_saving);
        });
        Ok((Self { history_mark, unsaved, saving, session, _task }, bytes))
    }

    pub fn handle_request(&self, session: &Arc<Session>) {
        self.session.send_replace(session.clone());
    }

    pub fn save(&self, roster: Bytes) {
        self.unsaved.send_replace(Some(roster));
    }

    /// Whether somebody else has changed the stored roster, so that the group must be read again.
    pub fn has_failed(&self) -> bool {
        self.saving.has_changed().is_err()
    }

    pub fn until_saved(&self) -> impl Future<Output = Result<(), ResponseError>> + use<> {
        let mut unsaved = self.unsaved.subscribe();
        let mut saving = self.saving.clone();
        async move {
            tokio::select! {
                biased;
                Ok(_) = unsaved.wait_for(Option::is_none) => Ok(()),
                _ = saving.changed() => Err(ResponseError::NotCoordinator),
            }
        }
    }
}

struct Saver {
    session: watch::Receiver<Arc<Session>>,
    group: Fingerprint,
    version: Option<Nonce>,
    unsaved: watch::Sender<Option<Bytes>>,
}

impl Saver {
    fn session(&self) -> Arc<Session> {
        self.session.borrow().clone()
    }

    async fn run(mut self) {
        let mut changes = self.unsaved.subscribe();
        while let Ok(roster) = changes.wait_for(Option::is_some).await.map(|it| it.clone()) {
            if Box::pin(self.save(roster.clone().unwrap_or_default())).await.is_err() {
                return;
            }
            self.unsaved.send_if_modified(|newest| *newest == roster && newest.take().is_some());
        }
    }

    async fn save(&mut self, mut roster: Bytes) -> Result<(), Error> {
        if roster.len() > ROSTER_BYTES_MAX {
            tracing::warn!(
                bytes = roster.len(),
                limit = ROSTER_BYTES_MAX,
                "a Kafka group is too large to store, so it will rebalance if its gateway changes"
            );
            roster.clear();
        }
        for start in (0..roster.len().max(1)).step_by(PAGE_BYTES) {
            let request = SaveRoster {
                added: Added,
                group: self.group,
                seen: self.version,
                version: Nonce(runtime::random()),
                is_first: start == 0,
                page: roster.slice(start..roster.len().min(start + PAGE_BYTES)),
            };
            while let Err(error) = self.session().client.call(&request).await {
                if !error.is_transient() {
                    return Err(error);
                }
                runtime::sleep(TIMER_INTERVAL).await;
            }
            self.version = (!roster.is_empty()).then_some(request.version);
        }
        Ok(())
    }
}
