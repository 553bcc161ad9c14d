//! How far behind each consumer is. These searches are as long as the table, so they belong on a clone.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::consumers::{ConsumerId, ConsumerInfo, ConsumerPage, LagReport, ListConsumers};
use protocol::messages::housekeeping::Retention;
use protocol::messages::namespace::FileInfo;
use protocol::{FileId, FilePath, RecordNumber, Refusal};

use super::table::{Consumer, Key};
use crate::{Catalog, ROOT, Uptime};

const CONSUMERS_PER_PAGE: usize = 900;
/// How many consumers a report names. Each becomes a few series of metrics.
const CONSUMERS_PER_REPORT: usize = 100;
/// From here on, a consumer is named ahead of those that are only further behind.
const NOTABLE_RETENTION_PERCENT: u32 = 50;

/// What all the consumers of one file share.
struct Backlog {
    path: String,
    info: FileInfo,
    /// Reported records that have no numbers yet, as on a wide file that nobody is waiting for (T2).
    unnumbered: u64,
    /// Only duplicates have numbers from here on, and a Kafka group never commits past those (V6).
    live_end: RecordNumber,
    retention: Retention,
}

impl Catalog {
    pub fn list_consumers(&self, request: &ListConsumers, now: Uptime) -> Result<ConsumerPage, Refusal> {
        self.require(Feature::Consumers)?;
        let top = self.resolve(&request.path)?;
        let only_file = self.file(top).map(|_| top);
        let from = request.from.unwrap_or((only_file.unwrap_or(ROOT), ConsumerId(0)));
        let consumers =
            self.consumers.iter_from(from).take_while(|(key, _)| only_file.is_none_or(|it| it == key.0));
        let wanted = consumers.filter(|(_, it)| request.name.as_ref().is_none_or(|name| *name == it.name));
        // Whoever asks for one name is about to change its consumers, or to read a Kafka group's offsets.
        let (unopened, is_complete) = match request.name {
            None => self.unopened_consumers(&request.path),
            Some(_) => (BTreeMap::new(), true),
        };
        if !is_complete {
            let reason = format!(
                "the consumers beneath {} have too many files to list; name a narrower path",
                request.path
            );
            return Err(Refusal::Invalid(reason));
        }
        let unopened = unopened.range(from..).map(|(key, consumer)| (*key, consumer));
        let described = self.describe_consumers(wanted, top, now).take(CONSUMERS_PER_PAGE + 1);
        let unopened = self.describe_consumers(unopened, top, now).take(CONSUMERS_PER_PAGE + 1);
        let mut described = BTreeMap::from_iter(described.chain(unopened)).into_iter();
        let consumers = described.by_ref().take(CONSUMERS_PER_PAGE).map(|(_, info)| info).collect();
        Ok(ConsumerPage { consumers, next: described.next().map(|(key, _)| key) })
    }

    pub fn lag_report(&self, now: Uptime) -> LagReport {
        let keep_worst = |worst: &mut Vec<ConsumerInfo>| {
            worst.sort_by_key(|it| {
                let danger = it.retention_percent.filter(|percent| *percent >= NOTABLE_RETENTION_PERCENT);
                Reverse((danger.filter(|_| !it.is_overtaken), it.is_overtaken, it.lag_records))
            });
            worst.truncate(CONSUMERS_PER_REPORT);
        };
        let mut report = LagReport::default();
        let (unopened, _) = self.unopened_consumers(&FilePath::root());
        let unopened = unopened.iter().map(|(key, consumer)| (*key, consumer));
        for (_, info) in self.describe_consumers(
            self.consumers.iter_from((ROOT, ConsumerId(0))).chain(unopened),
            ROOT,
            now,
        ) {
            report.count += 1;
            report.overtaken_count += u64::from(info.is_overtaken);
            report.lag_records = report.lag_records.saturating_add(info.lag_records);
            report.worst.push(info);
            if report.worst.len() == 4 * CONSUMERS_PER_REPORT {
                keep_worst(&mut report.worst);
            }
        }
        keep_worst(&mut report.worst);
        report
    }

    /// Describes those of the consumers whose files are within `top`.
    fn describe_consumers<'a>(
        &self,
        consumers: impl Iterator<Item = (Key, &'a Consumer)>,
        top: FileId,
        now: Uptime,
    ) -> impl Iterator<Item = (Key, ConsumerInfo)> {
        let mut last = (ROOT, None);
        consumers.filter_map(move |(key @ (file, _), consumer)| {
            if last.0 != file {
                last = (file, self.is_within(file, top).then(|| self.backlog(file)).flatten());
            }
            Some((key, self.describe_consumer(consumer, last.1.as_ref()?, now)))
        })
    }

    fn backlog(&self, file: FileId) -> Option<Backlog> {
        let info = self.file_info(file, self.file(file)?);
        let unnumbered = info.records.saturating_sub(self.count_numbers_from(file, RecordNumber(0)));
        let retention = self.retention_of(file).map(|(_, rule)| rule).unwrap_or_default();
        Some(Backlog {
            path: self.path_of(file),
            info,
            unnumbered,
            live_end: self.known_live_end(file),
            retention,
        })
    }

    /// The catalog knows only when a record's chunk was finished, so the lag in time is a lower bound, which the leader refines.
    fn describe_consumer(&self, consumer: &Consumer, backlog: &Backlog, now: Uptime) -> ConsumerInfo {
        let FileInfo { id: file, start, records, payload_bytes, .. } = backlog.info;
        let count_from =
            |number| if number < backlog.live_end { self.count_numbers_from(file, number) } else { 0 };
        let claims = consumer.place.claims();
        let claimed: u64 = claims
            .iter()
            .map(|it| count_from(it.numbers.start).saturating_sub(count_from(it.numbers.end)))
            .sum();
        // A consumer that has used a base may be past the catalog's numbers, and so past some of the unnumbered records (T4).
        let numbers = self.file_numbers(file);
        let unnumbered =
            backlog.unnumbered.saturating_sub(consumer.place.next().0.saturating_sub(numbers.next.0));
        let lag_records = (claimed + count_from(consumer.place.next()) + unnumbered).min(records);

        let place = consumer.place.lowest_unfinished();
        let chunk =
            self.records_from(file, place).next().filter(|_| lag_records > 0).map(|record| record.chunk);
        let row =
            chunk.and_then(|chunk| self.table.rows(file, chunk).next().filter(|row| row.index == chunk));
        let lag = row.and_then(|row| now.since(row.finished() + Duration::from_secs(1))).unwrap_or_default();

        // A rule on size counts all that follows the place, whether or not a pool has finished it.
        let bytes_behind = u128::from(payload_bytes) * u128::from(count_from(place) + unnumbered)
            / u128::from(records.max(1));
        let Retention { age, bytes, .. } = backlog.retention;
        let by_age = age.map(|age| percent(lag.as_millis(), age.as_millis()));
        let is_overtaken = place < numbers.trimmed_below && consumer.known_trim.start < start;
        ConsumerInfo {
            name: consumer.name.to_string(),
            path: backlog.path.clone(),
            file,
            is_shared: consumer.place.is_shared(),
            place,
            unfinished_batches: claims.len() as u32,
            // Trimmed records can't be counted, but 0 would say that all were committed.
            lag_records: lag_records.max(is_overtaken.into()),
            lag,
            retention_percent: by_age.max(bytes.map(|bytes| percent(bytes_behind, bytes.into()))),
            is_overtaken,
        }
    }
}

fn percent(part: u128, whole: u128) -> u32 {
    (part.saturating_mul(100) / whole.max(1)).try_into().unwrap_or(u32::MAX)
}
