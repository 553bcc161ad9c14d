//! Telling a late writer which of its records are stored already (V5).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::{Added, Feature};
use protocol::messages::LONG_POLL;
use protocol::messages::layout::{DEFAULT_RESEND_WINDOW, FindResendHorizon};
use protocol::messages::numbers::AwaitNumberOf;
use protocol::messages::verdicts::{FindRecords, Finding, SoughtFrame};
use protocol::verdict::{FrameSummary, Order, Outcome, Search};
use protocol::{ChunkIndex, LeaseId, Offset, Principal, Refusal, TokenId, WriterId};
use runtime::{Backoff, Instant};
use tokio::sync::SetOnce;

use super::listing::{Lister, Plan};
use super::{JOB_IDLE_TIMEOUT, RETRY_DELAY_MIN};
use crate::catalog::{Catalog, ChunkStanding, StoredChunk};
use crate::service::Leader;

/// How many of one token's searches may be running or waiting for their turn. Any more wait for room.
const FINDS_PER_TOKEN_MAX: usize = 1024;
/// How much a search reads beyond the file's resend window. A writer that has been idle has an old bound for a new record.
const OLD_BYTES_MAX: u64 = 1 << 30;

/// The searches that are under way or have yet to be collected. One may take longer than a long poll, and the next then joins it.
#[derive(Default)]
pub(super) struct Finds(BTreeMap<Option<TokenId>, FindsByWriter>);

type FindsByWriter = BTreeMap<(LeaseId, WriterId), Arc<Find>>;

struct Find {
    frames: Vec<SoughtFrame>,
    findings: SetOnce<(Instant, Result<Vec<Finding>, Refusal>)>,
}

impl Finds {
    fn forget_uncollected(&mut self) {
        let is_kept = |find: &Find| find.findings.get().is_none_or(|(at, _)| at.elapsed() < JOB_IDLE_TIMEOUT);
        self.0.values_mut().for_each(|own| own.retain(|_, find| is_kept(find)));
        self.0.retain(|_, own| !own.is_empty());
    }
}

impl Leader {
    pub async fn find_records(
        self: Arc<Self>,
        mut request: FindRecords,
        caller: Principal,
    ) -> Result<Vec<Finding>, Refusal> {
        self.read(|catalog| catalog.require(Feature::Verdicts))?;
        request.frames.truncate(FindRecords::FRAMES_MAX);
        request.writer = self.stored_writer(request.lease.file, request.writer, caller.token());
        let finding = async {
            for attempt in (0..).take_while(|_| !request.frames.is_empty()) {
                let change = self.change_of(request.lease.file);
                let findings = self.collect_findings(&request, caller).await?;
                if !findings.is_empty() {
                    return Ok(findings);
                }
                crate::repair::hurry_seals(&self, request.lease.file);
                let delay = Backoff::new(8 * RETRY_DELAY_MIN, LONG_POLL).delay(attempt);
                _ = runtime::timeout(delay, change).await;
            }
            Ok(Vec::new())
        };
        runtime::timeout(LONG_POLL, finding).await.unwrap_or(Ok(Vec::new()))
    }

    /// Waits for the writer's search, which it begins if there is none. It gives nothing if that was for other frames.
    async fn collect_findings(
        self: &Arc<Self>,
        request: &FindRecords,
        caller: Principal,
    ) -> Result<Vec<Finding>, Refusal> {
        let Some(find) = self.join_find(request, caller) else { return Ok(Vec::new()) };
        let (_, findings) = find.findings.wait().await;
        if let Some(own) = self.judging.finds.lock().0.get_mut(&caller.token()) {
            let key = (request.lease, request.writer);
            if own.get(&key).is_some_and(|other| Arc::ptr_eq(other, &find)) {
                own.remove(&key);
            }
        }
        let shared = find.frames.iter().zip(&request.frames).take_while(|(a, b)| a == b).count();
        Ok(findings.clone()?.into_iter().take(shared).collect())
    }

    fn join_find(self: &Arc<Self>, request: &FindRecords, caller: Principal) -> Option<Arc<Find>> {
        let mut finds = self.judging.finds.lock();
        let own = finds.0.entry(caller.token()).or_default();
        if let Some(find) = own.get(&(request.lease, request.writer)) {
            return Some(find.clone());
        }
        if own.len() >= FINDS_PER_TOKEN_MAX {
            return None;
        }
        let find = Arc::new(Find { frames: request.frames.clone(), findings: SetOnce::new() });
        own.insert((request.lease, request.writer), find.clone());
        let (leader, request, shared) = (self.clone(), request.clone(), find.clone());
        self.spawn(async move {
            let search = async {
                let catalog = leader.read(Catalog::clone);
                Lister { leader: &leader, catalog: &catalog, held_for: Duration::ZERO }.find(&request).await
            };
            let findings = leader.in_turn(caller, search).await;
            _ = shared.findings.set((runtime::now(), findings));
        });
        Some(find)
    }

