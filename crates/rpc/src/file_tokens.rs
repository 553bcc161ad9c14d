//! A client's passes, one for each file in use. Using one has it renewed in the background, long before it runs
//! out, so that an election interrupts nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::tokens::{AskFileToken, GrantedFileToken};
use protocol::{FileId, FileToken, TokenKey};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{CallError, Coordinators};

const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// However often chunkservers refuse a file's file token, the coordinator is asked no more often than this.
const ASK_INTERVAL: Duration = Duration::from_millis(100);

pub struct FileTokens {
    token: TokenKey,
    coordinators: Arc<Coordinators>,
    held: Mutex<FxHashMap<FileId, Held>>,
}

struct Held {
    file_token: Option<FileToken>,
    asked: Instant,
    /// `None` while that is under way.
    renew_at: Option<Instant>,
    good_until: Instant,
}

impl FileTokens {
    pub fn new(token: TokenKey, coordinators: Arc<Coordinators>) -> Arc<Self> {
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

    /// Never waits. If what it gives is no good, the request is refused, and its retry finds a new file token.
    pub(crate) fn show(self: &Arc<Self>, file: FileId) -> Option<FileToken> {
        let (now, mut all) = (runtime::now(), self.held.lock());
        let held = all.entry(file).or_insert(Held {
            file_token: None,
            asked: now,
            renew_at: Some(now),
            good_until: now,
        });
        if held.renew_at.take_if(|time| *time <= now).is_some() {
            let file_tokens = self.clone();
            runtime::spawn(async move { file_tokens.renew(file).await });
        }
        held.file_token
    }

    /// A chunkserver has refused the file's file token, perhaps because the coordinator's clock has stepped.
    pub(crate) fn doubt(&self, file: FileId) {
        runtime::cover("a chunkserver refuses a file token");
        if let Some(held) = self.held.lock().get_mut(&file) {
            held.renew_at = held.renew_at.map(|time| time.min(held.asked + ASK_INTERVAL));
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
        let GrantedFileToken { file_token, lasts } =
            self.coordinators.call(&AskFileToken { token: self.token, file }, timeout).await?;
        let mut all = self.held.lock();
        if all.len() == all.capacity() {
            all.retain(|_, held| held.good_until > asked);
        }
        let renew_at = Some(asked + runtime::jitter(lasts / 3));
        all.insert(file, Held { file_token: Some(file_token), asked, renew_at, good_until: asked + lasts });
        Ok(file_token)
    }
}
