//! What one consumer knows of where its partition starts and ends. A task of its own looks those up, under its own token.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::Error;
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use protocol::RecordNumber;

use super::filling::Source;
use super::live_end::live_end_among;
use super::log_start::log_start_among;
use super::losses::Warning;
use super::window::{Signals, View, Window};
use crate::errors::for_topic;

/// How often the end of the file is looked up, while the consumer is behind.
const END_INTERVAL: Duration = Duration::from_secs(1);
/// How often it is looked up otherwise, since a reader that is cut off looks like one whose file is quiet.
const QUIET_END_INTERVAL: Duration = Duration::from_secs(10);
/// A look-up that takes longer than this leaves the end unknown.
const END_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a look-up then has to find out whether the file's last numbers are duplicates.
const LIVE_END_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Ends {
    /// It is known once the cluster has let the consumer's token read the file, and its first offset has proved to be in the log.
    pub start: Option<RecordNumber>,
    /// The file is known to reach this far.
    pub end: RecordNumber,
    /// The numbers from `live_end` up to `examined_to` name no record (V6).
    live_end: RecordNumber,
    examined_to: RecordNumber,
    /// `end` is past all that was acknowledged before the latest look-up of it, and no look-up is overdue.
    pub has_found_end: bool,
    pub failure: Option<ResponseError>,
    /// The one that the consumer takes its batches from.
    pub window: Weak<Window>,
}

impl Ends {
    pub fn at(from: RecordNumber) -> Self {
        Self {
            start: None,
            end: from,
            live_end: from,
            examined_to: from,
            has_found_end: false,
            failure: None,
            window: Weak::new(),
        }
    }

    /// Until the last numbers have been examined, it may be above the end of the last record, but it is never below.
    pub fn high_watermark(&self) -> RecordNumber {
        if self.examined_to < self.end { self.end } else { self.live_end }
    }

    pub fn handle_view(&mut self, view: View) {
        self.live_end = self.live_end.max(view.live_end);
        self.examined_to = self.examined_to.max(view.read_to);
        self.end = self.end.max(view.end);
    }
}

pub struct Tracker {
    pub source: Arc<Source>,
    pub signals: Arc<Signals>,
    pub ends: Mutex<Ends>,
}

impl Tracker {
    pub async fn run(self: Arc<Self>, from: RecordNumber, warning: Warning) {
        let finding = Box::pin(self.find_start(from, warning));
        let Err(error) = futures::future::try_join(finding, self.track_end(from)).await;
        let error = Box::pin(self.source.unless_moved(error)).await;
        self.update(|ends| ends.failure = Some(error));
    }

    async fn find_start(&self, from: RecordNumber, warning: Warning) -> Result<(), ResponseError> {
        let Source { client, partition, .. } = &*self.source;
        let numbers =
            client.catalog_numbers_of(partition.opened.clone()).await.map_err(|it| for_topic(&it))?;
        let start = log_start_among(client, &partition.opened, numbers).await.map_err(|it| for_topic(&it))?;
        if from < start.min(numbers.trimmed_below) {
            return Err(ResponseError::OffsetOutOfRange);
        }
        // A consumer that has caught up has passed every loss.
        if from < numbers.next {
            warning.give_if_a_loss_is_hidden(client, partition, from).await?;
        }
        self.update(|ends| {
            ends.start = Some(start);
            ends.end = ends.end.max(numbers.next);
        });
        Ok(())
    }

    /// A consumer that keeps up learns of the end by reading, and seldom asks. One whose window is full must keep asking.
    async fn track_end(&self, from: RecordNumber) -> Result<Infallible, ResponseError> {
        loop {
            match Box::pin(self.look_up_end()).await {
                Ok(end) if end < from => return Err(ResponseError::OffsetOutOfRange),
                Ok(end) => {
                    let examined = Box::pin(self.examine_to(end)).await;
                    self.update(|ends| {
                        if let Some(live_end) = examined {
                            ends.live_end = ends.live_end.max(live_end.unwrap_or_default());
                            ends.examined_to = ends.examined_to.max(end);
                        }
                        ends.end = ends.end.max(end);
                        ends.has_found_end = true;
                    });
                    runtime::sleep(END_INTERVAL).await;
                    let window = self.ends.lock().window.upgrade();
                    if !window.is_some_and(|it| it.is_full()) {
                        _ = runtime::timeout(QUIET_END_INTERVAL, self.signals.fell_behind.notified()).await;
                    }
                }
                Err(error) if error.is_transient() => {
                    self.update(|ends| ends.has_found_end = false);
                    runtime::sleep(END_INTERVAL).await;
                }
                Err(error) => return Err(for_topic(&error)),
            }
        }
    }

    /// The end of the last record among the numbers below `end` that have yet to be examined, if there is one. `None` if that
    /// can't be told just now.
    async fn examine_to(&self, end: RecordNumber) -> Option<Option<RecordNumber>> {
        let from = self.ends.lock().examined_to;
        let examining = live_end_among(&self.source.client, &self.source.partition, from..end);
        let live_end = runtime::timeout(LIVE_END_TIMEOUT, examining).await.ok()?.ok()?;
        Some(Some(live_end).filter(|live_end| from < *live_end))
    }

    async fn look_up_end(&self) -> Result<RecordNumber, Error> {
        let Source { client, partition, .. } = &*self.source;
        let mut looking = std::pin::pin!(client.end_number_of(partition.opened.clone()));
        if let Ok(found) = runtime::timeout(END_TIMEOUT, &mut looking).await {
            return found;
        }
        self.update(|ends| ends.has_found_end = false);
        looking.await
    }

    fn update(&self, change: impl FnOnce(&mut Ends)) {
        change(&mut self.ends.lock());
        self.signals.changed.notify_one();
    }
}
