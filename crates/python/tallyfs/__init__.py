"""Append to and read from Tallyfs.

    fs = tallyfs.connect()
    with fs.appender("/queues/clicks") as out:
        offset = out.append(b"...").result()
    for record in fs.read("/queues/clicks"):
        print(record.offset, record.data)

Every wait releases the GIL, and ends on Ctrl-C.
"""

from __future__ import annotations

import copy
import json
import os
import warnings
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from . import _exit, _interrupts, _native  # noqa: F401 (the native half calls the first two, even as Python shuts down)
from ._native import Ack, Appender, Batch, Consumer, Reader, Record
from ._times import Time, as_text, window
from .errors import (
    AmbiguousOffset, AppenderFailed, Denied, Error, Exists, Invalid, Lost, Missed, NotFound, Refused, Trimmed,
    Unhealthy, Unknown, Unreachable, WideFileWarning,
    ClaimLapsed, Fenced,
)  # fmt: skip

__all__ = [
    "connect", "FileSystem", "Appender", "Ack", "Reader", "Record", "Split", "Scan", "Entry", "Snapshot", "WidthLimits",
    "AmbiguousOffset", "AppenderFailed", "Lost", "Missed", "WideFileWarning",
    "Denied", "Error", "Exists", "Invalid", "NotFound", "Refused", "Trimmed", "Unhealthy", "Unknown", "Unreachable",
    "Consumer", "Batch", "ConsumerInfo", "ClaimLapsed", "Fenced",
]  # fmt: skip

_WHOLE_FILE = 2**63
_COLUMNS = ("offset", "writer", "seq", "data")


def connect(
    cluster: str | Iterable[str] | None = None, *, timeout: float | None = None, token: str | None = None
) -> FileSystem:
    """Finds a cluster, and checks that it answers.

    `cluster` is one or more coordinators, as "HOST:PORT,...". It defaults to $TALLYFS_CLUSTER, and failing that to
    this machine's `tallyfs dev`. `timeout` is how many seconds to keep trying a cluster that can't serve.
    `token` is for a secured cluster. It defaults to $TALLYFS_TOKEN, and then to the file that $TALLYFS_TOKEN_FILE names.
    """
    token = token or os.environ.get("TALLYFS_TOKEN") or None
    if token is None and (path := os.environ.get("TALLYFS_TOKEN_FILE")):
        if path.strip().startswith("tfs1_") and not os.path.exists(path):
            raise Invalid("TALLYFS_TOKEN_FILE takes a file's name; put a token in TALLYFS_TOKEN")
        with open(path) as file:
            token = file.read()
    if cluster is None:
        cluster = os.environ.get("TALLYFS_CLUSTER") or _native.dev_cluster()
    addrs = cluster.split(",") if isinstance(cluster, str) else cluster
    fs = FileSystem([addr.strip() for addr in addrs if addr.strip()], timeout, token)
    fs._session.reach()
    return fs


