//! Users' snapshots of files and directories (T13). They have nothing to do with Raft's snapshots of the catalog.
//!
//! A snapshot has a *pin* for each of its files. A pin is a frozen file with an id of its own, which shares the rows of the
//! file that it was taken from, its *source*. A trim of the source moves on past pinned rows, and leaves them in the chunk table,
//! where repair goes on looking after them. Such rows are *held*.
//!
//! [`pin`] says which records a pin has, and [`table`] stores the pins. [`commands`] takes and removes snapshots, and
//! [`reads`] shows them to readers.

mod commands;
mod pin;
mod reads;
mod table;

pub use commands::AwaitedFiles;
pub(crate) use table::Pins;
