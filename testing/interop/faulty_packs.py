"""Packs that can't be decoded. Primaries refuse them, but those of 0.2.0 stored them."""

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import wire
from harness import eventually, missing


def append_faulty_pack(cluster: Any, token: str | None, path: str) -> None:
    writer = wire.Tenant(cluster, token)
    lease = writer.lease(file := writer.create(path))
    faulty = wire.frame(1, 0, b"not zstd", wire.crc(b"not zstd"), flags=wire.ZSTD_PACK)
    writer.connect(lease.primary, file).call(wire.APPEND, lease.id + wire.numbers(1, 0), faulty)


@contextlib.contextmanager
def upgraded_with_faulty_pack(kind: Any, path: str) -> Iterator[tuple[Any, str | None]]:
    """A cluster of this class, and a token if it is secured. Its file has the record "before", and then such a pack."""
    if "TALLYFS_RELEASES" not in os.environ:
        missing("TALLYFS_RELEASES isn't set")
    released = Path(os.environ["TALLYFS_RELEASES"], "tallyfs-0.2.0")
    with tempfile.TemporaryDirectory(prefix="tallyfs-test-") as directory:
        with kind.start(servers=3, binary=released, directory=directory) as cluster:
            cluster.client = released
            token = cluster.token("read,append")["token"] if kind is wire.Secured else None
            cluster.run("append", path, input=b"before")
            with mock.patch.object(wire, "LEVEL", 1):
                append_faulty_pack(cluster, token, path)
        with kind.start(servers=3, directory=directory) as cluster:

            def finalizes() -> bool:
                with contextlib.suppress(subprocess.CalledProcessError):
                    cluster.run("upgrade", "finalize", "--yes")
                    return True
                return False

            eventually("the upgrade is finalized", finalizes)
            yield cluster, token
