//! Fetching a chunk's frames for a copy, from sources that may be rotten, slow or gone (S21).

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use protocol::frame::{self, BadFrame};
use protocol::messages::chunkserver_control::{Adopt, Leg, MakeCopy};
use protocol::messages::data::ReportDamage;
use protocol::messages::replication::Fetch;
use protocol::{ChunkDigest, DiskId, Holder, Refusal};
use rpc::CallError;
use runtime::Instant;

use super::copy_jobs::Urgency;
use crate::server::Server;

/// How long a source has for a fetch at first. One that has been late gets longer for the rest of the copy.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const FETCH_TIMEOUT_MAX: Duration = Duration::from_secs(48);
/// The longest that a copy waits for one frame before it gives up what it has fetched.
const FRAME_TIMEOUT_MAX: Duration = Duration::from_secs(120);
/// A source that fails at once isn't asked again sooner than this.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// It may be the network that made a reply late, so the next fetch from that source is this many times shorter.
const PIECE_DIVISOR: u32 = 16;

/// Why no source gave the next frame.
pub enum NoFrame {
    /// Every source has answered that it can't give it.
    Missing,
    /// Some source was late or out of reach. These others have answered that they can't give it.
    Late { lacking: Vec<DiskId> },
}

enum FetchError {
    /// The source hasn't got the frame, or gave a bad one.
    Lacks(String),
    /// The source's disk has a bad sector there, or is hung. Either may pass.
    Unreadable(String),
    /// The source answered that its disk had no time for the fetch.
    Busy,
    Silent(String),
}

impl FetchError {
    fn is_late(&self) -> bool {
        matches!(self, Self::Busy | Self::Silent(_))
    }

    /// A source that may recover is waited for as long as the copy took to get this far, which is what starting again
    /// would cost. A silent one has a second try in any case, with a shorter fetch.
    fn is_worth_retrying(&self, round: u32, waited: Duration, progress_time: Duration) -> bool {
        let is_cheaper_to_wait = waited < progress_time.min(FRAME_TIMEOUT_MAX);
        match self {
            Self::Lacks(_) => false,
            Self::Unreadable(_) => is_cheaper_to_wait,
            Self::Silent(_) => is_cheaper_to_wait || round == 0,
            Self::Busy => waited < FRAME_TIMEOUT_MAX,
        }
    }
}

impl fmt::Display for FetchError {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Lacks(reason) | Self::Unreadable(reason) | Self::Silent(reason) => out.write_str(reason),
            Self::Busy => out.write_str("its disk is busy"),
        }
    }
}

struct Source<'a> {
    holder: &'a Holder,
    piece_bytes: u32,
    timeout: Duration,
    /// Its last fetch got no answer.
    is_silent: bool,
    /// How long it takes for a whole piece, by its last fetch. Zero until it has been tried.
    piece_time: Duration,
}

impl Source<'_> {
    fn note_failure(&mut self, error: &FetchError) {
        self.is_silent = matches!(error, FetchError::Silent(_));
        let (piece_time, timeout_factor) = match error {
            // A read that is dropped loses its place in the disk's queue, so the next is given far longer.
            FetchError::Busy => (2 * self.timeout, 4),
            FetchError::Silent(_) => (Duration::MAX, 2),
            FetchError::Lacks(_) | FetchError::Unreadable(_) => (Duration::MAX, 1),
        };
        self.piece_time = piece_time;
        self.timeout = (timeout_factor * self.timeout).min(FETCH_TIMEOUT_MAX);
    }
}

/// Takes each frame from whichever source has it whole, so a chunk survives rot in every one of its replicas,
/// as long as that is in different places.
pub struct FrameFetcher<'a> {
    server: &'a Server,
    chunk: &'a Adopt,
    /// In the order to try them.
    sources: Vec<Source<'a>>,
    route: &'a [Leg],
    urgency: &'a Urgency,
    pub is_conversion: bool,
    began: Instant,
    verified: ChunkDigest,
    /// What one source has sent beyond `verified`, and that source's disk.
    unverified: BytesMut,
    unverified_from: Option<DiskId>,
}

impl<'a> FrameFetcher<'a> {
    /// Fetches the frames that follow `verified`.
    pub fn new(
        server: &'a Server,
        request: &'a MakeCopy,
        urgency: &'a Urgency,
        verified: ChunkDigest,
    ) -> Self {
        let piece_bytes = server.config.copy_piece_bytes;
        let source = |holder| Source {
            holder,
            piece_bytes,
            timeout: FETCH_TIMEOUT,
            is_silent: false,
            piece_time: Duration::ZERO,
        };
        Self {
            server,
            chunk: &request.adopt,
            sources: request.sources.iter().map(source).collect(),
            route: &request.route,
            urgency,
            is_conversion: false,
            began: runtime::now(),
            verified,
            unverified: BytesMut::new(),
            unverified_from: None,
        }
    }

