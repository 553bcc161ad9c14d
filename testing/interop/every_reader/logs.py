"""A directory of files that are appended to, renamed, rotated and trimmed, with the history of all that."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import tallyfs
from harness import TIMEOUT, eventually
from operating import Operator

from .judge import Ack, History, Id, Trim

DIRECTORY = "/logs"
WIDTHS = {"narrow": 1, "wide": 2}
CHUNK_BYTES = 1 << 20
WRITERS = range(4)
PACK_RECORDS = 5


class Logs:
    def __init__(self, operator: Operator) -> None:
        self.operator = operator
        self.fs = tallyfs.connect(operator.cluster.addrs, timeout=TIMEOUT)
        self.history = History()
        self.reused_paths: set[str] = set()
        self._paths = {file: f"{DIRECTORY}/{file}" for file in WIDTHS}
        self._moving = threading.RLock()
        self._numbers = itertools.count()
        self._newest: dict[tuple[str, int], Id] = {}
        self._successors: dict[str, tallyfs.Appender] = {}
        self._tasks: list[Future[None]] = []
        self._is_over = threading.Event()
        self._is_busy = False

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """Within this block, the narrow file and the wide one are appended to and renamed all the time."""
        for directory in ["/archive", f"{DIRECTORY}/0", f"{DIRECTORY}/1", f"{DIRECTORY}/2"]:
            self.fs.mkdir(directory)
        with ThreadPoolExecutor(len(WIDTHS) * len(WRITERS) + 1) as pool:
            try:
                for file, width in WIDTHS.items():
                    appenders = [self._appender(file, writer) for writer in WRITERS]
                    self.fs.set_width_limits(self.path(file), min=width, max=width)
                    self._tasks += [pool.submit(self._keep_writing, appenders[writer], file, writer) for writer in WRITERS]
                self._tasks.append(pool.submit(self._keep_renaming))
                yield
            finally:
                self._is_over.set()
        for task in self._tasks:
            task.result()

    @contextlib.contextmanager
    def busy(self) -> Iterator[None]:
        """Outside this block the writers only trickle, so that slow readers don't get ever more to read."""
        self._is_busy = True
        self.await_packs(10)
        yield
        self.await_packs(10)
        self._is_busy = False

    def await_packs(self, count: int) -> None:
        def packs() -> list[int]:
            for task in filter(Future.done, self._tasks):
                task.result()
            return [self._next_seq(file, writer) // PACK_RECORDS for file in WIDTHS for writer in WRITERS]

        before = packs()
        eventually("every writer goes on", lambda: all(now >= then + count for now, then in zip(packs(), before, strict=True)))

    def path(self, file: str) -> str:
        with self._moving:
            return self._paths[file]

    def newest(self, file: str) -> list[Id]:
        """Each writer's last acknowledged record."""
        return [self._newest[file, writer] for writer in WRITERS]

    def replicas(self, file: str) -> list[str]:
        """The servers of one of the file's open chunks, the primary first."""

        def look() -> list[str]:
            with self._moving, contextlib.suppress(IndexError):
                return list(self.operator.cluster.replicas(self.path(file)))
            return []

        return list(eventually("the file has a lease", look))

    def rotate(self) -> None:
        """Gives each file's path to a new one. The last rotation's new files leave the directory, and then grow."""
        for file, out in self._successors.items():
            began = time.monotonic()
            self._move(file, f"/archive/{file}")
            self.history.departures[file] = (began, time.monotonic())
            self._append_pack(out, file, 0)
        self._successors = {}
        for file in WIDTHS:
            successor = f"new{next(self._numbers)}"
            with self._moving:
                self._paths[successor] = self.path(file)
                self.reused_paths.add(self.path(file))
                self._rename(file)
            self._successors[successor] = self._appender(successor, 0)
            self._append_pack(self._successors[successor], successor, 0)

    def plan_trim(self, file: str, beyond: list[Id]) -> tuple[int, float]:
        """Waits until those records' chunks are sealed. Gives the end of the sealed chunks, and `Trim.settled` for it."""
        last = max(self.history.acks[id].offset for id in beyond)

        def sealed_end() -> int:
            with self._moving:
                chunks = self.operator.json("locate", self.path(file)).get("chunks", [])
            # A failed lease is listed with a chunk even if it has stored nothing, and the next lease then fills that chunk.
            sealed = list(itertools.takewhile(lambda chunk: chunk["state"] not in ("open", "unsealed"), chunks))
            end = (sealed[-1]["index"] + 1) * CHUNK_BYTES if sealed else 0
            return end if end > last else 0

        end = eventually(f"{file} is sealed beyond offset {last}", sealed_end)
        self.await_packs(2)
        return end, time.monotonic()

    def _copies(self, file: str) -> dict[int, Id]:
        """Every stored copy of a record, by its offset."""
        return {frame.offset: Id.of(frame.data) for frame in self.fs.read(self.path(file), frames=True) if frame.kind != "pad"}

    def trim(self, file: str, before: int, settled: float) -> None:
        """A trim stops short of a resend's first copy (W8). It is then forced, which drops that record with its first copy."""
        is_forced = False

        def attempt() -> bool:
            nonlocal is_forced
            with self._moving:
                trim = ["trim", self.path(file), "--before", str(before), "--seek", "--yes", f"--timeout={TIMEOUT}s"]
                copies = self._copies(file)
                self.operator.run(*trim)
                copies |= self._copies(file)
                start = self.fs.stat(self.path(file)).start
                parted = _parted_resends(copies, before)
                assert all(start <= first for first in parted.values()), f"a trim of {file} to {start} took a first copy: {parted}"
                if parted:
                    # A wide file also keeps the chunks that are numbered after those copies.
                    assert WIDTHS[file] > 1 or _is_last_clean_cut(copies, before, start), f"a trim to {before} stopped at {start}"
                    for id, offset in parted.items():
                        self.history.acks[id] = self.history.acks[id]._replace(offset=offset)
                    is_forced = True
                    self.operator.run(*trim, "--force")
                return self.fs.stat(self.path(file)).start >= before

        began = time.monotonic()
        eventually(f"{file} is trimmed to offset {before}", attempt)
        self.history.trims.append(Trim(file, before, settled, began, time.monotonic(), is_forced))

    def _appender(self, file: str, writer: int) -> tallyfs.Appender:
        """It has one pack in flight at a time, so no trim can leave its records out of order."""
        return self.fs.appender(self.path(file), producer=f"p{writer}", linger=TIMEOUT, compression="none")

    def _next_seq(self, file: str, writer: int) -> int:
        newest = self._newest.get((file, writer))
        return newest.seq + 1 if newest else 0

    def _append_pack(self, out: tallyfs.Appender, file: str, writer: int) -> None:
        ids = [Id(file, writer, self._next_seq(file, writer) + index) for index in range(PACK_RECORDS)]
        acks = {id: out.append(id.data()) for id in ids}
        out.flush()
        self.history.acks.update({id: Ack(ack.result(), time.monotonic()) for id, ack in acks.items()})
        self._newest[file, writer] = ids[-1]

    def _keep_writing(self, out: tallyfs.Appender, file: str, writer: int) -> None:
        while not self._is_over.wait(0.04 if self._is_busy else 0.5):
            self._append_pack(out, file, writer)

    def _keep_renaming(self) -> None:
        while not self._is_over.wait(0.3):
            for file in WIDTHS:
                self._rename(file)

    def _rename(self, file: str) -> None:
        number = next(self._numbers)
        self._move(file, f"{DIRECTORY}/{number % 3}/{file}.{number}")

    def _move(self, file: str, to: str) -> None:
        with self._moving:
            self.fs.mv(self._paths[file], to)
            self._paths[file] = to


def _parted_resends(copies: dict[int, Id], cut: int) -> dict[Id, int]:
    """The records that are stored on both sides of the cut, each with the offset of its first copy."""
    first = {id: offset for offset, id in sorted(copies.items(), reverse=True)}
    return {id: first[id] for offset, id in copies.items() if first[id] < cut <= offset}


def _is_last_clean_cut(copies: dict[int, Id], before: int, start: int) -> bool:
    """Whether a file that begins at `start` has just what follows the last chunk boundary up to `before` that parts no resend."""
    cut = before
    while parted := _parted_resends(copies, cut):
        cut = min(parted.values()) // CHUNK_BYTES * CHUNK_BYTES
    return all((offset < start) == (offset < cut) for offset in copies)
