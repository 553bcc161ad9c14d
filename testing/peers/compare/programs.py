"""Builds the programs that are compared, and runs them."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
BUILDS = ROOT / "target/compare"
TEXT = BUILDS / "text.log"
RELEASE = "444491b"
BASELINE = "86d79ff"
RUN_TIMEOUT_S = 330


def source_of(system: str) -> Path:
    return ROOT if system == "tallyfs" else BUILDS / "sources" / system


def binary_of(system: str) -> Path:
    return BUILDS / system / "release/tallyfs"


def build_tallyfs(system: str) -> None:
    source = source_of(system)
    if not source.exists():
        archive = subprocess.check_output(["git", "archive", system], cwd=ROOT)
        source.mkdir(parents=True)
        subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
    command = "cargo build --quiet --release --locked --package tallyfs --config profile.release.debug=false"
    subprocess.run([*command.split(), "--target-dir", BUILDS / system], cwd=source, check=True)


def write_text() -> None:
    """Saves the text that `tallyfs bench` cuts records from, so that Kafka gets the same."""
    command = "nice cargo run --quiet --release --locked --package tallyfs-load --example text --config profile.release.opt-level=0"
    TEXT.write_bytes(subprocess.check_output([*command.split(), "--target-dir", BUILDS / "text"], cwd=ROOT))


def build_all() -> None:
    BUILDS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor() as pool:
        builds = [pool.submit(build_tallyfs, system) for system in ("tallyfs", RELEASE, BASELINE)] + [pool.submit(write_text)]
        for peer in ("bookkeeper", "kafka"):
            subprocess.run([ROOT / "testing/peers/run", peer, "--build-only"], check=True)
        for build in builds:
            build.result()


def report_of(command: list[str]) -> dict[str, Any]:
    """Returns the JSON that the command prints last, or nothing if it has none, so that one failure doesn't end the sitting."""
    # Each command stops its servers and deletes their data at SIGTERM.
    limited = ["timeout", "--foreground", "--kill-after=60", str(RUN_TIMEOUT_S), *command]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("TALLYFS")}
    ended = subprocess.run(limited, cwd=ROOT, env=environment, capture_output=True, text=True, errors="replace")
    if ended.returncode != 0:
        print(f"{' '.join(command)} exited with {ended.returncode}:\n{ended.stderr}", file=sys.stderr)
    try:
        return {"verified": ended.returncode == 0, **json.loads(ended.stdout.splitlines()[-1])}
    except (IndexError, ValueError):
        return {}