class FileSystem:
    """One cluster; see `connect`. It can be shared by threads, pickled (token and all), and used after a fork."""

    def __init__(self, coordinators: list[str], timeout: float | None = None, token: str | None = None) -> None:
        self._settings = (coordinators, timeout, token)
        self._session = _native.Session(*self._settings)
        self._snapshot: str | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        if self._snapshot is not None:
            return FileSystem.at_snapshot, (FileSystem(*self._settings), self._snapshot)
        return FileSystem, self._settings

    def __repr__(self) -> str:
        return f"<tallyfs.FileSystem at {','.join(self._settings[0])}>"

    def appender(self, path: str, *, create: bool = True, producer: str | None = None, linger: float | None = None, compression: str = "zstd") -> Appender:
        """A new writer of a file. Leaving its `with` block waits until every record is acknowledged, or raises.

        Appenders with the same `producer` name stay in order with each other, even on a wide file.

        Records are packed together and compressed, unless `compression` is "none". A pack waits 20 ms for more records,
        but not once anybody asks for a result. A `linger`, in seconds, holds it until it is full or flushed.
        """
        return self._session.appender(path, create, producer, linger, compression)

    def read(
        self,
        source: str | Split,
        follow: bool = False,
        *,
        start: int | None = None,
        stop: int | None = None,
        last: int | None = None,
        cursor: str | None = None,
        stop_cursor: str | None = None,
        seek: bool = False,
        offset_order: bool = False,
        from_number: int | None = None,
        to_number: int | None = None,
        since: Time | None = None,
        until: Time | None = None,
        number_order: bool = False,
        frames: bool = False,
        allow_repeats: bool = False,
        allow_gaps: bool = False,
        snapshot: str | None = None,
    ) -> Reader:
        """The records of a file, a directory, a pattern or a split, each once.

        Several files come in order of path, and a follower takes up new ones. The reader's `path` names the last record's file.
        Offsets and numbers can't bound such a read. In a pattern, `*`, `?` and `[a-z]` match within a name, and `**` matches any names.

        A file is read from its beginning, or the offset `start`, or its `last` so many records, or an earlier
        reader's `cursor`; and up to its end, or the offset `stop`, or another reader's `stop_cursor`, or with `follow`
        for ever. `frames` shows duplicates and padding too. `allow_repeats` gives a resent record where the reader
        would otherwise fail because it can't tell whether that is a repeat, or because it is out of its writer's order.
        `allow_gaps` implies that, and also goes on past lost and trimmed records, with a logged warning for each range.

        Where the file was wide, `start` and `stop` raise `AmbiguousOffset`, and `seek` takes them all the same. Resuming
        with `seek` misses records, unless the offset came from a follower with `offset_order`.

        With `from_number`, `to_number` or `number_order`, the records come in the order of their numbers, which all readers
        share, and each has its `number`. The read stops before `to_number`.

        `since` and `until` bound the read by when the cluster took each record, and windows that meet give each record once.
        A time is a datetime, a date in UTC, seconds since 1970, a timedelta for that long ago, or text such as "2h".
        """
        fs = self.at_snapshot(snapshot)
        places = dict(start=start, stop=stop, last=last, cursor=cursor, stop_cursor=stop_cursor)
        places |= _numbers(from_number, to_number)
        places |= window(since, until)
        flags = dict(follow=follow, seek=seek, offset_order=offset_order, number_order=number_order, frames=frames)
        if isinstance(source, Split):
            if snapshot is not None or any(flags.values()) or any(place is not None for place in places.values()):
                raise Invalid("a split is read whole, with no options but allow_repeats and allow_gaps")
            return fs._session.read_split(source._text(_allowed(allow_repeats, allow_gaps)))
        if (start, last, cursor, from_number, since).count(None) < 4:
            raise Invalid("give only one of start, last, cursor, from_number and since")
        if (stop, stop_cursor, to_number, until).count(None) < 3:
            raise Invalid("give only one of stop, stop_cursor, to_number and until")
        if seek and start is None and stop is None:
            raise Invalid("seek needs start or stop")
        reader = fs._session.read(source, {**places, **flags, "allow_repeats": allow_repeats, "allow_gaps": allow_gaps})
        if (cursor, from_number, to_number, since, until) == (None,) * 5 and not number_order:
            fs._warn_of_order(source)
        return reader

    def _warn_of_order(self, path: str, stacklevel: int = 3) -> None:
        if warning := self._session.order_warning(path):
            warnings.warn(f"{path}: {warning}", WideFileWarning, stacklevel=stacklevel)

    def read_at(self, path: str, offset: int) -> Record:
        """The record that was acknowledged at `offset`."""
        return self._session.read_at(path, offset)

    def numbers(self, path: str) -> range:
        """The numbers of a file's records, from the lowest that hasn't been trimmed to the last that was acknowledged."""
        return range(*self._session.numbers(path))

    def number_at(self, path: str, time: Time) -> int:
        """The lowest number of any record that the cluster took from `time` on, or the file's next number if there is none."""
        return self._session.number_at(path, as_text("time", time))

    def splits(
        self,
        path: str,
        target_bytes: int = 64 << 20,
        *,
        from_number: int | None = None,
        to_number: int | None = None,
        since: Time | None = None,
        until: Time | None = None,
        number_order: bool = False,
        snapshot: str | None = None,
    ) -> list[Split]:
        """Divides all that has been acknowledged, in a file, a directory or a pattern, into parts of about `target_bytes`.

        With `from_number`, `to_number` or `number_order`, which are as for `read`, each is a range of numbers.
        With `since` or `until`, they cover only that window of time.
        """
        fs = self.at_snapshot(snapshot)
        return fs._splits(path, target_bytes, _numbers(from_number, to_number), window(since, until), number_order)

    def _splits(
        self, path: str, target_bytes: int, numbers: dict[str, int], times: dict[str, str], number_order: bool, with_numbers: bool = False
    ) -> list[Split]:
        if numbers or number_order or with_numbers:
            arguments = {**numbers, **times, "number_order": number_order}
            if {"from_number", "since"} <= arguments.keys() or {"to_number", "until"} <= arguments.keys():
                raise Invalid("give only one of from_number and since, and only one of to_number and until")
            return [Split._parse(text) for text in self._session.splits_by_number(path, arguments, target_bytes)]
        texts = self._session.splits(path, target_bytes, times.get("since"), times.get("until"))
        splits = [Split._parse(text) for text in texts]
        if not times:
            self._warn_of_order(path, stacklevel=4)
        return splits

    def scan(
        self,
        source: str | Split,
        *,
        cursor: str | None = None,
        from_number: int | None = None,
        to_number: int | None = None,
        since: Time | None = None,
        until: Time | None = None,
        number_order: bool = False,
        columns: Iterable[str] | None = None,
        allow_repeats: bool = False,
        allow_gaps: bool = False,
        snapshot: str | None = None,
    ) -> Scan:
        """A file, a directory or a pattern as it is now, or a split, for anything that takes an Arrow stream.

        With a `cursor` it covers only what follows that, and the scan's own `cursor` is where the next should begin.
        Its `columns` are `offset`, `writer` and `seq` (uint64) and `data` (binary), and `number` if it is by numbers. It
        can also have `time`, `stamp`, `key`, `headers` and `path`. The other arguments are as for `read`.
        """
        fs = self.at_snapshot(snapshot)
        numbers, times = _numbers(from_number, to_number), window(since, until)
        names = _COLUMNS if columns is None else tuple(columns)
        fs._session.check_columns(list(names))
        if isinstance(source, Split):
            if snapshot is not None or cursor is not None or numbers or times or number_order:
                raise Invalid("a split is read whole, with no options but allow_repeats, allow_gaps and columns")
            splits, is_numbered = [source], source.from_number is not None
        elif cursor is None:
            is_numbered = bool(numbers) or number_order or "number" in names
            splits = fs._splits(source, _WHOLE_FILE, numbers, times, number_order, is_numbered)
        elif numbers or times or number_order:
            raise Invalid("a scan from a cursor takes its place and its order from that, and not from numbers or times")
        else:
            file, end = fs._session.end_cursor(source, cursor)
            return Scan(fs, (), end, (file, cursor), _allowed(allow_repeats, allow_gaps), names)
        if columns is None and is_numbered:
            names += ("number",)
        return Scan(fs, tuple(splits), _allowed=_allowed(allow_repeats, allow_gaps), columns=names)

    def stat(self, path: str) -> Entry:
        """Describes a file or directory."""
        return Entry(**self._session.stat(path))

    def ls(self, path: str = "/") -> list[Entry]:
        """A directory's entries, in order of name."""
        return [Entry(**fields) for fields in self._session.entries(path)]

    def create_snapshot(self, path: str, name: str) -> Snapshot:
        """Keeps a file, or all the files beneath a directory, with every record that has been acknowledged. Nothing is copied."""
        return Snapshot(*self._session.create_snapshot(path, name))

    def snapshots(self, path: str = "/") -> list[Snapshot]:
        """The snapshots that were taken of `path`, or of anything beneath it."""
        return [Snapshot(*fields) for fields in self._session.snapshots(path)]

    def remove_snapshot(self, path: str, name: str) -> None:
        """Removes the snapshot that was taken of `path`. The records that only it kept are deleted for good."""
        self._session.remove_snapshot(path, name)

    def at_snapshot(self, name: str | None) -> FileSystem:
        """A view that reads files as they were in the snapshot with this name, and changes nothing.

        It is what the `snapshot` argument of `read`, `scan` and `splits` uses. With None, it is this file system itself.
        """
        if name is None:
            return self
        view = copy.copy(self)
        view._session, view._snapshot = self._session.at_snapshot(name), name
        return view

    def consumer(
        self, name: str, path: str, *, shared: bool = False, batch: int = 500, follow: bool = False, allow_gaps: bool = False
    ) -> Consumer:
        """The records of a file, a directory or a pattern in batches of up to `batch`, from the place that the cluster keeps under `name`. Commit each batch.

        With `shared`, every worker of that name gets other batches. Otherwise this takes the name over. It stops at the end
        of the file, unless `follow` is set. `allow_gaps` goes on past records that were trimmed or lost, instead of raising.
        """
        return _native.open_consumer(self._session, name, path, dict(shared=shared, batch=batch, follow=follow, allow_gaps=allow_gaps))

    def consumers(self, path: str = "/") -> list[ConsumerInfo]:
        """The consumers of a file, or of all the files beneath a directory."""
        return [ConsumerInfo(**fields) for fields in _native.list_consumers(self._session, path)]

    def seek_consumer(self, name: str, path: str, to: int | Time, *, create: bool = False) -> int:
        """Moves a consumer to a number, a time, "beginning" or "end", and returns its new place. This fences whoever has it open."""
        if isinstance(to, int) and not 0 <= to < 2**64:
            raise Invalid(f"{to} is not a record's number")
        return _native.seek_consumer(self._session, name, path, to if isinstance(to, int) else as_text("to", to), create)

    def remove_consumer(self, name: str, path: str) -> None:
        """Removes a consumer, and forgets its place."""
        _native.remove_consumer(self._session, name, path)

    def width_limits(self, path: str) -> WidthLimits:
        """How many leases a file, or each file beneath a directory, may have at once. `stat` has its present width."""
        return WidthLimits(*self._session.width_limits(path))

    def set_width_limits(self, path: str, *, min: int = 1, max: int | None = None) -> None:
        """Sets both limits, on a file or for each file beneath a directory that has none nearer.

        `max=1` keeps all writers' records in the order of their acknowledgements, and returns once that holds. With
        no `max`, the cluster widens a file as far as its load needs.
        """
        if min < 1 or (max is not None and max < 1):
            raise Invalid("a width is at least 1")
        self._session.set_width_limits(path, (min, max))

    def clear_width_limits(self, path: str) -> None:
        """Goes back to the limits of the directories above."""
        self._session.set_width_limits(path, None)

    def mkdir(self, path: str) -> None:
        """Makes a directory and those above it, unless they are there already."""
        self._session.make_directory(path)

    def mv(self, path: str, to: str, *, replace: bool = False, allow_drop: bool = False, end_topic: bool = False) -> None:
        """Moves a file or directory in one step. Appenders and readers follow it.

        If a retention rule at `to` would drop some of its records, now or at a lower age, this raises `Invalid` unless
        `allow_drop` is set.
        So it does, unless `end_topic` is set, if it would take the file of a Kafka topic that has producers or groups, or one
        of a topic's several partitions.
        """
        session = self._session.ending_topics() if end_topic else self._session
        session.rename(path, to, replace, allow_drop)

    def rm(self, path: str, *, recursive: bool = False, id: int | None = None, end_topic: bool = False) -> None:
        """Once this has returned, no further append to a removed file is acknowledged.

        With the `id` that `stat` or `ls` gave, it raises `NotFound` rather than remove what has taken the path since.
        It raises `Invalid` for one of a Kafka topic's several partitions, unless `end_topic` is set.
        """
        session = self._session.ending_topics() if end_topic else self._session
        session.remove(path, recursive, id)


