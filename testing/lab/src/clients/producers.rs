//! Producers: the shared load generator, configured by a scenario, with every attempt recorded in the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use client::{AppendError, Client};
use futures::{StreamExt, TryStreamExt};
use load::{
    Arrivals, Attempt, Label, Observer, Outcome, Pace, Payloads, Producer, Record, Retry, Route, Zipf,
};

use super::shared_state::LatestAck;
use super::worker::WorkerContext;
use super::{FileNames, RngStream, Share};
use crate::history::{Event, PRELOAD, Recorder};
use crate::scenario::{MB, Mode, Pick, ReaderKind, Scenario};
use crate::set_rules;

/// A producer's id has its index among all producers in the low bits, and the number of its restarts above this bit.
const RESTARTS_SHIFT: u32 = 22;
const PRELOAD_RECORD_BYTES: usize = 64 << 10;

/// Each producer's records a second, by group.
pub(super) fn rates(scenario: &Scenario) -> Vec<Vec<f64>> {
    let of_group = |(index, group): (usize, &crate::scenario::ProducerGroup)| {
        let records_s = group.mb_s.map_or(0.0, |mb_s| mb_s * MB / group.sizes.mean_bytes());
        let shares =
            load::spread(group.count, group.rate_sigma, &mut RngStream::Rates.rng(scenario.seed, index, 0));
        shares.iter().map(|share| share * records_s).collect()
    };
    scenario.producers.iter().enumerate().map(of_group).collect()
}

fn producers_before(scenario: &Scenario, group: usize) -> usize {
    scenario.producers[..group].iter().map(|group| group.count).sum()
}

pub(super) async fn produce(
    context: Arc<WorkerContext>,
    client: Client,
    group: usize,
    member: usize,
    records_s: f64,
) {
    let (scenario, clock, restarts) = (&context.scenario, context.clock, context.options.restarts);
    let given = &scenario.producers[group];
    let rng = |draw: RngStream| draw.rng(scenario.seed, group, member);
    let id = (restarts << RESTARTS_SHIFT) | (producers_before(scenario, group) + member) as u32;
    let span_s = given.span_s(scenario);
    let pace = match given.mode {
        Mode::Closed => Pace::Closed,
        Mode::Open => {
            let from_s = if restarts == 0 { span_s.start } else { span_s.start.max(clock.now()) };
            let arrivals = Arrivals::new(
                given.arrival(),
                given.rate(records_s),
                from_s..span_s.end,
                rng(RngStream::Arrivals),
            );
            Pace::Open { timer: context.timer.clone(), origin: clock.origin, arrivals }
        }
    };
    let set = scenario.set(&given.files);
    let zipf = || Zipf::new(scenario.files[set].count, scenario.files[set].zipf_s);
    let rank = match given.pick {
        Pick::Fixed => Rank::Fixed(zipf().draw(&mut rng(RngStream::Picks))),
        Pick::PerRecord => Rank::Drawn(zipf()),
        Pick::InTurn => Rank::Fixed(member % scenario.files[set].count),
    };
    let has_spot_readers = scenario
        .readers
        .iter()
        .any(|readers| readers.kind == ReaderKind::Spot && readers.files == given.files);
    let observer = ScenarioObserver {
        context: &context,
        group,
        set,
        rank,
        has_spot_readers,
        stop_s: span_s.end,
        next_sequence: NextSequence::default(),
    };
    let mut producer =
        Producer::new(id, client, context.payloads.clone(), given.sizes.clone(), rng(RngStream::Sizes));
    producer.set_linger(given.linger_ms.map(|ms| Duration::from_secs_f64(ms / 1e3)));
    clock.sleep_until(span_s.start).await;
    _ = runtime::timeout_at(
        clock.instant(scenario.end_s()),
        producer.run(pace, given.in_flight(), &observer),
    )
    .await;
}

enum Rank {
    Fixed(usize),
    Drawn(Zipf),
}

struct ScenarioObserver<'a> {
    context: &'a WorkerContext,
    group: usize,
    set: usize,
    rank: Rank,
    has_spot_readers: bool,
    stop_s: f64,
    next_sequence: NextSequence,
}

/// A producer's first unused sequence number, which tells a new record from a retry.
#[derive(Default)]
struct NextSequence(AtomicU32);

impl NextSequence {
    fn is_new(&self, record: &Record) -> bool {
        self.0.fetch_max(record.label.sequence + 1, Ordering::Relaxed) <= record.label.sequence
    }
}

impl ScenarioObserver<'_> {
    /// Whether a new record is skipped, or stops the producer. `None` if it is to be sent.
    fn stop_or_skip(&self, record: &Record, now_s: f64) -> Option<Route> {
        let WorkerContext { scenario, recorder, shared, options, .. } = self.context;
        let given = &scenario.producers[self.group];
        let shares = options.share.count.min(given.clients()) as f64;
        let spent = |max_mb| shared.count_sent_bytes(self.group, record.bytes) as f64 >= max_mb * MB / shares;
        if (given.mode == Mode::Closed && now_s >= self.stop_s) || given.max_mb.is_some_and(spent) {
            return Some(Route::Stop);
        }
        // A backlog may use half of `settle_s`. What is left then counts as never acknowledged.
        (now_s > self.stop_s + scenario.settle_s / 2.0).then(|| {
            recorder.record(&Event::Shed { group: self.group as u16, late_us: late_us(record) });
            Route::Skip
        })
    }
}

