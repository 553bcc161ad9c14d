//! Fetch. A connection keeps a [`Feed`] for each partition that it reads, and a fetch waits on those.
//!
//! A feed takes its batches from a [`window`], which consumers that have caught up share. [`turns`] says which backlogs are read, and
//! [`memory`] what is dropped to make room.

mod batch;
pub mod earlier;
mod ends;
mod feed;
mod filling;
mod live_end;
pub mod log_start;
mod losses;
mod memory;
pub mod offsets;
pub mod old_times;
mod places;
mod response;
mod stops;
mod turns;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::FetchPartition;
use parking_lot::Mutex;
use protocol::{FileId, RecordNumber};
use runtime::Instant;
use rustc_hash::FxHashSet;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use self::batch::Batch;
use self::feed::{Feed, Status, Taken};
pub use self::memory::FetchMemory;
pub use self::places::FeedPlaces;
use self::response::{Fetched, Response};
use self::turns::Turns;
use crate::Context;
use crate::api::{Call, Hangup, Reply};
use crate::topics::{Binding, Partition};

/// A feed that no fetch has asked for in this long is closed. Java's client leaves a partition out while it has records of it.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a fetch waits for records that may already be stored, however short a wait it asked for. Kafka would read them
/// from its own disk before it answered.
const READ_WAIT: Duration = Duration::from_secs(2);
const RESPONSE_BYTES_MAX: usize = 16 << 20;
/// Small batches are copied into a reply, so it has about this much at most while the memory is overdrawn.
const SHORT_RESPONSE_BYTES_MAX: usize = 64 << 10;
/// While backlogs are waiting for turns, a reply of under `FULL_REPLY_BYTES` waits this long for more of them.
const BACKLOG_WAIT: Duration = Duration::from_millis(20);
const FULL_REPLY_BYTES: usize = 1 << 20;

/// One connection's feeds.
#[derive(Default)]
pub struct Feeds {
    by_file: Mutex<BTreeMap<FileId, Kept>>,
    changed: Arc<Notify>,
    turns: Mutex<Turns>,
}

struct Kept {
    feed: Feed,
    binding: Binding,
    used: Instant,
    _place: OwnedSemaphorePermit,
}

/// What a fetch asks of one partition.
struct Wanted {
    partition: Partition,
    binding: Binding,
    from: RecordNumber,
}

pub fn handle(mut call: Call) -> Result<Reply, Hangup> {
    let response = fetch(call.context.clone(), call.decode()?);
    Ok(call.reply_in_pieces(|id, version| async move { Ok(Some(response.await.encode(id, version))) }))
}

async fn fetch(context: Context, request: FetchRequest) -> Response {
    // No fetch session is ever begun, so every request names all its partitions.
    if request.session_id != 0 {
        return Response { error: Some(ResponseError::FetchSessionIdNotFound), topics: Vec::new() };
    }
    let began = runtime::now();
    context.feeds.turns.lock().handle_fetch(began);
    let wanted = resolve(&context, &request).await;
    loop {
        let deadline = began + longest_wait(&context.feeds.advance(&context, &wanted), &request);
        if runtime::now() >= deadline {
            break;
        }
        tokio::select! {
            biased;
            () = context.broker.until_leaving() => break,
            _ = runtime::timeout_at(deadline, context.feeds.changed.notified()) => {}
        }
    }
    let response = respond(&context, request, wanted);
    context.feeds.turns.lock().handle_reply(runtime::now());
    context.feeds.by_file.lock().retain(|_, kept| began - kept.used < UNUSED_TIMEOUT);
    response
}

async fn resolve(context: &Context, request: &FetchRequest) -> Vec<Result<Wanted, ResponseError>> {
    let mut all = Vec::new();
    let mut files = FxHashSet::default();
    context.session.topics.prefetch(request.topics.iter().map(|it| &it.topic));
    for topic in &request.topics {
        for asked in &topic.partitions {
            all.push(locate(context, &topic.topic, asked).await.and_then(|wanted| {
                files
                    .insert(wanted.partition.opened.file)
                    .then_some(wanted)
                    .ok_or(ResponseError::InvalidRequest)
            }));
        }
    }
    all
}

async fn locate(context: &Context, topic: &str, asked: &FetchPartition) -> Result<Wanted, ResponseError> {
    let offset = asked.fetch_offset;
    let partition = context.session.topics.partition_at(topic, asked.partition, offset).await?;
    let binding = partition.binding(topic, asked.partition);
    let from = match partition.offsets.number_at(offset) {
        Some(number) => number,
        None if offset >= 0 => {
            let start = earlier::place_of(context, &partition, offset, ResponseError::InvalidRecord).await;
            context.session.topics.unless_moved(&binding, start).await?
        }
        None => return Err(ResponseError::OffsetOutOfRange),
    };
    Ok(Wanted { partition, binding, from })
}

