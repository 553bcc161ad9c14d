//! A client's file tokens, one for each file in use. Using one has it renewed in the background, long before it
//! expires, so that an election interrupts nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::tokens::{GetFileToken, GrantedFileToken};
use protocol::{Access, Authorization, FileId, FileToken, Refusal, TokenKey};
use rpc::{AuthorizationSource, CallError};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{CoordinatorClient, Purpose};

const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// However often chunkservers refuse a file token, the coordinator is asked no more often than this.
const FETCH_INTERVAL_MIN: Duration = Duration::from_millis(100);

pub struct FileTokenCache {
    token: TokenKey,
    coordinators: Arc<CoordinatorClient>,
    entries: Mutex<FxHashMap<FileId, Entry>>,
}

struct Entry {
    file_token: Option<FileToken>,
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
        let valid = |entry: &Entry| entry.file_token.filter(|_| entry.expires_at > runtime::now());
        let cached = self.entries.lock().get(&file).and_then(valid);
        match cached {
            Some(file_token) => Ok(file_token),
            None => self.fetch(purpose, file, timeout).await,
        }
    }

    async fn renew(&self, file: FileId) {
        runtime::cover("a client renews a file token");
        if self.fetch(Purpose::Background, file, RENEWAL_TIMEOUT).await.is_err() {
            self.retry_renewal(file);
        }
    }

    fn retry_renewal(&self, file: FileId) {
        if let Some(entry) = self.entries.lock().get_mut(&file) {
            entry.renew_at = Some(runtime::now() + FETCH_INTERVAL_MIN * 5);
        }
    }

    async fn fetch(&self, purpose: Purpose, file: FileId, timeout: Duration) -> Result<FileToken, CallError> {
        let fetched_at = runtime::now();
        let GrantedFileToken { file_token, lifetime } =
            self.coordinators.call_as(purpose, &GetFileToken { token: self.token, file }, timeout).await?;
        let mut entries = self.entries.lock();
        if entries.len() == entries.capacity() {
            entries.retain(|_, entry| entry.expires_at > fetched_at);
        }
        let renew_at = Some(fetched_at + runtime::jitter(lifetime / 3));
        entries.insert(
            file,
            Entry {
                file_token: Some(file_token),
                fetched_at,
                renew_at,
                renewal_began: fetched_at,
                expires_at: fetched_at + lifetime,
            },
        );
        Ok(file_token)
    }
}

impl AuthorizationSource for FileTokenCache {
    /// If the cached file token is missing or stale, the request is refused, and its retry finds a new one.
    fn authorization(self: Arc<Self>, access: Access) -> Option<Authorization> {
        let Access::File(_, file) = access else { return None };
        let now = runtime::now();
        let mut entries = self.entries.lock();
        let entry = entries.entry(file).or_insert(Entry {
            file_token: None,
            fetched_at: now,
            renew_at: Some(now),
            renewal_began: now,
            expires_at: now,
        });
        // A renewal that is long overdue has vanished with its tokio runtime.
        if entry.renew_at.unwrap_or(entry.renewal_began + 2 * RENEWAL_TIMEOUT) <= now {
            entry.renew_at = None;
            entry.renewal_began = now;
            let cache = self.clone();
            runtime::spawn(async move {
                runtime::with_panic_handler(cache.renew(file), || cache.retry_renewal(file)).await
            });
        }
        entry.file_token.map(Authorization::FileToken)
    }

    /// Brings the renewal forward. A chunkserver may refuse a file token early if the coordinator's clock has stepped.
    fn handle_refusal(&self, refusal: &Refusal) {
        let Refusal::BadFileToken(file) = refusal else { return };
        runtime::cover("a chunkserver refuses a file token");
        if let Some(entry) = self.entries.lock().get_mut(file) {
            entry.renew_at = entry.renew_at.map(|time| time.min(entry.fetched_at + FETCH_INTERVAL_MIN));
        }
    }
}
