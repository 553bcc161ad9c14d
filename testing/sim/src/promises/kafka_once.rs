//! What Kafka's producers are promised (K1 to K4): nothing acknowledged is lost, each record is read at its acknowledged offset,
//! each producer's order holds, and no record comes twice.
//!
//! Each value names its producer and its place, so none of this relies on the ids and sequence numbers that gateways choose.
//! The frames also enter the ordinary history, where the other checkers hold native readers to them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use client::{ReadOptions, Start, Stop};
use kafka_protocol::ResponseError;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::numbers::{Leap, LeapCause};
use protocol::{FileId, Offset, RecordNumber, TokenId};

use super::one_number::runs_from;
use super::{Contents, frames};
use crate::history::RecordId;
use crate::kafka_client::values_in;
use crate::liveness::eventually;
use crate::workload::readers::FileReader;
use crate::{Cluster, Produced, QueueFile};

const VALUE_PREFIX: &[u8] = b"kafka";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub producer: u64,
    pub is_idempotent: bool,
    /// How many of its producer's records come before it.
    pub index: u32,
}

impl Name {
    /// A value of at least this many bytes.
    pub fn value(self, bytes: usize) -> Bytes {
        let mut value = VALUE_PREFIX.to_vec();
        value.put_u64(self.producer);
        value.put_u8(self.is_idempotent.into());
        value.put_u32(self.index);
        value.resize(bytes.max(value.len()), b'.');
        value.into()
    }

    pub fn of(value: &[u8]) -> Option<Self> {
        let mut rest = value.strip_prefix(VALUE_PREFIX)?;
        Some(Self { producer: rest.get_u64(), is_idempotent: rest.get_u8() == 1, index: rest.get_u32() })
    }
}

/// What one file's Kafka producers have sent, and been told.
#[derive(Default)]
pub(crate) struct KafkaHistory {
    names: BTreeMap<RecordId, Name>,
    acknowledged: Vec<(Name, Option<RecordNumber>)>,
}

/// Takes the frames of an append as it is sent.
pub(crate) fn on_append(cluster: &Cluster, file: FileId, token: Option<TokenId>, payload: &Bytes) {
    for (mut header, bytes) in frames(payload).take_while(|_| cluster.settings.has_kafka) {
        let Some(pack) = header.pack.filter(|pack| pack.is_kafka) else { return };
        if let Some((key, token)) = cluster.wire_state.borrow().writer_key.zip(token) {
            header.writer = header.writer.bind(&key, token, file);
        }
        for ((_, id), value) in
            RecordId::all_in(&header, Offset(0)).zip(values_in(pack, payload.slice_ref(bytes)))
        {
            if let Some(name) = Name::of(&value) {
                let known = *cluster
                    .history
                    .borrow_mut()
                    .kafka
                    .entry(file)
                    .or_default()
                    .names
                    .entry(id)
                    .or_insert(name);
                require!(known == name, "{id} is both {known:?} and {name:?}");
            }
            cluster.note_append(file, id.writer, id.sequence, value);
            let mut history = cluster.history.borrow_mut();
            let writer = history.id_of(file, id).expect("it was just noted").writer;
            history.file(file).appends.writers[writer as usize].packs = true;
        }
    }
}

pub(crate) fn on_producer_id(cluster: &Cluster, id: i64) {
    let is_new = cluster.history.borrow_mut().kafka_producer_ids.insert(id);
    require!(is_new && id >= 0, "the producer id {id} is negative, or has been given out twice");
}

pub(crate) fn on_answer_under_another_token(answer: Produced) {
    require!(
        answer.is_err_and(|error| error.is_retriable() || error == ResponseError::ClusterAuthorizationFailed),
        "a batch gets {answer:?} under a token that isn't its producer's"
    );
}

pub(crate) fn on_acknowledgement(cluster: &Cluster, file: FileId, name: Name, number: Option<RecordNumber>) {
    runtime::cover("a Kafka producer is acknowledged");
    number.inspect(|number| super::kafka_topics::on_acknowledgement(cluster, file, name, *number));
    cluster.history.borrow_mut().kafka.entry(file).or_default().acknowledged.push((name, number));
}

