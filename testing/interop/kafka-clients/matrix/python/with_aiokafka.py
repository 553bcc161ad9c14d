"""aiokafka. README.md gives the arguments and the output."""

import asyncio
import functools
import logging
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer
from aiokafka.errors import KafkaError

role, bootstrap, topic = sys.argv[1:]
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def report(key, sent):
    if sent.exception():
        print("fail", key.decode(), repr(sent.exception()))
    else:
        print("ack", key.decode(), sent.result().partition, sent.result().offset)


async def produce():
    async with AIOKafkaProducer(bootstrap_servers=bootstrap, enable_idempotence=role == "idempotent") as producer:
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            key = line.split()[0]
            try:
                sent = await producer.send(topic, line, key)
                sent.add_done_callback(functools.partial(report, key))
            except KafkaError as error:
                print("fail", key.decode(), repr(error))


async def consume():
    async with AIOKafkaConsumer(topic, bootstrap_servers=bootstrap, group_id=topic) as consumer:
        while True:
            try:
                record = await consumer.getone()
                print("got", record.key.decode(), record.partition, record.offset)
            except KafkaError as error:
                print("error", repr(error))
                await asyncio.sleep(1)


asyncio.run(consume() if role == "consume" else produce())
