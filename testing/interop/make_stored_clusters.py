"""Makes the archives in `stored/`, given the binary of 0.2.0, which is commit 1542b66d.

    python testing/interop/make_stored_clusters.py BINARY

Each is the directory of a `tallyfs dev` that was stopped with its leases open. Later releases refuse a pack that can't be
decoded, and give every record a time, so they can't make these.
"""

import contextlib
import json
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import wire
from faulty_packs import append_faulty_pack
from harness import Cluster
from make_released_cluster import anonymous
from stored_clusters import STORED


@contextlib.contextmanager
def storing(binary: str, name: str, first_port: int, kind: Any = Cluster, servers: int = 3) -> Iterator[tuple[Any, Path]]:
    """The ports are below those that other clusters draw from."""
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(temporary)
        shape = {"servers": servers, "racks": max(3, servers // 3), "coordinators": 1, "chunk_bytes": 1 << 20}
        plan = {"shape": shape | {"secure": kind is wire.Secured}, "first_port": first_port, "initialised": False}
        (directory / "plan.json").write_text(json.dumps(plan))
        with kind.start(servers=servers, binary=binary, directory=directory) as cluster:
            cluster.client = binary
            yield cluster, directory
        with tarfile.open(STORED / f"{name}.tar.xz", "x:xz") as tar:
            for entry in sorted(set(directory.iterdir()) - {directory / "logs"}):
                tar.add(entry, entry.name, filter=anonymous)


def main(binary: str) -> None:
    wire.LEVEL = 1
    with storing(binary, "faulty-pack", 8510) as (cluster, _):
        cluster.run("append", "/queues/faulty", input=b"before")
        append_faulty_pack(cluster, None, "/queues/faulty")

    with storing(binary, "faulty-pack-secured", 8520, wire.Secured) as (cluster, directory):
        create = ["token", "create", "--json", "--rights", "read,append", "--path", "/", "--expires", "99y"]
        token = json.loads(cluster.run(*create))["token"]
        (directory / "writers-token").write_text(token)
        cluster.run("append", "/file", input=b"before")
        append_faulty_pack(cluster, token, "/file")

    with storing(binary, "record-with-no-time", 8530) as (cluster, _):
        cluster.run("append", "/times/clicks", input=b"old")

    # Erasure coding needs these servers, and full chunks. The lines are those of crates/tallyfs/tests/e2e/coding.rs.
    with storing(binary, "faulty-pack-12-servers", 8540, servers=12) as (cluster, _):
        cluster.run("append", "/q/bad")
        append_faulty_pack(cluster, None, "/q/bad")
        cluster.run("append", "/q/bad", input=b"\n".join(b"%04d " % nth * 20_000 for nth in range(25)))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
