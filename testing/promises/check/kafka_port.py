"""Records what unmodified Kafka clients send and get back while nodes fail, and judges that record."""
import base64
import collections
import gzip
import io
import logging
import random
import signal
import socket
import struct
import threading
import time

from cluster import Cluster, Node, now, spawn, until
from coding import coded
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from load import Appender, identify, parse, payload
from probe_faults import ProbeFaults
from probes import fill, probe

TOPICS = [path[1:] for path in ProbeFaults.FILES]
# Such a client leaves a silent gateway while that one still holds its batches, and retries them through another.
IMPATIENT = {"socket.timeout.ms": 1500, "topic.metadata.refresh.interval.ms": 1000, "socket.connection.setup.timeout.ms": 2000}


def entry(message):
    """(writer, seq, offset). The writer is None unless every byte is right."""
    return tuple(identify({"data": base64.b64encode(message.value()), "offset": message.offset()}))


class GatewayFaults(ProbeFaults):
    NAMES = "kill_gateways pause_gateways lose_replies strand_gateway gateway_and_primary leader kill_all".split()

    def gateways(self):
        return self.note(self.rng.sample(self.c.other_gateways, self.rng.randint(1, 2)))

    def kill_gateways(self):
        self.c.kill(self.gateways())
        self.hold(0, 2, 6)

    def pause_gateways(self):
        for node in self.gateways():
            node.tell(signal.SIGSTOP)
        self.hold(3, 8, 12)

    def lose_replies(self):
        """Batches are stored, but their clients never hear so."""
        servers = self.lease()[1:2]
        servers[0].tell(signal.SIGSTOP)
        time.sleep(0.2)
        self.c.cut(self.gateways(), [self.c])
        servers[0].tell(signal.SIGCONT)
        self.hold(3)

    def strand_gateway(self):
        self.c.cut(self.gateways(), self.rng.choice([self.c.servers, self.c.coordinators, self.others([])]), self.rng.random() < 0.5)
        self.hold(3, 8)

    def gateway_and_primary(self):
        primary, *_ = nodes = self.note(self.lease())
        self.rng.choice(nodes).tell(signal.SIGSTOP)
        time.sleep(0.3)
        self.c.kill([primary, *self.gateways()] + [self.c.leader()] * self.rng.randint(0, 1))
        self.hold(1, 6)


