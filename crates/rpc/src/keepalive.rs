//! Pinging a chunkserver until it answers, which is how its peers find that it is gone.

use std::mem;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Cause;
use protocol::{Incarnation, ReplicaSlot};
use runtime::FailureDetector;

use crate::{Connection, HANDSHAKE_TIMEOUT, Pending, Pool};

/// A little over TCP's shortest retransmission timeout. A server that is late gets this much longer before it is silent.
pub const GRACE: Duration = Duration::from_millis(250);
/// How many new connections may be waiting for an answer at once.
const RETRIES_MAX: usize = 4;

/// One ping, repeated until it is answered. If its connection has given no answer when this is dropped, that is closed,
/// since it may be stuck in TCP's back-off long after the server is back.
pub struct Keepalive<'a> {
    detector: &'a mut FailureDetector,
    incarnation: Incarnation,
    connection: Connection,
    /// The connection had yet to open when the ping was sent.
    is_new: bool,
    answered_before: u64,
    first: Pending<Ping>,
    /// Pings on new connections, one for each [`GRACE`] that the answer has been overdue.
    retries: FuturesUnordered<Pending<Ping>>,
    retry_count: u32,
    /// Counts what has come from the server on other connections.
    other_messages: &'a (dyn Fn() -> u64 + Sync),
    messages_heard: u64,
    /// How long the ping had waited when the server was last heard from.
    heard_after: Duration,
    was_late: bool,
}

impl<'a> Keepalive<'a> {
    pub fn send(pool: &Pool, server: &ReplicaSlot, detector: &'a mut FailureDetector) -> Self {
        let connection = pool.get(&server.addr);
        let answered_before = connection.answered();
        detector.tick(answered_before, false, runtime::now());
        detector.tick(answered_before, true, runtime::now());
        Self {
            detector,
            incarnation: server.incarnation,
            is_new: !connection.is_established(),
            answered_before,
            first: connection.send(&Ping, &[]),
            connection,
            retries: FuturesUnordered::new(),
            retry_count: 0,
            other_messages: &|| 0,
            messages_heard: answered_before,
            heard_after: Duration::ZERO,
            was_late: false,
        }
    }

    /// On a congested link the answer queues behind data, so a server isn't late while `count` keeps rising. It is still
    /// silent at the usual time, since its messages don't show that we can reach it.
    pub fn with_other_messages(mut self, count: &'a (dyn Fn() -> u64 + Sync)) -> Self {
        self.other_messages = count;
        self.messages_heard += count();
        self
    }

    /// Waits for the answer, or for the next reason to suspect the server: `Late` at most once, and then `Silent` at every tick.
    /// It must not be called again after an answer, or after `Gone`.
    pub async fn next(&mut self) -> Result<(), Cause> {
        loop {
            let reply = tokio::select! {
                biased;
                reply = &mut self.first => reply,
                Some(reply) = self.retries.next() => if reply.is_ok() { reply } else { continue },
                () = runtime::sleep(self.detector.tick_interval()) => {
                    self.tick()?;
                    continue;
                }
            };
            if !reply.is_ok_and(|(incarnation, _)| incarnation == self.incarnation) {
                return Err(Cause::Gone);
            }
            self.detector.tick(self.answered_before + 1, false, runtime::now());
            return Ok(());
        }
    }

    /// Whether the server's machine has accepted a connection for this ping. If so it is within reach, and a silent
    /// server is busy or paused.
    fn was_accepted(&self) -> bool {
        self.is_new_and_accepted() || self.retries.iter().any(|retry| retry.connection().is_accepted())
    }

    /// Whether this is the first ping on its connection, the server is within reach, and the wait has been under `limit`.
    /// That leaves out our own pauses, in which a handshake makes no progress.
    pub fn is_opening_within(&self, limit: Duration) -> bool {
        self.is_new && self.was_accepted() && self.detector.silence() < limit
    }

    fn is_new_and_accepted(&self) -> bool {
        self.is_new && self.connection.is_accepted()
    }

    fn tick(&mut self) -> Result<(), Cause> {
        let overdue = self.detector.tick(self.answered_before, true, runtime::now());
        let messages_heard = self.connection.answered() + (self.other_messages)();
        if mem::replace(&mut self.messages_heard, messages_heard) != messages_heard {
            self.heard_after = self.detector.silence();
        }
        let Some(overdue) = overdue else {
            // If a packet was lost, another shows TCP the gap at once. Its own timer would take 200 ms.
            drop(self.connection.send(&Ping, &[]));
            return Ok(());
        };
        // Another handshake would take as long as this one, and would add to the load of a server that is behind.
        let is_opening = self.is_new_and_accepted() && self.detector.silence() < HANDSHAKE_TIMEOUT;
        if overdue >= GRACE * self.retry_count && !is_opening {
            // The fault may be in this one connection, as when it has lost several packets in a row.
            if self.retries.len() == RETRIES_MAX {
                self.retries.clear();
            }
            self.retries.push(self.connection.open_another().send(&Ping, &[]));
            self.retry_count = overdue.div_duration_f64(GRACE) as u32 + 1;
        }
        match overdue >= GRACE {
            true => Err(Cause::Silent),
            false if overdue >= self.heard_after && !mem::replace(&mut self.was_late, true) => {
                Err(Cause::Late)
            }
            false => Ok(()),
        }
    }
}

impl Drop for Keepalive<'_> {
    fn drop(&mut self) {
        if self.retry_count > 0 && self.connection.answered() == self.answered_before {
            self.connection.close("no answer to a keepalive");
        }
    }
}
