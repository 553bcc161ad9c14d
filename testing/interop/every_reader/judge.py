"""What was written, what each reader gave, and whether the guides allow that. Every time is from `time.monotonic`."""

import math
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

RECORD_BYTES = 500


class Id(NamedTuple):
    """A record. Its file is known by a name that no move changes."""

    file: str
    writer: int
    seq: int

    def data(self) -> bytes:
        return (f"{self.file} {self.writer} {self.seq} ".encode() * RECORD_BYTES)[:RECORD_BYTES]

    @staticmethod
    def of(data: bytes) -> "Id":
        file, writer, seq, _ = data.split(b" ", 3)
        id = Id(file.decode(), int(writer), int(seq))
        assert data == id.data(), f"{id} is torn"
        return id


class Ack(NamedTuple):
    offset: int
    time: float


@dataclass(frozen=True)
class Trim:
    file: str
    start: int
    """The file's first offset afterwards."""
    settled: float
    """A reader that has all that was acknowledged by this time is beyond the dropped chunks."""
    began: float
    ended: float
    is_forced: bool


@dataclass
class History:
    acks: dict[Id, Ack] = field(default_factory=dict)
    trims: list[Trim] = field(default_factory=list)
    departures: dict[str, tuple[float, float]] = field(default_factory=dict)
    """When the move that took each file out of the directory began and ended."""


@dataclass
class Reading:
    """One job, or all that was read under one chain of cursors or windows, one consumer's name, or one checkpoint."""

    kind: str
    file: str | None
    """None for the whole directory."""
    is_ordered: bool
    began: float = field(default_factory=time.monotonic)
    opened: float = math.inf
    """By this time it had chosen its files, and where to start in them."""
    covers: float = -math.inf
    """It claims to have given all that was acknowledged before this time."""
    given: list[Id] = field(default_factory=list)
    failure: str | None = None
    ended: float = math.inf

    def note_open(self) -> None:
        self.opened = min(self.opened, time.monotonic())

    def take(self, records: Iterable[bytes]) -> None:
        for data in records:
            self.note_open()
            self.given.append(Id.of(data))


def violations(history: History, reading: Reading) -> Iterator[str]:
    files, counts = _files(history, reading), Counter(reading.given)
    for id, count in counts.items():
        if id not in history.acks or id.file not in files:
            yield f"gave the foreign record {id}"
        elif count > 1:
            yield f"repeated {id}"

    newest: dict[tuple[str, int], int] = {}
    if reading.is_ordered:
        for id in counts:
            if id.seq < newest.get((id.file, id.writer), 0):
                yield f"reordered {id}"
            newest[id.file, id.writer] = id.seq

    starts = {trim.file: trim.start for trim in history.trims if trim.began < reading.opened}
    for id, ack in history.acks.items():
        if id.file in files and id not in counts and ack.offset >= starts.get(id.file, 0):
            if ack.time < reading.covers or id.seq < newest.get((id.file, id.writer), 0):
                yield f"skipped {id}"

    if reading.failure is not None and not _may_fail(history, reading, reading.failure):
        yield f"failed without cause: {reading.failure}"


def is_overtaken(failure: str) -> bool:
    return not is_may_repeat(failure) and any(words in failure for words in ["been trimmed", "was trimmed up to number"])


def is_may_repeat(failure: str) -> bool:
    return "is a repeat: " in failure


def _may_fail(history: History, reading: Reading, failure: str) -> bool:
    """Nothing is lost or removed here, so only a trim may stop a reader for good."""
    trims = [trim for trim in history.trims if reading.file in (None, trim.file) and trim.began < reading.ended]
    # A read between two times answers for earlier trims too. It can't know what the window before it gave, and a record
    # from just before its start may be its own. Any other reader begins with what is left.
    if not (reading.kind.endswith("window") and reading.covers > -math.inf):
        trims = [trim for trim in trims if trim.ended > reading.began]
    if is_overtaken(failure):
        return any(reading.covers < trim.settled for trim in trims)
    # Only a forced trim may take a resend's first copy before that has been judged.
    return is_may_repeat(failure) and any(trim.is_forced for trim in trims)


def _files(history: History, reading: Reading) -> set[str]:
    """A file that left the directory while the reading was being opened must be there whole, or not at all."""
    if reading.file is not None:
        return {reading.file}
    seen = {id.file for id in reading.given}
    gone = {
        file
        for file, (began, ended) in history.departures.items()
        if ended < reading.began or (began < reading.opened and file not in seen)
    }
    return {id.file for id in history.acks} - gone
