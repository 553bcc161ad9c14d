//! What a lease's first seal does at a frame that no disk can give: it ends the chunk there if enough disks count against that
//! frame, and otherwise names every frame of the chunk that it will wait for (S10).

use std::sync::Arc;

use protocol::messages::chunkserver_control::{ExamineRest, Rest};
use protocol::{ChunkDigest, Handle};

use super::give_up::give_up;
use super::walk::{examine_rest, extend_from_copies};
use crate::catalog::{Catalog, DiskNumber};
use crate::recovery::walk::{self, Answer, Obstacle, Reply, Step};
use crate::service::Leader;

/// A chunk has no more of its lost frames named at once.
const LATER_FRAMES_MAX: usize = 64;

/// Where a chunk ends though one of its disks can't say so.
pub struct DamagedEnd {
    pub prefix: ChunkDigest,
    pub denials: usize,
}

fn question(
    leader: &Leader,
    handle: Handle,
    after: ChunkDigest,
) -> impl Fn(protocol::DiskId) -> ExamineRest + Copy + use<> {
    let frame_key = leader.read(Catalog::frame_key).expect("a leader sets the key before it walks");
    move |disk| ExamineRest { disk, handle, after, at_most: u32::MAX, frame_key }
}

async fn ask(leader: &Leader, handle: Handle, disks: &[DiskNumber], after: ChunkDigest) -> Vec<Answer> {
    examine_rest(leader, handle.lease, disks, after, question(leader, handle, after)).await
}

/// The chunk's end, if that is where its walk has stopped.
pub async fn end_beside_damage(leader: &Leader, handle: Handle, disks: &[DiskNumber]) -> Option<DamagedEnd> {
    let prefix = leader.repair.unreadable_frames.lock().awaited_prefix(handle)?;
    // After a loss of history, disks may have discarded what they had (S19).
    let may_end = |it: &Catalog| {
        it.is_committed_after(handle, &prefix) == Some(false) && !it.is_abandoned(handle.lease)
    };
    leader.read(may_end).then_some(())?;
    let answers = ask(leader, handle, disks, prefix).await;
    let denials = walk::count_denials_beside_damage(prefix, &answers)?;
    for answer in &answers {
        has_nothing_after_damage(leader, handle, answer).await.then_some(())?;
    }
    let copies = extend_from_copies(leader, handle, disks, prefix, question(leader, handle, prefix)).await;
    (copies.longer.is_none() && copies.silent_copies.is_empty()).then_some(())?;
    runtime::cover("a chunk ends beside lasting damage");
    tracing::warn!(%handle, position = prefix.length, denials, "a chunk ends where a damaged disk may have had more");
    leader.repair.unreadable_frames.lock().forget_from(handle);
    Some(DamagedEnd { prefix, denials })
}

/// Frames after a rotten one may prove that it was committed, and an operator can save them, so no seal drops them unasked.
async fn has_nothing_after_damage(leader: &Leader, handle: Handle, answer: &Answer) -> bool {
    let Reply::Given(Rest::Lost(frame)) = answer.reply else { return true };
    // With no header left in this chunk, a question about its last byte still shows whether the disk has a later chunk.
    let last_byte = leader.read(|catalog| catalog.chunk_size().bytes()) - 1;
    let after = unverified_prefix(frame.until.map_or(last_byte, |until| until.min(last_byte)));
    let answers = ask(leader, handle, &[answer.disk], after).await;
    [Rest::Verified(after), Rest::Erased].map(Reply::Given).contains(&answers[0].reply)
}

/// Each frame has a checksum of its own, so a disk can be asked what follows any frame. The digests that it gives mean nothing.
fn unverified_prefix(length: u32) -> ChunkDigest {
    ChunkDigest { length, ..ChunkDigest::default() }
}

/// Gives up on the awaited frame if an operator has already agreed to that, and otherwise notes the chunk's later lost frames.
pub async fn pass_or_name_lost_frames(leader: &Arc<Leader>, handle: Handle, disks: &[DiskNumber]) {
    let frames = &leader.repair.unreadable_frames;
    let Some(mut prefix) = frames.lock().awaited_prefix(handle) else { return };
    let (first, agreed) = (prefix.length, frames.lock().take_agreement(handle, prefix.length));
    if let Some(request) = agreed {
        if let Err(error) = give_up(leader.clone(), request).await {
            tracing::warn!(%handle, %error, "a frame that an operator gave up on is awaited again");
        }
        return;
    }
    let (mut later, chunk_bytes) = (Vec::new(), leader.read(|catalog| catalog.chunk_size().bytes()));
    while !prefix.padded && prefix.length < chunk_bytes && later.len() < LATER_FRAMES_MAX {
        let answers = ask(leader, handle, disks, prefix).await;
        prefix = match walk::next_step(prefix, &answers) {
            Step::Extend { longer, .. } => longer,
            Step::Stop(Obstacle::Rotten(disk)) => {
                later.extend((prefix.length > first).then_some((prefix.length, disk)));
                let next_frame = walk::end_of_damage(&answers).filter(|until| *until > prefix.length);
                let Some(until) = next_frame else { break };
                unverified_prefix(until)
            }
            Step::End | Step::Stop(_) => break,
        };
    }
    frames.lock().note_later(handle, later);
}
