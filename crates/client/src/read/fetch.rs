//! Fetching bytes from a chunk's replicas, with replica selection and hedged reads (S14).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coordinator_client::Purpose;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use protocol::coding::{Layout, Slice};
use protocol::frame::{self, BadFrame, Header};
use protocol::level::Added;
use protocol::messages::data::{Ping, Read, ReportDamage};
use protocol::messages::places::{FindFrame, FoundFrame, Target};
use protocol::{Access, Addr, Coding, FileId, Handle, Holder, Incarnation, Offset, Rights, Version};
use rpc::{CallError, Connection};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{Client, Error};

/// How much is read at first for a frame of unknown length. It is enough for most records, so one round trip usually
/// does.
const FIRST_READ_BYTES: u32 = 16 << 10;
/// A read is hedged once it has taken this many times the average latency.
const HEDGE_FACTOR: u32 = 4;
/// A read is given up on after this many pings, though all were answered. That is five minutes by default.
const PINGS_PER_READ_MAX: u32 = 60;

/// The replicas of one chunk, and the version to ask them for.
#[derive(Debug, PartialEq, Eq)]
pub struct ChunkReplicas {
    pub handle: Handle,
    /// The chunk's first offset.
    pub start: Offset,
    pub version: Version,
    /// In the order to try them, other things being equal.
    pub holders: Vec<Holder>,
    /// The chunk isn't finalized, and a replica of its lease that isn't listed may yet become a holder (S13).
    pub may_have_others: bool,
    pub coding: Option<Box<Coding>>,
}

impl ChunkReplicas {
    /// For a coded chunk, the bytes from `position` on that one piece has.
    pub fn slice_at(&self, position: u32) -> Option<Slice> {
        Layout::of(self.coding.as_ref()?.chunk_length).slice_at(position)
    }

    /// The holder that can answer for `position` from its own piece. Any other would have to fetch or decode that piece.
    fn piece_holder_at(&self, position: u32) -> Option<&Holder> {
        let number = self.slice_at(position)?.number;
        self.holders.get(self.coding.as_ref()?.pieces.iter().position(|piece| *piece == number)?)
    }
}

/// Which of a chunk's healthy replicas a read goes to first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preference {
    /// The first in the list, so that one disk reads the chunk sequentially.
    Listed,
    /// The one whose server has the fewest of this client's reads in flight, so that no one connection is the limit.
    LeastBusy,
}

/// What a client uses to choose among replicas: the servers to try last, the reads in flight, the primaries that are
/// out of reach, and the average latency of a read.
#[derive(Default)]
pub struct ReplicaSelector(Mutex<SelectorState>);

#[derive(Default)]
struct SelectorState {
    deprioritized_until: FxHashMap<Addr, Instant>,
    reads_in_flight: FxHashMap<Addr, usize>,
    /// Until then, the client's readers ask these primaries for their commit marks through the leader.
    unreachable_until: FxHashMap<Incarnation, Instant>,
    average_latency: Duration,
}

/// Counts as a read in flight to a server until it is dropped.
struct ReadInFlight<'a> {
    selector: &'a ReplicaSelector,
    addr: &'a Addr,
}

impl Drop for ReadInFlight<'_> {
    fn drop(&mut self) {
        let reads = &mut self.selector.0.lock().reads_in_flight;
        match reads.get_mut(self.addr) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = reads.remove(self.addr),
        }
    }
}

impl ReplicaSelector {
    fn begin_read<'a>(&'a self, addr: &'a Addr) -> ReadInFlight<'a> {
        *self.0.lock().reads_in_flight.entry(addr.clone()).or_default() += 1;
        ReadInFlight { selector: self, addr }
    }

    pub(super) fn is_unreachable(&self, primary: Incarnation) -> bool {
        self.0.lock().unreachable_until.get(&primary).is_some_and(|until| *until > runtime::now())
    }

    /// Counts a primary as out of reach for this long from now, which may be zero.
    pub(super) fn set_unreachable_for(&self, primary: Incarnation, duration: Duration) {
        let (now, mut state) = (runtime::now(), self.0.lock());
        state.unreachable_until.insert(primary, now + duration);
        state.unreachable_until.retain(|_, until| *until > now);
    }
}

