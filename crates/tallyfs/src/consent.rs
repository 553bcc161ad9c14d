//! Asking before something that can't be taken back.

use std::io::{self, IsTerminal};

use anyhow::Result;

use crate::exit::Exit;
use crate::output::say;

#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Consent {
    /// Don't ask before anything is given up for good. Needed when stdin isn't a terminal
    #[arg(short, long)]
    yes: bool,
}

impl Consent {
    /// Gives the warning, and fails unless `--yes` was given or a person at a terminal agrees.
    pub fn ask(self, warning: &str) -> Result<()> {
        if self.yes {
            say!("{warning}");
            return Ok(());
        }
        if !io::stdin().is_terminal() {
            return Err(Exit::Usage.because(format!("{warning} Give --yes to go ahead.")));
        }
        say!("{warning}\nGo ahead? [y/N]");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(Exit::Failed.because("nothing was changed")),
        }
    }
}
