//! Finding how much of a chunk its replicas hold between them, when each is rotten or unreadable somewhere (S10, S13).

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::messages::chunkserver_control::{ExamineRest, FillHole, Leg, Rest};
use protocol::{ChunkDigest, DiskId, Handle, LeaseId, Refusal};
use rpc::CallError;

use super::damaged_ends::{end_beside_damage, pass_or_name_lost_frames};
use super::examine::examine_strays;
use crate::catalog::{Catalog, DiskNumber};
use crate::lease::seal::{Merged, SealInput};
use crate::recovery::unreadable_frames::{Awaited, Cause};
use crate::recovery::walk::{self, Answer, Hole, Obstacle, Reply, Step};
use crate::repair::long_calls;
use crate::seal::Stop;
use crate::service::Leader;

/// How long a walk waits for the other disks, if one has given more frames.
const EXAMINE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each of a lease's open chunks, as far as `disks` and any that a lost history moved it to hold it between them. `None`
/// while that can't be known.
pub async fn merge_chunks(
    leader: &Arc<Leader>,
    lease: LeaseId,
    mut input: SealInput,
    disks: &[DiskNumber],
) -> Option<Merged> {
    let mut has_lone_denial = false;
    while input.merged.last().is_none_or(|chunk| chunk.padded) {
        let nth = input.merged.len();
        let handle = lease.handle(input.index(nth));
        let merged = match find_prefix(leader, handle, input.longest_of(nth), disks).await {
            Some((Some(prefix), disks)) => {
                let mut merged = combined_prefix(leader, handle, &disks, prefix, u32::MAX).await;
                if merged.is_none()
                    && let Some(end) = end_beside_damage(leader, handle, &disks).await
                {
                    merged = Some(end.prefix);
                    has_lone_denial = end.denials == 1;
                }
                if merged.is_none() {
                    pass_or_name_lost_frames(leader, handle, &disks).await;
                }
                merged
            }
            Some((None, _)) => break,
            None => None,
        };
        let Some(merged) = merged else {
            note_later_frames(leader, lease, &input, disks).await;
            return None;
        };
        input.merged.push(merged);
    }
    // A later chunk, or too few pieces to decode, shows that the lease wasn't empty.
    let unmerged = lease.handle(input.index(input.merged.len()));
    if !input.rests_on_disks() && leader.repair.strays.lock().has_any_from(unmerged) {
        return None;
    }
    let whole = input.merged.iter().take_while(|chunk| chunk.padded).count();
    let handle = lease.handle(input.index(whole));
    let end = input.merged.get(whole).copied().unwrap_or_default();
    is_end_credible(leader, handle, end, disks).then_some(Merged { chunks: input.merged, has_lone_denial })
}

/// Whether a chunk may end after `prefix`, since none of `disks` has more. If not, that is noted for the alarm.
pub fn is_end_credible(leader: &Leader, handle: Handle, prefix: ChunkDigest, disks: &[DiskNumber]) -> bool {
    leader.read(|catalog| leader.repair.unreadable_frames.lock().check_end(catalog, handle, prefix, disks))
}

/// The longest prefix of a chunk that one disk has verified, if any has the chunk, and the disks to ask for the rest. `None`
/// while those aren't known.
async fn find_prefix(
    leader: &Leader,
    handle: Handle,
    reported: Option<ChunkDigest>,
    disks: &[DiskNumber],
) -> Option<(Option<ChunkDigest>, Vec<DiskNumber>)> {
    let (others, stray) = examine_strays(leader, handle, disks, u32::MAX).await?;
    let prefixes = reported.into_iter().chain(others.first().map(|_| stray));
    Some((prefixes.max_by_key(|digest| digest.length), [disks, &others].concat()))
}