/// How long after its arrival a fetch is answered, unless its feeds change. `None` stands for a partition with an error.
fn longest_wait(statuses: &[Option<Status>], request: &FetchRequest) -> Duration {
    let feeds = || statuses.iter().flatten();
    let ready_bytes: usize = feeds().map(|status| status.ready_bytes).sum();
    let is_blocked = feeds().any(|status| status.is_blocked);
    let has_error = feeds().count() < statuses.len();
    let is_due = is_blocked || has_error || ready_bytes >= size(request.min_bytes);
    let wait = if is_due { Duration::ZERO } else { Duration::from_millis(size(request.max_wait_ms) as u64) };
    let is_reading = ready_bytes == 0 && !is_blocked && feeds().any(|status| !status.is_at_end);
    if is_reading || feeds().any(|status| status.is_opening) {
        return wait.max(READ_WAIT);
    }
    let has_backlogs = ready_bytes < FULL_REPLY_BYTES && feeds().any(|status| status.needs_turn);
    if has_backlogs { wait.max(BACKLOG_WAIT) } else { wait }
}

fn respond(context: &Context, request: FetchRequest, wanted: Vec<Result<Wanted, ResponseError>>) -> Response {
    let is_short = context.broker.fetch_memory.budget.is_overdrawn();
    let room =
        size(request.max_bytes).min(if is_short { SHORT_RESPONSE_BYTES_MAX } else { RESPONSE_BYTES_MAX });
    let mut wanted = wanted.into_iter();
    let mut bytes = 0;
    let mut response = Response::default();
    for topic in request.topics {
        let mut answers = Vec::new();
        for (asked, wanted) in topic.partitions.iter().zip(&mut wanted) {
            let room = room.saturating_sub(bytes).min(size(asked.partition_max_bytes));
            let answer = wanted.and_then(|wanted| {
                let taken = context.feeds.take(&wanted, room, bytes == 0)?;
                bytes += taken.batches.iter().map(Batch::bytes).sum::<usize>();
                Ok(Fetched::new(taken, &wanted, asked.fetch_offset))
            });
            answers.push((asked.partition, answer));
        }
        response.topics.push((topic.topic, answers));
    }
    response
}

fn size(given: i32) -> usize {
    given.max(0) as usize
}

impl Feeds {
    /// Opens the feeds that aren't open at the wanted offsets, and has backlogs read. `None` stands for a partition with an error.
    fn advance(&self, context: &Context, wanted: &[Result<Wanted, ResponseError>]) -> Vec<Option<Status>> {
        let mut by_file = self.by_file.lock();
        let now = runtime::now();
        let status = |wanted: &Result<Wanted, _>| {
            let Wanted { partition, binding, from } = wanted.as_ref().ok()?;
            let file = partition.opened.file;
            if by_file.get(&file).is_none_or(|kept| kept.feed.position != *from || kept.binding != *binding) {
                by_file.remove(&file);
                let (client, place) = context.session.feed_places.take()?;
                let feed = Feed::open(context, client, partition.clone(), binding.clone(), *from);
                by_file.insert(file, Kept { feed, binding: binding.clone(), used: now, _place: place });
            }
            let kept = by_file.get_mut(&file)?;
            kept.used = now;
            Some(kept.feed.status())
        };
        let statuses = Vec::from_iter(wanted.iter().map(status));
        if statuses.iter().flatten().any(|status| status.needs_turn) {
            let of_file = |(wanted, status): (&Result<Wanted, _>, &Option<Status>)| {
                Some((wanted.as_ref().ok()?.partition.opened.file, (*status)?))
            };
            let asked = BTreeMap::from_iter(wanted.iter().zip(&statuses).filter_map(of_file));
            let feeds =
                by_file.iter_mut().filter_map(|(file, kept)| Some((&mut kept.feed, *asked.get(file)?)));
            self.turns.lock().share(
                &mut Vec::from_iter(feeds),
                RESPONSE_BYTES_MAX,
                &context.broker.fetch_memory,
            );
        }
        statuses
    }

    fn take(&self, wanted: &Wanted, room: usize, at_least_one: bool) -> Result<Taken, ResponseError> {
        let mut by_file = self.by_file.lock();
        let file = wanted.partition.opened.file;
        let feed = &mut by_file.get_mut(&file).ok_or(ResponseError::PolicyViolation)?.feed;
        let taken = feed.take(room, at_least_one);
        taken.inspect_err(|_| drop(by_file.remove(&file)))?.ok_or(ResponseError::NotLeaderOrFollower)
    }
}
