//! What a consumer is told that still has an offset in one of a name's earlier files (K5).

use kafka_protocol::ResponseError;
use protocol::RecordNumber;

use super::offsets::start_of;
use crate::Context;
use crate::topics::Partition;

/// The place that an offset below the partition's range stands for. It fails with `stop` if the consumer may have missed
/// records. `OFFSET_OUT_OF_RANGE` won't do for that, since it would send most clients past all of this file too.
pub async fn place_of(
    context: &Context,
    partition @ Partition { path, offsets, earlier, .. }: &Partition,
    offset: i64,
    stop: ResponseError,
) -> Result<RecordNumber, ResponseError> {
    let may_pass = earlier.lets_pass(offset.cast_unsigned()).ok_or(ResponseError::NotLeaderOrFollower)?;
    let start = start_of(context, partition).await?;
    if may_pass {
        return Ok(earlier.start.map_or(start, |first| first.min(start)));
    }
    let resume_at = offsets.offset_of(start);
    tracing::warn!(%path, offset, resume_at, "a Kafka consumer stops in a topic that has ended, whose last records it may have missed; to go on at the start of the present one, move it to the offset resume_at");
    Err(stop)
}
