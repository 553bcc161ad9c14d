//! Counting what passed, failed and was skipped, and telling the user.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use roxmltree::Document;

#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    pub passed: usize,
    pub failed: Vec<String>,
    pub skipped: Vec<String>,
}

impl Outcome {
    pub fn failure(what: String) -> Self {
        Self { failed: vec![what], ..Self::default() }
    }

    /// A Rust test can't skip itself, so it prints `SKIPPED: ` and its reason, and passes. A test of a known bug
    /// passes when it fails as expected, though pytest reports that as a kind of skip.
    pub fn from_junit(report: &str) -> Result<Self> {
        let (report, mut outcome) = (Document::parse(report)?, Self::default());
        for case in report.descendants().filter(|node| node.has_tag_name("testcase")) {
            let name = ["classname", "name"].map(|part| case.attribute(part).unwrap_or_default()).join(" ");
            let child = |tag: &str| case.children().find(|node| node.has_tag_name(tag));
            let stderr = child("system-err").and_then(|node| node.text()).unwrap_or_default();
            let skipped = child("skipped").filter(|node| node.attribute("type") != Some("pytest.xfail"));
            let skipped = skipped.map(|node| node.attribute("message").unwrap_or_default());
            if child("failure").or(child("error")).is_some() {
                outcome.failed.push(name);
            } else if let Some(why) =
                skipped.or(stderr.lines().find_map(|line| line.strip_prefix("SKIPPED: ")))
            {
                outcome.skipped.push(format!("{name}: {why}"));
            } else {
                outcome.passed += 1;
            }
        }
        Ok(outcome)
    }

    fn summary(&self) -> String {
        let skipped =
            Some(self.skipped.len()).filter(|count| *count > 0).map(|count| format!(", {count} skipped"));
        format!("{} passed, {} failed{}", self.passed, self.failed.len(), skipped.unwrap_or_default())
    }
}

/// The whole suite's outcome so far. Jobs add to it from their own threads.
pub struct Tally {
    began: Instant,
    totals: Mutex<Totals>,
}

#[derive(Default)]
struct Totals {
    outcome: Outcome,
    has_failed_build: bool,
    timeline: Vec<String>,
}

impl Tally {
    pub fn new() -> Self {
        Self { began: Instant::now(), totals: Mutex::default() }
    }

    pub fn add(
        &self,
        job: &str,
        took: Duration,
        cpu_time: Duration,
        outcome: Outcome,
        log: &str,
        is_build: bool,
    ) {
        let totals = &mut *self.totals.lock().expect("nothing panics under the lock");
        let has_failed = !outcome.failed.is_empty();
        if has_failed {
            println!("\n===== The output of {job}, which FAILED =====\n{log}===== The end of {job} =====\n");
        }
        let (now, verdict) = (self.began.elapsed().as_secs(), if has_failed { "FAILED" } else { "ok" });
        let counts = if is_build { String::new() } else { format!("  ({})", outcome.summary()) };
        let times = format!("{:4} s, {:5} s of CPU", took.as_secs(), cpu_time.as_secs());
        let line = format!("[{:2}:{:02}] {job:14} {verdict:6} {times}{counts}", now / 60, now % 60);
        println!("{line}");
        totals.timeline.push(line);
        totals.has_failed_build |= is_build && has_failed;
        totals.outcome.passed += outcome.passed;
        totals.outcome.failed.extend(outcome.failed.iter().map(|what| format!("{job}: {what}")));
        totals.outcome.skipped.extend(outcome.skipped.iter().map(|what| format!("{job}: {what}")));
    }

    pub fn skip(&self, what: String) {
        self.totals.lock().expect("nothing panics under the lock").outcome.skipped.push(what);
    }

    pub fn has_failed_build(&self) -> bool {
        self.totals.lock().expect("nothing panics under the lock").has_failed_build
    }

    /// Lists what was skipped and what failed, and ends the process if anything failed, so that the totals come last.
    pub fn finish(self) -> Result<()> {
        let Totals { outcome, has_failed_build, timeline } =
            self.totals.into_inner().expect("nothing panics under the lock");
        if !outcome.failed.is_empty() {
            // The failed jobs' output has scattered these lines.
            println!("\n{}", timeline.join("\n"));
        }
        println!();
        outcome.skipped.iter().for_each(|what| println!("SKIPPED {what}"));
        outcome.failed.iter().for_each(|what| println!("FAILED {what}"));
        if has_failed_build {
            println!("No stage was started after a build had failed.");
        }
        println!("{}", outcome.summary());
        if !outcome.failed.is_empty() {
            std::process::exit(1);
        }
        Ok(())
    }
}

#[test]
fn a_test_that_fails_or_is_skipped_is_not_counted_as_passed() {
    let report = r#"<testsuites><testsuite>
        <testcase classname="a" name="passes"><system-err>chatter</system-err></testcase>
        <testcase classname="a" name="fails"><failure/></testcase>
        <testcase classname="a" name="breaks"><error/></testcase>
        <testcase classname="b" name="python"><skipped message="no curl"/></testcase>
        <testcase classname="b" name="known"><skipped type="pytest.xfail" message="known bug"/></testcase>
        <testcase classname="b" name="rust"><system-err>chatter&#10;SKIPPED: no root</system-err></testcase>
    </testsuite></testsuites>"#;
    let outcome = Outcome::from_junit(report).unwrap();
    assert_eq!(outcome.summary(), "2 passed, 2 failed, 2 skipped");
    assert_eq!(outcome.failed, ["a fails", "a breaks"]);
    assert_eq!(outcome.skipped, ["b python: no curl", "b rust: no root"]);
}
