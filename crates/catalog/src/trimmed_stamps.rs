//! What a file keeps of the stamps of its trimmed chunks, so that a trim moves no time (T10).
//!
//! A frame that is stamped at or after a time puts the rest of its lease after that time too, and every lease that its own
//! precedes, whatever their stamps say. So a file remembers up to which time its trimmed frames do that.

use std::collections::BTreeMap;

use protocol::messages::places::TrimmedLeases;
use protocol::{ChunkIndex, FileId, TimeOfDay, Version};
use serde::{Deserialize, Serialize};

use crate::{Catalog, File, Row, Uptime};

/// Stands for the trimmed leases that overlap none that is left. This version precedes every lease.
const WHOLE_FILE: Version = Version(0);

/// What the leader has learnt of a chunk that it is about to trim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastStamp {
    At(TimeOfDay),
    /// The chunk ends with frames that have no stamp, and so has its row's time.
    Missing,
    Unreadable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimmedStamps {
    /// When the newest of the chunks was recorded that were trimmed before their stamps were kept.
    newest_unkept: Option<Uptime>,
    /// For each lease, at most one that is certain and one that isn't.
    latest: Vec<TrimmedStamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TrimmedStamp {
    lease: Version,
    /// The last time for which the trimmed chunk counts as later.
    time: TimeOfDay,
    /// Otherwise the chunk couldn't be read, and `time` is only a bound.
    is_certain: bool,
    /// When the chunk was recorded. If the cluster's time is later found to have been ahead then, that lowers `time`.
    recorded: Uptime,
}

impl File {
    pub(crate) fn newest_trimmed_without_stamp(&self) -> Option<Uptime> {
        self.trimmed_stamps.as_ref().map_or(*self.newest_trimmed, |stamps| stamps.newest_unkept)
    }

    fn latest_trimmed_stamps(&self) -> impl Iterator<Item = TrimmedStamp> {
        self.trimmed_stamps.iter().flat_map(|stamps| &stamps.latest).copied()
    }
}

impl Catalog {
    /// The trimmed leases that go on past `time`, given the file's last row from before it.
    pub(crate) fn trimmed_leases_after(
        &self,
        (id, file): (FileId, &File),
        time: TimeOfDay,
        last_earlier: Option<Row>,
    ) -> TrimmedLeases {
        let times = self.row_times();
        let is_before = |stamp: &TrimmedStamp| {
            stamp.time.min(times.of(stamp.recorded)) < time
                || last_earlier.is_some_and(|row| self.row_follows(id, &row, stamp.lease))
        };
        let later = Vec::from_iter(file.latest_trimmed_stamps().filter(|stamp| !is_before(stamp)));
        let leases = |is_certain| {
            Vec::from_iter(later.iter().filter(|it| it.is_certain == is_certain).map(|it| it.lease))
        };
        TrimmedLeases {
            later: leases(true),
            unknown: leases(false),
            is_complete: file.newest_trimmed_without_stamp().is_none_or(|it| times.of(it) < time),
        }
    }

    /// Whether a row is in this lease, or in one that it precedes.
    fn row_follows(&self, file: FileId, row: &Row, lease: Version) -> bool {
        row.lease == lease
            || self.concurrent_record_at(file, row.index).is_none_or(|it| it.lease.is_preceded_by(lease))
    }

    /// What a lease's stamps are kept under, once the file starts at `start`.
    fn keeper_of_stamps(&self, file: FileId, start: ChunkIndex) -> impl Fn(Version) -> Version {
        let next = self.concurrent_records(file, start).next().map(|record| &record.lease);
        move |lease| if next.is_some_and(|it| !it.is_preceded_by(lease)) { lease } else { WHOLE_FILE }
    }

    /// The chunks below `until` whose stamps a trim has yet to read. Those are each lease's last, and then any others whose rows
    /// don't show them to be earlier than that.
    pub fn rows_with_wanted_stamps(
        &self,
        file: FileId,
        until: ChunkIndex,
        known: &BTreeMap<ChunkIndex, LastStamp>,
        now: Uptime,
    ) -> Vec<Row> {
        let (keeper, times) = (self.keeper_of_stamps(file, until), self.row_times());
        let rows = self.untrimmed_rows(file, ChunkIndex(0)).take_while(|row| row.index < until);
        if known.is_empty() {
            return BTreeMap::from_iter(rows.map(|row| (keeper(row.lease), row))).into_values().collect();
        }
        let kept = self.stamps_after_trim(file, until, known, now).latest;
        let is_covered = |row: &Row| {
            kept.iter().any(|it| it.lease == keeper(row.lease) && times.of(row.finished()) <= it.time)
        };
        rows.filter(|row| !known.contains_key(&row.index) && !is_covered(row)).collect()
    }

    /// What the file is to keep once the chunks below `until` have gone.
    pub fn stamps_after_trim(
        &self,
        id: FileId,
        until: ChunkIndex,
        known: &BTreeMap<ChunkIndex, LastStamp>,
        now: Uptime,
    ) -> TrimmedStamps {
        let Some(file) = self.file(id) else { return TrimmedStamps::default() };
        let (keeper, times) = (self.keeper_of_stamps(id, until), self.row_times());
        let stamp = |lease, recorded, last| TrimmedStamp {
            lease,
            time: match last {
                LastStamp::At(time) => time.min(times.of(recorded)),
                LastStamp::Missing | LastStamp::Unreadable => times.of(recorded),
            },
            is_certain: last != LastStamp::Unreadable,
            recorded,
        };
        // Each comes with the chunk from which rows may follow it.
        let earlier = file.latest_trimmed_stamps().map(|it| (ChunkIndex(0), it));
        let read = known.iter().filter_map(|(&index, &last)| {
            let row = self.table.row(id, index)?;
            Some((index, stamp(row.lease, row.finished(), last)))
        });
        let skipped = self.leases_of(id).map(|grant| &grant.lease).filter(|lease| lease.unrecorded < until);
        let skipped = skipped.map(|it| (it.unrecorded, stamp(it.id.version, now, LastStamp::Unreadable)));

        let mut latest = BTreeMap::<_, TrimmedStamp>::new();
        for (from, stamp) in earlier.chain(read).chain(skipped) {
            // A later row from before a time puts all this before it too, and that row is about to be forgotten.
            let following = self.untrimmed_rows(id, from).take_while(|row| row.index < until);
            let following = following.filter(|row| self.row_follows(id, row, stamp.lease));
            let bounds = following.map(|row| row.finished()).chain([stamp.recorded]).map(|it| times.of(it));
            let stamp =
                TrimmedStamp { lease: keeper(stamp.lease), time: bounds.fold(stamp.time, Ord::min), ..stamp };
            let kept = latest.entry((stamp.lease, stamp.is_certain)).or_insert(stamp);
            if kept.time <= stamp.time {
                *kept = stamp;
            }
        }
        let is_needed = |stamp: &&TrimmedStamp| {
            stamp.is_certain || latest.get(&(stamp.lease, true)).is_none_or(|it| it.time < stamp.time)
        };
        TrimmedStamps {
            newest_unkept: file.newest_trimmed_without_stamp(),
            latest: latest.values().filter(is_needed).copied().collect(),
        }
    }
}
