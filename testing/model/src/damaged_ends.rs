//! Every way in which a lease's three disks can answer for one frame after a power cut, and which rules hide it (S10).
//!
//! The rule is the real [`count_denials_beside_damage`]. A shortcut changes only how an answer is put to it.

use coordinator::catalog::DiskNumber;
use coordinator::recovery::denials::Source;
use coordinator::recovery::walk::{Answer, Reply, count_denials_beside_damage};
use protocol::ChunkDigest;
use protocol::messages::chunkserver_control::{LostFrame, Rest};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// It never synced the frame, which therefore wasn't acknowledged.
    NeverHadIt,
    HasIt,
    /// These two pass, so they aren't harms.
    Unreadable,
    Late,
    FreshImage,
    KnownImage,
    Rotten,
    Erased,
    Destroyed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    CountUnreadable,
    CountLateAsDestroyed,
}

use Disk::*;

const DISKS: [Disk; 9] =
    [NeverHadIt, HasIt, Unreadable, Late, FreshImage, KnownImage, Rotten, Erased, Destroyed];

pub fn ends_without_the_frame(disks: [Disk; 3], shortcut: Option<Shortcut>) -> bool {
    let prefix = ChunkDigest::default();
    let answer = |(number, disk)| {
        let reply = match disk {
            NeverHadIt | FreshImage | KnownImage => Reply::Given(Rest::Verified(prefix)),
            HasIt => Reply::Given(Rest::Verified(ChunkDigest { length: 100, ..prefix })),
            Rotten => Reply::Given(Rest::Lost(LostFrame { until: Some(100), is_given_up: false })),
            Erased => Reply::Given(Rest::Erased),
            Unreadable if shortcut == Some(Shortcut::CountUnreadable) => Reply::Given(Rest::Erased),
            Unreadable => Reply::Unreadable,
            Late | Destroyed if shortcut == Some(Shortcut::CountLateAsDestroyed) => {
                Reply::Given(Rest::Erased)
            }
            Late | Destroyed => return None,
        };
        let source = if disk == KnownImage { Source::OldImage } else { Source::Own };
        Some(Answer {
            disk: DiskNumber(std::num::NonZeroU32::MIN.saturating_add(number)),
            is_own: true,
            source,
            reply,
        })
    };
    let answers = Vec::from_iter((0..).zip(disks).filter_map(answer));
    count_denials_beside_damage(prefix, &answers).is_some()
}

/// The histories in which an acknowledged frame is hidden, though at most two disks are harmed.
pub fn hiding_histories(shortcut: Option<Shortcut>) -> Vec<[Disk; 3]> {
    let all = DISKS.into_iter().flat_map(|a| DISKS.into_iter().flat_map(move |b| DISKS.map(|c| [a, b, c])));
    let acknowledged = all.filter(|disks| !disks.contains(&NeverHadIt));
    let within_promise =
        acknowledged.filter(|disks| disks.iter().any(|it| matches!(it, HasIt | Unreadable | Late)));
    within_promise.filter(|disks| ends_without_the_frame(*disks, shortcut)).collect()
}
