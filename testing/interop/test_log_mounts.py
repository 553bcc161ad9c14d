"""A separate log that a change of mounts has only hidden isn't taken for lost."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import TIMEOUT, Cluster, eventually, running
from test_replaced_directories import listens

THROUGH_A_BIND = "mount --bind ssd inside"
WITH_A_DEVICE = f"mount -t tmpfs device ssd && {THROUGH_A_BIND}"


@pytest.mark.parametrize(
    "first, second, is_lost",
    [(WITH_A_DEVICE, THROUGH_A_BIND, False), ("true", WITH_A_DEVICE, False), (WITH_A_DEVICE, WITH_A_DEVICE, True)],
    ids=["away", "mounted_over", "replaced"],
)
def test_a_new_log_begins_only_on_a_device_in_the_old_ones_place(tmp_path, first, second, is_lost):
    if os.geteuid() or subprocess.call(["unshare", "--mount", "true"]):
        assert not os.environ.get("CI"), "this needs root"
        pytest.skip("this needs root")
    (tmp_path / "ssd").mkdir()
    (tmp_path / "inside").mkdir()
    with Cluster.start(servers=3) as cluster:
        server = next(node for node in cluster.nodes if node["role"] == "chunkserver")
        disk = Path(server["argv"][server["argv"].index("--dir") + 1])
        cluster.signal(signal.SIGKILL, server["addr"])
        eventually("the server has ended", lambda: not listens(server["addr"]))

        def started(mounts, **options):
            argv = [*server["argv"], "--log-dir", tmp_path / "inside/logs"]
            return running(["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$0" "$@"', *argv], cwd=tmp_path, **options)

        with started(first):
            eventually("the mount is recorded", (disk / "log-mount").exists)
        pointer = os.listdir(disk / "log")
        with (tmp_path / "stderr").open("w") as stderr, started(second, stderr=stderr) as again:
            eventually("it ends or begins a log", lambda: again.poll() is not None or os.listdir(disk / "log") != pointer)
            assert (os.listdir(disk / "log") != pointer) == is_lost
            assert is_lost or (again.wait(TIMEOUT) == 1 and "log-is-lost" in (tmp_path / "stderr").read_text())