def _allowed(allow_repeats: bool, allow_gaps: bool) -> tuple[str, ...]:
    """The names of those of the two options that are set."""
    return ("allow_repeats",) * bool(allow_repeats) + ("allow_gaps",) * bool(allow_gaps)


def _numbers(from_number: int | None, to_number: int | None) -> dict[str, int]:
    """Checks the bounds of a numbered read, and returns those that were given."""
    given = {name: number for name, number in [("from_number", from_number), ("to_number", to_number)] if number is not None}
    for name, number in given.items():
        if not hasattr(number, "__index__") or not 0 <= number < 2**64:
            raise Invalid(f"{name} must be a record's number, from 0 up, and not {number!r}")
    if given.get("from_number", 0) > given.get("to_number", 2**64):
        raise Invalid("from_number is beyond to_number")
    return given


@dataclass(frozen=True)
class Split:
    """A range of offsets or of numbers in a file. Between them, a file's splits give each of its records once."""

    start: int
    stop: int
    size: int
    """About how many bytes are stored in it."""
    servers: tuple[str, ...]
    """Those that held its first chunk, for a scheduler that cares about locality."""
    _json: str = field(repr=False)
    path: str = ""
    from_number: int | None = None
    """With `to_number`, the range of a split by numbers. Such a split has no offsets and names no servers."""
    to_number: int | None = None

    @staticmethod
    def _parse(text: str) -> Split:
        fields = json.loads(text)
        numbers = (fields["numbered"] or {}).get("numbers", {})
        return Split(
            fields["from"], fields["to"], fields["bytes"], tuple(fields["servers"]), text,
            fields["path"], numbers.get("start"), numbers.get("end"),
        )  # fmt: skip

    @property
    def _file(self) -> int:
        return int(json.loads(self._json)["file"])

    def _text(self, allowed: tuple[str, ...]) -> str:
        return json.dumps(json.loads(self._json) | dict.fromkeys(allowed, True)) if allowed else self._json


