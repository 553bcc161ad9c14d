//! Keeping a consumer from starting beyond the leap that would tell it of a loss (T5, T6).

use std::ops::Range;
use std::sync::Arc;

use client::{Client, Error, Opened};
use kafka_protocol::ResponseError;
use protocol::level::Added;
use protocol::messages::numbers::{Leap, LeapCause, ListRuns, RUNS_PER_PAGE_MAX};
use protocol::{Fingerprint, RecordNumber};

use crate::topics::Partition;
use crate::{Broker, Context, errors};

/// The error for a consumer that begins between an old leap and its loss. No offset is free at the loss itself, so a lasting stop
/// could be passed only by skipping good records. The client's first fetch from there fails, and its next is served.
pub struct Warning {
    broker: Arc<Broker>,
    client: String,
}

impl Warning {
    pub fn new(context: &Context) -> Self {
        Self { broker: context.broker.clone(), client: format!("{} {}", context.peer, context.client_id) }
    }

    pub async fn give_if_a_loss_is_hidden(
        self,
        client: &Client,
        Partition { path, opened, offsets, .. }: &Partition,
        from: RecordNumber,
    ) -> Result<(), ResponseError> {
        let cause = match client.check_no_loss_is_hidden(opened.clone(), from).await {
            Err(lost @ Error::Lost { .. }) => lost,
            outcome => return outcome.map_err(|error| errors::for_topic(&error)),
        };
        let key = Fingerprint::of(format!("{} {} {from}", self.client, opened.file).as_bytes());
        let mut warned = self.broker.warned.lock();
        if warned.get(&key).is_some() {
            warned.remove(&key);
            return Ok(());
        }
        warned.insert(key, ());
        let offset = offsets.offset_of(from);
        tracing::warn!(%path, offset, resume_at = offset, %cause, "a Kafka consumer begins before a loss that no offset marks; to go on, fetch from the offset resume_at again");
        Err(ResponseError::InvalidRecord)
    }
}

/// The first leap that starts at one of these numbers, and whose cause `counts`.
pub async fn first_leap_among(
    client: &Client,
    opened: &Opened,
    Range { start: mut from, end }: Range<RecordNumber>,
    counts: fn(LeapCause) -> bool,
) -> Result<Option<Leap>, Error> {
    while from < end {
        let limit = (end.0 - from.0).min(RUNS_PER_PAGE_MAX.into()) as u32;
        let page = client.call(&ListRuns { added: Added, file: opened.file, from, limit }).await?;
        let leap = page.leaps.into_iter().find(|leap| counts(leap.cause) && leap.numbers.start < end);
        if leap.is_some() || page.until >= page.numbers.next {
            return Ok(leap);
        }
        from = page.until;
    }
    Ok(None)
}
