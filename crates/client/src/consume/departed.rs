//! Working a consumer's ledger out from its files, where the cluster keeps none for it.
//!
//! That is at every start below level 4, and once afterwards. A consumer's id on each file, its place for the directory and a
//! move's number are all indices of the cluster's log. So the oldest of the first two shows which moves have come since it began.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::FileId;
use protocol::level::Added;
use protocol::messages::consumers::{ConsumerId, ConsumerName, ConsumerState, DirectoryPlace, GetConsumer};

use crate::file_set::{Account, Ledger, Plan, Source};
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error};

pub(super) struct Imported {
    pub ledger: Ledger<()>,
    /// Some worker has been here before.
    pub has_run: bool,
    /// Its id on the directory's file `0`, which may once have been the whole of its topic.
    pub first_partition_id: Option<ConsumerId>,
}

/// `earlier_mark` is from before this run asked for its `place`, so that a move since then isn't taken for a sign of an earlier run.
pub(super) async fn import<S: Source>(
    plan: &Plan<S>,
    name: &ConsumerName,
    place: DirectoryPlace,
    earlier_mark: u64,
) -> Result<Imported, Error> {
    let Plan { client, selection, .. } = plan;
    let listed = match selection.list(client).await {
        Err(Error::NotFound(_)) => Vec::new(),
        listed => listed?,
    };
    let page = selection.departures(client, Some(0), Some(name.clone())).await?;
    let moves = page.departures.iter().zip(page.paths.0).map(|(it, path)| (it.file, (it.move_number, path)));
    // These include files that were listed, since those may have left just afterwards.
    let last_moves = BTreeMap::from_iter(moves);

    let live = last_moves.keys().filter(|file| !page.removed.contains_key(file));
    let files = BTreeSet::from_iter(listed.iter().map(|file| file.id).chain(live.copied()));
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
    let mut ledger = Ledger::new(Some(page.remembered.end), Default::default());
    for (file, (number, path)) in last_moves {
        let is_owed = match (page.removed.get(&file), states.get(&file)) {
            (Some(removal), _) => {
                place.checked_below <= removal.move_number && (began < number || removal.place.is_some())
            }
            (None, Some(Ok(state))) => state.is_some() || began < number,
            (None, _) => seen_below <= Some(number),
        };
        if is_owed {
            ledger
                .accounts
                .insert(file, Account { left: Some(number), old_path: Some(path), ..Account::default() });
        }
    }
    let first_partition = listed.iter().find(|it| selection.path.join("0").is_ok_and(|path| path == it.path));
    let state = first_partition.and_then(|it| states[&it.id].as_ref().ok()?.as_ref());
    let has_run = seen_below.is_some() || began < earlier_mark;
    Ok(Imported { ledger, has_run, first_partition_id: state.map(|it| it.handle.id) })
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
