//! How a command ends: a message for the person, and a code for the script.

use std::process::ExitCode;

use client::{AppendError, ErrorKind};

pub const HELP: &str =
    "Exit codes: 0 done, 1 failed, 2 usage, 3 cluster unhealthy, 4 cluster unreachable, 5 outcome unknown.";

#[derive(Clone, Copy, Debug)]
pub enum Exit {
    Failed = 1,
    Usage = 2,
    Unhealthy = 3,
    Unreachable = 4,
    Unknown = 5,
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Coded {
    exit: Exit,
    message: String,
}

impl Exit {
    pub fn because(self, message: impl Into<String>) -> anyhow::Error {
        Coded { exit: self, message: message.into() }.into()
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

impl From<ErrorKind> for Exit {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::Failed => Self::Failed,
            ErrorKind::Unhealthy => Self::Unhealthy,
            ErrorKind::Unreachable => Self::Unreachable,
            ErrorKind::Unknown => Self::Unknown,
        }
    }
}

/// The outcome of the rest of a command that has made a change, which `made` describes. A call to the cluster that fails
/// then must not pass for a failure of the change.
pub fn after_change<T>(made: &str, rest: Result<T, impl Into<anyhow::Error>>) -> anyhow::Result<T> {
    rest.map_err(|error| match error.into().downcast::<client::Error>() {
        Ok(error) => error.after(made).into(),
        Err(other) => other,
    })
}

pub fn code_of(error: &anyhow::Error) -> Exit {
    if let Some(Coded { exit, .. }) = error.downcast_ref() {
        *exit
    } else if let Some(error) = error.downcast_ref::<client::Error>() {
        error.kind().into()
    } else if let Some(error) = error.downcast_ref::<AppendError>() {
        error.kind().into()
    } else if let Some(local::Error::BadShape(_)) = error.downcast_ref() {
        Exit::Usage
    } else if let Some(chunkserver::StartError::NoRack) = error.downcast_ref() {
        Exit::Usage
    } else {
        Exit::Failed
    }
}

/// The error and its causes, leaving out any cause that its effect already quotes.
pub fn explain(error: &anyhow::Error) -> String {
    let add =
        |text: String, cause: String| if text.contains(&cause) { text } else { format!("{text}: {cause}") };
    error.chain().map(ToString::to_string).reduce(add).unwrap_or_default()
}
