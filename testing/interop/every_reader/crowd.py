"""Runs each reader on a thread of its own, and begins a new reading whenever one ends."""

import contextlib
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import tallyfs
from harness import TIMEOUT

from .judge import Id, Reading
from .logs import Logs


class Moved(Exception):
    """The file had left the path by the time that it was opened."""


TRANSIENT = (tallyfs.Unhealthy, tallyfs.Unreachable, Moved)


@dataclass(eq=False)
class Reader:
    kind: str
    read: Callable[["Reader", Reading], None]
    crowd: "Crowd"
    file: str | None = None
    is_ordered: bool = True
    readings: list[Reading] = field(default_factory=list)
    gate: threading.Event | None = None
    reached_gate: threading.Event | None = None

    def __str__(self) -> str:
        return f"{self.kind} of {self.file or 'the directory'}"

    @property
    def fs(self) -> tallyfs.FileSystem:
        return self.crowd.logs.fs

    @property
    def name(self) -> str:
        """For the present reading's consumer or checkpoint."""
        return f"{self.kind}-{len(self.readings)}".replace(" ", "-")

    def rest(self) -> None:
        """A reader calls this where it has a plan or a place, and `Crowd.held` keeps it here."""
        time.sleep(0.3)
        if gate := self.gate:
            self.reached_gate = gate
            gate.wait()

    def repeat(self, reading: Reading, step: Callable[[], None], margin_s: float = 0) -> None:
        """Each step that succeeds has caught up with what was acknowledged `margin_s` before it began."""
        while not self.crowd.is_over:
            began = time.monotonic()
            with contextlib.suppress(*TRANSIENT):
                step()
                reading.note_open()
                reading.covers = began - margin_s
                self.rest()
            time.sleep(0.05)

    @contextlib.contextmanager
    def path(self) -> Iterator[str]:
        """The file's path, for opening it. That may find no file, or another, only if this one has really left."""
        assert self.file
        path = self.crowd.logs.path(self.file)
        try:
            yield path
        except tallyfs.NotFound:
            if self.crowd.logs.path(self.file) == path:
                raise
            raise Moved from None
        except tallyfs.Invalid:
            if not self.is_reused(path):
                raise
            raise Moved from None

    def is_reused(self, path: str) -> bool:
        return path in self.crowd.logs.reused_paths

    def is_own(self, records: list[bytes]) -> bool:
        return any(Id.of(data).file == self.file for data in records)

    def is_behind(self, reading: Reading) -> Callable[[], bool]:
        """For readers that have no end: whether one has yet to reach what each writer has had acknowledged by now."""
        assert self.file
        awaited = {id.writer: id.seq for id in self.crowd.logs.newest(self.file)}
        seen = 0

        def check() -> bool:
            nonlocal seen
            for id in reading.given[seen:]:
                seen += 1
                if id.seq >= awaited.get(id.writer, 0):
                    awaited.pop(id.writer, None)
            return bool(awaited)

        return check

    def run(self) -> None:
        while not self.crowd.is_over:
            reading = Reading(self.kind, self.file, self.is_ordered)
            self.readings.append(reading)
            try:
                with contextlib.suppress(*TRANSIENT):
                    self.read(self, reading)
            except Exception:
                reading.failure = traceback.format_exc()
            reading.ended = time.monotonic()
            time.sleep(0.2)


class Crowd:
    def __init__(self, logs: Logs) -> None:
        self.logs = logs
        self.readers: list[Reader] = []
        self.is_over = False

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        threads = [threading.Thread(target=reader.run, daemon=True) for reader in self.readers]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self.is_over = True
        for thread in threads:
            thread.join(TIMEOUT)
            assert not thread.is_alive(), "a reader never ended"

    @contextlib.contextmanager
    def held(self, readers: list[Reader]) -> Iterator[None]:
        gate = threading.Event()
        for reader in readers:
            reader.gate = gate
        try:
            self._await_all("rest", lambda reader: reader.reached_gate is reader.gate)
            yield
        finally:
            gate.set()

    def catch_up(self) -> None:
        now = time.monotonic()
        self._await_all("catch up", lambda reader: any(reading.covers > now for reading in reader.readings))

    def _await_all(self, what: str, is_done: Callable[[Reader], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT
        while late := [reader for reader in self.readers if not is_done(reader)]:
            failures = {str(reader): [reading.failure for reading in reader.readings[-2:]] for reader in late}
            assert time.monotonic() < deadline, f"these didn't {what}: {failures}"
            time.sleep(0.05)
