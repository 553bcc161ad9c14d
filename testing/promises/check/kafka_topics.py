"""Kafka's topics that change under their clients."""
import collections
import itertools
import random
import re
import signal
import threading
import time

from accepted_losses import give_up_when_told
from cluster import spawn, until
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions
from drills import one_by_one
from kafka_port import IMPATIENT, Clients, GatewayFaults, entry
from load import payload
from outages import records
from probes import fill, probe


def poll(consumer, got, errors):
    """Adds the sequence numbers that come, and any error that isn't just a broken connection."""
    for message in consumer.consume(10, 0.2):
        if not message.error():
            got.append(entry(message)[1])
        elif message.error().code() not in (KafkaError._TRANSPORT, KafkaError._ALL_BROKERS_DOWN, KafkaError._TIMED_OUT):
            errors.append(message.error().name())


@probe
def kafka_replaced_topic(p):
    """A consumer has read five records when its topic is replaced by one of ten. It must get them all, or an error."""
    clients = Clients(p)
    for topic in ("connected", "cut", "restarted"):
        replace_topic(p, clients, topic)


def replace_topic(p, clients, topic):
    c, got, errors = clients.c, [], []
    fill(c, f"/{topic}", 5, 100)
    consumer = Consumer(clients.config | IMPATIENT | {"group.id": "none", "enable.auto.commit": False, "auto.offset.reset": "error"})
    consumer.assign([TopicPartition(topic, 0, 0)])
    assert until(lambda: poll(consumer, got, errors) or len(got) == 5, 60), f"a consumer got {got} and {errors}"
    got.clear()
    if topic == "cut":
        c.cut(c.other_gateways, [c])
        time.sleep(5)
    elif topic == "restarted":
        c.kill(c.other_gateways)
    fill(c, "/next", 10, 100)
    c.must("mv", "/next", f"/{topic}")
    c.heal()
    until(lambda: poll(consumer, got, errors) or errors or 9 in got, 60)
    what = f"a topic is replaced while its consumer's gateways are {topic}. Of ten new records it gets {got}, and errors {errors}"
    p.expect(124, got == list(range(10)) or errors and got == list(range(len(got))), what)
    consumer.close()


@probe
def kafka_partitions(p):
    """A topic of one file grows to three partitions and then to six, under a producer and a group, while nodes fail."""
    clients = Clients(p)
    c, told, errors, got = clients.c, set(), [], set()
    config = clients.config | IMPATIENT
    producer, admin = Producer(config | {"enable.idempotence": True}), AdminClient(clients.config)
    c.must("append", "/grown")
    c.must("width", "/grown", "--max", 1)

    def answered(error, message):
        errors.append(str(error)) if error else told.add((message.partition(), *entry(message)))

    def produce():
        for seq in itertools.takewhile(lambda _: not clients.stop.wait(0.01), itertools.count()):
            producer.produce("grown", payload("w", seq, 300), key=str(seq % 50), on_delivery=answered)
            producer.poll(0)
        errors.extend(["unanswered"] * producer.flush(90))

    def be_member():
        consumer = Consumer(config | {"group.id": "job", "auto.offset.reset": "earliest", "session.timeout.ms": 6000,
                                      "heartbeat.interval.ms": 500, "socket.timeout.ms": 7000, "max.poll.interval.ms": 20_000})
        consumer.subscribe(["grown"])
        while not clients.done.is_set():
            got.update((m.partition(), *entry(m)) for m in consumer.consume(100, 0.2) if not m.error())
    thread, faults = spawn(produce), GatewayFaults(p, c)
    spawn(be_member), spawn(be_member)
    assert until(lambda: got, 60), f"the group got nothing: {errors[:2]}"
    for count in (3, 6):
        admin.create_partitions([NewPartitions("grown", count)])["grown"].result(60)
        faults.run(15, ["kill_gateways", "pause_gateways", "leader", "kill"])
        faults.recover(c.whole)
        time.sleep(4)
    clients.stop.set()
    thread.join()
    until(lambda: len(got) >= len(told), 60)
    clients.done.set()
    p.expect(125, not errors, f"a producer to a growing topic got {collections.Counter(errors)}")
    what = f"of {len(told)} records in a growing topic, a group lacks {len(told - got)}, and has {len(got - told)} others"
    p.expect(125, told == got and len({partition for partition, *_ in told}) == 6, f"{what}: {sorted(told ^ got)[:4]}")
    by_offset = sorted(got, key=lambda r: (r[0], r[3]))
    p.expect(125, by_offset == sorted(got), "a partition has its producer's records out of order")


