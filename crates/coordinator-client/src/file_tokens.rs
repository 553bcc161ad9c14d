//! A client's passes, one for each file in use. Using one has it renewed in the background, long before it runs
//! out, so that an election interrupts nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::tokens::{GetFileToken, GrantedFileToken};
use protocol::{Access, Authorization, FileId, FileToken, Refusal, TokenKey};
use rpc::{AuthorizationSource, CallError};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::CoordinatorClient;

const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// However often chunkservers refuse a file's file token, the coordinator is asked no more often than this.
const ASK_INTERVAL: Duration = Duration::from_millis(100);

pub struct FileTokenCache {
    token: TokenKey,
    coordinators: Arc<CoordinatorClient>,
    held: Mutex<FxHashMap<FileId, Held>>,
}

struct Held {
    file_token: Option<FileToken>,
    asked: Instant,
    /// `None` while that is under way.
    renew_at: Option<Instant>,
    good_until: Instant,
}

impl FileTokenCache {
    pub fn new(token: TokenKey, coordinators: Arc<CoordinatorClient>) -> Arc<Self> {
        Arc::new(Self { token, coordinators, held: Mutex::default() })
    }

    /// A file token for the file, from the coordinator unless there is a good one here.
    pub async fn get(&self, file: FileId, timeout: Duration) -> Result<FileToken, CallError> {
        let good = |held: &Held| held.file_token.filter(|_| held.good_until > runtime::now());
        let held = self.held.lock().get(&file).and_then(good);
        match held {
            Some(file_token) => Ok(file_token),
            None => self.ask(file, timeout).await,
        }
    }

    async fn renew(&self, file: FileId) {
        runtime::cover("a client renews a file token");
        if self.ask(file, RENEWAL_TIMEOUT).await.is_err()
            && let Some(held) = self.held.lock().get_mut(&file)
        {
            held.renew_at = Some(runtime::now() + ASK_INTERVAL * 5);
        }
    }

    async fn ask(&self, file: FileId, timeout: Duration) -> Result<FileToken, CallError> {
        let asked = runtime::now();
        let GrantedFileToken { file_token, lifetime } =
            self.coordinators.call(&GetFileToken { token: self.token, file }, timeout).await?;
        let mut all = self.held.lock();
        if all.len() == all.capacity() {
            all.retain(|_, held| held.good_until > asked);
        }
        let renew_at = Some(asked + runtime::jitter(lifetime / 3));
        all.insert(
            file,
            Held { file_token: Some(file_token), asked, renew_at, good_until: asked + lifetime },
        );
        Ok(file_token)
    }
}

impl AuthorizationSource for FileTokenCache {
    /// If the cached file token is missing or stale, the request is refused, and its retry finds a new one.
    fn authorization(self: Arc<Self>, access: Access) -> Option<Authorization> {
        let Access::File(_, file) = access else { return None };
        let now = runtime::now();
        let mut all = self.held.lock();
        let held = all.entry(file).or_insert(Held {
            file_token: None,
            asked: now,
            renew_at: Some(now),
            good_until: now,
        });
        if held.renew_at.take_if(|time| *time <= now).is_some() {
            let cache = self.clone();
            runtime::spawn(async move { cache.renew(file).await });
        }
        held.file_token.map(Authorization::FileToken)
    }

    /// Brings the renewal forward. A chunkserver may refuse a file token early if the coordinator's clock has stepped.
    fn handle_refusal(&self, refusal: &Refusal) {
        let Refusal::BadFileToken(file) = refusal else { return };
        runtime::cover("a chunkserver refuses a file token");
        if let Some(held) = self.held.lock().get_mut(file) {
            held.renew_at = held.renew_at.map(|time| time.min(held.asked + ASK_INTERVAL));
        }
    }
}
