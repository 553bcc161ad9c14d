"""The data file, which has a row for each step of each run, and what counts as a sustained rate."""

import csv
from pathlib import Path
from typing import Any, NamedTuple

SLO_MS = 50
MINUTE_S = 60
# These are named as in the JSON of `tallyfs bench`.
COLUMNS = ["offered_mb_s", "measured_s", "acked_mb_s", "records_s", "p50_ms", "p99_ms", "max_ms"]
COLUMNS += ["server_cpu_s_per_gb", "device_bytes_per_byte", "log_growth_per_byte", "server_peak_mib"]


class Turn(NamedTuple):
    round: int
    system: str
    workload: str


class Row(NamedTuple):
    round: int
    system: str
    workload: str
    # "ok"; "growing" if the space used hadn't levelled off; "overloaded" if records were refused, unsent or unanswered, or
    # the disk filled; "wrong" if the run's check failed; "failed" if the run gave no figures.
    outcome: str
    figures: dict[str, float]

    def is_minute(self) -> bool:
        return self.figures.get("measured_s", 0) >= MINUTE_S

    def is_prompt(self) -> bool:
        return self.outcome in ("ok", "growing") and self.figures["p99_ms"] <= SLO_MS

    def is_held(self) -> bool:
        """Only this build must have levelled off. The others would need longer, so they get the benefit of the doubt."""
        return self.is_prompt() and (self.system != "tallyfs" or self.outcome == "ok")


def outcome_of(step: dict[str, Any], report: dict[str, Any]) -> str:
    if not report["verified"]:
        return "wrong"
    # An error ends a ladder, so it belongs to the last step.
    has_errors = report.get("errors") and step is report.get("steps", [report])[-1]
    if has_errors or any(step.get(name) for name in ("unanswered", "unsent", "cut_short")):
        return "overloaded"
    return "ok" if step.get("steady", True) else "growing"


def of_report(turn: Turn, report: dict[str, Any]) -> list[Row]:
    if "p99_ms" in report:
        steps = report.get("steps", [report])
    else:  # fio and Kafka's own tools give only rates. The tools' first row is for producing, and the second for consuming.
        steps = [{"acked_mb_s": rate} for name, rate in report.items() if name.endswith("_mb_s")]
    rows = [
        Row(*turn, outcome_of(step, report), {name: step[name] for name in COLUMNS if step.get(name) is not None})
        for step in steps
    ]
    return rows or [Row(*turn, "failed", {})]


def sustained(rows: list[Row], system: str) -> list[Row]:
    return [row for row in rows if (row.system, row.workload) == (system, "sustained") and row.outcome not in ("failed", "wrong")]


def read(path: Path) -> list[Row]:
    lines = csv.DictReader(path.read_text().splitlines() if path.exists() else [])
    return [
        Row(int(it["round"]), it["system"], it["workload"], it["outcome"], {name: float(it[name]) for name in COLUMNS if it[name]})
        for it in lines
    ]


def shown(figure: float | None) -> str:
    if figure is None:
        return ""
    return f"{figure:.0f}" if abs(figure) >= 100 else f"{figure:.3g}"


def append(path: Path, rows: list[Row]) -> None:
    """Adds the rows to the file, and prints them."""
    if not path.exists():
        path.write_text(",".join([*Turn._fields, "outcome", *COLUMNS]) + "\n")
    with path.open("a") as file:
        for row in rows:
            cells = [row.round, row.system, row.workload, row.outcome, *(shown(row.figures.get(name)) for name in COLUMNS)]
            print(*cells, sep=",", file=file)
            print(*cells, sep=",", flush=True)
