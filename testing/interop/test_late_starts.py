"""A start at the end is fixed at the asking, whatever the request has to wait for first."""

import contextlib
import http.client
import json
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tallyfs
from harness import BINARY, TIMEOUT, Cluster, eventually, running


def has_connected(process):
    sockets = {f"socket:[{row.split()[9]}]" for row in Path("/proc/net/tcp").read_text().splitlines()[1:]}
    with contextlib.suppress(OSError):
        return any(str(fd.readlink()) in sockets for fd in Path(f"/proc/{process.pid}/fd").iterdir())


def test_a_seek_and_a_gateways_follower_that_wait_for_the_leader_skip_nothing():
    with Cluster.start(flags=["--secure"]) as cluster, contextlib.ExitStack() as stack:
        credentials = Path(cluster.nodes[0]["dir"]).parent / "credentials"
        operator = ["--credentials", credentials / "operator.pem", "--timeout", f"{TIMEOUT}s"]
        token = json.loads(cluster.run(*operator, "token", "create", "--rights", "read,append", "--json"))["token"]
        appender = stack.enter_context(tallyfs.connect(cluster.addrs, timeout=TIMEOUT, token=token).appender("/q"))
        appender.append(b"old").result()
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        follower = http.client.HTTPSConnection(cluster.gateway.addr, context=context, timeout=TIMEOUT)
        seek = [BINARY, "--cluster", cluster.addrs, *operator, "consumer", "seek", "c", "/q", "--to-end", "--create", "--json"]

        with cluster.paused(*cluster.addrs_of("coordinator")):
            follower.request("GET", "/v1/files/q?last=0&follow=true&to_number=3", headers={"Authorization": f"Bearer {token}"})
            seeker = stack.enter_context(running(seek, stdout=subprocess.PIPE))
            eventually("the seek has begun", lambda: has_connected(seeker))
            time.sleep(2)
            appender.append(b"new")
            time.sleep(0.5)

        place = json.loads(seeker.communicate(timeout=TIMEOUT)[0])["place"]
        reply = follower.getresponse()
        appender.append(b"newer").result()
        # A record that may be from either side of the asking counts as new.
        assert (max(place, 1), reply.read().removeprefix(b"old\n")) == (1, b"new\nnewer\n")


@pytest.mark.parametrize("number_order", [False, True])
def test_a_directorys_follower_with_a_stop_gets_what_is_appended_while_it_waits_for_that(cluster, path, number_order):
    fs = tallyfs.connect(cluster.addrs, timeout=TIMEOUT)
    with fs.appender(f"{path}/a") as appender, ThreadPoolExecutor(1) as pool:
        appender.append(b"old").result()
        until = time.time() + 4
        reading = pool.submit(lambda: [it.data for it in fs.read(path, True, last=1, until=until, number_order=number_order)])
        time.sleep(2)
        appender.extend([b"new", b"newer"])
    assert reading.result() == [it.data for it in fs.read(path, until=until)]
