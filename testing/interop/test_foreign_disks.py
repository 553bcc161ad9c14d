"""A disk of another cluster is left unchanged, and a new disk takes no server into the wrong cluster."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from harness import TIMEOUT, Cluster, eventually, running


@contextlib.contextmanager
def cluster_with_a_record():
    with Cluster.start(servers=3) as cluster:
        cluster.run("append", "/f", input=b"one\n")
        yield cluster


@pytest.fixture
def theirs():
    with cluster_with_a_record() as cluster:
        yield cluster


@pytest.fixture
def ours():
    with cluster_with_a_record() as cluster:
        yield cluster


def stop(cluster, count=1):
    """Kills some chunkservers, and gives the first one's command line."""
    nodes = [node for node in cluster.nodes if node["role"] == "chunkserver"][:count]
    cluster.signal(signal.SIGKILL, *(node["addr"] for node in nodes))
    eventually("they have been reaped", lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in nodes))
    return list(nodes[0]["argv"])


def disk_of(argv):
    return Path(argv[argv.index("--dir") + 1])


def with_coordinators(argv, addrs):
    at = argv.index("--cluster") + 1
    return [*argv[:at], addrs, *argv[at + 1 :]]


def files_in(directory):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*") if path.is_file()}


def server_count(cluster):
    return len(json.loads(cluster.run("server", "list", "--json")))


@contextlib.contextmanager
def slow_to_open(disk):
    with (disk / "lock").open() as lock:
        # Opening the file blocks until this lease ends. The signal that tells of that is one that is ignored.
        fcntl.fcntl(lock, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(lock, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        yield


@pytest.fixture
def log(tmp_path):
    return tmp_path / "stderr"


@pytest.fixture
def start(log):
    """Starts a server that writes to `log`, and ends with the test."""
    with log.open("w") as stderr, contextlib.ExitStack() as servers:
        yield lambda *argv: servers.enter_context(running(argv, stderr=stderr))


@pytest.mark.parametrize("is_alone", [False, True], ids=["beside_our_own", "alone"])
def test_a_disk_of_another_cluster_is_left_unchanged(ours, theirs, start, log, tmp_path, is_alone):
    spare, argv = disk_of(stop(theirs, 3)), stop(ours, 3)
    if is_alone:
        at = argv.index("--dir")
        del argv[at : at + 2]
    before = files_in(spare)

    server = start(*argv, "--dir", spare, "--log-dir", tmp_path / "ssd")
    eventually("the disk is refused", lambda: "another cluster" in log.read_text())
    assert server.wait(TIMEOUT) == 1 if is_alone else server.poll() is None
    server.kill()
    server.wait()
    assert files_in(spare) == before


def test_a_foreign_disk_is_refused_while_ours_is_still_opening(ours, theirs, start, log, tmp_path):
    spare, argv = disk_of(stop(theirs)), stop(ours)
    # Our disk stops at this pipe until it is opened for writing.
    pipe = disk_of(argv) / "log-mount"
    os.mkfifo(pipe)

    server = start(*argv, "--dir", spare, "--log-dir", tmp_path / "ssd")
    eventually("a disk is refused", lambda: "another cluster" in log.read_text())
    assert f"{spare} belongs to another cluster" in log.read_text()
    with pipe.open("r+b", buffering=0):
        pipe.unlink()
    ours.run("append", "/g", input=b"two\n")
    assert server.poll() is None


def test_a_foreign_disk_is_not_recovered_before_ours_has_named_a_cluster(ours, theirs, start, log):
    spare, argv = disk_of(stop(theirs)), stop(ours)
    before = files_in(spare)
    with slow_to_open(disk_of(argv)):
        server = start(*argv, "--dir", spare)
        eventually("a disk is refused", lambda: "another cluster" in log.read_text())
        assert files_in(spare) == before
    ours.run("append", "/g", input=b"two\n")
    assert server.poll() is None


def test_a_foreign_disk_is_not_recovered_beside_a_blank_one(ours, theirs, start, log):
    spare, argv = disk_of(stop(theirs)), stop(ours)
    before = files_in(spare)
    shutil.rmtree(disk_of(argv))
    # It may as well be their server, with a new disk and the wrong `--cluster`.
    assert start(*argv, "--dir", spare).wait(TIMEOUT) == 1
    assert f"{spare} belongs to another cluster" in log.read_text().splitlines()[-1]
    assert files_in(spare) == before
    start(*argv)
    ours.run("append", "/g", input=b"two\n")


def test_a_server_with_a_new_disk_stays_in_its_cluster_though_another_clusters_coordinator_is_listed_first(
    ours, theirs, start, tmp_path
):
    start(*with_coordinators(stop(ours), f"{theirs.addrs},{ours.addrs}"), "--dir", tmp_path / "new")
    ours.run("append", "/g", input=b"two\n")


def test_a_new_disk_does_not_join_the_wrong_cluster_whose_coordinators_are_slow(ours, theirs, start, log, tmp_path):
    with theirs.paused(*theirs.addrs_of("coordinator")):
        server = start(*with_coordinators(stop(ours), theirs.addrs), "--dir", tmp_path / "new")
        eventually("its wait for disks has run out", lambda: "until it has opened" in log.read_text())
    eventually("it has exited or joined", lambda: server.poll() is not None or server_count(theirs) > 3)
    assert server_count(theirs) == 3, "it joined the wrong cluster"
    assert server.poll() == 1 and "another cluster" in log.read_text()


@pytest.mark.known_bug("H820", "it joined the wrong cluster")
def test_a_new_disk_does_not_join_the_wrong_cluster_beside_a_disk_that_is_hung(ours, theirs, start, log, tmp_path):
    argv = with_coordinators(stop(ours), theirs.addrs)
    with slow_to_open(disk_of(argv)):
        start(*argv, "--dir", tmp_path / "new")
        eventually("it waits or has joined", lambda: "joins no cluster" in log.read_text() or server_count(theirs) > 3)
    assert server_count(theirs) == 3, "it joined the wrong cluster"
