"""Sums up a sitting's sustained runs, in words and as a plot."""

from pathlib import Path
from statistics import median

import matplotlib
from figures import SLO_MS, Row, sustained
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator
from programs import BASELINE, RELEASE

NAMES = {
    "tallyfs": "Tallyfs",
    RELEASE: f"Tallyfs 0.1.0 ({RELEASE})",
    BASELINE: f"Baseline ({BASELINE}), no readers or deletion",
    "bookkeeper": "BookKeeper",
    "kafka": "Kafka, syncing each write",
    "kafka-nofsync": "Kafka, no sync (not durable)",
}


def print_best_rates(rows: list[Row]) -> None:
    for system, name in NAMES.items():
        steps = sustained(rows, system)
        minutes = [row for row in steps if row.is_minute()]
        held = [row for row in minutes or steps if row.is_held()]
        rounds = sorted({row.round for row in steps})
        best = [max((row.figures["offered_mb_s"] for row in held if row.round == number), default=None) for number in rounds]
        print(f"{name}: each round's best MB/s within {SLO_MS} ms, {'for a minute' if minutes else 'in a short step'}: {best}")


def points(rows: list[Row]) -> tuple[list[float], list[float]]:
    return [row.figures["offered_mb_s"] for row in rows], [row.figures["p99_ms"] for row in rows]


def typical_p99(steps: list[Row], rate: float) -> float:
    """The median of the minutes at this rate, or of the short steps if there is no minute."""
    at_rate = [row for row in steps if row.figures["offered_mb_s"] == rate]
    return median(row.figures["p99_ms"] for row in [row for row in at_rate if row.is_minute()] or at_rate)


def plot(rows: list[Row], path: Path) -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tallyfs"})
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    axes = figure.subplots()
    for nth, (system, name) in enumerate(NAMES.items()):
        steps, colour = sustained(rows, system), f"C{nth}"
        rates = sorted({row.figures["offered_mb_s"] for row in steps})
        axes.loglog(rates, [typical_p99(steps, rate) for rate in rates], color=colour, label=name)
        axes.scatter(*points([row for row in steps if row.is_minute()]), color=colour)
        axes.scatter(*points([row for row in steps if not row.is_minute()]), s=16, edgecolors=colour, facecolors="none")
    axes.axhline(SLO_MS, color="grey", linestyle="--", linewidth=1)
    axes.set(xlabel="Offered load, MB/s", ylabel="p99 of an append, ms")
    axes.set_title("Filled marks are whole minutes, hollow ones are shorter steps, and lines join the medians", fontsize=10)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axis.set_major_formatter("{x:g}")
    axes.minorticks_off()
    axes.grid(alpha=0.2)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(path, metadata={"Date": None})
