//! Runs many seeds on many cores, and totals their results and coverage marks.

#![allow(clippy::disallowed_methods)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Mutex, Once};
use std::time::Duration;
use std::{fmt, panic, thread};

/// A simulated process's futures nest as deeply as a real one's, and some of them live on the stack.
const STACK_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct Totals {
    pub passed: u64,
    pub failures: Vec<Failure>,
    pub time: Duration,
    pub steps: u64,
    pub acknowledged: u64,
    /// How many runs reached each coverage mark.
    pub coverage: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, message } = self;
        write!(f, "seed {seed} failed: {message}\n  cargo xtask sim replay {seed}")
    }
}

thread_local! {
    /// On a sweep's threads, a panic is kept here instead of being printed.
    static PANIC_MESSAGE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs seeds until they are used up or `most_failures` have failed, telling `on_failure` of each at once.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    most_failures: usize,
    on_failure: impl Fn(&Failure) + Sync,
) -> Totals {
    capture_panic_messages();
    let shared = Mutex::new((seeds, Totals::default()));
    let lock = || shared.lock().expect("nothing panics under the lock");
    let next_seed = || {
        let (seeds, totals) = &mut *lock();
        seeds.next().filter(|_| totals.failures.len() < most_failures)
    };
    let work = || {
        while let Some(seed) = next_seed() {
            PANIC_MESSAGE.set(Some(String::new()));
            let outcome = panic::catch_unwind(|| crate::run(seed, None));
            let failure = Failure { seed, message: PANIC_MESSAGE.take().unwrap_or_default() };
            lock().1.add(outcome.map_err(|_| failure).inspect_err(&on_failure));
        }
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, work)
                .expect("a thread starts");
        }
    });
    std::mem::take(&mut lock().1)
}

fn capture_panic_messages() {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANIC_MESSAGE.with_borrow_mut(|message| match (message, panic.location()) {
                (Some(message), Some(place)) if message.is_empty() => {
                    *message = format!("{} ({place})", panic.payload_as_str().unwrap_or_default());
                }
                _ => print(panic),
            });
        }));
    });
}

impl Totals {
    fn add(&mut self, outcome: Result<crate::Report, Failure>) {
        let report = match outcome {
            Ok(report) => report,
            Err(failure) => return self.failures.push(failure),
        };
        self.passed += 1;
        self.time += report.time;
        self.steps += report.steps;
        self.acknowledged += report.acknowledged;
        report.coverage.into_keys().for_each(|mark| *self.coverage.entry(mark).or_default() += 1);
    }
}
