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