/// A producer's oldest unacknowledged batch follows all that is stored, so only a loss can have it refused for good.
pub(crate) fn on_refusal(cluster: &Cluster, file: FileId, error: ResponseError) {
    require!(
        may_have_forgotten(cluster, file),
        "a producer's next batch for file {file} is refused with {error}"
    );
}

fn may_have_forgotten(cluster: &Cluster, file: FileId) -> bool {
    !cluster.wire_state.borrow_mut().file(file).given_up.is_empty() || cluster.may_have_lost_history.get()
}

/// Judges the disks, and what a Kafka consumer gets from a file that is at rest.
pub(crate) async fn at_the_end(cluster: &Cluster, file: &QueueFile, contents: &Contents) {
    if !cluster.history.borrow().kafka.contains_key(&file.id) || cluster.may_have_lost_history.get() {
        return;
    }
    if !may_have_forgotten(cluster, file.id) {
        none_is_stored_twice(cluster, file.id, contents);
    }
    let numbers = cluster.leaders_catalog().file_numbers(file.id);
    let from = numbers.first.max(numbers.trimmed_below);
    let port = cluster.start_kafka_port(&cluster.operator).await;
    let fetch = async || consume(cluster, file, from, numbers.next).await;
    let fetched = eventually("a Kafka consumer to reach the end", fetch).await;
    port.leave().await;

    // The records after a void get new numbers (T5).
    let has_void = !cluster.wire_state.borrow_mut().file(file.id).given_up.is_empty();
    let (mut number_of, mut last_of) = (BTreeMap::new(), BTreeMap::new());
    for (number, name) in fetched.iter().filter_map(|(number, value)| Some((*number, Name::of(value)?))) {
        require!(
            number_of.insert(name, number).is_none(),
            "{name:?} comes a second time, at {number} of file {}",
            file.id
        );
        if let Some(last) = last_of.insert(name.producer, name.index) {
            let may_skip = has_void || !name.is_idempotent;
            require!(
                name.index == last + 1 || (name.index > last && may_skip),
                "{name:?} comes after its producer's record {last}, at {number} of file {}",
                file.id
            );
        }
    }
    for (name, told) in cluster.history.borrow().kafka[&file.id].acknowledged.iter().filter(|_| !has_void) {
        let found = number_of.get(name).copied();
        let is_right = match told {
            Some(told) => found == Some(*told) || (found.is_none() && *told < from),
            None => found.is_some() || from > RecordNumber(0),
        };
        require!(
            is_right,
            "{name:?} was acknowledged at {told:?} of file {}, and is read at {found:?}",
            file.id
        );
    }
}

/// Fetches a range of offsets, and seeks past each loss or doubtful record. It must be told of each, and of nothing else.
async fn consume(
    cluster: &Cluster,
    file: &QueueFile,
    mut from: RecordNumber,
    to: RecordNumber,
) -> io::Result<Vec<(RecordNumber, Bytes)>> {
    let mut connection = cluster.connect_to_gateway(&cluster.operator, file).await?;
    let mut records = Vec::new();
    while from < to {
        let began = from;
        let error = connection.fetch_into(&mut records, &mut from, to).await?;
        // A consumer that is told to try again may stand anywhere, and the whole fetch is then repeated.
        if error != Some(ResponseError::NotLeaderOrFollower) {
            from = pass_duplicates(cluster, file, from..to).await?;
        }
        require!(
            error.is_some() || from >= to,
            "a consumer of file {} is told that it is at the end, though records may be missing at {from}",
            file.id
        );
        let (runs, leaps) = runs_from(&cluster.leaders_catalog(), file.id, began);
        let is_loss = |leap: &&Leap| {
            began < leap.numbers.end && !leap.cause.is_harmless() && leap.cause != LeapCause::Reopened
        };
        let loss = leaps.iter().find(is_loss).map(|leap| leap.numbers.start.max(began));
        require!(
            loss.is_none_or(|loss| from <= loss),
            "a consumer of file {} passed the loss at {loss:?} in silence",
            file.id
        );
        match error {
            None => {}
            Some(ResponseError::InvalidRecord) if is_doubtful(cluster, file, from).await? => from = from + 1,
            Some(ResponseError::InvalidRecord) => {
                let next_run = runs.iter().find(|run| from < run.first + u64::from(run.count));
                let next = next_run.map_or(to, |run| run.first);
                require!(
                    loss.is_some() && from < next,
                    "a consumer of file {} is stopped at {from}, where nothing is lost",
                    file.id
                );
                from = next;
            }
            Some(error) => return Err(io::Error::other(format!("a fetch from {from} gives {error}"))),
        }
    }
    Ok(records)
}