    pub(in crate::service) fn prune_judging(&self) {
        self.judging.watchers.prune();
        self.judging.finds.lock().forget_uncollected();
    }
}

impl Lister<'_> {
    /// The findings that are certain by now, which are those of a prefix of the frames.
    async fn find(
        &self,
        FindRecords { lease, writer, frames, last_in_doubt, .. }: &FindRecords,
    ) -> Result<Vec<Finding>, Refusal> {
        let (catalog, file) = (self.catalog, lease.file);
        catalog.live_file(file)?;
        let first = catalog.lease(*lease).ok_or(Refusal::NoLease)?.lease.first;
        let start = catalog.chunk_size().start_of(first);
        let bound = frames.iter().map(|frame| frame.bound).min().unwrap_or(start);
        let context = catalog.search_context(lease.handle(first), bound)?;
        let sought = frames.iter().map(|frame| (as_if_stored(*writer, frame, start), None));
        let mut scope = catalog.scope(&context);
        // If the writer's only lease in doubt has been kept for it, no other trimmed chunk can have had its records.
        let tail = last_in_doubt.filter(|_| bound < scope.trimmed_to);
        let tail =
            tail.and_then(|version| self.leader.failed_tails.chunks_from(LeaseId { file, version }, bound));
        if tail.is_some() {
            runtime::cover("a late writer's records are looked for in a trimmed lease");
            scope.trimmed_to = Offset(0);
        }
        let mut search = Search::new(scope, sought);

        let horizon = FindResendHorizon { file, offset: start, window: DEFAULT_RESEND_WINDOW };
        let horizon =
            catalog.chunk_size().index_of(catalog.resend_horizon(&horizon, self.leader.clock.uptime())?);
        let plan = match tail {
            Some(chunks) => Plan { chunks, obstacle: None },
            None => self.plan(file, &mut search, is_affordable_below(horizon)),
        };
        let is_complete =
            self.search(&mut search, &context, &plan.chunks).await.is_ok() && plan.obstacle.is_none();

        let findings =
            search.outcomes(Order::Offsets).zip(search.copy_ordinals()).map_while(|(outcome, ordinal)| {
                match outcome {
                    Outcome::Dead { copy } => self.found(&plan, copy, ordinal?),
                    Outcome::Live => is_complete.then_some(Finding::Absent { bound: start }),
                    Outcome::Doubtful { .. } => is_complete.then_some(Finding::Unknown),
                }
            });
        Ok(findings.collect())
    }

    /// A copy is acknowledged only once three holders have confirmed it (S5).
    fn found(&self, plan: &Plan, offset: Offset, ordinal: u32) -> Option<Finding> {
        let chunk =
            plan.chunks.iter().find(|it| it.handle.index == self.catalog.chunk_size().index_of(offset))?;
        let lease = chunk.handle.lease;
        let number = self.catalog.records_before(chunk.handle).map(|(first, before)| AwaitNumberOf {
            added: Added,
            lease,
            first,
            ordinal: before + u64::from(ordinal),
        });
        (chunk.standing == ChunkStanding::Final).then_some(Finding::Found { offset, lease, number })
    }
}

/// The frame as it would be if its lease had stored it, marked.
fn as_if_stored(writer: WriterId, frame: &SoughtFrame, offset: Offset) -> FrameSummary {
    let &SoughtFrame { sequence, records, payload_checksum, bound } = frame;
    FrameSummary {
        offset,
        ordinal: 0,
        frame_bytes: 0,
        records,
        appended_bytes: 0,
        writer,
        sequence,
        payload_checksum,
        is_kafka: false,
        bound: Some(bound),
    }
}

fn is_affordable_below(horizon: ChunkIndex) -> impl FnMut(&StoredChunk) -> bool {
    let mut old_bytes = 0;
    move |chunk| {
        old_bytes += if chunk.handle.index < horizon { u64::from(chunk.length) } else { 0 };
        old_bytes <= OLD_BYTES_MAX
    }
}