enum FetchFailure {
    Call(CallError),
    /// The bytes came, and didn't verify.
    Damaged,
}

impl FetchFailure {
    fn wants_file_token(&self) -> bool {
        use protocol::Refusal::{BadFileToken, Unauthenticated};
        matches!(self, Self::Call(CallError::Refused(BadFileToken(_) | Unauthenticated(_))))
    }
}

impl Client {
    /// Fetches a range of a chunk, and says which replica gave it. The bytes are unverified, and may be fewer than
    /// `length`.
    pub(super) async fn fetch_bytes(
        self,
        replicas: Arc<ChunkReplicas>,
        position: u32,
        length: u32,
        preference: Preference,
    ) -> Result<(Bytes, Holder), Error> {
        let attempt = |holder: Holder| {
            let (client, replicas) = (self.clone(), replicas.clone());
            async move { Ok((client.read_replica(&replicas, &holder, position, length).await?, holder)) }
        };
        self.hedged_read(&replicas, position, preference, attempt).await
    }

    /// Fetches and verifies one whole frame from a single replica, so that a bad frame shows which replica is
    /// damaged.
    pub(super) async fn fetch_frame(
        &self,
        replicas: &Arc<ChunkReplicas>,
        position: u32,
    ) -> Result<(Bytes, Holder), Error> {
        let attempt = |holder: Holder| {
            let (client, replicas) = (self.clone(), replicas.clone());
            async move {
                let mut bytes = client.read_replica(&replicas, &holder, position, FIRST_READ_BYTES).await?;
                let length = Header::decode_at(&bytes, replicas.handle, position)?.frame_bytes();
                if bytes.len() < length {
                    bytes = client.read_replica(&replicas, &holder, position, length as u32).await?;
                }
                frame::verify(&bytes, replicas.handle, position)?;
                Ok((bytes.slice(..length), holder))
            }
        };
        self.hedged_read(replicas, position, Preference::Listed, attempt).await
    }

    /// Has a holder search a chunk's first `length` bytes for a frame (T8).
    pub(super) async fn find_frame(
        &self,
        replicas: &ChunkReplicas,
        length: u32,
        target: Target,
    ) -> Result<FoundFrame, Error> {
        let ChunkReplicas { handle, version, .. } = *replicas;
        let attempt = |holder: Holder| {
            let request = FindFrame { added: Added, disk: holder.disk, handle, version, length, target };
            let (connection, timeout) = (self.shared.reads.get(&holder.addr), self.config().read_timeout);
            async move {
                match read_while_alive(&connection, &request, timeout).await {
                    Ok((found, _)) if found.position <= length => Ok(found),
                    Ok(_) | Err(CallError::Refused(protocol::Refusal::Corrupt)) => Err(FetchFailure::Damaged),
                    Err(error) => Err(FetchFailure::Call(error)),
                }
            }
        };
        self.hedged_read(replicas, 0, Preference::Listed, attempt).await
    }

    async fn read_replica(
        &self,
        replicas: &ChunkReplicas,
        holder: &Holder,
        position: u32,
        length: u32,
    ) -> Result<Bytes, FetchFailure> {
        let ChunkReplicas { handle, version, .. } = *replicas;
        let request = Read { disk: holder.disk, handle, version, position, length };
        let (connection, began) = (self.shared.reads.get(&holder.addr), runtime::now());
        self.shared.coordinators.learn_server(&holder.addr);
        let _in_flight = self.shared.replica_selector.begin_read(&holder.addr);
        let ((), mut bytes) = read_while_alive(&connection, &request, self.config().read_timeout)
            .await
            .map_err(FetchFailure::Call)?;
        let mut state = self.shared.replica_selector.0.lock();
        let average = if state.average_latency.is_zero() { began.elapsed() } else { state.average_latency };
        state.average_latency = (average * 7 + began.elapsed()) / 8;
        bytes.truncate(length as usize);
        Ok(bytes)
    }

