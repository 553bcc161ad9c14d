"""kafka-python, which is idempotent by default. README.md gives the arguments and the output."""

import logging
import sys

from kafka import KafkaConsumer, KafkaProducer
from kafka.errors import KafkaError

role, bootstrap, topic = sys.argv[1:]
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def report_ack(key, at):
    sys.stdout.write(f"ack {key.decode()} {at.partition} {at.offset}\n")


def report_failure(key, error):
    sys.stdout.write(f"fail {key.decode()} {error!r}\n")


def produce():
    producer = KafkaProducer(bootstrap_servers=bootstrap.split(","))
    for line in sys.stdin.buffer:
        key = line.split()[0]
        try:
            producer.send(topic, line, key).add_callback(report_ack, key).add_errback(report_failure, key)
        except KafkaError as error:
            report_failure(key, error)
    producer.flush()


def consume():
    consumer = KafkaConsumer(topic, bootstrap_servers=bootstrap.split(","), group_id=topic)
    while True:
        try:
            for record in consumer:
                print("got", record.key.decode(), record.partition, record.offset)
        except KafkaError as error:
            print("error", repr(error))


(consume if role == "consume" else produce)()
