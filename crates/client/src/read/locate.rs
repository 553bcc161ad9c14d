//! Locating the next part of a file: recorded chunks from the coordinator, and then the commit mark from the primary
//! (S15).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::data::{CommitMark, Tail};
use protocol::messages::layout::{Layout, TailViaLeader, UnsealedLease};
use protocol::{ConcurrentLease, Lease, Offset, Refusal, Version};
use rpc::CallError;
use runtime::{Instant, Task};

use super::history::History;
use super::lease_watch::{LeaseWatch, watch_beside_tail};
use super::offset_set::OffsetSet;
use super::plan::{MAX_FRAME_BYTES, ReadPlan};
use super::position::{LeasePosition, Place};
use super::seal_wait::SealWait;
use super::source_file::SourceFile;
use super::visibility::{ReadMode, StopReason, Visibility};
use crate::{Client, Error};

/// Which leases a [`Locator`] plans for.
pub enum Scope {
    /// All that it comes to.
    Any,
    /// Those before the first concurrent lease.
    Exclusive,
    /// One concurrent lease.
    Lease(Version),
}

/// Makes one [`ReadPlan`] after another as a reader advances, and backs off after failures.
pub struct Locator {
    source: SourceFile,
    mode: ReadMode,
    scope: Scope,
    history: Option<History>,
    /// The offsets that its scan has met whose records have been trimmed or given up on, or are in a finalized chunk with
    /// no holder.
    gone: OffsetSet,
    /// Spreads readers over the replicas.
    seed: u32,
    /// The file's version when the read began.
    first_version: Option<Version>,
    /// The concurrent leases of the last layout. In [`Scope::Exclusive`], those of the first layout that had any.
    concurrent: Vec<ConcurrentLease>,
    /// The newest version of the file that has been seen.
    version: Version,
    /// The open lease that the reader has reached. While it lasts, the coordinator isn't needed.
    open: Option<Lease>,
    /// A plan has ended at the recorded chunks, because the commit mark was slow to come.
    has_done_without_mark: bool,
    /// A long poll that ends when the file's version is past `version`.
    watch: Option<Task<Version>>,
    /// Tells when a concurrent lease ends. Scans that run side by side share one, and others start it if they need it.
    lease_watch: Option<LeaseWatch>,
    /// When the failures since the last progress began, and how many there have been.
    failing_since: Option<(Instant, u32)>,
    /// It follows the file, and the leader has just failed to reach the primary too.
    awaits_failover: bool,
    /// It sees only frames that no seal can cut (S16).
    is_committed_only: bool,
    /// The last place of the reader's that [follows a pad](Place::after_pad).
    after_pad: Option<Offset>,
    seal_wait: Option<Arc<SealWait>>,
}

impl Locator {
    pub fn new(source: SourceFile, mode: ReadMode) -> Self {
        Self {
            is_committed_only: mode == ReadMode::Search && !source.allows_repeats,
            source,
            mode,
            seed: runtime::random() as u32,
            scope: Scope::Any,
            history: None,
            gone: OffsetSet::default(),
            first_version: None,
            concurrent: Vec::new(),
            version: Version(0),
            open: None,
            has_done_without_mark: false,
            watch: None,
            lease_watch: None,
            failing_since: None,
            awaits_failover: false,
            after_pad: None,
            seal_wait: None,
        }
    }

    /// Limits it to some leases, for a reader that has seen this much of the file's history.
    pub fn scoped(self, scope: Scope, history: Option<History>, lease_watch: Option<LeaseWatch>) -> Self {
        Self { scope, history, lease_watch, ..self }
    }

    /// Has it plan only what may be delivered to a reader from this place.
    pub fn for_delivery(self, from: Place) -> Self {
        let after_pad = self.source.follows_pad(from).then_some(from.offset);
        Self { is_committed_only: !self.source.allows_repeats, after_pad, ..self }
    }

    /// Notes that the reader has followed the last plan to this boundary.
    pub fn handle_arrival(&mut self, at: Offset) {
        if self.open.as_ref().is_some_and(|lease| self.source.follows_pad(self.source.place_in(lease, at))) {
            self.after_pad = Some(at);
        }
    }

    pub fn place(&self, at: Offset) -> Place {
        if self.after_pad == Some(at) { Place::after_pad(at) } else { Place::boundary(at) }
    }

    pub fn source(&self) -> &SourceFile {
        &self.source
    }

    pub fn follows(&self) -> bool {
        self.mode == ReadMode::Follow
    }

