"""Nodes whose log nobody reads, or that may start no thread."""

import contextlib
import os
import signal
import subprocess
import tempfile

from harness import BINARY, TIMEOUT, Cluster, eventually, missing, running
from test_monitoring import get


def metric(addr, name):
    return next(float(line.split()[1]) for line in get(addr, "/metrics")[1].splitlines() if line.startswith(f"tallyfs_{name} "))


def is_listening(addr):
    with contextlib.suppress(OSError):
        return get(addr, "/health")


def stop(node):
    os.kill(node["pid"], signal.SIGKILL)
    eventually("it has stopped", lambda: not is_listening(node["addr"]))


@contextlib.contextmanager
def full_pipe():
    reader, writer = os.pipe()
    with open(reader, "rb") as reading, open(writer, "wb") as writing:
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
        os.set_blocking(writer, True)
        yield reading, writing


def test_a_coordinator_whose_log_nobody_reads_fails_a_lease_over_and_stops_when_asked(doomed):
    node = next(it for it in doomed.nodes if it["role"] == "coordinator")
    stop(node)
    with full_pipe() as (_, log), running(node["argv"], stderr=log) as coordinator:
        doomed.run("append", "/orders", input=b"before\n")
        doomed.signal(signal.SIGKILL, doomed.replicas("/orders")[0])
        doomed.run("append", "/orders", input=b"after\n")
        assert doomed.lines("/orders") == [b"before", b"after"]
        coordinator.terminate()
        assert coordinator.wait(TIMEOUT) == 0


def test_a_node_that_fails_ends_though_nobody_reads_why(cluster):
    with_no_disk = [BINARY, "chunkserver", "--cluster", cluster.addrs, "--listen", "127.0.0.1:0"]
    with full_pipe() as (_, log):
        assert subprocess.call(with_no_disk, stderr=log, timeout=TIMEOUT) == 2


def test_lines_that_a_late_reader_missed_are_counted_in_the_metrics_and_in_the_log(doomed):
    node = next(it for it in doomed.nodes if it["role"] == "coordinator")
    stop(node)
    with full_pipe() as (lines, log), running(node["argv"], stderr=log, env={**os.environ, "TALLYFS_LOG": "trace"}):

        def has_dropped():
            doomed.run("mkdir", f"/{os.urandom(8).hex()}")
            return metric(node["addr"], "dropped_log_lines_total")

        eventually("lines are dropped", has_dropped)
        assert any(b"lines of this log were dropped" in line for line in lines)


def test_nodes_that_may_start_no_thread_take_appends_and_look_names_up():
    if os.geteuid():
        missing("root, to run nodes as a user of their own")
    user = 50000 + os.getpid() % 10000
    with tempfile.TemporaryDirectory() as scratch, Cluster.start(servers=3, under=scratch) as cluster, contextlib.ExitStack() as stack:
        binary = stack.enter_context(open(BINARY, "rb")).fileno()
        as_user = {"user": user, "pass_fds": [binary], "executable": f"/proc/self/fd/{binary}", "env": {}}
        nodes = [it for it in cluster.nodes if it["role"] != "gateway"]
        for node in nodes:
            stop(node)
        subprocess.run(["chown", "-R", str(user), scratch], check=True)
        for node in nodes:
            by_name = {cluster.addrs: cluster.addrs.replace("127.0.0.1", "localhost")} if node["role"] == "chunkserver" else {}
            node["pid"] = stack.enter_context(running([by_name.get(it, it) for it in node["argv"]], **as_user)).pid
        for node in nodes:
            eventually("it is back", lambda node=node: is_listening(node["addr"]) == (200, "ok\n"))
            subprocess.run(["prlimit", "--pid", str(node["pid"]), "--nproc=1:"], user=user, check=True)
        for server in cluster.addrs_of("chunkserver"):
            eventually("its idle threads have ended, and it is refused a new one", lambda it=server: metric(it, "refused_threads_total"))
        cluster.run("append", "/log", input=b"x\n" * 1000)
        assert cluster.lines("/log") == [b"x"] * 1000
