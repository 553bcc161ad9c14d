//! Following work that the cluster does by itself: how much is left, and why it is stuck.

use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use runtime::Backoff;

use crate::output::say;
use crate::units::show_count;

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// Without a terminal, each report is a line of its own, so there are fewer.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    bar: ProgressBar,
    polls: u32,
    last_line: Option<(Instant, String)>,
}

impl Progress {
    pub fn new() -> Self {
        Self { bar: ProgressBar::new_spinner(), polls: 0, last_line: None }
    }

    /// Shows where things stand, and returns when it is time to look again.
    pub async fn show(&mut self, left: &str, stuck: &[(String, u64)]) {
        let reasons =
            stuck.iter().map(|(reason, count)| format!("\n  stuck: {}", describe_stuck(reason, *count)));
        self.update(left.to_owned() + &reasons.collect::<String>());
        tokio::time::sleep(POLL_BACKOFF.delay(self.polls)).await;
        self.polls += 1;
    }

    pub fn update(&mut self, text: String) {
        if !self.bar.is_hidden() {
            self.bar.set_message(text);
        } else if self
            .last_line
            .as_ref()
            .is_none_or(|(at, last)| *last != text && at.elapsed() >= LINE_INTERVAL)
        {
            say!("{text}");
            self.last_line = Some((Instant::now(), text));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

pub fn describe_stuck(reason: &str, chunks: u64) -> String {
    format!("{reason} (chunks: {})", show_count(chunks))
}
