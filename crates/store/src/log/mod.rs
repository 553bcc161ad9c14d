//! The format of the log's segments and indexes.

mod checksummer;
mod filler;
mod format;
pub mod parity;
mod sector_sums;
mod shelf_files;

pub use filler::LEAD_BYTES;
pub use format::{CHECKSUM, Extent, SECTOR_BYTES, Table};
pub use parity::{PARITY_BYTES, Patch};
pub use sector_sums::SectorSums;
pub use shelf_files::{ExtentList, Tenants};
