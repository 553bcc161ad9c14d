"""Running clients of librdkafka, whose token is renewed or replaced."""

import json
import subprocess
from pathlib import Path

import pytest
from confluent_kafka import KafkaError, Producer
from confluent_kafka.admin import AdminClient
from harness import TIMEOUT, Cluster, eventually
from kafka_clients import consumer, take


class Secured:
    def __init__(self, cluster):
        self.cluster = cluster
        self.keys = Path(cluster.nodes[0]["dir"]).parent / "credentials"

    def token(self, *arguments):
        return json.loads(self.cluster.run("--credentials", self.keys / "operator.pem", "token", *arguments, "--json") or "null")

    def settings(self, token, errors):
        sasl = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": token["token"]}
        return {**sasl, "bootstrap.servers": self.cluster.kafka, "ssl.ca.location": str(self.keys / "ca.pem"), "error_cb": errors.append}


@pytest.fixture
def secured():
    with Cluster.start(flags=["--secure"]) as cluster:
        yield Secured(cluster)


def test_a_producer_and_a_group_go_on_while_their_token_is_renewed_and_its_old_secret_retired(secured):
    old = secured.token("create", "--rights", "read,append", "--expires", "1h")
    with pytest.raises(subprocess.CalledProcessError):
        secured.token("renew", old["id"], "--retire")
    errors, reports, assignments = [], [], []
    producer = Producer({**secured.settings(old, errors), "enable.idempotence": True, "linger.ms": 0})
    sent = 0

    def send():
        nonlocal sent
        producer.produce("orders", b"%d" % sent, on_delivery=lambda error, report: reports.append(error or report.offset()))
        sent += 1
        return producer.poll(0.002) >= 0

    send()
    assert producer.flush(TIMEOUT) == 0
    with consumer({**secured.settings(old, []), "enable.auto.commit": False}, "etl") as member:
        member.subscribe(["orders"], on_assign=lambda _, partitions: assignments.append(partitions))
        assert take(member, 1)[0].value() == b"0"
        member.commit(asynchronous=False)

        new = secured.token("renew", old["id"])
        assert new["id"] == old["id"] and [it["state"] for it in secured.token("list") if it["id"] == old["id"]] == ["renewed"]
        for client in [producer, member]:
            client.set_sasl_credentials("token", new["token"])
        secured.token("renew", old["id"], "--retire")
        # The gateway closes the old secret's connection with batches in flight.
        while not errors:
            assert send() and sent < 500 * TIMEOUT
        for _ in range(100):
            send()
        assert producer.flush(TIMEOUT) == 0
        assert reports == list(range(sent))
        assert [it.value() for it in take(member, sent - 1)] == [b"%d" % nth for nth in range(1, sent)]
        assert member.commit(asynchronous=False)[0].offset == sent
        assert len(assignments) == 1

    refusals = []
    stranger = AdminClient(secured.settings(old, refusals))
    eventually("the old secret is refused", lambda: stranger.poll(0.1) and any("has been retired" in it.str() for it in refusals))


def test_an_idempotent_producer_that_is_given_another_token_is_told_so_and_stores_nothing_more(secured):
    old, new = (secured.token("create", "--rights", "append") for _ in range(2))
    errors, reports = [], []
    producer = Producer({**secured.settings(old, errors), "enable.idempotence": True})

    def send():
        producer.produce("orders", b"x", on_delivery=lambda error, report: reports.append(error.code() if error else report.offset()))
        assert producer.flush(TIMEOUT) == 0

    send()
    producer.set_sasl_credentials("token", new["token"])
    secured.token("revoke", old["id"])
    eventually("the gateway closes the old token's connection", lambda: producer.poll(0.1) and errors)
    send()
    assert reports == [0, KafkaError.CLUSTER_AUTHORIZATION_FAILED]
    assert secured.cluster.run("--credentials", secured.keys / "operator.pem", "cat", "/queues/orders") == b"x\n"
