//! A model of a design that is not built: other servers *keep* a lease's commit mark, so that its seal can do without dead
//! servers. `journal/keepers.md` has the design, and `seal.rs` has its rule.
//!
//! Three replicas sync a lease's frames, each chunk by itself. Keepers sync marks for what all three have. The leader asks any of
//! them at any time, seals, and seals again. Every message may be delayed for ever, and the primary never stops by itself. So
//! a frame counts as acknowledged as soon as enough syncs have returned, and no step needs a clock.
//!
//! A *harmed* server shows the leader any earlier state of its disk, which stands for an old image, a wipe and lasting rot alike.
//! Its first process may go on running, as the original of a clone does.

mod promises;
mod seal;
mod steps;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::steps::Step;
use crate::Findings;

const REPLICAS: usize = 3;
const KEEPERS_MAX: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub frames: u8,
    pub frames_per_chunk: u8,
    pub keepers: usize,
    /// How many keepers must have synced a mark before the commit mark follows it.
    pub quorum: usize,
    /// A frame may instead go to the keepers whole, at once, if all earlier frames are on three disks.
    pub sends_lone_frames: bool,
    /// How many servers may be harmed. The seal takes a count of one more.
    pub harms: usize,
    /// How many servers may be dead or harmed after a power cut, with no wait for an operator, unless they include every replica.
    pub faults: usize,
    pub shortcut: Option<Shortcut>,
}

/// Tempting departures from the design. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    CountOneTooFew,
    CountEveryKeeper,
    CountAnUnreadableReplica,
    AcknowledgeOnOneKeeperTooFew,
    KeepMarksOnlyInMemory,
    KeepMarksAfterAFence,
    KeepOnAReplicasMachine,
    MarkAfterTwoSyncs,
    MarkAtOnce,
    ReadUpToOneKeepersMark,

    MarkPastAHole,
    /// A keeper that is asked about one chunk denies its frames if its mark lies in another.
    AskKeepersByChunk,
    /// A lease whose last known chunk is whole is sealed with no count.
    EndAtAPad,
    /// A replica denies a frame only if it has no later one.
    TakeALaterChunkForTheFrame,

    ResealWithoutFencingKeepers,
    ResealWithoutKeepers,
    ForgetMarksAtTheFirstSeal,
    ResealBelowARaisedMark,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The replicas and then the keepers. Each kind is kept sorted, since its members are alike.
    servers: [Server; REPLICAS + KEEPERS_MAX],
    /// How many frames the provisional seal has.
    sealed: Option<u8>,
    /// The seal's commit mark in the catalog.
    raised: u8,
    /// How many frames some reader has been given, whether or not they were acknowledged.
    read: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    /// What the process that the lease names has synced.
    synced: Disk,
    /// That process has been fenced, or has stopped.
    is_fenced: bool,
    is_harmed: bool,
    /// Its answer since the last seal.
    reply: Reply,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    /// A bit for each frame that a replica has, or that is below a keeper's mark.
    frames: u8,
    /// A keeper was sent its last frame whole, so the replicas may lack that.
    has_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Reply {
    #[default]
    Silent,
    /// It has this, and denies the rest.
    Has(Disk),
    /// It has this, and can't read on just now.
    Unreadable(Disk),
}

impl Disk {
    fn up_to(mark: u8) -> Self {
        Self { frames: (1 << mark) - 1, has_copy: false }
    }

    fn has(self, frame: u8) -> bool {
        self.frames >> frame & 1 == 1
    }

    /// How many frames there are before the first hole.
    fn unbroken(self) -> u8 {
        self.frames.trailing_ones() as u8
    }
}

impl State {
    fn replicas(&self) -> &[Server] {
        &self.servers[..REPLICAS]
    }

    /// The frames that this many replicas have synced.
    fn synced_by(&self, count: usize) -> Disk {
        let [a, b, c] = [0, 1, 2].map(|nth| self.servers[nth].synced.frames);
        let frames = [u8::MAX, a | b | c, a & b | a & c | b & c, a & b & c][count];
        Disk { frames, has_copy: false }
    }
}

impl Scope {
    /// Visits every reachable state, or stops at the first broken promise.
    pub fn explore(self) -> Findings {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        Findings::new(&checker.spawn_bfs().join(), &promises::promises(), &promises::coverage_properties())
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    fn keepers_of<'a>(&self, state: &'a State) -> &'a [Server] {
        &state.servers[REPLICAS..REPLICAS + self.keepers]
    }

    /// How many frames the primary may have acknowledged.
    fn acknowledged(&self, state: &State) -> u8 {
        let quorum = self.quorum - usize::from(self.takes(Shortcut::AcknowledgeOnOneKeeperTooFew));
        let is_kept =
            |frame: &u8| self.keepers_of(state).iter().filter(|it| it.synced.has(*frame)).count() >= quorum;
        (0..state.synced_by(REPLICAS).unbroken()).take_while(is_kept).count() as u8
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(step, &mut next)?;
        next.servers[..REPLICAS].sort_unstable();
        next.servers[REPLICAS..REPLICAS + self.keepers].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::promises().into_iter().chain(promises::coverage_properties()).collect()
    }
}
