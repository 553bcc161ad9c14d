//! Naming the ranges that a request with `allow_gaps` passes.

use axum::response::AppendHeaders;
use client::{Gap, OnGap};
use protocol::FilePath;
use tokio::sync::mpsc;

/// A reply that can't show gaps as it goes keeps no more than this. The log has them all.
const UNSENT_GAPS_MAX: usize = 1024;
/// Clients limit the size of a reply's headers.
const HEADERS_MAX: usize = 32;

pub struct PassedGaps(mpsc::Receiver<Gap>);

impl PassedGaps {
    pub fn channel(path: FilePath) -> (OnGap, Self) {
        let (sender, receiver) = mpsc::channel(UNSENT_GAPS_MAX);
        let report = move |gap: &Gap| {
            tracing::warn!(%path, "a read {gap}");
            _ = sender.try_send(gap.clone());
        };
        (OnGap::new(report), Self(receiver))
    }

    pub fn take_headers(&mut self) -> AppendHeaders<Vec<(&'static str, String)>> {
        AppendHeaders(self.take().take(HEADERS_MAX).map(|gap| ("tallyfs-gap", gap.to_string())).collect())
    }

    pub fn take_lines(&mut self) -> Vec<u8> {
        self.take().flat_map(|gap| json_line(&gap).into_bytes()).collect()
    }

    /// Cancelling this loses nothing.
    pub async fn next_line(&mut self) -> String {
        match self.0.recv().await {
            Some(gap) => json_line(&gap),
            None => std::future::pending().await,
        }
    }

    fn take(&mut self) -> impl Iterator<Item = Gap> {
        std::iter::from_fn(|| self.0.try_recv().ok())
    }
}

fn json_line(gap: &Gap) -> String {
    format!("{}\n", serde_json::json!({ "gap": gap.to_string() }))
}
