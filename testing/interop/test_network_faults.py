"""The faults of the network that every site meets, on real processes and a real kernel."""

import signal
import time

import pytest
from private_network import PrivateNetwork


@pytest.fixture
def network(tmp_path):
    with PrivateNetwork.create(tmp_path) as network:
        yield network


@pytest.mark.parametrize("fault", ["off", "frozen"])
def test_a_name_for_all_coordinators_works_while_its_first_address_is_silent(network, fault):
    ips = [f"127.0.1.{number}" for number in range(1, 6)]
    network.publish(dict.fromkeys(ips, "coordinators"))
    network.start_cluster(3, [f"{ip}:7400" for ip in ips])
    if fault == "off":
        network.firewall(f"ip daddr {ips[0]} drop")
        network.stop("c0")
    else:
        network.nodes["c0"].send_signal(signal.SIGSTOP)
    network.run("append", "/a", input="one\n")
    network.run("--cluster", "coordinators:7400", "--timeout", "40s", "append", "/a", input="two\n")
    assert network.run("cat", "/a").stdout == "one\ntwo\n"


def test_a_firewall_that_forgets_idle_connections_causes_no_failover(network):
    network.firewall("ct state invalid drop")
    network.shell("echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose")
    network.shell("echo 8 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established")
    network.start_cluster(5)
    for number in range(5):
        network.run("append", f"/before/{number}", input="one\n")
    time.sleep(20)
    before = network.status()["failover_count"]
    network.run("append", "/after", input="two\n")
    assert network.status()["failover_count"] == before


@pytest.mark.parametrize("listen", ["0.0.0.0:7410", "[::]:7410", ":::7410", "0:7410", "[::ffff:0.0.0.0]:7410"])
def test_a_wildcard_is_never_advertised(network, listen):
    network.env["TALLYFS_CLUSTER"] = "127.0.0.1:7400"
    assert network.start("s0", listen).wait(30) == 2
    assert network.start("c0", "127.0.0.1:7410", "--advertise", listen).wait(30) == 2
