//! Finding the latest stamp in one replica, which the catalog keeps when the chunk is trimmed (T10).

use std::sync::Arc;

use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::messages::places::{FindLastStamp, SEARCH_READ_BYTES, Target};
use protocol::{Refusal, TimeOfDay};

use crate::coding::read::read_chunk;
use crate::frame_search::refusal_for;
use crate::server::Server;

pub(crate) async fn find_last_stamp(
    server: Arc<Server>,
    FindLastStamp { disk, handle, version, length, is_padded, .. }: FindLastStamp,
) -> Result<Option<TimeOfDay>, Refusal> {
    let driver = server.disks.driver(disk)?;
    let read = |position, bytes: u32| {
        read_chunk(&server, &driver.store, (handle, version), position, bytes.min(length - position))
    };
    let stamp_at = async |position| {
        let bytes = read(position, HEADER_BYTES as u32).await?;
        Ok::<_, Refusal>(TimeOfDay::of(&Header::decode_at(&bytes, handle, position).map_err(refusal_for)?))
    };
    if is_padded {
        // No frame is later than its chunk's pad. A pad that a seal has made has no stamp, and says nothing.
        let pad = stamp_at(length.saturating_sub(HEADER_BYTES as u32)).await?;
        if pad.is_some() {
            return Ok(pad);
        }
    }
    // A resend's stamp is rounded down, so the last frame's may not be the latest.
    let last_entry = Target::Time(TimeOfDay(u64::MAX));
    let mut position = driver.summaries.start_for((handle, version), length, last_entry).position;
    let (mut latest, mut ends_stamped, mut has_void) = (None, false, false);
    while position < length {
        let bytes = read(position, SEARCH_READ_BYTES).await?;
        let mut rest = &bytes[..];
        loop {
            let header = Header::decode_at(rest, handle, position).map_err(refusal_for)?;
            if header.kind == Kind::Pad {
                return Ok(latest.filter(|_| !has_void));
            }
            latest = latest.max(TimeOfDay::of(&header));
            ends_stamped = header.stamp_us != 0;
            has_void |= header.kind == Kind::Void;
            position = position.saturating_add(header.frame_bytes() as u32);
            rest = rest.get(header.frame_bytes()..).unwrap_or_default();
            if rest.len() < HEADER_BYTES {
                break;
            }
        }
    }
    Ok(latest.filter(|_| ends_stamped))
}
