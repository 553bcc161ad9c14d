"""Every kind of reader is asked for the same parts of a file that has had every kind of writer and change."""
import itertools
import random
import time

import pyarrow
import tallyfs
from cluster import Node, until
from coding import coded
from confluent_kafka import Consumer, Producer, TopicPartition
from kafka_port import entry
from load import identify, name_of, parse, payload
from probes import probe
from servers import steady_writers
from upgrades import old_cluster, roll


def readers(c, fs, kafka):
    """Each takes a range of numbers, and gives its records as (writer, seq, number)."""
    names = itertools.count()

    def lines(text):
        return [(*identify(frame)[:2], frame["number"]) for frame in parse(text)]

    def objects(records):
        return [(*name_of(record.data), record.number) for record in records]

    def scan(start, stop):
        rows = pyarrow.table(fs.scan("/f", from_number=start, to_number=stop)).to_pylist()
        return [(*name_of(row["data"]), row["number"]) for row in rows]

    def consume(start, stop):
        fs.seek_consumer(name := f"c{next(names)}", "/f", start, create=True)
        return [r for batch in fs.consumer(name, "/f", batch=97) for r in objects(batch) if r[2] < stop]

    def fetch(start, stop):
        consumer, got = Consumer(kafka | {"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True}), []
        consumer.assign([TopicPartition("f", 0, start)])
        while (message := consumer.poll(30)) is not None and not message.error() and message.offset() < stop:
            got.append(entry(message))
        consumer.close()
        return got
    return {
        "cat": lambda a, b: lines(c.must("cat", "/f", "--format", "json", "--from-number", a, "--to-number", b)),
        "a GET": lambda a, b: lines(c.http("GET", f"/v1/files/f?format=json&from_number={a}&to_number={b}").body),
        "Python": lambda a, b: objects(fs.read("/f", from_number=a, to_number=b)),
        "splits": lambda a, b: [r for split in fs.splits("/f", 1, from_number=a, to_number=b) for r in objects(fs.read(split))],
        "a scan": scan, "a consumer": consume, "Kafka": fetch,
    }


@probe
def agreeing_readers(p):
    c, rng, acked, seqs, snapshots = old_cluster(p, 12, 3), random.Random(p.seed), set(), itertools.count(), {}

    def write(meanwhile=lambda: None):
        """Native writers go through a failover, on a file of a random width."""
        width = rng.choice([1, 3])
        c.must("width", "/f", "--min", width, "--max", width)
        with steady_writers(c, ["/f"] * 3, 9000) as large, steady_writers(c, ["/f"] * 3, 100, 0.02) as small:
            for step in (meanwhile, lambda: rng.choice(c.holders("/f")).stop(), meanwhile, c.start):
                time.sleep(0.8)
                step()
        acked.update(*(writer.acked for writer in large + small))
        assert until(c.whole, 90)
    c.must("append", "/f")
    write()
    c.binary = p.binary
    roll(c, p.binary)
    write(lambda: c.must("upgrade", "finalize", "--yes"))
    c.other_gateways.append(node := Node(c, "k", "gateway"))
    node.args += ["--kafka", f"{node.ip}:9092", "--kafka-root", "/"]
    c.start()
    fs, kafka = tallyfs.connect(c.addrs), {"bootstrap.servers": f"{node.ip}:9092", "log_level": 0}
    ways, known = readers(c, fs, kafka), []

    def produce():
        producer = Producer(kafka | {"enable.idempotence": True, "compression.type": rng.choice(["none", "gzip", "snappy", "lz4"])})
        for seq in itertools.islice(seqs, 300):
            producer.produce("f", payload("tkafka", seq, 500), on_delivery=lambda error, m: error or acked.add(entry(m)[:2]))
        assert producer.flush(60) == 0

    def by_number(**options):
        return [(*name_of(record.data), record.number) for record in fs.read("/f", number_order=True, **options)]
    for turn in range(4):
        write(produce)
        if turn == 1:
            c.must("coding", "/f", "--after", "1s")
            assert until(lambda: len(coded(c, "/f")) > 3, 90), "the file wasn't coded"
        fs.create_snapshot("/f", f"s{turn}")
        known += by_number(from_number=known[-1][2] + 1 if known else 0)
        snapshots[f"s{turn}"] = by_number()
        p.expect(129, sorted(r[:2] for r in known) == sorted(acked), f"{len(acked)} were acknowledged, and {len(known)} are numbered")
        if turn >= 2:
            c.must("trim", "/f", "--size", "5MB", "--yes")
        left = by_number()
        trimmed = max((number for *_, number in set(known) - set(left)), default=-1)
        left = [r for r in left if r[2] > trimmed]
        for start, stop in [(0, len(left) - 1), *(sorted(rng.sample(range(len(left)), 2)) for _ in range(5))]:
            for how, read in ways.items():
                got, due = read(left[start][2], left[stop][2]), left[start:stop]
                p.expect(129, got == due, f"from {due[0]}, {how} gives {len(got)} of {len(due)}: {list(set(got) ^ set(due))[:3]}")
        for name, due in snapshots.items():
            p.expect(97, (got := by_number(snapshot=name)) == due, f"snapshot {name} had {len(due)} records, and now {len(got)}")
