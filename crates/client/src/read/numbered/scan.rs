//! What a numbered reader gives to the duplicate filter: the frames in the order of their numbers, and where it needn't look back.
//!
//! A resend's first copy is in a lease that precedes its own, and so has a lower number (T3). So a reader can take every
//! offset for passed, until it learns that it is going to read that offset itself. That is why a bare number is a whole cursor.

use std::collections::VecDeque;

use protocol::{Offset, RecordNumber, Version};

use super::restored::{Restored, Verdict};
use super::run_scan::RunScanner;
use crate::Error;
use crate::read::dedup::FrameSource;
use crate::read::file_scan::FrameBatch;
use crate::read::frame::{Frame, pop_records};
use crate::read::offset_set::OffsetSet;
use crate::read::plan::Finality;
use crate::read::position::Position;
use crate::read::source_file::SourceFile;

pub struct NumberedScanner {
    source: SourceFile,
    runs: RunScanner,
    restored: Vec<Restored>,
    keeps_order: bool,
    /// The rest of the last batch, and where that is from.
    unjudged: VecDeque<Frame>,
    lease: Option<Version>,
    lease_floor: Offset,
    /// It has passed every offset.
    position: Position,
    first_number: RecordNumber,
    /// The offsets that may have a record below `first_number`.
    before_start: OffsetSet,
    /// What has been taken from those since the filter last asked.
    newly_ahead: OffsetSet,
    /// The catalog has been asked about the numbers from this chunk on.
    asked_from: Offset,
}

impl NumberedScanner {
    /// `source` hides the offsets that reopened seals have filled.
    pub fn new(source: &SourceFile, runs: RunScanner, keeps_order: bool) -> Self {
        let position = Position::before(Offset(u64::MAX));
        Self {
            source: source.clone(),
            restored: source.hidden.ranges().iter().map(|it| Restored::new(source, it.clone())).collect(),
            keeps_order,
            unjudged: VecDeque::new(),
            lease: None,
            lease_floor: Offset(0),
            first_number: runs.next_number(),
            before_start: position.passed(),
            newly_ahead: OffsetSet::default(),
            asked_from: Offset(0),
            position,
            runs,
        }
    }

    async fn try_next(&mut self) -> Result<Option<FrameBatch>, Error> {
        if self.unjudged.is_empty() {
            let Some(FrameBatch { frames, lease, lease_floor, .. }) = self.runs.next().await? else {
                return Ok(None);
            };
            self.unjudged = frames.into();
            self.lease = lease;
            self.lease_floor = lease_floor;
        }
        let first = self.unjudged.front().filter(|first| !self.restored.iter().any(|it| it.contains(first)));
        if let Some(offset) = first.map(|first| first.offset).filter(|it| self.before_start.contains(*it)) {
            self.enter(offset).await?;
        }
        let frames = if self.restored.is_empty() {
            std::mem::take(&mut self.unjudged).into()
        } else {
            Box::pin(self.judge()).await?
        };
        Ok(Some(FrameBatch {
            frames,
            lease: self.lease,
            finality: Finality::Final,
            lease_floor: self.lease_floor,
        }))
    }

    /// Notes that the reader has come to `offset`, and so will read the rest of its chunk, or of its concurrent lease.
    async fn enter(&mut self, offset: Offset) -> Result<(), Error> {
        let lease_end =
            self.runs.concurrent(self.lease).map(|it| self.source.chunk_size.start_of(it.chunks.end));
        let mut ahead = offset..lease_end.unwrap_or(self.source.chunk_end(offset));
        if ahead.end > self.asked_from {
            let lowest_beyond = self.source.lowest_number_from(ahead.end).await?;
            self.asked_from = ahead.end;
            if lowest_beyond >= self.first_number {
                ahead.end = Offset(u64::MAX);
            }
        }
        self.before_start
            .within(ahead.clone())
            .ranges()
            .iter()
            .for_each(|it| self.newly_ahead.insert(it.clone()));
        self.before_start.remove(ahead);
        Ok(())
    }

    /// Takes the next frames, without the records that a reopened seal has made duplicates.
    async fn judge(&mut self) -> Result<Vec<Frame>, Error> {
        let mut frames = Vec::new();
        while let Some(frame) = self.unjudged.front() {
            let mut verdict = None;
            for restored in self.restored.iter_mut().filter(|it| it.concerns(frame)) {
                match restored.judge(frame).await {
                    Err(_) if !frames.is_empty() => return Ok(frames),
                    judged => verdict = verdict.max(Some(judged?)),
                }
            }
            if verdict == Some(Verdict::Overtaken) && self.keeps_order {
                return if frames.is_empty() {
                    Err(Error::OutOfOrder { offset: frame.offset })
                } else {
                    Ok(frames)
                };
            }
            let taken = pop_records(&mut self.unjudged, if verdict.is_some() { 1 } else { u32::MAX });
            frames.extend(taken.filter(|_| verdict != Some(Verdict::Duplicate)));
        }
        Ok(frames)
    }
}

impl FrameSource for NumberedScanner {
    async fn next(&mut self) -> Result<Option<FrameBatch>, Error> {
        loop {
            match self.try_next().await {
                Err(error) if self.follows() && error.is_transient() => {
                    runtime::sleep(self.source.client.config().backoff_max).await;
                }
                next => return next,
            }
        }
    }

    fn position(&self) -> &Position {
        &self.position
    }

    fn next_number(&self) -> Option<RecordNumber> {
        self.unjudged.front().map_or(Some(self.runs.next_number()), |frame| frame.number)
    }

    fn newest_lease(&self) -> Option<Version> {
        Some(self.runs.newest_lease)
    }

    fn take_newly_ahead(&mut self) -> OffsetSet {
        std::mem::take(&mut self.newly_ahead)
    }

    fn follows(&self) -> bool {
        self.runs.follows()
    }

    fn has_passed_void(&self) -> bool {
        self.holes_end() > Offset(0)
    }

    fn holes_end(&self) -> Offset {
        self.runs.holes_end()
    }

    fn overlaps_of(&self, lease: Option<Version>) -> &[Version] {
        self.runs.concurrent(lease).map_or(&[], |lease| &lease.overlaps)
    }
}
