//! The disks of a coded chunk, as the chunk table keeps them beside its row.

use std::fmt;
use std::num::NonZeroU32;

use protocol::coding::{PIECES, PieceNumber};

use super::DiskNumber;

/// The disk of each of a chunk's nine pieces, where it has one. A disk's number takes three bytes, and zero means none.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Pieces(pub(super) [[u8; 3]; PIECES]);

impl Pieces {
    /// Only the first 16 million disks that a cluster ever has can hold pieces.
    pub fn can_name(disk: DiskNumber) -> bool {
        disk.0.get() < 1 << 24
    }

    pub fn get(&self, number: PieceNumber) -> Option<DiskNumber> {
        let [low, middle, high] = self.0[number.index()];
        NonZeroU32::new(u32::from_le_bytes([low, middle, high, 0])).map(DiskNumber)
    }

    pub fn set(&mut self, number: PieceNumber, disk: Option<DiskNumber>) {
        assert!(disk.is_none_or(Self::can_name), "the disk's number fits in three bytes");
        let [low, middle, high, _] = disk.map_or(0, |disk| disk.0.get()).to_le_bytes();
        self.0[number.index()] = [low, middle, high];
    }

    pub fn iter(self) -> impl Iterator<Item = (PieceNumber, DiskNumber)> + Clone {
        PieceNumber::all().filter_map(move |number| Some((number, self.get(number)?)))
    }

    pub fn disks(self) -> impl Iterator<Item = DiskNumber> + Clone {
        self.iter().map(|(_, disk)| disk)
    }

    pub fn count(self) -> usize {
        self.iter().count()
    }
}

impl FromIterator<(PieceNumber, DiskNumber)> for Pieces {
    fn from_iter<I: IntoIterator<Item = (PieceNumber, DiskNumber)>>(holders: I) -> Self {
        let mut pieces = Self::default();
        holders.into_iter().for_each(|(number, disk)| pieces.set(number, Some(disk)));
        pieces
    }
}

impl fmt::Debug for Pieces {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_map().entries(self.iter().map(|(number, disk)| (number.index(), disk.0))).finish()
    }
}
