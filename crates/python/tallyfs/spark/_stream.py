"""Following a file or a directory in micro-batches.

Each batch is a range of numbers in each file, so a batch that is replayed from a checkpoint has the same records.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import zip_longest
from typing import Any, TypeVar

from pyspark.sql.datasource import DataSourceStreamReader, InputPartition
from pyspark.sql.streaming.datasource import ReadAllAvailable, ReadLimit, ReadMaxBytes, SupportsTriggerAvailableNow
from pyspark.sql.types import StructType

from .. import Entry, Split
from ..errors import Invalid, NotFound, Trimmed
from ._columns import read_partition
from ._options import Options

Places = dict[str, int]
"""Spark's offset: the next number in each file, by the file's id. A file that it lacks is read from its oldest record."""

_T = TypeVar("_T")
_FILES_AT_ONCE = 32


@dataclass(frozen=True)
class _File:
    id: str
    path: str
    next_number: int
    """It lags the file's appends by a heartbeat."""
    trimmed_below: int
    """Every number from this one on is still there. A wide file may also have some lower ones."""


class StreamReader(DataSourceStreamReader, SupportsTriggerAvailableNow):
    def __init__(self, options: Options, schema: StructType) -> None:
        options.refuse("a stream", "until", "to_number", "snapshot")
        if options.since is not None:
            options.refuse("a stream with since", "from_number")
        self.options = options
        self.schema = schema
        self.fs = options.connect()
        self.final_ends: Places | None = None

    def initialOffset(self) -> Places:
        if (number := self.options.from_number) is not None:
            entry = self.fs.stat(self.options.path)
            if entry.is_directory:
                raise Invalid("each file has its own numbers, so a directory takes no option from_number")
            return {str(entry.id): number}
        if (since := self.options.since) is not None:
            return _for_each(self._files(), lambda file: self.fs.number_at(file.path, since))
        return {}

    def prepareForTriggerAvailableNow(self) -> None:
        self.final_ends = _for_each(self._files(), lambda file: self.fs.numbers(file.path).stop)

    def getDefaultReadLimit(self) -> ReadLimit:
        return ReadAllAvailable() if self.options.batch_bytes is None else ReadMaxBytes(self.options.batch_bytes)

    def latestOffset(self, start: Places, limit: ReadLimit) -> Places:
        """A file that has left keeps its place, so that it isn't read again if it is moved back or undeleted."""
        files = self._files()
        ends = {file.id: file.next_number for file in files} if self.final_ends is None else self.final_ends
        grown = [file for file in files if ends.get(file.id, 0) > start.get(file.id, 0)]
        if not isinstance(limit, ReadMaxBytes):
            return start | {file.id: ends[file.id] for file in grown}
        smallest = _for_each(grown, lambda file: self._splits(file, start.get(file.id), ends[file.id], 1))
        cuts = _ends_within(smallest, limit.max_bytes)
        # A batch that ended among trimmed numbers would leave the next one to report them.
        return start | {file.id: max(cuts.get(file.id, ends[file.id]), file.trimmed_below) for file in grown}

    def partitions(self, start: Places, end: Places) -> list[InputPartition]:
        grown = {id for id, number in end.items() if number > start.get(id, 0)}
        files = [file for file in self._files() if file.id in grown]
        if len(files) < len(grown):  # A walk can miss a file that is moved meanwhile.
            files = [file for file in self._files() if file.id in grown]
        if (missing := grown - {file.id for file in files}) and not self.options.allow_gaps:
            raise NotFound(
                f"this batch has records of the file with id {min(missing)}, which is no longer at {self.options.path}; "
                "put it back, or set the option allow_gaps to go on without them"
            )
        splits = _for_each(files, lambda file: self._splits(file, start.get(file.id), end[file.id], self.options.split_bytes))
        return [InputPartition(split) for of_file in splits.values() for split in of_file]

    def read(self, partition: InputPartition | None) -> Iterator[Any]:
        return read_partition(self.fs, partition, self.schema, self.options.allow_repeats)

    def _files(self) -> list[_File]:
        """A file that is moved during the walk may be seen twice, and is given once."""
        walked = self._walk(self.options.path, self.fs.stat(self.options.path))
        return list({file.id: file for file in walked}.values())

    def _walk(self, path: str, entry: Entry) -> Iterator[_File]:
        if entry.is_directory:
            for child in self.fs.ls(path):
                with suppress(NotFound):  # A directory may be removed during the walk.
                    yield from self._walk(f"{path.rstrip('/')}/{child.name}", child)
        elif entry.next_number is None:
            raise Invalid("a stream goes by numbers, which records have only after `tallyfs upgrade finalize`")
        else:
            yield _File(str(entry.id), path, entry.next_number, entry._trimmed_below)

    def _splits(self, file: _File, start: int | None, end: int, target_bytes: int) -> list[Split]:
        bounds = {"to_number": end} if start is None else {"from_number": start, "to_number": end}
        if start is not None and start < file.trimmed_below:
            if not self.options.allow_gaps:
                raise Trimmed(
                    f"{file.path} was trimmed up to number {file.trimmed_below}, and this stream had only reached {start}; "
                    "set the option allow_gaps to go on without those records"
                )
            bounds["skip_trimmed_below"] = file.trimmed_below
        splits = self.fs._splits(file.path, target_bytes, bounds, {}, number_order=True)
        if any(str(split._file) != file.id for split in splits):
            raise NotFound(f"another file took the path {file.path} while this batch was planned; restart the query")
        return splits


def _for_each(files: list[_File], ask: Callable[[_File], _T]) -> dict[str, _T]:
    with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
        return dict(zip((file.id for file in files), pool.map(ask, files), strict=True))


def _ends_within(splits: dict[str, list[Split]], max_bytes: int) -> Places:
    """Takes one split of every file, so that none starves, and then more rounds until the batch is large enough."""
    ends: Places = {}
    for one_of_each in zip_longest(*splits.values()):
        for split in filter(None, one_of_each):
            assert split.to_number is not None, "a stream's splits are by numbers"
            ends[str(split._file)] = split.to_number
            max_bytes -= split.size
        if max_bytes <= 0:
            break
    return ends