    pub fn history(&self) -> Option<History> {
        self.history
    }

    pub fn gone(&self) -> &OffsetSet {
        &self.gone
    }

    pub fn first_version(&self) -> Option<Version> {
        self.first_version
    }

    pub fn handle_first_version(&mut self, version: Option<Version>) {
        self.first_version = version.or(self.first_version);
    }

    pub fn handle_void(&mut self, void: Range<Offset>) {
        self.gone.insert(void);
    }

    pub fn concurrent(&self) -> &[ConcurrentLease] {
        &self.concurrent
    }

    /// Lowers `until` to where the scope ends, if that is known.
    pub fn within_scope(&self, until: Offset) -> Offset {
        let first = self.concurrent.first().filter(|_| matches!(self.scope, Scope::Exclusive));
        first.map_or(until, |lease| until.min(self.source.chunk_size.start_of(lease.chunks.start)))
    }

    /// If the last plan ended at a concurrent lease's commit mark, leaves that lease, and says what is left of its
    /// range.
    pub fn pass_open_lease(&mut self, plan: &ReadPlan) -> Option<LeasePosition> {
        let lease = self.open.clone().filter(|open| self.is_concurrent(open))?;
        self.open = None;
        let end = self.source.chunk_size.start_of(lease.limit);
        Some(LeasePosition { version: lease.id.version, next: self.source.place_in(&lease, plan.end), end })
    }

    fn is_concurrent(&self, lease: &Lease) -> bool {
        self.concurrent.iter().any(|it| it.version == lease.id.version)
    }

    /// Plans what to read from `at` on, with no retries. For a follower at the end of the file, this long-polls.
    pub async fn next(&mut self, at: Offset, until: Offset) -> Result<ReadPlan, Error> {
        let chunk_size = self.source.chunk_size;
        let mut plan = ReadPlan::new(chunk_size, at, self.seed);
        if self.open.is_none() {
            let (from, last) = (chunk_size.index_of(at), chunk_size.index_of(until));
            let layout = self.source.locate(from, (last.0 - from.0).saturating_add(1)).await?;
            self.check_history(layout.version, at).await?;
            let mut planned = self.read_layout(layout, &mut plan, until);
            if planned.is_ok() && self.is_committed_only && self.after_pad == Some(at) {
                planned = Box::pin(self.source.is_pad_cut(at)).await.map(|is_cut| plan.follows_cut = is_cut);
            }
            self.note_seal_wait(&planned);
            planned?;
        }
        if let Some(lease) = self.open.take() {
            let waits = self.mode == ReadMode::Follow && plan.end == at;
            // Recorded chunks needn't wait for a stalled lease. Only one plan does without its mark, or a read might never reach an end.
            let may_do_without = plan.end > at && !self.has_done_without_mark;
            let hedge_delay = self.source.client.config().hedge_delay;
            let asking = self.tail(&lease, &mut plan, waits);
            let asked =
                if may_do_without { runtime::timeout(hedge_delay, asking).await } else { Ok(asking.await) };
            match asked {
                Ok(Ok(_)) => self.open = Some(lease),
                Ok(Err(error)) if plan.end == at => return Err(error),
                Ok(Err(_)) => {}
                Err(runtime::Elapsed) => self.has_done_without_mark = true,
            }
        } else if self.mode == ReadMode::Follow && plan.end == at && at < self.within_scope(until) {
            self.await_new_version(None).await;
        }
        Ok(plan)
    }

    /// Fails if the reader at `at` comes from a lost history (S19), and otherwise notes that it has seen `current`.
    async fn check_history(&mut self, current: Version, at: Offset) -> Result<(), Error> {
        let seen = self.history.get_or_insert(History { version: current, head: at });
        seen.head = seen.head.max(at);
        self.source.check_history(*seen, current).await?;
        seen.version = seen.version.max(current);
        Ok(())
    }

