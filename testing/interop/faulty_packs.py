"""Packs that can't be decoded. Primaries refuse them, but those of 0.2.0 stored them."""

import contextlib
import subprocess
from collections.abc import Iterator
from typing import Any

import stored_clusters
import wire
from harness import eventually


def append_faulty_pack(cluster: Any, token: str | None, path: str) -> None:
    writer = wire.Tenant(cluster, token)
    lease = writer.lease(file := writer.create(path))
    faulty = wire.frame(1, 0, b"not zstd", wire.crc(b"not zstd"), flags=wire.ZSTD_PACK)
    writer.connect(lease.primary, file).call(wire.APPEND, lease.append(1, 0), faulty)


@contextlib.contextmanager
def upgraded_with_faulty_pack(kind: Any) -> Iterator[tuple[Any, str | None]]:
    """A cluster of this class, with a file that has the record "before" and then such a pack.

    In an open cluster the file is /queues/faulty. In a secured one it is /file, and its writer's token is given too.
    """
    is_secured = kind is wire.Secured
    with stored_clusters.started(kind, "faulty-pack-secured" if is_secured else "faulty-pack") as (cluster, directory):

        def finalizes() -> bool:
            with contextlib.suppress(subprocess.CalledProcessError):
                cluster.run("upgrade", "finalize", "--yes")
                return True
            return False

        eventually("the upgrade is finalized", finalizes)
        yield cluster, (directory / "writers-token").read_text() if is_secured else None
