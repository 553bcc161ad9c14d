"""Times this build beside two older commits, BookKeeper and Kafka, in alternating rounds, and plots the result.

It needs cargo, fio, a JDK, Maven and matplotlib, and about an hour of an idle machine with 70 GB of free disk.
Runs that the data file already has are skipped, so an interrupted sitting can be resumed.
"""

import argparse
import itertools
import sys
from pathlib import Path

import figures
import plan
import programs

STAGES = ["build", "run", "report"]


def run(data: Path, rounds: int, runs_max: int | None, scale: float) -> bool:
    """Returns whether every run ended, and read back all that was acknowledged."""
    done = {(row.round, row.system, row.workload) for row in figures.read(data)}
    is_clean = True
    for turn in itertools.islice((turn for turn in plan.turns(rounds) if turn not in done), runs_max):
        rows = figures.of_report(turn, programs.report_of(plan.command(turn, figures.read(data), scale)))
        figures.append(data, rows)
        is_clean &= all(row.outcome not in ("failed", "wrong") for row in rows)
    return is_clean


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 testing/peers/compare", description=__doc__)
    parser.add_argument("data", type=Path, help="the CSV file of figures; the plot goes beside it, as SVG")
    parser.add_argument("--only", choices=STAGES, help="do only this stage")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--runs", type=int, help="stop after this many runs")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the ladders' rates and times, for a rehearsal")
    options = parser.parse_args()
    stages = [options.only] if options.only else STAGES
    if "report" in stages:
        import report  # Only this stage needs matplotlib, and its absence should show before the runs.
    if "build" in stages:
        programs.build_all()
    is_clean = "run" not in stages or run(options.data, options.rounds, options.runs, options.scale)
    if "report" in stages:
        rows = figures.read(options.data)
        report.print_best_rates(rows)
        report.plot(rows, options.data.with_suffix(".svg"))
    return 0 if is_clean else 1


if __name__ == "__main__":
    sys.exit(main())
