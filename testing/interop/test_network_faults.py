"""The faults of the network that every site meets, on real processes and a real kernel."""

import json
import signal
import time

import pytest
from harness import eventually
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


class NamedCluster:
    """Five coordinators and four servers, which are secured and known by name, as containers are."""

    def __init__(self, network):
        self.network, keys = network, network.directory / "keys"
        self.ips = {f"c{n}": f"127.1.0.{n + 1}" for n in range(5)} | {f"s{n}": f"127.1.0.{n + 11}" for n in range(4)}
        network.run("init", "--new-credentials", keys)
        network.env["TALLYFS_CREDENTIALS"] = str(keys / "operator.pem")
        network.env["TALLYFS_CLUSTER"] = ",".join(f"c{n}.svc:7400" for n in range(5))
        network.security = lambda role: ["--credentials", keys / f"{role}.pem"]
        self.publish()
        self.start(self.ips)
        network.run("init")
        network.until_healthy()

    def publish(self):
        self.network.publish({ip: f"{name}.svc" for name, ip in self.ips.items()})

    def start(self, names):
        for name in names:
            self.network.start(name, f"{self.ips[name]}:7400", "--advertise", f"{name}.svc:7400")

    def swap(self, names, fresh_ip):
        """Each restarts on the address of the next, and the last on the first's or a fresh one. The names lag by 2 s."""
        old = [self.ips[name] for name in names]
        for name in names:
            self.network.stop(name)
        self.ips.update(zip(names, [*old[1:], fresh_ip or old[0]], strict=True))
        self.start(names)
        time.sleep(2)
        self.publish()

    def has_five_voters_with_one_log(self):
        rows = [row.split() for row in self.network.run("member", "list", check=False).stdout.splitlines()[1:6]]
        is_sound = [row[1] != "learner" and row[2] == "up" and row[3] == rows[0][3] for row in rows]
        return is_sound == [True] * 5


@pytest.mark.parametrize(
    ("names", "fresh_ip"), [("c2 c3 c4", None), ("c3 c4", None), ("s0 s1 s2 s3", None), ("c3 c4", "127.1.0.99")]
)
def test_nodes_that_restart_on_each_others_addresses_recover(network, names, fresh_ip):
    cluster = NamedCluster(network)
    paths = [f"/before/{number}" for number in range(8)]
    for path in paths:
        network.run("append", path, input="one\n")
    cluster.swap(names.split(), fresh_ip)
    network.run("--timeout", "60s", "append", "/after", input="two\n")
    for path in paths:
        assert network.run("cat", path).stdout == "one\n"
    eventually("every coordinator votes, and has the whole log", cluster.has_five_voters_with_one_log)


def test_a_primary_that_drops_large_packets_loses_its_lease(network):
    network.shell("ip link set lo mtu 9000")
    network.start_cluster(5)
    network.run("append", "/a", input="first\n")
    primary = json.loads(network.run("locate", "/a", "--json").stdout)["chunks"][-1]["primary"]
    network.firewall(f"tcp dport {primary.rpartition(':')[2]} meta length > 1500 drop")
    record = "x" * 10_000 + "\n"
    network.run("--timeout", "30s", "append", "/a", input=record)
    assert network.run("cat", "/a").stdout == "first\n" + record
    alarm = f"{primary} sends heartbeats, but no peer can move data to it"
    eventually("`status` names the server", lambda: any(alarm in it for it in network.status()["alarms"]))


def test_servers_behind_a_closed_port_count_as_down_until_it_opens(network):
    network.start_cluster(3, init=["--chunk-size", "1MiB"])
    network.run("append", "/a", input=("x" * 100_000 + "\n") * 12)
    for number in range(3, 6):
        network.start_server(number)
    network.firewall("tcp dport 7410-7412 reject with icmpx admin-prohibited")
    for number in range(3):
        network.stop(f"s{number}")
        network.start_server(number)
    eventually("`status` names all three", lambda: sum("no peer can" in it for it in network.status()["alarms"]) == 3)
    assert network.run("status", check=False).returncode == 3
    eventually("the metrics show them", lambda: network.metrics("127.0.0.1:7400")['tallyfs_servers{state="up"}'] == 3)
    network.shell("nft flush table inet test")
    network.until_healthy()
    assert network.run("cat", "/a").stdout.count("\n") == 12
