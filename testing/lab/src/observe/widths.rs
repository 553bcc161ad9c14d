//! Samples how many leases each set's files have.

use std::time::Duration;

use protocol::FileId;

use super::Inspector;
use crate::clients::{Clock, FileNames};
use crate::history::Time;

const INTERVAL: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(1);

/// What listing one set's directory showed.
#[derive(Clone, Debug, Default)]
pub struct Widths {
    /// Each file that was ever listed.
    pub files: std::collections::BTreeSet<FileId>,
    /// When each listing was made, and the most leases that one file had.
    pub samples: Vec<(Time, u32)>,
    /// When each file was first listed with several leases.
    pub widened_at: std::collections::BTreeMap<FileId, Time>,
}

/// Lists every set until `end_s`, and never so often as to be a load of its own.
pub async fn sample(inspector: &Inspector, sets: &[FileNames], clock: Clock, end_s: Time) -> Vec<Widths> {
    let mut widths = vec![Widths::default(); sets.len()];
    clock.sleep_until(0.0).await;
    while clock.now() < end_s {
        let began = runtime::now();
        for (names, widths) in sets.iter().zip(&mut widths) {
            // Without a leader there is no sample, and no file's width changes.
            let Ok(files) = inspector.list(names, TIMEOUT).await else { continue };
            widths.files.extend(files.iter().map(|(_, file)| file.id));
            for (_, file) in files.iter().filter(|(_, file)| file.width > 1) {
                widths.widened_at.entry(file.id).or_insert(clock.now());
            }
            widths.samples.push((clock.now(), files.iter().map(|(_, file)| file.width).max().unwrap_or(0)));
        }
        runtime::sleep((began.elapsed() * 3).clamp(INTERVAL, TIMEOUT)).await;
    }
    widths
}
