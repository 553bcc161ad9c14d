//! Whose word can end a lease that has no live replica (S10).
//!
//! A frame proves itself by its checksum, whichever disk it is on. A *denial*, which is a disk's word that it never had
//! another frame, proves nothing if the disk has gone back to an earlier state.

/// What a disk is to a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// One of its three disks, and not known for an old image.
    Own,
    /// Another disk, to which its chunks were copied.
    Copy,
    /// A disk that is known to have gone back since the lease began, or a copy that may have been made from one.
    OldImage,
}

/// Whether a lease may end where these disks deny having another frame. Beside an old image, that takes one of its own.
pub fn are_credible(denials: impl Iterator<Item = Source> + Clone) -> bool {
    let has = |wanted| denials.clone().any(|source| source == wanted);
    has(Source::Own) || !has(Source::OldImage)
}

/// Whether the disks that have been `heard` may seal a lease while another of its disks is away.
///
/// Every acknowledged frame was on both of the others. So the seal is short only if both are images too new to be known for
/// old, and then the third has the rest, which is put back when it returns (S11).
pub fn can_do_without_third(heard: impl Iterator<Item = Source> + Clone) -> bool {
    assert!(heard.clone().count() <= 2, "one of the lease's three disks is away");
    heard.filter(|source| *source == Source::Own).count() == 2
}
