"""Kafka's VerifiableProducer and VerifiableConsumer, while gateways, primaries and the leader fail, and the group rebalances."""

import collections
import contextlib
import json
import signal
import socket
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from harness import TIMEOUT, Cluster, eventually, running
from kafka_clients import consumer, create_topic, java_tool, places, take, write_properties

PARTITIONS = range(3)
# Shorter than the defaults, so that clients leave a paused gateway in seconds, and it wakes up to requests that they have resent.
TIMEOUTS = {"request.timeout.ms": 4000, "socket.connection.setup.timeout.ms": 2000}
PRODUCER = {**TIMEOUTS, "enable.idempotence": "true", "retries": 2**31 - 1, "delivery.timeout.ms": 600_000}
CONSUMER = {**TIMEOUTS, "session.timeout.ms": 6000, "heartbeat.interval.ms": 500, "max.poll.interval.ms": 20_000}


class Events:
    """What the tools have printed so far, by the event's name and then by the process."""

    def __init__(self, directory):
        self.directory, self.read_bytes = directory, collections.Counter()
        self.by_name = collections.defaultdict(lambda: collections.defaultdict(list))

    def __getitem__(self, name):
        for path in self.directory.glob("*.events"):
            with path.open("rb") as file:
                file.seek(self.read_bytes[path])
                for line in file.read().split(b"\n")[:-1]:
                    self.read_bytes[path] += len(line) + 1
                    event = json.loads(line)
                    self.by_name[event["name"]][path.stem].append(event)
        return self.by_name[name]

    def all(self, name):
        return [event for events in self[name].values() for event in events]

    def ends(self):
        return highest((it["partition"], it["offset"] + 1) for it in self.all("producer_send_success"))

    def commits(self):
        commits = [it for it in self.all("offsets_committed") if it["success"]]
        return [(it["timestamp"], offset["partition"], offset["offset"]) for it in commits for offset in it["offsets"]]

    def until_committed(self, ends):
        def is_committed():
            committed = highest(commit[1:] for commit in self.commits())
            return all(committed[partition] >= ends[partition] for partition in PARTITIONS)

        eventually(f"the group has committed {ends}", slowly(is_committed))

    def until_all_move_on(self):
        """Waits until each producer has written more to every partition, and the group has committed that."""
        counts = {name: len(self["producer_send_success"][name]) for name in ["producer1", "producer2"]}

        def has_written(name):
            return {it["partition"] for it in self["producer_send_success"][name][counts[name] + 100 :]} == set(PARTITIONS)

        eventually("both producers have written to every partition", slowly(lambda: all(map(has_written, counts))))
        self.until_committed(self.ends())


def slowly(attempt):
    return lambda: attempt() or time.sleep(0.3)


def highest(offsets):
    found = [0 for _ in PARTITIONS]
    for partition, offset in offsets:
        found[partition] = max(found[partition], offset)
    return found


@contextlib.contextmanager
def kafka_gateway(cluster):
    """Starts a gateway, and lists it among the cluster's nodes under its address for Kafka's clients."""
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        addr = "{}:{}".format(*reserved.getsockname())
        with cluster.another_gateway("--kafka", addr) as gateway:
            cluster.nodes.append({"role": "kafka", "addr": addr, "pid": gateway.process.pid})
            yield addr


def test_nothing_is_lost_repeated_or_reordered_while_nodes_are_killed_and_paused_and_the_group_rebalances(tmp_path):
    with Cluster.start(servers=7, coordinators=3) as cluster, contextlib.ExitStack() as stack:
        cluster.signal(signal.SIGTERM, *cluster.addrs_of("gateway"))
        gateways = [stack.enter_context(kafka_gateway(cluster)) for _ in range(3)]
        settings, events = {"bootstrap.servers": ",".join(gateways)}, Events(tmp_path)
        create_topic(settings, "q", len(PARTITIONS))

        def start(name, tool, properties, *flags):
            common = ["--topic", "q", "--bootstrap-server", ",".join(gateways)]
            argv = java_tool(tool, *common, "--command-config", write_properties(tmp_path / name, properties), *flags)
            with (tmp_path / f"{name}.events").open("wb") as output:
                return stack.enter_context(running(argv, stdout=output))

        def start_member(number):
            return start(f"member{number}", "VerifiableConsumer", CONSUMER, "--group-id", "g", "--verbose")

        def group_coordinator():
            admin = AdminClient(settings)
            node = admin.describe_consumer_groups(["g"])["g"].result(TIMEOUT).coordinator
            return f"{node.host}:{node.port}"

        def primary():
            chunks = json.loads(cluster.run("locate", "/queues/q/0", "--json"))["chunks"]
            return next((chunk["primary"] for chunk in reversed(chunks) if chunk["open"]), None)

        def leader():
            return json.loads(cluster.run("status", "--json", check=False))["leader"]

        flags = ["--throughput", 200, "--repeating-keys", 20, "--value-prefix"]
        producers = [start(f"producer{number}", "VerifiableProducer", PRODUCER, *flags, number) for number in [1, 2]]
        members = [start_member(number) for number in range(2)]
        events.until_all_move_on()
        for fault, departure in [(signal.SIGSTOP, signal.SIGTERM), (signal.SIGKILL, signal.SIGKILL)]:
            for victim in [group_coordinator, primary, leader]:
                addr = eventually(f"there is a {victim.__name__}", victim)
                print(time.strftime("%X"), fault.name, victim.__name__, addr)
                cluster.signal(fault, addr)
                if victim is primary:
                    members[-2].send_signal(departure)
                    members.append(start_member(len(members)))
                events.until_all_move_on()
                if fault == signal.SIGSTOP:
                    cluster.signal(signal.SIGCONT, addr)
                    events.until_all_move_on()

        for producer in producers:
            producer.terminate()
            producer.wait(TIMEOUT)
        ends = events.ends()
        events.until_committed(ends)
        eventually("the lag is 0", lambda: places(cluster, "g") == [(end, 0) for end in ends])
        with consumer(settings, "checker") as reader:
            assert [reader.get_watermark_offsets(TopicPartition("q", it), TIMEOUT)[1] for it in PARTITIONS] == ends
            reader.assign([TopicPartition("q", partition, 0) for partition in PARTITIONS])
            stored = {(it.partition(), it.offset()): it.value().decode() for it in take(reader, sum(ends))}
        assert stored == {(it, n): line.decode() for it in PARTITIONS for n, line in enumerate(cluster.lines(f"/queues/q/{it}"))}
        judge(events, stored)


def judge(events, stored):
    def records(name):
        return [((it["partition"], it["offset"]), it["value"]) for it in events.all(name)]

    assert len(set(stored.values())) == len(stored), "a record was stored twice"
    assert sorted(records("producer_send_success")) == sorted(stored.items()), "a record isn't at its acknowledged offset"
    assert set(records("record_data")) == set(stored.items()), "the group missed a record, or read another in its place"

    latest = {}
    for (partition, _), value in sorted(stored.items()):
        producer, number = map(int, value.split("."))
        assert latest.get((partition, producer), -1) < number, f"{value} is out of order"
        latest[partition, producer] = number
    for producer in "12":
        numbers = sorted(int(value[2:]) for value in stored.values() if value[0] == producer)
        assert numbers == list(range(len(numbers))), "a send failed, though it could be retried without limit"
