//! Handlers for trims, retention rules and the trash.

use std::sync::Arc;

use protocol::messages::changes::Once;
use protocol::messages::housekeeping::{
    EmptyTrash, GetRetention, ListTrash, ListTrashFiles, MeasureTrashFromAbove, RetentionInfo, SetRetention,
    TrashPage, TrimTo, Undelete,
};
use protocol::messages::namespace::FilesPage;
use protocol::{FileId, FilePath, Offset, Refusal, TokenId};
use runtime::Instant;

use super::changes::{in_doubt_if, nonce_reused};
use super::{Leader, expiry, held_trims};
use crate::catalog::{Answer, Catalog, Command, Housekeeping, TrimCause, TrimStep, Uptime};

const IDLE_STEPS_MAX: u32 = 16;

pub async fn trim(leader: Arc<Leader>, request: TrimTo, token: Option<TokenId>) -> Result<Offset, Refusal> {
    let nonce = request.nonce;
    let begin = Command::Housekeeping(Housekeeping::BeginTrim(request.clone())).by(token);
    let Answer::TrimTo(file, start) = leader.propose_once(nonce, begin).await? else {
        return Err(nonce_reused());
    };
    leader.fold_before_trim(&[file]).await;
    let deadline = runtime::now() + TrimTo::VERDICT_WAIT_MAX;
    let mut has_begun = false;
    // A step that the log refuses is worked out again, and the caller's retry goes on from there.
    let mut idle_steps = 0;
    while idle_steps < IDLE_STEPS_MAX {
        let before = leader.read(|catalog| catalog.live_file(file).map(|it| it.start))?;
        let step = take_step(&leader, TrimTo { file, start, ..request.clone() }, deadline).await;
        if !step.map_err(|refusal| in_doubt_if(has_begun, refusal))? {
            return leader.read(|catalog| Ok(catalog.live_file(file)?.start));
        }
        let has_moved = leader.read(|catalog| catalog.file(file).is_none_or(|it| before < it.start));
        idle_steps += u32::from(!has_moved);
        has_begun |= has_moved;
    }
    Err(in_doubt_if(
        has_begun,
        Refusal::Unavailable("the file keeps changing under the trim; try again".to_owned()),
    ))
}

/// Returns whether there may be more to drop.
async fn take_step(leader: &Arc<Leader>, trim: TrimTo, deadline: Instant) -> Result<bool, Refusal> {
    let TrimTo { file, start, .. } = trim;
    let cause = if *trim.is_forced { TrimCause::Force } else { TrimCause::Request };
    let reason = loop {
        let (trim, chunks_max, now) =
            (trim.clone(), leader.config.repair.chunks_per_entry, leader.clock.uptime());
        let (step, catalog) =
            leader.query(move |it| (it.next_step_of_request(&trim, chunks_max, now), it)).await?;
        match step {
            TrimStep::Cut(cut) => {
                return leader.cut_files(&catalog, vec![(file, cut)], cause).await.map(|()| true);
            }
            TrimStep::Wait(hold) if deadline <= runtime::now() => break held_trims::describe(&hold),
            TrimStep::Wait(hold) => {
                if !leader.judge_for_trim(file, &hold).await {
                    runtime::sleep(leader.config.heartbeat_interval / 4).await;
                }
            }
            TrimStep::Done if catalog.is_trim_spared(file, start, now) => {
                break "a chunk can't be trimmed until its seal is final and its servers have listed its Kafka producers; \
                       try again, and if this lasts, start or forget the servers that `tallyfs status` names".to_owned();
            }
            TrimStep::Done => return Ok(false),
        }
    };
    Err(Refusal::Unavailable(reason))
}

pub async fn set_retention(
    leader: Arc<Leader>,
    request: Once<SetRetention>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let command = async |change| Ok(Command::Housekeeping(Housekeeping::SetRetention(change)));
    leader.change_once(request, token, command).await.map(drop)
}

pub async fn get_retention(
    leader: Arc<Leader>,
    request: GetRetention,
) -> Result<Option<RetentionInfo>, Refusal> {
    leader.read(|catalog| {
        let node = catalog.resolve(&request.path)?;
        let with_holds =
            |info| RetentionInfo { holds: Some(leader.held_trims.notices(catalog, node)).into(), ..info };
        Ok(retention_info(catalog, node).map(with_holds))
    })
}

pub(super) fn retention_info(catalog: &Catalog, node: FileId) -> Option<RetentionInfo> {
    let kept = catalog.kept_by(node);
    kept.rule().map(|(set_on, retention)| RetentionInfo {
        retention,
        holds: None.into(),
        is_compacted: kept.is_compacted().into(),
        is_suspended: catalog.is_retention_suspended(set_on).into(),
        set_on: catalog.path_of(set_on).parse().unwrap_or_else(|_| FilePath::root()),
    })
}

pub async fn list_trash(
    leader: Arc<Leader>,
    ListTrash { within, after }: ListTrash,
) -> Result<TrashPage, Refusal> {
    let limit = leader.config.entries_per_page;
    let (now, time_of_day) = (leader.clock.uptime(), runtime::wall_time());
    let page = move |catalog: Catalog| {
        let rest = catalog.recoverable_within(&within, after.as_ref());
        let mut entries = rest.filter_map(|id| catalog.trash_entry(id, now, time_of_day));
        TrashPage { entries: entries.by_ref().take(limit).collect(), more: entries.next().is_some() }
    };
    leader.query(page).await
}

pub async fn measure_trash_from_above(
    leader: Arc<Leader>,
    request: MeasureTrashFromAbove,
) -> Result<u64, Refusal> {
    leader.query(move |catalog| catalog.trash_bytes_from_above(&request.path)).await
}

pub async fn list_trash_files(leader: Arc<Leader>, list: ListTrashFiles) -> Result<FilesPage, Refusal> {
    let limit = leader.config.entries_per_page;
    leader.query(move |catalog| catalog.list_trash_files(&list.within, list.from, limit)).await
}

pub async fn undelete(
    leader: Arc<Leader>,
    Undelete { nonce, seen, path, node, to }: Undelete,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    if let Some(answer) = leader.read(|catalog| catalog.answer_to(nonce).cloned()) {
        return answer.map(drop);
    }
    let check = move |catalog: Catalog| {
        (catalog.last_removed_from(&path)? == node).then_some(()).ok_or(Refusal::Replaced(path))
    };
    leader.query(check).await??;
    leader
        .propose_change(Command::Housekeeping(Housekeeping::Undelete { nonce, seen, node, to }).by(token))
        .await
        .map(drop)
}

pub async fn empty_trash(
    leader: Arc<Leader>,
    EmptyTrash { within, entries }: EmptyTrash,
) -> Result<(), Refusal> {
    if entries.len() > EmptyTrash::ENTRIES_MAX {
        return Err(Refusal::Invalid(format!("name at most {} entries at once", EmptyTrash::ENTRIES_MAX)));
    }
    let catalog = leader.read(Catalog::clone);
    let named = entries.iter().filter(|key| catalog.was_removed_within(key.node, &within));
    let trash: Vec<_> = named.map(|key| (Uptime(key.expires), key.node)).collect();
    drop(catalog);
    expiry::purge(&leader, &trash).await
}
