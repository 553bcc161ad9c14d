//! Making one piece of a chunk, from its replicas or from its other pieces (S24).
//!
//! A piece is stored only once it is known to stand for the bytes that the chunk's digest describes. Either this server has
//! encoded the whole chunk, or the piece has the checksum that another piece's footer gives for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::coding::{DATA_PIECES, Encoder, Footer, PIECES, PieceNumber, Stripe};
use protocol::messages::chunkserver_control::{Adopt, CopyState, MakeCopy};
use protocol::messages::coding::{MakePiece, PieceFault, Purpose, VerifyPieces};
use protocol::messages::replication::Fetch;
use protocol::{Holder, Refusal};
use store::{Store, StoreError};

use super::copy::{QUEUE_TIMEOUT, busy, copy_permit};
use super::copy_jobs::{JobKey, Urgency};
use super::frame_fetcher::{FrameFetcher, NoFrame};
use crate::coding::gather::{PieceSet, Shortfall};
use crate::coding::verify::verify;
use crate::server::Server;

/// A replica that takes longer than this for a cell is given up on, for the slower way that can use all the replicas.
const CELL_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn make_piece(server: Arc<Server>, request: MakePiece) -> Result<CopyState, Refusal> {
    let key = JobKey::Piece(request.disk, request.chunk.piece(request.number), request.log_position.index);
    let making = |urgency| {
        let (server, request) = (server.clone(), request.clone());
        async move {
            let store = &server.disk(request.disk)?;
            store
                .unless_hung(Job { server: &server, store, request: &request, urgency: &urgency }.run())
                .await
        }
    };
    server.repair.copy_jobs.begin_or_join(key, request.purpose == Purpose::UrgentRepair, making).await
}

pub async fn verify_pieces(server: Arc<Server>, request: VerifyPieces) -> Result<CopyState, Refusal> {
    let VerifyPieces { log_position, chunk, pieces, spread_over, purpose, .. } = request;
    let disks: [_; PIECES] = Vec::from_iter(pieces.iter().map(|holder| holder.disk))
        .try_into()
        .map_err(|_| Refusal::Invalid("a verification names nine pieces".to_owned()))?;
    let verifying = |urgency| {
        let (server, sources) = (server.clone(), Vec::from_iter(PieceNumber::all().zip(pieces)));
        async move {
            let _permit =
                copy_permit(&server, &urgency, runtime::now() + QUEUE_TIMEOUT + spread_over).await?;
            let pieces = PieceSet { server: &server, chunk, sources: &sources, purpose };
            let checked = verify(pieces, spread_over, false).await;
            let is_sound = checked.is_decoded && checked.faults.is_empty();
            Ok(if is_sound { CopyState::Done } else { blame(&checked.faults) })
        }
    };
    let key = JobKey::Verification(chunk.handle, disks, log_position.index);
    server.repair.copy_jobs.begin_or_join(key, false, verifying).await
}

fn source_failure(faults: &[PieceFault]) -> Failure {
    if faults.iter().any(|fault| fault.is_late) {
        Failure::Sources(Ok(blame(faults)))
    } else {
        Failure::MISSING
    }
}

fn blame(faults: &[PieceFault]) -> CopyState {
    let lacking = faults.iter().filter(|fault| !fault.is_late).map(|fault| fault.holder.disk).collect();
    CopyState::SourcesLate { lacking }
}

#[derive(Clone, Copy)]
struct Job<'a> {
    server: &'a Server,
    store: &'a Store,
    request: &'a MakePiece,
    urgency: &'a Urgency,
}

