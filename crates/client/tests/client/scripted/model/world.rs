//! Honest writers on a file that loses frames in every way that a file can, and a list of every copy that it ever held.

use std::ops::Range;

use protocol::frame::Kind;
use runtime::random_below;
use tallyfs_client::Offset;

use crate::scripted::fake_wide_file::{Stage, WideFile};
use crate::scripted::offset_of;
use crate::scripted::wide_random::{change_a_lease, draw, lease_after, pick};

/// A record's writer, as a letter, and its sequence number.
pub type Id = (char, usize);

/// The one writer that isn't honest, if a test lets it [`lie`](World::lie).
pub const LIAR: char = 'z';

/// A frame that was stored, whatever has become of it.
#[derive(Clone, Copy, Debug)]
pub struct Copy {
    pub id: Id,
    pub offset: Offset,
    /// Its lower bound, if it was resent (S9).
    pub bound: Option<Offset>,
    lease: usize,
    frame: usize,
}

impl Copy {
    /// No seal has cut it, and it isn't a void. It may have been trimmed.
    pub fn is_kept(&self, file: &WideFile) -> bool {
        file.leases[self.lease].frames.get(self.frame).is_some_and(|frame| frame.kind != Kind::Void)
    }

    pub fn is_cut(&self, file: &WideFile) -> bool {
        file.leases[self.lease].frames.len() <= self.frame
    }

    pub fn has_ended_lease(&self, file: &WideFile) -> bool {
        file.leases[self.lease].stage != Stage::Open
    }

    /// Where the next frame of its lease is or would be.
    pub fn end(&self, file: &WideFile) -> Offset {
        file.leases[self.lease].offset_of(self.frame + 1)
    }

    /// Its chunk has no holder left.
    pub fn is_lost(&self, file: &WideFile) -> bool {
        let lease = &file.leases[self.lease];
        lease.lost.contains(&lease.chunk_of(self.frame))
    }

    pub fn is_committed(&self, file: &WideFile) -> bool {
        self.frame < file.leases[self.lease].committed
    }

    /// A reader from the file's present end starts after it.
    pub fn is_before_end(&self, file: &WideFile) -> bool {
        self.is_committed(file) || file.leases[self.lease].stage != Stage::Open
    }
}

#[derive(Clone, Default)]
struct Writer {
    lease: Option<usize>,
    /// For each record that has been sent, a mark of the lease that it was first sent to (W6).
    bounds: Vec<Offset>,
    /// The records that have been sent to this lease, and have no outcome.
    sent: Range<usize>,
    /// Its lease has taken none of its last records, and so takes no later one (S8).
    is_cut_off: bool,
    /// It does nothing for this many of its turns.
    pause: usize,
}

pub struct World {
    writers: Vec<Writer>,
    records_each: usize,
    /// One seal in this many leaves a void.
    void_odds: usize,
    /// One seal in this many loses committed frames.
    cut_odds: usize,
    /// The lease that the liar last used, and its next number there.
    liar: Option<(usize, usize)>,
    pub copies: Vec<Copy>,
}

impl World {
    pub fn new() -> Self {
        let writers = vec![Writer::default(); [1, 3, 12][draw(3)]];
        let [void_odds, cut_odds] = [(); 2].map(|()| [1, 4, usize::MAX][draw(3)]);
        Self {
            records_each: 72 / writers.len(),
            writers,
            void_odds,
            cut_odds,
            liar: None,
            copies: Vec::new(),
        }
    }

    pub fn is_written(&self) -> bool {
        self.writers.iter().all(|writer| writer.sent.start == self.records_each)
    }

    /// Stores a new record that claims to be resent from anywhere, and is numbered below those of the liar's earlier leases.
    pub fn lie(&mut self, file: &mut WideFile) {
        let (lease, sequence) = match self.liar {
            Some(liar @ (lease, _)) if file.leases[lease].is_current() => liar,
            past => {
                let lease = lease_after(file, past.map(|(lease, _)| lease));
                (lease, 1_000_000 - 100 * lease)
            }
        };
        self.liar = Some((lease, sequence + 1));
        if !file.leases[lease].is_full() {
            let (id, frame, mark) =
                ((LIAR, sequence), file.leases[lease].frames.len(), file.leases[lease].mark());
            let bound = Some([Offset(0), Offset(random_below(mark.0 + 1)), mark][draw(3)]);
            let offset = file.store(lease, &format!("{LIAR}{sequence}"), bound);
            self.copies.push(Copy { id, offset, bound, lease, frame });
        }
    }

