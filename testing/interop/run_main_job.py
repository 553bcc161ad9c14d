"""Runs the main job on real processes: writers of real logs, with every kind of follower and a short retention, under faults.

It exits with 1 unless every reader got every record once and in its writer's order, and no client or node stopped.
"""

import argparse
import sys
from pathlib import Path

from main_job.run import run
from main_job.workload import Workload

PROBLEMS_SHOWN = 10


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("samples", type=Path, help="a directory of *.log or *.ndjson files, and perhaps *.warc.gz")
    parser.add_argument("--writers", type=int, default=3000, help="each has a client of its own")
    parser.add_argument("--files", type=int, default=100, help="each has every kind of reader")
    parser.add_argument("--rate", type=float, default=4000, help="records a second")
    parser.add_argument("--rounds", type=int, default=2, help="of eight faults, each round taking about 70 s")
    parser.add_argument("--seed", type=int, default=1, help="draws the traffic and the faults' order")
    parser.add_argument("--logs", type=Path, help="a directory to copy the nodes' logs to")
    given = parser.parse_args()
    try:
        workload = Workload(given.samples, given.writers, given.files, given.rate, given.seed)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    outcomes = run(workload, given.rounds, given.logs)
    for it in outcomes:
        figures = f" {it.records} records, {it.payload_bytes / 1e6:.0f} MB," if it.records else ""
        lag = f" at most {it.lag_max_s:.1f} s late ({it.slowest})," if it.lag_max_s else ""
        print(f"{it.name}:{figures}{lag} {len(it.problems)} problems", *it.problems[:PROBLEMS_SHOWN], sep="\n  ")
    return int(any(it.problems for it in outcomes))


if __name__ == "__main__":
    sys.exit(main())
