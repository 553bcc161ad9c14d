"""A disk of another cluster keeps its log, though the server that it is put in has `--log-dir`."""

import fcntl
import os
import shutil
import signal
from pathlib import Path

import pytest
from harness import TIMEOUT, Cluster, eventually, running


def stop(cluster, nodes):
    for node in nodes:
        cluster.signal(signal.SIGKILL, node["addr"])
    eventually("they have been reaped", lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in nodes))


def servers_of(cluster):
    return [node for node in cluster.nodes if node["role"] == "chunkserver"]


def files_in(directory):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("is_alone", [False, True], ids=["beside_our_own", "alone"])
def test_a_disk_of_another_cluster_is_left_unchanged(tmp_path, is_alone):
    with Cluster.start(servers=3) as theirs, Cluster.start(servers=3) as ours:
        for cluster in (theirs, ours):
            cluster.run("append", "/f", input=b"one\n")
            stop(cluster, servers_of(cluster))
        their_argv, argv = servers_of(theirs)[0]["argv"], list(servers_of(ours)[0]["argv"])
        spare = Path(their_argv[their_argv.index("--dir") + 1])
        if is_alone:
            at = argv.index("--dir")
            del argv[at : at + 2]
        before, log = files_in(spare), tmp_path / "stderr"

        argv += ["--dir", spare, "--log-dir", tmp_path / "ssd"]
        with log.open("w") as stderr, running(argv, stderr=stderr) as server:
            eventually("the disk is refused", lambda: "another cluster" in log.read_text())
            assert server.wait(TIMEOUT) == 1 if is_alone else server.poll() is None
        assert files_in(spare) == before


def test_a_foreign_disk_is_refused_while_ours_is_still_opening(tmp_path):
    with Cluster.start(servers=3) as theirs, Cluster.start(servers=3) as ours:
        for cluster in (theirs, ours):
            cluster.run("append", "/f", input=b"one\n")
            stop(cluster, servers_of(cluster)[:1])
        their_argv, argv = servers_of(theirs)[0]["argv"], servers_of(ours)[0]["argv"]
        spare, own = (Path(words[words.index("--dir") + 1]) for words in (their_argv, argv))
        # Our disk stops at this pipe until it is opened for writing.
        pipe, log = own / "log-mount", tmp_path / "stderr"
        os.mkfifo(pipe)

        argv = [*argv, "--dir", spare, "--log-dir", tmp_path / "ssd"]
        with log.open("w") as stderr, running(argv, stderr=stderr) as server:
            eventually("a disk is refused", lambda: "another cluster" in log.read_text())
            assert f"{spare} belongs to another cluster" in log.read_text()
            with pipe.open("r+b", buffering=0):
                pipe.unlink()
            ours.run("append", "/g", input=b"two\n")
            assert server.poll() is None


@pytest.mark.parametrize("own_disk", ["slow", "blank"])
def test_a_foreign_disk_is_not_recovered_before_ours_has_named_a_cluster(tmp_path, own_disk):
    with Cluster.start(servers=3) as theirs, Cluster.start(servers=3) as ours:
        for cluster in (theirs, ours):
            cluster.run("append", "/f", input=b"one\n")
            stop(cluster, servers_of(cluster)[:1])
        their_argv, argv = servers_of(theirs)[0]["argv"], servers_of(ours)[0]["argv"]
        spare, own = (Path(words[words.index("--dir") + 1]) for words in (their_argv, argv))
        before, log = files_in(spare), tmp_path / "stderr"
        with (own / "lock").open() as lock:
            if own_disk == "blank":
                shutil.rmtree(own)
            else:
                # Opening the file blocks until this lease ends. The signal that tells of that is one that is ignored.
                fcntl.fcntl(lock, fcntl.F_SETSIG, signal.SIGURG)
                fcntl.fcntl(lock, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            with log.open("w") as stderr, running([*argv, "--dir", spare], stderr=stderr) as server:
                eventually("a disk is refused", lambda: "another cluster" in log.read_text())
                assert files_in(spare) == before
                lock.close()
                if own_disk == "blank":  # It may as well be their server, with a new disk and the wrong `--cluster`.
                    assert server.wait(TIMEOUT) == 1
                    assert f"{spare} belongs to another cluster" in log.read_text().splitlines()[-1]
                    assert files_in(spare) == before
                    with running(argv):
                        ours.run("append", "/g", input=b"two\n")
                else:
                    ours.run("append", "/g", input=b"two\n")
                    assert server.poll() is None


def test_a_server_with_a_new_disk_stays_in_its_cluster_though_another_clusters_coordinator_is_listed_first(tmp_path):
    with Cluster.start(servers=3) as theirs, Cluster.start(servers=3) as ours:
        ours.run("append", "/f", input=b"one\n")
        stop(ours, servers_of(ours)[:1])
        argv = list(servers_of(ours)[0]["argv"])
        argv[argv.index("--cluster") + 1] = f"{theirs.addrs},{ours.addrs}"
        with running([*argv, "--dir", tmp_path / "new"]):
            ours.run("append", "/g", input=b"two\n")
