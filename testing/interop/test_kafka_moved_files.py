"""librdkafka's idempotent producer, when a file that it has filled gets another topic's name."""

from confluent_kafka import Producer
from harness import TIMEOUT


def test_equal_records_are_stored_again_under_the_new_name(doomed):
    producer = Producer({"bootstrap.servers": doomed.kafka, "enable.idempotence": True})
    errors = []

    def send(topic, values):
        for value in values:
            producer.produce(topic, value, on_delivery=lambda error, _: errors.append(error))
            assert producer.flush(TIMEOUT) == 0

    send("staged", [b"on", b"off", b"on"])
    doomed.run("mv", "--end-topic", "/queues/staged", "/queues/live")
    send("live", [b"on", b"off"])
    assert errors == [None] * 5
    assert doomed.lines("/queues/live") == [b"on", b"off", b"on", b"on", b"off"]
