//! Where the consumer of a directory or a pattern keeps its ledger, and what tells it that it has been taken over.
//!
//! From level 4 on, that is the catalog's consumer of the set. Below that, each start works the ledger out again.

use parking_lot::Mutex;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{
    AdvanceDirectoryPlace, ConsumerHandle, ConsumerName, DirectoryPlace, GetConsumer,
};
use protocol::messages::set_consumers::{
    ChangeSetConsumer, GetSetConsumer, LEDGER_BYTES_MAX, SetChange, SetHandle, SetLedger, SetState,
};
use protocol::{FilePath, Nonce};

use super::manage::TRIES_MAX;
use crate::file_set::{Account, Ledger};
use crate::{Client, Error};

/// A ledger that has only seen other paths' moves is saved once their numbers have risen this far, long before they are forgotten.
const UNSAVED_MOVES_MAX: u64 = 1000;

#[derive(Clone)]
pub(super) struct NamedSet {
    pub client: Client,
    pub name: ConsumerName,
    pub path: FilePath,
}

pub(super) struct Home {
    pub named: NamedSet,
    /// It is `None` below level 4.
    pub handle: Option<SetHandle>,
    saved: Mutex<Option<SetLedger>>,
    /// Below level 4, the file's consumer that a lone worker last opened. A successor opens that too.
    pub last_opened: Mutex<Option<ConsumerHandle>>,
}

impl NamedSet {
    pub async fn state(&self, wants_ledger: bool) -> Result<Option<SetState>, Error> {
        let Self { client, name, path } = self;
        client
            .call(&GetSetConsumer { added: Added, path: path.clone(), name: name.clone(), wants_ledger })
            .await
    }

    pub fn request(&self, seen: Option<SetHandle>, change: SetChange) -> ChangeSetConsumer {
        let Self { name, path, .. } = self.clone();
        let seen = seen.map(|handle| handle.epoch);
        ChangeSetConsumer { added: Added, nonce: Nonce(runtime::random()), path, name, seen, change }
    }

    /// Each request is bound to the epoch that this caller saw, so a copy of it that arrives late changes nothing (S22).
    pub async fn change(&self, change: SetChange) -> Result<Option<SetHandle>, Error> {
        for _ in 0..TRIES_MAX {
            let request = self.request(self.state(false).await?.map(|it| it.handle), change.clone());
            let outcome = match change {
                SetChange::Open { .. } => self.client.call(&request).await,
                _ => self.client.send_change(&request).await,
            };
            if outcome != Err(Error::Fenced) {
                return outcome;
            }
        }
        Err(Error::Fenced)
    }

    pub async fn advance_place(&self, checked_below: u64) -> Result<DirectoryPlace, Error> {
        let Self { name, path, .. } = self.clone();
        self.client.call(&AdvanceDirectoryPlace { added: Added, path, name, checked_below }).await
    }
}

impl Home {
    /// Takes the set over, or joins its pool.
    pub async fn open(named: NamedSet, is_shared: bool) -> Result<Self, Error> {
        let mut handle = None;
        if named.client.known_level().has(Feature::SetConsumers) {
            handle = Some(named.change(SetChange::Open { is_shared }).await?.ok_or(Error::Fenced)?);
        }
        Ok(Self { named, handle, saved: Mutex::default(), last_opened: Mutex::default() })
    }

    pub async fn load(&self) -> Result<Option<SetState>, Error> {
        let Some(handle) = self.handle else { return Ok(None) };
        let state = self.named.state(true).await?.filter(|it| it.handle == handle).ok_or(Error::Fenced)?;
        self.saved.lock().clone_from(&state.ledger);
        Ok(Some(state))
    }

    /// Saves the ledger of a run's first look. Returns false if another worker has begun the consumer since this one loaded it.
    pub async fn save_at_start(&self, ledger: &Ledger<()>) -> Result<bool, Error> {
        if self.handle.is_none() {
            return self.named.advance_place(ledger.mark.unwrap_or_default()).await.map(|_| true);
        }
        self.save(ledger).await
    }

    /// Leaving a ledger unsaved loses nothing, since the next look from the saved mark finds the same files.
    pub async fn save(&self, ledger: &Ledger<()>) -> Result<bool, Error> {
        let (Some(handle), Some(mark)) = (self.handle, ledger.mark) else { return Ok(true) };
        let open = ledger.accounts.iter().filter(|(_, account)| !account.is_closed);
        let departed = open.filter_map(|(file, account)| {
            Some((*file, (account.left?, account.old_path.as_ref().unwrap_or(&self.named.path).clone())))
        });
        let last_departure = ledger.accounts.values().filter_map(|account| account.left).max();
        let ledger = SetLedger { mark, departed: departed.collect() };
        let change = match &*self.saved.lock() {
            _ if ledger.bytes() > LEDGER_BYTES_MAX => return Ok(true),
            None => SetChange::Begin(ledger.clone()),
            Some(saved)
                if saved.departed == ledger.departed
                    && last_departure < Some(saved.mark)
                    && mark < saved.mark + UNSAVED_MOVES_MAX =>
            {
                return Ok(true);
            }
            Some(_) => SetChange::Save(ledger.clone()),
        };
        let is_saved = self.named.client.call(&self.named.request(Some(handle), change)).await?.is_some();
        if is_saved {
            *self.saved.lock() = Some(ledger);
        }
        Ok(is_saved)
    }

    pub async fn check_not_fenced(&self) -> Result<(), Error> {
        let last_opened = *self.last_opened.lock();
        let is_current = match (self.handle, last_opened) {
            (Some(handle), _) => self.named.state(false).await?.is_some_and(|it| it.handle == handle),
            (None, Some(handle)) => {
                let request = GetConsumer { added: Added, file: handle.file, name: self.named.name.clone() };
                match self.named.client.call(&request).await {
                    Err(Error::Removed | Error::Forbidden(_)) => true,
                    state => state?.is_some_and(|it| it.handle == handle),
                }
            }
            (None, None) => true,
        };
        is_current.then_some(()).ok_or(Error::Fenced)
    }
}

pub(super) fn ledger_of(SetLedger { mark, departed }: SetLedger) -> Ledger<()> {
    let account = |(left, path)| Account { left: Some(left), old_path: Some(path), ..Account::default() };
    Ledger::new(
        Some(mark),
        departed.into_iter().map(|(file, departure)| (file, account(departure))).collect(),
    )
}
