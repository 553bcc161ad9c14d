//! Prints the text that `bench --payload text` cuts its records from, for the peers to use too.

use std::io::{self, Write};

use tallyfs_load::{Content, Payloads};

fn main() -> io::Result<()> {
    io::stdout().write_all(Payloads::of(Content::Text, 1).pool())
}
