//! Where a lease ends when no replica is live. The first seal and every later one go by this same rule.

use super::{Disk, Reply, Scope, Server, Shortcut, State};

pub struct Seal {
    pub end: u8,
    /// The highest mark that the catalog or a keeper has. Readers are given that much while the seal is provisional.
    pub commit: u8,
}

impl Reply {
    fn disk(self) -> Disk {
        match self {
            Self::Silent => Disk::default(),
            Self::Has(disk) | Self::Unreadable(disk) => disk,
        }
    }
}

impl Scope {
    /// The lease ends at the longest prefix on the disks, never below a mark, and only once enough servers deny the next frame.
    ///
    /// An acknowledged frame was synced by every replica, and marked by all but `keepers - quorum` of the keepers. So the count
    /// leaves that many keepers out. It then has more of those servers than can have been harmed.
    pub(super) fn choose_end(&self, state: &State) -> Option<Seal> {
        let is_second = state.sealed.is_some();
        let keepers = if is_second && self.takes(Shortcut::ResealWithoutKeepers) {
            &[]
        } else {
            self.keepers_of(state)
        };
        let marks = || keepers.iter().map(|it| it.reply.disk());
        let copies = marks().filter(|it| it.has_copy).map(|it| 1 << (it.unbroken() - 1));
        let held = state.replicas().iter().map(|it| it.reply.disk().frames).chain(copies);
        let longest = Disk { frames: held.fold(0, |all, frames| all | frames), has_copy: false }.unbroken();
        if let Some(end) = state.sealed.filter(|end| *end <= longest) {
            return Some(Seal { end, commit: state.raised });
        }

        let marks = marks().map(|it| self.mark_shown(it, longest).saturating_sub(it.has_copy.into()));
        let raised = if self.takes(Shortcut::ResealBelowARaisedMark) { 0 } else { state.raised };
        let commit = marks.fold(raised, u8::max);

        let spare = if self.takes(Shortcut::CountEveryKeeper) { 0 } else { self.keepers - self.quorum };
        let by_replicas = state.replicas().iter().filter(|it| self.replica_denies(it, longest)).count();
        let by_keepers = keepers.iter().filter(|it| self.keeper_denies(it, longest)).count();
        let needed = self.harms + 1 - usize::from(self.takes(Shortcut::CountOneTooFew));
        let is_at_pad = longest > 0 && longest.is_multiple_of(self.frames_per_chunk);
        let is_denied = by_replicas + by_keepers.saturating_sub(spare) >= needed
            || is_at_pad && self.takes(Shortcut::EndAtAPad);
        (is_denied && commit <= longest).then_some(Seal { end: longest, commit })
    }

    /// Chunks sync independently, so a replica can deny a frame though it has a later one.
    fn replica_denies(&self, replica: &Server, frame: u8) -> bool {
        match replica.reply {
            Reply::Silent => false,
            Reply::Has(disk) if self.takes(Shortcut::TakeALaterChunkForTheFrame) => disk.frames >> frame == 0,
            Reply::Has(disk) => !disk.has(frame),
            Reply::Unreadable(_) => self.takes(Shortcut::CountAnUnreadableReplica),
        }
    }

    fn keeper_denies(&self, keeper: &Server, frame: u8) -> bool {
        matches!(keeper.reply, Reply::Has(disk) if self.mark_shown(disk, frame) <= frame)
    }

    /// A keeper has one mark for the whole lease, whichever frame it is asked about.
    fn mark_shown(&self, disk: Disk, frame: u8) -> u8 {
        let mark = disk.unbroken();
        let is_in_same_chunk = mark.div_ceil(self.frames_per_chunk) == frame / self.frames_per_chunk + 1;
        if is_in_same_chunk || !self.takes(Shortcut::AskKeepersByChunk) { mark } else { 0 }
    }
}
