//! A client's passes, one for each file in use. Using one has it renewed in the background, long before it runs
//! out, so that an election interrupts nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::tokens::{AskPass, GrantedPass};
use protocol::{FileId, Pass, TokenKey};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{CallError, Coordinators};

const RENEWAL_PATIENCE: Duration = Duration::from_secs(2);
/// However often chunkservers refuse a file's pass, the coordinator is asked no more often than this.
const ASK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Passes {
    token: TokenKey,
    coordinators: Arc<Coordinators>,
    held: Mutex<FxHashMap<FileId, Held>>,
}

struct Held {
    pass: Option<Pass>,
    asked: Instant,
    /// `None` while that is under way.
    renew_at: Option<Instant>,
    good_until: Instant,
}

impl Passes {
    pub fn new(token: TokenKey, coordinators: Arc<Coordinators>) -> Arc<Self> {
        Arc::new(Self { token, coordinators, held: Mutex::default() })
    }

    /// A pass for the file, from the coordinator unless there is a good one here.
    pub async fn get(&self, file: FileId, patience: Duration) -> Result<Pass, CallError> {
        let good = |held: &Held| held.pass.filter(|_| held.good_until > runtime::now());
        let held = self.held.lock().get(&file).and_then(good);
        match held {
            Some(pass) => Ok(pass),
            None => self.ask(file, patience).await,
        }
    }

    /// Never waits. If what it gives is no good, the request is refused, and its retry finds a new pass.
    pub(crate) fn show(self: &Arc<Self>, file: FileId) -> Option<Pass> {
        let (now, mut all) = (runtime::now(), self.held.lock());
        let held =
            all.entry(file).or_insert(Held { pass: None, asked: now, renew_at: Some(now), good_until: now });
        if held.renew_at.take_if(|time| *time <= now).is_some() {
            let passes = self.clone();
            runtime::spawn(async move { passes.renew(file).await });
        }
        held.pass
    }

    /// A chunkserver has refused the file's pass, perhaps because the coordinator's clock has stepped.
    pub(crate) fn doubt(&self, file: FileId) {
        runtime::probe("a chunkserver refuses a pass");
        if let Some(held) = self.held.lock().get_mut(&file) {
            held.renew_at = held.renew_at.map(|time| time.min(held.asked + ASK_INTERVAL));
        }
    }

    async fn renew(&self, file: FileId) {
        runtime::probe("a client renews a pass");
        if self.ask(file, RENEWAL_PATIENCE).await.is_err()
            && let Some(held) = self.held.lock().get_mut(&file)
        {
            held.renew_at = Some(runtime::now() + ASK_INTERVAL * 5);
        }
    }

    async fn ask(&self, file: FileId, patience: Duration) -> Result<Pass, CallError> {
        let asked = runtime::now();
        let GrantedPass { pass, lasts } =
            self.coordinators.call(&AskPass { token: self.token, file }, patience).await?;
        let mut all = self.held.lock();
        if all.len() == all.capacity() {
            all.retain(|_, held| held.good_until > asked);
        }
        let renew_at = Some(asked + runtime::jitter(lasts / 3));
        all.insert(file, Held { pass: Some(pass), asked, renew_at, good_until: asked + lasts });
        Ok(pass)
    }
}
