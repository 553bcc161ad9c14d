//! The numbers of every file's records, which the catalog gives from the counts that its log already carries (T1 to T8).
//!
//! [`tally`] has the rules, and [`table`] holds a tally for each file. [`events`] tells them what each command has done, and
//! [`queries`] answers readers. They see the rest of the catalog only through [`view`].

mod events;
mod queries;
mod runs;
mod table;
mod tally;
mod view;

pub use events::Numbering;
pub use queries::DecidedOrder;
pub(crate) use table::Tallies;
pub use tally::{CountedChunk, FileView, Standing, Tally, Work};
