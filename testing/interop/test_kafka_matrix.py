"""Kafka's clients on their defaults, while gateways come and go, servers fail and retention runs.

kafka-clients/matrix/README.md says how to run more clients and faults.
"""

import collections
import json
import os
import signal
import time
import types

import pytest
from harness import BINARY, TIMEOUT, eventually, running
from kafka_matrix import CLIENTS, PYTHON_CLIENTS, Load, key_of
from private_network import PrivateNetwork

PARTITIONS = range(3)
COORDINATORS, SERVERS, GATEWAYS = ([f"{role}{n}" for n in range(count)] for role, count in [("c", 3), ("s", 5), ("g", 3)])
COORDINATORS_PORTS, SERVERS_PORTS = "7400-7402", "7410-7414"
# A producer gets at most this far ahead of its group's commits, so retention overtakes no group however slow the machine is.
WINDOW_RECORDS = 1000
RETENTION = "4MiB"
WINDOWS_UNTIL_RETENTION = 4


def kafka_addr(gateway):
    return f"127.0.0.1:909{gateway[1:]}"


def unix_group(gateway):
    """The firewall knows a gateway's packets by this."""
    return 1000 + int(gateway[1:])


class Site:
    def __init__(self, network):
        self.network = network
        network.start_cluster(len(SERVERS), [f"127.0.0.1:740{name[1:]}" for name in COORDINATORS], ["--chunk-size", "1MiB"])
        network.shell("nft 'add table inet cut; add chain inet cut out { type filter hook postrouting priority 0; }'")
        for _ in GATEWAYS:
            self.add_gateway()

    def add_gateway(self):
        name = f"g{sum(name.startswith('g') for name in self.network.nodes)}"
        flags = ["--insecure", "--listen", f"127.0.0.1:748{name[1:]}", "--kafka", kafka_addr(name)]
        self.start(name, [*self.network.inside, BINARY, "gateway", *flags])

    def start(self, name, argv):
        group = unix_group(name) if name.startswith("g") else None
        self.network.nodes[name] = self.network.stack.enter_context(running(argv, env=self.network.env, group=group))

    def signal(self, number, *names):
        for name in names:
            self.network.nodes[name].send_signal(number)

    def take_down(self, number, names, seconds):
        self.signal(number, *names)
        time.sleep(seconds)
        self.restart(names)

    def restart(self, names):
        for name in names:
            self.network.nodes[name].wait(TIMEOUT)
            self.start(name, self.network.nodes[name].args)

    def pause(self, names, seconds):
        self.signal(signal.SIGSTOP, *names)
        time.sleep(seconds)
        self.signal(signal.SIGCONT, *names)

    def cut(self, gateway, ports, seconds):
        self.network.shell(f"nft 'add rule inet cut out meta skgid {unix_group(gateway)} tcp dport {{ {ports} }} counter drop'")
        time.sleep(seconds)
        assert "packets 0 " not in self.network.shell("nft list chain inet cut out"), "nothing was cut off"
        self.network.shell("nft flush chain inet cut out")

    def numbers(self, path):
        """Those of a file's first record, and of its next."""
        stat = json.loads(eventually("stat answers", lambda: self.network.run("stat", path, "--json", check=False).stdout))
        return stat["first_number"], stat["next_number"]

    def committed(self, group):
        listed = json.loads(self.network.run("consumer", "list", "--json", check=False).stdout or "[]")
        return {int(it["path"].rpartition("/")[2]): it["place"] for it in listed if it["name"] == group}


class Faults:
    """Each is over when it returns."""

    def __init__(self, site):
        self.site = site

    def add_gateway(self):
        self.site.add_gateway()
        time.sleep(3)

    def stop_gateway(self):
        self.site.take_down(signal.SIGTERM, ["g0"], 5)

    def kill_gateway(self):
        self.site.take_down(signal.SIGKILL, ["g1"], 10)

    def restart_gateways_in_turn(self):
        for name in GATEWAYS:
            self.site.take_down(signal.SIGTERM, [name], 4)
            time.sleep(2)

    def pause_gateway(self):
        self.site.pause(["g2"], 40)

    def cut_gateway_from_servers(self):
        self.site.cut("g0", SERVERS_PORTS, 35)

    def cut_gateway_from_coordinators(self):
        self.site.cut("g1", COORDINATORS_PORTS, 35)

    def cut_gateway_from_cluster(self):
        self.site.cut("g0", f"{COORDINATORS_PORTS}, {SERVERS_PORTS}", 70)

    def cut_gateway_from_all(self):
        self.site.cut("g2", "1-65535", 35)

    def pause_one_server(self):
        self.site.pause(SERVERS[:1], 65)

    def pause_most_servers(self):
        self.site.pause(SERVERS[2:], 65)

    def kill_all_servers(self):
        self.site.take_down(signal.SIGKILL, SERVERS, 70)

    def pause_most_coordinators(self):
        self.site.pause(COORDINATORS[1:], 70)

    def long_outage(self):
        """It outlasts Java's delivery timeout, and the gateways forget what they knew."""
        most = SERVERS[2:] + COORDINATORS[1:]
        self.site.signal(signal.SIGKILL, *most)
        time.sleep(65)
        self.site.take_down(signal.SIGKILL, GATEWAYS, 0)
        time.sleep(65)
        self.site.restart(most)


def chosen(variable, default, everything):
    names = os.environ.get(variable, "").split() or default
    assert names == ["all"] or set(names) <= set(everything), f"{variable} takes `all`, or some of {everything}"
    return everything if names == ["all"] else names


