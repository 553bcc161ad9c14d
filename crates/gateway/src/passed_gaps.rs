//! Naming the ranges that a request with `allow_gaps` passes.

use axum::response::AppendHeaders;
use client::{Gap, OnGap};
use protocol::FilePath;
use tokio::sync::mpsc;

/// Clients limit the number of a reply's headers, so any further gaps share them.
const HEADERS_MAX: usize = 32;

/// It holds only those that lie between two records, or in one batch.
pub struct PassedGaps(mpsc::UnboundedReceiver<Gap>);

impl PassedGaps {
    pub fn channel(path: FilePath) -> (OnGap, Self) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let report = move |gap: &Gap| {
            tracing::warn!(%path, "a read {gap}");
            _ = sender.send(gap.clone());
        };
        (OnGap::new(report), Self(receiver))
    }

    pub fn take_headers(&mut self) -> AppendHeaders<Vec<(&'static str, String)>> {
        let gaps = Vec::from_iter(self.take().map(|gap| gap.to_string()));
        let shares = gaps.chunks(gaps.len().div_ceil(HEADERS_MAX).max(1));
        AppendHeaders(shares.map(|share| ("tallyfs-gap", share.join("; "))).collect())
    }

    /// For a reply that has no way left to name a gap.
    pub fn check_none(&mut self) -> Result<(), client::Error> {
        self.take().next().map_or(Ok(()), |gap| Err(gap.into()))
    }

    pub fn take_lines(&mut self) -> Vec<u8> {
        self.take().flat_map(|gap| json_line(&gap)).collect()
    }

    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Gap {
        match self.0.recv().await {
            Some(gap) => gap,
            None => std::future::pending().await,
        }
    }

    fn take(&mut self) -> impl Iterator<Item = Gap> {
        std::iter::from_fn(|| self.0.try_recv().ok())
    }
}

pub fn json_line(gap: &Gap) -> Vec<u8> {
    format!("{}\n", serde_json::json!({ "gap": gap.to_string() })).into_bytes()
}

#[test]
fn headers_name_every_gap_however_many_there_are() {
    let (sender, receiver) = mpsc::unbounded_channel();
    let gaps = Vec::from_iter((0..2000).map(|at| Gap::Lost(client::Offset(at)..client::Offset(at + 1))));
    gaps.iter().for_each(|gap| sender.send(gap.clone()).unwrap());
    let AppendHeaders(headers) = PassedGaps(receiver).take_headers();
    assert!(headers.len() <= HEADERS_MAX);
    assert!(headers.iter().flat_map(|(_, text)| text.split("; ")).eq(gaps.iter().map(Gap::to_string)));
}
