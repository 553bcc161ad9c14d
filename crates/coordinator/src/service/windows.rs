//! Having the marked frames of closed windows judged, though no reader asks, so that trims can pass their floors (S9).

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;

use super::Leader;
use crate::catalog::Catalog;

const CONCURRENT_WINDOWS_MAX: usize = 32;
/// How long one window keeps others from their turn. Its search goes on after that.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);

impl Leader {
    /// Starts a pass over the windows, unless there are none, or one is under way.
    pub(super) fn judge_closed_windows(self: &Arc<Self>) {
        if !self.read(Catalog::has_windows) || self.check_history().is_err() {
            return;
        }
        let (Ok(pass), leader) = (self.judging_windows.clone().try_lock_owned(), self.clone()) else {
            return;
        };
        self.spawn(async move {
            let judge = async |(file, offsets)| {
                runtime::cover("a closed window is judged");
                drop(runtime::timeout(TURN_TIMEOUT, leader.judge(file, offsets)).await);
            };
            let windows = leader.read(Catalog::clone).windows_to_judge();
            futures::stream::iter(windows).for_each_concurrent(CONCURRENT_WINDOWS_MAX, judge).await;
            runtime::sleep(leader.config.heartbeat_interval).await;
            drop(pass);
        });
    }
}
