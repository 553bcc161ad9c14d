#![allow(clippy::disallowed_methods, clippy::disallowed_types)]
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static KNOBS: Mutex<Vec<(&'static str, &'static AtomicU64)>> = Mutex::new(Vec::new());
fn value_of(name: &str, overrides: &str) -> u64 {
    let overridden =
        overrides.split(',').find_map(|it| Some(it.trim().strip_prefix(name)?.strip_prefix('=')?.to_owned()));
    overridden.or_else(|| std::env::var(name).ok()).and_then(|it| it.parse().ok()).unwrap_or(u64::MAX)
}
pub fn register(name: &'static str) -> &'static AtomicU64 {
    let (knob, mut knobs) =
        (&*Box::leak(Box::new(AtomicU64::new(value_of(name, "")))), KNOBS.lock().unwrap());
    if let (true, Ok(path)) = (knobs.is_empty(), std::env::var("P_KNOB_FILE")) {
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(std::time::Duration::from_millis(100));
                let overrides = std::fs::read_to_string(&path).unwrap_or_default();
                KNOBS
                    .lock()
                    .unwrap()
                    .iter()
                    .for_each(|(name, knob)| knob.store(value_of(name, &overrides), Relaxed));
            }
        });
    }
    knobs.push((name, knob));
    knob
}
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static KNOB: std::sync::LazyLock<&std::sync::atomic::AtomicU64> =
            std::sync::LazyLock::new(|| $crate::knobs::register($name));
        match KNOB.load(std::sync::atomic::Ordering::Relaxed) {
            u64::MAX => $default,
            v => v,
        }
    }};
}
