//! A client's file tokens, one for each file in use. Using one has it renewed in the background, long before it
//! expires, so that an election interrupts nothing. The chunkserver that it is being used at renews it, if that can.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::tokens::{GetFileToken, GrantedFileToken, RenewFileToken};
use protocol::{Access, Authorization, FileId, FileToken, Refusal, RenewalTicket, TokenKey};
use rpc::{AuthorizationSource, CallError, Connection};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{CoordinatorClient, Purpose};

const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// However often chunkservers refuse a file token, the coordinator is asked no more often than this.
const FETCH_INTERVAL_MIN: Duration = Duration::from_millis(100);

/// A file token that isn't being used is renewed this many times, which keeps it for two or three minutes.
const IDLE_RENEWALS_MAX: usize = 2;

pub struct FileTokenCache {
    pub(crate) token: TokenKey,
    pub(crate) coordinators: Arc<CoordinatorClient>,
    entries: Mutex<FxHashMap<FileId, Entry>>,
}

struct Entry {
    file_token: Option<FileToken>,
    /// With the time until which it is worth showing.
    ticket: Option<(RenewalTicket, Instant)>,
    fetched_at: Instant,
    /// `None` while a renewal is under way.
    renew_at: Option<Instant>,
    renewal_began: Instant,
    expires_at: Instant,
}

impl FileTokenCache {
    pub fn new(token: TokenKey, coordinators: Arc<CoordinatorClient>) -> Arc<Self> {
        Arc::new(Self { token, coordinators, entries: Mutex::default() })
    }

    pub fn token_id(&self) -> protocol::TokenId {
        self.token.id
    }

    /// A file token for the file, from the coordinator unless a valid one is cached.
    pub async fn get(&self, file: FileId, timeout: Duration) -> Result<FileToken, CallError> {
        self.get_as(Purpose::Query, file, timeout).await
    }

    /// Like [`get`](Self::get), for any purpose.
    pub async fn get_as(
        &self,
        purpose: Purpose,
        file: FileId,
        timeout: Duration,
    ) -> Result<FileToken, CallError> {
        match self.valid(file) {
            Some(file_token) => Ok(file_token),
            None => self.fetch(purpose, file, timeout).await,
        }
    }

    /// Makes sure of a valid file token without asking the coordinators, and returns whether it could.
    pub async fn ensure_at(&self, guide: &Connection, file: FileId) -> bool {
        self.valid(file).is_some() || self.renew_at(guide, file).await.is_ok_and(|is_renewed| is_renewed)
    }

    /// Has the guide renew the file token shortly before it expires, a few times, for a user that expects to need it again.
    pub async fn keep_through_pause(&self, guide: &Connection, file: FileId) {
        let due = || {
            self.entries.lock().get(&file).map(|it| it.fetched_at + (it.expires_at - it.fetched_at) * 7 / 8)
        };
        for _ in 0..IDLE_RENEWALS_MAX {
            while let Some(time) = due().filter(|time| runtime::now() < *time) {
                runtime::sleep_until(time).await;
            }
            if !matches!(self.renew_at(guide, file).await, Ok(true)) {
                return;
            }
        }
    }

    fn valid(&self, file: FileId) -> Option<FileToken> {
        let entries = self.entries.lock();
        entries.get(&file).filter(|entry| entry.expires_at > runtime::now())?.file_token
    }

