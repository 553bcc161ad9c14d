//! Asking a chunk's stale replicas what they hold, and sealing it again from them (S13).

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::{ChunkDigest, Handle};

use super::examine::{examine_replica, examine_strays};
use super::walk::{combined_prefix, follow_good_frames, is_end_credible};
use crate::catalog::{DiskNumber, Housekeeping, Reseal, Row};
use crate::recovery::reseal::{self, Step, Wait};
use crate::repair::propose;
use crate::seal::Resealing;
use crate::service::Leader;

const NO_HOLDER: &str = "no holder of a sealed chunk answers; bring one back, or `server forget` them";

/// Seals a chunk again, if it has lost all its holders. `away` is a disk that has been down for long, beside two that
/// are up. The error is for `repair status` to show.
pub async fn reseal(
    leader: &Arc<Leader>,
    handle: Handle,
    row: &Row,
    lease_disks: [DiskNumber; 3],
    answered: &BTreeSet<DiskNumber>,
    away: Option<DiskNumber>,
) -> Result<Resealing, String> {
    let away = away.filter(|disk| leader.read(|it| it.can_reseal_without(handle.lease, *disk)));
    leader
        .read(|it| reseal::check_holders(it, &leader.registry.read(), row, answered, away))
        .map_err(describe)?;
    let length = row.digest().length;
    let verified = examine_own(leader, handle, lease_disks, |disk| Some(disk) != away, length).await;
    let mut disks =
        leader.read(|it| reseal::disks_left(it, lease_disks, verified, away)).map_err(describe)?;
    let strays = examine_strays(leader, handle, &disks, length).await;
    disks.extend(strays.ok_or(describe(Wait::Search))?.0);
    let merged = combined_prefix(leader, handle, &disks, reseal::longest(verified), length).await;
    let merged = merged.ok_or(describe(Wait::NextFrame))?;
    if merged.length < length && !is_end_credible(leader, handle, merged, &disks) {
        return Err(describe(Wait::OldImages).to_owned());
    }
    match reseal::next_step(handle, row, verified, merged) {
        Step::Merge => {
            let walk = follow_good_frames(leader, handle, &disks, ChunkDigest::default(), length).await;
            Ok(Resealing::Needless(walk.map(|walk| walk.route).unwrap_or_default()))
        }
        Step::Propose(reseal) => propose_reseal(leader, reseal).await.map(|()| Resealing::Done),
    }
}

/// Ends a chunk after `merged`, which reaches its final commit mark, so that nothing acknowledged is cut.
pub async fn cut_end(
    leader: &Arc<Leader>,
    handle: Handle,
    row: &Row,
    lease_disks: [DiskNumber; 3],
    asked: &[DiskNumber],
    merged: ChunkDigest,
) -> Result<(), String> {
    let verified =
        examine_own(leader, handle, lease_disks, |disk| asked.contains(&disk), merged.length).await;
    propose_reseal(leader, Reseal { handle, version: row.version, verified, merged }).await
}

async fn examine_own(
    leader: &Leader,
    handle: Handle,
    lease_disks: [DiskNumber; 3],
    is_asked: impl Fn(DiskNumber) -> bool,
    at_most: u32,
) -> [Option<ChunkDigest>; 3] {
    let asked = lease_disks.map(|disk| is_asked(disk).then_some(disk));
    let [a, b, c] = asked.map(|disk| async move { examine_replica(leader, disk?, handle, at_most).await });
    tokio::join!(a, b, c).into()
}

async fn propose_reseal(leader: &Arc<Leader>, reseal: Reseal) -> Result<(), String> {
    leader.read(|catalog| catalog.choose_new_end(&reseal)).map_err(|it| it.to_string())?;
    runtime::cover("a chunk is sealed again");
    tracing::warn!(handle = %reseal.handle, "a chunk that has yet to get three copies is sealed again");
    propose(leader, Housekeeping::Reseal(reseal)).await.map_err(|it| it.to_string())?;
    Ok(())
}

fn describe(wait: Wait) -> &'static str {
    match wait {
        Wait::SlowHolder => "a disk that is up is slow to verify a sealed chunk; repair is waiting for it",
        Wait::SilentHolders => NO_HOLDER,
        Wait::SilentDisk => "a disk that had the chunk is silent; bring it back, or `server forget` it",
        Wait::OldImages => "only old images are left of a sealed chunk; see `status`",
        Wait::Search => "a restored chunk is being looked for on every server",
        Wait::NextFrame => {
            "a disk that has part of a sealed chunk doesn't answer, or can't give its next frame"
        }
    }
}
