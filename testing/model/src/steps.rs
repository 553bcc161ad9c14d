//! The model's transitions. Each returns `None` in a state where it can't happen.

use coordinator::lease::seal::{ReplicaReport, SealInput, choose_end};
use coordinator::recovery::denials::Source;
use coordinator::recovery::walk::{Continuation, extend};
use protocol::messages::chunkserver_control::FenceReply;
use protocol::{ChunkDigest, ChunkIndex, Offset};

use crate::Shortcut::*;
use crate::log::{CHUNKS_MAX, Lengths, Log};
use crate::machines::{self, Input, Memory};
use crate::promises::dropped_by_second_split;
use crate::state::{PRIMARY, Process, Read, Replica, Report, Row, Stage, State};
use crate::{Focus, Scope};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Take {
        replica: usize,
    },
    Sync {
        replica: usize,
        chunk: usize,
    },
    /// The process dies. Of what it hadn't synced, the chunks in the bit set `kept` reach the disk anyway.
    Crash {
        replica: usize,
        kept: u8,
    },
    /// Rot, or an old image: the last frame of a chunk no longer verifies. The process may not notice.
    Lose {
        replica: usize,
        chunk: usize,
    },
    Wipe {
        replica: usize,
    },

    Heartbeat,
    End,
    Fence {
        replica: usize,
    },
    /// Like `Fence`, but the last frame of a chunk can't be read.
    FenceAtBadSector {
        replica: usize,
        chunk: usize,
    },
    Seal,

    Expire,
    Skip,
    SendRead,
    Confirm {
        replica: usize,
    },
    AnswerRead,

    Adopt {
        replica: usize,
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
        for replica in 0..3 {
            steps.extend([Step::Take { replica }, Step::Wipe { replica }, Step::Fence { replica }]);
            steps.extend(
                chunks
                    .clone()
                    .flat_map(|chunk| [Step::Sync { replica, chunk }, Step::Lose { replica, chunk }]),
            );
            steps.extend((0..1 << chunks.len()).map(|kept| Step::Crash { replica, kept }));
            match self.focus {
                Focus::Freshness => steps.push(Step::Confirm { replica }),
                Focus::Repair => steps.extend(chunks.clone().map(|chunk| Step::Adopt { replica, chunk })),
                Focus::BadSectors => {
                    steps.extend(chunks.clone().map(|chunk| Step::FenceAtBadSector { replica, chunk }))
                }
            }
        }
        match self.focus {
            Focus::Freshness => steps.extend([Step::Expire, Step::Skip, Step::SendRead, Step::AnswerRead]),
            Focus::Repair => {
                steps.extend(chunks.flat_map(|chunk| [Step::Copy { chunk }, Step::Reseal { chunk }]));
            }
            Focus::BadSectors => {}
        }
    }

    pub(crate) fn take(&self, step: Step, state: &mut State) -> Option<()> {
        match step {
            Step::Take { replica } => self.take_frame(state, replica),
            Step::Sync { replica, chunk } => self.sync(&mut state.replicas[replica], chunk),
            Step::Crash { replica, kept } => {
                self.crash(&mut state.replicas[replica], replica == PRIMARY, kept)
            }
            Step::Lose { replica, chunk } => self.lose(state, replica, chunk),
            Step::Wipe { replica } => self.wipe(state, replica),
            Step::Heartbeat => self.heartbeat(state),
            Step::End => only_if(state.stage == Stage::Active).map(|()| state.stage = Stage::Ending),
            Step::Fence { replica } => self.fence(state, replica),
            Step::FenceAtBadSector { replica, chunk } => self.fence_at_bad_sector(state, replica, chunk),
            Step::Seal => self.seal(state),
            Step::Expire => only_if(!state.expired).map(|()| state.expired = true),
            Step::Skip => self.skip(state),
            Step::SendRead => only_if(state.next_lease.is_some() && state.read == Read::NotSent)
                .map(|()| state.read = Read::Waiting { confirmed: [false; 3] }),
            Step::Confirm { replica } => self.confirm(state, replica),
            Step::AnswerRead => self.answer_read(state),
            Step::Adopt { replica, chunk } => self.adopt(state, replica, chunk),
            Step::Copy { chunk } => self.copy(state, chunk),
            Step::Reseal { chunk } => self.reseal(state, chunk),
        }?;
        state.committed = state.committed.max(self.commit_mark(state));
        Some(())
    }

    /// The frames that all three replicas have synced (S5).
    fn commit_mark(&self, state: &State) -> u8 {
        let mut answers = state.replicas.map(|replica| {
            if self.takes(AcknowledgeBeforeSync) { self.log.prefix(replica.taken) } else { replica.synced }
        });
        if self.takes(AcknowledgeOnTwo) {
            answers.sort_by_key(|answers| self.log.unbroken(*answers));
            answers[0] = answers[1];
        }
        machines::commit_mark(self.log, answers)
    }

    /// Gives an input to the real replica, which only the process that the lease names has. `None` if it is refused.
    fn drive(&self, replica: &mut Replica, input: Input) -> Option<()> {
        only_if(replica.process == Process::Named)?;
        replica.memory = replica.memory.after(self.log, input)?;
        Some(())
    }

    /// A replica takes its next frame (S3 and S4). A batch that the primary sent can arrive at any later time.
    fn take_frame(&self, state: &mut State, replica: usize) -> Option<()> {
        let sent = if replica == PRIMARY && !state.expired {
            self.log.frames()
        } else {
            state.replicas[PRIMARY].taken
        };
        let replica = &mut state.replicas[replica];
        only_if(replica.taken < sent)?;
        self.drive(replica, Input::Take { frame: replica.taken })?;
        replica.taken += 1;
        Some(())
    }

    fn sync(&self, replica: &mut Replica, chunk: usize) -> Option<()> {
        only_if(replica.synced[chunk] < self.log.prefix(replica.taken)[chunk])?;
        self.drive(replica, Input::Synced { frame: chunk as u8 * self.log.whole() + replica.synced[chunk] })?;
        // What is written after a rotten frame can't be reached.
        replica.disk[chunk] += u8::from(replica.disk[chunk] == replica.synced[chunk]);
        replica.synced[chunk] += 1;
        Some(())
    }

    fn crash(&self, replica: &mut Replica, is_primary: bool, kept: u8) -> Option<()> {
        only_if(replica.process == Process::Named)?;
        let taken = self.log.prefix(replica.taken);
        for chunk in (0..CHUNKS_MAX).filter(|chunk| kept & 1 << chunk != 0) {
            only_if(replica.disk[chunk] == replica.synced[chunk] && replica.synced[chunk] < taken[chunk])?;
            replica.disk[chunk] = taken[chunk];
        }
        // Its answers may still be on their way, and so may a primary's batches.
        replica.synced = self.log.prefix(self.log.unbroken(replica.synced));
        if !is_primary {
            replica.taken = self.log.unbroken(replica.synced);
        }
        (replica.process, replica.memory) = (Process::Restarted, Memory::default());
        Some(())
    }

    /// Counts a replica's loss of data against the limit. A loss makes no difference until something reads the disk, so
    /// it is put off until something could.
    fn spend_a_loss(&self, state: &mut State, replica: usize) -> Option<()> {
        only_if(match state.stage {
            Stage::Active => false,
            Stage::Ending => {
                state.replicas[replica].process != Process::Named && state.reports[replica] == Report::Nothing
            }
            Stage::Sealed => self.focus == Focus::Repair,
        })?;
        state.replicas[replica].has_lost_data = true;
        only_if(state.replicas.iter().filter(|replica| replica.has_lost_data).count() <= self.losses)
    }

    fn lose(&self, state: &mut State, replica: usize, chunk: usize) -> Option<()> {
        self.spend_a_loss(state, replica)?;
        let replica = &mut state.replicas[replica];
        replica.disk[chunk] = replica.disk[chunk].checked_sub(1)?;
        // Its checksum gives it away to whoever reads it.
        replica.current[chunk] = false;
        Some(())
    }

    fn wipe(&self, state: &mut State, replica: usize) -> Option<()> {
        self.spend_a_loss(state, replica)?;
        let replica = &mut state.replicas[replica];
        only_if(replica.process == Process::Restarted)?;
        (replica.process, replica.disk, replica.current) =
            (Process::OnNewDisk, Lengths::default(), Default::default());
        Some(())
    }

    fn heartbeat(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Active)?;
        (state.known_commit, state.finished) = (state.committed, state.committed / self.log.whole());
        Some(())
    }

    /// A replica finishes its syncs before it reports. An answer stays good however late it is used.
    fn fence(&self, state: &mut State, replica: usize) -> Option<()> {
        only_if(state.stage == Stage::Ending && state.reports[replica] == Report::Nothing)?;
        let commit = if replica == PRIMARY { state.committed } else { 0 };
        let (report, replica) = (&mut state.reports[replica], &mut state.replicas[replica]);
        self.drive(replica, Input::Fence);
        *report = match replica.process {
            Process::Named if state.expired && self.takes(ForgetAnExpiredLease) => {
                Report::Live { synced: 0, commit: 0 }
            }
            Process::Named => Report::Live { synced: replica.memory.report(self.log)?, commit },
            Process::Restarted => Report::Restarted(replica.disk),
            Process::OnNewDisk => Report::NewDisk,
        };
        Some(())
    }

    fn fence_at_bad_sector(&self, state: &mut State, replica: usize, chunk: usize) -> Option<()> {
        self.fence(state, replica)?;
        let Report::Restarted(mut verified) = state.reports[replica] else { return None };
        verified[chunk] = verified[chunk].checked_sub(1)?;
        state.reports[replica] = Report::Unreadable { verified, chunk: chunk as u8 };
        Some(())
    }

    /// Whether the replicas, asked for the frame after the seal's last, all say that they have none.
    fn is_end_certain(&self, state: &State) -> bool {
        let sealed = state.sealed_lengths();
        let Some(last) = sealed.iter().position(|frames| *frames < self.log.whole()) else { return true };
        let prefix = ChunkDigest::default();
        let answers = state.reports.map(|report| match report {
            Report::Unreadable { verified, chunk }
                if usize::from(chunk) == last && verified[last] == sealed[last] =>
            {
                Continuation::Unknown
            }
            _ => Continuation::Verified(prefix),
        });
        extend(prefix, &answers).is_some()
    }

    fn replica_report(&self, state: &State, report: Report) -> ReplicaReport {
        let chunks = |lengths| self.log.digests(lengths, state.finished.into());
        let live =
            |lengths, commit| ReplicaReport::Replied(FenceReply::Live { commit, chunks: chunks(lengths) });
        let all_reported = !state.reports.contains(&Report::Nothing);
        match report {
            Report::Nothing if self.takes(TakeSilenceForLoss) => ReplicaReport::Destroyed,
            Report::Nothing => ReplicaReport::Silent,
            Report::NewDisk => ReplicaReport::Destroyed,
            Report::Live { synced, commit } => live(self.log.prefix(synced), self.log.offset(commit)),
            Report::Restarted(disk) if self.takes(TrustRestartedAsLive) => live(disk, Offset(0)),
            Report::Restarted(disk) if self.takes(TakeShortestRestarted) && all_reported => {
                live(disk, Offset(0))
            }
            Report::Restarted(disk) | Report::Unreadable { verified: disk, .. } => {
                ReplicaReport::Replied(FenceReply::Restarted { chunks: chunks(disk) })
            }
        }
    }

    /// The coordinator seals the lease from the reports that it has (S10 to S12).
    fn seal(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Ending)?;
        let verdict = choose_end(&SealInput {
            chunk_size: Log::chunk_size(),
            from: ChunkIndex(state.finished.into()),
            commit: self.log.offset(state.known_commit),
            reports: state.reports.map(|report| self.replica_report(state, report)),
            sources: [Source::Own; 3],
            merged: Vec::new(),
        })?;
        let (finished, sealed) = state.table.split_at_mut(state.finished.into());
        finished.fill(Row { frames: self.log.whole(), holders: [true; 3], ..Row::default() });
        for (row, kept) in sealed.iter_mut().zip(&verdict.chunks) {
            *row = Row { frames: Log::frames_in(kept.digest), holders: kept.held, ..Row::default() };
        }
        let has_live_replica = state.reports.iter().any(|report| matches!(report, Report::Live { .. }));
        only_if(has_live_replica || self.is_end_certain(state) || self.takes(TakeUnreadableForLoss))?;
        if self.takes(KeepChunksPastAHole) && !has_live_replica {
            for (chunk, row) in state.table.iter_mut().enumerate() {
                let verified =
                    |report: &Report| if let Report::Restarted(disk) = report { disk[chunk] } else { 0 };
                row.frames = state.reports.iter().map(verified).fold(row.frames, u8::max);
            }
        }
        let after = state.table.iter().rposition(|row| row.frames > 0).map_or(0, |last| last as u8 + 1);
        state.finished += verdict.chunks.iter().filter(|kept| kept.finished).count() as u8;
        state.next_lease.get_or_insert(after);
        if self.focus == Focus::Freshness {
            state.table.iter_mut().for_each(|row| row.holders = Default::default());
        }
        (state.stage, state.reports, state.known_commit) = (Stage::Sealed, Default::default(), 0);
        Some(())
    }

    /// The coordinator starts the next lease past one that it can't seal (S12).
    fn skip(&self, state: &mut State) -> Option<()> {
        only_if(state.stage == Stage::Ending && state.next_lease.is_none())?;
        let after_restarted = state.reports.iter().find_map(|report| match report {
            Report::Restarted(disk) if self.takes(MoveOnAtARestartedFence) => {
                Some(self.log.digests(*disk, 0).len())
            }
            _ => None,
        });
        let first = after_restarted.or(state.expired.then_some(CHUNKS_MAX))?;
        state.next_lease = Some(state.finished.max(first as u8));
        Some(())
    }

    /// A replica confirms to the primary that the lease still stands (S15).
    fn confirm(&self, state: &mut State, replica: usize) -> Option<()> {
        let Read::Waiting { confirmed } = &mut state.read else { return None };
        let mut asked = state.replicas[replica];
        if asked.process == Process::Named || replica == PRIMARY || !self.takes(LetRestartedConfirm) {
            self.drive(&mut asked, Input::Confirm)?;
        }
        confirmed[replica] = true;
        Some(())
    }

    fn answer_read(&self, state: &mut State) -> Option<()> {
        let Read::Waiting { confirmed: [true, secondaries @ ..] } = state.read else { return None };
        let Replica { process, memory, .. } = state.replicas[PRIMARY];
        let has_expired = state.expired && !self.takes(ReadAfterExpiry);
        only_if(process == Process::Named)?;
        only_if(machines::gives_mark(secondaries, memory.is_fenced(self.log), has_expired))?;
        state.read = Read::Answered;
        Some(())
    }

    /// A replica is asked to adopt the seal (S11). One that matches is cut to length and becomes a holder. One that
    /// doesn't stops being one.
    fn adopt(&self, state: &mut State, replica: usize, chunk: usize) -> Option<()> {
        let row = &mut state.table[chunk];
        only_if(
            state.stage == Stage::Sealed
                && chunk >= state.finished.into()
                && row.frames > 0
                && !row.finalized,
        )?;
        let (holds, replica) = (&mut row.holders[replica], &mut state.replicas[replica]);
        if self.drive(replica, Input::Fence).is_some() {
            replica.memory.report(self.log)?;
        }
        *holds = replica.disk[chunk] >= row.frames || (*holds && self.takes(AdoptWithoutChecking));
        replica.current[chunk] = *holds;
        replica.disk[chunk] = replica.disk[chunk].min(row.frames);
        Some(())
    }

    /// A chunk is copied twice (S21), which finalizes it.
    fn copy(&self, state: &mut State, chunk: usize) -> Option<()> {
        only_if(state.replicas.iter().any(|replica| replica.current[chunk]))?;
        state.table[chunk] = Row { frames: state.table[chunk].frames, finalized: true, ..Row::default() };
        state.replicas.iter_mut().for_each(|replica| replica.current[chunk] = false);
        Some(())
    }

    /// A chunk that no replica holds as it was sealed is sealed again (S13).
    fn reseal(&self, state: &mut State, chunk: usize) -> Option<()> {
        let Row { frames: before, holders, finalized, .. } = state.table[chunk];
        only_if(before > 0 && chunk >= state.finished.into() && holders == [false; 3] && !finalized)?;
        // A replica that missed the fence could otherwise sync more after it was examined, and so complete an
        // acknowledgement beyond the new end.
        let is_still =
            |replica: &Replica| replica.process != Process::Named || replica.memory.is_fenced(self.log);
        only_if(state.replicas.iter().all(is_still) || self.takes(ResealWithoutFencing))?;
        let dropped = dropped_by_second_split(self, state);
        let verified = state.replicas.map(|replica| replica.disk[chunk].min(before));
        let frames = verified.into_iter().fold(0, u8::max);
        state.table[chunk] =
            Row { frames, holders: verified.map(|it| it == frames), finalized: false, resealed: true };
        let changed =
            if frames < before && !self.takes(KeepLaterChunksAtReseal) { CHUNKS_MAX } else { chunk + 1 };
        state.table[chunk + 1..changed].fill(Row::default());
        state.replicas.iter_mut().for_each(|replica| replica.current[chunk..changed].fill(false));
        state.dropped = dropped;
        Some(())
    }
}