    /// `None` at the end of the chunk.
    pub async fn next_frames(&mut self) -> Result<Option<Bytes>, NoFrame> {
        if self.verified.length == self.chunk.digest.length {
            return Ok(None);
        }
        // A source keeps its place for as long as it is quick enough. After that the fastest goes first.
        self.sources.sort_by_key(|source| source.piece_time.max(FETCH_TIMEOUT));
        if let Some(leg) = self.route.iter().find(|leg| leg.end > self.verified.length) {
            self.sources.sort_by_key(|source| source.holder.disk != leg.disk);
        }
        let (asked, progress_time) = (runtime::now(), self.began.elapsed());
        let mut failures = BTreeMap::new();
        for round in 0.. {
            for nth in 0..self.sources.len() {
                let Holder { addr, disk } = self.sources[nth].holder;
                // A disk that is only busy is a better hope than a server that has been silent.
                let is_any_busy = failures.values().any(|error| matches!(error, FetchError::Busy));
                let is_passed_over = self.sources[nth].is_silent && is_any_busy;
                if is_passed_over || matches!(failures.get(disk), Some(FetchError::Lacks(_))) {
                    continue;
                }
                match self.next_frames_from(nth).await {
                    Ok(frames) => return Ok(Some(frames)),
                    Err(error) => {
                        runtime::cover("a copy turned to another source");
                        let (handle, position) = (self.chunk.handle, self.verified.length);
                        tracing::debug!(%handle, position, source = %addr, %error, "a fetch failed");
                        self.sources[nth].note_failure(&error);
                        failures.insert(*disk, error);
                    }
                }
            }
            if !failures.values().any(|error| error.is_worth_retrying(round, asked.elapsed(), progress_time))
            {
                break;
            }
            runtime::cover("a copy waits for a late source");
            runtime::sleep(runtime::Backoff::new(RETRY_DELAY, FETCH_TIMEOUT).delay(round)).await;
        }
        if !failures.values().any(FetchError::is_late) {
            return Err(NoFrame::Missing);
        }
        failures.retain(|_, error| !error.is_late());
        Err(NoFrame::Late { lacking: failures.into_keys().collect() })
    }

    async fn next_frames_from(&mut self, nth: usize) -> Result<Bytes, FetchError> {
        let Holder { addr, disk } = self.sources[nth].holder;
        let (disk, handle, start) = (*disk, self.chunk.handle, self.verified.length);
        // A frame comes from one source, so that a bad one shows whose replica is damaged.
        if self.unverified_from.replace(disk) != Some(disk) {
            self.unverified.clear();
        }
        loop {
            let piece = self.fetch(nth, start + self.unverified.len() as u32).await?;
            self.unverified.extend_from_slice(&piece);
            let fault = frame::verify_all(&self.unverified, handle, &mut self.verified).err();
            if self.verified.length > start {
                return Ok(self.unverified.split_to((self.verified.length - start) as usize).freeze());
            }
            if let Some(fault @ (BadFrame::Header | BadFrame::Payload)) = fault {
                self.unverified.clear();
                drop(self.server.repair.sources.get(addr).send(&ReportDamage { disk, handle }, &[]));
                return Err(FetchError::Lacks(fault.to_string()));
            }
        }
    }

    async fn fetch(&mut self, nth: usize, position: u32) -> Result<Bytes, FetchError> {
        let (source, piece_bytes_max) = (&mut self.sources[nth], self.server.config.copy_piece_bytes);
        let length = (self.chunk.digest.length - position).min(source.piece_bytes);
        // The source gives up first, so that its answer tells a busy disk from a silent server.
        let (disk, handle, timeout) = (source.holder.disk, self.chunk.handle, source.timeout);
        let fetch = Fetch {
            disk,
            handle,
            position,
            length,
            timeout: timeout * 5 / 6,
            is_urgent: self.urgency.initialized(),
            is_conversion: self.is_conversion.into(),
        };
        let (connection, began) = (self.server.repair.sources.get(&source.holder.addr), runtime::now());
        let piece = match connection.transfer(&fetch, &[], timeout).await {
            Ok((_, piece)) if (1..=length as usize).contains(&piece.len()) => piece,
            Ok((fetched, _)) if fetched.unreadable_bytes > 0 => {
                return Err(FetchError::Unreadable("it has a bad sector there".to_owned()));
            }
            Ok(_) => return Err(FetchError::Lacks(BadFrame::Incomplete.to_string())),
            Err(CallError::Refused(Refusal::Unavailable(_))) => return Err(FetchError::Busy),
            Err(CallError::Refused(Refusal::DiskFailed(reason))) => {
                return Err(FetchError::Unreadable(reason));
            }
            Err(CallError::Refused(refusal)) => return Err(FetchError::Lacks(refusal.to_string())),
            Err(error) => {
                source.piece_bytes = piece_bytes_max.div_ceil(PIECE_DIVISOR);
                return Err(FetchError::Silent(error.to_string()));
            }
        };
        let took = began.elapsed();
        source.is_silent = false;
        source.timeout = (4 * took).clamp(FETCH_TIMEOUT, FETCH_TIMEOUT_MAX);
        source.piece_time = took.mul_f64(f64::from(length) / piece.len() as f64);
        if took < FETCH_TIMEOUT / 4 {
            source.piece_bytes = source.piece_bytes.saturating_mul(2).min(piece_bytes_max);
        }
        Ok(piece)
    }
}
