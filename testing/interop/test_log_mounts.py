"""A separate log that a change of mounts has only hidden isn't taken for lost."""

import os
import re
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
GIVEN_UP = f"{WITH_A_DEVICE} && touch first/log-is-lost second/log-is-lost"
UNRECORDED = f"{THROUGH_A_BIND} && rm first/log-mount second/log-mount"
EMPTIED = "rm -r inside/logs"


def require_root():
    if os.geteuid() or subprocess.call(["unshare", "--mount", "true"]):
        assert not os.environ.get("CI"), "this needs root"
        pytest.skip("this needs root")


def has_only_a_pointer(disk):
    return re.fullmatch(r"fffffffe-\w+", " ".join(os.listdir(disk / "log"))) if (disk / "log").exists() else None


@pytest.mark.parametrize(
    "first, second, is_lost",
    [
        pytest.param(WITH_A_DEVICE, THROUGH_A_BIND, False, id="away"),
        pytest.param("true", WITH_A_DEVICE, False, id="mounted_over"),
        pytest.param(WITH_A_DEVICE, UNRECORDED, False, id="away_at_the_upgrade"),
        pytest.param(WITH_A_DEVICE, WITH_A_DEVICE, False, id="an_empty_device"),
        pytest.param(WITH_A_DEVICE, GIVEN_UP, True, id="replaced"),
        pytest.param(WITH_A_DEVICE, WITH_OTHER_FILES, False, id="a_data_disk"),
        pytest.param(WITH_A_DEVICE, WITH_ANOTHER_LOG, False, id="another_servers"),
        pytest.param("true", EMPTIED, True, id="emptied"),
    ],
)
def test_a_new_log_begins_only_on_the_old_device_or_on_an_operators_word(tmp_path, first, second, is_lost):
    require_root()
    (tmp_path / "ssd").mkdir()
    (tmp_path / "inside").mkdir()
    with Cluster.start(servers=3) as cluster:
        server = next(node for node in cluster.nodes if node["role"] == "chunkserver")
        disks = [Path(server["argv"][server["argv"].index("--dir") + 1]), tmp_path / "second"]
        (tmp_path / "first").symlink_to(disks[0])
        cluster.signal(signal.SIGKILL, server["addr"])
        eventually("the server has ended", lambda: not listens(server["addr"]))

        def started(mounts, **options):
            argv = [*server["argv"], "--dir", disks[1], "--log-dir", tmp_path / "inside/logs"]
            return running(["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$0" "$@"', *argv], cwd=tmp_path, **options)

        def have_new_logs():
            return [os.listdir(disk / "log") != pointer for disk, pointer in zip(disks, pointers, strict=True)]

        with started(first):
            eventually("the logs have moved", lambda: all(map(has_only_a_pointer, disks)))
        pointers = [os.listdir(disk / "log") for disk in disks]
        with (tmp_path / "stderr").open("w") as stderr, started(second, stderr=stderr) as again:
            eventually("it ends or begins its logs", lambda: again.poll() is not None or all(have_new_logs()))
            assert have_new_logs() == [is_lost] * 2
            assert is_lost or (again.wait(TIMEOUT) == 1 and "log-is-lost" in (tmp_path / "stderr").read_text())
