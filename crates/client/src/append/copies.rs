//! Appending a copy of a record with what only a Kafka producer can give it: a time, nulls, or a size that fits a frame only
//! once it is compressed.

use protocol::messages::time_leads::ANY_LEASE;
use protocol::pack::{KafkaFields, MAX_UNPACKED_BYTES, NewRecord, PackBuilder};

use super::framing::Frame;
use super::{Ack, Appender, Reservation};
use crate::Error;

impl Appender {
    /// Like [`append_record`](Self::append_record), for any record that Kafka's port takes.
    #[doc(hidden)]
    pub async fn append_copy(&self, record: NewRecord<'_>, fields: KafkaFields<'_>) -> Result<Ack, Error> {
        if let Some(time_ms) = fields.time_ms {
            self.sender.client.declare_record_time(self.opened.file, time_ms, ANY_LEASE).await?;
        }
        let limit = self.chunk_size().max_payload_bytes();
        let bytes = 1 + record.packed_bytes_max() + fields.packed_bytes_max();
        if bytes <= limit {
            let reservation = self.reserve_room(self.room_for(&record)).await?;
            return self.submit_with(reservation, record, fields, None, None);
        }
        let mut pack = PackBuilder::default();
        pack.push_with(&record, fields);
        Error::check_record(pack.bytes() - 1, MAX_UNPACKED_BYTES)?;
        let (pack, payload) = pack.finish_within(limit).ok_or(Error::RecordTooLarge { bytes, limit })?;
        let Reservation(room) = self.reserve_room(self.room_for(&NewRecord::of(&payload))).await?;
        let ack = self.packer.push_frame(Frame::new(Some(pack), payload), room.num_permits() as u32)?;
        room.forget();
        Ok(ack)
    }
}