@probe
def kafka_reused_names(p):
    """Two topics are removed, brought back, swapped and grown at random. No offset of a name may ever stand for two records."""
    clients, rng, meanings, seqs = Clients(p), random.Random(p.seed), {}, itertools.count()
    c, admin, before = clients.c, AdminClient(clients.config), {}

    def note(message, who):
        place, record = (message.topic(), message.partition(), message.offset()), entry(message)[:2]
        p.expect(124, meanings.setdefault(place, record) == record, f"{place} was {meanings[place]}, and for {who} is {record}")
        return place, record

    def partitions(topic):
        kind = c.json("stat", f"/{topic}").get("type")
        return [f"/{topic}/{n}" for n in range(len(c.json("ls", f"/{topic}")))] if kind == "directory" else [f"/{topic}"] * bool(kind)

    def use(topic):
        """Produces to each partition, and returns all that a consumer then gets."""
        producer, told, got, paths = Producer(clients.config | {"enable.idempotence": True}), [], [], partitions(topic)
        for n in range(len(paths)):
            producer.produce(topic, payload("w", next(seqs), 50), partition=n,
                             on_delivery=lambda error, message: told.append(str(error) if error else note(message, "a producer")))
        producer.flush(60)
        stored = [record for path in paths for record in records(c, path)[1]]
        consumer = Consumer(clients.config | {"group.id": "none", "enable.auto.commit": False, "fetch.wait.max.ms": 50})
        consumer.assign([TopicPartition(topic, n, OFFSET_BEGINNING) for n in range(len(paths))])
        until(lambda: got.extend(note(m, "a consumer") for m in consumer.consume(99, 0.1) if not m.error())
              or len(got) >= len(stored), 20, 0)
        consumer.close()
        is_right = sorted(record for _, record in got) == sorted(stored) and len(told) == len(paths) and set(told) <= set(got)
        p.expect(124, is_right, f"after {done[-4:]}, {topic} has {stored}, a producer was told {told}, and a consumer got {got}")
        return set(got)
    done = []
    for _ in range(40):
        one, other = rng.sample(["a", "b"], 2)
        done.append((step := rng.choice(["remove", "remake", "undelete", "swap", "grow", "restart"]), one))
        if step in ("remove", "remake"):
            c.cli("rm", "-r", f"/{one}", *rng.choice([(), ("--purge", "--yes")]))
        if step == "remake":
            fill(c, f"/{one}", 3, 50)
        elif step == "undelete":
            c.cli("undelete", f"/{one}")
        elif step == "swap":
            for old, new in ((one, "spare"), (other, one), ("spare", other)):
                c.cli("mv", "--end-topic", f"/{old}", f"/{new}")
        elif step == "grow" and (count := len(partitions(one))):
            admin.create_partitions([NewPartitions(one, count + 1)])[one].result(60)
        elif step == "restart":
            c.kill([c.leader(), *c.other_gateways])
            c.start()
            assert until(c.whole, 90)
        after = use("a") | use("b")
        if step in ("grow", "restart"):
            p.expect(125, set(before) <= after, f"after {done[-4:]}, records lost their offsets: {sorted(set(before) - after)[:3]}")
        before = after


@probe
def kafka_accepted_loss(p):
    """An operator gives up on record 3 of 20. A consumer may not pass that gap with no error, or lose any other record."""
    stop_at_a_loss(p, is_reported=True)
    stop_at_a_loss(p, is_reported=False)


def stop_at_a_loss(p, is_reported):
    clients, got, errors = Clients(p, 3), [], []
    c = clients.c
    appender = one_by_one(c, "/hot", 20)
    time.sleep(4 * is_reported)
    c.kill()
    appender.process.kill()
    assert all(node.flip(appender.head(3), 500) for node in c.servers)
    c.start()
    assert all(give_up_when_told(c)), "nothing was given up on"
    consumer = Consumer(clients.config | {"group.id": "none", "enable.auto.commit": False})
    consumer.assign([TopicPartition("hot", 0, 0)])
    until(lambda: poll(consumer, got, errors) or errors or 19 in got, 60)
    until(lambda: poll(consumer, got, errors), 5)  # A program may log the error, and go on.
    # Records of which no coordinator had heard are numbered after the gap.
    due = [0, 1, 2] if is_reported else [0, 1, 2][:len(got)]
    p.expect(128, errors and got == due, f"record 3 was given up on. A consumer gets {got}, and errors {errors[:3]}")
    for offset in re.findall(r"resume_at=(\d+)", "".join(log.read_text() for log in p.out.glob(f"{c.net}-k*.log")))[:1]:
        consumer.assign([TopicPartition("hot", 0, int(offset))])
        until(lambda: poll(consumer, got, errors) or 19 in got, 30)
    p.expect(114, got == [0, 1, 2, *range(4, 20)], f"record 3 was given up on. A consumer that is moved past it has {got}")
    consumer.close()
    c.discard()


@probe
def kafka_renamed_topic(p):
    """A topic's file is moved away, and another takes its name. Its producer goes on at once, or later beside a slow leader."""
    clients = Clients(p)
    c, producer = clients.c, Producer(clients.config)

    def produce(topic, name):
        errors = []
        producer.produce(topic, payload(name, 0, 50), on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(60) == 0 and errors == [None], errors
    for delay in (0, 10):
        produce(topic := f"t{delay}", "wold")
        fill(c, "/next", 1, 50)
        produce(topic, "wold")
        c.cli("mv", f"/{topic}", f"/{topic}.old")
        p.expect(124, not c.json("stat", f"/{topic}.old").get("type"), "a topic that has a producer was moved without --end-topic")
        c.must("mv", "--end-topic", f"/{topic}", f"/{topic}.old")
        c.must("mv", "/next", f"/{topic}")
        if delay:
            time.sleep(delay)
            (leader := c.leader()).tell(signal.SIGSTOP)
            threading.Timer(0.4, leader.tell, [signal.SIGCONT]).start()
        produce(topic, "wnew")
        found = [path for path in (f"/{topic}", f"/{topic}.old") if ("wnew", 0) in records(c, path)[1]]
        p.expect(100, found == [f"/{topic}"], f"{delay} s after a rotation, a record for {topic} went to {found}")
