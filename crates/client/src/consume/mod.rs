//! Reading a file under a name, so that the cluster keeps the place (T11), alone or in a pool of workers (T12).
//!
//! A [`Consumer`] fills each [`batch`] from a numbered reader. In a pool it first gets a [`claim`] on the batch's numbers.
//! [`manage`] opens, lists, moves and removes consumers.

mod batch;
mod claim;
mod departed;
mod file_consumer;
mod files;
mod filling;
mod home;
mod lag;
mod manage;
mod rest;
mod sets;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::messages::consumers::{BATCH_RECORDS_MAX, Claimed, ConsumerChange, ConsumerState};
use protocol::{Offset, RecordNumber};
use runtime::Instant;

use self::batch::Released;
pub use self::batch::{Batch, BatchReceipt};
use self::claim::Claim;
pub use self::files::FilesConsumer;
use self::filling::Filling;
use self::manage::NamedConsumer;
pub use self::rest::BatchRest;
use crate::{Client, Error, ReadOptions, Reader, Start, Stop};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A consumer that hasn't looked for this long makes sure that it hasn't been fenced, before it gives out a batch.
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of one [`Consumer`], for [`Client::consumer`].
#[derive(Clone, Debug)]
pub struct ConsumeOptions {
    /// Join a pool of workers that share the name, each of which gets other batches. Otherwise this consumer takes the name
    /// over, and whoever had it can commit nothing more.
    pub shared: bool,
    /// The most records in a batch, up to a million. The default is 500.
    pub batch_records: u32,
    /// A batch also ends once it holds this much. The default is 64 MiB. A pool estimates it from the file's average record, and cuts
    /// a batch short that proves a quarter larger than both this and the default.
    pub batch_bytes: u32,
    /// At the end of the file, wait for more records. A follower also retries any transient failure without limit.
    pub follow: bool,
    /// Go on past records that have been trimmed or lost, where the consumer would otherwise stop with an error.
    pub allow_gaps: bool,
    /// What to call with each gap that the consumer passes.
    pub on_gap: crate::OnGap,
    /// How long to retry a read without progress before returning an error, unless `follow` is set. The default is 30 s.
    pub give_up_after: Duration,
}

impl Default for ConsumeOptions {
    fn default() -> Self {
        let give_up_after = ReadOptions::default().give_up_after;
        Self {
            shared: false,
            batch_records: 500,
            batch_bytes: 64 << 20,
            follow: false,
            allow_gaps: false,
            on_gap: Default::default(),
            give_up_after,
        }
    }
}

/// Gives a file's records in batches, from the place that the cluster keeps under a name. A record comes again, to the next
/// consumer of that name, until a batch with it has been [committed](Batch::commit).
///
/// [`Client::consumer`] makes one. It is bound to the file, not to its path.
pub struct Consumer {
    named: NamedConsumer,
    state: ConsumerState,
    options: ConsumeOptions,
    /// Where the batch that is being filled begins.
    from: RecordNumber,
    /// Where a worker that doesn't follow the file stops, once it has looked.
    end: Option<RecordNumber>,
    /// When it last found no range to claim, every number below `end` had been committed.
    is_finished: bool,
    reader: Option<Reader>,
    filling: Filling,
    claim: Option<Claim>,
    /// Each claim that is being renewed holds a clone.
    live_claims: Arc<()>,
    /// How far a lone consumer's batches have been committed.
    committed: Arc<AtomicU64>,
    /// No batch of this consumer's has had a record below this offset.
    delivered_from: Offset,
    /// The batches that a lone consumer has yet to go back for.
    released: Released,
    /// Where a lone consumer was when it went back. Batches below this were given out, and may yet be committed.
    rewound_from: RecordNumber,
    /// When it last asked for something that a fenced consumer is refused. Its batches' commits count too.
    fence_checked: Arc<Mutex<Instant>>,
    /// The file's start, as of the last trim that it passed among partly trimmed numbers.
    passed_start: protocol::Offset,
    /// What a pool's batch has beyond this is left to be read as its [`rest`](Batch::rest).
    held_bytes_max: usize,
}