    fn read_layout(&mut self, layout: Layout, plan: &mut ReadPlan, until: Offset) -> Result<(), Error> {
        let at = plan.end;
        self.note_gone(&layout, at);
        if at < layout.trimmed_to {
            // The head may not pass a gap, since a bare offset there says nothing of the other leases (W7).
            let is_lease = matches!(self.scope, Scope::Lease(_));
            let gap = layout.trimmed_gap.filter(|gap| is_lease && gap.contains(&at));
            plan.end = gap.ok_or(Error::Trimmed { start: layout.start })?.end;
            runtime::cover("a reader had finished a lease that has been trimmed");
            return Ok(());
        }
        self.handle_version(layout.version);
        if self.concurrent.is_empty() || !matches!(self.scope, Scope::Exclusive) {
            self.concurrent.clone_from(&layout.concurrent);
        }
        let until = self.within_scope(until);
        let visibility = Visibility {
            mode: self.mode,
            at,
            until,
            first_version: *self.first_version.get_or_insert(layout.version),
            is_committed_only: self.is_committed_only,
        };
        match visibility.extend_plan(layout, plan) {
            StopReason::Unsealed if plan.end <= at => return Err(Error::Unsealed { offset: plan.end }),
            StopReason::Unfinalized if plan.end <= at => return Err(Error::Unfinalized { offset: plan.end }),
            StopReason::Unsealed | StopReason::Unfinalized | StopReason::Done => {}
            StopReason::Open(lease) => self.open = Some(lease).filter(|_| plan.end < until),
        }
        Ok(())
    }

    fn note_seal_wait(&mut self, planned: &Result<(), Error>) {
        let earlier = self.seal_wait.take();
        if let Err(cause @ (Error::Unsealed { .. } | Error::Unfinalized { .. })) = planned {
            self.seal_wait = Some(self.source.seal_waits.keep(earlier, cause.clone()));
        }
    }

    fn note_gone(&mut self, layout: &Layout, at: Offset) {
        let gap = OffsetSet::from(layout.trimmed_gap.clone().unwrap_or_default());
        let trimmed = OffsetSet::from(at..layout.trimmed_to).without(&gap);
        trimmed.ranges().iter().for_each(|range| self.gone.insert(range.clone()));
        for chunk in layout.chunks.iter().filter(|chunk| chunk.holders.is_empty() && !chunk.provisional) {
            let start = self.source.chunk_size.start_of(chunk.handle.index);
            self.gone.insert(start..start + u64::from(chunk.digest.length));
        }
    }

    /// Notes a version of the file, so that only a later one ends a wait.
    pub fn handle_version(&mut self, version: Version) {
        if version > self.version {
            (self.version, self.watch) = (version, None);
        }
    }

    pub async fn commit_mark(&mut self, listed: &UnsealedLease) -> Result<Offset, Error> {
        let recorded = self.source.chunk_size.start_of(listed.lease.unrecorded);
        Ok(self.ask_commit_mark(listed).await?.0.max(recorded))
    }

    pub async fn ask_commit_mark(&mut self, listed: &UnsealedLease) -> Result<CommitMark, Error> {
        let UnsealedLease { lease, concurrent, .. } = listed;
        self.concurrent = Vec::from_iter(concurrent.clone());
        let chunk_size = self.source.chunk_size;
        let mut plan = ReadPlan::new(chunk_size, chunk_size.start_of(lease.unrecorded), self.seed);
        self.tail(lease, &mut plan, false).await
    }

    /// Asks the primary for its commit mark, and extends `plan` up to it. A paused primary never answers, so this
    /// also watches the coordinator for a new lease.
    async fn tail(&mut self, lease: &Lease, plan: &mut ReadPlan, wait: bool) -> Result<CommitMark, Error> {
        let client = self.source.client.clone();
        let (config, primary) = (client.config(), lease.primary());
        let request = Tail {
            lease: lease.id,
            from: plan.end,
            max_bytes: if wait { MAX_FRAME_BYTES.min(config.read_bytes) } else { 0 },
            wait,
        };
        client.learn_servers(lease);
        let is_unreachable = client.shared.replica_selector.is_unreachable(primary.incarnation);
        let asking = async {
            if is_unreachable {
                Box::pin(tail_via_leader(&client, &request)).await
            } else {
                client.shared.control.get(&primary.addr).transfer(&request, &[], config.ping_interval).await
            }
        };
        let replaced = async {
            runtime::sleep(config.stall_timeout).await;
            self.await_end_of(lease).await;
        };
        let reply = tokio::select! {
            biased;
            reply = asking => reply,
            () = replaced => {
                runtime::cover("a reader leaves a primary that hasn't answered");
                return Err(Error::Unavailable(format!("the primary, {}, was replaced", primary.addr)));
            }
        };
        let (mark @ CommitMark(commit, ..), inline_bytes): (_, Bytes) =
            reply.map_err(|error| self.tail_failed(lease, is_unreachable, error))?;
        plan.add_open(lease, commit);
        plan.inline_bytes =
            Some((inline_bytes, primary.holder())).filter(|(bytes, _)| wait && !bytes.is_empty());
        plan.is_last = true;
        Ok(mark)
    }

