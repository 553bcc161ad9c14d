//! No number names two records, and each stored record has one number (T1 to T7).
//!
//! This notes what each number means to every member of the coordinators as the run goes on, and what each acknowledgement
//! would mean to a writer that knew its lease's base. In the end all of that must agree with what the disks hold.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use coordinator::catalog::Catalog;
use protocol::level::Added;
use protocol::messages::numbers::{Leap, ListRuns, Run};
use protocol::{ChunkIndex, ClusterId, FileId, Handle, LeaseId, Offset, RecordNumber, Version, WriterId};

use super::frames;
use crate::Cluster;
use crate::history::RecordId;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What anybody may have been told of one file's numbers.
#[derive(Default)]
pub(crate) struct SeenNumbers {
    records: BTreeMap<RecordNumber, Offset>,
    bases: BTreeMap<Version, RecordNumber>,
    /// Each coordinator's next number, when it was last looked at.
    next: BTreeMap<String, RecordNumber>,
    pub reads: super::readers_agree::NumberedReads,
}

impl SeenNumbers {
    pub fn number_of(&self, offset: Offset) -> Option<RecordNumber> {
        self.records.iter().find(|(_, it)| **it == offset).map(|(number, _)| *number)
    }
}

impl Cluster {
    /// From now on, keeps noting what the numbers of each file name.
    pub fn keep_checking_numbers(self: &Rc<Self>) {
        let cluster = self.clone();
        self.world.spawn(async move {
            while !cluster.may_have_lost_history.get() {
                for (name, catalog) in cluster.catalogs.all() {
                    cluster.files().iter().for_each(|file| observe(&cluster, &name, &catalog, file.id));
                }
                runtime::sleep(CHECK_INTERVAL).await;
            }
        });
    }

    /// Checks the numbers of a file whose seals are all final against its holders' disks, and returns its leaps. It fails,
    /// without ending the run, if numbering has yet to catch up.
    pub fn check_numbers(&self, file: FileId) -> Result<Vec<Leap>, String> {
        let catalog = self.leaders_catalog();
        if self.may_have_lost_history.get() {
            return Ok(Vec::new());
        }
        let (runs, leaps) = runs_from(&catalog, file, RecordNumber(0));
        let mut stored = BTreeMap::new();
        for handle in catalog.table().rows(file, ChunkIndex(0)).map(|row| row.handle(file)) {
            let records =
                stored_records(self, &catalog, handle).ok_or(format!("no holder has chunk {handle}"))?;
            stored.insert(handle.index, records);
        }
        let (mut numbers, mut last_of_writer) = (BTreeMap::new(), BTreeMap::new());
        let is_warned = |low, high| {
            leaps.iter().any(|it| !it.cause.is_harmless() && low < it.numbers.end && it.numbers.end <= high)
        };
        for run in runs {
            let records = stored.get(&run.start.chunk).ok_or(format!("{run:?} is in an unsealed chunk"))?;
            require!(
                numbered(run, records).count() == run.count as usize,
                "{run:?} goes past its chunk's end"
            );
            for (number, (offset, writer)) in numbered(run, records) {
                on_number(self, file, number, offset);
                require!(
                    numbers.insert(offset, number).is_none(),
                    "offset {offset} of file {file} has two numbers"
                );
                if let Some((low, earlier)) = last_of_writer.insert(writer, (number, offset)) {
                    require!(
                        earlier < offset || is_warned(low, number),
                        "number {number} breaks its writer's order"
                    );
                }
            }
        }
        if let Some((offset, _)) = stored.values().flatten().find(|(offset, _)| !numbers.contains_key(offset))
        {
            return Err(format!("one_number: the record at offset {offset} of file {file} has no number"));
        }
        note_numbers_from_bases(self, file);
        for (&told, offset) in &self.wire_state.borrow_mut().file(file).numbers.records {
            let is_right = |number: &RecordNumber| *number == told || is_warned(told, *number);
            // A trim forgets the leaps that no reader can reach.
            let is_trimmed = told < catalog.dead_numbers(file).end;
            require!(
                is_trimmed || numbers.get(offset).is_none_or(is_right),
                "offset {offset} of file {file} had number {told}, and now has {:?}",
                numbers.get(offset)
            );
        }
        if !numbers.values().is_sorted() {
            runtime::cover("numbers interleave leases");
        }
        if !leaps.is_empty() {
            runtime::cover("a file's numbers leap");
        }
        Ok(leaps)
    }
}

