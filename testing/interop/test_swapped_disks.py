"""A disk that is swapped beneath a running server leaves nothing behind."""

import contextlib
import os
from pathlib import Path

from harness import Cluster, eventually, running
from test_foreign_disks import disk_of, stop


def open_files(pid):
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            yield Path(os.readlink(descriptor))


def test_a_server_lets_go_of_a_disk_that_has_been_replaced():
    with Cluster.start(servers=3) as cluster:
        argv = stop(cluster)
        disk = disk_of(argv).resolve()
        with running(argv) as server:
            cluster.run("append", "/f", input=b"one\n")
            pulled = disk.rename(disk.with_name("pulled"))
            disk.mkdir()

            def holds_the_old_disk():
                return any(path.is_relative_to(pulled) for path in open_files(server.pid))

            # Its lock is closed only with the last reference to its tables.
            assert holds_the_old_disk()
            eventually("the old disk is let go", lambda: not holds_the_old_disk(), timeout=120)
            cluster.run("append", "/f", input=b"two\n")
            assert cluster.lines("/f") == [b"one", b"two"]
