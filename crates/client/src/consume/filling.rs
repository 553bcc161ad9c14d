//! Gathering one batch's records from a reader.

use std::time::Duration;

use protocol::messages::LONG_POLL;

use crate::{Config, ConsumeOptions, Error, Reader, Record};

/// How long a follower waits for more records, once it has one.
const LINGER: Duration = Duration::from_millis(5);
/// A batch is charged to [`Config::reader_memory`] in steps of this, after the first.
const RESERVATION_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Filling {
    pub records: Vec<Record>,
    pub skipped: Vec<Error>,
    pub reservations: Vec<Box<dyn Send + Sync>>,
    pub payload_bytes: usize,
}

impl Filling {
    /// Reads until the batch has reached its limits, or a follower has nothing more to read. A pool's batch has no limits but
    /// `held_bytes_max` and the reader's end. Returns false at that end. Cancelling this loses nothing.
    pub async fn fill(
        &mut self,
        reader: &mut Reader,
        limits: Option<&ConsumeOptions>,
        held_bytes_max: usize,
        config: &Config,
    ) -> Result<bool, Error> {
        // An idle follower returns now and then, so that it commits past any duplicates at the file's end.
        let mut deadline = runtime::now() + if self.records.is_empty() { LONG_POLL } else { LINGER };
        while self.payload_bytes < held_bytes_max && !limits.is_some_and(|limits| self.is_full(limits)) {
            let next = match self.reserve(config).map(|()| reader.next_ready()) {
                Ok(None) if limits.is_some_and(|it| it.follow) => {
                    let Ok(next) = runtime::timeout_at(deadline, reader.next()).await else { break };
                    next
                }
                Ok(None) => reader.next().await,
                ready => ready,
            };
            match next {
                Ok(Some(record)) => {
                    if self.records.is_empty() {
                        deadline = runtime::now() + LINGER;
                    }
                    self.payload_bytes += record.appended_bytes();
                    self.records.push(record);
                }
                Ok(None) => return Ok(false),
                Err(error @ Error::Undecodable { .. }) => self.skipped.push(error),
                // The records before an error are given out first. If the error lasts, the reader will give it again.
                Err(_) if limits.is_some() && !self.records.is_empty() => break,
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn is_full(&self, limits: &ConsumeOptions) -> bool {
        self.len() >= limits.batch_records as usize || self.payload_bytes >= limits.batch_bytes as usize
    }

    fn len(&self) -> usize {
        self.records.len() + self.skipped.len()
    }

    fn reserve(&mut self, config: &Config) -> Result<(), Error> {
        let Some(budget) = &config.reader_memory else { return Ok(()) };
        while self.reservations.len()
            < (self.payload_bytes + self.len() * size_of::<Record>()) / RESERVATION_BYTES
        {
            let refuse = |reason| Error::Unavailable(format!("there is no memory for this batch: {reason}"));
            self.reservations.push(budget.reserve(RESERVATION_BYTES).map_err(refuse)?);
        }
        Ok(())
    }
}
