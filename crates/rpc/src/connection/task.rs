//! A connection's own task, which opens it, reads its replies, and fails its calls when it ends.

use std::convert::Infallible;
use std::io;
use std::mem;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::BytesMut;
use protocol::level::{Level, OUTDATED_CLUSTER};
use protocol::messages::reach::Identify;
use protocol::messages::upgrade::GetLevel;
use protocol::wire::{BadWire, Envelope, decode_at};
use protocol::{Refusal, Request};
use runtime::net::{Stream, WriteHalf};
use tokio::io::AsyncWriteExt;

use super::{RawReply, Shared, Waiter};
use crate::CallError;
use crate::callee::Callee;
use crate::gate::opening_with_pass;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::inbox::Inbox;

/// How often a caller that has the node key tries to connect, beside its first attempt.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Shared {
    pub(super) async fn drive(&self) -> io::Result<Infallible> {
        let opening = async {
            let (stream, has_sent_proof) = self.connect().await?;
            self.calls.lock().accepted_at = Some(runtime::now());
            let stream = self.identity.handshake_as_caller(stream, has_sent_proof).await?;
            let (mut inbox, mut writer) = (Inbox::new(stream.reader), stream.writer);
            if self.identity.is_level_assumed() && self.identity.calls_coordinators {
                self.check_level(&mut inbox, &mut writer).await?;
            }
            io::Result::Ok((inbox, writer))
        };
        let mut opening = pin!(opening);
        let (inbox, writer) = match runtime::timeout_unpaused(HANDSHAKE_TIMEOUT, &mut opening).await {
            Ok(opened) => opened?,
            Err(_) if self.identity.is_patient && self.calls.lock().accepted_at.is_some() => opening.await?,
            Err(_) => return Err(io::ErrorKind::TimedOut.into()),
        };
        self.calls.lock().established = true;
        if self.closed.initialized() {
            // Callers have been told that their requests never left.
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        if !self.asks_level {
            let _ = self.opened.set(());
        }
        tokio::select! {
            biased;
            error = self.outbox.drain_into(writer, |_| false) => Err(error),
            broken = self.receive(inbox) => broken,
        }
    }

    /// Hangs up on an outdated coordinator before it has seen any request. The level isn't believed yet, since the callee has yet
    /// to say who it is.
    async fn check_level(&self, inbox: &mut Inbox, writer: &mut WriteHalf) -> io::Result<()> {
        let mut request = BytesMut::new();
        Envelope::write_at(Level::OLDEST, &mut request, Envelope::NO_CALL, GetLevel::METHOD, &GetLevel, 0)
            .expect("every level can encode it");
        writer.write_all(&request).await?;
        writer.flush().await?;
        let envelope = inbox.peek().await?;
        let message = inbox.take_message(envelope).await?;
        self.level_in(decode_at(envelope.level, &message).map_err(io::Error::other)?).map(drop)
    }

    /// A kernel whose accept queue is full of strangers drops further attempts, and TCP waits a second before it repeats
    /// one. Nodes and operators can't afford that. Clients are too many to be so eager.
    ///
    /// Every other retry shows the pass, which not all networks carry. This gives whether that one got in, and so sent the proof.
    async fn connect(&self) -> io::Result<(Stream, bool)> {
        let connect =
            if self.identity.resets { runtime::net::connect_resetting } else { runtime::net::connect };
        let plainly = async || Ok((connect(&self.addr).await?, false));
        let Some(key) = self.identity.node_key() else { return plainly().await };
        let retrying = async {
            runtime::sleep(CONNECT_RETRY_INTERVAL).await;
            loop {
                let passing = runtime::net::connect_sending(&self.addr, opening_with_pass(key));
                if let Ok(Ok(stream)) = runtime::timeout(CONNECT_RETRY_INTERVAL, passing).await {
                    return Ok((stream, true));
                }
                if let Ok(outcome) = runtime::timeout(CONNECT_RETRY_INTERVAL, plainly()).await {
                    return outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = plainly() => outcome,
            Ok(connected) = retrying => Ok(connected),
        }
    }

    async fn receive(&self, mut inbox: Inbox) -> io::Result<Infallible> {
        loop {
            let envelope = inbox.peek().await?;
            let message = inbox.take_message(envelope).await?;
            let payload = inbox.take(envelope.payload_bytes).await?;
            if envelope.call == Envelope::NO_CALL {
                if envelope.method == Identify::METHOD {
                    self.check_callee(&message)?;
                } else if envelope.method == GetLevel::METHOD {
                    self.handle_level(decode_at(envelope.level, &message).map_err(io::Error::other)?)?;
                } else if let Some(handle_notice) = self.notice_handler.get() {
                    handle_notice(&self.addr, envelope, &message).map_err(io::Error::other)?;
                }
                continue;
            }
            let mut calls = self.calls.lock();
            calls.answered += 1;
            calls.ping_wait = None;
            if let Some(count) = &calls.shared_count {
                count.fetch_add(1, Ordering::Relaxed);
            }
            let caller = calls.waiting.remove(&envelope.call);
            drop(calls);
            match caller {
                Some(Waiter::Pending(caller)) => drop(caller.send(Ok(RawReply {
                    level: envelope.level,
                    message: message.freeze(),
                    payload: payload.freeze(),
                }))),
                Some(Waiter::Callback(then)) => then(Ok((envelope.level, &message)), self),
                None => {}
            }
        }
    }

    /// A server that doesn't know the question is of the first release. A chunkserver's low level says only that it has yet to
    /// register. `None` is a coordinator that has yet to learn its level.
    fn level_in(&self, answer: Result<Level, Refusal>) -> io::Result<Option<Level>> {
        if matches!(answer, Err(Refusal::Unavailable(_))) {
            return Ok(None);
        }
        let level = answer.unwrap_or(Level::OLDEST);
        if level < Level::OLDEST_RUNNING && self.identity.calls_coordinators {
            self.calls.lock().is_callee_outdated = true;
            let reason = OUTDATED_CLUSTER.to_owned();
            self.end(|_| CallError::Unreachable { addr: self.addr.clone(), reason });
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Some(level))
    }

    fn handle_level(&self, answer: Result<Level, Refusal>) -> io::Result<()> {
        if let Some(level) = self.level_in(answer)? {
            self.callee_level.raise(level);
            self.identity.handle_callee_level(level);
        }
        let _ = self.opened.set(());
        Ok(())
    }

    /// Forgets a call whose request needs a newer level, and so wasn't sent.
    pub(super) fn withdraw(&self, call: u64, method: u16) -> Option<Waiter> {
        if self.identity.is_node {
            runtime::cover("a node's request needs a newer level");
            tracing::error!(method, "a request wasn't sent, since it needs a newer level than the cluster's");
        }
        self.calls.lock().waiting.remove(&call)
    }

    fn check_callee(&self, reply: &[u8]) -> io::Result<()> {
        match Callee::from_reply(&self.identity.identify(&self.addr), &self.addr, reply) {
            Ok(callee) => {
                self.calls.lock().callee = callee;
                Ok(())
            }
            Err(reason) => {
                // The wrong node acts on no request, so none is in doubt.
                self.end(|_| CallError::Unreachable { addr: self.addr.clone(), reason });
                Err(io::ErrorKind::ConnectionAborted.into())
            }
        }
    }

    pub(super) fn fail(&self, error: &io::Error) {
        self.identity.handle_socket_error(error);
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(BadWire::Secured) => self.end(|_| Refusal::Unauthenticated(error.to_string()).into()),
            _ => self.close(&error.to_string()),
        }
    }

    pub(super) fn close(&self, reason: &str) {
        let (addr, reason) = (self.addr.clone(), reason.to_owned());
        self.end(|established| {
            if established {
                CallError::Lost { addr, reason }
            } else {
                CallError::Unreachable { addr, reason }
            }
        });
    }

    fn end(&self, error: impl FnOnce(bool) -> CallError) {
        let mut calls = self.calls.lock();
        let error = error(calls.established);
        let _ = self.closed.set(error.clone());
        let waiting = mem::take(&mut calls.waiting);
        drop(calls);
        let _ = self.opened.set(());
        for waiter in waiting.into_values() {
            if let Waiter::Callback(then) = waiter {
                then(Err(error.clone()), self);
            }
        }
    }

    /// Closes it without running any callback, since there may be no runtime to run them on.
    pub(super) fn abandon(&self) {
        let callbacks = mem::take(&mut self.calls.lock().waiting);
        self.close("its runtime has ended");
        drop(callbacks);
    }

    pub(super) fn decode_reply<R: Request>(
        &self,
        (level, message): (Level, &[u8]),
    ) -> Result<R::Reply, CallError> {
        match decode_at::<Result<R::Reply, Refusal>>(level, message) {
            Ok(reply) => Ok(reply.inspect_err(|refusal| self.identity.handle_refusal(refusal))?),
            Err(error) => Err(CallError::Lost { addr: self.addr.clone(), reason: error.to_string() }),
        }
    }
}