/// If the first chunk that isn't merged waits for an operator, notes what the later ones will wait for too, so that the alarm
/// shows all the harm at once. It changes only replicas that an operator has given up on. What it can't confirm of an earlier round's notes is forgotten.
async fn note_later_frames(leader: &Arc<Leader>, lease: LeaseId, input: &SealInput, disks: &[DiskNumber]) {
    let (frames, handle) = (&leader.repair.unreadable_frames, |nth| lease.handle(input.index(nth)));
    let mut nth = input.merged.len();
    let mut may_go_on = frames.lock().is_awaited(handle(nth));
    nth += 1;
    while may_go_on
        && let Some((Some(prefix), disks)) =
            find_prefix(leader, handle(nth), input.longest_of(nth), disks).await
    {
        may_go_on = match follow_good_frames(leader, handle(nth), &disks, prefix, u32::MAX).await {
            Ok(walk) => walk.prefix.padded || walk.hole.is_some(),
            Err(_) => {
                pass_or_name_lost_frames(leader, handle(nth), &disks).await;
                frames.lock().is_awaited(handle(nth))
            }
        };
        nth += 1;
    }
    frames.lock().forget_from(handle(nth));
}

/// Extends a verified prefix through whichever of `disks` has the next frame, and past the frames that an operator has given
/// up on, until the chunk ends or is `at_most` long. `None` while that can't be known. `disks` must be all that are left.
pub async fn combined_prefix(
    leader: &Leader,
    handle: Handle,
    disks: &[DiskNumber],
    mut prefix: ChunkDigest,
    at_most: u32,
) -> Option<ChunkDigest> {
    let mut filled = None;
    loop {
        let Walk { prefix: after, hole, .. } =
            follow_good_frames(leader, handle, disks, prefix, at_most).await.ok()?;
        let Some(Hole { marked, until }) = hole else { return Some(after) };
        if filled.replace(after) == Some(after) {
            return None;
        }
        let holder = leader.read(|catalog| catalog.holder(disks[marked]))?;
        let at_most = at_most.min(leader.read(|catalog| catalog.chunk_size().bytes()));
        let request = FillHole { disk: holder.disk, handle, after, until, at_most };
        long_calls::call(leader.repair.connections.get(&holder.addr), &request).await.ok()?;
        prefix = after;
    }
}

/// How far the good frames of several replicas go.
pub struct Walk {
    pub prefix: ChunkDigest,
    pub hole: Option<Hole>,
    /// Which disk gave each run of frames.
    pub route: Vec<Leg>,
}

/// Like [`combined_prefix`], but it stops at a hole, and changes no replica. If a frame is rotten or can't be read, it is
/// noted for the alarm.
pub async fn follow_good_frames(
    leader: &Leader,
    handle: Handle,
    disks: &[DiskNumber],
    mut prefix: ChunkDigest,
    at_most: u32,
) -> Result<Walk, Stop> {
    let frame_key = leader.read(Catalog::frame_key).ok_or(Stop { prefix, is_for_good: false })?;
    let (mut hole, mut route) = (None, Vec::new());
    while !disks.is_empty() && !prefix.padded {
        let request = |disk| ExamineRest { disk, handle, after: prefix, at_most, frame_key };
        let answers = examine_rest(leader, handle.lease, disks, prefix, request).await;
        let (giver, longer) = match walk::next_step(prefix, &answers) {
            Step::End => break,
            Step::Extend { disk, longer } => {
                runtime::cover("a chunk is merged from rotten replicas");
                (disk, longer)
            }
            Step::Stop(obstacle) => {
                let Copies { longer, silent_copies } =
                    extend_from_copies(leader, handle, disks, prefix, request).await;
                let wait_for = |disks, cause| {
                    let awaited = Awaited { prefix, disks, cause, silent_copies };
                    leader.repair.unreadable_frames.lock().note(handle, awaited);
                    Err(Stop { prefix, is_for_good: cause == Cause::Rot })
                };
                match (longer, obstacle) {
                    (Some(longer), _) => {
                        runtime::cover("a copy of a lease gives a frame that its own disks have lost");
                        longer
                    }
                    // A disk that is away may have the frame, so nobody is asked to give up on it.
                    (None, _) if is_any_away(leader, handle, disks) => {
                        return wait_for(Vec::new(), Cause::ReadError);
                    }
                    (None, Obstacle::Hole(found)) => {
                        hole = Some(found);
                        break;
                    }
                    (None, Obstacle::Rotten(disk)) => return wait_for(vec![disk], Cause::Rot),
                    (None, Obstacle::Unreadable(disks)) => return wait_for(disks, Cause::ReadError),
                }
            }
        };
        route.push(Leg { disk: leader.read(|catalog| catalog.disk(giver).id), end: longer.length });
        prefix = longer;
    }
    leader.repair.unreadable_frames.lock().handle_walk_end(handle, prefix);
    Ok(Walk { prefix, hole, route })
}

