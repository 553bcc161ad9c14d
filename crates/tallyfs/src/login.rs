//! How a command proves who it is to a secured cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::ArgMatches;
use clap::parser::ValueSource;
use protocol::{Fingerprint, Token};
use rpc::Credentials;
use tls::Certificate;

use crate::exit::Exit;
use crate::secrets;

#[derive(clap::Args)]
#[group(skip)]
pub struct Login {
    /// For a secured cluster. Other users can see a command's arguments, so prefer the variable, or a file
    #[arg(long, global = true, env = "TALLYFS_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that holds a token, for when none is given directly. As a flag, it overrides TALLYFS_TOKEN
    #[arg(long, global = true, env = "TALLYFS_TOKEN_FILE", hide_env_values = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A node's key and certificate. Or an operator's, which other commands use when they have no token
    #[arg(long, global = true, env = "TALLYFS_CREDENTIALS", hide_env_values = true, value_name = "FILE")]
    credentials: Option<PathBuf>,
    #[arg(skip)]
    loaded: Option<(Credentials, Fingerprint)>,
}

impl Login {
    /// Reads whatever was given, for a command that isn't a node.
    pub fn load(&mut self, matches: impl Fn() -> ArgMatches) -> Result<()> {
        let of_token = |token: Token| Some((tls::for_token(&token), token.authority));
        let is_flag = |id| matches().value_source(id) == Some(ValueSource::CommandLine);
        let is_overridden = || self.token_file.is_some() && is_flag("token_file") && !is_flag("token");
        let token = self.token.as_ref().filter(|text| !text.is_empty() && !is_overridden());
        self.loaded = match (token, &self.token_file, &self.credentials) {
            (Some(text), ..) => {
                of_token(text.parse::<Token>().map_err(|bad| Exit::Usage.because(bad.to_string()))?)
            }
            (_, Some(path), _) if path.to_string_lossy().parse::<Token>().is_ok() => {
                let advice =
                    "--token-file and TALLYFS_TOKEN_FILE take a file's name; put a token in TALLYFS_TOKEN";
                return Err(Exit::Usage.because(advice));
            }
            (_, Some(path), _) => of_token(secrets::read(path, str::parse)?),
            (.., Some(path)) => {
                Some(secrets::read(path, Certificate::from_pem).map(|it| (it.credentials, it.authority))?)
            }
            _ => None,
        };
        Ok(())
    }

    pub fn credentials(&self) -> Option<Credentials> {
        self.loaded.as_ref().map(|(credentials, _)| credentials.clone())
    }

    pub fn authority(&self) -> Option<Fingerprint> {
        self.loaded.as_ref().map(|(_, authority)| *authority)
    }

    pub fn credentials_file(&self) -> Option<&Path> {
        self.credentials.as_deref()
    }
}
