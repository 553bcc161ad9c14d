"""The gateway's readers, used as its guide says. A failure raises the package's exception of the same meaning."""

import base64
import contextlib
import http.client
import json
import time
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from typing import Any
from urllib.parse import urlencode

import tallyfs
from harness import Gateway, eventually

from .crowd import Moved, Reader
from .judge import Reading
from .native import BATCH_RECORDS, POOL_WORKERS, WINDOW_MARGIN_S

_ERRORS = {400: tallyfs.Invalid, 404: tallyfs.NotFound, 409: tallyfs.ClaimLapsed, 503: tallyfs.Unhealthy}


def cursor(reader: Reader, reading: Reading, gateway: Gateway, follow: bool = False) -> None:
    """After a break, it goes on from the last whole cursor line, and drops the records that came after that."""
    place: str | None = None

    def groups() -> Generator[bool, None, None]:
        nonlocal place
        query = dict(format="json", cursors="true", cursor=place, follow=str(follow).lower())
        with reader.path() as path, _request(gateway, "GET", f"/v1/files{path}", query) as reply:
            if place is None and reader.is_reused(path):
                raise Moved
            records: list[bytes] = []
            for line in _lines(reply):
                if "cursor" in line:
                    reading.take(records)
                    records = []
                    place = line["cursor"]
                    yield True
                else:
                    records.append(base64.b64decode(line["data"]))
            assert not records and not follow, "the reply ended properly, but early"

    def read_to_end() -> None:
        list(groups())

    tail = groups()

    def keep_up() -> None:
        nonlocal tail
        is_behind = reader.is_behind(reading)
        while is_behind():
            if not next(tail, False):
                tail = groups()

    reader.repeat(reading, keep_up if follow else read_to_end)
    tail.close()


def window(reader: Reader, reading: Reading, gateway: Gateway) -> None:
    since: str | None = None

    def step() -> None:
        nonlocal since
        until = datetime.now(timezone.utc).isoformat()
        query = dict(format="json", since=since, until=until)
        with reader.path() as path, _request(gateway, "GET", f"/v1/files{path}", query) as reply:
            reading.take(_own_records(reader, path, reply))
        since = until

    reader.repeat(reading, step, WINDOW_MARGIN_S)


def consumer(reader: Reader, reading: Reading, gateway: Gateway, shared: bool = False) -> None:
    """A batch counts as given once it is committed."""
    query: dict[str, str | None] = dict(name=reader.name, shared=str(shared).lower(), batch=str(BATCH_RECORDS), format="json")

    def commit(receipt: str) -> bool:
        with contextlib.suppress(tallyfs.Unhealthy), _request(gateway, "POST", f"/v1/batches/{receipt}/commit", {}):
            return True
        return False

    def take_batch(_: int) -> None:
        with reader.path() as path, _request(gateway, "POST", f"/v1/consumers{path}", query | {"wait": "1"}) as reply:
            if reply.status == 204:
                return
            records = _own_records(reader, path, reply)
        with contextlib.suppress(*[tallyfs.ClaimLapsed] if shared else []):
            eventually("the commit is answered", lambda: commit(reply.headers["Tallyfs-Receipt"]))
            reading.take(records)

    def has_unfinished_batches() -> bool:
        with reader.path() as path, _request(gateway, "GET", f"/v1/consumers{path}", {}) as reply:
            if reader.is_reused(path):
                raise Moved
            return any(it["name"] == reader.name and it["unfinished_batches"] for it in json.load(reply))

    def step() -> None:
        is_behind = reader.is_behind(reading)
        with ThreadPoolExecutor() as pool:
            while True:
                with contextlib.suppress(Moved):
                    if not is_behind() and not (shared and has_unfinished_batches()):
                        return
                    for task in [pool.submit(take_batch, worker) for worker in range(POOL_WORKERS if shared else 1)]:
                        if not isinstance(task.exception(), Moved):
                            task.result()
                time.sleep(0.02)

    reader.repeat(reading, step)


@contextlib.contextmanager
def _request(gateway: Gateway, method: str, target: str, query: dict[str, str | None]) -> Iterator[http.client.HTTPResponse]:
    given = {name: value for name, value in query.items() if value is not None}
    try:
        with contextlib.closing(gateway.connect()) as connection:
            connection.request(method, f"{target}?{urlencode(given)}")
            reply = connection.getresponse()
            if reply.status not in (200, 204):
                raise _ERRORS.get(reply.status, tallyfs.Error)(f"{reply.status} {reply.read().decode()}")
            yield reply
    except (ConnectionError, http.client.IncompleteRead) as error:
        raise tallyfs.Unreachable(repr(error)) from None


def _lines(reply: http.client.HTTPResponse) -> Iterator[Any]:
    """It uses `read1`, since `readline` takes a reply that was cut for one that has ended."""
    rest = b""
    while piece := reply.read1():
        *lines, rest = (rest + piece).split(b"\n")
        yield from map(json.loads, lines)
    if reply.length:
        raise http.client.IncompleteRead(rest)
    assert not rest.strip(), "the reply ended properly within a line"


def _own_records(reader: Reader, path: str, reply: http.client.HTTPResponse) -> list[bytes]:
    records = [base64.b64decode(line["data"]) for line in _lines(reply)]
    if reader.is_reused(path) and not reader.is_own(records):
        raise Moved
    return records
