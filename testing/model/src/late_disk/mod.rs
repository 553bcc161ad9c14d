//! A model of a seal from disks, of doing without one that is away, and of that disk's return (S10, S11).
//!
//! It begins when a lease's three servers have lost power, with any frames on their disks. Up to two disks are then harmed,
//! and the servers boot in any order, or never. The seal is the real [`choose_end`]. A disk that returns with more lengthens
//! the seal in place, while the writer goes on under a second lease and a [`reader`] reads both.

mod reader;

use coordinator::lease::seal::{ReplicaReport, SealInput, choose_end};
use coordinator::recovery::denials::Source;
use protocol::ChunkIndex;
use protocol::messages::chunkserver_control::FenceReply;
use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::reader::Kind;
use self::reader::Reader;
use crate::{Findings, Log};

/// The first lease's frames. Record `n` is frame `n`.
const LOG: Log = Log { records: 3, records_per_chunk: 3 };

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// Two disks may seal without the third, as under `third_disk_timeout`.
    pub has_timeout: bool,
    pub writer: Writer,
    pub reader: Kind,
    pub shortcut: Option<Shortcut>,
}

/// What the writer does after the power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// It sends its outstanding records again, and then a new one. It may stop at any point.
    Resends,
    /// The same, but it has given up on the first of them.
    GoesPast,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    BelieveOldImages,
    SealFromOneDisk,
    /// Late frames come back only if their tags prove a commit.
    DropUnprovedFrames,
    /// Late frames that prove nothing go to the file's end, marked as resent.
    AppendUnprovedFramesAgain,
    /// A look-back counts a late frame as an earlier copy, whoever has read it.
    LookBackAtLateFrames,
    /// A split reads the frames that came back after it was cut.
    LetSplitsGrow,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 3],
    /// How many records the writer has had acknowledged.
    acknowledged: u8,
    /// The commit mark that the catalog has.
    reported: u8,
    /// How many frames the primary kept in flight. So the last of `n` frames proves that `n - in_flight` were committed.
    in_flight: u8,
    file: Option<File>,
    /// How many records the writer has sent to the second lease.
    sent_again: u8,
    reader: Reader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    frames: u8,
    harm: Option<Harm>,
    is_up: bool,
    /// The seal has taken its frames into account.
    is_counted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Harm {
    /// Its stamp is lower than the catalog's.
    KnownImage,
    /// It is from the last seconds, so its stamp shows nothing.
    FreshImage,
    Wipe,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct File {
    /// The first lease's length at its seal, and now.
    sealed: u8,
    length: u8,
    /// A late disk has proved that this many records were committed.
    proved: u8,
    second_lease: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Harm {
        disk: usize,
        harm: Harm,
        frames: u8,
    },
    Boot {
        disk: usize,
    },
    /// The disks that are down have been so for long enough.
    Seal,
    Reopen {
        disk: usize,
    },
    Send,
    Read(reader::Step),
}

impl Scope {
    pub fn explore(self) -> Findings {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        Findings::new(&checker, &promises(), &coverage_properties(self.has_timeout))
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    fn take(&self, step: Step, state: &mut State) -> Option<()> {
        match step {
            Step::Harm { disk, harm, frames } => {
                let is_tolerated = state.disks.iter().filter(|it| it.harm.is_some()).count() < 2;
                let is_dark = state.disks.iter().all(|it| !it.is_up);
                let disk = &mut state.disks[disk];
                (is_tolerated && is_dark && disk.harm.is_none() && frames <= disk.frames).then_some(())?;
                *disk = Disk { frames, harm: Some(harm), ..*disk };
            }
            Step::Boot { disk } => state.disks[disk].is_up = true,
            Step::Seal => self.seal(state)?,
            Step::Reopen { disk } => self.reopen(state, disk)?,
            Step::Send => {
                let record =
                    state.acknowledged + u8::from(self.writer == Writer::GoesPast) + state.sent_again;
                state.file.as_mut().filter(|_| record <= LOG.records)?.second_lease.push(record);
                state.sent_again += 1;
            }
            Step::Read(step) => state.reader.take(self, step, state.file.as_ref()?)?,
        }
        Some(())
    }

    fn seal(&self, state: &mut State) -> Option<()> {
        state.file.is_none().then_some(())?;
        let report = |disk: Disk| match disk.harm {
            _ if !disk.is_up && self.takes(Shortcut::SealFromOneDisk) => ReplicaReport::Destroyed,
            _ if !disk.is_up && self.has_timeout => ReplicaReport::Away,
            _ if !disk.is_up => ReplicaReport::Silent,
            Some(Harm::Wipe) => ReplicaReport::Destroyed,
            _ => ReplicaReport::Replied(FenceReply::Restarted {
                chunks: LOG.digests(LOG.prefix(disk.frames), 0),
            }),
        };
        let source = |disk: Disk| match disk.harm {
            Some(Harm::KnownImage) if !self.takes(Shortcut::BelieveOldImages) => Source::OldImage,
            _ => Source::Own,
        };
        let decision = choose_end(&SealInput {
            chunk_size: Log::chunk_size(),
            from: ChunkIndex(0),
            commit: LOG.offset(state.reported),
            reports: state.disks.map(report),
            sources: state.disks.map(source),
            merged: Vec::new(),
        })?;
        assert!(decision.keeps_range, "late frames need their offsets");
        let sealed = decision.chunks.iter().map(|chunk| Log::frames_in(chunk.digest)).sum();
        state.file = Some(File { sealed, length: sealed, ..File::default() });
        state.disks.iter_mut().for_each(|disk| disk.is_counted = disk.is_up);
        Some(())
    }

    fn reopen(&self, state: &mut State, disk: usize) -> Option<()> {
        let disk = Some(&mut state.disks[disk]).filter(|disk| disk.is_up && !disk.is_counted)?;
        let file = state.file.as_mut()?;
        disk.is_counted = true;
        let proved = disk.frames.saturating_sub(state.in_flight);
        match self.shortcut.filter(|_| proved <= file.length) {
            Some(Shortcut::DropUnprovedFrames) => {}
            Some(Shortcut::AppendUnprovedFramesAgain) => file.second_lease.extend(file.length..disk.frames),
            _ => {
                file.length = file.length.max(disk.frames);
                file.proved = file.proved.max(proved);
            }
        }
        Some(())
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    /// The disks are alike, so it is enough that their lengths rise.
    fn init_states(&self) -> Vec<State> {
        let up_to = |most: u8| 0..=most;
        let lengths =
            up_to(LOG.records).flat_map(|c| up_to(c).flat_map(move |b| up_to(b).map(move |a| [a, b, c])));
        let mut states = Vec::new();
        for lengths @ [shortest, _, longest] in lengths {
            let disks = lengths.map(|frames| Disk { frames, ..Disk::default() });
            for in_flight in (longest - shortest).max(1)..=LOG.records {
                for acknowledged in up_to(shortest) {
                    let state =
                        |reported| State { disks, acknowledged, reported, in_flight, ..State::default() };
                    states.extend(up_to(shortest).map(state));
                }
            }
        }
        states
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Seal, Step::Send]);
        steps.extend(self.reader.steps().iter().copied().map(Step::Read));
        for disk in 0..3 {
            steps.extend([
                Step::Boot { disk },
                Step::Reopen { disk },
                Step::Harm { disk, harm: Harm::Wipe, frames: 0 },
            ]);
            for harm in [Harm::KnownImage, Harm::FreshImage] {
                steps.extend((0..=LOG.records).map(|frames| Step::Harm { disk, harm, frames }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(step, &mut next)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises().into_iter().chain(coverage_properties(self.has_timeout)).collect()
    }
}

fn promises() -> Vec<Property<Scope>> {
    vec![
        Property::always(
            "with no timeout, no seal is short or is lengthened",
            |scope: &Scope, state: &State| {
                let has_grown = state.file.as_ref().is_some_and(|file| file.length > file.sealed);
                scope.has_timeout || !(state.is_sealed_short() || has_grown)
            },
        ),
        Property::always(
            "a seal is short only if two fresh images made it without the third disk",
            |_, state: &State| {
                let fresh_images =
                    state.disks.iter().filter(|disk| disk.harm == Some(Harm::FreshImage)).count();
                !state.is_sealed_short() || fresh_images == 2
            },
        ),
        Property::always(
            "once every disk is back, the file has every acknowledged record",
            |_, state: &State| {
                !state.is_whole() || (0..state.acknowledged).all(|record| state.records().contains(&record))
            },
        ),
        Property::always("the file keeps its writer's order", |_, state: &State| state.records().is_sorted()),
        Property::always("no reader gets a record twice or out of order", |scope: &Scope, state: &State| {
            state.file.as_ref().is_none_or(|file| state.reader.is_in_order(scope, file))
        }),
        Property::always(
            "no reader misses an acknowledged record in silence",
            |scope: &Scope, state: &State| {
                let acknowledged = |file: &File| state.acknowledged.min(file.length);
                state
                    .file
                    .as_ref()
                    .is_none_or(|file| !state.reader.has_missed_any(scope, file, acknowledged(file)))
            },
        ),
        Property::always(
            "a reader stops only at a harmed seal or a record that was given up",
            |scope: &Scope, state: &State| {
                !state.reader.has_stopped
                    || scope.writer == Writer::GoesPast
                    || state.disks.iter().any(|it| it.harm.is_some())
            },
        ),
    ]
}

fn coverage_properties(has_timeout: bool) -> Vec<Property<Scope>> {
    if !has_timeout {
        return vec![Property::sometimes("one disk gives a seal what two have lost", |_, state: &State| {
            state.file.is_some()
                && state.disks.iter().filter(|it| it.frames < state.acknowledged).count() == 2
        })];
    }
    vec![
        Property::sometimes("a seal is short until the third disk returns", |_, state: &State| {
            state.is_sealed_short() && state.is_whole()
        }),
        Property::sometimes("a late frame was never acknowledged", |_, state: &State| {
            state.file.as_ref().is_some_and(|file| file.length > file.sealed.max(state.acknowledged))
        }),
    ]
}

impl State {
    fn is_sealed_short(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.sealed < self.acknowledged)
    }

    fn is_whole(&self) -> bool {
        self.disks.iter().all(|disk| disk.is_counted)
    }

    /// What a new reader of the whole file gets.
    fn records(&self) -> Vec<u8> {
        let mut records = Vec::new();
        for record in self.file.iter().flat_map(|file| (0..file.length).chain(file.second_lease.clone())) {
            records.extend((!records.contains(&record)).then_some(record));
        }
        records
    }
}
