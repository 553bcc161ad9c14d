//! Which resends a primary stores, and where it has put them (S9).

use std::collections::BTreeMap;
use std::ops::Range;

use protocol::frame::{Header, Kind};
use protocol::messages::heartbeat::{Marks, Resends};
use protocol::{Offset, TokenId};

use crate::{Config, Instant};

pub(crate) struct ResendWindow {
    /// What the lease was granted with.
    resends: Resends,
    lease_start: Offset,
    closes_at: Option<Instant>,
    is_closed: bool,
    marked: Option<Range<Offset>>,
    /// How many marked frames each token has had stored.
    counts: BTreeMap<TokenId, usize>,
    total: usize,
}

impl ResendWindow {
    pub fn new(resends: Resends, lease_start: Offset) -> Self {
        Self {
            resends,
            lease_start,
            closes_at: None,
            is_closed: false,
            marked: None,
            counts: BTreeMap::new(),
            total: 0,
        }
    }

    /// The bound of a frame that may have a copy in an earlier lease. A lease stores no record twice, so a resend whose bound
    /// is within this one is a first copy.
    pub fn earlier_bound(&self, frame: &Header) -> Option<Offset> {
        let Kind::Resent { look_back_to } = frame.kind else { return None };
        Some(look_back_to).filter(|bound| *bound < self.lease_start)
    }

    /// Whether the leader can say what became of a frame that this lease won't store.
    pub fn is_for_leader(&self, frame: &Header) -> bool {
        self.resends != Resends::Any && self.earlier_bound(frame).is_some()
    }

    /// Whether all these frames, which the lease doesn't have yet, may be stored.
    pub fn admits(&self, frames: &[Header], token: Option<TokenId>, config: &Config) -> bool {
        let bounds = || frames.iter().filter_map(|frame| self.earlier_bound(frame));
        let Some(lowest) = bounds().min() else { return true };
        match self.resends {
            Resends::Any => true,
            Resends::Refused => false,
            Resends::Window { floor, .. } => {
                let count = bounds().count();
                let is_within_share = token.is_none_or(|token| {
                    self.counts.get(&token).unwrap_or(&0) + count <= config.marked_frames_per_token
                });
                let has_room = is_within_share && self.total + count <= config.marked_frames;
                !self.is_closed && floor <= lowest && has_room
            }
        }
    }

    /// Notes a frame that is stored with its mark.
    pub fn handle_marked(&mut self, offsets: Range<Offset>, token: Option<TokenId>) {
        self.marked = Some(self.marked.as_ref().map_or(offsets.start, |marked| marked.start)..offsets.end);
        self.total += 1;
        if let Some(token) = token {
            *self.counts.entry(token).or_default() += 1;
        }
    }

    /// Takes the lease's terms as the coordinator now has them. Writers get a while longer after the earlier leases are final,
    /// or under load most of them would come too late, and all ask the leader at once.
    pub fn update(&mut self, resends: Resends, config: &Config, now: Instant) {
        if let Resends::Window { is_closing: true, .. } = resends {
            self.closes_at.get_or_insert(now + config.window_closing_delay);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.is_closed |= self.closes_at.is_some_and(|time| time <= now);
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// `None` if the lease has had no window.
    pub fn report(&self) -> Option<Marks> {
        let marks = Marks { offsets: self.marked.clone(), is_closed: self.is_closed };
        matches!(self.resends, Resends::Window { .. }).then_some(marks)
    }
}