impl Client {
    /// Opens the consumer of this name on a file. A new one starts at the file's oldest record.
    ///
    /// # Errors
    ///
    /// [`Error::NotFound`] if there is no such file, and [`Error::Invalid`] for a bad name, at the quota on names, or if the name
    /// is that of a pool with unfinished batches and [`shared`](ConsumeOptions::shared) isn't set.
    pub async fn consumer(&self, name: &str, path: &str, options: ConsumeOptions) -> Result<Consumer, Error> {
        options.check()?;
        let change = ConsumerChange::Open { is_shared: options.shared };
        Consumer::open(NamedConsumer::new(self, name, path).await?, options, change).await
    }
}

impl ConsumeOptions {
    fn check(&self) -> Result<(), Error> {
        if !(1..=BATCH_RECORDS_MAX).contains(&self.batch_records) {
            return Err(Error::Invalid(format!("a batch has 1 to {BATCH_RECORDS_MAX} records")));
        }
        Ok(())
    }
}

impl Consumer {
    async fn open(
        named: NamedConsumer,
        options: ConsumeOptions,
        change: ConsumerChange,
    ) -> Result<Self, Error> {
        let state = named.change(change).await?.ok_or(Error::Fenced)?;
        Ok(Consumer {
            delivered_from: named.lowest_delivered(&state).await?,
            named,
            options,
            from: state.place,
            end: None,
            is_finished: false,
            reader: None,
            filling: Filling::default(),
            claim: None,
            live_claims: Arc::default(),
            committed: Arc::new(state.place.0.into()),
            released: Arc::default(),
            rewound_from: RecordNumber(0),
            fence_checked: Arc::new(runtime::now().into()),
            passed_start: Default::default(),
            held_bytes_max: usize::MAX,
            state,
        })
    }

