"""Kafka's clients on their defaults, while gateways come and go, servers fail and retention trims narrow and wide files.

kafka-clients/matrix/README.md says how to run more clients and faults.
"""

import collections
import concurrent.futures
import itertools
import json
import math
import os
import signal
import time
import types

import pytest
from harness import BINARY, TIMEOUT, eventually, running
from kafka_matrix import CLIENTS, PYTHON_CLIENTS, Delivery, Load, key_of
from private_network import PrivateNetwork

PARTITIONS = range(3)
COORDINATORS, SERVERS, GATEWAYS = ([f"{role}{n}" for n in range(count)] for role, count in [("c", 3), ("s", 5), ("g", 3)])
COORDINATORS_PORTS, SERVERS_PORTS = "7400-7402", "7410-7414"
# A producer gets at most this far ahead of its group's commits, so retention overtakes no group however slow the machine is.
WINDOW_RECORDS = 1000
RETENTION = "4MiB"
# Four windows of two producers pass the retention by a chunk in each partition.
RECORDS_UNTIL_RETENTION = 8 * WINDOW_RECORDS
WIDE_PARTITION, WIDTH = 2, 4
# Each round of the native writers adds 2 MB to the wide partition, so from the fourth on, each gives retention an earlier round to trim.
NATIVE_RECORDS = 250
ROUNDS_UNTIL_RETENTION = 3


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

    def kill_servers_in_turn(self):
        for name in SERVERS:
            self.site.take_down(signal.SIGKILL, [name], 3)
            time.sleep(2)

    def kill_coordinators_in_turn(self):
        for name in COORDINATORS:
            self.site.take_down(signal.SIGKILL, [name], 4)
            time.sleep(4)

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


def fill_wide_partitions(site, loads):
    """Retention passes no open lease, so the earlier ones are ended. Native writers then fill new ones side by side."""

    def fill(load):
        path = f"/queues/{load.client}/{WIDE_PARTITION}"
        site.network.run("width", path, "--min", "1", "--max", "1")
        site.network.run("width", path, "--min", str(WIDTH), "--max", str(WIDTH))
        list(pool.map(lambda nth: load.append_natively(site.network, WIDE_PARTITION, f"native{nth}", NATIVE_RECORDS), range(WIDTH)))
        assert json.loads(site.network.run("width", path, "--json").stdout)["width"] > 1, f"{path} isn't wide"

    with concurrent.futures.ThreadPoolExecutor(len(loads) * (1 + WIDTH)) as pool:
        list(pool.map(fill, loads))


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
        load.committed = ends[load]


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

        while unfilled := [load for load in loads if sum(load.sent.values()) < RECORDS_UNTIL_RETENTION]:
            for load in unfilled:
                open_window(load)
            wait_until("the windows are full", lambda: all(load.sent == load.sent_max for load in loads))
            until_caught_up(site, loads)
        narrow_ends = {f"/queues/{load.client}/{WIDE_PARTITION}": load.committed[WIDE_PARTITION] for load in loads}
        for _ in range(ROUNDS_UNTIL_RETENTION):
            fill_wide_partitions(site, loads)
            until_caught_up(site, loads)
        for fault in faults:
            print(time.strftime("%X"), fault, "with the wide partitions at", [site.numbers(path) for path in narrow_ends])
            for load in loads:
                load.send_interval = 0.1
                open_window(load)
            fill_wide_partitions(site, loads)
            getattr(Faults(site), fault)()
            until_caught_up(site, loads)

        acked = {load: load.places("ack") for load in loads}
        until_caught_up(site, loads)
        wait_until("retention has trimmed every partition", lambda: all(site.numbers(path)[0] > 0 for path in paths))
        wait_until("it has trimmed where they were wide", lambda: all(site.numbers(path)[0] > end for path, end in narrow_ends.items()))
    for load in loads:
        counts = {verb: len(lines) for verb, lines in load.said.items()}
        print(load.client, "sent", load.sent, "and said", counts, "of which", counts["got"] - len(load.places("got")), "came again")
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

    # Any other producer's retry may be stored twice, but never after a record that was sent once it had been acknowledged.
    highest, overtaken = collections.Counter(), []
    for partition, offset, key in sorted(got):
        role, _, count = key.partition(":")
        if highest[partition, role] > load.sent_by_ack.get(key, math.inf):
            overtaken.append((partition, offset, key))
        highest[partition, role] = max(highest[partition, role], int(count))
    expect_none("records were stored again after newer ones", overtaken)

    # As on Kafka, a member may go back to what its group has had and not committed, and to nothing else.
    counts = collections.Counter(it[:2] for deliveries in load.deliveries_by_process for it in deliveries)
    for deliveries in load.deliveries_by_process:
        by_partition = sorted(deliveries, key=lambda it: it.partition)
        steps_back = [it for last, it in itertools.pairwise(by_partition) if it.partition == last.partition and it.offset <= last.offset]
        expect_none("records were delivered after later ones", [it for it in steps_back if counts[it[:2]] == 1])
        expect_none("committed records were delivered again", [it for it in deliveries if it.offset < it.committed and counts[it[:2]] > 1])


@pytest.mark.parametrize(
    "acked, got, words",
    [
        ({0: 1, 1: 2}, [(1, 2)], "were missed"),
        ({0: 1}, [(1, 1)], "acknowledged offsets"),
        ({0: 1}, [(0, 1), (0, 2)], "two records"),
        ({0: 1}, [(0, 1), (1, 1)], "came twice"),
        ({0: 2, 1: 1}, [(0, 2), (1, 1)], "out of order"),
        ({0: 1, 1: 2}, [(1, 2), (0, 1)], "after later ones"),
        ({0: 1}, [(0, 1), (0, 1)], "delivered again"),
        ({0: 1, 1: 2}, [(0, 1), (1, 2), (2, 1)], "after newer ones"),
    ],
)
def test_the_judge_finds_each_kind_of_fault(acked, got, words):
    def places(counts_by_offset):
        return {(0, offset, key_of("any", count)) for offset, count in counts_by_offset}

    deliveries = [Delivery(0, offset, committed=nth) for nth, (offset, _) in enumerate(got)]
    is_idempotent, sent_by_ack = words != "after newer ones", {key_of("any", 1): 1}
    load = types.SimpleNamespace(client="any", is_idempotent=lambda _: is_idempotent, sent_by_ack={} if is_idempotent else sent_by_ack)
    load.deliveries_by_process = [deliveries]
    with pytest.raises(AssertionError, match=words):
        judge(load, places(acked.items()), places(got))
