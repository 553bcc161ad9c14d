"""What the operator's commands say and allow when a server's disks are moved, missing, full or failed."""

import base64
import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import eventually
from operating import Operator, numbered
from test_log_mounts import require_root


def disks_of(operator, addr, health="healthy"):
    (server,) = [it for it in operator.json("server", "list") if it["addr"] == addr]
    return [disk["id"] for disk in server["disks"] if disk["health"] == health]


def add_disk(operator, addr, directory):
    operator.stop(addr, by=signal.SIGTERM)
    operator.node(addr)["argv"] += ["--dir", directory]
    operator.start(addr)
    eventually("it has both disks", lambda: len(disks_of(operator, addr)) == 2)


def test_the_last_working_disk_of_one_of_three_servers_is_not_drained():
    with Operator.of_new_cluster(servers=3) as operator:
        addr = operator.servers[0]
        add_disk(operator, addr, operator.dir / "second")
        shutil.move(operator.dir / "second", operator.dir / "pulled")
        eventually("a disk has failed", lambda: disks_of(operator, addr, "failed"))
        drain = operator.attempt("server", "drain", addr, "--disk", disks_of(operator, addr)[0], "--no-wait")
        assert drain.returncode == 1 and b"last working disk" in drain.stderr
        operator.run("append", "/file", input=b"record\n")


def test_status_names_a_disk_that_its_server_started_without():
    with Operator.of_new_cluster(servers=3) as operator:
        addr = operator.servers[0]
        first = eventually("it has reported", lambda: disks_of(operator, addr))
        add_disk(operator, addr, operator.dir / "second")
        (second,) = set(disks_of(operator, addr)) - set(first)
        operator.stop(addr, by=signal.SIGTERM)
        del operator.node(addr)["argv"][-2:]
        operator.start(addr)
        eventually("it is named", lambda: f"{addr} runs without its disk {second}" in operator.attempt("status").stdout.decode())


@pytest.mark.parametrize("has_stand_in", [False, True])
def test_the_advice_for_an_absent_disk_calls_off_no_other_drain(has_stand_in):
    require_root()
    with Operator.of_new_cluster(servers=3) as operator:
        node, bay = operator.node(operator.servers[0]), operator.dir / "bay"
        addr = node["addr"]

        def drained():
            return {disk["id"] for server in operator.json("server", "list") for disk in server["disks"] if disk["drain"]}

        add_disk(operator, addr, operator.dir / "second")
        plain, without_bay = disks_of(operator, addr), node["argv"]
        with_bay = [*without_bay, "--dir", bay / "data"]
        bay.mkdir()
        operator.stop(addr, by=signal.SIGTERM)
        node["argv"] = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs device {bay} && exec "$0" "$@"', *with_bay]
        operator.start(addr)
        eventually("it has its disk", lambda: len(disks_of(operator, addr)) == 3)
        operator.run("server", "drain", addr, "--disk", plain[0], "--no-wait")
        operator.stop(addr, by=signal.SIGTERM)
        node["argv"] = with_bay if has_stand_in else without_bay
        operator.start(addr)

        def alarms():
            return [line for line in operator.attempt("status").stdout.decode().splitlines() if "runs without its disk" in line]

        (alarm,) = eventually("it is named", alarms)
        assert len(drained()) == 1 + has_stand_in
        forget, *others = [command.split() for command in re.findall("`tallyfs ([^`]*)`", alarm)]
        eventually("it is forgotten", lambda: operator.attempt(*forget, "--yes").returncode == 0)
        for command in others:
            operator.run(*command)
        assert drained() == {plain[0]}


def test_fsck_reports_two_replicas_on_one_server():
    with Operator.of_new_cluster(servers=3) as operator:  # Repair will have no third server to copy to.
        operator.run("append", "/file", input=numbered("record", 1500))
        eventually("a chunk is recorded", lambda: operator.json("status").get("chunks"))
        giver, taker, _ = operator.servers
        operator.stop(giver, by=signal.SIGTERM)
        add_disk(operator, taker, operator.node(giver)["dir"])
        fsck = operator.attempt("fsck")
        assert fsck.returncode != 0 and f"2 of its replicas are on one server, {taker}" in fsck.stdout.decode()


def test_status_names_a_log_whose_device_is_full():
    require_root()
    with Operator.of_new_cluster(servers=3) as operator:
        node, ssd = operator.node(operator.servers[0]), operator.dir / "ssd"
        ssd.mkdir()
        operator.stop(node["addr"], by=signal.SIGTERM)
        script = f'mount -t tmpfs -o size=100m device {ssd} && exec "$0" "$@"'
        node["argv"] = ["unshare", "--mount", "sh", "-c", script, *node["argv"], "--log-dir", ssd / "logs"]
        operator.start(node["addr"])
        operator.run("append", "/file", input=b"record\n")
        noise = b"".join(base64.b64encode(os.urandom(3000)) + b"\n" for _ in range(2000))

        def is_named_once_filled():
            subprocess.run(f"cat /dev/zero >> /proc/{node['pid']}/root{ssd}/other", shell=True, capture_output=True)
            operator.attempt("append", "/file", "--timeout", "3s", input=noise)
            return f"the device of its log, {ssd}/logs" in operator.attempt("status").stdout.decode()

        eventually("the log is named", is_named_once_filled)


@pytest.mark.parametrize("address", ["same", "new"])
def test_resuming_a_server_leaves_the_disk_on_a_bare_mount_point_drained(address):
    require_root()
    with Operator.of_new_cluster(servers=3) as operator:
        node, bay = operator.node(operator.servers[0]), operator.dir / "bay"
        addr, argv = node["addr"], [*node["argv"], "--dir", bay / "data"]

        def drained():
            return {disk["id"] for server in operator.json("server", "list") for disk in server["disks"] if disk["drain"]}

        first = eventually("it has reported", lambda: disks_of(operator, addr))
        bay.mkdir()
        operator.stop(addr, by=signal.SIGTERM)
        node["argv"] = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs device {bay} && exec "$0" "$@"', *argv]
        operator.start(addr)
        (unmounted,) = eventually("it has its disk", lambda: set(disks_of(operator, addr)) - set(first))
        operator.stop(addr, by=signal.SIGTERM)
        node["argv"] = argv
        if address == "new":
            addr = node["addr"].replace("127.0.0.1", "localhost")
            node["argv"] += ["--advertise", addr]
        operator.start(node["addr"])
        (stand_in,) = eventually("it has made a disk", drained)

        operator.run("server", "resume", addr)
        assert drained() == {stand_in}
        eventually(
            "it is named", lambda: f"{addr} runs without its disk {unmounted}" in operator.attempt("status").stdout.decode()
        )
        eventually(
            "it is forgotten",
            lambda: operator.attempt("server", "forget", node["addr"], "--disk", unmounted, "--yes").returncode == 0,
        )
        operator.run("server", "resume", addr)
        assert not drained()
