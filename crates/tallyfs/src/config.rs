//! A node's `--config` file. It is turned into flags, so that every option is declared and checked in one place.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, CommandFactory, Parser};
use toml::{Table, Value};

use crate::Arguments;
use crate::exit::Exit;

/// Of the options that every command has, those that a file may give.
const GLOBAL_KEYS: [&str; 2] = ["cluster", "credentials"];

/// Adds what a node's file says to `arguments`, unless a flag or a variable has said otherwise.
pub fn complete(arguments: Arguments) -> Result<Arguments> {
    if !arguments.command.is_node() {
        return Ok(arguments);
    }
    let mut program = Arguments::command();
    let matches = program.get_matches_mut();
    let (name, given) = matches.subcommand().expect("a node is a subcommand");
    let Some(path) = given.get_one::<PathBuf>("config") else { return Ok(arguments) };
    let node = program.find_subcommand(name).expect("it was just parsed");
    let parsed = read_flags(path, node, given).and_then(|flags| {
        let words = std::env::args_os().chain(flags.into_iter().map(Into::into));
        Arguments::try_parse_from(words).or_else(|error| bail!("{}", complaint(&error)))
    });
    parsed.map_err(|error| Exit::Usage.because(format!("can't use {}: {error}", path.display())))
}

fn read_flags(path: &Path, node: &clap::Command, given: &ArgMatches) -> Result<Vec<String>> {
    let mut flags = Vec::new();
    for (key, value) in std::fs::read_to_string(path)?.parse::<Table>()? {
        let key = key.replace('_', "-");
        let option = node.get_arguments().find(|option| option.get_long() == Some(&key) && is_key(option));
        let option = option.with_context(|| format!("{key:?} is no key; see `tallyfs {node} --help`"))?;
        if !is_given(option, given) {
            flags.extend(to_flags(&key, option, value));
        }
    }
    Ok(flags)
}

fn is_key(option: &Arg) -> bool {
    match option.get_id().as_str() {
        "config" | "help" => false,
        id => !option.is_global_set() || GLOBAL_KEYS.contains(&id),
    }
}

fn is_given(option: &Arg, given: &ArgMatches) -> bool {
    let id = option.get_id().as_str();
    match given.value_source(id) {
        Some(ValueSource::CommandLine) => true,
        Some(ValueSource::EnvVariable) => {
            given.get_raw(id).into_iter().flatten().any(|text| !text.is_empty())
        }
        _ => false,
    }
}

fn to_flags(key: &str, option: &Arg, value: Value) -> Vec<String> {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let texts = match (option.get_action(), &value) {
        (ArgAction::SetTrue, Value::Boolean(is_set)) => {
            return Vec::from_iter(is_set.then(|| format!("--{key}")));
        }
        (_, Value::Array(values)) if key == "cluster" => {
            vec![Vec::from_iter(values.iter().map(text)).join(",")]
        }
        (_, Value::Array(values)) => values.iter().map(text).collect(),
        _ => vec![text(&value)],
    };
    texts.iter().map(|text| format!("--{key}={text}")).collect()
}

/// Leaves out the advice about the command line.
fn complaint(error: &clap::Error) -> String {
    error.to_string().lines().next().unwrap_or_default().trim_start_matches("error: ").to_owned()
}
