"""A compacted topic takes keys and tombstones while gateways and servers fail."""
import time

from cluster import now, spawn
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from kafka_port import Clients, GatewayFaults
from load import payload
from probes import probe


@probe
def kafka_compacted(p):
    clients, acked, failed = Clients(p), [], []
    c, admin = clients.c, AdminClient(clients.config)
    admin.create_topics([NewTopic("state", 1, config={"cleanup.policy": "compact", "retention.ms": "1000"})])["state"].result(60)

    def seen(message):
        return message.offset(), message.key(), message.value()

    def produce():
        producer, seq = Producer(clients.config | {"enable.idempotence": True}), 0
        while not clients.stop.wait(0.02):
            value = payload("w", seq, 5000) if seq % 5 else None
            producer.produce("state", value, f"k{seq % 7}", on_delivery=lambda error, m: failed.append(error) if error else acked.append(seen(m)))
            producer.poll(0)
            seq += 1
        failed.extend(["unanswered"] * producer.flush(90))
    writer, faults = spawn(produce), GatewayFaults(p, c)
    faults.lease = lambda: found if len(found := c.holders("/state")) == 3 else c.servers[:3]
    faults.run(45, ["kill_gateways", "lose_replies", "gateway_and_primary", "leader", "kill_all", "wipe"])
    faults.recover(c.whole)
    clients.stop.set()
    writer.join()
    for args in ((), ("--force",)):
        p.expect(222, (r := c.cli("trim", "/state", "--size", "1B", "--yes", *args)).rc != 0, f"a compacted topic is trimmed: {r.out}")
    keyless, errors = Producer(clients.config), []
    keyless.produce("state", b"no key", on_delivery=lambda error, _: errors.append(error and error.code()))
    keyless.flush(60)
    p.expect(222, errors == [KafkaError.INVALID_RECORD], f"a record with no key gets {errors}")
    time.sleep(5)
    consumer, got, limit = Consumer(clients.config | {"group.id": "none", "enable.auto.commit": False}), [], now() + 60
    consumer.assign([TopicPartition("state", 0, 0)])
    while len(got) < len(acked) and now() < limit:
        got += [seen(message) for message in consumer.consume(500, 1) if not message.error()]
    p.expect(222, acked and not failed and got == acked, f"{len(acked)} are acknowledged, {len(got)} read, and these failed: {failed[:2]}")
    codes = [c.cli("mv", *args).rc for args in (("/state", "/old"), ("/big", "/state"), ("/state", "/old", "--end-topic"))]
    p.expect(237, codes[0] in (1, 2) and codes[1] in (1, 2) and codes[2] == 0, f"a move, a replacement and --end-topic exit {codes}")
