//! One round of the performance report's figures. A run that fails doesn't end the rest.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use toml::Table;
use xshell::{Cmd, cmd};

use super::{Ceiling, DiskModel, last_line, workload};
use crate::workspace::Workspace;

const SMALL_CHUNKS: &str = "--chunk-size 4MiB";
const REST: Duration = Duration::from_secs(1);
/// Lets a disk that throttles after a burst recover.
const REST_BEFORE_FAULTS: Duration = Duration::from_secs(20);
/// The five main workloads, and the options that each is measured with.
const WORKLOADS: [(&str, &str); 5] = [
    (
        "ladder",
        "--rate 200,250,300,350,400,450,500,550,600,650,700,750,800 --warmup 6 --seconds 3 --max-disk-gb 55",
    ),
    ("orchard", "--warmup 6 --seconds 6"),
    ("hot", "--warmup 5 --seconds 5"),
    ("small", "--warmup 7 --seconds 4"),
    ("lone", "--warmup 1 --seconds 3"),
];

#[derive(clap::Args)]
#[command(after_help = "\
Needs 55 GB under $TMPDIR. Set TALLYFS to measure a binary that is already built, such as an older commit's.

The lines hold:
  a closed loop   MB/s, records/s, p50, p99 and longest in ms, the servers' CPU in s/GB, and MB/s read back
  a ladder        the best rate, then rate:p99 for each step
  a ceiling       MB/s
  a scenario      whether it passed, then its expectations' values in order; (late) if the generator was")]
pub struct Options {
    /// Runs to leave out, by the first word of their lines
    #[arg(long, num_args = 1.., value_name = "NAME")]
    skip: Vec<String>,
}

pub fn run(workspace: &Workspace, options: &Options) -> Result<()> {
    let round = Round { workspace, skipped: &options.skip };
    let best_mb_s = round.load("ladder", "", "")?["best_rate_within_slo"].as_f64();
    round.load("ladder", "-4MiB", SMALL_CHUNKS)?;
    let flat_out_mb_s = round.load("orchard", "", "")?["acked_mb_s"].as_f64();
    round.ceiling("ceiling", 6, 6)?;
    // Short enough to be over before a cloud's disk is throttled.
    round.load("orchard", "-burst", "--warmup 1 --seconds 3")?;
    round.ceiling("ceiling-burst", 1, 3)?;
    round.load("orchard", "-tls", "--secure")?;
    round.load("orchard", "-4MiB", SMALL_CHUNKS)?;
    for name in ["hot", "small"] {
        round.load(name, "", "")?;
        round.load(name, "-4MiB", SMALL_CHUNKS)?;
    }
    round.load("lone", "", "")?;
    for name in ["orchard", "small"] {
        round.load(name, "-tmpfs", "--dir /dev/shm --warmup 1 --seconds 2")?;
    }
    for name in ["orchard", "hot"] {
        let command = DiskModel::DEFAULT.slow(workspace, round.command(name, "--warmup 2 --seconds 4")?)?;
        round.measure(&format!("{name}-slow"), REST, command, describe_load)?;
    }
    round.scenarios(best_mb_s, flat_out_mb_s)
}

struct Round<'a> {
    workspace: &'a Workspace,
    skipped: &'a [String],
}

impl Round<'_> {
    fn scenarios(&self, best_mb_s: Option<f64>, flat_out_mb_s: Option<f64>) -> Result<()> {
        let ladder = climbing_further(self.read_scenario("large/ladder")?);
        self.scenario("crowd", REST, &ladder)?;
        self.scenario("no-crowd", REST, &on_shared_clients(ladder))?;
        let busy_mb_s = best_mb_s.map(|best| 0.7 * best);
        let flood_mb_s = flat_out_mb_s.map(|most| 2.0 * most);
        for (name, mb_s, settle_s) in
            [("kill", busy_mb_s, 10), ("pause", busy_mb_s, 10), ("flood", flood_mb_s, 20)]
        {
            let mut scenario = self.read_scenario(&format!("speed/{name}"))?;
            self.scenario(name, REST_BEFORE_FAULTS, &scenario)?;
            if let Some(mb_s) = mb_s.filter(|mb_s| *mb_s > 0.0).map(f64::round) {
                scenario["producers"][0]["mb_s"] = mb_s.into();
                scenario["settle_s"] = settle_s.into();
                self.scenario(&format!("{name}@{mb_s}"), REST, &scenario)?;
            }
        }
        self.scenario("flood-slow", REST, &self.read_scenario("speed/flood-slow-disks")?)
    }

    fn command(&self, name: &str, options: &str) -> Result<Cmd<'_>> {
        let (_, usual) = WORKLOADS.iter().find(|(known, _)| *known == name).context("no such workload")?;
        workload(self.workspace, &Vec::from_iter(format!("{name} {usual} {options}").split_whitespace()))
    }

    fn load(&self, name: &str, variant: &str, options: &str) -> Result<Value> {
        self.measure(&format!("{name}{variant}"), REST, self.command(name, options)?, describe_load)
    }

    fn ceiling(&self, name: &str, warmup: u32, seconds: u32) -> Result<()> {
        if !self.skipped.iter().any(|skipped| skipped == name) {
            let figures = Ceiling { warmup, seconds, dir: std::env::temp_dir() }.measure(self.workspace)?;
            println!("{name} {}", figures["ceiling_mb_s"]);
        }
        Ok(())
    }

    fn read_scenario(&self, name: &str) -> Result<Table> {
        Ok(self.workspace.sh.read_file(format!("testing/lab/scenarios/{name}.toml"))?.parse()?)
    }

    fn scenario(&self, name: &str, rest: Duration, scenario: &Table) -> Result<()> {
        let (lab, tallyfs) = (self.workspace.build_release("tallyfs-lab")?, self.workspace.tallyfs()?);
        let copy = tempfile::Builder::new().suffix(".toml").tempfile()?;
        let path = copy.path();
        std::fs::write(path, scenario.to_string())?;
        let command = cmd!(self.workspace.sh, "{lab} run {path} --tallyfs {tallyfs} --json");
        self.measure(name, rest, command, describe_scenario).map(drop)
    }

    /// Runs a command, prints its line, and returns its figures: null if it was skipped, or gave none.
    fn measure(&self, name: &str, rest: Duration, command: Cmd, describe: Describe) -> Result<Value> {
        if self.skipped.iter().any(|skipped| skipped == name) {
            return Ok(Value::Null);
        }
        std::thread::sleep(rest);
        let output = command.ignore_status().output()?;
        let (stdout, stderr) =
            (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        let Ok(figures) = last_line(&stdout) else {
            println!("{name} FAILED {}: {}", output.status, stderr.lines().last().unwrap_or_default());
            return Ok(Value::Null);
        };
        println!("{name} {}", describe(&figures, &stdout).join(" "));
        Ok(figures)
    }
}

