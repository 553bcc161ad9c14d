//! The consumer of one file among several.
//!
//! A pool's worker claims a batch only in its turn at reading, while its caller is waiting for one. It passes a file whose
//! batches are all with other workers, and follows a file by watching its numbers.

use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::consumers::ConsumerChange;
use protocol::messages::numbers::{AwaitRuns, ListRuns};
use protocol::{Offset, RecordNumber, Version};

use super::home::Home;
use super::manage::NamedConsumer;
use super::{Batch, ConsumeOptions, Consumer, RETRY_DELAY};
use crate::file_set::{Account, Begin, Ledger, Plan, Source, Step};
use crate::{Error, FoundFile, Gap};

/// How often a follower asks whether another worker's claim has lapsed.
const LAPSE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Below level 4, how long a pool's worker leaves another to finish the first look, which may have a trimmed file.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct FileConsumer {
    pub consumer: Consumer,
    pub batch: Option<Batch>,
    /// Where a pool's worker stopped in its last turn at reading.
    reached: RecordNumber,
    /// Where it is to stop in its next, if it has watched the file's numbers.
    next_end: Option<RecordNumber>,
    /// Where it stops for good, if it doesn't follow.
    last_end: Option<RecordNumber>,
}

pub(super) struct Options {
    pub consume: ConsumeOptions,
    pub home: Arc<Home>,
}

impl Source for FileConsumer {
    type Options = Options;
    type Place = ();

    const READ_AT_ONCE: usize = 1;

    fn follows_at_once(_: &Plan<Self>, _: &Begin<()>) -> bool {
        false
    }

    async fn open(plan: &Plan<Self>, file: &FoundFile, begin: Begin<()>, _: bool) -> Result<Self, Error> {
        let Options { consume, home } = &plan.options;
        let (client, name) = (plan.client.clone(), home.named.name.clone());
        let named = NamedConsumer { client, name, path: file.path.parse()?, opened: file.opened.clone() };
        let options = ConsumeOptions { on_gap: consume.on_gap.in_file(&file.path), ..consume.clone() };
        let (is_shared, is_new) = (options.shared, matches!(begin, Begin::Whole));
        let consumer = match home.handle {
            Some(set) => {
                let change = ConsumerChange::OpenInSet { added: Added, set, is_shared, is_new };
                Consumer::open(named, options, change).await?
            }
            None => Box::pin(open_below_level_4(named, options, is_new)).await?,
        };
        if !is_shared {
            *home.last_opened.lock() = Some(consumer.state.handle);
        }
        Ok(Self { consumer, batch: None, reached: RecordNumber(0), next_end: None, last_end: None })
    }

    async fn wait(&mut self, plan: &Plan<Self>, follows: bool) -> Result<Step, Error> {
        let consumer = &mut self.consumer;
        let is_shared = consumer.options.shared;
        consumer.options.follow = follows && !is_shared;
        self.batch = match is_shared {
            false => consumer.next().await?,
            true if follows => return self.watch_numbers().await.map(|()| Step::End),
            true => {
                if consumer.end.is_none() {
                    consumer.end = match self.last_end {
                        Some(end) => Some(end),
                        None => Some(consumer.named.end().await?),
                    };
                }
                self.last_end = consumer.end.filter(|_| !plan.follows);
                consumer.is_finished = false;
                consumer.next_batch(false).await?
            }
        };
        // It doesn't wait while it has an uncommitted batch itself, since the others would be waiting for that.
        let may_wait = plan.follows || Arc::strong_count(&consumer.live_claims) == 1;
        Ok(match self.batch {
            Some(_) => Step::Ready,
            None if is_shared && !consumer.is_finished && may_wait => Step::Blocked,
            None => Step::End,
        })
    }

    fn note(&self, _: &mut Account<()>) {}

    /// Opening it again would fence its own uncommitted batches.
    fn end_turn(mut self) -> Option<Self> {
        let consumer = &mut self.consumer;
        consumer.restart_at(consumer.from);
        self.reached = consumer.end.unwrap_or(self.reached);
        consumer.end = self.next_end.take();
        Some(self)
    }

    async fn save(plan: &Plan<Self>, ledger: &Ledger<()>) -> Result<(), Error> {
        plan.options.home.check_not_fenced().await?;
        plan.options.home.save(ledger).await.map(drop)
    }
}

impl FileConsumer {
    /// Returns once a pool's worker may find a batch.
    async fn watch_numbers(&mut self) -> Result<(), Error> {
        let (named, from) = (&self.consumer.named, self.reached);
        let request =
            AwaitRuns(ListRuns { added: Added, file: named.opened.file, from, limit: 0 }, Version(u32::MAX));
        let growing = async {
            loop {
                let end = named.client.call(&request).await?.numbers.next;
                if from < end {
                    return Ok(end);
                }
            }
        };
        let end: Result<_, Error> = match self.consumer.is_finished {
            true => growing.await,
            false => runtime::timeout(LAPSE_POLL_INTERVAL, growing).await.unwrap_or(Ok(from)),
        };
        self.next_end = Some(end?);
        Ok(())
    }
}

/// The catalog then makes every consumer at its file's oldest record, so the worker has to see that a new file has lost none.
async fn open_below_level_4(
    named: NamedConsumer,
    options: ConsumeOptions,
    is_new: bool,
) -> Result<Consumer, Error> {
    let change = ConsumerChange::Open { is_shared: options.shared };
    let began = runtime::now();
    let mut is_made_here = is_new && named.state().await?.is_none();
    while is_made_here
        && !options.allow_gaps
        && named.client.start_offset_of(named.opened.clone()).await? > Offset(0)
    {
        if !options.shared || began.elapsed() >= FIRST_LOOK_TIMEOUT {
            return Err(named.overtaken());
        }
        runtime::sleep(RETRY_DELAY).await;
        is_made_here = named.state().await?.is_none();
    }
    let consumer = Consumer::open(named, options, change).await?;
    let trimmed = Offset(0)..consumer.state.known_trim.start;
    if is_made_here && !trimmed.is_empty() {
        if !consumer.options.allow_gaps {
            return Err(consumer.named.overtaken());
        }
        consumer.options.on_gap.report(&Gap::Trimmed(trimmed));
    }
    Ok(consumer)
}
