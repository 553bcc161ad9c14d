//! Data goes to stdout, and chatter to stderr. Neither panics when its reader has gone.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

/// A line of chatter, with any secret in it hidden.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write;
        _ = std::io::stderr().write_all(($crate::secrets::redact(&format!($($words)*)) + "\n").as_bytes());
    }};
}

/// A line of data. Gives a `Result`.
macro_rules! show {
    ($($words:tt)*) => {
        $crate::output::line(&format!($($words)*))
    };
}

pub(crate) use {say, show};

#[derive(Debug, thiserror::Error)]
#[error("can't write to stdout: {0}")]
pub struct Unwritable(pub io::Error);

pub fn is_closed(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|Unwritable(cause)| {
        matches!(cause.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset)
            && !crate::stdout::is_network_socket()
    })
}

pub fn line(text: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}").map_err(Unwritable)?)
}

/// One JSON document, on one line.
pub fn json(value: &impl Serialize) -> Result<()> {
    line(&serde_json::to_string(value)?)
}

/// Rows in aligned columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        line(cells.join("  ").trim_end())
    })
}

/// A [`table`] with a row of headings.
pub fn listing<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    table([headings.map(str::to_owned)].into_iter().chain(rows))
}

/// A [`table`] of names and values.
pub fn info<'a>(info: impl IntoIterator<Item = (&'a str, String)>) -> Result<()> {
    table(info.into_iter().map(|(name, value)| [name.to_owned(), value]))
}
