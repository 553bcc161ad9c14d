//! What the catalog tells a consumer's reader of the records in earlier batches, once a look-back has met a hole (T11).

use protocol::level::{Added, Feature};
use protocol::messages::consumers::{ConsumerName, GetCommittedRecords, GetConsumer};
use protocol::{CommittedRecords, Offset, RecordNumber, Sequence, WriterId};

use super::holes::Holes;
use crate::Error;
use crate::read::offset_set::OffsetSet;
use crate::read::source_file::SourceFile;

pub(super) struct Commits {
    records: CommittedRecords,
    /// An earlier batch may have had records at these offsets that `records` doesn't list.
    unlisted: OffsetSet,
}

impl Commits {
    /// For a reader that knows what it has delivered from the number `from` on.
    pub async fn fetch(source: &SourceFile, name: &ConsumerName, from: RecordNumber) -> Result<Self, Error> {
        let request = GetConsumer { added: Added, file: source.file, name: name.clone() };
        let state = source.call(&request).await?.ok_or(Error::Fenced)?;
        // The list is fetched after the place, so that it covers all that is below the place.
        let mut records = None;
        let mut unlisted = OffsetSet::from(state.known_trim.start..Offset(u64::MAX));
        if source.client.shared.identity.level().has(Feature::CommittedRecords) {
            records = source.call(&GetCommittedRecords { added: Added, consumer: state.handle }).await?;
            unlisted =
                OffsetSet::from(Offset(0)..records.as_ref().map_or(Offset(u64::MAX), |it| it.unlisted_below));
        }
        // Batches that aren't committed yet are in no list. No trim has touched them, unless it overtook the consumer.
        if state.place < from {
            let is_overtaken = state.place < source.file_numbers().await?.trimmed_below;
            let start = if is_overtaken { state.known_trim.start } else { state.file_start };
            unlisted.insert(start..Offset(u64::MAX));
        }
        if source.allows_repeats {
            unlisted = OffsetSet::default();
        }
        Ok(Self { records: records.unwrap_or_default(), unlisted })
    }

    pub fn lists(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.records.lists(writer, sequence)
    }

    pub fn lists_later(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.records.lists_later(writer, sequence)
    }

    /// Whether an earlier batch may have had an unlisted record in this range that is gone.
    pub fn may_hide_delivery_in(&self, holes: &Holes, range: std::ops::Range<Offset>) -> bool {
        self.unlisted.within(range).ranges().iter().any(|part| holes.hide_delivery_in(part.clone()))
    }
}
