//! Bringing files within their limits on width, at a rate that is bounded for each token.
//!
//! A limit can change at any time, by a request or by a move of the file, and each lease that is granted for its sake
//! costs a hand-over and may leave a short chunk. So those leases come out of an allowance of the token that the file's
//! leases are charged to. The leases that a file's load calls for are the balancer's, and aren't counted here.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::messages::heartbeat::LeaseReport;
use protocol::{FileId, TokenId};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::hand_over::HandOverCause;
use super::{Action, Context, LeaseManager};
use crate::catalog::{Command, Grant};

/// Heartbeats and the log wait for a sweep, so it looks at no more files than this.
const FILES_PER_SWEEP: usize = 1024;
/// A token's allowance grows by one lease in this time.
const LEASE_INTERVAL: Duration = Duration::from_millis(100);
/// How many leases of its allowance a token can use at once to widen files.
const WIDENING_BURST: u32 = 256;
/// Narrowing can go on when widening has had to stop, since a maximum is a promise and a minimum only a head start.
const NARROWING_BURST: u32 = 2 * WIDENING_BURST;

#[derive(Default)]
pub(super) struct WidthEnforcer {
    /// The files that have concurrent leases or several writers. No other can be too wide, or is worth widening.
    watched: BTreeSet<FileId>,
    /// The file at which the next sweep begins.
    sweep_from: FileId,
    /// Each token's allowance, as the time at which it is full again.
    refilled_at: FxHashMap<TokenId, Instant>,
}

impl WidthEnforcer {
    pub fn handle_lease(&mut self, grant: &Grant, cx: Context) {
        self.watched.extend(cx.catalog.concurrent_lease(grant).map(|_| grant.lease.id.file));
    }

    pub fn handle_reports(&mut self, reports: &[LeaseReport]) {
        let shared = reports.iter().filter(|report| report.divisible_into > 1);
        self.watched.extend(shared.map(|report| report.lease.file));
    }

    /// An operator's leases, and those of an open cluster, have no token and no such limit.
    fn try_spend(&mut self, token: Option<TokenId>, leases: u32, burst: u32, now: Instant) -> bool {
        let Some(token) = token else { return true };
        let refilled_at = self.refilled_at.entry(token).or_insert(now);
        let after = now.max(*refilled_at) + leases * LEASE_INTERVAL;
        let is_allowed = after - now <= burst * LEASE_INTERVAL;
        if is_allowed {
            *refilled_at = after;
        }
        is_allowed
    }
}

impl LeaseManager {
    /// How many leases to grant, where `needed` would do and the file's minimum calls for `wanted`.
    pub fn leases_to_grant(&mut self, token: Option<TokenId>, needed: u32, wanted: u32, now: Instant) -> u32 {
        let is_allowed =
            wanted <= needed || self.width.try_spend(token, wanted - needed, WIDENING_BURST, now);
        if is_allowed { wanted } else { needed }
    }

    /// Hands a file's leases over, if it is outside its limits and its token's allowance covers the successors.
    pub fn fit_width(&mut self, file: FileId, cx: Context) {
        let Some(Command::HandOver { leases, successors, .. }) = cx.catalog.hand_over_to_fit(file) else {
            return;
        };
        let token = cx.catalog.current_leases(file).next().and_then(|grant| cx.catalog.lease_owner(grant));
        let burst = if cx.catalog.is_too_wide(file) { NARROWING_BURST } else { WIDENING_BURST };
        if self.width.try_spend(token, successors, burst, cx.now) {
            let command = self.hand_over(file, leases, successors, HandOverCause::WidthLimits);
            self.actions.push_back(Action::Propose(command));
        }
    }

    /// Fits the next few files to their limits, whichever leader changed those. Leases without writers lapse, so a file
    /// is widened only once there are plainly enough writers to keep them all.
    pub(super) fn sweep_widths(&mut self, cx: Context) {
        self.width.refilled_at.retain(|_, at| *at > cx.now);
        let mut unswept = self.width.watched.range(self.width.sweep_from..).copied();
        let files: Vec<_> = unswept.by_ref().take(FILES_PER_SWEEP).collect();
        self.width.sweep_from = unswept.next().unwrap_or(FileId(0));
        for file in files {
            let leases = || cx.catalog.current_leases(file);
            let demand = leases().filter_map(|grant| cx.servers.lease_rate(grant.lease.id)?.report);
            let writers = demand.map(|demand| demand.divisible_into).fold(0, u32::saturating_add);
            let has_writers_for_minimum =
                || (2..=writers).contains(&cx.catalog.attainable_width_limits(file).min);
            if writers < 2 && leases().all(|grant| cx.catalog.concurrent_lease(grant).is_none()) {
                self.width.watched.remove(&file);
            } else if cx.catalog.is_too_wide(file)
                || (writers > cx.catalog.width(file) && has_writers_for_minimum())
            {
                self.fit_width(file, cx);
            }
        }
    }
}
