"""Following a file or a directory in micro-batches.

Each batch is a range of numbers in each file, so a batch that is replayed from a checkpoint has the same records.
"""

import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import datetime, timedelta, timezone
from itertools import zip_longest
from typing import Any, TypeVar

from pyspark.sql.datasource import DataSourceStreamReader, InputPartition
from pyspark.sql.streaming.datasource import ReadAllAvailable, ReadLimit, ReadMaxBytes, SupportsTriggerAvailableNow
from pyspark.sql.types import StructType

from .. import Split, _native
from ..errors import Denied, Invalid, NotFound, Trimmed
from ._columns import partitions_of, read_partition
from ._offsets import Json, Offset, Places
from ._options import Options

_T = TypeVar("_T")
_FILES_AT_ONCE = 32
_RECHECK_SECONDS = 60
# A quiet stream makes an empty batch once the moves' numbers have risen this far, long before the cluster forgets them.
_UNSAVED_MOVES_MAX = 1000


class _File:
    """Every question about it goes by its id, since its path may be another file's by then."""

    def __init__(self, session: _native.Session, fields: tuple[str, str, int, str]) -> None:
        self.session = session
        self.found, self.cluster, id, self.path = fields
        self.id = str(id)

    def numbers(self) -> "_Numbers":
        return _Numbers(*_native.followed_numbers(self.session, self.found))

    def start_offset(self) -> int:
        return _native.start_offset(self.session, self.found)

    def end(self) -> int:
        return _native.end_number(self.session, self.found)

    def number_at(self, time: str) -> int:
        return _native.number_at_time(self.session, self.found, time)

    def splits(self, bounds: dict[str, int], target_bytes: int) -> list[Split]:
        texts = _native.numbered_splits(self.session, self.found, {**bounds, "number_order": True}, target_bytes)
        return [Split._parse(text) for text in texts]


@dataclass(frozen=True)
class _Numbers:
    first: int
    trimmed_below: int
    """Every number from this one on is still there. A wide file may also have some lower ones."""
    next: int
    """It lags the file's appends by a heartbeat."""


@dataclass(frozen=True)
class _Departures:
    cluster: str
    next_move: int
    moves: dict[str, int]
    """The first move that took each file out of the directory, by the file's id."""
    paths: dict[str, str]
    """The last path that each of those left."""
    has_gap: bool


