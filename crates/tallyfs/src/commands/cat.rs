use anyhow::Result;
use client::{ReadOptions, Start};
use protocol::{FilePath, Offset};

use crate::records::{Format, Printer};
use crate::{Global, units};

/// Print a file's records, each once
#[derive(clap::Args)]
pub struct Cat {
    path: FilePath,
    /// Start with the first record at or after this offset
    #[arg(long, value_name = "OFFSET", value_parser = units::offset)]
    from: Option<Offset>,
    /// Stop before the first record at or after this offset
    #[arg(long, value_name = "OFFSET", value_parser = units::offset)]
    to: Option<Offset>,
    /// [default: lines, or json with --frames]
    #[arg(long)]
    format: Option<Format>,
    /// Show duplicates and padding too, and the kind of each
    #[arg(long)]
    frames: bool,
    /// Don't wait for a failover just before --from to be finalized, though a record may also be in the part before
    #[arg(long, requires = "from")]
    allow_repeats: bool,
}

impl Cat {
    pub async fn run(self, global: &Global) -> Result<()> {
        let from = self.from.map_or(Start::Beginning, Start::Offset);
        let options = ReadOptions {
            from,
            to: self.to.map(client::Stop::Offset),
            frames: self.frames,
            allow_repeats: self.allow_repeats,
            ..global.cluster.read_options()
        };
        let mut reader = global.cluster.connect().await?.reader(self.path.as_str(), options).await?;
        let mut printer = Printer::new(Format::choose(self.format, global.json || self.frames), self.frames);
        while printer.print_next(&mut reader).await? {}
        printer.flush()
    }
}
