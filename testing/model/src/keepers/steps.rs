//! What can happen next. Servers are numbered by their places in the state before the step.

use super::seal::Seal;
use super::{Disk, REPLICAS, Reply, Scope, Shortcut, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A replica syncs a frame, or a keeper syncs a mark, and then has this.
    Sync(usize, Disk),
    /// A server is fenced or has restarted, and says truly what it has.
    Answer(usize),
    /// A replica does so, but its reads fail beyond this. That may pass, so it isn't a harm.
    FailToRead(usize, Disk),
    /// A harmed server shows this. The process that the lease names hears of no fence.
    Harm(usize, Disk),
    /// Under a shortcut, a server shows this without counting as harmed.
    Forget(usize, Disk),
    /// A live replica answers the fence from memory, and the lease is sealed there. No keeper is asked.
    SealFromLive(usize),
    Seal,
    /// All three replicas have the sealed frames, so readers are given those though the seal is provisional (S13).
    Raise,
    /// Under a shortcut, readers of an unsealed lease are given what is below the mark of a keeper that has answered.
    Read,
}

impl Scope {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Seal, Step::Raise]);
        let may_read = self.takes(Shortcut::ReadUpToOneKeepersMark) && state.sealed.is_none();
        steps.extend(may_read.then_some(Step::Read));
        let harms = state.servers.iter().filter(|it| it.is_harmed).count();
        for (nth, server) in state.servers.iter().enumerate().take(REPLICAS + self.keepers) {
            let is_replica = nth < REPLICAS;
            if !server.is_fenced && is_replica {
                steps.extend(self.next_frames(server.synced).map(|disk| Step::Sync(nth, disk)));
                steps.extend(state.sealed.is_none().then_some(Step::SealFromLive(nth)));
            } else if !server.is_fenced {
                let marks = self.marks_sent(state).filter(|it| it.frames > server.synced.frames);
                steps.extend(marks.map(|disk| Step::Sync(nth, disk)));
            }
            if server.reply != Reply::Silent {
                continue;
            }
            steps.push(Step::Answer(nth));
            for disk in self.earlier_states(nth, server.synced) {
                steps.extend(is_replica.then_some(Step::FailToRead(nth, disk)));
                steps.extend((server.is_harmed || harms < self.harms).then_some(Step::Harm(nth, disk)));
                steps.extend((!is_replica && self.may_forget(state)).then_some(Step::Forget(nth, disk)));
            }
        }
    }

    /// A chunk's frames are synced in order, but a chunk needn't wait for the one before it.
    fn next_frames(&self, disk: Disk) -> impl Iterator<Item = Disk> {
        let is_next = move |frame: &u8| frame.is_multiple_of(self.frames_per_chunk) || disk.has(frame - 1);
        (0..self.frames).filter(is_next).map(move |frame| Disk { frames: disk.frames | 1 << frame, ..disk })
    }

    /// A keeper may get any mark that the primary has reached, and needn't get those before it.
    fn marks_sent(&self, state: &State) -> impl Iterator<Item = Disk> {
        let highest = match self.shortcut {
            Some(Shortcut::MarkAtOnce) => self.frames,
            Some(Shortcut::MarkAfterTwoSyncs) => state.synced_by(2).unbroken(),
            Some(Shortcut::MarkPastAHole) => {
                (u8::BITS - state.synced_by(REPLICAS).frames.leading_zeros()) as u8
            }
            _ => state.synced_by(REPLICAS).unbroken(),
        };
        let lone_frames = (1..=self.frames.min(highest + 1)).filter(|_| self.sends_lone_frames);
        (1..=highest)
            .map(Disk::up_to)
            .chain(lone_frames.map(|mark| Disk { has_copy: true, ..Disk::up_to(mark) }))
    }

    /// What the disk of a server may have held before it held `now`, or may hold after damage.
    pub(super) fn earlier_states(&self, nth: usize, now: Disk) -> impl Iterator<Item = Disk> {
        let is_replica = nth < REPLICAS;
        let can_stand = move |disk: Disk, frame: u8| {
            is_replica && frame.is_multiple_of(self.frames_per_chunk)
                || !disk.has(frame)
                || disk.has(frame - 1)
        };
        let subsets = (0..=now.frames).filter(move |frames| frames & !now.frames == 0);
        let disks = subsets.map(|frames| Disk { frames, has_copy: false });
        let disks = disks.filter(move |disk| (1..self.frames).all(|frame| can_stand(*disk, frame)));
        disks.flat_map(move |disk| {
            let may_be_copy = self.sends_lone_frames && !is_replica && disk.frames > 0;
            let may_be_mark = disk.frames != now.frames || !now.has_copy;
            may_be_mark
                .then_some(disk)
                .into_iter()
                .chain(may_be_copy.then_some(Disk { has_copy: true, ..disk }))
        })
    }

    fn may_forget(&self, state: &State) -> bool {
        match self.shortcut {
            Some(Shortcut::KeepMarksOnlyInMemory) => true,
            Some(Shortcut::ForgetMarksAtTheFirstSeal) => state.sealed.is_some(),
            Some(Shortcut::KeepOnAReplicasMachine) => {
                state.sealed.is_none()
                    && state.replicas().iter().any(|it| it.is_harmed)
                    && self.keepers_of(state).iter().all(|it| it.reply == Reply::Silent)
            }
            _ => false,
        }
    }

    pub(super) fn take(&self, step: Step, state: &mut State) -> Option<()> {
        match step {
            Step::Sync(nth, disk) => state.servers[nth].synced = disk,
            Step::Answer(nth) => {
                let spares_keepers = self.takes(Shortcut::KeepMarksAfterAFence)
                    || self.takes(Shortcut::ResealWithoutFencingKeepers) && state.sealed.is_some();
                let server = &mut state.servers[nth];
                server.is_fenced |= nth < REPLICAS || !spares_keepers;
                server.reply = Reply::Has(server.synced);
            }
            Step::FailToRead(nth, disk) => {
                state.servers[nth].is_fenced = true;
                state.servers[nth].reply = Reply::Unreadable(disk);
            }
            Step::Harm(nth, disk) => {
                state.servers[nth].is_harmed = true;
                state.servers[nth].reply = Reply::Has(disk);
            }
            Step::Forget(nth, disk) => {
                state.servers[nth].is_fenced = true;
                state.servers[nth].reply = Reply::Has(disk);
            }
            Step::SealFromLive(nth) => {
                state.servers[nth].is_fenced = true;
                state.seal(Seal { end: state.servers[nth].synced.unbroken(), commit: 0 });
            }
            Step::Seal => {
                let seal = self.choose_end(state).filter(|seal| Some(seal.end) != state.sealed)?;
                state.seal(seal);
            }
            Step::Raise => {
                state.raised = state.sealed.filter(|end| *end <= state.synced_by(REPLICAS).unbroken())?;
                state.read = state.read.max(state.raised);
            }
            Step::Read => {
                let marks =
                    self.keepers_of(state).iter().filter(|it| it.is_fenced).map(|it| it.synced.unbroken());
                state.read = marks.fold(state.read, u8::max);
            }
        }
        Some(())
    }
}

impl State {
    /// A later seal asks every server again.
    fn seal(&mut self, Seal { end, commit }: Seal) {
        self.sealed = Some(end);
        self.raised = commit;
        self.read = self.read.max(commit);
        self.servers.iter_mut().for_each(|server| server.reply = Reply::Silent);
    }
}
