//! Fetching a range of a chunk's pieces, and decoding around the holders that are gone, slow or rotten.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::coding::{self, Cells, CodedChunk, DATA_PIECES, Footer, PieceNumber};
use protocol::level::Added;
use protocol::messages::coding::{FetchFooter, FetchPiece, PieceFault, Purpose};
use protocol::{DiskId, Holder, Refusal};
use rpc::CallError;
use runtime::Instant;

use crate::server::Server;

/// A holder has this long for a fetch, though the others are asked much sooner.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// A fetch is slow once it has taken this many times the average, and at least the minimum.
const SLOW_FACTOR: u32 = 4;
const SLOW_DELAY_MIN: Duration = Duration::from_millis(50);
/// Repair's reads wait behind other work by design, so they get longer.
const SLOW_DELAY_MAX: Duration = Duration::from_secs(3);
/// A disk that was slow or out of reach is asked last for this long.
const AVOID_DURATION: Duration = Duration::from_secs(5);

type Source = (PieceNumber, Holder);

#[derive(Default)]
pub(super) struct Latencies {
    /// Of the fetches for readers.
    average: Duration,
    avoided_until: BTreeMap<DiskId, Instant>,
}

impl Latencies {
    fn avoid(&mut self, disk: DiskId) {
        let now = runtime::now();
        self.avoided_until.retain(|_, until| *until > now);
        self.avoided_until.insert(disk, now + AVOID_DURATION);
    }

    fn is_avoided(&self, disk: DiskId) -> bool {
        self.avoided_until.get(&disk).is_some_and(|until| *until > runtime::now())
    }
}

/// Fewer than six pieces could be read.
pub struct Shortfall {
    pub readable: usize,
    pub faults: Vec<PieceFault>,
}

/// One chunk's pieces, wherever they are.
#[derive(Clone, Copy)]
pub struct PieceSet<'a> {
    pub server: &'a Server,
    pub chunk: CodedChunk,
    /// Several may have the same piece.
    pub sources: &'a [Source],
    pub purpose: Purpose,
}

