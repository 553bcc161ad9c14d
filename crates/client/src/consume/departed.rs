//! Finding the files that have left a directory or a pattern while none of a consumer's workers was running.
//!
//! A consumer's id on each file, its place for the directory and a move's number are all indices of the cluster's log. So the oldest
//! of the first two shows which moves have come since the consumer began.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::FileId;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{
    AdvanceDirectoryPlace, ConsumerName, ConsumerState, DirectoryPlace, GetConsumer,
};

use crate::file_set::{Known, Plan, Source};
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error};

/// Gives those files, and the first move that this hasn't seen. It fails, or warns once, for any that were removed unfinished.
pub(super) async fn left_unfinished<S: Source>(plan: &Plan<S>, name: &ConsumerName) -> Result<Known, Error> {
    let Plan { client, selection, .. } = plan;
    client.known_level().require(Feature::Renames)?;
    let place = advance_place(plan, name, 0).await?;
    let present: BTreeSet<_> = match selection.list(client).await {
        Err(Error::NotFound(_)) => BTreeSet::new(),
        listed => listed?.iter().map(|file| file.id).collect(),
    };
    let page = selection.departures(client, Some(0), Some(name.clone())).await?;
    let moves = page.departures.iter().zip(page.paths.0).map(|(it, path)| (it.file, (it.move_number, path)));
    // These include files that were listed, since those may have left just afterwards.
    let last_moves = BTreeMap::from_iter(moves);

    let live = last_moves.keys().filter(|file| !page.removed.contains_key(file));
    let files = BTreeSet::from_iter(present.iter().chain(live).copied());
    let asking = stream::iter(files).map(|file| state_of(client, file, name));
    let states: BTreeMap<_, _> = asking.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    let handles = || states.values().flatten().flatten().map(|state| state.handle);
    let began = handles().map(|it| it.id.0).fold(place.began, u64::min);
    // The run that last opened it has stopped at any earlier gap, or passed it.
    let last_opened = handles().map(|it| it.epoch.0).max();
    let seen_below = last_opened.max(Some(place.checked_below).filter(|it| *it > 0));
    if seen_below.unwrap_or(began) < page.remembered.start {
        plan.pass_forgotten_moves()?;
    }
    let mut candidates = Vec::new();
    for (file, (number, path)) in last_moves {
        if let Some(&removal) = page.removed.get(&file) {
            if place.checked_below <= removal.move_number && (began < number || removal.place.is_some()) {
                plan.pass_removal(file, path.as_str(), removal).await?;
            }
            continue;
        }
        match &states[&file] {
            Ok(_) if present.contains(&file) => candidates.push((file, path, None)),
            Ok(Some(state)) => candidates.push((file, path, Some(state.clone()))),
            Ok(None) if began < number => candidates.push((file, path, None)),
            Err(error) if seen_below <= Some(number) => {
                plan.pass_loss_of(file, path.as_str(), error.clone()).await?
            }
            Ok(None) | Err(_) => {}
        }
    }
    let checking = stream::iter(candidates).map(|(file, path, state)| async move {
        match is_finished(client, state).await {
            // The first look judges its removal.
            Ok(false) | Err(Error::Removed) => Ok(Some((file, path))),
            finished => finished.map(|_| None),
        }
    });
    let owed: Vec<_> = checking.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    let owed = BTreeMap::from_iter(owed.into_iter().flatten());
    if place.checked_below < page.remembered.end {
        advance_place(plan, name, page.remembered.end).await?;
    }
    let has_looked = last_opened.is_some() || !owed.is_empty();
    Ok(Known { owed, next_move: Some(page.remembered.end), has_looked, ..Known::default() })
}

async fn advance_place<S: Source>(
    plan: &Plan<S>,
    name: &ConsumerName,
    checked_below: u64,
) -> Result<DirectoryPlace, Error> {
    let path = plan.selection.path.clone();
    plan.client.call(&AdvanceDirectoryPlace { added: Added, path, name: name.clone(), checked_below }).await
}

/// The inner error is for a file that has gone where the token can't read it.
async fn state_of(
    client: &Client,
    file: FileId,
    name: &ConsumerName,
) -> Result<(FileId, Result<Option<ConsumerState>, Error>), Error> {
    match client.call(&GetConsumer { added: Added, file, name: name.clone() }).await {
        Err(error @ Error::Forbidden(_)) => Ok((file, Err(error))),
        Err(Error::Removed) => Ok((file, Ok(None))),
        state => Ok((file, Ok(state?))),
    }
}

async fn is_finished(client: &Client, state: Option<ConsumerState>) -> Result<bool, Error> {
    let Some(state) = state else { return Ok(false) };
    let opened = client.open_for_reading(state.handle.file, client.chunk_size().await?).await?;
    Ok(client.numbers_of(opened).await?.end <= state.place)
}
