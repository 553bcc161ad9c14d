//! How callers learn the cluster's level.
//!
//! A caller that isn't yet at the newest level begins each connection with [`GetLevel`]. A node also announces its level
//! ahead of each reply to a request that was sent below it, so a caller that was connected before an upgrade was
//! finalized learns of it with its next reply. Both go under [`Envelope::NO_CALL`], whose replies older callers ignore.
//!
//! A coordinator on an old or blank directory only [assumes](Identity::assuming_level) its level. A member of 0.3.0 would take
//! its word, or the level of its requests, for a finalizing that hasn't happened. So it announces no level, and sends another
//! coordinator no request until that has told its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use bytes::BytesMut;
use protocol::Refusal;
use protocol::level::Level;
use protocol::messages::upgrade::{GetLevel, GetRelease, Release, Supports};
#[cfg(doc)]
use protocol::wire::Envelope;

use crate::{Identity, InOrder, Responder, Router};

/// The highest level that a process or a connection has learned of. It never falls.
pub(crate) struct KnownLevel {
    level: AtomicU8,
    is_assumed: AtomicBool,
}

impl KnownLevel {
    pub fn new(level: Level) -> Self {
        Self { level: level.0.into(), is_assumed: false.into() }
    }

    pub fn assumed(level: Level) -> Self {
        Self { is_assumed: true.into(), ..Self::new(level) }
    }

    pub fn get(&self) -> Level {
        Level(self.level.load(Ordering::Acquire))
    }

    pub fn is_assumed(&self) -> bool {
        self.is_assumed.load(Ordering::Acquire)
    }

    pub fn raise(&self, level: Level) {
        if self.is_assumed() && level >= self.get() {
            self.is_assumed.store(false, Ordering::Release);
        }
        if level > self.get() {
            self.level.fetch_max(level.min(Level::NEWEST).0, Ordering::AcqRel);
        }
    }
}

impl Default for KnownLevel {
    fn default() -> Self {
        Self::new(Level::NEWEST)
    }
}

/// Adds the routes that every node has.
pub(crate) fn add_routes(router: &mut Router, identity: &Identity) {
    let identity = Arc::new(identity.clone());
    router.in_order::<GetLevel>(&identity).in_order::<Supports>(&identity).call(
        &identity,
        |identity, GetRelease| async move { Ok(Release::of_this_program(identity.level())) },
    );
}

impl InOrder<GetLevel> for Identity {
    type Admission = ();

    async fn admit(&self, _: &GetLevel, _: usize) {}

    fn take(&self, _: GetLevel, _: BytesMut, (): (), responder: Responder<GetLevel>) {
        let withholds = self.is_level_assumed() && responder.is_without_call();
        let unknown =
            || Refusal::Unavailable("this coordinator has yet to learn the cluster's level".to_owned());
        responder.reply(if withholds { Err(unknown()) } else { Ok(self.level()) });
    }
}

impl InOrder<Supports> for Identity {
    type Admission = ();

    async fn admit(&self, _: &Supports, _: usize) {}

    /// The connection noted the level when it accepted the request.
    fn take(&self, _: Supports, _: BytesMut, (): (), responder: Responder<Supports>) {
        responder.reply(Ok(()));
    }
}