/// Somebody has been told that the record at `offset` has this number.
pub(crate) fn on_number(cluster: &Cluster, file: FileId, number: RecordNumber, offset: Offset) {
    let known = *cluster.wire_state.borrow_mut().file(file).numbers.records.entry(number).or_insert(offset);
    require!(known == offset, "number {number} of file {file} names both offset {known} and offset {offset}");
}

/// The lowest offset that any copy of the record at `offset` may have.
pub(crate) fn first_sent(cluster: &Cluster, file: FileId, offset: Offset) -> Offset {
    // A seal from disks can keep a frame that no secondary ever answered for, and so the wiretap never saw.
    if let Some(&look_back_to) = cluster.wire_state.borrow_mut().file(file).stored_resends.get(&offset) {
        return look_back_to;
    }
    match header_at(cluster, file, offset).map(|header| header.kind) {
        Some(protocol::frame::Kind::Resent { look_back_to }) => look_back_to,
        _ => offset,
    }
}

/// Whether a trim has taken a copy of this record that was part of the file, and so not one that a seal had cut off.
pub(crate) fn has_trimmed_copy(cluster: &Cluster, file: FileId, record: RecordId) -> bool {
    let catalogs = cluster.catalogs.all();
    let start = catalogs.iter().filter_map(|(_, catalog)| Some(catalog.file(file)?.start)).max();
    let wire_state = cluster.wire_state.borrow();
    let is_trimmed = |Handle { lease, index }: &Handle| {
        let was_given_again =
            |later: &protocol::Lease| lease.version < later.id.version && later.first <= *index;
        lease.file == file
            && Some(cluster.chunk_size().start_of(*index + 1)) <= start
            && !wire_state.leases_of(file).any(was_given_again)
    };
    let trimmed = wire_state.chunks.iter().filter(|(handle, _)| is_trimmed(handle));
    trimmed.flat_map(|(_, chunk)| frames(chunk.kept())).any(|(header, _)| {
        let sequences = header.sequence.0..header.sequence.0 + u64::from(header.records());
        header.writer == record.writer && sequences.contains(&record.sequence.0)
    })
}

/// The header of the frame that has this offset, if a secondary has answered for it.
pub(crate) fn header_at(cluster: &Cluster, file: FileId, offset: Offset) -> Option<protocol::frame::Header> {
    let (wire_state, index) = (cluster.wire_state.borrow(), cluster.chunk_size().index_of(offset));
    let chunk =
        wire_state.chunks.iter().rfind(|(handle, _)| handle.lease.file == file && handle.index == index);
    let mut end = cluster.chunk_size().start_of(index);
    let header = chunk.into_iter().flat_map(|(_, chunk)| frames(chunk.stored())).find(|(header, _)| {
        end = end + header.frame_bytes() as u64;
        offset < end
    });
    header.map(|(header, _)| header.with_bound_in(cluster.chunk_size()))
}

fn observe(cluster: &Cluster, member: &str, catalog: &Catalog, file: FileId) {
    let next = catalog.file_numbers(file).next;
    let seen = {
        let mut wire_state = cluster.wire_state.borrow_mut();
        let seen = &mut wire_state.file(file).numbers;
        if let Some(live) = catalog.live_lease(file) {
            let base = *seen.bases.entry(live.lease).or_insert(live.base);
            require!(base == live.base, "a lease of file {file} had base {base}, and is now {live:?}");
        }
        seen.next.insert(member.to_owned(), next).unwrap_or_default()
    };
    if seen >= next {
        return;
    }
    for run in runs_from(catalog, file, seen).0 {
        let handle = LeaseId { file, version: run.lease }.handle(run.start.chunk);
        let mut records = replicated_records(cluster, handle);
        // A seal from disks can keep a frame that no secondary ever answered for.
        if records.as_ref().is_none_or(|it| numbered(run, it).count() < run.count as usize) {
            records = stored_records(cluster, catalog, handle).or(records);
        }
        for (number, (offset, _)) in numbered(run, &records.unwrap_or_default()) {
            on_number(cluster, file, number, offset);
        }
    }
}

