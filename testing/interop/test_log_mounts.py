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
WITH_OTHER_FILES = f"{WITH_A_DEVICE} && touch ssd/identity"
WITH_ANOTHER_LOG = f"{WITH_A_DEVICE} && install -D /dev/null ssd/logs/{'1' * 16}/log/session-{'2' * 16}"
EMPTIED = "rm -r inside/logs"


def require_root():
    if os.geteuid() or subprocess.call(["unshare", "--mount", "true"]):
        assert not os.environ.get("CI"), "this needs root"
        pytest.skip("this needs root")


@pytest.mark.parametrize(
    "first, second, is_lost",
    [
        pytest.param(WITH_A_DEVICE, THROUGH_A_BIND, False, id="away"),
        pytest.param("true", WITH_A_DEVICE, False, id="mounted_over"),
        pytest.param(WITH_A_DEVICE, WITH_A_DEVICE, True, id="replaced"),
        pytest.param(WITH_A_DEVICE, WITH_OTHER_FILES, False, id="a_data_disk"),
        pytest.param(WITH_A_DEVICE, WITH_ANOTHER_LOG, False, id="another_servers"),
        pytest.param("true", EMPTIED, True, id="emptied"),
    ],
)
def test_a_new_log_begins_only_on_a_device_in_the_old_ones_place(tmp_path, first, second, is_lost):
    require_root()
    (tmp_path / "ssd").mkdir()
    (tmp_path / "inside").mkdir()
    with Cluster.start(servers=3) as cluster:
        server = next(node for node in cluster.nodes if node["role"] == "chunkserver")
        disks = [Path(server["argv"][server["argv"].index("--dir") + 1]), tmp_path / "second"]
        cluster.signal(signal.SIGKILL, server["addr"])
        eventually("the server has ended", lambda: not listens(server["addr"]))

        def started(mounts, **options):
            argv = [*server["argv"], "--dir", disks[1], "--log-dir", tmp_path / "inside/logs"]
            return running(["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$0" "$@"', *argv], cwd=tmp_path, **options)

        def have_new_logs():
            return [os.listdir(disk / "log") != pointer for disk, pointer in zip(disks, pointers, strict=True)]

        with started(first):
            eventually("the mount is recorded", lambda: all((disk / "log-mount").exists() for disk in disks))
        pointers = [os.listdir(disk / "log") for disk in disks]
        with (tmp_path / "stderr").open("w") as stderr, started(second, stderr=stderr) as again:
            eventually("it ends or begins its logs", lambda: again.poll() is not None or all(have_new_logs()))
            assert have_new_logs() == [is_lost] * 2
            assert is_lost or (again.wait(TIMEOUT) == 1 and "log-is-lost" in (tmp_path / "stderr").read_text())


def test_a_blank_disks_log_does_not_make_a_new_device_a_wrong_one(tmp_path):
    require_root()
    (tmp_path / "ssd").mkdir()
    with Cluster.start(servers=3) as cluster:
        server = next(node for node in cluster.nodes if node["role"] == "chunkserver")
        old, blank = Path(server["argv"][server["argv"].index("--dir") + 1]), tmp_path / "blank"
        cluster.signal(signal.SIGKILL, server["addr"])
        eventually("the server has ended", lambda: not listens(server["addr"]))
        script = 'mount -t tmpfs device ssd && exec "$0" "$@"'
        on_a_new_device = ["unshare", "--mount", "sh", "-c", script, *server["argv"], "--log-dir", tmp_path / "ssd/logs"]
        with running(on_a_new_device, cwd=tmp_path):
            eventually("the mount is recorded", (old / "log-mount").exists)
        pointer = os.listdir(old / "log")

        hidden = (old / "identity").rename(old / "hidden")
        with running([*on_a_new_device, "--dir", blank], cwd=tmp_path):
            eventually("the blank disk has opened first", (blank / "log-mount").exists)
            hidden.rename(old / "identity")
            eventually("the old disk begins a log", lambda: os.listdir(old / "log") != pointer)
