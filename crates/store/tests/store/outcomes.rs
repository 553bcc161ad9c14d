//! The outcomes of appends, under random appends, failed calls and cancellations.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use sim_runtime::{Random, Volume};
use tallyfs_store::{Config, Store};

use crate::sample::{LEASED, Sample};
use crate::simulated::{DIR, on};

const FRAMES: usize = 40;

struct Replica {
    sample: Sample,
    queued_frames: usize,
    /// The ends of the appends that have had no outcome, oldest first.
    pending: VecDeque<u32>,
    confirmed_bytes: u32,
    has_failed: bool,
}

impl Replica {
    fn new(index: u32, random: &Random) -> RefCell<Self> {
        // Two chunks share each file, and so its place in the fair order.
        let sample =
            Sample::in_file((index / 2).into(), index, (0..FRAMES).map(|_| random.spread(1..=20_000)));
        let pending = VecDeque::new();
        RefCell::new(Self { sample, queued_frames: 0, pending, confirmed_bytes: 0, has_failed: false })
    }

    fn append(&mut self, store: &Store, frame_count: usize) {
        let frames = self.queued_frames..FRAMES.min(self.queued_frames + frame_count);
        if !frames.is_empty() {
            let [before, after] = [frames.start, frames.end].map(|count| self.sample.prefixes[count]);
            self.queued_frames = frames.end;
            self.pending.push_back(after.length);
            store.append(self.sample.handle, before.length, self.sample.frames[frames].to_vec(), after);
        }
    }

    fn handle_outcome(&mut self, end: u32, is_confirmed: bool) {
        assert_eq!(Some(end), self.pending.pop_front(), "an outcome came twice, or out of order");
        assert!(!(self.has_failed && is_confirmed), "an append was confirmed after a failure (S6)");
        self.has_failed = !is_confirmed;
        if is_confirmed {
            self.confirmed_bytes = end;
        }
    }
}

/// Gives each replica's number of confirmed bytes, and whether it failed.
async fn append_at_random(disk: Volume, random: Random) -> Vec<(u32, bool)> {
    let config = Config {
        segment_bytes: *random.pick(&[1, 60_000, 1 << 20]),
        check_interval: Duration::from_millis(5),
        ..Config::default()
    };
    let store = Store::open(Path::new(DIR), config).await.unwrap();
    let replicas = Vec::from_iter((0..8).map(|index| Replica::new(index, &random)));
    let collecting = async {
        loop {
            for outcome in store.appended().await {
                let replica = replicas.iter().find(|it| it.borrow().sample.handle == outcome.handle).unwrap();
                replica.borrow_mut().handle_outcome(outcome.end, outcome.result.is_ok());
            }
        }
    };
    let appending = async {
        for _ in 0..400 {
            let replica = random.pick(&replicas);
            match random.below(400) {
                0 => disk.fail_syncs(1),
                1 => disk.fail_writes(1),
                2 | 3 => store.cancel_waiting(replica.borrow().sample.handle.lease),
                4..100 => store.submit(),
                100..200 => runtime::sleep(Duration::from_micros(random.spread(1..=5000) as u64)).await,
                _ => replica.borrow_mut().append(&store, random.between(1..=3)),
            }
        }
        store.submit();
        runtime::sleep(Duration::from_secs(5)).await;
    };
    tokio::select! {
        biased;
        () = collecting => {}
        () = appending => {}
    }
    let replicas = Vec::from_iter(replicas.into_iter().map(RefCell::into_inner));
    for Replica { sample, pending, confirmed_bytes, .. } in &replicas {
        assert!(pending.is_empty(), "appends that end at {pending:?} never had an outcome");
        if *confirmed_bytes > 0 {
            let read = store.read(sample.handle, LEASED, 0, *confirmed_bytes).await.unwrap();
            assert!(read == sample.bytes(FRAMES)[..*confirmed_bytes as usize]);
        }
    }
    replicas.iter().map(|it| (it.confirmed_bytes, it.has_failed)).collect()
}

#[test]
fn every_append_completes_once_and_in_order_whatever_becomes_of_its_group() {
    let run = |seed| {
        sim_runtime::run(seed, async |world| {
            let random = world.random().clone();
            on(&world.machine("a"), async |disk| append_at_random(disk, random).await).await
        })
    };
    let ends = Vec::from_iter((0..200).flat_map(run));
    for should_fail in [false, true] {
        let count =
            ends.iter().filter(|(bytes, has_failed)| *bytes > 0 && *has_failed == should_fail).count();
        assert!(count >= 100, "only {count} replicas took appends and had has_failed = {should_fail}");
    }
}
