//! Readers of every kind against a model, on a file that is widened, narrowed, trimmed and sealed twice, and has voids and
//! lost chunks.
//!
//! [`world`] writes the file, and [`chain`] judges what each reader gives and why it stops. [`last`] judges which
//! records a read of the last ones gives.

mod chain;
mod last;
mod world;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use protocol::ChunkIndex;
use runtime::random_below;
use tallyfs_client::{Config, Error, Offset, ReadOptions, Reader, Start, Stop};

use self::chain::Chain;
use self::world::{Copy, World, lose_a_chunk, seal_with_losses, trim_a_chunk};
use crate::scripted::fake_wide_file::{
    FakeLease, Stage, WideCluster, WideFile, name, on_wide_cluster_with, saved,
};
use crate::scripted::offset_of;
use crate::scripted::wide_random::draw;

struct Run {
    cluster: WideCluster,
    world: RefCell<World>,
    /// Every record has its outcome, and every lease is finalized.
    is_over: Cell<bool>,
    /// The file stands still while this many readers are being opened.
    openings: Cell<usize>,
}

async fn pause(milliseconds_max: u64) {
    runtime::sleep(Duration::from_micros(random_below(1000 * milliseconds_max))).await;
}

impl Run {
    fn new(cluster: WideCluster) -> Self {
        Self { cluster, world: RefCell::new(World::new()), is_over: Cell::new(false), openings: Cell::new(0) }
    }

    fn start(&self) -> Offset {
        offset_of(self.cluster.file().start.0.into(), 0)
    }

    fn copies(&self, suits: impl Fn(&Copy, &WideFile) -> bool) -> Vec<Copy> {
        let file = self.cluster.file();
        self.world.borrow().copies.iter().filter(|copy| suits(copy, &file)).copied().collect()
    }

    /// Whether a lost chunk ends after this offset.
    fn has_loss_after(&self, offset: Offset) -> bool {
        let is_after = |chunk: &ChunkIndex| offset < offset_of(u64::from(chunk.0) + 1, 0);
        self.cluster.file().leases.iter().any(|lease| lease.lost.iter().any(is_after))
    }

    /// Whether this is the error of a reader that has reached a lost chunk.
    fn is_at_loss(&self, error: &Error) -> bool {
        let is_named =
            |chunk: &ChunkIndex| error.to_string().contains(&format!("of chunk {chunk} can be read"));
        self.cluster.file().leases.iter().any(|lease| lease.lost.iter().any(is_named))
    }

    fn describe(&self) -> String {
        let mut copies = self.copies(|_, _| true);
        copies.sort_by_key(|copy| copy.offset);
        let describe = |copy @ Copy { id: (writer, sequence), offset, bound, .. }: Copy| {
            let bound = bound.map(|bound| format!("<{bound}")).unwrap_or_default();
            let fate = if copy.is_kept(&self.cluster.file()) { "" } else { "(lost)" };
            format!("{writer}{sequence}@{offset}{bound}{fate}")
        };
        let copies = Vec::from_iter(copies.into_iter().map(describe)).join(" ");
        format!("The file starts at {}, and has had {copies}", self.start())
    }

    async fn write(&self) {
        let trim_odds = [4, 30, usize::MAX][draw(3)];
        let loss_odds = [40, usize::MAX, usize::MAX][draw(3)];
        while !self.world.borrow().is_written() {
            self.world.borrow_mut().step(&mut self.cluster.file());
            if draw(trim_odds) == 0 {
                trim_a_chunk(&mut self.cluster.file());
            }
            if draw(loss_odds) == 0 {
                lose_a_chunk(&mut self.cluster.file());
            }
            pause(8).await;
            while self.openings.get() > 0 {
                pause(8).await;
            }
        }
        let count = self.cluster.file().leases.len();
        (0..count).for_each(|lease| self.cluster.file().seal(lease));
        self.is_over.set(true);
    }

    /// A client with limits of its own, some time into the run, and a new chain.
    async fn client(&self) -> (WideCluster, Chain) {
        pause(2000).await;
        let config = Config {
            read_bytes: [100, 1000][draw(2)],
            locate_chunks: [1, 3, 100][draw(3)],
            finalize_timeout: Duration::from_millis([10, 3000][draw(2)]),
            ..Config::default()
        };
        (self.cluster.clone().with_config(config), Chain::default())
    }

    fn mark_before(&self, chain: &mut Chain, is_before: impl Fn(&Copy, &WideFile) -> bool) {
        chain.before_start.extend(self.copies(is_before).iter().map(|copy| copy.offset));
    }