@dataclass(frozen=True)
class Scan:
    """Arrow batches of records. Each use reads the same range."""

    fs: FileSystem
    splits: tuple[Split, ...]
    _end: str | None = field(default=None, repr=False)
    """Where it ends, if it began at a cursor."""
    _since: tuple[str, str] | None = field(default=None, repr=False)
    """The file and the cursor that it began at."""
    _allowed: tuple[str, ...] = field(default=(), repr=False)
    columns: tuple[str, ...] = _COLUMNS

    @property
    def cursor(self) -> str:
        """Where the next scan should begin. It raises unless this one began at a cursor, since `scan` takes None as the beginning."""
        if self._end is None:
            raise Invalid("only a scan that began at a cursor has one; begin the first at `fs.read(path).cursor`")
        return self._end

    def __arrow_c_stream__(self, requested_schema: object | None = None) -> object:
        if self._since and self._end:
            file, cursor = self._since
            arguments = {"cursor": cursor, "stop_cursor": self._end, "number_order": False, **dict.fromkeys(self._allowed, True)}
            return self.fs._session.scan_between(file, arguments, list(self.columns))
        return self.fs._session.scan([split._text(self._allowed) for split in self.splits], list(self.columns))


@dataclass(frozen=True)
class Entry:
    """A file or directory. Its figures include duplicates, and lag appends by a heartbeat.

    A directory's `records` and `size` are the totals of the files beneath it.
    """

    id: int
    """A rename doesn't change it, and nothing else ever has it."""
    name: str
    created: float
    is_directory: bool
    start: int = 0
    records: int = 0
    size: int = 0
    width: int = 0
    """How many leases it has now."""
    _stop: int | None = 0
    first_number: int | None = None
    """The number that a read from its beginning starts at. Like `next_number`, it is None until the cluster's upgrade is finalized."""
    next_number: int | None = None
    """The first number that it has yet to give."""
    _trimmed_below: int = field(default=0, repr=False)
    awaits_seal: bool = False
    """A failed lease has yet to be sealed, so it may have any number of records beyond its figures."""

    @property
    def stop(self) -> int:
        """The offset after its last record. It raises if the file is wide there, since `read` takes None as no bound."""
        if self._stop is None:
            raise AmbiguousOffset(f"{self.name} is wide, so no offset is its end; resume from a reader's cursor instead")
        return self._stop


@dataclass(frozen=True)
class Snapshot:
    """A snapshot of a file or a directory. Its counts include duplicates."""

    path: str
    name: str
    created: float
    files: int
    records: int
    stored_bytes: int
    held_bytes: int
    """The part of `stored_bytes` that has been trimmed or purged since, and is kept only for snapshots."""


@dataclass(frozen=True)
class ConsumerInfo:
    """A consumer, and how far behind it is."""

    name: str
    path: str
    lag_records: int
    lag_s: float
    """The age of the first record that it hasn't committed."""
    place: int
    """The lowest number that it hasn't committed."""
    shared: bool
    unfinished_batches: int
    retention_percent: int | None
    """Its lag as a percentage of what the file's retention rule keeps."""
    overtaken: bool
    """Records that it hadn't committed have been trimmed."""


@dataclass(frozen=True)
class WidthLimits:
    """The bounds within which the cluster widens and narrows a file."""

    min: int
    max: int | None
    """None if it is left to the cluster."""
    set_on: str | None
    """The file or directory where they were set, or None for the defaults."""