/// Whether a chunk whose end isn't final has a disk that isn't destroyed, and isn't among those `asked`.
fn is_any_away(leader: &Leader, handle: Handle, asked: &[DiskNumber]) -> bool {
    leader.read(|catalog| {
        let mut own = catalog.own_disks(handle.lease).into_iter();
        (catalog.lease(handle.lease).is_some() || catalog.is_provisional(handle))
            && own.any(|disk| !asked.contains(&disk) && catalog.holder(disk).is_some())
    })
}

/// What a lease's copies say of the next frame.
#[derive(Default)]
pub(super) struct Copies {
    /// A copy that has it, and how far that copy's good frames go.
    pub longer: Option<(DiskNumber, ChunkDigest)>,
    /// The copies that are down, or that failed to answer though they are up.
    pub silent_copies: Vec<DiskNumber>,
}

/// How far a copy of the lease, other than those `asked`, carries `prefix`, if any does. Only a copy's good frames count, so
/// it never says where the chunk ends, and never holds up a seal (S12).
pub(super) async fn extend_from_copies(
    leader: &Leader,
    handle: Handle,
    asked: &[DiskNumber],
    prefix: ChunkDigest,
    request: impl Fn(DiskId) -> ExamineRest,
) -> Copies {
    let copies = leader.read(|catalog| catalog.lease_copies(handle.lease));
    let (mut up, down): (Vec<_>, Vec<_>) =
        copies.into_iter().partition(|disk| leader.registry.read().is_up(*disk));
    up.retain(|disk| !asked.contains(disk));
    let mut found = Copies { longer: None, silent_copies: down };
    for Answer { disk, reply, .. } in examine_rest(leader, handle.lease, &up, prefix, request).await {
        match reply {
            Reply::Given(Rest::Verified(longer)) if longer.length > prefix.length => {
                found.longer.get_or_insert((disk, longer));
            }
            Reply::Given(_) => {}
            Reply::Unreadable | Reply::Silent => found.silent_copies.push(disk),
        }
    }
    found
}

/// Each disk's answer. A slow disk is waited for, unless another has frames after `prefix`.
pub(super) async fn examine_rest(
    leader: &Leader,
    lease: LeaseId,
    disks: &[DiskNumber],
    prefix: ChunkDigest,
    request: impl Fn(DiskId) -> ExamineRest,
) -> Vec<Answer> {
    let ask = async |nth: usize| {
        let Some(holder) = leader.read(|catalog| catalog.holder(disks[nth])) else {
            return (nth, Reply::Silent);
        };
        let connection = leader.repair.connections.get(&holder.addr);
        let reply = match long_calls::call(connection, &request(holder.disk)).await {
            Ok(rest) => Reply::Given(rest),
            Err(CallError::Refused(Refusal::DiskFailed(_))) => Reply::Unreadable,
            Err(_) => Reply::Silent,
        };
        (nth, reply)
    };
    let mut asking: FuturesUnordered<_> = (0..disks.len()).map(ask).collect();
    let (mut replies, deadline) = (vec![Reply::Silent; disks.len()], runtime::now() + EXAMINE_TIMEOUT);
    let mut has_more = false;
    while let Some((nth, reply)) = match has_more {
        true => runtime::timeout_at(deadline, asking.next()).await.unwrap_or_default(),
        false => asking.next().await,
    } {
        has_more |= matches!(reply, Reply::Given(Rest::Verified(verified)) if verified != prefix);
        replies[nth] = reply;
    }
    leader.read(|catalog| {
        let own = catalog.own_disks(lease);
        let answer = |(&disk, reply)| Answer {
            disk,
            is_own: own.contains(&disk),
            source: catalog.source(lease, disk),
            reply,
        };
        disks.iter().zip(replies).map(answer).collect()
    })
}