    /// Runs `attempt` on one holder after another, starting the next as soon as one fails or is slow. The first
    /// success wins.
    async fn hedged_read<T, F>(
        &self,
        replicas: &ChunkReplicas,
        position: u32,
        preference: Preference,
        attempt: impl Fn(Holder) -> F,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, FetchFailure>> + Send + 'static,
    {
        // Any holder of a coded chunk can decode for a missing one, so that work is spread over them.
        let preference = if replicas.coding.is_some() { Preference::LeastBusy } else { preference };
        let holders = self.rank(&replicas.holders, replicas.piece_holder_at(position), preference);
        let began = runtime::now();
        let mut untried = holders.iter().enumerate();
        let (mut running, mut failures) = (FuturesUnordered::new(), Vec::new());
        loop {
            if let Some((rank, holder)) = untried.next() {
                running.push(attempt(holder.clone()).map(move |outcome| (rank, outcome)));
            }
            let outcome = tokio::select! {
                biased;
                outcome = running.next() => outcome,
                () = self.until_read_is_slow(), if untried.len() > 0 => {
                    runtime::cover("a reader hedges a slow read");
                    continue;
                }
            };
            match outcome {
                None => {
                    if failures.iter().any(|(_, failure)| FetchFailure::wants_file_token(failure)) {
                        Box::pin(self.check_may_read(replicas.handle.lease.file)).await?;
                    }
                    return Err(all_replicas_failed(replicas, position, failures));
                }
                Some((rank, Err(failure))) => failures.push((rank, failure)),
                Some((winner, Ok(found))) => {
                    self.penalize_replicas(replicas.handle, &holders, winner, &failures);
                    if !running.is_empty() {
                        runtime::spawn(self.clone().finish_losers(
                            running,
                            holders[..winner].to_vec(),
                            began,
                        ));
                    }
                    return Ok(found);
                }
            }
        }
    }

    /// A snapshot's chunks take their source's file token, and only the coordinator can say why it grants none.
    async fn check_may_read(&self, file: FileId) -> Result<(), Error> {
        self.prepare(Purpose::Query, Access::File(Rights::READ, file), self.config().read_timeout).await
    }

    /// Waits until a read that begins now is to be hedged. The average may rise meanwhile. If it does, the disks are busy, and a
    /// second read would take their time from other readers.
    async fn until_read_is_slow(&self) {
        let began = runtime::now();
        while began.elapsed() < self.hedge_delay() {
            runtime::sleep_until(began + self.hedge_delay()).await;
        }
    }

    fn hedge_delay(&self) -> Duration {
        let (average, config) = (self.shared.replica_selector.0.lock().average_latency, self.config());
        (average * HEDGE_FACTOR).min(config.read_timeout / 4).max(config.hedge_delay)
    }

    /// Lets the reads that lost run on, because their timeouts are what closes a dead connection. A server that turns out to
    /// have been no slower than is usual by now stops being tried last, or readers would crowd onto the others.
    async fn finish_losers<T>(
        self,
        mut losers: impl Stream<Item = (usize, Result<T, FetchFailure>)> + Unpin,
        passed_over: Vec<Holder>,
        began: Instant,
    ) {
        while let Some((rank, outcome)) = losers.next().await {
            let is_usual = outcome.is_ok() && began.elapsed() < self.hedge_delay();
            if let Some(holder) = passed_over.get(rank).filter(|_| is_usual) {
                self.shared.replica_selector.0.lock().deprioritized_until.remove(&holder.addr);
            }
        }
    }

    /// Sorts the holders by `preference`, with `nearest` first and deprioritized servers last.
    fn rank(&self, holders: &[Holder], nearest: Option<&Holder>, preference: Preference) -> Vec<Holder> {
        let now = runtime::now();
        let state = self.shared.replica_selector.0.lock();
        let mut holders = holders.to_vec();
        holders.sort_by_key(|holder| {
            let until = state.deprioritized_until.get(&holder.addr).filter(|until| **until > now);
            let reads =
                state.reads_in_flight.get(&holder.addr).filter(|_| preference == Preference::LeastBusy);
            (until.is_some(), Some(holder) != nearest, reads, until)
        });
        holders
    }

    /// Reports the replicas that gave bad bytes, and deprioritizes the servers that were tried before the winner.
    fn penalize_replicas(
        &self,
        handle: Handle,
        holders: &[Holder],
        winner: usize,
        failures: &[(usize, FetchFailure)],
    ) {
        for (rank, holder) in holders.iter().enumerate() {
            match failures.iter().find(|(failed, _)| *failed == rank) {
                Some((_, FetchFailure::Damaged)) => self.report_damage(handle, holder),
                // It lacks this one replica, which says nothing about its others.
                Some((_, FetchFailure::Call(CallError::Refused(protocol::Refusal::NoReplica)))) => {}
                _ if rank < winner => self.deprioritize(&holder.addr),
                _ => {}
            }
        }
    }

    pub(crate) fn is_deprioritized(&self, addr: &Addr) -> bool {
        let state = self.shared.replica_selector.0.lock();
        state.deprioritized_until.get(addr).is_some_and(|until| *until > runtime::now())
    }

    pub(crate) fn deprioritize(&self, addr: &Addr) {
        let now = runtime::now();
        let mut state = self.shared.replica_selector.0.lock();
        state.deprioritized_until.retain(|_, until| *until > now);
        state.deprioritized_until.insert(addr.clone(), now + self.config().deprioritize_duration);
    }

    /// Tells a server that its replica gave bad bytes. The server verifies the replica itself, so a mistaken report
    /// costs only that scan.
    pub(super) fn report_damage(&self, handle: Handle, holder: &Holder) {
        runtime::cover("a reader reports damage");
        tracing::warn!(%handle, server = %holder.addr, "a replica's bytes didn't verify; reading another");
        self.deprioritize(&holder.addr);
        let (connection, timeout) = (self.shared.control.get(&holder.addr), self.config().read_timeout);
        let reply = connection.send(&ReportDamage { disk: holder.disk, handle }, &[]);
        runtime::spawn(runtime::timeout(timeout, reply).map(drop));
    }
}

/// Waits for a read for as long as its server answers pings, within a limit. The server goes on with a read that has been
/// given up on, so asking a slow disk again would only make it slower.
async fn read_while_alive<R: protocol::Request>(
    connection: &Connection,
    request: &R,
    timeout: Duration,
) -> Result<(R::Reply, Bytes), CallError> {
    let server_falls_silent = async {
        for _ in 0..PINGS_PER_READ_MAX {
            runtime::sleep(timeout / 2).await;
            if let Err(error @ (CallError::Lost { .. } | CallError::Unreachable { .. })) =
                connection.call(&Ping, timeout / 2).await
            {
                return error;
            }
        }
        CallError::Lost { addr: connection.addr().clone(), reason: "timed out".to_owned() }
    };
    tokio::select! {
        biased;
        reply = connection.send(request, &[]) => reply,
        error = server_falls_silent => Err(error),
    }
}

impl From<BadFrame> for FetchFailure {
    fn from(_: BadFrame) -> Self {
        Self::Damaged
    }
}

fn all_replicas_failed(
    replicas: &ChunkReplicas,
    position: u32,
    failures: Vec<(usize, FetchFailure)>,
) -> Error {
    let offset = replicas.start + u64::from(position);
    let is_damaged = |(_, failure): &(usize, FetchFailure)| matches!(failure, FetchFailure::Damaged);
    if !replicas.may_have_others && !failures.is_empty() && failures.iter().all(is_damaged) {
        return Error::Damaged { offset };
    }
    let describe = |(_, failure): &(usize, FetchFailure)| match failure {
        FetchFailure::Call(error) => format!("{error}; "),
        FetchFailure::Damaged => "a replica is damaged; ".to_owned(),
    };
    let mut reasons = Vec::from_iter(failures.iter().map(describe));
    if replicas.coding.is_some() {
        // Every holder that is up gives the same reason.
        reasons.sort_by(|a, b| b.cmp(a));
        reasons.dedup();
        let (index, reasons) = (replicas.handle.index, reasons.concat());
        return Error::Unavailable(format!(
            "coded chunk {index} can't be read at offset {offset}: {reasons}see `tallyfs status`"
        ));
    }
    Error::Unavailable(format!(
        "no replica of chunk {} can be read at offset {offset}: {}see `tallyfs status`",
        replicas.handle.index,
        reasons.concat(),
    ))
}
