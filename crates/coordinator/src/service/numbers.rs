//! Telling readers which record has which number, and proposing the entries that numbering needs (T3, T5, T7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::LONG_POLL;
use protocol::messages::numbers::{
    AwaitNumberOf, AwaitNumbered, AwaitRuns, FindNumber, ListRuns, NumberOf, RunPage,
};
use protocol::{FileId, LogIndex, RecordNumber, Refusal};
use rpc::WeakMap;
use runtime::Instant;

use super::Leader;
use super::file_watchers::FileWatchers;
use crate::catalog::{Catalog, Command, DecidedOrder, Numbering};

/// A file is no longer followed once nobody has waited for its numbers for this long (T3).
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(60);
/// Keeps an entry of the log small, so that no seal waits long behind it.
const FILES_PER_ENTRY: usize = 1024;

#[derive(Default)]
pub(super) struct NumberWaiters {
    pub watchers: FileWatchers,
    last_waits: Mutex<BTreeMap<FileId, Instant>>,
    /// The order of each wide file that has been numbered or asked about, and an entry of the log by which that was decided.
    orders: Mutex<BTreeMap<FileId, (DecidedOrder, LogIndex)>>,
    /// Held while one waiter proposes what all of a file's waiters need.
    proposing: WeakMap<FileId, tokio::sync::Mutex<()>>,
}

impl NumberWaiters {
    /// An entry of the log after which nothing has been added to the order of the file's concurrent leases, if it has any.
    fn index_of_order(&self, catalog: &Catalog, file: FileId) -> Option<LogIndex> {
        let order = catalog.decided_order(file);
        let mut orders = self.orders.lock();
        let known = orders.remove(&file).filter(|(known, _)| Some(*known) == order);
        let index = known.map_or(catalog.log_position().index, |(_, index)| index);
        orders.insert(file, (order?, index));
        Some(index)
    }
}

impl Leader {
    pub async fn list_runs(self: Arc<Self>, request: ListRuns) -> Result<RunPage, Refusal> {
        let page = self.read(|catalog| catalog.run_page(self.cluster(), &request))?;
        self.await_witnesses_of_order(request.file).await.map(|()| page)
    }

    pub async fn await_runs(
        self: Arc<Self>,
        AwaitRuns(request, past): AwaitRuns,
    ) -> Result<RunPage, Refusal> {
        let is_news =
            |page: &RunPage| request.from < page.numbers.next || page.live.is_some_and(|it| it.lease > past);
        let page_with_news =
            |catalog: &Catalog| Ok(Some(catalog.run_page(self.cluster(), &request)?).filter(is_news));
        let page = match self.await_numbers(request.file, page_with_news).await? {
            Some(page) => page,
            None => self.list_runs(request).await?,
        };
        Ok(page.shortened(AwaitRuns::RUNS_MAX))
    }

    pub async fn await_numbered(
        self: Arc<Self>,
        request: AwaitNumbered,
    ) -> Result<Option<RecordNumber>, Refusal> {
        self.await_numbers(request.file, |catalog| catalog.end_if_numbered(&request)).await
    }

    pub async fn await_number_of(
        self: Arc<Self>,
        request: AwaitNumberOf,
    ) -> Result<Option<NumberOf>, Refusal> {
        self.await_numbers(request.lease.file, |catalog| catalog.number_of_ordinal(&request)).await
    }

    pub async fn find_number(self: Arc<Self>, request: FindNumber) -> Result<RecordNumber, Refusal> {
        let number = self.read(|catalog| catalog.find_number(&request))?;
        self.await_witnesses_of_order(request.file).await.map(|()| number)
    }

    /// Only the log decides how concurrent leases are interleaved, so nobody may hear of that until its loss could be shown (S19).
    async fn await_witnesses_of_order(&self, file: FileId) -> Result<(), Refusal> {
        let Some(index) = self.read(|catalog| self.number_waiters.index_of_order(catalog, file)) else {
            return Ok(());
        };
        self.until_witnessed(index).await.map_err(|cause| {
            Refusal::NotYet(format!("the order of the file's last numbers could yet be undone: {cause}"))
        })
    }

    pub(super) fn handle_numbered(&self, file: FileId) {
        self.number_waiters.watchers.notify(file);
        self.call_witnesses_of_order(file);
    }

