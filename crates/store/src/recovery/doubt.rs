//! Why a segment may have had frames that a start couldn't find (S10).

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It is shorter than its index says, so reading it would tell less than the index does.
    CutShort,
    /// Its end is blank or cut off. All of it can be read, so what it may lack is gone.
    Erased,
    /// Some of it can't be read or understood, and a later reading or an operator may get more from it.
    Hidden,
}

/// What one reading of a segment, or of its index, has shown.
#[derive(Clone, Copy)]
pub struct Evidence {
    pub may_lack_frames: bool,
    pub is_from_index: bool,
    /// All of the segment can be read, and nothing in it is left unused.
    pub is_exhausted: bool,
}

impl Doubt {
    pub fn classify(evidence: Evidence) -> Option<Self> {
        match evidence {
            Evidence { may_lack_frames: false, .. } => None,
            Evidence { is_from_index: true, .. } => Some(Self::CutShort),
            Evidence { is_exhausted: true, .. } => Some(Self::Erased),
            Evidence { is_exhausted: false, .. } => Some(Self::Hidden),
        }
    }
}
