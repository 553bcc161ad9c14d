#!/usr/bin/env python3
"""Finds the most payload that three replicas on one disk could take within a p99 of 50 ms.

Six threads stand for six servers. Bytes arrive for each at a steady rate, and it overwrites its files with whatever has arrived, in one durable,
direct write at most every 4 ms. Latency counts from a byte's arrival. A virtual disk's host caches some gigabytes, so the footprint matters.
"""

import argparse
import collections
import json
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WRITERS = 6
REPLICAS = 3
BLOCK_BYTES = 4096
WRITE_BYTES_MAX = 4 << 20
GAP_S = 0.004
SLO_MS = 50


class Ring:
    """A file that is written from start to end, again and again."""

    def __init__(self, path: Path, length: int) -> None:
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
        self.length, self.position = length, 0
        buffer = mmap.mmap(-1, WRITE_BYTES_MAX, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        buffer.madvise(mmap.MADV_HUGEPAGE)
        buffer.write(os.urandom(WRITE_BYTES_MAX))
        self.buffer = memoryview(buffer)

    def write(self, count: int) -> int:
        written = os.pwrite(self.file, self.buffer[: min(count, WRITE_BYTES_MAX, self.length - self.position)], self.position)
        self.position = (self.position + written) % self.length
        return written

    def fill(self, bytes_s: float) -> None:
        """Keeps to the pace, as a growing log does. A virtual disk's host takes minutes to write back a burst."""
        began = time.monotonic()
        for done in range(0, self.length, WRITE_BYTES_MAX):
            time.sleep(max(0, began + done / bytes_s - time.monotonic()))
            self.write(WRITE_BYTES_MAX)

    def pace(self, bytes_s: float, seconds: float) -> collections.Counter[int]:
        """Returns how many blocks waited for each whole number of milliseconds. One that wasn't written in time waited until the end."""
        waits = collections.Counter[int]()
        began, done = time.monotonic(), 0

        def count_waits(count: int) -> None:
            now = time.monotonic() - began
            waits.update(int(1000 * (now - at / bytes_s)) + 1 for at in range(done, done + count, BLOCK_BYTES))

        while (last := time.monotonic() - began) < seconds:
            written = self.write((int(last * bytes_s) - done) // BLOCK_BYTES * BLOCK_BYTES)
            count_waits(written)
            done += written
            time.sleep(max(0, began + last + GAP_S - time.monotonic()))
        count_waits(int(seconds * bytes_s) - done)
        return waits


def writer_bytes_s(payload_mb_s: int) -> float:
    return payload_mb_s * 1e6 * REPLICAS / WRITERS


def p99_ms(rings: list[Ring], payload_mb_s: int, seconds: float) -> int:
    with ThreadPoolExecutor(WRITERS) as pool:
        waits = sum(pool.map(lambda ring: ring.pace(writer_bytes_s(payload_mb_s), seconds), rings), collections.Counter[int]())
    return sorted(waits.elements())[int(0.99 * waits.total())]


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench paced", description=__doc__)
    parser.add_argument("--dir", required=True)
    parser.add_argument("--rate", default="100,135,170,200,250,330", help="MB/s of payload, which rise until one misses")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--footprint-gb", type=float, default=30)
    options = parser.parse_args()
    length = max(1, round(options.footprint_gb * 1e9 / WRITERS / WRITE_BYTES_MAX)) * WRITE_BYTES_MAX
    rates = [int(rate) for rate in options.rate.split(",")]
    best, steps = 0, []
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="tallyfs-paced.") as directory:
        rings = [Ring(Path(directory, str(writer)), length) for writer in range(WRITERS)]
        with ThreadPoolExecutor(WRITERS) as pool:
            list(pool.map(lambda ring: ring.fill(writer_bytes_s(rates[0])), rings))
        for rate in rates:
            steps.append({"offered_mb_s": rate, "measured_s": options.seconds, "p99_ms": p99_ms(rings, rate, options.seconds)})
            if steps[-1]["p99_ms"] > SLO_MS:
                break
            best = rate
    print(json.dumps({"roofline_mb_s": best, "steps": steps}, separators=(",", ":")))


if __name__ == "__main__":
    main()