    /// Reads from anywhere to the end, by cursors. At a stop it takes one record with repeats allowed, and goes on.
    /// It leaves early once it has run for `lifetime`.
    async fn read(&self, lifetime: Duration) {
        let (cluster, mut chain) = self.client().await;
        let latest = self.copies(|_, _| true).into_iter().rev().nth(draw(6));
        let seek = latest.map_or(Offset(0), |copy| copy.offset + draw(2) as u64);
        let last = random_below([9, 60][draw(2)]);
        let from = [Start::Beginning, Start::Seek(seek), Start::End, Start::Last(last)][draw(4)].clone();
        let (follow, resume_odds) = (draw(3) > 0, [1, 8, usize::MAX][draw(3)]);
        let options = ReadOptions { follow, offset_order: follow && draw(4) == 0, ..Default::default() };
        chain.log.push(format!("{from:?}, follows {follow}, in offset order {}:", options.offset_order));
        let Ok(mut reader) = cluster.open(ReadOptions { from: from.clone(), ..options.clone() }).await else {
            return;
        };
        // A follower in offset order resumes with a seek, so another may have given anything before it.
        let resumes = options.offset_order && matches!(from, Start::Seek(_));
        chain.lowest = if resumes { Offset(0) } else { reader.cursor().offset() };
        match from {
            Start::End | Start::Last(_) => {
                self.mark_before(&mut chain, Copy::is_before_end);
                chain.not_owed.extend(self.copies(Copy::is_committed).iter().map(|copy| copy.id));
            }
            Start::Seek(start) => self.mark_before(&mut chain, |copy, _| copy.offset < start),
            _ => {}
        }
        let (mut allow_repeats, mut is_last) = (false, false);
        let (began, is_slow) = (runtime::now(), draw(3) == 0);
        let trims = draw(100) == 0;
        loop {
            if began.elapsed() > lifetime {
                return;
            }
            let was_over = self.is_over.get();
            let patience = Duration::from_millis(if was_over { 60_000 } else { random_below(30) });
            let was_lenient = allow_repeats;
            let resumes = match runtime::timeout(patience, reader.next()).await {
                Ok(Ok(Some(record))) => {
                    if chain.is_empty() && from == Start::Beginning {
                        let start = self.start();
                        self.mark_before(&mut chain, |copy, _| copy.offset < start);
                    }
                    chain.give(self, &record, allow_repeats);
                    pause(if is_slow { 40 } else { 1 }).await;
                    allow_repeats = false;
                    was_lenient || draw(resume_odds) == 0
                }
                Ok(Ok(None)) if is_last => break,
                Ok(Ok(None)) => {
                    pause([100, 1000][draw(2)]).await;
                    true
                }
                // A follower waits at a lost chunk, and any other reader fails there.
                Err(_) if was_over && self.has_loss_after(reader.cursor().offset()) => return,
                Ok(Err(error)) if self.is_at_loss(&error) => return,
                Err(_) if was_over => break,
                Err(_) => draw(resume_odds.max(20)) == 0,
                Ok(Err(error)) if error.is_transient() && !was_over => false,
                Ok(Err(error)) => {
                    chain.stop(self, &error);
                    if matches!(error, Error::Trimmed { .. }) {
                        return;
                    }
                    assert!(!allow_repeats, "{error}");
                    allow_repeats = true;
                    true
                }
            };
            if resumes {
                chain.log.push("|".to_owned());
                is_last = self.is_over.get();
                if trims && !is_last {
                    self.trim_to(reader.cursor().offset());
                }
                let options = ReadOptions { from: saved(&reader), allow_repeats, ..options.clone() };
                reader = cluster.open(options).await.unwrap();
            }
        }
        match from {
            Start::Seek(start) => self.mark_before(&mut chain, |copy, _| copy.offset < start),
            Start::Beginning if chain.is_empty() => return,
            _ => {}
        }
        chain.end(self, &self.copies(Copy::is_kept));
    }

    /// Trims all that it can below a consumer's cursor, and keeps nothing for resends.
    fn trim_to(&self, cursor: Offset) {
        loop {
            let mut trimmed = self.cluster.file().clone();
            trim_a_chunk(&mut trimmed);
            if !(self.start() + 1..=cursor).contains(&offset_of(trimmed.start.0.into(), 0)) {
                return;
            }
            self.cluster.file().start = trimmed.start;
        }
    }

    /// Gives a chain all of a bounded reader's records. Returns whether that reached its end.
    async fn drain(&self, chain: &mut Chain, mut reader: Reader) -> bool {
        chain.log.push("|".to_owned());
        loop {
            match reader.next().await {
                Ok(Some(record)) => chain.give(self, &record, false),
                Ok(None) => return true,
                Err(error) if self.is_at_loss(&error) => return false,
                Err(error) if error.is_transient() => {}
                Err(error) => {
                    chain.stop(self, &error);
                    return false;
                }
            }
        }
    }

    async fn read_as_splits(&self) {
        let (cluster, mut chain) = self.client().await;
        chain.log.push("splits:".to_owned());
        let committed = self.copies(Copy::is_committed);
        let Ok(splits) = cluster.client.splits("/file", random_below(2000)).await else { return };
        let start = self.start();
        self.mark_before(&mut chain, |copy, _| copy.offset < start);
        chain.lowest = splits.first().map_or(start, |first| first.from);
        for split in splits {
            // No look-back may meet a late mark. Such a lease loses frames, which an earlier split may have given.
            let is_draining = |lease: &FakeLease| {
                lease.is_closed
                    && lease.stage == Stage::Open
                    && offset_of(lease.chunks().end.0.into(), 0) < split.to
            };
            loop {
                let mut file = self.cluster.file();
                let Some(draining) = file.leases.iter().position(is_draining) else { break };
                seal_with_losses(&mut file, draining, 1, 4);
            }
            if !self.drain(&mut chain, cluster.client.read_split(&split).await.unwrap()).await {
                return;
            }
            pause([10, 500][draw(2)]).await;
        }
        self.end_with(&chain, committed);
    }