class StreamReader(DataSourceStreamReader, SupportsTriggerAvailableNow):
    def __init__(self, options: Options, schema: StructType) -> None:
        options.refuse("a stream", "until", "to_number", "snapshot")
        if options.since is not None:
            options.refuse("a stream with since", "from_number")
        self.options = options
        self.schema = schema
        self.fs = options.connect()
        self.final_ends: Places | None = None
        self.final_move: int | None = None
        self.gone: dict[str, float] = {}
        """When to ask again about each file that couldn't be followed, since it may be undeleted."""
        self.unjudged: set[str] = set()
        """The files that have been found to be removed, and may have had records that no batch has."""

    def initialOffset(self) -> Json:
        departures = self._departures(Offset())
        files = self._at_path(Offset())
        places: Places = {}
        origins: Places = {}
        trims: Places = {}
        since = None if self.options.since is None else _resolved(self.options.since)
        if (number := self.options.from_number) is not None:
            if not _native.is_file(self.fs._session, self.options.path):
                raise Invalid("each file has its own numbers, so a directory or a pattern takes no option from_number")
            places = {file.id: number for file in files}
        elif since is not None:
            places = _for_each_left(files, lambda file: file.number_at(since))
            origins = _origins(files)
            trims = _ahead_of(places, _for_each_left(files, lambda file: file.numbers().trimmed_below))
        else:
            numbers = _for_each_left(files, _File.numbers)
            places = {id: it.first for id, it in numbers.items()}
            origins = _origins(files)
            trims = _ahead_of(places, {id: it.trimmed_below for id, it in numbers.items()})
        return Offset(departures.cluster, places, {}, trims, departures.next_move, origins, since=since).to_json()

    def prepareForTriggerAvailableNow(self) -> None:
        self.final_ends = _for_each_left(self._at_path(Offset()), _File.end)
        self.final_move = self._departures(Offset()).next_move

    def getDefaultReadLimit(self) -> ReadLimit:
        return ReadAllAvailable() if self.options.batch_bytes is None else ReadMaxBytes(self.options.batch_bytes)

    def latestOffset(self, start: Json, limit: ReadLimit) -> Json:
        """A file that has been removed keeps its place, so that it isn't read again if it is undeleted."""
        before = Offset.parse(start)
        files, numbers, after, has_passed_gap = self._files(before)
        ends = _for_each_left(files, lambda file: self._end(file, numbers[file.id], before.places.get(file.id)))
        new = {id: numbers[id] for id, end in ends.items() if id not in before.places and end is not None}
        starts = _for_each_left([file for file in files if file.id in new], lambda file: _start_of_new(file, new[file.id], before))
        places = before.places | dict.fromkeys(new, 0) | starts
        # Any trim of these took nothing that is owed.
        from_oldest = {id: it for id, it in new.items() if before.next_move is None or places[id] > 0}
        stops = {id: end for id, end in ends.items() if end is not None and end > places[id]}
        if not stops and not new:
            if before.next_move is None or after.next_move is None or has_passed_gap:
                return start if after.next_move is None else after.to_json()
            return start if 0 <= after.next_move - before.next_move < _UNSAVED_MOVES_MAX else after.to_json()
        known_trims = _ahead_of(places, before.known_trims | {id: it.trimmed_below for id, it in from_oldest.items()})
        origins = before.origins | _origins([file for file in files if file.id in from_oldest])
        paths = after.paths | {file.id: file.path for file in files if file.id in stops}
        firsts = {id: places[id] for id in stops}
        batch = Offset(files[0].cluster, places | stops, firsts, known_trims, after.next_move, origins, paths, before.since)
        if isinstance(limit, ReadMaxBytes):
            smallest = _for_each([file for file in files if file.id in stops], lambda file: self._splits(file, batch, 1))
            stops |= _ends_within(smallest, limit.max_bytes)
        # A batch that ended among trimmed numbers would leave the next one to report them.
        stops = {id: max(stop, places[id], numbers[id].trimmed_below) for id, stop in stops.items()}
        return replace(batch, places=places | stops).to_json()

    def partitions(self, start: Json, end: Json) -> list[InputPartition]:
        if start == end:
            return []
        batch = Offset.parse(end)
        grown = set(batch.starts)
        if batch.cluster is None:  # Release 0.2.0 saved only the ends.
            batch = replace(batch, starts=Offset.parse(start).places)
            grown = {id for id, number in batch.places.items() if number > batch.starts.get(id, 0)}
        found = [file for file in self._at_path(batch) if file.id in grown and file.path == batch.paths.get(file.id, file.path)]
        files = found + self._moved(batch, grown - {file.id for file in found})
        splits = _for_each_left(files, lambda file: self._splits(file, batch, self.options.split_bytes))
        if (missing := grown - splits.keys()) and not self.options.allow_gaps:
            raise NotFound(
                f"this batch has records of the file with id {min(missing)}, which is no longer at {self.options.path}; "
                "put it back, or set the option allow_gaps to go on without them"
            )
        return partitions_of([split for of_file in splits.values() for split in of_file], self.options.split_bytes)

    def read(self, partition: InputPartition | None) -> Iterator[Any]:
        return read_partition(self.fs, partition, self.schema, self.options)

    def _files(self, offset: Offset) -> tuple[list[_File], dict[str, _Numbers], Offset, bool]:
        """The files that are at the path or have been there, with their numbers.

        It also gives the offset that follows if none has anything new, and whether that is past a gap.
        """
        found = self._at_path(offset)
        departures = self._departures(offset)
        next_move = departures.next_move
        if self.final_move is not None:
            next_move = min(next_move, max(self.final_move, offset.next_move or 0))
        departed = {id for id, move in departures.moves.items() if move < next_move}
        for id in departed:
            self.gone.pop(id, None)
        known = set(offset.places) | departed
        absent = known.union(self.final_ends or ()) - {file.id for file in found}
        paths = {id: path for id, path in (offset.paths | departures.paths).items() if id in absent}
        after = replace(offset, cluster=departures.cluster, starts={}, next_move=next_move, paths=paths)
        moved = self._moved(after, absent)
        is_replaced = (moved or offset.places) and len(found) == 1 and found[0].id not in offset.places
        if is_replaced and not self.options.allow_gaps and _native.is_file(self.fs._session, self.options.path):
            raise NotFound(
                f"{self.options.path} has been rotated, and other files may have had that path since the stream last looked; "
                "load its directory with the same checkpoint, or set the option allow_gaps to go on without any such files"
            )
        if self.final_ends is not None:
            self.final_ends |= _for_each_left([file for file in moved if file.id not in self.final_ends], _File.end)
        # Only a file that answers after the departures were listed can't have been removed by a move that `after` has passed.
        numbers = _for_each_left(found + moved, _File.numbers)
        self.unjudged = self.unjudged.union(file.id for file in found + moved) - numbers.keys()
        gaps = [self._pass_removal(id, offset, next_move, id in departed) for id in sorted(self.unjudged)]
        return [file for file in found + moved if file.id in numbers], numbers, after, any(gaps) or departures.has_gap

    def _pass_removal(self, id: str, offset: Offset, next_move: int, has_departed: bool) -> bool:
        """Fails, or says that it has passed a gap, if a move from the offset's on and before `next_move` removed unread records."""
        move, is_gap = _native.removal_of(self.fs._session, int(id), offset.places.get(id, 0), True) or (None, has_departed)
        if move is not None and move >= next_move:
            return False
        is_gap = is_gap and (move is None or move >= (offset.next_move or 0))
        if is_gap:
            gap = f"the file with id {id} of {self.options.path} has been removed, and may have had records that this stream hadn't read"
            if not self.options.allow_gaps:
                raise NotFound(f"{gap}; undelete it, or set the option allow_gaps to go on without them")
            print(f"tallyfs: {gap}", file=sys.stderr)
        self.unjudged.discard(id)
        return is_gap

    def _departures(self, offset: Offset) -> _Departures:
        listed = _native.list_departures(self.fs._session, self.options.path, offset.next_move)
        cluster, first_move, next_move, departures = listed
        _check_cluster(offset, cluster)
        has_gap = offset.next_move is not None and not first_move <= offset.next_move <= next_move
        if has_gap:
            gap = f"the cluster no longer knows which files have left {self.options.path} since this stream last looked"
            if not self.options.allow_gaps:
                raise NotFound(f"{gap}; set the option allow_gaps to go on without any that it never saw")
            print(f"tallyfs: {gap}", file=sys.stderr)
        moves = {str(id): move for move, id, _ in reversed(departures)}
        return _Departures(cluster, next_move, moves, {str(id): path for _, id, path in departures}, has_gap)

    def _at_path(self, offset: Offset) -> list[_File]:
        files = [self._file(offset, fields) for fields in _native.find_files(self.fs._session, self.options.path)]
        for file in files:
            self.gone.pop(file.id, None)
        return files

    def _moved(self, offset: Offset, ids: set[str]) -> list[_File]:
        def find(id: str) -> _File | None:
            try:
                return self._file(offset, _native.find_moved_file(self.fs._session, offset.paths.get(id, self.options.path), int(id)))
            except NotFound:
                self.unjudged.add(id)
            except Denied as error:
                _, is_gap = _native.removal_of(self.fs._session, int(id), offset.places.get(id, 0), False) or (None, True)
                gap = f"the file with id {id} has left {self.options.path}, and may have unread records ({error})"
                if is_gap and not self.options.allow_gaps:
                    remedy = "use a token that can read it there, put it back, or set the option allow_gaps to go on without them"
                    raise Denied(f"{gap}; {remedy}") from None
                if is_gap and id not in self.gone:
                    print(f"tallyfs: {gap}", file=sys.stderr)
            self.gone[id] = time.monotonic() + _RECHECK_SECONDS
            return None

        due = sorted(id for id in ids if self.gone.get(id, 0) <= time.monotonic())
        with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
            return [file for file in pool.map(find, due) if file]

    def _file(self, offset: Offset, fields: tuple[str, str, int, str]) -> _File:
        file = _File(self.fs._session, fields)
        _check_cluster(offset, file.cluster)
        return file

    def _end(self, file: _File, numbers: _Numbers, place: int | None) -> int | None:
        """How far the next batch may go. It is None for a file that came too late for a run that takes what is available."""
        if place is not None and place > numbers.next and place != self.options.from_number and place > file.end():
            raise Invalid(
                f"the checkpoint has reached number {place} of {file.path}, which is beyond its end, so it is from another "
                "cluster or from lost history; start with a new checkpoint"
            )
        if self.final_ends is None:
            return numbers.next
        if place is not None and file.id not in self.final_ends:
            self.final_ends[file.id] = file.end()
        return self.final_ends.get(file.id)

    def _splits(self, file: _File, batch: Offset, target_bytes: int) -> list[Split]:
        bounds = {"to_number": batch.places[file.id]}
        if (start := batch.starts.get(file.id)) is None:
            return file.splits(bounds, target_bytes)
        trimmed_below, origin = file.numbers().trimmed_below, batch.origins.get(file.id, 0)
        bounds |= {"from_number": start, "skip_trimmed_below": trimmed_below, "delivered_from": origin}
        splits = file.splits(bounds, target_bytes)
        # The splits pass every trim until now. A trim of a wide file may move only its start.
        if start < trimmed_below and (batch.known_trims.get(file.id, 0) < trimmed_below or origin < file.start_offset()):
            gap = f"{file.path} was trimmed up to number {trimmed_below}, and this stream had only reached {start}"
            if not self.options.allow_gaps:
                raise Trimmed(f"{gap}; set the option allow_gaps to go on without those records")
            print(f"tallyfs: {gap}", file=sys.stderr)
        return splits


