"""What a sitting runs, in what order, and with which commands."""

from collections.abc import Iterator
from typing import NamedTuple

from figures import MINUTE_S, Row, Turn, sustained
from programs import BASELINE, RELEASE, TEXT, binary_of, source_of

# MB/s. Each is a quarter to a half above the one before.
RATES = [10, 15, 20, 30, 45, 65, 90, 120, 160, 200, 250, 310, 380, 470, 580, 720]
STEP_S = 6
# A step whose p99 is above this ends its ladder, since the next would only take long to drain.
GIVE_UP_MS = 1500


class Climb(NamedTuple):
    """How a system gets to the rates that it must hold for a minute."""

    first_mb_s: int
    minutes: int
    settle_s: int


# The release begins to drain its log only after a minute, which leaves time for one rate in each round.
CLIMBS = {"tallyfs": Climb(120, 2, 20), RELEASE: Climb(65, 1, 48), "bookkeeper": Climb(120, 2, 20)}
SHORT_LADDERS = {BASELINE: [65, 120, 160, 250], "kafka": [10, 30, 65], "kafka-nofsync": [120, 200, 310, 470]}
TEXT_RATES = [160, 310, 470, 720, 1100, 1600]
BUILDS = ["tallyfs", RELEASE, BASELINE]
PEERS = ["bookkeeper", "kafka", "kafka-nofsync"]
BURSTS = {
    "lone": "--writers 1 --files 1 --sizes fixed:4096 --seconds 2",
    "small": "--sizes fixed:1024 --seconds 3",
    "kill": "--writers 500 --files 1 --rate 50 --seconds 3 --fault kill --fault-at 1",
}


def rotated(systems: list[str], number: int) -> list[str]:
    first = (number - 1) % len(systems)
    return systems[first:] + systems[:first]


def turns(rounds: int) -> Iterator[Turn]:
    """The most important runs come first. A disk may slow down as it is used, so each round begins with another system."""
    numbers = range(1, rounds + 1)
    for number in numbers:
        yield Turn(number, "fio", "roofline")
        for pair in zip(rotated(list(CLIMBS), number), rotated(list(SHORT_LADDERS), -number), strict=True):
            yield from (Turn(number, system, "sustained") for system in pair)
    for number in numbers:
        yield from (Turn(number, system, workload) for workload in BURSTS for system in rotated(BUILDS, number))
        yield Turn(number, "tallyfs", "lines")
    for number in numbers:
        for workload in ("text", "text-minute"):
            yield from (Turn(number, system, workload) for system in rotated(["tallyfs", "kafka-nofsync"], number))
        yield from (Turn(number, system, "kafka-tools") for system in rotated(["tallyfs", "kafka-nofsync", "kafka"], number))
        yield from (Turn(number, system, workload) for system in rotated(PEERS, number) for workload in BURSTS)


def first_minute_index(system: str, earlier: list[Row]) -> int:
    """Moves up one rate after a round that held all of its minutes, and down one after a round that held none."""
    climb, rows = CLIMBS[system], sustained(earlier, system)
    index = RATES.index(climb.first_mb_s)
    for number in {row.round for row in rows}:
        held = sum(row.is_minute() and row.is_held() for row in rows if row.round == number)
        index += (held == climb.minutes) - (held == 0)
    return max(0, min(index, len(RATES) - climb.minutes - 1))


def ladder(turn: Turn, earlier: list[Row]) -> list[tuple[int, int]]:
    """Returns each step's MB/s and seconds."""
    if turn.workload == "text":
        return [(rate, STEP_S) for rate in TEXT_RATES]
    if turn.workload == "text-minute":
        steps = [row for row in earlier if row[:3] == turn._replace(workload="text") and row.is_prompt()]
        best = max((int(row.figures["offered_mb_s"]) for row in steps), default=TEXT_RATES[0])
        return [(best // 2, STEP_S), (best, MINUTE_S)]
    if turn.system in SHORT_LADDERS:
        return [(rate, STEP_S) for rate in SHORT_LADDERS[turn.system]]
    climb, first = CLIMBS[turn.system], first_minute_index(turn.system, earlier)
    minutes = [(rate, MINUTE_S) for rate in RATES[first : first + climb.minutes]]
    return [(RATES[max(0, first - 3)], STEP_S), (RATES[first], climb.settle_s), *minutes, (RATES[first + climb.minutes], STEP_S)]


def ladder_command(turn: Turn, earlier: list[Row], scale: float) -> list[str]:
    steps = [(f"{rate * scale:g}", f"{seconds * scale:g}") for rate, seconds in ladder(turn, earlier)]
    options = ["--slo-ms", str(GIVE_UP_MS), "--max-disk-gb", "150"]
    if turn.system == BASELINE:
        # Its benchmark has neither followers nor retention, and today's client can't speak to it.
        options += ["--rate", ",".join(rate for rate, _ in steps), "--seconds", steps[0][1]]
        return own_bench(BASELINE, "ladder", *options, "--chunk-size", "4MiB", "--warmup", "2")
    # With timed steps, --seconds is only the rest after the files' first chunks have been staggered.
    options += ["--rate", ",".join(map(":".join, steps)), "--seconds", "2", "--retain", "6"]
    options += ["--payload", "random" if turn.workload == "sustained" else "text"]
    if turn.system in BUILDS:
        options += ["--chunk-size", "4MiB", "--warmup", "2"]
        return ["env", f"TALLYFS_SERVERS={binary_of(turn.system)}", *own_bench("tallyfs", "orchard", *options)]
    if turn.system != "bookkeeper":
        # Kafka syncs each segment that it closes, so small ones would be unfair to it.
        options += ["--server-set", f"log.segment.bytes={64 << 20}", "--text", str(TEXT)]
    return ["testing/peers/run", turn.system, *options, "--chunk-mib", "4", "--warmup", "5"]


def own_bench(system: str, *arguments: str) -> list[str]:
    return ["env", f"TALLYFS={binary_of(system)}", str(source_of(system) / "scripts/bench"), *arguments]


def command(turn: Turn, earlier: list[Row], scale: float) -> list[str]:
    match turn.workload:
        case "roofline":
            return own_bench("tallyfs", "roofline", "--seconds", str(max(1, round(20 * scale))))
        case "sustained" | "text" | "text-minute":
            return ladder_command(turn, earlier, scale)
        case "lines":
            return own_bench(turn.system, "lines", "--warmup", "1", "--seconds", "2")
        case "kafka-tools":
            options = ["--steps", "large", "consume", "--seconds", "4", "--binary", str(binary_of("tallyfs"))]
            return ["testing/peers/kafka-tools", turn.system, *options]
        case burst if turn.system in BUILDS:
            return own_bench(turn.system, "orchard", *BURSTS[burst].split(), "--warmup", "1")
        case burst:
            return ["testing/peers/run", turn.system, *BURSTS[burst].split(), "--warmup", "7"]