/// A way to get a piece's cells. The first two move a sixth of what the last does.
enum Method<'a> {
    Copy(&'a (PieceNumber, Holder), Footer),
    CutFromReplica(&'a Holder, Footer),
    Encode(WholeChunk<'a>, Box<Encoder>),
}

enum WholeChunk<'a> {
    /// With the frames that have been fetched beyond the last stripe.
    Replicas(Box<FrameFetcher<'a>>, BytesMut),
    Pieces,
}

enum Failure {
    /// The sources didn't give the bytes, and another method may. This is the answer if none does.
    Sources(Result<CopyState, Refusal>),
    Target(StoreError),
}

impl Failure {
    const MISSING: Self = Self::Sources(Err(Refusal::NoReplica));
}

impl<'a> Job<'a> {
    async fn run(self) -> Result<CopyState, Refusal> {
        let Self { server, store, request, urgency } = self;
        let (name, deadline) =
            (request.chunk.piece(request.number), runtime::now() + QUEUE_TIMEOUT + request.spread_over);
        let guard = server.repair.chunk_locks.lock(request.disk, name.handle);
        let guard = runtime::timeout_at(deadline, guard).await.map_err(|_| busy())?;
        guard.note_adopt(request.log_position.index);
        server.persist_log_position(request.log_position, store).await?;
        if store.pieces().has(name)
            && store
                .pieces()
                .adopt(name, self.purpose())
                .await
                .is_ok_and(|footer| footer.chunk == request.chunk)
        {
            runtime::cover("a piece's target had it already");
            return Ok(CopyState::Done);
        }
        let _permit = copy_permit(server, urgency, deadline).await?;
        let (copy, mut answer) = (self.as_copy(), Err(Refusal::NoReplica));
        for method in self.methods(&copy).await {
            match self.write(method).await {
                Ok(()) => {
                    server.coding.stats.lock().pieces_made_total += 1;
                    return Ok(CopyState::Done);
                }
                Err(Failure::Sources(outcome)) => answer = answer.or(outcome),
                Err(Failure::Target(StoreError::BadCopy(_))) => {
                    runtime::cover("a piece was cut from bad bytes")
                }
                Err(Failure::Target(error)) => return Err(error.into()),
            }
        }
        answer
    }

    /// The methods that the sources allow, cheapest first.
    async fn methods(self, copy: &'a MakeCopy) -> Vec<Method<'a>> {
        let MakePiece { chunk, number, ref replicas, ref pieces, disk, .. } = *self.request;
        let same = pieces.iter().find(|(other, holder)| *other == number && holder.disk != disk);
        let replica = replicas.iter().cycle().nth(number.index()).filter(|_| !number.is_parity());
        let mut methods = Vec::new();
        if (same.is_some() || replica.is_some())
            && let Some(mut footer) = self.first_footer().await
        {
            footer.number = number;
            methods.extend(same.map(|source| Method::Copy(source, footer)));
            methods.extend(replica.map(|holder| Method::CutFromReplica(holder, footer)));
        }
        let encode = |source| Method::Encode(source, Box::new(Encoder::new(chunk)));
        if !replicas.is_empty() {
            let mut fetcher = FrameFetcher::new(self.server, copy, self.urgency, Default::default());
            fetcher.is_conversion = self.purpose() == Purpose::Conversion;
            methods.push(encode(WholeChunk::Replicas(Box::new(fetcher), BytesMut::new())));
        }
        methods.extend((!pieces.is_empty()).then(|| encode(WholeChunk::Pieces)));
        methods
    }

    async fn first_footer(self) -> Option<Footer> {
        let mut asking =
            FuturesUnordered::from_iter(self.request.pieces.iter().map(|it| self.pieces().fetch_footer(it)));
        loop {
            if let Ok(footer) = asking.next().await? {
                return Some(footer);
            }
        }
    }

    async fn write(self, mut method: Method<'a>) -> Result<(), Failure> {
        let MakePiece { chunk, number, spread_over, .. } = *self.request;
        let began = runtime::now();
        let receiving = self.store.pieces().receive(chunk.piece(number), self.purpose());
        let mut incoming = receiving.await.map_err(Failure::Target)?;
        for stripe in chunk.layout().stripes() {
            let share_done = f64::from(stripe.in_chunk.start) / f64::from(chunk.digest.length);
            runtime::sleep_until(began + spread_over.mul_f64(share_done)).await;
            let cell = self.next_cell(&mut method, stripe).await?;
            incoming = incoming.write(cell).await.map_err(Failure::Target)?;
        }
        let footer = match method {
            Method::Copy(_, footer) | Method::CutFromReplica(_, footer) => footer,
            Method::Encode(_, encoder) => {
                Footer { chunk, number, checksums: encoder.finish().map_err(|_| Failure::MISSING)? }
            }
        };
        incoming.finish(footer).await.map_err(Failure::Target)
    }

    async fn next_cell(self, method: &mut Method<'a>, stripe: Stripe) -> Result<Bytes, Failure> {
        match method {
            Method::Copy(source, _) => {
                self.pieces().fetch(source, stripe.in_piece).await.map_err(|fault| source_failure(&[fault]))
            }
            Method::CutFromReplica(holder, _) => self.cut_cell(holder, &stripe).await.ok_or(Failure::MISSING),
            Method::Encode(source, encoder) => {
                let data = self.next_stripe(source, &stripe).await?;
                let mut moved = std::mem::replace(&mut **encoder, Encoder::new(self.request.chunk));
                let cells;
                (cells, **encoder) =
                    runtime::on_disk_thread(async move { (moved.encode(&stripe, data), moved) }).await;
                Ok(cells.map_err(|_| Failure::MISSING)?.swap_remove(self.request.number.index()))
            }
        }
    }

    /// The bytes are unverified, since frames cross the ends of cells.
    async fn cut_cell(self, Holder { addr, disk }: &Holder, stripe: &Stripe) -> Option<Bytes> {
        let (mut wanted, mut cell) = (stripe.cell_in_chunk(self.request.number), BytesMut::new());
        while !wanted.is_empty() {
            let fetch = Fetch {
                disk: *disk,
                handle: self.request.chunk.handle,
                position: wanted.start,
                length: wanted.len() as u32,
                timeout: CELL_TIMEOUT,
                is_urgent: self.urgency.initialized(),
                is_conversion: (self.purpose() == Purpose::Conversion).into(),
            };
            let (_, bytes) =
                self.server.repair.sources.get(addr).transfer(&fetch, &[], CELL_TIMEOUT).await.ok()?;
            wanted.start += Some(bytes.len()).filter(|length| (1..=wanted.len()).contains(length))? as u32;
            cell.extend_from_slice(&bytes);
        }
        Some(stripe.fill_cell(cell.freeze()))
    }

    async fn next_stripe(
        self,
        source: &mut WholeChunk<'a>,
        stripe: &Stripe,
    ) -> Result<[Bytes; DATA_PIECES], Failure> {
        let WholeChunk::Replicas(fetcher, fetched) = source else {
            let wanted = Vec::from_iter(PieceNumber::data());
            let data = self.pieces().gather(&wanted, stripe.in_piece.clone()).await;
            let data = data.map_err(|Shortfall { faults, .. }| source_failure(&faults))?;
            return Ok(data.try_into().expect("all six were wanted"));
        };
        while fetched.len() < stripe.in_chunk.len() {
            match fetcher.next_frames().await {
                Ok(Some(frames)) => fetched.extend_from_slice(&frames),
                Ok(None) | Err(NoFrame::Missing) => return Err(Failure::MISSING),
                Err(NoFrame::Late { lacking }) => {
                    return Err(Failure::Sources(Ok(CopyState::SourcesLate { lacking })));
                }
            }
        }
        Ok(stripe.cut(fetched.split_to(stripe.in_chunk.len()).freeze()))
    }

    fn purpose(self) -> Purpose {
        if self.urgency.initialized() { Purpose::UrgentRepair } else { self.request.purpose }
    }

    fn pieces(self) -> PieceSet<'a> {
        let Self { server, request, .. } = self;
        PieceSet { server, chunk: request.chunk, sources: &request.pieces, purpose: self.purpose() }
    }

    /// The copy that would fetch the same frames from the replicas.
    fn as_copy(self) -> MakeCopy {
        let MakePiece { log_position, disk, chunk, spread_over, .. } = *self.request;
        let (handle, version, digest) = (chunk.handle, chunk.version, chunk.digest);
        MakeCopy {
            adopt: Adopt {
                log_position,
                disk,
                handle,
                version,
                digest,
                preserves_longer: false,
                frame_key: None,
            },
            sources: self.request.replicas.clone(),
            route: Vec::new(),
            spread_over,
            is_urgent: self.urgency.initialized(),
            is_prefix: false,
        }
    }
}
