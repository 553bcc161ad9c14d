//! `tallyfs repair give-up` (S10).

use std::sync::Arc;

use protocol::level::Added;
use protocol::messages::chunkserver_control::{ExamineRest, Rest, SetAside};
use protocol::messages::housekeeping::GiveUp;
use protocol::{Addr, Refusal};
use rpc::CallError;

use crate::catalog::{Command, DiskNumber};
use crate::recovery::unreadable_frames::{Expendable, Objection};
use crate::repair::chunkserver_calls;
use crate::service::Leader;

pub async fn give_up(leader: Arc<Leader>, request: GiveUp) -> Result<(), Refusal> {
    let GiveUp { handle, disk, .. } = request;
    let judged =
        leader.read(|catalog| leader.repair.unreadable_frames.lock().judge_giving_up(catalog, &request));
    if matches!(judged, Err(Objection::NotAwaited)) {
        let agreed = leader.read(|it| leader.repair.unreadable_frames.lock().agree_to_later(it, &request));
        return agreed.map_err(|it| refusal(&request, it));
    }
    let Expendable { frame, disk: number, prefix, is_late } = judged.map_err(|it| refusal(&request, it))?;
    // The loss has to be noted before the disk acts, and noting it renumbers records. So the disk must be able to act.
    let log_position = leader.read(|catalog| catalog.log_position());
    let committed_bytes = leader.read(|catalog| catalog.committed_bytes(handle)).into();
    let set_aside =
        SetAside { log_position, disk, handle, after: prefix, is_dry_run: false.into(), committed_bytes };
    if !*frame.is_past_old_image {
        let dry_run = SetAside { is_dry_run: true.into(), ..set_aside.clone() };
        chunkserver_calls::call(&leader, &frame.addr, number, &dry_run).await.map_err(|error| {
            let error = match error {
                CallError::Refused(Refusal::Full) => "the disk is full; free some of its space".to_owned(),
                error => error.to_string(),
            };
            Refusal::Unavailable(format!(
                "nothing was given up, since {} can't set the replica on disk {disk} aside: {error}",
                frame.addr
            ))
        })?;
        if !is_still_unreadable(&leader, &frame.addr, number, &set_aside).await? {
            tracing::info!(%handle, %disk, "a frame reads again, so nothing is given up");
            return Ok(());
        }
    }
    tracing::warn!(%handle, file = frame.path, offset = %frame.offset, %disk, "an operator gives up on a replica");
    // A commit mark can show that the frame was acknowledged, but nothing can show that it wasn't.
    let note = Command::NoteAcknowledgedLoss(Added, handle, prefix);
    // What a seal never had leaves no void, and has no number to withdraw.
    leader.propose(if is_late { Command::NoteLoss(handle.lease.file) } else { note }).await?;
    let unfinished = |error: &dyn std::fmt::Display| {
        tracing::warn!(%handle, server = %frame.addr, %error, "a loss has been noted, but its frame may not be given up");
        Refusal::InDoubt
    };
    if *frame.is_past_old_image {
        return leader
            .propose(Command::TrustOldImages(Added, handle.lease))
            .await
            .map(drop)
            .map_err(|error| unfinished(&error));
    }
    let reply = chunkserver_calls::call(&leader, &frame.addr, number, &set_aside).await;
    reply.map_err(|error| unfinished(&error))
}

/// The alarm may be seconds old, and a loss that has been noted stops readers for good.
async fn is_still_unreadable(
    leader: &Arc<Leader>,
    addr: &Addr,
    number: DiskNumber,
    &SetAside { disk, handle, after, .. }: &SetAside,
) -> Result<bool, Refusal> {
    let frame_key =
        leader.read(|catalog| catalog.frame_key()).expect("a leader sets the key before it serves");
    let request = ExamineRest { disk, handle, after, at_most: u32::MAX, frame_key };
    match chunkserver_calls::call(leader, addr, number, &request).await {
        Ok(Rest::Lost(_) | Rest::Erased) | Err(CallError::Refused(Refusal::DiskFailed(_))) => Ok(true),
        Ok(Rest::Verified(_)) => Ok(false),
        Err(error) => {
            Err(Refusal::Unavailable(format!("nothing was given up, since {addr} doesn't answer: {error}")))
        }
    }
}

fn refusal(GiveUp { handle, disk, .. }: &GiveUp, objection: Objection) -> Refusal {
    Refusal::Invalid(match objection {
        Objection::NotAwaited => format!(
            "no seal is waiting for an unreadable frame of chunk {handle} on disk {disk}; see `repair status`"
        ),
        Objection::SilentCopy(copy) => format!(
            "{} has a copy of this chunk, which may have the frame, and has yet to answer for it; start or mend it, or \
             stop it and `server forget` its disk if that is destroyed",
            copy.addr
        ),
        Objection::Acknowledged(frame) => format!(
            "the frame at offset {} of {} was acknowledged, so its record would be lost; mend disk {disk}, or \
             add --acknowledged",
            frame.offset, frame.path
        ),
    })
}
