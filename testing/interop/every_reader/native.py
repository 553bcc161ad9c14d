"""The Python package's readers, and Spark's. None of them allows repeats or gaps."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow  # type: ignore[import-untyped]
import tallyfs
from pyspark.sql import DataFrame, SparkSession

from .crowd import Moved, Reader
from .judge import Reading
from .logs import CHUNK_BYTES, DIRECTORY

# A record within 2 s of a window's end may be in the next, and the cluster's time may be a second from ours.
WINDOW_MARGIN_S = 3
POOL_WORKERS = 2
BATCH_RECORDS = 200


def scan(reader: Reader, reading: Reading) -> None:
    planned = reader.fs.scan(DIRECTORY)
    reading.note_open()
    reader.rest()
    reading.take(_scanned(planned))
    reading.covers = reading.began


def splits(reader: Reader, reading: Reading, number_order: bool = False) -> None:
    planned = reader.fs.splits(DIRECTORY, CHUNK_BYTES, number_order=number_order)
    reading.note_open()
    reader.rest()
    for split in reversed(planned):
        reading.take(record.data for record in reader.fs.read(split))
    reading.covers = reading.began


def cursor(reader: Reader, reading: Reading) -> None:
    """Reads and scans take turns, each from the other's cursor."""
    place: str | None = None
    is_scan = False

    def step() -> None:
        nonlocal place, is_scan
        with reader.path() as path:
            source = reader.fs.scan(path, cursor=place) if is_scan else reader.fs.read(path, cursor=place)
        if place is None and reader.is_reused(path):
            raise Moved
        reading.take(_scanned(source) if isinstance(source, tallyfs.Scan) else [record.data for record in source])
        place = source.cursor
        is_scan = not is_scan

    reader.repeat(reading, step)


def follower(reader: Reader, reading: Reading) -> None:
    with reader.path() as path:
        records = reader.fs.read(path, follow=True)
    if reader.is_reused(path):
        raise Moved

    def step() -> None:
        is_behind = reader.is_behind(reading)
        while is_behind():
            reading.take([next(records).data])

    reader.repeat(reading, step)


def window(reader: Reader, reading: Reading) -> None:
    since: float | None = None

    def step() -> None:
        nonlocal since
        until = time.time()
        with reader.path() as path:
            source = reader.fs.read(path, since=since, until=until)
        records = [record.data for record in source]
        if reader.is_reused(path) and not reader.is_own(records):
            raise Moved
        reading.take(records)
        since = until

    reader.repeat(reading, step, WINDOW_MARGIN_S)


def consumer(reader: Reader, reading: Reading, shared: bool = False) -> None:
    """A batch counts as given once it is committed."""

    def work(_: int) -> None:
        with reader.path() as path:
            batches = reader.fs.consumer(reader.name, path, shared=shared, batch=BATCH_RECORDS)
        if reader.is_reused(path):
            raise Moved
        for batch in batches:
            with contextlib.suppress(tallyfs.ClaimLapsed):
                batch.commit()
                reading.take(record.data for record in batch)

    def step() -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(work, range(POOL_WORKERS if shared else 1)))

    reader.repeat(reading, step)


def spark_job(reader: Reader, reading: Reading, options: dict[str, str]) -> None:
    with _unwrapping_transient_errors():
        frame = SparkSession.builder.getOrCreate().read.format("tallyfs").options(**options).load(DIRECTORY)
        frame.rdd.getNumPartitions()
        reading.note_open()
        reader.rest()
        reading.take(_collected(frame))
    reading.covers = reading.began


def spark_stream(reader: Reader, reading: Reading, options: dict[str, str], checkpoints: Path) -> None:
    """Each step is a new query from the same checkpoint. The sink takes a repeated batch once, if it is the same."""
    batches: dict[int, list[bytes]] = {}

    def save(frame: DataFrame, number: int) -> None:
        records = sorted(_collected(frame))
        if number not in batches:
            reading.take(records)
        assert batches.setdefault(number, records) == records, "a batch came again with other records"

    def step() -> None:
        with _unwrapping_transient_errors():
            writer.trigger(availableNow=True).start().awaitTermination()

    stream = SparkSession.builder.getOrCreate().readStream.format("tallyfs").options(**options).load(DIRECTORY)
    writer = stream.writeStream.option("checkpointLocation", str(checkpoints / reader.name)).foreachBatch(save)
    reader.repeat(reading, step)


def _scanned(planned: tallyfs.Scan) -> list[bytes]:
    return list(pyarrow.table(planned)["data"].to_pylist())


def _collected(frame: DataFrame) -> list[bytes]:
    return [bytes(row.data) for row in frame.collect()]


@contextlib.contextmanager
def _unwrapping_transient_errors() -> Iterator[None]:
    """Spark passes on only the text of a source's exception."""
    try:
        yield
    except Exception as error:
        if any(f"tallyfs.errors.{name}:" in str(error) for name in ["Unhealthy", "Unreachable"]):
            raise tallyfs.Unhealthy(str(error)) from None
        raise
