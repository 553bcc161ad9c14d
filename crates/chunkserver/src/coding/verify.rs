//! Reading all of a chunk's pieces from their drives, and decoding the chunk from them (S24).

use std::time::Duration;

use futures::future::join_all;
use protocol::coding::{self, BadChunk, Cells, PieceNumber, Stripe, StripeWalker};
use protocol::messages::coding::CheckedPieces;
use protocol::pack::unpack;

use super::gather::{PieceSet, bad_piece};

/// `unpacks` also has every pack decompressed, which tests the chunk's writers rather than its pieces.
pub async fn verify(pieces: PieceSet<'_>, spread_over: Duration, unpacks: bool) -> CheckedPieces {
    let (began, chunk) = (runtime::now(), pieces.chunk);
    let mut checker = Checker { walker: Ok(StripeWalker::new(chunk)), unpacks, found: Found::default() };
    let footers = join_all(Vec::from_iter(pieces.sources.iter().map(|it| pieces.fetch_footer(it)))).await;
    let mut faults = Vec::from_iter(footers.into_iter().map(Result::err));
    for stripe in chunk.layout().stripes() {
        let share_done = f64::from(stripe.in_chunk.start) / f64::from(chunk.digest.length);
        runtime::sleep_until(began + spread_over.mul_f64(share_done)).await;
        let asked = Vec::from_iter(
            (0..faults.len()).filter(|nth| faults[*nth].as_ref().is_none_or(|it| !it.is_late)),
        );
        let fetches = Vec::from_iter(
            asked.iter().map(|nth| pieces.fetch(&pieces.sources[*nth], stripe.in_piece.clone())),
        );
        let mut cells = Cells::default();
        for (nth, fetched) in asked.into_iter().zip(join_all(fetches).await) {
            match fetched {
                Ok(cell) => cells[pieces.sources[nth].0.index()] = Some(cell),
                Err(fault) => faults[nth] = Some(fault),
            }
        }
        checker = runtime::on_disk_thread(async move { checker.check(&stripe, &cells) }).await;
    }
    for (source, fault) in pieces.sources.iter().zip(&mut faults) {
        if checker.found.mismatched.contains(&source.0) {
            *fault = Some(bad_piece(source, "it isn't what the other pieces decode to"));
        }
    }
    CheckedPieces {
        faults: faults.into_iter().flatten().collect(),
        is_decoded: checker.walker.and_then(StripeWalker::finish).is_ok(),
        undecodable_pack: checker.found.undecodable_pack,
    }
}

struct Checker {
    walker: Result<StripeWalker, BadChunk>,
    unpacks: bool,
    found: Found,
}

#[derive(Default)]
struct Found {
    mismatched: Vec<PieceNumber>,
    undecodable_pack: Option<u32>,
}

impl Checker {
    fn check(mut self, stripe: &Stripe, cells: &Cells) -> Self {
        self.walker = self.walker.and_then(|mut walker| {
            let (data, mismatched) = coding::decode_from_parity(cells).ok_or(BadChunk)?;
            walker.feed(stripe, &data, |position, header, payload| {
                if self.unpacks
                    && header.pack.is_some_and(|pack| unpack(pack, payload.to_vec().into()).is_err())
                {
                    self.found.undecodable_pack.get_or_insert(position);
                }
            })?;
            self.found.mismatched.extend(mismatched);
            Ok(walker)
        });
        self
    }
}