    pub fn step(&mut self, file: &mut WideFile) {
        let nth = draw(self.writers.len());
        let writer = &mut self.writers[nth];
        if writer.pause > 0 {
            writer.pause -= 1;
            return;
        }
        let Some(lease) = writer.lease.filter(|lease| file.leases[*lease].is_current()) else {
            writer.lease = Some(lease_after(file, writer.lease));
            writer.sent.end = writer.sent.start;
            writer.is_cut_off = false;
            return;
        };
        match draw(40) {
            0..=2 => change_a_lease(file),
            3 | 4 => {
                if let Some(nth) = pick(file, |lease| file.leases[lease].stage != Stage::Finalized) {
                    seal_with_losses(file, nth, self.void_odds, self.cut_odds);
                }
            }
            17 if file.leases[lease].is_concurrent() => hand_over(file),
            5 => writer.is_cut_off = true,
            6 => writer.pause = draw(30),
            // The writer gives up on its oldest record.
            7 if !writer.sent.is_empty() => writer.sent.start += 1,
            8..=12 => file.commit(lease),
            13..=16 if !writer.is_cut_off => {
                file.commit(lease);
                writer.sent.start += draw(writer.sent.len() + 1).max(draw(2) * writer.sent.len());
            }
            _ if file.leases[lease].is_full() => file.seal(lease),
            _ if writer.sent.end < self.records_each => {
                let id = (char::from(b'a' + nth as u8), writer.sent.end);
                let bound = writer.bounds.get(id.1).copied();
                writer.bounds.extend(bound.is_none().then(|| file.leases[lease].mark()));
                writer.sent.end += 1;
                if !writer.is_cut_off {
                    let frame = file.leases[lease].frames.len();
                    let offset = file.store(lease, &format!("{}{}", id.0, id.1), bound);
                    self.copies.push(Copy { id, offset, bound, lease, frame });
                }
            }
            _ => {}
        }
    }
}

/// Closes every open lease, and grants their successor before they have ended.
fn hand_over(file: &mut WideFile) {
    for lease in file.leases.iter_mut().filter(|lease| lease.is_current()) {
        lease.is_closed = true;
        lease.committed = lease.frames.len();
    }
    file.grant();
}

/// Finalizes a lease, perhaps with a void, and perhaps after a loss on all three of its disks.
pub fn seal_with_losses(file: &mut WideFile, nth: usize, void_odds: usize, cut_odds: usize) {
    let lease = &mut file.leases[nth];
    let unrecorded = lease.first_unrecorded()..lease.frames.len();
    if !unrecorded.is_empty() {
        if draw(void_odds) == 0 {
            lease.give_up_on(unrecorded.start + draw(unrecorded.len()));
        }
        if draw(cut_odds) == 0 {
            lease.frames.truncate(unrecorded.start + draw(unrecorded.len()));
            lease.committed = lease.committed.min(lease.frames.len());
        }
    }
    file.end(nth, Stage::Finalized);
}

/// Takes every holder from one of the latest chunks, if that is finalized.
pub fn lose_a_chunk(file: &mut WideFile) {
    let lease = file.leases.iter_mut().rev().filter(|lease| !lease.frames.is_empty()).nth(draw(4));
    if let Some(lease) = lease.filter(|lease| lease.stage == Stage::Finalized) {
        lease.lost.push(lease.chunk_of(draw(lease.frames.len())));
    }
}

/// Trims one chunk, if the first is recorded and finalized.
pub fn trim_a_chunk(file: &mut WideFile) {
    let Some(lease) = file.leases.iter().find(|lease| file.start < lease.chunks().end) else { return };
    let next = file.start.max(lease.chunks().start) + 1;
    if lease.stage == Stage::Finalized {
        let has_more = offset_of(next.0.into(), 0) < lease.offset_of(lease.frames.len());
        file.start = if has_more { next } else { lease.chunks().end };
    } else if next <= lease.chunk_of(lease.first_unrecorded()) && next < lease.chunks().end {
        file.start = next;
    }
}
