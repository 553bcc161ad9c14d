//! How far ahead the times are of records from before level 3, whose writers logged no leads (K8).
//!
//! A gateway reads those records once, at a partition's first search by time. A search that times out leaves its progress to the next.

use std::time::Duration;

use client::Error;
use protocol::messages::time_leads::TimeLead;
use protocol::{Fingerprint, RecordNumber, TimeOfDay};

use super::batch::stamp_ms;
use super::log_start::log_start;
use super::offsets::{lenient_reader, times_of};
use crate::session::Session;
use crate::topics::Partition;

#[derive(Clone, Copy, Default)]
pub struct OldTimes {
    read_to: RecordNumber,
    lead_ms: i64,
    highest_ms: i64,
}

/// The lead of the records below `end`.
pub async fn lead_below(
    session: &Session,
    partition: &Partition,
    end: RecordNumber,
) -> Result<TimeLead, Error> {
    let key = Fingerprint::of(&partition.opened.file.0.to_le_bytes());
    let known = &session.topics.old_times;
    let mut times = known.lock().get(&key).unwrap_or_default();
    if times.read_to < end {
        let from = times.read_to.max(log_start(&session.client, &partition.opened).await?);
        let mut reader = lenient_reader(&session.client, partition, from).await?;
        while times.read_to < end
            && let Some(frames) = reader.next_frames().await?
        {
            for (frame, own) in frames.iter().filter_map(|frame| Some((frame, times_of(frame)?))) {
                times.lead_ms = times.lead_ms.max(own.max_ms.saturating_sub(stamp_ms(frame)));
                times.highest_ms = times.highest_ms.max(own.max_ms);
            }
            times.read_to = reader.next_number().expect("the read is numbered");
            let mut known = known.lock();
            if known.get(&key).is_none_or(|it| it.read_to < times.read_to) {
                known.insert(key, times);
            }
        }
    }
    Ok(TimeLead {
        lead: Duration::from_millis(times.lead_ms.cast_unsigned()),
        from: RecordNumber(0),
        latest: TimeOfDay(times.highest_ms.cast_unsigned().saturating_mul(1000)),
    })
}