def wait_until(what, condition):
    # After a fault, a client may first sit out several of its own timeouts.
    eventually(what, lambda: condition() or time.sleep(0.5), 3 * TIMEOUT)


def open_window(load):
    load.sent_max = {role: count + WINDOW_RECORDS for role, count in load.sent.items()}


def until_caught_up(site, loads):
    """Waits until each client has stored a record from after this call, and its group has committed all that came before."""
    sent = {load: load.sent.copy() for load in loads}
    ends = {}
    for load in loads:

        def has_gone_on(load=load):
            for role, count in load.sent.items():
                load.sent_max[role] = max(load.sent_max[role], count + 1)
            recent = {role: {key_of(role, n + 1) for n in range(count, load.sent[role])} for role, count in sent[load].items()}
            acked, failed = ({words[0] for words in load.said[verb].copy()} for verb in ["ack", "fail"])
            return all(keys & (acked | failed) for keys in recent.values()) and any(keys & acked for keys in recent.values())

        wait_until(f"the producers of {load.client} go on", has_gone_on)
        ends[load] = {partition: site.numbers(f"/queues/{load.client}/{partition}")[1] for partition in PARTITIONS}
    for load in loads:

        def has_committed(load=load):
            committed = site.committed(load.client)
            return all(committed.get(partition, 0) >= end for partition, end in ends[load].items())

        wait_until(f"the group of {load.client} has committed {ends[load]}", has_committed)


def test_clients_on_their_defaults_miss_nothing_and_store_no_idempotent_record_twice(tmp_path_factory):
    clients = chosen("KAFKA_MATRIX_CLIENTS", PYTHON_CLIENTS, CLIENTS)
    usual = ["add_gateway", "restart_gateways_in_turn", "cut_gateway_from_all", "pause_most_servers"]
    faults = chosen("KAFKA_MATRIX_FAULTS", usual, [name for name in vars(Faults) if not name.startswith("_")])
    logs = tmp_path_factory.mktemp("kafka-clients")
    print("the clients' logs are in", logs)
    with PrivateNetwork.create(tmp_path_factory.mktemp("kafka-matrix")) as network:
        site, bootstrap = Site(network), ",".join(map(kafka_addr, GATEWAYS))
        paths = [f"/queues/{client}/{partition}" for client in clients for partition in PARTITIONS]
        for path in paths:
            network.run("append", path)
        network.run("width", "/queues", "--max", "1")
        network.run("retention", "/queues", "--size", RETENTION, "--yes")
        # Most clients are on `latest`, where a group that has never committed may skip records.
        for path in paths:
            network.run("consumer", "seek", path.split("/")[2], path, "--to-beginning", "--create")
        loads = [network.stack.enter_context(Load(network, client, bootstrap, logs).started()) for client in clients]

        for _ in range(WINDOWS_UNTIL_RETENTION):
            for load in loads:
                open_window(load)
            wait_until("the windows are full", lambda: all(load.sent == load.sent_max for load in loads))
            until_caught_up(site, loads)
        for fault in faults:
            print(time.strftime("%X"), fault)
            for load in loads:
                load.send_interval = 0.1
                open_window(load)
            getattr(Faults(site), fault)()
            until_caught_up(site, loads)

        acked = {load: load.places("ack") for load in loads}
        until_caught_up(site, loads)
        wait_until("retention has trimmed every partition", lambda: all(site.numbers(path)[0] > 0 for path in paths))
    for load in loads:
        print(load.client, "sent", load.sent, "and said", {verb: len(lines) for verb, lines in load.said.items()})
        judge(load, acked[load], load.places("got"))


def judge(load, acked, got):
    def expect_none(what, evidence):
        assert not evidence, f"with {load.client}, {len(evidence)} {what}: {sorted(evidence)[:5]}"

    copies = collections.Counter(key for _, _, key in got)
    sharers = collections.Counter(place[:2] for place in got)
    expect_none("acknowledged records were missed", [place for place in acked if place[2] not in copies])
    expect_none("records aren't at their acknowledged offsets", [place for place in acked - got if place[1] >= 0])
    expect_none("offsets have two records", [place for place, count in sharers.items() if count > 1])
    expect_none("idempotent records came twice", [key for key, count in copies.items() if count > 1 and load.is_idempotent(key)])
    streams, acked_keys = collections.defaultdict(list), {key for _, _, key in acked}
    for partition, _, key in sorted(got):
        if key in acked_keys and load.is_idempotent(key):
            streams[partition, key.partition(":")[0]].append(key)
    expect_none("producers' records are out of order", [stream for stream, keys in streams.items() if keys != sorted(keys)])


@pytest.mark.parametrize(
    "acked, got, words",
    [
        ({0: 1, 1: 2}, [(1, 2)], "were missed"),
        ({0: 1}, [(1, 1)], "acknowledged offsets"),
        ({0: 1}, [(0, 1), (0, 2)], "two records"),
        ({0: 1}, [(0, 1), (1, 1)], "came twice"),
        ({0: 2, 1: 1}, [(0, 2), (1, 1)], "out of order"),
    ],
)
def test_the_judge_finds_each_kind_of_fault(acked, got, words):
    def places(counts_by_offset):
        return {(0, offset, key_of("idempotent", count)) for offset, count in counts_by_offset}

    with pytest.raises(AssertionError, match=words):
        judge(types.SimpleNamespace(client="any", is_idempotent=bool), places(acked.items()), places(got))