/// Any acknowledged record of a lease that has had a base may have been given its number by that base (T4).
fn note_numbers_from_bases(cluster: &Cluster, file: FileId) {
    let bases = cluster.wire_state.borrow_mut().file(file).numbers.bases.clone();
    for (version, base) in bases {
        let (lease, wire_state) = (LeaseId { file, version }, cluster.wire_state.borrow());
        let chunks =
            wire_state.chunks.range(lease.handle(ChunkIndex(0))..=lease.handle(ChunkIndex(u32::MAX)));
        // A chunk's last records have ordinals too, even if their acknowledgements never left.
        let records = Vec::from_iter(chunks.flat_map(|(handle, chunk)| {
            let acknowledged = records_in(cluster, *handle, chunk.acknowledged()).len();
            let all = records_in(cluster, *handle, &chunk.bytes).into_iter().enumerate();
            all.map(move |(nth, (offset, _))| (nth < acknowledged).then_some(offset))
        }));
        drop(wire_state);
        for (ordinal, offset) in (0..).zip(records) {
            offset.inspect(|offset| on_number(cluster, file, base + ordinal, *offset));
        }
    }
}

pub(super) fn runs_from(catalog: &Catalog, file: FileId, mut from: RecordNumber) -> (Vec<Run>, Vec<Leap>) {
    let (mut runs, mut leaps) = (Vec::new(), Vec::new());
    while let Ok(page) = catalog.run_page(ClusterId(0), &ListRuns { added: Added, file, from, limit: 64 })
        && from < page.until
    {
        from = page.until;
        runs.extend(page.runs);
        leaps.extend(page.leaps);
    }
    (runs, leaps)
}

/// Where the records from a number on are, for as long as their numbers are consecutive and the wiretap has their chunks.
pub(super) fn offsets_from(cluster: &Cluster, file: FileId, from: RecordNumber) -> Vec<Offset> {
    let catalogs = cluster.catalogs.all();
    let runs = catalogs.iter().map(|(_, catalog)| runs_from(catalog, file, from).0).max_by_key(Vec::len);
    let records = runs.into_iter().flatten().map_while(|run| {
        let chunk =
            replicated_records(cluster, LeaseId { file, version: run.lease }.handle(run.start.chunk))?;
        Some(Vec::from_iter(numbered(run, &chunk)))
    });
    let numbered = records.flatten().zip(from.0..);
    numbered.map_while(|((number, (offset, _)), due)| (number.0 == due).then_some(offset)).collect()
}

type Record = (Offset, WriterId);

fn numbered(run: Run, chunk: &[Record]) -> impl Iterator<Item = (RecordNumber, Record)> {
    let records = chunk.iter().copied().skip(run.start.ordinal as usize);
    (0..run.count).map(move |nth| run.first + nth.into()).zip(records)
}

/// The chunk's records as its secondaries took them, unless it may have a void by now.
fn replicated_records(cluster: &Cluster, handle: Handle) -> Option<Vec<Record>> {
    let (wire_state, size) = (cluster.wire_state.borrow(), cluster.chunk_size());
    let given_up = &wire_state.files[&handle.lease.file].given_up;
    let bytes = wire_state.chunks.get(&handle).map_or(&[][..], |chunk| &chunk.bytes);
    given_up.iter().all(|it| size.index_of(*it) != handle.index).then(|| records_in(cluster, handle, bytes))
}

/// The records of a chunk in the table, from any replica that matches it.
fn stored_records(cluster: &Cluster, catalog: &Catalog, handle: Handle) -> Option<Vec<Record>> {
    let row = catalog.row_of(handle)?;
    let records_if_intact = |bytes: &[u8]| {
        let mut digest = Default::default();
        let is_intact =
            protocol::frame::verify_all(bytes, handle, &mut digest).is_ok() && digest == row.digest();
        is_intact.then(|| records_in(cluster, handle, bytes))
    };
    if catalog.pieces_of(handle).is_some() {
        return records_if_intact(&super::saved_as_pieces::decode_durable(cluster, handle)?);
    }
    let mut disks =
        cluster.servers.iter().flat_map(|server| server.disks.iter().map(move |disk| (server, disk)));
    disks.find_map(|(server, disk)| {
        crate::durable_state::with_replica_on(server, disk, handle, row.version, records_if_intact)?
    })
}

fn records_in(cluster: &Cluster, handle: Handle, bytes: &[u8]) -> Vec<Record> {
    let (mut offset, mut records) = (cluster.chunk_size().start_of(handle.index), Vec::new());
    for (header, _) in frames(bytes) {
        records.extend((0..header.records()).map(|nth| (offset + nth.into(), header.writer)));
        offset = offset + header.frame_bytes() as u64;
    }
    records
}
