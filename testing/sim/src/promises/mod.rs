//! The checkers: one for each of the five promises, one for the coordinator's history, and one for hostile clients.
//!
//! | Checker | Promise |
//! |---|---|
//! | [`saved_on_three`] | An acknowledged append is stored whole on every current replica, and survives the loss of any
//! two | | [`read_once`] | It appears at least once and is never torn; readers skip duplicates and padding | |
//! [`same_bytes`] | Every reader sees the same bytes, and a stale replica is never served | | [`one_primary`] | A chunk
//! has at most one primary accepting appends | | [`never_false`] | Appends may be delayed or refused, but never falsely
//! acknowledged | | [`one_history`] | What the coordinator has decided stays decided | | [`no_denial`] | No client can
//! stall the others' appends and reads, or cause an election |
//!
//! [`one_number`] checks that no number names two records, and that each stored record has one.
//!
//! [`old_formats`] checks that the previous release could read all that is sent or stored until an upgrade is finalized.
//!
//! [`commit_once`] checks consumers and pools. [`kafka_once`], [`kafka_topics`] and [`kafka_commits`] check Kafka's clients.
//!
//! [`saved_as_pieces`] takes the place of [`saved_on_three`] for a chunk that has been erasure coded.
//!
//! The rules that need only what clients saw are in the `checker` crate, and [`read_once`] applies them. Those here need
//! the wiretap or the disks.

/// Ends the run unless `holds`, naming the checker that it is used in.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        assert!($holds, "{}: {}", module_path!().rsplit("::").next().unwrap_or_default(), format_args!($($message)+))
    };
}

pub(crate) mod commit_once;
pub(crate) mod kafka_commits;
pub(crate) mod kafka_once;
pub(crate) mod kafka_topics;
pub(crate) mod never_false;
pub(crate) mod no_denial;
pub(crate) mod old_formats;
pub(crate) mod one_history;
pub(crate) mod one_number;
mod one_primary;
pub(crate) mod read_once;
pub(crate) mod readers_agree;
mod same_bytes;
mod saved_as_pieces;
pub(crate) mod saved_on_three;
pub(crate) mod stops;
mod trimmed_leases;
pub(crate) mod true_stops;

use std::collections::BTreeMap;

use protocol::frame::Header;
use protocol::messages::amendments::ListAmendments;
use protocol::messages::chunkserver_control::{Adopt, Discard};
use protocol::messages::consumers::{ClaimRange, Claimed, CommitRange};
use protocol::messages::data::{Append, Read, Tail};
use protocol::messages::heartbeat::{Heartbeat, Register, RegisterPartial};
use protocol::messages::layout::Locate;
use protocol::messages::relay::Relayed;
use protocol::messages::replication::{Replicate, ReplicateBundle};
use protocol::messages::verdicts::FindRecords;
use protocol::{Offset, Request as _};

use crate::Cluster;
use crate::history::RecordId;
use crate::wiretap::Exchange;

/// A file's records as its replicas hold them at the end of the liveness phase, duplicates included.
pub(crate) type Contents = BTreeMap<Offset, RecordId>;