    /// Waits for the next batch. Unless it follows the file, it gives `None` after the last record that had been acknowledged
    /// when this was first called.
    ///
    /// A pool's worker then first waits for the other workers' batches, and takes over any whose claims lapse. It doesn't wait
    /// while it has an uncommitted batch itself, since the others would be waiting for that.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Batch>, Error> {
        loop {
            match self.next_batch(true).await {
                Err(error) if self.options.follow && is_passing(&error) => {
                    tracing::debug!(%error, "a consumer tries again");
                    runtime::sleep(RETRY_DELAY).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Gives one batch of a consumer that doesn't follow its file, and waits for up to `wait` if there is none yet. It doesn't
    /// wait for other workers. This is for the gateway, which keeps nothing between requests. A pool's batch that is far larger
    /// than was estimated comes with a [`rest`](Batch::rest).
    #[doc(hidden)]
    pub async fn poll(&mut self, wait: Duration) -> Result<Option<Batch>, Error> {
        let deadline = runtime::now() + wait;
        self.held_bytes_max = 2 * self.options.batch_bytes as usize;
        let batch = self.next_batch(false).await?;
        if batch.is_some() || deadline <= runtime::now() {
            return Ok(batch);
        }
        self.options.follow = true;
        self.reader = None;
        self.end = None;
        runtime::timeout_at(deadline, self.next_batch(true)).await.unwrap_or(Ok(None))
    }

    /// Gives back any claim that a cancelled call of [`next`](Self::next) was getting. Otherwise such a claim lapses after 30 s,
    /// unless `next` is called again.
    pub async fn close(mut self) {
        self.release_claim().await;
    }

    async fn next_batch(&mut self, may_wait: bool) -> Result<Option<Batch>, Error> {
        loop {
            self.rewind().await?;
            if self.options.shared && !self.get_claim(may_wait).await? {
                return Ok(None);
            }
            // A caller who cancels this may never call again, so the renewals must stop with it.
            let _renewing = self.claim.as_ref().map(Claim::start_renewing);
            let has_more = match self.options.shared {
                true => self.fill_claimed_range().await.map(|()| true)?,
                false => self.fill(None, usize::MAX).await?,
            };
            let until = self.reader.as_ref().and_then(Reader::next_number).unwrap_or(self.from);
            let numbers =
                self.claim.as_ref().and_then(Claim::numbers).unwrap_or(self.from..until.max(self.from));
            if !numbers.is_empty() {
                self.check_state().await?;
            }
            if !self.released.lock().is_empty() {
                continue;
            }
            let stands_alone = self.options.shared || self.committed.load(Ordering::SeqCst) == self.from.0;
            let receipt = BatchReceipt::new(
                self.named.opened.cluster,
                self.state.handle,
                numbers.clone(),
                self.claim.as_ref().map(Claim::nonce),
            );
            if !self.filling.records.is_empty() || !self.filling.skipped.is_empty() {
                let released = (!self.options.shared).then(|| self.released.clone());
                return Ok(Some(Batch { released, ..self.take_batch(receipt) }));
            }
            // Duplicates take numbers too, and nobody else would commit them (T1).
            if !numbers.is_empty() && stands_alone {
                match self.named.client.commit(&receipt).await {
                    Ok(()) | Err(Error::ClaimLapsed) => self.take_batch(receipt).note_committed(),
                    Err(error) => return Err(error),
                }
            }
            if !has_more {
                return Ok(None);
            }
        }
    }

    /// Goes back to the first released batch that hasn't been committed, which another process may have done with its receipt.
    /// Until it is where it was, it also passes whatever has since been committed.
    async fn rewind(&mut self) -> Result<(), Error> {
        if self.released.lock().is_empty() && self.rewound_from <= self.from {
            return Ok(());
        }
        let place = self.current_state().await?.place;
        let released = std::mem::take(&mut *self.released.lock());
        let owed = released.into_iter().filter(|it| place < it.end && it.start < self.from);
        if let Some(first) = owed.map(|it| it.start).min() {
            self.rewound_from = self.rewound_from.max(self.from);
            self.restart_at(first);
        }
        if self.from < place {
            self.committed.fetch_max(place.0, Ordering::SeqCst);
            self.restart_at(place);
        }
        Ok(())
    }

    fn restart_at(&mut self, from: RecordNumber) {
        self.from = from;
        self.reader = None;
        self.filling = Filling::default();
    }

    async fn current_state(&mut self) -> Result<ConsumerState, Error> {
        self.named.state().await?.filter(|it| it.handle == self.state.handle).ok_or(Error::Fenced)
    }

    fn is_partly_filled(&self) -> bool {
        self.options.shared && self.filling.payload_bytes >= self.held_bytes_max
    }

    fn read_options(&self, from: Start, stop: Option<RecordNumber>) -> ReadOptions {
        ReadOptions {
            from,
            to: stop.map(Stop::Number),
            follow: self.options.follow && stop.is_none(),
            give_up_after: self.options.give_up_after,
            ignores_order: self.options.shared,
            meets_every_leap: true,
            delivered_from: self.delivered_from,
            allow_gaps: self.options.allow_gaps,
            on_gap: self.options.on_gap.clone(),
            skip_trimmed_below: self.state.known_trim.below,
            ..ReadOptions::default()
        }
    }

    /// Returns false at the reader's end.
    async fn fill(&mut self, stop: Option<RecordNumber>, bytes_max: usize) -> Result<bool, Error> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => {
                let options = self.read_options(Start::Number(self.from), stop);
                self.reader.insert(self.named.reader(options).await?)
            }
        };
        let limits = Some(&self.options).filter(|_| stop.is_none());
        self.filling
            .fill(reader, limits, self.held_bytes_max.min(bytes_max), self.named.client.config())
            .await
            .map_err(|error| self.named.explain(error))
    }

    /// A worker that can't read its range gives it back, since another may be able to.
    async fn fill_claimed_range(&mut self) -> Result<(), Error> {
        let filled = Box::pin(self.fill_or_shorten()).await;
        if filled.is_err() {
            self.release_claim().await;
        }
        filled
    }

    /// T12: every worker cuts a range at the same record, and before it gives the batch out, so a batch keeps its bounds.
    async fn fill_or_shorten(&mut self) -> Result<(), Error> {
        let end = |it: &Self| it.claim.as_ref().and_then(Claim::numbers).map(|numbers| numbers.end);
        let bytes_max = self.options.batch_bytes.max(ConsumeOptions::default().batch_bytes) as usize / 4 * 5;
        let has_more = self.fill(end(self), bytes_max).await?;
        let reached = self.reader.as_ref().and_then(Reader::next_number);
        if !has_more || self.is_partly_filled() || reached >= end(self) {
            return Ok(());
        }
        if let (Some(claim), Some(reached)) = (&mut self.claim, reached)
            && self.named.client.known_level().has(Feature::Verdicts)
        {
            claim.shorten(reached).await?;
        }
        if reached < end(self) {
            self.fill(end(self), usize::MAX).await?;
        }
        Ok(())
    }

    /// Returns false if there is no range to be had.
    async fn get_claim(&mut self, may_wait: bool) -> Result<bool, Error> {
        if let Some(claim) = &mut self.claim
            && claim.has_lapsed().await?
        {
            self.release_claim().await;
        }
        // Finding a wide file's end can take a heartbeat, so a caller that may not wait first tries without it.
        let mut needs_end = !self.options.follow && may_wait;
        loop {
            if needs_end && self.end.is_none() {
                self.end = Some(self.named.end().await?);
            }
            let wait = may_wait && (self.options.follow || Arc::strong_count(&self.live_claims) == 1);
            let claim = self.claim.get_or_insert_with(|| Claim::new(&self.named.client, self.state.handle));
            match claim.ask(&self.options, self.end, wait, &self.live_claims).await? {
                Claimed::Range(numbers) => {
                    self.from = numbers.start;
                    *self.fence_checked.lock() = runtime::now();
                    return Ok(true);
                }
                Claimed::Nothing if wait => {}
                Claimed::Nothing if self.end.is_none() => needs_end = true,
                claimed @ (Claimed::Nothing | Claimed::Finished) => {
                    self.is_finished = claimed == Claimed::Finished;
                    self.claim = None;
                    return Ok(false);
                }
            }
        }
    }

    async fn release_claim(&mut self) {
        if let Some(claim) = self.claim.take() {
            self.reader = None;
            self.filling = Filling::default();
            claim.release().await;
        }
    }

    /// Among the numbers that were partly trimmed before the consumer began, its reader passes over whatever is gone. So there
    /// it has to see that no trim has since taken an uncommitted record (T6). The check for a fence only saves wasted work.
    async fn check_state(&mut self) -> Result<(), Error> {
        let known_trim = self.state.known_trim;
        let may_have_skipped = self.from < known_trim.below;
        if may_have_skipped || self.fence_checked.lock().elapsed() >= FENCE_CHECK_INTERVAL {
            let state = self.current_state().await?;
            let trimmed = state.known_trim.start.max(self.passed_start)..state.file_start;
            if may_have_skipped && !trimmed.is_empty() {
                if !self.options.allow_gaps {
                    self.release_claim().await;
                    return Err(self.named.overtaken());
                }
                self.passed_start = trimmed.end;
                self.options.on_gap.report(&crate::Gap::Trimmed(trimmed));
            }
            *self.fence_checked.lock() = runtime::now();
        }
        Ok(())
    }

    fn take_batch(&mut self, receipt: BatchReceipt) -> Batch {
        let is_partial = self.is_partly_filled();
        let Filling { records, skipped, reservations, .. } = std::mem::take(&mut self.filling);
        self.from = receipt.numbers().end;
        let rest = self.reader.as_ref().filter(|_| is_partial).map(|reader| BatchRest {
            named: self.named.clone(),
            options: self.read_options(Start::Cursor(reader.cursor()), Some(self.from)),
        });
        if self.options.shared {
            self.reader = None;
        }
        Batch {
            records,
            skipped,
            _reservations: reservations,
            client: self.named.client.clone(),
            receipt,
            claim: self.claim.take().map(Claim::kept_renewed).into(),
            rest,
            committed: self.committed.clone(),
            fence_checked: self.fence_checked.clone(),
            retries_without_limit: self.options.follow,
            released: None,
        }
    }
}

/// Whether a consumer that follows its file should try again. All of its requests are safe to repeat.
pub(crate) fn is_passing(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Unknown(_))
}

impl fmt::Debug for Consumer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Consumer").field("name", &self.named.name).field("path", &self.named.path).finish()
    }
}
