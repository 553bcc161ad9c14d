//! The walk through a chunk's frames, which finds how much its replicas hold between them when each is rotten or unreadable
//! somewhere (S10). At each step every disk is asked what follows the prefix that has been verified so far.

use protocol::ChunkDigest;
use protocol::messages::chunkserver_control::{LostFrame, Rest};

use super::denials::{self, Source};
use crate::catalog::DiskNumber;

/// One disk's answer to that question.
#[derive(Clone, Debug)]
pub struct Answer {
    pub disk: DiskNumber,
    /// It is one of the lease's own three disks, though perhaps an old image.
    pub is_own: bool,
    pub source: Source,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Given(Rest),
    /// Its server answers, but can't read the disk there.
    Unreadable,
    Silent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// This disk has good frames up to `longer`.
    Extend {
        disk: DiskNumber,
        longer: ChunkDigest,
    },
    /// No disk ever had another frame.
    End,
    Stop(Obstacle),
}

/// Why the walk can neither go on nor end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Hole(Hole),
    /// Every disk has answered, and the next frame is rotten on this one.
    Rotten(DiskNumber),
    /// These disks can't read the next frame. There are none if the walk only waits for a silent disk.
    Unreadable(Vec<DiskNumber>),
}

/// What follows `prefix`, by the answers of all the disks that are left.
pub fn next_step(prefix: ChunkDigest, answers: &[Answer]) -> Step {
    assert!(!prefix.padded, "no frame follows a pad");
    assert!(!answers.is_empty(), "a chunk ends only where some disk says that it does");
    let continuations = continuations(prefix, answers);
    let disk_with = |is_wanted: &dyn Fn(&Continuation) -> bool| {
        answers[continuations.iter().position(is_wanted).expect("some disk gave that answer")].disk
    };
    match (extend(prefix, &continuations), find_hole(prefix, &continuations)) {
        (Some(same), _) if same == prefix => Step::End,
        (Some(longer), _) => {
            Step::Extend { disk: disk_with(&|it| *it == Continuation::Verified(longer)), longer }
        }
        (None, Some(hole)) => Step::Stop(Obstacle::Hole(hole)),
        // While some disk may yet give the frame, nobody is asked to give up on a rotten copy of it.
        (None, None) if continuations.contains(&Continuation::Unknown) => {
            let is_unreadable =
                |it: &&Answer| matches!(it.reply, Reply::Given(Rest::Erased) | Reply::Unreadable);
            Step::Stop(Obstacle::Unreadable(answers.iter().filter(is_unreadable).map(|it| it.disk).collect()))
        }
        (None, None) => Step::Stop(Obstacle::Rotten(disk_with(&|it| it.lost().is_some()))),
    }
}

/// What each answer counts as. Only the lease's own disks can show that an erased log hides nothing, and not if both
/// are old images.
fn continuations(prefix: ChunkDigest, answers: &[Answer]) -> Vec<Continuation> {
    let alone = |answer: &Answer| match answer.reply {
        Reply::Given(Rest::Verified(verified)) => Continuation::Verified(verified),
        Reply::Given(Rest::Lost(frame)) => Continuation::Lost(frame),
        Reply::Given(Rest::Erased) | Reply::Unreadable | Reply::Silent => Continuation::Unknown,
    };
    let own = answers.iter().filter(|it| it.is_own);
    let denials = own.clone().filter(|it| alone(it) == Continuation::Verified(prefix)).map(|it| it.source);
    let erased = if denials::are_credible(denials) {
        judge_erased(prefix, own.map(alone))
    } else {
        Continuation::Unknown
    };
    let is_erased = |answer: &Answer| answer.is_own && answer.reply == Reply::Given(Rest::Erased);
    answers.iter().map(|answer| if is_erased(answer) { erased } else { alone(answer) }).collect()
}

/// What a replica says of the frames that follow a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    /// They verify this far, which is the prefix itself if it never had a frame there.
    Verified(ChunkDigest),
    /// It synced a frame there, which may have been acknowledged, and no longer has it.
    Lost(LostFrame),
    /// It is silent, or can't read there. However long that lasts, it may pass.
    Unknown,
}

