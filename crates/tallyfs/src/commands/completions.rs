use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Arguments;
use crate::output::show;

/// Print a script that completes commands and options in a shell
///
/// For example, put `source <(tallyfs completions bash)` in ~/.bashrc.
#[derive(clap::Args)]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn run(self) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Arguments::command(), "tallyfs", &mut script);
        show!("{}", String::from_utf8_lossy(&script).trim_end())
    }
}
