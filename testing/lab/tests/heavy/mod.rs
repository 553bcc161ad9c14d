//! The scenarios in subdirectories that the suite runs, and the check that it runs all that `docs/promises.md` cites.
//!
//! They need a large machine, and `.config/nextest.toml` gives them their turns after the other tests. No time is judged,
//! so a repair may outlast `settle_s`.

use std::path::Path;

use super::{AWAIT_REPAIR, is_safe_with, say_skipped, scenario};

const CORES_MIN: usize = 16;

macro_rules! heavy_scenarios {
    ($($test:ident: $name:literal at $scale:literal,)*) => {
        const RUN: &[&str] = &[$($name),*];

        $(#[test]
        fn $test() {
            if is_on_large_machine() {
                is_safe_with(&scenario($name), &[&["--scale", $scale], AWAIT_REPAIR].concat());
            } else {
                say_skipped(&format!("{} needs {CORES_MIN} cores", $name));
            }
        })*
    };
}

// Those for separate machines are scaled down by their own files too.
heavy_scenarios! {
    repair_beside_appends: "disk/repair-beside-appends" at "1",
    sustained_slow_few_files: "disk/sustained-slow-few-files" at "1",
    sustained_slow_many_files: "disk/sustained-slow-many-files" at "1",
    alone_1000_servers: "large/1000-servers" at "0.25",
    crowd_overload: "large/crowd-overload" at "0.25",
    every_node_restarts: "large/every-node-restarts" at "0.25",
    ladder: "large/ladder" at "0.25",
    one_file: "large/one-file" at "0.25",
    orchard_even: "large/orchard-even" at "0.25",
    orchard_minute: "large/orchard-minute" at "0.25",
    orchard_zipf: "large/orchard-zipf" at "0.25",
    quiet_files: "large/quiet-files" at "0.25",
    alone_rack_of_40: "large/rack-of-40" at "0.25",
    rack_then_leader: "large/rack-then-leader" at "0.25",
    rack_under_idle_leases: "large/rack-under-idle-leases" at "0.25",
    repair_on_slow_disks: "large/repair-on-slow-disks" at "1",
    restart_with_a_gigabyte_open: "large/restart-with-a-gigabyte-open" at "1",
    alone_site_power_cut: "large/site-power-cut" at "1",
    starved_writers: "large/starved-writers" at "0.25",
    two_power_cuts: "large/two-power-cuts" at "1",
    kill_busiest: "placement/kill-busiest" at "0.25",
    one_slow_small_records: "placement/one-slow-small-records" at "0.5",
    pause_busiest: "placement/pause-busiest" at "0.25",
    flood: "speed/flood" at "0.25",
    flood_slow_disks: "speed/flood-slow-disks" at "0.25",
    hand_overs: "speed/hand-overs" at "0.25",
    kill_beside_followers: "speed/followers-at-a-kill" at "0.25",
    kill: "speed/kill" at "0.25",
    pause: "speed/pause" at "0.25",
    swamped_disk: "speed/swamped-disk" at "1",
    by_open_load: "wide/by-open-load" at "1",
}

#[test]
fn alone_site_power_cut_with_no_operator() {
    if !is_on_large_machine() {
        return say_skipped(&format!("large/site-power-cut needs {CORES_MIN} cores"));
    }
    super::is_safe_with_no_operator("large/site-power-cut", &[&["--scale", "1"], AWAIT_REPAIR].concat());
}

/// The scenarios that a promise cites and the suite doesn't run, each with the reason.
const NOT_RUN: &[(&str, &str)] = &[
    ("large/12000-clients", "its clients' handshakes alone need all 32 cores"),
    ("large/5000-files-followed", "it needs four idle cores, and on starved ones its files never all open"),
    ("large/20000-files", "its coordinators keep their quorum only on an idle machine of 32 cores"),
    ("large/20000-files-rack", "it has as many files, and needs the same idle machine"),
    ("large/20000-files-three-deaths", "it needs the same idle machine, and misses its limits even there"),
    (
        "large/47-million-chunks",
        "it takes five minutes, three of them to fill its table, and nothing can run beside it",
    ),
    (
        "large/many-machines",
        "it takes over seven minutes, and has no faults but those that somebody makes by hand",
    ),
    ("large/many-moves", "it takes over three minutes, and 10 GB of disk"),
    ("large/50000-clients", "it needs many machines"),
    ("large/50000-clients-short", "it needs the same machines"),
    ("large/crowd-12000", "it has as many secured clients as large/12000-clients"),
    ("large/crowd-50000", "it takes over four minutes, with four times as many"),
    ("large/crowd-at-once", "it has nearly as many as large/12000-clients, and all start within a second"),
    (
        "large/crowd-set-back",
        "it has 8,000 secured clients, and judges only limits on time, which need an idle machine",
    ),
    ("speed/long-overload", "it takes over ten minutes, which is its purpose"),
];

/// `cargo xtask test` keeps these tests to a share of the cores, and says how many the machine has.
fn is_on_large_machine() -> bool {
    let given = std::env::var("MACHINE_CORES").ok().map(|cores| cores.parse().unwrap());
    given.unwrap_or_else(|| std::thread::available_parallelism().unwrap().get()) >= CORES_MIN
}

/// Every scenario, as its path below `scenarios/` with no extension.
fn shipped(dir: &Path) -> Vec<String> {
    let names = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).flat_map(|path| {
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let within = |inner| format!("{name}/{inner}");
        if path.is_dir() { shipped(&path).into_iter().map(within).collect() } else { vec![name] }
    });
    names.collect()
}

/// The scenarios that `text` cites, by their files or their directory, and that are neither run nor listed.
/// `no_scenario_is_left_out` shows that all those outside the subdirectories are run.
fn unaccounted_for(text: &str) -> Vec<String> {
    let all = shipped(scenario("any").parent().unwrap());
    let mut cited = Vec::new();
    for quoted in text.split('`').skip(1).step_by(2) {
        let below = quoted.rsplit("scenarios/").next().unwrap();
        let is_cited = |name: &&String| match below.strip_suffix(".toml") {
            Some(file) => *name == file || name.ends_with(&format!("/{file}")),
            None => name.starts_with(&format!("{}/", below.trim_end_matches('/'))),
        };
        if quoted.ends_with(".toml") || (quoted.contains("scenarios/") && !below.is_empty()) {
            assert!(all.iter().any(|name| is_cited(&name)), "`{quoted}` is no scenario");
            cited.extend(all.iter().filter(is_cited).cloned());
        }
    }
    let is_listed = |name: &str| RUN.contains(&name) || NOT_RUN.iter().any(|(listed, _)| *listed == name);
    cited.retain(|name| name.contains('/') && !is_listed(name));
    cited
}

#[test]
fn every_scenario_that_a_promise_cites_is_run_or_has_a_reason() {
    assert_eq!(unaccounted_for("`rot.toml`, `steady.toml`"), ["placement/steady"]);
    assert!(unaccounted_for("`testing/lab/scenarios/wide`").contains(&"wide/cooling".to_owned()));

    let left_out = unaccounted_for(include_str!("../../../../docs/promises.md"));
    assert!(
        left_out.is_empty(),
        "add these to `heavy_scenarios!`, or to `NOT_RUN` with a reason: {left_out:?}"
    );
    for (name, reason) in NOT_RUN {
        assert!(
            scenario(name).exists() && !RUN.contains(name),
            "{name} is listed as not run, since {reason}"
        );
    }
}
