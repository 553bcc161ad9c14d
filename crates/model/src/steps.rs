//! What can happen. Each step returns `None` where it can't.

use coordinator::seal::{Evidence, Rest, Witness, choose_end, extend};
use protocol::messages::orders::Testimony;
use protocol::{ChunkIndex, Offset, Summary};

use crate::Shortcut::*;
use crate::log::{Lengths, Log, MOST_CHUNKS};
use crate::promises::dropped_by_second_split;
use crate::state::{Heard, PRIMARY, Process, Read, Row, Seat, Stage, State};
use crate::{Focus, Scope};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Take {
        seat: usize,
    },
    Sync {
        seat: usize,
        chunk: usize,
    },
    /// The process dies. Of what it hadn't synced, the chunks in the bit set `kept` reach the disk anyway.
    Crash {
        seat: usize,
        kept: u8,
    },
    /// Rot, or an old image: the last frame of a chunk no longer verifies. The process may not notice.
    Lose {
        seat: usize,
        chunk: usize,
    },
    Wipe {
        seat: usize,
    },

    Heartbeat,
    End,
    Fence {
        seat: usize,
    },
    /// Like `Fence`, but the last frame of a chunk can't be read.
    FenceAtBadSector {
        seat: usize,
        chunk: usize,
    },
    Seal,

    Expire,
    Skip,
    SendRead,
    Confirm {
        seat: usize,
    },
    AnswerRead,

    Adopt {
        seat: usize,
        chunk: usize,
    },
    Copy {
        chunk: usize,
    },
    Reseal {
        chunk: usize,
    },
}

fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Scope {
    pub(crate) fn all_steps(&self, steps: &mut Vec<Step>) {
        let chunks = 0..self.log.chunks();
        steps.extend([Step::Heartbeat, Step::End, Step::Seal]);
        for seat in 0..3 {
            steps.extend([Step::Take { seat }, Step::Wipe { seat }, Step::Fence { seat }]);
            steps.extend(
                chunks.clone().flat_map(|chunk| [Step::Sync { seat, chunk }, Step::Lose { seat, chunk }]),
            );
            steps.extend((0..1 << chunks.len()).map(|kept| Step::Crash { seat, kept }));
            match self.focus {
                Focus::Freshness => steps.push(Step::Confirm { seat }),
                Focus::Mending => steps.extend(chunks.clone().map(|chunk| Step::Adopt { seat, chunk })),
                Focus::BadSectors => {
                    steps.extend(chunks.clone().map(|chunk| Step::FenceAtBadSector { seat, chunk }))
                }
            }
        }
        match self.focus {
            Focus::Freshness => steps.extend([Step::Expire, Step::Skip, Step::SendRead, Step::AnswerRead]),
            Focus::Mending => {
                steps.extend(chunks.flat_map(|chunk| [Step::Copy { chunk }, Step::Reseal { chunk }]));
            }
            Focus::BadSectors => {}
        }
    }

    pub(crate) fn take(&self, step: Step, state: &mut State) -> Option<()> {
        match step {
            Step::Take { seat } => self.take_frame(state, seat),
            Step::Sync { seat, chunk } => self.sync(&mut state.seats[seat], chunk),
            Step::Crash { seat, kept } => self.crash(&mut state.seats[seat], seat == PRIMARY, kept),
            Step::Lose { seat, chunk } => self.lose(state, seat, chunk),
            Step::Wipe { seat } => self.wipe(state, seat),
            Step::Heartbeat => self.heartbeat(state),
            Step::End => only_if(state.stage == Stage::Active).map(|()| state.stage = Stage::Ending),
            Step::Fence { seat } => self.fence(state, seat),
            Step::FenceAtBadSector { seat, chunk } => self.fence_at_bad_sector(state, seat, chunk),
            Step::Seal => self.seal(state),
            Step::Expire => only_if(!state.expired).map(|()| state.expired = true),
            Step::Skip => self.skip(state),
            Step::SendRead => only_if(state.next_lease.is_some() && state.read == Read::NotSent)
                .map(|()| state.read = Read::Waiting { confirmed: [false; 3] }),
            Step::Confirm { seat } => self.confirm(state, seat),
            Step::AnswerRead => self.answer_read(state),
            Step::Adopt { seat, chunk } => self.adopt(state, seat, chunk),
            Step::Copy { chunk } => self.copy(state, chunk),
            Step::Reseal { chunk } => self.reseal(state, chunk),
        }?;
        state.committed = state.committed.max(self.commit_mark(state));
        Some(())
    }

    /// S5.
    fn commit_mark(&self, state: &State) -> u8 {
        let answered = |seat: Seat| {
            if self.takes(AcknowledgeBeforeSync) { seat.taken } else { self.log.unbroken(seat.synced) }
        };
        let mut answers = state.seats.map(answered);
        answers.sort_unstable();
        answers[usize::from(self.takes(AcknowledgeOnTwo))]
    }

    /// S3 and S4. A batch that the primary sent can arrive at any later time.
    fn take_frame(&self, state: &mut State, seat: usize) -> Option<()> {
        let sent =
            if seat == PRIMARY && !state.expired { self.log.frames() } else { state.seats[PRIMARY].taken };
        let seat = &mut state.seats[seat];
        only_if(seat.process == Process::Named && !seat.fenced && seat.taken < sent)?;
        seat.taken += 1;
        Some(())
    }

    fn sync(&self, seat: &mut Seat, chunk: usize) -> Option<()> {
        only_if(seat.process == Process::Named && seat.synced[chunk] < self.log.prefix(seat.taken)[chunk])?;
        // What is written after a rotten frame can't be reached.
        seat.disk[chunk] += u8::from(seat.disk[chunk] == seat.synced[chunk]);
        seat.synced[chunk] += 1;
        Some(())
    }

    fn crash(&self, seat: &mut Seat, is_primary: bool, kept: u8) -> Option<()> {
        only_if(seat.process == Process::Named)?;
        let taken = self.log.prefix(seat.taken);
        for chunk in (0..MOST_CHUNKS).filter(|chunk| kept & 1 << chunk != 0) {
            only_if(seat.disk[chunk] == seat.synced[chunk] && seat.synced[chunk] < taken[chunk])?;
            seat.disk[chunk] = taken[chunk];
        }
        // Its answers may still be on their way, and so may a primary's batches.
        seat.synced = self.log.prefix(self.log.unbroken(seat.synced));
        if !is_primary {
            seat.taken = self.log.unbroken(seat.synced);
        }
        (seat.process, seat.fenced) = (Process::Restarted, false);
        Some(())
    }

    /// A loss makes no difference until something reads the disk, so it is put off until something could.
    fn spend_a_loss(&self, state: &mut State, seat: usize) -> Option<()> {
        only_if(match state.stage {
            Stage::Active => false,
            Stage::Ending => {
                state.seats[seat].process != Process::Named && state.heard[seat] == Heard::Nothing
            }
            Stage::Sealed => self.focus == Focus::Mending,
        })?;
        state.seats[seat].has_lost_data = true;
        only_if(state.seats.iter().filter(|seat| seat.has_lost_data).count() <= self.losses)
    }

    fn lose(&self, state: &mut State, seat: usize, chunk: usize) -> Option<()> {
        self.spend_a_loss(state, seat)?;
        let seat = &mut state.seats[seat];
        seat.disk[chunk] = seat.disk[chunk].checked_sub(1)?;
        // Its checksum gives it away to whoever reads it.
        seat.current[chunk] = false;
        Some(())
    }

    fn wipe(&self, state: &mut State, seat: usize) -> Option<()> {
        self.spend_a_loss(state, seat)?;
        let seat = &mut state.seats[seat];
        only_if(seat.process == Process::Restarted)?;
        (seat.process, seat.disk, seat.current) =
            (Process::OnNewDisk, Lengths::default(), Default::default());
        Some(())
    }

    fn heartbeat(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Active)?;
        (state.known_commit, state.finished) = (state.committed, state.committed / self.log.whole());
        Some(())
    }

    /// A replica finishes its syncs before it reports. An answer stays good however late it is used.
    fn fence(&self, state: &mut State, seat: usize) -> Option<()> {
        only_if(state.stage == Stage::Ending && state.heard[seat] == Heard::Nothing)?;
        let commit = if seat == PRIMARY { state.committed } else { 0 };
        let (heard, seat) = (&mut state.heard[seat], &mut state.seats[seat]);
        *heard = match seat.process {
            Process::Named if state.expired && self.takes(ForgetAnExpiredLease) => {
                Heard::Live { synced: 0, commit: 0 }
            }
            Process::Named => {
                only_if(seat.synced == self.log.prefix(seat.taken))?;
                Heard::Live { synced: seat.taken, commit }
            }
            Process::Restarted => Heard::Restarted(seat.disk),
            Process::OnNewDisk => Heard::NewDisk,
        };
        seat.fenced = seat.process == Process::Named;
        Some(())
    }

    fn fence_at_bad_sector(&self, state: &mut State, seat: usize, chunk: usize) -> Option<()> {
        self.fence(state, seat)?;
        let Heard::Restarted(mut verified) = state.heard[seat] else { return None };
        verified[chunk] = verified[chunk].checked_sub(1)?;
        state.heard[seat] = Heard::Unreadable { verified, chunk: chunk as u8 };
        Some(())
    }

    /// Whether the witnesses, asked for the frame after the seal's last, all say that they have none.
    fn is_end_certain(&self, state: &State) -> bool {
        let sealed = state.sealed_lengths();
        let Some(last) = sealed.iter().position(|frames| *frames < self.log.whole()) else { return true };
        let prefix = Summary::default();
        let answers = state.heard.map(|heard| match heard {
            Heard::Unreadable { verified, chunk }
                if usize::from(chunk) == last && verified[last] == sealed[last] =>
            {
                Rest::Unknown
            }
            _ => Rest::Verified(prefix),
        });
        extend(prefix, &answers).is_some()
    }

    fn witness(&self, state: &State, heard: Heard) -> Witness {
        let chunks = |lengths| self.log.summaries(lengths, state.finished.into());
        let live = |lengths, commit| Witness::Heard(Testimony::Live { commit, chunks: chunks(lengths) });
        let all_heard = !state.heard.contains(&Heard::Nothing);
        match heard {
            Heard::Nothing if self.takes(TakeSilenceForLoss) => Witness::Destroyed,
            Heard::Nothing => Witness::Silent,
            Heard::NewDisk => Witness::Destroyed,
            Heard::Live { synced, commit } => live(self.log.prefix(synced), self.log.offset(commit)),
            Heard::Restarted(disk) if self.takes(TrustRestartedAsLive) => live(disk, Offset(0)),
            Heard::Restarted(disk) if self.takes(TakeShortestRestarted) && all_heard => live(disk, Offset(0)),
            Heard::Restarted(disk) | Heard::Unreadable { verified: disk, .. } => {
                Witness::Heard(Testimony::Restarted { chunks: chunks(disk) })
            }
        }
    }

    /// S10 to S12.
    fn seal(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Ending)?;
        let verdict = choose_end(&Evidence {
            chunk_size: Log::chunk_size(),
            from: ChunkIndex(state.finished.into()),
            commit: self.log.offset(state.known_commit),
            witnesses: state.heard.map(|heard| self.witness(state, heard)),
            pieced: Vec::new(),
        })?;
        let (finished, sealed) = state.table.split_at_mut(state.finished.into());
        finished.fill(Row { frames: self.log.whole(), holders: [true; 3], ..Row::default() });
        for (row, kept) in sealed.iter_mut().zip(&verdict.chunks) {
            *row = Row { frames: Log::frames_in(kept.summary), holders: kept.held, ..Row::default() };
        }
        let has_live_witness = state.heard.iter().any(|heard| matches!(heard, Heard::Live { .. }));
        only_if(has_live_witness || self.is_end_certain(state) || self.takes(TakeUnreadableForLoss))?;
        if self.takes(KeepChunksPastAHole) && !has_live_witness {
            for (chunk, row) in state.table.iter_mut().enumerate() {
                let verified =
                    |heard: &Heard| if let Heard::Restarted(disk) = heard { disk[chunk] } else { 0 };
                row.frames = state.heard.iter().map(verified).fold(row.frames, u8::max);
            }
        }
        let after = state.table.iter().rposition(|row| row.frames > 0).map_or(0, |last| last as u8 + 1);
        state.finished += verdict.chunks.iter().filter(|kept| kept.finished).count() as u8;
        state.next_lease.get_or_insert(after);
        if self.focus == Focus::Freshness {
            state.table.iter_mut().for_each(|row| row.holders = Default::default());
        }
        (state.stage, state.heard, state.known_commit) = (Stage::Sealed, Default::default(), 0);
        Some(())
    }

    /// S12.
    fn skip(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Ending && state.next_lease.is_none())?;
        let after_restarted = state.heard.iter().find_map(|heard| match heard {
            Heard::Restarted(disk) if self.takes(MoveOnAtARestartedFence) => {
                Some(self.log.summaries(*disk, 0).len())
            }
            _ => None,
        });
        let first = after_restarted.or(state.expired.then_some(MOST_CHUNKS))?;
        state.next_lease = Some(state.finished.max(first as u8));
        Some(())
    }

    /// S15.
    fn confirm(&self, state: &mut State, seat: usize) -> Option<()> {
        let Read::Waiting { confirmed } = &mut state.read else { return None };
        let Seat { process, fenced, .. } = state.seats[seat];
        only_if(
            !fenced && (process == Process::Named || seat != PRIMARY && self.takes(LetRestartedConfirm)),
        )?;
        confirmed[seat] = true;
        Some(())
    }

    fn answer_read(&self, state: &mut State) -> Option<()> {
        only_if(state.read == Read::Waiting { confirmed: [true; 3] })?;
        only_if(
            state.seats[PRIMARY].process == Process::Named && (!state.expired || self.takes(ReadAfterExpiry)),
        )?;
        state.read = Read::Answered;
        Some(())
    }

    /// S11. A replica that matches is cut to length and becomes a holder. One that doesn't stops being one.
    fn adopt(&self, state: &mut State, seat: usize, chunk: usize) -> Option<()> {
        let row = &mut state.table[chunk];
        only_if(
            state.stage == Stage::Sealed && chunk >= state.finished.into() && row.frames > 0 && !row.mended,
        )?;
        let (holds, seat) = (&mut row.holders[seat], &mut state.seats[seat]);
        if seat.process == Process::Named {
            only_if(seat.synced == self.log.prefix(seat.taken))?;
            seat.fenced = true;
        }
        *holds = seat.disk[chunk] >= row.frames || (*holds && self.takes(AdoptWithoutChecking));
        seat.current[chunk] = *holds;
        seat.disk[chunk] = seat.disk[chunk].min(row.frames);
        Some(())
    }

    /// S21, twice over.
    fn copy(&self, state: &mut State, chunk: usize) -> Option<()> {
        only_if(state.seats.iter().any(|seat| seat.current[chunk]))?;
        state.table[chunk] = Row { frames: state.table[chunk].frames, mended: true, ..Row::default() };
        state.seats.iter_mut().for_each(|seat| seat.current[chunk] = false);
        Some(())
    }

    /// S13.
    fn reseal(&self, state: &mut State, chunk: usize) -> Option<()> {
        let Row { frames: before, holders, mended, .. } = state.table[chunk];
        only_if(before > 0 && chunk >= state.finished.into() && holders == [false; 3] && !mended)?;
        // A replica that missed the fence could otherwise sync more after it was examined, and so complete an
        // acknowledgement beyond the new end.
        let is_still = |seat: &Seat| seat.process != Process::Named || seat.fenced;
        only_if(state.seats.iter().all(is_still) || self.takes(ResealWithoutFencing))?;
        let dropped = dropped_by_second_split(self, state);
        let verified = state.seats.map(|seat| seat.disk[chunk].min(before));
        let frames = verified.into_iter().fold(0, u8::max);
        state.table[chunk] =
            Row { frames, holders: verified.map(|it| it == frames), mended: false, resealed: true };
        let changed =
            if frames < before && !self.takes(KeepLaterChunksAtReseal) { MOST_CHUNKS } else { chunk + 1 };
        state.table[chunk + 1..changed].fill(Row::default());
        state.seats.iter_mut().for_each(|seat| seat.current[chunk..changed].fill(false));
        state.dropped = dropped;
        Some(())
    }
}