class Clients:
    def __init__(self, p, servers=6, secure=False):
        self.p, self.c = p, Cluster(p, servers, 5, secure=secure)
        c = self.c
        for n in range(3):
            c.other_gateways.append(node := Node(c, f"k{n}", "gateway"))
            node.args += ["--kafka", f"{node.ip}:9092", "--kafka-root", "/"]
        c.start()
        for topic in TOPICS:
            c.must("append", f"/{topic}")
            c.must("width", f"/{topic}", *(("--min", 3) if topic == "wide" else ("--max", 1)))
        logging.basicConfig(filename=p.out / "clients.log", format="%(asctime)s %(message)s")
        self.config = {"bootstrap.servers": ",".join(f"{node.ip}:9092" for node in c.other_gateways),
                       "reconnect.backoff.max.ms": 1000, "logger": logging.getLogger()}
        if secure:  # The certificate names only the cluster's first gateway.
            self.config |= {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "token",
                            "sasl.password": c.token, "ssl.ca.location": str(c.root / "keys/ca.pem"),
                            "ssl.endpoint.identification.algorithm": "none"}
        self.stop, self.done = threading.Event(), threading.Event()
        self.acked, self.failed, self.fetched = collections.defaultdict(list), [], collections.defaultdict(list)
        self.delivered, self.commits = collections.defaultdict(list), collections.defaultdict(list)

    def produce(self, name, config):
        """A writer whose name ends in "once" is idempotent."""
        producer = Producer(self.config | {"enable.idempotence": name.endswith("once")} | config)
        rng, counts = random.Random(name), collections.Counter()

        def answered(error, message):
            if error:
                self.failed.append(f"{entry(message)[:2]} in {message.topic()}: {error}")
            else:
                self.acked[message.topic()].append(entry(message))
        try:
            while not self.stop.wait(0.03):
                topic = rng.choice(TOPICS)
                for _ in range(rng.randint(1, 6)):
                    size = rng.choice([40, 300, 20_000 if topic == "big" else 1000])
                    producer.produce(topic, payload(name, counts[topic], size), partition=0, on_delivery=answered)
                    counts[topic] += 1
                producer.poll(0)
            if left := producer.flush(90):
                self.failed.append(f"{name} has {left} records unanswered, 90 s after the last fault")
        except (KafkaException, SystemError) as error:
            self.failed.insert(0, f"{name} stopped: {error} {error.__cause__}")

    def append(self, topic):
        appender = Appender(self.c, f"/{topic}")
        while not self.stop.wait(0.1):
            appender.send(200, 3).wait(1)
        appender.close()
        self.acked[topic].extend((name, seq, None) for name, seq in appender.acked)

    def fetch(self, topic, got, to_end=False):
        config = {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": to_end, "check.crcs": True}
        consumer, limit = Consumer(self.config | IMPATIENT | config | {"auto.offset.reset": "error"}), now() + 90
        consumer.assign([TopicPartition(topic, 0, 0)])
        while now() < limit if to_end else not self.done.is_set():
            if (message := consumer.poll(0.2)) is None:
                continue
            if not message.error():
                got.append(entry(message))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                break
            else:  # With the default settings, a reset would have skipped records or repeated them.
                is_wrong = message.error().code() in (KafkaError._AUTO_OFFSET_RESET, KafkaError._BAD_MSG)
                self.p.expect(102, not is_wrong, f"a consumer of {topic} got {message.error()}")
        consumer.close()
        return got

    def be_member(self):
        """Notes each record with the time at which its partition was assigned, and each commit with the time of its answer."""
        config = {"group.id": "job", "enable.auto.commit": False, "auto.offset.reset": "earliest", "socket.timeout.ms": 7000,
                  "session.timeout.ms": 6000, "heartbeat.interval.ms": 500, "max.poll.interval.ms": 20_000}
        consumer, assigned, due, last = Consumer(self.config | IMPATIENT | config), {}, {}, now()

        def on_assign(_, partitions):
            due.clear()
            assigned.update({partition.topic: now() for partition in partitions})
        consumer.subscribe(TOPICS, on_assign=on_assign, on_revoke=lambda *_: due.clear())
        while not self.done.is_set():
            if (message := consumer.poll(0.2)) is not None and not message.error():
                self.delivered[message.topic()].append((entry(message), assigned[message.topic()]))
                due[message.topic()] = TopicPartition(message.topic(), 0, message.offset() + 1)
            if due and now() > last + 0.3:
                try:
                    for partition in consumer.commit(offsets=list(due.values()), asynchronous=False):
                        if not partition.error:
                            self.commits[partition.topic].append((partition.offset, now()))
                except KafkaException as error:
                    self.p.log("commit", error=str(error))
                due.clear()
                last = now()

    def run(self, names):
        writers = [spawn(self.produce, f"t{codec}once", {"compression.type": codec} | IMPATIENT) for codec in ("gzip", "lz4", "zstd")]
        writers += [spawn(self.produce, *args) for args in (("wplainonce", {}), ("whastyonce", IMPATIENT), ("wloose", IMPATIENT))]
        writers += [spawn(self.append, topic) for topic in ("hot", "wide")]
        for topic in TOPICS:
            spawn(self.fetch, topic, self.fetched[topic])
        spawn(self.be_member), spawn(self.be_member)
        assert until(lambda: all(self.acked[topic] for topic in TOPICS), 60), f"nothing was acknowledged: {self.failed[:2]}"
        faults = GatewayFaults(self.p, self.c)
        faults.run(90, names)
        faults.recover(self.c.whole)
        self.stop.set()
        for thread in writers:
            thread.join()
        time.sleep(5)  # A wide file's last native records get their numbers.
        final = {topic: self.fetch(topic, [], to_end=True) for topic in TOPICS}
        until(lambda: all(self.fetched[topic][-1:] == got[-1:] and set(got) <= {r for r, _ in self.delivered[topic][:]}
                          for topic, got in final.items()), 60, 1)
        self.done.set()
        self.p.log("kafka", acked=self.acked, failed=self.failed, fetched=self.fetched, delivered=self.delivered,
                   commits=self.commits, final=final)
        self.p.expect(104, not self.failed, f"{len(self.failed)} failures, such as {self.failed[:2]}")
        for topic in TOPICS:
            self.judge_producers(topic, final[topic])
            self.judge_consumers(topic, final[topic])

    def cat(self, topic, *args):
        return parse(self.c.must("cat", f"/{topic}", "--format", "json", *args))

    def judge_producers(self, topic, final):
        p, acked, stored = self.p, self.acked[topic], set(final)
        wrong = [r for r in acked if r[2] is not None and r[2] >= 0 and r not in stored]
        p.expect(100, not wrong, f"{len(wrong)} of {len(acked)} records of {topic} aren't at their offsets, such as {wrong[:3]}")
        p.expect(100, all(name for name, *_ in final), f"{topic} has a record that nobody sent")
        for reader, got in (("a Kafka consumer", final), ("cat", [identify(frame) for frame in self.cat(topic)])):
            lost = {r[:2] for r in acked} - {(name, seq) for name, seq, _ in got}
            p.expect(100, not lost, f"{reader} lacks {len(lost)} acknowledged records of {topic}, such as {sorted(lost)[:3]}")
            for writer in {name for name, *_ in acked} - {"wloose"}:
                seqs = [seq for name, seq, _ in got if name == writer]
                wrong = [(n, seq) for n, seq in enumerate(seqs) if n != seq]
                p.expect(101, not wrong, f"{reader} gets {writer}'s records of {topic} out of turn: (place, record) {wrong[:3]}")

    def judge_consumers(self, topic, final):
        p, delivered, commits = self.p, self.delivered[topic], self.commits[topic]
        numbered = [(*identify(frame)[:2], frame["number"]) for frame in self.cat(topic, "--order", "number")]
        for reader, got in (("one that read during the faults", self.fetched[topic]), ("`cat --order number`", numbered)):
            what = f"a late consumer of {topic} has {len(final)} records, and {reader} {len(got)}"
            p.expect(102, got == final, f"{what}. They differ in {list(set(got) ^ set(final))[:4]}")
        differences = {r for r, _ in delivered} ^ set(final)
        p.expect(103, not differences, f"a group and {topic} differ in {len(differences)} records: {list(differences)[:4]}")
        if not commits:
            p.unchecked(103, f"no commit to {topic} was answered")
        for since, first in {since: r[2] for r, since in reversed(delivered)}.items():
            committed = max((offset for offset, t in commits if t < since), default=0)
            p.expect(103, first >= committed, f"a member began {topic} at {first}, after a commit of {committed} was answered")


@probe
def kafka_gateways(p):
    Clients(p).run(GatewayFaults.NAMES)


@probe
def kafka_servers(p):
    Clients(p).run(ProbeFaults.PASSING)


@probe
def kafka_disks(p):
    Clients(p).run(["wipe", "old_image", "rot", "loss_in_a_storm", "coordinator_disks", "gateway_and_primary"])


@probe
def kafka_secured(p):
    Clients(p, secure=True).run(GatewayFaults.NAMES + ["kill", "pause"])


@probe
def kafka_tokens(p):
    clients = Clients(p, secure=True)
    c = clients.c
    sent = {"value": b"\0\xff" * 500, "key": b"\xfe", "headers": [("h", b"\xff"), ("h", b"")], "timestamp": 1234567}

    def config(rights, path):
        return clients.config | {"sasl.password": c.json("token", "create", "--rights", rights, "--path", path)["token"]}

    def produce(config, **record):
        producer, errors = Producer(config | {"message.timeout.ms": 10_000}), []
        producer.produce("hot", partition=0, on_delivery=lambda error, _: errors.append(error), **record)
        producer.flush(30)
        return errors[0]

    def consume(config):
        consumer = Consumer(config | {"group.id": "none", "enable.auto.commit": False})
        consumer.assign([TopicPartition("hot", 0, 0)])
        return [{"value": m.value(), "key": m.key(), "headers": m.headers(), "timestamp": m.timestamp()[1]}
                for m in consumer.consume(100, 10) if not m.error()]
    records = [sent, sent | {"value": None}, sent | {"value": b"", "key": None}, sent | {"headers": None}, sent]
    for codec, record in zip(("none", "gzip", "snappy", "lz4", "zstd"), records, strict=True):
        error = produce(config("append", "/hot") | {"compression.type": codec}, **record)
        p.expect(112, not error, f"a token with the right to append gets {error}")
    for rights, path in (("read", "/hot"), ("admin", "/big")):
        p.expect(112, produce(config(rights, path), value=b"no"), f"a token with {rights} on {path} produced to /hot")
    for rights, path in (("append", "/hot"), ("admin", "/big")):
        p.expect(112, not consume(config(rights, path)), f"a token with {rights} on {path} consumed /hot")
    p.expect(111, (got := consume(config("read", "/hot"))) == records, f"the records come back as {got}")


@probe
def kafka_late_retry(p):
    """A batch is stored, but its answer is lost. It is retried after forty more chunks, a change, and a restart of every node."""
    clients = Clients(p, 12)
    c = clients.c

    def wipe(path):
        c.kill(nodes := c.holders(path, 0)[:2])
        for node in nodes:
            node.wipe()

    def widen(path):
        c.must("width", path, "--min", 3, "--max", 3)
        fill(c, path)

    def code(path):
        c.must("coding", path, "--after", "1s")
        assert until(lambda: len(coded(c, path)) >= 38, 90), "the file wasn't coded"

    def trim(path):
        c.must("trim", path, "--size", "5MB", "--yes")
        assert c.json("stat", path)["start"], "nothing was trimmed"

    def retry_after(change):
        topic, answers = change.__name__, []
        producer = Producer(clients.config | {"enable.idempotence": True, "on_delivery": lambda *answer: answers.append(answer)})

        def stored():
            return [(identify(r)[1], r["number"]) for r in clients.cat(topic, "--order", "number") if identify(r)[0] == "wlate"]
        c.must("append", path := f"/{topic}")
        c.must("width", path, "--max", 1)
        producer.produce(topic, payload("wlate", 0, 100))
        assert producer.flush(60) == 0
        (secondary := c.holders(path)[1]).tell(signal.SIGSTOP)
        until(secondary.is_still, 1, 0.002)
        producer.produce(topic, payload("wlate", 1, 100))
        time.sleep(0.1)
        c.cut(c.other_gateways, [c])
        secondary.tell(signal.SIGCONT)
        if not until(lambda: len(stored()) == 2, 20) or producer.flush(0.1) == 0:
            return p.unchecked(101, "a batch wasn't stored, or its answer wasn't lost")
        early = stored()
        fill(c, path, 400)
        change(path)
        c.kill()
        c.heal()
        producer.produce(topic, payload("wlate", 2, 100))
        producer.flush(90)
        told, late = [error or entry(message)[1:] for error, message in answers], stored()
        what = f"{early} were stored. After a {topic}, their producer is told {told}, and the file has {late}"
        allowed = [early] + [[early[0], (1, None)]] * (change is trim)  # A trimmed record can't be read at any offset.
        p.expect(101, len(told) == 3 and told[:2] in allowed and late == told[2 * (change is trim):], what)
        c.must("rm", "--purge", path, "--yes")
    for change in (trim, wipe, widen, code):
        retry_after(change)
        c.heal()
        assert until(c.whole, 90)


def first_fetched_batch(node, topic, offset):
    """Sends version 4 of Fetch. Returns the count in the first batch's header, and how many records that batch really has."""
    request = struct.pack(">hhih4ibih", 1, 4, 0, -1, -1, 5000, 1, 1 << 20, 0, 1, len(topic)) + topic.encode()
    request += struct.pack(">iiqi", 1, 0, offset, 1 << 20)
    with socket.create_connection((node.ip, 9092), 30) as connection, connection.makefile("rb") as stream:
        connection.sendall(struct.pack(">i", len(request)) + request)
        batch = stream.read(int.from_bytes(stream.read(4), "big"))[48 + len(topic):]
    length, magic, attributes, claimed = struct.unpack_from(">8xi4xb4xh34xi", batch)
    assert magic == 2, "the reply has no batch where one was expected"
    body, found = batch[61:12 + length], 0
    records = io.BytesIO(gzip.decompress(body) if attributes & 7 else body)
    while size := records.read(1):  # The length of a record of under 64 bytes is one byte, doubled.
        records.read(size[0] // 2)
        found += 1
    return claimed, found


@probe
def kafka_mid_batch(p):
    """librdkafka reads a batch to its end, but other clients go by the count in its header, and would miss records."""
    clients = Clients(p)
    for topic, codec in (("hot", "none"), ("big", "gzip")):
        producer = Producer(clients.config | {"compression.type": codec, "linger.ms": 500})
        for seq in range(20):
            producer.produce(topic, payload("t", seq, 40), partition=0)
        assert producer.flush(60) == 0
        for offset in (0, 7, 19):
            claimed, found = first_fetched_batch(clients.c.other_gateways[0], topic, offset)
            p.expect(102, claimed == found, f"from {offset}, a batch ({codec}) has {found} records, but counts {claimed}")
