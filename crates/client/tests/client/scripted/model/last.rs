//! A read of the last records gives exactly those, however the file changes once it has been opened, and though a writer
//! numbers its records backwards.

use std::collections::{BTreeMap, BTreeSet};

use super::world::{Id, LIAR};
use super::*;

/// One read of the last records, and the file as it was when that was opened.
struct LastRead {
    count: usize,
    options: ReadOptions,
    /// The copies that the file had before its end.
    copies: BTreeMap<Offset, Copy>,
    given: Vec<(Offset, Id)>,
}

impl Run {
    /// A writer that marks new records as resent, and gives them lower numbers in each lease.
    async fn lie(&self) {
        while !self.is_over.get() {
            if self.openings.get() == 0 {
                self.world.borrow_mut().lie(&mut self.cluster.file());
            }
            pause(60).await;
        }
    }

    pub(super) fn has_hole(&self) -> bool {
        self.start() > Offset(0) || !self.copies(|copy, file| !copy.is_kept(file)).is_empty()
    }

    fn is_left(&self, copy: &Copy) -> bool {
        copy.offset >= self.start() && copy.is_kept(&self.cluster.file())
    }

    /// Opens a reader while the file stands still, so that its end is known.
    async fn open_last(&self) -> Option<(LastRead, Reader)> {
        let (cluster, _) = self.client().await;
        let (count, follow) = (1 + draw([4, 40][draw(2)]), draw(2) == 0);
        let options = ReadOptions {
            from: Start::Last(count as u64),
            follow,
            offset_order: follow && draw(4) == 0,
            allow_repeats: draw(5) == 0,
            ..Default::default()
        };
        let copies = self.copies(Copy::is_before_end).into_iter().filter(|copy| self.is_left(copy));
        let copies = copies.map(|copy| (copy.offset, copy)).collect();
        self.openings.update(|openings| openings + 1);
        let opened = runtime::timeout(Duration::from_millis(200), cluster.open(options.clone())).await;
        self.openings.update(|openings| openings - 1);
        Some((LastRead { count, options, copies, given: Vec::new() }, opened.ok()?.ok()?))
    }

    /// Seals a provisional lease for the second time, most often with a loss, or trims a chunk.
    fn disturb(&self) {
        let mut file = self.cluster.file();
        let provisional = file.leases.iter().rposition(|lease| lease.stage == Stage::Provisional);
        match provisional.filter(|_| self.openings.get() == 0) {
            Some(lease) if draw(3) == 0 => seal_with_losses(&mut file, lease, 8, 2),
            Some(_) if draw(10) == 0 => trim_a_chunk(&mut file),
            _ => {}
        }
    }

    async fn read_last(&self) {
        let Some((mut read, mut reader)) = self.open_last().await else { return };
        loop {
            self.disturb();
            pause([1, 20][draw(2)]).await;
            let was_over = self.is_over.get();
            let patience = Duration::from_millis(if was_over { 60_000 } else { random_below(100) });
            match runtime::timeout(patience, reader.next()).await {
                Ok(Ok(Some(record))) => {
                    let id = (char::from(record.writer.0 as u8), record.sequence.0 as usize);
                    read.given.push((record.offset, id));
                }
                Ok(Ok(None)) => break,
                Err(_) if was_over => break,
                Err(_) => {}
                Ok(Err(error)) => return read.check_stop(self, &error),
            }
        }
        if self.copies(Copy::is_lost).is_empty() {
            read.check(self);
        }
    }
}

impl LastRead {
    #[track_caller]
    fn require(&self, run: &Run, holds: bool, broken: &str) {
        let Self { options, given, copies, .. } = self;
        let end = copies.keys().last();
        assert!(holds, "{broken}: {options:?}, up to {end:?}, gave {given:?}\n{}", run.describe());
    }

    fn check_stop(&self, run: &Run, error: &Error) {
        let has_cause = match error {
            Error::OutOfOrder { .. } | Error::MayRepeat { .. } => run.has_hole(),
            Error::Trimmed { .. } => run.has_hole(),
            _ => error.is_transient() && !self.options.follow,
        };
        let has_loss = !run.copies(Copy::is_lost).is_empty();
        self.require(run, has_cause || has_loss, &format!("a needless {error:?}"));
    }

    fn check(&self, run: &Run) {
        let last = Vec::from_iter(self.given.iter().filter(|(offset, _)| self.copies.contains_key(offset)));
        self.require(run, self.options.follow || last.len() == self.given.len(), "it passed the end");
        self.require(run, last.len() <= self.count, "too many");
        let from = last.iter().map(|(offset, _)| *offset).min().filter(|_| last.len() == self.count);
        let given = BTreeSet::from_iter(self.given.iter().map(|(_, id)| *id));
        for copy in self.copies.range(from.unwrap_or_default()..).map(|(_, copy)| copy) {
            let follows = |is_it: fn(Id, Id) -> bool| {
                self.copies.range(..copy.offset).any(|(_, earlier)| is_it(earlier.id, copy.id))
            };
            let is_duplicate = follows(|earlier, id| earlier == id);
            let is_met = given.contains(&copy.id) || is_duplicate || !run.is_left(copy);
            self.require(run, is_met, &format!("it left out {copy:?}"));
        }
        let mut newest = BTreeMap::new();
        for &(_, (writer, sequence)) in self.given.iter().filter(|_| !self.options.allow_repeats) {
            let is_in_order = newest.insert(writer, sequence) < Some(sequence);
            self.require(run, is_in_order || writer == LIAR, "a record is repeated or out of order");
        }
    }
}

async fn read_the_last_records(cluster: WideCluster) {
    let run = Run::new(cluster);
    let lying = async {
        if draw(3) > 0 {
            run.lie().await;
        }
    };
    tokio::join!(biased; run.write(), lying, join_all((0..30).map(|_| run.read_last())));
    join_all((0..10).map(|_| run.read_last())).await;
}

#[test]
fn a_reader_of_the_last_records_gives_exactly_those_or_stops_with_cause() {
    on_wide_cluster_with(0..12, read_the_last_records);
}
