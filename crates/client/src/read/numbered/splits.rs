//! Dividing a range of a file's numbers among the workers of a batch job.

use std::ops::Range;

use protocol::messages::consumers::KnownTrim;
use protocol::{Offset, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::read::offset_set::OffsetSet;
use crate::read::source_file::SourceFile;
use crate::{Error, ReadOptions, Start, Stop};

/// What a split by numbers reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedPart {
    pub numbers: Range<RecordNumber>,
    pub known_trim: Option<KnownTrim>,
    /// Neither the job nor any before it delivers anything below this offset.
    delivered_from: Offset,
    /// Of those numbers, it has only the records at these offsets.
    #[serde(default)]
    within: Option<OffsetSet>,
    #[serde(default)]
    skipped: Vec<Range<RecordNumber>>,
}

impl SourceFile {
    /// The parts of a read with these bounds, each with about how many bytes it has. Each begins where a run does.
    /// With them comes a loss that the job must report, and that none of them may reach.
    pub async fn numbered_parts(
        &self,
        path: &str,
        mut options: ReadOptions,
        within: Option<OffsetSet>,
        target_bytes: u64,
    ) -> Result<(Vec<(NumberedPart, u64)>, Option<Range<Offset>>), Error> {
        let mut delivered_from = match options.from {
            Start::Number(RecordNumber(1..)) => options.delivered_from,
            _ if options.is_window() => Offset(0),
            _ => Offset(u64::MAX),
        };
        // Each split decides for itself whether to allow repeats.
        options.allow_repeats = false;
        let (start, loss) = self.resolve_numbers(path, &mut options, &crate::Moment::now()).await?;
        let first = start.number.expect("the read is numbered");
        let stop = options.to_number();
        // On a wide file, records at those offsets may be numbered after the first that is beyond them.
        let mut end = if within.is_some() { RecordNumber(u64::MAX) } else { stop };
        if end > self.file_numbers().await?.next {
            end = end.min(self.end_number().await?);
        }
        let record_bytes = self.average_record_bytes(path).await?;
        let (mut starts, mut next) = (vec![(first, 0)], first);
        let mut wanted_end = first;
        while next < end {
            let page = self.list_runs(next..end).await?;
            for run in page.runs.iter().filter(|run| run.first < end) {
                let chunk = self.chunk_size.start_of(run.start.chunk);
                if within.as_ref().is_some_and(|it| it.within(chunk..self.chunk_end(chunk)).is_empty()) {
                    continue;
                }
                wanted_end = run.first + u64::from(run.count);
                let bytes = (f64::from(run.count) * record_bytes).ceil() as u64;
                match starts.last_mut() {
                    Some((_, total)) if *total == 0 || *total + bytes / 2 <= target_bytes => *total += bytes,
                    _ => starts.push((run.first, bytes)),
                }
                delivered_from = delivered_from.min(chunk);
            }
            next = if page.until < page.numbers.next { page.until } else { end };
        }
        if within.as_ref().is_some_and(|it| it.end() < Offset(u64::MAX)) {
            end = end.min(wanted_end.max(stop));
        }
        let ends = starts.iter().skip(1).map(|(start, _)| *start).chain([end]);
        let part = |numbers| NumberedPart {
            numbers,
            known_trim: start.known_trim,
            delivered_from,
            within: within.clone(),
            skipped: start.skipped.clone(),
        };
        let parts = starts
            .iter()
            .zip(ends)
            .filter(|((start, _), end)| start < end)
            .map(|(&(start, bytes), end)| (part(start..end), bytes))
            .collect();
        Ok((parts, loss))
    }

    /// Only `stat` counts the open chunks. A file that has left `path` is judged by its first finished ones.
    async fn average_record_bytes(&self, path: &str) -> Result<f64, Error> {
        let info = self.client.stat(path).await.ok().and_then(|entry| entry.file);
        if let Some(info) = info.filter(|info| info.id == self.file) {
            return Ok(info.stored_bytes() as f64 / info.records.max(1) as f64);
        }
        let chunks = self.locate(Default::default(), u32::MAX).await?.chunks;
        let bytes: f64 = chunks.iter().map(|chunk| f64::from(chunk.digest.length)).sum();
        let records: f64 = chunks.iter().map(|chunk| f64::from(chunk.digest.records)).sum();
        Ok(bytes.max(1.0) / records.max(1.0))
    }

    pub fn read_numbered_part(self, part: &NumberedPart) -> crate::Reader {
        let options = ReadOptions {
            from: Start::Number(part.numbers.start),
            to: Some(Stop::Number(part.numbers.end)),
            allow_repeats: self.allows_repeats,
            ..ReadOptions::default()
        };
        let mut cursor = self.cursor_at_number(part.numbers.start);
        cursor.known_trim = part.known_trim;
        cursor.skipped.clone_from(&part.skipped);
        cursor.origin = Some(super::Origin::at(part.delivered_from));
        crate::Reader::new(
            self,
            cursor,
            super::Query { within: part.within.clone(), ..super::Query::new(options, None) },
        )
    }
}