impl PieceSet<'_> {
    /// The same whole blocks of each of the `wanted` data pieces.
    pub async fn gather(self, wanted: &[PieceNumber], blocks: Range<u32>) -> Result<Vec<Bytes>, Shortfall> {
        let layout = self.chunk.layout();
        let answered = |it: &Shortfall| it.readable + it.faults.iter().filter(|fault| !fault.is_late).count();
        match self.gather_at_once(wanted, blocks.clone()).await {
            Err(shortfall)
                if answered(&shortfall) >= DATA_PIECES && blocks.len() > layout.block_bytes() as usize => {}
            outcome => return outcome,
        }
        // More than three pieces may have rotted in this range, but each in another block.
        let mut gathered = vec![Vec::new(); wanted.len()];
        for block in layout.each_block(blocks) {
            let parts = self.gather_at_once(wanted, block).await?;
            gathered.iter_mut().zip(parts).for_each(|(so_far, part)| so_far.extend_from_slice(&part));
        }
        Ok(gathered.into_iter().map(Bytes::from).collect())
    }

    /// Asks for the wanted pieces alone. Once one fails it asks for enough others to make six, and once one is slow, for all.
    async fn gather_at_once(
        self,
        wanted: &[PieceNumber],
        blocks: Range<u32>,
    ) -> Result<Vec<Bytes>, Shortfall> {
        let (mut untried, direct_count) = self.rank(wanted);
        let (mut cells, mut faults) = (Cells::default(), Vec::new());
        let (mut running, mut asked) = (FuturesUnordered::new(), BTreeMap::new());
        let mut slow = pin!(runtime::sleep(self.slow_delay()));
        let (mut is_slow, mut permit) = (false, None);
        let mut is_admitted = self.purpose != Purpose::Client;
        loop {
            let readable = cells.iter().flatten().count();
            if let Some(whole) = wanted.iter().map(|number| cells[number.index()].clone()).collect() {
                return Ok(whole);
            }
            if readable >= DATA_PIECES {
                self.avoid_slow_sources(asked);
                return Ok(self.decode(cells, wanted).await);
            }
            let needs_decoding = is_slow || !faults.is_empty() || direct_count < wanted.len();
            let may_decode = needs_decoding && is_admitted;
            let target_count = match (may_decode, is_slow) {
                (false, _) => direct_count.saturating_sub(faults.len()),
                (true, false) => DATA_PIECES,
                (true, true) => usize::MAX,
            };
            while readable + running.len() < target_count
                && let Some(nth) = untried.pop_front()
            {
                let fetching = self.fetch(&self.sources[nth], blocks.clone());
                running.push(async move { (nth, fetching.await) });
                asked.insert(nth, runtime::now());
            }
            if running.is_empty() && may_decode {
                return Err(Shortfall { readable, faults });
            }
            tokio::select! {
                biased;
                Some((nth, fetched)) = running.next() => {
                    asked.remove(&nth);
                    match fetched {
                        Ok(cell) => cells[self.sources[nth].0.index()] = Some(cell),
                        Err(fault) => faults.push(fault),
                    }
                }
                granted = self.server.coding.decoding_permits.acquire(), if needs_decoding && !may_decode => {
                    permit = granted.ok();
                    is_admitted = true;
                    slow.set(runtime::sleep(self.slow_delay()));
                }
                () = &mut slow, if (!is_slow || permit.is_some()) && !running.is_empty() => {
                    // Once every holder has had its time, a read that still waits for silent ones lets other reads decode.
                    permit.take_if(|_| is_slow);
                    is_slow = true;
                    slow.set(runtime::sleep(self.slow_delay()));
                }
            }
        }
    }

    /// The sources in the order to ask them, and how many at the front are healthy holders of different wanted pieces.
    fn rank(self, wanted: &[PieceNumber]) -> (VecDeque<usize>, usize) {
        let latencies = self.server.coding.latencies.lock();
        let rank = |nth: &usize| {
            let (number, holder) = &self.sources[*nth];
            let is_repeat = self.sources[..*nth].iter().any(|(earlier, _)| earlier == number);
            (latencies.is_avoided(holder.disk), is_repeat, !wanted.contains(number))
        };
        let mut ranked = Vec::from_iter(0..self.sources.len());
        ranked.sort_by_key(|nth| (rank(nth), self.sources[*nth].1.addr != self.server.addr));
        let direct_count = ranked.iter().take_while(|nth| rank(nth) == (false, false, false)).count();
        (ranked.into(), direct_count)
    }

    fn slow_delay(self) -> Duration {
        match self.purpose {
            Purpose::Client => (self.server.coding.latencies.lock().average * SLOW_FACTOR)
                .clamp(SLOW_DELAY_MIN, SLOW_DELAY_MAX),
            Purpose::Repair | Purpose::UrgentRepair | Purpose::Conversion => SLOW_DELAY_MAX,
        }
    }

    fn avoid_slow_sources(self, unanswered: BTreeMap<usize, Instant>) {
        for (nth, _) in unanswered.into_iter().filter(|(_, asked)| asked.elapsed() >= self.slow_delay()) {
            runtime::cover("a slow piece is decoded around");
            self.server.coding.latencies.lock().avoid(self.sources[nth].1.disk);
        }
    }

    async fn decode(self, cells: Cells, wanted: &[PieceNumber]) -> Vec<Bytes> {
        runtime::cover("a piece is decoded");
        let wanted = wanted.to_vec();
        let decoding = async move { wanted.iter().map(|it| coding::decode_cell(&cells, *it)).collect() };
        let data: Option<Vec<_>> = runtime::on_disk_thread(decoding).await;
        let data = data.expect("there are six cells");
        self.server.coding.stats.lock().decoded_bytes_total += (data.len() * data[0].len()) as u64;
        data
    }

    pub async fn fetch(self, source: &Source, range: Range<u32>) -> Result<Bytes, PieceFault> {
        let (Self { server, purpose, .. }, (number, Holder { addr, disk })) = (self, source);
        let (piece, length, began) = (self.chunk.piece(*number), range.len() as u32, runtime::now());
        let fetched = if *addr == server.addr {
            let reading = async { Ok(server.disk(*disk)?.pieces().read(piece, range, purpose).await?) };
            reading.await.map_err(CallError::Refused)
        } else {
            let pool =
                if purpose == Purpose::Client { &server.coding.holders } else { &server.repair.sources };
            let request =
                FetchPiece { added: Added, disk: *disk, piece, position: range.start, length, purpose };
            pool.get(addr).transfer(&request, &[], FETCH_TIMEOUT).await.map(|((), bytes)| bytes)
        };
        let bytes = fetched.map_err(|error| self.note_fault(source, &error))?;
        if bytes.len() != length as usize {
            return Err(self.note_fault(source, &Refusal::Corrupt.into()));
        }
        if purpose == Purpose::Client {
            let mut latencies = server.coding.latencies.lock();
            latencies.average = (latencies.average * 7 + began.elapsed()) / 8;
        }
        Ok(bytes)
    }

    /// Fails unless the footer is of this very chunk.
    pub async fn fetch_footer(self, source: &Source) -> Result<Footer, PieceFault> {
        let (number, Holder { addr, disk }) = source;
        let request = FetchFooter { added: Added, disk: *disk, piece: self.chunk.piece(*number) };
        match self.server.repair.sources.get(addr).call(&request, FETCH_TIMEOUT).await {
            Ok(footer) if footer.chunk == self.chunk => Ok(footer),
            Ok(_) => Err(bad_piece(source, "it was made from other bytes")),
            Err(error) => Err(self.note_fault(source, &error)),
        }
    }

    fn note_fault(self, source: &Source, error: &CallError) -> PieceFault {
        match error {
            CallError::Refused(Refusal::NoReplica) => bad_piece(source, "its server doesn't have it"),
            CallError::Refused(refusal @ (Refusal::NoDisk | Refusal::DiskFailed(_))) => {
                bad_piece(source, &refusal.to_string())
            }
            _ => {
                self.server.coding.latencies.lock().avoid(source.1.disk);
                PieceFault { is_late: true, ..bad_piece(source, &error.to_string()) }
            }
        }
    }
}

pub fn bad_piece((number, holder): &Source, problem: &str) -> PieceFault {
    PieceFault { number: *number, holder: holder.clone(), is_late: false, problem: problem.to_owned() }
}
