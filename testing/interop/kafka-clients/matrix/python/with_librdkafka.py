"""librdkafka. README.md gives the arguments and the output."""

import sys
import threading

from confluent_kafka import Consumer, Producer

role, bootstrap, topic = sys.argv[1:]


def report(error, message):
    key = message.key().decode()
    offset = -1 if message.offset() is None else message.offset()
    print(f"fail {key} {error}" if error else f"ack {key} {message.partition()} {offset}")


def produce():
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": role == "idempotent"})

    def send_all():
        for line in sys.stdin.buffer:
            producer.produce(topic, line, line.split()[0], on_delivery=report)

    sender = threading.Thread(target=send_all)
    sender.start()
    while sender.is_alive() or len(producer):
        producer.poll(0.1)


def consume():
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic})
    consumer.subscribe([topic])
    while True:
        message = consumer.poll()
        if message.error():
            print("error", message.error())
        else:
            print("got", message.key().decode(), message.partition(), message.offset())


(consume if role == "consume" else produce)()
