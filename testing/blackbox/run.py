#!/usr/bin/env python3
"""Puts a cluster under load and faults, records what clients send and get back, and judges that record.

Exits 0 if every promise held. The seed fixes the draws, but not the timing of real processes.
"""

import argparse
import json
import os
import re
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from clients import Load
from cluster import Cluster, enter_own_network
from faults import Faults
from judge import by_type, judge


def record(args, root):
    history = []
    with Cluster(os.path.abspath(args.binary), root, args.chunk_size, args.coordinators, args.partitions) as cluster:
        load = Load(cluster, history, args.seed, args.writers)
        faults = Faults(cluster, load.note, args.seed, args.only)
        load.start()
        try:
            faults.run(args.duration)
        finally:
            load.stop()
        faults.recover("the run", thorough=True)
        load.read_back()
    return history


def describe_faults(history):
    """A line for each fault and each harmed disk, in order, on the clock that violations give."""
    for event in history:
        if event["type"] == "fault":
            yield (f"FAULT at {event['time']:.2f}: {event['name']}, on {event['path']} with holders "
                   f"{' '.join(event['holders'])} (primary first) and leader {event['leader']}")
        elif event["type"] == "damage":
            yield f"  DAMAGE at {event['time']:.2f}: {event['how']} of {event['node']}"


def describe_repairs(logs):
    """What the leaders said of second seals and raised marks, where a false stop usually begins, and any panic."""
    lines = [f"{line} ({log.stem})" for log in logs.glob("*.log") for line in log.read_text(errors="replace").splitlines()
             if re.search("sealed again|was reopened|mark is raised|panicked", line)]
    return [f"LOG {line}" for line in sorted(lines)[:40]]


def report(history, repairs=()):
    events, violations = by_type(history), list(judge(history))
    shown = Counter()
    for rule, details in violations:
        shown[rule] += 1
        if shown[rule] <= 5:
            print(f"VIOLATION {rule}: {details}")
    if violations:
        print(*describe_faults(history), *repairs, sep="\n")
    print(json.dumps({
        "passed": not violations, "violations": shown, "sent": len(events["send"]), "acked": len(events["ack"]),
        "reads": len(events["read"]), "records_read": sum(len(e["records"]) for e in events["read"] + events["tail"]),
        "duplicate_frames": sum(frame[3] == "duplicate" for e in events["final"] for frame in e["frames"]),
        "name_changes": len(events["name"]), "append_exits": Counter(e["code"] for e in events["exit"]),
        "faults": Counter(e["name"] for e in events["fault"]), "damage": Counter(e["how"] for e in events["damage"])}))
    return not violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds of faults")
    parser.add_argument("--writers", type=int, default=8, help="processes that share the hot file's load")
    parser.add_argument("--chunk-size", type=int, default=1 << 20)
    parser.add_argument("--coordinators", type=int, default=5)
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="names from faults.py")
    parser.add_argument("--partitions", action="store_true", help="needs root, nftables and iproute2")
    parser.add_argument("--out", type=Path, help="keep the history and the nodes' logs here")
    args = parser.parse_args()
    if args.partitions:
        enter_own_network()
    with tempfile.TemporaryDirectory(prefix="tallyfs-blackbox-") as root:
        history = record(args, Path(root))
        repairs = describe_repairs(Path(root, "logs"))
        if args.out:
            shutil.copytree(Path(root, "logs"), args.out / "logs", dirs_exist_ok=True)
            (args.out / "history.json").write_text(json.dumps(history))
    return 0 if report(history, repairs) else 1


if __name__ == "__main__":
    sys.exit(main())