    /// Chooses the route for the next tail read: through the leader if the primary was silent, and otherwise direct.
    fn tail_failed(&mut self, lease: &Lease, was_via_leader: bool, error: CallError) -> Error {
        let is_silent = !was_via_leader && !matches!(error, CallError::Refused(_));
        self.awaits_failover =
            self.follows() && was_via_leader && matches!(error, CallError::Refused(Refusal::Unavailable(_)));
        let client = &self.source.client;
        let duration = if is_silent { client.config().deprioritize_duration } else { Duration::ZERO };
        client.shared.replica_selector.set_unreachable_for(lease.primary().incarnation, duration);
        Error::Unavailable(format!("the file's primary can't say where it ends: {error}"))
    }

    /// Waits for a sign that `lease` has ended. A new version is none if the lease is concurrent, since a wide file's
    /// version may rise more often than a silent primary is timed out.
    async fn await_end_of(&mut self, lease: &Lease) {
        if !self.is_concurrent(lease) {
            return self.await_new_version(Some(lease)).await;
        }
        let watch = self.lease_watch.get_or_insert_with(|| LeaseWatch::start(&self.source));
        self.version = watch.await_end_of(lease.id.version, self.version).await;
        (self.watch, self.open) = (None, None);
    }

    /// Waits for the file's version to rise, and if one lease is being watched, for that to end too. The long poll
    /// outlives the wait, so that waiting often is cheap.
    async fn await_new_version(&mut self, open: Option<&Lease>) {
        let (source, past) = (&self.source, self.version);
        // The primary says so itself if a secondary stops, and this is for when the primary does.
        let guide = open.map(|lease| lease.secondaries()[0].addr.clone());
        self.version = match (&self.scope, &self.lease_watch) {
            (Scope::Lease(version), Some(lease_watch)) => lease_watch.await_end_of(*version, past).await,
            _ => {
                self.watch
                    .get_or_insert_with(|| Task::spawn(watch_beside_tail(source.clone(), past, guide)))
                    .await
            }
        };
        (self.watch, self.open) = (None, None);
    }

    pub fn handle_progress(&mut self) {
        self.failing_since = None;
        self.awaits_failover = false;
    }

    /// Backs off before a retry with a fresh layout. It returns the error instead if that is permanent, or the reader
    /// has timed out.
    pub async fn handle_failure(&mut self, error: Error) -> Result<(), Error> {
        self.open = None;
        if self.source.awaits_seals {
            self.note_seal_wait(&Err(error.clone()));
        }
        let (mut since, failures) = self.failing_since.take().unwrap_or((runtime::now(), 0));
        let config = self.source.client.config();
        let is_for_seal = matches!(error, Error::Unsealed { .. } | Error::Unfinalized { .. });
        let timeout = match (self.mode, &error) {
            _ if !error.is_transient() => return Err(error),
            (ReadMode::Follow, _) => Duration::MAX,
            (ReadMode::Search, _) if is_for_seal && self.source.allows_repeats => {
                self.source.repeats_timeout()
            }
            _ if is_for_seal && self.source.awaits_seals => {
                // Any other failure that follows the wait gets its whole time.
                since = runtime::now();
                Duration::MAX
            }
            // Only a repair that is already under way could help.
            (_, Error::Damaged { .. }) => config.finalize_timeout.min(self.source.give_up_after),
            _ => self.source.give_up_after,
        };
        let waited = since.elapsed();
        if waited >= timeout {
            return Err(error);
        }
        tracing::debug!(file = %self.source.file, %error, "a reader waits");
        self.failing_since = Some((since, failures.saturating_add(1)));
        // Each step of a failover raises the file's version, and asking meanwhile would only slow the leader.
        let delay = match (std::mem::take(&mut self.awaits_failover), &error) {
            (true, _) => 4 * config.ping_interval,
            (_, Error::Unsealed { .. }) => config.ping_interval,
            _ => config.backoff(failures),
        };
        _ = runtime::timeout(runtime::jitter(delay).min(timeout - waited), self.await_new_version(None))
            .await;
        Ok(())
    }
}

async fn tail_via_leader(
    client: &Client,
    &Tail { lease, from, wait, .. }: &Tail,
) -> Result<(CommitMark, Bytes), CallError> {
    runtime::cover("a reader asks the leader for a commit mark");
    let request = TailViaLeader { lease, from, wait };
    Ok((client.shared.coordinators.call(&request, client.config().ping_interval).await?, Bytes::new()))
}
