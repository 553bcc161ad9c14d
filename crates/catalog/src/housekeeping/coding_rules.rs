//! Which chunks are to be erasure coded.

use protocol::level::Feature;
use protocol::messages::coding::{CodingInfo, CodingRule, SetCoding};
use protocol::{FileId, FilePath, Refusal};

use super::retention::ROW_TIME_RESOLUTION;
use crate::{Catalog, ROOT, Row, Uptime};

/// A shorter chunk stays replicated, since nine small files would cost more seeks than their space is worth.
const CODED_BYTES_MIN: u32 = 6 << 20;

/// What a file's rule asks of its chunks. A file in the trash has none, so its chunks stay as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodingGoal(Option<CodingRule>);

impl CodingGoal {
    /// No rule reaches a file in the trash, or a purged one that a snapshot keeps.
    pub fn is_beyond_rules(self) -> bool {
        self.0.is_none()
    }
}

/// How a chunk should be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Replicas,
    Pieces,
    /// It is left as it is.
    Either,
}

impl Catalog {
    pub fn has_coding_rules(&self) -> bool {
        self.coding_rules.iter().next().is_some()
    }

    pub fn coding_goal(&self, file: FileId) -> CodingGoal {
        let rule = || self.coding_rules.nearest(self.ancestors(file)).map_or(CodingRule::Off, |it| it.1);
        CodingGoal(self.is_within(file, ROOT).then(rule))
    }

    /// A chunk that is coded stays so if its rule is only given a longer delay.
    pub fn wanted_form(&self, goal: CodingGoal, file: FileId, row: &Row, now: Uptime) -> Form {
        let age_min = now.since(row.finished() + ROW_TIME_RESOLUTION);
        match goal.0 {
            Some(CodingRule::Off) => Form::Replicas,
            Some(CodingRule::After(delay))
                if age_min >= Some(delay) && self.is_worth_coding(row) && self.is_immutable(file, row) =>
            {
                Form::Pieces
            }
            Some(CodingRule::After(_)) | None => Form::Either,
        }
    }

    /// Where chunks are smaller than usual, the threshold shrinks in proportion.
    fn is_worth_coding(&self, row: &Row) -> bool {
        row.digest().length >= CODED_BYTES_MIN.min(self.chunk_size().bytes() / 32 * 3)
    }

    /// Whether no seal can change the chunk's bytes any more. Sealing again, and reopening, work only on replicas (S11, S13).
    pub(super) fn is_immutable(&self, file: FileId, row: &Row) -> bool {
        let handle = row.handle(file);
        !self.is_provisional(handle) && (row.digest().padded || self.seal_end(handle.lease).is_none())
    }

    /// This visits every chunk at or beneath `path`, so it belongs on a clone, and on a thread.
    pub fn coding_info(&self, path: &FilePath, now: Uptime) -> Result<CodingInfo, Refusal> {
        let top = self.resolve(path)?;
        let mut info = CodingInfo::default();
        if let Some((set_on, rule)) = self.coding_rules.nearest(self.ancestors(top)) {
            info.rule = rule;
            info.set_on = self.path_of(set_on).parse().ok();
        }
        let mut unvisited = vec![(top, info.rule)];
        while let Some((id, inherited)) = unvisited.pop() {
            let rule = self.coding_rules.on(id).unwrap_or(inherited);
            unvisited.extend(self.children(id, None).map(|child| (child, rule)));
            for (row, pieces) in self.table.rows_with_pieces(id) {
                let bytes = u64::from(row.digest().length);
                let wanted = self.wanted_form(CodingGoal(Some(rule)), id, &row, now);
                if pieces.is_some() {
                    info.coded_bytes += bytes;
                    info.bytes_to_replicate += if wanted == Form::Replicas { bytes } else { 0 };
                } else {
                    info.replicated_bytes += bytes;
                    info.bytes_to_code += if wanted == Form::Pieces { bytes } else { 0 };
                }
            }
        }
        Ok(info)
    }

    pub(super) fn set_coding(&mut self, SetCoding { path, rule, .. }: SetCoding) -> Result<(), Refusal> {
        self.require(Feature::Coding)?;
        let node = self.resolve(&path)?;
        self.coding_rules.set(node, rule);
        Ok(())
    }
}
