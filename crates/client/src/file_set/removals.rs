//! Whether a file that has been removed stops the read of a selection.

use std::time::Duration;

use protocol::FileId;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::ConsumerName;
use protocol::messages::namespace::{GetRemoval, Removal};

use super::{Plan, Source};
use crate::{Client, Error, Gap};

const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// What the cluster knows of a removed file. If only its last seal can show whether it had records from `place` on, or else
    /// from the consumer's place on, this waits for that until the client's timeout.
    #[doc(hidden)]
    pub async fn removal_of(
        &self,
        file: FileId,
        consumer: Option<ConsumerName>,
        place: Option<protocol::RecordNumber>,
    ) -> Result<Option<Removal>, Error> {
        if !self.known_level().has(Feature::Renames) {
            return Ok(None);
        }
        let (request, began) = (GetRemoval { added: Added, file, consumer }, runtime::now());
        loop {
            let removal = self.call(&request).await?.map(|it| Removal { place: place.or(it.place), ..it });
            if !removal.is_some_and(|it| it.is_undecided()) || began.elapsed() >= self.config().timeout {
                return Ok(removal);
            }
            runtime::sleep(SEAL_POLL_INTERVAL).await;
        }
    }
}

impl<S: Source> Plan<S> {
    /// Returns `Ok` if the read goes on without the rest of a file that has given this error, and otherwise gives the error that it
    /// stops with.
    pub async fn pass_loss_of(&self, file: FileId, path: &str, error: Error) -> Result<(), Error> {
        match error {
            Error::Removed => {
                let removal = self.client.removal_of(file, self.consumer.clone(), None).await?;
                self.judge(file, path, removal)
            }
            Error::Forbidden(_) if self.allows_gaps => self.judge(file, path, None),
            error => Err(error.in_file(path)),
        }
    }

    /// The same for a file that a list of departures has shown to be removed.
    pub async fn pass_removal(&self, file: FileId, path: &str, removal: Removal) -> Result<(), Error> {
        if removal.is_undecided() {
            return self.pass_loss_of(file, path, Error::Removed).await;
        }
        self.judge(file, path, Some(removal))
    }

    /// The cluster doesn't know how far a reader has got, so any file that had a record stops one.
    fn judge(&self, file: FileId, path: &str, removal: Option<Removal>) -> Result<(), Error> {
        if removal.is_some_and(|it| it.took_nothing()) {
            return Ok(());
        }
        if !self.allows_gaps {
            return Err(Error::from(Gap::Removed).in_file(path));
        }
        if removal.is_none_or(|it| self.named_removals.lock().insert((it.move_number, file))) {
            self.on_gap.in_file(path).report(&Gap::Removed);
        }
        Ok(())
    }
}
