//! Every way in which four restarted members of five can lack an entry that the fifth has, and which rules notice (S18).
//!
//! The fifth member is late: it answers after 15 s, and before the wait for it has ended. So the wait loses nothing here, and a
//! rule that goes on sooner is as good only if it goes on in none of these histories.

const MEMBERS: u32 = 5;
/// The bits of the members that have answered.
const PRESENT: u32 = 0b01111;
/// A witnessed entry is on this many of the panel, and the check hears at least two of those.
const WITNESSES_HEARD: u32 = 2;

/// A rule for going on without the fifth member. Each waits if the witnesses show a position that the four lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only confirmed changes and offered leases are witnessed, as now.
    HearThePanel,
    /// Besides, a leader has an entry witnessed before it counts it as committed with only three holders.
    WitnessWhatThreeHold,
    /// A leader has every entry witnessed.
    WitnessEverything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    /// The members that held the entry when it was committed.
    pub holders: u32,
    /// The members that have gone back to before it.
    pub old_members: u32,
    pub is_witnessed: bool,
    /// How many of the witnesses that are heard have gone back too.
    pub old_witnesses: u32,
}

impl Rule {
    /// The histories in which the rule loses a committed entry, with at most so many members and witnesses on old images.
    pub fn losses(self, old_members_max: u32, old_witnesses_max: u32) -> Vec<History> {
        let sets = || 0u32..1 << MEMBERS;
        let mut histories = Vec::new();
        for holders in sets().filter(|it| it.count_ones() > MEMBERS / 2) {
            for old_members in sets().filter(|it| it & !PRESENT == 0 && it.count_ones() <= old_members_max) {
                for old_witnesses in 0..=old_witnesses_max {
                    let history =
                        |is_witnessed| History { holders, old_members, is_witnessed, old_witnesses };
                    histories.extend([false, true].map(history));
                }
            }
        }
        histories.retain(|history| self.allows(history) && history.is_lost_unnoticed());
        histories
    }

    fn allows(self, history: &History) -> bool {
        match self {
            Self::HearThePanel => true,
            Self::WitnessWhatThreeHold => history.is_witnessed || history.holders.count_ones() > 3,
            Self::WitnessEverything => history.is_witnessed,
        }
    }
}

impl History {
    fn is_lost_unnoticed(&self) -> bool {
        let only_the_fifth_has_it = self.holders & !self.old_members == 1 << (MEMBERS - 1);
        only_the_fifth_has_it && !(self.is_witnessed && self.old_witnesses < WITNESSES_HEARD)
    }
}
