//! Asking before something that can't be taken back.

use std::io::{self, IsTerminal};

use anyhow::Result;

use crate::exit::Exit;
use crate::output::say;

/// Fails unless a person at a terminal agrees. Commands skip this when given `--yes`.
pub fn ask(warning: &str) -> Result<()> {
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
