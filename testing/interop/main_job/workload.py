"""Who writes what, and the check of what a reader gets. A record follows from its writer and its sequence number."""

import gzip
import random
import re
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

DIRECTORY = "/queues"
PAGE_BYTES_MAX = 256 << 10
CRAWLER_INTERVAL = 50
KAFKA_PRODUCER_INTERVAL = 301


def read_samples(directory: Path) -> tuple[list[bytes], list[bytes]]:
    """The lines of a directory's logs, and the pages in its web archives."""
    logs = sorted(path for pattern in ["*.log", "*.ndjson"] for path in directory.glob(pattern))
    lines = [line for path in logs for line in path.read_bytes().splitlines()]
    if not lines:
        raise ValueError(f"{directory} has no *.log or *.ndjson file with a line in it")
    archives = [gzip.decompress(path.read_bytes()) for path in sorted(directory.glob("*.warc.gz"))]
    pages = [page for archive in archives for page in re.split(rb"(?m)^(?=WARC/1\.\d\r$)", archive)]
    return lines, [page for page in pages if 0 < len(page) <= PAGE_BYTES_MAX]


class Workload:
    """Writers pick their files by Zipf's law, and their rates are lognormal. A few are crawlers, which append pages."""

    def __init__(self, samples: Path, writers: int, files: int, records_per_s: float, seed: int) -> None:
        rng = random.Random(seed)
        self.seed = seed
        self.lines, self.pages = read_samples(samples)
        self.topics = [f"queue{rank}" for rank in range(1, files + 1)]
        self.paths = [f"{DIRECTORY}/{topic}" for topic in self.topics]
        self.topic_of = rng.choices(self.topics, [1 / rank for rank in range(1, files + 1)], k=writers)
        weights = [rng.lognormvariate(0, 1.5) for _ in range(writers)]
        total = sum(weights)
        self.rates = [records_per_s * weight / total for weight in weights]

    def uses_kafka(self, writer: int) -> bool:
        return writer % KAFKA_PRODUCER_INTERVAL == 1

    def sample(self, writer: int, seq: int) -> bytes:
        samples = self.pages if self.pages and writer % CRAWLER_INTERVAL == 0 else self.lines
        return samples[(writer * 7919 + seq) % len(samples)]

    def record(self, writer: int, seq: int) -> bytes:
        return b"%d %d %.3f %b" % (writer, seq, time.monotonic(), self.sample(writer, seq))


@dataclass
class Outcome:
    name: str
    records: int = 0
    payload_bytes: int = 0
    lag_max_s: float = 0
    """The longest time from a record's `append` until its delivery."""
    slowest: str = ""
    problems: list[str] = field(default_factory=list)


class Ledger:
    """Checks one kind of reader over all the files. Each file's records must come from one thread at a time."""

    def __init__(self, name: str, workload: Workload) -> None:
        self.workload = workload
        self.outcome = Outcome(name)
        self.next_seqs = [0 for _ in workload.rates]

    def take(self, topic: str | None, record: bytes) -> None:
        *label, sample = record.split(b" ", 3)
        writer, seq, sent_at = int(label[0]), int(label[1]), float(label[2])
        expected = self.next_seqs[writer]
        if sample != self.workload.sample(writer, seq) or topic not in (None, self.workload.topic_of[writer]):
            self.note(writer, f"record {seq} is torn, or in another file")
        if seq != expected:
            self.note(writer, f"record {seq} came where {expected} was due")
        self.next_seqs[writer] = max(expected, seq + 1)
        self.outcome.payload_bytes += len(record)
        if (lag_s := time.monotonic() - sent_at) > self.outcome.lag_max_s:
            self.outcome.lag_max_s = lag_s
            self.outcome.slowest = self._describe(writer)

    def has_reached(self, counts: Sequence[int]) -> bool:
        return all(got >= count for got, count in zip(self.next_seqs, counts, strict=True))

    def close(self, counts: Sequence[int]) -> Outcome:
        for writer, (got, count) in enumerate(zip(self.next_seqs, counts, strict=True)):
            if got != count:
                self.note(writer, f"{got} of {count} records came")
        self.outcome.records = sum(self.next_seqs)
        return self.outcome

    def note(self, writer: int, problem: str) -> None:
        self.outcome.problems.append(f"{self._describe(writer)}: {problem}")

    def _describe(self, writer: int) -> str:
        return f"writer {writer} of {self.workload.topic_of[writer]}, at {time.strftime('%X')}"
