//! The alarms for records that a seal from disks alone lacks, and the notices for those that it may lack (S10, S11).

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::heartbeat::LateReplica;
use protocol::{Holder, LeaseId, Offset, shell_word};

use super::alarms::{Alarms, REMOVED_FILE_ADVICE, describe_first_few};
use crate::catalog::Catalog;
use crate::servers::ServerRegistry;

impl Alarms {
    pub fn add_short_seals(&mut self, catalog: &Catalog) {
        let describe = |(lease, missing): (LeaseId, Range<Offset>)| {
            let advice = catalog.argument_for(lease.file).map_or(
                REMOVED_FILE_ADVICE,
                |_| "if all are gone, read with `--allow-gaps`, and a trim past that chunk clears this alarm",
            );
            let rescue =
                if catalog.has(Feature::FinalSeals) { "can be copied from it" } else { "are put back" };
            format!(
                "{} lacks acknowledged records from offset {} to {}, since it was sealed from old images or clones; bring \
                 back any of the lease's disks as it last was, and they {rescue}; {advice}",
                catalog.describe_file(lease.file),
                missing.start,
                missing.end
            )
        };
        let seals = catalog.short_seals_with_no_copy();
        self.outages.extend(describe_first_few(seals, describe, "seals that lack records"));
    }

    pub fn add_late_replicas(&mut self, catalog: &Catalog, registry: &ServerRegistry) {
        let (alarming, removed): (Vec<_>, Vec<_>) =
            late_replicas(catalog, registry).partition(|(_, late)| is_alarming(catalog, late));
        let describe = |(holder, late)| describe_late(catalog, &holder, late);
        let what = "replicas that have more than their seals";
        self.outages.extend(describe_first_few(alarming.into_iter(), describe, what));
        self.notices.extend(describe_first_few(removed.into_iter(), describe, what));
    }
}

pub(super) fn notices_of_lone_denials(catalog: &Catalog) -> Vec<String> {
    let describe = |(file, end)| {
        format!(
            "{} was sealed at offset {end} on the word of one disk, since the lease's other disks were destroyed or damaged; \
             nothing is missing unless that disk had gone back to an image from its last seconds; a trim past that offset clears this notice",
            catalog.describe_file(file)
        )
    };
    describe_first_few(catalog.ends_on_one_denial(), describe, "seals that rest on one disk")
}

fn describe_late(catalog: &Catalog, Holder { addr, disk }: &Holder, late: &LateReplica) -> String {
    let LateReplica { handle, path, was_committed } = late;
    let verdict = match was_committed {
        true => "some had been committed on all three disks",
        false => {
            "they may have been acknowledged, if the seal was made from old images, or sent again by their writers"
        }
    };
    // Where the catalog has forgotten the seal, the command copies the whole chunk.
    let sealed = catalog.sealed_part_of(*handle).or(catalog.row_of(*handle).map(|row| row.digest()));
    format!(
        "a disk of {addr} has come back with records of {} that the seal of chunk {handle} lacks, so no reader gets them; \
         {verdict}; to copy them into a new file, on that server run `tallyfs inspect {} --records-from {} | tallyfs append \
         /late/{handle}-{disk} --format json`, and then move that disk's file out of its quarantine",
        catalog.describe_file(handle.lease.file),
        shell_word(path),
        sealed.unwrap_or_default().length
    )
}

/// Each late replica, with its disk.
pub fn late_replicas<'a>(
    catalog: &'a Catalog,
    registry: &'a ServerRegistry,
) -> impl Iterator<Item = (Holder, &'a LateReplica)> {
    registry.late_replicas().filter_map(|(disk, late)| Some((catalog.holder(disk)?, late)))
}

/// Nothing can show that a late frame was never acknowledged, so each is cause for alarm until its file is removed.
pub fn is_alarming(catalog: &Catalog, late: &LateReplica) -> bool {
    catalog.live_file(late.handle.lease.file).is_ok()
}