/// Makes the words of a run's line, from its figures and all that it printed.
type Describe = fn(&Value, &str) -> Vec<String>;

fn describe_load(figures: &Value, _: &str) -> Vec<String> {
    let cut = |run: &Value| if run["cut_short"] == true { "(cut)" } else { "" };
    let mut words = Vec::new();
    if let Some(steps) = figures["steps"].as_array() {
        words.push(short(&figures["best_rate_within_slo"]));
        for step in steps {
            words.push(format!("{}:{}{}", short(&step["offered_mb_s"]), short(&step["p99_ms"]), cut(step)));
        }
    } else {
        let keys =
            ["acked_mb_s", "records_s", "p50_ms", "p99_ms", "max_ms", "server_cpu_s_per_gb", "read_mb_s"];
        words.extend(keys.map(|key| short(&figures[key])));
        words.push(cut(figures).to_owned());
    }
    if figures["errors"] != 0 || figures["verified"] != true {
        words.push(format!("ERRORS={} verified={}", figures["errors"], figures["verified"]));
    }
    words
}

fn describe_scenario(figures: &Value, report: &str) -> Vec<String> {
    let mut words = vec![if figures["passed"] == true { "pass" } else { "FAIL" }.to_owned()];
    words.extend(figures["expects"].as_array().into_iter().flatten().map(|expect| short(&expect["value"])));
    if !report.contains("generator kept up") {
        words.push("(late)".to_owned());
    }
    if let Some(violations @ [first, ..]) = figures["violations"].as_array().map(Vec::as_slice) {
        words.push(format!("VIOLATIONS={} {first}", violations.len()));
    }
    words
}

/// A figure to about three digits. JSON has no infinity, so that comes as null.
pub(super) fn short(figure: &Value) -> String {
    match figure.as_f64() {
        None => "inf".to_owned(),
        Some(figure @ 100.0..) => format!("{figure:.0}"),
        Some(figure @ 10.0..) => format!("{figure:.1}"),
        Some(figure) => format!("{figure:.2}"),
    }
}

/// The ladder scenario with more steps, and each step's p99 reported.
fn climbing_further(mut ladder: Table) -> Table {
    const STEP_S: u32 = 3;
    let multipliers = [1.0, 2.0, 3.0, 3.5, 4.0, 4.5, 5.0];
    let starts = (0..multipliers.len() as u32).map(|step| f64::from(step * STEP_S));
    let steps: Vec<_> =
        starts.clone().zip(multipliers).map(|(start, multiplier)| vec![start, multiplier]).collect();
    ladder["producers"][0]["steps"] = steps.into();
    let p99 = |from: f64| {
        let to = from + f64::from(STEP_S);
        toml::Value::from(toml::toml! { metric = "p99_ms" window = [from, to] score = true })
    };
    if let Some(expects) = ladder["expect"].as_array_mut() {
        expects.splice(0..0, starts.skip(1).map(p99));
    }
    ladder
}

/// The ladder scenario without its readers, and with its producers on 32 clients, as in `scripts/bench`.
fn on_shared_clients(mut ladder: Table) -> Table {
    ladder.remove("readers");
    if let Some(expects) = ladder["expect"].as_array_mut() {
        expects.retain(|expect| expect["metric"].as_str() != Some("tail_lag_p99_ms"));
    }
    if let Some(producers) = ladder["producers"][0].as_table_mut() {
        producers.insert("clients".to_owned(), 32.into());
    }
    ladder
}
