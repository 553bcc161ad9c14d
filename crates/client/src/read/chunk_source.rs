//! Turning a read plan's extents into bytes, with fetches kept in flight ahead of the decoder.

use std::collections::VecDeque;

use bytes::Bytes;
use protocol::{Handle, Holder, Offset};
use runtime::Task;

use super::fetch::Preference;
use super::plan::{Extent, ReadPlan};
use super::read_ahead::{ReadAhead, Share};
use crate::{Client, Error};

/// The only stage of a reader that deals with replicas.
pub struct ChunkSource {
    client: Client,
    preference: Preference,
    read_ahead: ReadAhead,
    /// The extents that are being fetched, and then those that are still to be.
    fetches: VecDeque<(Extent, Fetch)>,
    extents: VecDeque<Extent>,
    /// Some replica gave bad bytes for the next frame, so that frame is to be fetched whole from a single replica.
    refetches_frame: bool,
}

enum Fetch {
    Done((Bytes, Holder)),
    Running(Task<Result<(Bytes, Holder), Error>>),
}

/// What one replica gave for an extent. The bytes are unverified, and may be too few.
pub struct Piece {
    pub extent: Extent,
    pub bytes: Bytes,
    holder: Holder,
}

impl ChunkSource {
    pub fn new(client: Client, preference: Preference, read_ahead: ReadAhead) -> Self {
        Self {
            client,
            preference,
            read_ahead,
            fetches: VecDeque::new(),
            extents: VecDeque::new(),
            refetches_frame: false,
        }
    }

    /// Where the next piece starts, or `None` if the plan has been used up.
    pub fn next_offset(&self) -> Option<Offset> {
        self.fetches.front().map(|(extent, _)| extent).or(self.extents.front()).map(Extent::start)
    }

    /// Takes a new plan, once the last one has been used up or dropped.
    pub async fn begin(&mut self, mut plan: ReadPlan) -> Result<(), Error> {
        if let Some(first) = plan.extents.front_mut() {
            if self.refetches_frame {
                plan.inline_bytes = Some(self.client.fetch_frame(&first.replicas, first.from).await?);
            }
            if let Some((mut bytes, holder)) = plan.inline_bytes {
                let piece = first.split_to(bytes.len() as u32);
                bytes.truncate((piece.to - piece.from) as usize);
                self.fetches.push_back((piece, Fetch::Done((bytes, holder))));
                plan.extents.pop_front_if(|first| first.from == first.to);
            }
        }
        self.extents = plan.extents;
        self.refetches_frame = false;
        Ok(())
    }

    /// The plan's next piece, if it has one.
    pub async fn next(&mut self) -> Result<Option<Piece>, Error> {
        self.start_fetches();
        let Some((extent, fetch)) = self.fetches.pop_front() else { return Ok(None) };
        let (bytes, holder) = match fetch {
            Fetch::Done(fetched) => fetched,
            Fetch::Running(task) => task.await?,
        };
        Ok(Some(Piece { extent, bytes, holder }))
    }

    /// Reports the replica whose piece didn't verify. The caller then drops the plan.
    pub fn handle_damage(&mut self, piece: &Piece) {
        self.client.report_damage(piece.extent.replicas.handle, &piece.holder);
        self.refetches_frame = true;
    }

    /// Leaves out the rest of a chunk, in which a pad has been found.
    pub fn handle_pad(&mut self, handle: Handle) {
        while self.fetches.pop_front_if(|(extent, _)| extent.replicas.handle == handle).is_some() {}
        self.extents.pop_front_if(|extent| extent.replicas.handle == handle);
    }

    pub fn drop_plan(&mut self) {
        self.fetches.clear();
        self.extents.clear();
    }

    fn start_fetches(&mut self) {
        let Share { reads, read_bytes } = self.read_ahead.share(self.client.config());
        while self.fetches.len() < reads
            && let Some(extent) = self.extents.front_mut()
        {
            let in_cell = extent.replicas.slice_at(extent.from).map(|slice| slice.in_piece.len() as u32);
            let piece = extent.split_to(read_bytes.min(in_cell.unwrap_or(u32::MAX)));
            self.extents.pop_front_if(|extent| extent.from == extent.to);
            let length = piece.to - piece.from;
            let fetch =
                self.client.clone().fetch_bytes(piece.replicas.clone(), piece.from, length, self.preference);
            self.fetches.push_back((piece, Fetch::Running(Task::spawn(fetch))));
        }
    }
}
