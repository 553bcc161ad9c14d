//! Reading a file in adjacent windows of time, which together must make one read (T10).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use checker::{AppendId, Payload, Read};
use client::{Error, ReadOptions, Record, Start, Stop};
use protocol::Offset;

use super::readers::FileReader;
use crate::history::RecordId;
use crate::promises::{read_once, true_stops};

impl FileReader<'_> {
    /// Reads each window as soon as it may, while appends and faults go on. That is exact only if no leader's clock is
    /// behind an earlier leader's, so it is given up once a coordinator's clock has been stepped.
    pub async fn scan_by_recent_windows(&self) -> Result<(), Error> {
        let random = self.cluster.random();
        let mut time = self.cluster.true_time() - random.time(Duration::ZERO..=Duration::from_secs(8));
        let times = (0..random.spread(1..=8)).map(|_| {
            time += Duration::from_millis(random.spread(1..=3000) as u64);
            time
        });
        let has_stepped = || self.cluster.has_stepped_coordinators_clock.get();
        self.scan_by_windows(times.collect(), has_stepped).await
    }

    /// Reads a file that nothing changes any more, in windows that meet at its records' own times. That is exact whatever
    /// any clock has done.
    pub async fn scan_by_past_windows(&self) -> Result<(), Error> {
        let mut reader = self.open(ReadOptions { allow_gaps: true, ..ReadOptions::default() }).await?;
        let mut stamps = vec![SystemTime::UNIX_EPOCH];
        while let Some(record) = reader.next().await? {
            stamps.extend(record.time);
        }
        let mut times = Vec::from_iter((0..4).map(|_| *self.cluster.random().pick(&stamps)));
        times.sort();
        self.scan_by_windows(times, || false).await
    }

    async fn scan_by_windows(
        &self,
        times: Vec<SystemTime>,
        should_stop: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let read = self.begin(Read { name: "scan by windows of time", ..Read::FINAL });
        let reopenings = self.count_reopenings();
        // A reopened seal can move a time that an earlier window has used.
        let is_excused = || should_stop() || self.count_reopenings() > reopenings;
        let mut from = Start::Beginning;
        self.read_windows(read, &mut from, &times, is_excused).await?;
        if self.cluster.history.borrow().reads[read].reached_end || is_excused() {
            return Ok(());
        }
        let owed = self.cluster.wire_state.borrow_mut().file(self.file.id).acknowledged.clone();
        match self.read_windows_allowing_repeats(from, &times).await {
            Ok(_) if is_excused() => {}
            Err(Error::Invalid(_)) if self.cluster.has_stepped_coordinators_clock.get() => {}
            Ok(rest) => read_once::on_read_past_a_stop(self.cluster, read, &rest, &owed),
            Err(error @ (Error::MayRepeat { .. } | Error::OutOfOrder { .. } | Error::Lost { .. })) => {
                panic!("a window of file {} that allows repeats was told: {error}", self.file.id)
            }
            Err(error) => return self.end_with(error),
        }
        Ok(())
    }

    /// Goes on from the start of a window that was stopped, as its error advises.
    async fn read_windows_allowing_repeats(
        &self,
        mut from: Start,
        times: &[SystemTime],
    ) -> Result<BTreeSet<RecordId>, Error> {
        let done = times.partition_point(|time| matches!(from, Start::Time(since) if *time <= since));
        let mut records = BTreeSet::new();
        for until in times[done..].iter().copied().map(Some).chain([None]) {
            let to = until.map(Stop::Time);
            let (named, gaps) = std::sync::mpsc::channel();
            let on_gap = client::OnGap::new(move |gap| _ = named.send(gap.clone()));
            let options =
                ReadOptions { from: from.clone(), to, allow_gaps: true, on_gap, ..ReadOptions::default() };
            let mut reader = match self.open(options).await {
                Err(Error::Invalid(_))
                    if until.is_some() && self.cluster.has_stepped_coordinators_clock.get() =>
                {
                    continue;
                }
                opened => opened?,
            };
            while let Some(record) = reader.next().await? {
                read_once::on_delivery(self.cluster, self.file.id, &record);
                records.insert(RecordId { writer: record.writer, sequence: record.sequence });
            }
            if let Some(overtaken) = gaps.try_iter().find(|gap| matches!(gap, client::Gap::Trimmed(_))) {
                return Err(overtaken.into());
            }
            from = until.map_or(from, Start::Time);
        }
        Ok(records)
    }

    /// Reads to the end, or to a stop that has a cause. It leaves `from` at the start of the last window that it tried.
    async fn read_windows(
        &self,
        read: usize,
        from: &mut Start,
        times: &[SystemTime],
        is_excused: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let start = self.shown_start();
        for until in times.iter().copied().map(Some).chain([None]) {
            let options =
                ReadOptions { from: from.clone(), to: until.map(Stop::Time), ..ReadOptions::default() };
            let start_now = self.shown_start();
            let mut reader = match self.open(options).await {
                // The time may be in the future of this leader.
                Err(Error::Invalid(_)) if self.cluster.has_stepped_coordinators_clock.get() => continue,
                Err(Error::WindowTrimmed) if self.may_be_trimmed(from, until, start_now) => return Ok(()),
                Err(Error::Lost { from: start, to: end }) if self.may_have_lost(from, start..end) => {
                    return Ok(());
                }
                Err(error) => return self.end_with(error),
                Ok(reader) => reader,
            };
            // A read with no stop follows no window, so it gives a resend whose first copy was put back before its start.
            let mut put_back = if until.is_none() { self.put_back_records(read) } else { BTreeMap::new() };
            loop {
                let next = reader.peek().await;
                let is_resend_of_put_back =
                    matches!(&next, Ok(Some(record)) if self.take_earlier_copy(&mut put_back, record));
                match next.map(|record| record.map(|it| it.offset)) {
                    Ok(_) | Err(Error::MayRepeat { .. }) if is_excused() => return Ok(()),
                    Err(Error::MayRepeat { offset }) if self.may_repeat(offset) => return Ok(()),
                    Ok(next) if until.is_none() && self.may_not_continue(start, next) => return Ok(()),
                    Ok(Some(_)) if is_resend_of_put_back => {
                        let record = reader.next().await?.expect("it has been peeked at");
                        read_once::on_delivery(self.cluster, self.file.id, &record);
                    }
                    Ok(Some(_)) => _ = self.advance(read, &mut reader).await?,
                    Ok(None) => break,
                    Err(error) => return self.end_with(error),
                }
            }
            match until {
                Some(time) => *from = Start::Time(time),
                None => {
                    runtime::cover("a file is read in windows of time");
                    self.cluster.history.borrow_mut().reads[read].reached_end = true;
                }
            }
        }
        Ok(())
    }

    /// The records that a read has had so far from frames that a reopened seal put back, with their offsets.
    fn put_back_records(&self, read: usize) -> BTreeMap<AppendId, Offset> {
        let (history, mut wire_state) = (self.cluster.history.borrow(), self.cluster.wire_state.borrow_mut());
        let file = wire_state.file(self.file.id);
        let deliveries = history.reads[read].deliveries.iter();
        deliveries
            .filter(|it| file.reopened().any(|(offsets, _)| offsets.contains(&it.offset)))
            .filter_map(|it| if let Payload::Of(id) = it.payload { Some((id, it.offset)) } else { None })
            .collect()
    }

    /// Whether `record` is a later copy of one of these. Each counts only once.
    fn take_earlier_copy(&self, copies: &mut BTreeMap<AppendId, Offset>, record: &Record) -> bool {
        let record_id = RecordId { writer: record.writer, sequence: record.sequence };
        let id = self.cluster.history.borrow().id_of(self.file.id, record_id);
        id.and_then(|id| copies.remove(&id)).is_some_and(|first| first < record.offset)
    }

    /// A trim or an amendment may stop a window even in a file at rest, though only with an error that is true.
    fn end_with(&self, error: Error) -> Result<(), Error> {
        if self.is_whole() || error.is_transient() {
            return Err(error);
        }
        self.check_error(&error);
        Ok(())
    }

    fn is_whole(&self) -> bool {
        let mut wire_state = self.cluster.wire_state.borrow_mut();
        let file = wire_state.file(self.file.id);
        file.released_below == Offset(0) && file.given_up.is_empty() && file.reopened().next().is_none()
    }

    fn may_be_trimmed(&self, from: &Start, until: Option<SystemTime>, start: Offset) -> bool {
        let since = if let Start::Time(since) = *from { Some(since) } else { None };
        let is_unknown =
            |time| true_stops::may_depend_on_unread_stamp(self.cluster, self.file.id, time, start);
        since.is_some_and(|since| true_stops::may_have_trimmed_since(self.cluster, self.file.id, since))
            || since.into_iter().chain(until).any(is_unknown)
    }

    fn may_have_lost(&self, from: &Start, offsets: Range<Offset>) -> bool {
        let &Start::Time(since) = from else { return false };
        self.is_lost_history(offsets.clone())
            && true_stops::may_have_lost_since(self.cluster, self.file.id, offsets, since)
    }

    fn count_reopenings(&self) -> usize {
        self.cluster.wire_state.borrow_mut().file(self.file.id).reopened().count()
    }

    /// A read with no stop follows no window. So it passes what has been trimmed since, and gives a resend whose first copy is gone.
    fn may_not_continue(&self, first_start: Offset, next: Option<Offset>) -> bool {
        first_start < self.shown_start() || next.is_some_and(|offset| self.may_repeat(offset))
    }

    fn shown_start(&self) -> Offset {
        self.cluster.wire_state.borrow_mut().file(self.file.id).shown_start()
    }
}