def _resolved(time: str) -> str:
    return (datetime.fromtimestamp(0, timezone.utc) + timedelta(microseconds=_native.resolve_time(time))).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def _start_of_new(file: _File, numbers: _Numbers, offset: Offset) -> int:
    """An offset that has a move has a place in every file that the stream began with. Any other is owed whole, or from `since`."""
    if offset.next_move is None:
        return numbers.first
    start = 0 if offset.since is None else file.number_at(offset.since)
    # Unless a record from before that time is left, a trim may have taken later ones.
    return start if start > numbers.trimmed_below else 0


def _ahead_of(places: Places, trims: Places) -> Places:
    return {id: below for id, below in trims.items() if below > places.get(id, below)}


def _origins(files: list[_File]) -> Places:
    return {id: start for id, start in _for_each_left(files, _File.start_offset).items() if start}


def _check_cluster(offset: Offset, cluster: str) -> None:
    if offset.cluster not in (None, cluster):
        raise Invalid(
            f"the checkpoint is for cluster {offset.cluster}, but this is cluster {cluster}; "
            "check the coordinators' address, or start with a new checkpoint"
        )


def _for_each_left(files: list[_File], ask: Callable[[_File], _T]) -> dict[str, _T]:
    """Leaves out the files that have been removed since they were found."""

    def answers(file: _File) -> list[_T]:
        try:
            return [ask(file)]
        except NotFound:
            return []

    return {id: answer for id, found in _for_each(files, answers).items() for answer in found}


def _for_each(files: list[_File], ask: Callable[[_File], _T]) -> dict[str, _T]:
    with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
        return dict(zip((file.id for file in files), pool.map(ask, files), strict=True))


def _ends_within(splits: dict[str, list[Split]], max_bytes: int) -> Places:
    """Takes one split of every file, so that none starves, and then more rounds until the batch is large enough."""
    ends: Places = {}
    for one_of_each in zip_longest(*splits.values()):
        for split in filter(None, one_of_each):
            assert split.to_number is not None, "a stream's splits are by numbers"
            ends[str(split._file)] = max(split.to_number, ends.get(str(split._file), 0))
            max_bytes -= split.size
        if max_bytes <= 0:
            break
    return ends