impl Observer for ScenarioObserver<'_> {
    fn route(&self, record: &Record) -> Route {
        let (context, now_s) = (self.context, self.context.clock.now());
        if self.next_sequence.is_new(record) {
            if let Some(route) = self.stop_or_skip(record, now_s) {
                return route;
            }
            record_due(&context.recorder, self.group as u16, record);
        }
        let Label { producer, sequence } = record.label;
        let rank = match &self.rank {
            Rank::Fixed(rank) => *rank,
            Rank::Drawn(zipf) => zipf.draw(&mut RngStream::Picks.rng(
                context.scenario.seed,
                producer as usize,
                sequence as usize,
            )),
        };
        Route::To(context.names[self.set].path_at(rank, now_s))
    }

    fn sending(&self, record: &Record, attempt: &Attempt) {
        record_sending(&self.context.recorder, record, attempt);
    }

    fn settled(&self, record: &Record, attempt: Option<&Attempt>, outcome: Outcome) -> Retry {
        let retry = record_outcome(&self.context.recorder, record, attempt, &outcome);
        if let (true, Some(attempt), Ok((offset, _))) = (self.has_spot_readers, attempt, outcome) {
            let (place, generation) =
                self.context.names[self.set].parse(&attempt.path).expect("the path is ours");
            self.context.shared.publish_ack(
                self.set,
                place,
                LatestAck { file: attempt.file, generation, offset },
            );
        }
        retry
    }
}

fn late_us(record: &Record) -> u64 {
    record.due.elapsed().as_micros() as u64
}

fn record_due(recorder: &Recorder, group: u16, record: &Record) {
    recorder.record(&Event::Due {
        group,
        label: record.label,
        bytes: record.bytes as u32,
        late_us: late_us(record),
    });
}

fn record_sending(recorder: &Recorder, record: &Record, attempt: &Attempt) {
    recorder.record(&Event::Sent { label: record.label, writer: attempt.writer, file: attempt.file });
}

/// Records an attempt's outcome. Like any producer that must not lose a record, these retry until they have an
/// acknowledgement.
fn record_outcome(
    recorder: &Recorder,
    record: &Record,
    attempt: Option<&Attempt>,
    outcome: &Outcome,
) -> Retry {
    let label = record.label;
    match (outcome, attempt) {
        (Ok((offset, _)), _) => recorder.record(&Event::Acked { label, offset: *offset }),
        (Err(AppendError::Refused(_)), Some(_)) => recorder.record(&Event::Refused { label }),
        (Err(AppendError::Unknown(_)), Some(_)) => recorder.record(&Event::Unknown { label }),
        (Err(_), None) => {}
    }
    let Err(error) = outcome else { return Retry::No };
    recorder.record_failure(error);
    Retry::Yes
}

/// Creates a share of every set's first files, and fills them evenly with `preload_mb`.
pub async fn preload(
    scenario: &Scenario,
    names: &[FileNames],
    share: Share,
    client: &Client,
    recorder: &Recorder,
) -> Result<()> {
    set_rules::set_initial(names, client).await?;
    let files = names.iter().flat_map(|names| {
        let (records, count) =
            ((names.set.preload_mb * MB / PRELOAD_RECORD_BYTES as f64).ceil() as usize, names.set.count);
        (0..count)
            .map(move |file| (names.path(file, 0), records / count + usize::from(file < records % count)))
    });
    let payloads = &Payloads::of(scenario.payload, scenario.seed);
    let first_id = producers_before(scenario, scenario.producers.len());
    let fill = |(index, (path, records)): (usize, (Arc<str>, usize))| async move {
        client.open(&path, true).await.with_context(|| format!("can't create {path}"))?;
        let sizes = format!("fixed:{PRELOAD_RECORD_BYTES}").parse()?;
        let rng = RngStream::Sizes.rng(scenario.seed, 0, 0);
        let mut producer =
            Producer::new((first_id + index) as u32, client.clone(), payloads.clone(), sizes, rng);
        let observer = PreloadObserver { recorder, path, records, next_sequence: NextSequence::default() };
        // The timeout allows for a preload as slow as a megabyte a second.
        let limit = Duration::from_secs(60 + records as u64 / 16);
        runtime::timeout(limit, producer.run(Pace::Closed, 32, &observer))
            .await
            .ok()
            .context("the preload is stuck")
    };
    let files = files.enumerate().filter(|(index, _)| share.has(*index));
    futures::stream::iter(files).map(fill).buffer_unordered(32).try_collect().await
}

struct PreloadObserver<'a> {
    recorder: &'a Recorder,
    path: Arc<str>,
    records: usize,
    next_sequence: NextSequence,
}

impl Observer for PreloadObserver<'_> {
    fn route(&self, record: &Record) -> Route {
        if record.label.sequence as usize >= self.records {
            return Route::Stop;
        }
        if self.next_sequence.is_new(record) {
            record_due(self.recorder, PRELOAD, record);
        }
        Route::To(self.path.clone())
    }

    fn sending(&self, record: &Record, attempt: &Attempt) {
        record_sending(self.recorder, record, attempt);
    }

    fn settled(&self, record: &Record, attempt: Option<&Attempt>, outcome: Outcome) -> Retry {
        record_outcome(self.recorder, record, attempt, &outcome)
    }
}
