"""Running clients of librdkafka and Java, whose token is renewed or replaced."""

import contextlib
import json
import subprocess
import time
from pathlib import Path

import pytest
from confluent_kafka import KafkaError, Producer
from confluent_kafka.admin import AdminClient
from harness import TIMEOUT, Cluster, eventually, running, tool
from kafka_clients import consumer, create_topic, installed, java_tool, take, write_properties
from test_kafka_faults import PARTITIONS, Events, judge, slowly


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


def test_javas_producers_and_group_do_not_notice_renewals(secured, tmp_path):
    token, events, secret = secured.token("create", "--rights", "read,append"), Events(tmp_path), tmp_path / "secret"
    create_topic(secured.settings(token, []), "q", len(PARTITIONS))
    secret.write_text(token["token"])
    tool("javac", "-cp", f"{installed('tools')}/*", "-d", tmp_path, Path(__file__).parent / "kafka-clients/SecretFromFile.java")
    settings = {
        "security.protocol": "SASL_SSL",
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": secured.keys / "ca.pem",
        "sasl.mechanism": "PLAIN",
        "sasl.jaas.config": f'org.apache.kafka.common.security.plain.PlainLoginModule required file="{secret}";',
        "sasl.client.callback.handler.class": "SecretFromFile",
        # VerifiableProducer sets no retries, and this is the client's own default.
        "retries": 2**31 - 1,
    }
    common = ["--topic", "q", "--bootstrap-server", secured.cluster.kafka, "--command-config", write_properties(tmp_path / "java", settings)]
    with contextlib.ExitStack() as stack:

        def start(name, program, *flags):
            with (tmp_path / f"{name}.events").open("wb") as output:
                return stack.enter_context(running(java_tool(program, *common, *flags, classes=tmp_path), stdout=output))

        flags = ["--throughput", 200, "--repeating-keys", 20, "--value-prefix"]
        producers = [start(f"producer{number}", "VerifiableProducer", *flags, number) for number in [1, 2]]
        members = [start(f"member{number}", "VerifiableConsumer", "--group-id", "g", "--verbose") for number in [1, 2]]
        eventually("both members have records", slowly(lambda: len(events["record_data"]) == len(members)))
        events.until_all_move_on()
        settled = {name: len(events.all(name)) for name in ["partitions_assigned", "partitions_revoked"]}
        began_ms, had = time.time() * 1000, len(events.all("record_data"))

        for _ in range(3):
            token = secured.token("renew", token["id"])
            (tmp_path / "new").write_text(token["token"])
            (tmp_path / "new").replace(secret)
            events.until_all_move_on()
            secured.token("renew", token["id"], "--retire")
            eventually("all have logged in again", slowly(lambda: {it[-1]["secret"] for it in events["login"].values()} == {secret.read_text()}))
            events.until_all_move_on()

        for producer in producers:
            producer.terminate()
            producer.wait(TIMEOUT)
        events.until_committed(events.ends())
        assert {name: len(events.all(name)) for name in settled} == settled, "the group rebalanced"
        assert all(member.poll() is None for member in members)
    assert not events.all("producer_send_error")
    assert not [it for it in events.all("offsets_committed") if it["timestamp"] > began_ms and not it["success"]]
    records = [(it["partition"], it["offset"]) for it in sorted(events.all("record_data"), key=lambda it: it["timestamp"])]
    assert len(set(records[had:])) == len(records[had:]), "a record came twice"
    cat = ["--credentials", secured.keys / "operator.pem", "cat"]
    judge(events, {(it, n): line for it in PARTITIONS for n, line in enumerate(secured.cluster.run(*cat, f"/queues/q/{it}").decode().split())})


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