    /// Gives `false` if only the coordinators can renew it, and an error if the guide doesn't answer.
    async fn renew_at(&self, guide: &Connection, file: FileId) -> Result<bool, CallError> {
        let asked_at = runtime::now();
        let ticket = self.entries.lock().get(&file).and_then(|entry| entry.ticket);
        let Some((ticket, _)) = ticket.filter(|(_, until)| asked_at < *until) else { return Ok(false) };
        match guide.send(&RenewFileToken { added: Added, ticket }, &[]).await {
            Ok((granted, _)) => {
                self.insert(file, granted, asked_at);
                Ok(true)
            }
            Err(CallError::Refused(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn renew(&self, file: FileId, guide: Connection) {
        runtime::cover("a client renews a file token");
        let is_renewed = match runtime::timeout(2 * RENEWAL_TIMEOUT, self.renew_at(&guide, file)).await {
            Ok(Ok(true)) => true,
            // A server that is behind sends none of its clients to the coordinators until they are short of time.
            Ok(Err(_)) | Err(_) if self.has_time_left(file) => false,
            _ => self.fetch(Purpose::Background, file, RENEWAL_TIMEOUT).await.is_ok(),
        };
        if !is_renewed {
            self.retry_renewal(file);
        }
    }

    fn has_time_left(&self, file: FileId) -> bool {
        let entries = self.entries.lock();
        entries.get(&file).is_some_and(|it| it.fetched_at.elapsed() < (it.expires_at - it.fetched_at) * 3 / 4)
    }

    fn retry_renewal(&self, file: FileId) {
        if let Some(entry) = self.entries.lock().get_mut(&file) {
            entry.renew_at = Some(runtime::now() + FETCH_INTERVAL_MIN * 5);
        }
    }

    async fn fetch(&self, purpose: Purpose, file: FileId, timeout: Duration) -> Result<FileToken, CallError> {
        let fetched_at = runtime::now();
        let request = GetFileToken { token: self.token, file };
        let granted = self.coordinators.call_as(purpose, &request, timeout).await?;
        Ok(self.insert(file, granted, fetched_at))
    }

    /// Keeps a file token that was asked for at `fetched_at`.
    pub fn insert(&self, file: FileId, granted: GrantedFileToken, fetched_at: Instant) -> FileToken {
        let GrantedFileToken { file_token, lifetime, ticket } = granted;
        let mut entries = self.entries.lock();
        if entries.len() == entries.capacity() {
            let is_useful =
                |entry: &Entry| entry.ticket.map_or(entry.expires_at, |(_, until)| until) > fetched_at;
            entries.retain(|_, entry| is_useful(entry));
        }
        // Clients that started together come back to the coordinators over half an hour.
        let ticket = ticket.map(|it| (it, fetched_at + runtime::jitter(RenewalTicket::LIFETIME * 3 / 4)));
        let entry = Entry {
            file_token: Some(file_token),
            ticket: ticket.or_else(|| entries.get(&file)?.ticket),
            fetched_at,
            renew_at: Some(fetched_at + runtime::jitter(lifetime / 3)),
            renewal_began: fetched_at,
            expires_at: fetched_at + lifetime,
        };
        entries.insert(file, entry);
        file_token
    }
}

impl AuthorizationSource for FileTokenCache {
    /// If the cached file token is missing or stale, the request is refused, and its retry finds a new one.
    fn authorization(self: Arc<Self>, access: Access, connection: &Connection) -> Option<Authorization> {
        let Access::File(_, file) = access else { return None };
        let now = runtime::now();
        let mut entries = self.entries.lock();
        let entry = entries.entry(file).or_insert(Entry {
            file_token: None,
            ticket: None,
            fetched_at: now,
            renew_at: Some(now),
            renewal_began: now,
            expires_at: now,
        });
        // A renewal that is long overdue has vanished with its tokio runtime.
        if entry.renew_at.unwrap_or(entry.renewal_began + 4 * RENEWAL_TIMEOUT) <= now {
            entry.renew_at = None;
            entry.renewal_began = now;
            let (cache, guide) = (self.clone(), connection.clone());
            runtime::spawn(async move {
                runtime::with_panic_handler(cache.renew(file, guide), || cache.retry_renewal(file)).await
            });
        }
        entry.file_token.map(Authorization::FileToken)
    }

    /// Brings the renewal forward. A chunkserver may refuse a file token early if the coordinator's clock has stepped.
    fn handle_refusal(&self, refusal: &Refusal) {
        let Refusal::BadFileToken(file) = refusal else { return };
        runtime::cover("a chunkserver refuses a file token");
        if let Some(entry) = self.entries.lock().get_mut(file) {
            // A guide might give the same one again. One that has only just come isn't the one that was refused.
            let now = runtime::now();
            entry.ticket.take_if(|_| entry.fetched_at + FETCH_INTERVAL_MIN <= now && now < entry.expires_at);
            entry.renew_at = entry.renew_at.map(|time| time.min(entry.fetched_at + FETCH_INTERVAL_MIN));
        }
    }
}
