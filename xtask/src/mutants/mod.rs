//! Mutation testing: each known bug is put into a copy of the source, and its test must catch it.
//!
//! The test must pass without the mutant. One of the simulator's stories must fail in a named checker, since a panic or a
//! stalled recovery wouldn't show that the checkers work.

mod tree;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;

use self::tree::Tree;
use crate::workspace::Workspace;

const LIST: &str = "testing/sim/mutants.toml";
/// Each file here is a checker, and its complaints begin with its name.
const CHECKERS: &str = "testing/sim/src/promises";
/// The cargo command that builds the mutants' tests. A second command would build the crates again, with other features.
const TEST_BUILD: &str =
    "test --no-run -p tallyfs-sim -p tallyfs-client -p tallyfs-coordinator -p tallyfs-consensus -p tallyfs-store
    -p tallyfs-catalog -p tallyfs-replication --lib --test replication --test stories --test client --test coordinator --test consensus --test store";

#[derive(clap::Args)]
pub struct Options {
    /// Mutants in testing/sim/mutants.toml [default: all]
    names: Vec<String>,
    /// Try up to this many random seeds on each mutant that has a story, in place of its story
    #[arg(long)]
    seeds: Option<usize>,
    /// Only build the mutants' tests
    #[arg(long, conflicts_with_all = ["names", "seeds"])]
    no_run: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    about: String,
    story: Option<String>,
    test: Option<String>,
    edits: Vec<Edit>,
}

/// Code to put before and after the text `at`, which must occur once in `file`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    at: String,
    #[serde(default)]
    before: String,
    #[serde(default)]
    after: String,
}

fn load(workspace: &Workspace) -> Result<BTreeMap<String, Mutant>> {
    toml::from_str(&workspace.sh.read_file(LIST)?).context(LIST)
}

/// Checks that every edit still finds its place, which takes no build.
pub fn check_anchors(workspace: &Workspace) -> Result<()> {
    tree::mutate(&workspace.root, &load(workspace)?).map(drop)
}

pub fn run(workspace: &Workspace, Options { names, seeds, no_run }: &Options) -> Result<()> {
    let mut mutants = load(workspace)?;
    for name in names {
        ensure!(mutants.contains_key(name), "there is no mutant named {name} in {LIST}");
    }
    let tree = Tree::update(workspace, &mutants)?;
    if *no_run {
        return tree.build(TEST_BUILD).map(drop);
    }
    let is_wanted = |mutant: &Mutant| seeds.is_none() || mutant.story.is_some();
    mutants.retain(|name, mutant| if names.is_empty() { is_wanted(mutant) } else { names.contains(name) });
    let files = workspace.sh.read_dir(CHECKERS)?;
    let checkers = Checkers(
        files.iter().filter_map(|file| Some(format!("{}: ", file.file_stem()?.display()))).collect(),
    );

    let outcomes: Vec<_> = if let Some(seeds) = seeds {
        let simulator =
            tree.build("build --release -p tallyfs-sim")?.pop().context("no simulator was built")?;
        println!("To replay one: MUTANT=NAME {} replay SEED", simulator.display());
        mutants.keys().map(|name| try_seeds(&simulator, &checkers, name, *seeds)).collect::<Result<_>>()?
    } else {
        let tests = list_tests(&tree)?;
        mutants
            .par_iter()
            .map(|(name, mutant)| try_test(&tests, &checkers, name, mutant))
            .collect::<Result<_>>()?
    };
    let mut missed = Vec::new();
    for ((name, mutant), caught) in mutants.iter().zip(outcomes) {
        if let Some(Catch { by, complaint }) = caught {
            println!("{name}: caught by {by}\n    {complaint:.200}");
        } else {
            println!("{name}: MISSED\n    {}", mutant.about);
            missed.push(name.as_str());
        }
    }
    ensure!(missed.is_empty(), "nothing caught {}", missed.join(", "));
    Ok(())
}

struct Catch {
    by: String,
    complaint: String,
}

/// What the checkers' complaints begin with.
struct Checkers(Vec<String>);

impl Checkers {
    fn made(&self, complaint: &str) -> bool {
        self.0.iter().any(|prefix| complaint.starts_with(prefix))
    }
}

/// Each test's program and full path, by the last part of that path.
type Tests = BTreeMap<String, (PathBuf, String)>;

fn list_tests(tree: &Tree) -> Result<Tests> {
    let mut tests = Tests::new();
    for program in tree.build(TEST_BUILD)? {
        for path in
            execute(&program, "--list", "")?.text.lines().filter_map(|line| line.strip_suffix(": test"))
        {
            let name = path.rsplit_once("::").map_or(path, |(_, name)| name);
            tests.insert(name.to_owned(), (program.clone(), path.to_owned()));
        }
    }
    Ok(tests)
}

fn try_test(tests: &Tests, checkers: &Checkers, name: &str, mutant: &Mutant) -> Result<Option<Catch>> {
    let test =
        mutant.story.as_ref().or(mutant.test.as_ref()).with_context(|| format!("{name} names no test"))?;
    let (program, path) =
        tests.get(test).with_context(|| format!("no test is named {test}; update {name} in {LIST}"))?;
    let arguments = format!("--exact {path}");
    ensure!(execute(program, &arguments, "")?.passed, "{test} fails with no mutant, which is a bug");
    let mutated = execute(program, &arguments, name)?;
    let panic = mutated.text.lines().skip_while(|line| !line.contains("panicked at ")).nth(1);
    let complaint =
        mutated.text.lines().find(|line| checkers.made(line)).or(panic.filter(|_| mutant.story.is_none()));
    Ok(complaint
        .filter(|_| !mutated.passed)
        .map(|complaint| Catch { by: test.clone(), complaint: complaint.to_owned() }))
}

/// Finds the lowest seed that catches a mutant, in sweeps that grow.
fn try_seeds(simulator: &Path, checkers: &Checkers, name: &str, seeds: usize) -> Result<Option<Catch>> {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut first = 0;
    while first < seeds {
        let count = (first / 2).clamp(threads, 16 * threads).min(seeds - first);
        let sweep =
            execute(simulator, &format!("sweep {count} --from {first} --most-failures {count}"), name)?;
        let failures = sweep.text.lines().filter_map(|line| {
            let (seed, complaint) = line.strip_prefix("seed ")?.split_once(" failed: ")?;
            Some((seed.parse::<u64>().ok()?, complaint)).filter(|_| checkers.made(complaint))
        });
        if let Some((seed, complaint)) = failures.min() {
            let unmutated = execute(simulator, &format!("sweep 1 --from {seed}"), "")?;
            ensure!(unmutated.passed, "seed {seed} fails with no mutant, which is a bug");
            return Ok(Some(Catch { by: format!("seed {seed}"), complaint: complaint.to_owned() }));
        }
        first += count;
    }
    Ok(None)
}

struct Execution {
    passed: bool,
    /// Its standard output, and then its standard error.
    text: String,
}

/// Runs a program of the mutated copy, with one mutant turned on, or with "" none.
fn execute(program: &Path, arguments: &str, mutant: &str) -> Result<Execution> {
    let output = Command::new(program).args(arguments.split(' ')).env("MUTANT", mutant).output()?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    Ok(Execution { passed: output.status.success(), text })
}