/// Judges a reply at the moment that it is sent, and enters it in the wire state.
pub(crate) fn judge_exchange(cluster: &Cluster, exchange: &Exchange) {
    let is_about_new_records =
        [Heartbeat::METHOD, Replicate::METHOD, ReplicateBundle::METHOD, Append::METHOD]
            .contains(&exchange.method)
            || [FindRecords::METHOD, Relayed::<FindRecords>::METHOD].contains(&exchange.method);
    if cluster.settings.restores_backup || (cluster.settings.stored.is_some() && !is_about_new_records) {
        if let Some((_, reply)) = exchange.granted::<Heartbeat>() {
            one_history::on_heartbeat_reply(cluster, exchange, &reply);
        }
        return;
    }
    old_formats::on_exchange(cluster, exchange);
    if let Some((_, heartbeat_reply)) = exchange.granted::<Heartbeat>() {
        one_primary::on_heartbeat_reply(cluster, exchange, &heartbeat_reply);
        one_history::on_heartbeat_reply(cluster, exchange, &heartbeat_reply);
        trimmed_leases::look_at(cluster, &cluster.catalogs.of(&exchange.callee), true);
        if let Some(rules) = &heartbeat_reply.file_tokens {
            cluster.wire_state.borrow_mut().writer_key.get_or_insert(rules.writer_key);
        }
    } else if let Some((batch, ())) = exchange.granted::<Replicate>() {
        one_primary::on_batch(cluster, exchange, &batch, exchange.request.payload.clone());
    } else if let Some((ReplicateBundle(_, batches), refusals)) = exchange.granted::<ReplicateBundle>() {
        let mut payload = exchange.request.payload.clone();
        for (nth, (batch, bytes)) in (0..).zip(&batches) {
            let frames = payload.split_to(*bytes as usize);
            match refusals.iter().any(|(refused, _)| *refused == nth) {
                true => runtime::cover("a bundled batch is refused"),
                false => one_primary::on_batch(cluster, exchange, batch, frames),
            }
        }
    } else if let Some((append, reply)) = exchange.granted::<Append>() {
        let binding = cluster.wire_state.borrow().writer_key.zip(exchange.token::<Append>());
        for (mut frame, &offset) in frames(&exchange.request.payload).zip(&reply.offsets) {
            if let Some((key, token)) = binding {
                frame.0.writer = frame.0.writer.bind(&key, token, append.lease.file);
            }
            one_primary::on_acknowledgement(cluster, exchange, append.lease, offset);
            never_false::on_acknowledgement(cluster, exchange, append.lease, offset, frame);
        }
        saved_on_three::on_acknowledgement(cluster, append.lease, &reply.offsets);
    } else if let Some((request, findings)) = exchange.granted_by_leader::<FindRecords>() {
        never_false::on_findings(cluster, &request, &findings);
    } else if let Some((tail, mark)) = exchange.granted::<Tail>() {
        same_bytes::on_commit_mark(cluster, exchange, tail.lease, mark.0);
    } else if let Some((read, ())) = exchange.granted::<Read>() {
        same_bytes::on_read(cluster, exchange, &read);
    } else if let Some((locate, layout)) = exchange.granted::<Locate>() {
        same_bytes::on_layout(cluster, exchange, &locate, &layout);
    } else if let Some((relayed, layout)) = exchange.granted::<Relayed<Locate>>() {
        runtime::cover("a relayed layout is judged");
        same_bytes::on_layout(cluster, exchange, &relayed.request, &layout);
    } else if let Some((request, amendments)) = exchange.granted::<ListAmendments>() {
        read_once::on_amendments(cluster, request.file, amendments);
    } else if let Some((relayed, amendments)) = exchange.granted::<Relayed<ListAmendments>>() {
        read_once::on_amendments(cluster, relayed.request.file, amendments);
    } else if let Some((request, Claimed::Range(numbers))) = exchange.granted_by_leader::<ClaimRange>() {
        commit_once::on_claim(cluster, exchange, &request, numbers);
    } else if let Some((request, ())) = exchange.granted_by_leader::<CommitRange>() {
        commit_once::on_range_committed(cluster, &request);
    } else if let Some((adopt, true)) = exchange.granted::<Adopt>() {
        same_bytes::on_adoption(cluster, exchange, &adopt);
    } else if let Some((discard, ())) = exchange.granted::<Discard>() {
        let pieces = discard.pieces.iter().map(|(name, _)| name.handle);
        saved_on_three::copies_are_kept(
            cluster,
            discard.replicas.iter().map(|(handle, _)| *handle).chain(pieces),
        );
    } else if let Some(refusal) = exchange
        .refusal::<Heartbeat>()
        .or(exchange.refusal::<Register>())
        .or(exchange.refusal::<RegisterPartial>())
    {
        one_history::on_refusal(cluster, &refusal);
    }
}

/// Each header with its payload, as far as `bytes` make sense.
pub(crate) fn frames(mut bytes: &[u8]) -> impl Iterator<Item = (Header, &[u8])> {
    std::iter::from_fn(move || {
        let header = Header::decode(bytes).ok()?;
        let frame = bytes.split_off(..header.frame_bytes())?;
        Some((header, &frame[protocol::frame::HEADER_BYTES..]))
    })
}