/// The furthest that any replica carries `prefix`. That is `prefix` itself only if the chunk ends there, and `None`
/// while some replica might have the next frame, or has lost it.
pub fn extend(prefix: ChunkDigest, answers: &[Continuation]) -> Option<ChunkDigest> {
    let verified = answers.iter().filter_map(|answer| match answer {
        Continuation::Verified(digest) => Some(*digest),
        Continuation::Lost(_) | Continuation::Unknown => None,
    });
    let longest = verified.max_by_key(|digest| digest.length)?;
    if longest.length > prefix.length {
        Some(longest)
    } else {
        answers.iter().all(|answer| matches!(answer, Continuation::Verified(_))).then_some(prefix)
    }
}

/// What a replica counts as if its log is erased after `prefix`. `own` are the answers of the lease's own disks.
///
/// An acknowledged frame was on all three, so this replica needn't be waited for if both others deny that frame: they can be
/// wrong only after three losses. With one denial, [`count_denials_beside_damage`] decides.
pub fn judge_erased(prefix: ChunkDigest, own: impl Iterator<Item = Continuation>) -> Continuation {
    let ends = Continuation::Verified(prefix);
    if own.filter(|answer| *answer == ends).count() == 2 { ends } else { Continuation::Unknown }
}

/// How many of a lease's disks deny the frame after `prefix`, if that is enough for the chunk to end there though others are damaged.
///
/// Each of the three must deny the frame or have lost it for good, and one denial must be from a disk that isn't known for an old
/// image. An acknowledged frame was on all three, so this is wrong only if all three are harmed. A disk that is unreadable or
/// late may be unharmed, so it never counts. Nor does one that counts as destroyed, which may only have been mounted late.
pub fn count_denials_beside_damage(prefix: ChunkDigest, answers: &[Answer]) -> Option<usize> {
    let denies = |answer: &Answer| answer.reply == Reply::Given(Rest::Verified(prefix));
    let is_damaged_for_good = |answer: &Answer| match answer.reply {
        Reply::Given(Rest::Erased) => true,
        // An operator's mark has a loss on record, which takes a void.
        Reply::Given(Rest::Lost(frame)) => !frame.is_given_up,
        Reply::Given(Rest::Verified(_)) | Reply::Unreadable | Reply::Silent => false,
    };
    let all_count = answers.iter().all(|it| denies(it) || (it.is_own && is_damaged_for_good(it)))
        && answers.iter().filter(|it| it.is_own).count() == 3;
    let denials = answers.iter().filter(|it| it.source == Source::Own && denies(it)).count();
    (all_count && denials > 0).then_some(denials)
}

/// The first place where any replica may have a frame again, after one that none can give.
pub fn end_of_damage(answers: &[Answer]) -> Option<u32> {
    let until = |answer: &Answer| match answer.reply {
        Reply::Given(Rest::Lost(frame)) => frame.until,
        _ => None,
    };
    answers.iter().filter_map(until).min()
}

/// Frames that no replica has, and that an operator has given up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hole {
    /// Which of the answers is from a replica that has the operator's mark.
    pub marked: usize,
    /// The first place where any replica has a frame again. `None` if none has, in this chunk.
    pub until: Option<u32>,
}

/// The hole after `prefix` that the seal is to go past, if there is one.
///
/// A replica that ends at `prefix` may be an old image, so it doesn't show that the frames after the hole were never
/// acknowledged. They are always kept. If the lost record's writer has sent it again, readers see that copy come late (S16).
pub fn find_hole(prefix: ChunkDigest, answers: &[Continuation]) -> Option<Hole> {
    let lacks_frame =
        |answer: &Continuation| answer.lost().is_some() || *answer == Continuation::Verified(prefix);
    let marked = answers.iter().position(|answer| answer.lost().is_some_and(|frame| frame.is_given_up))?;
    let until = answers.iter().filter_map(|answer| answer.lost()?.until).min();
    answers.iter().all(lacks_frame).then_some(Hole { marked, until })
}

impl Continuation {
    pub fn lost(&self) -> Option<LostFrame> {
        if let Self::Lost(frame) = self { Some(*frame) } else { None }
    }
}
