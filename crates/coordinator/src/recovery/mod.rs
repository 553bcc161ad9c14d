//! The rules for sealing a lease that has no live replica, from whatever its disks still hold (S10, S13). Nothing here has
//! a lock, a clock or IO: `service::recovery` asks the disks, and puts the outcomes into words.
//!
//! | Module | Decides |
//! |---|---|
//! | [`denials`] | Which disks are believed when they say that a lease has no more frames |
//! | [`walk`] | How far a chunk's replicas go between them, one run of frames at a time |
//! | [`unreadable_frames`] | Which frames hold up a seal, and whether an operator may give up on one |
//! | [`reseal`] | Whether a sealed chunk that has lost its holders is sealed again |
//! | [`strays`] | When every disk that a lost history may have moved a chunk to has been searched |

pub mod reseal;
pub mod strays;
pub mod unreadable_frames;
pub mod walk;

pub use catalog::denials;
