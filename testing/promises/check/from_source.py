"""What can't be staged around a binary: the Rust library, and bugs that need simulated disks or time. `--source` runs these."""
import re
import subprocess

from known_bugs import BREAKS, ROOT
from probes import probe

PROBES = ["rust_library", "marked_tests"]


def run_tests(targets, names):
    """Runs these tests of the checkout. Returns whether each one that ran passed."""
    argv = ["cargo", "nextest", "run", "--offline", "--workspace", "--status-level", "pass", "--color", "never", "-j", "4"]
    said = subprocess.run([*argv, *(f"--test={target}" for target in targets), *names], cwd=ROOT, capture_output=True, text=True).stderr
    return {name: outcome == "PASS" for outcome, name in re.findall(r"^ +(PASS|FAIL) .*?(\w+)$", said, re.M)}


@probe
def rust_library(p):
    name = "a_flush_waits_for_records_whose_acks_were_dropped_and_a_cancelled_next_loses_none"
    if name not in (passed := run_tests(["e2e"], [name])):
        return p.unchecked(24, f"the test {name} didn't run")
    p.expect(24, passed[name], f"the test {name} fails")


@probe
def marked_tests(p):
    """A test that is marked with a known bug passes for as long as that bug shows."""
    marks = [(bug, name, path.parts[path.parts.index("tests", len(ROOT.parts)) + 1].removesuffix(".rs"))
             for top in ("crates", "testing") for path in (ROOT / top).glob("*/tests/**/*.rs")
             for bug, name in re.findall(r"// Known bug (\w+)\n(?:async )?fn (\w+)", path.read_text())]
    shows = run_tests({target for *_, target in marks}, [name for _, name, _ in marks]) if marks else {}
    for bug, name, _ in marks:
        for promise in BREAKS[bug]:
            if shows.get(name):
                p.expect(promise, False, f"the known bug {bug} still shows in the test {name}")
            else:
                p.unchecked(promise, f"the test {name} didn't run, or no longer fails as {bug} made it")
