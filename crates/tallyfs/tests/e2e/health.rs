//! What an operator is told: by `status`, and by the leader's log.

use local::Shape;
use local::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, eventually};

impl Cluster {
    /// Whatever `status` says, healthy or not, once a leader answers.
    fn any_status(&self) -> Value {
        eventually("a leader answers", || {
            let status: Value = serde_json::from_slice(&self.tallyfs("status --json").run().stdout).ok()?;
            status["leader"].is_string().then_some(status)
        })
    }

    fn primary_of(&self, path: &str) -> String {
        let located = self.tallyfs(&format!("locate {path} --json")).run().json();
        located["chunks"].as_array().unwrap().last().unwrap()["primary"].as_str().unwrap().to_owned()
    }

    fn logged_lease_ends(&self) -> Vec<String> {
        let logs = std::fs::read_dir(self.dir.path().join("logs")).unwrap();
        let text: String = logs.map(|log| std::fs::read_to_string(log.unwrap().path()).unwrap()).collect();
        text.lines().filter(|line| line.contains("lease ended by")).map(str::to_owned).collect()
    }
}

#[test]
fn every_end_of_a_lease_is_logged_once_with_its_cause_and_stays_counted_through_an_election() {
    let mut cluster = Cluster::new(Shape { coordinators: 3, ..Shape::default() });
    let mut primaries = Vec::new();
    for signal in [Signal::KILL, Signal::TERM] {
        cluster.tallyfs("append /log").feed("before\n").ok();
        primaries.push(cluster.primary_of("/log"));
        cluster.signal(cluster.index_of(primaries.last().unwrap()).unwrap(), signal);
        eventually("the primary has stopped", || cluster.exited().pop());
        cluster.tallyfs("append /log").feed("after\n").ok();
    }
    cluster.tallyfs("rm /log").run().ok();

    let (ends, status) = (cluster.logged_lease_ends(), cluster.any_status());
    let count = |words: &[&str]| ends.iter().filter(|end| words.iter().all(|it| end.contains(it))).count();
    assert!(count(&["failover, because", &format!("suspect={}", primaries[0])]) > 0, "{ends:#?}");
    assert!(count(&["hand-over, because a server is stopping", &primaries[1]]) > 0, "{ends:#?}");
    assert_eq!(status["failover_count"], count(&["failover, because"]), "{ends:#?}");
    assert_eq!(status["lease_move_count"], count(&["file=\"/log\"", "servers="]), "{ends:#?}");

    let leader = cluster.index_of(status["leader"].as_str().unwrap()).unwrap();
    cluster.kill(leader);
    let later = cluster.any_status();
    assert!(
        ["failover_count", "lease_move_count"].iter().all(|count| later[count] == status[count]),
        "{later}"
    );
    assert_eq!(cluster.logged_lease_ends().len(), ends.len());
}

#[test]
fn a_new_cluster_shows_each_nodes_version_and_needs_no_finalizing() {
    let (cluster, version) = (Cluster::small(), env!("CARGO_PKG_VERSION"));
    let upgrade = eventually("every node has given its version", || {
        let upgrade = cluster.tallyfs("upgrade status --json").run().json();
        let is_complete = upgrade["nodes"].as_array()?.iter().all(|node| node["version"] == version);
        is_complete.then_some(upgrade)
    });
    assert_eq!(upgrade["finalized"], true);
    assert_eq!(upgrade["old_clients"], Value::Array(Vec::new()));
    assert_eq!(cluster.any_status()["versions"][version], upgrade["nodes"].as_array().unwrap().len());
    assert!(cluster.tallyfs("upgrade status").run().ok().contains("the upgrade is finalized"));
    cluster.tallyfs("upgrade finalize").run().ok();
}