    /// Reads up to one cursor after another, each made without reading, as Python's incremental scans do.
    async fn scan(&self) {
        let (cluster, mut chain) = self.client().await;
        chain.log.push("scans:".to_owned());
        let mut since = cluster.reader(Start::Beginning).await.cursor();
        chain.lowest = since.offset();
        self.mark_before(&mut chain, |copy, _| copy.offset < since.offset());
        while !self.is_over.get() {
            pause(100).await;
            let committed = self.copies(Copy::is_committed);
            let Ok(end) = cluster.client.cursor_at_end("/file", &since).await else { continue };
            let (from, to) = (Start::Cursor(since), Some(Stop::Cursor(end.clone())));
            let reader = cluster.open(ReadOptions { from, to, ..Default::default() }).await.unwrap();
            if !self.drain(&mut chain, reader).await {
                return;
            }
            self.end_with(&chain, committed);
            since = end.to_string().parse().unwrap();
        }
    }

    /// Once the file is at rest, its last records are those that a whole read ends with, and each offset has its copy.
    async fn check_at_rest(&self) {
        let (cluster, _) = self.client().await;
        if !self.copies(Copy::is_lost).is_empty() {
            return;
        }
        let read = async |from, allow_repeats| {
            let mut reader = cluster.open(ReadOptions { from, allow_repeats, ..Default::default() }).await?;
            let mut offsets = Vec::new();
            while let Some(record) = reader.next().await? {
                offsets.push(record.offset);
            }
            Ok(offsets)
        };
        let all = read(Start::Beginning, true).await.unwrap();
        for count in [1, 2, 5, 20] {
            let (last, expected) =
                (read(Start::Last(count as u64), true).await, &all[all.len().saturating_sub(count)..]);
            let is_right = last == Err(Error::AmbiguousLast) || last.as_deref() == Ok(expected);
            assert!(is_right, "the last {count} are {last:?}, not {expected:?}\n\n{}", self.describe());

            // A reader that keeps order may leave out a late record, and then begins one record sooner.
            let last = read(Start::Last(count as u64), false).await;
            let is_right = match &last {
                Ok(last) => last.len() == count || (last.len() < count && last.first() == all.first()),
                Err(error) => {
                    matches!(error, Error::AmbiguousLast | Error::OutOfOrder { .. } | Error::MayRepeat { .. })
                }
            };
            assert!(is_right, "in order, the last {count} are {last:?} of {all:?}\n\n{}", self.describe());
        }
        for copy @ Copy { id, offset, .. } in self.copies(|_, _| draw(8) == 0) {
            let expected = match self.start() {
                start if offset < start => Err(Error::Trimmed { start }),
                _ if copy.is_kept(&cluster.file()) => Ok(format!("{}{}", id.0, id.1)),
                _ => Err(Error::NoRecord { offset }),
            };
            assert_eq!(cluster.client.read_at("/file", offset).await.map(|record| name(&record)), expected);
        }
    }

    fn end_with(&self, chain: &Chain, mut committed: Vec<Copy>) {
        committed.retain(|copy| copy.is_kept(&self.cluster.file()));
        chain.end(self, &committed);
    }
}

async fn read_every_way(cluster: WideCluster) {
    let run = Run::new(cluster);
    tokio::join!(
        biased;
        run.write(),
        join_all((0..8).map(|_| run.read(Duration::MAX))),
        join_all((0..40).map(|_| run.read(Duration::from_millis(400)))),
        join_all((0..4).map(|_| run.read_as_splits())),
        join_all((0..2).map(|_| run.scan())),
    );
    run.check_at_rest().await;
}

/// Only with late marks can one job have both an open lease and the resends of its records.
async fn read_splits_of_closed_leases(cluster: WideCluster) {
    cluster.file().has_late_marks = true;
    let run = Run::new(cluster);
    tokio::join!(biased; run.write(), join_all((0..30).map(|_| run.read_as_splits())));
}

#[test]
fn no_reader_repeats_skips_or_reorders_in_silence_or_stops_without_cause() {
    on_wide_cluster_with(0..10, read_every_way);
}

#[test]
fn no_job_of_splits_does_though_an_open_lease_loses_what_it_has_given() {
    on_wide_cluster_with(0..6, read_splits_of_closed_leases);
}

#[test]
fn no_reader_does_though_a_lease_loses_a_full_chunk_that_it_had_yet_to_report() {
    on_wide_cluster_with(0..4, async |cluster| {
        cluster.file().report_lag = 2;
        read_every_way(cluster).await;
    });
    on_wide_cluster_with(0..4, async |cluster| {
        cluster.file().report_lag = 2;
        read_splits_of_closed_leases(cluster).await;
    });
}
