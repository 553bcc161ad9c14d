//! Finding the files that have left a directory or a pattern while none of a consumer's workers was running.
//!
//! The cluster keeps no place for a directory. But a consumer's id on each file and a move's number are both indices of its log,
//! so the oldest of those ids shows which moves have come since the consumer began.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::FileId;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{ConsumerName, ConsumerState, GetConsumer};

use crate::file_set::{OldPaths, Plan, Source};
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error};

/// Those files, and the first move that this hasn't seen. `None` if no file has had the consumer, which is then new.
pub(super) async fn left_unfinished<S: Source>(
    plan: &Plan<S>,
    name: &ConsumerName,
) -> Result<Option<(OldPaths, Option<u64>)>, Error> {
    let Plan { client, selection, .. } = plan;
    client.known_level().require(Feature::Renames)?;
    let present: BTreeSet<_> = match selection.list(client).await {
        Err(Error::NotFound(_)) => BTreeSet::new(),
        listed => listed?.iter().map(|file| file.id).collect(),
    };
    let page = selection.departures(client, Some(0)).await?;
    let moves = page.departures.iter().zip(page.paths.0).map(|(it, path)| (it.file, (it.move_number, path)));
    let last_moves = BTreeMap::from_iter(moves.filter(|(file, _)| !present.contains(file)));

    let files = Vec::from_iter(present.iter().chain(last_moves.keys()).copied());
    let asking = stream::iter(files).map(|file| state_of(client, file, name));
    let states: BTreeMap<_, _> = asking.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    let handles = || states.values().flatten().flatten().map(|state| state.handle);
    let (began, last_opened) = (handles().map(|it| it.id.0).min(), handles().map(|it| it.epoch.0).max());
    // The run that last opened it has stopped at any earlier gap, or passed it.
    if last_opened.is_some_and(|opened| opened < page.remembered.start) {
        plan.pass_forgotten_moves()?;
    }
    let mut candidates = Vec::new();
    for (file, (number, path)) in last_moves {
        match &states[&file] {
            Ok(Some(state)) => candidates.push((file, path, Some(state.clone()))),
            Ok(None) if began.is_some_and(|began| began < number) => candidates.push((file, path, None)),
            Err(error) if last_opened < Some(number) => plan.pass_loss_of(path.as_str(), error.clone())?,
            Ok(None) | Err(_) => {}
        }
    }
    let checking = stream::iter(candidates).map(|(file, path, state)| async move {
        Ok::<_, Error>((!is_finished(client, state).await?).then_some((file, path)))
    });
    let owed: Vec<_> = checking.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    Ok(began.map(|_| (owed.into_iter().flatten().collect(), Some(page.remembered.end))))
}

/// The inner error is for a file that has gone where the token can't read it.
async fn state_of(
    client: &Client,
    file: FileId,
    name: &ConsumerName,
) -> Result<(FileId, Result<Option<ConsumerState>, Error>), Error> {
    match client.call(&GetConsumer { added: Added, file, name: name.clone() }).await {
        Err(error @ (Error::Forbidden(_) | Error::Removed)) => Ok((file, Err(error))),
        state => Ok((file, Ok(state?))),
    }
}

async fn is_finished(client: &Client, state: Option<ConsumerState>) -> Result<bool, Error> {
    let Some(state) = state else { return Ok(false) };
    let opened = client.open_for_reading(state.handle.file, client.chunk_size().await?).await?;
    Ok(client.numbers_of(opened).await?.end <= state.place)
}
