//! How callers learn the cluster's level.
//!
//! A caller that isn't yet at the newest level begins each connection with [`GetLevel`]. A node also announces its level
//! ahead of each reply to a request that was sent below it, so a caller that was connected before an upgrade was
//! finalized learns of it with its next reply. Both go under [`Envelope::NO_CALL`], whose replies older callers ignore.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::BytesMut;
use protocol::level::Level;
use protocol::messages::upgrade::{GetLevel, GetRelease, Release, Supports};
#[cfg(doc)]
use protocol::wire::Envelope;

use crate::{Identity, InOrder, Responder, Router};

/// The highest level that a process or a connection has learned of. It never falls.
pub(crate) struct KnownLevel(AtomicU8);

impl KnownLevel {
    pub fn new(level: Level) -> Self {
        Self(level.0.into())
    }

    pub fn get(&self) -> Level {
        Level(self.0.load(Ordering::Acquire))
    }

    pub fn raise(&self, level: Level) {
        if level > self.get() {
            self.0.fetch_max(level.min(Level::NEWEST).0, Ordering::AcqRel);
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
        responder.reply(Ok(self.level()));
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
