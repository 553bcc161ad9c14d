//! Shows that faults do to a real cluster what they say. Bounds on time are from below, so a slow machine meets them.

use serde_json::Value;

use super::{ClusterPermit, lab, output_of};

const LOAD: &str = r#"
name = "bite"
files = [{ name = "q", preload_mb = 8 }]
producers = [{ name = "p", count = 10, files = "q", mode = "open", mb_s = 0.4, sizes = [{ w = 1, dist = "fixed", kib = 4 }] }]
"#;

/// Runs a scenario under `LOAD`, and gives the verdict and the report.
fn run(scenario: &str) -> (Value, String) {
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    std::fs::write(dir.path().join("bite.toml"), format!("{LOAD}{scenario}")).unwrap();
    output_of(lab().arg("run").arg(dir.path().join("bite.toml")))
}

#[test]
fn hung_disks_and_starvation_hold_appends_up_and_lease_ends_are_counted() {
    let (verdict, report) = run(r#"
        duration_s = 11
        settle_s = 12
        cluster = { servers = 3, coordinators = 3 }
        faults = [
            { at_s = 0, do = "starve", target = "all_servers", cpu_pct = 10, for_s = 4.5 },
            { at_s = 2.5, do = "pause", target = "all_servers", for_s = 1.5 },
            { at_s = 5, do = "hang_disk", target = ["all_servers", "coordinators"], for_s = 2 },
            { at_s = 5.5, do = "kill", target = "coordinators", for_s = 0.2 },
            { at_s = 9, do = "kill", target = "all_servers", for_s = 0.5 },
        ]
        expect = [
            { metric = "p50_ms", window = [0.5, 2], min = 20 },
            { metric = "max_stall_ms", window = [2.5, 4], min = 1000 },
            { metric = "max_stall_ms", window = [5, 7], min = 1500 },
            { metric = "failovers", window = [0, 23], min = 1 },
            { metric = "lease_moves", window = [0, 23], min = 1 },
        ]"#);
    assert_eq!(verdict["passed"], true);
    assert_eq!(report.matches("calls hang on its disk").count(), 6);
}

#[test]
fn a_bad_sector_is_met_by_the_node_that_has_it() {
    let (_, report) = run(r#"
        duration_s = 2
        settle_s = 8
        cluster = { servers = 3, coordinators = 5, chunk_mib = 1 }
        faults = [
            { at_s = 1, do = "bad_sector", target = ["servers:1", "follower"], chunks = 20, forever = true, label = "bad" },
            { at_s = 1.5, do = "kill", target = "@bad", for_s = 0.1 },
        ]"#);
    assert_eq!(report.matches("reads fail on a bad sector").count(), 2);
}

#[test]
fn a_server_that_never_returns_counts_only_during_its_grace_period() {
    let violations = |repair_delay_s: f64, settle_s: f64| {
        let (verdict, _) = run(&format!(
            r#"
            duration_s = 1
            settle_s = {settle_s}
            cluster = {{ servers = 4, racks = 4, coordinators = 1, chunk_mib = 0.5, repair_delay_s = {repair_delay_s}, disk_mib_s = 5 }}
            faults = [
                {{ at_s = 0.5, do = "pause", target = "primary:q:1", forever = true }},
                {{ at_s = 0.5, do = "pause", target = "producers:p:2", forever = true }},
            ]"#
        ));
        verdict["violations"].to_string()
    };
    // Those disks can't have copied its chunks in half a second.
    assert!(violations(0.1, 0.0).contains("rule 5, too few replicas"));
    assert_eq!(violations(600.0, 10.0), "[]");
}
