"""Chooses a few of the logs that `recording.patch` has recorded, which between them have every kind of entry that any has.

    python choose.py RECORDED_DIRECTORY RELEASE

Two entries are of one kind if they agree in their level, the variants in their commands, the kinds of part that they changed,
and their refusals. The hashes in the files that this writes are zero.
"""

import collections
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

# Each further log must bring a new kind of entry for at most this much of its own cost.
COST_PER_KIND_MAX = 1500
# The first few logs of each sort of seed are taken whole, whatever they bring.
WHOLE_SEEDS = 6


class Entry(NamedTuple):
    parent: int
    log_index: int
    level: int
    command: bytes
    kinds: frozenset[str]


class Log(NamedTuple):
    source: str
    entries: list[Entry]


def parse(line: str) -> Entry:
    parent, index, level, command, variants, parts, refusal = line.split(" ")
    kinds = {f"{level} {variants} {parts} {refusal}"} | {f"{level} {it} {refusal}" for it in variants.split(",")}
    return Entry(int(parent), int(index), int(level), bytes.fromhex(command), frozenset(kinds))


def logs_in(path: Path) -> Iterator[Log]:
    """The longest paths through a file's tree of entries. The last line may have been cut short."""
    source, *lines = path.read_text().split("\n")[:-1]
    nodes = dict(enumerate(map(parse, lines), start=1))
    for node in sorted(nodes.keys() - {it.parent for it in nodes.values()})[-40:]:
        entries = []
        while node:
            entries.append(nodes[node])
            node = nodes[node].parent
        yield Log(source.removesuffix(" off"), entries[::-1])


def best_prefix(log: Log, seen: set[str]) -> tuple[float, Log]:
    """The least cost for each new kind, and the log as far as the last new kind that is worth its cost."""
    new: set[str] = set()
    cost, best, length = 0, float("inf"), 0
    for count, entry in enumerate(log.entries, start=1):
        cost += 1 + len(entry.command) // 100
        if fresh := entry.kinds - seen - new:
            new |= fresh
            best = min(best, cost / len(new))
            length = count if cost / len(new) <= COST_PER_KIND_MAX else length
    return best, Log(log.source, log.entries[:length])


def choose(logs: list[Log]) -> list[Log]:
    seeds: dict[int, dict[str, Log]] = collections.defaultdict(dict)
    for log in sorted(logs, key=lambda it: len(it.entries)):
        if log.source.startswith("replay "):
            seeds[int(log.source.split()[1]) // 10**9][log.source] = log
    chosen = [log for sort in seeds.values() for _, log in sorted(sort.items())[:WHOLE_SEEDS]]
    seen = {kind for log in chosen for entry in log.entries for kind in entry.kinds}
    for log in sorted(logs, key=lambda it: best_prefix(it, seen)[0]):
        _, prefix = best_prefix(log, seen)
        if prefix.entries:
            chosen.append(prefix)
            seen.update(kind for entry in prefix.entries for kind in entry.kinds)
    return chosen


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(log: Log) -> bytes:
    """In postcard, as `replay.rs` reads it."""
    entries = (varint(it.log_index) + bytes([it.level]) + varint(len(it.command)) + it.command + bytes(4) for it in log.entries)
    return varint(len(log.source)) + log.source.encode() + varint(len(log.entries)) + b"".join(entries)


def main(directory: str, release: str) -> None:
    groups = collections.defaultdict(list)
    for log in choose([log for path in sorted(Path(directory).iterdir()) for log in logs_in(path)]):
        first, last = log.entries[0].level, log.entries[-1].level
        groups[f"level-{first}" if first == last else "finalizing"].append(log)
    for name, logs in groups.items():
        print(f"{name}: {len(logs)} logs with {sum(len(it.entries) for it in logs)} entries")
        encoded = varint(len(logs)) + b"".join(map(encode, logs))
        subprocess.run(["zstd", "--force", "-o", f"{release}-{name}.zst"], input=encoded, check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