    /// The order of leases that have ended is witnessed unasked, so that their readers need only the servers with their chunks.
    fn call_witnesses_of_order(&self, file: FileId) {
        let index = self.read(|catalog| {
            self.number_waiters.index_of_order(catalog, file).filter(|_| !is_wide_now(catalog, file))
        });
        index.inspect(|index| self.witnesses.request_round(*index));
    }

    /// Waits until `answer` gives something or the long poll times out, and has the file numbered meanwhile.
    pub(super) async fn await_numbers<T>(
        self: &Arc<Self>,
        file: FileId,
        answer: impl Fn(&Catalog) -> Result<Option<T>, Refusal>,
    ) -> Result<Option<T>, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        loop {
            let changed = self.number_waiters.watchers.changed(file);
            let answer = self.read(&answer)?;
            self.number_waiters.last_waits.lock().insert(file, runtime::now());
            if answer.is_some() || runtime::now() >= deadline {
                return self.await_witnesses_of_order(file).await.map(|()| answer);
            }
            crate::repair::hurry_seals(self, file);
            let progress = async {
                self.hasten_numbering(file).await;
                changed.await;
            };
            let _ = runtime::timeout_at(deadline, progress).await;
        }
    }

    pub(super) async fn hasten_numbering(self: &Arc<Self>, file: FileId) {
        let proposing = self.number_waiters.proposing.get(file);
        let _turn = proposing.lock().await;
        for command in self.read(|catalog| commands_for_waiter(catalog, file)) {
            // The next long poll proposes it again if it is still needed.
            let _ = self.propose(command).await;
        }
    }

    /// Works off any backlog, lets files go on past destroyed leases, and stops following the files that nobody waits for.
    pub(super) async fn keep_numbering(self: Arc<Self>) {
        loop {
            runtime::sleep(self.config.heartbeat_interval).await;
            self.number_waiters.watchers.prune();
            self.prune_judging();
            let wide_files = Vec::from_iter(self.number_waiters.orders.lock().keys().copied());
            wide_files.into_iter().for_each(|file| self.call_witnesses_of_order(file));
            if self.require_checked_history().is_err() {
                continue;
            }
            let idle = self.idle_followed_files();
            if !idle.is_empty() {
                let _ = self.propose(numbering(Numbering::Unfollow(idle))).await;
            }
            let catalog = self.read(Catalog::clone);
            let mut stuck = Vec::from_iter(catalog.files_awaiting_destroyed_leases().take(FILES_PER_ENTRY));
            drop(catalog);
            // With one such entry in flight, any other waits behind at most one.
            while !stuck.is_empty() || self.read(Catalog::has_numbering_backlog) {
                if self.propose(numbering(Numbering::CatchUp(std::mem::take(&mut stuck)))).await.is_err() {
                    break;
                }
            }
        }
    }

    fn idle_followed_files(&self) -> Vec<FileId> {
        self.read(|catalog| {
            let mut last_waits = self.number_waiters.last_waits.lock();
            last_waits.retain(|_, last| last.elapsed() < FOLLOW_TIMEOUT);
            let idle = catalog.followed_files().filter(|file| !last_waits.contains_key(file));
            idle.take_while(|_| self.began.elapsed() >= FOLLOW_TIMEOUT).take(FILES_PER_ENTRY).collect()
        })
    }
}

fn is_wide_now(catalog: &Catalog, file: FileId) -> bool {
    catalog.leases_of(file).any(|grant| grant.stage.is_open() && catalog.concurrent_lease(grant).is_some())
}

/// What stands between somebody who waits for a file's numbers and the numbers of all that has been reported.
fn commands_for_waiter(catalog: &Catalog, file: FileId) -> Vec<Command> {
    let has_reports = catalog.leases_of(file).any(|grant| grant.is_serving());
    let follow = (has_reports && !catalog.is_followed(file)).then_some(Numbering::Follow(file));
    let catch_up = catalog.is_numbering_behind(file).then(|| Numbering::CatchUp(vec![file]));
    let hand_over = catalog.lease_before_late_records(file).map(Command::hand_over);
    follow.or(catch_up).map(numbering).into_iter().chain(hand_over).collect()
}

fn numbering(command: Numbering) -> Command {
    Command::Numbering(Added, command)
}
