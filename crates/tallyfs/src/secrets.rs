//! Files that hold keys and tokens.

use std::fmt::Display;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use protocol::{Role, Token};
use tls::Authority;

use crate::exit::Exit;

pub const TRANSITION_DIR: &str = "transition";

/// A shorter word is a name that happens to begin as tokens do.
const TOKEN_TEXT_BYTES_MIN: usize = 24;

/// Hides tokens and keys in a message. One that was given in place of a file or a path would otherwise be quoted
/// back, into a terminal's scrollback or a CI log.
pub fn redact(message: &str) -> String {
    let is_in_token = |it: char| it.is_ascii_alphanumeric() || it == '_' || it == '-';
    let mut message = message.to_owned();
    if let Some(start) = message.find("-----BEGIN") {
        let end = message.rfind("-----END").filter(|end| *end > start).unwrap_or(message.len());
        message.replace_range(start..end, "<a key, not shown>");
    }
    let mut parts = message.split(Token::PREFIX);
    let mut redacted = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let rest = part.trim_start_matches(is_in_token);
        let is_token = part.len() - rest.len() >= TOKEN_TEXT_BYTES_MIN;
        redacted.extend(if is_token { ["<a token, not shown>", rest] } else { [Token::PREFIX, part] });
    }
    redacted
}

/// No error quotes the file.
pub fn read<T, E: Display>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T> {
    let unusable = |why: &dyn Display| Exit::Usage.because(format!("can't use {}: {why}", path.display()));
    parse(&fs::read_to_string(path).map_err(|error| unusable(&error))?).map_err(|error| unusable(&error))
}

pub fn write(path: &Path, text: &str) -> Result<()> {
    Ok(local::write_secret(path, text.as_bytes())?)
}

/// A new authority, and credentials for each role. The directory appears whole or not at all.
///
/// If it replaces `old`, the nodes also get credentials in `transition/`, with which they accept both authorities.
pub fn write_all(dir: &Path, hosts: &[String], old: Option<&Authority>) -> Result<()> {
    if dir.exists() {
        return Err(Exit::Failed.because(format!("{} exists already; name a new directory", dir.display())));
    }
    let authority = Authority::generate()?;
    let voucher = old.map(|old| old.vouch_for(&authority)).transpose()?;
    let mut files = vec![
        ("authority".to_owned(), authority.to_pem()),
        ("ca".to_owned(), authority.certificate_for(hosts)?),
    ];
    for role in Role::ALL {
        // A broken-into chunkserver mustn't be able to pose as the gateway, and be sent tokens.
        let hosts = if matches!(role, Role::Gateway | Role::Coordinator) { hosts } else { &[] };
        let credentials = authority.issue(role, hosts)?;
        let is_node = matches!(role, Role::Coordinator | Role::Chunkserver | Role::Gateway);
        if let Some(voucher) = voucher.as_ref().filter(|_| is_node) {
            files.push((format!("{TRANSITION_DIR}/{role}"), credentials.clone() + voucher));
        }
        files.push((role.to_string(), credentials));
    }
    let draft = dir.with_extension(format!("draft-{}", std::process::id()));
    let deepest = if old.is_some() { draft.join(TRANSITION_DIR) } else { draft.clone() };
    fs::create_dir_all(deepest).with_context(|| format!("can't make {}", dir.display()))?;
    files.iter().try_for_each(|(name, text)| write(&draft.join(format!("{name}.pem")), text))?;
    fs::rename(&draft, dir).with_context(|| format!("can't make {}", dir.display()))
}