/// A reader that stands where the consumer does. Below level 3 a loss may lie beyond its leap. A read from a bare number
/// between the two is refused, but the consumer has been told at the leap, and goes on (T5).
async fn native_reader(
    cluster: &Cluster,
    file: &QueueFile,
    numbers: Range<RecordNumber>,
) -> Result<client::Reader, client::Error> {
    let (from, to) = (Start::Number(numbers.start), Some(Stop::Number(numbers.end)));
    let options = ReadOptions { from, to, ..ReadOptions::default() };
    let client = cluster.operator_client();
    match client.reader(&file.path, options.clone()).await {
        Err(error @ client::Error::Lost { .. }) => {
            FileReader::new(cluster, &client, file.clone()).check_error(&error);
            let (_, leaps) = runs_from(&cluster.leaders_catalog(), file.id, RecordNumber(0));
            let has_told = |leap: &Leap| {
                leap.numbers.end <= numbers.start
                    && matches!(leap.cause, LeapCause::GivenUp | LeapCause::DestroyedLease)
            };
            require!(leaps.iter().any(has_told), "no leap tells a consumer of file {} that {error}", file.id);
            client.reader(&file.path, ReadOptions { meets_every_leap: true, ..options }).await
        }
        opened => opened,
    }
}

/// Whether a native reader stops at this number too, with cause, since its record is doubtful (S16).
async fn is_doubtful(cluster: &Cluster, file: &QueueFile, number: RecordNumber) -> io::Result<bool> {
    let read = async { native_reader(cluster, file, number..number + 1).await?.next().await };
    let outcome = read.await;
    tracing::debug!(%number, ?outcome, "a native reader tries the record that stopped a Kafka consumer");
    match outcome {
        Err(client::Error::MayRepeat { offset }) => {
            Ok(super::true_stops::may_repeat(cluster, file.id, offset, offset))
        }
        Err(client::Error::OutOfOrder { offset }) => {
            Ok(super::true_stops::may_be_late(cluster, file.id, offset))
        }
        Err(error) if error.is_transient() => Err(io::Error::other(error)),
        _ => Ok(false),
    }
}

/// V6: no batch leads a consumer past the duplicates before an end or a loss. This gives the number at which a native reader
/// stops too, which must have had no record on the way.
async fn pass_duplicates(
    cluster: &Cluster,
    file: &QueueFile,
    numbers: Range<RecordNumber>,
) -> io::Result<RecordNumber> {
    if numbers.is_empty() {
        return Ok(numbers.start);
    }
    let mut reader = native_reader(cluster, file, numbers.clone()).await.map_err(io::Error::other)?;
    match reader.next().await {
        Ok(record) => {
            let number = record.map(|it| it.number);
            require!(
                number.is_none(),
                "a consumer of file {} is left at {}, before {number:?}",
                file.id,
                numbers.start
            );
            Ok(numbers.end)
        }
        Err(error) if error.is_transient() => Err(io::Error::other(error)),
        Err(_) => Ok(reader.next_number().unwrap_or(numbers.start)),
    }
}

/// A second copy is stored only if a seal lacked the first, and has been reopened since (S11).
fn none_is_stored_twice(cluster: &Cluster, file: FileId, contents: &Contents) {
    let amendments =
        cluster.leaders_catalog().file(file).map(|it| it.amendments.to_vec()).unwrap_or_default();
    let was_put_back = |offset| {
        amendments
            .iter()
            .any(|it| matches!(it.kind, AmendmentKind::Reopened { .. }) && it.offsets.contains(&offset))
    };
    let mut stored = cluster.wire_state.borrow_mut().file(file).acknowledged.clone();
    stored.extend(contents);
    let (history, mut offsets) = (cluster.history.borrow(), BTreeMap::new());
    for (offset, id) in stored {
        if let Some(name) = history.kafka[&file].names.get(&id)
            && let Some(earlier) = offsets.insert(name, offset)
        {
            require!(
                was_put_back(earlier),
                "{name:?} is stored at both {earlier} and {offset} of file {file}"
            );
        }
    }
}
